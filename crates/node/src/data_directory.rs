//! The layout and the exclusive lock of a node's data directory.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use commonware_runtime::{Runner, tokio as runtime};
use meterchain_consensus::{RECORD_PARTITION, authorize_voting};
use meterchain_storage::{DiskFileSystem, HistoryConfig, HistoryStore, StateConfig, StateStore};
use meterchain_types::{Hash, LocalFault};

use crate::{NodeConfig, copy_detection};

const MIN_SEGMENT_BYTES: u64 = 64 << 10;

/// A data directory that this process alone uses, for as long as the value lives.
pub struct DataDirectory {
    path: PathBuf,
    chain_id: Hash,
    _lock: File,
}

impl DataDirectory {
    /// Creates or opens `path`, refusing one that another process or another chain uses.
    pub fn open(path: &Path, chain_id: &Hash) -> anyhow::Result<Self> {
        let lock = lock_directory(path, chain_id)
            .with_context(|| format!("cannot open data directory {}", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            chain_id: *chain_id,
            _lock: lock,
        })
    }

    pub(crate) fn open_history(&self, config: &NodeConfig) -> anyhow::Result<HistoryStore> {
        let defaults = HistoryConfig::default();
        let history_config = HistoryConfig {
            retention_bytes: config.get_retention_bytes(),
            min_free_bytes: config
                .storage
                .min_free_bytes
                .unwrap_or(defaults.min_free_bytes),
            // Pruning removes whole segments, so a small budget needs small ones.
            segment_bytes: (config.get_retention_bytes().unwrap_or(u64::MAX) / 8)
                .clamp(MIN_SEGMENT_BYTES, defaults.segment_bytes),
            ..defaults
        };
        let history_files = DiskFileSystem::open(self.path.join("history"))?;
        let archive = (config.archive.as_ref()).map(|archive| archive.open_archive(self.chain_id));
        Ok(HistoryStore::open_with_archive(
            Arc::new(history_files),
            history_config,
            archive.transpose()?,
        )?)
    }

    /// Opens the block log and the state checkpoints, with the limits of `config`.
    pub fn open_stores(&self, config: &NodeConfig) -> anyhow::Result<(HistoryStore, StateStore)> {
        let history = self.open_history(config)?;
        let min_free_bytes =
            (config.storage.min_free_bytes).unwrap_or(HistoryConfig::default().min_free_bytes);
        let mut state_config = StateConfig {
            // The margin is for the growth between two checkpoints.
            reserved_bytes: min_free_bytes.saturating_mul(2),
            ..StateConfig::default()
        };
        if let Some(cache_bytes) = config.storage.state_cache_bytes {
            state_config.cache_bytes = cache_bytes;
        }
        let state_store = self.open_state_store(&history, state_config)?;
        Ok((history, state_store))
    }

    /// The state is derived data, so a corrupt one is discarded if `history` can rebuild it.
    fn open_state_store(
        &self,
        history: &HistoryStore,
        config: StateConfig,
    ) -> anyhow::Result<StateStore> {
        let path = self.path.join("state");
        let open_store = || StateStore::open_directory(&path, config);
        let result = match open_store() {
            Err(fault @ LocalFault::Corruption(_)) => {
                ensure!(
                    history.get_first_height()?.unwrap_or(0) == 0,
                    "{fault}; the stored blocks cannot rebuild the state, so move {} away and sync from peers or a backup",
                    self.path.display()
                );
                tracing::warn!(%fault, "rebuilding the state from the block log");
                // The rename keeps a crash from leaving a partly deleted store.
                let discarded_path = self.path.join("state.corrupt");
                std::fs::remove_dir_all(&discarded_path).ok();
                std::fs::rename(&path, &discarded_path)?;
                std::fs::remove_dir_all(&discarded_path)?;
                open_store()
            }
            result => result,
        };
        result.with_context(|| format!("cannot open the state in {}", path.display()))
    }

    /// Opens the directory whose free space decides whether snapshots are served.
    pub fn open_snapshot_files(&self) -> std::io::Result<DiskFileSystem> {
        DiskFileSystem::open(self.path.join("snapshots"))
    }

    /// Returns the directory of the consensus journals.
    pub fn get_consensus_path(&self) -> PathBuf {
        self.path.join("consensus")
    }

    /// Lets this node vote from `epoch` on, without the confirmation of other producers. It is the
    /// operator's declaration that the node has signed nothing that this directory does not know.
    /// The node votes for no block up to the view `skip_through`.
    pub fn authorize_voting(&self, epoch: u64, skip_through: u64) -> anyhow::Result<()> {
        Self::accept_move(&self.path)?;
        let config = runtime::Config::new().with_storage_directory(self.get_consensus_path());
        // The runtime cannot start on a thread of another runtime.
        let authorize = move || {
            runtime::Runner::new(config).start(|context| async move {
                authorize_voting(&context, epoch, skip_through).await
            })
        };
        let result = std::thread::spawn(authorize).join();
        Ok(result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?)
    }

    /// Declares that the directory at `path` was moved there, and is not an older copy.
    pub fn accept_move(path: &Path) -> std::io::Result<()> {
        copy_detection::remove_stamp(path)
    }

    /// Deletes the voting record if this directory is a copy, which may lack its producer's latest
    /// votes. Then keeps the stamp that reveals a copy current, until the process exits.
    pub(crate) fn guard_against_copies(&self) -> anyhow::Result<()> {
        let record_path = self.get_consensus_path().join(RECORD_PARTITION);
        if copy_detection::is_copy(&self.path) && record_path.exists() {
            tracing::warn!(
                "the data directory is a copy, so it counts as a lost disk until it has caught up"
            );
            std::fs::remove_dir_all(&record_path)?;
            File::open(self.get_consensus_path())?.sync_all()?;
        }
        copy_detection::start_stamping(self.path.clone())
            .with_context(|| format!("cannot write to {}", self.path.display()))
    }

    /// Returns the directory of divergence records.
    pub fn get_evidence_path(&self) -> PathBuf {
        self.path.join("evidence")
    }
}

fn lock_directory(path: &Path, chain_id: &Hash) -> anyhow::Result<File> {
    for name in ["history", "state", "consensus"] {
        std::fs::create_dir_all(path.join(name))?;
    }
    let mut file = OpenOptions::new()
        .read(true)
        .append(true)
        .create(true)
        .open(path.join("chain_id"))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another process is using it"),
        result => result?,
    }
    let mut stored_id = String::new();
    file.read_to_string(&mut stored_id)?;
    if stored_id.is_empty() {
        file.write_all(format!("{chain_id}\n").as_bytes())?;
        file.sync_all()?;
        // A synced block survives a power loss only if the directories above it do.
        for directory in path
            .canonicalize()?
            .ancestors()
            .map_while(|directory| File::open(directory).ok())
        {
            directory.sync_all()?;
        }
    } else {
        ensure!(
            stored_id.trim() == chain_id.to_string(),
            "it holds chain {}, but the genesis file describes chain {chain_id}",
            stored_id.trim()
        );
    }
    Ok(file)
}
