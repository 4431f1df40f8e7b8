//! The durable block log, with indexes by height, transaction id, sender, sponsor and topic.
//!
//! Blocks move from the log into compressed packs, and from there into an archive if the node has
//! one; `docs/internals/storage.md` describes the files. The *latest range* ends with
//! the final block, and *detached* blocks precede it. Locks are taken in the
//! order `packing`, `maintenance`, `writer`, `readers`, `branch_proofs`, `catalog`.

mod ancestors;
mod archive_branch;
mod archive_checks;
mod archive_gaps;
mod archive_import;
mod archive_link;
mod archiving;
mod backfill;
mod base;
mod block_index;
mod block_reader;
mod catalog;
mod detached;
mod detached_pruning;
mod error;
mod index_file;
mod joining;
mod lineage_file;
mod log;
mod lost_blocks;
mod owed_calls;
mod pack;
mod pack_cache;
mod pack_ids;
mod pack_range;
mod pack_repair;
mod packing;
mod read;
mod record;
mod retention;
mod search;
mod segment;
mod stored_transaction;
mod tagging;
mod tags;
mod totals;
mod totals_reader;
mod unproven_ranges;
mod verified_indexes;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use meterchain_archive::Archive;
use meterchain_types::{Block, FinalBlock, Hash, LocalFault};
use parking_lot::{Mutex, MutexGuard, RwLock};
use serde::{Deserialize, Serialize};

use self::archive_link::ArchiveLink;
use self::catalog::Catalog;
use self::error::HistoryError;
use self::lineage_file::StoredLineages;
use self::log::SegmentLog;
use self::owed_calls::KeptCalls;
use self::pack::PackWriter;
use self::pack_cache::PackCache;
use self::segment::Segment;
use self::tags::LogTags;
use self::unproven_ranges::BranchProofs;
use crate::file_system::FileSystem;

pub use self::ancestors::ProvenIds;
pub use self::archive_import::ArchivedBranch;
pub use self::archive_link::FinalityCheck;
pub use self::backfill::BlockInserter;
pub use self::detached::intersect_ranges;
pub use self::owed_calls::TransactionCalls;
pub(crate) use self::owed_calls::{decode_digest, list_digests};
pub use self::pack::limit_pack_threads;
pub use self::search::{HistoryCursor, HistoryFilter, HistoryPage, InvalidCursor};
pub use self::stored_transaction::StoredTransaction;
pub use self::tags::TopicSource;
pub use self::totals::BlockTotals;

/// The disk limits of a [`HistoryStore`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistoryConfig {
    /// The size at which a log segment is sealed. A restart scans one segment.
    pub segment_bytes: u64,
    /// The number of blocks in a pack. It is part of the format: only tests change it.
    pub pack_block_count: u64,
    /// The size above which the oldest blocks are removed. `None` keeps every block.
    pub retention_bytes: Option<u64>,
    /// The free disk space below which writes fail, so that the node stops before the disk is full.
    pub min_free_bytes: u64,
}

impl Default for HistoryConfig {
    fn default() -> Self {
        Self {
            segment_bytes: 64 << 20,
            pack_block_count: 128,
            retention_bytes: None,
            min_free_bytes: 256 << 20,
        }
    }
}

/// Final blocks and the candidates above them. Clones share one store.
///
/// Reads never wait for a sync, and they see only durable blocks.
#[derive(Clone)]
pub struct HistoryStore(Arc<Shared>, ReadScope);

/// Which blocks a handle reads.
#[derive(Clone, Copy, Default)]
struct ReadScope {
    reads_archive: bool,
    hides_unproven_blocks: bool,
}

struct Shared {
    file_system: Arc<dyn FileSystem>,
    config: HistoryConfig,
    /// The next pack with the blocks that it has so far. The commit of any pack holds this lock.
    packing: Mutex<Option<PackWriter>>,
    /// Serializes the operations that replace the base or write index files.
    maintenance: Mutex<()>,
    writer: Mutex<Writer>,
    /// Held by every read, so that files are removed only after the reads that can reach them.
    readers: RwLock<()>,
    catalog: Mutex<Arc<Catalog>>,
    /// The height of the last state checkpoint that `maintain` was told of.
    checkpoint_height: AtomicU64,
    /// See [`HistoryStore::set_required_height`].
    required_height: AtomicU64,
    /// Whether the detached ranges have been compared with the seeds in `base`.
    are_seeds_compared: AtomicBool,
    local_packs: PackCache,
    /// A height in each local pack that may be damaged, and that no archive repairs.
    unrepaired_heights: Mutex<BTreeSet<u64>>,
    /// The damage in the log that prevents all further packing.
    log_corruption: OnceLock<String>,
    /// See [`HistoryStore::set_packing_deferred`].
    is_packing_deferred: AtomicBool,
    /// See [`HistoryStore::set_packing_paused`].
    is_packing_paused: AtomicBool,
    log_tags: LogTags,
    /// The local packs from this height on have been checked for an index of tags.
    tagged_height: AtomicU64,
    archive: Option<ArchiveLink>,
    lineages: Mutex<StoredLineages>,
    kept_calls: Mutex<KeptCalls>,
    branch_proofs: Mutex<BranchProofs>,
}

struct Writer {
    log: SegmentLog,
    /// The first write error. The state of the file is unknown after it, so no write may follow.
    failure: Option<String>,
}

impl Writer {
    fn modify_log<T>(
        &mut self,
        modify: impl FnOnce(&mut SegmentLog) -> error::Result<T>,
    ) -> error::Result<T> {
        modify(&mut self.log).inspect_err(|error| self.failure = Some(error.to_string()))
    }
}

impl HistoryStore {
    /// Opens or creates the history in `file_system`.
    ///
    /// A torn write that was never acknowledged is dropped, and a damaged index is rebuilt. Other
    /// damage gives [`LocalFault::Corruption`], here or from the read that meets it.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        config: HistoryConfig,
    ) -> Result<Self, LocalFault> {
        Self::open_with_archive(file_system, config, None)
    }

    /// Opens a history that removes no block before it has verified it in `archive`.
    /// It does not access the archive, and the handle reads only the local disk.
    pub fn open_with_archive(
        file_system: Arc<dyn FileSystem>,
        config: HistoryConfig,
        archive: Option<Archive>,
    ) -> Result<Self, LocalFault> {
        let (catalog, log) = Catalog::recover(&file_system, &config)?;
        let store = Self(
            Arc::new(Shared {
                lineages: StoredLineages::load(&*file_system)?.into(),
                branch_proofs: BranchProofs::load(&*file_system)?.into(),
                kept_calls: KeptCalls::load(&*file_system)?.into(),
                file_system,
                config,
                packing: Mutex::default(),
                maintenance: Mutex::default(),
                writer: Mutex::new(Writer { log, failure: None }),
                readers: RwLock::default(),
                catalog: Mutex::new(Arc::new(catalog)),
                checkpoint_height: AtomicU64::new(0),
                required_height: AtomicU64::new(u64::MAX),
                are_seeds_compared: AtomicBool::new(false),
                local_packs: PackCache::default(),
                unrepaired_heights: Mutex::default(),
                log_corruption: OnceLock::new(),
                is_packing_deferred: AtomicBool::new(false),
                is_packing_paused: AtomicBool::new(false),
                log_tags: LogTags::default(),
                tagged_height: AtomicU64::new(u64::MAX),
                archive: archive.map(ArchiveLink::new),
            }),
            ReadScope::default(),
        );
        store.select_archive_branch();
        Ok(store)
    }

    /// Durably stores a block that may become final. Storing it again does nothing.
    pub fn store_candidate(&self, block: &Block) -> Result<(), LocalFault> {
        Ok(self
            .prepare_append()?
            .modify_log(|log| log.append_candidate(block))?)
    }

    /// Returns the ids of the stored candidates above the final height.
    pub fn list_candidate_ids(&self) -> Result<BTreeSet<Hash>, LocalFault> {
        Ok(self.lock_writer()?.log.list_candidate_ids())
    }

    /// Returns the candidate `block_id` if it is above the final height. It can wait for a sync.
    pub fn read_candidate(&self, block_id: &Hash) -> Result<Option<Block>, LocalFault> {
        Ok(self.lock_writer()?.log.read_candidate(block_id)?)
    }

    /// Returns all stored candidates, parents before children. Their total size has no bound.
    pub fn load_candidates(&self) -> Result<Vec<Block>, LocalFault> {
        Ok(self.lock_writer()?.log.read_candidates()?)
    }

    /// Appends `blocks` atomically, with one sync. They are durable and readable on return.
    ///
    /// They must extend the final chain, and the last must have a certificate unless it is genesis.
    /// For a stored candidate, only the certificate is written.
    pub fn append_final(&self, blocks: &[FinalBlock]) -> Result<(), LocalFault> {
        if blocks.is_empty() {
            return Ok(());
        }
        let mut writer = self.prepare_append()?;
        writer.log.check_final(blocks)?;
        let finalized = writer.modify_log(|log| log.append_final(blocks))?;
        self.get_catalog()
            .split_segments()
            .0
            .extend(&writer.log, finalized);
        Ok(())
    }

    /// Prunes, seals a full segment and writes index files. Call it every few seconds from a
    /// background task. Pruning keeps what a restart from the durable state checkpoint at
    /// `checkpoint_height` reads. It fails once packing has met a damaged block in the log.
    pub fn maintain(&self, checkpoint_height: u64) -> Result<(), LocalFault> {
        if let Some(message) = self.0.log_corruption.get() {
            return Err(LocalFault::Corruption(message.clone()));
        }
        let _maintenance = self.0.maintenance.lock();
        (self.0.checkpoint_height).store(checkpoint_height, Ordering::Relaxed);
        self.prune_history()?;
        self.rotate_log(&mut *self.lock_writer()?, self.0.config.segment_bytes)?;
        for segment in self.get_catalog().split_segments().1 {
            segment.flush_index()?;
        }
        Ok(())
    }

    /// Returns the total size of the log, its indexes and the local packs.
    pub fn get_stored_bytes(&self) -> u64 {
        self.get_catalog().get_stored_bytes()
    }

    /// Returns the free space of the disk.
    pub fn get_available_bytes(&self) -> Result<u64, LocalFault> {
        Ok(self
            .0
            .file_system
            .get_available_bytes()
            .map_err(HistoryError::wrap_io("stat", "."))?)
    }

    fn check_free_space(&self, min_free_bytes: u64) -> error::Result<()> {
        let available_bytes = (self.0.file_system.get_available_bytes())
            .map_err(HistoryError::wrap_io("stat", "."))?;
        if available_bytes < min_free_bytes {
            return Err(HistoryError::LowDiskSpace {
                available_bytes,
                min_free_bytes,
            });
        }
        Ok(())
    }

    fn prepare_append(&self) -> Result<MutexGuard<'_, Writer>, LocalFault> {
        self.check_free_space(self.0.config.min_free_bytes)?;
        let mut writer = self.lock_writer()?;
        // Rotation takes several syncs, so an append does it only if `maintain` has fallen behind.
        self.rotate_log(&mut writer, self.0.config.segment_bytes.saturating_mul(4))?;
        Ok(writer)
    }

    fn lock_writer(&self) -> error::Result<MutexGuard<'_, Writer>> {
        let writer = self.0.writer.lock();
        match writer.failure.clone() {
            Some(reason) => Err(HistoryError::Poisoned { reason }),
            None => Ok(writer),
        }
    }

    /// Seals the active segment if it has a final block and at least `min_bytes` bytes.
    fn rotate_log(&self, writer: &mut Writer, min_bytes: u64) -> error::Result<()> {
        if writer.log.length < min_bytes || writer.log.next_height == writer.log.header.first_height
        {
            return Ok(());
        }
        writer.modify_log(|log| {
            // Counts the candidates after the last finalization in the segment's size.
            self.get_catalog()
                .split_segments()
                .0
                .extend(log, Vec::new());
            log.rotate_segment(&*self.0.file_system)?;
            let segment = Segment::from_log(&self.0.file_system, log, Vec::new());
            Arc::make_mut(&mut self.0.catalog.lock()).push_segment(segment)
        })
    }

    fn get_catalog(&self) -> Arc<Catalog> {
        let catalog = self.0.catalog.lock().clone();
        match self.1.hides_unproven_blocks {
            true => self.filter_catalog(catalog),
            false => catalog,
        }
    }

    /// Runs `read` while no log of its catalog can be removed.
    fn read_catalog<T>(&self, read: impl FnOnce(&Catalog) -> error::Result<T>) -> error::Result<T> {
        let _reader = self.0.readers.read();
        read(&self.get_catalog())
    }
}
