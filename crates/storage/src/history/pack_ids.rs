//! The id of the last block of each archived pack that is known to be of this node's chain.
//!
//! The file saves following the parent ids through the whole archive after each restart. It is
//! never synced: an entry that fails its checksum is unknown, and is found again.

use std::io::ErrorKind;
use std::sync::Arc;

use meterchain_types::{Hash, encode};

use super::error::{HistoryError, Result};
use crate::file_system::{File, FileSystem};

pub(super) const PACK_IDS_FILE_NAME: &str = "archived-ids";
/// An id and its checksum.
const ENTRY_BYTES: usize = 36;

pub(super) struct PackIds {
    file: Arc<dyn File>,
    pack_block_count: u64,
}

fn encode_entry(height: u64, id: Hash) -> Vec<u8> {
    encode(&(id, crc32fast::hash(&encode(&(height, id)))))
}

impl PackIds {
    pub fn open(file_system: &dyn FileSystem, pack_block_count: u64) -> Result<Self> {
        let file = file_system.open_file(PACK_IDS_FILE_NAME);
        Ok(Self {
            file: file.map_err(HistoryError::wrap_io("open", PACK_IDS_FILE_NAME))?,
            pack_block_count,
        })
    }

    pub fn open_or_create(file_system: &dyn FileSystem, pack_block_count: u64) -> Result<Self> {
        match file_system.create_file(PACK_IDS_FILE_NAME) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                Err(HistoryError::wrap_io("create", PACK_IDS_FILE_NAME)(error))
            }
            _ => Self::open(file_system, pack_block_count),
        }
    }

    /// Returns the id of the block before `height`, which starts a pack.
    pub fn read_id(&self, height: u64) -> Result<Option<Hash>> {
        let mut entry = [0; ENTRY_BYTES];
        match self.file.read_at(self.get_offset(height), &mut entry) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
            result => result.map_err(HistoryError::wrap_io("read", PACK_IDS_FILE_NAME))?,
        }
        let id = Hash(std::array::from_fn(|index| entry[index]));
        Ok((encode_entry(height, id) == entry).then_some(id))
    }

    /// Stores the `id` of the block before `height`, which starts a pack.
    pub fn write_id(&self, height: u64, id: Hash) -> Result<()> {
        (self.file)
            .write_at(self.get_offset(height), &encode_entry(height, id))
            .map_err(HistoryError::wrap_io("write", PACK_IDS_FILE_NAME))
    }

    /// Makes the file and its ids durable.
    pub fn sync(&self, file_system: &dyn FileSystem) -> Result<()> {
        (self.file.sync().and_then(|()| file_system.sync_directory()))
            .map_err(HistoryError::wrap_io("sync", PACK_IDS_FILE_NAME))
    }

    fn get_offset(&self, height: u64) -> u64 {
        height / self.pack_block_count * ENTRY_BYTES as u64
    }
}
