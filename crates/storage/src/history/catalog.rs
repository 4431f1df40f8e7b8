//! The list of segments, and its recovery from the files.

mod unlisted_packs;

use std::ops::Range;
use std::sync::Arc;

use meterchain_types::{FinalBlock, Hash, SignedHeader};

use super::HistoryConfig;
use super::base::Base;
use super::block_index::BlockRow;
use super::detached::DetachedHistory;
use super::error::{HistoryError, Result};
use super::index_file::get_index_name;
use super::log::{SegmentLog, get_log_name};
use super::pack::Pack;
use super::pack_range::{PackRange, is_tail_name, parse_pack_name};
use super::record::{RecordFile, TEMPORARY_SUFFIX};
use super::segment::{Segment, read_final_bytes};
use crate::file_system::FileSystem;

/// The first block of some part of the history.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct HistoryStart {
    pub height: u64,
    pub slot: u64,
}

impl HistoryStart {
    pub fn of_pack(pack: &Pack) -> Self {
        Self {
            height: pack.header.heights.start,
            slot: pack.header.first_slot,
        }
    }

    /// Returns whether no earlier block can have `slot` or a later one.
    pub fn covers_slot(self, slot: u64) -> bool {
        self.height == 0 || self.slot <= slot
    }
}

/// The stored history. It has at least one segment, and only the last one grows.
#[derive(Clone)]
pub(super) struct Catalog {
    pub base: Arc<Base>,
    pub packs: PackRange,
    pub segments: Vec<Arc<Segment>>,
    pub detached: DetachedHistory,
}

impl Catalog {
    /// Follows the sealed segments from the base to the active one, whose log it returns.
    /// Only that log is read, unless an index file is missing or damaged.
    pub fn recover(
        file_system: &Arc<dyn FileSystem>,
        config: &HistoryConfig,
    ) -> Result<(Self, SegmentLog)> {
        // After SIGKILL, a file can be visible although its directory entry is not durable.
        file_system
            .sync_directory()
            .map_err(HistoryError::wrap_io("sync", "."))?;
        let base = Arc::new(Base::load(&**file_system)?);
        remove_files(&**file_system, |name, _| name.ends_with(TEMPORARY_SUFFIX))?;
        let names = list_files(&**file_system)?;
        if base.first_segment_number == 0
            && names
                .iter()
                .all(|name| parse_segment_number(name).is_none())
        {
            SegmentLog::create(&**file_system, 0, 0, Hash::ZERO)?;
        }
        let has_log = |number| names.binary_search(&get_log_name(number)).is_ok();
        let mut catalog = Self {
            detached: DetachedHistory::default(),
            base,
            packs: PackRange::starting_at(0),
            segments: Vec::new(),
        };
        loop {
            let number = catalog.base.first_segment_number + catalog.segments.len() as u64;
            if has_log(number) && has_log(number + 1) {
                match Segment::from_index_file(file_system, number) {
                    Err(error) if error.is_corruption() => {}
                    segment => {
                        catalog.push_segment(segment?)?;
                        continue;
                    }
                }
            }
            let (mut log, blocks) = SegmentLog::scan(&**file_system, number)?;
            log.truncate_tail()?;
            let segment = Segment::from_log(file_system, &log, blocks);
            if log.header.is_sealed {
                segment.flush_index()?;
                catalog.push_segment(segment)?;
            } else {
                catalog.push_segment(segment)?;
                let log_start_height = catalog.get_heights().start;
                catalog.packs = PackRange::load(&**file_system, &names, log_start_height)?;
                catalog.detached = DetachedHistory::load(
                    file_system,
                    catalog.base.first_segment_number,
                    catalog.get_local_heights().start,
                )?;
                catalog.adopt_unlisted_packs(&**file_system, &names, config)?;
                if catalog.base.has_snapshot_ids() && catalog.get_local_heights().start == 0 {
                    // They are of no use, and wrong for a state that is rebuilt from genesis.
                    Arc::make_mut(&mut catalog.base).transaction_ids = None;
                }
                let detached_names = catalog
                    .detached
                    .list_transient_files(config.pack_block_count);
                let stale_index = get_index_name(number);
                remove_files(&**file_system, |name, number| {
                    !detached_names.contains(name)
                        && (name == stale_index
                            || is_tail_name(name)
                            || parse_pack_name(name)
                                .is_some_and(|height| !catalog.uses_pack(height, config))
                            || number.is_some_and(|number| !catalog.uses_segment(number)))
                })?;
                return Ok((catalog, log));
            }
        }
    }

    fn uses_pack(&self, start_height: u64, config: &HistoryConfig) -> bool {
        let block_count = config.pack_block_count;
        let holds_pack =
            |packs: &PackRange| packs.align_heights(block_count).contains(&start_height);
        holds_pack(&self.packs)
            || (self.detached.ranges.iter())
                .any(|packs| holds_pack(packs) && start_height + block_count <= packs.heights.end)
    }

    fn uses_segment(&self, number: u64) -> bool {
        (self.base.first_segment_number..=self.split_segments().0.number).contains(&number)
    }

    pub fn push_segment(&mut self, segment: Segment) -> Result<()> {
        let actual = segment.get_heights().start;
        let expected = self
            .segments
            .last()
            .map_or(actual, |previous| previous.get_heights().end);
        if actual != expected {
            let reason = format!("segment starts at height {actual}, expected {expected}");
            return Err(segment.open_log()?.report_corruption(0, reason));
        }
        self.segments.push(Arc::new(segment));
        Ok(())
    }

    /// Returns the active segment and the sealed ones.
    pub fn split_segments(&self) -> (&Arc<Segment>, &[Arc<Segment>]) {
        self.segments
            .split_last()
            .expect("a catalog has an active segment")
    }

    /// Returns the heights of the final blocks in the log.
    pub fn get_heights(&self) -> Range<u64> {
        self.segments[0].get_heights().start..self.split_segments().0.get_heights().end
    }

    /// Returns the heights of the final blocks in the log and in the local packs.
    pub fn get_local_heights(&self) -> Range<u64> {
        let heights = self.get_heights();
        (self.get_local_start()).map_or(heights.start, |start| start.height)..heights.end
    }

    pub fn get_log_start(&self) -> Option<HistoryStart> {
        let summary = self.segments[0].get_summary();
        Some(HistoryStart {
            height: summary.heights.start,
            slot: summary.first_slot?,
        })
    }

    pub fn get_local_start(&self) -> Option<HistoryStart> {
        let pack_start = (self.packs.heights.clone().next()).map(|height| HistoryStart {
            height,
            slot: self.packs.first_slot,
        });
        pack_start.into_iter().chain(self.get_log_start()).min()
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.segments
            .iter()
            .map(|segment| segment.get_stored_bytes())
            .sum::<u64>()
            + self.packs.byte_count
            + self.detached.get_stored_bytes()
    }

    /// Returns the detached ranges of packs and then the latest one, which can be empty.
    pub fn list_packs(&self) -> impl DoubleEndedIterator<Item = &PackRange> {
        self.detached.ranges.iter().chain([&self.packs])
    }

    /// Returns the range of packs that holds `height`.
    pub fn find_packs(&self, height: u64) -> Option<&PackRange> {
        (self.list_packs().rev()).find(|packs| packs.heights.contains(&height))
    }

    /// Returns the ranges of the detached blocks in ascending order, with a gap between any two.
    pub fn list_detached_heights(&self) -> Vec<Range<u64>> {
        let mut ranges = Vec::from_iter(
            (self
                .detached
                .ranges
                .iter()
                .map(|packs| packs.heights.clone()))
            .chain(self.detached.list_segments().map(|(_, heights)| heights)),
        );
        ranges.sort_by_key(|heights| heights.start);
        ranges.dedup_by(|later, earlier| {
            let is_joined = later.start <= earlier.end;
            if is_joined {
                earlier.end = earlier.end.max(later.end);
            }
            is_joined
        });
        ranges
    }

    /// Returns the segment of `height`, and the first height that is read from that segment.
    pub fn find_segment(&self, height: u64) -> Option<(&Segment, u64)> {
        if !self.get_heights().contains(&height) {
            let mut segments = self.detached.list_segments();
            let (segment, heights) = segments.find(|(_, heights)| heights.contains(&height))?;
            return Some((segment, heights.start));
        }
        let is_earlier = |segment: &Arc<Segment>| segment.get_heights().end <= height;
        let segment = &self.segments[self.segments.partition_point(is_earlier)];
        Some((segment, segment.get_heights().start))
    }

    /// Returns the log file and the row of the final block at `height`.
    pub fn locate_block(&self, height: u64) -> Result<Option<(RecordFile, BlockRow)>> {
        let Some((segment, _)) = self.find_segment(height) else {
            return Ok(None);
        };
        Ok(Some((
            segment.open_log()?,
            segment.read_rows(height..height + 1)?[0],
        )))
    }

    pub fn read_block(&self, height: u64) -> Result<Option<FinalBlock>> {
        self.locate_block(height)?
            .map(|(log, row)| log.decode_value(row.block.offset, &read_final_bytes(&log, &row)?))
            .transpose()
    }

    pub fn read_header(&self, height: u64) -> Result<Option<SignedHeader>> {
        self.locate_block(height)?
            .map(|(log, row)| log.read_value(row.block, 0..row.header_length))
            .transpose()
    }

    /// Returns the height of the oldest known seed.
    pub fn get_first_seed_height(&self) -> u64 {
        self.get_heights().start - self.base.seeds.len() as u64
    }

    /// Returns the `seeds_hash` at `height`, if that is before the log and the seeds in `base` reach it.
    pub fn compute_base_seeds_hash(&self, height: u64) -> Option<Hash> {
        let seed_count = (height + 1).checked_sub(self.get_first_seed_height())?;
        (height < self.get_heights().start)
            .then(|| self.base.compute_seeds_hash(seed_count as usize))
    }

    pub fn read_seeds(&self, heights: Range<u64>) -> Result<Vec<Hash>> {
        if heights.is_empty() {
            return Ok(Vec::new());
        }
        let Some(skip_count) = heights.start.checked_sub(self.get_first_seed_height()) else {
            return Err(HistoryError::HeightUnavailable {
                height: heights.start,
            });
        };
        if heights.end > self.get_heights().end {
            return Err(HistoryError::HeightUnavailable {
                height: heights.end - 1,
            });
        }
        let seed_count = (heights.end - heights.start) as usize;
        let mut seeds: Vec<Hash> = self
            .base
            .seeds
            .iter()
            .skip(skip_count as usize)
            .take(seed_count)
            .copied()
            .collect();
        for segment in &self.segments {
            seeds.extend(
                segment
                    .read_rows(heights.clone())?
                    .iter()
                    .map(|row| row.seed),
            );
        }
        Ok(seeds)
    }
}

fn list_files(file_system: &dyn FileSystem) -> Result<Vec<String>> {
    file_system
        .list_files()
        .map_err(HistoryError::wrap_io("list", "."))
}

fn parse_segment_number(name: &str) -> Option<u64> {
    let number = name.split_once('.')?.0.parse().ok()?;
    (name == get_log_name(number) || name == get_index_name(number)).then_some(number)
}

/// Durably removes each file for which `is_obsolete(name, segment_number)` holds.
fn remove_files(
    file_system: &dyn FileSystem,
    is_obsolete: impl Fn(&str, Option<u64>) -> bool,
) -> Result<()> {
    for name in list_files(file_system)? {
        if is_obsolete(&name, parse_segment_number(&name)) {
            file_system
                .remove_file(&name)
                .map_err(HistoryError::wrap_io("remove", &name))?;
        }
    }
    file_system
        .sync_directory()
        .map_err(HistoryError::wrap_io("sync", "."))
}
