//! Ordered scans through uncommitted writes.
//!
//! `get_next_key` has a fixed price, so it must not visit the same removed keys in every call.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use meterchain_state::{ScanOrder, StateReader};
use meterchain_types::LocalFault;

/// Within a run of removed keys, one scan of the base returns up to this many.
const MAX_BATCH_LENGTH: usize = 64;

/// A key that sorts in the order of a scan.
#[derive(Clone, PartialEq, Eq)]
struct OrderedKey(ScanOrder, Bytes);

impl Ord for OrderedKey {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.compare_keys(&self.1, &other.1)
    }
}

impl PartialOrd for OrderedKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The arguments of [`StateReader::scan_in_order`] that select keys.
#[derive(Clone, Copy)]
pub(crate) struct ScanQuery<'a> {
    pub order: ScanOrder,
    pub prefix: &'a [u8],
    pub cursor: Option<&'a [u8]>,
}

/// The key order of one set of writes over a base state. The base must not change, and a key must
/// leave the set only through [`Self::remove_write`].
#[derive(Default)]
pub(crate) struct ScanIndex {
    /// The written keys that have a value.
    present_keys: BTreeSet<Bytes>,
    /// For each order, the exclusive ranges, by start, in which every key of the base has been
    /// written. Each ends at a key of the base.
    written_ranges: [BTreeMap<OrderedKey, OrderedKey>; 2],
}

impl ScanIndex {
    pub fn record_write(&mut self, key: &Bytes, is_present: bool) {
        if is_present {
            self.present_keys.insert(key.clone());
        } else {
            self.present_keys.remove(key);
        }
    }

    /// Takes `key` out of the set. The rest of the index stays, since each failed call would otherwise
    /// cost as much as all earlier writes.
    pub fn remove_write(&mut self, key: &Bytes, is_in_base: bool) {
        self.present_keys.remove(key);
        if !is_in_base {
            return;
        }
        let orders = [ScanOrder::Ascending, ScanOrder::Descending];
        for (order, ranges) in orders.into_iter().zip(&mut self.written_ranges) {
            let key = OrderedKey(order, key.clone());
            if let Some((_, end)) = ranges.range_mut(..&key).next_back()
                && key < *end
            {
                let end = std::mem::replace(end, key.clone());
                ranges.insert(key, end);
            }
        }
    }

    /// Implements [`StateReader::scan_in_order`] for `merged`, which is `base` with the writes.
    pub fn scan_rows(
        &mut self,
        base: &dyn StateReader,
        merged: &dyn StateReader,
        is_written: impl Fn(&[u8]) -> bool,
        query: ScanQuery<'_>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        let (mut rows, mut last_key) = (Vec::new(), None::<Bytes>);
        while rows.len() < limit {
            let cursor = last_key.as_deref().or(query.cursor);
            let Some(key) = self.find_next_key(base, &is_written, ScanQuery { cursor, ..query })?
            else {
                break;
            };
            rows.extend(merged.get(&key)?.map(|value| (key.clone(), value)));
            last_key = Some(key);
        }
        Ok(rows)
    }

    /// Returns the first key of `query` that exists after the writes.
    fn find_next_key(
        &mut self,
        base: &dyn StateReader,
        is_written: impl Fn(&[u8]) -> bool,
        query: ScanQuery<'_>,
    ) -> Result<Option<Bytes>, LocalFault> {
        let ScanQuery { order, prefix, .. } = query;
        let cursor = (query.cursor).filter(|cursor| {
            cursor.starts_with(prefix) || order.compare_keys(cursor, prefix).is_gt()
        });
        let stored = match cursor {
            Some(cursor) => self.skip_removed_keys(base, is_written, query, cursor)?,
            None => match base.scan_in_order(order, prefix, None, 1)?.pop() {
                Some((key, _)) if is_written(&key) => {
                    self.skip_removed_keys(base, is_written, query, &key)?
                }
                first => first.map(|(key, _)| key),
            },
        };
        let written = match order {
            ScanOrder::Ascending => {
                let start = cursor.map_or(Included(prefix), Excluded);
                self.present_keys
                    .range::<[u8], _>((start, Unbounded))
                    .next()
            }
            ScanOrder::Descending => {
                let prefix_end = ScanOrder::get_prefix_end(prefix);
                let end = cursor.or(prefix_end.as_deref()).map_or(Unbounded, Excluded);
                self.present_keys
                    .range::<[u8], _>((Unbounded, end))
                    .next_back()
            }
        };
        let written = written.filter(|key| key.starts_with(prefix)).cloned();
        Ok((stored.into_iter().chain(written))
            .min_by(|left, right| order.compare_keys(left, right)))
    }

    /// Returns a key of `base` after `cursor` that still exists, and before which all are written. No
    /// checkpoint interrupts this, so skipping a key must cost less than removing it did.
    fn skip_removed_keys(
        &mut self,
        base: &dyn StateReader,
        is_written: impl Fn(&[u8]) -> bool,
        ScanQuery { order, prefix, .. }: ScanQuery<'_>,
        cursor: &[u8],
    ) -> Result<Option<Bytes>, LocalFault> {
        let ranges = &mut self.written_ranges[usize::from(order == ScanOrder::Descending)];
        let is_kept = |key: &[u8]| !is_written(key) || self.present_keys.contains(key);
        let mut start = OrderedKey(order, Bytes::copy_from_slice(cursor));
        let mut end = start.clone();
        let (mut batch, mut batch_length) = (Vec::new().into_iter(), 1_usize);
        let key = loop {
            match ranges.range(..=&end).next_back() {
                Some((range_start, range_end)) if end < *range_end => {
                    (start, end) = (start.min(range_start.clone()), range_end.clone());
                    (batch, batch_length) = (Vec::new().into_iter(), 1);
                }
                _ => {
                    if batch.len() == 0 {
                        // A key beyond the result could be at the end of a long path on the disk.
                        let rows =
                            base.scan_until(order, prefix, Some(&end.1), batch_length, &is_kept)?;
                        batch = rows.into_iter();
                        batch_length = batch_length.saturating_mul(2).min(MAX_BATCH_LENGTH);
                    }
                    match batch.next() {
                        Some((key, _)) => end.1 = key,
                        None => break None,
                    }
                }
            }
            if is_kept(&end.1) {
                break end.1.starts_with(prefix).then(|| end.1.clone());
            }
        };
        if start < end {
            ranges.extract_if(&start..&end, |_, _| true).for_each(drop);
            ranges.insert(start, end);
        }
        Ok(key)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use meterchain_platform::WorkerPool;
    use meterchain_state::{State, WriteSet};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const ORDERS: [ScanOrder; 2] = [ScanOrder::Ascending, ScanOrder::Descending];

    fn create_state(keys: &BTreeSet<Bytes>) -> State {
        let writes = keys.iter().map(|key| (key.clone(), Some(Bytes::new())));
        State::empty()
            .apply(writes.collect(), &WorkerPool::inline())
            .unwrap()
    }

    fn generate_key(rng: &mut ChaCha8Rng, max_length: usize) -> Bytes {
        (0..rng.random_range(1..=max_length))
            .map(|_| rng.random_range(0..3_u8))
            .collect()
    }

    #[test]
    fn next_key_equals_a_model() {
        for seed in 0..200 {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let mut model: BTreeSet<_> = (0..60).map(|_| generate_key(rng, 4)).collect();
            let (base, mut writes, mut index) =
                (create_state(&model), BTreeSet::new(), ScanIndex::default());
            let base_keys = model.clone();
            for _ in 0..300 {
                let (key, is_present) = (generate_key(rng, 4), rng.random_ratio(1, 5));
                index.record_write(&key, is_present);
                model.remove(&key);
                model.extend(is_present.then(|| key.clone()));
                writes.insert(key);
                if seed % 2 == 1
                    && let Some(key) = writes.take(&generate_key(rng, 4))
                {
                    index.remove_write(&key, base_keys.contains(&key));
                    model.remove(&key);
                    model.extend(base_keys.get(&key).cloned());
                }

                let prefix = generate_key(rng, 3).slice(1..);
                let cursor = rng.random_ratio(2, 3).then(|| generate_key(rng, 4));
                let order = ORDERS[rng.random_range(0..2)];
                let follows_cursor = |key: &[u8]| {
                    (cursor.as_ref()).is_none_or(|cursor| order.compare_keys(key, cursor).is_gt())
                };
                let expected = (model.iter())
                    .filter(|key| key.starts_with(&prefix) && follows_cursor(key))
                    .min_by(|left, right| order.compare_keys(left, right));
                let query = ScanQuery {
                    order,
                    prefix: &prefix,
                    cursor: cursor.as_deref(),
                };
                let actual = index.find_next_key(&base, |key| writes.contains(key), query);
                assert_eq!(actual.unwrap().as_ref(), expected, "seed {seed}");
            }
        }
    }

    #[test]
    fn draining_a_queue_from_either_end_visits_each_key_three_times() {
        for order in ORDERS {
            let mut keys = Vec::from_iter(
                (0..1_000_u16).map(|number| Bytes::from_owner(number.to_be_bytes())),
            );
            let base = create_state(&keys.iter().cloned().collect());
            let (mut writes, mut index, visit_count) =
                (WriteSet::new(), ScanIndex::default(), Cell::new(0));
            keys.sort_by(|left, right| order.compare_keys(left, right));
            for key in &keys {
                let is_written = |key: &[u8]| {
                    visit_count.update(|count| count + 1);
                    writes.contains_key(key)
                };
                let query = ScanQuery {
                    order,
                    prefix: &[],
                    cursor: None,
                };
                assert_eq!(
                    index.find_next_key(&base, is_written, query),
                    Ok(Some(key.clone()))
                );
                index.record_write(key, false);
                writes.insert(key.clone(), None);
            }
            assert!(visit_count.get() <= 3 * keys.len(), "{visit_count:?}");
        }
    }
}
