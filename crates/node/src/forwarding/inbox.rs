//! Prepares the transactions of this node's turn: decodes and verifies those that other producers
//! have forwarded, and selects those of the local mempool.
//!
//! Under load the signature stage does that ahead of the executing thread, which then only takes
//! the result. An executing thread that has nothing to run does it itself, and wakes nobody.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use meterchain_chain::{ChainState, RecentHistory};
use meterchain_consensus::Channel;
use meterchain_crypto::TransactionVerifier;
use meterchain_leader::scheduler::Candidate;
use meterchain_mempool::{Cursor, Lane, Mempool};
use meterchain_types::{Name, SignedTransaction, TransactionId, decode};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::BATCH_TRANSACTION_COUNT;
use crate::peers::Mesh;
use crate::wire::{ForwardMessage, Round};

/// What one peer may forward in one round.
const MAX_BYTES_PER_PEER: usize = 16 << 20;
/// The transactions that are prepared together for each verifying thread, and that end a pause.
const PREPARED_COUNT: usize = 2 * BATCH_TRANSACTION_COUNT;
/// While this many batches wait to run, many of them will not, so each step prepares only a small
/// one. That keeps a surplus of slow transactions from hiding later arrivals.
const MAX_PREPARED_BATCH_COUNT: usize = 6;

/// Clones share their contents.
#[derive(Clone)]
pub(crate) struct Inbox(Arc<Shared>);

struct Shared {
    queues: Mutex<Queues>,
    work_requested: Notify,
    candidates_ready: Notify,
    mempool: Mempool,
    mesh: Option<Mesh>,
    verifier: TransactionVerifier,
}

#[derive(Default)]
struct Queues {
    peers: BTreeMap<Name, PeerQueue>,
    /// The peer whose batch was taken last.
    last_peer: Option<Name>,
    turn: Option<Arc<Turn>>,
    candidates: Vec<Candidate>,
    /// The number of light candidates that the scheduler held at the last step.
    held_count: usize,
    /// How many transactions the mempool has admitted, now and at the last complete selection.
    admitted_count: u64,
    selected_count: u64,
}

struct Turn {
    round: Round,
    own_name: Name,
    parent_slot: u64,
    parent_history: RecentHistory,
    cursors: Mutex<[Cursor; Lane::ALL.len()]>,
}

impl Turn {
    fn excludes_transaction(&self, id: &TransactionId) -> bool {
        id.expiry_slot() <= self.parent_slot || self.parent_history.contains(id)
    }
}

#[derive(Default)]
struct PeerQueue {
    round: Round,
    batches: VecDeque<Vec<u8>>,
    received_bytes: usize,
    transaction_count: usize,
}

impl Inbox {
    pub fn new(mesh: Option<Mesh>, mempool: Mempool, verifier: &TransactionVerifier) -> Self {
        Self(Arc::new(Shared {
            queues: Mutex::default(),
            work_requested: Notify::new(),
            candidates_ready: Notify::new(),
            mempool,
            mesh,
            // On two cores a batch then runs on the calling thread, and waits for no worker.
            verifier: verifier.with_half_of_threads(),
        }))
    }

    /// Queues an encoded batch. It replaces the peer's batches for any other round.
    pub fn push_batch(&self, peer: Name, round: Round, batch: Vec<u8>) {
        let mut queues = self.0.queues.lock();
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
            queue.transaction_count += count_transactions(&batch);
            queue.batches.push_back(batch);
        }
        self.request_work(&queues);
    }

    /// Takes the number of transactions that the mempool has admitted so far.
    pub fn record_admissions(&self, admitted_count: u64) {
        let mut queues = self.0.queues.lock();
        queues.admitted_count = queues.admitted_count.max(admitted_count);
        self.request_work(&queues);
    }

    /// Starts or restarts the preparation for this node's child of `parent` in `round`.
    pub fn open_round(&self, round: Round, own_name: Name, parent: &ChainState) {
        let turn = Arc::new(Turn {
            round,
            own_name,
            parent_slot: parent.header.slot,
            parent_history: parent.history.clone(),
            cursors: Mutex::new(Lane::ALL.map(Cursor::new)),
        });
        let mut queues = self.0.queues.lock();
        if queues
            .turn
            .replace(turn)
            .is_none_or(|turn| turn.round != round)
        {
            queues.candidates.clear();
        }
        (queues.held_count, queues.selected_count) = (0, queues.admitted_count);
    }

    /// Drops what the block of `round` had no room for. The senders offer it to the next leader.
    pub fn close_round(&self, round: Round) {
        let mut queues = self.0.queues.lock();
        queues.peers.retain(|_, queue| queue.round > round);
        (queues.turn, queues.candidates) = (None, Vec::new());
    }

    /// Returns correctly signed transactions for a scheduler that holds `held_count` light ones.
    pub fn take_candidates(&self, held_count: usize) -> Vec<Candidate> {
        if held_count + self.0.queues.lock().candidates.len() < BATCH_TRANSACTION_COUNT {
            self.prepare_candidates();
        }
        let mut queues = self.0.queues.lock();
        let candidates = std::mem::take(&mut queues.candidates);
        queues.held_count = held_count + candidates.len();
        if queues.held_count >= PREPARED_COUNT && queues.count_waiting() > 0 {
            self.0.work_requested.notify_one();
        } else {
            self.request_work(&queues);
        }
        candidates
    }

    /// Returns whether so much is waiting that the executing thread should not pause.
    pub fn has_backlog(&self) -> bool {
        let queues = self.0.queues.lock();
        !queues.candidates.is_empty() || queues.count_waiting() >= BATCH_TRANSACTION_COUNT
    }

    /// Returns when another thread has prepared candidates.
    pub async fn wait_for_candidates(&self) {
        self.0.candidates_ready.notified().await;
    }

    /// Returns when [`Self::prepare_ahead`] should be called.
    pub async fn wait_for_work(&self) {
        self.0.work_requested.notified().await;
    }

    /// Prepares some candidates on the calling thread, while the executing thread runs earlier ones.
    pub fn prepare_ahead(&self) {
        self.prepare_candidates();
        let queues = self.0.queues.lock();
        if !queues.candidates.is_empty() {
            self.0.candidates_ready.notify_one();
        }
        self.request_work(&queues);
    }

    /// See [`Mempool::create_candidate`].
    pub fn create_candidate(&self, transaction: SignedTransaction, holder: Name) -> Candidate {
        self.0.mempool.create_candidate(transaction, holder)
    }

    pub fn send_reply(&self, peer: Name, message: &ForwardMessage) {
        if let Some(mesh) = &self.0.mesh {
            mesh.send_message(Channel::Transactions, &[peer], message);
        }
    }

    /// Returns how many transactions to prepare next, which is few if the scheduler has too many.
    fn get_batch_size(&self, queues: &Queues) -> usize {
        let batch_size = PREPARED_COUNT * self.0.verifier.thread_count();
        match queues.held_count + queues.candidates.len() < MAX_PREPARED_BATCH_COUNT * batch_size {
            true => batch_size,
            false => PREPARED_COUNT / 4,
        }
    }

    fn request_work(&self, queues: &Queues) {
        if self.get_batch_size(queues).min(queues.count_waiting()) >= PREPARED_COUNT {
            self.0.work_requested.notify_one();
        }
    }

    fn prepare_candidates(&self) {
        let mut queues = self.0.queues.lock();
        let Some(turn) = queues.turn.clone() else {
            return;
        };
        let batch_size = self.get_batch_size(&queues);
        let batches = queues.take_batches(turn.round, batch_size);
        let admitted_count = queues.admitted_count;
        drop(queues);
        // The local pool counts as one more peer, and fills what the others leave.
        let forwarded_count: usize = batches
            .iter()
            .map(|(_, batch)| count_transactions(batch))
            .sum();
        let local_count = batch_size
            .saturating_sub(forwarded_count)
            .max(batch_size / 4);
        let mut candidates = self.select_local(&turn, local_count);
        let is_selection_complete = candidates.len() < local_count;
        candidates.extend(self.verify_batches(&turn, batches));

        let mut queues = self.0.queues.lock();
        if queues
            .turn
            .as_ref()
            .is_some_and(|open| open.round == turn.round)
        {
            queues.candidates.append(&mut candidates);
            queues.selected_count = match is_selection_complete {
                true => admitted_count,
                false => 0,
            };
        }
    }

    /// Takes up to `count` light transactions from the mempool, and fewer of each later lane.
    fn select_local(&self, turn: &Turn, count: usize) -> Vec<Candidate> {
        let counts = [count, count.div_ceil(32), count.div_ceil(256)];
        let mut cursors = turn.cursors.lock();
        let transactions = cursors.iter_mut().zip(counts).flat_map(|(cursor, count)| {
            (self.0.mempool).select(cursor, count, |id| turn.excludes_transaction(id))
        });
        transactions
            .map(|transaction| self.create_candidate(transaction, turn.own_name))
            .collect()
    }

    fn verify_batches(&self, turn: &Turn, batches: Vec<(Name, Vec<u8>)>) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for (holder, batch) in batches {
            let transactions: Vec<SignedTransaction> = decode(&batch).unwrap_or_default();
            let transactions = (transactions.into_iter().take(BATCH_TRANSACTION_COUNT))
                .filter(|transaction| !turn.excludes_transaction(&transaction.id()));
            candidates
                .extend(transactions.map(|transaction| self.create_candidate(transaction, holder)));
        }
        let transactions: Vec<_> = candidates
            .iter()
            .map(|candidate| &candidate.transaction)
            .collect();
        let mut verdicts = self.0.verifier.verify(&transactions).into_iter();
        candidates.retain(|_| verdicts.next() == Some(true));
        candidates
    }
}

/// Returns how many transactions of `batch` are used, and at least 1. Its encoding starts with their number.
fn count_transactions(batch: &[u8]) -> usize {
    let count = (batch.first_chunk()).map_or(0, |bytes| u32::from_le_bytes(*bytes));
    (count as usize).clamp(1, BATCH_TRANSACTION_COUNT)
}

impl Queues {
    /// Returns an upper bound on the transactions for the open round that are not prepared yet.
    fn count_waiting(&self) -> usize {
        let Some(turn) = &self.turn else { return 0 };
        let queues = self
            .peers
            .values()
            .filter(|queue| queue.round == turn.round);
        let forwarded_count: usize = queues.map(|queue| queue.transaction_count).sum();
        forwarded_count + self.admitted_count.saturating_sub(self.selected_count) as usize
    }

    /// Takes one batch from each peer in turn, until they hold about `max_count` transactions.
    fn take_batches(&mut self, round: Round, max_count: usize) -> Vec<(Name, Vec<u8>)> {
        let (mut batches, mut transaction_count) = (Vec::new(), 0);
        while transaction_count < max_count
            && let Some((peer, queue)) = (self.peers.iter_mut())
                .filter(|(_, queue)| queue.round == round && !queue.batches.is_empty())
                .min_by_key(|(peer, _)| Some(**peer) <= self.last_peer)
            && let Some(batch) = queue.batches.pop_front()
        {
            queue.transaction_count -= count_transactions(&batch);
            transaction_count += count_transactions(&batch);
            self.last_peer = Some(*peer);
            batches.push((*peer, batch));
        }
        batches
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use meterchain_mempool::{MempoolConfig, Origin};
    use meterchain_testkit::{TestChain, parse_name};
    use meterchain_types::encode;

    use super::*;

    const ROUND: Round = Round { epoch: 0, view: 1 };

    /// Returns an inbox that is open for [`ROUND`]. The last transaction is in the parent block.
    fn create_inbox() -> (Inbox, TestChain, [SignedTransaction; 5]) {
        let mut chain = TestChain::default();
        let transactions: [_; 5] = std::array::from_fn(|_| chain.sign_roll("player0"));
        let mempool = Mempool::new(MempoolConfig::default(), chain.head.clone());
        chain.append_block(&transactions[4..]);
        let inbox = Inbox::new(None, mempool, chain.chain.verifier());
        inbox.open_round(ROUND, parse_name("p0"), &chain.head);
        (inbox, chain, transactions)
    }

    fn push_batch(inbox: &Inbox, peer: &str, round: Round, batch: &[&SignedTransaction]) {
        inbox.push_batch(parse_name(peer), round, encode(batch));
    }

    fn take_transactions(inbox: &Inbox) -> Vec<SignedTransaction> {
        let candidates = inbox.take_candidates(0).into_iter();
        candidates.map(|candidate| candidate.transaction).collect()
    }

    #[test]
    fn busy_thread_only_takes_what_another_has_prepared_up_to_a_bound() {
        let (inbox, _, [transaction, ..]) = create_inbox();
        for _ in 0..20 {
            push_batch(
                &inbox,
                "p1",
                ROUND,
                &[&transaction; BATCH_TRANSACTION_COUNT],
            );
        }
        assert!(inbox.take_candidates(PREPARED_COUNT).is_empty());
        while inbox.wait_for_work().now_or_never().is_some() {
            inbox.prepare_ahead();
        }
        assert!(inbox.wait_for_candidates().now_or_never().is_some());
        let count = inbox.take_candidates(0).len();
        assert_eq!(count, (MAX_PREPARED_BATCH_COUNT - 1) * PREPARED_COUNT);
        for _ in 0..2 {
            inbox.take_candidates(10 * PREPARED_COUNT);
            while inbox.wait_for_work().now_or_never().is_some() {
                inbox.prepare_ahead();
            }
            assert_eq!(
                inbox.0.queues.lock().candidates.len(),
                BATCH_TRANSACTION_COUNT
            );
        }
    }

    #[test]
    fn local_backlog_requests_work_until_it_is_selected() {
        let (inbox, chain, _) = create_inbox();
        let transactions: Vec<_> = (0..600)
            .map(|index| chain.sign_roll(&format!("player{}", index % 3)))
            .collect();
        let batch: Vec<_> = transactions
            .iter()
            .map(|transaction| (transaction, Origin::Client))
            .collect();
        inbox.0.mempool.admit(&batch, chain.chain.verifier());
        inbox.record_admissions(*inbox.0.mempool.subscribe().borrow());
        while inbox.wait_for_work().now_or_never().is_some() {
            inbox.prepare_ahead();
        }
        assert_eq!(inbox.take_candidates(PREPARED_COUNT).len(), 600);
        assert!(!inbox.has_backlog());
    }

    #[test]
    fn forged_copy_does_not_displace_the_transaction() {
        let (inbox, _, [valid, .., included]) = create_inbox();
        let forged =
            SignedTransaction::new(valid.body().clone(), included.authorizations().to_vec());
        inbox.push_batch(parse_name("p1"), ROUND, vec![0xff; 9]);
        push_batch(&inbox, "p1", ROUND, &[&forged, &valid, &included]);
        assert_eq!(take_transactions(&inbox), [valid]);
    }

    #[test]
    fn peers_are_served_in_turn() {
        let (inbox, _, transactions) = create_inbox();
        for (peer, transaction) in ["p1", "p1", "p1", "p2"].into_iter().zip(&transactions) {
            push_batch(&inbox, peer, ROUND, &[transaction]);
        }
        let [first, second, third, last, _] = transactions;
        assert_eq!(take_transactions(&inbox), [first, last, second, third]);
    }

    #[test]
    fn closing_a_round_keeps_later_batches() {
        let (inbox, chain, [current, later, ..]) = create_inbox();
        push_batch(&inbox, "p1", ROUND, &[&current]);
        push_batch(&inbox, "p2", ROUND.add_views(4), &[&later]);
        inbox.close_round(ROUND);
        assert_eq!(take_transactions(&inbox), []);
        inbox.open_round(ROUND.add_views(4), parse_name("p0"), &chain.head);
        assert_eq!(take_transactions(&inbox), [later]);
    }

    #[test]
    fn what_one_peer_sends_in_a_round_is_bounded() {
        let (inbox, ..) = create_inbox();
        for _ in 0..5 {
            inbox.push_batch(parse_name("p1"), ROUND, vec![0; MAX_BYTES_PER_PEER / 3]);
        }
        assert_eq!(
            inbox.0.queues.lock().peers[&parse_name("p1")].batches.len(),
            2
        );
    }
}
