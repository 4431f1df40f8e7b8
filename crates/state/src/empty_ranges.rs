//! A cache of key ranges that contain no key.
//!
//! A removed key stays in the overlay until the next checkpoint, and in the store until compaction.
//! A contract pays a fixed price for a scan, so scans must not skip the same removed keys again.
//! See `journal/fuel-schedule.md`.

use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use meterchain_types::LocalFault;
use parking_lot::Mutex;
use rpds::RedBlackTreeMapSync;

/// A full cache is cleared. It holds under 50 MiB with the longest row keys.
const MAX_RANGE_COUNT: usize = 65_536;

/// Disjoint half-open ranges, by start. A clone is independent and takes constant time.
#[derive(Default)]
pub(crate) struct EmptyRanges(Mutex<RedBlackTreeMapSync<Bytes, Bytes>>);

impl Clone for EmptyRanges {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }
}

impl EmptyRanges {
    /// Splits the range that contains the inserted `key`.
    pub fn record_insertion(&mut self, key: &Bytes) {
        let ranges = self.0.get_mut();
        let Some((start, end)) = find_range(ranges, key).filter(|(_, end)| key < end) else {
            return;
        };
        ranges.remove_mut(&start);
        insert_range(ranges, start, key.clone());
        insert_range(ranges, get_successor(key), end);
    }

    /// Returns the first key in `start..end`. `find_uncached` does that for each uncached subrange.
    pub fn find_first_key(
        &self,
        mut start: Bytes,
        end: &Bytes,
        find_uncached: impl Fn(&Bytes, &Bytes) -> Result<Option<Bytes>, LocalFault>,
    ) -> Result<Option<Bytes>, LocalFault> {
        // The lock is not held during reads. Of concurrent scans, the last one's cache is kept.
        let mut ranges = self.0.lock().clone();
        let mut cursor = start.clone();
        let key = loop {
            if let Some((range_start, range_end)) = find_range(&ranges, &cursor) {
                ranges.remove_mut(&range_start);
                (start, cursor) = (start.min(range_start), range_end);
            }
            if cursor >= end {
                break None;
            }
            let uncached_end = ranges
                .range::<Bytes, _>((Excluded(&cursor), Excluded(end)))
                .next()
                .map_or(end, |(range_start, _)| range_start)
                .clone();
            if let Some(key) = find_uncached(&cursor, &uncached_end)? {
                cursor = key.clone();
                break Some(key);
            }
            cursor = uncached_end;
        };
        insert_range(&mut ranges, start, cursor);
        *self.0.lock() = ranges;
        Ok(key)
    }
}

/// Returns the range that contains `key` or ends at it.
fn find_range(ranges: &RedBlackTreeMapSync<Bytes, Bytes>, key: &Bytes) -> Option<(Bytes, Bytes)> {
    let (start, end) = ranges
        .range::<Bytes, _>((Unbounded, Included(key)))
        .next_back()?;
    (key <= end).then(|| (start.clone(), end.clone()))
}

fn insert_range(ranges: &mut RedBlackTreeMapSync<Bytes, Bytes>, start: Bytes, end: Bytes) {
    if ranges.size() >= MAX_RANGE_COUNT {
        *ranges = RedBlackTreeMapSync::default();
    }
    if start < end {
        ranges.insert_mut(start, end);
    }
}

/// Returns the smallest key above `key`.
pub(crate) fn get_successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}
