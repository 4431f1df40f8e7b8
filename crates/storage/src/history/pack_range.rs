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

/// Returns whether `name` is that of a pack that ends before its range does.
pub(super) fn is_tail_name(name: &str) -> bool {
    (name
        .strip_suffix(SUFFIX)
        .and_then(|name| name.split_once('-')))
    .is_some_and(|(start, last)| start.parse::<u64>().is_ok() && last.parse::<u64>().is_ok())
}

pub(super) fn parse_pack_name(name: &str) -> Option<u64> {
    let height = name.strip_suffix(SUFFIX)?.parse().ok()?;
    (name == get_pack_name(height)).then_some(height)
}

/// Consecutive packs. Those in the file `packs` end at or after the start of the block log.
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
    /// before `log_start_height` are not part of the latest range.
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

    /// Returns the name of the last pack of a detached range, if that ends before its range of heights.
    /// A later range can start within the same heights, so the name has the last block.
    pub fn get_tail_name(&self, pack_block_count: u64) -> Option<String> {
        let (end, block_count) = (self.heights.end, self.heights.end % pack_block_count);
        (block_count > 0).then(|| format!("{:012}-{:012}{SUFFIX}", end - block_count, end - 1))
    }

    /// Returns the name of the pack of `height` in a detached range.
    pub fn get_detached_name(&self, height: u64, pack_block_count: u64) -> String {
        let start_height = height - height % pack_block_count;
        (self.get_tail_name(pack_block_count))
            .filter(|_| self.heights.end - start_height < pack_block_count)
            .unwrap_or_else(|| get_pack_name(start_height))
    }

    /// Returns the heights of the packs that end with their range of heights.
    pub fn get_complete_heights(&self, pack_block_count: u64) -> Range<u64> {
        self.heights.start..self.heights.end - self.heights.end % pack_block_count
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
