//! The heights that the local packs hold. It is all that a node keeps in memory about them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::error::{HistoryError, Result};
use super::record::RecordFile;
use crate::file_system::FileSystem;

const FILE_NAME: &str = "packs";
const SUFFIX: &str = ".pack";

/// Returns the name of the pack whose range starts at `start_height`, a multiple of its block count.
pub(super) fn get_pack_name(start_height: u64) -> String {
    format!("{start_height:012}{SUFFIX}")
}

pub(super) fn parse_pack_name(name: &str) -> Option<u64> {
    let height = name.strip_suffix(SUFFIX)?.parse().ok()?;
    (name == get_pack_name(height)).then_some(height)
}

/// The content of the file `packs`. The range ends at or after the start of the block log.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct PackRange {
    /// Only the first pack can lack the first blocks of its range, after pruning or a snapshot.
    /// The last one ends early from a backfill until the chain has completed its range.
    pub heights: Range<u64>,
    /// The slot of the first block, if there is one.
    pub first_slot: u64,
    pub byte_count: u64,
}

impl PackRange {
    pub fn starting_at(height: u64) -> Self {
        Self {
            heights: height..height,
            first_slot: 0,
            byte_count: 0,
        }
    }

    /// Reads the file, which must exist if the directory's `names` include a pack. Packs that end
    /// before `log_start_height` belong to a history that a snapshot has replaced.
    pub fn load(
        file_system: &dyn FileSystem,
        names: &[String],
        log_start_height: u64,
    ) -> Result<Self> {
        let range: Self = match RecordFile::open(file_system, FILE_NAME) {
            Err(HistoryError::MissingFile { .. })
                if names.iter().all(|name| parse_pack_name(name).is_none()) =>
            {
                Self::starting_at(log_start_height)
            }
            file => file?.read_file_header()?.0,
        };
        if range.heights.end < log_start_height {
            return Ok(Self::starting_at(log_start_height));
        }
        Ok(range)
    }

    /// Replaces the file atomically. This is the commit point of adding and of removing a pack.
    pub fn store(&self, file_system: &dyn FileSystem) -> Result<()> {
        RecordFile::create_atomically(file_system, FILE_NAME, |file| {
            file.write_file_header(self).map(drop)
        })
    }

    /// Returns the heights after which the packs are named.
    pub fn list_start_heights(&self, pack_block_count: u64) -> impl Iterator<Item = u64> + use<> {
        self.align_heights(pack_block_count)
            .step_by(pack_block_count as usize)
    }

    pub fn align_heights(&self, pack_block_count: u64) -> Range<u64> {
        match self.heights.clone() {
            heights if heights.is_empty() => heights,
            Range { start, end } => start - start % pack_block_count..end,
        }
    }
}
