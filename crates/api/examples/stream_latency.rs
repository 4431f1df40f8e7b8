//! Opens one filtered subscription per player and reports how long after finality their events arrive.
//! Run it beside `meterchain bench`, which makes the players send transactions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use reqwest::{Client, Response};
use serde_json::{Value, json};

const CONCURRENT_OPEN_COUNT: usize = 256;

#[derive(Parser)]
struct Options {
    /// The node that serves the subscriptions.
    #[arg(long)]
    url: String,
    /// A producer without subscribers, whose stream marks the time of finality.
    #[arg(long)]
    reference_url: String,
    /// The number of subscriptions, for the senders player0...
    #[arg(long, default_value_t = 20_000)]
    streams: usize,
    /// With 1, each subscription has an HTTP/1.1 connection; otherwise they share HTTP/2 connections.
    #[arg(long, default_value_t = 1)]
    streams_per_connection: usize,
    /// Further parameters of each subscription, such as `skip_empty=true`.
    #[arg(long, default_value = "")]
    query: String,
    /// The number of blocks to measure, once all subscriptions are open.
    #[arg(long, default_value_t = 60)]
    blocks: u64,
}

struct Arrival {
    height: u64,
    time: Instant,
    has_receipts: bool,
}

type Arrivals = Arc<Mutex<Vec<Arrival>>>;

async fn open_stream(client: Client, url: String) -> anyhow::Result<Response> {
    Ok(client.get(url).send().await?.error_for_status()?)
}

/// Returns when the stream ends or fails.
async fn record_events(mut response: Response, arrivals: Arrivals) -> Option<()> {
    let mut text = String::new();
    loop {
        text += &String::from_utf8_lossy(&response.chunk().await.ok()??);
        while let Some((event, rest)) = text.split_once("\n\n") {
            if let Some(event) = event.strip_prefix("event: block\nid: ") {
                arrivals.lock().push(Arrival {
                    height: event.split_once('\n')?.0.parse().ok()?,
                    time: Instant::now(),
                    has_receipts: !event.ends_with("[]}"),
                });
            }
            text = rest.to_owned();
        }
    }
}

fn summarize_delays(mut delays: Vec<Duration>) -> Value {
    delays.sort_unstable();
    let get_ms = |percent: usize| {
        let index = delays.len().checked_sub(1)? * percent / 100;
        Some(delays[index].as_millis() as u64)
    };
    json!({ "count": delays.len(), "p50_ms": get_ms(50), "p99_ms": get_ms(99), "max_ms": get_ms(100) })
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let create_builder = || Client::builder().no_proxy().tls_certs_only([]);
    let mut client = create_builder().build()?;
    let reference_client = client.clone();
    let mut requests = Vec::new();
    for index in 0..options.streams {
        if options.streams_per_connection > 1 && index % options.streams_per_connection == 0 {
            client = create_builder().http2_prior_knowledge().build()?;
        }
        let url = format!(
            "{}/v1/stream?sender=player{index}&{}",
            options.url, options.query
        );
        requests.push(open_stream(client.clone(), url));
    }
    let (arrivals, reference) = (Arrivals::default(), Arrivals::default());
    let readers: Vec<_> = stream::iter(requests)
        .buffer_unordered(CONCURRENT_OPEN_COUNT)
        .map_ok(|response| tokio::spawn(record_events(response, arrivals.clone())))
        .try_collect()
        .await
        .context("cannot open a subscription")?;

    let reference_url = format!("{}/v1/stream?receipts=none", options.reference_url);
    let response = open_stream(reference_client, reference_url).await?;
    let reference_reader = tokio::spawn(record_events(response, reference.clone()));
    // The events of the measured blocks get ten more blocks to arrive.
    while (reference.lock().len() as u64) < options.blocks + 10 {
        anyhow::ensure!(
            !reference_reader.is_finished(),
            "the reference stream ended"
        );
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let final_times: BTreeMap<_, _> = (reference.lock().iter().take(options.blocks as usize))
        .map(|arrival| (arrival.height, arrival.time))
        .collect();
    let mut delays = [Vec::new(), Vec::new()];
    for arrival in arrivals.lock().iter() {
        if let Some(final_time) = final_times.get(&arrival.height) {
            delays[usize::from(arrival.has_receipts)].push(arrival.time - *final_time);
        }
    }
    let [without_receipts, with_receipts] = delays.map(summarize_delays);
    let report = json!({
        "streams": options.streams,
        "closed_streams": readers.iter().filter(|reader| reader.is_finished()).count(),
        "with_receipts": with_receipts,
        "without_receipts": without_receipts,
    });
    println!("{report}");
    Ok(())
}
