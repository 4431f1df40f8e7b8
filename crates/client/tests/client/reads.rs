use futures::TryStreamExt;
use meterchain_client::{Client, ClientError};
use meterchain_platform::{SystemClock, WallClock};
use meterchain_types::{Hash, get_slot};
use serde_json::Value;

use crate::mock_node::{MockNode, Script};

async fn start_nodes() -> ([MockNode; 2], Client) {
    let start_node = |height| {
        MockNode::start(Script {
            height,
            ..Script::default()
        })
    };
    let nodes = [start_node(76).await, start_node(7).await];
    let client = Client::new(nodes.iter().map(|node| &node.url)).unwrap();
    (nodes, client)
}

async fn read_height(client: &Client) -> Result<Value, ClientError> {
    Ok(client.get_json::<Value>("/v1/accounts/ann").await?["height"].take())
}

#[tokio::test]
async fn failover_never_reads_backwards() {
    let ([ahead, behind], client) = start_nodes().await;
    assert_eq!(read_height(&client).await.unwrap(), 76);
    ahead.edit_script().is_down = true;
    read_height(&client).await.unwrap_err();
    behind.edit_script().height = 77;
    assert_eq!(read_height(&client).await.unwrap(), 77);
}

#[tokio::test]
async fn stale_node_is_the_last_resort_and_is_reported() {
    let ([first, second], client) = start_nodes().await;
    assert_eq!(read_height(&client).await.unwrap(), 76);
    first.edit_script().is_stale = true;
    second.edit_script().height = 90;
    assert_eq!(read_height(&client).await.unwrap(), 90);
    assert!(!client.has_stale_answer());
    second.edit_script().is_stale = true;
    assert_eq!(read_height(&client).await.unwrap(), 90);
    assert!(client.has_stale_answer());
}

#[tokio::test]
async fn nodes_of_two_chains_are_never_mixed() {
    let ([foreign, own], _) = start_nodes().await;
    foreign.edit_script().chain_byte = 1;
    let urls = [&own.url, &foreign.url];
    let client = Client::for_chain(Hash::ZERO, urls).unwrap();
    client.select_node().await.unwrap();
    assert_eq!(read_height(&client).await.unwrap(), 7);

    match read_height(&Client::new(urls).unwrap()).await {
        Ok(height) => assert_eq!(height, 7),
        Err(error) => assert!(matches!(error, ClientError::WrongChain { .. }), "{error}"),
    }
    own.edit_script().is_down = true;
    read_height(&client).await.unwrap_err();
}

#[tokio::test]
async fn history_comes_from_the_node_with_the_earliest_blocks() {
    let ([first, second], client) = start_nodes().await;
    client.select_node().await.unwrap();
    first.edit_script().first_height = 50;
    for first_height in [20, 0] {
        *second.edit_script() = Script {
            height: 76,
            first_height,
            ..Script::default()
        };
        let page = client
            .get_history_page("/v1/accounts/operator/history?")
            .await
            .unwrap();
        assert_eq!(page["first_height"], first_height);
    }
}

#[tokio::test]
async fn time_comes_from_a_fresh_node_and_not_from_a_halted_one() {
    const DAY_SLOTS: i64 = 172_800;
    for (is_stale, expected_days) in [(false, -1), (true, 0)] {
        let node = MockNode::start(Script {
            clock_offset_slots: -DAY_SLOTS,
            is_stale,
            ..Script::default()
        })
        .await;
        let client = Client::new([&node.url]).unwrap();
        client.select_node().await.unwrap();
        let offset = client
            .get_current_slot()
            .checked_signed_diff(get_slot(SystemClock.now_us()));
        assert_eq!(
            (offset.unwrap() + DAY_SLOTS / 2).div_euclid(DAY_SLOTS),
            expected_days
        );
    }
}

#[tokio::test]
async fn time_follows_fresh_answers_while_block_time_returns_to_the_clock() {
    const DAY_SLOTS: i64 = 172_800;
    let node = MockNode::start(Script::default()).await;
    let client = Client::new([&node.url]).unwrap();
    for (offset_days, is_stale, expected_days) in [(2, false, 2), (1, false, 1), (0, true, 1)] {
        *node.edit_script() = Script {
            height: 3_i64.abs_diff(offset_days),
            clock_offset_slots: offset_days * DAY_SLOTS,
            is_stale,
            ..Script::default()
        };
        client
            .request_any(|node| node.get_json::<serde_json::Value>("/v1/accounts/a"))
            .await
            .unwrap();
        let offset =
            (client.get_current_slot()).checked_signed_diff(get_slot(SystemClock.now_us()));
        assert_eq!((offset.unwrap() + DAY_SLOTS / 2) / DAY_SLOTS, expected_days);
    }
}

#[tokio::test]
async fn node_that_has_missed_a_recovery_answers_no_read() {
    let ([live, other], client) = start_nodes().await;
    live.edit_script().incarnation = 1;
    *other.edit_script() = Script {
        height: 3_000,
        is_stale: true,
        ..Script::default()
    };
    assert_eq!(read_height(&client).await.unwrap(), 76);
    live.edit_script().is_down = true;
    read_height(&client).await.unwrap_err();
    live.edit_script().is_down = false;
    assert_eq!(read_height(&client).await.unwrap(), 76);

    live.edit_script().is_down = true;
    other.edit_script().incarnation = 1;
    assert_eq!(read_height(&client).await.unwrap(), 3_000);
}

#[tokio::test]
async fn recovery_drops_the_height_the_time_and_the_protocol_version_of_the_abandoned_branch() {
    const DAY_SLOTS: i64 = 172_800;
    let node = MockNode::start(Script::default()).await;
    let client = Client::new([&node.url]).unwrap();
    for (incarnation, height, offset_days, protocol_version, expected_option) in [
        (0, 3_000, 1, 5, Some(0)),
        (1, 70, 0, 4, None),
        (1, 71, 0, 5, Some(1)),
        (3, 60, 0, 5, Some(3)),
    ] {
        *node.edit_script() = Script {
            incarnation,
            height,
            protocol_version,
            clock_offset_slots: offset_days * DAY_SLOTS,
            ..Script::default()
        };
        assert_eq!(read_height(&client).await.unwrap(), height);
        let offset =
            (client.get_current_slot()).checked_signed_diff(get_slot(SystemClock.now_us()));
        assert_eq!((offset.unwrap() + DAY_SLOTS / 2) / DAY_SLOTS, offset_days);
        assert_eq!(client.get_transaction_incarnation(), expected_option);
    }
    // A proxy selects a node that has missed the recovery.
    *node.edit_script() = Script {
        height: 3_001,
        ..Script::default()
    };
    let error = read_height(&client).await.unwrap_err();
    assert!(
        matches!(error, ClientError::EarlierIncarnation { .. }),
        "{error}"
    );
}

#[tokio::test]
async fn header_stream_continues_after_a_status_event() {
    let (_nodes, client) = start_nodes().await;
    let stream = client.nodes()[0].stream_headers(76..=76).await.unwrap();
    let headers: Vec<_> = stream.try_collect().await.unwrap();
    assert_eq!(
        Vec::from_iter(headers.iter().map(|header| header.height)),
        [76]
    );
}

#[tokio::test]
async fn missing_history_is_requested_from_the_other_nodes_behind_a_url() {
    let ([proxy, _], _) = start_nodes().await;
    let client = Client::new([&proxy.url]).unwrap();
    proxy.edit_script().unavailable_count = 5;
    assert_eq!(read_height(&client).await.unwrap(), 76);
    proxy.edit_script().unavailable_count = u32::MAX;
    let error = read_height(&client).await.unwrap_err();
    assert_eq!(error.code(), Some("history_unavailable"));
}

#[tokio::test]
async fn history_is_not_unavailable_while_a_node_is_down() {
    for pruned_index in [0, 1] {
        let (nodes, client) = start_nodes().await;
        client.select_node().await.unwrap();
        nodes[pruned_index].edit_script().unavailable_count = u32::MAX;
        nodes[pruned_index].edit_script().height = 76;
        nodes[1 - pruned_index].edit_script().is_down = true;
        assert!(read_height(&client).await.unwrap_err().is_transient());
    }
    let ([pruned, _], _) = start_nodes().await;
    pruned.edit_script().unavailable_count = u32::MAX;
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let refusing_url = socket.local_addr().unwrap().to_string();
    let client = Client::new([&pruned.url, &refusing_url]).unwrap();
    assert!(read_height(&client).await.unwrap_err().is_transient());
}

#[tokio::test]
async fn history_behind_a_round_robin_proxy_comes_from_the_node_with_the_earliest_blocks() {
    for first_heights in [vec![0, 50], vec![50, 0], vec![0, 50, 50, 50]] {
        let ([proxy, _], _) = start_nodes().await;
        proxy.edit_script().first_heights = first_heights.into();
        let client = Client::new([&proxy.url]).unwrap();
        let page = client.get_history_page("/v1/accounts/ann/history").await;
        assert_eq!(page.unwrap()["first_height"], 0);
    }
}

#[tokio::test]
async fn diverged_node_is_not_selected_during_a_halt() {
    let (nodes, client) = start_nodes().await;
    (nodes.iter()).for_each(|node| node.edit_script().is_stale = true);
    nodes[0].edit_script().has_diverged = true;
    assert_eq!(client.select_node().await.unwrap().final_height, 7);
}
