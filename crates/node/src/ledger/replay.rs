//! Replays streamed entries on arrival, so that a seal leaves little to compute.

use std::collections::{BTreeMap, VecDeque};

use meterchain_chain::{BlockError, BlockReplayer, Chain, ChainState, VerifiedEntries};
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{Block, Hash, LocalFault};

use super::fork_choice::ForkChoice;
use crate::progress::Progress;
use crate::wire::{Round, StreamPosition};

pub(super) enum ReplayResult {
    Valid(ChainState),
    Invalid(meterchain_chain::InvalidBlock),
    /// The body is not the one that the header commits to, which says nothing about the block.
    WrongBody,
    Cancelled,
}

/// The replay of a block that has no verdict yet.
struct StreamReplay {
    position: StreamPosition,
    entry_count: usize,
    /// The chunks that have not been replayed.
    backlog: VecDeque<VerifiedEntries>,
    replayer: Option<BlockReplayer>,
}

impl StreamReplay {
    /// Replays the first `chunk_count` chunks of the backlog. Returns `None` if it was cancelled.
    fn replay_chunks(
        &mut self,
        chain: &Chain,
        parent: &ChainState,
        chunk_count: usize,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Option<BlockReplayer>, BlockError> {
        let mut replayer = match self.replayer.take() {
            Some(replayer) => replayer,
            None => BlockReplayer::new(chain, parent, self.position.context)?,
        };
        for entries in self.backlog.drain(..chunk_count) {
            emit_event(NodeEvent::TransactionsExecuted {
                count: entries.len(),
            });
            if entries.is_empty() {
                replayer.start_root()?;
            } else if let Some(advanced) = replayer.replay_until(&entries, is_cancelled)? {
                replayer = advanced;
            } else {
                return Ok(None);
            }
        }
        Ok(Some(replayer))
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
            backlog: VecDeque::new(),
            replayer: None,
        });
        if stream.position == position && stream.entry_count == offset {
            stream.entry_count += entries.len();
            stream.backlog.push_back(entries);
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

    pub fn replay_block(
        &mut self,
        block: &Block,
        parent: &ChainState,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<ReplayResult, LocalFault> {
        let streamed = self.sealed.remove(&block.id()).map(|mut stream| {
            let chunk_count = stream.backlog.len();
            let replayer = stream.replay_chunks(&self.chain, parent, chunk_count, is_cancelled)?;
            (replayer.map(|replayer| replayer.finish(&block.header))).transpose()
        });
        let result = match streamed {
            Some(result @ (Ok(_) | Err(BlockError::Fault(_)))) => result,
            // Replaying the body whole makes the reported rule independent of how it was divided
            // into chunks.
            _ if block.has_matching_body() => {
                emit_event(NodeEvent::TransactionsExecuted {
                    count: block.entries.len(),
                });
                self.chain.apply_block_until(parent, block, is_cancelled)
            }
            _ => return Ok(ReplayResult::WrongBody),
        };
        match result {
            Ok(state) => Ok(state.map_or(ReplayResult::Cancelled, ReplayResult::Valid)),
            Err(BlockError::Invalid(error)) => Ok(ReplayResult::Invalid(error)),
            Err(BlockError::Fault(fault)) => Err(fault),
        }
    }

    /// Returns the earliest open stream that has a chunk to replay, with its parent's state.
    pub fn find_ready_stream<'a>(
        &self,
        fork_choice: &'a ForkChoice,
    ) -> Option<(Round, &'a ChainState)> {
        (self.open.iter())
            .filter(|(round, stream)| !stream.backlog.is_empty() && !fork_choice.is_early(**round))
            .find_map(|(round, stream)| {
                Some((*round, fork_choice.get_state(&stream.position.parent_id)?))
            })
    }

    /// Replays the next chunk of a ready stream, and returns the entries so far and its bills. A
    /// stream that fails or is cancelled is dropped.
    pub fn replay_chunk(
        &mut self,
        round: Round,
        parent: &ChainState,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Option<(usize, u64)>, LocalFault> {
        let Some(mut stream) = self.open.remove(&round) else {
            return Ok(None);
        };
        let entries = stream
            .backlog
            .front()
            .into_iter()
            .flat_map(|chunk| chunk.iter());
        let billed_us = entries.fold(0, |sum: u64, entry| {
            sum.saturating_add(entry.receipt.cpu_us)
        });
        match stream.replay_chunks(&self.chain, parent, 1, is_cancelled) {
            Ok(Some(replayer)) => {
                stream.replayer = Some(replayer);
                let waiting_count: usize = stream.backlog.iter().map(|chunk| chunk.len()).sum();
                let entry_count = stream.entry_count - waiting_count;
                self.open.insert(round, stream);
                Ok(Some((entry_count, billed_us)))
            }
            Ok(None) | Err(BlockError::Invalid(_)) => Ok(None),
            Err(BlockError::Fault(fault)) => Err(fault),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use meterchain_consensus::{Application, Event};
    use meterchain_testkit::{Step, TestChain};

    use super::*;
    use crate::mailbox::LedgerMailbox;

    #[test]
    fn skipping_a_view_stops_its_replay_inside_a_transaction() {
        let chain = TestChain::default();
        let mut transaction = chain.create_script("player0", &[Step::Loop(20_000_000)]);
        transaction.max_cpu_us = 100_000;
        let (block, _) = chain.build_block(&[chain.sign_transaction(transaction)]);
        for is_streamed in [false, true] {
            let (mailbox, messages) = LedgerMailbox::new(Default::default());
            let mut replays = Replays::new(chain.chain.clone());
            if is_streamed {
                let entries = chain
                    .chain
                    .verify_signatures(block.entries.clone(), |_| true);
                replays.add_entries(
                    StreamPosition::of_header(&block.header),
                    0,
                    entries.unwrap(),
                );
                replays.seal_stream(&block);
            }
            mailbox.report(Event::ViewEntered { epoch: 0, view: 1 });
            let round = Round::of_header(&block.header);
            let is_cancelled = (messages.views).watch_replay(round, &*chain.clocks.cpu);
            let poll_count = Cell::new(0);
            let result = replays.replay_block(&block, &chain.head, &|| {
                if poll_count.replace(poll_count.get() + 1) == 20 {
                    mailbox.report(Event::ViewEntered { epoch: 0, view: 2 });
                }
                is_cancelled()
            });
            assert!(matches!(result, Ok(ReplayResult::Cancelled)));
            assert!(poll_count.get() < 40);
            let result = replays.replay_block(&block, &chain.head, &|| false);
            assert!(matches!(result, Ok(ReplayResult::Valid(_))));
        }
    }
}
