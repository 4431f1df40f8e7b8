//! Prints the cost of storing, indexing and finding transactions, and the time of a restart.
//!
//! Run with `cargo run --release -p meterchain-storage --example measure_history`. It writes about
//! 1 GB to the temporary directory.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/storage/history/fixture.rs"]
mod fixture;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fixture::{create_block, create_chain, create_entry, get_block_slot};
use meterchain_platform::{CpuClock, SystemClock};
use meterchain_storage::{DiskFileSystem, HistoryConfig, HistoryStore};
use meterchain_types::FinalBlock;

const BLOCK_COUNT: u64 = 62;
const ENTRY_COUNT: u64 = 40_000;

#[derive(Default)]
struct Stopwatch {
    cpu_ns: u64,
    elapsed: Duration,
}

impl Stopwatch {
    fn measure_call<T>(&mut self, function: impl FnOnce() -> T) -> T {
        let (start, start_cpu_ns) = (Instant::now(), SystemClock.thread_cpu_ns());
        let output = function();
        self.cpu_ns += SystemClock.thread_cpu_ns() - start_cpu_ns;
        self.elapsed += start.elapsed();
        output
    }

    fn print_mean(&self, label: &str, count: u64) {
        let [cpu_us, wall_us] =
            [self.cpu_ns, self.elapsed.as_nanos() as u64].map(|ns| ns as f64 / 1e3 / count as f64);
        println!("{label}: {cpu_us:.3} us CPU, {wall_us:.3} us wall");
    }
}

fn open_store(path: &Path, config: HistoryConfig) -> HistoryStore {
    HistoryStore::open(Arc::new(DiskFileSystem::open(path).unwrap()), config).unwrap()
}

fn create_child(parent: &FinalBlock, entry_count: u64) -> FinalBlock {
    let expiry_slot = get_block_slot(parent.block.header.height + 2);
    let entries = (0..entry_count).map(|index| {
        create_entry(
            format!("player{index}").parse().unwrap(),
            expiry_slot,
            index * 900,
        )
    });
    create_block(Some(parent), entries.collect())
}

fn measure_full_blocks(path: &Path) {
    let store = open_store(path, HistoryConfig::default());
    let [
        mut candidate,
        mut finalization,
        mut maintenance,
        mut lookup,
        mut restart,
    ] = <[Stopwatch; 5]>::default();
    let (mut blocks, mut ids) = (create_chain(1), Vec::new());
    store.append_final(&blocks).unwrap();
    for height in 1..=BLOCK_COUNT {
        blocks = vec![create_child(&blocks[0], ENTRY_COUNT)];
        ids.extend(
            blocks[0]
                .block
                .entries
                .iter()
                .step_by(400)
                .map(|entry| entry.transaction.id()),
        );
        candidate
            .measure_call(|| store.store_candidate(&blocks[0].block))
            .unwrap();
        finalization
            .measure_call(|| store.append_final(&blocks))
            .unwrap();
        maintenance.measure_call(|| store.maintain(height)).unwrap();
    }
    assert!(lookup.measure_call(|| {
        ids.iter()
            .all(|id| store.find_transaction(id).unwrap().is_some())
    }));
    drop(store);
    restart.measure_call(|| open_store(path, HistoryConfig::default()));
    candidate.print_mean("store_candidate per transaction", BLOCK_COUNT * ENTRY_COUNT);
    finalization.print_mean("append_final per block", BLOCK_COUNT);
    maintenance.print_mean("maintain per transaction", BLOCK_COUNT * ENTRY_COUNT);
    lookup.print_mean("find_transaction", ids.len() as u64);
    restart.print_mean("restart with a nearly full segment", 1);
}

/// Uses the block and segment counts of a day at 4,000 transactions a second, with small blocks.
fn measure_day_restart(path: &Path) {
    let store = open_store(
        path,
        HistoryConfig {
            segment_bytes: 1,
            ..HistoryConfig::default()
        },
    );
    let mut blocks = create_chain(1);
    for _ in 0..1_350 {
        while blocks.len() < 128 {
            blocks.push(create_child(blocks.last().unwrap(), 1));
        }
        store.append_final(&blocks).unwrap();
        store.maintain(0).unwrap();
        blocks = vec![create_child(blocks.last().unwrap(), 1)];
    }
    drop(store);
    let mut restart = Stopwatch::default();
    restart.measure_call(|| {
        let store = open_store(path, HistoryConfig::default());
        store
            .read_recent_history(&store.read_header(172_799).unwrap().unwrap())
            .unwrap()
    });
    restart.print_mean("restart with 172,800 blocks in 1,350 segments", 1);
}

fn main() {
    measure_full_blocks(tempfile::tempdir().unwrap().path());
    measure_day_restart(tempfile::tempdir().unwrap().path());
}
