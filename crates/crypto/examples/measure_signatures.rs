//! Prints the CPU time per transaction of [`TransactionVerifier::verify`] on one thread.
//!
//! Run with `cargo run --release -p meterchain-crypto --example measure_signatures [avx2|portable]`.

use meterchain_crypto::{
    SignatureBackend, TransactionVerifier, derive_devnet_key, sign_transaction,
};
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_types::{Hash, Name, SignedTransaction, Transaction};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const ACCOUNT_COUNT: f64 = 60_000.0;
const TRANSACTION_COUNT: usize = 30_000;
const BATCH_SIZES: [usize; 6] = [1, 8, 30, 100, 300, 1_000];

fn sign_transactions(
    mut choose_account: impl FnMut(usize) -> usize,
    invalid_interval: Option<usize>,
) -> Vec<(SignedTransaction, bool)> {
    let sign_call = |index: usize| {
        let name = format!("player{}", choose_account(index));
        let body = Transaction {
            sender: name.parse().unwrap(),
            contract: Name::SYSTEM,
            action: Name::SYSTEM,
            args: Vec::new(),
            max_cpu_us: 5_000,
            expiry_slot: 0,
            salt: index as u64,
            options: Default::default(),
        };
        let is_valid = invalid_interval.is_none_or(|interval| !index.is_multiple_of(interval));
        let chain_id = if is_valid { Hash::ZERO } else { Hash([1; 32]) };
        (
            sign_transaction(&chain_id, body, &[&derive_devnet_key(&name)]),
            is_valid,
        )
    };
    (0..TRANSACTION_COUNT).map(sign_call).collect()
}

fn print_row(label: &str, cases: &[(SignedTransaction, bool)]) {
    let (transactions, expected): (Vec<_>, Vec<bool>) = cases
        .iter()
        .map(|(transaction, is_valid)| (transaction, *is_valid))
        .unzip();
    let backend_limit = match std::env::args().nth(1).as_deref() {
        None => SignatureBackend::Ifma,
        Some("avx2") => SignatureBackend::Avx2,
        Some("portable") => SignatureBackend::Portable,
        Some(other) => panic!("unknown backend {other}, expected avx2 or portable"),
    };
    let clock = Clocks::system().cpu;
    print!("{label:<24}");
    for batch_size in BATCH_SIZES {
        let verifier = TransactionVerifier::new(Hash::ZERO, WorkerPool::inline())
            .with_backend_limit(backend_limit);
        let start_ns = clock.thread_cpu_ns();
        let actual: Vec<bool> = transactions
            .chunks(batch_size)
            .flat_map(|batch| verifier.verify(batch))
            .collect();
        print!(
            "{:>8.2}",
            (clock.thread_cpu_ns() - start_ns) as f64 / 1e3 / cases.len() as f64
        );
        assert_eq!(actual, expected);
    }
    println!();
}

fn main() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    // A log-uniform rank approximates Zipf(1.0).
    let mut choose_zipf = |_| ACCOUNT_COUNT.powf(rng.random()) as usize;
    println!(
        "{:<24}{}",
        "us at batch size",
        BATCH_SIZES.map(|size| format!("{size:>8}")).concat()
    );
    print_row("distinct keys", &sign_transactions(|index| index, None));
    print_row("zipf keys", &sign_transactions(&mut choose_zipf, None));
    for interval in [1_000, 10] {
        print_row(
            &format!("zipf, 1 in {interval} invalid"),
            &sign_transactions(&mut choose_zipf, Some(interval)),
        );
    }
}
