//! Prints the time per transaction of the admission task at saturation, of selection and of finalization.
//!
//! Run with `cargo run --release -p meterchain-mempool --example measure_throughput -- ACCOUNT_COUNT`.
//! It uses the cores that it may run on.

use std::time::Instant;

use commonware_runtime::{Runner, Supervisor, tokio as runtime};
use futures::future::join_all;
use meterchain_chain::{BlockBuilder, Chain};
use meterchain_crypto::{derive_devnet_key, sign_transaction};
use meterchain_mempool::{Admission, AdmissionResult, Cursor, Mempool, Origin};
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_state::State;
use meterchain_testkit::{create_genesis, create_steady_clocks, derive_producer_keys, parse_name};
use meterchain_types::{BlockContext, Parameters, SignedTransaction, Transaction, decode, encode};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const BLOCK_COUNT: u64 = 6;
const TRANSACTIONS_PER_BLOCK: usize = 50_000;
const REQUEST_SIZE: usize = 100;

fn read_process_cpu_ns() -> u64 {
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let read_cpu_ns = |thread: std::io::Result<std::fs::DirEntry>| {
        let text = std::fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()?;
        text.split(' ').next()?.parse::<u64>().ok()
    };
    threads.filter_map(read_cpu_ns).sum()
}

/// Returns the result of `work`, and its elapsed and CPU time in microseconds per transaction.
async fn measure_work<T>(work: impl Future<Output = T>) -> (T, String) {
    let (start_ns, start_time) = (read_process_cpu_ns(), Instant::now());
    let result = work.await;
    let elapsed_ns = start_time.elapsed().as_nanos() as u64;
    let [elapsed_us, cpu_us] = [elapsed_ns, read_process_cpu_ns() - start_ns]
        .map(|time_ns| time_ns as f64 / 1e3 / TRANSACTIONS_PER_BLOCK as f64);
    (result, format!("{elapsed_us:.2} us (CPU {cpu_us:.2})"))
}

fn main() {
    let account_count = (std::env::args().nth(1)).map_or(100_000, |text| text.parse().unwrap());
    let mut genesis = create_genesis(1, account_count);
    genesis.parameters = Parameters::for_capacity(1_000_000);
    let workers = WorkerPool::new(std::thread::available_parallelism().unwrap().into()).unwrap();
    let chain = Chain::new(genesis.compute_chain_id(), workers.clone());
    let (_, mut state) = chain.create_genesis(&genesis, State::empty()).unwrap();
    let mempool = Mempool::new(Default::default(), state.clone());
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    runtime::Runner::default().start(async |context| {
        let (verifier, clocks) = (chain.verifier().clone(), Clocks::system());
        let context = context.child("admission");
        let admission = Admission::start(context, mempool.clone(), verifier, clocks, Default::default());
        for view in 1..=BLOCK_COUNT {
            let slot = state.header.slot + 1;
            // The senders follow Zipf's law.
            let bodies = (0..TRANSACTIONS_PER_BLOCK).map(|_| Transaction {
                sender: parse_name(&format!("player{}", (account_count as f64).powf(rng.random()) as u64 - 1)),
                contract: parse_name("arcade"),
                action: parse_name("roll"),
                args: Vec::new(),
                max_cpu_us: 200,
                expiry_slot: slot + 60,
                salt: rng.random(),
                options: Default::default(),
            });
            let transactions = workers.map(bodies, |body| {
                let key = derive_devnet_key(body.sender.as_str());
                sign_transaction(&chain.id(), body, &[&key])
            });
            let requests = transactions.chunks(REQUEST_SIZE);
            let requests = requests.map(|request| admission.submit(request.to_vec(), Origin::Client));
            let (results, admission_time) = measure_work(join_all(requests)).await;
            assert_eq!(results.concat(), vec![AdmissionResult::Pending; transactions.len()]);
            let (_, selection_time) = measure_work(async {
                let mut cursor = Cursor::default();
                while !mempool.select(&mut cursor, 1_024, |_| false).is_empty() {}
            })
            .await;
            let context = BlockContext { epoch: 0, view, parent_view: view - 1, slot };
            let (keys, clocks) = (derive_producer_keys("p0"), create_steady_clocks(0, 0));
            let mut builder = BlockBuilder::new(&chain, &state, context, &keys, clocks).unwrap();
            // A block from another producer has its own copies.
            let copies: Vec<SignedTransaction> = decode(&encode(&transactions)).unwrap();
            drop(transactions);
            builder.execute(&copies).unwrap();
            let (block, next_state) = builder.seal().unwrap();
            let ((), removal_time) = measure_work(async { mempool.apply_final(&block, &next_state) }).await;
            assert_eq!(mempool.get_status().pending_count, 0);
            println!("admission {admission_time}; selection {selection_time}; finalization {removal_time}");
            state = next_state;
        }
    });
}
