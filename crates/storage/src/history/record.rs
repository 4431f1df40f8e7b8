//! Checksummed records, the framing of every history file.
//!
//! A record is a header (kind, payload length, CRC-32 of both and of the record's offset), one
//! CRC-32 for each 4 KiB page of the payload, and the payload. The page checksums let a reader
//! verify one transaction without reading the whole block around it.

use std::{fmt::Display, io, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::encode;

use super::error::{HistoryError, Result};
use crate::file_system::{File, FileSystem};

const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 4;
const HEADER_BYTES: usize = 9;

/// The most that a background writer leaves unsynced, so that no sync of the block log waits long.
pub(super) const SYNC_STEP_BYTES: usize = 1 << 20;

/// Suffix of a file that is still being written. Recovery removes such files.
pub(super) const TEMPORARY_SUFFIX: &str = ".tmp";

/// The type of a record's payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum RecordKind {
    /// The first record of a file: the format version and a value that describes the file.
    FileHeader,
    /// A block that was stored before it was final.
    Candidate,
    /// A block that was stored together with its finalization.
    Block,
    /// The list of block records that became final, with their certificates.
    Finalization,
    /// A table in an index file, or a part of a pack.
    Table,
}

/// The version of all history file formats.
const FORMAT_VERSION: u16 = 1;

/// The position of a record in its file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct RecordLocation {
    pub offset: u64,
    pub payload_length: u32,
}

impl RecordLocation {
    fn get_payload_offset(self) -> u64 {
        let page_count = (self.payload_length as usize).div_ceil(PAGE_BYTES);
        self.offset + (HEADER_BYTES + page_count * CHECKSUM_BYTES) as u64
    }

    /// Returns the offset at which the next record starts.
    pub fn get_end(self) -> u64 {
        self.get_payload_offset() + u64::from(self.payload_length)
    }
}

fn compute_header_checksum(kind: RecordKind, location: RecordLocation) -> u32 {
    crc32fast::hash(&encode(&(kind, location)))
}

/// A file of records. Every error names the file.
#[derive(Clone)]
pub(super) struct RecordFile {
    name: Arc<str>,
    file: Arc<dyn File>,
}

/// Reads a payload sequentially, and verifies the pages that it touches.
pub(super) struct PayloadReader<'a> {
    file: &'a RecordFile,
    location: RecordLocation,
    position: u32,
}

impl io::Read for PayloadReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (buffer.len()).min((self.location.payload_length - self.position) as usize);
        let range = self.position..self.position + length as u32;
        let bytes = (self.file.read_range(self.location, range)).map_err(io::Error::other)?;
        buffer[..length].copy_from_slice(&bytes);
        self.position += length as u32;
        Ok(length)
    }
}

impl RecordFile {
    pub fn new(name: &str, file: Arc<dyn File>) -> Self {
        Self {
            name: name.into(),
            file,
        }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_handle(&self) -> Arc<dyn File> {
        self.file.clone()
    }

    pub fn open(file_system: &dyn FileSystem, name: &str) -> Result<Self> {
        let file = file_system
            .open_file(name)
            .map_err(HistoryError::wrap_io("open", name))?;
        Ok(Self::new(name, file))
    }

    /// Creates the empty file `name`, and replaces one that a failed attempt has left.
    pub fn create_temporary(file_system: &dyn FileSystem, name: &str) -> Result<Self> {
        let file = match file_system.create_file(name) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                (file_system.remove_file(name)).and_then(|()| file_system.create_file(name))
            }
            file => file,
        };
        let file = file.map_err(HistoryError::wrap_io("create", name))?;
        Ok(Self::new(name, file))
    }

    /// Creates or replaces the file `name` with what `write` stores. After a crash, the file is
    /// either complete or unchanged.
    pub fn create_atomically<T>(
        file_system: &dyn FileSystem,
        name: &str,
        write: impl FnOnce(&Self) -> Result<T>,
    ) -> Result<T> {
        let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
        let file = Self::create_temporary(file_system, &temporary_name)?;
        let file = Self::new(name, file.file);
        let output = write(&file)?;
        file.sync()?;
        file_system
            .rename_file(&temporary_name, name)
            .and_then(|()| file_system.sync_directory())
            .map_err(HistoryError::wrap_io("rename", &temporary_name))?;
        Ok(output)
    }

    /// Creates or replaces the file `name` with a copy of this one, atomically.
    pub fn copy_to(&self, file_system: &dyn FileSystem, name: &str) -> Result<()> {
        Self::create_atomically(file_system, name, |copy| {
            self.copy_range(0..self.get_length()?, copy)
        })
    }

    pub fn get_length(&self) -> Result<u64> {
        self.file
            .get_length()
            .map_err(HistoryError::wrap_io("stat", &self.name))
    }

    pub fn truncate(&self, length: u64) -> Result<()> {
        self.file
            .truncate(length)
            .map_err(HistoryError::wrap_io("truncate", &self.name))
    }

    pub fn sync(&self) -> Result<()> {
        self.file
            .sync()
            .map_err(HistoryError::wrap_io("sync", &self.name))
    }

    /// Writes the bytes in `range` again, so that the next sync stores them.
    pub fn rewrite_range(&self, range: Range<u64>) -> Result<()> {
        self.copy_range(range, self)
    }

    fn copy_range(&self, range: Range<u64>, destination: &Self) -> Result<()> {
        const STEP_BYTES: u64 = 1 << 20;
        for offset in range.clone().step_by(STEP_BYTES as usize) {
            let bytes = self.read_bytes(offset, STEP_BYTES.min(range.end - offset) as usize)?;
            destination.write_bytes(offset, &bytes)?;
        }
        Ok(())
    }

    /// Builds the error for corrupt data at `offset`.
    pub fn report_corruption(&self, offset: u64, reason: impl Display) -> HistoryError {
        HistoryError::Corrupt {
            file_name: self.name.to_string(),
            offset,
            reason: reason.to_string(),
        }
    }

    /// Writes `value` as the first record and returns the offset of the second.
    pub fn write_file_header(&self, value: &impl BorshSerialize) -> Result<u64> {
        let payload = encode(&(FORMAT_VERSION, value));
        Ok(self
            .write_record(0, RecordKind::FileHeader, &payload)?
            .get_end())
    }

    /// Returns the value in the first record and the offset of the second.
    pub fn read_file_header<T: BorshDeserialize>(&self) -> Result<(T, u64)> {
        let (_, location) = self.read_record_header(0)?;
        let version = self.read_value(location, 0..2)?;
        if version != FORMAT_VERSION {
            return Err(HistoryError::UnsupportedVersion {
                file_name: self.name.to_string(),
                actual: version,
                expected: FORMAT_VERSION,
            });
        }
        Ok((
            self.read_value(location, 2..location.payload_length)?,
            location.get_end(),
        ))
    }

    /// Writes one record at `offset`, without a sync.
    pub fn write_record(
        &self,
        offset: u64,
        kind: RecordKind,
        payload: &[u8],
    ) -> Result<RecordLocation> {
        self.write_record_in_steps(offset, kind, payload, usize::MAX)
    }

    /// Writes one record at `offset`, with a sync between steps of `step_bytes` and none after the last.
    pub fn write_record_in_steps(
        &self,
        offset: u64,
        kind: RecordKind,
        payload: &[u8],
        step_bytes: usize,
    ) -> Result<RecordLocation> {
        let payload_length =
            u32::try_from(payload.len()).map_err(|_| HistoryError::RecordTooLarge {
                byte_count: payload.len(),
            })?;
        let location = RecordLocation {
            offset,
            payload_length,
        };
        let mut prefix = encode(&(
            kind,
            payload_length,
            compute_header_checksum(kind, location),
        ));
        for page in payload.chunks(PAGE_BYTES) {
            prefix.extend(crc32fast::hash(page).to_le_bytes());
        }
        // A small record takes one write, so overwriting a segment header is atomic.
        if payload.len() <= PAGE_BYTES {
            prefix.extend(payload);
            return self.write_bytes(offset, &prefix).map(|()| location);
        }
        self.write_bytes(offset, &prefix)?;
        for (index, step) in payload.chunks(step_bytes).enumerate() {
            if index > 0 {
                self.sync()?;
            }
            self.write_bytes(
                location.get_payload_offset() + (index * step_bytes) as u64,
                step,
            )?;
        }
        Ok(location)
    }

    /// Reads and verifies the header of the record at `offset`.
    pub fn read_record_header(&self, offset: u64) -> Result<(RecordKind, RecordLocation)> {
        let bytes = self.read_bytes(offset, HEADER_BYTES)?;
        let (kind, payload_length, checksum): (_, _, u32) = self.decode_value(offset, &bytes)?;
        let location = RecordLocation {
            offset,
            payload_length,
        };
        if checksum != compute_header_checksum(kind, location) {
            return Err(self.report_corruption(offset, "record header checksum mismatch"));
        }
        Ok((kind, location))
    }

    /// Reads and verifies a whole payload.
    pub fn read_payload(&self, location: RecordLocation) -> Result<Vec<u8>> {
        self.read_range(location, 0..location.payload_length)
    }

    /// Returns a reader of a payload from `position` on, which must be within it.
    pub fn open_payload(&self, location: RecordLocation, position: u32) -> PayloadReader<'_> {
        PayloadReader {
            file: self,
            location,
            position,
        }
    }

    /// Reads `range` of a payload and verifies the pages that it touches.
    pub fn read_range(&self, location: RecordLocation, range: Range<u32>) -> Result<Vec<u8>> {
        if self.read_record_header(location.offset)?.1 != location {
            return Err(self.report_corruption(
                location.offset,
                "record length differs from its index entry",
            ));
        }
        if range.start > range.end || range.end > location.payload_length {
            let reason = format!(
                "range {range:?} exceeds payload length {}",
                location.payload_length
            );
            return Err(self.report_corruption(location.offset, reason));
        }
        let (start, end) = (range.start as usize, range.end as usize);
        let pages = start / PAGE_BYTES..end.div_ceil(PAGE_BYTES);
        let checksums = self.read_bytes(
            location.offset + (HEADER_BYTES + pages.start * CHECKSUM_BYTES) as u64,
            pages.len() * CHECKSUM_BYTES,
        )?;
        let aligned_start = pages.start * PAGE_BYTES;
        let aligned_end = (pages.end * PAGE_BYTES).min(location.payload_length as usize);
        let offset = location.get_payload_offset() + aligned_start as u64;
        let mut bytes = self.read_bytes(offset, aligned_end - aligned_start)?;
        let mismatch = bytes
            .chunks(PAGE_BYTES)
            .zip(checksums.chunks(CHECKSUM_BYTES))
            .position(|(page, checksum)| crc32fast::hash(page).to_le_bytes() != checksum);
        if let Some(page_index) = mismatch {
            let page_offset = offset + (page_index * PAGE_BYTES) as u64;
            return Err(self.report_corruption(page_offset, "page checksum mismatch"));
        }
        bytes.truncate(end - aligned_start);
        bytes.drain(..start - aligned_start);
        Ok(bytes)
    }

    /// Reads, verifies and decodes `range` of a payload.
    pub fn read_value<T: BorshDeserialize>(
        &self,
        location: RecordLocation,
        range: Range<u32>,
    ) -> Result<T> {
        self.decode_value(location.offset, &self.read_range(location, range)?)
    }

    /// Reads, verifies and decodes `range` of a payload as items of `item_bytes` each.
    pub fn read_array<T: BorshDeserialize>(
        &self,
        location: RecordLocation,
        range: Range<u32>,
        item_bytes: u32,
    ) -> Result<Vec<T>> {
        self.read_range(location, range)?
            .chunks(item_bytes as usize)
            .map(|bytes| self.decode_value(location.offset, bytes))
            .collect()
    }

    /// Decodes `bytes`, which were read from the record at `offset`.
    pub fn decode_value<T: BorshDeserialize>(&self, offset: u64, bytes: &[u8]) -> Result<T> {
        borsh::from_slice(bytes).map_err(|error| self.report_corruption(offset, error))
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        (self.file.write_at(offset, bytes)).map_err(HistoryError::wrap_io("write", &self.name))
    }

    fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        match self.file.read_at(offset, &mut bytes) {
            Ok(()) => Ok(bytes),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(self
                    .report_corruption(offset, format!("file ends within the next {length} bytes")))
            }
            Err(error) => Err(HistoryError::wrap_io("read", &self.name)(error)),
        }
    }
}
