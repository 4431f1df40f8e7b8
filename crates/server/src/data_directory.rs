//! The layout and the exclusive lock of a node's data directory.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use commonware_runtime::{Runner, tokio as runtime};
use meterchain_consensus::{RECORD_PARTITION, has_journal_end};
use meterchain_network::{NetworkConfig, SeedAnswer, query_seeds};
use meterchain_node::NodeConfig;
use meterchain_platform::AllowAllPeers;
use meterchain_storage::snapshot::resume_installation;
use meterchain_storage::{
    DiskFileSystem, HistoryConfig, HistoryStore, StateConfig, StateStore, TrustAnchor,
};
use meterchain_transport::NetworkKeys;
use meterchain_types::{Hash, LocalFault};

use crate::archive::fetch_missing_blocks;
use crate::copy_detection;
use crate::import::run_on_worker_stack;
use crate::network_keys::read_network_keys;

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
        let history = HistoryStore::open_with_archive(
            Arc::new(history_files),
            history_config,
            archive.transpose()?,
        )?;
        self.adopt_pending_lineage(&history)?;
        Ok(history)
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
        let state_store = self.open_state_store(config, &history, state_config)?;
        Ok((history, state_store))
    }

    /// The state is derived data, so a corrupt one is discarded if `history` can rebuild it.
    fn open_state_store(
        &self,
        node_config: &NodeConfig,
        history: &HistoryStore,
        config: StateConfig,
    ) -> anyhow::Result<StateStore> {
        let path = self.path.join("state");
        let open_store = || StateStore::open_directory(&path, config);
        let mut result = open_store();
        if let Ok(store) = &result {
            resume_installation(history, store)?;
            // In a copy of a running node, the checkpoint can be newer than the blocks.
            if let Some((header, _)) = store.load_checkpoint()?
                && let Some(final_height) = history.get_final_height()?
                && final_height < header.height
            {
                let message = format!(
                    "the state checkpoint has height {}, but the block log ends at {final_height}",
                    header.height
                );
                if history.get_first_height()? == Some(0) {
                    result = Err(LocalFault::Corruption(message));
                } else {
                    tracing::warn!("{message}; fetching the blocks in between");
                    run_on_worker_stack(|| fetch_missing_blocks(node_config, self, history, &header))
                        .with_context(|| format!(
                            "{message}; start a node in relay.seeds that has the blocks in between, or move {} away and sync from peers or a backup",
                            self.path.display()
                        ))?;
                }
            }
        }
        let result = match result {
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

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn get_chain_id(&self) -> Hash {
        self.chain_id
    }

    /// Runs `task` on a temporary runtime, whose storage is the consensus directory.
    pub(crate) fn run_on_runtime<T: Send, F: Future<Output = T>>(
        &self,
        task: impl FnOnce(runtime::Context) -> F + Send,
    ) -> T {
        run_with_storage(&self.get_consensus_path(), task)
    }

    /// Returns the settings for requests to the seeds outside the network layer.
    pub(crate) fn create_query_config(
        &self,
        config: &NodeConfig,
        is_devnet: bool,
    ) -> anyhow::Result<NetworkConfig> {
        let keys = read_network_keys(&config.relay.network_key_file, is_devnet)?;
        let (keys, peer_filter) = (NetworkKeys::new(&keys), Arc::new(AllowAllPeers));
        Ok(config.create_network_config(self.chain_id, keys, peer_filter, 0))
    }

    /// Calls [`query_seeds`] for a node that is not running.
    pub fn query_seeds(
        &self,
        config: &NodeConfig,
        anchor: &TrustAnchor,
        is_devnet: bool,
    ) -> anyhow::Result<Vec<SeedAnswer>> {
        let config = self.create_query_config(config, is_devnet)?;
        Ok(self.run_on_runtime(async |context| query_seeds(&context, &config, anchor).await))
    }

    /// Durably deletes the subdirectory `name` of the consensus directory, if it exists.
    pub(crate) fn remove_partition(&self, name: &str) -> std::io::Result<()> {
        match std::fs::remove_dir_all(self.get_consensus_path().join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| File::open(self.get_consensus_path())?.sync_all()),
        }
    }

    /// Declares that the directory at `path` was moved there, and is not an older copy.
    pub fn accept_move(path: &Path) -> std::io::Result<()> {
        match copy_detection::renew_stamp(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Deletes the voting record if this directory is a copy, which may lack its producer's latest
    /// votes. Then keeps the stamp that reveals a copy current, until the process exits.
    pub(crate) fn guard_against_copies(&self) -> anyhow::Result<()> {
        let record_path = self.get_consensus_path().join(RECORD_PARTITION);
        let is_copy = copy_detection::is_copy(&self.path)
            .with_context(|| format!("cannot read the file stamp in {}", self.path.display()))?;
        // Each release that writes journal ends keeps a stamp, so a restore has left that out.
        let is_partial_copy = || {
            Ok::<_, std::io::Error>(
                !copy_detection::has_stamp(&self.path)? && has_journal_end(&record_path)?,
            )
        };
        if record_path.try_exists()? && (is_copy || is_partial_copy()?) {
            tracing::warn!(
                "the data directory is a copy, so it counts as a lost disk until it has caught up"
            );
            self.remove_partition(RECORD_PARTITION)?;
        }
        copy_detection::start_stamping(self.path.clone())
            .with_context(|| format!("cannot write to {}", self.path.display()))
    }

    /// Returns the directory of divergence records.
    pub fn get_evidence_path(&self) -> PathBuf {
        self.path.join("evidence")
    }
}

/// Runs `task` on a temporary runtime, whose storage is `storage_directory`.
pub(crate) fn run_with_storage<T: Send, F: Future<Output = T>>(
    storage_directory: &Path,
    task: impl FnOnce(runtime::Context) -> F + Send,
) -> T {
    let config = runtime::Config::new().with_storage_directory(storage_directory);
    // The runtime cannot start on a thread of another runtime.
    let run_task = || runtime::Runner::new(config).start(task);
    let result = std::thread::scope(|scope| scope.spawn(run_task).join());
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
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
        ensure!(
            !path.join("state/checkpoint").try_exists()?,
            "it holds a state, but its file chain_id is missing or empty; write the id of its chain there, or move the directory away"
        );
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
