//! Keeps the final state on disk, as atomic checkpoints.

mod import;
mod layout;

use std::sync::{
    Arc, Weak,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use meterchain_state::{Checkpoint, State, Summary};
use meterchain_types::{LocalFault, SignedHeader, Version};
use parking_lot::Mutex;

pub(crate) use self::import::StateImport;
use self::layout::{ACTIVE_RECORD, CheckpointRecord, check_markers, create_reader, encode_changes};
use crate::key_value::{Bank, KeyValueStore};

/// The contents after a recent final block. Use it only as a `StateReader`.
pub type PastState = State;

/// The durable state. After a crash, the node replays the blocks that follow the checkpoint.
#[derive(Clone)]
pub struct StateStore(Arc<Shared>);

struct Shared {
    /// Locked before `latest`, and held during disk writes.
    stored: Mutex<Stored>,
    latest: Mutex<Latest>,
    /// [`State::get_dirtied_bytes`] of the stored state.
    stored_dirtied_bytes: AtomicUsize,
    cache_bytes: usize,
    store: Arc<dyn KeyValueStore>,
}

struct Stored {
    checkpoint: Checkpoint,
    bank: Bank,
    height: Option<u64>,
    /// Alive while an import writes to the other bank.
    import: Weak<()>,
}

#[derive(Clone)]
struct Latest {
    /// `None` before genesis.
    header: Option<SignedHeader>,
    state: State,
}

impl StateStore {
    /// The default memory budget for tree pages.
    pub const DEFAULT_CACHE_BYTES: usize = 384 << 20;

    /// Opens the state in `store` with the default memory budget.
    pub fn open(store: Arc<dyn KeyValueStore>) -> Result<Self, LocalFault> {
        Self::open_with_cache(store, Self::DEFAULT_CACHE_BYTES)
    }

    /// Opens the state in `store`. Each checkpoint evicts the pages that exceed `cache_bytes`.
    pub fn open_with_cache(
        store: Arc<dyn KeyValueStore>,
        cache_bytes: usize,
    ) -> Result<Self, LocalFault> {
        let (stored, latest) = open_active_checkpoint(&*store)?;
        Ok(Self(Arc::new(Shared {
            stored: stored.into(),
            latest: latest.into(),
            stored_dirtied_bytes: AtomicUsize::new(0),
            cache_bytes,
            store,
        })))
    }

    /// Returns the newest final state, which after `open` is the stored checkpoint. Returns
    /// `None` before genesis.
    pub fn load_checkpoint(&self) -> Result<Option<(SignedHeader, State)>, LocalFault> {
        let Latest { header, state } = self.0.latest.lock().clone();
        Ok(header.map(|header| (header, state)))
    }

    /// Returns the state to build genesis on. If the store has a final state already, the result
    /// is independent of the store.
    pub fn get_empty_state(&self) -> State {
        match &*self.0.latest.lock() {
            Latest {
                header: None,
                state,
            } => state.clone(),
            _ => State::empty(),
        }
    }

    /// Records the state after the final block `header`, for the next checkpoint. It must descend
    /// from a state of this store. A block that is not above the newest one is ignored.
    pub fn finalize(&self, header: &SignedHeader, state: &State) {
        let mut replacement = Latest {
            header: Some(header.clone()),
            state: state.clone(),
        };
        let mut latest = self.0.latest.lock();
        if latest
            .header
            .as_ref()
            .is_none_or(|latest| latest.height < header.height)
        {
            // The previous state is freed after the lock is released.
            std::mem::swap(&mut *latest, &mut replacement);
        }
    }

    /// Returns the contents after the final block `height`, or `None` if they are not retained.
    pub fn read_state_at(&self, height: u64) -> Result<Option<PastState>, LocalFault> {
        let latest = self.load_checkpoint()?;
        Ok(latest.and_then(|(header, state)| (header.height == height).then_some(state)))
    }

    /// Returns the lowest height for which [`Self::read_state_at`] has a result.
    pub fn get_first_readable_height(&self) -> Option<u64> {
        Some(self.0.latest.lock().header.as_ref()?.height)
    }

    /// Estimates the memory of the final changes that no checkpoint holds. It does not wait for one.
    pub fn get_unstored_bytes(&self) -> usize {
        let dirtied_bytes = self.0.latest.lock().state.get_dirtied_bytes();
        dirtied_bytes.saturating_sub(self.0.stored_dirtied_bytes.load(Relaxed))
    }

    /// Writes and syncs the newest final state, evicts pages from memory, and returns the height
    /// that is now durable. Blocks its caller, but neither readers nor `finalize`.
    pub fn checkpoint(&self) -> Result<Option<u64>, LocalFault> {
        let mut stored = self.0.stored.lock();
        let Some((header, state)) = self.load_checkpoint()? else {
            return Ok(None);
        };
        let (store, bank, height) = (&*self.0.store, stored.bank, Some(header.height));
        if stored.height != height {
            let record = CheckpointRecord {
                version: Version,
                bank,
                header,
                summary: state.get_summary(),
            };
            let mut batch = encode_changes(bank, stored.checkpoint.collect_changes(&state)?);
            batch.push(record.to_write(ACTIVE_RECORD)?);
            batch.extend(record.encode_markers(stored.height));
            store.write(batch)?;
            store.sync()?;
            stored
                .checkpoint
                .advance(&state, create_reader(store, bank));
            stored.height = height;
            (self.0.stored_dirtied_bytes).store(state.get_dirtied_bytes(), Relaxed);
        }
        stored.checkpoint.evict_pages(&state, self.0.cache_bytes)?;
        Ok(height)
    }

    /// Evicts the stored pages that exceed the memory budget, without writing. Returns the bytes
    /// that stay in memory.
    pub fn evict_pages(&self) -> Result<usize, LocalFault> {
        let stored = self.0.stored.lock();
        let state = self.0.latest.lock().state.clone();
        stored.checkpoint.evict_pages(&state, self.0.cache_bytes)
    }
}

fn open_active_checkpoint(store: &dyn KeyValueStore) -> Result<(Stored, Latest), LocalFault> {
    let (bank, summary, header) = match CheckpointRecord::read(store, ACTIVE_RECORD)? {
        Some(record) => (record.bank, record.summary, Some(record.header)),
        None => (Bank::First, Summary::EMPTY, None),
    };
    let (checkpoint, state) = Checkpoint::open(create_reader(store, bank), &summary)?;
    let height = header.as_ref().map(|header| header.height);
    check_markers(store, bank, height)?;
    Ok((
        Stored {
            checkpoint,
            bank,
            height,
            import: Weak::new(),
        },
        Latest { header, state },
    ))
}
