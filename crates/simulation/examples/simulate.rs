//! Runs generated scenarios in parallel and prints how often each rare path was reached.

use std::collections::BTreeMap;
use std::process::ExitCode;

use clap::Parser;
use meterchain_platform::WorkerPool;
use meterchain_simulation::{Report, Scenario, run_scenario};
use rayon::prelude::*;
use tracing_subscriber::filter::Targets;

/// Every seed that is a multiple of this runs twice, and the two runs must be identical.
const REPETITION_INTERVAL: u64 = 17;

#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 1)]
    first_seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// The number of threads. The default is one per core.
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    threads: usize,
    /// Prints the scenario and the selected log events, such as `meterchain=debug`.
    #[arg(long)]
    log: Option<Targets>,
}

fn run_seed(seed: u64, log_filter: Option<Targets>) -> Result<Report, String> {
    let scenario = Scenario::generate(seed);
    if log_filter.is_some() {
        println!("{scenario:?}");
    }
    let report = run_scenario(&scenario, log_filter.unwrap_or_default())?;
    if seed.is_multiple_of(REPETITION_INTERVAL)
        && run_scenario(&scenario, Targets::new())? != report
    {
        return Err("a second run differed from the first".to_owned());
    }
    Ok(report)
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments {
        first_seed,
        seed_count,
        threads,
        log,
    } = Arguments::parse();
    rayon::ThreadPoolBuilder::new()
        .num_threads(threads)
        .stack_size(WorkerPool::STACK_BYTES)
        .build_global()?;
    let reports: Vec<Report> = (first_seed..first_seed + seed_count)
        .par_bridge()
        .filter_map(|seed| {
            run_seed(seed, log.clone())
                .inspect_err(|error| println!("seed {seed} failed: {error}"))
                .ok()
        })
        .collect();
    let mut totals = BTreeMap::<&str, (u64, u64)>::new();
    for (name, count) in reports.iter().flat_map(|report| &report.counters) {
        let (total_count, reaching_seed_count) = totals.entry(name).or_default();
        *total_count += count;
        *reaching_seed_count += 1;
    }
    println!("{:<40}{:>12}{:>8}", "counter", "total", "seeds");
    for (name, (total_count, reaching_seed_count)) in totals {
        println!("{name:<40}{total_count:>12}{reaching_seed_count:>8}");
    }
    println!("{} of {seed_count} seeds passed", reports.len());
    Ok(if reports.len() as u64 == seed_count {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
