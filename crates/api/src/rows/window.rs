//! The rows that a query selects at one height, and how a block's writes change them.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::{Deref, Range};
use std::sync::Arc;

use bytes::Bytes;
use meterchain_state::{ChangeSet, ScanOrder, StateReader};

use super::query::{Selection, check_row_limits};
use crate::error::{ApiError, ApiResult};
use crate::limits::{Connection, Resource};

/// A scan checks the limits after this many rows.
pub const SCAN_PAGE_ROW_COUNT: usize = 256;

/// Adjacent writes of one change set.
pub type WriteRun<'a> = (&'a ChangeSet, Range<usize>);

/// The JSON of each row, by state key.
#[derive(Default)]
pub struct Window {
    rows: BTreeMap<Box<[u8]>, Box<[u8]>>,
    byte_count: usize,
}

/// The new JSON of each row that has changed, by state key. A row that has left has none.
#[derive(Default)]
pub struct Delta(BTreeMap<Box<[u8]>, Option<Box<[u8]>>>);

impl Window {
    /// The rows count against `payer` while they are read, and its eviction ends the read.
    pub fn read(
        selection: &Selection,
        state: &impl StateReader,
        payer: &Arc<Connection>,
    ) -> ApiResult<Self> {
        let (mut window, mut lease) = (Self::default(), payer.acquire_lease(Resource::Bytes, 0));
        scan_rows(selection, state, None, selection.limit, |key, value| {
            window.set_row(key.into(), Some(selection.encode_row(key, value)));
            if window.rows.len() % SCAN_PAGE_ROW_COUNT == 0 {
                lease.raise_amount(window.byte_count);
                if payer.is_closing() {
                    return Err(report_closed_owner());
                }
            }
            window.check_limits()
        })?;
        Ok(window)
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    fn check_limits(&self) -> ApiResult<()> {
        check_row_limits(self.rows.len(), self.byte_count)
    }

    fn set_row(&mut self, key: Box<[u8]>, text: Option<Box<[u8]>>) {
        let key_length = key.len();
        self.byte_count += text.as_ref().map_or(0, |text| key_length + text.len());
        let previous = match text {
            Some(text) => self.rows.insert(key, text),
            None => self.rows.remove(&key),
        };
        self.byte_count -= previous.map_or(0, |text| key_length + text.len());
    }

    pub fn apply_delta(&mut self, delta: Delta) -> ApiResult<()> {
        (delta.0.into_iter()).for_each(|(key, text)| self.set_row(key, text));
        self.check_limits()
    }

    /// Returns the last key within the limit, if the window is full. No later write concerns it.
    fn get_boundary(&self, selection: &Selection) -> Option<&[u8]> {
        let last_row = match selection.order {
            ScanOrder::Ascending => self.rows.last_key_value(),
            ScanOrder::Descending => self.rows.first_key_value(),
        };
        (last_row.filter(|_| self.rows.len() == selection.limit)).map(|(key, _)| &**key)
    }

    /// Returns the part of `run`, whose keys have the selection's prefix, that can change the window.
    pub fn narrow_run<'a>(&self, selection: &Selection, run: WriteRun<'a>) -> WriteRun<'a> {
        narrow_run(selection.order, self.get_boundary(selection), run)
    }

    /// Returns the changes that turn these rows into `other`.
    pub fn compute_difference(&self, other: Self) -> Delta {
        let removed_keys = self
            .rows
            .keys()
            .filter(|key| !other.rows.contains_key(*key));
        let mut changes = BTreeMap::from_iter(removed_keys.map(|key| (key.clone(), None)));
        let changed_rows =
            (other.rows.into_iter()).filter(|(key, text)| self.rows.get(key) != Some(text));
        changes.extend(changed_rows.map(|(key, text)| (key, Some(text))));
        Delta(changes)
    }

    /// Returns what one block changes. `runs` has its writes under the selection's prefix, oldest
    /// first. `get_state` returns the state after it, and is called only to refill the window.
    pub fn compute_delta<'a, S: Deref<Target: StateReader + Sized>>(
        &self,
        selection: &Selection,
        runs: impl IntoIterator<Item = WriteRun<'a>>,
        get_state: impl FnOnce() -> ApiResult<S>,
    ) -> ApiResult<Delta> {
        let mut writes = BTreeMap::new();
        for run in runs {
            let (changes, indexes) = self.narrow_run(selection, run);
            writes.extend(indexes.map(|index| changes.get_write(index)));
        }
        let (mut inserted_keys, mut row_count) = (Vec::new(), self.rows.len());
        for (key, value) in &writes {
            match (value.is_some(), self.rows.contains_key(*key)) {
                (true, false) => inserted_keys.push(*key),
                (false, true) => row_count -= 1,
                _ => {}
            }
        }
        row_count += inserted_keys.len();
        if let Some(excess @ 1..) = row_count.checked_sub(selection.limit) {
            let is_kept = |key: &&[u8]| writes.get(key) != Some(&None);
            let kept_keys = self.rows.keys().map(|key| &**key).filter(is_kept);
            match selection.order {
                ScanOrder::Ascending => inserted_keys.extend(kept_keys.rev().take(excess)),
                ScanOrder::Descending => inserted_keys.extend(kept_keys.take(excess)),
            }
            inserted_keys.sort_by(|left, right| selection.order.compare_keys(right, left));
            writes.extend(inserted_keys[..excess].iter().map(|key| (*key, None)));
        }

        let (mut delta, mut byte_count) = (Delta::default(), 0);
        let mut add_write = |key: &[u8], value: Option<&[u8]>| {
            let text = value.map(|value| selection.encode_row(key, value));
            if text.as_ref() != self.rows.get(key) {
                byte_count += text.as_ref().map_or(0, |text| text.len());
                delta.0.insert(key.into(), text);
            }
            check_row_limits(0, byte_count)
        };
        (writes.into_iter()).try_for_each(|(key, value)| add_write(key, value))?;
        if let Some(boundary) = self
            .get_boundary(selection)
            .filter(|_| row_count < selection.limit)
        {
            let missing_count = selection.limit - row_count;
            scan_rows(
                selection,
                &*get_state()?,
                Some(boundary),
                missing_count,
                |key, value| add_write(key, Some(value)),
            )?;
        }
        Ok(delta)
    }

    /// Returns the fields `rows` and `removed` of a snapshot.
    pub fn encode_rows(&self) -> Vec<u8> {
        let mut text = Vec::with_capacity(self.byte_count + 32);
        write_rows(&mut text, self.rows.values());
        text.push(b']');
        text
    }
}

impl Delta {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the fields `rows` and `removed` of a block's changes.
    pub fn encode_rows(&self, selection: &Selection) -> Vec<u8> {
        let mut text = Vec::with_capacity(512);
        write_rows(&mut text, self.0.values().flatten());
        let removed_keys = (self.0.iter()).filter_map(|(key, text)| text.is_none().then_some(key));
        for (index, key) in removed_keys.enumerate() {
            text.extend((index > 0).then_some(b','));
            selection.write_id(key, &mut text);
        }
        text.push(b']');
        text
    }
}

pub fn report_closed_owner() -> ApiError {
    ApiError::rate_limited("the connection that pays for these rows has closed")
}

/// Leaves the array `removed` open.
fn write_rows(text: &mut Vec<u8>, rows: impl Iterator<Item = impl AsRef<[u8]>>) {
    text.extend_from_slice(br#""rows":["#);
    for (index, row) in rows.enumerate() {
        text.extend((index > 0).then_some(b','));
        text.extend_from_slice(row.as_ref());
    }
    text.extend_from_slice(br#"],"removed":["#);
}

/// Visits the selection's first `row_count` rows after `cursor`.
fn scan_rows(
    selection: &Selection,
    state: &impl StateReader,
    cursor: Option<&[u8]>,
    mut row_count: usize,
    mut visit: impl FnMut(&[u8], &[u8]) -> ApiResult<()>,
) -> ApiResult<()> {
    let mut cursor = cursor.map(Bytes::copy_from_slice);
    while row_count > 0 {
        let limit = row_count.min(SCAN_PAGE_ROW_COUNT);
        let mut page =
            state.scan_in_order(selection.order, &selection.prefix, cursor.as_deref(), limit)?;
        page.iter().try_for_each(|(key, value)| visit(key, value))?;
        if page.len() < limit {
            break;
        }
        (cursor, row_count) = (page.pop().map(|(key, _)| key), row_count - limit);
    }
    Ok(())
}

/// Returns the writes of `changes` whose keys start with `prefix`.
pub fn find_run<'a>(changes: &'a ChangeSet, prefix: &[u8]) -> WriteRun<'a> {
    let [_, rest] = changes.split_indexes(changes.get_indexes(), |key| key < prefix);
    let [indexes, _] = changes.split_indexes(rest, |key| key.starts_with(prefix));
    (changes, indexes)
}

/// Returns the part of a run that is not after `boundary` in `order`.
pub fn narrow_run<'a>(
    order: ScanOrder,
    boundary: Option<&[u8]>,
    (changes, indexes): WriteRun<'a>,
) -> WriteRun<'a> {
    let Some(boundary) = boundary else {
        return (changes, indexes);
    };
    let is_ascending = order == ScanOrder::Ascending;
    let [low, high] = changes.split_indexes(indexes, |key| match key.cmp(boundary) {
        Ordering::Equal => is_ascending,
        ordering => ordering.is_lt(),
    });
    (changes, if is_ascending { low } else { high })
}
