//! The immutable index of a sealed segment: its summary, block rows and two hash tables.
//!
//! A hash table is a directory of bucket offsets followed by the postings, grouped by bucket and
//! in log order within each. One counting sort builds it, and a lookup reads one bucket.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::{Certificate, SignedHeader, encode};

use super::block_index::{BlockIndex, BlockRow, Posting, Table};
use super::error::Result;
use super::record::{RecordFile, RecordKind, RecordLocation};
use crate::file_system::FileSystem;

const BUCKET_COUNT: usize = 1024;
const DIRECTORY_BYTES: u32 = 4 * (BUCKET_COUNT as u32 + 1);

/// What stays in memory for every segment.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Summary {
    pub heights: Range<u64>,
    pub first_slot: Option<u64>,
    pub min_expiry_slot: u64,
    pub max_expiry_slot: u64,
    pub log_bytes: u64,
    pub boundaries: Vec<(SignedHeader, Certificate)>,
}

pub(super) fn get_index_name(segment_number: u64) -> String {
    format!("{segment_number:010}.index")
}

/// The layout of one index file. The file is open only during a read.
#[derive(Clone, Copy)]
pub(super) struct IndexFile {
    segment_number: u64,
    rows: RecordLocation,
    by_id: RecordLocation,
    by_sender: RecordLocation,
}

impl IndexFile {
    pub fn create(
        file_system: &dyn FileSystem,
        segment_number: u64,
        summary: &Summary,
        blocks: &[BlockIndex],
    ) -> Result<Self> {
        RecordFile::create_atomically(file_system, &get_index_name(segment_number), |file| {
            let mut offset = file.write_file_header(summary)?;
            let mut write_table = |payload: Vec<u8>| {
                file.write_record(offset, RecordKind::Table, &payload)
                    .inspect(|location| offset = location.get_end())
            };
            Ok(Self {
                segment_number,
                rows: write_table(blocks.iter().flat_map(|block| encode(&block.row)).collect())?,
                by_id: write_table(encode_hash_table(blocks, Table::ById))?,
                by_sender: write_table(encode_hash_table(blocks, Table::BySender))?,
            })
        })
    }

    pub fn open(file_system: &dyn FileSystem, segment_number: u64) -> Result<(Self, Summary)> {
        let file = RecordFile::open(file_system, &get_index_name(segment_number))?;
        let (summary, offset) = file.read_file_header()?;
        let (_, rows) = file.read_record_header(offset)?;
        let (_, by_id) = file.read_record_header(rows.get_end())?;
        let (_, by_sender) = file.read_record_header(by_id.get_end())?;
        Ok((
            Self {
                segment_number,
                rows,
                by_id,
                by_sender,
            },
            summary,
        ))
    }

    pub fn get_length(&self) -> u64 {
        self.by_sender.get_end()
    }

    pub fn read_rows(
        &self,
        file_system: &dyn FileSystem,
        indices: Range<usize>,
    ) -> Result<Vec<BlockRow>> {
        let file = RecordFile::open(file_system, &get_index_name(self.segment_number))?;
        let size = BlockRow::ENCODED_BYTES;
        file.read_array(
            self.rows,
            indices.start as u32 * size..indices.end as u32 * size,
            size,
        )
    }

    /// Returns the postings with `key`, in log order.
    pub fn read_postings(
        &self,
        file_system: &dyn FileSystem,
        table: Table,
        key: u32,
    ) -> Result<Vec<Posting>> {
        let file = RecordFile::open(file_system, &get_index_name(self.segment_number))?;
        let location = match table {
            Table::ById => self.by_id,
            Table::BySender => self.by_sender,
        };
        let directory_offset = 4 * get_bucket(key) as u32;
        let range = file.read_value(location, directory_offset..directory_offset + 8)?;
        let mut postings: Vec<Posting> =
            file.read_array(location, range, Posting::ENCODED_BYTES)?;
        postings.retain(|posting| posting.key == key);
        Ok(postings)
    }
}

fn get_bucket(key: u32) -> usize {
    key as usize % BUCKET_COUNT
}

fn encode_hash_table(blocks: &[BlockIndex], table: Table) -> Vec<u8> {
    let mut offsets = [0; BUCKET_COUNT + 1];
    offsets[0] = DIRECTORY_BYTES;
    for key in blocks.iter().flat_map(|block| block.get_keys(table)) {
        offsets[get_bucket(*key) + 1] += Posting::ENCODED_BYTES;
    }
    for bucket in 0..BUCKET_COUNT {
        offsets[bucket + 1] += offsets[bucket];
    }
    let mut bytes = encode(&offsets);
    bytes.resize(offsets[BUCKET_COUNT] as usize, 0);
    for (block_index, block) in blocks.iter().enumerate() {
        for posting in block.iter_postings(table, block_index) {
            let offset = &mut offsets[get_bucket(posting.key)];
            posting
                .serialize(&mut &mut bytes[*offset as usize..])
                .expect("the table has space for every posting");
            *offset += Posting::ENCODED_BYTES;
        }
    }
    bytes
}
