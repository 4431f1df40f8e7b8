//! A slow or failing read delays only the answer that needs it.

use serde_json::json;

use crate::server::run_test;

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
        server.api.set_ready(false);
        assert_eq!(socket.receive_close().await, "1013 not_ready");
        server.disk.set_blocked(false);
    });
}

#[test]
fn large_receipts_reach_a_feed_before_their_block_is_applied() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        socket.start_subscription(1, json!({})).await;
        let batch = ["player0", "player1"].map(|sender| {
            let mut call =
                (server.chain).create_transaction(sender, "arcade", "roll", vec![0; 5_000]);
            call.max_cpu_us = 5_000;
            server.chain.sign_transaction(call)
        });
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
