//! A node with an archive deletes no block that the archive lacks.

use std::sync::Arc;

use meterchain_archive::Archive;
use meterchain_storage::{HistoryConfig, HistoryStore, MemoryFileSystem};
use meterchain_types::{FinalBlock, Hash};

use super::archive::*;
use super::branches::{get_pack_key, resume_chain};
use super::fixture::*;

fn create_pruning_reader(objects: &Arc<MemoryStore>, chain: &[FinalBlock]) -> HistoryStore {
    let config = HistoryConfig {
        retention_bytes: Some(0),
        ..create_config()
    };
    let archive = Archive::new(objects.clone(), Hash::ZERO, false);
    let file_system = Arc::new(MemoryFileSystem::default());
    let store = HistoryStore::open_with_archive(file_system, config, Some(archive)).unwrap();
    extend_history(&store, chain).unwrap();
    store
}

#[test]
fn a_read_only_node_prunes_only_packs_that_are_intact_in_the_archive() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(40));
    let reader = create_pruning_reader(&objects, &chain);
    assert_eq!(reader.get_first_height(), Ok(Some(0)));
    archive_history(&reader).unwrap_err();
    assert_eq!(reader.get_first_height(), Ok(Some(0)));

    archive_history(&create_node(&objects, &chain[..16])).unwrap();
    for expected_height in [8, 16] {
        objects.objects.lock().get_mut(&get_pack_key(8)).unwrap()[500] ^= 1;
        let expected_objects = objects.objects.lock().clone();
        archive_history(&reader).unwrap_err();
        assert_eq!(reader.get_first_height(), Ok(Some(expected_height)));
        assert_eq!(*objects.objects.lock(), expected_objects);
        expect_whole_chain(&reader, &chain);
    }
}

#[test]
fn a_snapshot_deletes_no_block_that_the_archive_lacks() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(40));
    let stores = [create_node, create_pruning_reader].map(|create| create(&objects, &chain[..10]));
    // The archive lacks all packs, and then only the blocks of the log.
    for archived_count in [1, 8] {
        archive_history(&create_node(&objects, &chain[..archived_count])).unwrap();
        for store in &stores {
            install_snapshot(store, &chain[..=30]).unwrap_err();
            store.prepare_snapshot_installation(30).unwrap_err();
            assert_eq!(store.read_block(1), Ok(Some(chain[1].clone())));
        }
    }
    archive_history(&create_node(&objects, &chain)).unwrap();
    for store in &stores {
        store.prepare_snapshot_installation(30).unwrap();
        install_snapshot(store, &chain[..=30]).unwrap();
        extend_history(store, &chain).unwrap();
        expect_whole_chain(store, &chain);
    }
}

#[test]
fn an_empty_writer_takes_no_snapshot_beyond_the_end_of_the_archive() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(8));
    let writer = create_node(&objects, &chain[..1]);
    writer.prepare_snapshot_installation(30).unwrap();
    *objects.fault.lock() = Some(Fault::Down);
    writer.prepare_snapshot_installation(30).unwrap_err();
    *objects.fault.lock() = None;
    archive_history(&create_node(&objects, &chain)).unwrap();
    writer.prepare_snapshot_installation(8).unwrap();
    writer.prepare_snapshot_installation(9).unwrap_err();
}

#[test]
fn a_snapshot_on_a_pack_boundary_adopts_no_pack_of_another_branch() {
    let abandoned = create_chain(8);
    let (_, store) = create_store(&abandoned, &create_config());
    pack_history(&store).unwrap();
    install_snapshot(&store, &resume_chain(&abandoned, 6, 9)).unwrap_err();
    compare_with_chain(&store, &abandoned).unwrap();
}
