//! Reads of the archive. A pack is used only if a chain of parent ids leads to it from the local history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use meterchain_archive::{Archive, BranchDirectory, ReadPattern};
use meterchain_types::{Certificate, Hash, LocalFault, MAX_LIFETIME_SLOTS, SignedHeader};
use parking_lot::Mutex;

use super::catalog::HistoryStart;
use super::error::{HistoryError, Result};
use super::pack::Pack;
use super::pack_cache::PackCache;
use super::pack_ids::PackIds;
use super::pack_range::{get_pack_name, parse_pack_name};
use super::record::RecordFile;
use super::{HistoryStore, ReadScope};

pub(super) const PACK_PREFIX: &str = "blocks/";
/// Packs that lack their first blocks and found their key taken. Each is named after its first block.
pub(super) const PARTIAL_PREFIX: &str = "partial-blocks/";
/// The most packs that one read links. [`HistoryStore::link_archived_pack`] links the older ones.
const MAX_LINKED_PACKS_PER_READ: u64 = 32;
/// The size of the first listing, which is enough unless foreign objects fill it.
const FIRST_NAME_COUNT: usize = 100;

/// Returns whether a certificate makes a header final.
pub type FinalityCheck<'a> = &'a dyn Fn(&SignedHeader, &Certificate) -> bool;

/// What a history knows about its archive. None of it is stored.
pub(super) struct ArchiveLink {
    pub archive: Archive,
    /// `None` until a listing has found a pack.
    start: Mutex<Option<HistoryStart>>,
    /// The local packs below this height have been found in the archive or written to it.
    pub uploaded_height: AtomicU64,
    /// A snapshot may replace the local blocks below this height.
    pub verified_height: AtomicU64,
    /// The next local pack that [`HistoryStore::scrub_next_pack`] reads.
    pub scrubbed_height: AtomicU64,
    /// The first height of each damaged local pack whose repair has failed.
    pub damaged_heights: Mutex<BTreeSet<u64>>,
    /// Each archived pack from the block before this height on is in [`PackIds`] or in a gap.
    linked_height: AtomicU64,
    /// The last pack of each range of missing or damaged ones that linking or a read has met, and that range's heights.
    pub gap_heights: Mutex<BTreeMap<u64, Range<u64>>>,
    /// The keys of `gap_heights` that are no failure. Each refresh has them checked again.
    pub accepted_gaps: Mutex<BTreeSet<u64>>,
    /// The blocks that the archive declares as lost.
    pub lost_heights: Mutex<Vec<Range<u64>>>,
    /// Held while a pack is read whole to verify its indexes, which bounds the memory for that.
    pub index_verification: Mutex<()>,
    /// Only linked packs.
    pub packs: PackCache,
}

pub(super) fn get_key(directory_prefix: &str, prefix: &str, height: u64) -> String {
    format!("{directory_prefix}{prefix}{}", get_pack_name(height))
}

impl ArchiveLink {
    pub fn new(archive: Archive) -> Self {
        Self {
            archive,
            start: Mutex::default(),
            uploaded_height: AtomicU64::new(0),
            verified_height: AtomicU64::new(0),
            scrubbed_height: AtomicU64::new(0),
            damaged_heights: Mutex::default(),
            linked_height: AtomicU64::new(u64::MAX),
            gap_heights: Mutex::default(),
            accepted_gaps: Mutex::default(),
            lost_heights: Mutex::default(),
            index_verification: Mutex::default(),
            packs: PackCache::default(),
        }
    }

    /// An archive without a known pack is assumed to start at genesis, so that a request fails
    /// instead of being told that its blocks do not exist.
    pub fn get_start(&self) -> HistoryStart {
        self.start.lock().unwrap_or_default()
    }

    /// Lowers a known start to `pack`, which the archive has.
    pub fn record_pack(&self, pack: &Pack) {
        let (start, mut known_start) = (HistoryStart::of_pack(pack), self.start.lock());
        *known_start = known_start.map(|known| known.min(start));
    }

    /// Forgets what was linked to a history that a snapshot has replaced.
    pub fn reset_links(&self) {
        self.linked_height.store(u64::MAX, Ordering::Relaxed);
        self.gap_heights.lock().clear();
        self.accepted_gaps.lock().clear();
        self.packs.clear();
    }

    /// Returns the key of the branch's pack of `heights`.
    pub fn get_pack_key(&self, heights: &Range<u64>) -> String {
        let directory_prefix = self.archive.get_directory_prefix(heights.end - 1);
        get_key(&directory_prefix, PACK_PREFIX, heights.start)
    }

    /// Opens the pack at `key`, which must end where `heights` do. It is not linked.
    pub fn open_pack(&self, key: &str, heights: &Range<u64>, pattern: ReadPattern) -> Result<Pack> {
        let pack = Pack::open(RecordFile::new(key, self.archive.open_object(key, pattern)))?;
        let actual = &pack.header.heights;
        if actual.end != heights.end || !heights.contains(&actual.start) {
            let reason = format!("it has heights {actual:?}, expected {heights:?}");
            return Err(pack.file.report_corruption(0, reason));
        }
        Ok(pack)
    }

    /// Returns the heights after which the first `limit` objects below `prefix` are named.
    pub fn list_heights(
        &self,
        directory_prefix: &str,
        prefix: &str,
        limit: usize,
    ) -> Result<Vec<u64>> {
        let prefix = &format!("{directory_prefix}{prefix}");
        let names = self.archive.list_names(prefix, limit);
        let names = names.map_err(HistoryError::wrap_io("list", prefix))?;
        Ok(Vec::from_iter(
            names.iter().filter_map(|name| parse_pack_name(name)),
        ))
    }

    /// Opens the most complete pack of `heights` whose last block has the id `last_id`. It verifies
    /// what is read from it against that id.
    pub fn open_matching_pack(
        &self,
        heights: &Range<u64>,
        last_id: Hash,
        pattern: ReadPattern,
    ) -> Result<Pack> {
        let open_key = |key: String| {
            let pack = (self.open_pack(&key, heights, pattern)?).enable_verification()?;
            match pack.read_last_id()? {
                id if id == last_id => Ok(pack),
                id => Err(HistoryError::Archive(format!(
                    "{key} is not of this node's chain: its block {} has id {id}, expected {last_id}",
                    heights.end - 1
                ))),
            }
        };
        let pack = open_key(self.get_pack_key(heights));
        let first_height = match &pack {
            Ok(pack) => pack.header.heights.start,
            Err(HistoryError::MissingFile { .. } | HistoryError::Io { .. }) => heights.start,
            Err(_) => heights.end,
        };
        if first_height > heights.start {
            let directory_prefix = &self.archive.get_directory_prefix(heights.end - 1);
            for height in self.list_heights(directory_prefix, PARTIAL_PREFIX, usize::MAX)? {
                if (heights.start..first_height).contains(&height)
                    && let result @ (Ok(_) | Err(HistoryError::Io { .. })) =
                        open_key(get_key(directory_prefix, PARTIAL_PREFIX, height))
                {
                    return result;
                }
            }
        }
        pack
    }

    /// Counts `error`. Damage in the archive is no corruption of this node's data.
    pub fn report_error(&self, error: HistoryError) -> HistoryError {
        self.archive.record_error();
        HistoryError::Archive(error.describe_archive_failure())
    }
}

impl HistoryStore {
    /// Returns a handle whose reads continue in the archive below the local history. Such reads
    /// can take seconds or fail, so consensus and replay must not use it.
    pub fn with_archive(&self) -> Self {
        Self(
            self.0.clone(),
            ReadScope {
                reads_archive: true,
                ..self.1
            },
        )
    }

    /// Returns a handle that reads only the local disk, as the one that `open` returns does.
    pub fn without_archive(&self) -> Self {
        Self(
            self.0.clone(),
            ReadScope {
                reads_archive: false,
                ..self.1
            },
        )
    }

    /// Returns the node's archive.
    pub fn get_archive(&self) -> Option<&Archive> {
        Some(&self.0.archive.as_ref()?.archive)
    }

    /// Returns whether `height` precedes the local history and is expected in the archive.
    pub fn is_only_in_archive(&self, height: u64) -> bool {
        (self.0.archive.as_ref()).is_some_and(|link| link.get_start().height <= height)
            && height < self.get_catalog().get_local_heights().start
    }

    /// Returns whether finding a transaction with `expiry_slot` can read the archive.
    pub fn searches_archive(&self, expiry_slot: u64) -> bool {
        let start = self.get_start_for_slot(expiry_slot.saturating_sub(MAX_LIFETIME_SLOTS));
        start.is_some_and(|start| self.is_only_in_archive(start.height))
    }

    /// Asks the archive for its first block, and returns whether that is genesis. Otherwise other
    /// nodes can add earlier blocks at any time.
    pub fn refresh_archive_start(&self) -> std::result::Result<bool, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(true);
        };
        let start = (self.find_archive_start(link)).map_err(|error| link.report_error(error))?;
        *link.start.lock() = start;
        self.list_lost_heights()?;
        link.accepted_gaps.lock().clear();
        Ok(start.is_some_and(|start| start.height == 0))
    }

    fn find_archive_start(&self, link: &ArchiveLink) -> Result<Option<HistoryStart>> {
        let mut first_heights = None;
        'search: for directory in link.archive.list_directories() {
            for limit in [FIRST_NAME_COUNT, usize::MAX] {
                let mut packs = self
                    .list_directory_packs(link, &directory, limit)?
                    .into_iter();
                first_heights = packs.next();
                if first_heights.is_some() {
                    break 'search;
                }
            }
        }
        let Some(heights) = first_heights else {
            return Ok(None);
        };
        let open_pack = || {
            let pack = self.open_archived_pack(link, heights.start)?;
            match pack.header.heights.start > heights.start {
                true => {
                    link.open_matching_pack(&heights, pack.read_last_id()?, ReadPattern::Sparse)
                }
                false => Ok(pack),
            }
        };
        Ok(Some(match open_pack() {
            // With this slot, every search that may need the damaged pack reads it and fails.
            Err(error) if error.is_corruption() => HistoryStart {
                height: heights.start,
                slot: 0,
            },
            pack => HistoryStart::of_pack(&pack?),
        }))
    }

    /// Returns the heights of each pack among the first `limit` of `directory` that starts on the
    /// branch, in ascending order.
    pub(super) fn list_directory_packs(
        &self,
        link: &ArchiveLink,
        directory: &BranchDirectory,
        limit: usize,
    ) -> Result<Vec<Range<u64>>> {
        let heights = link.list_heights(&directory.prefix, PACK_PREFIX, limit)?;
        let get_heights = |height| {
            Some(self.get_pack_heights(height))
                .filter(|heights| heights.start == height && height < directory.heights.end)
        };
        Ok(heights.into_iter().filter_map(get_heights).collect())
    }

    /// Opens the branch's pack of `height`. It is not linked.
    pub(super) fn open_archived_pack(&self, link: &ArchiveLink, height: u64) -> Result<Pack> {
        let heights = self.get_pack_heights(height);
        link.open_pack(&link.get_pack_key(&heights), &heights, ReadPattern::Sparse)
    }

    /// Links the newest archived pack that is not linked yet, and returns whether there was one. It
    /// skips missing and damaged packs, and then fails for as long as one remains. Call it from one
    /// background thread.
    pub fn link_archived_pack(
        &self,
        is_final: FinalityCheck,
    ) -> std::result::Result<bool, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(false);
        };
        let (local_heights, linked_height) = (
            self.get_catalog().get_local_heights(),
            link.linked_height.load(Ordering::Relaxed),
        );
        let Some(start) = (*link.start.lock()).filter(|start| start.height < local_heights.start)
        else {
            return Ok(false);
        };
        let ids = self.open_pack_ids()?;
        let link_pack = |heights: &Range<u64>| {
            let pack = self.open_linked_pack(link, heights, ReadPattern::Sparse)?;
            pack.read_header(heights.start.max(start.height)).map(drop)
        };
        let find_linked_height = || {
            let accepted_gaps = link.accepted_gaps.lock().clone();
            let is_pending =
                |height: &u64| !accepted_gaps.contains(&self.get_pack_heights(*height).start);
            let is_complete = |height| self.get_pack_heights(height).end <= local_heights.end;
            let mut unlinked_heights = start.height..linked_height.min(local_heights.start);
            let Some(height) = unlinked_heights.next_back().filter(is_pending) else {
                let gap_height = (link.gap_heights.lock().keys().copied())
                    .rfind(|height| is_pending(height) && is_complete(*height));
                let Some(gap_height) = gap_height else {
                    return Ok(None);
                };
                if let Err(error) = link_pack(&self.get_pack_heights(gap_height)) {
                    self.accept_gap(link, gap_height, error)?;
                    return Ok(Some(linked_height));
                }
                link.gap_heights.lock().remove(&gap_height);
                return Ok(Some(gap_height));
            };
            let heights = self.get_pack_heights(height);
            let skip_pack = || {
                let end_height = self.link_below_gap(link, &ids, heights.start, is_final)?;
                let gap = end_height.unwrap_or(start.height)..heights.end;
                link.gap_heights.lock().insert(heights.start, gap);
                Result::Ok(end_height)
            };
            // No archive has this pack before the chain completes it, which a halted one never does.
            if !is_complete(height) {
                let is_skipped = link.gap_heights.lock().contains_key(&heights.start);
                return if is_skipped { Ok(None) } else { skip_pack() };
            }
            match (ids.read_id(heights.start)?).map_or_else(|| link_pack(&heights), |_| Ok(())) {
                Ok(()) => Ok(Some(heights.start)),
                Err(error @ HistoryError::Io { .. }) => Err(error),
                Err(error) => {
                    let end_height = skip_pack()?;
                    if end_height.is_none() {
                        self.accept_gap(link, heights.start, error)?;
                    }
                    Ok(end_height.or(Some(linked_height)))
                }
            }
        };
        let Some(height) = find_linked_height().map_err(|error| link.report_error(error))? else {
            return Ok(false);
        };
        let ordering = Ordering::Relaxed;
        // This fails if a snapshot has reset the links meanwhile.
        (link.linked_height)
            .compare_exchange(linked_height, height, ordering, ordering)
            .ok();
        Ok(true)
    }

    /// Returns the heights around `height` whose archived packs are known to be missing or damaged.
    pub fn find_archive_gap(&self, height: u64) -> Option<Range<u64>> {
        let gaps = self.0.archive.as_ref()?.gap_heights.lock();
        gaps.values().find(|gap| gap.contains(&height)).cloned()
    }

    /// Runs `read` on the archived pack of `height`.
    pub(super) fn read_archived_pack<T>(
        &self,
        link: &ArchiveLink,
        height: u64,
        read: impl FnOnce(&Pack) -> Result<T>,
    ) -> Result<T> {
        let heights = self.get_pack_heights(height);
        let open_pack = || {
            self.open_linked_pack(link, &heights, ReadPattern::Random)
                .inspect_err(|error| {
                    if error.is_corruption() {
                        (link.gap_heights.lock().entry(heights.start)).or_insert(heights.clone());
                    }
                })
        };
        (link.packs.read_pack(height, open_pack, read)).map_err(|error| {
            match self.find_lost_end_height(link, height, &error) {
                Some(next_height) => HistoryError::LostBlocks { next_height },
                None => link.report_error(error),
            }
        })
    }

    /// Follows the parent ids from the nearest known one down to the pack of `heights`.
    fn open_linked_pack(
        &self,
        link: &ArchiveLink,
        heights: &Range<u64>,
        pattern: ReadPattern,
    ) -> Result<Pack> {
        let (ids, block_count) = (self.open_pack_ids()?, self.0.config.pack_block_count);
        let mut end_heights =
            (0..MAX_LINKED_PACKS_PER_READ).map(|index| heights.end + index * block_count);
        let (mut end_height, mut last_id) = loop {
            let Some(end_height) = end_heights.next() else {
                return Err(HistoryError::Archive(format!(
                    "blocks {heights:?} are not linked to this node's chain yet"
                )));
            };
            if let Some(id) = self.find_id_before(&ids, end_height)? {
                break (end_height, id);
            }
        };
        loop {
            let current = end_height - block_count..end_height;
            let is_last = current == *heights;
            let pattern = if is_last {
                pattern
            } else {
                ReadPattern::Sparse
            };
            let pack = link.open_matching_pack(&current, last_id, pattern)?;
            if !is_last || pack.header.heights == current {
                (end_height, last_id) =
                    (current.start, pack.read_header(current.start)?.0.parent_id);
                ids.write_id(end_height, last_id)?;
            }
            if is_last {
                return Ok(pack);
            }
        }
    }

    /// Returns the id of this chain's block before `height`, if the local disk has it.
    pub(super) fn find_id_before(&self, ids: &PackIds, height: u64) -> Result<Option<Hash>> {
        let local = self.without_archive().hide_unproven_blocks();
        if let Some(header) = local.find_header(height - 1)? {
            return Ok(Some(header.id()));
        }
        match local.find_header(height)? {
            Some(header) => Ok(Some(header.parent_id)),
            None => ids.read_id(height),
        }
    }

    pub(super) fn open_pack_ids(&self) -> Result<PackIds> {
        let (file_system, block_count) = (&*self.0.file_system, self.0.config.pack_block_count);
        PackIds::open(file_system, block_count).or_else(|_| {
            // A snapshot removes the file and replaces the history under this lock.
            let _maintenance = self.0.maintenance.lock();
            PackIds::open_or_create(file_system, block_count)
        })
    }

    /// Returns the archive if this handle reads it.
    pub(super) fn get_archive_link(&self) -> Option<&ArchiveLink> {
        self.0.archive.as_ref().filter(|_| self.1.reads_archive)
    }
}
