//! Prints the CPU time per transaction of each admission answer, in batches of 100.
//!
//! Run with `cargo run --release -p meterchain-mempool --example measure_admission`.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/mempool/fixture.rs"]
mod fixture;

use fixture::{LIMITED_PLAYER, MAX_CPU_US, TestNode, corrupt_signature};
use meterchain_platform::{CpuClock, SystemClock};
use meterchain_types::SignedTransaction;

const TRANSACTION_COUNT: usize = 50_000;

fn print_cost(label: &str, function: impl FnOnce()) {
    let start_ns = SystemClock.thread_cpu_ns();
    function();
    println!(
        "{label}: {:.2} us",
        (SystemClock.thread_cpu_ns() - start_ns) as f64 / 1e3 / TRANSACTION_COUNT as f64
    );
}

fn main() {
    let mut node = TestNode::with_defaults();
    let overflowing = node.sign_calls(std::iter::repeat_n(0, TRANSACTION_COUNT), "overflow");
    node.submit_batch(&node.sign_calls([0; 10], "overflow"));
    node.produce_block();
    node.submit_batch(&node.sign_calls([0; 1_000], "overflow"));
    let valid = node.sign_calls(
        (0..TRANSACTION_COUNT).map(|index| index % LIMITED_PLAYER),
        "play",
    );
    let forged: Vec<_> = valid.iter().map(corrupt_signature).collect();
    let excessive: Vec<_> = (0..TRANSACTION_COUNT)
        .map(|_| node.sign_modified(LIMITED_PLAYER, |body| body.max_cpu_us = 4 * MAX_CPU_US))
        .collect();

    let measure_answer = |label, transactions: &[SignedTransaction], expected| {
        print_cost(label, || {
            transactions
                .chunks(100)
                .for_each(|batch| assert_eq!(node.submit_batch(batch), [expected; 100]))
        });
    };
    measure_answer("bad signature", &forged, "invalid_signature");
    measure_answer("admitted", &valid, "pending");
    measure_answer("duplicate", &valid, "pending");
    measure_answer("over allowance", &excessive, "allowance_exceeded");
    measure_answer("throttled", &overflowing, "sender_throttled");
    print_cost("selected", || {
        assert_eq!(
            node.mempool
                .select(&mut Default::default(), TRANSACTION_COUNT, |_| false)
                .len(),
            TRANSACTION_COUNT
        )
    });
}
