//! A history without a budget gets back every block after a snapshot.

use std::collections::BTreeSet;

use meterchain_storage::{BlockInserter, FileSystem, HistoryStore, MemoryFileSystem};
use meterchain_types::{FinalBlock, Hash, LocalFault};

use super::fixture::*;

/// Offers `blocks` to `store`, and returns the heights that it has taken.
pub fn insert_blocks(store: &HistoryStore, blocks: &[FinalBlock]) -> Result<Vec<u64>, LocalFault> {
    let (mut inserter, mut heights) = (BlockInserter::new(store), Vec::new());
    for block in blocks {
        if inserter.insert_block(block, Some(ALL_TOPICS))? {
            heights.push(block.block.header.height);
        }
    }
    inserter.commit_pack()?;
    Ok(heights)
}

/// Adds the first missing blocks of `peer_chain`, up to a pack, and returns whether one was missing.
fn backfill_once(
    store: &HistoryStore,
    peer_chain: &[FinalBlock],
    fetched_heights: &mut BTreeSet<u64>,
) -> Result<bool, LocalFault> {
    store.join_earlier_blocks(Some(ALL_TOPICS))?;
    let Some(gap) = store.list_missing_heights().into_iter().next() else {
        return Ok(false);
    };
    let end_height = (gap.start + 1).next_multiple_of(PACK_BLOCK_COUNT);
    let blocks = &peer_chain[gap.start as usize..end_height.min(gap.end) as usize];
    fetched_heights.extend(insert_blocks(store, blocks)?);
    Ok(true)
}

fn backfill_all(store: &HistoryStore, chain: &[FinalBlock]) -> Result<Vec<u64>, LocalFault> {
    let mut fetched_heights = BTreeSet::new();
    while backfill_once(store, chain, &mut fetched_heights)? {
        compare_with_chain(store, chain)?;
    }
    assert_eq!(store.get_first_height()?, Some(0));
    compare_with_chain(store, chain)?;
    Ok(Vec::from_iter(fetched_heights))
}

fn append_blocks(store: &HistoryStore, chain: &[FinalBlock]) -> Result<(), LocalFault> {
    let next_height = store.get_final_height()?.map_or(0, |height| height + 1);
    for blocks in chain.chunks(1).skip(next_height as usize) {
        store.append_final(blocks)?;
        pack_history(store)?;
    }
    Ok(())
}

#[test]
fn backfill_fetches_exactly_the_gap_at_every_alignment() {
    let chain = create_chain(30);
    for (own_count, snapshot_height) in (0..10).flat_map(|count| (9..18).map(move |h| (count, h))) {
        // The packer can complete the snapshot's range before or after the backfill.
        for later_count in [0, 4] {
            let (file_system, store) = create_store(&[], &create_config());
            append_blocks(&store, &chain[..own_count]).unwrap();
            install_snapshot(&store, &chain[..=snapshot_height]).unwrap();
            append_blocks(&store, &chain[..=snapshot_height + later_count]).unwrap();
            let store = open_store(&file_system, &create_config()).unwrap();
            compare_with_chain(&store, &chain).unwrap();
            let expected = Vec::from_iter(own_count as u64..snapshot_height as u64);
            assert_eq!(backfill_all(&store, &chain), Ok(expected));

            append_blocks(&store, &chain).unwrap();
            compare_with_chain(&store, &chain).unwrap();
            let pack_bytes = sum_file_bytes(&file_system, &[".pack", ".log", ".index"]);
            assert_eq!(
                store.get_stored_bytes(),
                pack_bytes,
                "no other file remains"
            );
        }
    }
}

fn sum_file_bytes(file_system: &MemoryFileSystem, suffixes: &[&str]) -> u64 {
    let names = file_system.list_files().unwrap().into_iter();
    (names.filter(|name| suffixes.iter().any(|suffix| name.ends_with(suffix))))
        .map(|name| file_system.open_file(&name).unwrap().get_length().unwrap())
        .sum()
}

/// Resumes wherever the store is. The second snapshot interrupts the first backfill.
fn run_two_snapshots(
    file_system: &MemoryFileSystem,
    chain: &[FinalBlock],
) -> Result<(), LocalFault> {
    let store = open_store(file_system, &create_config())?;
    compare_with_chain(&store, chain)?;
    // No peer has the node's own first blocks.
    let backfill_step = || {
        let mut fetched_heights = BTreeSet::new();
        let result = backfill_once(&store, chain, &mut fetched_heights);
        assert!(fetched_heights.iter().all(|height| *height > 10));
        result
    };
    append_blocks(&store, &chain[..=10])?;
    for (snapshot_height, last_height) in [(21, 22), (26, 29)] {
        if store.get_final_height()? < Some(snapshot_height as u64) {
            install_snapshot(&store, &chain[..=snapshot_height])?;
            backfill_step()?;
            backfill_step()?;
        }
        append_blocks(&store, &chain[..=last_height])?;
    }
    while backfill_step()? {}
    assert_eq!(store.get_first_height()?, Some(0));
    compare_with_chain(&store, chain)
}

#[test]
fn backfill_resumes_after_a_power_loss_at_any_operation() {
    let (chain, uninterrupted) = (create_chain(30), MemoryFileSystem::default());
    run_two_snapshots(&uninterrupted, &chain).unwrap();
    for seed in 0..uninterrupted.get_operation_count() * 2 {
        let file_system = MemoryFileSystem::default();
        file_system.fail_after(Some(seed / 2));
        if let Err(fault) = run_two_snapshots(&file_system, &chain) {
            let message = fault.to_string();
            assert!(
                message.contains("simulated I/O error"),
                "seed {seed}: {fault}"
            );
        }
        file_system.crash(seed);
        assert_eq!(
            run_two_snapshots(&file_system, &chain),
            Ok(()),
            "seed {seed}"
        );
    }
}

#[test]
fn backfill_refuses_blocks_of_another_branch() {
    let chain = create_chain(12);
    for forged_height in 8..11 {
        let mut peer_chain = chain.clone();
        peer_chain[forged_height] = create_block(Some(&chain[forged_height - 1]), Vec::new());
        let (_, store) = create_store(&[], &create_config());
        install_snapshot(&store, &chain).unwrap();
        insert_blocks(&store, &peer_chain[8..]).unwrap_err();
        assert_eq!(store.list_earlier_heights(), []);
        assert_eq!(store.get_first_height(), Ok(Some(11)));
        backfill_all(&store, &chain).unwrap();
    }
}

#[test]
fn own_packs_of_another_branch_are_not_joined() {
    let chain = create_chain(12);
    let mut own_chain = chain[..3].to_vec();
    own_chain.push(create_block(own_chain.last(), Vec::new()));
    let (file_system, store) = create_store(&own_chain, &create_config());
    pack_history(&store).unwrap();
    install_snapshot(&store, &chain).unwrap();
    insert_blocks(&store, &chain).unwrap();
    store.join_earlier_blocks(None).unwrap();
    assert_eq!(store.get_first_height(), Ok(Some(4)));
    assert_eq!(store.read_block(3), Ok(None));
    (file_system.open_file("000000000000.pack.abandoned")).unwrap();
    assert_eq!(backfill_all(&store, &chain), Ok(vec![0, 1, 2, 3]));
}

#[test]
fn own_blocks_with_other_seeds_are_not_served_beside_a_gap() {
    let chain = create_chain(20);
    let (_, store) = create_store(&chain[..7], &create_config());
    // The snapshot's chain has forked after block 5.
    let mut seeds = Vec::from_iter(chain.iter().map(|stored| stored.block.header.seed()));
    seeds[6].0[0] ^= 1;
    (store.install_snapshot(&chain[19], Hash::ZERO, seeds, Vec::new(), Vec::new())).unwrap();
    assert_eq!(store.read_block(6), Ok(None));
    assert_eq!(store.read_block(5), Ok(Some(chain[5].clone())));
}

#[test]
fn backfill_takes_a_part_of_a_range_and_has_a_damaged_own_pack_repaired() {
    let chain = create_chain(20);
    let (file_system, store) = create_store(&chain[..9], &create_config());
    pack_history(&store).unwrap();
    install_snapshot(&store, &chain).unwrap();
    insert_blocks(&store, &chain[18..19]).unwrap();
    store.join_earlier_blocks(None).unwrap();
    assert_eq!(store.get_first_height(), Ok(Some(18)));
    file_system.remove_file("000000000004.pack").unwrap();
    let store = open_store(&file_system, &create_config()).unwrap();
    insert_blocks(&store, &chain).unwrap();
    store.read_block(5).unwrap_err();
    for heights in store.list_damaged_packs().unwrap() {
        let read_block = |height| chain.get(height as usize).cloned();
        store.restore_pack(heights.start, read_block).unwrap();
    }
    assert_eq!(backfill_all(&store, &chain), Ok(Vec::new()));
}

#[test]
fn damaged_block_of_a_detached_log_is_fetched_again() {
    let chain = create_chain(20);
    let (file_system, store) = create_store(&[], &create_config());
    store.append_final(&chain[..3]).unwrap();
    install_snapshot(&store, &chain).unwrap();
    let log = file_system.open_file("0000000000.log").unwrap();
    log.write_at(log.get_length().unwrap() * 3 / 4, b"damage")
        .unwrap();
    assert_eq!(backfill_all(&store, &chain), Ok(Vec::from_iter(2..19)));
}
