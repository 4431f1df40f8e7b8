//! Measures the state store on disk, without contract execution, under the keys of `arcade`.
//!
//! `cargo run --release --example state_cost -- COMMITMENT WORKLOAD ACCOUNTS ROWS TRANSACTIONS_PER_BLOCK BLOCKS THREADS`
//!
//! `COMMITMENT` is `ordered` or `hashed`. `WORKLOAD` is `arcade`, `transfer`, `pack` (50 new rows for
//! a uniformly chosen owner) or `random` (one update of a uniformly chosen row).

use std::{
    error::Error,
    time::{Duration, Instant},
};

use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_state::{Record, State, StateReader, WriteSet};
use meterchain_storage::{StateConfig, StateStore};
use meterchain_types::{Commitment, Name, encode, state_key};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

#[path = "../tests/storage/state_header.rs"]
mod state_header;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const ACCOUNT_BYTES: usize = 81;
const PLAYER_BYTES: usize = 48;
const ITEM_BYTES: usize = 4;
const BLOCKS_PER_CHECKPOINT: u64 = 16;

struct Workload {
    kind: String,
    names: Vec<Name>,
    item_counts: Vec<u64>,
    random: ChaCha8Rng,
}

impl Workload {
    fn create_row_key(&self, table: &str, owner: usize, suffix: &[u8]) -> Bytes {
        let key = [table.as_bytes(), &encode(&self.names[owner]), suffix].concat();
        state_key::row(&"arcade".parse().unwrap(), &key)
    }

    /// Half of a long value is incompressible, like an account's public key.
    fn generate_value(&mut self, length: usize) -> Bytes {
        let mut value = vec![0; length];
        self.random
            .fill(&mut value[..length.min(4).max(length / 2)]);
        value.into()
    }

    /// Passes the initial keys to `visit` in key order, with their values.
    fn visit_initial_entries(
        &mut self,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        for owner in 0..self.names.len() {
            visit(
                &state_key::account(&self.names[owner]),
                &self.generate_value(ACCOUNT_BYTES),
            )?;
        }
        for owner in 0..self.names.len() {
            visit(
                &self.create_row_key("balances", owner, &[]),
                &self.generate_value(8),
            )?;
        }
        for owner in 0..self.names.len() {
            let mut key = self.create_row_key("items", owner, &[0; 8]).to_vec();
            for serial in 0..self.item_counts[owner] {
                *key.last_chunk_mut().unwrap() = serial.to_be_bytes();
                visit(&key, &self.random.random::<[u8; ITEM_BYTES]>())?;
            }
        }
        for owner in 0..self.names.len() {
            visit(
                &self.create_row_key("players", owner, &[]),
                &self.generate_value(PLAYER_BYTES),
            )?;
        }
        Ok(())
    }

    /// Returns the keys that one transaction writes, with the lengths of their values.
    fn generate_keys(&mut self) -> Vec<(Bytes, usize)> {
        let account_count = self.names.len();
        let [sender, other] = [(); 2].map(|()| match &self.kind[..] {
            "pack" | "random" => self.random.random_range(0..account_count),
            // The multiplier scatters the busy accounts over the key space.
            _ => (account_count as f64).powf(self.random.random()) as usize * 7_919 % account_count,
        });
        let [player, opponent] =
            [sender, other].map(|owner| (self.create_row_key("players", owner, &[]), PLAYER_BYTES));
        let mut keys = match (&self.kind[..], self.random.random_range(0..100)) {
            ("random", _) => {
                let serial = self.random.random_range(0..self.item_counts[other].max(1));
                return vec![(
                    self.create_row_key("items", other, &serial.to_be_bytes()),
                    ITEM_BYTES,
                )];
            }
            ("arcade", 0..72) => vec![player],
            ("transfer", _) | ("arcade", 72..87) => [sender, other]
                .map(|owner| (self.create_row_key("balances", owner, &[]), 8))
                .into(),
            ("arcade", 87..97) => vec![player, opponent],
            (kind, _) => {
                let first_serial = self.item_counts[sender];
                self.item_counts[sender] += if kind == "pack" { 50 } else { 5 };
                (first_serial..self.item_counts[sender])
                    .map(|serial| {
                        (
                            self.create_row_key("items", sender, &serial.to_be_bytes()),
                            ITEM_BYTES,
                        )
                    })
                    .chain([player])
                    .collect()
            }
        };
        keys.push((state_key::account(&self.names[sender]), ACCOUNT_BYTES));
        keys
    }

    fn generate_block(&mut self, transaction_count: u64) -> Vec<(Bytes, Option<Bytes>)> {
        let keys = Vec::from_iter((0..transaction_count).flat_map(|_| self.generate_keys()));
        keys.into_iter()
            .map(|(key, length)| (key, Some(self.generate_value(length))))
            .collect()
    }
}

fn get_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn read_counter(path: &str, name: &str) -> Result<u64> {
    let text = std::fs::read_to_string(path)?;
    let line = text.lines().find_map(|line| line.strip_prefix(name));
    let count = line.and_then(|line| line.split_whitespace().next());
    Ok(count
        .ok_or_else(|| format!("{path} has no {name}"))?
        .parse()?)
}

fn finalize_state(store: &StateStore, height: u64, state: &State) {
    store.finalize(&state_header::create_header(height, state.root()), state);
}

fn store_initial_state(
    store: &StateStore,
    commitment: Commitment,
    workload: &mut Workload,
    workers: &WorkerPool,
) -> Result<()> {
    let mut import = store.begin_import(commitment)?;
    let mut records = Vec::new();
    // An import needs the order of its tree, so the hashed tree takes one pass for each range of hashes.
    let entry_count = workload.item_counts.iter().sum::<u64>() + 3 * workload.names.len() as u64;
    let pass_count = match commitment {
        Commitment::Hashed => entry_count.div_ceil(8_000_000),
        Commitment::Ordered => 1,
    };
    let random = workload.random.clone();
    for pass in 0..pass_count {
        workload.random = random.clone();
        workload.visit_initial_entries(|key, value| {
            if commitment == Commitment::Ordered && records.len() >= 8 << 20 {
                import.add_records(&std::mem::take(&mut records))?;
            }
            if pass_count == 1
                || u64::from(meterchain_types::Hash::of_bytes(key).0[0]) * pass_count / 256 == pass
            {
                Record::write(key, value, &mut records)?;
            }
            Ok(())
        })?;
        let mut sorted = Vec::from_iter(Record::iter(&records));
        if commitment == Commitment::Hashed {
            workers.map([&mut sorted], |sorted| {
                sorted.sort_by_cached_key(|record| meterchain_types::Hash::of_bytes(record.key))
            });
        }
        for chunk in sorted.chunks(100_000) {
            import
                .add_records(&Vec::from_iter(chunk.iter().map(|record| record.encoded)).concat())?;
        }
        records.clear();
    }
    let header = state_header::create_header(0, import.get_summary().hash);
    import.stage(header.clone())?;
    store.activate_import(header.id())?;
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [commitment, kind, numbers @ ..] = &arguments[..] else {
        return Err(
            "expected COMMITMENT WORKLOAD ACCOUNTS ROWS TRANSACTIONS_PER_BLOCK BLOCKS THREADS"
                .into(),
        );
    };
    let numbers: Vec<u64> = numbers
        .iter()
        .map(|text| text.parse())
        .collect::<std::result::Result<_, _>>()?;
    let [
        account_count,
        row_count,
        transactions_per_block,
        block_count,
        thread_count,
    ] = numbers[..].try_into()?;
    let commitment = if commitment == "hashed" {
        Commitment::Hashed
    } else {
        Commitment::Ordered
    };
    let workers = WorkerPool::new(thread_count as usize)?;
    let mut names: Vec<Name> = (0..account_count)
        .map(|index| format!("player{index}").parse().unwrap())
        .collect();
    names.sort_by_cached_key(encode);
    let mut workload = Workload {
        kind: kind.clone(),
        item_counts: vec![row_count / account_count; names.len()],
        names,
        random: ChaCha8Rng::seed_from_u64(1),
    };
    let directory = tempfile::tempdir()?;
    let open_store = || StateStore::open_directory(&directory, StateConfig::default());
    let start = Instant::now();
    store_initial_state(&open_store()?, commitment, &mut workload, &workers)?;
    let store = open_store()?;
    let (_, mut state) = store.load_checkpoint()?.ok_or("the store is empty")?;
    let (entry_count, start_statistics) = (state.get_summary().entry_count, store.get_statistics());
    println!(
        "stored {entry_count} entries in {:.1?}, {:.1} bytes each",
        start.elapsed(),
        start_statistics.disk_bytes as f64 / entry_count as f64
    );

    let (mut read_time, mut checkpoint_time, mut generator_time) =
        (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    let (mut apply_times, mut key_count) = (Vec::new(), 0);
    let (start_cpu_time, start_written_bytes) = (
        get_process_cpu_time(),
        read_counter("/proc/self/io", "wchar:")?,
    );
    for height in 1..=block_count {
        let start = Instant::now();
        let block = workload.generate_block(transactions_per_block);
        let writes = WriteSet::from_iter(block.iter().cloned());
        generator_time += start.elapsed();
        key_count += block.len();
        let start = Instant::now();
        for (key, _) in &block {
            std::hint::black_box(state.get(key)?);
        }
        read_time += start.elapsed();
        let start = Instant::now();
        // A block's writes come in the order of their first use.
        let first_writes = block.iter().filter(|(key, _)| {
            writes
                .get_key_value(key)
                .is_some_and(|(kept, _)| kept.as_ptr() == key.as_ptr())
        });
        let distinct_writes =
            Vec::from_iter(first_writes.map(|(key, value)| (&key[..], value.as_deref())));
        generator_time += start.elapsed();
        let start = Instant::now();
        state = state.apply_entries(distinct_writes, &workers)?;
        finalize_state(&store, height, &state);
        apply_times.push(start.elapsed());
        if height % BLOCKS_PER_CHECKPOINT == 0 {
            let start = Instant::now();
            store.checkpoint()?;
            checkpoint_time += start.elapsed();
        }
    }
    let cpu_time = (get_process_cpu_time() - start_cpu_time).saturating_sub(generator_time);
    apply_times.sort();
    let [median, p99] = [50, 99].map(|percent| apply_times[apply_times.len() * percent / 100]);
    let [read, apply, checkpoint, cpu] = [
        read_time,
        apply_times.iter().sum(),
        checkpoint_time,
        cpu_time,
    ]
    .map(|time| time.as_secs_f64() * 1e6 / key_count as f64);
    let statistics = store.get_statistics();
    println!("apply and finalize per block: median {median:.2?}, p99 {p99:.2?}");
    println!(
        "per key: read {read:.2} us, apply {apply:.2} us, checkpoint {checkpoint:.2} us, CPU of all threads {cpu:.2} us, {} bytes written, {:.3} pages read",
        (read_counter("/proc/self/io", "wchar:")? - start_written_bytes) / key_count as u64,
        (statistics.page_read_count - start_statistics.page_read_count) as f64 / key_count as f64
    );
    println!(
        "at the end: {} entries, {} MiB on disk, {} MiB cached, {} MiB resident",
        state.get_summary().entry_count,
        statistics.disk_bytes >> 20,
        statistics.cached_bytes >> 20,
        read_counter("/proc/self/status", "VmRSS:")? >> 10
    );
    Ok(())
}
