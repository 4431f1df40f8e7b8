//! Keeps the final state on disk, as atomic checkpoints in a log of pages.

mod collection;
mod import;
mod migration;
mod page_log;
mod past_heights;
mod preload;
mod record;
mod sorter;

use std::{
    ops::RangeInclusive,
    path::Path,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use meterchain_state::{
    ChangeSet, Checkpoint, Lease, PageWriter, Pager, PastState, SegmentIds, State, StoredState,
    Stream,
};
use meterchain_types::{LocalFault, SignedHeader};
use parking_lot::Mutex;

pub use self::import::StateImport;
use self::{
    collection::Collector,
    page_log::{PageLog, Segments, compress_page, convert_error},
    past_heights::{ChangeCache, PastHeights},
    record::{CheckpointRecord, StateRecord},
};
use crate::{DiskFileSystem, FileSystem};

/// The limits of a [`StateStore`].
#[derive(Clone, Copy, Debug)]
pub struct StateConfig {
    /// The memory budget for stored pages.
    pub cache_bytes: usize,
    /// The length at which a file is complete. Garbage is collected by whole files.
    pub segment_bytes: u64,
    /// How many heights below the newest stay readable.
    pub past_height_count: u64,
    /// The free disk space that past heights and garbage leave to others.
    pub reserved_bytes: u64,
}

impl Default for StateConfig {
    fn default() -> Self {
        Self {
            cache_bytes: 384 << 20,
            segment_bytes: 32 << 20,
            // Ten minutes.
            past_height_count: 1_200,
            reserved_bytes: 0,
        }
    }
}

/// The resource use of a [`StateStore`].
#[derive(Clone, Copy, Debug)]
pub struct StateStatistics {
    /// The memory of the cached pages.
    pub cached_bytes: usize,
    /// The length of all segments.
    pub disk_bytes: u64,
    /// The number of pages read since the store was opened.
    pub page_read_count: u64,
}

/// The durable state. After a crash, the node replays the blocks that follow the checkpoint.
#[derive(Clone)]
pub struct StateStore(Arc<Shared>);

struct Shared {
    /// Locked before `latest`, and held during disk writes.
    stored: Mutex<Stored>,
    latest: Mutex<Latest>,
    /// [`State::get_dirtied_bytes`] of the stored state.
    stored_dirtied_bytes: AtomicUsize,
    change_cache: ChangeCache,
    config: StateConfig,
    files: Arc<dyn FileSystem>,
    pager: Arc<Pager>,
    segments: Segments,
}

struct Stored {
    log: PageLog,
    /// What is durable.
    record: CheckpointRecord,
    checkpoint: Checkpoint,
    previous_checkpoint_bytes: u64,
    /// Alive while an import is in progress.
    import: Weak<Lease>,
}

struct Latest {
    /// `None` before genesis.
    header: Option<SignedHeader>,
    state: State,
    past_heights: PastHeights,
}

impl Stored {
    /// Syncs the log, and then durably applies `change` to the record.
    fn update_record(
        &mut self,
        files: &dyn FileSystem,
        change: impl FnOnce(&mut CheckpointRecord),
    ) -> Result<(), LocalFault> {
        let mut record = self.record.clone();
        record.stream_ends = self.log.sync()?;
        change(&mut record);
        record.write(files)?;
        self.record = record;
        Ok(())
    }
}

impl StateStore {
    /// Opens the state in `files` with the default limits.
    pub fn open(files: Arc<dyn FileSystem>) -> Result<Self, LocalFault> {
        Self::open_with_config(files, StateConfig::default())
    }

    /// Opens the state in `files`.
    pub fn open_with_config(
        files: Arc<dyn FileSystem>,
        config: StateConfig,
    ) -> Result<Self, LocalFault> {
        let record = CheckpointRecord::read(&*files)?;
        let (ends, oldest_segments) = (record.stream_ends, record.get_oldest_segments());
        let mut log = PageLog::open(files.clone(), config.segment_bytes, ends, oldest_segments)?;
        // Past heights and snapshots end with their process, and a full disk may allow no checkpoint
        // until their segments are deleted. After SIGKILL, the record may not be durable yet.
        files.sync_directory().map_err(convert_error)?;
        log.delete_segments(oldest_segments)?;
        let pager = Pager::new(Box::new(log.segments.clone()), config.cache_bytes);
        let (checkpoint, latest) = open_active_state(&pager, &record, &log)?;
        Ok(Self(Arc::new(Shared {
            segments: log.segments.clone(),
            stored: Mutex::new(Stored {
                log,
                record,
                checkpoint,
                previous_checkpoint_bytes: 0,
                import: Weak::new(),
            }),
            latest: latest.into(),
            stored_dirtied_bytes: AtomicUsize::new(0),
            change_cache: ChangeCache::default(),
            config,
            files,
            pager,
        })))
    }

    /// Opens or creates the state in `directory`, and migrates it from an earlier format. Only one
    /// process at a time can open it.
    pub fn open_directory(
        directory: impl AsRef<Path>,
        config: StateConfig,
    ) -> Result<Self, LocalFault> {
        let files = DiskFileSystem::open(&directory).map_err(convert_error)?;
        let store = Self::open_with_config(Arc::new(files), config)?;
        migration::migrate_directory(directory.as_ref(), &store)?;
        preload::start_preload(store.0.segments.clone()).map_err(convert_error)?;
        Ok(store)
    }

    /// Returns the newest final state, which after `open` is the stored checkpoint. Returns
    /// `None` before genesis.
    pub fn load_checkpoint(&self) -> Result<Option<(SignedHeader, State)>, LocalFault> {
        let Latest { header, state, .. } = &*self.0.latest.lock();
        Ok(header.clone().map(|header| (header, state.clone())))
    }

    /// Calls `observer` whenever any reader cannot read a stored page. Only the first call has an effect.
    pub fn observe_read_faults(&self, observer: impl Fn(&LocalFault) + Send + Sync + 'static) {
        drop(self.0.segments.fault_observer.set(Box::new(observer)));
    }

    /// Returns the state to build genesis on. If the store has a final state already, the result
    /// is independent of the store.
    pub fn get_empty_state(&self) -> State {
        let latest = self.0.latest.lock();
        match latest.header {
            None => latest.state.clone(),
            Some(_) => State::empty(),
        }
    }

    /// Records the state after the final block `header`, for the next checkpoint. It must descend
    /// from a state of this store. A block that is not above the newest one is ignored.
    pub fn finalize(&self, header: &SignedHeader, state: &State) {
        let mut latest = self.0.latest.lock();
        let previous_height = latest.header.as_ref().map(|header| header.height);
        if previous_height >= Some(header.height) {
            return;
        }
        match state.take_changes_since(&latest.state) {
            Some(change_sets)
                if previous_height.is_some_and(|height| height + 1 == header.height) =>
            {
                latest.past_heights.add_block(header.height, change_sets)
            }
            _ => latest.past_heights = PastHeights::new(header.height, state.to_reader()),
        }
        latest.header = Some(header.clone());
        let _previous_state = std::mem::replace(&mut latest.state, state.clone());
        // The previous state is freed after the lock is released.
        drop(latest);
    }

    /// Returns the contents after the final block `height`, or `None` if they are not retained.
    /// It may read from the disk.
    pub fn read_state_at(&self, height: u64) -> Result<Option<PastState>, LocalFault> {
        let latest = self.0.latest.lock();
        let past_height = match &latest.header {
            Some(header) if header.height == height => {
                return Ok(Some(latest.state.clone().into()));
            }
            Some(header) if header.height > height => {
                latest.past_heights.find_heights(height, height)
            }
            _ => None,
        };
        drop(latest);
        let load =
            |past: past_heights::PastHeight| past.load(&self.0.segments, &self.0.change_cache);
        past_height.map(load).transpose()
    }

    /// Returns the writes of the final block `height`, oldest first, or `None` if they are not
    /// retained. It may read from the disk.
    pub fn read_changes_at(&self, height: u64) -> Result<Option<Vec<Arc<ChangeSet>>>, LocalFault> {
        let block = self.0.latest.lock().past_heights.find_block(height);
        (block.map(|block| block.load_changes(&self.0.segments, &self.0.change_cache))).transpose()
    }

    /// Returns whether the contents and the writes of `heights` are retained, and few enough for
    /// repeated reads to find them in memory.
    pub fn can_cache_heights(&self, heights: RangeInclusive<u64>) -> bool {
        let (first_height, last_height) = heights.into_inner();
        let past = (self.0.latest.lock().past_heights).find_heights(first_height, last_height);
        past.is_some_and(|past| past.fits_cache())
    }

    /// Returns the lowest height for which [`Self::read_state_at`] has a result.
    pub fn get_first_readable_height(&self) -> Option<u64> {
        self.0.latest.lock().past_heights.get_first_height()
    }

    /// Estimates the memory of the final changes that no checkpoint holds. It does not wait for one.
    pub fn get_unstored_bytes(&self) -> usize {
        let dirtied_bytes = self.0.latest.lock().state.get_dirtied_bytes();
        dirtied_bytes.saturating_sub(self.0.stored_dirtied_bytes.load(Relaxed))
    }

    /// Returns the number of threads that computed the newest final state, and that will store it.
    pub fn get_thread_count(&self) -> usize {
        self.0.latest.lock().state.get_workers().thread_count()
    }

    /// Returns the operations among which the reads that wait for the disk count.
    pub fn get_disk_operations(&self) -> meterchain_platform::DiskOperations {
        self.0.pager.get_disk_operations()
    }

    /// Returns the current resource use. It does not wait for a checkpoint.
    pub fn get_statistics(&self) -> StateStatistics {
        StateStatistics {
            cached_bytes: self.0.pager.get_resident_bytes(),
            disk_bytes: self.count_bytes_before(SegmentIds::NONE),
            page_read_count: self.0.pager.get_read_count(),
        }
    }

    /// Writes and syncs the newest final state, collects garbage, and returns the height that is
    /// now durable. Blocks its caller, but neither readers nor `finalize`.
    pub fn checkpoint(&self) -> Result<Option<u64>, LocalFault> {
        let stored = &mut *self.0.stored.lock();
        let Some((header, state)) = self.load_checkpoint()? else {
            return Ok(None);
        };
        let height = header.height;
        if (stored.record.active.as_ref()).is_none_or(|active| active.header.height != height) {
            self.write_checkpoint(stored, header, state)?;
            let leased_segments = self.0.pager.find_oldest_leased_segments();
            let oldest_segments = leased_segments.select_older(stored.record.get_oldest_segments());
            stored.log.delete_segments(oldest_segments)?;
        }
        Ok(Some(height))
    }

    fn write_checkpoint(
        &self,
        stored: &mut Stored,
        header: SignedHeader,
        state: State,
    ) -> Result<(), LocalFault> {
        let (height, start_bytes) = (header.height, stored.log.written_bytes);
        let collector = Collector {
            segments: &self.0.segments,
            segment_bytes: self.0.config.segment_bytes,
            oldest_segments: stored.checkpoint.get_lease().get_oldest_segments(),
            head_segments: stored.log.get_head_segments(),
            live_bytes: (stored.record.active.as_ref())
                .map(|active| active.state.get_stored_bytes())
                .unwrap_or_default(),
            previous_checkpoint_bytes: stored.previous_checkpoint_bytes,
            spare_bytes: self.get_spare_bytes()?,
        };
        let min_segments = collector.select_min_segments();
        let unstored_changes = self.0.latest.lock().past_heights.list_unstored(height);
        let (workers, mut change_locations) = (state.get_workers(), Vec::new());
        for batch in unstored_changes.chunks(workers.thread_count()) {
            for page in workers.map(batch, |(_, changes)| compress_page(changes.as_bytes())) {
                change_locations.push(stored.log.append_page(Stream::Young, &page)?);
            }
        }
        let pending = (stored.checkpoint).write_state(&state, min_segments, &mut stored.log)?;
        let active = StateRecord::new(header, pending.stored.clone())?;
        stored.update_record(&*self.0.files, |record| {
            record.active = Some(active);
            // A snapshot that replay has overtaken is never installed, and would keep all later segments.
            record
                .staged
                .take_if(|staged| staged.header.height <= height);
        })?;

        let lease = create_lease(&self.0.pager, &pending.stored, &stored.log);
        let reader = pending.stored.open_reader(&self.0.pager, lease.clone());
        let retained_bytes = self.count_bytes_before(lease.get_oldest_segments());
        stored.checkpoint.advance(pending, lease);
        stored.previous_checkpoint_bytes = stored.log.written_bytes - start_bytes;
        (self.0.stored_dirtied_bytes).store(state.get_dirtied_bytes(), Relaxed);
        for ((changes, _), location) in unstored_changes.iter().zip(change_locations) {
            changes.mark_stored(location);
        }

        // Past heights take at most half of the space that would be spare without them.
        let is_disk_short = retained_bytes > self.get_spare_bytes()?;
        let past_heights = &mut self.0.latest.lock().past_heights;
        let min_height = match past_heights.get_first_height() {
            Some(first_height) if is_disk_short => first_height.midpoint(height + 1),
            _ => 0,
        };
        let min_height = min_height.max(height.saturating_sub(self.0.config.past_height_count));
        past_heights.add_base(height, reader, min_height);
        Ok(())
    }

    fn get_spare_bytes(&self) -> Result<u64, LocalFault> {
        let available_bytes = self.0.files.get_available_bytes().map_err(convert_error)?;
        Ok(available_bytes.saturating_sub(self.0.config.reserved_bytes))
    }

    fn count_bytes_before(&self, end_segments: SegmentIds) -> u64 {
        let count_stream_bytes = |stream| {
            let lengths = self.0.segments.list_lengths(stream).into_iter();
            let older =
                lengths.filter(move |(segment_id, _)| *segment_id < end_segments.get(stream));
            older.map(|(_, length)| length).sum::<u64>()
        };
        Stream::ALL.map(count_stream_bytes).iter().sum()
    }
}

/// Keeps the pages of `state`, and all that are appended later.
fn create_lease(pager: &Pager, state: &StoredState, log: &PageLog) -> Lease {
    pager.create_lease(
        state
            .get_oldest_segments()
            .select_older(log.get_head_segments()),
    )
}

fn open_active_state(
    pager: &Arc<Pager>,
    record: &CheckpointRecord,
    log: &PageLog,
) -> Result<(Checkpoint, Latest), LocalFault> {
    let stored = (record.active.as_ref()).map_or(&StoredState::EMPTY, |active| &active.state);
    let lease = create_lease(pager, stored, log);
    let (checkpoint, state) = Checkpoint::open(pager, stored, lease.clone())?;
    let header = record.active.as_ref().map(|active| active.header.clone());
    let past_heights = (header.as_ref())
        .map(|header| PastHeights::new(header.height, stored.open_reader(pager, lease)));
    let latest = Latest {
        header,
        state,
        past_heights: past_heights.unwrap_or_default(),
    };
    Ok((checkpoint, latest))
}
