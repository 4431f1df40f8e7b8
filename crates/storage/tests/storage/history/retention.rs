use meterchain_storage::{FileSystem, HistoryConfig};
use meterchain_types::{BlockHeader, MAX_LIFETIME_SLOTS, SEED_HISTORY_LENGTH};

use super::fixture::*;

#[test]
fn pruning_keeps_the_files_within_retention_bytes() {
    let chain = create_chain(200);
    let (file_system, store) = create_store(
        &chain,
        &HistoryConfig {
            retention_bytes: Some(200_000),
            ..create_config()
        },
    );
    store.maintain(199).unwrap();
    let names = file_system.list_files().unwrap();
    let segment_files = names.iter().filter(|name| *name != "base");
    let stored_bytes: u64 = segment_files
        .map(|name| file_system.open_file(name).unwrap().get_length().unwrap())
        .sum();
    assert_eq!(store.get_stored_bytes(), stored_bytes);
    assert!(
        (170_000..=200_000).contains(&stored_bytes),
        "{stored_bytes}"
    );
    compare_with_chain(&store, &chain).unwrap();

    let first_covered_slot =
        get_block_slot(store.get_first_height().unwrap().unwrap()) + MAX_LIFETIME_SLOTS;
    assert_eq!(store.covers_lifetime(first_covered_slot), Ok(true));
    assert_eq!(store.covers_lifetime(first_covered_slot - 1), Ok(false));
}

#[test]
fn pruning_keeps_what_a_restart_from_the_checkpoint_reads() {
    let chain = create_chain(100);
    let (file_system, archive) = create_store(&chain, &create_config());
    let checkpoint = &chain[50].block.header;
    let expected = archive.read_recent_history(checkpoint).unwrap();
    assert_eq!(archive.covers_lifetime(0), Ok(true));
    drop(archive);

    let store = open_store(
        &file_system,
        &HistoryConfig {
            retention_bytes: Some(0),
            ..create_config()
        },
    )
    .unwrap();
    store.maintain(checkpoint.height).unwrap();
    let first_height = store.get_first_height().unwrap().unwrap();
    assert!((38..=43).contains(&first_height), "{first_height}");
    assert_eq!(store.read_recent_history(checkpoint), Ok(expected));
    let fault = store
        .read_recent_history(&chain[first_height as usize].block.header)
        .unwrap_err();
    assert!(
        fault.to_string().contains("outside the stored history"),
        "{fault}"
    );
}

#[test]
fn pruned_seeds_stay_provable_for_the_whole_seed_history() {
    let config = HistoryConfig {
        segment_bytes: 1,
        retention_bytes: Some(0),
        ..create_config()
    };
    let mut batch = create_chain(1);
    let (_, store) = create_store(&batch, &config);
    for _ in 0..10 {
        let first = create_block(batch.last(), Vec::new());
        batch = std::iter::successors(Some(first), |parent| {
            Some(create_block(Some(parent), Vec::new()))
        })
        .take(20_000)
        .collect();
        store.append_final(&batch).unwrap();
        store
            .maintain(store.get_final_height().unwrap().unwrap())
            .unwrap();
    }
    let header = &batch.last().unwrap().block.header;
    let (seeds, _) = store.read_recent_history(header).unwrap();
    assert_eq!(seeds.len() as u64, SEED_HISTORY_LENGTH);
    let anchor = store
        .read_seeds_hash(header.height - SEED_HISTORY_LENGTH)
        .unwrap()
        .unwrap();
    assert_eq!(
        seeds
            .iter()
            .fold(anchor, |hash, seed| BlockHeader::extend_seeds_hash(
                &hash, seed
            )),
        header.seeds_hash
    );
    assert_eq!(store.read_seeds_hash(0), Ok(None));
}

#[test]
fn history_continues_from_a_snapshot() {
    let chain = create_chain(40);
    for initial_block_count in [0, 10] {
        let (file_system, store) = create_store(&chain[..initial_block_count], &create_config());
        install_snapshot(&store, &chain[..=20]).unwrap();
        assert_eq!(
            (store.get_first_height(), store.get_final_height()),
            (Ok(Some(20)), Ok(Some(20)))
        );
        assert_eq!(store.covers_lifetime(get_block_slot(20)), Ok(false));
        compare_with_chain(&store, &chain).unwrap();
        store.append_final(&chain[21..]).unwrap();
        assert!(
            install_snapshot(&store, &chain[..=30])
                .unwrap_err()
                .to_string()
                .contains("final height 39")
        );
        file_system.crash(0);
        let store = open_store(&file_system, &create_config()).unwrap();
        assert_eq!(
            (store.get_first_height(), store.get_final_height()),
            (Ok(Some(20)), Ok(Some(39)))
        );
        compare_with_chain(&store, &chain).unwrap();
    }
}

#[test]
fn reads_that_race_with_appends_and_pruning_are_right_or_report_missing_history() {
    let chain = create_chain(1_500);
    let (_, store) = create_store(
        &chain[..1],
        &HistoryConfig {
            retention_bytes: Some(0),
            ..create_config()
        },
    );
    let is_running = || store.get_final_height() != Ok(Some(1_499));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while is_running() {
                store
                    .maintain(store.get_final_height().unwrap().unwrap())
                    .unwrap();
            }
        });
        scope.spawn(|| {
            while is_running() {
                store.pack_blocks().unwrap();
            }
        });
        scope.spawn(|| {
            while is_running() {
                for height in [store.get_first_height(), store.get_final_height()] {
                    let height = height.unwrap().unwrap() as usize;
                    for expected in list_transactions(&chain[height..=height]) {
                        let id = expected.entry.transaction.id();
                        match store.find_transaction(&id).unwrap() {
                            Some(actual) => assert_eq!(actual, expected),
                            None => assert_eq!(store.covers_lifetime(id.expiry_slot()), Ok(false)),
                        }
                    }
                }
            }
        });
        chain[1..]
            .chunks(1)
            .for_each(|blocks| store.append_final(blocks).unwrap());
    });
    compare_with_chain(&store, &chain).unwrap();
}

#[test]
fn low_disk_space_prunes_only_if_pruning_is_enabled() {
    let chain = create_chain(60);
    for retention_bytes in [None, Some(u64::MAX)] {
        let (file_system, store) = create_store(
            &chain,
            &HistoryConfig {
                retention_bytes,
                min_free_bytes: 20_000,
                ..create_config()
            },
        );
        file_system.set_available_bytes(Some(60_000));
        store.maintain(59).unwrap();
        assert_eq!(
            store.get_first_height().unwrap() > Some(0),
            retention_bytes.is_some()
        );
        compare_with_chain(&store, &chain).unwrap();
    }
}
