//! The writes of one `apply` call, and the list of them that leads to a state.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use meterchain_types::LocalFault;
use parking_lot::Mutex;

use crate::Record;

/// Writes in key order. Each is a byte, 1 for a value or 0 for a removal, followed by a record.
pub struct ChangeSet {
    encoded: Vec<u8>,
    /// The start of each change. Only searches by key need it.
    offsets: OnceLock<Vec<usize>>,
}

/// One write. The value of a removal is empty.
#[derive(Clone, Copy)]
pub(crate) struct Change<'a> {
    pub record: Record<'a>,
    pub is_present: bool,
}

impl<'a> Change<'a> {
    fn read(input: &mut &'a [u8]) -> Option<Self> {
        let is_present = *input.split_off_first()? != 0;
        let record = Record::read(input)?;
        Some(Self { record, is_present })
    }
}

impl ChangeSet {
    /// Sorts and encodes `writes`, whose keys must be distinct.
    pub fn from_writes<'a>(
        writes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Result<Self, LocalFault> {
        let mut writes = Vec::from_iter(writes);
        writes.sort_unstable_by_key(|(key, _)| *key);
        let lengths = (writes.iter())
            .map(|(key, value)| Record::compute_length(key, value.unwrap_or_default()));
        let mut encoded = Vec::with_capacity(lengths.fold(writes.len(), usize::saturating_add));
        for (key, value) in writes {
            encoded.push(value.is_some().into());
            Record::write(key, value.unwrap_or_default(), &mut encoded)?;
        }
        Ok(Self::from_bytes(encoded))
    }

    /// The inverse of [`Self::as_bytes`].
    pub fn from_bytes(encoded: Vec<u8>) -> Self {
        Self {
            encoded,
            offsets: OnceLock::new(),
        }
    }

    /// Returns the encoded changes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.encoded
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        let mut input = &self.encoded[..];
        std::iter::from_fn(move || Change::read(&mut input))
    }

    /// Returns the indexes of all changes.
    pub fn get_indexes(&self) -> Range<usize> {
        0..self.get_offsets().len()
    }

    /// Returns the key and the new value of the change at `index`. A removal has no value.
    pub fn get_write(&self, index: usize) -> (&[u8], Option<&[u8]>) {
        let Change { record, is_present } = self.read_change(self.get_offsets()[index]);
        (record.key, is_present.then_some(record.value))
    }

    /// Splits `indexes` at the first key for which `is_before` is false.
    pub fn split_indexes(
        &self,
        indexes: Range<usize>,
        is_before: impl Fn(&[u8]) -> bool,
    ) -> [Range<usize>; 2] {
        let count = self.get_offsets()[indexes.clone()]
            .partition_point(|offset| is_before(self.read_change(*offset).record.key));
        let index = indexes.start.saturating_add(count);
        [indexes.start..index, index..indexes.end]
    }

    /// Splits the changes at the first key for which `is_before` is false.
    pub(crate) fn partition(
        &self,
        is_before: impl Fn(&[u8]) -> bool,
    ) -> [impl DoubleEndedIterator<Item = Change<'_>>; 2] {
        let read_change = |offset: &usize| self.read_change(*offset);
        (self.split_indexes(self.get_indexes(), is_before))
            .map(|indexes| self.get_offsets()[indexes].iter().map(read_change))
    }

    fn get_offsets(&self) -> &[usize] {
        self.offsets.get_or_init(|| {
            let mut input = &self.encoded[..];
            let read_offset = || {
                let offset = self.encoded.len().saturating_sub(input.len());
                Change::read(&mut input).map(|_| offset)
            };
            std::iter::from_fn(read_offset).collect()
        })
    }

    fn read_change(&self, offset: usize) -> Change<'_> {
        Change::read(&mut &self.encoded[offset..]).expect("an offset starts a change")
    }
}

/// A change set, and the one that was applied before it.
pub(crate) struct ChangeLink {
    changes: Arc<ChangeSet>,
    previous: Mutex<Option<Arc<ChangeLink>>>,
}

impl ChangeLink {
    pub fn new(changes: ChangeSet, previous: Option<Arc<Self>>) -> Arc<Self> {
        Arc::new(Self {
            changes: Arc::new(changes),
            previous: Mutex::new(previous),
        })
    }

    /// Returns the change sets after `start` up to `end`, oldest first, and unlinks `end` from
    /// them. Returns `None` if `start` does not precede `end`.
    pub fn take_range(
        start: Option<&Arc<Self>>,
        end: Option<&Arc<Self>>,
    ) -> Option<Vec<Arc<ChangeSet>>> {
        let (mut link, mut change_sets) = (end.cloned(), Vec::new());
        while link.as_ref().map(Arc::as_ptr) != start.map(Arc::as_ptr) {
            let current = link?;
            change_sets.push(current.changes.clone());
            link = current.previous.lock().take();
        }
        change_sets.reverse();
        Some(change_sets)
    }
}

impl Drop for ChangeLink {
    /// Unlinks iteratively, because a list can be long.
    fn drop(&mut self) {
        let mut previous = self.previous.get_mut().take();
        while let Some(mut link) = previous.and_then(Arc::into_inner) {
            previous = link.previous.get_mut().take();
        }
    }
}
