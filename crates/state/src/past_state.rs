//! Reads the contents after a recent block, from an earlier state and the writes since.

use std::{cmp::Ordering, sync::Arc};

use bytes::Bytes;
use itertools::{Either, EitherOrBoth, Itertools};
use meterchain_types::LocalFault;

use crate::{ChangeSet, ScanOrder, State, StateReader, changes::Change, scan::KeyRange};

/// Contents without a root. Creating and cloning it reads and hashes nothing.
#[derive(Clone)]
pub struct PastState {
    base: State,
    /// Oldest first.
    change_sets: Arc<[Arc<ChangeSet>]>,
}

impl PastState {
    /// Returns the contents of `base` after `change_sets`, which are given oldest first.
    pub fn new(base: State, change_sets: impl IntoIterator<Item = Arc<ChangeSet>>) -> Self {
        let change_sets = change_sets.into_iter().collect();
        Self { base, change_sets }
    }

    /// Iterates over the latest change of each key in `range`.
    fn iter_changes<'a>(&'a self, range: &'a KeyRange<'_>) -> impl Iterator<Item = Change<'a>> {
        let runs = (self.change_sets.iter().rev().enumerate()).map(|(age, change_set)| {
            let is_ascending = range.order == ScanOrder::Ascending;
            let [low, high] =
                change_set.partition(move |key| range.has_reached(key) != is_ascending);
            let changes = if is_ascending {
                Either::Left(high)
            } else {
                Either::Right(low.rev())
            };
            changes
                .take_while(|change| change.record.key.starts_with(range.prefix))
                .map(move |change| (age, change))
        });
        runs.kmerge_by(
            |(left_age, left): &(usize, Change<'_>), (right_age, right)| {
                let ordering = range.order.compare_keys(left.record.key, right.record.key);
                ordering.then(left_age.cmp(right_age)).is_lt()
            },
        )
        .map(|(_, change)| change)
        .dedup_by(|left, right| left.record.key == right.record.key)
    }
}

impl From<State> for PastState {
    fn from(state: State) -> Self {
        Self::new(state, [])
    }
}

fn copy_value(change: Change<'_>) -> Option<Bytes> {
    (change.is_present).then(|| Bytes::copy_from_slice(change.record.value))
}

impl StateReader for PastState {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        let change = self.change_sets.iter().rev().find_map(|change_set| {
            let [_, mut high] = change_set.partition(|other| other < key);
            high.next().filter(|change| change.record.key == key)
        });
        change.map_or_else(|| self.base.get(key), |change| Ok(copy_value(change)))
    }

    fn scan_in_order(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        let range = KeyRange::new(order, prefix, cursor);
        let compare = |entry: &Result<(Bytes, Bytes), _>, change: &Change<'_>| match entry {
            Ok((key, _)) => order.compare_keys(key, change.record.key),
            Err(_) => Ordering::Less,
        };
        (self.base.iter_range(&range)?)
            .merge_join_by(self.iter_changes(&range), compare)
            .filter_map(|merged| match merged {
                EitherOrBoth::Left(entry) => Some(entry),
                EitherOrBoth::Right(change) | EitherOrBoth::Both(_, change) => copy_value(change)
                    .map(|value| Ok((Bytes::copy_from_slice(change.record.key), value))),
            })
            .take(limit)
            .collect()
    }
}
