//! One run, from preparation to the report.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use meterchain_abi::Abi;
use meterchain_client::{Client, NodeClient, Protocol};
use meterchain_types::{Hash, Name, SLOT_DURATION_US};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tracing::{info, warn};

use crate::chain_check::ChainSummary;
use crate::flood::{FloodGenerator, FloodSubmitter};
use crate::generator::{Generator, RunIdentity};
use crate::pacing::BatchQueue;
use crate::players::Players;
use crate::schedule::Schedule;
use crate::submission::Submitter;
use crate::targets::Targets;
use crate::{AccountShare, FloodConfig, PlayerConfig, Report, Workload};

/// The time for the first signatures and health probes.
const START_DELAY: Duration = Duration::from_micros(SLOT_DURATION_US);
/// A longer delay behind the schedule changes the measured latency noticeably.
const MAX_SEND_DELAY: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// The settings of a run.
pub struct BenchConfig {
    /// The chain that the transactions are signed for.
    pub chain_id: Hash,
    /// The nodes that receive the load, round-robin.
    pub targets: Vec<NodeClient>,
    /// The nodes that receive it while none of `targets` is healthy.
    pub fallback_targets: Vec<NodeClient>,
    /// The HTTP version of the submissions.
    pub protocol: Protocol,
    /// The WebSockets that replace HTTP requests.
    pub players: Option<PlayerConfig>,
    /// The senders, busiest first.
    pub accounts: Vec<Name>,
    /// The secret seeds of those that do not have devnet keys.
    pub key_seeds: BTreeMap<Name, [u8; 32]>,
    /// The senders whose part of the load this run sends.
    pub share: AccountShare,
    /// The traffic mix.
    pub workload: Workload,
    /// The ABI of each contract that the workload calls.
    pub abis: BTreeMap<Name, Abi>,
    /// Determines the senders, actions and arguments.
    pub seed: u64,
    /// Transactions per second.
    pub rate: f64,
    /// The length of the schedule.
    pub duration: Duration,
    /// The most transactions in one request.
    pub max_batch_size: usize,
    /// The longest that a transaction waits for the others in its request.
    pub batch_window: Duration,
    /// The time from a transaction's due time to its expiry.
    pub lifetime: Duration,
    /// How long a client waits for an answer before it sends the same bytes to the next node.
    /// It doubles with each repetition. With it, clients also repeat what an overloaded node refuses.
    pub resend_timeout: Option<Duration>,
    /// Bad traffic, which is counted apart.
    pub flood: Option<FloodConfig>,
}

/// Offers the load and compares the state roots of all of `client`'s nodes. The first
/// interruption ends the schedule, and a second one counts the open transactions as lost.
pub async fn run_bench(
    client: &Client,
    config: BenchConfig,
    mut wait_for_interruption: impl AsyncFnMut(),
) -> anyhow::Result<Report> {
    let BenchConfig {
        chain_id,
        rate,
        duration,
        batch_window,
        lifetime,
        share,
        ..
    } = config;
    // A request returns with its slowest transaction, which would mix the groups' latencies.
    let max_batch_size = match config.workload.has_groups() || config.players.is_some() {
        true => 1,
        false => config.max_batch_size,
    };
    let mut generator = Generator::new(
        &config.workload,
        config.abis,
        &config.accounts,
        config.key_seeds,
        config.seed,
    )?;
    generator.derive_keys(share, (rate * duration.as_secs_f64()) as usize);
    let (targets, probes) =
        Targets::start(&config.targets, &config.fallback_targets, config.protocol);
    let flood = match &config.flood {
        Some(flood) => Some((
            flood.rate,
            FloodGenerator::prepare(flood, client, &chain_id, &config.accounts)
                .await
                .context("cannot create the flood's accounts")?,
        )),
        None => None,
    };
    let players = match config.players {
        Some(players) => {
            let accounts = (config.accounts.iter().enumerate())
                .filter_map(|(index, name)| share.contains(index).then_some(*name));
            let accounts = Vec::from_iter(accounts);
            Some(
                Players::connect(players, &accounts, targets.clone(), config.resend_timeout)
                    .await?,
            )
        }
        None => None,
    };
    let first_height = calibrate_generator(&mut generator, client).await;

    let start = Instant::now() + START_DELAY;
    let first_expiry_slot =
        client.get_current_slot() + (START_DELAY + lifetime).as_micros() as u64 / SLOT_DURATION_US;
    let run = RunIdentity {
        chain_id,
        first_expiry_slot,
        first_expiry_time: start + lifetime,
        incarnation: client.get_transaction_incarnation(),
        branches: targets.branches.clone(),
        first_salt: rand::random(),
    };
    let schedule = Schedule {
        rate,
        duration,
        burst: config.workload.burst,
        max_batch_size,
        batch_window,
    };
    let (requests, stop) = (TaskTracker::new(), CancellationToken::new());
    // Ends the dispatcher threads if the caller drops this future.
    let _stop_guard = stop.clone().drop_guard();
    let submitter = Arc::new(Submitter {
        targets: targets.clone(),
        rotation: Default::default(),
        players,
        recorder: Default::default(),
        start,
        lifetime,
        resend_timeout: config.resend_timeout,
        abort: CancellationToken::new(),
    });
    let flood_submitter = Arc::new(FloodSubmitter {
        targets,
        rotation: Default::default(),
        report: Default::default(),
    });

    let offer_load = {
        let (requests, submitter, run) = (requests.clone(), submitter.clone(), run.clone());
        BatchQueue::start(schedule, move |index, due_time| {
            generator.create_transaction(&run, share, index, due_time)
        })
        .dispatch_batches(start, stop.clone(), move |batch| {
            drop(requests.spawn(submitter.clone().submit_batch(batch)))
        })
    };
    let offer_flood = futures::future::OptionFuture::from(flood.map(|(rate, generator)| {
        let (requests, submitter) = (requests.clone(), flood_submitter.clone());
        BatchQueue::start(
            Schedule {
                rate,
                burst: None,
                ..schedule
            },
            move |index, due_time| Some(generator.create_transaction(&run, index, due_time)),
        )
        .dispatch_batches(start, stop.clone(), move |batch| {
            drop(requests.spawn(submitter.clone().submit_batch(batch)))
        })
    }));
    let complete_requests = async {
        let (max_send_delay, _) = tokio::join!(offer_load, offer_flood);
        let offered_duration = if stop.is_cancelled() {
            start.elapsed()
        } else {
            duration
        };
        requests.close();
        requests.wait().await;
        (max_send_delay, offered_duration)
    };
    let handle_interruption = async {
        wait_for_interruption().await;
        warn!("waiting for the open transactions; interrupt again to count them as lost");
        stop.cancel();
        wait_for_interruption().await;
        submitter.abort.cancel();
    };
    let (max_send_delay, offered_duration) = tokio::select! {
        result = complete_requests => result,
        (never, ()) = futures::future::join(log_progress(&submitter), handle_interruption) => match never {},
    };
    drop(probes);
    let is_generator_limited = max_send_delay > MAX_SEND_DELAY;
    if is_generator_limited {
        warn!(
            "bench fell {max_send_delay:.0?} behind its schedule, which counts as latency; give it more cores, or divide the load with --share"
        );
    }

    let chain = ChainSummary::collect(client, first_height).await;
    let recorder = submitter.recorder.lock();
    Ok(Report {
        counts: recorder.counts.clone(),
        final_per_second: recorder.compute_final_rate(offered_duration),
        latency_ms: recorder.compute_latency(),
        final_latency_ms: recorder.compute_final_latency(),
        groups: recorder.summarize_groups(),
        max_send_delay_ms: max_send_delay.as_micros() as f64 / 1_000.0,
        is_generator_limited,
        bills: recorder.compute_bills(&chain.headers),
        flood: config.flood.map(|_| flood_submitter.report.lock().clone()),
        feed: (submitter.players.as_ref()).and_then(Players::summarize_feeds),
        series: recorder.compute_series(),
        chain,
    })
}

/// Estimates the workload's CPU limits. Returns the final height, or 0 if no node answers.
async fn calibrate_generator(generator: &mut Generator, client: &Client) -> u64 {
    match client.select_node().await {
        Ok(status) => {
            generator
                .estimate_cpu_limits(client)
                .await
                .unwrap_or_else(|error| warn!("cannot simulate the workload: {error:#}"));
            status.final_height
        }
        Err(error) => {
            warn!("{error}; transactions are lost unless a node answers before they expire");
            0
        }
    }
}

async fn log_progress(submitter: &Submitter) -> std::convert::Infallible {
    let mut timer = tokio::time::interval_at(
        (submitter.start + PROGRESS_INTERVAL).into(),
        PROGRESS_INTERVAL,
    );
    loop {
        timer.tick().await;
        let counts = submitter.recorder.lock().counts.clone();
        info!(
            "{} s: {} offered, {} final, {} refused, {} lost",
            submitter.start.elapsed().as_secs(),
            counts.offered_count,
            counts.get_final_count(),
            counts.refused_count,
            counts.lost_count
        );
    }
}
