//! The file `detached`: the blocks that a node had before a snapshot. No request reads them until the
//! backfill has closed the gap above them.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::catalog::Catalog;
use super::error::{HistoryError, Result};
use super::log::SegmentLog;
use super::pack_range::PackRange;
use super::record::RecordFile;
use super::segment::Segment;
use crate::file_system::FileSystem;

const FILE_NAME: &str = "detached";

/// The packs and the log that one snapshot has replaced. Their files keep their names.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct DetachedHistory {
    pub packs: PackRange,
    pub segment_numbers: Range<u64>,
    log_heights: Range<u64>,
}

impl DetachedHistory {
    /// Describes the blocks of `catalog`. An incomplete last pack is left out, because the packer can
    /// reuse its name. Its blocks came from a peer.
    pub fn new(catalog: &Catalog, pack_block_count: u64) -> Self {
        let mut detached = Self {
            packs: catalog.packs.clone(),
            segment_numbers: catalog.base.first_segment_number
                ..catalog.split_segments().0.number + 1,
            log_heights: catalog.get_heights(),
        };
        detached.truncate_packs(catalog.packs.heights.end, pack_block_count);
        detached
    }

    /// Reads the list, oldest first, without an entry whose snapshot was never committed.
    pub fn load_list(file_system: &dyn FileSystem, first_segment_number: u64) -> Result<Vec<Self>> {
        let mut list: Vec<Self> = match RecordFile::open(file_system, FILE_NAME) {
            Err(HistoryError::MissingFile { .. }) => Vec::new(),
            file => file?.read_file_header()?.0,
        };
        let stored_count = list.len();
        list.retain(|detached| detached.segment_numbers.end <= first_segment_number);
        if list.len() < stored_count {
            Self::store_list(file_system, &list)?;
        }
        Ok(list)
    }

    /// Replaces the file atomically.
    pub fn store_list(file_system: &dyn FileSystem, list: &[Self]) -> Result<()> {
        RecordFile::create_atomically(file_system, FILE_NAME, |file| {
            file.write_file_header(&list).map(drop)
        })
    }

    pub fn get_first_height(&self) -> u64 {
        (self.packs.heights.clone().next()).unwrap_or(self.log_heights.start)
    }

    /// Leaves out the pack of `height` and all later ones.
    pub fn truncate_packs(&mut self, height: u64, pack_block_count: u64) {
        self.packs.heights.end = (height - height % pack_block_count).max(self.packs.heights.start);
    }

    /// Returns a catalog of the log, unless that is damaged or has none of `heights`.
    pub fn open_log(
        &self,
        file_system: &Arc<dyn FileSystem>,
        current: &Catalog,
        heights: &Range<u64>,
    ) -> Option<Catalog> {
        if self.log_heights.start.max(heights.start) >= self.log_heights.end.min(heights.end) {
            return None;
        }
        let mut catalog = Catalog {
            segments: Vec::new(),
            ..current.clone()
        };
        for number in self.segment_numbers.clone() {
            let segment = Segment::from_index_file(file_system, number).or_else(|_| {
                let (log, blocks) = SegmentLog::scan(&**file_system, number)?;
                Result::Ok(Segment::from_log(file_system, &log, blocks))
            });
            catalog.push_segment(segment.ok()?).ok()?;
        }
        Some(catalog)
    }
}
