//! Encodes the indexes of a pack, and writes the two records of its tags.

use meterchain_types::encode;

use super::threads::map_in_parallel;
use super::{BUCKET_COUNT, Pack, get_bucket};
use crate::history::error::Result;
use crate::history::record::{RecordFile, RecordKind, SYNC_STEP_BYTES};
use crate::history::tags::{TagBudget, TopicSource};
use crate::history::totals::BlockTotals;

const POSTING_BYTES: usize = 8;
const BUCKET_TABLE_BYTES: usize = 4 * (BUCKET_COUNT as usize + 1);

/// Returns the byte offset of each bucket and of the end, followed by the sorted `postings`: an index
/// key and an ordinal each.
pub(super) fn encode_index(postings: impl Iterator<Item = (u32, u32)> + Clone) -> Vec<u8> {
    let mut offsets = [0; BUCKET_COUNT as usize + 1];
    offsets[0] = BUCKET_TABLE_BYTES as u32;
    for (key, _) in postings.clone() {
        offsets[get_bucket(key) as usize + 1] += POSTING_BYTES as u32;
    }
    for bucket in 0..BUCKET_COUNT as usize {
        offsets[bucket + 1] += offsets[bucket];
    }
    let (mut bytes, mut next_offsets) = (encode(&offsets), offsets);
    bytes.resize(offsets[BUCKET_COUNT as usize] as usize, 0);
    for (key, ordinal) in postings {
        let offset = &mut next_offsets[get_bucket(key) as usize];
        let posting = u64::from(ordinal) << u32::BITS | u64::from(key);
        bytes[*offset as usize..][..POSTING_BYTES].copy_from_slice(&posting.to_le_bytes());
        *offset += POSTING_BYTES as u32;
    }
    let mut unsplit = &mut bytes[BUCKET_TABLE_BYTES..];
    let buckets = Vec::from_iter(
        (offsets.windows(2))
            .filter_map(|range| unsplit.split_off_mut(..(range[1] - range[0]) as usize)),
    );
    map_in_parallel(buckets, 1, |bucket| {
        (bucket.as_chunks_mut::<POSTING_BYTES>().0)
            .sort_unstable_by_key(|posting| u64::from_le_bytes(*posting).rotate_left(u32::BITS));
    });
    bytes
}

/// Durably adds the index of tags to `pack`, which has none, and returns its size.
pub fn append_tags(pack: &Pack, source: &dyn TopicSource) -> Result<u64> {
    let (mut tags, offset) = (TagWriter::default(), pack.get_length()?);
    for height in pack.header.heights.clone() {
        let (block, mut totals) = (pack.read_block(height)?.block, BlockTotals::default());
        let mut budget = TagBudget::new();
        for entry in block.entries.iter() {
            let parts = (entry.transaction.body(), &*entry.receipt);
            tags.add_entry(&budget.list_keys(source, block.header.slot, parts)?);
            totals.add_receipt(&entry.receipt);
        }
        tags.add_totals(totals);
    }
    let length = tags.write_records(&pack.file, offset)?;
    pack.file.sync()?;
    Ok(length - offset)
}

#[derive(Default)]
pub(super) struct TagWriter {
    next_ordinal: u32,
    postings: Vec<(u32, u32)>,
    block_charges_us: Vec<u64>,
}

impl TagWriter {
    pub fn add_entry(&mut self, keys: &[u32]) {
        (self.postings).extend(keys.iter().map(|key| (*key, self.next_ordinal)));
        self.next_ordinal += 1;
    }

    pub fn add_totals(&mut self, totals: BlockTotals) {
        self.block_charges_us.push(totals.charged_us);
    }

    /// Writes the index at `offset`, and returns the file length. The record of the charges follows
    /// a sync, so an index that has it is whole.
    pub fn write_records(self, file: &RecordFile, offset: u64) -> Result<u64> {
        let index = encode_index(self.postings.iter().copied());
        let index =
            file.write_record_in_steps(offset, RecordKind::Table, &index, SYNC_STEP_BYTES)?;
        file.sync()?;
        let charges = Vec::from_iter(self.block_charges_us.into_iter().flat_map(u64::to_le_bytes));
        Ok((file.write_record(index.get_end(), RecordKind::Table, &charges)?).get_end())
    }
}
