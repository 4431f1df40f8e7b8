//! One run, from preparation to the report.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail};
use futures::future::OptionFuture;
use meterchain_abi::Abi;
use meterchain_client::{Client, NodeClient, Protocol};
use meterchain_types::{Hash, Name, SLOT_DURATION_US};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tracing::{info, warn};

use crate::chain_check::ChainSummary;
use crate::flood::{FloodGenerator, FloodSubmitter};
use crate::generator::{Generator, RunIdentity};
use crate::measurements::MAX_SEND_DELAY;
use crate::pacing::BatchQueue;
use crate::players::Players;
use crate::reads::{ACCOUNT_PLACEHOLDER, Reader};
use crate::schedule::Schedule;
use crate::submission::Submitter;
use crate::targets::Targets;
use crate::{AccountShare, FloodConfig, Measurements, PlayerConfig, ReadConfig, Workload};

/// The time for the first signatures and health probes.
const START_DELAY: Duration = Duration::from_micros(SLOT_DURATION_US);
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
    /// When the schedule starts. The default is as soon as possible.
    pub start_time: Option<SystemTime>,
    /// The length of the schedule.
    pub duration: Duration,
    /// The most transactions in one request.
    pub max_batch_size: usize,
    /// The longest that a transaction waits for the others in its request.
    pub batch_window: Duration,
    /// The time from a transaction's due time to its expiry.
    pub lifetime: Duration,
    /// How long a client waits for an answer before it sends the same bytes to the next node.
    /// It grows with each repetition. With it, clients also repeat what an overloaded node refuses.
    pub resend_timeout: Option<Duration>,
    /// The reads beside the transactions.
    pub reads: Option<ReadConfig>,
    /// Bad traffic, which is counted apart.
    pub flood: Option<FloodConfig>,
}

/// Offers the load and compares the state roots of all of `client`'s nodes. The first
/// interruption ends the schedule, and a second one counts the open transactions as lost.
pub async fn run_bench(
    client: &Client,
    config: BenchConfig,
    mut wait_for_interruption: impl AsyncFnMut(),
) -> anyhow::Result<Measurements> {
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
        config.key_seeds.clone(),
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
                Players::connect(
                    players,
                    &accounts,
                    &config.key_seeds,
                    targets.clone(),
                    config.resend_timeout,
                )
                .await?,
            )
        }
        None => None,
    };
    let first_height = calibrate_generator(&mut generator, client).await;

    let start_delay = tokio::select! {
        delay = wait_for_start(config.start_time) => delay?,
        () = wait_for_interruption() => bail!("interrupted before the start"),
    };
    let (start, generator) = (Instant::now() + start_delay, Arc::new(generator));
    let first_expiry_slot =
        client.get_current_slot() + (start_delay + lifetime).as_micros() as u64 / SLOT_DURATION_US;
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
    let reader = Arc::new(Reader {
        targets: targets.clone(),
        rotation: Default::default(),
        samples: Default::default(),
    });
    let flood_submitter = Arc::new(FloodSubmitter {
        targets,
        rotation: Default::default(),
        report: Default::default(),
    });

    let offer_load = {
        let (requests, submitter, run) = (requests.clone(), submitter.clone(), run.clone());
        let generator = generator.clone();
        BatchQueue::start(schedule, move |index, due_time| {
            generator.create_transaction(&run, share, index, due_time)
        })
        .dispatch_batches(start, stop.clone(), move |batch| {
            drop(requests.spawn(submitter.clone().submit_batch(batch)))
        })
    };
    let offer_reads = OptionFuture::from(config.reads.clone().map(|ReadConfig { rate, paths }| {
        let (requests, reader) = (requests.clone(), reader.clone());
        let schedule = Schedule {
            rate,
            burst: None,
            max_batch_size: 1,
            ..schedule
        };
        BatchQueue::start(schedule, move |index, due_time| {
            let account = generator.select_reader(share, index)?;
            let template = &paths[index as usize % paths.len()];
            Some((
                template.replace(ACCOUNT_PLACEHOLDER, account.as_str()),
                start + due_time,
            ))
        })
        .dispatch_batches(start, stop.clone(), move |batch| {
            for (path, due_time) in batch {
                requests.spawn(reader.clone().read_path(path, due_time));
            }
        })
    }));
    let run_id = run.first_salt;
    let offer_flood = OptionFuture::from(flood.map(|(rate, generator)| {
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
        let (send_delay, read_delay, _) = tokio::join!(offer_load, offer_reads, offer_flood);
        let max_send_delay = send_delay.max(read_delay.unwrap_or_default());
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
    let players = (submitter.players.as_ref()).map(|players| players.collect_samples(client));
    let players = OptionFuture::from(players).await.transpose()?;
    drop(probes);
    if max_send_delay > MAX_SEND_DELAY {
        warn!(
            "bench fell {max_send_delay:.0?} behind its schedule, which counts as latency; give it more cores, or divide the load with --share"
        );
    }

    let chain = ChainSummary::collect(client, first_height).await;
    let mut transactions = std::mem::take(&mut *submitter.recorder.lock());
    transactions.attribute_bills(&chain.headers);
    let (feed, rows, reconnection_count) = players.map_or((None, None, None), |samples| {
        (samples.feed, samples.rows, Some(samples.reconnection_count))
    });
    Ok(Measurements {
        chain_id,
        run_ids: vec![run_id],
        transactions,
        offered_duration,
        max_send_delay,
        headers: chain.headers.values().cloned().collect(),
        chain,
        flood: config.flood.map(|_| flood_submitter.report.lock().clone()),
        feed,
        rows,
        reads: config.reads.map(|_| reader.samples.lock().clone()),
        reconnection_count,
    })
}

/// Sleeps until shortly before `start_time`, and returns the time that remains.
async fn wait_for_start(start_time: Option<SystemTime>) -> anyhow::Result<Duration> {
    let Some(start_time) = start_time else {
        return Ok(START_DELAY);
    };
    let get_remaining = || start_time.duration_since(SystemTime::now());
    match get_remaining() {
        Ok(remaining) => {
            info!("prepared {remaining:.1?} before the start");
            tokio::time::sleep(remaining.saturating_sub(START_DELAY)).await;
            Ok(get_remaining().unwrap_or_default())
        }
        Err(error) => bail!(
            "the preparation ended {:.1?} after --start-at; choose a later time",
            error.duration()
        ),
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn schedule_does_not_start_before_the_start_time() {
        let start_time = SystemTime::now() + 3 * START_DELAY;
        let delay = wait_for_start(Some(start_time)).await.unwrap();
        assert!(delay <= START_DELAY && SystemTime::now() + delay >= start_time);
    }
}
