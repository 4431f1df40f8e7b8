//! A pack: the final blocks of a fixed range of heights, compressed, with their indexes.
//!
//! The same file is read from the local disk and from an archive. An entry's *ordinal* is its
//! index among all entries of the pack. `docs/internals/storage.md` describes the format.

mod chunk;
mod index_digest;
mod index_writer;
mod threads;
mod verification;
mod writer;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::{
    Block, BlockEntry, Certificate, FinalBlock, Hash, PlayerKeyId, SignedHeader, TransactionId,
    encode, encode_into,
};
use parking_lot::Mutex;

use self::chunk::{MaskedEntry, Predictor, decode_chunk};
pub use self::threads::limit_pack_threads;
use self::verification::VerifiedContent;
use super::block_index::compute_key;
use super::error::{HistoryError, Result};
use super::record::{RecordFile, RecordLocation};
use super::stored_transaction::StoredTransaction;
use super::totals::BlockTotals;

pub(super) use self::index_digest::{IndexDigests, PackIndex};
pub(super) use self::index_writer::append_tags;
pub(super) use self::writer::{PackWriter, write_pack};

const BUCKET_BITS: u32 = 10;
const BUCKET_COUNT: u32 = 1 << BUCKET_BITS;
const KEY_BYTES: u32 = size_of::<PlayerKeyId>() as u32;

fn get_bucket(key: u32) -> u32 {
    key >> (u32::BITS - BUCKET_BITS)
}

fn select_ordinals(postings: Vec<(u32, u32)>, key: u32) -> Vec<u32> {
    let matches = postings.into_iter().filter(|posting| posting.0 == key);
    matches.map(|(_, ordinal)| ordinal).collect()
}

/// The first record. Its encoding has a fixed size.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct PackHeader {
    pub heights: Range<u64>,
    pub first_slot: u64,
    pub last_slot: u64,
    /// The distinct public keys.
    keys: RecordLocation,
    by_id: RecordLocation,
    by_sender: RecordLocation,
    directory: RecordLocation,
    /// Each block's header and certificate. Only certificates differ between nodes, so this is last.
    headers: RecordLocation,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Directory {
    blocks: Vec<PackedBlock>,
    /// The first ordinal and the record of each chunk.
    chunks: Vec<(u32, RecordLocation)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct PackedBlock {
    predictor: Predictor,
    max_expiry_slot: u64,
    ordinals: Range<u32>,
    /// The block's bytes within [`PackHeader::headers`].
    header: Range<u32>,
}

/// The two records that can follow [`PackHeader::headers`].
struct TagRecords {
    /// The index of tags, and the record of the charges.
    locations: [RecordLocation; 2],
    /// The sum of each block's charges. Release 0.4.0 and earlier ones wrote none.
    block_charges_us: Vec<u64>,
}

/// The decoded entries from `first_ordinal` on.
struct Chunk {
    first_ordinal: u32,
    entries: Vec<MaskedEntry>,
}

impl Chunk {
    fn has_entry(&self, ordinal: u32) -> bool {
        (ordinal.checked_sub(self.first_ordinal))
            .is_some_and(|index| (index as usize) < self.entries.len())
    }
}

/// An open pack. It reads each table when that is first needed.
pub(super) struct Pack {
    pub header: PackHeader,
    pub file: RecordFile,
    directory: OnceLock<Directory>,
    keys: OnceLock<Vec<u8>>,
    tags: OnceLock<Option<TagRecords>>,
    last_chunk: Mutex<Option<Arc<Chunk>>>,
    /// See [`Self::enable_verification`].
    verified: Option<VerifiedContent>,
}

impl Pack {
    pub fn open(file: RecordFile) -> Result<Self> {
        Ok(Self {
            header: file.read_file_header()?.0,
            file,
            directory: OnceLock::new(),
            keys: OnceLock::new(),
            tags: OnceLock::new(),
            last_chunk: Mutex::default(),
            verified: None,
        })
    }

    pub fn get_length(&self) -> Result<u64> {
        let last_record = self.locate_tags()?.map(|[_, end]| end);
        Ok(last_record.unwrap_or(self.header.headers).get_end())
    }

    pub fn has_tags(&self) -> Result<bool> {
        Ok(self.locate_tags()?.is_some())
    }

    /// Returns the id of the last block, which commits to all others.
    pub fn read_last_id(&self) -> Result<Hash> {
        Ok(self.read_header(self.header.heights.end - 1)?.0.id())
    }

    /// Returns all ordinals, and loads what reading all entries needs.
    pub fn prepare_scan(&self) -> Result<Range<u32>> {
        load_once(&self.keys, || self.file.read_payload(self.header.keys))?;
        let last_block = self.load_directory()?.blocks.last();
        Ok(0..last_block.map_or(0, |block| block.ordinals.end))
    }

    pub fn read_header(&self, height: u64) -> Result<(SignedHeader, Option<Certificate>)> {
        let range = self.locate_block(height)?.header.clone();
        let index = (height - self.header.heights.start) as usize;
        match (self.verified.as_ref()).and_then(|verified| verified.headers.get(index)) {
            Some(header) => Ok(header.clone()),
            None => self.file.read_value(self.header.headers, range),
        }
    }

    pub fn read_seed(&self, height: u64) -> Result<Hash> {
        Ok(self.locate_block(height)?.predictor.seed)
    }

    pub fn read_block(&self, height: u64) -> Result<FinalBlock> {
        let (block, (header, certificate)) =
            (self.locate_block(height)?, self.read_header(height)?);
        self.prepare_scan()?;
        let mut entries = Vec::new();
        self.visit_entries(block, |masked| {
            entries.push(masked.restore_entry(block.predictor, |index| self.read_key(index))?);
            Ok(())
        })?;
        let block = FinalBlock {
            block: Block::new(header, entries),
            certificate,
        };
        self.verify_body(&block)?;
        Ok(block)
    }

    pub fn count_entries(&self, height: u64) -> Result<usize> {
        Ok(self.locate_block(height)?.ordinals.len())
    }

    /// Returns the encoding of what [`Self::read_block`] returns.
    pub fn read_encoded_block(&self, height: u64) -> Result<Vec<u8>> {
        if self.is_verifying() {
            return Ok(encode(&self.read_block(height)?));
        }
        let (block, (header, certificate)) =
            (self.locate_block(height)?, self.read_header(height)?);
        self.prepare_scan()?;
        let mut bytes = encode(&(header, block.ordinals.len() as u32));
        self.visit_entries(block, |masked| {
            masked.encode_entry(block.predictor, |index| self.read_key(index), &mut bytes)
        })?;
        encode_into(&certificate, &mut bytes);
        Ok(bytes)
    }

    /// Returns the block's slot, and its ids unless all of them expire before `min_expiry_slot`.
    pub fn read_ids(&self, height: u64, min_expiry_slot: u64) -> Result<(u64, Vec<TransactionId>)> {
        let block = self.locate_block(height)?;
        if self.verified.is_some() {
            let entries = self.read_block(height)?.block.entries;
            let ids = entries.iter().map(|entry| entry.transaction.id());
            return Ok((block.predictor.slot, ids.collect()));
        }
        let mut ids = Vec::new();
        if block.max_expiry_slot >= min_expiry_slot {
            self.visit_entries(block, |masked| {
                ids.push(masked.compute_id(block.predictor));
                Ok(())
            })?;
        }
        Ok((block.predictor.slot, ids))
    }

    /// Returns the ordinals of the entries that may have `value`, or `None` if the pack lacks `index`.
    pub fn find_ordinals(&self, index: PackIndex, value: &[u8]) -> Result<Option<Vec<u32>>> {
        let (key, Some(location)) = (compute_key(value), self.locate_index(index)?) else {
            return Ok(None);
        };
        let postings = self.read_postings(location, get_bucket(key)..get_bucket(key) + 1)?;
        Ok(Some(select_ordinals(postings, key)))
    }

    fn locate_index(&self, index: PackIndex) -> Result<Option<RecordLocation>> {
        Ok(match index {
            PackIndex::Ids => Some(self.header.by_id),
            PackIndex::Senders => Some(self.header.by_sender),
            PackIndex::Tags => self.locate_tags()?.map(|[index, _]| index),
        })
    }

    fn locate_tags(&self) -> Result<Option<[RecordLocation; 2]>> {
        Ok(self.load_tags()?.map(|records| records.locations))
    }

    fn load_tags(&self) -> Result<Option<&TagRecords>> {
        let read_records = || {
            let (_, index) = self
                .file
                .read_record_header(self.header.headers.get_end())?;
            let (_, charges) = self.file.read_record_header(index.get_end())?;
            Ok(TagRecords {
                locations: [index, charges],
                block_charges_us: self
                    .file
                    .read_array(charges, 0..charges.payload_length, 8)?,
            })
        };
        let find_records = || match read_records() {
            Err(HistoryError::Corrupt { .. }) => Ok(None),
            records => records.map(Some),
        };
        load_once(&self.tags, find_records).map(Option::as_ref)
    }

    /// Returns the totals of the block at `height` if the pack has them. Nothing commits to them, so
    /// a pack that is verified has none.
    pub fn find_totals(&self, height: u64) -> Result<Option<BlockTotals>> {
        if self.is_verifying() {
            return Ok(None);
        }
        let transaction_count = self.locate_block(height)?.ordinals.len() as u64;
        let index = (height - self.header.heights.start) as usize;
        let charge = (self.load_tags()?).and_then(|records| records.block_charges_us.get(index));
        Ok(charge.map(|&charged_us| BlockTotals {
            transaction_count,
            charged_us,
        }))
    }

    /// Returns whether the index of tags is known to have the topics that equal their entry's sender.
    /// The releases that wrote no totals left those to the index of senders.
    pub fn has_sender_topics(&self) -> Result<bool> {
        Ok(self.find_totals(self.header.heights.start)?.is_some())
    }

    fn read_postings(
        &self,
        location: RecordLocation,
        buckets: Range<u32>,
    ) -> Result<Vec<(u32, u32)>> {
        let offsets: Vec<u32> =
            (self.file).read_array(location, 4 * buckets.start..4 * (buckets.end + 1), 4)?;
        (self.file).read_array(location, offsets[0]..offsets[buckets.len()], 8)
    }

    /// Returns the height and the slot of the block that holds `ordinal`.
    pub fn locate_entry(&self, ordinal: u32) -> Result<(u64, u64)> {
        let blocks = &self.load_directory()?.blocks;
        let index = blocks.partition_point(|block| block.ordinals.end <= ordinal);
        let height = self.header.heights.start + index as u64;
        Ok((height, self.locate_block(height)?.predictor.slot))
    }

    /// Returns the offset of the entry `ordinal` within its encoded block, and the entry.
    pub fn read_transaction(&self, ordinal: u32) -> Result<(u32, StoredTransaction)> {
        let (height, slot) = self.locate_entry(ordinal)?;
        let (offset, entry) = match self.is_verifying() {
            true => self.read_verified_entry(height, ordinal)?,
            false => self.read_entry(self.locate_block(height)?, ordinal)?,
        };
        Ok((
            offset,
            StoredTransaction {
                height,
                slot,
                entry,
            },
        ))
    }

    /// Reads every record.
    pub fn verify_checksums(&self) -> Result<()> {
        let header = &self.header;
        (self.list_entry_records()?)
            .chain([header.by_id, header.by_sender, header.headers])
            .chain(self.locate_tags()?.into_iter().flatten())
            .try_for_each(|location| self.file.read_payload(location).map(drop))
    }

    /// Reads every record, and returns the first height at which a block of `original` differs.
    /// Certificates are checked only for their block id, because each node collects its own.
    pub fn find_difference(&self, original: &Self) -> Result<Option<u64>> {
        let has_equal_entries = self.has_equal_entry_records(original)?;
        for height in self.header.heights.clone() {
            let (header, certificate) = self.read_header(height)?;
            let has_right_certificate = match certificate {
                Some(certificate) => certificate.block_id == header.id(),
                None => height == 0 || header.next_epoch.is_none(),
            };
            let is_equal = if has_equal_entries {
                original.read_header(height)?.0 == header
            } else {
                let block = self.read_block(height)?.block;
                !original.header.heights.contains(&height)
                    || original.read_block(height)?.block == block
            };
            if !has_right_certificate || !is_equal {
                return Ok(Some(height));
            }
        }
        for (actual, expected) in [
            (self.header.by_id, original.header.by_id),
            (self.header.by_sender, original.header.by_sender),
        ] {
            let index = self.file.read_payload(actual)?;
            if self.header.heights == original.header.heights
                && index != original.file.read_payload(expected)?
            {
                return Err(self.report_corruption("an index does not match the blocks"));
            }
        }
        if let Some([index, _]) = self.locate_tags()? {
            self.file.read_payload(index)?;
        }
        Ok(None)
    }

    /// Returns the records from which entries are decoded.
    fn list_entry_records(&self) -> Result<impl Iterator<Item = RecordLocation>> {
        let chunks = self.load_directory()?.chunks.iter();
        Ok(chunks.map(|chunk| chunk.1).chain([self.header.keys]))
    }

    /// Holds for packs of the same blocks, unless their writers compress differently.
    fn has_equal_entry_records(&self, other: &Self) -> Result<bool> {
        let (own, others) = (self.load_directory()?, other.load_directory()?);
        let describe_block = |block: &PackedBlock| (block.predictor, block.ordinals.clone());
        if self.header.heights != other.header.heights
            || (&own.chunks, self.header.keys) != (&others.chunks, other.header.keys)
            || !(own.blocks.iter().map(describe_block)).eq(others.blocks.iter().map(describe_block))
        {
            return Ok(false);
        }
        for location in self.list_entry_records()? {
            if self.file.read_payload(location)? != other.file.read_payload(location)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn load_directory(&self) -> Result<&Directory> {
        let location = self.header.directory;
        load_once(&self.directory, || {
            self.file.read_value(location, 0..location.payload_length)
        })
    }

    fn locate_block(&self, height: u64) -> Result<&PackedBlock> {
        let blocks = &self.load_directory()?.blocks;
        (height.checked_sub(self.header.heights.start))
            .and_then(|index| blocks.get(index as usize))
            .ok_or_else(|| self.report_corruption(format!("the pack lacks block {height}")))
    }

    fn read_entry(&self, block: &PackedBlock, ordinal: u32) -> Result<(u32, BlockEntry)> {
        // A search goes backwards, so it needs none of the later entries.
        let chunk = self.load_chunk(ordinal, ordinal.saturating_add(1))?;
        let masked = &chunk.entries[(ordinal - chunk.first_ordinal) as usize];
        let entry = masked.restore_entry(block.predictor, |index| self.read_key(index))?;
        Ok((masked.offset, entry))
    }

    /// It holds each chunk until its end, since other readers replace the cached one.
    fn visit_entries(
        &self,
        block: &PackedBlock,
        mut visit: impl FnMut(&MaskedEntry) -> Result<()>,
    ) -> Result<()> {
        let mut ordinals = block.ordinals.clone();
        while !ordinals.is_empty() {
            let chunk = self.load_chunk(ordinals.start, u32::MAX)?;
            let entries = &chunk.entries[(ordinals.start - chunk.first_ordinal) as usize..];
            let entries = &entries[..entries.len().min(ordinals.len())];
            entries.iter().try_for_each(&mut visit)?;
            ordinals.start += entries.len() as u32;
        }
        Ok(())
    }

    /// Returns a chunk that has `ordinal`. It may end at `end_ordinal`.
    fn load_chunk(&self, ordinal: u32, end_ordinal: u32) -> Result<Arc<Chunk>> {
        let cached = self.last_chunk.lock().clone();
        if let Some(chunk) = cached.filter(|chunk| chunk.has_entry(ordinal)) {
            return Ok(chunk);
        }
        let chunks = &self.load_directory()?.chunks;
        let (first_ordinal, location) = *chunks
            [..chunks.partition_point(|chunk| chunk.0 <= ordinal)]
            .last()
            .ok_or_else(|| self.report_corruption("the pack has no chunk"))?;
        let entries = decode_chunk(
            &self.file.read_payload(location)?,
            end_ordinal - first_ordinal,
        )
        .map_err(|error| self.file.report_corruption(location.offset, error))?;
        let chunk = Arc::new(Chunk {
            first_ordinal,
            entries,
        });
        if !chunk.has_entry(ordinal) {
            return Err(self.report_corruption(format!("the pack lacks entry {ordinal}")));
        }
        let _previous_chunk = self.last_chunk.lock().replace(chunk.clone());
        Ok(chunk)
    }

    fn read_key(&self, index: u32) -> Result<PlayerKeyId> {
        let loaded = (self.keys.get()).and_then(|keys| keys.as_chunks().0.get(index as usize));
        match loaded {
            Some(key) => Ok(PlayerKeyId(*key)),
            None => {
                let start = index.saturating_mul(KEY_BYTES);
                (self.file).read_value(self.header.keys, start..start.saturating_add(KEY_BYTES))
            }
        }
    }

    fn report_corruption(&self, reason: impl std::fmt::Display) -> HistoryError {
        (self.file).report_corruption(self.header.directory.offset, reason)
    }
}

fn load_once<T>(cell: &OnceLock<T>, load: impl FnOnce() -> Result<T>) -> Result<&T> {
    match cell.get() {
        Some(value) => Ok(value),
        None => load().map(|value| cell.get_or_init(|| value)),
    }
}
