//! Measures reads, roots and checkpoints on disk, under the key pattern of the `arcade` workload.
//!
//! `cargo run --release --example state_cost -- ACCOUNTS ROWS TRANSACTIONS_PER_BLOCK THREADS [BLOCKS_PER_CHECKPOINT [PACK_SIZE]]`
//!
//! With `PACK_SIZE`, every transaction inserts that many rows instead.

use std::{
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_state::{State, StateReader, WriteSet};
use meterchain_storage::{FjallStore, StateStore};
use meterchain_types::{Name, encode, state_key};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

#[path = "../tests/storage/state_header.rs"]
mod state_header;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCK_COUNT: u64 = 240;
const ACCOUNT_BYTES: usize = 81;

fn create_name(index: u64) -> Name {
    format!("player{index}").parse().unwrap()
}

fn create_row_key(table: &str, owner: u64, suffix: &[u8]) -> Bytes {
    state_key::row(
        &"arcade".parse().unwrap(),
        &[table.as_bytes(), &encode(&create_name(owner)), suffix].concat(),
    )
}

/// Returns the keys that one transaction writes, with the lengths of their values.
fn generate_writes(
    random: &mut ChaCha8Rng,
    account_count: u64,
    pack_size: Option<u64>,
) -> Vec<(Bytes, usize)> {
    let mut sample_zipf = || (account_count as f64 + 1.0).powf(random.random()) as u64 - 1;
    let (sender, other) = (sample_zipf(), sample_zipf());
    let [player, opponent] =
        [sender, other].map(|owner| (create_row_key("players", owner, &[]), 48));
    let mut writes = match pack_size.map_or(random.random_range(0..100), |_| 99) {
        0..60 => vec![player],
        60..75 => [sender, other]
            .map(|owner| (create_row_key("balances", owner, &[]), 8))
            .into(),
        75..87 => vec![player, (create_row_key("bosses", other % 4, &[]), 12)],
        87..97 => vec![player, opponent],
        _ => (0..pack_size.unwrap_or(5))
            .map(|_| {
                (
                    create_row_key("items", sender, &random.random::<[u8; 8]>()),
                    4,
                )
            })
            .chain([player])
            .collect(),
    };
    writes.push((state_key::account(&create_name(sender)), ACCOUNT_BYTES));
    writes
}

fn get_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn read_written_bytes() -> Result<u64, Box<dyn Error>> {
    let counters = std::fs::read_to_string("/proc/self/io")?;
    let count = counters
        .lines()
        .find_map(|line| line.strip_prefix("wchar: "));
    Ok(count.ok_or("/proc/self/io has no wchar")?.parse()?)
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = std::env::args()
        .skip(1)
        .map(|text| text.parse())
        .collect::<Result<Vec<u64>, _>>()?;
    let &[
        account_count,
        row_count,
        transactions_per_block,
        thread_count,
        ..,
    ] = &arguments[..]
    else {
        return Err(
            "expected ACCOUNTS ROWS TRANSACTIONS_PER_BLOCK THREADS [BLOCKS_PER_CHECKPOINT [PACK_SIZE]]".into(),
        );
    };
    let blocks_per_checkpoint = arguments.get(4).copied().unwrap_or(20);
    let pack_size = arguments.get(5).copied();
    let workers = WorkerPool::new(thread_count as usize)?;
    let directory = tempfile::tempdir()?;
    let open_store = || StateStore::open(Arc::new(FjallStore::open(&directory)?));
    let mut heights = 0..;
    let mut finalize = |store: &StateStore, state: &State| {
        store.finalize(
            &state_header::create_header(heights.next().unwrap(), state.root()),
            state,
        );
    };

    let store = open_store()?;
    let accounts = (0..account_count).flat_map(|index| {
        [
            (state_key::account(&create_name(index)), ACCOUNT_BYTES),
            (create_row_key("balances", index, &[]), 8),
        ]
    });
    let rows = (0..row_count).map(|index| {
        (
            create_row_key("items", index % account_count, &index.to_be_bytes()),
            4,
        )
    });
    let zeros = Bytes::from_static(&[0; ACCOUNT_BYTES]);
    let entries = (accounts.chain(rows)).map(|(key, length)| (key, Some(zeros.slice(..length))));
    let state = store.create_initial_state(entries.collect(), &workers)?;
    finalize(&store, &state);
    store.checkpoint()?;
    drop((state, store));

    let start = Instant::now();
    let store = open_store()?;
    let (_, mut state) = store.load_checkpoint()?.ok_or("ACCOUNTS must not be 0")?;
    println!(
        "reopen {} entries: {:.2?}",
        state.get_summary().entry_count,
        start.elapsed()
    );

    let mut random = ChaCha8Rng::seed_from_u64(1);
    let blocks: Vec<Vec<_>> = (0..BLOCK_COUNT)
        .map(|_| {
            (0..transactions_per_block)
                .flat_map(|_| generate_writes(&mut random, account_count, pack_size))
                .collect()
        })
        .collect();
    let (mut read_time, mut checkpoint_time, mut apply_times) =
        (Duration::ZERO, Duration::ZERO, Vec::new());
    let (start_cpu_time, start_written_bytes) = (get_process_cpu_time(), read_written_bytes()?);
    for (index, block) in (1..).zip(&blocks) {
        let start = Instant::now();
        for (key, _) in block {
            std::hint::black_box(state.get(key)?);
        }
        read_time += start.elapsed();
        let writes: WriteSet = block
            .iter()
            .map(|(key, length)| (key.clone(), Some(vec![index as u8; *length].into())))
            .collect();
        let start = Instant::now();
        state = state.apply(writes, &workers)?;
        apply_times.push(start.elapsed());
        finalize(&store, &state);
        if index % blocks_per_checkpoint == 0 {
            let start = Instant::now();
            store.checkpoint()?;
            checkpoint_time += start.elapsed();
        }
    }
    let cpu_time = get_process_cpu_time() - start_cpu_time;
    apply_times.sort();
    let [median, p99] = [50, 99].map(|percent| apply_times[apply_times.len() * percent / 100]);
    println!("apply per block: median {median:.2?}, p99 {p99:.2?}");
    let [read, apply, checkpoint, cpu] = [
        read_time,
        apply_times.iter().sum(),
        checkpoint_time,
        cpu_time,
    ]
    .map(|time| time.as_secs_f64() * 1e6 / (BLOCK_COUNT * transactions_per_block) as f64);
    println!(
        "us per transaction: reads {read:.2}, apply {apply:.2}, checkpoint {checkpoint:.2}, CPU of all threads {cpu:.2}"
    );
    println!(
        "bytes written per transaction: {}",
        (read_written_bytes()? - start_written_bytes) / (BLOCK_COUNT * transactions_per_block)
    );
    Ok(())
}
