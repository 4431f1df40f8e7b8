//! States over a store in memory that deletes every segment as soon as no lease keeps it.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_state::*;
use meterchain_types::{Commitment, LocalFault};
use parking_lot::Mutex;
use proptest::{collection::vec, prelude::*, sample::Index, sample::select};

use crate::model::*;

type PagesByLocation = BTreeMap<(Stream, u32, u32), Vec<u8>>;

/// Each checkpoint writes one segment of each stream.
#[derive(Clone, Default)]
struct Log {
    pages: Arc<Mutex<PagesByLocation>>,
    segment_id: u32,
    page_count: u32,
}

impl PageReader for Log {
    fn read_page(&self, location: &Location) -> Result<Vec<u8>, LocalFault> {
        let key = (location.stream, location.segment_id, location.offset);
        (self.pages.lock().get(&key).cloned())
            .ok_or(LocalFault::Corruption(format!("{location:?}")))
    }
}

impl PageWriter for Log {
    fn append_page(&mut self, stream: Stream, page: &[u8]) -> Result<Location, LocalFault> {
        self.page_count += 1;
        let (segment_id, offset, length) = (self.segment_id, self.page_count, page.len() as u32);
        self.pages
            .lock()
            .insert((stream, segment_id, offset), page.to_vec());
        Ok(Location {
            stream,
            segment_id,
            offset,
            length,
        })
    }

    fn copy_page(&mut self, location: &Location) -> Result<Location, LocalFault> {
        self.append_page(Stream::Old, &self.read_page(location)?)
    }
}

struct Store {
    log: Log,
    pager: Arc<Pager>,
    checkpoint: Checkpoint,
    stored: StoredState,
}

impl Store {
    fn create(commitment: Commitment, cache_bytes: usize) -> (Self, State) {
        let (log, stored) = (Log::default(), StoredState::EMPTY);
        let pager = Pager::new(Box::new(log.clone()), cache_bytes);
        let lease = pager.create_lease(SegmentIds::default());
        let (checkpoint, state) = Checkpoint::open(&pager, &stored, lease).unwrap();
        (
            Self {
                log,
                pager,
                checkpoint,
                stored,
            },
            state.with_commitment(commitment).unwrap(),
        )
    }

    /// Stores `state`, and moves the pages that are older than the last `kept_count` checkpoints.
    fn write_checkpoint(&mut self, state: &State, kept_count: u32) {
        let oldest = self.checkpoint.get_lease().get_oldest_segments();
        let min_id = self.log.segment_id.saturating_sub(kept_count);
        let min_segments = SegmentIds {
            young: oldest.young.max(min_id),
            old: oldest.old.max(min_id),
        };
        let pending = self
            .checkpoint
            .write_state(state, min_segments, &mut self.log)
            .unwrap();
        self.stored = pending.stored.clone();
        self.checkpoint
            .advance(pending, self.pager.create_lease(min_segments));
        self.log.segment_id += 1;
        let leased = self.pager.find_oldest_leased_segments();
        (self.log.pages.lock())
            .retain(|(stream, segment_id, _), _| *segment_id >= leased.get(*stream));
    }

    fn open_reader(&self) -> State {
        self.stored
            .open_reader(&self.pager, self.checkpoint.get_lease().clone())
    }
}

#[derive(Clone, Debug)]
enum Operation {
    Apply(WriteSet),
    /// Stores a state that is not older than the last stored one, and drops the older ones.
    Checkpoint(Index, u32),
    HoldNewest,
    SwitchCommitment,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        12 => generate_writes().prop_map(Operation::Apply),
        9 => (any::<Index>(), 0..4_u32).prop_map(|(index, count)| Operation::Checkpoint(index, count)),
        1 => Just(Operation::HoldNewest),
        1 => Just(Operation::SwitchCommitment),
    ]
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn states_survive_checkpoints_eviction_and_collection(
        operations in vec(generate_operation(), 1..40),
        probe_keys in vec(generate_key(), 4),
        commitment in select(&COMMITMENTS),
        cache_bytes in select(&[0, 30_000, 1 << 30]),
    ) {
        let (mut store, empty) = Store::create(commitment, cache_bytes);
        let (mut branch, mut held) = (vec![ModelledState::new(empty)], Vec::new());
        for operation in operations {
            let newest = branch.last().unwrap().clone();
            match operation {
                Operation::Apply(writes) => branch.push(newest.apply(&writes)),
                Operation::Checkpoint(index, kept_count) => {
                    drop(newest);
                    branch.drain(..index.index(branch.len()));
                    store.write_checkpoint(&branch[0].state, kept_count);
                    ModelledState { state: store.open_reader(), ..branch[0].clone() }.assert_matches_model(&probe_keys);
                }
                Operation::HoldNewest => held.push(ModelledState { state: newest.state.to_reader(), ..newest }),
                Operation::SwitchCommitment => {
                    let state = newest.state.with_commitment(Commitment::Ordered).unwrap();
                    branch.push(ModelledState { state, ..newest });
                }
            }
            prop_assert!(store.pager.get_resident_bytes() <= cache_bytes);
        }
        for modelled in branch.iter().chain(&held) {
            modelled.assert_matches_model(&probe_keys);
            modelled.assert_scans_match(&modelled.state, b"", None, usize::MAX);
        }
    }

    #[test]
    fn past_state_matches_the_model(blocks in vec(generate_writes(), 1..8), probe_keys in vec(generate_key(), 8)) {
        let (_, empty) = Store::create(Commitment::Ordered, 0);
        let base = ModelledState::new(empty).apply(&blocks[0]);
        let newest = blocks[1..].iter().fold(base.clone(), |state, writes| state.apply(writes));
        let change_sets = newest.state.take_changes_since(&base.state).unwrap();
        newest.assert_reads_match(&PastState::new(base.state, change_sets), &probe_keys);
    }
}

fn create_stored_state(commitment: Commitment, writes: WriteSet, cache_bytes: usize) -> Store {
    let (mut store, empty) = Store::create(commitment, cache_bytes);
    store.write_checkpoint(&empty.apply(writes, &WorkerPool::inline()).unwrap(), 0);
    store
}

#[test]
fn batch_lookup_finds_exactly_the_keys_whose_pages_are_in_memory() {
    let writes = create_numbered_writes(20_000);
    let state = create_stored_state(Commitment::Ordered, writes, usize::MAX).open_reader();
    let keys: [&[u8]; 3] = [b"key19999", b"key7", b"key7x"];
    let list_resident_values = || {
        let mut values = BTreeMap::new();
        state.visit_resident_values(&keys, |index, value, path| {
            assert_eq!(path, state.get_with_path(keys[index]).unwrap().1);
            assert_eq!(values.insert(index, value.map(Vec::from)), None);
        });
        Vec::from_iter(values)
    };
    assert_eq!(list_resident_values(), []);
    for key in &keys[1..] {
        state.get(key).unwrap();
    }
    assert_eq!(
        list_resident_values(),
        [(1, Some("value7".into())), (2, None)]
    );
}

#[test]
fn changed_or_missing_page_gives_a_fault() {
    let store = create_stored_state(Commitment::Ordered, create_numbered_writes(20_000), 0);
    let pages = store.log.pages.lock().clone();
    for (location, page) in pages.iter().step_by(7) {
        let mut changed = page.clone();
        changed[1] ^= 1;
        for replacement in [Some(changed), Some(Vec::new()), None] {
            store.log.pages.lock().remove(location);
            store
                .log
                .pages
                .lock()
                .extend(replacement.map(|page| (*location, page)));
            let result = store.open_reader().scan(b"", None, usize::MAX);
            assert!(matches!(result, Err(LocalFault::Corruption(_))));
        }
        store.log.pages.lock().insert(*location, page.clone());
    }
}

#[test]
fn checkpoint_refuses_a_state_of_another_store() {
    let (mut store, _) = Store::create(Commitment::Ordered, 0);
    for state in [State::empty(), Store::create(Commitment::Ordered, 0).1] {
        let result = store
            .checkpoint
            .write_state(&state, SegmentIds::default(), &mut store.log);
        assert!(result.is_err());
    }
}

#[test]
fn scan_after_a_mass_removal_reads_only_the_remaining_pages() {
    for commitment in COMMITMENTS {
        let (mut store, empty) = Store::create(commitment, 0);
        let insertions = create_numbered_writes(50_000);
        let removals = (insertions.keys().take(49_990))
            .map(|key| (key.clone(), None))
            .collect();
        [insertions, removals]
            .into_iter()
            .fold(empty, |state, writes| {
                let state = state.apply(writes, &WorkerPool::inline()).unwrap();
                store.write_checkpoint(&state, 8);
                state
            });
        let start_count = store.pager.get_read_count();
        assert_eq!(
            store.open_reader().scan(b"key", None, 100).unwrap().len(),
            10
        );
        assert!(store.pager.get_read_count() - start_count <= 2);
    }
}

#[test]
fn workers_store_the_same_pages_as_one_thread() {
    let entries = Vec::from_iter(create_numbered_writes(120_000));
    let [expected, actual] = [1, 4].map(|thread_count| {
        let workers = WorkerPool::new(thread_count).unwrap();
        let (mut store, mut state) = Store::create(Commitment::Ordered, 1 << 30);
        for step in [1, 7, 40, 5_000] {
            // The stride is coprime to the number of entries, so the keys are distinct and unsorted.
            let writes = (0..entries.len() / step).map(|index| {
                let (key, value) = &entries[index * 7_919 % entries.len()];
                (
                    &key[..],
                    value
                        .as_deref()
                        .filter(|_| step != 40)
                        .map(|value| &value[step % 3..]),
                )
            });
            let previous = state.clone();
            state = state.apply_entries(writes, &workers).unwrap();
            // The next state adopts pages of an ancestor, and the last checkpoint also moves some.
            store.write_checkpoint(&previous, 1);
        }
        store.write_checkpoint(&state, 1);
        let pages = store.log.pages.lock().clone();
        (store.stored.clone(), pages)
    });
    assert_eq!(actual.0, expected.0);
    assert!(actual.1 == expected.1);
}

#[test]
fn appending_to_a_large_table_writes_one_path_of_pages() {
    let (mut store, mut state) = Store::create(Commitment::Ordered, 0);
    for range in [0..200_000_u64, 200_000..200_050] {
        let writes =
            range.map(|serial| (Bytes::from_owner(serial.to_be_bytes()), Some("item".into())));
        state = state
            .apply(writes.collect(), &WorkerPool::inline())
            .unwrap();
        store.log.page_count = 0;
        store.write_checkpoint(&state, 8);
    }
    assert!(store.log.page_count <= 4, "{}", store.log.page_count);
}

/// Each key leaves the all-zero key at another bit, which is the deepest tree that keys can cause.
#[test]
fn deepest_tree_fits_a_default_stack() {
    let run_test = || {
        let zero_key = Bytes::from(vec![0; MAX_KEY_BYTES]);
        let keys = (0..MAX_KEY_BYTES).flat_map(|length| {
            let endings = (0..8).map(|bit| vec![1 << bit]).chain([Vec::new()]);
            endings.map(move |ending| Bytes::from([vec![0; length], ending].concat()))
        });
        let value = Bytes::from(vec![7; 1024]);
        let writes = keys
            .chain([zero_key.clone()])
            .map(|key| (key, Some(value.clone())));
        let (mut store, empty) = Store::create(Commitment::Ordered, 1 << 30);
        let state = empty
            .apply(writes.collect(), &WorkerPool::inline())
            .unwrap();
        let update = WriteSet::from([(zero_key.clone(), Some(value.slice(1..)))]);
        let updated = state.apply(update.clone(), &WorkerPool::inline()).unwrap();
        store.write_checkpoint(&state, 0);
        store.write_checkpoint(&updated.apply(update, &WorkerPool::inline()).unwrap(), 0);

        let start_count = store.pager.get_read_count();
        let proof = store.open_reader().prove(&zero_key).unwrap();
        assert!(proof.verify(&updated.root(), &zero_key, Some(&value[1..])));
        assert_eq!(proof.steps.len(), 9 * MAX_KEY_BYTES);
        let read_count = store.pager.get_read_count() - start_count;
        assert!(read_count <= 16, "{read_count}");
    };
    let thread = std::thread::Builder::new()
        .stack_size(2 << 20)
        .spawn(run_test);
    thread.unwrap().join().unwrap();
}
