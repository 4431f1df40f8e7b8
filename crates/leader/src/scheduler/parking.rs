//! Candidates whose pages are being read in the background, and those that wait for the disk to have room.
//!
//! The disk is shared apart from the processor, so a call that needs no read never waits behind one that does.

use std::time::Duration;

use super::batch::Item;
use super::{Queue, SENDER_SHARE_NS, Share};
use crate::fair_queue::{Estimate, FairQueue};

/// The wait before the second run. It doubles with each further miss, a few times.
const FIRST_DELAY: Duration = Duration::from_millis(1);
const MAX_DOUBLING_COUNT: u8 = 3;
/// A candidate that has missed this often follows a long chain of reads, and is heavy.
pub(super) const MAX_PARK_COUNT: u8 = 20;

/// The most disk reads in progress: 32 ms at 3,000 IOPS. Every other read and sync waits behind them.
const MAX_READ_COUNT: u64 = 96;
/// What orders the candidates whose reads have not started: one read at 3,000 IOPS.
const READ_COST_NS: u64 = 333_000;

pub(super) struct Parked {
    pub item: Item,
    pub queue: Queue,
    read_count: u64,
    /// The time until the seal when it was parked.
    start_time: Duration,
}

impl Parked {
    fn get_delay(&self) -> Duration {
        FIRST_DELAY * (1 << (self.item.park_count - 1).min(MAX_DOUBLING_COUNT))
    }

    /// A postponed seal makes every candidate due, which costs at most one more run.
    fn is_due(&self, time_until_seal: Duration) -> bool {
        (self.start_time.checked_sub(time_until_seal)).is_none_or(|time| time >= self.get_delay())
    }
}

#[derive(Default)]
pub(super) struct DiskWaitQueue {
    parked: Vec<Parked>,
    read_count: u64,
    /// The candidates that have missed a page while the disk had no room.
    unstarted: FairQueue<(Item, Queue)>,
    /// Those whose dry run has found all its pages. They have had their turn in the fair order.
    loaded: Vec<(Item, Queue)>,
}

impl DiskWaitQueue {
    pub fn is_empty(&self) -> bool {
        self.parked.is_empty() && self.loaded.is_empty() && self.unstarted.get_item_count() == 0
    }

    /// Returns how many more disk reads may be in progress.
    pub fn count_free_reads(&self) -> u64 {
        MAX_READ_COUNT.saturating_sub(self.read_count)
    }

    /// Returns how many reads the candidates that have not missed a page yet may start.
    pub fn count_unclaimed_reads(&self) -> u64 {
        self.count_free_reads() * u64::from(self.unstarted.get_item_count() == 0)
    }

    /// Queues `item`, which has missed a page without starting a read. Its sender has used `used_ns`.
    pub fn defer_item(&mut self, item: Item, queue: Queue, used_ns: u64) {
        let estimate = Estimate {
            // Any number of new senders must not keep a regular one's call waiting for ever.
            initial_ns: if item.candidate.is_overdue {
                0
            } else {
                used_ns
            },
            cost_ns: READ_COST_NS,
        };
        let (sender, rank) = (item.candidate.transaction.sender, item.arrival_index);
        self.unstarted.push(sender, estimate, rank, (item, queue));
    }

    /// Removes the next candidates of one queue whose reads can start. Those of senders that have used
    /// their share are dropped unless the block `has_excess_time`.
    pub fn take_unstarted(&mut self, has_excess_time: bool) -> Option<(Queue, Vec<Item>)> {
        let (mut origin, mut items) = (None, Vec::new());
        // Each starts about one read for its account, and one for each of two rows.
        while (items.len() as u64) < self.count_free_reads().div_ceil(3) {
            let mut is_excess = false;
            let Some((mut item, _)) = self.unstarted.pop_if(|(_, queue), used_ns| {
                is_excess = used_ns > SENDER_SHARE_NS;
                *origin.get_or_insert(*queue) == *queue
            }) else {
                break;
            };
            if is_excess {
                item.share = Share::Excess;
            }
            items.extend((has_excess_time || !is_excess).then_some(item));
        }
        origin
            .zip(Some(items))
            .filter(|(_, items)| !items.is_empty())
    }

    pub fn add_loaded(&mut self, item: Item, queue: Queue) {
        self.loaded.push((item, queue));
    }

    /// Removes the loaded candidates of one queue.
    pub fn take_loaded(&mut self) -> Option<(Queue, Vec<Item>)> {
        let origin = self.loaded.first()?.1;
        let loaded = self.loaded.extract_if(.., |(_, queue)| *queue == origin);
        Some((origin, loaded.map(|(item, _)| item).collect()))
    }

    /// `read_count` is the number of reads that the run of `item` has started.
    pub fn park_item(
        &mut self,
        item: Item,
        queue: Queue,
        read_count: u64,
        time_until_seal: Duration,
    ) {
        self.read_count += read_count;
        self.parked.push(Parked {
            item,
            queue,
            read_count,
            start_time: time_until_seal,
        });
    }

    /// Removes the due candidates of one queue. Each comes with its part of the disk's
    /// time in nanoseconds: its wait, divided among the reads in progress.
    pub fn take_due(&mut self, time_until_seal: Duration) -> Vec<(Parked, u64)> {
        let (total_count, mut origin) = (self.read_count, None);
        let is_selected = |parked: &mut Parked| {
            parked.is_due(time_until_seal) && *origin.get_or_insert(parked.queue) == parked.queue
        };
        let due = self.parked.extract_if(.., is_selected).map(|parked| {
            self.read_count -= parked.read_count;
            let disk_ns = parked.get_delay().as_nanos() as u64 * parked.read_count / total_count;
            (parked, disk_ns)
        });
        due.collect()
    }

    pub fn into_items(self) -> impl Iterator<Item = Item> {
        (self.parked.into_iter().map(|parked| parked.item))
            .chain((self.unstarted.into_values().chain(self.loaded)).map(|(item, _)| item))
    }
}
