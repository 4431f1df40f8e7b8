//! The transactions that other producers have forwarded for this node's turn.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use meterchain_types::{Name, SignedTransaction, decode};
use parking_lot::Mutex;

use super::{BATCH_TRANSACTION_COUNT, INITIAL_CREDIT};
use crate::wire::Round;

const MAX_BYTES_PER_PEER: usize = 8 << 20;

/// One queue per peer. Clones share the queues.
#[derive(Clone, Default)]
pub(crate) struct Inbox(Arc<Mutex<BTreeMap<Name, PeerQueue>>>);

#[derive(Default)]
struct PeerQueue {
    round: Round,
    batches: VecDeque<Vec<u8>>,
    byte_count: usize,
    taken_count: u64,
    granted_limit: u64,
}

impl Inbox {
    /// Queues an encoded batch. A later round replaces the peer's batches for an earlier one.
    pub fn push(&self, peer: Name, round: Round, batch: Vec<u8>) {
        let mut queues = self.0.lock();
        let queue = queues.entry(peer).or_default();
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
    }

    /// Takes about `count` transactions for `round`, always from the peer that has had the fewest.
    /// Also returns the credit limits to grant: a peer's credit grows with what was taken from it.
    pub fn take(
        &self,
        round: Round,
        count: usize,
    ) -> (Vec<SignedTransaction>, BTreeMap<Name, u64>) {
        let (mut transactions, mut credits) = (Vec::new(), BTreeMap::new());
        let mut queues = self.0.lock();
        while transactions.len() < count {
            let waiting = queues
                .iter_mut()
                .filter(|(_, queue)| queue.round == round && !queue.batches.is_empty());
            let Some((peer, queue)) = waiting.min_by_key(|(_, queue)| queue.taken_count) else {
                break;
            };
            let encoded = queue.batches.pop_front().unwrap_or_default();
            queue.byte_count -= encoded.len() + size_of::<Vec<u8>>();
            let mut batch: Vec<SignedTransaction> = decode(&encoded).unwrap_or_default();
            batch.truncate(BATCH_TRANSACTION_COUNT);
            queue.taken_count += batch.len() as u64;
            transactions.append(&mut batch);
            let limit = INITIAL_CREDIT + 2 * queue.taken_count;
            if limit >= queue.granted_limit + queue.granted_limit / 4 {
                queue.granted_limit = limit;
                credits.insert(*peer, limit);
            }
        }
        (transactions, credits)
    }

    /// Drops what the block of `round` had no room for. The senders offer it to the next leader.
    pub fn close_round(&self, round: Round) {
        self.0.lock().retain(|_, queue| queue.round > round);
    }
}
