//! Prints the scheduler's CPU time per light transaction, in blocks of 30,000 senders.
//!
//! Run with `cargo run --release -p meterchain-mempool --example measure_scheduling`.

use std::time::Duration;

use meterchain_leader::cost::CostLedger;
use meterchain_leader::scheduler::{Candidate, RemainingBudget, Scheduler};
use meterchain_platform::{CpuClock, SystemClock};
use meterchain_testkit::{TestChain, create_genesis};

const SENDER_COUNT: usize = 30_000;
const ARRIVAL_COUNT: usize = 1_000;

fn measure_call<T>(total_ns: &mut u64, function: impl FnOnce() -> T) -> T {
    let start_ns = SystemClock.thread_cpu_ns();
    let result = function();
    *total_ns += SystemClock.thread_cpu_ns() - start_ns;
    result
}

fn main() {
    let mut genesis = create_genesis(4, SENDER_COUNT);
    genesis.parameters = Default::default();
    let chain = TestChain::new(&genesis);
    let candidates = Vec::from_iter((0..SENDER_COUNT).map(|index| Candidate {
        is_overdue: false,
        first_slot: 0,
        transaction: chain.sign_roll(&format!("player{index}")),
        holder: format!("p{}", index / 50 % 21).parse().unwrap(),
    }));
    let ledger = CostLedger::new(&chain.head.epoch);
    let room = RemainingBudget {
        time_until_seal: Duration::from_millis(300),
        is_parent_final: true,
        used_share: 0.0,
        remaining_fuel: u64::MAX,
        remaining_bytes: u64::MAX,
    };
    for _ in 0..5 {
        let (mut builder, mut scheduler) = (chain.start_block(), Scheduler::new(ledger.clone()));
        let mut times_ns = [0; 3];
        for arrivals in candidates.chunks(ARRIVAL_COUNT).map(<[_]>::to_vec) {
            measure_call(&mut times_ns[0], || scheduler.push_candidates(arrivals));
            while let Some(batch) = measure_call(&mut times_ns[1], || scheduler.take_batch(&room)) {
                let executed =
                    batch.execute(&mut builder, room.time_until_seal, |_| false, || false);
                measure_call(&mut times_ns[2], || {
                    scheduler.settle_batch(executed.unwrap(), 0.0)
                });
            }
        }
        assert_eq!(builder.seal().unwrap().0.entries.len(), SENDER_COUNT);
        let [push_ns, take_ns, settle_ns] = times_ns.map(|time_ns| time_ns / SENDER_COUNT as u64);
        println!("push {push_ns} ns, take {take_ns} ns, settle {settle_ns} ns");
    }
}
