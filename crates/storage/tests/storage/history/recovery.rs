use meterchain_storage::{FileSystem, HistoryConfig, MemoryFileSystem};
use meterchain_types::{FinalBlock, LocalFault};

use super::fixture::*;

const SNAPSHOT_HEIGHT: usize = 15;

/// What the store has confirmed as durable.
#[derive(Default)]
struct Acknowledged {
    final_height: Option<u64>,
    candidate_height: Option<u64>,
}

fn create_pruning_config() -> HistoryConfig {
    HistoryConfig {
        retention_bytes: Some(0),
        ..create_config()
    }
}

/// Recovers, checks that nothing acknowledged is missing, and continues to the end of `chain` with
/// candidates, batches, rotation, a snapshot and pruning. Returns at the first error.
fn run_node(
    file_system: &MemoryFileSystem,
    chain: &[FinalBlock],
    acknowledged: &mut Acknowledged,
) -> Result<(), LocalFault> {
    let store = open_store(file_system, &create_pruning_config())?;
    let final_height = store.get_final_height()?;
    assert!(
        final_height >= acknowledged.final_height,
        "lost final block {:?}",
        acknowledged.final_height
    );
    acknowledged.final_height = final_height;
    compare_with_chain(&store, chain)?;
    if let Some(height) = acknowledged
        .candidate_height
        .filter(|height| Some(*height) > final_height)
    {
        assert!(
            store
                .load_candidates()?
                .contains(&chain[height as usize].block),
            "lost candidate {height}"
        );
    }
    loop {
        let start = acknowledged
            .final_height
            .map_or(0, |height| height as usize + 1);
        let end = chain.len().min(start + 2);
        if start == end {
            return compare_with_chain(&store, chain);
        }
        if let Some(candidate) = chain.get(end) {
            store.store_candidate(&candidate.block)?;
            acknowledged.candidate_height = Some(end as u64);
        }
        match start {
            8 => install_snapshot(&store, &chain[..=SNAPSHOT_HEIGHT])?,
            _ => store.append_final(&chain[start..end])?,
        }
        acknowledged.final_height = store.get_final_height()?;
        pack_history(&store)?;
    }
}

/// Interrupts the node at every file operation, then again during or soon after its recovery.
/// The second interruption is always a power loss.
fn interrupt_every_operation(is_first_power_loss: bool) {
    let chain = create_chain(32);
    let uninterrupted = MemoryFileSystem::default();
    run_node(&uninterrupted, &chain, &mut Acknowledged::default()).unwrap();
    let operation_count = uninterrupted.get_operation_count();
    let first_height = open_store(&uninterrupted, &create_config())
        .unwrap()
        .get_first_height()
        .unwrap();
    assert!(
        first_height > Some(SNAPSHOT_HEIGHT as u64),
        "the scenario must prune"
    );

    for seed in 0..operation_count * 6 {
        let (file_system, mut acknowledged) =
            (MemoryFileSystem::default(), Acknowledged::default());
        for (allowed_count, is_power_loss) in
            [(seed / 6, is_first_power_loss), (seed * 5 % 29, true)]
        {
            file_system.fail_after(Some(allowed_count));
            if let Err(fault) = run_node(&file_system, &chain, &mut acknowledged) {
                assert!(
                    fault.to_string().contains("simulated I/O error"),
                    "seed {seed}: {fault}"
                );
            }
            if is_power_loss {
                file_system.crash(seed * 1_000 + allowed_count);
            }
        }
        assert_eq!(
            run_node(&file_system, &chain, &mut acknowledged),
            Ok(()),
            "seed {seed}"
        );
    }
}

#[test]
fn power_loss_at_any_operation_loses_nothing_acknowledged() {
    interrupt_every_operation(true);
}

#[test]
fn sigkill_at_any_operation_followed_by_power_loss_loses_nothing_acknowledged() {
    interrupt_every_operation(false);
}

#[test]
fn a_full_disk_stops_the_node_and_loses_nothing_acknowledged() {
    let chain = create_chain(32);
    for available_bytes in (0..150_000).step_by(997) {
        let (file_system, mut acknowledged) =
            (MemoryFileSystem::default(), Acknowledged::default());
        file_system.set_available_bytes(Some(available_bytes));
        let fault = run_node(&file_system, &chain, &mut acknowledged).unwrap_err();
        assert!(fault.to_string().contains("no storage space"), "{fault}");
        file_system.set_available_bytes(None);
        run_node(&file_system, &chain, &mut acknowledged).unwrap();
    }
}

#[test]
fn writes_stop_at_min_free_bytes_while_reads_continue() {
    let chain = create_chain(6);
    let (file_system, store) = create_store(
        &chain[..4],
        &HistoryConfig {
            min_free_bytes: 50_000,
            ..create_config()
        },
    );
    file_system.set_available_bytes(Some(50_000));
    store.append_final(&chain[4..5]).unwrap();
    assert!(
        store
            .append_final(&chain[5..])
            .unwrap_err()
            .to_string()
            .contains("fewer than min_free_bytes 50000")
    );
    assert_eq!(store.get_final_height(), Ok(Some(4)));
    compare_with_chain(&store, &chain).unwrap();
}

#[test]
fn no_write_follows_a_failed_write() {
    let chain = create_chain(2);
    let (file_system, store) = create_store(&chain[..1], &create_config());
    file_system.fail_after(Some(1));
    store.store_candidate(&chain[1].block).unwrap_err();
    file_system.fail_after(None);
    for result in [
        store.store_candidate(&chain[1].block),
        store.append_final(&chain[1..]),
    ] {
        assert!(result.unwrap_err().to_string().contains("earlier failure"));
    }
}

fn flip_bit(file_system: &MemoryFileSystem, name: &str, offset: u64) {
    let (file, mut byte) = (file_system.open_file(name).unwrap(), [0]);
    file.read_at(offset, &mut byte).unwrap();
    file.write_at(offset, &[byte[0] ^ (1 << (offset % 8))])
        .unwrap();
}

/// Applies `damage` at many offsets of each file. Damage to an index must have no visible effect,
/// and any other damage must be reported as corruption.
fn damage_every_file(damage: impl Fn(&MemoryFileSystem, &str, u64)) {
    let (chain, config) = (create_chain(15), create_pruning_config());
    let create_store = |chain: &[FinalBlock], config| {
        let (file_system, store) = create_store(&chain[..9], config);
        pack_history(&store).unwrap();
        for blocks in chain[9..].chunks(1) {
            store.append_final(blocks).unwrap();
            store.maintain(8).unwrap();
        }
        (file_system, store)
    };
    let (original, _) = create_store(&chain, &config);
    let names = original.list_files().unwrap();
    assert!(
        names.len() > 5
            && ["base", "000000000004.pack"]
                .iter()
                .all(|name| names.contains(&name.to_string())),
        "{names:?}"
    );
    for name in names {
        let length = original.open_file(&name).unwrap().get_length().unwrap();
        let offsets = (0..length).step_by(211).chain([3, 10, 52, 59, length - 1]);
        for offset in offsets.filter(|offset| *offset < length) {
            let (file_system, _) = create_store(&chain, &config);
            damage(&file_system, &name, offset);
            let result = open_store(&file_system, &config).and_then(|store| {
                assert_eq!(store.get_final_height(), Ok(Some(14)), "{name} at {offset}");
                compare_with_chain(&store, &chain)
            });
            match result {
                Ok(()) if name.ends_with(".index") => {}
                Err(LocalFault::Corruption(_)) if !name.ends_with(".index") => {}
                _ => panic!("{name} at {offset}: unexpected {result:?}"),
            }
        }
    }
}

#[test]
fn a_flipped_bit_never_gives_a_wrong_answer() {
    damage_every_file(flip_bit);
}

#[test]
fn a_truncated_file_is_not_mistaken_for_a_torn_write() {
    damage_every_file(|file_system, name, offset| {
        file_system
            .open_file(name)
            .unwrap()
            .truncate(offset)
            .unwrap()
    });
}

#[test]
fn a_missing_file_is_not_mistaken_for_a_shorter_history() {
    damage_every_file(|file_system, name, _| file_system.remove_file(name).unwrap());
}

#[test]
fn a_restart_does_not_read_sealed_logs() {
    let chain = create_chain(15);
    let (file_system, _) = create_store(&chain, &create_config());
    file_system
        .open_file("0000000000.log")
        .unwrap()
        .truncate(0)
        .unwrap();
    let store = open_store(&file_system, &create_config()).unwrap();
    assert_eq!(store.read_block(14).unwrap().as_ref(), chain.last());
    assert!(
        store
            .read_block(0)
            .unwrap_err()
            .to_string()
            .contains("0000000000.log at offset")
    );
}

#[test]
fn a_tail_whose_sync_failed_is_written_again_before_it_counts() {
    let chain = create_chain(6);
    let config = HistoryConfig {
        segment_bytes: u64::MAX / 4,
        ..create_config()
    };
    for operation_count in 0..8 {
        let (file_system, store) = create_store(&chain[..5], &config);
        file_system.fail_after(Some(operation_count));
        store.append_final(&chain[5..]).ok();
        file_system.discard_dirty_pages();
        file_system.fail_after(None);
        let final_height = open_store(&file_system, &config)
            .unwrap()
            .get_final_height();
        file_system.crash(operation_count);
        let store = open_store(&file_system, &config).unwrap();
        assert_eq!(store.get_final_height(), final_height);
        compare_with_chain(&store, &chain).unwrap();
    }
}

#[test]
fn packing_continues_after_a_failure_at_any_operation() {
    let chain = create_chain(14);
    for operation_count in 0..60 {
        let (file_system, store) = create_store(&chain, &create_config());
        file_system.fail_after(Some(operation_count));
        while store.pack_blocks() == Ok(true) {}
        file_system.fail_after(None);
        pack_history(&store).unwrap();
        file_system.open_file("000000000008.pack").unwrap();
        compare_with_chain(&store, &chain).unwrap();
    }
}
