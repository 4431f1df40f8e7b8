//! A devnet that continues the state of another chain under a new chain id.
//!
//! Contracts store heights and read earlier seeds, so a copy does not start at height 0. Its genesis
//! only names the producers, who certify a snapshot that every node installs before its first start.

mod entries;
mod start_block;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use meterchain_server::{DataDirectory, load_config, load_genesis};
use meterchain_storage::snapshot::{SnapshotFile, SnapshotImport, SnapshotVerifier, TrustAnchor};
use meterchain_storage::{StateConfig, StateStore};
use meterchain_types::{
    Commitment, EpochConfig, Genesis, Hash, Name, Parameters, Rules, SignedHeader, encode,
    state_key,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tracing::info;

use self::entries::{EntryWriter, copy_entries, list_player_names};
use self::start_block::{StartBlock, compute_parent_slot};
use crate::genesis::create_genesis;
use crate::{
    DEFAULT_CAPACITY, Devnet, GenesisSettings, NodeEntry, Player, Players, Role, Topology,
};

const START_SNAPSHOT_FILE: &str = "start.snapshot";
/// The first version whose state can be built in bounded memory.
const MIN_PROTOCOL_VERSION: u32 = 2;

/// What determines a copy, besides the number of producers.
#[derive(Clone, Debug)]
pub struct CopySettings {
    /// A snapshot of any chain.
    pub snapshot_path: PathBuf,
    /// Gives two copies of one snapshot different chain ids.
    pub salt: u64,
    /// `None` keeps the protocol version of the snapshot.
    pub protocol_version: Option<u32>,
    /// See [`GenesisSettings::leader_order`].
    pub leader_order: Vec<Name>,
    /// `None` keeps the parameters of the snapshot.
    pub capacity: Option<u64>,
}

/// The block whose state a devnet has copied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CopiedBlock {
    chain_id: Hash,
    height: u64,
    block_id: Hash,
}

impl CopiedBlock {
    fn from_snapshot(snapshot: &SnapshotFile) -> Self {
        let manifest = snapshot.manifest();
        Self {
            chain_id: manifest.chain_id,
            height: manifest.header().height,
            block_id: manifest.header().id(),
        }
    }
}

fn open_snapshot(path: &Path) -> anyhow::Result<SnapshotFile> {
    SnapshotFile::open(path).with_context(|| format!("cannot read {}", path.display()))
}

impl CopySettings {
    fn to_genesis_settings(&self, source: &SignedHeader) -> anyhow::Result<GenesisSettings> {
        let source_version = (source.next_epoch.as_ref())
            .map_or(source.protocol_version, |epoch| epoch.protocol_version);
        let min_version = source_version.max(MIN_PROTOCOL_VERSION);
        let protocol_version = self.protocol_version.unwrap_or(min_version);
        ensure!(
            protocol_version >= min_version,
            "--protocol-version is {protocol_version}, expected at least {min_version} for a copy of this snapshot"
        );
        // The copied block's id commits to its chain id. With this name in the genesis, the copy's
        // chain id commits to that block's id, so the two chain ids differ.
        let digest = Hash::of_value("meterchain/devnet-copy/v1", &(source.id(), self.salt));
        let marker = Player {
            name: format!("{:.1$}", digest.to_string(), Name::MAX_LENGTH).parse()?,
            allowance_us: 0,
            used_us: 0,
            balance: 0,
        };
        Ok(GenesisSettings {
            slot: compute_parent_slot(source),
            protocol_version,
            leader_order: self.leader_order.clone(),
            capacity: self.capacity.unwrap_or(DEFAULT_CAPACITY),
            players: Players::Listed(vec![marker]),
        })
    }
}

/// Passes the epochs and the draw keys of `genesis` to `write`, and returns epoch 1.
fn write_epochs(
    genesis: &Genesis,
    source: &SignedHeader,
    parameters: Parameters,
    write: &mut EntryWriter<'_>,
) -> anyhow::Result<EpochConfig> {
    let first_epoch = genesis.create_epoch_config();
    let next_epoch = EpochConfig {
        epoch: 1,
        activation_height: source.height + 2,
        parameters,
        ..first_epoch.clone()
    };
    for epoch in [&first_epoch, &next_epoch] {
        write(&state_key::epoch(epoch.epoch), &encode(epoch))?;
    }
    if let Some(keys) = &genesis.draw_keys {
        write(&state_key::draw_keys(&keys.producers_hash), &encode(keys))?;
    }
    Ok(next_epoch)
}

impl Devnet {
    /// Like [`Self::create`], with the state of a snapshot. Its memory does not grow with that state.
    pub fn create_copy(
        directory: &Path,
        topology: &Topology,
        settings: &CopySettings,
    ) -> anyhow::Result<Self> {
        let snapshot = open_snapshot(&settings.snapshot_path)?;
        let genesis_settings = settings.to_genesis_settings(snapshot.manifest().header())?;
        let genesis = create_genesis(&genesis_settings, &topology.list_producer_names()?)?;
        Self::create_files(directory, topology, &genesis, |devnet| {
            devnet.manifest.copy_of = Some(CopiedBlock::from_snapshot(&snapshot));
            (devnet.write_start_snapshot(&snapshot, settings.capacity.is_none()))
                .with_context(|| format!("cannot copy {}", settings.snapshot_path.display()))
        })
    }

    fn write_start_snapshot(
        &self,
        snapshot: &SnapshotFile,
        keeps_parameters: bool,
    ) -> anyhow::Result<()> {
        let (genesis, source) = (
            load_genesis(&self.get_genesis_path())?,
            snapshot.manifest().header(),
        );
        let rules = Rules::resolve(genesis.protocol_version, source.height)?;
        let entry_count = snapshot.manifest().verify_subtrees()?.entry_count;
        info!("copying {entry_count} entries of height {}", source.height);
        // The name is fixed, so that a second attempt removes the files of an interrupted one.
        let scratch_path = self.directory.join("copy.tmp");
        if scratch_path.exists() {
            std::fs::remove_dir_all(&scratch_path)?;
        }
        let store = StateStore::open_directory(&scratch_path, StateConfig::default())?;
        let (mut import, mut next_epoch) = (store.begin_import(Commitment::Ordered)?, None);
        let repeated_key = import.add_unsorted_entries(|write| {
            let source_epoch = copy_entries(snapshot, rules, write)?;
            let parameters = match keeps_parameters {
                true => source_epoch.parameters,
                false => genesis.parameters.clone(),
            };
            next_epoch = Some(write_epochs(&genesis, source, parameters, write)?);
            anyhow::Ok(())
        })?;
        let next_epoch = (next_epoch.filter(|_| repeated_key.is_none()))
            .with_context(|| format!("the copy repeats the state key {repeated_key:?}"))?;
        let (seeds, state_root) = (snapshot.read_or_derive_seeds()?, import.get_summary().hash);
        let block = StartBlock::new(self.chain_id(), source, seeds, next_epoch, state_root);
        import.stage(block.header().clone())?;
        let state = store.activate_import(block.header().id())?;
        block.write_snapshot(state, &self.directory.join(START_SNAPSHOT_FILE))?;
        Ok(std::fs::remove_dir_all(scratch_path)?)
    }

    /// Returns the snapshot from which a copy starts. It takes the place of the genesis in a replay.
    pub fn get_start_snapshot_path(&self) -> Option<PathBuf> {
        (self.manifest.copy_of.is_some()).then(|| self.directory.join(START_SNAPSHOT_FILE))
    }

    /// Returns whether this devnet is a copy of the snapshot at `path`.
    pub fn is_copy_of(&self, path: &Path) -> anyhow::Result<bool> {
        Ok(self.manifest.copy_of == Some(CopiedBlock::from_snapshot(&open_snapshot(path)?)))
    }

    /// Returns the accounts with which the devnet started, except for the operator and the contracts.
    pub fn list_player_names(&self) -> anyhow::Result<Vec<Name>> {
        if let Some(path) = self.get_start_snapshot_path() {
            return list_player_names(&open_snapshot(&path)?);
        }
        let genesis = load_genesis(&self.get_genesis_path())?;
        let mut names = genesis.list_account_names()?;
        names.retain(|name| {
            *name != Name::OPERATOR
                && (genesis.contracts.iter()).all(|contract| contract.name != *name)
        });
        Ok(names)
    }

    /// On a copy, gives the start snapshot to those of the nodes `names` that have never run. A node
    /// whose disk is emptied later gets a snapshot from its peers.
    pub(crate) fn install_start_snapshot(&self, names: &[String]) -> anyhow::Result<()> {
        let Some(path) = self.get_start_snapshot_path() else {
            return Ok(());
        };
        let is_new = |node: &&NodeEntry| {
            node.role != Role::Gateway
                && names.contains(&node.name)
                && !self.get_log_path(&node.name).exists()
        };
        (self.nodes().par_iter().filter(is_new)).try_for_each(|node| {
            (self.install_snapshot(node, &open_snapshot(&path)?))
                .with_context(|| format!("cannot install {} on {}", path.display(), node.name))
        })
    }

    fn install_snapshot(&self, node: &NodeEntry, snapshot: &SnapshotFile) -> anyhow::Result<()> {
        let directory = DataDirectory::open(&node.data_directory, &self.chain_id())?;
        let config = load_config(&self.get_config_path(&node.name))?;
        let (history, state_store) = directory.open_stores(&config)?;
        if history.get_final_height()?.is_some() {
            return Ok(());
        }
        info!("installing the copied state on {}", node.name);
        let anchor = TrustAnchor::from_genesis(&load_genesis(&self.get_genesis_path())?);
        let verifier = SnapshotVerifier::new(snapshot.manifest().clone(), &anchor)?;
        let mut import = SnapshotImport::begin(verifier, &state_store)?;
        for index in 0..snapshot.manifest().count_parts() {
            import.import_part(&snapshot.read_part(index)?)?;
        }
        import.finish()?.install(&history, &state_store)?;
        Ok(())
    }
}
