//! A history is a set of ranges. Only its retention removes a block, and only after an archive has it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use meterchain_archive::Archive;
use meterchain_storage::{
    FileSystem, HistoryConfig, HistoryFilter, HistoryStore, MemoryFileSystem,
};
use meterchain_types::{FinalBlock, Hash, LocalFault};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::archive::{MemoryStore, archive_history, create_node, extend_history, open_node};
use super::backfill::insert_blocks;
use super::fixture::*;

fn list_readable_heights(store: &HistoryStore, chain: &[FinalBlock]) -> BTreeSet<u64> {
    let is_readable = |height: &u64| {
        let block = store.read_block(*height).ok().flatten();
        block.is_some_and(|block| block == chain[*height as usize])
    };
    (0..chain.len() as u64).filter(is_readable).collect()
}

/// Returns a disk with the blocks `0..10` and from 22 on.
fn create_disk_with_gap(chain: &[FinalBlock], config: &HistoryConfig) -> MemoryFileSystem {
    let (file_system, store) = create_store(&[], config);
    extend_history(&store, &chain[..10]).unwrap();
    install_snapshot(&store, &chain[..=22]).unwrap();
    extend_history(&store, chain).unwrap();
    file_system
}

fn create_budget_config(retention_bytes: u64) -> HistoryConfig {
    HistoryConfig {
        retention_bytes: Some(retention_bytes),
        ..create_config()
    }
}

#[test]
fn blocks_from_before_a_snapshot_stay_readable_within_any_sufficient_budget() {
    let chain = create_chain(40);
    let configs = [create_config(), create_budget_config(u64::MAX)];
    for (first_config, second_config) in [(0, 0), (0, 1), (1, 1), (1, 0)] {
        let file_system = create_disk_with_gap(&chain, &configs[first_config]);
        let store = open_store(&file_system, &configs[second_config]).unwrap();
        pack_history(&store).unwrap();
        let expected = BTreeSet::from_iter((0..10).chain(22..40));
        assert_eq!(list_readable_heights(&store, &chain), expected);
    }
}

#[test]
fn budget_removes_the_oldest_blocks_first() {
    let chain = create_chain(60);
    for is_packed in [false, true] {
        let file_system = create_disk_with_gap(&chain, &create_config());
        let mut store = open_store(&file_system, &create_config()).unwrap();
        if is_packed {
            store.join_earlier_blocks(None).unwrap();
        }
        let mut expected = list_readable_heights(&store, &chain);
        while expected.contains(&22) {
            let budget_bytes = store.get_stored_bytes() - 1;
            store = open_store(&file_system, &create_budget_config(budget_bytes)).unwrap();
            pack_history(&store).unwrap();
            assert!(store.get_stored_bytes() <= budget_bytes);
            let heights = list_readable_heights(&store, &chain);
            assert!(heights.len() + PACK_BLOCK_COUNT as usize >= expected.len());
            expected = expected.split_off(heights.first().unwrap());
            assert_eq!(heights, expected);
        }
        let names = file_system.list_files().unwrap();
        assert!(
            !names.iter().any(|name| name.starts_with("00000000000")),
            "{names:?}"
        );
    }
}

#[test]
fn new_writer_deletes_no_earlier_block_that_the_archive_lacks() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(60));
    let file_system = create_disk_with_gap(&chain, &create_config());
    let store = open_node(&file_system, &objects, create_config().segment_bytes).unwrap();
    store.join_earlier_blocks(None).unwrap();
    pack_history(&store).unwrap();
    assert!(list_readable_heights(&store, &chain).is_superset(&(0..10).collect()));
    archive_history(&store).unwrap();
    // The archive takes no pack that lacks its last blocks.
    assert_eq!(store.list_earlier_heights(), [Range { start: 8, end: 10 }]);
    assert!(store.get_first_height().unwrap() > Some(22));
    for height in 0..8 {
        let expected = chain[height as usize].block.id();
        assert_eq!(store.find_archived_id(height), Ok(Some(expected)));
    }
    store.refresh_archive_start().unwrap();
    let expected = BTreeSet::from_iter((0..10).chain(22..60));
    assert_eq!(
        list_readable_heights(&store.with_archive(), &chain),
        expected
    );

    archive_history(&create_node(&objects, &chain)).unwrap();
    archive_history(&store).unwrap();
    assert_eq!(store.list_earlier_heights(), []);
}

#[test]
fn writer_that_keeps_every_block_uploads_what_it_backfills_and_a_reader_copies_it() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(40));
    let [writer, reader] = [true, false].map(|is_writable| {
        let file_system = Arc::new(create_disk_with_gap(&chain, &create_config()));
        let archive = Archive::new(objects.clone(), Hash::ZERO, is_writable);
        HistoryStore::open_with_archive(file_system, create_config(), Some(archive)).unwrap()
    });
    archive_history(&writer).unwrap();
    insert_blocks(&writer, &chain).unwrap();
    writer.join_earlier_blocks(None).unwrap();
    assert!(writer.count_unarchived_blocks() > 0);
    archive_history(&writer).unwrap();

    reader.refresh_archive_start().unwrap();
    while reader.copy_archived_blocks(None).unwrap() {}
    assert_eq!(reader.get_first_height(), Ok(Some(0)));
    compare_with_chain(&reader, &chain).unwrap();
}

#[test]
fn lookup_continues_in_the_archive_after_the_last_block_of_an_earlier_range() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(40));
    archive_history(&create_node(&objects, &chain)).unwrap();
    let file_system = create_disk_with_gap(&chain, &create_config());
    let store = open_node(&file_system, &objects, create_config().segment_bytes).unwrap();
    store.join_earlier_blocks(None).unwrap();
    store.refresh_archive_start().unwrap();
    compare_with_chain(&store.with_archive(), &chain).unwrap();
}

#[test]
fn writer_reads_a_pruned_earlier_range_that_no_seed_links() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(40));
    let (file_system, store) = create_store(&[], &create_config());
    extend_history(&store, &chain[..8]).unwrap();
    let (anchor, seed) = (
        chain[38].block.header.seeds_hash,
        chain[39].block.header.seed(),
    );
    (store.install_snapshot(&chain[39], anchor, vec![seed], Vec::new(), Vec::new())).unwrap();
    let store = open_node(&file_system, &objects, create_config().segment_bytes).unwrap();
    archive_history(&store).unwrap();
    assert_eq!(store.list_earlier_heights(), []);
    store.refresh_archive_start().unwrap();
    let expected = BTreeSet::from_iter((0..8).chain([39]));
    assert_eq!(
        list_readable_heights(&store.with_archive(), &chain),
        expected
    );
}

/// Checks that a search by time finds the transactions of `heights` before the last one.
fn check_search(store: &HistoryStore, chain: &[FinalBlock], heights: Range<u64>) {
    let filter = HistoryFilter {
        slots: get_block_slot(heights.start)..get_block_slot(heights.end - 1),
        ..create_sender_filter(get_sender(0))
    };
    let page = (store.search_transactions(&filter, ALL_TOPICS, None, usize::MAX)).unwrap();
    let mut expected = list_transactions(&chain[heights.start as usize..heights.end as usize - 1]);
    expected.retain(|stored| stored.entry.transaction.sender == get_sender(0));
    expected.reverse();
    assert_eq!(page.transactions, expected, "{heights:?}");
    assert_eq!(page.earlier_start_height, Some(heights.start));
}

/// Runs one random operation, and adds the blocks that it has confirmed to `confirmed`.
fn run_operation(
    store: &HistoryStore,
    chain: &[FinalBlock],
    rng: &mut ChaCha8Rng,
    confirmed: &mut BTreeSet<u64>,
) -> Result<(), LocalFault> {
    let next_height = store
        .get_final_height()?
        .map_or(0, |height| height as usize + 1);
    let end = (next_height + rng.random_range(1..8)).min(chain.len());
    match rng.random_range(0..6) {
        0 if next_height < end => {
            store.append_final(&chain[next_height..end])?;
            confirmed.extend(next_height as u64..end as u64);
        }
        1 if next_height < end && end > 1 => {
            install_snapshot(store, &chain[..end])?;
            confirmed.insert(end as u64 - 1);
        }
        2 if next_height > 0 => {
            let start = rng.random_range(0..next_height);
            let end = (start + rng.random_range(1..7)).min(next_height);
            insert_blocks(store, &chain[start..end])?;
            confirmed.extend(start as u64..end as u64);
        }
        3 => store.join_earlier_blocks(rng.random_bool(0.5).then_some(ALL_TOPICS))?,
        4 if next_height > 0 => pack_history(store)?,
        _ => while store.index_pack_tags(ALL_TOPICS)? {},
    }
    Ok(())
}

#[test]
fn no_sequence_of_snapshots_insertions_and_power_losses_loses_a_block() {
    let chain = create_chain(40);
    for seed in 0..150 {
        let (mut rng, mut confirmed) = (ChaCha8Rng::seed_from_u64(seed), BTreeSet::new());
        let (file_system, mut store) = create_store(&[], &create_config());
        for step in 0..40 {
            let has_power_loss = rng.random_ratio(1, 3);
            file_system.fail_after(has_power_loss.then(|| rng.random_range(0..40)));
            if let Err(fault) = run_operation(&store, &chain, &mut rng, &mut confirmed) {
                let is_simulated = fault.to_string().contains("simulated I/O error");
                assert!(is_simulated, "seed {seed}, step {step}: {fault}");
            }
            if has_power_loss {
                drop(store);
                file_system.crash(seed * 100 + step);
                store = open_store(&file_system, &create_config()).unwrap();
            }
            let readable = list_readable_heights(&store, &chain);
            assert!(readable.is_superset(&confirmed), "seed {seed}, step {step}");
            confirmed = readable;
            for heights in store.list_earlier_heights() {
                if heights.end - heights.start > 1 {
                    check_search(&store, &chain, heights);
                }
            }
        }
        compare_with_chain(&store, &chain).unwrap();
        insert_blocks(&store, &chain).unwrap();
        store.join_earlier_blocks(None).unwrap();
        assert_eq!(store.get_first_height(), Ok(Some(0)), "seed {seed}");
        compare_with_chain(&store, &chain).unwrap();
    }
}
