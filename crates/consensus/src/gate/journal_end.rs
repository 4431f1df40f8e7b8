//! The position up to which an epoch's journal is known to be synced.
//!
//! The log truncates a damaged page as it does a torn write, which every power loss can leave. This
//! position tells them apart: a log that ends before it has lost a vote that was sent. It is written
//! after the log's sync and needs none itself, because an old or torn value only proves less.

use std::path::Path;

use commonware_cryptography::Crc32;
use commonware_runtime::{Blob, Error, ReadOptions, Storage, WriteOptions};
use meterchain_types::{decode, encode};

use super::record::RECORD_PARTITION;
use crate::steady_context::list_numbered_blobs;

/// A section of the log, and its size in bytes.
pub(crate) type Position = (u64, u64);

const FILE_BYTES: usize = size_of::<Position>() + size_of::<u32>();

/// A file beside the voting record, so that it outlives a deleted journal.
pub(crate) struct JournalEnd<B>(B);

impl<B: Blob> JournalEnd<B> {
    /// Returns the file of `epoch`, and its position, which is `(0, 0)` unless it holds a valid one.
    pub async fn open(
        context: &impl Storage<Blob = B>,
        epoch: u64,
    ) -> Result<(Self, Position), Error> {
        let (blob, length) = context.open(RECORD_PARTITION, &epoch.to_be_bytes()).await?;
        if length < FILE_BYTES as u64 {
            return Ok((Self(blob), (0, 0)));
        }
        let bytes = blob.read_at(0, FILE_BYTES, ReadOptions::default()).await?;
        let position = match decode::<(Position, u32)>(bytes.coalesce().as_ref()) {
            Ok((position, checksum)) if checksum == compute_checksum(position) => position,
            _ => (0, 0),
        };
        Ok((Self(blob), position))
    }

    pub async fn write_position(&self, position: Position) -> Result<(), Error> {
        let bytes = encode(&(position, compute_checksum(position)));
        self.0.write_at(0, bytes, WriteOptions::default()).await
    }
}

/// Returns whether `record_directory`, that of the voting record, holds the end of some journal.
pub fn has_journal_end(record_directory: &Path) -> std::io::Result<bool> {
    Ok(!list_numbered_blobs(record_directory)?.is_empty())
}

pub(super) async fn remove_journal_end(context: &impl Storage, epoch: u64) -> Result<(), Error> {
    let name = epoch.to_be_bytes();
    // Opening creates a missing file, whose removal would fail. A corrupt one does not open.
    drop(context.open(RECORD_PARTITION, &name).await);
    context.remove(RECORD_PARTITION, Some(&name)).await
}

fn compute_checksum(position: Position) -> u32 {
    Crc32::checksum(&encode(&position))
}
