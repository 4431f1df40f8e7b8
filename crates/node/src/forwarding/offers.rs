//! Which pending transactions a node offers to one target, and how many.

use meterchain_leader::capacity::SharedLinkLimit;
use meterchain_mempool::{Cursor, Lane, Mempool, SelectionLimit};
use meterchain_types::{MAX_TRANSACTION_BYTES, SignedTransaction, TransactionId};

use super::BATCH_TRANSACTION_COUNT;

/// How many transactions of each lane but the light one are offered per block. A block cannot run more.
const MAX_OTHER_COUNTS: [usize; 2] = [256, 16];
/// The bytes of those lanes that all producers together offer per block.
const OTHER_BYTES_PER_BLOCK: u64 = 4 << 20;
const MAX_BATCH_BYTES: usize = 64 << 10;

/// A token bucket that keeps large transactions from delaying small ones on the same connection.
pub(super) struct HeavyQuota {
    /// Negative after a transaction that exceeded the level.
    available_bytes: i64,
    available_counts: [usize; 2],
    max_transaction_bytes: u64,
}

impl HeavyQuota {
    pub fn new() -> Self {
        Self {
            available_bytes: MAX_TRANSACTION_BYTES as i64,
            available_counts: MAX_OTHER_COUNTS,
            max_transaction_bytes: u64::MAX,
        }
    }

    /// Adds the share of one of `producer_count` producers in a block.
    pub fn refill(&mut self, producer_count: usize, link: &SharedLinkLimit) {
        let block_bytes = OTHER_BYTES_PER_BLOCK.min(link.get_byte_count());
        let refill_bytes = (block_bytes / producer_count.max(4) as u64) as i64;
        self.max_transaction_bytes = link.large_entries.get_max_forwarded_bytes();
        self.available_bytes = (self.available_bytes + refill_bytes).min(refill_bytes);
        self.available_counts = MAX_OTHER_COUNTS;
    }
}

/// One traversal of all lanes.
pub(super) struct Offers {
    cursors: [Cursor; Lane::ALL.len()],
    light_count: u64,
}

impl Offers {
    /// Starts a traversal of the first `admitted_count` transactions that the pool admits.
    pub fn new(admitted_count: u64) -> Self {
        Self {
            cursors: Lane::ALL.map(|lane| Cursor::new(lane).limit_to_first(admitted_count)),
            light_count: 0,
        }
    }

    /// See [`Cursor::reset_usage`].
    pub fn reset_usage(&mut self) {
        self.cursors.iter_mut().for_each(Cursor::reset_usage);
    }

    /// Returns how many transactions of the light lane have been returned.
    pub fn get_light_count(&self) -> u64 {
        self.light_count
    }

    /// Returns the next batch, or `None` if nothing may be offered now. The light lane comes first,
    /// until `light_limit` of its transactions have been returned.
    pub fn select_batch(
        &mut self,
        mempool: &Mempool,
        light_limit: u64,
        quota: &mut HeavyQuota,
        is_on_branch: impl Fn(&TransactionId) -> bool,
    ) -> Option<Vec<SignedTransaction>> {
        let mut select = |lane: Lane, count: usize, bytes: usize| {
            let limit = SelectionLimit {
                count: count.min(BATCH_TRANSACTION_COUNT),
                bytes: bytes.min(MAX_BATCH_BYTES),
            };
            (count > 0 && bytes > 0)
                .then(|| mempool.select(&mut self.cursors[lane as usize], limit, &is_on_branch))
                .filter(|batch| !batch.is_empty())
        };
        let light_credit = light_limit.saturating_sub(self.light_count);
        let light_credit = light_credit.try_into().unwrap_or(usize::MAX);
        if let Some(batch) = select(Lane::Light, light_credit, usize::MAX) {
            self.light_count += batch.len() as u64;
            return Some(batch);
        }
        for (lane, count) in Lane::ALL[1..].iter().zip(&mut quota.available_counts) {
            while let Some(mut batch) = select(*lane, *count, quota.available_bytes.max(0) as usize)
            {
                batch.retain(|transaction| {
                    transaction.as_bytes().len() as u64 <= quota.max_transaction_bytes
                });
                if batch.is_empty() {
                    continue;
                }
                *count -= batch.len();
                let sizes = batch.iter().map(|transaction| transaction.as_bytes().len());
                quota.available_bytes -= sizes.sum::<usize>() as i64;
                return Some(batch);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use meterchain_crypto::{derive_devnet_key, sign_transaction};
    use meterchain_mempool::{MempoolConfig, Origin};
    use meterchain_testkit::TestChain;

    use super::*;

    #[test]
    fn large_transaction_is_not_offered_again_after_a_lost_view() {
        let chain = TestChain::default();
        let transactions = [200_000, 20_000].map(|byte_count| {
            let mut body = chain.sign_roll("player0").body().clone();
            (body.args, body.max_cpu_us) = (vec![0; byte_count], 100_000);
            sign_transaction(&chain.chain.id(), body, &[&derive_devnet_key("player0")])
        });
        let mempool = Mempool::new(MempoolConfig::default(), chain.head.clone());
        let batch = transactions
            .each_ref()
            .map(|transaction| (transaction, Origin::Relay));
        mempool.admit(&batch, chain.chain.verifier());
        let (mut link, mut quota) = (SharedLinkLimit::default(), HeavyQuota::new());
        for expected in transactions {
            quota.refill(4, &link);
            let batch = Offers::new(u64::MAX).select_batch(&mempool, 1, &mut quota, |_| false);
            link.large_entries
                .record_transfer(expected.as_bytes().len() as u64);
            link.record_lost_view();
            assert!(batch == Some(vec![expected]));
        }
    }
}
