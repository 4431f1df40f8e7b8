//! Checkpoints across restarts, crashes and damaged files.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_state::{State, StateReader, WriteSet};
use meterchain_storage::{
    FjallStore, KeyValueStore, MemoryStore, StateStore,
    key_value::{Bank, Column},
};
use meterchain_types::LocalFault;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::state_header::create_header;

fn apply_block(state: &State, height: u64) -> State {
    let mut random = ChaCha8Rng::seed_from_u64(height);
    let generate_write = |_| {
        let key = format!("key{}", random.random_range(0..3000)).into();
        (
            key,
            random
                .random_bool(0.7)
                .then(|| vec![height as u8; 200].into()),
        )
    };
    state
        .apply(
            (0..300).map(generate_write).collect::<WriteSet>(),
            &WorkerPool::inline(),
        )
        .unwrap()
}

fn finalize_block(store: &StateStore, height: u64) -> State {
    let parent = store
        .load_checkpoint()
        .unwrap()
        .map_or(store.get_empty_state(), |(_, state)| state);
    let state = apply_block(&parent, height);
    store.finalize(&create_header(height, state.root()), &state);
    state
}

fn list_entries(state: &State) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
    state.scan(b"", None, usize::MAX)
}

fn compute_expected_entries(height: u64) -> Vec<(Bytes, Bytes)> {
    list_entries(&(0..=height).fold(State::empty(), |state, height| apply_block(&state, height)))
        .unwrap()
}

fn open_on_disk(directory: impl AsRef<Path>) -> Result<StateStore, LocalFault> {
    StateStore::open_with_cache(Arc::new(FjallStore::open(directory)?), 20_000)
}

#[test]
fn crash_returns_to_the_last_checkpoint() {
    let disk = Arc::new(MemoryStore::default());
    let store = StateStore::open(disk.clone()).unwrap();
    assert_eq!(store.checkpoint().unwrap(), None);
    for height in 0..8 {
        finalize_block(&store, height);
        if height % 5 == 0 {
            assert_eq!(store.checkpoint().unwrap(), Some(height));
        }
    }
    disk.crash();
    let store = StateStore::open(disk).unwrap();
    let (header, state) = store.load_checkpoint().unwrap().unwrap();
    assert_eq!(header.height, 5);
    assert_eq!(list_entries(&state).unwrap(), compute_expected_entries(5));
    store.finalize(&create_header(6, state.root()), &state);
    assert_eq!(store.checkpoint().unwrap(), Some(6));
}

#[test]
fn unstored_bytes_count_each_changed_page_once_per_checkpoint() {
    let store = StateStore::open(Arc::new(MemoryStore::default())).unwrap();
    let mut state = store.get_empty_state();
    for height in 0..9 {
        let value = Bytes::from(vec![height as u8; 10_000]);
        let writes = (0..100_u8).map(|key| (vec![key].into(), Some(value.clone())));
        state = state
            .apply(writes.collect(), &WorkerPool::inline())
            .unwrap();
        store.finalize(&create_header(height, state.root()), &state);
        assert!((1_000_000..1_100_000).contains(&store.get_unstored_bytes()));
        if height % 3 == 2 {
            store.checkpoint().unwrap();
            assert_eq!(store.get_unstored_bytes(), 0);
        }
    }
}

#[test]
fn initial_state_larger_than_the_cache_survives_crashes() {
    let disk = Arc::new(MemoryStore::default());
    let open_store = || StateStore::open_with_cache(disk.clone(), 0).unwrap();
    let workers = WorkerPool::inline();
    let create_writes = |count: u32| {
        (0..count)
            .map(|index| (index.to_string().into(), Some(Bytes::new())))
            .collect()
    };
    open_store()
        .create_initial_state(create_writes(30_000), &workers)
        .unwrap();
    disk.sync().unwrap();

    let store = open_store();
    assert!(store.load_checkpoint().unwrap().is_none());
    let state = apply_block(
        &store
            .create_initial_state(create_writes(20_000), &workers)
            .unwrap(),
        1,
    );
    store.finalize(&create_header(1, state.root()), &state);
    store.checkpoint().unwrap();
    disk.crash();

    let expected = apply_block(
        &State::empty()
            .apply(create_writes(20_000), &workers)
            .unwrap(),
        1,
    );
    let (_, actual) = open_store().load_checkpoint().unwrap().unwrap();
    assert_eq!(actual.root(), expected.root());
    assert!(list_entries(&actual).unwrap() == list_entries(&expected).unwrap());
}

/// Writes enough for fjall to flush and compact while the first states are still held.
#[test]
fn states_stay_correct_during_concurrent_checkpoints() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_on_disk(&directory).unwrap();
    let is_finished = Arc::new(AtomicBool::new(false));
    let background = std::thread::spawn({
        let (store, is_finished) = (store.clone(), is_finished.clone());
        move || {
            while !is_finished.load(Ordering::Relaxed) {
                store.checkpoint().unwrap();
            }
        }
    });
    let mut held = Vec::new();
    for height in 0..200 {
        held.push(finalize_block(&store, height));
        if height % 3 == 1 {
            store.checkpoint().unwrap();
        }
    }
    is_finished.store(true, Ordering::Relaxed);
    background.join().unwrap();
    for height in [0, 1, 50, 120, 199] {
        assert_eq!(
            list_entries(&held[height as usize]).unwrap(),
            compute_expected_entries(height)
        );
    }
    drop((held, store));
    let store = open_on_disk(&directory).unwrap();
    assert_eq!(
        list_entries(&store.load_checkpoint().unwrap().unwrap().1).unwrap(),
        compute_expected_entries(199)
    );
}

#[test]
fn column_that_lost_its_writes_is_detected_on_opening() {
    for column in [
        Column::Metadata,
        Column::Keys(Bank::First),
        Column::Pages(Bank::First),
    ] {
        let disk = Arc::new(MemoryStore::default());
        let store = StateStore::open(disk.clone()).unwrap();
        finalize_block(&store, 0);
        store.checkpoint().unwrap();
        disk.clear(column).unwrap();
        assert!(
            matches!(StateStore::open(disk), Err(LocalFault::Corruption(_))),
            "{column:?}"
        );
    }
}

fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let target: PathBuf = target.join(entry.file_name());
        if entry.path().is_dir() {
            copy_directory(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}

#[test]
fn damaged_journal_gives_a_fault_or_an_earlier_checkpoint() {
    let original = tempfile::tempdir().unwrap();
    for height in 0..3 {
        let store = open_on_disk(&original).unwrap();
        finalize_block(&store, height);
        store.checkpoint().unwrap();
    }
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for damaged_length in [1, 4096].repeat(8) {
        let directory = tempfile::tempdir().unwrap();
        copy_directory(original.path(), directory.path());
        let path = directory.path().join("fjall/0.jnl");
        let mut journal = fs::read(&path).unwrap();
        let offset = random.random_range(0..journal.len() - damaged_length);
        journal[offset..][..damaged_length].fill(0xf0);
        fs::write(path, journal).unwrap();
        match open_on_disk(&directory) {
            Err(fault) => assert!(matches!(fault, LocalFault::Corruption(_)), "{fault}"),
            Ok(store) => {
                if let Some((header, state)) = store.load_checkpoint().unwrap() {
                    assert!(header.height < 2);
                    assert_eq!(
                        list_entries(&state).unwrap(),
                        compute_expected_entries(header.height)
                    );
                }
            }
        }
    }
}
