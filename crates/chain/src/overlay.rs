//! Reads through uncommitted writes.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use meterchain_state::{StateReader, WriteSet};
use meterchain_types::LocalFault;

/// The contents of `base` after `writes`.
pub(crate) struct Overlay<'a, R> {
    pub base: &'a R,
    pub writes: &'a WriteSet,
}

impl<R: StateReader> StateReader for Overlay<'_, R> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        match self.writes.get(key) {
            Some(value) => Ok(value.clone()),
            None => self.base.get(key),
        }
    }

    fn scan(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        scan_through_writes(self.base, prefix, after, limit, |start| {
            self.writes.range::<[u8], _>((start, Bound::Unbounded))
        })
    }
}

/// [`StateReader::scan`] for `base` after the writes that `list_writes` yields in key order.
pub(crate) fn scan_through_writes<'a, W: Iterator<Item = (&'a Bytes, &'a Option<Bytes>)>>(
    base: &impl StateReader,
    prefix: &[u8],
    after: Option<&[u8]>,
    limit: usize,
    list_writes: impl Fn(Bound<&[u8]>) -> W,
) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
    let mut cursor = after
        .filter(|after| *after >= prefix)
        .map(Bytes::copy_from_slice);
    let mut entries = Vec::new();
    while entries.len() < limit {
        let start = cursor
            .as_deref()
            .map_or(Bound::Included(prefix), Bound::Excluded);
        let written = list_writes(start)
            .take_while(|(key, _)| key.starts_with(prefix))
            .take(limit);
        let stored = base.scan(prefix, cursor.as_deref(), limit)?;
        // The first `limit` keys of the union are complete, because each side supplied that many.
        let page: BTreeMap<_, _> = stored
            .into_iter()
            .map(|(key, value)| (key, Some(value)))
            .chain(written.map(|(key, value)| (key.clone(), value.clone())))
            .collect();
        if page.is_empty() {
            break;
        }
        for (key, value) in page.into_iter().take(limit) {
            entries.extend(value.map(|value| (key.clone(), value)));
            cursor = Some(key);
        }
    }
    entries.truncate(limit);
    Ok(entries)
}
