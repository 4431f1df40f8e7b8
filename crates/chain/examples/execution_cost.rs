//! Measures the time per transaction of building and replaying blocks, without signature checks.
//!
//! `cargo run --release -p meterchain-chain --example execution_cost -- MIX THREADS WORKERS [BLOCKS]`
//!
//! `MIX` is `arcade`, `transfer`, `hot_boss` or `battle`. Every block is built, then replayed to
//! the same root, in chunks as a node does it. Up to `WORKERS` of the pool's `THREADS` speculate.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meterchain_chain::{BlockReplayer, Chain};
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_testkit::{Mix, TestChain, Workload, create_genesis};
use meterchain_types::{Authorization, Genesis, Parameters, Signature, SignedTransaction, Version};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PLAYER_COUNT: usize = 60_000;
const BLOCK_LENGTH: usize = 10_000;
const CHUNK_LENGTH: usize = 500;

#[derive(Default)]
struct Stopwatch {
    wall_time: Duration,
    cpu_time: Duration,
}

impl Stopwatch {
    fn measure<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
        let (start, start_cpu_time) = (Instant::now(), read_cpu_time());
        let result = work();
        self.wall_time += start.elapsed();
        self.cpu_time += read_cpu_time() - start_cpu_time;
        result
    }
}

/// Returns a transaction with its sender's key and a signature of zeros, which nothing checks here.
fn create_transaction(
    chain: &TestChain,
    genesis: &Genesis,
    workload: &mut Workload,
) -> SignedTransaction {
    let transaction = workload.create_transaction(chain);
    let index: usize = transaction.sender.as_str()["player".len()..]
        .parse()
        .unwrap();
    let public_key = genesis.accounts[index].keys[0].public_key;
    SignedTransaction::new(
        transaction,
        vec![Authorization {
            scheme: Version,
            public_key,
            signature: Signature::ZERO,
        }],
    )
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let mix: Mix = arguments.next().ok_or("expected MIX")?.parse()?;
    let thread_count = arguments.next().ok_or("expected THREADS")?.parse()?;
    let worker_count = arguments.next().ok_or("expected WORKERS")?.parse()?;
    let block_count: usize = arguments.next().map_or(Ok(20), |text| text.parse())?;

    let genesis = Genesis {
        parameters: Parameters::for_capacity(1_000_000),
        ..create_genesis(1, PLAYER_COUNT)
    };
    let mut chain = TestChain::new(&genesis);
    chain.chain = Chain::new(chain.chain.id(), WorkerPool::new(thread_count)?)
        .with_speculation_workers(worker_count);
    chain.chain.prepare_contracts(&chain.head)?;
    chain.clocks = Clocks::system();
    // The validator has its own state, so that the producer's reads do not warm its caches.
    let mut validator_head = TestChain::new(&genesis).head;
    let mut workload = Workload::new(mix, PLAYER_COUNT, 1);
    let [mut build, mut seal, mut replay, mut finish]: [Stopwatch; 4] = Default::default();
    for _ in 0..block_count {
        let transactions: Vec<_> = (0..BLOCK_LENGTH)
            .map(|_| create_transaction(&chain, &genesis, &mut workload))
            .collect();
        let mut builder = chain.start_block();
        let mut chunks = Vec::new();
        for batch in transactions.chunks(CHUNK_LENGTH) {
            let entries = build.measure(|| builder.execute(batch))?.to_vec();
            assert_eq!(
                entries
                    .iter()
                    .filter(|entry| entry.receipt.error_code.is_none())
                    .count(),
                batch.len()
            );
            chunks.push(chain.chain.verify_signatures(Arc::new(entries), |_| true)?);
        }
        (_, chain.head) = seal.measure(|| builder.seal())?;
        chain.next_slot += 1;

        let mut replayer =
            BlockReplayer::new(&chain.chain, &validator_head, chain.head.header.context())?;
        for chunk in &chunks {
            replay.measure(|| replayer.replay(chunk))?;
        }
        validator_head = finish.measure(|| replayer.finish(&chain.head.header))?;
    }

    let to_us = |time: Duration| time.as_secs_f64() * 1e6 / (block_count * BLOCK_LENGTH) as f64;
    print!("{mix} {thread_count} {worker_count}, wall/cpu us:");
    for (name, stopwatch) in [
        ("build", build),
        ("seal", seal),
        ("replay", replay),
        ("finish", finish),
    ] {
        print!(
            " {name} {:.2}/{:.2}",
            to_us(stopwatch.wall_time),
            to_us(stopwatch.cpu_time)
        );
    }
    println!();
    Ok(())
}
