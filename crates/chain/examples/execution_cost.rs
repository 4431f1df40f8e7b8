//! Measures the time per transaction of building and replaying blocks, without signature checks.
//!
//! `cargo run --release -p meterchain-chain --example execution_cost -- MIX THREADS [BATCH] [VARIANT]`
//!
//! `MIX` is `arcade`, `transfer`, `hot_boss` or `battle`. Every block is built, then replayed to the
//! same root, in batches of `BATCH` transactions. With the `VARIANT` `sponsored`, one account pays for
//! all. With `mispredicted`, a tenth of the calls conflict on keys that their arguments hide.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meterchain_chain::{BlockReplayer, Chain};
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_testkit::{Mix, Step, TestChain, Workload, create_genesis, parse_name};
use meterchain_types::{
    Authorization, Genesis, Parameters, Signature, SignedTransaction, Sponsorship, SystemAction,
    Transaction,
};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PLAYER_COUNT: usize = 60_000;
const BLOCK_COUNT: usize = 20;
const BLOCK_LENGTH: usize = 10_000;

/// The wall time, the process's CPU time and the calling thread's.
#[derive(Default)]
struct Stopwatch([Duration; 3]);

impl Stopwatch {
    fn measure<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let read_times = || {
            let [process_time, thread_time] = [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime]
                .map(|id| Duration::try_from(clock_gettime(id)).unwrap());
            [start.elapsed(), process_time, thread_time]
        };
        let (start_times, result, end_times) = (read_times(), work(), read_times());
        for (index, total) in self.0.iter_mut().enumerate() {
            *total += end_times[index] - start_times[index];
        }
        result
    }
}

/// Attaches the sender's key and a signature of zeros, which nothing checks here.
fn authorize(genesis: &Genesis, transaction: Transaction) -> SignedTransaction {
    let index: usize = transaction.sender.as_str()["player".len()..]
        .parse()
        .unwrap();
    let authorization = Authorization {
        public_key: genesis.accounts[index].keys[0].public_key,
        signature: Signature::ZERO,
        assertion: None,
    };
    SignedTransaction::new(transaction, vec![authorization])
}

/// Returns a call of one of a hundred players, which writes one of a few rows.
fn create_mispredicted_call(chain: &TestChain, index: usize) -> Transaction {
    let script = [
        Step::ReadTime,
        Step::Loop(5_000),
        Step::GetRow((index % 7) as u8),
        Step::SetRow((index % 11) as u8),
    ];
    chain.create_script(&format!("player{}", 1_000 + index / 10 % 100), &script)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let mix: Mix = arguments.next().ok_or("expected MIX")?.parse()?;
    let thread_count = arguments.next().ok_or("expected THREADS")?.parse()?;
    let batch_length = arguments.next().map_or(Ok(2_000), |text| text.parse())?;
    let variant = arguments.next().unwrap_or_default();

    let mut genesis = Genesis {
        parameters: Parameters::for_capacity(1_000_000),
        ..create_genesis(1, PLAYER_COUNT)
    };
    genesis.accounts[PLAYER_COUNT + 1].allowance_us = 1 << 50;
    let contract = parse_name("arcade");
    let sponsorship = Some(Sponsorship {
        calls: contract.into(),
        player_allowance_us: 1 << 50,
    });
    let mut chain = TestChain::new(&genesis);
    // The validator has its own state, so that the producer's reads do not warm its caches.
    let mut validator = TestChain::new(&genesis);
    let offer =
        chain.create_system_transaction("arcade", &SystemAction::SetSponsorship { sponsorship });
    validator.apply_block(&chain.append_block(&[chain.sign_transaction(offer)]))?;
    chain.chain = Chain::new(chain.chain.id(), WorkerPool::new(thread_count)?);
    chain.chain.prepare_contracts(&chain.head)?;
    chain.clocks = Clocks::system();

    let mut workload = Workload::new(mix, PLAYER_COUNT, 1);
    let mut stopwatches: [Stopwatch; 4] = Default::default();
    let mut billed_us = 0;
    // The first blocks run until the contracts are compiled.
    for block_index in 0..BLOCK_COUNT + 4 {
        if block_index == 4 {
            (stopwatches, billed_us) = Default::default();
        }
        let [build, seal, replay, finish] = &mut stopwatches;
        let transactions = Vec::from_iter((0..BLOCK_LENGTH).map(|index| {
            let mut transaction = match variant == "mispredicted" && index % 10 == 0 {
                true => create_mispredicted_call(&chain, index),
                false => workload.create_transaction(&chain),
            };
            transaction.options.sponsor = (variant == "sponsored").then_some(contract);
            authorize(&genesis, transaction)
        }));
        let mut builder = chain.start_block();
        let mut chunks = Vec::new();
        for batch in transactions.chunks(batch_length) {
            let entries = build.measure(|| builder.execute(batch))?.to_vec();
            let successes = (entries.iter()).filter(|entry| entry.receipt.error_code.is_none());
            assert_eq!(successes.count(), batch.len());
            billed_us += entries
                .iter()
                .map(|entry| entry.receipt.cpu_us)
                .sum::<u64>();
            chunks.push(chain.chain.verify_signatures(Arc::new(entries), |_| true)?);
        }
        (_, chain.head) = seal.measure(|| builder.seal())?;
        chain.next_slot += 1;

        let mut replayer =
            BlockReplayer::new(&chain.chain, &validator.head, chain.head.header.context())?;
        for chunk in &chunks {
            replay.measure(|| replayer.replay(chunk))?;
        }
        validator.head = finish.measure(|| replayer.finish(&chain.head.header))?;
    }

    let count = (BLOCK_COUNT * BLOCK_LENGTH) as f64;
    print!("{mix} {thread_count} {batch_length} {variant}, us of wall/process/caller:");
    for (name, Stopwatch(times)) in ["build", "seal", "replay", "finish"]
        .iter()
        .zip(stopwatches)
    {
        let [wall, process, caller] = times.map(|time| time.as_secs_f64() * 1e6 / count);
        print!(" {name} {wall:.2}/{process:.2}/{caller:.2}");
    }
    println!(" bill {:.1}", billed_us as f64 / count);
    Ok(())
}
