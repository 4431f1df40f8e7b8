//! One transaction's view of its block's state: uncommitted writes, and the versions that it read.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU32};

use borsh::BorshSerialize;
use bytes::Bytes;
use meterchain_state::{ScanOrder, StateReader};
use meterchain_types::{Account, LocalFault, encode};
use meterchain_vm::CodeUse;
use smallvec::SmallVec;

use crate::block_state::BlockState;
use crate::records::decode_record;
use crate::scan_index::{ScanIndex, ScanQuery};
use crate::shared_sums::SharedSums;
use crate::versioned_map::{
    INLINE_VALUE_BYTES, KeyId, Reader, Value, VersionedMap, WriteVersion, borrow_value, to_bytes,
};

/// A usual transaction makes no more writes, and so needs no allocation for them.
const INLINE_WRITE_COUNT: usize = 3;
/// A usual transaction reads no more keys.
const INLINE_READ_COUNT: usize = 8;
/// A checkpoint validates only this many reads, so that its cost is constant.
const MAX_CHECKPOINT_READS: usize = 16;

/// Connects an early run with the committing thread.
#[derive(Default)]
pub(crate) struct Heartbeat {
    /// The run increments it at each interval checkpoint.
    pub count: AtomicU32,
    /// Set at the transaction's turn. The run then goes on only while all its reads are current, so
    /// the committing thread never waits for a path that the real run does not take.
    pub needs_validation: AtomicBool,
}

/// What a run before its turn needs.
#[derive(Clone, Copy)]
pub(crate) struct EarlyRun<'a> {
    pub heartbeat: &'a Heartbeat,
    /// False if it can see the outcome of an uncommitted draw, which a callee must not learn.
    pub may_call_contracts: bool,
    pub slot: u64,
}

/// Why the result of an early run must be discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EarlyStop {
    /// A scan also depends on keys that do not exist.
    Scan,
    ContractCall,
    StaleRead,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Read {
    pub id: KeyId,
    /// With `ignores_sums`, the [origin](VersionedMap::get_origin) of the version.
    pub version: WriteVersion,
    /// Whether the run uses no part of the value that [`SharedSums`] change.
    pub ignores_sums: bool,
}

impl Read {
    fn new(state: BlockState<'_>, id: KeyId, version: WriteVersion, ignores_sums: bool) -> Self {
        Self {
            id,
            version: match ignores_sums {
                true => state.writes.map.get_origin(version),
                false => version,
            },
            ignores_sums,
        }
    }

    fn is_current(&self, state: BlockState<'_>) -> bool {
        *self
            == Self::new(
                state,
                self.id,
                state.find_version(self.id),
                self.ignores_sums,
            )
    }
}

/// The keys that a transaction read from its block, or wrote, with the versions that it saw.
#[derive(Default)]
pub(crate) struct ReadSet(SmallVec<[Read; INLINE_READ_COUNT]>);

impl ReadSet {
    pub fn iter(&self) -> impl Iterator<Item = &Read> {
        self.0.iter()
    }

    /// Returns whether the transaction would read the same values in `state`.
    pub fn is_current(&self, state: BlockState<'_>) -> bool {
        self.iter().all(|read| read.is_current(state))
    }
}

/// What the committing thread needs to validate and to commit a run.
pub(crate) struct Effects {
    pub reads: ReadSet,
    pub writes: SmallVec<[(KeyId, WriteVersion); 4]>,
    pub sums: SharedSums,
}

impl Effects {
    pub fn discard(&self, map: &VersionedMap) {
        (self.writes.iter()).for_each(|(_, version)| map.discard_write(*version));
    }
}

/// The latest value of each key that a transaction wrote.
#[derive(Default)]
struct PendingWrites {
    inline: SmallVec<[(KeyId, Value); INLINE_WRITE_COUNT]>,
    overflow: BTreeMap<KeyId, Value>,
}

impl PendingWrites {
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
}

/// What a write since the savepoint replaced.
enum Replaced {
    Write(Value),
    BlockValue { is_present: bool },
}

pub(crate) struct TransactionState<'a> {
    block: BlockState<'a>,
    reads: RefCell<ReadSet>,
    writes: PendingWrites,
    pub sums: RefCell<SharedSums>,
    /// Those of a run that ended without a receipt.
    pub abandoned_code_uses: Vec<CodeUse>,
    /// Each [`Self::replace_value`] since the savepoint, if there is one.
    undo_log: Option<Vec<(KeyId, Replaced)>>,
    /// Built from `writes` by the first scan.
    scan_index: RefCell<Option<ScanIndex>>,
    early_run: Option<EarlyRun<'a>>,
    early_stop: Cell<Option<EarlyStop>>,
    /// The number of reads that have been validated at the transaction's turn.
    validated_count: Cell<usize>,
}

impl<'a> TransactionState<'a> {
    pub fn new(block: BlockState<'a>, early_run: Option<EarlyRun<'a>>) -> Self {
        Self {
            block,
            reads: RefCell::default(),
            writes: PendingWrites::default(),
            abandoned_code_uses: Vec::new(),
            undo_log: None,
            scan_index: RefCell::default(),
            sums: RefCell::default(),
            early_run,
            early_stop: Cell::default(),
            validated_count: Cell::default(),
        }
    }

    /// Returns the state that the block's earlier transactions left. Its reads are not recorded.
    pub fn get_block_state(&self) -> BlockState<'a> {
        self.block
    }

    pub fn intern_key(&self, key: &[u8]) -> Result<KeyId, LocalFault> {
        self.block.writes.map.intern_key(key, self.block.parent)
    }

    pub fn read_by_id(&self, id: KeyId) -> Result<Option<Cow<'_, [u8]>>, LocalFault> {
        self.read_value(id, false)
    }

    /// Returns a view for reads that use no part of a value that [`SharedSums`] change.
    pub fn ignore_sums(&self) -> WithoutSums<'_, 'a> {
        WithoutSums(self)
    }

    fn read_value(
        &self,
        id: KeyId,
        ignores_sums: bool,
    ) -> Result<Option<Cow<'_, [u8]>>, LocalFault> {
        match self.writes.get_value(id) {
            Some(value) => Ok(borrow_value(value)),
            None => (self.block.writes.map).read_value(
                id,
                self.record_read(id, ignores_sums),
                self.block.parent,
            ),
        }
    }

    fn record_read(&self, id: KeyId, ignores_sums: bool) -> WriteVersion {
        let (version, mut reads) = (self.block.find_version(id), self.reads.borrow_mut());
        let read = Read::new(self.block, id, version, ignores_sums);
        if !(reads.0.iter().rev().take(INLINE_READ_COUNT)).any(|earlier| *earlier == read) {
            reads.0.push(read);
        }
        version
    }

    /// Returns the storage usage under the key `id`, of which only a recorded verdict may be used.
    pub fn read_storage_usage(&self, id: KeyId) -> Result<u64, LocalFault> {
        let decode =
            |value: Cow<'_, [u8]>| decode_record(self.block.writes.map.get_key(id), &value);
        self.block.read_by_id(id)?.map_or(Ok(0), decode)
    }

    fn write_by_id(&mut self, id: KeyId, value: Option<&[u8]>) {
        if self.writes.get_value(id).is_none() {
            // See `Reader` for why a write counts as a read.
            self.record_read(id, false);
        }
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
        self.sums.get_mut().storage_deltas.clear();
        if let Some(index) = self.scan_index.get_mut() {
            *index = ScanIndex::default();
        }
    }

    /// Makes the writes visible to later positions, as those of a call to `contract_index`.
    pub fn publish_writes(self, contract_index: u16) -> Effects {
        let (map, position) = (&self.block.writes.map, self.block.reader.position);
        let writes = self.writes.inline.into_iter().chain(self.writes.overflow);
        let publish = |(id, value)| (id, map.write_value(id, value, position, contract_index));
        Effects {
            reads: self.reads.into_inner(),
            writes: writes.map(publish).collect(),
            sums: self.sums.into_inner(),
        }
    }

    /// Returns whether the receipt's `scaled_usage` is that of a sponsor, to which others also add.
    pub fn has_sponsor_sum(&self) -> bool {
        self.sums.borrow().sponsor_charge.is_some()
    }

    pub fn has_current_reads(&self, state: BlockState<'_>) -> bool {
        self.reads.borrow().is_current(state)
    }

    pub fn get_early_stop(&self) -> Option<EarlyStop> {
        self.early_stop.get()
    }

    fn stop_early_run(&self, reason: EarlyStop) {
        self.early_stop.update(|stop| stop.or(Some(reason)));
    }

    /// Precedes a call to another contract. Returns false if the run must stop instead.
    pub fn permit_contract_call(&self) -> bool {
        let is_permitted = self.early_run.is_none_or(|run| run.may_call_contracts);
        if !is_permitted {
            self.stop_early_run(EarlyStop::ContractCall);
        }
        is_permitted
    }

    /// Signals that an early run is progressing. Returns false if its result will be discarded.
    pub fn report_progress(&self) -> bool {
        let Some(EarlyRun {
            heartbeat, slot, ..
        }) = self.early_run
        else {
            return true;
        };
        heartbeat.count.fetch_add(1, Relaxed);
        let reads = &self.reads.borrow().0;
        let is_current = match heartbeat.needs_validation.load(Acquire) {
            true => {
                let reader = Reader::at(self.block.reader.position);
                let state = BlockState {
                    reader,
                    ..self.block
                };
                let new_reads = &reads[self.validated_count.replace(reads.len())..];
                new_reads.iter().all(|read| read.is_current(state))
                    && self.has_current_verdicts(slot) == Ok(true)
            }
            false => {
                (reads.iter().take(MAX_CHECKPOINT_READS)).all(|read| read.is_current(self.block))
            }
        };
        if !is_current {
            self.stop_early_run(EarlyStop::StaleRead);
        }
        self.early_stop.get().is_none()
    }

    /// Repeats the checks of [`SharedSums`] on the flushed sums.
    fn has_current_verdicts(&self, slot: u64) -> Result<bool, LocalFault> {
        let sums = self.sums.borrow();
        for (check, verdict) in &sums.quota_checks {
            if check.evaluate(self.read_storage_usage(check.usage_id)?) != *verdict {
                return Ok(false);
            }
        }
        let Some((check, verdict)) = sums.allowance_check else {
            return Ok(true);
        };
        let (key, value) = (
            self.block.writes.map.get_key(check.account_id),
            self.block.read_by_id(check.account_id)?,
        );
        let account: Account = decode_record(key, &value.unwrap_or_default())?;
        Ok(check.evaluate(&account.window, slot) == verdict)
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
        if self.early_run.is_some() {
            self.stop_early_run(EarlyStop::Scan);
            return Ok(Vec::new());
        }
        let mut index = self.scan_index.borrow_mut();
        let index = index.get_or_insert_with(|| self.create_scan_index());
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

/// See [`TransactionState::ignore_sums`].
pub(crate) struct WithoutSums<'a, 'block>(&'a TransactionState<'block>);

impl WithoutSums<'_, '_> {
    pub fn has_value(&self, id: KeyId) -> Result<bool, LocalFault> {
        Ok(self.0.read_value(id, true)?.is_some())
    }
}

impl StateReader for WithoutSums<'_, '_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        self.visit_value(key, |value| value.map(Bytes::copy_from_slice))
    }

    fn visit_value<T>(
        &self,
        key: &[u8],
        visit: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, LocalFault> {
        Ok(visit(
            self.0.read_value(self.0.intern_key(key)?, true)?.as_deref(),
        ))
    }

    fn scan_in_order(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        self.0.scan_in_order(order, prefix, cursor, limit)
    }
}

#[cfg(test)]
mod tests {
    use meterchain_platform::WorkerPool;
    use meterchain_state::State;

    use super::*;
    use crate::block_state::BlockWrites;
    use crate::versioned_map::Position;

    fn commit_writes<'a>(block: BlockState<'a>, write: impl FnOnce(&mut TransactionState<'a>)) {
        let reader = Reader::at(Position::FIRST);
        let mut state = TransactionState::new(BlockState { reader, ..block }, None);
        write(&mut state);
        let effects = state.publish_writes(0);
        block.writes.log.lock().commit(block, 0, &effects).unwrap();
    }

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
            let block = BlockState::new(&parent, &writes);
            commit_writes(block, |state| {
                for key in 0..200 {
                    state.write_by_id(state.intern_key(&[key]).unwrap(), value);
                }
            });
            assert_eq!(block.scan(&[], None, 1).unwrap()[0].0[..], [expected_key]);
            assert!(parent.1.get() <= max_scan_count, "{:?}", parent.1);
        }
    }

    #[test]
    fn revert_restores_the_scan_order_without_rebuilding_the_index() {
        let (parent, writes) = (create_reader(200), BlockWrites::new(0));
        let block = BlockState::new(&parent, &writes);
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
    fn only_a_write_to_a_read_key_or_a_scan_stops_an_early_run() {
        let (parent, writes, heartbeat) =
            (State::empty(), BlockWrites::new(0), Heartbeat::default());
        let block = BlockState::new(&parent, &writes);
        let early_run = Some(EarlyRun {
            heartbeat: &heartbeat,
            may_call_contracts: true,
            slot: 0,
        });
        for (written_key, expected) in [
            (0, (false, false)),
            (99, (true, false)),
            (100, (true, true)),
        ] {
            let state = TransactionState::new(block, early_run);
            (0..100).for_each(|key| drop(state.get(&[key]).unwrap()));
            commit_writes(block, |state| {
                state.write_value(&[written_key], b"value").unwrap()
            });
            heartbeat.needs_validation.store(false, Relaxed);
            let can_continue = state.report_progress();
            heartbeat.needs_validation.store(true, Relaxed);
            assert_eq!([(); 2].map(|()| state.report_progress()), [expected.1; 2]);
            assert_eq!((can_continue, state.has_current_reads(block)), expected);
        }
        let mut state = TransactionState::new(block, early_run);
        state.scan(&[], None, 1).unwrap();
        state.discard_writes();
        assert!(!state.report_progress() && state.get_early_stop() == Some(EarlyStop::Scan));
    }
}
