//! The transactions that other producers have forwarded for this node's turn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use meterchain_consensus::Channel;
use meterchain_crypto::TransactionVerifier;
use meterchain_types::{Name, SignedTransaction, TransactionId, decode};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::{BATCH_TRANSACTION_COUNT, INITIAL_CREDIT};
use crate::peers::Mesh;
use crate::progress::Progress;
use crate::wire::{ForwardMessage, Round};

const MAX_BYTES_PER_PEER: usize = 8 << 20;
/// A smaller backlog is left to the builder, which verifies it in one batch.
const MIN_PREFETCH_BYTES: usize = 32 * 1024;
const PREFETCH_TRANSACTION_COUNT: usize = 1024;
/// The number of transactions taken from one peer at a time. With whole batches, a default block
/// would be full before 8 of 20 peers were served.
const PEER_QUANTUM: usize = 16;

/// One queue per peer, and one of verified transactions. Clones share the queues.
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
    verified: VecDeque<SignedTransaction>,
}

#[derive(Default)]
struct PeerQueue {
    round: Round,
    batches: VecDeque<Vec<u8>>,
    /// The untaken transactions of the first batch, which stays queued until all are taken.
    decoded: std::vec::IntoIter<SignedTransaction>,
    byte_count: usize,
    taken_count: u64,
    granted_limit: u64,
}

impl Inbox {
    pub fn new(mesh: Option<Mesh>, verifier: TransactionVerifier) -> Self {
        Self {
            queues: Arc::default(),
            changed: Arc::default(),
            mesh,
            verifier,
        }
    }

    /// Queues an encoded batch. It replaces the peer's batches for any other round.
    pub fn push(&self, peer: Name, round: Round, batch: Vec<u8>) {
        let mut queues = self.queues.lock();
        let queue = queues.peers.entry(peer).or_default();
        if round != queue.round {
            *queue = PeerQueue {
                round,
                granted_limit: INITIAL_CREDIT,
                ..PeerQueue::default()
            };
        }
        // The queue entry is counted too, so that empty batches cannot grow the queue without bound.
        let byte_count = queue.byte_count + batch.len() + size_of::<Vec<u8>>();
        if byte_count <= MAX_BYTES_PER_PEER {
            queue.byte_count = byte_count;
            queue.batches.push_back(batch);
        }
        if queues.needs_prefetch(round) {
            self.changed.notify_one();
        }
    }

    /// Returns about `count` correctly signed transactions, and whether more are waiting.
    pub fn take(
        &self,
        round: Round,
        count: usize,
        is_on_branch: impl Fn(&TransactionId) -> bool,
    ) -> (Vec<SignedTransaction>, bool) {
        let mut transactions: Vec<_> = {
            let verified = &mut self.queues.lock().verified;
            verified.drain(..count.min(verified.len())).collect()
        };
        if transactions.len() < count {
            transactions.extend(self.verify_batch(round, count - transactions.len(), is_on_branch));
        }
        let queues = self.queues.lock();
        if queues.needs_prefetch(round) {
            self.changed.notify_one();
        }
        (
            transactions,
            queues.needs_prefetch(round) || !queues.verified.is_empty(),
        )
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

    /// Verifies one batch on the calling thread, while the builder executes the previous one.
    pub fn prefetch_transactions(&self, progress: &Progress) {
        let transactions =
            self.verify_batch(progress.open_round, PREFETCH_TRANSACTION_COUNT, |id| {
                progress.head_history.contains(id)
            });
        self.queues.lock().verified.extend(transactions);
    }

    /// Drops what the block of `round` had no room for. The senders offer it to the next leader.
    pub fn close_round(&self, round: Round) {
        let mut queues = self.queues.lock();
        queues.peers.retain(|_, queue| queue.round > round);
        queues.verified.clear();
    }

    fn verify_batch(
        &self,
        round: Round,
        count: usize,
        is_on_branch: impl Fn(&TransactionId) -> bool,
    ) -> Vec<SignedTransaction> {
        let (transactions, credits) = self.queues.lock().take_unverified(round, count);
        if let Some(mesh) = &self.mesh {
            for (peer, limit) in credits {
                mesh.send_message(
                    Channel::Transactions,
                    &[peer],
                    &ForwardMessage::Credit { round, limit },
                );
            }
        }
        let mut seen = BTreeSet::new();
        let candidates: Vec<&SignedTransaction> = transactions
            .iter()
            .filter(|transaction| {
                !is_on_branch(&transaction.id())
                    && seen.insert((transaction.id(), transaction.as_bytes()))
            })
            .collect();
        let verdicts = self.verifier.verify(&candidates);
        candidates
            .into_iter()
            .zip(verdicts)
            .filter(|(_, is_valid)| *is_valid)
            .map(|(transaction, _)| transaction.clone())
            .collect()
    }
}

impl Queues {
    fn needs_prefetch(&self, round: Round) -> bool {
        let byte_counts = self
            .peers
            .values()
            .filter(|queue| queue.round == round)
            .map(|queue| queue.byte_count);
        self.verified.len() < 2 * PREFETCH_TRANSACTION_COUNT
            && byte_counts.sum::<usize>() >= MIN_PREFETCH_BYTES
    }

    /// Takes about `count` transactions for `round`, always from the peer that has had the fewest.
    /// Also returns the credit limits to grant: a peer's credit grows with what was taken from it.
    fn take_unverified(
        &mut self,
        round: Round,
        count: usize,
    ) -> (Vec<SignedTransaction>, BTreeMap<Name, u64>) {
        let mut transactions = Vec::new();
        while transactions.len() < count {
            let waiting = self
                .peers
                .values_mut()
                .filter(|queue| queue.round == round && !queue.batches.is_empty());
            let Some(queue) = waiting.min_by_key(|queue| queue.taken_count) else {
                break;
            };
            queue.take_quantum(&mut transactions);
        }
        let mut credits = BTreeMap::new();
        for (peer, queue) in &mut self.peers {
            let limit = INITIAL_CREDIT + 2 * queue.taken_count;
            if queue.round == round && limit >= queue.granted_limit + queue.granted_limit / 4 {
                queue.granted_limit = limit;
                credits.insert(*peer, limit);
            }
        }
        (transactions, credits)
    }
}

impl PeerQueue {
    /// Moves up to [`PEER_QUANTUM`] transactions of the first batch to `transactions`.
    fn take_quantum(&mut self, transactions: &mut Vec<SignedTransaction>) {
        let Some(encoded) = self.batches.front() else {
            return;
        };
        if self.decoded.len() == 0 {
            let mut batch: Vec<SignedTransaction> = decode(encoded).unwrap_or_default();
            batch.truncate(BATCH_TRANSACTION_COUNT);
            self.decoded = batch.into_iter();
        }
        let quantum = self.decoded.by_ref().take(PEER_QUANTUM);
        self.taken_count += quantum.len() as u64;
        transactions.extend(quantum);
        if self.decoded.len() == 0 {
            self.byte_count -= encoded.len() + size_of::<Vec<u8>>();
            self.batches.pop_front();
        }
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

    #[test]
    fn forged_copy_does_not_displace_the_transaction() {
        let (inbox, [valid, included, ..]) = create_inbox();
        let forged =
            SignedTransaction::new(valid.body().clone(), included.authorizations().to_vec());
        inbox.push(parse_name("p1"), ROUND, vec![0xff; 9]);
        inbox.push(
            parse_name("p1"),
            ROUND,
            encode(&vec![&forged, &valid, &valid, &included]),
        );
        assert_eq!(
            inbox.take(ROUND, 10, |id| *id == included.id()),
            (vec![valid], false)
        );
    }

    #[test]
    fn peers_are_served_in_turn() {
        let (inbox, transactions) = create_inbox();
        for (peer, transaction) in ["p1", "p1", "p1", "p2"].into_iter().zip(&transactions) {
            inbox.push(parse_name(peer), ROUND, encode(&vec![transaction]));
        }
        let [first, _, _, last] = transactions;
        assert_eq!(inbox.take(ROUND, 2, |_| false).0, [first, last]);
    }

    #[test]
    fn full_batch_of_one_peer_does_not_exclude_another_peer() {
        let (inbox, [first, second, ..]) = create_inbox();
        for (peer, transaction) in [("p1", &first), ("p2", &second)] {
            let batch = vec![transaction; BATCH_TRANSACTION_COUNT];
            inbox.push(parse_name(peer), ROUND, encode(&batch));
        }
        let mut queues = inbox.queues.lock();
        let expected = [vec![first; PEER_QUANTUM], vec![second; PEER_QUANTUM]].concat();
        for _ in 0..BATCH_TRANSACTION_COUNT / PEER_QUANTUM {
            assert_eq!(queues.take_unverified(ROUND, expected.len()).0, expected);
        }
        assert_eq!(queues.take_unverified(ROUND, 1).0, []);
    }

    #[test]
    fn closing_a_round_keeps_later_batches() {
        let (inbox, [current, later, ..]) = create_inbox();
        inbox.push(parse_name("p1"), ROUND, encode(&vec![current]));
        inbox.push(parse_name("p2"), ROUND.add_views(4), encode(&vec![&later]));
        inbox.close_round(ROUND);
        assert_eq!(inbox.take(ROUND, 10, |_| false).0, []);
        assert_eq!(inbox.take(ROUND.add_views(4), 10, |_| false).0, [later]);
    }

    #[test]
    fn credit_grows_with_the_transactions_taken() {
        let (inbox, [transaction, ..]) = create_inbox();
        inbox.push(parse_name("p1"), ROUND, encode(&vec![transaction; 200]));
        let (_, credits) = inbox.queues.lock().take_unverified(ROUND, 200);
        assert_eq!(credits, [(parse_name("p1"), INITIAL_CREDIT + 400)].into());
    }

    #[test]
    fn queue_of_one_peer_is_bounded() {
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
