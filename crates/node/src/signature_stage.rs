//! Verifies transaction signatures ahead of replay, on a thread of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use meterchain_chain::{BlockError, Chain, VerifiedEntries};
use meterchain_mempool::Mempool;
use meterchain_types::{Block, BlockEntry, FinalBlock, HashedEntries};
use tokio::sync::{mpsc, watch};

use crate::forwarding::Inbox;
use crate::progress::Progress;
use crate::stream::StreamEvent;
use crate::wire::Round;

/// Consecutive final blocks from a peer, each with the result of its signature checks.
pub(crate) type VerifiedRange = Vec<(FinalBlock, Result<VerifiedEntries, BlockError>)>;

/// The verified chunks of the blocks that are not final yet.
///
/// A node that falls behind gets blocks both as streams and in ranges. Verifying both copies would
/// double its work just when it has none to spare, and keep it behind after the load has dropped.
#[derive(Default)]
struct VerifiedStreams(BTreeMap<Round, Vec<Arc<Vec<BlockEntry>>>>);

impl VerifiedStreams {
    /// Returns whether the chunk at `offset` is the next of its stream. Replay cannot use any other.
    fn is_next_chunk(&self, round: Round, offset: usize) -> bool {
        let chunks = self.0.get(&round).into_iter().flatten();
        chunks.map(|chunk| chunk.len()).sum::<usize>() == offset
    }

    fn add_chunk(&mut self, round: Round, entries: Arc<Vec<BlockEntry>>, progress: &Progress) {
        self.0.retain(|round, _| progress.is_round_relevant(*round));
        self.0.entry(round).or_default().push(entries);
    }

    /// Returns whether the verified chunks hold exactly the entries of `block`.
    fn contains_block(&self, block: &Block) -> bool {
        let chunks = self
            .0
            .get(&Round::of_header(&block.header))
            .into_iter()
            .flatten();
        chunks
            .flat_map(|chunk| chunk.iter())
            .eq(block.entries.iter())
    }
}

pub(crate) struct SignatureStage {
    pub chain: Chain,
    pub mempool: Mempool,
    pub inbox: Inbox,
    pub progress: watch::Receiver<Progress>,
    pub stream_input: mpsc::Receiver<StreamEvent<HashedEntries>>,
    pub stream_output: mpsc::Sender<StreamEvent<VerifiedEntries>>,
    pub range_input: mpsc::Receiver<Vec<FinalBlock>>,
    pub range_output: mpsc::Sender<VerifiedRange>,
}

impl SignatureStage {
    /// Returns when the ledger has stopped.
    pub async fn run(mut self) -> Option<()> {
        let mut streams = VerifiedStreams::default();
        loop {
            tokio::select! {
                biased;
                event = self.stream_input.recv() => {
                    if let Some(event) = self.verify_event(event?, &mut streams) {
                        self.stream_output.send(event).await.ok()?;
                    }
                }
                () = self.inbox.wait_for_work() => self.inbox.prepare_ahead(),
                blocks = self.range_input.recv() => {
                    self.range_output.send(self.verify_range(blocks?, &streams)).await.ok()?;
                }
            }
        }
    }

    /// Drops entries with a bad signature: only the sealed block can get a verdict.
    fn verify_event(
        &self,
        event: StreamEvent<HashedEntries>,
        streams: &mut VerifiedStreams,
    ) -> Option<StreamEvent<VerifiedEntries>> {
        Some(match event {
            StreamEvent::Entries {
                position,
                offset,
                entries,
            } => {
                let round = position.round();
                if self.is_obsolete(round) || !streams.is_next_chunk(round, offset) {
                    return None;
                }
                let chain = self.chain.with_half_of_verifier_threads();
                let verified = self.verify_entries(&chain, entries.clone()).ok()?;
                streams.add_chunk(round, Arc::clone(&entries), &self.progress.borrow());
                StreamEvent::Entries {
                    position,
                    offset,
                    entries: verified,
                }
            }
            StreamEvent::Sealed {
                block,
                has_matching_body,
            } => StreamEvent::Sealed {
                block,
                has_matching_body,
            },
        })
    }

    fn is_obsolete(&self, round: Round) -> bool {
        let progress = self.progress.borrow();
        round <= progress.final_round || progress.skipped_rounds.contains(&round)
    }

    fn verify_range(&self, blocks: Vec<FinalBlock>, streams: &VerifiedStreams) -> VerifiedRange {
        blocks
            .into_iter()
            .map(|final_block| {
                let entries = final_block.block.entries.clone();
                // The ledger only compares the header of a block whose round is final there.
                let round = Round::of_header(&final_block.block.header);
                let is_applied = round <= self.progress.borrow().final_round;
                let entries = match is_applied || streams.contains_block(&final_block.block) {
                    true => self.chain.verify_signatures(entries, |_| true),
                    false => self.verify_entries(&self.chain, entries.into()),
                };
                (final_block, entries)
            })
            .collect()
    }

    fn verify_entries(
        &self,
        chain: &Chain,
        entries: HashedEntries,
    ) -> Result<VerifiedEntries, BlockError> {
        chain.verify_hashed_entries(entries, |transaction| self.mempool.is_verified(transaction))
    }
}

#[cfg(test)]
mod tests {
    use meterchain_testkit::TestChain;

    use super::*;

    #[test]
    fn only_a_complete_and_equal_stream_stands_for_a_block_until_it_is_final() {
        let chain = TestChain::default();
        let transactions = ["player0", "player1"].map(|name| chain.sign_roll(name));
        let (block, state) = chain.build_block(&transactions);
        let (round, progress) = (
            Round::of_header(&block.header),
            Progress::new(&chain.head, &chain.head),
        );
        let mut streams = VerifiedStreams::default();
        for (offset, entries) in block.entries.chunks(1).enumerate() {
            assert!(!streams.contains_block(&block));
            assert!(
                streams.is_next_chunk(round, offset) && !streams.is_next_chunk(round, offset + 1)
            );
            streams.add_chunk(round, Arc::new(entries.to_vec()), &progress);
        }
        assert!(streams.contains_block(&block));
        let mut other = block.clone();
        Arc::make_mut(&mut other.entries)[1].transaction = chain.sign_roll("player2");
        assert!(!streams.contains_block(&other));

        streams.add_chunk(
            round.add_views(1),
            Arc::default(),
            &Progress::new(&state, &state),
        );
        assert!(!streams.contains_block(&block));
    }
}
