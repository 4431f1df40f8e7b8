use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_state::{State, StateReader, WriteSet};
use meterchain_storage::{FileSystem, MemoryFileSystem, StateConfig, StateStore};
use meterchain_types::{Commitment, LocalFault};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::state_header::create_header;

/// Small enough for a few blocks to cause evictions and garbage collection.
pub const SMALL_CONFIG: StateConfig = StateConfig {
    cache_bytes: 20_000,
    segment_bytes: 32 << 10,
    past_height_count: 10,
    reserved_bytes: 0,
};

pub fn apply_block(state: &State, height: u64) -> State {
    let mut random = ChaCha8Rng::seed_from_u64(height);
    let generate_write = |_| {
        // Low numbers change in every block, and high ones outlive their segments.
        let key = format!("key{:04}", 3000_f64.powf(random.random()) as u32).into();
        let value = random
            .random_bool(0.7)
            .then(|| random.random::<[u8; 32]>().repeat(3).into());
        (key, value)
    };
    let writes = (0..100).map(generate_write).collect::<WriteSet>();
    state.apply(writes, &WorkerPool::inline()).unwrap()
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

pub fn list_entries(state: &impl StateReader) -> Vec<(Bytes, Bytes)> {
    state.scan(b"", None, usize::MAX).unwrap()
}

pub fn compute_expected_state(height: u64) -> State {
    (0..=height).fold(State::empty(), |state, height| apply_block(&state, height))
}

/// Checks both trees of `state`.
pub fn assert_state_at(state: &State, height: u64) {
    let expected = compute_expected_state(height);
    assert!(
        list_entries(state) == list_entries(&expected),
        "height {height}"
    );
    let subtree = &expected.list_subtrees(usize::MAX).unwrap()[0];
    assert!(state.read_records(subtree) == expected.read_records(subtree));
}

fn open_store(files: &MemoryFileSystem) -> Result<StateStore, LocalFault> {
    StateStore::open_with_config(Arc::new(files.clone()), SMALL_CONFIG)
}

#[test]
fn power_loss_at_any_operation_returns_to_a_confirmed_checkpoint() {
    let files = MemoryFileSystem::default();
    let (mut confirmed_height, mut loss_count) = (None, 0);
    // Each round gets one operation further, through writes, collections and deletions.
    for operation_count in (0..60).cycle().take(180) {
        let store = open_store(&files).unwrap();
        let stored = store.load_checkpoint().unwrap();
        let stored_height = stored.as_ref().map(|(header, _)| header.height);
        assert!(stored_height >= confirmed_height);
        if let Some((header, state)) = stored {
            assert_state_at(&state, header.height);
        }
        files.fail_after(Some(operation_count));
        for height in stored_height.map_or(0, |height| height + 1).. {
            finalize_block(&store, height);
            match store.checkpoint() {
                Ok(height) => confirmed_height = height,
                Err(_) => break,
            }
        }
        loss_count += 1;
        files.crash(loss_count);
    }
    assert!(confirmed_height > Some(50), "{confirmed_height:?}");
    let names = files.list_files().unwrap();
    assert!(
        names.iter().any(|name| name.starts_with("old-")),
        "{names:?}"
    );
}

#[test]
fn disk_use_stops_growing_and_recent_heights_stay_readable() {
    let store = open_store(&MemoryFileSystem::default()).unwrap();
    let (mut expected_states, mut disk_sizes) = (vec![State::empty()], Vec::new());
    for height in 0..600 {
        finalize_block(&store, height);
        expected_states.push(apply_block(expected_states.last().unwrap(), height));
        if height % 4 == 3 {
            store.checkpoint().unwrap();
            disk_sizes.push(store.get_statistics().disk_bytes);
        }
        let first_height = store.get_first_readable_height().unwrap();
        assert!((height.saturating_sub(17)..=height.saturating_sub(10)).contains(&first_height));
        for past_height in (first_height..=height).filter(|_| height % 37 == 2) {
            let state = store.read_state_at(past_height).unwrap().unwrap();
            assert!(
                list_entries(&state) == list_entries(&expected_states[past_height as usize + 1])
            );
        }
    }
    for height in [0, 580, 600] {
        assert!(store.read_state_at(height).unwrap().is_none());
    }
    let [earlier, later] =
        [75..110, 110..150].map(|range| *disk_sizes[range].iter().max().unwrap());
    assert!(later < earlier + earlier / 5, "{earlier} then {later}");
}

#[test]
fn past_heights_give_way_when_the_disk_is_nearly_full() {
    let files = MemoryFileSystem::default();
    let config = StateConfig {
        past_height_count: 1_000,
        ..SMALL_CONFIG
    };
    let store = StateStore::open_with_config(Arc::new(files.clone()), config).unwrap();
    for height in 0..200 {
        files.set_available_bytes(Some(4_000_000 - store.get_statistics().disk_bytes));
        finalize_block(&store, height);
        store.checkpoint().unwrap();
    }
    assert!((1..198).contains(&store.get_first_readable_height().unwrap()));
}

#[test]
fn past_heights_leave_the_reserve_free() {
    let measure_peak_bytes = |reserved_bytes| {
        let files = MemoryFileSystem::default();
        let config = StateConfig {
            past_height_count: 1_000,
            reserved_bytes,
            ..SMALL_CONFIG
        };
        let store = StateStore::open_with_config(Arc::new(files.clone()), config).unwrap();
        let disk_bytes = (0..200).map(|height| {
            files.set_available_bytes(Some(10_000_000 - store.get_statistics().disk_bytes));
            finalize_block(&store, height);
            store.checkpoint().unwrap();
            store.get_statistics().disk_bytes
        });
        disk_bytes.max().unwrap()
    };
    let peak_bytes = [0, 7_000_000].map(measure_peak_bytes);
    assert!(
        peak_bytes[0] > 3_000_000 && peak_bytes[1] < 3_000_000,
        "{peak_bytes:?}"
    );
}

#[test]
fn opening_deletes_the_segments_that_only_past_heights_used() {
    let files = MemoryFileSystem::default();
    let config = StateConfig {
        past_height_count: 1_000,
        ..SMALL_CONFIG
    };
    let store = StateStore::open_with_config(Arc::new(files.clone()), config).unwrap();
    for height in 0..100 {
        finalize_block(&store, height);
        store.checkpoint().unwrap();
    }
    let retained_bytes = store.get_statistics().disk_bytes;
    files.set_available_bytes(Some(0));
    let store = open_store(&files).unwrap();
    assert!(store.get_statistics().disk_bytes < retained_bytes / 2);
    files.crash(1);
    let (_, state) = open_store(&files)
        .unwrap()
        .load_checkpoint()
        .unwrap()
        .unwrap();
    assert_state_at(&state, 99);
}

#[test]
fn unstored_bytes_count_the_changes_since_the_checkpoint() {
    let store = open_store(&MemoryFileSystem::default()).unwrap();
    let mut state = store
        .get_empty_state()
        .with_commitment(Commitment::Ordered)
        .unwrap();
    for height in 0..9 {
        let value = Bytes::from(vec![height as u8; 10_000]);
        let writes = (0..100_u8).map(|key| (vec![key].into(), Some(value.clone())));
        state = state
            .apply(writes.collect(), &WorkerPool::inline())
            .unwrap();
        store.finalize(&create_header(height, state.root()), &state);
        // The changed nodes count once, and the writes of each block once more.
        assert_eq!(
            store.get_unstored_bytes() as u64 / 1_000_000,
            2 + height % 3
        );
        if height % 3 == 2 {
            store.checkpoint().unwrap();
            assert_eq!(store.get_unstored_bytes(), 0);
        }
    }
}

#[test]
fn states_stay_correct_during_concurrent_checkpoints() {
    let store = open_store(&MemoryFileSystem::default()).unwrap();
    let is_finished = AtomicBool::new(false);
    let held = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                store.checkpoint().unwrap();
            }
        });
        let states = (0..300).map(|height| (height, finalize_block(&store, height)));
        let held =
            Vec::from_iter(states.filter(|(height, _)| [200, 201, 250, 299].contains(height)));
        is_finished.store(true, Ordering::Relaxed);
        held
    });
    for (height, state) in held {
        assert_state_at(&state, height);
    }
}

#[test]
fn import_in_hash_order_builds_both_trees() {
    let (files, source) = (MemoryFileSystem::default(), compute_expected_state(100));
    let (store, header) = (
        open_store(&files).unwrap(),
        create_header(100, source.root()),
    );
    let mut import = store.begin_import(Commitment::Hashed).unwrap();
    for (height, subtree) in (0..).zip(source.list_subtrees(20_000).unwrap()) {
        import
            .add_records(&source.read_records(&subtree).unwrap())
            .unwrap();
        // The active state goes on, and its collection must spare the import.
        finalize_block(&store, height);
        store.checkpoint().unwrap();
    }
    import.stage(header.clone()).unwrap();
    files.crash(1);
    let store = open_store(&files).unwrap();
    assert_state_at(&store.activate_import(header.id()).unwrap(), 100);
    assert_state_at(&finalize_block(&store, 101), 101);
}

#[test]
fn damaged_or_missing_file_gives_a_fault_or_the_right_state() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || StateStore::open_directory(&directory, SMALL_CONFIG);
    let store = open_store().unwrap();
    for height in 0..20 {
        finalize_block(&store, height);
        store.checkpoint().unwrap();
    }
    drop(store);
    // Deletes the segments of the past heights before the files are listed.
    open_store().unwrap();
    let (expected, mut fault_count) = (list_entries(&compute_expected_state(19)), 0);
    let read_entries = || {
        open_store()?
            .load_checkpoint()?
            .unwrap()
            .1
            .scan(b"", None, usize::MAX)
    };
    for entry in fs::read_dir(&directory).unwrap() {
        let path = entry.unwrap().path();
        let original = fs::read(&path).unwrap();
        let inverted = Vec::from_iter(original.iter().map(|byte| !byte));
        for contents in [&inverted[..], &original[..original.len() / 2], &[]] {
            fs::write(&path, contents).unwrap();
            match read_entries() {
                Ok(entries) => assert!(entries == expected),
                Err(LocalFault::Corruption(_)) => fault_count += 1,
                Err(fault) => panic!("{fault}"),
            }
        }
        fs::write(&path, original).unwrap();
    }
    assert!(fault_count >= 9, "{fault_count}");
}

#[test]
fn page_with_a_valid_checksum_and_the_wrong_hash_is_reported() {
    let [files, other_files] = [b"first", b"other"].map(|value| {
        let files = MemoryFileSystem::default();
        let store = open_store(&files).unwrap();
        let writes = WriteSet::from_iter([(Bytes::from("key"), Some(value.to_vec().into()))]);
        let state = store.get_empty_state().with_commitment(Commitment::Ordered);
        let state = state.unwrap().apply(writes, &WorkerPool::inline()).unwrap();
        store.finalize(&create_header(0, state.root()), &state);
        store.checkpoint().unwrap();
        files
    });
    let config = StateConfig {
        cache_bytes: 0,
        ..SMALL_CONFIG
    };
    let store = StateStore::open_with_config(Arc::new(files.clone()), config).unwrap();
    let (sender, faults) = std::sync::mpsc::channel();
    store.observe_read_faults(move |fault| sender.send(fault.to_string()).unwrap());
    for name in files
        .list_files()
        .unwrap()
        .iter()
        .filter(|name| name.ends_with(".pages"))
    {
        let source = other_files.open_file(name).unwrap();
        let mut bytes = vec![0; source.get_length().unwrap() as usize];
        source.read_at(0, &mut bytes).unwrap();
        files.open_file(name).unwrap().write_at(0, &bytes).unwrap();
    }
    let (_, state) = store.load_checkpoint().unwrap().unwrap();
    state.scan(b"", None, 1).unwrap_err();
    assert!(faults.try_recv().unwrap().contains("expected hash"));
}
