//! Gaps in the archive that the operator has accepted.
//!
//! An empty `lost/FIRST-LAST` declares that no node has those blocks. It hides no block: it changes
//! only how a gap that ends exactly at `LAST` is reported.

use std::ops::Range;

use meterchain_archive::ReadPattern;
use meterchain_types::LocalFault;

use super::HistoryStore;
use super::archive_link::ArchiveLink;
use super::error::{HistoryError, Result};

const PREFIX: &str = "lost/";

impl HistoryStore {
    /// Reads the archive's declarations into `lost_heights` of `link`, and returns them.
    fn load_lost_heights(&self, link: &ArchiveLink) -> Result<Vec<Range<u64>>> {
        let parse_name = |name: &String| {
            let (first, last) = name.split_once('-')?;
            Some(first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?)
        };
        let mut ranges = Vec::new();
        let own = (link.archive.list_directories().into_iter()).map(|own| (own, u64::MAX));
        let forks = self.list_fork_directories(link)?.into_iter().map(|fork| {
            let end_height = fork.heights.end;
            (fork, end_height)
        });
        for (directory, end_height) in forks.chain(own) {
            let prefix = directory.prefix + PREFIX;
            let names = link.archive.list_names(&prefix, usize::MAX);
            let names = names.map_err(HistoryError::wrap_io("list", &prefix))?;
            let declared = names.iter().filter_map(parse_name);
            ranges.extend(declared.filter(|lost: &Range<u64>| lost.end < end_height));
        }
        link.lost_heights.lock().clone_from(&ranges);
        Ok(ranges)
    }

    /// Declares the blocks between the archive's end and a writer's first block as lost, because the
    /// network continues from that history, and returns their heights. An earlier gap stays a failure,
    /// since other nodes can have its blocks.
    pub fn declare_lost_blocks(&self) -> std::result::Result<Option<Range<u64>>, LocalFault> {
        let Some(link) = self.get_writable_link() else {
            return Ok(None);
        };
        let end_height = self.get_catalog().get_local_heights().start;
        let heights = match self.find_last_archived_height()? {
            Some(height) => Some(height + 1..end_height),
            // An archive that has only a snapshot lacks every earlier block.
            None => (self.find_last_restorable_height()?).map(|_| 0..end_height),
        };
        let Some(heights) = heights.filter(|heights| !heights.is_empty()) else {
            return Ok(None);
        };
        let directory_prefix = link.archive.get_directory_prefix(u64::MAX);
        let key = format!(
            "{directory_prefix}{PREFIX}{:012}-{:012}",
            heights.start,
            heights.end - 1
        );
        (link.archive.write_empty_object(&key))
            .map_err(|error| link.report_error(HistoryError::wrap_io("upload", &key)(error)))?;
        Ok(Some(heights))
    }

    /// Returns the heights that the archive declares as lost.
    pub fn list_lost_heights(&self) -> std::result::Result<Vec<Range<u64>>, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(Vec::new());
        };
        Ok((self.load_lost_heights(link)).map_err(|error| link.report_error(error))?)
    }

    /// Adds the gap whose last pack starts at `gap_height` to `accepted_gaps` if a declaration
    /// explains all of it. Otherwise it returns `error`, with which that pack failed.
    pub(super) fn accept_gap(
        &self,
        link: &ArchiveLink,
        gap_height: u64,
        error: HistoryError,
    ) -> Result<()> {
        let gap = self.find_widest_gap(link, gap_height);
        let Some(gap) = gap.filter(|_| !matches!(error, HistoryError::Io { .. })) else {
            return Err(error);
        };
        let explains_gap = |lost: &Range<u64>| {
            // A gap can include intact packs below the lost blocks, if nothing links those to this chain.
            self.get_pack_heights(lost.end - 1).end == gap.end
                && (lost.start <= gap.start
                    || self.open_archived_pack(link, lost.start - 1).is_ok())
                && matches!(self.with_archive().find_header(lost.end), Ok(Some(_)))
        };
        if !self.load_lost_heights(link)?.iter().any(explains_gap) {
            return Err(error);
        }
        link.accepted_gaps.lock().insert(gap_height);
        Ok(())
    }

    /// Returns the height after the lost blocks that make the read of `height` fail with `error`.
    pub(super) fn find_lost_end_height(
        &self,
        link: &ArchiveLink,
        height: u64,
        error: &HistoryError,
    ) -> Option<u64> {
        let gap = self.find_widest_gap(link, height);
        let is_cause = |lost: &&Range<u64>| match &gap {
            _ if matches!(error, HistoryError::Io { .. }) => false,
            Some(gap) if self.get_pack_heights(lost.end - 1).end == gap.end => height < lost.end,
            _ => lost.contains(&height) && error.is_corruption(),
        };
        let ranges = link.lost_heights.lock().clone();
        // The pack of another branch serves no read, so only this branch's directories count.
        let is_absent = |height| {
            let (directories, pattern) = (link.archive.list_directories(), ReadPattern::Sparse);
            let pack = (link.list_marked_packs()).and_then(|marks| {
                self.open_live_pack_among(link, &directories, &marks, height, pattern)
            });
            matches!(pack, Ok(None) | Err(HistoryError::MissingFile { .. }))
        };
        // A declaration remains after a writer has filled its gap, or a later recovery has extended it.
        (ranges.iter().filter(is_cause).map(|lost| lost.end)).find(|&end_height| {
            is_absent(end_height - 1) && matches!(self.find_header(end_height), Ok(Some(_)))
        })
    }

    /// Returns the part of `heights` after all lost blocks that precede `slot`.
    pub(super) fn skip_lost_blocks(&self, mut heights: Range<u64>, slot: u64) -> Range<u64> {
        let ranges = (self.get_archive_link()).map(|link| link.lost_heights.lock().clone());
        for lost in ranges.into_iter().flatten().rev() {
            if heights.contains(&lost.end)
                && matches!(self.find_header(lost.end), Ok(Some(header)) if header.slot <= slot)
            {
                heights.start = lost.end;
            }
        }
        heights
    }

    /// A read records a single pack as a gap, which can lie within one that linking has found.
    fn find_widest_gap(&self, link: &ArchiveLink, height: u64) -> Option<Range<u64>> {
        let gaps = link.gap_heights.lock();
        gaps.values().rfind(|gap| gap.contains(&height)).cloned()
    }
}
