//! Checks the content of a pack against the id of its last block. Checksums alone do not reveal a
//! change by someone who can write to the archive.

use std::sync::Arc;

use meterchain_types::{
    Block, BlockEntry, Certificate, FinalBlock, SignedHeader, get_encoded_length,
};
use parking_lot::Mutex;

use super::Pack;
use super::chunk::Predictor;
use crate::history::error::Result;

/// Of the open packs, only the one that was read last keeps a decoded block above this encoded size.
const LARGE_BLOCK_BYTES: u32 = 2 << 20;

/// What a pack has verified. It stays in memory, because the file can change afterwards.
pub(super) struct VerifiedContent {
    pub headers: Vec<(SignedHeader, Option<Certificate>)>,
    last_block: Mutex<Option<Arc<VerifiedBlock>>>,
}

struct VerifiedBlock {
    block: Block,
    /// The start of each entry within the encoded block.
    offsets: Vec<u32>,
}

impl Pack {
    /// Checks that parent ids link all headers, and makes each later read check the entries that it
    /// returns against their header.
    pub fn enable_verification(mut self) -> Result<Self> {
        self.verified = Some(VerifiedContent {
            headers: self.read_linked_headers()?,
            last_block: Mutex::default(),
        });
        Ok(self)
    }

    pub fn is_verifying(&self) -> bool {
        self.verified.is_some()
    }

    /// Reads every record, and checks every block against the id of the last one.
    pub fn verify_blocks(&self) -> Result<()> {
        let pack = Self::open(self.file.clone())?.enable_verification()?;
        pack.verify_checksums()?;
        (pack.header.heights.clone()).try_for_each(|height| pack.read_block(height).map(drop))
    }

    /// Returns how many entries are verified before one of the block at `height` is returned.
    pub fn count_unverified_entries(&self, height: u64) -> Result<usize> {
        match self.verified.is_some() && self.get_cached_block(height).is_none() {
            true => Ok(self.locate_block(height)?.ordinals.len()),
            false => Ok(0),
        }
    }

    /// With verification enabled, fails unless the entries of `block` match its header.
    pub(super) fn verify_body(&self, block: &FinalBlock) -> Result<()> {
        if self.is_verifying() && !block.block.has_matching_body() {
            let height = block.block.header.height;
            let reason = format!("the entries of block {height} do not match its header");
            return Err(self.report_corruption(reason));
        }
        Ok(())
    }

    /// Returns the offset and the entry `ordinal` of the verified block at `height`. A changed stored
    /// offset would make a paged search skip the entry.
    pub(super) fn read_verified_entry(
        &self,
        height: u64,
        ordinal: u32,
    ) -> Result<(u32, BlockEntry)> {
        let cached = self.get_cached_block(height);
        let verified = cached.map_or_else(|| self.load_verified_block(height), Ok)?;
        let index = ordinal.wrapping_sub(self.locate_block(height)?.ordinals.start) as usize;
        match verified.block.entries.get(index) {
            Some(entry) => Ok((verified.offsets[index], entry.clone())),
            None => Err(self.report_corruption(format!("block {height} lacks entry {ordinal}"))),
        }
    }

    fn load_verified_block(&self, height: u64) -> Result<Arc<VerifiedBlock>> {
        let block = self.read_block(height)?.block;
        let mut offsets = vec![(get_encoded_length(&block.header) + size_of::<u32>()) as u32];
        for (index, entry) in block.entries.iter().enumerate() {
            offsets.push(offsets[index] + get_encoded_length(entry) as u32);
        }
        let block = Arc::new(VerifiedBlock { block, offsets });
        if let Some(verified) = &self.verified {
            *verified.last_block.lock() = Some(block.clone());
        }
        Ok(block)
    }

    /// Frees the last verified block if it is large.
    pub fn release_large_block(&self) {
        if let Some(verified) = &self.verified {
            let is_large =
                |block: &mut Arc<VerifiedBlock>| block.offsets.last() > Some(&LARGE_BLOCK_BYTES);
            let _block = verified.last_block.lock().take_if(is_large);
        }
    }

    fn get_cached_block(&self, height: u64) -> Option<Arc<VerifiedBlock>> {
        let block = self.verified.as_ref()?.last_block.lock().clone();
        block.filter(|block| block.block.header.height == height)
    }

    fn read_linked_headers(&self) -> Result<Vec<(SignedHeader, Option<Certificate>)>> {
        let (heights, location) = (&self.header.heights, self.header.headers);
        let payload = self.file.read_payload(location)?;
        let mut headers: Vec<(SignedHeader, Option<Certificate>)> = Vec::new();
        for height in heights.clone() {
            let block = self.locate_block(height)?;
            let bytes = payload.get(block.header.start as usize..block.header.end as usize);
            let (header, certificate): (SignedHeader, Option<Certificate>) =
                (self.file).decode_value(location.offset, bytes.unwrap_or_default())?;
            let (slot, seed) = (header.slot, header.seed());
            if header.height != height
                || block.predictor != (Predictor { slot, seed })
                || (height == heights.start && slot != self.header.first_slot)
                || (height + 1 == heights.end && slot != self.header.last_slot)
                || (headers.last()).is_some_and(|(parent, _)| parent.id() != header.parent_id)
                || (certificate.as_ref()).is_some_and(|other| other.block_id != header.id())
            {
                let reason =
                    format!("header {height} does not match its parent or the pack's tables");
                return Err(self.file.report_corruption(location.offset, reason));
            }
            headers.push((header, certificate));
        }
        Ok(headers)
    }
}
