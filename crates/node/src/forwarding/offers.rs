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
    /// The share of all producers in a block, which lost views lower.
    block_bytes: u64,
    max_transaction_bytes: u64,
    max_deployment_bytes: u64,
}

impl HeavyQuota {
    pub fn new() -> Self {
        Self {
            available_bytes: MAX_TRANSACTION_BYTES as i64,
            available_counts: MAX_OTHER_COUNTS,
            block_bytes: OTHER_BYTES_PER_BLOCK,
            max_transaction_bytes: u64::MAX,
            max_deployment_bytes: u64::MAX,
        }
    }

    /// Adds the share of one of `producer_count` producers in a block. A producer that
    /// `has_skipped_turn` cannot keep large transactions for its own turn.
    pub fn refill(
        &mut self,
        producer_count: usize,
        link: &SharedLinkLimit,
        has_skipped_turn: bool,
    ) {
        self.block_bytes = OTHER_BYTES_PER_BLOCK.min(link.get_byte_count());
        let refill_bytes = (self.block_bytes / producer_count.max(4) as u64) as i64;
        self.max_transaction_bytes = match has_skipped_turn {
            true => link.large_entries.get_max_included_bytes(),
            false => link.large_entries.get_max_forwarded_bytes(),
        };
        self.max_deployment_bytes = link.large_entries.get_max_deployment_bytes();
        self.available_bytes = (self.available_bytes + refill_bytes).min(refill_bytes);
        self.available_counts = MAX_OTHER_COUNTS;
    }

    /// Counts a transaction of `byte_count` bytes, or returns false if it is too large. If
    /// `is_deployment`, lost views do not prolong the wait after it.
    fn try_consume_bytes(&mut self, byte_count: u64, is_deployment: bool) -> bool {
        self.available_bytes -= match is_deployment {
            true if byte_count > self.max_deployment_bytes => return false,
            true => byte_count * self.block_bytes / OTHER_BYTES_PER_BLOCK,
            false if byte_count > self.max_transaction_bytes => return false,
            false => byte_count,
        } as i64;
        true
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

    /// Continues the traversal for a target that has not been offered anything.
    pub fn change_target(&mut self) {
        self.reset_usage();
        self.light_count = 0;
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
        for (index, lane) in Lane::ALL[1..].iter().enumerate() {
            while let Some(mut batch) = select(
                *lane,
                quota.available_counts[index],
                quota.available_bytes.max(0) as usize,
            ) {
                batch.retain(|transaction| {
                    let is_deployment = mempool.is_permitted_deployment(transaction);
                    quota.try_consume_bytes(transaction.as_bytes().len() as u64, is_deployment)
                });
                if batch.is_empty() {
                    continue;
                }
                quota.available_counts[index] -= batch.len();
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
    use meterchain_testkit::{TestChain, parse_name};

    use super::*;

    /// Returns a pool with a call of each sender, contract, action and size, and those calls.
    fn create_pool<const N: usize>(
        calls: [([&str; 3], usize); N],
    ) -> (Mempool, [SignedTransaction; N]) {
        let chain = TestChain::default();
        let transactions = calls.map(|(names, byte_count)| {
            let mut body = chain.sign_roll("player0").body().clone();
            [body.sender, body.contract, body.action] = names.map(parse_name);
            (body.args, body.max_cpu_us) = (vec![0; byte_count], 100_000);
            sign_transaction(&chain.chain.id(), body, &[&derive_devnet_key(names[0])])
        });
        let mempool = Mempool::new(MempoolConfig::default(), chain.head.clone());
        let batch = transactions
            .each_ref()
            .map(|transaction| (transaction, Origin::Relay));
        mempool.admit(&batch, chain.chain.verifier());
        assert_eq!(mempool.get_status().pending_count, N);
        (mempool, transactions)
    }

    #[test]
    fn only_a_permitted_deployment_is_offered_to_each_leader_after_the_backoff() {
        let (mempool, [_, _, expected]) = create_pool([
            (["player0", "system", "deploy"], 40_000),
            (["arcade", "arcade", "roll"], 40_000),
            (["arcade", "system", "deploy"], 40_000),
        ]);
        let (mut link, mut quota) = (SharedLinkLimit::default(), HeavyQuota::new());
        link.large_entries.record_transfer(40_000);
        (0..8).for_each(|_| link.record_lost_view());
        for block_index in 0..24 {
            quota.refill(7, &link, false);
            let batch = Offers::new(u64::MAX).select_batch(&mempool, 1, &mut quota, |_| false);
            assert!(batch == (block_index >= 16).then(|| vec![expected.clone()]));
            link.record_notarization();
        }
    }

    #[test]
    fn holder_whose_turns_are_skipped_forwards_a_large_transaction_after_the_backoff() {
        let (mempool, _) = create_pool([(["player0", "arcade", "roll"], 40_000)]);
        let (mut link, mut quota) = (SharedLinkLimit::default(), HeavyQuota::new());
        link.large_entries.record_transfer(40_000);
        link.record_lost_view();
        for expected in [[false, false], [false, true]] {
            let offered_flags = [false, true].map(|has_skipped_turn| {
                quota.refill(7, &link, has_skipped_turn);
                (Offers::new(u64::MAX).select_batch(&mempool, 1, &mut quota, |_| false)).is_some()
            });
            assert_eq!(offered_flags, expected);
            (0..16).for_each(|_| link.record_notarization());
        }
    }

    #[test]
    fn large_transaction_is_not_offered_again_after_a_lost_view() {
        let names = ["player0", "arcade", "roll"];
        let (mempool, transactions) = create_pool([(names, 200_000), (names, 20_000)]);
        let (mut link, mut quota) = (SharedLinkLimit::default(), HeavyQuota::new());
        for expected in transactions {
            quota.refill(4, &link, false);
            let batch = Offers::new(u64::MAX).select_batch(&mempool, 1, &mut quota, |_| false);
            link.large_entries
                .record_transfer(expected.as_bytes().len() as u64);
            link.record_lost_view();
            assert!(batch == Some(vec![expected]));
        }
    }
}
