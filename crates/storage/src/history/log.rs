//! One segment of the block log: appending to it, and scanning it after a restart.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::{
    Block, Certificate, FinalBlock, Hash, SignedHeader, encode, get_encoded_length,
};

use super::block_index::BlockIndex;
use super::error::{HistoryError, Result};
use super::record::{RecordFile, RecordKind, RecordLocation};
use crate::file_system::FileSystem;

/// How many candidates keep their transaction index in memory. A stall adds one in each view.
const INDEXED_CANDIDATE_COUNT: usize = 16;

pub(super) fn get_log_name(segment_number: u64) -> String {
    format!("{segment_number:010}.log")
}

/// The first record of a segment. It lies within one sector and is overwritten in place.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct LogHeader {
    /// The height of the first block that becomes final in this segment.
    pub first_height: u64,
    /// The id of that block's parent.
    parent_id: Hash,
    /// A length that was synced before this value was written. A bad record below it is
    /// corruption; a bad record at or above it is a torn write.
    synced_length: u64,
    /// Whether the log continues in the next segment.
    pub is_sealed: bool,
}

/// A block that is stored but not final.
struct PendingBlock {
    kind: RecordKind,
    height: u64,
    location: RecordLocation,
    /// `None` for an old candidate, whose index is rebuilt if it becomes final.
    index: Option<BlockIndex>,
    boundary_header: Option<SignedHeader>,
}

/// A block that a finalization record made final.
pub(super) struct FinalizedBlock {
    pub index: BlockIndex,
    pub boundary: Option<Box<(SignedHeader, Certificate)>>,
}

/// A segment that is open for appending.
pub(super) struct SegmentLog {
    pub number: u64,
    pub header: LogHeader,
    pub length: u64,
    pub next_height: u64,
    final_id: Hash,
    file: RecordFile,
    pending_blocks: BTreeMap<Hash, PendingBlock>,
    /// The ids of the latest candidates, oldest first.
    indexed_candidates: VecDeque<Hash>,
}

impl SegmentLog {
    /// Durably creates an empty segment.
    pub fn create(
        file_system: &dyn FileSystem,
        number: u64,
        first_height: u64,
        parent_id: Hash,
    ) -> Result<Self> {
        let header = LogHeader {
            first_height,
            parent_id,
            synced_length: 0,
            is_sealed: false,
        };
        RecordFile::create_atomically(file_system, &get_log_name(number), |file| {
            file.write_file_header(&header)
        })?;
        Ok(Self::scan(file_system, number)?.0)
    }

    /// Reads a segment up to its first torn record, without modifying it.
    pub fn scan(file_system: &dyn FileSystem, number: u64) -> Result<(Self, Vec<FinalizedBlock>)> {
        let file = RecordFile::open(file_system, &get_log_name(number))?;
        let (header, length): (LogHeader, _) = file.read_file_header()?;
        let mut log = Self {
            number,
            length,
            next_height: header.first_height,
            final_id: header.parent_id,
            header,
            file,
            pending_blocks: BTreeMap::new(),
            indexed_candidates: VecDeque::new(),
        };
        let mut blocks = Vec::new();
        loop {
            let record = log
                .file
                .read_record_header(log.length)
                .and_then(|(kind, location)| {
                    Ok((kind, location, log.file.read_payload(location)?))
                });
            let (kind, location, payload) = match record {
                Err(error) if error.is_corruption() && log.length >= log.header.synced_length => {
                    return Ok((log, blocks));
                }
                record => record?,
            };
            log.length = location.get_end();
            if kind == RecordKind::Finalization {
                let finalization = log.file.decode_value(location.offset, &payload)?;
                blocks.extend(log.apply_finalization(finalization, location)?);
            } else {
                let block = log.file.decode_value(location.offset, &payload)?;
                log.track_block(kind, &block, location, BlockIndex::encode_block(&block).1);
            }
        }
    }

    /// Drops the torn tail, and makes the rest durable. After a failed sync, Linux keeps the pages
    /// readable but no longer writes them, so those that no sync has confirmed are written again.
    pub fn truncate_tail(&mut self) -> Result<()> {
        let dropped_bytes = self.file.get_length()? - self.length;
        if dropped_bytes > 0 {
            tracing::warn!(
                segment = self.number,
                dropped_bytes,
                "dropping an unacknowledged tail of the block log"
            );
            self.file.truncate(self.length)?;
        }
        self.pending_blocks
            .retain(|_, block| block.kind == RecordKind::Candidate);
        (self.file).rewrite_range(self.header.synced_length..self.length)?;
        self.file.write_file_header(&self.header)?;
        self.sync()
    }

    /// Durably stores `block`, unless it is stored already or its height is final.
    pub fn append_candidate(&mut self, block: &Block) -> Result<()> {
        if block.header.height < self.next_height || self.pending_blocks.contains_key(&block.id()) {
            return Ok(());
        }
        self.append_block(RecordKind::Candidate, block)?;
        self.sync()
    }

    /// Returns the stored blocks above the final height, lowest first.
    pub fn read_candidates(&self) -> Result<Vec<Block>> {
        let mut blocks = Vec::<Block>::new();
        for pending in self.pending_blocks.values() {
            blocks.push(self.read_block(pending.location)?);
        }
        blocks.sort_by_key(|block| (block.header.height, block.header.view));
        Ok(blocks)
    }

    pub fn list_candidate_ids(&self) -> BTreeSet<Hash> {
        self.pending_blocks.keys().copied().collect()
    }

    pub fn read_candidate(&self, block_id: &Hash) -> Result<Option<Block>> {
        let pending = self.pending_blocks.get(block_id);
        pending
            .map(|pending| self.read_block(pending.location))
            .transpose()
    }

    fn read_block(&self, location: RecordLocation) -> Result<Block> {
        self.file.read_value(location, 0..location.payload_length)
    }

    /// Checks that `blocks` extend the final chain and that a certificate covers them.
    pub fn check_final(&self, blocks: &[FinalBlock]) -> Result<()> {
        let mut parent_id = self.final_id;
        for (height, FinalBlock { block, .. }) in (self.next_height..).zip(blocks) {
            if block.header.height != height {
                return Err(HistoryError::UnexpectedHeight {
                    actual: block.header.height,
                    expected: height,
                });
            }
            if height > 0 && block.header.parent_id != parent_id {
                return Err(HistoryError::UnexpectedParent {
                    height,
                    actual: block.header.parent_id,
                    expected: parent_id,
                });
            }
            parent_id = block.id();
        }
        blocks.last().map_or(Ok(()), check_certificate)
    }

    /// Makes `blocks` final atomically, with one sync. They must pass [`Self::check_final`].
    pub fn append_final(&mut self, blocks: &[FinalBlock]) -> Result<Vec<FinalizedBlock>> {
        let mut finalization = Vec::with_capacity(blocks.len());
        for FinalBlock { block, certificate } in blocks {
            if !self.pending_blocks.contains_key(&block.id()) {
                self.append_block(RecordKind::Block, block)?;
            }
            finalization.push((block.id(), certificate.clone()));
        }
        let location = self.append_record(RecordKind::Finalization, &encode(&finalization))?;
        self.sync()?;
        self.apply_finalization(finalization, location)
    }

    /// Continues in a new segment. Candidates are copied, so each segment is self-contained.
    pub fn rotate_segment(&mut self, file_system: &dyn FileSystem) -> Result<()> {
        let mut next = Self::create(
            file_system,
            self.number + 1,
            self.next_height,
            self.final_id,
        )?;
        for (id, mut pending) in std::mem::take(&mut self.pending_blocks) {
            let payload = self.file.read_payload(pending.location)?;
            pending.location = next.append_record(pending.kind, &payload)?;
            next.pending_blocks.insert(id, pending);
        }
        if !next.pending_blocks.is_empty() {
            next.sync()?;
        }
        // The commit point: until this flag is durable, recovery discards the new segment.
        self.header.is_sealed = true;
        self.file.write_file_header(&self.header)?;
        self.file.sync()?;
        *self = next;
        Ok(())
    }

    fn sync(&mut self) -> Result<()> {
        self.file.sync()?;
        self.header.synced_length = self.length;
        self.file.write_file_header(&self.header).map(drop)
    }

    fn append_record(&mut self, kind: RecordKind, payload: &[u8]) -> Result<RecordLocation> {
        let location = self.file.write_record(self.length, kind, payload)?;
        self.length = location.get_end();
        Ok(location)
    }

    fn append_block(&mut self, kind: RecordKind, block: &Block) -> Result<()> {
        let (payload, index) = BlockIndex::encode_block(block);
        let location = self.append_record(kind, &payload)?;
        self.track_block(kind, block, location, index);
        Ok(())
    }

    fn track_block(
        &mut self,
        kind: RecordKind,
        block: &Block,
        location: RecordLocation,
        index: BlockIndex,
    ) {
        let pending = PendingBlock {
            kind,
            height: block.header.height,
            location,
            index: Some(index),
            boundary_header: block
                .header
                .next_epoch
                .is_some()
                .then(|| SignedHeader::clone(&block.header)),
        };
        self.pending_blocks.insert(block.id(), pending);
        if kind == RecordKind::Candidate {
            self.indexed_candidates.push_back(block.id());
        }
        if self.indexed_candidates.len() > INDEXED_CANDIDATE_COUNT
            && let Some(oldest_id) = self.indexed_candidates.pop_front()
            && let Some(oldest) = self.pending_blocks.get_mut(&oldest_id)
        {
            oldest.index = None;
        }
    }

    fn apply_finalization(
        &mut self,
        finalization: Vec<(Hash, Option<Certificate>)>,
        location: RecordLocation,
    ) -> Result<Vec<FinalizedBlock>> {
        let mut blocks = Vec::with_capacity(finalization.len());
        let mut offset = size_of::<u32>() as u32;
        for (id, certificate) in finalization {
            let pending = self
                .pending_blocks
                .remove(&id)
                .filter(|block| block.height == self.next_height);
            let Some(pending) = pending else {
                let reason = format!(
                    "no block record has id {id} and height {}",
                    self.next_height
                );
                return Err(self.file.report_corruption(location.offset, reason));
            };
            let mut index = match pending.index {
                Some(index) => index,
                None => BlockIndex::encode_block(&self.read_block(pending.location)?).1,
            };
            index.row.block = pending.location;
            index.row.finalization = location;
            index.row.certificate_start = offset + size_of::<Hash>() as u32;
            offset = index.row.certificate_start + get_encoded_length(&certificate) as u32;
            index.row.certificate_end = offset;
            blocks.push(FinalizedBlock {
                index,
                boundary: pending.boundary_header.zip(certificate).map(Box::new),
            });
            self.next_height += 1;
            self.final_id = id;
        }
        self.pending_blocks
            .retain(|_, block| block.height >= self.next_height);
        Ok(blocks)
    }
}

/// Checks that the block is genesis or that its certificate names it. Signatures are not verified.
pub(super) fn check_certificate(FinalBlock { block, certificate }: &FinalBlock) -> Result<()> {
    let height = block.header.height;
    if height > 0
        && certificate
            .as_ref()
            .is_none_or(|certificate| certificate.block_id != block.id())
    {
        return Err(HistoryError::MissingCertificate { height });
    }
    Ok(())
}
