//! Replays streamed entries on arrival and gives each sealed block its verdict.

use meterchain_chain::{BlockError, BlockReplayer, Chain, ChainState, VerifiedEntries};
use meterchain_types::{Block, LocalFault};
use tracing::{debug, warn};

use super::Ledger;
use super::tree::{TreeNode, Verdict};
use crate::committer::Commit;
use crate::stream::StreamEvent;
use crate::wire::{Round, StreamPosition};

/// The replay of a block that is not sealed yet.
pub(super) struct StreamReplay {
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

impl Ledger {
    pub(super) fn handle_stream_event(&mut self, event: StreamEvent<VerifiedEntries>) {
        match event {
            StreamEvent::Entries {
                position,
                offset,
                entries,
            } => {
                self.fetcher.postpone_round(position.round());
                let stream = self
                    .streams
                    .entry(position.round())
                    .or_insert(StreamReplay {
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
            StreamEvent::Sealed(block) => {
                let round = Round::of_header(&block.header);
                if let Some(stream) = self.streams.remove(&round)
                    && stream.position == StreamPosition::of_header(&block.header)
                    && stream.entry_count == block.entries.len()
                {
                    self.sealed_streams.insert(block.id(), stream);
                }
                self.tree.insert(block, false);
            }
        }
    }

    /// Returns whether nothing waits for the verdict on a block of a skipped view, or on one that
    /// was loaded from disk. Replaying such blocks could make the current view time out.
    fn is_deferred(&self, node: &TreeNode) -> bool {
        let round = Round::of_header(&node.block.header);
        let is_skipped =
            self.nullified_rounds.contains(&round) && !self.notarized_rounds.contains(&round);
        (is_skipped || node.is_durable)
            && self
                .list_awaited_blocks()
                .all(|(block_id, _)| block_id != node.block.id())
    }

    /// Gives a verdict to one block whose parent is valid. Returns false if there is none.
    pub(super) fn replay_sealed_block(&mut self) -> Result<bool, LocalFault> {
        let Some((block, parent)) = self.tree.find_replayable(|node| self.is_deferred(node)) else {
            return Ok(false);
        };
        let streamed = self.sealed_streams.remove(&block.id()).map(|mut stream| {
            stream
                .replay_backlog(&self.services.chain, &parent)?
                .finish(&block.header)
        });
        let result = match streamed {
            Some(result @ (Ok(_) | Err(BlockError::Fault(_)))) => result,
            // A verdict applies only to the body that the header commits to. Replaying it whole
            // makes the reported rule independent of how the body was divided into chunks.
            _ if block.has_matching_body() => self.services.chain.apply_block(&parent, &block),
            _ => {
                self.tree.remove(&block.id());
                return Ok(true);
            }
        };
        match result {
            Ok(state) => self.accept_block(block, state),
            Err(BlockError::Fault(fault)) => return Err(fault),
            Err(BlockError::Invalid(error)) => {
                warn!(block_id = %block.id(), producer = %block.header.producer, rule = error.rule(), %error, "rejected an invalid block");
                self.services.metrics.record_invalid_block(error.rule());
                if let Some(node) = self.tree.get_node_mut(&block.id()) {
                    node.verdict = Verdict::Invalid(error.to_string());
                }
            }
        }
        Ok(true)
    }

    /// Records `block` as valid and, on a producer, starts syncing it to disk.
    pub(super) fn accept_block(&mut self, block: Block, state: ChainState) {
        self.tree.insert(block.clone(), false);
        let Some(node) = self.tree.get_node_mut(&block.id()) else {
            return;
        };
        debug!(view = block.header.view, "accepted a block");
        node.verdict = Verdict::Valid(state);
        if self.services.mesh.is_some() && !node.is_durable {
            self.commits.push(Commit::Candidate(block));
        }
    }

    /// Replays the backlog of every open stream whose parent is valid, and drops streams that fail.
    pub(super) fn replay_open_streams(&mut self) -> Result<(), LocalFault> {
        for (round, mut stream) in std::mem::take(&mut self.streams) {
            if let Some(parent) = self.tree.get_state(&stream.position.parent_id) {
                match stream.replay_backlog(&self.services.chain, parent) {
                    Ok(replayer) => stream.replayer = Some(replayer),
                    Err(BlockError::Fault(fault)) => return Err(fault),
                    Err(BlockError::Invalid(_)) => continue,
                }
            }
            self.streams.insert(round, stream);
        }
        Ok(())
    }
}
