//! The file that names the stored states. Replacing it is the commit point of a checkpoint.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_state::{SegmentIds, StoredState};
use meterchain_types::{LocalFault, SignedHeader, Version, decode, encode};

use super::page_log::{StreamEnd, compress_page, convert_error, decompress_page};
use crate::{file_system::FileSystem, frame_file::read_range};

const FILE_NAME: &str = "checkpoint";
const TEMPORARY_FILE_NAME: &str = "checkpoint.tmp";

/// The stored state after one block.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct StateRecord {
    pub header: SignedHeader,
    pub state: StoredState,
}

impl StateRecord {
    pub fn new(header: SignedHeader, state: StoredState) -> Result<Self, LocalFault> {
        let root = state.get_summary().hash;
        if root != header.state_root {
            return Err(LocalFault::Corruption(format!(
                "the state checkpoint at height {} has root {root}, expected {}",
                header.height, header.state_root
            )));
        }
        Ok(Self { header, state })
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct CheckpointRecord {
    version: Version<2>,
    pub stream_ends: [StreamEnd; 2],
    /// `None` before genesis.
    pub active: Option<StateRecord>,
    /// A complete import that is not in use yet.
    pub staged: Option<StateRecord>,
}

impl CheckpointRecord {
    pub fn read(files: &dyn FileSystem) -> Result<Self, LocalFault> {
        let file = match files.open_file(FILE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            result => result.map_err(convert_error)?,
        };
        let stored = (file.get_length())
            .and_then(|length| read_range(&*file, 0..length))
            .map_err(convert_error)?;
        let bytes = decompress_page(&stored).ok_or_else(|| {
            LocalFault::Corruption(format!("state file {FILE_NAME} fails its checksum"))
        })?;
        // An intact record that does not decode is from a newer build, and must not be discarded.
        decode(&bytes).map_err(|error| {
            LocalFault::Storage(format!(
                "state file {FILE_NAME} has an unknown format: {error}"
            ))
        })
    }

    pub fn write(&self, files: &dyn FileSystem) -> Result<(), LocalFault> {
        let stored = compress_page(&encode(self));
        let replace_file = || {
            let file = create_temporary_file(files, TEMPORARY_FILE_NAME)?;
            file.write_at(0, &stored)?;
            file.sync()?;
            files.rename_file(TEMPORARY_FILE_NAME, FILE_NAME)?;
            files.sync_directory()
        };
        replace_file().map_err(convert_error)
    }

    /// Returns the oldest segments that either state uses.
    pub fn get_oldest_segments(&self) -> SegmentIds {
        let records = self.active.iter().chain(&self.staged);
        records.fold(SegmentIds::NONE, |oldest, record| {
            oldest.select_older(record.state.get_oldest_segments())
        })
    }
}

/// Creates the file `name`, in place of one that a crash left.
pub(super) fn create_temporary_file(
    files: &dyn FileSystem,
    name: &str,
) -> io::Result<std::sync::Arc<dyn crate::file_system::File>> {
    match files.create_file(name) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            files.remove_file(name)?;
            files.create_file(name)
        }
        result => result,
    }
}
