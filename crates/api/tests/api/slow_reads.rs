//! A slow or failing read delays only the answer that needs it.

use std::sync::Arc;

use futures::future::select_all;
use meterchain_api::SyncPhase;
use meterchain_archive::Archive;
use meterchain_storage::{HistoryConfig, HistoryStore};
use meterchain_testkit::TestChain;
use meterchain_types::{Rules, SignedTransaction};
use serde_json::json;

use crate::faulty_disk::FaultyDisk;
use crate::server::{TestServer, create_config, get_error, run_test, run_with_history};

fn sign_large_calls(chain: &TestChain) -> [SignedTransaction; 2] {
    ["player0", "player1"].map(|sender| {
        let mut call = chain.create_transaction(sender, "arcade", "roll", vec![0; 5_000]);
        call.max_cpu_us = 5_000;
        chain.sign_transaction(call)
    })
}

#[test]
fn socket_gets_results_and_its_close_while_its_feed_waits_for_the_disk() {
    run_test(async |mut server| {
        server.finalize_empty_blocks(40);
        server.disk.set_blocked(true);
        let mut socket = server.open_socket("").await;
        socket
            .start_subscription(1, json!({ "from_height": 1 }))
            .await;
        let batch = [server.chain.sign_roll("player0")];
        socket.submit_transaction(&batch[0]).await;
        server.wait_until_pending(&batch[0]).await;
        server.certify_block(&batch);
        assert_eq!(socket.receive_message("result").await["status"], "final");
        server.set_phase(SyncPhase::Starting);
        assert_eq!(socket.receive_close().await, "1013 not_ready");
        server.disk.set_blocked(false);
    });
}

#[test]
fn large_receipts_reach_a_feed_before_their_block_is_applied() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        socket.start_subscription(1, json!({})).await;
        let batch = sign_large_calls(&server.chain);
        server.certify_block(&batch);
        let message = socket.receive_message("block").await;
        assert_eq!(
            message["block"]["transactions"].as_array().unwrap().len(),
            2
        );
        assert_eq!(socket.get_status().await["height"], 0);
    });
}

#[test]
fn feeds_that_resume_together_share_the_reads_of_more_blocks_than_the_cache_holds() {
    const HEIGHT_COUNT: usize = 40;
    run_test(async |mut server| {
        server.finalize_empty_blocks(2 * HEIGHT_COUNT);
        server.disk.set_blocked(true);
        let (previous_count, mut sockets) = (server.disk.get_open_count(), Vec::new());
        for height in (1..=HEIGHT_COUNT).cycle().take(5 * HEIGHT_COUNT) {
            let mut socket = server.open_socket("").await;
            let fields = json!({ "from_height": height, "to_height": height });
            socket.start_subscription(1, fields).await;
            sockets.push((socket, height));
        }
        server.disk.set_blocked(false);
        for (socket, height) in &mut sockets {
            assert_eq!(
                socket.receive_message("block").await["block"]["height"],
                *height
            );
        }
        let read_count = server.disk.get_open_count() - previous_count;
        assert!(read_count < 2 * HEIGHT_COUNT, "{read_count}");
    });
}

#[test]
fn failed_lookup_withholds_no_other_result() {
    run_test(async |mut server| {
        let batch = ["player0", "player1"].map(|sender| server.chain.sign_roll(sender));
        server.finalize_block(&batch[..1]);
        server.finalize_block(&batch[1..]);
        server.chain.next_slot += 1_000;
        server.finalize_empty_blocks(40);
        server.disk.corrupt_bytes(batch[0].as_bytes());

        let results = server.submit_batch("wait=final", &batch).await.unwrap();
        assert_eq!(
            [&results[0]["status"], &results[1]["status"]],
            ["unknown", "final"]
        );
        assert_eq!(results[0]["error"]["code"], "internal_error");
        let mut socket = server.open_socket("").await;
        for (index, transaction) in batch.iter().enumerate() {
            socket.submit_transaction(transaction).await;
            assert_eq!(socket.receive_message("result").await, results[index]);
        }
    });
}

#[test]
fn resend_from_an_unapplied_block_does_not_hold_back_its_batch() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        let batch = ["player0", "player1"].map(|sender| server.chain.sign_roll(sender));
        server.certify_block(&batch[..1]);
        socket.submit_transaction(&batch[0]).await;
        socket.receive_message("result").await;
        let results = server.submit_batch("", &batch).await.unwrap();
        assert_eq!(
            [&results[0]["status"], &results[1]["status"]],
            ["final", "pending"]
        );
        assert_eq!(results[0]["error"]["code"], "not_ready");
    });
}

/// Runs `test` while the archive's queue is full. Only the archive has blocks 1 and 2. The node has
/// loaded block 1, and `test` gets the transaction of block 2.
fn run_with_overloaded_archive(test: impl AsyncFn(&TestServer, SignedTransaction)) {
    let (objects, chain) = (
        Arc::new(FaultyDisk::default()),
        TestChain::with_rules(Rules::LATEST),
    );
    let archive = Archive::new(objects.clone(), chain.chain.id(), true);
    let config = HistoryConfig {
        segment_bytes: 1_000,
        pack_block_count: 4,
        retention_bytes: Some(0),
        ..HistoryConfig::default()
    };
    let open_history = |disk: Arc<FaultyDisk>| {
        HistoryStore::open_with_archive(disk, config, Some(archive))
            .unwrap()
            .with_archive()
    };
    run_with_history(
        create_config(),
        Default::default(),
        chain,
        open_history,
        async |mut server| {
            let large_calls = sign_large_calls(&server.chain);
            server.finalize_block(&large_calls);
            let small_call = server.chain.sign_roll("player2");
            server.finalize_block(std::slice::from_ref(&small_call));
            server.finalize_empty_blocks(9);
            server.chain.next_slot += 1_000;
            server.finalize_empty_blocks(40);
            while server.history.pack_blocks().unwrap() {}
            server.history.maintain(51).unwrap();
            while server.history.archive_pack().unwrap() {}
            assert!(server.history.is_only_in_archive(5));
            server.get_json("/v1/blocks/1").await;

            objects.set_blocked(true);
            let read_archive = |_| tokio::spawn(get_error(server.build_get("/v1/blocks/5/raw")));
            let (error, _, reads) = select_all((0..100).map(read_archive)).await;
            assert_eq!(error.unwrap(), "503 overloaded");
            test(&server, small_call).await;
            reads.iter().for_each(|read| read.abort());
            objects.set_blocked(false);
        },
    );
}

#[test]
fn large_receipts_of_a_loaded_block_do_not_wait_for_the_archive() {
    run_with_overloaded_archive(async |server, _| {
        let mut socket = server.open_socket("").await;
        (socket.start_subscription(1, json!({ "from_height": 1, "to_height": 1 }))).await;
        let message = socket.receive_message("block").await;
        assert_eq!(message["block"]["transactions"][1]["height"], 1);
    });
}

#[test]
fn submission_whose_lookup_is_refused_has_the_error() {
    run_with_overloaded_archive(async |server, executed| {
        let batch = [executed, server.chain.sign_roll("player3")];
        for query in ["", "wait=final&timeout_ms=10"] {
            // The queue admits some of them, which then wait for the archive.
            let submissions = (0..100).map(|_| Box::pin(server.submit_batch(query, &batch)));
            let results = select_all(submissions).await.0.unwrap();
            let summaries = [0, 1]
                .map(|index| json!([results[index]["status"], results[index]["error"]["code"]]));
            assert_eq!(
                summaries,
                [json!(["unknown", "overloaded"]), json!(["pending", null])]
            );
        }
    });
}
