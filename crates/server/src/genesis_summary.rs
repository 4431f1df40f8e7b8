//! Spares a restart from parsing a large genesis file, whose accounts it does not need.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_node::NodeConfig;
use meterchain_types::{Genesis, Hash, Name, decode, encode};

use crate::files::load_genesis;

const FILE_NAME: &str = "genesis.summary";

/// Differs after any write to a file, and for a file that replaces it.
type FileIdentity = (u64, u64, i64, i64);

/// What a node that has a state needs of its genesis file.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct GenesisSummary {
    file_identity: Option<FileIdentity>,
    pub chain_id: Hash,
    /// Unless `is_complete`, it has no contract and no account but the operator's.
    pub genesis: Genesis,
    is_complete: bool,
}

/// A configuration of any role.
pub(crate) trait GenesisPaths {
    fn get_genesis_file(&self) -> &Path;
    fn get_data_directory(&self) -> &Path;
}

impl GenesisPaths for NodeConfig {
    fn get_genesis_file(&self) -> &Path {
        &self.genesis_file
    }

    fn get_data_directory(&self) -> &Path {
        &self.data_directory
    }
}

fn read_file_identity(path: &Path) -> Option<FileIdentity> {
    let metadata = fs::metadata(path).ok()?;
    Some((
        metadata.ino(),
        metadata.len(),
        metadata.ctime(),
        metadata.ctime_nsec(),
    ))
}

impl GenesisSummary {
    /// Returns the summary in the data directory if the genesis file is unchanged, or else parses that file.
    pub fn load(config: &impl GenesisPaths) -> anyhow::Result<Self> {
        let file_identity = read_file_identity(config.get_genesis_file());
        let read_stored = || {
            let bytes = fs::read(config.get_data_directory().join(FILE_NAME)).ok()?;
            let (checksum, encoded) = bytes.split_first_chunk()?;
            let summary: Self = decode(encoded).ok()?;
            (Hash::of_bytes(encoded).0 == *checksum
                && summary.file_identity == Some(file_identity?))
            .then_some(summary)
        };
        read_stored().map_or_else(|| Self::parse_file(config), Ok)
    }

    fn parse_file(config: &impl GenesisPaths) -> anyhow::Result<Self> {
        let file_identity = read_file_identity(config.get_genesis_file());
        let genesis = load_genesis(config.get_genesis_file())?;
        let chain_id = genesis.compute_chain_id();
        Ok(Self {
            file_identity,
            chain_id,
            genesis,
            is_complete: true,
        })
    }

    /// Returns a summary from which the first state can be built.
    pub fn load_contents(self, config: &impl GenesisPaths) -> anyhow::Result<Self> {
        if self.is_complete {
            return Ok(self);
        }
        let complete = Self::parse_file(config)?;
        anyhow::ensure!(
            complete.chain_id == self.chain_id,
            "genesis {} changed while the node was starting",
            config.get_genesis_file().display()
        );
        Ok(complete)
    }

    /// Drops the accounts and contracts, and keeps the rest in the data directory.
    pub fn store(mut self, config: &impl GenesisPaths) {
        if std::mem::take(&mut self.is_complete) {
            (self.genesis.accounts).retain(|account| account.name == Name::OPERATOR);
            self.genesis.contracts.clear();
            let encoded = encode(&self);
            // Without it, the next start only takes longer.
            let bytes = [&Hash::of_bytes(&encoded).0[..], &encoded].concat();
            fs::write(config.get_data_directory().join(FILE_NAME), bytes).ok();
        }
    }
}
