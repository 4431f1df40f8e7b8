//! The parts of a snapshot that hold its seeds and the ids of one transaction lifetime.
//!
//! Those ids take a pass over every transaction, so each part is encoded at its first request. A
//! download from several peers then divides that work, and overlaps it with the transfer.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use meterchain_types::{
    Hash, LocalFault, SEED_HISTORY_LENGTH, SignedHeader, TransactionId, encode,
};
use parking_lot::Mutex;

use super::HistoryManifest;
use super::export::PART_BYTES;
use super::manifest::precedes_lifetime;
use crate::HistoryStore;

/// The blocks of the hour for which a node holds a snapshot at most.
const MAX_DOWNLOAD_BLOCK_COUNT: u64 = 7_200;

pub(super) struct HistoryParts {
    history: HistoryStore,
    seed_part: Bytes,
    id_parts: Vec<IdPart>,
    /// The ids of the blocks that the node knows only from the snapshot that it installed.
    imported_ids: BTreeMap<u64, Vec<TransactionId>>,
}

struct IdPart {
    heights: Range<u64>,
    bytes: Mutex<Option<Bytes>>,
}

/// A header and the number of its transactions.
type Ancestor = (SignedHeader, usize);

impl HistoryParts {
    /// Describes the history before `header`, unless `history` lacks a part of it.
    pub fn new(
        history: &HistoryStore,
        header: &SignedHeader,
    ) -> Result<Option<(HistoryManifest, Self)>, LocalFault> {
        let mut imported_ids = BTreeMap::new();
        let Some(ancestors) = read_ancestors(history, header, &mut imported_ids)? else {
            return Ok(None);
        };
        let first_seed_height = (header.height + 1).saturating_sub(SEED_HISTORY_LENGTH);
        let seeds_anchor = match first_seed_height.checked_sub(1) {
            Some(height) => history.read_seeds_hash(height)?,
            None => Some(Hash::ZERO),
        };
        let Some(seeds_anchor) = seeds_anchor else {
            return Ok(None);
        };
        let seeds = history.read_seeds(first_seed_height..=header.height)?;
        let parts = Self {
            history: history.clone(),
            seed_part: encode(&(seeds_anchor, seeds)).into(),
            id_parts: divide_ids(&ancestors[1..]),
            imported_ids,
        };
        if history.may_prune_soon(ancestors[0].0.height, MAX_DOWNLOAD_BLOCK_COUNT) {
            (parts.id_parts.iter()).try_for_each(|part| parts.read_id_part(part).map(drop))?;
        }
        let mut boundaries = history.read_epoch_boundaries()?;
        boundaries.retain(|(boundary, _)| boundary.height < header.height);
        let count_blocks = |part: &IdPart| (part.heights.end - part.heights.start) as u16;
        let manifest = HistoryManifest {
            boundaries,
            ancestors: ancestors.into_iter().map(|(header, _)| header).collect(),
            block_counts: parts.id_parts.iter().map(count_blocks).collect(),
        };
        Ok(Some((manifest, parts)))
    }

    /// Returns the part at `index`, counted from the one with the seeds.
    pub fn read_part(&self, index: usize) -> Result<Bytes, LocalFault> {
        match index.checked_sub(1) {
            None => Ok(self.seed_part.clone()),
            Some(index) => self.read_id_part(&self.id_parts[index]),
        }
    }

    fn read_id_part(&self, part: &IdPart) -> Result<Bytes, LocalFault> {
        let mut bytes = part.bytes.lock();
        if let Some(bytes) = &*bytes {
            return Ok(bytes.clone());
        }
        let read_ids = |height| match self.imported_ids.get(&height) {
            Some(ids) => Ok(ids.clone()),
            None => (self.history.read_transaction_ids(height)?)
                .ok_or_else(|| LocalFault::Storage(format!("block {height} has been pruned"))),
        };
        let id_lists: Vec<_> = (part.heights.clone().map(read_ids)).collect::<Result<_, _>>()?;
        Ok(bytes.insert(encode(&id_lists).into()).clone())
    }
}

/// Every release must divide them alike, because a download mixes the parts of several peers.
fn divide_ids(ancestors: &[Ancestor]) -> Vec<IdPart> {
    let mut id_bytes = 0;
    let groups = ancestors.split_inclusive(|(_, id_count)| {
        id_bytes += id_count * size_of::<TransactionId>();
        let is_full = id_bytes >= PART_BYTES / 2;
        id_bytes = if is_full { 0 } else { id_bytes };
        is_full
    });
    let create_part = |group: &[Ancestor]| IdPart {
        heights: group[0].0.height..group[0].0.height + group.len() as u64,
        bytes: Mutex::default(),
    };
    groups.map(create_part).collect()
}

/// Returns the ancestors of `header` back to one that precedes its lifetime, oldest first.
fn read_ancestors(
    history: &HistoryStore,
    header: &SignedHeader,
    imported_ids: &mut BTreeMap<u64, Vec<TransactionId>>,
) -> Result<Option<Vec<Ancestor>>, LocalFault> {
    let (mut ancestors, mut imported) = (Vec::<Ancestor>::new(), Vec::new());
    for height in (0..header.height).rev() {
        let stored = (history.read_header(height)?).zip(history.count_transactions(height)?);
        if stored.is_none() && imported.is_empty() {
            imported = history.read_snapshot_ancestors()?;
        }
        imported.retain(|(ancestor, _)| ancestor.height <= height);
        let child = ancestors.last().map_or(header, |(child, _)| child);
        let ancestor = stored.or_else(|| {
            let (ancestor, ids) = imported.pop()?;
            let id_count = ids.len();
            imported_ids.insert(height, ids);
            Some((ancestor, id_count))
        });
        let Some(ancestor) = ancestor.filter(|(parent, _)| parent.id() == child.parent_id) else {
            break;
        };
        let is_oldest = precedes_lifetime(&ancestor.0, header);
        ancestors.push(ancestor);
        if is_oldest {
            ancestors.reverse();
            return Ok(Some(ancestors));
        }
    }
    Ok(None)
}
