use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use meterchain_archive::{Archive, ObjectStore, WriteMode};
use meterchain_storage::{HistoryConfig, HistoryStore, MemoryFileSystem};
use meterchain_types::{FinalBlock, Hash, LocalFault};
use parking_lot::Mutex;

use super::fixture::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Down,
    Full,
    /// Acknowledges writes and stores nothing.
    DropsWrites,
    FlipsBits,
    Truncates,
}

#[derive(Default)]
pub struct MemoryStore {
    pub objects: Mutex<BTreeMap<String, Vec<u8>>>,
    pub fault: Mutex<Option<Fault>>,
    write_count: Mutex<usize>,
    pub read_bytes: Mutex<usize>,
}

impl MemoryStore {
    fn check_availability(&self) -> io::Result<()> {
        match *self.fault.lock() {
            Some(Fault::Down) => Err(io::ErrorKind::TimedOut.into()),
            _ => Ok(()),
        }
    }
}

impl ObjectStore for MemoryStore {
    fn read_range(&self, key: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.check_availability()?;
        let objects = self.objects.lock();
        let bytes = objects.get(key).ok_or(io::ErrorKind::NotFound)?.iter();
        let bytes = bytes.take(range.end as usize).skip(range.start as usize);
        *self.read_bytes.lock() += bytes.len();
        Ok(bytes.copied().collect())
    }

    fn write_object(
        &self,
        key: &str,
        mut content: Box<dyn Read + Send>,
        length: u64,
        mode: WriteMode,
    ) -> io::Result<()> {
        self.check_availability()?;
        let mut bytes = Vec::new();
        assert_eq!(content.read_to_end(&mut bytes)? as u64, length);
        match *self.fault.lock() {
            Some(Fault::Full) => return Err(io::ErrorKind::StorageFull.into()),
            Some(Fault::DropsWrites) => return Ok(()),
            Some(Fault::FlipsBits) => bytes[length as usize / 2] ^= 1,
            Some(Fault::Truncates) => bytes.truncate(length as usize - 1),
            _ => {}
        }
        *self.write_count.lock() += 1;
        let mut objects = self.objects.lock();
        if mode == WriteMode::Replace || !objects.contains_key(key) {
            objects.insert(key.to_owned(), bytes);
        }
        Ok(())
    }

    fn list_names(&self, prefix: &str, limit: usize) -> io::Result<Vec<String>> {
        self.check_availability()?;
        let objects = self.objects.lock();
        let names = objects.keys().filter_map(|key| key.strip_prefix(prefix));
        let names = BTreeSet::from_iter(names.filter_map(|name| name.split('/').next()));
        Ok(names.into_iter().take(limit).map(str::to_owned).collect())
    }
}

pub fn open_node(
    file_system: &MemoryFileSystem,
    objects: &Arc<MemoryStore>,
    segment_bytes: u64,
) -> Result<HistoryStore, LocalFault> {
    let config = HistoryConfig {
        retention_bytes: Some(0),
        segment_bytes,
        ..create_config()
    };
    let archive = Archive::new(objects.clone(), Hash::ZERO, true);
    HistoryStore::open_with_archive(Arc::new(file_system.clone()), config, Some(archive))
}

/// Appends and packs the blocks of `chain` that `store` lacks.
pub fn extend_history(store: &HistoryStore, chain: &[FinalBlock]) -> Result<(), LocalFault> {
    let next_height = store.get_final_height()?.map_or(0, |height| height + 1);
    for blocks in chain[next_height as usize..].chunks(1) {
        store.append_final(blocks)?;
        pack_history(store)?;
    }
    pack_history(store)
}

pub fn archive_history(store: &HistoryStore) -> Result<(), LocalFault> {
    while store.archive_pack()? {}
    Ok(())
}

pub fn create_node(objects: &Arc<MemoryStore>, chain: &[FinalBlock]) -> HistoryStore {
    let store = open_node(&MemoryFileSystem::default(), objects, 10_000).unwrap();
    extend_history(&store, chain).unwrap();
    store
}

pub fn expect_whole_chain(store: &HistoryStore, chain: &[FinalBlock]) {
    assert_eq!(store.with_archive().get_first_height(), Ok(Some(0)));
    compare_with_chain(&store.with_archive(), chain).unwrap();
}

#[test]
fn nodes_with_different_segments_and_certificates_share_one_copy() {
    let (objects, chain) = (Arc::default(), create_chain(42));
    let mut other_chain = chain.clone();
    for certificate in other_chain
        .iter_mut()
        .flat_map(|block| &mut block.certificate)
    {
        certificate.signatures.push(certificate.signatures[0]);
    }
    let first = create_node(&objects, &chain);
    assert_eq!(first.count_unarchived_blocks(), 42);
    archive_history(&first).unwrap();
    assert_eq!(first.count_unarchived_blocks(), 2);
    let second = open_node(&MemoryFileSystem::default(), &objects, 3_000).unwrap();
    extend_history(&second, &other_chain).unwrap();
    archive_history(&second).unwrap();

    assert_eq!(*objects.write_count.lock(), 10);
    for store in [&first, &second] {
        assert_eq!(store.get_first_height(), Ok(Some(32)));
        assert_eq!(store.read_block(5), Ok(None));
        assert_eq!(
            store.with_archive().read_block(5),
            Ok(Some(chain[5].clone()))
        );
    }
    expect_whole_chain(&first, &chain);
}

#[test]
fn a_faulty_archive_never_causes_pruning_and_is_repaired() {
    let chain = create_chain(30);
    for fault in [
        Fault::Down,
        Fault::Full,
        Fault::DropsWrites,
        Fault::FlipsBits,
        Fault::Truncates,
    ] {
        let objects = Arc::<MemoryStore>::default();
        *objects.fault.lock() = Some(fault);
        let store = create_node(&objects, &chain);
        for _ in 0..3 {
            let error = archive_history(&store).unwrap_err();
            assert!(
                matches!(error, LocalFault::Archive(_)),
                "{fault:?}: {error}"
            );
            pack_history(&store).unwrap();
        }
        assert!(store.get_archive().unwrap().get_error_count() >= 3);
        assert_eq!(store.get_first_height(), Ok(Some(0)), "{fault:?}");
        *objects.fault.lock() = None;
        archive_history(&store).unwrap();
        assert!(store.get_first_height().unwrap() > Some(0));
        expect_whole_chain(&store, &chain);
    }
}

#[test]
fn a_node_that_a_full_disk_stopped_prunes_before_its_next_block() {
    const MIN_FREE_BYTES: u64 = 20_000;
    let chain = create_chain(61);
    for is_writable in [true, false] {
        let (objects, file_system) = (Arc::<MemoryStore>::default(), MemoryFileSystem::default());
        let open_store = || {
            let config = HistoryConfig {
                retention_bytes: Some(u64::MAX),
                min_free_bytes: MIN_FREE_BYTES,
                ..create_config()
            };
            let archive = Archive::new(objects.clone(), Hash::ZERO, is_writable);
            HistoryStore::open_with_archive(Arc::new(file_system.clone()), config, Some(archive))
        };
        extend_history(&open_store().unwrap(), &chain[..60]).unwrap();
        file_system.set_available_bytes(Some(MIN_FREE_BYTES - 1));
        let store = open_store().unwrap();
        store.append_final(&chain[60..]).unwrap_err();
        *objects.fault.lock() = Some(Fault::Down);
        store.reclaim_disk_space(59).unwrap_err();
        assert_eq!(store.get_first_height(), Ok(Some(0)));
        *objects.fault.lock() = None;
        if !is_writable {
            archive_history(&create_node(&objects, &chain[..60])).unwrap();
        }
        let stored_bytes = store.get_stored_bytes();
        store.reclaim_disk_space(59).unwrap();
        assert!(store.get_stored_bytes() + MIN_FREE_BYTES < stored_bytes);
        let header = &chain[59].block.header;
        store.read_recent_history(header).unwrap();
        expect_whole_chain(&store, &chain[..60]);
    }
}

#[test]
fn a_copy_that_is_damaged_after_its_upload_is_replaced_before_pruning() {
    let chain = create_chain(30);
    for offset in (0..9_000).step_by(499) {
        let objects = Arc::<MemoryStore>::default();
        let store = create_node(&objects, &chain[..6]);
        archive_history(&store).unwrap();
        objects
            .objects
            .lock()
            .values_mut()
            .for_each(|bytes| bytes[offset] ^= 1);
        extend_history(&store, &chain).unwrap();
        archive_history(&store).unwrap();
        expect_whole_chain(&store, &chain);
    }
}

#[test]
fn blocks_of_another_branch_are_neither_replaced_nor_accepted() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(30));
    archive_history(&create_node(&objects, &chain)).unwrap();
    let expected = objects.objects.lock().clone();
    let mut branch = chain[..6].to_vec();
    while branch.len() < 30 {
        branch.push(create_block(branch.last(), Vec::new()));
    }
    let store = create_node(&objects, &branch);
    let error = archive_history(&store).unwrap_err().to_string();
    assert!(
        error.contains("blocks/000000000004.pack has other blocks"),
        "{error}"
    );
    assert_eq!(store.get_first_height(), Ok(Some(4)));
    assert_eq!(*objects.objects.lock(), expected);
}

#[test]
fn an_unreadable_archive_gives_errors_instead_of_a_shorter_history() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(30));
    let file_system = MemoryFileSystem::default();
    let store = open_node(&file_system, &objects, 10_000).unwrap();
    extend_history(&store, &chain).unwrap();
    archive_history(&store).unwrap();
    let id = chain[5].block.entries[0].transaction.id();
    for fault in [Some(Fault::Down), None] {
        *objects.fault.lock() = fault;
        objects
            .objects
            .lock()
            .retain(|key, _| !key.ends_with("04.pack"));
        let store = open_node(&file_system, &objects, 10_000)
            .unwrap()
            .with_archive();
        assert_eq!(store.refresh_archive_start().is_err(), fault.is_some());
        store.read_block(5).unwrap_err();
        store.find_transaction(&id).unwrap_err();
        read_all_pages(&store, &get_sender(0)).unwrap_err();
        assert_eq!(store.read_block(29).unwrap().as_ref(), chain.last());
    }
}

#[test]
fn a_node_that_starts_from_a_snapshot_extends_and_reads_the_archive() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(40));
    let late = open_node(&MemoryFileSystem::default(), &objects, 10_000).unwrap();
    install_snapshot(&late, &chain[..=10]).unwrap();
    extend_history(&late, &chain).unwrap();
    archive_history(&late).unwrap();
    late.refresh_archive_start().unwrap();
    assert_eq!(late.with_archive().get_first_height(), Ok(Some(10)));
    compare_with_chain(&late.with_archive(), &chain).unwrap();

    archive_history(&create_node(&objects, &chain[..13])).unwrap();
    late.refresh_archive_start().unwrap();
    expect_whole_chain(&late, &chain);
}

#[test]
fn power_loss_at_any_operation_loses_no_archived_or_local_block() {
    let chain = create_chain(22);
    let run_node = |file_system: &MemoryFileSystem, objects: &Arc<MemoryStore>| {
        let store = open_node(file_system, objects, 10_000)?;
        extend_history(&store, &chain)?;
        archive_history(&store).map(|()| store)
    };
    for operation_count in 0.. {
        let (file_system, objects) = (MemoryFileSystem::default(), Arc::default());
        file_system.fail_after(Some(operation_count));
        let is_complete = run_node(&file_system, &objects).is_ok();
        file_system.crash(operation_count);
        let store = run_node(&file_system, &objects).unwrap();
        assert!(store.get_first_height().unwrap() > Some(0));
        expect_whole_chain(&store, &chain);
        if is_complete {
            break;
        }
    }
}
