//! Replays streamed entries on arrival, so that a seal leaves little to compute.

use std::collections::BTreeMap;

use meterchain_chain::{BlockError, BlockReplayer, Chain, ChainState, VerifiedEntries};
use meterchain_types::{Block, Hash, LocalFault};

use super::fork_choice::ForkChoice;
use crate::progress::Progress;
use crate::wire::{Round, StreamPosition};

/// The replay of a block that has no verdict yet.
struct StreamReplay {
    position: StreamPosition,
    entry_count: usize,
    /// Entries that wait for the parent's state.
    backlog: Vec<VerifiedEntries>,
    replayer: Option<BlockReplayer>,
}

impl StreamReplay {
    fn replay_backlog(
        &mut self,
        chain: &Chain,
        parent: &ChainState,
    ) -> Result<BlockReplayer, BlockError> {
        let mut replayer = match self.replayer.take() {
            Some(replayer) => replayer,
            None => BlockReplayer::new(chain, parent, self.position.context)?,
        };
        for entries in self.backlog.drain(..) {
            if entries.is_empty() {
                replayer.compute_root()?;
            } else {
                replayer.replay(&entries)?;
            }
        }
        Ok(replayer)
    }
}

pub(super) struct Replays {
    chain: Chain,
    open: BTreeMap<Round, StreamReplay>,
    /// Complete streams, by block id.
    sealed: BTreeMap<Hash, StreamReplay>,
}

impl Replays {
    pub fn new(chain: Chain) -> Self {
        Self {
            chain,
            open: BTreeMap::new(),
            sealed: BTreeMap::new(),
        }
    }

    /// Queues the entries that follow the first `offset` entries of the block at `position`.
    pub fn add_entries(
        &mut self,
        position: StreamPosition,
        offset: usize,
        entries: VerifiedEntries,
    ) {
        let stream = self.open.entry(position.round()).or_insert(StreamReplay {
            position,
            entry_count: 0,
            backlog: Vec::new(),
            replayer: None,
        });
        if stream.position == position && stream.entry_count == offset {
            stream.entry_count += entries.len();
            stream.backlog.push(entries);
        }
    }

    pub fn seal_stream(&mut self, block: &Block) {
        if let Some(stream) = self.open.remove(&Round::of_header(&block.header))
            && stream.position == StreamPosition::of_header(&block.header)
            && stream.entry_count == block.entries.len()
        {
            self.sealed.insert(block.id(), stream);
        }
    }

    pub fn remove_irrelevant(&mut self, progress: &Progress, fork_choice: &ForkChoice) {
        self.open.retain(|round, _| {
            progress.is_round_relevant(*round) && !progress.skipped_rounds.contains(round)
        });
        self.sealed
            .retain(|block_id, _| fork_choice.contains_block(block_id));
    }

    /// Returns the verdict on `block`, or `None` if its body is not the one that its header commits to.
    pub fn replay_block(
        &mut self,
        block: &Block,
        parent: &ChainState,
    ) -> Option<Result<ChainState, BlockError>> {
        let streamed = self.sealed.remove(&block.id()).map(|mut stream| {
            stream
                .replay_backlog(&self.chain, parent)?
                .finish(&block.header)
        });
        match streamed {
            Some(Ok(_) | Err(BlockError::Fault(_))) => streamed,
            // Replaying the body whole makes the reported rule independent of how it was divided
            // into chunks.
            _ => (block.has_matching_body()).then(|| self.chain.apply_block(parent, block)),
        }
    }

    /// Replays the backlog of every open stream whose parent is valid, and drops streams that fail.
    pub fn replay_open_streams(&mut self, fork_choice: &ForkChoice) -> Result<(), LocalFault> {
        for (round, mut stream) in std::mem::take(&mut self.open) {
            if let Some(parent) = fork_choice.get_state(&stream.position.parent_id) {
                match stream.replay_backlog(&self.chain, parent) {
                    Ok(replayer) => stream.replayer = Some(replayer),
                    Err(BlockError::Fault(fault)) => return Err(fault),
                    Err(BlockError::Invalid(_)) => continue,
                }
            }
            self.open.insert(round, stream);
        }
        Ok(())
    }
}
