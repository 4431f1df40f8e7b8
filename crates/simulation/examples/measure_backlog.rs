//! Prints the block sizes and latencies of one simulated run across four regions.

use clap::Parser;
use meterchain_simulation::{Fault, Scenario, Topology, run_scenario};
use tracing_subscriber::filter::Targets;

const FAULT_START_MS: u64 = 8_000;
const WINDOW_MS: u64 = 2_000;

/// By default, each call stands for 25 `arcade` transactions in its replay time, and for 2.5 in its
/// size. The load is then 40,000 a second, on links with ten times the given capacity.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 13)]
    producer_count: usize,
    #[arg(long, default_value_t = 24_000)]
    duration_ms: u64,
    #[arg(long, default_value_t = 1_600)]
    calls_per_second: u64,
    #[arg(long, default_value_t = 300)]
    call_bytes: usize,
    #[arg(long, default_value_t = 150)]
    call_time_us: u64,
    /// The capacity of each machine's link.
    #[arg(long)]
    kbit_per_second: Option<u64>,
    /// Makes the processor of every fifth producer this many times slower.
    #[arg(long)]
    slow_factor: Option<u32>,
    /// Pauses half of the producers for this long.
    #[arg(long)]
    pause_ms: Option<u64>,
    /// Cuts off this region for half of the run.
    #[arg(long)]
    lost_region: Option<usize>,
    /// Selects log events, such as `meterchain_node=debug`.
    #[arg(long, default_value = "off")]
    log: Targets,
}

fn main() -> Result<(), String> {
    let arguments = Arguments::parse();
    let (producer_count, duration_ms) = (arguments.producer_count, arguments.duration_ms);
    let mut scenario = Scenario {
        topology: Topology::create_four_regions(),
        transfers_per_second: arguments.calls_per_second,
        transfer_bytes: arguments.call_bytes,
        transaction_time_us: arguments.call_time_us,
        ..Scenario::new(arguments.seed, producer_count, duration_ms)
    };
    if let Some(kbit_per_second) = arguments.kbit_per_second {
        let fault = Fault::SlowLink { kbit_per_second };
        scenario.add_fault(0, duration_ms, 0..producer_count, fault);
    }
    if let Some(factor) = arguments.slow_factor {
        let indexes = (0..producer_count).step_by(5);
        scenario.add_fault(0, duration_ms, indexes, Fault::SlowCpu { factor });
    }
    if let Some(pause_ms) = arguments.pause_ms {
        let indexes = (0..producer_count).step_by(2);
        scenario.add_fault(FAULT_START_MS, pause_ms, indexes, Fault::Pause);
    }
    if let Some(region_index) = arguments.lost_region {
        scenario.cut_off_region(FAULT_START_MS, duration_ms / 2, region_index);
    }
    let report = run_scenario(&scenario, arguments.log)?;
    for start_ms in (4_000..duration_ms).step_by(WINDOW_MS as usize) {
        let window_ms = start_ms..start_ms + WINDOW_MS;
        let blocks = report.producers.iter().zip(&report.entry_counts);
        let blocks = blocks.filter(|((time_ms, _), _)| window_ms.contains(time_ms));
        let blocks = Vec::from_iter(blocks.map(|((_, name), count)| format!("{name}:{count}")));
        let [p50, p99] = [50, 99].map(|rank| report.get_window_latency_ms(window_ms.clone(), rank));
        println!("{start_ms} ms: p50 {p50}, p99 {p99}; {}", blocks.join(" "));
    }
    let missed_count = report.get_count("chain.missed_slots");
    println!("p99 {}, missed {missed_count}", report.get_latency_ms(99));
    Ok(())
}
