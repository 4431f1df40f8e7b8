//! Candidates whose pages are being read in the background.

use std::time::Duration;

use super::Queue;
use super::batch::Item;

/// The wait before the second run. It doubles with each further miss, a few times.
const FIRST_DELAY: Duration = Duration::from_millis(1);
const MAX_DOUBLING_COUNT: u8 = 3;
/// A candidate that has missed this often follows a long chain of reads, and is heavy.
pub(super) const MAX_PARK_COUNT: u8 = 20;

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
}

impl DiskWaitQueue {
    /// Returns the number of disk reads that can still be in progress.
    pub fn get_read_count(&self) -> u64 {
        self.read_count
    }

    /// `read_count` is the number of reads that the run of `item` has started.
    pub fn park_item(
        &mut self,
        mut item: Item,
        queue: Queue,
        read_count: u64,
        time_until_seal: Duration,
    ) {
        item.park_count += 1;
        let read_count = read_count.max(1);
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
        self.parked.into_iter().map(|parked| parked.item)
    }
}
