//! Opens state directories of storage format 1.

use std::{fs, os::unix::fs::FileExt, path::Path};

use fjall::{Database, KeyspaceCreateOptions, PersistMode};
use meterchain_platform::WorkerPool;
use meterchain_state::{State, Summary, decode_records};
use meterchain_storage::{StateConfig, StateStore};
use meterchain_types::{Hash, LocalFault, encode};

use crate::state_header::create_header;
use crate::state_store::{SMALL_CONFIG, assert_state_at, compute_expected_state, list_entries};

/// Appends the pages of the entries of `state` whose key hashes start with `digits`.
fn encode_pages(state: &State, digits: &str, pages: &mut Vec<(String, Vec<u8>)>) -> Summary {
    let entries = list_entries(state).into_iter();
    let entries = entries.filter(|(key, _)| Hash::of_bytes(key).to_string().starts_with(digits));
    let writes = entries.map(|(key, value)| (key, Some(value))).collect();
    let state = State::empty().apply(writes, &WorkerPool::inline()).unwrap();
    let Some(subtree) = state.list_subtrees(usize::MAX).unwrap().pop() else {
        return Summary::EMPTY;
    };
    let records = state.read_records(&subtree).unwrap();
    let page = if decode_records(&records).unwrap().len() <= 24 && records.len() <= 4096 {
        records.to_vec()
    } else {
        let encode_child = |digit| encode_pages(&state, &format!("{digits}{digit:x}"), pages);
        encode(&std::array::from_fn::<_, 16, _>(encode_child))
    };
    pages.push((format!("/{digits}"), page));
    subtree.summary
}

fn open_database(directory: &Path) -> Database {
    let builder = Database::builder(directory.join("fjall")).worker_threads(1);
    builder.disable_write_stalls(true).open().unwrap()
}

/// Writes the state at `height` in one batch, as the record `key`.
fn write_checkpoint(database: &Database, key: &str, bank: u8, height: u64) {
    let open_keyspace = |name: &str| {
        database
            .keyspace(name, KeyspaceCreateOptions::default)
            .unwrap()
    };
    let (mut pages, mut batch) = (Vec::new(), database.batch());
    let summary = encode_pages(&compute_expected_state(height), "", &mut pages);
    for (path, page) in pages {
        batch.insert(&open_keyspace(&format!("pages{bank}")), path, page);
    }
    let record = encode(&(1_u8, bank, create_header(height, summary.hash), summary));
    batch.insert(&open_keyspace("metadata"), key, record);
    batch.commit().unwrap();
    database.persist(PersistMode::SyncAll).unwrap();
}

fn assert_migrated(directory: &Path, height: u64) -> StateStore {
    let store = StateStore::open_directory(directory, SMALL_CONFIG).unwrap();
    let (header, state) = store.load_checkpoint().unwrap().unwrap();
    assert_eq!(header.height, height);
    assert_state_at(&state, height);
    assert!(!directory.join("fjall").exists() && !directory.join("fjall.tmp").exists());
    store
}

#[test]
fn active_and_staged_states_are_migrated() {
    let directory = tempfile::tempdir().unwrap();
    let database = open_database(directory.path());
    write_checkpoint(&database, "checkpoint", 1, 40);
    write_checkpoint(&database, "staged", 0, 60);
    drop(database);
    drop(assert_migrated(directory.path(), 40));
    let staged_id = create_header(60, compute_expected_state(60).root()).id();
    let store = assert_migrated(directory.path(), 40);
    assert_state_at(&store.activate_import(staged_id).unwrap(), 60);
}

/// With 30 runs in the first level, fjall halted every write for ever.
#[test]
fn database_in_a_write_stall_is_migrated() {
    let directory = tempfile::tempdir().unwrap();
    let database = open_database(directory.path());
    write_checkpoint(&database, "checkpoint", 0, 40);
    let pages = database
        .keyspace("pages0", KeyspaceCreateOptions::default)
        .unwrap();
    while pages.l0_table_count() < 35 {
        pages.insert("h", "").unwrap();
        pages.flush(true).unwrap();
    }
    drop((pages, database));
    assert_migrated(directory.path(), 40);
}

#[test]
fn torn_last_batch_is_discarded_and_earlier_damage_is_corruption() {
    for is_last_batch in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let database = open_database(directory.path());
        write_checkpoint(&database, "checkpoint", 0, 0);
        write_checkpoint(&database, "checkpoint", 0, 1);
        drop(database);
        let path = directory.path().join("fjall/0.jnl");
        let journal = fs::read(&path).unwrap();
        let mut offsets =
            (0..journal.len()).filter(|offset| journal[*offset..].starts_with(b"key0"));
        let offset = if is_last_batch {
            offsets.next_back()
        } else {
            offsets.next()
        };
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0; 64], offset.unwrap() as u64).unwrap();
        if is_last_batch {
            assert_migrated(directory.path(), 0);
        } else {
            let result = StateStore::open_directory(&directory, StateConfig::default());
            assert!(matches!(result, Err(LocalFault::Corruption(_))));
        }
    }
}

/// The new files survive any power loss by themselves, so these are the states that one can leave.
#[test]
fn interrupted_migration_is_completed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let interruptions: [&dyn Fn(); 3] = [
        &|| fs::remove_file(path.join("checkpoint")).unwrap(),
        &|| (),
        &|| fs::rename(path.join("fjall"), path.join("fjall.tmp")).unwrap(),
    ];
    write_checkpoint(&open_database(path), "checkpoint", 0, 40);
    drop(assert_migrated(path, 40));
    for interrupt in interruptions {
        write_checkpoint(&open_database(path), "checkpoint", 0, 40);
        interrupt();
        drop(assert_migrated(path, 40));
    }
}

#[test]
fn migration_is_refused_without_disk_space() {
    let directory = tempfile::tempdir().unwrap();
    let database = open_database(directory.path());
    let summary = Summary {
        byte_count: 1 << 50,
        ..Summary::EMPTY
    };
    let record = encode(&(1_u8, 0_u8, create_header(5, summary.hash), summary));
    let metadata = database
        .keyspace("metadata", KeyspaceCreateOptions::default)
        .unwrap();
    metadata.insert("checkpoint", record).unwrap();
    drop((metadata, database));
    let Err(LocalFault::Storage(message)) = StateStore::open_directory(&directory, SMALL_CONFIG)
    else {
        panic!("expected a storage fault");
    };
    assert!(message.contains("free bytes") && directory.path().join("fjall").exists());
}
