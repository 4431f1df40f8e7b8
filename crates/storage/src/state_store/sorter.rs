//! Sorts more records by key than fit in memory.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use itertools::Itertools;
use meterchain_state::Record;
use meterchain_types::LocalFault;

use super::{
    page_log::{compress_page, convert_error, decompress_page},
    record::create_temporary_file,
};
use crate::{
    file_system::{File, FileSystem},
    frame_file::read_range,
};

const FILE_NAME: &str = "sort.tmp";
/// The merge holds one chunk of each run.
const CHUNKS_PER_RUN: usize = 256;

/// Writes sorted runs to a file without a name, and merges them.
pub(super) struct RecordSorter {
    file: Arc<dyn File>,
    file_length: u64,
    run_bytes: usize,
    unsorted_records: Vec<u8>,
    /// The byte ranges of each run's chunks.
    runs: Vec<Vec<Range<u64>>>,
}

/// Concatenates `records` into chunks of about `chunk_bytes`, and passes each to `write_chunk`.
fn write_chunks<R: AsRef<[u8]>>(
    records: impl Iterator<Item = Result<R, LocalFault>>,
    chunk_bytes: usize,
    mut write_chunk: impl FnMut(&[u8]) -> Result<(), LocalFault>,
) -> Result<(), LocalFault> {
    let (mut records, mut chunk) = (records.peekable(), Vec::new());
    while let Some(record) = records.next() {
        chunk.extend_from_slice(record?.as_ref());
        if chunk.len() >= chunk_bytes || records.peek().is_none() {
            write_chunk(&chunk)?;
            chunk.clear();
        }
    }
    Ok(())
}

impl RecordSorter {
    pub fn create(files: &dyn FileSystem, run_bytes: usize) -> Result<Self, LocalFault> {
        let file = create_temporary_file(files, FILE_NAME).map_err(convert_error)?;
        files.remove_file(FILE_NAME).map_err(convert_error)?;
        Ok(Self {
            file,
            file_length: 0,
            run_bytes,
            unsorted_records: Vec::new(),
            runs: Vec::new(),
        })
    }

    pub fn add_records(&mut self, records: &[u8]) -> Result<(), LocalFault> {
        self.unsorted_records.extend_from_slice(records);
        if self.unsorted_records.len() >= self.run_bytes {
            self.write_run()?;
        }
        Ok(())
    }

    /// Passes all records to `write_chunk` in key order, in chunks of about `chunk_bytes`.
    pub fn merge_runs(
        mut self,
        chunk_bytes: usize,
        write_chunk: impl FnMut(&[u8]) -> Result<(), LocalFault>,
    ) -> Result<(), LocalFault> {
        self.write_run()?;
        let runs = (self.runs.iter()).map(|ranges| {
            ranges
                .iter()
                .map(|range| self.read_chunk(range))
                .flatten_ok()
        });
        let records = runs.kmerge_by(|left, right| match (left, right) {
            (Ok((left_key, _)), Ok((right_key, _))) => left_key < right_key,
            _ => left.is_err(),
        });
        write_chunks(
            records.map_ok(|(_, record)| record),
            chunk_bytes,
            write_chunk,
        )
    }

    fn write_run(&mut self) -> Result<(), LocalFault> {
        let unsorted_records = std::mem::take(&mut self.unsorted_records);
        let records = Record::iter(&unsorted_records).sorted_unstable_by_key(|record| record.key);
        let mut ranges = Vec::new();
        let records = records.map(|record| Ok(record.encoded));
        write_chunks(records, self.run_bytes / CHUNKS_PER_RUN, |chunk| {
            let (start, stored) = (self.file_length, compress_page(chunk));
            self.file_length += stored.len() as u64;
            ranges.push(start..self.file_length);
            self.file.write_at(start, &stored).map_err(convert_error)
        })?;
        self.runs.push(ranges);
        Ok(())
    }

    /// Returns the key and the whole of each record.
    fn read_chunk(
        &self,
        range: &Range<u64>,
    ) -> Result<impl Iterator<Item = (Bytes, Bytes)>, LocalFault> {
        let stored = read_range(&*self.file, range.clone()).map_err(convert_error)?;
        let mut chunk = Bytes::from(decompress_page(&stored).ok_or_else(|| {
            LocalFault::Storage(format!(
                "bytes {range:?} of {FILE_NAME} fail their checksum"
            ))
        })?);
        Ok(std::iter::from_fn(move || {
            let record = Record::read(&mut &chunk[..])?;
            let (key, length) = (chunk.slice_ref(record.key), record.encoded.len());
            Some((key, chunk.split_to(length)))
        }))
    }
}
