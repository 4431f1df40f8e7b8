//! Replays streamed entries on arrival, so that a seal leaves little to compute.

use std::collections::{BTreeMap, VecDeque};

use meterchain_chain::{BlockError, BlockReplayer, Chain, ChainState, VerifiedEntries};
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{Block, Hash, LocalFault};

use super::fork_choice::ForkChoice;
use crate::progress::Progress;
use crate::wire::{Round, StreamPosition};

/// About 8 ms of ordinary calls.
const STEP_ENTRIES_PER_WORKER: usize = 512;
/// While entries wait, a node hashes only after this many for each thread of its pool. Each root ends a
/// batch, and hashes the paths near the top of the tree again.
const ROOT_ENTRIES_PER_THREAD: usize = 1_024;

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
    /// The replayed entries since the latest root was started.
    unhashed_count: usize,
    /// Whether the leader has started a root since then.
    is_root_due: bool,
    /// The chunks that have not been replayed. An empty one marks where the leader started a root.
    backlog: VecDeque<VerifiedEntries>,
    replayer: Option<BlockReplayer>,
}

impl StreamReplay {
    /// Returns how many chunks of the backlog to replay in one step. Several threads are faster on
    /// a longer batch.
    fn count_next_chunks(&self, thread_count: usize) -> usize {
        let mut entry_count = 0;
        let chunks = self.backlog.iter().take_while(|chunk| {
            entry_count += chunk.len();
            entry_count <= (thread_count - 1) * STEP_ENTRIES_PER_WORKER
        });
        chunks.count().max(1)
    }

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
        let mut chunks = Vec::from_iter(self.backlog.drain(..chunk_count));
        chunks.retain(|chunk| !chunk.is_empty());
        self.is_root_due |= chunks.len() < chunk_count;
        if !chunks.is_empty() {
            let count = chunks.iter().map(|chunk| chunk.len()).sum();
            emit_event(NodeEvent::TransactionsExecuted { count });
            self.unhashed_count += count;
            match replayer.replay_until(&chunks, is_cancelled)? {
                Some(advanced) => replayer = advanced,
                None => return Ok(None),
            }
        }
        let max_unhashed_count = ROOT_ENTRIES_PER_THREAD * chain.get_workers().thread_count();
        let is_idle = self.backlog.iter().all(|chunk| chunk.is_empty());
        if self.is_root_due && (is_idle || self.unhashed_count >= max_unhashed_count) {
            (self.is_root_due, self.unhashed_count) = (false, 0);
            replayer.start_root()?;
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
            unhashed_count: 0,
            is_root_due: false,
            backlog: VecDeque::new(),
            replayer: None,
        });
        if stream.position == position && stream.entry_count == offset {
            stream.entry_count += entries.len();
            stream.backlog.push_back(entries);
        }
    }

    /// Returns whether the next step of the open streams could replay more entries than are queued.
    pub fn has_room_in_step(&self) -> bool {
        let chunks = self.open.values().flat_map(|stream| &stream.backlog);
        chunks.map(|chunk| chunk.len()).sum::<usize>()
            < (self.chain.get_execution_thread_count() - 1) * STEP_ENTRIES_PER_WORKER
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

    /// Replays one step of the sealed stream of `block_id`, unless that would be its last. Returns
    /// whether it did. A stream that fails or is cancelled is dropped.
    pub fn replay_sealed_step(
        &mut self,
        block_id: &Hash,
        parent: &ChainState,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<bool, LocalFault> {
        let Some(stream) = self.sealed.get_mut(block_id) else {
            return Ok(false);
        };
        let chunk_count = stream.count_next_chunks(self.chain.get_execution_thread_count());
        if chunk_count >= stream.backlog.len() {
            return Ok(false);
        }
        match stream.replay_chunks(&self.chain, parent, chunk_count, is_cancelled) {
            Ok(Some(replayer)) => stream.replayer = Some(replayer),
            Ok(None) | Err(BlockError::Invalid(_)) => drop(self.sealed.remove(block_id)),
            Err(BlockError::Fault(fault)) => return Err(fault),
        }
        Ok(true)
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

    /// Replays the next chunks of a ready stream, and returns the entries so far and their bills. A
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
        let chunk_count = stream.count_next_chunks(self.chain.get_execution_thread_count());
        let entries = (stream.backlog.iter().take(chunk_count)).flat_map(|chunk| chunk.iter());
        let billed_us = entries.fold(0, |sum: u64, entry| {
            sum.saturating_add(entry.receipt.cpu_us)
        });
        match stream.replay_chunks(&self.chain, parent, chunk_count, is_cancelled) {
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

    #[test]
    fn several_threads_replay_waiting_chunks_together_across_roots() {
        let chain = TestChain::default();
        let transactions = Vec::from_iter((0..12).map(|_| chain.sign_roll("player0")));
        let (block, _) = chain.build_block(&transactions);
        let round = Round::of_header(&block.header);
        for (thread_count, expected) in [(1, vec![2, 3, 6]), (4, vec![12])] {
            let mut replays =
                Replays::new(chain.chain.clone().with_execution_threads(thread_count));
            for indexes in [0..2, 2..3, 3..6, 6..6, 6..7, 7..10, 10..10, 10..12] {
                let entries = block.entries[indexes.clone()].to_vec().into();
                let entries = chain.chain.verify_signatures(entries, |_| true).unwrap();
                replays.add_entries(
                    StreamPosition::of_header(&block.header),
                    indexes.start,
                    entries,
                );
            }
            assert_eq!(replays.has_room_in_step(), thread_count > 1);
            for entry_count in expected {
                let step = replays.replay_chunk(round, &chain.head, &|| false).unwrap();
                assert_eq!(step.unwrap().0, entry_count);
            }
            replays.seal_stream(&block);
            // Without entries, the block can be valid only through its stream.
            let empty_block = Block {
                entries: Default::default(),
                ..block.clone()
            };
            let result = replays.replay_block(&empty_block, &chain.head, &|| false);
            assert!(matches!(result, Ok(ReplayResult::Valid(_))));
        }
    }
}
