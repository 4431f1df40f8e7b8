//! Keeps large transactions from costing one view after another on thin links.
//!
//! An entry travels whole, so no limit on a block's size protects the votes that queue behind it.

use std::collections::VecDeque;

/// Smaller transactions are never limited.
const MIN_LARGE_BYTES: u64 = 32 << 10;
/// This many notarized blocks with a transaction of a similar size offset one lost view, which is
/// then attributed to its leader.
const DELIVERIES_PER_LOSS: usize = 4;
const MAX_DELIVERY_COUNT: usize = 4 * DELIVERIES_PER_LOSS;
/// The blocks without such transactions. The count doubles with each loss during the probation. The
/// longest backoff and a rotation of the leaders fit in a transaction's default lifetime.
const MIN_BACKOFF_COUNT: u64 = 16;
const MAX_BACKOFF_COUNT: u64 = 64;
/// The blocks after a loss in which only their holders include such transactions, in their own turns.
const PROBATION_COUNT: u64 = 256;
/// Deployments back off only after this many losses, for the shortest time and with no probation.
const MAX_DEPLOYMENT_LOSS_COUNT: usize = 2;

/// The size limits that follow from views which were lost within one block of the transfer of a
/// large transaction. Times count notarized blocks.
#[derive(Default)]
pub struct LargeEntryLimit {
    block_count: u64,
    /// The size of the largest transfer in the current and the previous block, or 0.
    transfer_bytes: [u64; 2],
    /// The views that were lost in those two blocks, and are not attributed yet.
    loss_counts: [usize; 2],
    latest_transfer_time: u64,
    latest_loss_time: Option<u64>,
    /// The transfer sizes of the latest blocks that lost no view.
    delivered_bytes: VecDeque<u64>,
    backoff: Option<Backoff>,
    deployment_backoff: Option<Backoff>,
    /// The losses in this probation since `deployment_backoff` began.
    deployment_loss_count: usize,
}

#[derive(Clone, Copy)]
struct Backoff {
    start_time: u64,
    block_count: u64,
    max_bytes: u64,
}

impl LargeEntryLimit {
    /// Records that this node has sent or received a transaction of `byte_count` bytes.
    pub fn record_transfer(&mut self, byte_count: u64) {
        if byte_count > MIN_LARGE_BYTES {
            self.transfer_bytes[0] = self.transfer_bytes[0].max(byte_count);
            self.latest_transfer_time = self.block_count;
            self.update_backoff();
        }
    }

    pub(super) fn record_lost_view(&mut self) {
        self.latest_loss_time = Some(self.block_count);
        // A view that is lost well into a backoff has another cause, so the doubling restarts.
        if self.get_max_included_bytes() < u64::MAX
            && self.block_count >= self.latest_transfer_time + MIN_BACKOFF_COUNT / 2
            && let Some(backoff) = &mut self.backoff
        {
            backoff.block_count = 0;
        } else {
            self.loss_counts[0] += 1;
            self.update_backoff();
        }
    }

    pub(super) fn record_notarization(&mut self) {
        if self.transfer_bytes[0] > 0 && self.latest_loss_time != Some(self.block_count) {
            self.delivered_bytes.push_front(self.transfer_bytes[0]);
            self.delivered_bytes.truncate(MAX_DELIVERY_COUNT);
        }
        self.transfer_bytes = [0, self.transfer_bytes[0]];
        self.loss_counts = [0, self.loss_counts[0]];
        self.block_count += 1;
        (self.backoff).take_if(|backoff| self.block_count >= backoff.start_time + PROBATION_COUNT);
        (self.deployment_backoff)
            .take_if(|backoff| self.block_count >= backoff.start_time + backoff.block_count);
        if self.backoff.is_none() || self.deployment_backoff.is_some() {
            self.deployment_loss_count = 0;
        }
    }

    /// Returns the size of the largest transaction that this node includes as a leader.
    pub fn get_max_included_bytes(&self) -> u64 {
        (self.backoff)
            .filter(|backoff| self.block_count < backoff.start_time + backoff.block_count)
            .map_or(u64::MAX, |backoff| backoff.max_bytes)
    }

    /// Returns the size of the largest transaction that this node forwards to a leader.
    pub fn get_max_forwarded_bytes(&self) -> u64 {
        self.backoff.map_or(u64::MAX, |backoff| backoff.max_bytes)
    }

    /// Returns the size of the largest deployment that this node includes or forwards.
    pub fn get_max_deployment_bytes(&self) -> u64 {
        self.deployment_backoff
            .map_or(u64::MAX, |backoff| backoff.max_bytes)
    }

    /// The transfer that caused a loss can end after it, so their order does not matter.
    fn update_backoff(&mut self) {
        let byte_count = self.transfer_bytes[0].max(self.transfer_bytes[1]);
        if byte_count == 0 {
            return;
        }
        let loss_count: usize = std::mem::take(&mut self.loss_counts).iter().sum();
        let mut required_count = DELIVERIES_PER_LOSS * loss_count;
        self.delivered_bytes.retain(|delivered_bytes| {
            let is_used = required_count > 0 && *delivered_bytes >= byte_count / 4 * 3;
            required_count -= usize::from(is_used);
            !is_used
        });
        self.deployment_loss_count += required_count.div_ceil(DELIVERIES_PER_LOSS);
        if self.deployment_loss_count >= MAX_DEPLOYMENT_LOSS_COUNT {
            self.deployment_backoff.get_or_insert(Backoff {
                start_time: self.block_count,
                block_count: MIN_BACKOFF_COUNT,
                max_bytes: MIN_LARGE_BYTES.max(byte_count / 2),
            });
        }
        if required_count > 0 && byte_count <= self.get_max_included_bytes() {
            let block_count = self.backoff.map_or(0, |backoff| 2 * backoff.block_count);
            self.backoff = Some(Backoff {
                start_time: self.block_count,
                block_count: block_count.clamp(MIN_BACKOFF_COUNT, MAX_BACKOFF_COUNT),
                max_bytes: (byte_count / 2).clamp(MIN_LARGE_BYTES, self.get_max_forwarded_bytes()),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use meterchain_types::{Hash, encode};

    use super::*;

    const PRODUCER_COUNT: usize = 21;

    /// Returns the longest wait, in views, of one 40,000-byte call in each view. The holders vary,
    /// and each of `faulty_leaders` loses its turn with a probability of one third.
    fn measure_longest_wait(seed: u64, faulty_leaders: [usize; 3]) -> usize {
        let (mut limit, mut pending) = (LargeEntryLimit::default(), Vec::new());
        let mut longest_wait = 0;
        for view in 0..2_000 {
            let random_bytes = Hash::of_parts(&[&encode(&(seed, view as u64))]).0;
            pending.push((view, usize::from(random_bytes[0]) % PRODUCER_COUNT));
            longest_wait = longest_wait.max(view - pending[0].0);
            let leader = view % PRODUCER_COUNT;
            if faulty_leaders.contains(&leader) && random_bytes[1].is_multiple_of(3) {
                limit.record_lost_view();
                continue;
            }
            let (previous_count, is_forwarded) =
                (pending.len(), limit.get_max_forwarded_bytes() >= 40_000);
            if limit.get_max_included_bytes() >= 40_000 {
                // The clients of a faulty holder resend to the next producer.
                pending.retain(|(_, holder)| {
                    let mut holders = (*holder..).map(|index| index % PRODUCER_COUNT);
                    !is_forwarded
                        && holders.find(|index| !faulty_leaders.contains(index)) != Some(leader)
                });
            }
            if pending.len() < previous_count {
                limit.record_transfer(40_000);
            }
            limit.record_notarization();
        }
        longest_wait
    }

    #[test]
    fn paused_producers_on_healthy_links_make_no_large_call_expire() {
        for faulty_leaders in [[0, 1, 2], [0, 7, 14], [3, 5, 16]] {
            let waits =
                Vec::from_iter((0..64).map(|seed| measure_longest_wait(seed, faulty_leaders)));
            assert!(waits.iter().all(|wait| *wait < 120), "{waits:?}");
        }
    }

    #[test]
    fn only_deliveries_of_a_similar_size_offset_a_bounded_number_of_lost_views() {
        for (delivered_bytes, expected_loss_count) in [(100_000, 1), (400_000, 5)] {
            let mut limit = LargeEntryLimit::default();
            for _ in 0..100 {
                limit.record_transfer(delivered_bytes);
                limit.record_notarization();
            }
            limit.record_transfer(500_000);
            limit.record_transfer(delivered_bytes);
            let loss_count = (1..10).find(|_| {
                limit.record_lost_view();
                limit.get_max_included_bytes() == 250_000
            });
            assert_eq!(loss_count, Some(expected_loss_count));
        }
    }

    #[test]
    fn deployments_wait_for_16_blocks_after_every_second_loss() {
        let mut limit = LargeEntryLimit::default();
        let backoff_counts = [(); 6].map(|()| {
            limit.record_transfer(500_000);
            limit.record_lost_view();
            (1..100).find(|_| {
                limit.record_notarization();
                limit.get_max_deployment_bytes() >= 500_000
            })
        });
        assert_eq!(backoff_counts, [1, 16, 1, 16, 1, 16].map(Some));
    }

    #[test]
    fn backoff_doubles_with_each_loss_and_ends_after_the_probation() {
        let mut limit = LargeEntryLimit::default();
        let backoff_counts = [(); 5].map(|()| {
            limit.record_transfer(500_000);
            limit.record_lost_view();
            limit.record_lost_view();
            (1..).find(|_| {
                limit.record_notarization();
                limit.get_max_included_bytes() > 250_000
            })
        });
        assert_eq!(backoff_counts, [16, 32, 64, 64, 64].map(Some));
        assert_eq!(limit.get_max_forwarded_bytes(), 250_000);
        limit.record_lost_view();
        limit.record_transfer(MIN_LARGE_BYTES);
        (0..192).for_each(|_| limit.record_notarization());
        limit.record_transfer(500_000);
        assert_eq!(limit.get_max_forwarded_bytes(), u64::MAX);
    }
}
