//! Ordered scans through uncommitted writes.
//!
//! `get_next_key` has a fixed price, so it must not visit the same removed keys in every call.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use meterchain_state::StateReader;
use meterchain_types::LocalFault;

/// The key order of one set of writes over a base state. The base must not change, and a key must
/// never leave the set.
#[derive(Default)]
pub(crate) struct ScanIndex {
    /// The written keys that have a value.
    present_keys: BTreeSet<Bytes>,
    /// Exclusive ranges, by start, in which every key of the base has been written. Each ends at a
    /// key of the base.
    written_ranges: BTreeMap<Bytes, Bytes>,
}

impl ScanIndex {
    pub fn record_write(&mut self, key: &Bytes, is_present: bool) {
        if is_present {
            self.present_keys.insert(key.clone());
        } else {
            self.present_keys.remove(key);
        }
    }

    /// Implements [`StateReader::scan`] for `merged`, which is `base` with the writes.
    pub fn scan_rows(
        &mut self,
        base: &dyn StateReader,
        merged: &dyn StateReader,
        is_written: impl Fn(&[u8]) -> bool,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        let (mut rows, mut cursor) = (Vec::new(), after.map(Bytes::copy_from_slice));
        while rows.len() < limit
            && let Some(key) = self.find_next_key(base, &is_written, prefix, cursor.as_deref())?
        {
            rows.extend(merged.get(&key)?.map(|value| (key.clone(), value)));
            cursor = Some(key);
        }
        Ok(rows)
    }

    /// Returns the first key that exists after the writes, starts with `prefix` and exceeds `after`.
    fn find_next_key(
        &mut self,
        base: &dyn StateReader,
        is_written: impl Fn(&[u8]) -> bool,
        prefix: &[u8],
        after: Option<&[u8]>,
    ) -> Result<Option<Bytes>, LocalFault> {
        let after = after.filter(|after| *after >= prefix);
        if after.is_none() && !is_written(prefix) && base.get(prefix)?.is_some() {
            return Ok(Some(Bytes::copy_from_slice(prefix)));
        }
        let stored = self.find_unwritten_key(base, is_written, prefix, after.unwrap_or(prefix))?;
        let written = self
            .present_keys
            .range::<[u8], _>((after.map_or(Included(prefix), Excluded), Unbounded))
            .next()
            .filter(|key| key.starts_with(prefix));
        Ok(stored.into_iter().chain(written.cloned()).min())
    }

    fn find_unwritten_key(
        &mut self,
        base: &dyn StateReader,
        is_written: impl Fn(&[u8]) -> bool,
        prefix: &[u8],
        after: &[u8],
    ) -> Result<Option<Bytes>, LocalFault> {
        let mut start = Bytes::copy_from_slice(after);
        let mut end = start.clone();
        let key = loop {
            match self.written_ranges.range::<Bytes, _>(..=&end).next_back() {
                Some((range_start, range_end)) if end < *range_end => {
                    (start, end) = (start.min(range_start.clone()), range_end.clone());
                }
                _ => match base.scan(prefix, Some(&end), 1)?.pop() {
                    Some((key, _)) => end = key,
                    None => break None,
                },
            }
            if !is_written(&end) {
                break end.starts_with(prefix).then(|| end.clone());
            }
        };
        if start < end {
            self.written_ranges
                .extract_if(&start..&end, |_, _| true)
                .for_each(drop);
            self.written_ranges.insert(start, end);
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
            for _ in 0..300 {
                let (key, is_present) = (generate_key(rng, 4), rng.random_ratio(1, 5));
                index.record_write(&key, is_present);
                model.remove(&key);
                model.extend(is_present.then(|| key.clone()));
                writes.insert(key);

                let prefix = generate_key(rng, 3).slice(1..);
                let after = rng.random_ratio(2, 3).then(|| generate_key(rng, 4));
                let expected = model
                    .iter()
                    .find(|key| key.starts_with(&prefix) && Some(*key) > after.as_ref());
                let actual = index.find_next_key(
                    &base,
                    |key| writes.contains(key),
                    &prefix,
                    after.as_deref(),
                );
                assert_eq!(actual.unwrap().as_ref(), expected, "seed {seed}");
            }
        }
    }

    #[test]
    fn draining_a_queue_visits_each_key_twice() {
        let keys: BTreeSet<_> = (0..1_000_u16)
            .map(|number| Bytes::from_owner(number.to_be_bytes()))
            .collect();
        let (base, mut writes, mut index) =
            (create_state(&keys), WriteSet::new(), ScanIndex::default());
        let visit_count = Cell::new(0);
        for key in &keys {
            let is_written = |key: &[u8]| {
                visit_count.update(|count| count + 1);
                writes.contains_key(key)
            };
            assert_eq!(
                index.find_next_key(&base, is_written, &[], Some(&[])),
                Ok(Some(key.clone()))
            );
            index.record_write(key, false);
            writes.insert(key.clone(), None);
        }
        assert!(visit_count.get() <= 2 * keys.len(), "{visit_count:?}");
    }
}
