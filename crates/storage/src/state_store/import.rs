//! Replaces the stored state with one that arrives in parts.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use meterchain_state::{Lease, Record, State, StateBuilder, Summary};
use meterchain_types::{Commitment, Hash, LocalFault, SignedHeader};

use super::{StateStore, open_active_state, record::StateRecord, sorter::RecordSorter};

/// Each part rewrites the pages on the right edge of its tree, and is synced.
pub(super) const PART_BYTES: usize = 8 << 20;

/// Appends a new state to the store's segments. The active state is unaffected until
/// [`StateStore::activate_import`].
pub struct StateImport {
    store: StateStore,
    builder: StateBuilder,
    commitment: Commitment,
    /// Under [`Commitment::Hashed`], records arrive in hash order.
    sorter: Option<RecordSorter>,
    /// Shared with the store, which allows one import at a time.
    lease: Arc<Lease>,
}

impl StateStore {
    /// Discards any earlier import that was not activated, and starts one with `commitment`.
    pub fn begin_import(&self, commitment: Commitment) -> Result<StateImport, LocalFault> {
        let mut stored = self.0.stored.lock();
        if stored.import.strong_count() > 0 {
            return Err(LocalFault::Storage(
                "another snapshot import is in progress".to_owned(),
            ));
        }
        if stored.record.staged.is_some() {
            stored.update_record(&*self.0.files, |record| record.staged = None)?;
        }
        let lease = Arc::new(self.0.pager.create_lease(stored.log.get_head_segments()));
        stored.import = Arc::downgrade(&lease);
        Ok(StateImport {
            store: self.clone(),
            builder: StateBuilder::new(self.0.pager.clone(), commitment),
            commitment,
            sorter: (commitment == Commitment::Hashed)
                .then(|| self.create_sorter())
                .transpose()?,
            lease,
        })
    }

    fn create_sorter(&self) -> Result<RecordSorter, LocalFault> {
        RecordSorter::create(&*self.0.files, 2 * self.0.config.segment_bytes as usize)
    }

    /// Returns the header of the import that is complete but not active, if there is one.
    pub(crate) fn get_staged_header(&self) -> Option<SignedHeader> {
        Some(self.0.stored.lock().record.staged.as_ref()?.header.clone())
    }

    /// Forgets the staged state, so that its segments can be deleted.
    pub(crate) fn discard_staged_state(&self) -> Result<(), LocalFault> {
        (self.0.stored.lock()).update_record(&*self.0.files, |record| record.staged = None)
    }

    /// Makes the staged state of `block_id` the checkpoint and the newest final state.
    pub fn activate_import(&self, block_id: Hash) -> Result<State, LocalFault> {
        let mut stored = self.0.stored.lock();
        if (stored.record.staged.as_ref()).is_none_or(|staged| staged.header.id() != block_id) {
            return Err(LocalFault::Storage(format!(
                "no state is staged for block {block_id}"
            )));
        }
        stored.update_record(&*self.0.files, |record| {
            record.active = record.staged.take()
        })?;
        let (checkpoint, latest) = open_active_state(&self.0.pager, &stored.record, &stored.log)?;
        let state = latest.state.clone();
        stored.checkpoint = checkpoint;
        let _replaced = std::mem::replace(&mut *self.0.latest.lock(), latest);
        self.0.stored_dirtied_bytes.store(0, Relaxed);
        Ok(state)
    }
}

impl StateImport {
    /// Adds `records`, which are in the order of the committed tree and follow all earlier ones.
    pub fn add_records(&mut self, records: &[u8]) -> Result<(), LocalFault> {
        if let Some(sorter) = &mut self.sorter {
            sorter.add_records(records)?;
        }
        self.append_to_tree(self.commitment, records)
    }

    /// Fills an empty import of [`Commitment::Ordered`] with the entries that `generate` passes to its
    /// argument, in any order and in bounded memory. If a key is repeated, it stops and returns that key.
    pub fn add_unsorted_entries<E: From<LocalFault>>(
        &mut self,
        generate: impl FnOnce(&mut dyn FnMut(&[u8], &[u8]) -> Result<(), LocalFault>) -> Result<(), E>,
    ) -> Result<Option<Bytes>, E> {
        let mut sorter = self.store.create_sorter()?;
        let mut record = Vec::new();
        generate(&mut |key, value| {
            record.clear();
            Record::write(key, value, &mut record)?;
            sorter.add_records(&record)
        })?;
        let (mut last_key, mut repeated_key) = (None::<Vec<u8>>, None);
        sorter.merge_runs(PART_BYTES, |records| {
            let mut previous = last_key.as_deref();
            for Record { key, .. } in Record::iter(records) {
                if previous.replace(key) == Some(key) {
                    repeated_key.get_or_insert_with(|| Bytes::copy_from_slice(key));
                }
            }
            last_key = previous.map(<[u8]>::to_vec);
            match repeated_key {
                None => self.add_records(records),
                Some(_) => Ok(()),
            }
        })?;
        Ok(repeated_key)
    }

    /// Returns the root and the size of the records so far.
    pub fn get_summary(&self) -> Summary {
        self.builder.get_stored_state().get_summary()
    }

    /// Durably records that the import is the complete state after the block `header`.
    pub fn stage(&mut self, header: SignedHeader) -> Result<(), LocalFault> {
        if let Some(sorter) = self.sorter.take() {
            let append_part = |records: &[u8]| self.append_to_tree(Commitment::Ordered, records);
            sorter.merge_runs(PART_BYTES, append_part)?;
        }
        let staged = StateRecord::new(header, self.builder.get_stored_state())?;
        let mut stored = self.store.0.stored.lock();
        debug_assert!(stored.import.ptr_eq(&Arc::downgrade(&self.lease)));
        stored.update_record(&*self.store.0.files, |record| record.staged = Some(staged))
    }

    fn append_to_tree(&mut self, commitment: Commitment, records: &[u8]) -> Result<(), LocalFault> {
        let log = &mut self.store.0.stored.lock().log;
        self.builder.append_records(commitment, records, log)?;
        log.sync().map(drop)
    }
}
