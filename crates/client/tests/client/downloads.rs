use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::Path;
use axum::routing::get;
use futures::{StreamExt, stream};
use meterchain_client::{NodeClient, Prefetcher};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

const BODY_BYTES: usize = 120;
const BYTE_INTERVAL: Duration = Duration::from_millis(100);
/// Less than the whole body takes.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Returns a client of a server that sends the first `byte_count` bytes of one response slowly.
async fn start_slow_server(byte_count: usize) -> NodeClient {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = NodeClient::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(async move {
        let (mut stream, _) = listener.accept().await?;
        stream.read_u8().await?;
        let headers = format!("HTTP/1.1 200 OK\r\ncontent-length: {BODY_BYTES}\r\n\r\n");
        stream.write_all(headers.as_bytes()).await?;
        for _ in 0..byte_count {
            tokio::time::sleep(BYTE_INTERVAL).await;
            stream.write_u8(7).await?;
        }
        stream.read_to_end(&mut Vec::new()).await
    });
    node.with_timeout(TIMEOUT)
}

#[tokio::test]
async fn a_download_times_out_only_without_progress() {
    let download_bytes = async |byte_count| {
        let node = start_slow_server(byte_count).await;
        node.get_bytes("/v1/blocks/1/raw").await
    };
    let (steady, stalled) = tokio::join!(download_bytes(BODY_BYTES), download_bytes(1));
    assert_eq!(steady.unwrap(), vec![7; BODY_BYTES]);
    assert!(stalled.unwrap_err().is_transient());
}

#[tokio::test]
async fn prefetched_responses_are_bounded_in_bytes_and_all_arrive_in_order() {
    const LARGE_BYTES: usize = 20 << 20;
    let get_length = |index: usize| if index < 3 { 10 } else { LARGE_BYTES + index };
    let get_body = async move |Path(index): Path<usize>| vec![7u8; get_length(index)];
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = NodeClient::new(&listener.local_addr().unwrap().to_string()).unwrap();
    let router = Router::new().route("/{index}", get(get_body));
    tokio::spawn(axum::serve(listener, router).into_future());

    let (prefetcher, completed_count) = (Prefetcher::default(), AtomicUsize::new(0));
    let download_body = async |index: usize| {
        // The other downloads have time to overtake the first one.
        if index == 0 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert!(
                completed_count.load(Ordering::Relaxed) <= 3,
                "two small and one large"
            );
        }
        let body = node.get_bytes(&format!("/{index}")).await.unwrap();
        completed_count.fetch_add(1, Ordering::Relaxed);
        body.len()
    };
    let downloads = stream::iter(0..8).map(|index| prefetcher.limit_download(download_body(index)));
    let lengths: Vec<_> = downloads
        .buffered(8)
        .map(|(length, _)| length)
        .collect()
        .await;
    assert_eq!(lengths, Vec::from_iter((0..8).map(get_length)));
}
