//! Which pending transactions a node offers to one target, and how many.

use meterchain_mempool::{Cursor, Lane, Mempool, Selected, SelectionLimit};
use meterchain_types::{MAX_TRANSACTION_BYTES, TransactionId};

use super::{BATCH_TRANSACTION_COUNT, MAX_BATCH_BYTES};

/// How many transactions of each lane but the light one are offered per block. A block cannot run more.
const MAX_OTHER_COUNTS: [usize; 2] = [256, 16];
/// The bytes of those lanes that all producers together offer per block.
const OTHER_BYTES_PER_BLOCK: u64 = 4 << 20;

/// A token bucket that keeps large transactions from delaying small ones on the same connection.
pub(super) struct HeavyQuota {
    /// Negative after a transaction that exceeded the level.
    available_bytes: i64,
    available_counts: [usize; 2],
}

impl HeavyQuota {
    pub fn new() -> Self {
        Self {
            available_bytes: MAX_TRANSACTION_BYTES as i64,
            available_counts: MAX_OTHER_COUNTS,
        }
    }

    /// Adds the share of one of `producer_count` producers in a block. The links carry `link_bytes` in a slot.
    pub fn refill(&mut self, producer_count: usize, link_bytes: u64) {
        let block_bytes = OTHER_BYTES_PER_BLOCK.min(link_bytes);
        let refill_bytes = (block_bytes / producer_count.max(4) as u64) as i64;
        self.available_bytes = (self.available_bytes + refill_bytes).min(refill_bytes);
        self.available_counts = MAX_OTHER_COUNTS;
    }
}

/// One traversal of all lanes.
pub(super) struct Offers {
    cursors: [Cursor; Lane::ALL.len()],
}

impl Offers {
    /// Starts a traversal of the first `admitted_count` transactions that the pool admits.
    pub fn new(admitted_count: u64) -> Self {
        Self {
            cursors: Lane::ALL.map(|lane| {
                Cursor::new(lane)
                    .keep_arrival_order()
                    .limit_to_first(admitted_count)
            }),
        }
    }

    /// Like [`Self::new`], but `admitted_count` limits only the light lane.
    pub fn for_backlog(admitted_count: u64) -> Self {
        let mut offers = Self::new(u64::MAX);
        offers.cursors[Lane::Light as usize] = Cursor::new(Lane::Light)
            .keep_arrival_order()
            .limit_to_first(admitted_count);
        offers
    }

    /// See [`Cursor::reset_usage`].
    pub fn reset_usage(&mut self) {
        self.cursors.iter_mut().for_each(Cursor::reset_usage);
    }

    /// Returns the next batch without what `skip` matches, or `None` if nothing may be offered now.
    /// The light lane comes first, with at most `light_count` transactions.
    pub fn select_batch(
        &mut self,
        mempool: &Mempool,
        light_count: usize,
        quota: &mut HeavyQuota,
        skip: impl Fn(&TransactionId) -> bool,
    ) -> Option<Vec<Selected>> {
        let mut select = |lane: Lane, count: usize, bytes: usize| {
            let limit = SelectionLimit {
                count: count.min(BATCH_TRANSACTION_COUNT),
                bytes: bytes.min(MAX_BATCH_BYTES),
            };
            (count > 0 && bytes > 0)
                .then(|| {
                    mempool.select_with_overdue(&mut self.cursors[lane as usize], limit, &skip)
                })
                .filter(|batch| !batch.is_empty())
        };
        select(Lane::Light, light_count, usize::MAX).or_else(|| {
            (Lane::ALL[1..].iter().zip(&mut quota.available_counts)).find_map(|(lane, count)| {
                let batch = select(*lane, *count, quota.available_bytes.max(0) as usize)?;
                *count -= batch.len();
                let sizes = batch
                    .iter()
                    .map(|selected| selected.transaction.as_bytes().len());
                quota.available_bytes -= sizes.sum::<usize>() as i64;
                Some(batch)
            })
        })
    }
}
