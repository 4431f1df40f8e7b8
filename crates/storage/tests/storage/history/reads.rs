use std::sync::Arc;

use meterchain_storage::{DiskFileSystem, HistoryConfig, HistoryStore};
use meterchain_types::{FinalBlock, Hash, Name};

use super::fixture::*;

#[test]
fn a_real_directory_gives_the_same_answers_before_and_after_indexing_and_reopening() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node/history");
    let open_store = || {
        HistoryStore::open(
            Arc::new(DiskFileSystem::open(&path).unwrap()),
            create_config(),
        )
        .unwrap()
    };
    let mut chain = create_chain(60);
    chain[4].certificate = None;
    let store = open_store();
    assert_eq!(
        (store.get_first_height(), store.get_final_height()),
        (Ok(None), Ok(None))
    );
    for blocks in chain.chunks(3) {
        store.append_final(blocks).unwrap();
    }
    compare_with_chain(&store, &chain).unwrap();
    store.maintain(59).unwrap();
    assert!(path.join("0000000003.index").exists());
    compare_with_chain(&store, &chain).unwrap();
    assert!(
        DiskFileSystem::open(&path)
            .unwrap_err()
            .to_string()
            .contains("locked by another process")
    );
    drop(store);
    let store = open_store();
    assert_eq!(
        (store.get_first_height(), store.get_final_height()),
        (Ok(Some(0)), Ok(Some(59)))
    );
    compare_with_chain(&store, &chain).unwrap();
}

#[test]
fn candidates_are_invisible_until_final_and_are_written_once() {
    let chain = create_chain(4);
    let (_, store) = create_store(&chain[..2], &HistoryConfig::default());
    let abandoned = create_block(
        Some(&chain[1]),
        vec![create_entry(get_sender(0), get_block_slot(2), 7)],
    )
    .block;
    let initial_bytes = store.get_stored_bytes();
    for block in [
        &chain[3].block,
        &chain[2].block,
        &abandoned,
        &chain[2].block,
    ] {
        store.store_candidate(block).unwrap();
    }
    let candidates = store.load_candidates().unwrap();
    assert_eq!(
        candidates
            .iter()
            .map(|block| block.header.height)
            .collect::<Vec<_>>(),
        [2, 2, 3]
    );
    compare_with_chain(&store, &chain).unwrap();

    store.append_final(&chain[2..3]).unwrap();
    let candidate_bytes = meterchain_types::get_encoded_length(&candidates) as u64;
    assert!(store.get_stored_bytes() - initial_bytes < candidate_bytes + 300);
    assert_eq!(store.load_candidates(), Ok(vec![chain[3].block.clone()]));
    assert_eq!(
        store.find_transaction(&abandoned.entries[0].transaction.id()),
        Ok(None)
    );
    compare_with_chain(&store, &chain).unwrap();
}

#[test]
fn oldest_candidate_of_a_long_stall_is_read_and_finalized_after_a_restart() {
    let chain = create_chain(40);
    let (file_system, store) = create_store(&chain[..2], &create_config());
    for candidate in &chain[2..] {
        store.store_candidate(&candidate.block).unwrap();
    }
    store.maintain(0).unwrap();
    drop(store);

    let store =
        meterchain_storage::HistoryStore::open(std::sync::Arc::new(file_system), create_config())
            .unwrap();
    let oldest = &chain[2].block;
    assert_eq!(store.list_candidate_ids().unwrap().len(), chain.len() - 2);
    assert_eq!(store.read_candidate(&oldest.id()), Ok(Some(oldest.clone())));
    store.append_final(&chain[2..]).unwrap();
    assert_eq!(store.read_candidate(&oldest.id()), Ok(None));
    compare_with_chain(&store, &chain).unwrap();
}

#[test]
fn blocks_that_do_not_extend_the_final_chain_are_refused() {
    let chain = create_chain(5);
    let (_, store) = create_store(&chain[..3], &create_config());
    let fork = create_block(Some(&create_block(Some(&chain[1]), Vec::new())), Vec::new());
    for (block, expected) in [
        (chain[2].clone(), "height 2, expected 3"),
        (chain[4].clone(), "height 4, expected 3"),
        (fork, "has parent"),
        (
            FinalBlock {
                certificate: None,
                ..chain[3].clone()
            },
            "no certificate",
        ),
        (
            FinalBlock {
                certificate: chain[2].certificate.clone(),
                ..chain[3].clone()
            },
            "no certificate",
        ),
    ] {
        let message = store.append_final(&[block]).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    store.append_final(&chain[3..]).unwrap();
    compare_with_chain(&store, &chain).unwrap();
}

#[test]
fn senders_whose_index_keys_collide_keep_separate_histories() {
    let mut names = std::collections::HashMap::new();
    let senders = (0u64..)
        .map(|index| {
            Hash::of_value("name", &index).to_string()[..16]
                .parse::<Name>()
                .unwrap()
        })
        .find_map(|name| Some([names.insert(crc32fast::hash(name.as_bytes()), name)?, name]))
        .unwrap();
    let block = create_block(
        None,
        senders
            .map(|sender| create_entry(sender, get_block_slot(0), 0))
            .into(),
    );
    for segment_bytes in [1, u64::MAX] {
        let chain = [block.clone()];
        let (_, store) = create_store(
            &chain,
            &HistoryConfig {
                segment_bytes,
                ..create_config()
            },
        );
        for (sender, expected) in senders.iter().zip(list_transactions(&chain)) {
            assert_eq!(read_all_pages(&store, sender), Ok(vec![expected]));
        }
    }
}
