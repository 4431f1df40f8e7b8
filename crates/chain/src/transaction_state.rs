//! One transaction's view of its block's state: uncommitted writes, and the versions that it read.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU32};

use borsh::BorshSerialize;
use bytes::Bytes;
use meterchain_state::{ScanOrder, StateReader};
use meterchain_types::{LocalFault, encode};
use meterchain_vm::CodeUse;
use smallvec::SmallVec;

use crate::block_state::BlockState;
use crate::scan_index::{ScanIndex, ScanQuery};
use crate::versioned_map::{
    INLINE_VALUE_BYTES, KeyId, Value, VersionedMap, WriteVersion, borrow_value, to_bytes,
};

/// A usual transaction makes no more writes, and so needs no allocation for them.
const INLINE_WRITE_COUNT: usize = 3;
/// A checkpoint validates only this many reads, so that its cost is constant.
const MAX_CHECKPOINT_READS: usize = 16;

/// Connects a speculative run with the committing thread.
#[derive(Default)]
pub(crate) struct Heartbeat {
    /// The run increments it at each interval checkpoint.
    pub count: AtomicU32,
    /// Set at the transaction's turn. The run then goes on only if all its reads are current, so
    /// the committing thread never waits for a path that the real run does not take.
    pub needs_validation: AtomicBool,
}

/// The keys that a transaction read from its block, with their versions.
#[derive(Default)]
pub(crate) struct ReadSet(SmallVec<[(KeyId, WriteVersion); 6]>);

impl ReadSet {
    /// Returns whether the transaction would read the same values now.
    pub fn is_current(&self, map: &VersionedMap) -> bool {
        self.is_prefix_current(map, usize::MAX)
    }

    fn is_prefix_current(&self, map: &VersionedMap, read_count: usize) -> bool {
        (self.0.iter().take(read_count)).all(|(id, version)| map.get_version(*id) == *version)
    }
}

/// The latest value of each key that a transaction wrote.
#[derive(Default)]
pub(crate) struct PendingWrites {
    inline: SmallVec<[(KeyId, Value); INLINE_WRITE_COUNT]>,
    overflow: BTreeMap<KeyId, Value>,
}

impl PendingWrites {
    pub fn len(&self) -> usize {
        self.inline.len().saturating_add(self.overflow.len())
    }

    fn get_value(&self, id: KeyId) -> Option<&Value> {
        let inline = self.inline.iter().find(|write| write.0 == id);
        inline
            .map(|write| &write.1)
            .or_else(|| self.overflow.get(&id))
    }

    fn set_value(&mut self, id: KeyId, value: Value) {
        if let Some(write) = self.inline.iter_mut().find(|write| write.0 == id) {
            write.1 = value;
        } else if self.inline.len() < INLINE_WRITE_COUNT && self.overflow.is_empty() {
            self.inline.push((id, value));
        } else {
            self.overflow.insert(id, value);
        }
    }

    fn remove_write(&mut self, id: KeyId) {
        self.inline.retain(|write| write.0 != id);
        self.overflow.remove(&id);
    }

    /// Returns the number of keys that had no earlier write in `map`.
    pub fn commit_to(self, map: &VersionedMap) -> u64 {
        let mut first_write_count = 0_u64;
        for (id, value) in self.inline.into_iter().chain(self.overflow) {
            let is_first = map.get_version(id) == WriteVersion::default();
            first_write_count = first_write_count.saturating_add(is_first.into());
            map.write_value(id, value);
        }
        first_write_count
    }
}

/// What a write since the savepoint replaced.
enum Replaced {
    Write(Value),
    BlockValue { is_present: bool },
}

pub(crate) struct TransactionState<'a> {
    block: BlockState<'a>,
    reads: RefCell<ReadSet>,
    pub writes: PendingWrites,
    /// Those of a run that ended without a receipt.
    pub abandoned_code_uses: Vec<CodeUse>,
    /// Each [`Self::replace_value`] since the savepoint, if there is one.
    undo_log: Option<Vec<(KeyId, Replaced)>>,
    /// Built from `writes` by the first scan.
    scan_index: RefCell<Option<ScanIndex>>,
    /// Present in a speculative run.
    heartbeat: Option<&'a Heartbeat>,
}

impl<'a> TransactionState<'a> {
    pub fn new(block: BlockState<'a>, heartbeat: Option<&'a Heartbeat>) -> Self {
        Self {
            block,
            reads: RefCell::default(),
            writes: PendingWrites::default(),
            abandoned_code_uses: Vec::new(),
            undo_log: None,
            scan_index: RefCell::default(),
            heartbeat,
        }
    }

    /// Returns the state that the block's earlier transactions left. Its reads are not recorded, so
    /// a speculative run must repeat them at its turn.
    pub fn get_block_state(&self) -> BlockState<'a> {
        self.block
    }

    pub fn intern_key(&self, key: &[u8]) -> Result<KeyId, LocalFault> {
        self.block.writes.map.intern_key(key, self.block.parent)
    }

    pub fn read_by_id(&self, id: KeyId) -> Result<Option<Cow<'_, [u8]>>, LocalFault> {
        if let Some(value) = self.writes.get_value(id) {
            return Ok(borrow_value(value));
        }
        let map = &self.block.writes.map;
        let (version, mut reads) = (map.get_version(id), self.reads.borrow_mut());
        if reads.0.last() != Some(&(id, version)) {
            reads.0.push((id, version));
        }
        map.read_value(id, version, self.block.parent)
    }

    fn write_by_id(&mut self, id: KeyId, value: Option<&[u8]>) {
        if let Some(index) = self.scan_index.get_mut() {
            let key = self.block.writes.map.get_key(id);
            index.record_write(&Bytes::copy_from_slice(key), value.is_some());
        }
        self.writes.set_value(id, value.map(SmallVec::from_slice));
    }

    /// Replaces any earlier savepoint.
    pub fn create_savepoint(&mut self) {
        self.undo_log.get_or_insert_default().clear();
    }

    /// Undoes each [`Self::replace_value`] since the savepoint, which is how contracts write. The reads
    /// stay recorded. No checkpoint interrupts this, so its time must not depend on earlier writes.
    pub fn revert_to_savepoint(&mut self) {
        for (id, replaced) in self.undo_log.take().into_iter().flatten().rev() {
            match replaced {
                Replaced::Write(value) => self.write_by_id(id, value.as_deref()),
                Replaced::BlockValue { is_present } => {
                    self.writes.remove_write(id);
                    if let Some(index) = self.scan_index.get_mut() {
                        let key = self.block.writes.map.get_key(id);
                        index.remove_write(&Bytes::copy_from_slice(key), is_present);
                    }
                }
            }
        }
    }

    /// Returns the length of the previous value. A `value` of `None` removes the key.
    pub fn replace_value(
        &mut self,
        id: KeyId,
        value: Option<&[u8]>,
    ) -> Result<Option<usize>, LocalFault> {
        let previous_length = self.read_by_id(id)?.map(|value| value.len());
        if let Some(undo_log) = &mut self.undo_log {
            let is_present = previous_length.is_some();
            let write = self.writes.get_value(id).cloned();
            undo_log.push((
                id,
                write.map_or(Replaced::BlockValue { is_present }, Replaced::Write),
            ));
        }
        self.write_by_id(id, value);
        Ok(previous_length)
    }

    pub fn write_value(&mut self, key: &[u8], value: &[u8]) -> Result<(), LocalFault> {
        self.write_by_id(self.intern_key(key)?, Some(value));
        Ok(())
    }

    pub fn remove_value(&mut self, key: &[u8]) -> Result<(), LocalFault> {
        self.write_by_id(self.intern_key(key)?, None);
        Ok(())
    }

    pub fn write_record(
        &mut self,
        key: &[u8],
        record: &impl BorshSerialize,
    ) -> Result<(), LocalFault> {
        let mut buffer = [0; INLINE_VALUE_BYTES];
        let mut rest = &mut buffer[..];
        match record.serialize(&mut rest).map(|()| rest.len()) {
            Ok(free_length) => self.write_value(key, &buffer[..buffer.len().abs_diff(free_length)]),
            Err(_) => self.write_value(key, &encode(record)),
        }
    }

    /// Returns what this transaction has written to `key`.
    pub fn find_write(&self, key: &[u8]) -> Option<&Value> {
        self.writes.get_value(self.block.writes.map.find_key(key)?)
    }

    pub fn discard_writes(&mut self) {
        self.writes = PendingWrites::default();
        if let Some(index) = self.scan_index.get_mut() {
            *index = ScanIndex::default();
        }
    }

    /// Calls `visit` with the keys that the transaction has read from its block, in order.
    pub fn visit_read_keys(&self, visit: impl FnOnce(&mut dyn Iterator<Item = &'a [u8]>)) {
        let map = &self.block.writes.map;
        visit(&mut self.reads.borrow().0.iter().map(|(id, _)| map.get_key(*id)));
    }

    /// Returns the reads, or `None` after a scan, which also depends on keys that do not exist.
    pub fn take_reads(&self) -> Option<ReadSet> {
        self.scan_index
            .borrow()
            .is_none()
            .then(|| self.reads.take())
    }

    /// Signals that a speculative run is progressing. Returns false only if its result can no
    /// longer pass validation, which is permanent because versions only increase.
    pub fn report_progress(&self) -> bool {
        self.heartbeat.is_none_or(|heartbeat| {
            let (reads, map) = (self.reads.borrow(), &self.block.writes.map);
            if heartbeat.needs_validation.load(Acquire) {
                if !reads.is_current(map) {
                    return false;
                }
                heartbeat.needs_validation.store(false, Relaxed);
            }
            heartbeat.count.fetch_add(1, Relaxed);
            self.scan_index.borrow().is_none() && reads.is_prefix_current(map, MAX_CHECKPOINT_READS)
        })
    }

    fn create_scan_index(&self) -> ScanIndex {
        let mut index = ScanIndex::default();
        let inline = self.writes.inline.iter().map(|(id, value)| (id, value));
        for (id, value) in inline.chain(&self.writes.overflow) {
            let key = self.block.writes.map.get_key(*id);
            index.record_write(&Bytes::copy_from_slice(key), value.is_some());
        }
        index
    }
}

impl StateReader for TransactionState<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        Ok(self.read_by_id(self.intern_key(key)?)?.map(to_bytes))
    }

    fn visit_value<T>(
        &self,
        key: &[u8],
        visit: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, LocalFault> {
        Ok(visit(self.read_by_id(self.intern_key(key)?)?.as_deref()))
    }

    fn scan_in_order(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        let mut index = self.scan_index.borrow_mut();
        let index = index.get_or_insert_with(|| self.create_scan_index());
        if self.heartbeat.is_some() {
            return Ok(Vec::new());
        }
        let is_written = |key: &[u8]| self.find_write(key).is_some();
        index.scan_rows(
            &self.block,
            self,
            is_written,
            ScanQuery {
                order,
                prefix,
                cursor,
            },
            limit,
        )
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use meterchain_platform::WorkerPool;
    use meterchain_state::State;

    use super::*;
    use crate::block_state::BlockWrites;

    /// Counts the scans of a state.
    struct CountingReader(State, Cell<usize>);

    impl StateReader for CountingReader {
        fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
            self.0.get(key)
        }

        fn scan_in_order(
            &self,
            order: ScanOrder,
            prefix: &[u8],
            cursor: Option<&[u8]>,
            limit: usize,
        ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
            self.1.update(|count| count + 1);
            self.0.scan_in_order(order, prefix, cursor, limit)
        }
    }

    fn create_reader(row_count: u8) -> CountingReader {
        let rows = (0..row_count).map(|key| (Bytes::from(vec![key]), Some(Bytes::new())));
        let state = State::empty().apply(rows.collect(), &WorkerPool::inline());
        CountingReader(state.unwrap(), Cell::new(0))
    }

    #[test]
    fn scan_skips_the_writes_of_its_block_with_few_scans_of_the_parent() {
        for (value, expected_key, max_scan_count) in [(None, 200, 10), (Some(&b"new"[..]), 0, 2)] {
            let (parent, writes) = (create_reader(201), BlockWrites::new(0));
            let block = BlockState {
                parent: &parent,
                writes: &writes,
            };
            let mut state = TransactionState::new(block, None);
            for key in 0..200 {
                state.write_by_id(state.intern_key(&[key]).unwrap(), value);
            }
            state.writes.commit_to(&writes.map);
            assert_eq!(block.scan(&[], None, 1).unwrap()[0].0[..], [expected_key]);
            assert!(parent.1.get() <= max_scan_count, "{:?}", parent.1);
        }
    }

    #[test]
    fn revert_restores_the_scan_order_without_rebuilding_the_index() {
        let (parent, writes) = (create_reader(200), BlockWrites::new(0));
        let block = BlockState {
            parent: &parent,
            writes: &writes,
        };
        let write_row = |state: &mut TransactionState<'_>, key: &[u8], value: Option<&[u8]>| {
            let id = state.intern_key(key).unwrap();
            state.replace_value(id, value).unwrap();
        };
        let find_first_key =
            |state: &TransactionState<'_>| state.scan(&[], None, 1).unwrap()[0].0.to_vec();
        let mut state = TransactionState::new(block, None);
        for key in (0..190).filter(|key| *key != 100) {
            write_row(&mut state, &[key], None);
        }
        for _ in 0..100 {
            state.create_savepoint();
            write_row(&mut state, &[100], None);
            assert_eq!(find_first_key(&state), [190]);
            write_row(&mut state, &[50], Some(b"replaces a removal"));
            write_row(&mut state, &[10, 0], Some(b"new"));
            assert_eq!(find_first_key(&state), [10, 0]);
            state.revert_to_savepoint();
            assert_eq!(find_first_key(&state), [100]);
        }
        assert!(parent.1.get() < 1_000, "{:?}", parent.1);
    }

    #[test]
    fn only_a_commit_to_a_read_key_or_a_scan_invalidates_a_speculative_run() {
        let (parent, writes, heartbeat) =
            (State::empty(), BlockWrites::new(0), Heartbeat::default());
        let block = BlockState {
            parent: &parent,
            writes: &writes,
        };
        let commit_key = |key: u8| {
            let mut state = TransactionState::new(block, None);
            state.write_value(&[key], b"value").unwrap();
            state.writes.commit_to(&writes.map);
        };
        for (written_key, expected) in [
            (0, (false, false)),
            (99, (true, false)),
            (100, (true, true)),
        ] {
            let state = TransactionState::new(block, Some(&heartbeat));
            (0..100).for_each(|key| drop(state.get(&[key]).unwrap()));
            commit_key(written_key);
            heartbeat.needs_validation.store(false, Relaxed);
            let can_continue = state.report_progress();
            heartbeat.needs_validation.store(true, Relaxed);
            assert_eq!([(); 2].map(|()| state.report_progress()), [expected.1; 2]);
            assert_eq!(
                (
                    can_continue,
                    state.take_reads().unwrap().is_current(&writes.map)
                ),
                expected
            );
        }
        let mut state = TransactionState::new(block, Some(&heartbeat));
        state.scan(&[], None, 1).unwrap();
        state.discard_writes();
        assert!(!state.report_progress() && state.take_reads().is_none());
    }
}
