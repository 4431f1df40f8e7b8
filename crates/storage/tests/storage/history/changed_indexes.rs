//! A change to an archived pack's lookup tables, with valid checksums, hides no transaction.

use std::cell::Cell;
use std::sync::Arc;

use meterchain_storage::{FileSystem, HistoryFilter, HistoryStore, MemoryFileSystem};
use meterchain_types::{FinalBlock, encode};

use super::archive::*;
use super::branches::create_reader;
use super::damage::forge_pack;
use super::fixture::*;
use super::tags::{compare_searches, create_tagged_chain};

const BUCKET_TABLE_BYTES: usize = 4 * 1025;

/// Archives `chain` with its tags, and applies `edit` to each record of the pack at height 8. Returns
/// the writer, a reader that has verified the pack before, and one that has not.
fn create_stores(chain: &[FinalBlock], edit: impl Fn(&mut [u8])) -> [HistoryStore; 3] {
    let objects = Arc::<MemoryStore>::default();
    let writer = create_node(&objects, chain);
    while writer.index_pack_tags(ALL_TOPICS).unwrap() {}
    archive_history(&writer).unwrap();
    let readers = [(); 2].map(|()| create_reader(&objects, chain, chain.len() - 1));
    compare_searches(&readers[0], chain);
    forge_pack(&objects, 8, edit);
    // This evicts the pack from the cache.
    for height in 12..chain.len() as u64 {
        readers[0].read_block(height).unwrap();
    }
    let [first, second] = readers;
    [writer.with_archive(), first, second]
}

/// Returns an edit that clears the postings of one index: by id, by sender or by tag.
fn clear_index(index_number: usize) -> impl Fn(&mut [u8]) {
    let index_count = Cell::new(0);
    move |payload| {
        if payload.starts_with(&encode(&(BUCKET_TABLE_BYTES as u32)))
            && index_count.replace(index_count.get() + 1) == index_number
        {
            payload[BUCKET_TABLE_BYTES..].fill(0);
        }
    }
}

#[test]
fn a_changed_index_of_ids_or_senders_gives_an_error() {
    let chain = create_tagged_chain(49);
    let transaction = &chain[9].block.entries[0].transaction;
    for store in create_stores(&chain, clear_index(0)) {
        store.find_transaction(&transaction.id()).unwrap_err();
    }
    for store in create_stores(&chain, clear_index(1)) {
        read_all_pages(&store, &transaction.sender).unwrap_err();
    }
}

#[test]
fn a_changed_index_of_tags_is_counted_and_not_used() {
    let chain = create_tagged_chain(49);
    for store in create_stores(&chain, clear_index(2)) {
        compare_searches(&store, &chain);
        assert!(store.get_archive().unwrap().get_error_count() > 0);
    }
}

#[test]
fn a_block_without_ordinals_is_not_skipped_by_a_scan() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_tagged_chain(40));
    archive_history(&create_node(&objects, &chain)).unwrap();
    let count_entries = |end: usize| list_transactions(&chain[8..end]).len() as u32;
    let ordinals = encode(&(count_entries(11), count_entries(12)));
    let seed = chain[11].block.header.seed().0;
    forge_pack(&objects, 8, |payload| {
        // In the directory, a block's seed precedes its last expiry and its ordinals.
        if let Some(offset) = (payload.windows(48))
            .position(|bytes| bytes.starts_with(&seed) && bytes.ends_with(&ordinals))
        {
            payload.copy_within(offset + 40..offset + 44, offset + 44);
        }
    });
    let filter = HistoryFilter {
        topic: Some("4".to_owned()),
        ..HistoryFilter::default()
    };
    let reader = create_reader(&objects, &chain, 34);
    (reader.search_transactions(&filter, ALL_TOPICS, None, 1_000)).unwrap_err();
}

#[test]
fn changed_offsets_hide_no_entry_from_a_later_page() {
    // The entry count, three compressed frames, and the frame of the offsets' differences.
    type ChunkPrefix = (u32, [Vec<u8>; 3], Vec<u8>);
    const FRAME_MAGIC: [u8; 4] = 0xfd2f_b528_u32.to_le_bytes();
    const SKIPPABLE_FRAME_MAGIC: u32 = 0x184d_2a50;

    let mut chain = create_chain(9);
    let entries = (0..50).map(|salt| create_entry(get_sender(0), get_block_slot(9), salt));
    chain.push(create_block(chain.last(), entries.collect()));
    while chain.len() < 49 {
        chain.push(create_block(chain.last(), Vec::new()));
    }
    let is_forged = Cell::new(false);
    let objects = Arc::<MemoryStore>::default();
    archive_history(&create_node(&objects, &chain)).unwrap();
    forge_pack(&objects, 8, |payload| {
        if payload.get(8..12) != Some(&FRAME_MAGIC) {
            return;
        }
        let prefix: ChunkPrefix = borsh::BorshDeserialize::deserialize(&mut &*payload).unwrap();
        let (end, frame_bytes) = (encode(&prefix).len(), prefix.2.len());
        let mut frame = zstd::bulk::compress(&vec![0; 8 * prefix.0 as usize], 3).unwrap();
        let padding = vec![0_u8; frame_bytes - frame.len() - 8];
        frame.extend(encode(&(SKIPPABLE_FRAME_MAGIC, padding)));
        payload[end - frame_bytes..end].copy_from_slice(&frame);
        is_forged.set(true);
    });
    assert!(is_forged.get());
    let mut expected = list_transactions(&chain);
    expected.retain(|stored| stored.entry.transaction.sender == get_sender(0));
    expected.reverse();
    let reader = create_reader(&objects, &chain, chain.len() - 1);
    let transactions = read_all_pages(&reader, &get_sender(0)).unwrap();
    assert_eq!(transactions.len(), expected.len());
    assert_eq!(transactions, expected);
}

#[test]
fn an_index_is_verified_once_and_again_if_its_digest_is_damaged() {
    let mut chain = create_chain(1);
    let entries = (0..20_000).map(|salt| create_entry(get_sender(0), get_block_slot(1), salt));
    chain.push(create_block(chain.last(), entries.collect()));
    while chain.len() < 5 {
        chain.push(create_block(chain.last(), Vec::new()));
    }
    let (objects, file_system) = (Arc::<MemoryStore>::default(), MemoryFileSystem::default());
    archive_history(&create_node(&objects, &chain)).unwrap();
    let open_reader = || {
        open_node(&file_system, &objects, 10_000)
            .unwrap()
            .with_archive()
    };
    install_snapshot(&open_reader(), &chain).unwrap();
    let measure_search = || {
        *objects.read_bytes.lock() = 0;
        assert_eq!(
            read_all_pages(&open_reader(), &get_sender(1)),
            Ok(Vec::new())
        );
        *objects.read_bytes.lock()
    };
    let (first_bytes, later_bytes) = (measure_search(), measure_search());
    assert!(
        later_bytes < first_bytes / 3,
        "{later_bytes} of {first_bytes}"
    );
    let file = file_system.open_file("archived-indexes").unwrap();
    file.write_at(0, &[7; 384]).unwrap();
    assert!(measure_search() >= first_bytes);
    assert_eq!(measure_search(), later_bytes);
}
