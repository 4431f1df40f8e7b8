//! Writes a pack, one block at a time.
//!
//! One thread decodes a batch of entries and numbers their keys. The packing threads
//! then hash, mask and compress them, so the file does not depend on the number of threads.

use std::mem::take;
use std::ops::Range;

use ahash::HashMap;
use meterchain_types::{FinalBlock, PlayerKeyId, encode, encode_into};

use super::chunk::{MaskedAuthorization, MaskedEntry, Predictor, decode_chunk, encode_chunk};
use super::index_writer::{TagWriter, encode_index};
use super::threads::map_in_parallel;
use super::{Directory, PackHeader, PackedBlock};
use crate::history::block_index::compute_key;
use crate::history::block_reader::{BlockReader, PlainEntry};
use crate::history::error::{HistoryError, Result};
use crate::history::record::{RecordFile, RecordKind, RecordLocation, SYNC_STEP_BYTES};
use crate::history::tags::{BlockTags, TagBudget, TopicSource};

/// A chunk ends at either limit. Reading one transaction decodes one chunk.
const CHUNK_ENTRY_COUNT: usize = 128;
const CHUNK_BYTES: usize = 128 << 10;
/// The encoded size of the entries that are decoded at a time.
const BATCH_BYTES: usize = 512 << 10;

/// Beyond a batch, it holds 8 bytes for each entry and each tag, and each distinct key.
pub(in crate::history) struct PackWriter {
    pub file: RecordFile,
    /// The blocks so far.
    pub heights: Range<u64>,
    length: u64,
    synced_length: u64,
    directory: Directory,
    /// The entries of the incomplete chunk, and their encoded size.
    chunk: Vec<MaskedEntry>,
    chunk_bytes: usize,
    written_count: u32,
    key_indexes: HashMap<PlayerKeyId, u32>,
    /// The index keys of each entry.
    id_keys: Vec<u32>,
    sender_keys: Vec<u32>,
    tags: Option<TagWriter>,
    /// What remains for the current block.
    tag_budget: TagBudget,
    headers: Vec<u8>,
}

/// An entry and its signatures with the indexes of their keys.
type NumberedEntry = (PlainEntry, Vec<MaskedAuthorization>);

/// Writes the blocks of `heights`, which must not be empty, and returns the header and the file length.
/// With a `source`, the pack gets an index of tags.
pub fn write_pack(
    file: &RecordFile,
    heights: Range<u64>,
    read_block: impl Fn(u64) -> Result<FinalBlock>,
    source: Option<&dyn TopicSource>,
) -> Result<(PackHeader, u64)> {
    let mut writer = PackWriter::new(file.clone(), heights.start, source.is_some())?;
    for height in heights {
        writer.add_block(&encode(&read_block(height)?), source)?;
    }
    writer.finish()
}

impl PackWriter {
    pub fn new(file: RecordFile, start_height: u64, has_tags: bool) -> Result<Self> {
        Ok(Self {
            length: file.write_file_header(&PackHeader::default())?,
            file,
            heights: start_height..start_height,
            synced_length: 0,
            directory: Directory::default(),
            chunk: Vec::new(),
            chunk_bytes: 0,
            written_count: 0,
            key_indexes: HashMap::default(),
            id_keys: Vec::new(),
            sender_keys: Vec::new(),
            tags: has_tags.then(TagWriter::default),
            tag_budget: TagBudget::new(),
            headers: Vec::new(),
        })
    }

    pub fn has_tags(&self) -> bool {
        self.tags.is_some()
    }

    /// Adds the next final block from its encoding. A writer with tags needs a `source`.
    pub fn add_block(
        &mut self,
        bytes: &[u8],
        source: Option<&dyn TopicSource>,
    ) -> Result<BlockTags> {
        let (file, height) = (self.file.clone(), self.heights.end);
        let report_corruption =
            |error| file.report_corruption(0, format!("block {height}: {error}"));
        let mut reader = BlockReader::new(bytes).map_err(report_corruption)?;
        let predictor = Predictor {
            slot: reader.header.slot,
            seed: reader.header.seed(),
        };
        let (first_ordinal, mut max_expiry_slot) = (self.id_keys.len() as u32, 0);
        let (mut batch, mut batch_bytes, mut tags) = (Vec::new(), 0, BlockTags::default());
        self.tag_budget = TagBudget::new();
        while let Some(entry) = reader.read_entry().map_err(report_corruption)? {
            max_expiry_slot = max_expiry_slot.max(entry.body.expiry_slot);
            tags.totals.add_receipt(&entry.receipt);
            batch_bytes += entry.range.len();
            batch.push(self.number_keys(entry));
            if batch_bytes >= BATCH_BYTES {
                self.add_batch(&mut batch, predictor, source, &mut tags)?;
                batch_bytes = 0;
            }
        }
        self.add_batch(&mut batch, predictor, source, &mut tags)?;
        let header_start = self.headers.len() as u32;
        encode_into(&reader.header, &mut self.headers);
        self.headers.extend(reader.get_unread_bytes());
        self.directory.blocks.push(PackedBlock {
            predictor,
            max_expiry_slot,
            ordinals: first_ordinal..self.id_keys.len() as u32,
            header: header_start..self.headers.len() as u32,
        });
        (self.tags.iter_mut()).for_each(|writer| writer.add_totals(tags.totals));
        self.heights.end += 1;
        Ok(tags)
    }

    fn number_keys(&mut self, mut entry: PlainEntry) -> NumberedEntry {
        (self.sender_keys).push(compute_key(entry.body.sender.as_bytes()));
        let authorizations = take(&mut entry.authorizations).into_iter().map(|signed| {
            let next_index = self.key_indexes.len() as u32;
            let index = self
                .key_indexes
                .entry(signed.public_key.id)
                .or_insert(next_index);
            MaskedAuthorization::new(signed, *index)
        });
        (entry, authorizations.collect())
    }

    /// Empties `batch`.
    fn add_batch(
        &mut self,
        batch: &mut Vec<NumberedEntry>,
        predictor: Predictor,
        source: Option<&dyn TopicSource>,
        tags: &mut BlockTags,
    ) -> Result<()> {
        let budget = self.tag_budget;
        let mask_entry = |(entry, authorizations): NumberedEntry| {
            let (id, range) = (entry.body.compute_id(), entry.range.clone());
            let entry_tags = source.map(|source| {
                budget.read_tags(source, predictor.slot, (&entry.body, &entry.receipt))
            });
            let masked = MaskedEntry::new(entry, &id, authorizations, predictor);
            (masked, range, compute_key(&id.0), entry_tags)
        };
        let entries = map_in_parallel(take(batch), CHUNK_ENTRY_COUNT, mask_entry);
        let mut chunks = Vec::new();
        for (masked, range, id_key, entry_tags) in entries {
            if let Some((writer, entry_tags)) = self.tags.as_mut().zip(entry_tags) {
                let tag_keys = self.tag_budget.select_keys(entry_tags?);
                writer.add_entry(&tag_keys);
                tags.add_postings(&tag_keys, &range);
            }
            self.id_keys.push(id_key);
            self.chunk.push(masked);
            self.chunk_bytes += range.len();
            if self.chunk.len() == CHUNK_ENTRY_COUNT || self.chunk_bytes >= CHUNK_BYTES {
                let next_chunk = Vec::with_capacity(CHUNK_ENTRY_COUNT);
                chunks.push(std::mem::replace(&mut self.chunk, next_chunk));
                self.chunk_bytes = 0;
            }
        }
        self.write_chunks(chunks)
    }

    fn write_chunks(&mut self, chunks: Vec<Vec<MaskedEntry>>) -> Result<()> {
        let compress_chunk = |entries: Vec<MaskedEntry>| {
            let payload = encode_chunk(&entries).map_err(HistoryError::Compression)?;
            // The log is deleted on the strength of this comparison.
            if decode_chunk(&payload, u32::MAX).map_err(HistoryError::Compression)? != entries {
                let reason = "the chunk does not decode to its entries";
                return Err(self.file.report_corruption(self.length, reason));
            }
            Ok((entries.len() as u32, payload))
        };
        for result in map_in_parallel(chunks, 1, compress_chunk) {
            let (entry_count, payload) = result?;
            let location = self.append_record(&payload)?;
            self.directory.chunks.push((self.written_count, location));
            self.written_count += entry_count;
        }
        Ok(())
    }

    fn append_record(&mut self, payload: &[u8]) -> Result<RecordLocation> {
        let location = (self.file).write_record_in_steps(
            self.length,
            RecordKind::Table,
            payload,
            SYNC_STEP_BYTES,
        )?;
        self.length = location.get_end();
        if self.length - self.synced_length >= SYNC_STEP_BYTES as u64 {
            self.file.sync()?;
            self.synced_length = self.length;
        }
        Ok(location)
    }

    fn append_keys(&mut self) -> Result<RecordLocation> {
        let mut keys = vec![[0; size_of::<PlayerKeyId>()]; self.key_indexes.len()];
        for (key, index) in take(&mut self.key_indexes) {
            keys[index as usize] = key.0;
        }
        self.append_record(keys.as_flattened())
    }

    fn append_index(&mut self, keys: Vec<u32>) -> Result<RecordLocation> {
        self.append_record(&encode_index(keys.iter().copied().zip(0..)))
    }

    /// Completes a pack that has a block, without the last sync. Returns the header and the file length.
    pub fn finish(mut self) -> Result<(PackHeader, u64)> {
        let last_chunk = Some(take(&mut self.chunk)).filter(|chunk| !chunk.is_empty());
        self.write_chunks(Vec::from_iter(last_chunk))?;
        let (id_keys, sender_keys) = (take(&mut self.id_keys), take(&mut self.sender_keys));
        let (blocks, headers) = (&self.directory.blocks, take(&mut self.headers));
        let header = PackHeader {
            heights: self.heights.clone(),
            first_slot: blocks[0].predictor.slot,
            last_slot: blocks[blocks.len() - 1].predictor.slot,
            keys: self.append_keys()?,
            by_id: self.append_index(id_keys)?,
            by_sender: self.append_index(sender_keys)?,
            directory: self.append_record(&encode(&self.directory))?,
            headers: self.append_record(&headers)?,
        };
        self.file.write_file_header(&header)?;
        let length = match self.tags {
            Some(tags) => tags.write_records(&self.file, self.length)?,
            None => self.length,
        };
        Ok((header, length))
    }
}
