//! The transactions that other producers have forwarded for this node's turn.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use meterchain_consensus::Channel;
use meterchain_crypto::TransactionVerifier;
use meterchain_leader::scheduler::Candidate;
use meterchain_types::{Name, SignedTransaction, decode};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::BATCH_TRANSACTION_COUNT;
use crate::peers::Mesh;
use crate::progress::Progress;
use crate::wire::{ForwardMessage, Round};

/// What one peer may forward in one round.
const MAX_BYTES_PER_PEER: usize = 16 << 20;
/// Less than this is left to the builder, which verifies it in one batch.
const MIN_PREFETCH_BYTES: usize = 32 * 1024;
const PREFETCH_TRANSACTION_COUNT: usize = 1024;
/// The candidates that keep the builder busy until the next batches are verified.
const MIN_BUILDER_COUNT: usize = 256;
/// Nothing is verified ahead while the builder has this many candidates, since many will not run.
const MAX_VERIFIED_AHEAD_COUNT: usize = 4 * PREFETCH_TRANSACTION_COUNT;

/// The batches that the builder has not taken yet. Clones share them.
#[derive(Clone)]
pub(crate) struct Inbox {
    queues: Arc<Mutex<Queues>>,
    changed: Arc<Notify>,
    mesh: Option<Mesh>,
    verifier: TransactionVerifier,
}

#[derive(Default)]
struct Queues {
    peers: BTreeMap<Name, PeerQueue>,
    /// Candidates with verified signatures, for `verified_round`.
    verified: Vec<Candidate>,
    verified_round: Round,
    /// The number of candidates that the builder held at its last step.
    builder_count: usize,
}

#[derive(Default)]
struct PeerQueue {
    round: Round,
    batches: VecDeque<Vec<u8>>,
    received_bytes: usize,
    queued_bytes: usize,
}

impl Inbox {
    pub fn new(mesh: Option<Mesh>, verifier: TransactionVerifier) -> Self {
        Self {
            queues: Arc::default(),
            changed: Arc::default(),
            mesh,
            // On two cores a batch then runs on the calling thread, and waits for no worker.
            verifier: verifier.with_half_of_threads(),
        }
    }

    /// Queues an encoded batch. It replaces the peer's batches for any other round.
    pub fn push(&self, peer: Name, round: Round, batch: Vec<u8>) {
        let mut queues = self.queues.lock();
        let queue = queues.peers.entry(peer).or_default();
        if round != queue.round {
            *queue = PeerQueue {
                round,
                ..PeerQueue::default()
            };
        }
        // The queue entry is counted too, so that empty batches cannot grow the queue without bound.
        let byte_count = queue.received_bytes + batch.len() + size_of::<Vec<u8>>();
        if byte_count <= MAX_BYTES_PER_PEER {
            queue.received_bytes = byte_count;
            queue.queued_bytes += batch.len();
            queue.batches.push_back(batch);
        }
        if queues.needs_prefetch(round) {
            self.changed.notify_one();
        }
    }

    /// Returns what has arrived for `round`. The builder still holds `builder_count` light
    /// candidates from earlier calls, and `is_busy` if its last step ran out of time.
    pub fn take_candidates(
        &self,
        round: Round,
        builder_count: usize,
        is_busy: bool,
    ) -> Vec<Candidate> {
        let mut queues = self.queues.lock();
        let mut candidates = Vec::new();
        if queues.verified_round == round {
            candidates = std::mem::take(&mut queues.verified);
        }
        queues.builder_count = builder_count;
        // A builder with enough work leaves decoding and verification to the other thread.
        let max_count = match candidates.len() + if is_busy { builder_count } else { 0 } {
            MIN_BUILDER_COUNT.. => 0,
            _ => PREFETCH_TRANSACTION_COUNT,
        };
        let batches = queues.take_batches(round, max_count);
        if queues.needs_prefetch(round) {
            self.changed.notify_one();
        }
        drop(queues);
        candidates.extend(decode_batches(batches));
        candidates
    }

    /// Returns whether so much is waiting for `round` that the builder should not pause.
    pub fn has_backlog(&self, round: Round) -> bool {
        let queues = self.queues.lock();
        queues.verified_round == round && !queues.verified.is_empty()
            || queues.count_queued_bytes(round) >= MIN_PREFETCH_BYTES
    }

    /// Waits until the open round has a backlog that is worth verifying ahead of the builder.
    pub async fn wait_for_backlog(&self, progress: &watch::Receiver<Progress>) -> Progress {
        loop {
            let progress = progress.borrow().clone();
            if self.queues.lock().needs_prefetch(progress.open_round) {
                return progress;
            }
            self.changed.notified().await;
        }
    }

    /// Verifies some batches on the calling thread, while the builder executes earlier ones.
    pub fn prefetch_transactions(&self, progress: &Progress) {
        self.verify_ahead(progress.open_round, |transaction| {
            progress.excludes_transaction(&transaction.id())
        });
    }

    fn verify_ahead(&self, round: Round, is_on_branch: impl Fn(&SignedTransaction) -> bool) {
        let batches = (self.queues.lock()).take_batches(round, PREFETCH_TRANSACTION_COUNT);
        let mut candidates: Vec<_> = decode_batches(batches)
            .filter(|candidate| !is_on_branch(&candidate.transaction))
            .collect();
        let mut verdicts = self.verify_candidates(candidates.iter()).into_iter();
        candidates.retain_mut(|candidate| {
            candidate.is_verified = verdicts.next() == Some(true);
            candidate.is_verified
        });
        let mut queues = self.queues.lock();
        if queues.verified_round != round {
            (queues.verified_round, queues.verified) = (round, Vec::new());
        }
        queues.verified.extend(candidates);
    }

    /// Returns whether the signatures of each of `candidates` are valid.
    pub fn verify_candidates<'a>(
        &self,
        candidates: impl Iterator<Item = &'a Candidate>,
    ) -> Vec<bool> {
        let transactions: Vec<_> = candidates.map(|candidate| &candidate.transaction).collect();
        self.verifier.verify(&transactions)
    }

    pub fn send_reply(&self, peer: Name, message: &ForwardMessage) {
        if let Some(mesh) = &self.mesh {
            mesh.send_message(Channel::Transactions, &[peer], message);
        }
    }

    /// Drops what the block of `round` had no room for. The senders offer it to the next leader.
    pub fn close_round(&self, round: Round) {
        let mut queues = self.queues.lock();
        queues.peers.retain(|_, queue| queue.round > round);
        queues.verified.clear();
        queues.builder_count = 0;
    }
}

fn decode_batches(batches: Vec<(Name, Vec<u8>)>) -> impl Iterator<Item = Candidate> {
    batches.into_iter().flat_map(|(holder, batch)| {
        let transactions: Vec<SignedTransaction> = decode(&batch).unwrap_or_default();
        let transactions = transactions.into_iter().take(BATCH_TRANSACTION_COUNT);
        transactions.map(move |transaction| Candidate {
            transaction,
            holder,
            is_verified: false,
        })
    })
}

impl Queues {
    fn count_queued_bytes(&self, round: Round) -> usize {
        let queues = self.peers.values().filter(|queue| queue.round == round);
        queues.map(|queue| queue.queued_bytes).sum()
    }

    fn needs_prefetch(&self, round: Round) -> bool {
        let held_count = match self.verified_round == round {
            true => self.verified.len() + self.builder_count,
            false => 0,
        };
        held_count < MAX_VERIFIED_AHEAD_COUNT
            && self.count_queued_bytes(round) >= MIN_PREFETCH_BYTES
    }

    /// Takes one batch from each peer in turn, until they hold about `max_count` transactions.
    fn take_batches(&mut self, round: Round, max_count: usize) -> Vec<(Name, Vec<u8>)> {
        let (mut batches, mut transaction_count) = (Vec::new(), 0);
        while transaction_count < max_count {
            let previous_length = batches.len();
            for (peer, queue) in self
                .peers
                .iter_mut()
                .filter(|(_, queue)| queue.round == round)
            {
                if let Some(batch) = queue.batches.pop_front() {
                    queue.queued_bytes -= batch.len();
                    // The encoding starts with the number of transactions.
                    let count = batch
                        .first_chunk()
                        .map_or(0, |bytes| u32::from_le_bytes(*bytes));
                    transaction_count += (count as usize).min(BATCH_TRANSACTION_COUNT);
                    batches.push((*peer, batch));
                }
            }
            if batches.len() == previous_length {
                break;
            }
        }
        batches
    }
}

#[cfg(test)]
mod tests {
    use meterchain_testkit::{TestChain, parse_name};
    use meterchain_types::encode;

    use super::*;

    const ROUND: Round = Round { epoch: 0, view: 1 };

    fn create_inbox() -> (Inbox, [SignedTransaction; 4]) {
        let chain = TestChain::default();
        (
            Inbox::new(None, chain.chain.verifier().clone()),
            std::array::from_fn(|_| chain.sign_roll("player0")),
        )
    }

    fn push_batch(inbox: &Inbox, peer: &str, round: Round, batch: &[&SignedTransaction]) {
        inbox.push(parse_name(peer), round, encode(batch));
    }

    fn take_transactions(inbox: &Inbox, round: Round) -> Vec<SignedTransaction> {
        let candidates = inbox.take_candidates(round, 0, false).into_iter();
        candidates.map(|candidate| candidate.transaction).collect()
    }

    #[test]
    fn busy_builder_decodes_nothing_and_an_idle_one_a_bounded_amount() {
        let (inbox, [transaction, ..]) = create_inbox();
        for _ in 0..8 {
            push_batch(
                &inbox,
                "p1",
                ROUND,
                &[&transaction; BATCH_TRANSACTION_COUNT],
            );
        }
        let results = [true, false, false].map(|is_busy| {
            let count = inbox
                .take_candidates(ROUND, MIN_BUILDER_COUNT, is_busy)
                .len();
            (count, inbox.has_backlog(ROUND))
        });
        assert_eq!(results, [(0, true), (1_024, true), (1_024, false)]);
    }

    #[test]
    fn forged_copy_does_not_displace_the_transaction() {
        let (inbox, [valid, included, ..]) = create_inbox();
        let forged =
            SignedTransaction::new(valid.body().clone(), included.authorizations().to_vec());
        inbox.push(parse_name("p1"), ROUND, vec![0xff; 9]);
        push_batch(&inbox, "p1", ROUND, &[&forged, &valid, &included]);
        inbox.verify_ahead(ROUND, |transaction| *transaction == included);
        let [candidate] = &inbox.take_candidates(ROUND, 0, false)[..] else {
            panic!("expected one candidate");
        };
        assert_eq!(
            (&candidate.transaction, candidate.is_verified),
            (&valid, true)
        );
    }

    #[test]
    fn peers_are_served_in_turn() {
        let (inbox, transactions) = create_inbox();
        for (peer, transaction) in ["p1", "p1", "p1", "p2"].into_iter().zip(&transactions) {
            push_batch(&inbox, peer, ROUND, &[transaction]);
        }
        let [first, second, third, last] = transactions;
        assert_eq!(
            take_transactions(&inbox, ROUND),
            [first, last, second, third]
        );
    }

    #[test]
    fn closing_a_round_keeps_later_batches() {
        let (inbox, [current, later, ..]) = create_inbox();
        push_batch(&inbox, "p1", ROUND, &[&current]);
        push_batch(&inbox, "p2", ROUND.add_views(4), &[&later]);
        inbox.close_round(ROUND);
        assert_eq!(take_transactions(&inbox, ROUND), []);
        assert_eq!(take_transactions(&inbox, ROUND.add_views(4)), [later]);
    }

    #[test]
    fn what_one_peer_sends_in_a_round_is_bounded() {
        let (inbox, _) = create_inbox();
        for _ in 0..5 {
            inbox.push(parse_name("p1"), ROUND, vec![0; MAX_BYTES_PER_PEER / 3]);
        }
        assert_eq!(
            inbox.queues.lock().peers[&parse_name("p1")].batches.len(),
            2
        );
    }
}
