//! Writes a pack, one block at a time.

use std::collections::HashMap;
use std::ops::Range;

use meterchain_types::{Block, FinalBlock, PublicKey, encode, encode_into, get_encoded_length};

use super::chunk::{MaskedEntry, Predictor, create_compressor, decode_chunk, encode_chunk};
use super::{BUCKET_COUNT, Directory, Pack, PackHeader, PackedBlock, get_bucket};
use crate::history::block_index::compute_key;
use crate::history::error::{HistoryError, Result};
use crate::history::record::{RecordFile, RecordKind, RecordLocation};
use crate::history::tags::{TopicSource, list_tag_keys};

/// A chunk ends at either limit. Reading one transaction decodes one chunk.
const CHUNK_ENTRY_COUNT: usize = 128;
const CHUNK_BYTES: usize = 128 << 10;
/// Syncing in steps keeps the block log's syncs from waiting behind a whole pack.
const SYNC_INTERVAL_BYTES: u64 = 1 << 20;

struct PackWriter<'a> {
    file: &'a RecordFile,
    length: u64,
    synced_length: u64,
    compressor: zstd::bulk::Compressor<'static>,
    directory: Directory,
    chunk: Vec<MaskedEntry>,
    chunk_bytes: usize,
    key_indices: HashMap<PublicKey, u32>,
    keys: Vec<u8>,
    /// The index key and the ordinal of each entry.
    by_id: Vec<(u32, u32)>,
    by_sender: Vec<(u32, u32)>,
    headers: Vec<u8>,
}

/// Writes the blocks of `heights`, which must not be empty, and returns the header and the file length.
/// With a `source`, the pack gets an index of tags.
pub fn write_pack(
    file: &RecordFile,
    heights: Range<u64>,
    read_block: impl Fn(u64) -> Result<FinalBlock>,
    source: Option<&dyn TopicSource>,
) -> Result<(PackHeader, u64)> {
    let mut writer = PackWriter {
        file,
        length: file.write_file_header(&PackHeader::default())?,
        synced_length: 0,
        compressor: create_compressor().map_err(HistoryError::Compression)?,
        directory: Directory::default(),
        chunk: Vec::new(),
        chunk_bytes: 0,
        key_indices: HashMap::new(),
        keys: Vec::new(),
        by_id: Vec::new(),
        by_sender: Vec::new(),
        headers: Vec::new(),
    };
    let mut tags = source.map(TagWriter::new);
    for height in heights.clone() {
        let block = read_block(height)?;
        writer.add_block(&block)?;
        (tags.iter_mut()).try_for_each(|tags| tags.add_block(&block.block))?;
    }
    let (header, length) = writer.finish(heights)?;
    let length = tags.map_or(Ok(length), |tags| tags.finish(file, length))?;
    Ok((header, length))
}

/// Durably adds the index of tags to `pack`, which has none, and returns its size.
pub fn append_tags(pack: &Pack, source: &dyn TopicSource) -> Result<u64> {
    let (mut tags, offset) = (TagWriter::new(source), pack.get_length()?);
    for height in pack.header.heights.clone() {
        tags.add_block(&pack.read_block(height)?.block)?;
    }
    let length = tags.finish(&pack.file, offset)?;
    pack.file.sync()?;
    Ok(length - offset)
}

pub(super) struct TagWriter<'a> {
    source: &'a dyn TopicSource,
    next_ordinal: u32,
    pub postings: Vec<(u32, u32)>,
}

impl<'a> TagWriter<'a> {
    pub fn new(source: &'a dyn TopicSource) -> Self {
        Self {
            source,
            next_ordinal: 0,
            postings: Vec::new(),
        }
    }

    pub fn add_block(&mut self, block: &Block) -> Result<()> {
        for entry in block.entries.iter() {
            let keys = list_tag_keys(self.source, block.header.slot, entry)?;
            (self.postings).extend(keys.into_iter().map(|key| (key, self.next_ordinal)));
            self.next_ordinal += 1;
        }
        Ok(())
    }

    /// Writes the index at `offset`, and returns the file length. The empty record at its end is
    /// written after a sync, so an index that has it is whole.
    fn finish(self, file: &RecordFile, offset: u64) -> Result<u64> {
        let index = file.write_record(offset, RecordKind::Table, &encode_index(self.postings))?;
        file.sync()?;
        let end = file.write_record(index.get_end(), RecordKind::Table, &[])?;
        Ok(end.get_end())
    }
}

impl PackWriter<'_> {
    fn add_block(&mut self, FinalBlock { block, certificate }: &FinalBlock) -> Result<()> {
        let predictor = Predictor {
            slot: block.header.slot,
            seed: block.header.seed(),
        };
        let mut offset = get_encoded_length(&block.header) + size_of::<u32>();
        for entry in block.entries.iter() {
            let (ordinal, transaction) = (self.by_id.len() as u32, &entry.transaction);
            self.by_id.push((compute_key(&transaction.id().0), ordinal));
            self.by_sender
                .push((compute_key(transaction.sender.as_bytes()), ordinal));
            let get_key_index = |key: PublicKey| {
                let next_index = self.key_indices.len() as u32;
                *self.key_indices.entry(key).or_insert_with(|| {
                    self.keys.extend(key.0);
                    next_index
                })
            };
            let masked = MaskedEntry::new(entry, offset as u32, predictor, get_key_index);
            self.chunk.push(masked);
            let entry_bytes = get_encoded_length(entry);
            offset += entry_bytes;
            self.chunk_bytes += entry_bytes;
            if self.chunk.len() == CHUNK_ENTRY_COUNT || self.chunk_bytes >= CHUNK_BYTES {
                self.flush_chunk()?;
            }
        }
        let header_start = self.headers.len() as u32;
        encode_into(&(&block.header, certificate), &mut self.headers);
        let expiry_slots = block
            .entries
            .iter()
            .map(|entry| entry.transaction.expiry_slot);
        let end_ordinal = self.by_id.len() as u32;
        self.directory.blocks.push(PackedBlock {
            predictor,
            max_expiry_slot: expiry_slots.max().unwrap_or(0),
            ordinals: end_ordinal - block.entries.len() as u32..end_ordinal,
            header: header_start..self.headers.len() as u32,
        });
        Ok(())
    }

    fn flush_chunk(&mut self) -> Result<()> {
        if self.chunk.is_empty() {
            return Ok(());
        }
        let payload =
            encode_chunk(&self.chunk, &mut self.compressor).map_err(HistoryError::Compression)?;
        // The log is deleted on the strength of this comparison.
        if decode_chunk(&payload).map_err(HistoryError::Compression)? != self.chunk {
            let reason = "the chunk does not decode to its entries";
            return Err(self.file.report_corruption(self.length, reason));
        }
        let first_ordinal = (self.by_id.len() - self.chunk.len()) as u32;
        let location = self.append_record(&payload)?;
        self.directory.chunks.push((first_ordinal, location));
        self.chunk.clear();
        self.chunk_bytes = 0;
        Ok(())
    }

    fn append_record(&mut self, payload: &[u8]) -> Result<RecordLocation> {
        let location = (self.file).write_record(self.length, RecordKind::Table, payload)?;
        self.length = location.get_end();
        if self.length - self.synced_length >= SYNC_INTERVAL_BYTES {
            self.file.sync()?;
            self.synced_length = self.length;
        }
        Ok(location)
    }

    fn finish(mut self, heights: Range<u64>) -> Result<(PackHeader, u64)> {
        use std::mem::take;

        self.flush_chunk()?;
        let (keys, headers) = (take(&mut self.keys), take(&mut self.headers));
        let (by_id, by_sender) = (take(&mut self.by_id), take(&mut self.by_sender));
        let blocks = &self.directory.blocks;
        let header = PackHeader {
            heights,
            first_slot: blocks[0].predictor.slot,
            last_slot: blocks[blocks.len() - 1].predictor.slot,
            keys: self.append_record(&keys)?,
            by_id: self.append_record(&encode_index(by_id))?,
            by_sender: self.append_record(&encode_index(by_sender))?,
            directory: self.append_record(&encode(&self.directory))?,
            headers: self.append_record(&headers)?,
        };
        self.file.write_file_header(&header)?;
        Ok((header, self.length))
    }
}

/// Returns the byte offset of each bucket and of the end, followed by the sorted `postings`.
fn encode_index(mut postings: Vec<(u32, u32)>) -> Vec<u8> {
    postings.sort_unstable();
    let mut bytes = Vec::new();
    for bucket in 0..=BUCKET_COUNT {
        let posting_count = postings.partition_point(|(key, _)| get_bucket(*key) < bucket);
        encode_into(
            &(4 * (BUCKET_COUNT + 1) + 8 * posting_count as u32),
            &mut bytes,
        );
    }
    for posting in &postings {
        encode_into(posting, &mut bytes);
    }
    bytes
}
