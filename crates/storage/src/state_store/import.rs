//! Replaces the stored state with one that arrives in subtrees.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    thread::JoinHandle,
};

use bytes::Bytes;
use itertools::Itertools;
use meterchain_platform::WorkerPool;
use meterchain_state::{Changes, Checkpoint, State, Summary, WriteSet, build_pages};
use meterchain_types::{Hash, LocalFault, SignedHeader, Version};

use super::{
    Latest, StateStore,
    layout::{
        ACTIVE_RECORD, CheckpointRecord, INDEX_TAG, STAGED_RECORD, create_reader, encode_changes,
        encode_page_key,
    },
    open_active_checkpoint,
};
use crate::key_value::{Bank, Column, KeyValueStore};

/// Keys arrive in hash order. Larger sorted runs leave less for the store to compact.
const KEY_BYTES_PER_RUN: usize = 192 << 20;
const PAGE_BYTES_PER_RUN: usize = 64 << 20;
/// The memory that a new entry takes until the end of its checkpoint.
const UNSTORED_ENTRY_BYTES: usize = 1024;

/// Fills the unused bank. The active state is unaffected until [`StateStore::activate_import`].
pub(crate) struct StateImport {
    store: Arc<dyn KeyValueStore>,
    bank: Bank,
    pages: Vec<(Vec<u8>, Bytes)>,
    page_bytes: usize,
    key_lists: Vec<SortedKeys>,
    key_bytes: usize,
    page_writer: RunWriter,
    key_writer: RunWriter,
    /// Declared last, so that the writers finish before another import can begin.
    _exclusive_use: Arc<()>,
}

/// Writes one sorted run at a time on another thread, while the next subtrees are verified.
#[derive(Default)]
struct RunWriter(Option<JoinHandle<Result<(), LocalFault>>>);

impl RunWriter {
    fn start_write(
        &mut self,
        write_run: impl FnOnce() -> Result<(), LocalFault> + Send + 'static,
    ) -> Result<(), LocalFault> {
        self.finish_write()?;
        let thread = std::thread::Builder::new()
            .name("state-import".to_owned())
            .spawn(write_run)
            .map_err(|error| LocalFault::Storage(format!("cannot start a thread: {error}")))?;
        self.0 = Some(thread);
        Ok(())
    }

    fn finish_write(&mut self) -> Result<(), LocalFault> {
        let panic_fault = || LocalFault::Storage("the state import thread panicked".to_owned());
        (self.0.take()).map_or(Ok(()), |thread| thread.join().map_err(|_| panic_fault())?)
    }
}

impl Drop for RunWriter {
    fn drop(&mut self) {
        // The result of an abandoned import is never read.
        self.finish_write().ok();
    }
}

/// The index keys of one subtree. They are sorted while they fit the CPU cache, and stored
/// contiguously, so that merging the subtrees reads memory sequentially.
struct SortedKeys {
    bytes: Vec<u8>,
    lengths: Vec<u16>,
}

impl SortedKeys {
    fn new(keys: &[(Bytes, bool)]) -> Self {
        let mut keys = Vec::from_iter(keys.iter().map(|(key, _)| &key[..]));
        keys.sort_unstable();
        let lengths = keys.iter().map(|key| INDEX_TAG.len() + key.len());
        let mut bytes = Vec::with_capacity(lengths.clone().sum());
        for key in &keys {
            bytes.extend_from_slice(INDEX_TAG);
            bytes.extend_from_slice(key);
        }
        // `MAX_KEY_BYTES` bounds the keys of every state.
        let lengths = lengths.map(|length| length as u16).collect();
        Self { bytes, lengths }
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.lengths.iter().scan(&self.bytes[..], |rest, length| {
            rest.split_off(..usize::from(*length))
        })
    }
}

impl StateStore {
    /// Discards any earlier import that was not activated, and starts a new one.
    pub(crate) fn begin_import(&self) -> Result<StateImport, LocalFault> {
        let mut stored = self.0.stored.lock();
        if stored.import.strong_count() > 0 {
            return Err(LocalFault::Storage(
                "another snapshot import is in progress".to_owned(),
            ));
        }
        let store = self.0.store.clone();
        let bank = if stored.bank == Bank::First {
            Bank::Second
        } else {
            Bank::First
        };
        store.write(vec![(Column::Metadata, STAGED_RECORD.into(), None)])?;
        store.sync()?;
        clear_bank(&*store, bank)?;
        let exclusive_use = Arc::new(());
        stored.import = Arc::downgrade(&exclusive_use);
        Ok(StateImport {
            store,
            bank,
            pages: Vec::new(),
            page_bytes: 0,
            key_lists: Vec::new(),
            key_bytes: 0,
            page_writer: RunWriter::default(),
            key_writer: RunWriter::default(),
            _exclusive_use: exclusive_use,
        })
    }

    /// Returns the state that holds only `writes`, to build genesis on. A large one is written to
    /// disk directly, which needs half the memory of applying and checkpointing it.
    pub fn create_initial_state(
        &self,
        writes: WriteSet,
        workers: &WorkerPool,
    ) -> Result<State, LocalFault> {
        if writes.len() * UNSTORED_ENTRY_BYTES <= self.0.cache_bytes
            || self.load_checkpoint()?.is_some()
        {
            return self.get_empty_state().apply(writes, workers);
        }
        let mut import = self.begin_import()?;
        let (summary, upper_pages) =
            build_pages(&writes, workers, |subtree| import.add_subtree(subtree))?;
        import.write_runs()?;
        let (store, bank) = (&*self.0.store, import.bank);
        store.write(encode_changes(bank, upper_pages))?;
        // Until the first checkpoint names this bank, a restart ignores it.
        let (checkpoint, state) = Checkpoint::open(create_reader(store, bank), &summary)?;
        let mut stored = self.0.stored.lock();
        (stored.checkpoint, stored.bank) = (checkpoint, bank);
        *self.0.latest.lock() = Latest {
            header: None,
            state: State::empty(),
        };
        Ok(state)
    }

    /// Returns the header of the import that is complete but not active, if there is one.
    pub(crate) fn read_staged_header(&self) -> Result<Option<SignedHeader>, LocalFault> {
        Ok(CheckpointRecord::read(&*self.0.store, STAGED_RECORD)?.map(|record| record.header))
    }

    /// Makes the staged state of `block_id` the checkpoint and the newest final state.
    pub(crate) fn activate_import(&self, block_id: Hash) -> Result<State, LocalFault> {
        let store = &*self.0.store;
        let mut stored = self.0.stored.lock();
        let record = CheckpointRecord::read(store, STAGED_RECORD)?
            .filter(|record| record.header.id() == block_id)
            .ok_or_else(|| {
                LocalFault::Storage(format!("no state is staged for block {block_id}"))
            })?;
        store.write(vec![
            record.to_write(ACTIVE_RECORD)?,
            (Column::Metadata, STAGED_RECORD.into(), None),
        ])?;
        store.sync()?;
        let previous_bank = stored.bank;
        (*stored, *self.0.latest.lock()) = open_active_checkpoint(store)?;
        self.0.stored_dirtied_bytes.store(0, Relaxed);
        clear_bank(store, previous_bank)?;
        Ok(self.0.latest.lock().state.clone())
    }
}

fn clear_bank(store: &dyn KeyValueStore, bank: Bank) -> Result<(), LocalFault> {
    store.clear(Column::Pages(bank))?;
    store.clear(Column::Keys(bank))
}

impl StateImport {
    /// Adds the pages and keys of the next verified subtree, in path order.
    pub fn add_subtree(&mut self, subtree: Changes) -> Result<(), LocalFault> {
        for (path, page) in subtree.pages {
            self.page_bytes += page.as_ref().map_or(0, Bytes::len);
            self.pages
                .extend(page.map(|page| (encode_page_key(&path), page)));
        }
        if self.page_bytes >= PAGE_BYTES_PER_RUN {
            self.start_page_run()?;
        }
        let keys = SortedKeys::new(&subtree.keys);
        self.key_bytes += keys.bytes.len();
        self.key_lists.push(keys);
        if self.key_bytes >= KEY_BYTES_PER_RUN {
            self.start_key_run()?;
        }
        Ok(())
    }

    /// Adds the pages above the subtrees, and durably records that the import is complete.
    pub fn stage(
        &mut self,
        header: SignedHeader,
        summary: Summary,
        upper_pages: Changes,
    ) -> Result<(), LocalFault> {
        self.write_runs()?;
        let record = CheckpointRecord {
            version: Version,
            bank: self.bank,
            header,
            summary,
        };
        let mut batch = encode_changes(self.bank, upper_pages);
        batch.push(record.to_write(STAGED_RECORD)?);
        batch.extend(record.encode_markers(None));
        self.store.write(batch)?;
        self.store.sync()
    }

    fn write_runs(&mut self) -> Result<(), LocalFault> {
        self.start_key_run()?;
        self.start_page_run()?;
        self.key_writer.finish_write()?;
        self.page_writer.finish_write()
    }

    fn start_page_run(&mut self) -> Result<(), LocalFault> {
        let pages = std::mem::take(&mut self.pages);
        self.page_bytes = 0;
        let (store, column) = (self.store.clone(), Column::Pages(self.bank));
        self.page_writer.start_write(move || {
            let mut entries = pages.iter().map(|(key, page)| (&key[..], &page[..]));
            store.ingest(column, &mut entries)
        })
    }

    fn start_key_run(&mut self) -> Result<(), LocalFault> {
        let key_lists = std::mem::take(&mut self.key_lists);
        self.key_bytes = 0;
        let (store, column) = (self.store.clone(), Column::Keys(self.bank));
        self.key_writer.start_write(move || {
            let keys = key_lists.iter().map(SortedKeys::iter).kmerge();
            store.ingest(column, &mut keys.map(|key| (key, &[][..])))
        })
    }
}
