use meterchain_storage::{
    BlockInserter, FileSystem, HistoryConfig, HistoryFilter, MemoryFileSystem,
};
use meterchain_types::*;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::fixture::*;

#[test]
fn packed_history_gives_the_same_answers_and_cursors_as_the_log() {
    let chain = create_chain(70);
    let (file_system, store) = create_store(&chain, &create_config());
    let read_page = |cursor| {
        (store.search_transactions(&create_sender_filter(get_sender(0)), ALL_TOPICS, cursor, 60))
            .unwrap()
    };
    let first_page = read_page(None);
    let (second_page, log_bytes) = (read_page(first_page.next_cursor), store.get_stored_bytes());
    let old_recent_history = store.read_recent_history(&chain[30].block.header);

    pack_history(&store).unwrap();
    assert!(store.get_stored_bytes() < log_bytes);
    assert!(file_system.open_file("0000000005.log").is_err());
    assert_eq!(read_page(None), first_page);
    assert_eq!(read_page(first_page.next_cursor), second_page);
    assert_eq!(
        store.read_recent_history(&chain[30].block.header),
        old_recent_history
    );
    file_system.crash(1);
    let store = open_store(&file_system, &create_config()).unwrap();
    assert_eq!(store.get_first_height(), Ok(Some(0)));
    compare_with_chain(&store, &chain).unwrap();
}

#[test]
fn a_copy_with_an_outdated_list_of_packs_keeps_every_pack() {
    let chain = create_chain(70);
    // The pack at `missing_height` was created after the copy had listed the directory.
    for missing_height in [None, Some(40)] {
        let (file_system, store) = create_store(&chain[..30], &create_config());
        pack_history(&store).unwrap();
        let file = file_system.open_file("packs").unwrap();
        let mut outdated_bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut outdated_bytes).unwrap();
        super::archive::extend_history(&store, &chain).unwrap();
        (file_system
            .open_file("packs")
            .unwrap()
            .write_at(0, &outdated_bytes))
        .unwrap();
        if let Some(height) = missing_height {
            (file_system.remove_file(&format!("{height:012}.pack"))).unwrap();
        }
        for _ in 0..2 {
            let store = open_store(&file_system, &create_config()).unwrap();
            let expected =
                Vec::from_iter(missing_height.map(|height| height..height + PACK_BLOCK_COUNT));
            assert_eq!(store.list_missing_heights(), expected);
            compare_with_chain(&store, &chain).unwrap();
        }
    }
}

#[test]
fn a_pack_that_an_interrupted_merge_has_left_does_not_keep_ranges_apart() {
    let chain = create_chain(11);
    for operation_count in 0.. {
        let file_system = MemoryFileSystem::default();
        let store = open_store(&file_system, &create_config()).unwrap();
        install_snapshot(&store, &chain).unwrap();
        let mut inserter = BlockInserter::new(&store);
        for block in &chain[..10] {
            inserter.insert_block(block, None).unwrap();
        }
        drop(inserter);
        file_system.fail_after(Some(operation_count));
        let result = store.join_earlier_blocks(None);
        file_system.fail_after(None);
        let store = open_store(&file_system, &create_config()).unwrap();
        store.join_earlier_blocks(None).unwrap();
        assert_eq!(
            store.get_first_height(),
            Ok(Some(0)),
            "operation_count={operation_count}"
        );
        compare_with_chain(&store, &chain).unwrap();
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn deferred_packing_leaves_two_packs_in_the_log() {
    let (_, store) = create_store(&create_chain(70), &create_config());
    let count_packs = || std::iter::from_fn(|| store.pack_blocks().unwrap().then_some(())).count();
    store.set_packing_deferred(true);
    assert!(count_packs() > 0);
    store.set_packing_deferred(false);
    assert_eq!(count_packs(), 2);
}

#[test]
fn packs_are_pruned_within_retention_bytes() {
    let chain = create_chain(200);
    let config = HistoryConfig {
        retention_bytes: Some(200_000),
        ..create_config()
    };
    let (_, store) = create_store(&chain[..1], &config);
    for blocks in chain[1..].chunks(1) {
        store.append_final(blocks).unwrap();
        pack_history(&store).unwrap();
    }
    assert!((170_000..=210_000).contains(&store.get_stored_bytes()));
    assert!(store.get_first_height().unwrap() > Some(0));
    compare_with_chain(&store, &chain).unwrap();
}

#[test]
fn filters_select_the_same_transactions_in_packs_and_in_the_log() {
    let chain = create_chain(50);
    let (_, store) = create_store(&chain[..30], &create_config());
    pack_history(&store).unwrap();
    store.append_final(&chain[30..]).unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..200 {
        let mut draw_slot = || get_block_slot(rng.random_range(0..52)) - rng.random_range(0..2);
        let filter = HistoryFilter {
            slots: draw_slot()..draw_slot(),
            contract: [None, "arcade".parse().ok(), "other".parse().ok()][rng.random_range(0..3)],
            action: [None, "roll".parse().ok(), "other".parse().ok()][rng.random_range(0..3)],
            ..create_sender_filter(get_sender(1))
        };
        let mut expected = list_transactions(&chain);
        expected.reverse();
        expected.retain(|stored| {
            let transaction = &stored.entry.transaction;
            transaction.sender == get_sender(1)
                && filter.slots.contains(&stored.slot)
                && filter
                    .contract
                    .is_none_or(|name| name == transaction.contract)
                && filter.action.is_none_or(|name| name == transaction.action)
        });
        let (mut actual, mut cursor) = (Vec::new(), None);
        loop {
            let page = (store.search_transactions(&filter, ALL_TOPICS, cursor, 7)).unwrap();
            actual.extend(page.transactions);
            cursor = page.next_cursor;
            if cursor.is_none() {
                break;
            }
        }
        assert_eq!(actual, expected, "{filter:?}");
    }
}

/// The worst case of `arcade` traffic: random salts, and senders that seldom repeat within a pack.
#[test]
fn a_roll_takes_at_most_160_bytes_even_with_uniform_senders() {
    let [format_1_bytes, format_3_bytes] = [None, Some(1)].map(measure_entry_bytes);
    assert!(format_1_bytes <= 160, "{format_1_bytes}");
    assert!(format_3_bytes <= format_1_bytes + 1, "{format_3_bytes}");
}

#[test]
fn pack_keeps_passkeys_and_several_calls() {
    let mut chain = create_chain(1);
    for height in 1..PACK_BLOCK_COUNT {
        let entries = (0..6).map(|index| {
            let mut entry = create_entry("ann".parse().unwrap(), get_block_slot(height + 1), index);
            let (mut body, mut authorizations) = (
                entry.transaction.body().clone(),
                entry.transaction.authorizations().to_vec(),
            );
            let passkey = meterchain_testkit::SoftwarePasskey::derive(&index.to_string());
            authorizations
                .extend((index % 3 > 0).then(|| passkey.sign_edited(&Hash::ZERO, |_| ())));
            let call = meterchain_types::LeadingCall {
                contract: body.contract,
                action: body.action,
                args: vec![7],
                abi_fingerprint: None,
            };
            (body.options.incarnation, body.options.leading_calls) = (Some(0), [call].into());
            entry.transaction = SignedTransaction::new(body, authorizations);
            entry
        });
        chain.push(create_block(chain.last(), entries.collect()));
    }
    measure_pack_bytes(chain);
}

/// Packs usual game actions that name `incarnation`, reads them back, and returns their mean size.
fn measure_entry_bytes(incarnation: Option<u32>) -> u64 {
    const ENTRY_COUNT: u64 = 2_000;
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let mut chain = create_chain(1);
    for height in 1..PACK_BLOCK_COUNT {
        let seed = create_block(chain.last(), Vec::new()).block.header.seed();
        let entries = (0..ENTRY_COUNT).map(|_| {
            let sender = format!("player{}", rng.random_range(0..60_000));
            let template = create_entry(sender.parse().unwrap(), get_block_slot(height + 1), 0);
            let mut authorization = template.transaction.authorizations()[0].clone();
            authorization.public_key.id.0 = Hash::of_value("key", &sender).0;
            rng.fill_bytes(&mut authorization.signature.0);
            let mut body = template.transaction.body().clone();
            (body.salt, body.options.incarnation) = (rng.random(), incarnation);
            let transaction = SignedTransaction::new(body, vec![authorization]);
            let mut draw = vec![0; 8];
            meterchain_metering::derive_draw(&seed, &transaction.id(), 0, &mut draw);
            let time_us = get_block_slot(height) * 500_000 + rng.random_range(0..500_000);
            let receipt = Receipt {
                fuel: rng.random_range(40_000..40_100),
                cpu_us: rng.random_range(4..12),
                scaled_usage: rng.random_range(0..1 << 40),
                inputs: vec![Input::Time(time_us), Input::Random(draw), Input::Cpu(3)],
                return_value: encode(&rng.random_range(1..=100u32)),
                ..Receipt::default()
            };
            BlockEntry {
                transaction,
                receipt: receipt.into(),
            }
        });
        let entries = entries.collect();
        chain.push(create_block(chain.last(), entries));
    }
    measure_pack_bytes(chain) / (ENTRY_COUNT * (PACK_BLOCK_COUNT - 1))
}

/// Packs `chain`, asserts that every block reads back, and returns the size of the pack.
fn measure_pack_bytes(mut chain: Vec<meterchain_types::FinalBlock>) -> u64 {
    let (file_system, store) = create_store(&chain, &create_config());
    chain.push(create_block(chain.last(), Vec::new()));
    store.append_final(&chain[chain.len() - 1..]).unwrap();
    pack_history(&store).unwrap();
    let pack = file_system.open_file("000000000000.pack").unwrap();
    assert!(file_system.open_file("0000000000.log").is_err());
    for (height, expected) in (0..).zip(&chain) {
        assert_eq!(store.read_block(height).unwrap().as_ref(), Some(expected));
    }
    pack.get_length().unwrap()
}
