//! Lists keys in key order, by merging the stored key index with the changes since.

use std::ops::Bound::{self, Excluded, Included, Unbounded};

use bytes::Bytes;
use meterchain_types::LocalFault;

use crate::empty_ranges::get_successor;
use crate::overlay::Overlay;

const MAX_BATCH_KEYS: usize = 4096;

pub(crate) fn scan_keys(
    overlay: &Overlay,
    prefix: &[u8],
    after: Option<&[u8]>,
    limit: usize,
) -> Result<Vec<Bytes>, LocalFault> {
    let start = match after {
        Some(after) if after.starts_with(prefix) => Excluded(after),
        Some(after) if after > prefix => return Ok(Vec::new()),
        _ => Included(prefix),
    };
    let end = get_prefix_end(prefix);
    // Contracts scan one key at a time.
    if let (1, Excluded(end)) = (limit, &end) {
        let start = match start {
            Excluded(after) => get_successor(after),
            _ => Bytes::copy_from_slice(prefix),
        };
        let key = overlay.empty_ranges.find_first_key(
            start,
            &Bytes::copy_from_slice(end),
            |start, end| find_first_key(overlay, start, end),
        )?;
        return Ok(Vec::from_iter(key));
    }
    let end = end.as_ref().map(Vec::as_slice);
    let mut changes = overlay
        .key_changes
        .range::<[u8], _>((start, end))
        .peekable();
    let mut keys = Vec::new();

    let mut cursor = start.map(Bytes::copy_from_slice);
    let mut batch_size = limit.min(MAX_BATCH_KEYS);
    while let Some(base) = &overlay.base
        && keys.len() < limit
    {
        let batch = base
            .reader
            .scan_keys((cursor.as_ref().map(|key| &key[..]), end), batch_size)?;
        for stored_key in &batch {
            let mut is_overridden = false;
            while keys.len() < limit
                && let Some((key, change)) = changes.next_if(|(key, _)| *key <= stored_key)
            {
                is_overridden = key == stored_key;
                keys.extend(change.is_present.then(|| key.clone()));
            }
            if keys.len() < limit && !is_overridden {
                keys.push(stored_key.clone());
            }
        }
        match batch.last() {
            Some(last) if batch.len() == batch_size => cursor = Excluded(last.clone()),
            _ => break,
        }
        batch_size = batch_size.saturating_mul(4).min(MAX_BATCH_KEYS);
    }

    let inserted_keys = changes
        .filter(|(_, change)| change.is_present)
        .map(|(key, _)| key.clone());
    keys.extend(inserted_keys.take(limit.saturating_sub(keys.len())));
    Ok(keys)
}

/// Returns the first key in `start..end`, without visiting any removed key above it.
fn find_first_key(
    overlay: &Overlay,
    start: &[u8],
    end: &[u8],
) -> Result<Option<Bytes>, LocalFault> {
    let find_stored_key = |range| match &overlay.base {
        Some(base) => Ok(base.reader.scan_keys(range, 1)?.pop()),
        None => Ok(None),
    };
    let mut cursor = Included(start);
    for (key, change) in overlay
        .key_changes
        .range::<[u8], _>((cursor, Excluded(end)))
    {
        if key != start
            && let Some(stored_key) = find_stored_key((cursor, Excluded(&key[..])))?
        {
            return Ok(Some(stored_key));
        }
        if change.is_present {
            return Ok(Some(key.clone()));
        }
        cursor = Excluded(key);
    }
    find_stored_key((cursor, Excluded(end)))
}

/// Returns the upper bound of the keys that start with `prefix`.
fn get_prefix_end(prefix: &[u8]) -> Bound<Vec<u8>> {
    let mut end = prefix.to_vec();
    while let Some(byte) = end.pop() {
        if let Some(incremented) = byte.checked_add(1) {
            end.push(incremented);
            return Excluded(end);
        }
    }
    Unbounded
}
