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
use meterchain_mempool::{Cursor, Lane, Mempool, Selected};
use meterchain_types::{Name, SignedTransaction, TransactionId, decode};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{BATCH_TRANSACTION_COUNT, FIRST_SLOT_MESSAGE_VERSION, OVERDUE_MESSAGE_VERSION};
use crate::peers::Mesh;
use crate::wire::{ForwardMessage, Round};

/// The bytes of one peer that may wait to be prepared.
const MAX_BYTES_PER_PEER: usize = 16 << 20;
const BATCH_OVERHEAD_BYTES: usize = 256;
/// The backlog that a producer of 0.4.0 may send in one round.
const CREDIT_LIMIT: u64 = 4_096;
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
    /// No batch for this round or an earlier one can be used.
    closed_round: Round,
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
    protocol_version: u32,
    parent_slot: u64,
    parent_history: RecentHistory,
    cursors: Mutex<[Cursor; Lane::ALL.len()]>,
}

impl Turn {
    fn excludes_transaction(&self, id: &TransactionId) -> bool {
        id.expiry_slot() <= self.parent_slot || self.parent_history.contains(id)
    }
}

/// The transactions of one message.
pub(super) struct EncodedBatch {
    /// A `Vec<SignedTransaction>`.
    pub bytes: Vec<u8>,
    /// Their first slot, if they are overdue.
    pub overdue_slot: Option<u64>,
}

impl EncodedBatch {
    /// Returns how many of its transactions are used, and at least 1. The encoding starts with their number.
    fn count_transactions(&self) -> usize {
        let count = (self.bytes.first_chunk()).map_or(0, |bytes| u32::from_le_bytes(*bytes));
        (count as usize).clamp(1, BATCH_TRANSACTION_COUNT)
    }

    /// It includes the queue's entries, so that empty batches cannot grow a queue without bound.
    fn get_memory_bytes(&self) -> usize {
        self.bytes.len() + BATCH_OVERHEAD_BYTES
    }
}

/// A peer can send to several turns of this node at once.
#[derive(Default)]
struct PeerQueue {
    rounds: BTreeMap<Round, RoundQueue>,
    byte_count: usize,
}

#[derive(Default)]
struct RoundQueue {
    batches: VecDeque<EncodedBatch>,
    transaction_count: usize,
    has_credit: bool,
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

    /// Queues `batch` if there is room.
    pub(super) fn push_batch(&self, peer: Name, round: Round, batch: EncodedBatch) {
        let mut queues = self.0.queues.lock();
        let closed_round = queues.closed_round;
        let peer_queue = queues.peers.entry(peer).or_default();
        let byte_count = peer_queue.byte_count + batch.get_memory_bytes();
        if round <= closed_round || byte_count > MAX_BYTES_PER_PEER {
            return;
        }
        peer_queue.byte_count = byte_count;
        let queue = peer_queue.rounds.entry(round).or_default();
        queue.transaction_count += batch.count_transactions();
        queue.batches.push_back(batch);
        self.request_work(&queues);
    }

    /// Takes a round through which this node builds no block, and the number of transactions that
    /// the mempool has admitted so far.
    pub(super) fn record_progress(&self, past_round: Round, admitted_count: u64) {
        let mut queues = self.0.queues.lock();
        queues.remove_batches(past_round);
        queues.admitted_count = queues.admitted_count.max(admitted_count);
        self.request_work(&queues);
    }

    /// Starts or restarts the preparation for this node's child of `parent` in `round`.
    pub fn open_round(&self, round: Round, own_name: Name, parent: &ChainState) {
        let turn = Arc::new(Turn {
            round,
            own_name,
            protocol_version: parent.epoch.protocol_version,
            parent_slot: parent.header.slot,
            parent_history: parent.history.clone(),
            cursors: Mutex::new(Lane::ALL.map(|lane| Cursor::new(lane).keep_arrival_order())),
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
        queues.remove_batches(round);
        (queues.turn, queues.candidates) = (None, Vec::new());
    }

    /// Returns correctly signed transactions for a scheduler that holds `held_count` light ones.
    pub fn take_candidates(&self, held_count: usize) -> Vec<Candidate> {
        if held_count + self.0.queues.lock().candidates.len() < BATCH_TRANSACTION_COUNT {
            // With several threads, execution should start soon, and the rest is prepared meanwhile.
            self.prepare_candidates(PREPARED_COUNT);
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
        self.prepare_candidates(usize::MAX);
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

    /// Answers each peer's first batch for `round`, since a producer of 0.4.0 sends little without credit.
    pub(super) fn grant_credit(&self, round: Round) {
        let mut queues = self.0.queues.lock();
        if let Some((mesh, turn)) = self.0.mesh.as_ref().zip(queues.turn.as_ref())
            && turn.protocol_version < OVERDUE_MESSAGE_VERSION
        {
            let peers = Vec::from_iter(queues.peers.iter_mut().filter_map(|(peer, queue)| {
                let has_credit = &mut queue.rounds.get_mut(&round)?.has_credit;
                (!std::mem::replace(has_credit, true)).then_some(*peer)
            }));
            if !peers.is_empty() {
                let limit = CREDIT_LIMIT;
                mesh.send_message(
                    Channel::Transactions,
                    &peers,
                    &ForwardMessage::Credit { round, limit },
                );
            }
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

    fn prepare_candidates(&self, max_count: usize) {
        let mut queues = self.0.queues.lock();
        let Some(turn) = queues.turn.clone() else {
            return;
        };
        let batch_size = self.get_batch_size(&queues).min(max_count);
        let batches = queues.take_batches(turn.round, batch_size);
        let admitted_count = queues.admitted_count;
        drop(queues);
        // The local pool counts as one more peer, and fills what the others leave.
        let forwarded_count: usize = batches
            .iter()
            .map(|(_, batch)| batch.count_transactions())
            .sum();
        let local_count = batch_size
            .saturating_sub(forwarded_count)
            .max(batch_size / 4);
        // Each thread decodes and verifies one part, and the first also selects.
        let part_count =
            (forwarded_count / BATCH_TRANSACTION_COUNT).clamp(1, self.0.verifier.thread_count());
        let part_size = batches.len().div_ceil(part_count).max(1);
        let parts = (0..part_count).map(|index| (index, batches.chunks(part_size).nth(index)));
        let parts = self
            .0
            .verifier
            .get_workers()
            .map(parts, |(index, batches)| {
                let local = (index == 0).then(|| self.select_local(&turn, local_count));
                [
                    local.unwrap_or_default(),
                    self.verify_batches(&turn, batches.unwrap_or_default()),
                ]
            });
        let is_selection_complete = parts[0][0].len() < local_count;
        let mut candidates = Vec::from_iter(parts.into_iter().flatten().flatten());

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
            (self.0.mempool).select_with_overdue(cursor, count, |id| turn.excludes_transaction(id))
        });
        let create_candidate = |selected: Selected| Candidate {
            is_overdue: selected.is_overdue,
            first_slot: selected.first_slot
                * u64::from(turn.protocol_version >= FIRST_SLOT_MESSAGE_VERSION),
            ..self.create_candidate(selected.transaction, turn.own_name)
        };
        transactions.map(create_candidate).collect()
    }

    fn verify_batches(&self, turn: &Turn, batches: &[(Name, EncodedBatch)]) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for (holder, batch) in batches {
            let transactions: Vec<SignedTransaction> = decode(&batch.bytes).unwrap_or_default();
            let transactions = (transactions.into_iter().take(BATCH_TRANSACTION_COUNT))
                .filter(|transaction| !turn.excludes_transaction(&transaction.id()));
            candidates.extend(transactions.map(|transaction| Candidate {
                is_overdue: batch.overdue_slot.is_some(),
                first_slot: batch.overdue_slot.unwrap_or(0),
                ..self.create_candidate(transaction, *holder)
            }));
        }
        let transactions: Vec<_> = candidates
            .iter()
            .map(|candidate| &candidate.transaction)
            .collect();
        let verifier = self.0.verifier.with_calling_thread();
        let mut verdicts = verifier.verify(&transactions).into_iter();
        candidates.retain(|_| verdicts.next() == Some(true));
        candidates
    }
}

impl Queues {
    /// Drops the batches for `round` and earlier ones, now and when they arrive.
    fn remove_batches(&mut self, round: Round) {
        if round <= self.closed_round {
            return;
        }
        self.closed_round = round;
        for peer_queue in self.peers.values_mut() {
            for (_, queue) in peer_queue.rounds.extract_if(..=round, |_, _| true) {
                let sizes = queue.batches.iter().map(EncodedBatch::get_memory_bytes);
                peer_queue.byte_count -= sizes.sum::<usize>();
            }
        }
    }

    /// Returns an upper bound on the transactions for the open round that are not prepared yet.
    fn count_waiting(&self) -> usize {
        let Some(turn) = &self.turn else { return 0 };
        let queues = (self.peers.values()).filter_map(|queue| queue.rounds.get(&turn.round));
        let forwarded_count: usize = queues.map(|queue| queue.transaction_count).sum();
        forwarded_count + self.admitted_count.saturating_sub(self.selected_count) as usize
    }

    /// Takes one batch from each peer in turn, until they hold about `max_count` transactions.
    fn take_batches(&mut self, round: Round, max_count: usize) -> Vec<(Name, EncodedBatch)> {
        let (mut batches, mut transaction_count) = (Vec::new(), 0);
        let has_batches = |queue: &RoundQueue| !queue.batches.is_empty();
        while transaction_count < max_count
            && let Some((peer, peer_queue)) = (self.peers.iter_mut())
                .filter(|(_, queue)| queue.rounds.get(&round).is_some_and(has_batches))
                .min_by_key(|(peer, _)| Some(**peer) <= self.last_peer)
            && let Some(queue) = peer_queue.rounds.get_mut(&round)
            && let Some(batch) = queue.batches.pop_front()
        {
            queue.transaction_count -= batch.count_transactions();
            peer_queue.byte_count -= batch.get_memory_bytes();
            transaction_count += batch.count_transactions();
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
        push_bytes(inbox, peer, round, encode(batch));
    }

    fn push_bytes(inbox: &Inbox, peer: &str, round: Round, bytes: Vec<u8>) {
        let overdue_slot = None;
        inbox.push_batch(
            parse_name(peer),
            round,
            EncodedBatch {
                bytes,
                overdue_slot,
            },
        );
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
        inbox.record_progress(Round::default(), *inbox.0.mempool.subscribe().borrow());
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
        push_bytes(&inbox, "p1", ROUND, vec![0xff; 9]);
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
        push_batch(&inbox, "p1", ROUND.add_views(4), &[&later]);
        inbox.close_round(ROUND);
        assert_eq!(take_transactions(&inbox), []);
        inbox.open_round(ROUND.add_views(4), parse_name("p0"), &chain.head);
        assert_eq!(take_transactions(&inbox), [later]);
    }

    #[test]
    fn what_one_peer_has_waiting_in_all_rounds_is_bounded() {
        let (inbox, ..) = create_inbox();
        let get_round_count = || inbox.0.queues.lock().peers[&parse_name("p1")].rounds.len();
        let push_large_batch = |view_count| {
            let bytes = vec![0; MAX_BYTES_PER_PEER / 3];
            push_bytes(&inbox, "p1", ROUND.add_views(view_count), bytes);
        };
        (0..5).for_each(push_large_batch);
        assert_eq!(get_round_count(), 2);
        inbox.record_progress(ROUND.add_views(1), 0);
        assert_eq!(get_round_count(), 0);
        (0..5).for_each(push_large_batch);
        assert_eq!(get_round_count(), 2);
    }
}
