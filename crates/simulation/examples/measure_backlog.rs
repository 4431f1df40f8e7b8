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
    /// Gives the last producer of each region this percentage of its time, such as `65,65,65,40`.
    #[arg(long, value_delimiter = ',')]
    available_percents: Vec<u64>,
    /// Adds this time to each sync, except on the first producer of each region, which then gets the calls.
    #[arg(long)]
    sync_ms: Option<u64>,
    /// Pauses half of the producers for this long.
    #[arg(long)]
    pause_ms: Option<u64>,
    /// Cuts off this region.
    #[arg(long)]
    lost_region: Option<usize>,
    /// How long it is cut off.
    #[arg(long, default_value_t = 12_000)]
    outage_ms: u64,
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
    for (region_index, percent) in arguments.available_percents.into_iter().enumerate() {
        let machine_index = scenario.list_region_machines(region_index).pop();
        scenario.add_stalls(machine_index.ok_or("a region has no producer")?, percent);
    }
    if let Some(sync_ms) = arguments.sync_ms {
        for region_index in 0..scenario.topology.region_count {
            let indexes = scenario.list_region_machines(region_index).into_iter();
            scenario.add_fault(0, duration_ms, indexes.skip(1), Fault::SlowDisk { sync_ms });
        }
    }
    if let Some(pause_ms) = arguments.pause_ms {
        let indexes = (0..producer_count).step_by(2);
        scenario.add_fault(FAULT_START_MS, pause_ms, indexes, Fault::Pause);
    }
    if let Some(region_index) = arguments.lost_region {
        scenario.cut_off_region(FAULT_START_MS, arguments.outage_ms, region_index);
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
    let refused_count = report.get_count("submission.other_refusals");
    let latency_ms = report.get_latency_ms(99);
    println!("p99 {latency_ms}, missed {missed_count}, refused {refused_count}");
    Ok(())
}
