//! Runs production nodes one task at a time, with simulated time, sockets, disks and clocks.
//!
//! A [`Scenario`] lists the machines and a schedule of faults. [`run_scenario`] checks the
//! promises after every block, then heals all faults and requires progress. The same scenario
//! always gives the same run. `docs/internals/simulation.md` lists the faults and the checks.

mod addresses;
mod byzantine;
mod checker;
mod client;
mod cluster;
mod coin;
mod downlink;
mod history;
mod machine;
#[cfg(test)]
mod mesh_tests;
mod node_process;
mod observation;
mod runtime;
mod scenario;
mod ticket_adversary;
mod timer_log;
mod topology;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::{Runner, deterministic};
use meterchain_types::{Name, get_block_time_us};
use parking_lot::Mutex;
use tracing_subscriber::filter::Targets;

pub use byzantine::{Attack, ExtremeMessages, VotingStyle};
pub use coin::LosingPath;
pub use history::Retention;
pub use scenario::{DiskFault, Fault, Scenario, ScheduledFault, TicketLoad};
pub use topology::{RegionPair, Topology};

/// How often each fault and rare path occurred.
pub type Counters = BTreeMap<String, u64>;

/// The result of a run that kept every promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// Covers the order of all task polls and the last final block.
    pub fingerprint: String,
    /// See [`Counters`].
    pub counters: Counters,
    /// The time from submission to finality of each transfer of [`Scenario::transfers_per_second`], in the order of finality.
    pub latencies_ms: Vec<u64>,
    /// The time since genesis at which each transfer of [`Self::latencies_ms`] was submitted.
    pub submission_times_ms: Vec<u64>,
    /// The number of entries in each block of [`Self::producers`].
    pub entry_counts: Vec<usize>,
    /// The producer of each final block, with the time of its finality since genesis.
    pub producers: Vec<(u64, Name)>,
}

impl Report {
    /// Returns the latency that `percent` of the transfers did not exceed.
    pub fn get_latency_ms(&self, percent: usize) -> u64 {
        self.get_window_latency_ms(0..u64::MAX, percent)
    }

    /// The same for the transfers that were submitted within `window_ms`.
    pub fn get_window_latency_ms(&self, window_ms: Range<u64>, percent: usize) -> u64 {
        let transfers = self.submission_times_ms.iter().zip(&self.latencies_ms);
        let transfers = transfers.filter(|(time_ms, _)| window_ms.contains(*time_ms));
        let mut latencies_ms = Vec::from_iter(transfers.map(|(_, latency_ms)| *latency_ms));
        latencies_ms.sort_unstable();
        latencies_ms[(latencies_ms.len() * percent).div_ceil(100) - 1]
    }

    /// Returns the counter `name`, or 0.
    pub fn get_count(&self, name: &str) -> u64 {
        self.counters.get(name).copied().unwrap_or(0)
    }
}

/// Runs `scenario` and returns the first violation or panic as an error. The log events that
/// `log_filter` selects are printed with their simulated time and machine.
pub fn run_scenario(scenario: &Scenario, log_filter: Targets) -> Result<Report, String> {
    let genesis = Arc::new(scenario.create_genesis());
    let start_time =
        SystemTime::UNIX_EPOCH + Duration::from_micros(get_block_time_us(genesis.slot).unwrap());
    let checker = Arc::new(Mutex::new(checker::Checker::new(&genesis)));
    let monitor = observation::create_monitor(checker.clone(), log_filter, start_time);
    let _guards = monitor.install(None);
    let config = deterministic::Config::new()
        .with_seed(scenario.seed)
        .with_start_time(start_time)
        .with_cycle(Duration::from_micros(10));
    let result = catch_unwind(AssertUnwindSafe(|| {
        deterministic::Runner::new(config).start(|context| async {
            let auditor = context.auditor();
            cluster::Cluster::start(context, scenario, genesis, monitor)
                .run()
                .await;
            auditor.state()
        })
    }));
    let schedule_digest = result.map_err(|panic| {
        let message = panic
            .downcast_ref::<String>()
            .map(String::as_str)
            .or(panic.downcast_ref::<&str>().copied());
        message.unwrap_or("panic without a message").to_owned()
    })?;
    let mut checker = checker.lock();
    let draw_counters = checker.draws.take_counters();
    checker.counters.extend(draw_counters);
    let ticket_counters = std::mem::take(&mut checker.tickets.counters);
    checker.counters.extend(ticket_counters);
    Ok(Report {
        fingerprint: format!("{schedule_digest}-{}", checker.get_head().header.id()),
        counters: checker.counters.clone(),
        latencies_ms: checker.latencies_ms.clone(),
        submission_times_ms: checker.final_submission_times_ms.clone(),
        entry_counts: checker.entry_counts.clone(),
        producers: checker.producers.clone(),
    })
}
