//! Searches by sponsor and by topic.

use std::collections::BTreeSet;
use std::sync::Arc;

use meterchain_storage::{
    BlockTotals, FileSystem, HistoryFilter, HistoryStore, MemoryFileSystem, StoredTransaction,
    TopicSource,
};
use meterchain_types::*;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::archive::*;
use super::fixture::*;

fn create_event(name: &str, topics: String) -> Event {
    Event {
        contract: "token".parse().unwrap(),
        name: name.parse().unwrap(),
        data: topics.into(),
    }
}

/// Transaction `salt` may have a sponsor, a rejection or a call after its draw, and has up to two events that name players and numbers.
pub fn create_tagged_chain(block_count: u64) -> Vec<FinalBlock> {
    let mut chain = Vec::new();
    for FinalBlock { block, .. } in create_chain(block_count) {
        let mut entries = block.entries.to_vec();
        for entry in &mut entries {
            let mut body = entry.transaction.body().clone();
            let salt = body.salt;
            entry.receipt.cpu_us = salt % 9;
            body.options.sponsor = (salt % 5 == 0).then(|| get_sender(salt / 5));
            let authorizations = entry.transaction.authorizations().to_vec();
            entry.transaction = SignedTransaction::new(body, authorizations);
            entry.receipt.events = [
                create_event("paid", format!("{},{}", get_sender(salt / 7), salt % 11)),
                create_event("matched", get_sender(salt / 2).to_string()),
            ][..salt as usize % 3]
                .to_vec();
            if salt % 60 == 30 {
                entry.receipt.error_code = Some(ErrorCode::AllowanceExceeded);
            }
            entry.receipt.calls = Vec::from_iter((salt % 4 == 0).then(|| CallReceipt {
                call: DeferredCall {
                    contract: "token".parse().unwrap(),
                    action: "transfer".parse().unwrap(),
                    args: vec![salt as u8],
                },
                error_code: Some(ErrorCode::ContractPaused),
                fuel: salt,
                event_count: 0,
            }));
        }
        chain.push(create_block(chain.last(), entries));
    }
    chain
}

fn search_all_pages(store: &HistoryStore, filter: &HistoryFilter) -> Vec<StoredTransaction> {
    let (mut transactions, mut cursor) = (Vec::new(), None);
    loop {
        let page = (store.search_transactions(filter, ALL_TOPICS, cursor, 7)).unwrap();
        assert!(!page.is_truncated && (cursor.is_none() || !page.transactions.is_empty()));
        transactions.extend(page.transactions);
        cursor = page.next_cursor;
        if cursor.is_none() {
            return transactions;
        }
    }
}

pub fn compare_searches(store: &HistoryStore, chain: &[FinalBlock]) {
    let (mut rng, mut match_count) = (ChaCha8Rng::seed_from_u64(3), 0);
    for _ in 0..60 {
        let start_height = rng.random_range(0..chain.len() as u64 / 2);
        let slots =
            get_block_slot(start_height)..get_block_slot(start_height + rng.random_range(0..50));
        let player = get_sender(rng.random_range(0..3));
        let topic =
            [None, Some(player.to_string()), Some("4".to_owned())][rng.random_range(0..3)].clone();
        let filter = HistoryFilter {
            slots,
            sender: topic.is_none().then_some(player),
            sponsor: topic.is_none().then_some(player),
            event: (topic.as_ref())
                .and_then(|_| rng.random::<bool>().then(|| "paid".parse().unwrap())),
            topic,
            ..HistoryFilter::default()
        };
        let mut expected = list_transactions(chain);
        expected.reverse();
        expected.retain(|StoredTransaction { slot, entry, .. }| {
            let has_topic = |topic: &String| {
                entry.receipt.events.iter().any(|event| {
                    filter.event.is_none_or(|name| name == event.name)
                        && (event.data.split(|byte| *byte == b','))
                            .any(|value| value == topic.as_bytes())
                })
            };
            let has_account = entry.transaction.sender == player
                || (entry.transaction.get_payer() == player
                    && entry.receipt.outcome() != Outcome::Rejected);
            filter.slots.contains(slot) && filter.topic.as_ref().map_or(has_account, has_topic)
        });
        match_count += expected.len();
        assert_eq!(search_all_pages(store, &filter), expected, "{filter:?}");
    }
    assert!(match_count > 500, "{match_count}");
}

#[test]
fn sponsors_and_topics_are_found_in_the_log_and_in_packs_with_or_without_an_index() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_tagged_chain(50));
    let store = open_node(&MemoryFileSystem::default(), &objects, 10_000).unwrap();
    let store = store.with_archive();
    store.append_final(&chain[..20]).unwrap();
    pack_history(&store).unwrap();
    for blocks in chain[20..].chunks(1) {
        store.append_final(blocks).unwrap();
        store.maintain(19).unwrap();
    }
    compare_totals(&store, &chain);
    compare_searches(&store, &chain);
    while store.pack_blocks_with_tags(&ListedTopics(42)).unwrap() {}
    store.maintain(49).unwrap();
    compare_totals(&store, &chain);
    compare_searches(&store, &chain);
    archive_history(&store).unwrap();
    assert!(store.is_only_in_archive(30));
    compare_totals(&store, &chain);
    compare_searches(&store, &chain);
}

fn compare_totals(store: &HistoryStore, chain: &[FinalBlock]) {
    for FinalBlock { block, .. } in chain {
        let expected = BlockTotals {
            transaction_count: block.entries.len() as u64,
            charged_us: block
                .entries
                .iter()
                .map(|entry| entry.receipt.charged_us())
                .sum(),
        };
        assert_eq!(
            store.read_block_totals(block.header.height),
            Ok(Some(expected))
        );
    }
    assert_eq!(store.read_block_totals(chain.len() as u64), Ok(None));
}

/// One pack with 5,000 transactions of a player, of which only the first has an event that names it.
fn create_busy_player_chain() -> (Vec<FinalBlock>, HistoryFilter) {
    let mut chain = create_chain(1);
    let create_call = |salt| create_entry(get_sender(0), get_block_slot(1), salt);
    let mut entries = Vec::from_iter((0..5_000).map(create_call));
    entries[0].receipt.events = vec![create_event("paid", get_sender(0).to_string())];
    entries[0].receipt.cpu_us = 7;
    chain.push(create_block(chain.last(), entries));
    while chain.len() < 6 {
        chain.push(create_block(chain.last(), Vec::new()));
    }
    let filter = HistoryFilter {
        topic: Some(get_sender(0).to_string()),
        ..HistoryFilter::default()
    };
    (chain, filter)
}

#[test]
fn a_search_by_topic_skips_the_other_transactions_of_that_player() {
    let (chain, filter) = create_busy_player_chain();
    let (_, store) = create_store(&chain, &create_config());
    for _ in ["log", "pack"] {
        let page = store
            .search_transactions(&filter, ALL_TOPICS, None, 10)
            .unwrap();
        assert_eq!((page.transactions.len(), page.next_cursor), (1, None));
        while store.pack_blocks_with_tags(ALL_TOPICS).unwrap() {}
    }
}

/// Release 0.4.0 indexed no topic that names the sender, and ended the pack with an empty record.
#[test]
fn a_pack_without_totals_has_its_sender_topics_in_the_index_of_senders() {
    struct NoTopics;
    impl TopicSource for NoTopics {
        fn get_height(&self) -> u64 {
            u64::MAX
        }

        fn list_topics(&self, _slot: u64, _event: &Event) -> Result<Vec<String>, LocalFault> {
            Ok(Vec::new())
        }
    }
    const TABLE_KIND: u8 = 4;
    let (chain, filter) = create_busy_player_chain();
    let (file_system, store) = create_store(&chain, &create_config());
    while store.pack_blocks_with_tags(&NoTopics).unwrap() {}
    store.maintain(5).unwrap();
    let pack = file_system.open_file("000000000000.pack").unwrap();
    let offset = pack.get_length().unwrap() - (9 + 4 + 8 * PACK_BLOCK_COUNT);
    let checksum = crc32fast::hash(&encode(&(TABLE_KIND, offset, 0_u32)));
    pack.truncate(offset).unwrap();
    pack.write_at(offset, &encode(&(TABLE_KIND, 0_u32, checksum)))
        .unwrap();

    let store = open_store(&file_system, &create_config()).unwrap();
    while store.index_pack_tags(ALL_TOPICS).unwrap() {}
    assert_eq!(pack.get_length().unwrap(), offset + 9);
    let (mut match_count, mut cursor) = (0, None);
    for _ in 0..2 {
        let page = store
            .search_transactions(&filter, ALL_TOPICS, cursor, 10)
            .unwrap();
        (match_count, cursor) = (match_count + page.transactions.len(), page.next_cursor);
    }
    assert_eq!((match_count, cursor), (1, None));
    compare_totals(&store, &chain);
}

#[test]
fn a_pack_that_grows_with_the_chain_equals_one_that_is_written_at_once() {
    let (chain, _) = create_busy_player_chain();
    let [grown, written] = [1, chain.len()].map(|step| {
        let (file_system, store) = create_store(&[], &create_config());
        for blocks in chain.chunks(step) {
            store.append_final(blocks).unwrap();
            while store.pack_blocks_with_tags(ALL_TOPICS).unwrap() {}
            let draft = file_system.open_file("next-pack.tmp");
            let next_height = blocks[blocks.len() - 1].block.header.height + 1;
            assert_eq!(draft.is_ok(), next_height % PACK_BLOCK_COUNT != 0);
        }
        let pack = file_system.open_file("000000000000.pack").unwrap();
        meterchain_storage::frame_file::read_range(&*pack, 0..pack.get_length().unwrap()).unwrap()
    });
    assert!(grown == written);
}

#[test]
fn power_loss_while_an_index_is_added_changes_no_answer() {
    let chain = create_tagged_chain(30);
    for operation_count in 0..12 {
        let (file_system, store) = create_store(&chain, &create_config());
        pack_history(&store).unwrap();
        file_system.fail_after(Some(operation_count));
        while store.index_pack_tags(ALL_TOPICS) == Ok(true) {}
        file_system.crash(operation_count);
        let store = open_store(&file_system, &create_config()).unwrap();
        compare_searches(&store, &chain);
        while store.index_pack_tags(ALL_TOPICS).unwrap() {}
        compare_searches(&store, &chain);
    }
}

/// Archives one pack whose blocks have the given entry counts, each with one match or none. Returns
/// the bytes that a search reads, and the size of the pack.
fn measure_search(blocks: [(u64, bool); 3]) -> (usize, usize) {
    let mut chain = create_chain(1);
    for height in 1..24 {
        let (entry_count, has_match) = *blocks.get(height as usize - 1).unwrap_or(&(0, false));
        let entries = (0..entry_count).map(|index| {
            let mut entry =
                create_entry(get_sender(0), get_block_slot(height), height << 32 | index);
            let topic = if index == 7 && has_match {
                "guest".to_owned()
            } else {
                index.to_string()
            };
            entry.receipt.events = vec![create_event("paid", topic)];
            entry
        });
        chain.push(create_block(chain.last(), entries.collect()));
    }
    let objects = Arc::<MemoryStore>::default();
    let store = create_node(&objects, &chain);
    while store.index_pack_tags(ALL_TOPICS).unwrap() {}
    archive_history(&store).unwrap();
    assert!(store.is_only_in_archive(3));
    *objects.read_bytes.lock() = 0;
    let filter = HistoryFilter {
        topic: Some("guest".to_owned()),
        ..HistoryFilter::default()
    };
    let match_count = blocks.iter().filter(|(_, has_match)| *has_match).count();
    assert_eq!(
        search_all_pages(&store.with_archive(), &filter).len(),
        match_count
    );
    let pack_bytes = objects.objects.lock()[&super::branches::get_pack_key(0)].len();
    (*objects.read_bytes.lock(), pack_bytes)
}

#[test]
fn a_search_by_topic_reads_little_of_the_blocks_without_a_match() {
    let [few_bytes, many_bytes] = [24_000, 96_000]
        .map(|entry_count| measure_search([(8, true), (entry_count, false), (8, true)]).0);
    assert!(
        many_bytes < few_bytes * 3 / 2,
        "{few_bytes} and {many_bytes}"
    );
}

/// A header has one hash of all entries, so verifying a match takes its whole block.
#[test]
fn a_search_by_topic_reads_each_block_with_a_match_once() {
    for entry_count in [8_000, 32_000] {
        let (read_bytes, pack_bytes) = measure_search([(entry_count, true); 3]);
        assert!(
            read_bytes < pack_bytes * 3 / 2,
            "{read_bytes} of {pack_bytes}"
        );
    }
}

#[test]
fn a_failure_or_a_power_loss_while_a_pack_grows_changes_no_answer() {
    let chain = create_tagged_chain(14);
    for operation_count in 0..80 {
        let (file_system, mut store) = create_store(&chain, &create_config());
        file_system.fail_after(Some(operation_count / 2));
        for height in 0..10 {
            store.pack_blocks_with_tags(&ListedTopics(height)).ok();
        }
        file_system.fail_after(None);
        if operation_count % 2 == 0 {
            file_system.crash(operation_count);
            store = open_store(&file_system, &create_config()).unwrap();
        }
        while store.pack_blocks_with_tags(ALL_TOPICS).unwrap() {}
        store.maintain(13).unwrap();
        file_system.open_file("000000000008.pack").unwrap();
        compare_with_chain(&store, &chain).unwrap();
        compare_totals(&store, &chain);
    }
}

#[test]
fn tags_and_totals_of_the_active_segment_come_from_its_index_in_memory() {
    let (chain, (_, store)) = (create_tagged_chain(50), create_store(&[], &create_config()));
    store.append_final(&chain).unwrap();
    compare_searches(&store, &chain);
    compare_totals(&store, &chain);
}

#[test]
fn packing_stops_after_the_block_during_which_it_is_deferred() {
    struct DeferringTopics(HistoryStore, Mutex<BTreeSet<u64>>);
    impl TopicSource for DeferringTopics {
        fn get_height(&self) -> u64 {
            u64::MAX
        }

        fn list_topics(&self, slot: u64, event: &Event) -> Result<Vec<String>, LocalFault> {
            self.0.set_packing_deferred(true);
            self.1.lock().insert(slot);
            ALL_TOPICS.list_topics(slot, event)
        }
    }
    let (_, store) = create_store(&create_tagged_chain(6), &create_config());
    let source = DeferringTopics(store.clone(), Mutex::default());
    assert_eq!(store.pack_blocks_with_tags(&source), Ok(false));
    assert_eq!(*source.1.lock(), [get_block_slot(1)].into());
    store.set_packing_deferred(false);
    assert_eq!(store.pack_blocks_with_tags(ALL_TOPICS), Ok(true));
}

#[test]
fn endless_pause_delays_only_the_newest_blocks_of_an_incomplete_pack() {
    struct RecordingTopics(Mutex<BTreeSet<u64>>);
    impl TopicSource for RecordingTopics {
        fn get_height(&self) -> u64 {
            u64::MAX
        }

        fn list_topics(&self, slot: u64, event: &Event) -> Result<Vec<String>, LocalFault> {
            self.0.lock().insert(slot);
            ALL_TOPICS.list_topics(slot, event)
        }
    }
    let mut config = create_config();
    config.pack_block_count = 8;
    let (chain, source) = (create_tagged_chain(8), RecordingTopics(Mutex::default()));
    let (_, store) = create_store(&chain[..6], &config);
    store.set_packing_paused(true);
    assert_eq!(store.pack_blocks_with_tags(&source), Ok(false));
    assert_eq!(*source.0.lock(), [get_block_slot(1)].into());
    store.append_final(&chain[6..8]).unwrap();
    assert_eq!(store.pack_blocks_with_tags(&source), Ok(true));
}

/// Returns a chain in which every third entry of the blocks 1 and 5 lists 30,000 topics.
fn create_chain_with_long_topic_lists() -> Vec<FinalBlock> {
    let mut chain = Vec::new();
    for FinalBlock { block, .. } in create_tagged_chain(14) {
        let mut entries = block.entries.to_vec();
        if [1, 5].contains(&block.header.height) {
            let topics = Vec::from_iter((0..30_000).map(|item| item.to_string())).join(",");
            for salt in 1_000..1_030 {
                let mut entry = create_entry(get_sender(salt), block.header.slot, salt);
                let topics = if salt % 3 == 0 {
                    topics.clone()
                } else {
                    "4".to_owned()
                };
                entry.receipt.events = vec![create_event("paid", topics)];
                entries.push(entry);
            }
        }
        chain.push(create_block(chain.last(), entries));
    }
    chain
}

#[test]
fn index_of_a_block_is_bounded_and_searches_find_every_topic() {
    let chain = create_chain_with_long_topic_lists();
    let check_searches = |store: &HistoryStore| {
        for (topic, min_count) in [("29999", 20), ("4", 60), ("30000", 0)] {
            let filter = HistoryFilter {
                topic: Some(topic.to_owned()),
                ..HistoryFilter::default()
            };
            let mut expected = list_transactions(&chain);
            expected.retain(|stored| !filter.find_events(stored, ALL_TOPICS).unwrap().is_empty());
            expected.reverse();
            assert!(expected.len() >= min_count);
            assert!(
                search_all_pages(store, &filter) == expected,
                "topic {topic}"
            );
        }
    };
    let (file_system, store) = create_store(&chain, &create_config());
    check_searches(&store);
    pack_history(&store).unwrap();
    let get_pack_bytes = || {
        let pack = file_system.open_file("000000000000.pack");
        pack.unwrap().get_length().unwrap()
    };
    let untagged_bytes = get_pack_bytes();
    while store.index_pack_tags(ALL_TOPICS).unwrap() {}
    assert!(
        get_pack_bytes() - untagged_bytes < 600_000,
        "the list has 2.4 MB"
    );
    check_searches(&store);

    let objects = Arc::<MemoryStore>::default();
    let writer = create_node(&objects, &chain[..1]);
    writer.append_final(&chain[1..]).unwrap();
    while writer.pack_blocks_with_tags(ALL_TOPICS).unwrap() {}
    check_searches(&writer);
    archive_history(&writer).unwrap();
    // A node that never stored those packs verifies their indexes.
    let reader = create_node(&objects, &chain[..1]);
    install_snapshot(&reader, &chain[..=12]).unwrap();
    extend_history(&reader, &chain).unwrap();
    reader.refresh_archive_start().unwrap();
    check_searches(&reader.with_archive());
    assert_eq!(reader.get_archive().unwrap().get_error_count(), 0);
}

#[test]
fn history_of_a_sponsor_has_only_those_rejections_that_the_chain_has_sent() {
    let (sponsor, mut chain) = (get_sender(0), create_chain(1));
    let entries = [Name::SYSTEM, get_sender(1)].map(|sender| {
        let mut entry = create_entry(sender, get_block_slot(1), 1);
        let mut body = entry.transaction.body().clone();
        (body.options.sponsor, body.options.incarnation) = (Some(sponsor), Some(0));
        let mut authorizations = entry.transaction.authorizations().to_vec();
        authorizations.retain(|_| !body.is_scheduled());
        entry.transaction = SignedTransaction::new(body, authorizations);
        entry.receipt.error_code = Some(ErrorCode::AllowanceExceeded);
        assert_eq!(entry.receipt.outcome(), Outcome::Rejected);
        entry
    });
    chain.push(create_block(chain.last(), entries.to_vec()));
    let (_, store) = create_store(&chain, &create_config());
    let filter = HistoryFilter {
        sponsor: Some(sponsor),
        ..create_sender_filter(sponsor)
    };
    assert_eq!(
        search_all_pages(&store, &filter),
        list_transactions(&chain)[..1]
    );
}
