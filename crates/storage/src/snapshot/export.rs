//! Takes a snapshot of a final state.

use std::sync::Arc;

use bytes::Bytes;
use meterchain_state::State;
use meterchain_types::{
    Block, FinalBlock, Hash, LocalFault, SEED_HISTORY_LENGTH, SignedHeader, TransactionId, encode,
};

use super::{
    HistoryManifest, Manifest,
    manifest::{encode_state_part, precedes_lifetime},
};
use crate::{
    HistoryStore,
    file_system::File,
    frame_file::{FrameFormat, FrameWriter},
};

/// The size that a part exceeds only for a single large value or block.
const PART_BYTES: usize = 4 << 20;

/// A snapshot whose parts are encoded on demand. Each part is the same on every node.
///
/// While it exists, its store cannot release the disk space of later writes.
pub struct SnapshotExport {
    manifest: Manifest,
    state: State,
    history_parts: Vec<Bytes>,
}

impl SnapshotExport {
    /// Takes a snapshot of `state`, the state after `block`, without the recent history.
    pub fn new(chain_id: Hash, block: FinalBlock, state: State) -> Result<Self, LocalFault> {
        let state = state.to_reader();
        let subtrees = state.list_subtrees(PART_BYTES)?;
        let manifest = Manifest {
            chain_id,
            block,
            subtrees,
            history: None,
            signed_lineage: None,
        };
        Ok(Self {
            manifest,
            state,
            history_parts: Vec::new(),
        })
    }

    /// Takes a snapshot that can only be inspected, from the `header` of its block.
    pub fn from_header(
        chain_id: Hash,
        header: Arc<SignedHeader>,
        state: State,
    ) -> Result<Self, LocalFault> {
        let block = Block {
            header,
            entries: Arc::default(),
        };
        Self::new(
            chain_id,
            FinalBlock {
                block,
                certificate: None,
            },
            state,
        )
    }

    /// Adds the lineage, and the recent history unless the block has no certificate or `history` lacks a block of
    /// the preceding transaction lifetime.
    pub fn add_history(mut self, history: &HistoryStore) -> Result<Self, LocalFault> {
        self.manifest.signed_lineage = history.get_signed_lineage().as_deref().cloned();
        if self.manifest.block.certificate.is_some()
            && let Some((manifest, parts)) = read_history(history, self.manifest.header())?
        {
            (self.manifest.history, self.history_parts) = (Some(manifest), parts);
        }
        Ok(self)
    }

    /// Returns the manifest.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Encodes the part at `index`, which must be below [`Manifest::count_parts`].
    pub fn read_part(&self, index: usize) -> Result<Bytes, LocalFault> {
        let Some(subtree) = self.manifest.subtrees.get(index) else {
            return Ok(self.history_parts[index - self.manifest.subtrees.len()].clone());
        };
        let records = self.state.read_records(subtree)?;
        Ok(encode_state_part(self.state.get_commitment(), records))
    }

    /// Encodes the parts, in order.
    pub fn iter_parts(&self) -> impl Iterator<Item = Result<Bytes, LocalFault>> {
        (0..self.manifest.count_parts()).map(|index| self.read_part(index))
    }

    /// Writes the manifest and the parts into the empty `file`, without syncing it.
    pub fn write_file(&self, file: Arc<dyn File>) -> Result<(), LocalFault> {
        let convert_error =
            |error| LocalFault::Storage(format!("cannot write a snapshot: {error}"));
        let mut writer = FrameWriter::new(file, FrameFormat::Snapshot).map_err(convert_error)?;
        writer
            .append_frame(&encode(&self.manifest))
            .map_err(convert_error)?;
        for part in self.iter_parts() {
            writer.append_frame(&part?).map_err(convert_error)?;
        }
        writer.finish().map_err(convert_error)
    }
}

fn read_history(
    history: &HistoryStore,
    header: &SignedHeader,
) -> Result<Option<(HistoryManifest, Vec<Bytes>)>, LocalFault> {
    let Some(ancestors) = read_ancestors(history, header)? else {
        return Ok(None);
    };
    let (ancestors, ancestor_ids): (Vec<_>, Vec<_>) = ancestors.into_iter().unzip();
    let first_seed_height = (header.height + 1).saturating_sub(SEED_HISTORY_LENGTH);
    let seeds_anchor = match first_seed_height.checked_sub(1) {
        Some(height) => history.read_seeds_hash(height)?,
        None => Some(Hash::ZERO),
    };
    let Some(seeds_anchor) = seeds_anchor else {
        return Ok(None);
    };
    let mut parts = vec![
        encode(&(
            seeds_anchor,
            history.read_seeds(first_seed_height..=header.height)?,
        ))
        .into(),
    ];

    let (mut block_counts, mut id_lists, mut id_bytes) = (Vec::new(), Vec::new(), 0);
    for (ancestor, ids) in ancestors.iter().zip(ancestor_ids).skip(1) {
        id_bytes += size_of_val(&ids[..]);
        id_lists.push(ids);
        if id_bytes >= PART_BYTES / 2 || ancestor.id() == header.parent_id {
            block_counts.push(id_lists.len() as u16);
            parts.push(encode(&std::mem::take(&mut id_lists)).into());
            id_bytes = 0;
        }
    }

    let mut boundaries = history.read_epoch_boundaries()?;
    boundaries.retain(|(boundary, _)| boundary.height < header.height);
    Ok(Some((
        HistoryManifest {
            boundaries,
            ancestors,
            block_counts,
        },
        parts,
    )))
}

/// A header and the ids of its transactions.
type Ancestor = (SignedHeader, Vec<TransactionId>);

fn read_ancestors(
    history: &HistoryStore,
    header: &SignedHeader,
) -> Result<Option<Vec<Ancestor>>, LocalFault> {
    let (mut ancestors, mut imported) = (Vec::<Ancestor>::new(), Vec::new());
    for height in (0..header.height).rev() {
        let stored = (history.read_header(height)?).zip(history.read_transaction_ids(height)?);
        if stored.is_none() && imported.is_empty() {
            imported = history.read_snapshot_ancestors()?;
            imported.retain(|(ancestor, _)| ancestor.height <= height);
        }
        let child = ancestors.last().map_or(header, |(child, _)| child);
        let ancestor = stored.or_else(|| imported.pop());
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
