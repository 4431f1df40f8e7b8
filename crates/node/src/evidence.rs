//! What a node saves when its replay disagrees with a certified block.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_chain::{BlockError, BlockReplayer, Chain, ChainState, RecentHistory};
use meterchain_state::WriteSet;
use meterchain_storage::StateStore;
use meterchain_storage::frame_file::{FrameFormat, FrameReader};
use meterchain_storage::snapshot::{Manifest, SnapshotExport, import_state};
use meterchain_types::{
    Block, FinalBlock, Hash, LocalFault, TransactionId, Version, decode, encode,
};

const RECORD_FILE: &str = "record.bin";
const PARENT_FILE: &str = "parent.snapshot";

/// Returns a record of conflicting certificates in `directory`. Only an operator removes one.
pub(crate) fn find_conflict_evidence(directory: &Path) -> std::io::Result<Option<PathBuf>> {
    if !directory.try_exists()? {
        return Ok(None);
    }
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if (entry.file_name().as_encoded_bytes()).starts_with(b"conflict-") {
            return Ok(Some(entry.path()));
        }
    }
    Ok(None)
}

/// A block that a quorum finalized and this node found invalid.
pub(crate) struct Divergence {
    /// The block, with its own certificate or that of a descendant.
    pub block: FinalBlock,
    pub parent: ChainState,
    pub reason: String,
}

/// Together with the parent state, everything that replaying a divergent block needs.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    version: Version<1>,
    /// The chain id.
    pub chain_id: Hash,
    /// The block, with its own certificate or that of a descendant.
    pub block: FinalBlock,
    /// The rule that the block broke on the node, with the expected and actual values.
    pub reason: String,
    /// What the node computed when it replayed the block once more.
    pub second_replay: ReplayOutcome,
    seeds: Vec<Hash>,
    transaction_ids: Vec<TransactionId>,
}

/// The verdict on a block, and what its replay wrote until then.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct ReplayOutcome {
    /// Why the block is invalid, or `None` if it is valid.
    pub rejection: Option<String>,
    /// Each written key with its new value, or `None` if it was removed.
    pub writes: Vec<(Vec<u8>, Option<Vec<u8>>)>,
}

impl ReplayOutcome {
    /// Replays `block` on `parent`.
    pub fn replay_block(
        chain: &Chain,
        parent: &ChainState,
        block: &Block,
    ) -> Result<Self, LocalFault> {
        let mut writes = WriteSet::new();
        let mut replay = || {
            let mut replayer = BlockReplayer::new(chain, parent, block.header.context())?;
            let result =
                replayer.replay(&chain.verify_signatures(block.entries.clone(), |_| false)?);
            writes = replayer.get_writes();
            result.and_then(|()| replayer.finish(&block.header))
        };
        let rejection = match replay() {
            Ok(_) => None,
            Err(BlockError::Invalid(error)) => Some(error.to_string()),
            Err(BlockError::Fault(fault)) => return Err(fault),
        };
        let writes = writes
            .into_iter()
            .map(|(key, value)| (key.into(), value.map(Vec::from)))
            .collect();
        Ok(Self { rejection, writes })
    }

    /// Returns `writes` by key.
    pub fn to_write_set(&self) -> WriteSet {
        self.writes
            .iter()
            .cloned()
            .map(|(key, value)| (key.into(), value.map(Into::into)))
            .collect()
    }
}

impl Divergence {
    /// Writes the evidence into a subdirectory of `directory`, and returns that subdirectory.
    pub fn save_evidence(self, chain: &Chain, directory: &Path) -> anyhow::Result<PathBuf> {
        let Self {
            block,
            parent,
            reason,
        } = self;
        let directory = directory.join(format!("divergence-{}", block.block.header.height));
        fs::create_dir_all(&directory)?;

        let (seeds, transaction_ids) = parent.history.list_contents();
        let second_replay = ReplayOutcome::replay_block(chain, &parent, &block.block)?;
        let evidence = Evidence {
            version: Version,
            chain_id: chain.id(),
            block,
            reason,
            second_replay,
            seeds,
            transaction_ids,
        };
        let mut record_file = File::create(directory.join(RECORD_FILE))?;
        record_file.write_all(&encode(&evidence))?;
        record_file.sync_all()?;

        let parent_file = Arc::new(File::create(directory.join(PARENT_FILE))?);
        SnapshotExport::from_header(chain.id(), parent.header, parent.state)?
            .write_file(parent_file.clone())?;
        parent_file.sync_all()?;
        File::open(&directory)?.sync_all()?;
        Ok(directory)
    }
}

impl Evidence {
    /// Reads the evidence in `directory`, and loads the block's parent into the empty `store`.
    pub fn load(directory: &Path, store: &StateStore) -> anyhow::Result<(Self, ChainState)> {
        let evidence: Self = decode(&fs::read(directory.join(RECORD_FILE))?)?;
        let frames = FrameReader::new(
            Arc::new(File::open(directory.join(PARENT_FILE))?),
            FrameFormat::Snapshot,
        )?;
        let manifest: Manifest = decode(&frames.read_frame(0)?)?;
        let read_part = |index| {
            frames
                .read_frame(index + 1)
                .map_err(|error| LocalFault::Storage(error.to_string()))
        };
        let state = import_state(&manifest, read_part, store)?;
        let history = RecentHistory::restore(
            manifest.header(),
            evidence.seeds.clone(),
            evidence.transaction_ids.iter().copied(),
        )?;
        Ok((
            evidence,
            ChainState::restore(manifest.header().clone(), state, history)?,
        ))
    }
}
