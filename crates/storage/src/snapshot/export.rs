//! Takes a snapshot of a final state.

use std::sync::Arc;

use bytes::Bytes;
use meterchain_state::State;
use meterchain_types::{Block, FinalBlock, Hash, LocalFault, SignedHeader, TransactionId, encode};

use super::{Manifest, history_parts::HistoryParts, manifest::encode_state_part};
use crate::{
    HistoryStore,
    file_system::File,
    frame_file::{FrameFormat, FrameWriter},
    history::list_digests,
};

/// The size that a part exceeds only for a single large value or block.
pub(super) const PART_BYTES: usize = 4 << 20;
/// The calls of one transaction take up to 84 KB.
const DIGESTS_PER_PART: usize = 32;

/// A snapshot whose parts are encoded on demand. Each part of the state and of the history is the same on
/// every node. A part with calls omits those that the node lacks.
///
/// While it exists, its store cannot release the disk space of later writes.
pub struct SnapshotExport {
    manifest: Manifest,
    state: State,
    history_parts: Option<HistoryParts>,
    /// The transactions whose owed calls `state` holds as a digest, and the source of those calls.
    digests: Option<(Vec<TransactionId>, HistoryStore)>,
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
            call_part_count: 0,
        };
        Ok(Self {
            manifest,
            state,
            history_parts: None,
            digests: None,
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

    /// Adds the lineage, and the recent history with the calls of the state's digests unless the block has no
    /// certificate or `history` lacks a block of the preceding transaction lifetime.
    pub fn add_history(mut self, history: &HistoryStore) -> Result<Self, LocalFault> {
        self.manifest.signed_lineage = history.get_signed_lineage().as_deref().cloned();
        if self.manifest.block.certificate.is_some()
            && let Some((manifest, parts)) = HistoryParts::new(history, self.manifest.header())?
        {
            (self.manifest.history, self.history_parts) = (Some(manifest), Some(parts));
            let ids = Vec::from_iter(list_digests(&self.state)?.into_keys());
            self.manifest.call_part_count = ids.len().div_ceil(DIGESTS_PER_PART) as u32;
            self.digests = Some((ids, history.without_archive()));
        }
        Ok(self)
    }

    /// Returns the manifest.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Encodes the part at `index`, which must be below [`Manifest::count_parts`].
    pub fn read_part(&self, index: usize) -> Result<Bytes, LocalFault> {
        if let Some((ids, history)) = &self.digests
            && let Some(index) = index.checked_sub(self.manifest.get_first_call_part())
        {
            let mut calls = Vec::new();
            for id in ids
                .iter()
                .skip(index * DIGESTS_PER_PART)
                .take(DIGESTS_PER_PART)
            {
                calls.extend(history.read_digest_calls(*id)?);
            }
            return Ok(encode(&calls).into());
        }
        let Some(subtree) = self.manifest.subtrees.get(index) else {
            let parts = (self.history_parts.as_ref()).expect("only a history adds parts");
            return parts.read_part(index - self.manifest.subtrees.len());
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
