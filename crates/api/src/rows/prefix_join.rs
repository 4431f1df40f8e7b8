//! Finds the watched prefixes that a block has written under.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use bytes::Bytes;
use meterchain_state::ChangeSet;

/// Visits each of `prefixes` that starts a key of `changes`, with the indexes of those keys.
///
/// Both are sorted, and each in turn skips to the other's next key. The steps are therefore bounded
/// by the smaller of the two, times the length of a key.
pub fn join_prefixes<'a, T>(
    prefixes: &'a BTreeMap<Bytes, T>,
    changes: &ChangeSet,
    mut visit: impl FnMut(&'a T, Range<usize>),
) {
    let (mut start, mut indexes) = (Bound::Unbounded, changes.get_indexes());
    while let Some((prefix, value)) = prefixes.range::<[u8], _>((start, Bound::Unbounded)).next() {
        indexes.start = skip_keys(changes, indexes.clone(), |key| key < prefix);
        if indexes.is_empty() {
            return;
        }
        let (key, _) = changes.get_write(indexes.start);
        let common_length = key
            .iter()
            .zip(prefix)
            .take_while(|(left, right)| left == right)
            .count();
        if common_length == prefix.len() {
            let end = skip_keys(changes, indexes.clone(), |key| key.starts_with(prefix));
            visit(value, indexes.start..end);
            start = Bound::Excluded(&prefix[..]);
        } else {
            // It is the least prefix after `prefix` that `key` or any later key can have.
            start = Bound::Included(&key[..=common_length]);
        }
    }
}

/// Returns the first of `indexes` whose key is not `is_before`. A near one is found in few steps.
fn skip_keys(
    changes: &ChangeSet,
    mut indexes: Range<usize>,
    is_before: impl Fn(&[u8]) -> bool,
) -> usize {
    let mut step = 1;
    while step <= indexes.len() && is_before(changes.get_write(indexes.start + step - 1).0) {
        (indexes.start, step) = (indexes.start + step, 2 * step);
    }
    indexes.end = indexes.end.min(indexes.start + step - 1);
    changes.split_indexes(indexes, is_before)[1].start
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn join_equals_the_comparison_of_every_pair() {
        let mut generator = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let mut generate_keys = || -> BTreeSet<Bytes> {
                let key_count = generator.random_range(0..40);
                let generate_key = |_| {
                    let length = generator.random_range(0..5);
                    Bytes::from_iter((0..length).map(|_| [0, 1, 255][generator.random_range(0..3)]))
                };
                (0..key_count).map(generate_key).collect()
            };
            let (prefixes, keys) = (generate_keys(), generate_keys());
            let changes = ChangeSet::from_writes(keys.iter().map(|key| (&key[..], None))).unwrap();
            let list_matches = |prefix: &Bytes| {
                let matches = keys
                    .iter()
                    .zip(0..)
                    .filter(|(key, _)| key.starts_with(prefix));
                (
                    prefix.clone(),
                    Vec::from_iter(matches.map(|(_, index)| index)),
                )
            };
            let mut expected = Vec::from_iter(prefixes.iter().map(list_matches));
            expected.retain(|(_, indexes)| !indexes.is_empty());

            let prefixes = prefixes
                .iter()
                .map(|prefix| (prefix.clone(), prefix.clone()));
            let mut actual = Vec::new();
            join_prefixes(&prefixes.collect(), &changes, |prefix: &Bytes, indexes| {
                actual.push((prefix.clone(), Vec::from_iter(indexes)));
            });
            assert_eq!(actual, expected);
        }
    }
}
