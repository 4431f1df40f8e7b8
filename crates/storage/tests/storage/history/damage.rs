//! A damaged, changed or lost pack is noticed, and affects no other.

use std::sync::Arc;

use meterchain_archive::Archive;
use meterchain_storage::snapshot::Manifest;
use meterchain_storage::{FileSystem, HistoryConfig, HistoryStore, MemoryFileSystem};
use meterchain_types::{FinalBlock, Hash, LocalFault, encode};

use super::archive::*;
use super::branches::{create_reader, get_pack_key, resume_chain};
use super::fixture::*;

/// The file header, and the first chunk of entries.
const DAMAGED_OFFSETS: [usize; 2] = [20, 500];

fn create_writer(
    objects: &Arc<MemoryStore>,
    chain: &[FinalBlock],
) -> (MemoryFileSystem, HistoryStore) {
    let file_system = MemoryFileSystem::default();
    let store = open_node(&file_system, objects, 10_000).unwrap();
    extend_history(&store, chain).unwrap();
    (file_system, store)
}

fn flip_local_bit(file_system: &MemoryFileSystem, height: u64, offset: usize) {
    let file = file_system
        .open_file(&format!("{height:012}.pack"))
        .unwrap();
    let mut byte = [0];
    file.read_at(offset as u64, &mut byte).unwrap();
    file.write_at(offset as u64, &[byte[0] ^ 1]).unwrap();
}

/// Applies `edit` to each record of an archived pack, and recomputes the checksums.
pub fn forge_pack(objects: &MemoryStore, height: u64, edit: impl Fn(&mut [u8])) {
    let mut objects = objects.objects.lock();
    let mut rest = &mut objects.get_mut(&get_pack_key(height)).unwrap()[..];
    while let Some((header, tail)) = rest.split_at_mut_checked(9) {
        let length = u32::from_le_bytes(header[1..5].try_into().unwrap()) as usize;
        let (checksums, tail) = tail.split_at_mut(4 * length.div_ceil(4096));
        let (payload, tail) = tail.split_at_mut(length);
        edit(payload);
        for (checksum, page) in checksums.chunks_mut(4).zip(payload.chunks(4096)) {
            checksum.copy_from_slice(&crc32fast::hash(page).to_le_bytes());
        }
        rest = tail;
    }
}

fn link_packs(reader: &HistoryStore, is_final: bool) -> Result<(), LocalFault> {
    while reader.link_archived_pack(&|_, _| is_final)? {}
    Ok(())
}

fn list_unreadable_heights(reader: &HistoryStore, chain: &[FinalBlock]) -> Vec<u64> {
    let is_unreadable = |height: &u64| {
        let block = reader.read_block(*height);
        (block.map(|block| assert_eq!(block.as_ref(), chain.get(*height as usize)))).is_err()
    };
    (0..chain.len() as u64).filter(is_unreadable).collect()
}

#[test]
fn a_damaged_local_pack_is_repaired_from_the_archive() {
    let chain = create_chain(40);
    for (height, offset) in itertools::iproduct!([0, 4], DAMAGED_OFFSETS) {
        let objects = Arc::<MemoryStore>::default();
        archive_history(&create_node(&objects, &chain[..8])).unwrap();
        let (file_system, store) = create_writer(&objects, &chain);
        flip_local_bit(&file_system, height, offset);
        archive_history(&store).unwrap();
        assert_eq!(store.count_unarchived_blocks(), 0);
        assert!(store.get_first_height().unwrap() > Some(8));
        expect_whole_chain(&store, &chain);
    }
}

#[test]
fn a_read_only_node_repairs_a_pack_after_a_failed_read() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(40));
    archive_history(&create_node(&objects, &chain)).unwrap();
    // Without its file header, a pack can be repaired only after the next one.
    for (heights, offset) in [(&[8][..], 500), (&[8, 12], 20)] {
        let (file_system, _) = create_writer(&objects, &chain);
        for height in heights {
            flip_local_bit(&file_system, *height, offset);
        }
        let archive = Some(Archive::new(objects.clone(), Hash::ZERO, false));
        let store =
            HistoryStore::open_with_archive(Arc::new(file_system), create_config(), archive)
                .unwrap();
        store.read_block(9).unwrap_err();
        archive_history(&store).unwrap();
        compare_with_chain(&store, &chain).unwrap();
    }
}

#[test]
fn a_damaged_local_pack_without_a_copy_is_named_and_stops_no_upload() {
    let chain = create_chain(40);
    for offset in DAMAGED_OFFSETS {
        let objects = Arc::<MemoryStore>::default();
        let (file_system, store) = create_writer(&objects, &chain);
        flip_local_bit(&file_system, 0, offset);
        let error = archive_history(&store).unwrap_err().to_string();
        assert!(
            error.contains("history/000000000000.pack is damaged"),
            "{error}"
        );
        assert_eq!(objects.objects.lock().len(), 9);
        flip_local_bit(&file_system, 0, offset);
        archive_history(&store).unwrap();
        expect_whole_chain(&create_reader(&objects, &chain, 34), &chain);
    }
}

#[test]
fn a_writer_repairs_archived_packs_that_it_does_not_prune() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(8));
    let store = create_node(&objects, &chain);
    archive_history(&store).unwrap();
    let expected = objects.objects.lock().clone();
    for round in 1..=2 {
        objects.objects.lock().get_mut(&get_pack_key(4)).unwrap()[500] ^= 1;
        objects.objects.lock().remove(&get_pack_key(0));
        for _ in 0..2 {
            store.scrub_next_pack().unwrap();
        }
        assert!(*objects.objects.lock() == expected);
        assert_eq!(store.get_archive().unwrap().get_error_count(), round);
    }
}

#[test]
fn a_changed_pack_with_valid_checksums_is_not_served_and_is_repaired() {
    let chain = create_chain(40);
    let block = &chain[9].block;
    let transaction = &block.entries[1].transaction;
    for value in [
        &block.header.seeds_hash.0[..],
        &block.header.seed().0,
        &transaction.authorizations()[0].signature.0,
    ] {
        let objects = Arc::<MemoryStore>::default();
        archive_history(&create_node(&objects, &chain)).unwrap();
        forge_pack(&objects, 8, |payload| {
            let index = payload
                .windows(value.len())
                .position(|bytes| bytes == value);
            index.into_iter().for_each(|index| payload[index] ^= 1);
        });
        let reader = create_reader(&objects, &chain, 34);
        reader.read_block(9).unwrap_err();
        reader.read_transaction_ids(9).unwrap_err();
        reader.find_transaction(&transaction.id()).unwrap_err();
        read_all_pages(&reader, &transaction.sender).unwrap_err();
        archive_history(&create_node(&objects, &chain)).unwrap();
        expect_whole_chain(&reader, &chain);
    }
}

#[test]
fn a_lost_or_damaged_pack_hides_no_other() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(200));
    archive_history(&create_node(&objects, &chain)).unwrap();
    objects.objects.lock().remove(&get_pack_key(40));
    for height in [0, 36, 100] {
        (objects.objects.lock().get_mut(&get_pack_key(height))).unwrap()[20] ^= 1;
    }
    let reader = create_reader(&objects, &chain, 190);
    link_packs(&reader, false).unwrap_err();
    assert_eq!(
        list_unreadable_heights(&reader, &chain),
        Vec::from_iter(0..104)
    );
    link_packs(&reader, true).unwrap_err();
    let expected = Vec::from_iter((0..4).chain(36..44).chain(100..104));
    assert_eq!(list_unreadable_heights(&reader, &chain), expected);
    for height in 0..200 {
        assert_eq!(
            reader
                .find_height_by_slot(0..200, get_block_slot(height))
                .ok(),
            Some(height).filter(|height| !expected.contains(height))
        );
    }

    archive_history(&create_node(&objects, &chain)).unwrap();
    link_packs(&reader, true).unwrap();
    assert_eq!(list_unreadable_heights(&reader, &chain).len(), 0);
}

#[test]
fn an_unmarked_abandoned_pack_below_a_gap_is_not_served() {
    let (objects, abandoned) = (Arc::<MemoryStore>::default(), create_chain(16));
    archive_history(&create_node(&objects, &abandoned)).unwrap();
    let chain = resume_chain(&abandoned, 10, 40);
    let reader = create_reader(&objects, &chain, 32);
    link_packs(&reader, true).unwrap_err();
    assert_eq!(
        list_unreadable_heights(&reader, &chain),
        Vec::from_iter(8..32)
    );
}

#[test]
fn an_archived_snapshot_links_a_gap_that_is_older_than_the_local_seeds() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(40));
    archive_history(&create_node(&objects, &chain)).unwrap();
    objects.objects.lock().remove(&get_pack_key(8));
    let seeds = Vec::from_iter(chain.iter().map(|block| block.block.header.seed()));
    let reader = create_node(&objects, &chain[..1]).with_archive();
    let anchor = chain[38].block.header.seeds_hash;
    (reader.install_snapshot(&chain[39], anchor, vec![seeds[39]], Vec::new(), Vec::new())).unwrap();
    reader.refresh_archive_start().unwrap();
    let manifest = Manifest {
        signed_lineage: None,
        call_part_count: 0,
        chain_id: Hash::ZERO,
        block: chain[20].clone(),
        subtrees: Vec::new(),
        history: None,
    };
    let archive = reader.get_archive().unwrap();
    (archive.write_snapshot_object(20, None, encode(&manifest).into())).unwrap();
    for (last_seed, expected_heights) in [(Hash::ZERO, 0..12), (seeds[20], 8..12)] {
        let part = encode(&(Hash::ZERO, [&seeds[..20], &[last_seed]].concat()));
        (archive.write_snapshot_object(20, Some(0), part.into())).unwrap();
        link_packs(&reader, true).unwrap_err();
        assert_eq!(
            list_unreadable_heights(&reader, &chain),
            Vec::from_iter(expected_heights)
        );
    }
}

#[test]
fn a_damaged_pack_is_restored_only_with_the_blocks_of_its_chain() {
    let chain = create_chain(40);
    let config = HistoryConfig {
        segment_bytes: 10_000,
        ..create_config()
    };
    let (file_system, store) = create_store(&chain, &config);
    pack_history(&store).unwrap();
    flip_local_bit(&file_system, 8, 20);
    assert_eq!(list_unreadable_heights(&store, &chain), [8, 9, 10, 11]);
    let mut changed_chain = chain.clone();
    changed_chain[9].block.entries = chain[10].block.entries.clone();
    for blocks in [
        &resume_chain(&chain, 10, 40),
        &changed_chain,
        &chain[..11].to_vec(),
        &chain,
    ] {
        assert_eq!(store.list_damaged_packs().unwrap().pop(), Some(8..12));
        let result = store.restore_pack(8, |height| blocks.get(height as usize).cloned());
        assert_eq!(result.is_ok(), *blocks == chain, "{result:?}");
    }
    assert_eq!(store.list_damaged_packs(), Ok(Vec::new()));
    compare_with_chain(&store, &chain).unwrap();
}

#[test]
fn a_damaged_block_in_the_log_that_prevents_packing_stops_the_node() {
    let chain = create_chain(6);
    let (file_system, store) = create_store(&chain, &create_config());
    let file = file_system.open_file("0000000000.log").unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    let entry = encode(&chain[1].block.entries[0]);
    let offset = (bytes.windows(entry.len()).position(|bytes| bytes == entry)).unwrap();
    file.write_at(offset as u64, &[entry[0] ^ 1]).unwrap();
    store.pack_blocks().unwrap_err();
    assert!(matches!(store.maintain(5), Err(LocalFault::Corruption(_))));
}

#[test]
fn pruning_without_an_archive_passes_missing_and_damaged_packs() {
    let chain = create_chain(40);
    let mut config = HistoryConfig {
        segment_bytes: 10_000,
        ..create_config()
    };
    for (heights, is_missing) in itertools::iproduct!([&[0][..], &[4], &[0, 4, 12]], [true, false])
    {
        config.retention_bytes = None;
        let (file_system, store) = create_store(&chain, &config);
        pack_history(&store).unwrap();
        for height in heights {
            match is_missing {
                true => file_system
                    .remove_file(&format!("{height:012}.pack"))
                    .unwrap(),
                false => flip_local_bit(&file_system, *height, 20),
            }
        }
        config.retention_bytes = Some(0);
        let store = open_store(&file_system, &config).unwrap();
        store.maintain(39).unwrap();
        assert!(store.get_first_height().unwrap() > Some(16));
        compare_with_chain(&open_store(&file_system, &config).unwrap(), &chain).unwrap();
    }
}
