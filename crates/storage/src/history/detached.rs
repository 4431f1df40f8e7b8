//! The blocks below the latest range of the history, and the file `detached` that lists them.
//!
//! A snapshot detaches the packs and the log that precede it. Backfills and imports add packs.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::HistoryStore;
use super::error::{HistoryError, Result};
use super::index_file::get_index_name;
use super::log::{SegmentLog, get_log_name};
use super::pack_range::PackRange;
use super::record::RecordFile;
use super::segment::Segment;
use crate::file_system::FileSystem;

const FILE_NAME: &str = "detached";

/// An entry of the file. Release 0.5.0 wrote packs and a log into the same one.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredEntry {
    packs: PackRange,
    segment_numbers: Range<u64>,
    log_heights: Range<u64>,
}

/// The block log from before a snapshot, until packs hold its blocks.
#[derive(Clone)]
pub(super) struct DetachedLog {
    pub segment_numbers: Range<u64>,
    pub heights: Range<u64>,
    /// A segment that cannot be opened is absent.
    pub segments: Vec<Arc<Segment>>,
}

#[derive(Clone, Default)]
pub(super) struct DetachedHistory {
    /// Disjoint, and in ascending order.
    pub ranges: Vec<PackRange>,
    pub logs: Vec<DetachedLog>,
}

impl DetachedHistory {
    /// Reads the list for a latest range that starts at `first_height`, with a log that starts at
    /// `first_segment_number`. It drops the entries of a snapshot that was never committed.
    pub fn load(
        file_system: &Arc<dyn FileSystem>,
        first_segment_number: u64,
        first_height: u64,
    ) -> Result<Self> {
        let mut detached = Self::default();
        let entries: Vec<StoredEntry> = match RecordFile::open(&**file_system, FILE_NAME) {
            Err(HistoryError::MissingFile { .. }) => return Ok(detached),
            file => file?.read_file_header()?.0,
        };
        let stored_bytes = meterchain_types::encode(&entries);
        for entry in entries {
            if entry.segment_numbers.end <= first_segment_number {
                detached.ranges.push(entry.packs);
                detached.logs.push(DetachedLog {
                    segments: open_segments(file_system, entry.segment_numbers.clone())?,
                    segment_numbers: entry.segment_numbers,
                    heights: entry.log_heights,
                });
            }
        }
        detached.remove_duplicates(first_height);
        if meterchain_types::encode(&detached.list_entries()) != stored_bytes {
            detached.store(&**file_system)?;
        }
        Ok(detached)
    }

    /// Replaces the file atomically.
    pub fn store(&self, file_system: &dyn FileSystem) -> Result<()> {
        RecordFile::create_atomically(file_system, FILE_NAME, |file| {
            file.write_file_header(&self.list_entries()).map(drop)
        })
    }

    fn list_entries(&self) -> Vec<StoredEntry> {
        let packs = self.ranges.iter().map(|packs| StoredEntry {
            packs: packs.clone(),
            segment_numbers: 0..0,
            log_heights: 0..0,
        });
        let logs = self.logs.iter().map(|log| StoredEntry {
            packs: PackRange::starting_at(log.heights.start),
            segment_numbers: log.segment_numbers.clone(),
            log_heights: log.heights.clone(),
        });
        packs.chain(logs).collect()
    }

    /// Sorts the ranges, and drops what another range or the latest one, from `first_height` on, holds.
    pub fn remove_duplicates(&mut self, first_height: u64) {
        let ranges = &mut self.ranges;
        ranges.retain(|packs| !packs.heights.is_empty() && packs.heights.start < first_height);
        ranges.sort_by_key(|packs| (packs.heights.start, Reverse(packs.heights.end)));
        ranges.dedup_by(|later, earlier| later.heights.end <= earlier.heights.end);
        for log in &mut self.logs {
            for packs in &self.ranges {
                if packs.heights.contains(&log.heights.start) {
                    log.heights.start = packs.heights.end;
                }
            }
            log.heights.end = log.heights.end.min(first_height);
            let is_obsolete =
                |segment: &mut Arc<Segment>| segment.get_heights().end <= log.heights.start;
            if let Some(last) = log.segments.extract_if(.., is_obsolete).last() {
                log.segment_numbers.start = last.number + 1;
            }
        }
        self.logs.retain(|log| !log.heights.is_empty());
    }

    pub fn find_range_index(&self, height: u64) -> Option<usize> {
        (self.ranges.iter()).position(|packs| packs.heights.contains(&height))
    }

    /// Returns each segment with the heights that are read from it.
    pub fn list_segments(&self) -> impl Iterator<Item = (&Arc<Segment>, Range<u64>)> {
        let segments = self.logs.iter().flat_map(|log| {
            (log.segments.iter()).map(|segment| {
                (
                    segment,
                    intersect_ranges(&segment.get_heights(), &log.heights),
                )
            })
        });
        segments.filter(|(_, heights)| !heights.is_empty())
    }

    pub fn get_stored_bytes(&self) -> u64 {
        let log_bytes = (self.list_segments()).map(|(segment, _)| segment.get_stored_bytes());
        let pack_bytes = self.ranges.iter().map(|packs| packs.byte_count);
        log_bytes.chain(pack_bytes).sum()
    }

    /// Returns the names of all files except the packs that end with their range of heights.
    pub fn list_transient_files(&self, pack_block_count: u64) -> BTreeSet<String> {
        let numbers = (self.logs.iter()).flat_map(|log| log.segment_numbers.clone());
        (numbers.flat_map(|number| [get_log_name(number), get_index_name(number)]))
            .chain((self.ranges.iter()).filter_map(|packs| packs.get_tail_name(pack_block_count)))
            .collect()
    }
}

impl HistoryStore {
    /// Commits `detached`, and removes the files that it no longer needs, except complete packs. The
    /// caller holds the lock `maintenance`.
    pub(super) fn commit_detached(&self, mut detached: DetachedHistory) -> Result<()> {
        let (previous, block_count) = (self.get_catalog(), self.0.config.pack_block_count);
        detached.remove_duplicates(previous.get_local_heights().start);
        detached.store(&*self.0.file_system)?;
        let retained_names = detached.list_transient_files(block_count);
        Arc::make_mut(&mut self.0.catalog.lock()).detached = detached;
        self.0.local_packs.clear();
        let obsolete_names = &previous.detached.list_transient_files(block_count) - &retained_names;
        if !obsolete_names.is_empty() {
            // Waits for the reads that started with the previous catalog.
            drop(self.0.readers.write());
        }
        obsolete_names
            .iter()
            .try_for_each(|name| self.remove_file(name))
    }
}

fn open_segments(
    file_system: &Arc<dyn FileSystem>,
    numbers: Range<u64>,
) -> Result<Vec<Arc<Segment>>> {
    let mut segments = Vec::new();
    for number in numbers {
        let segment = Segment::from_index_file(file_system, number).or_else(|_| {
            let (log, blocks) = SegmentLog::scan(&**file_system, number)?;
            Result::Ok(Segment::from_log(file_system, &log, blocks))
        });
        match segment {
            Err(error) if error.is_corruption() => {
                tracing::warn!(%error, "cannot read a block log from before a snapshot");
            }
            segment => segments.push(Arc::new(segment?)),
        }
    }
    Ok(segments)
}

/// Returns the heights that both ranges have. The result can be empty.
pub fn intersect_ranges(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    left.start.max(right.start)..left.end.min(right.end)
}
