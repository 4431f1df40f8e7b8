//! Searches by sponsor and by topic.

use std::sync::Arc;

use meterchain_storage::{HistoryFilter, HistoryStore, MemoryFileSystem, StoredTransaction};
use meterchain_types::*;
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
    compare_searches(&store, &chain);
    while store.pack_blocks_with_tags(&ListedTopics(42)).unwrap() {}
    store.maintain(49).unwrap();
    compare_searches(&store, &chain);
    archive_history(&store).unwrap();
    assert!(store.is_only_in_archive(30));
    compare_searches(&store, &chain);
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
