//! Prints the time of a scan that skips removed keys, before and after their checkpoint.
//!
//! A `limit` of 1 is a contract's scan. A `limit` of 2 bypasses the cache of empty ranges.

#[path = "../tests/storage/state_header.rs"]
mod state_header;

use std::{sync::Arc, time::Instant};

use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_state::{State, StateReader};
use meterchain_storage::{FjallStore, StateStore};

const KEY_COUNT: u32 = 50_000;
const SCAN_COUNT: u32 = 100;

fn create_key(index: u32) -> Bytes {
    format!("row{index:08}").into()
}

fn print_scan_times(label: &str, state: &State) {
    for limit in [2, 1] {
        let measure_scan = |index| {
            let start = Instant::now();
            assert_eq!(
                state.scan(b"row", Some(&create_key(index)), limit),
                Ok(Vec::new())
            );
            start.elapsed()
        };
        let first = measure_scan(SCAN_COUNT);
        let total: std::time::Duration = (0..SCAN_COUNT).rev().map(measure_scan).sum();
        println!(
            "{label}, limit {limit}: first {first:?}, later {:?}",
            total / SCAN_COUNT
        );
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = tempfile::tempdir()?;
    let store = StateStore::open(Arc::new(FjallStore::open(&directory)?))?;
    let (mut state, workers) = (store.get_empty_state(), WorkerPool::inline());
    let mut before_checkpoint = state.clone();
    for (height, value) in [(0, Some(Bytes::new())), (1, None)] {
        let writes = (0..KEY_COUNT).map(|index| (create_key(index), value.clone()));
        before_checkpoint = state.apply(writes.collect(), &workers)?;
        store.finalize(
            &state_header::create_header(height, before_checkpoint.root()),
            &before_checkpoint,
        );
        store.checkpoint()?;
        state = before_checkpoint.apply(Default::default(), &workers)?;
    }
    print_scan_times("before the checkpoint", &before_checkpoint);
    print_scan_times("after the checkpoint", &state);
    Ok(())
}
