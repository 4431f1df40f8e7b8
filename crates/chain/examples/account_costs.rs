//! Measures several calls, lists of scopes, passkeys and the index of keys, at small and large sizes.
//!
//! `cargo run --release -p meterchain-chain --example account_costs`
//!
//! Each time is the lowest of five runs, in CPU time of the one thread that does the work.

use std::time::Duration;

use meterchain_chain::list_key_holders;
use meterchain_platform::{CpuClock, SystemClock};
use meterchain_testkit::{SoftwarePasskey, TestChain, create_genesis, derive_full_key, parse_name};
use meterchain_types::{
    AccountKey, CallScope, LeadingCall, Rules, SignedTransaction, encode, get_encoded_length,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PLAYER_COUNT: usize = 2_000;

fn measure_us<T>(item_count: usize, mut work: impl FnMut() -> T) -> f64 {
    let run_once = |_| {
        let start_ns = SystemClock.thread_cpu_ns();
        let _result = std::hint::black_box(work());
        Duration::from_nanos(SystemClock.thread_cpu_ns() - start_ns)
    };
    (0..5).map(run_once).min().unwrap().as_secs_f64() * 1e6 / item_count as f64
}

/// Returns a chain on which each player also has `keys`.
fn create_chain(keys: &[AccountKey]) -> TestChain {
    let mut genesis = create_genesis(1, PLAYER_COUNT);
    genesis.parameters = meterchain_types::Parameters::for_capacity(1_000_000);
    for account in &mut genesis.accounts[..PLAYER_COUNT] {
        account.keys.extend_from_slice(keys);
    }
    TestChain::new(&genesis)
}

/// Prints the costs of a block in which each player sends `call_count` transfers in one transaction.
fn report_block(
    label: &str,
    chain: &TestChain,
    call_count: usize,
    passkey: Option<&SoftwarePasskey>,
) {
    let transactions = Vec::from_iter((0..PLAYER_COUNT).map(|index| {
        let create_call = |offset: usize| LeadingCall {
            contract: parse_name("arcade"),
            action: parse_name("transfer"),
            args: encode(&(
                parse_name(&format!("player{}", (index + 97 * offset) % PLAYER_COUNT)),
                1_u64,
            )),
            abi_fingerprint: None,
        };
        let args = create_call(call_count).args;
        let mut transaction =
            chain.create_transaction(&format!("player{index}"), "arcade", "transfer", args);
        transaction.options.incarnation = Some(0);
        transaction.options.leading_calls = (1..call_count).map(create_call).collect();
        match passkey {
            Some(passkey) => passkey.sign_transaction(&chain.chain.id(), transaction),
            None => chain.sign_transaction(transaction),
        }
    }));
    let references: Vec<&SignedTransaction> = transactions.iter().collect();
    let verify_us = measure_us(PLAYER_COUNT, || chain.chain.verifier().verify(&references));
    let build_us = measure_us(PLAYER_COUNT, || chain.build_block(&transactions));
    let (block, _) = chain.build_block(&transactions);
    assert_eq!(block.entries.len(), PLAYER_COUNT);
    assert!(
        block
            .entries
            .iter()
            .all(|entry| entry.receipt.error_code.is_none())
    );
    let entry = &block.entries[1_000];
    println!(
        "{label}: verify {verify_us:.1} us, build {build_us:.1} us, {} bytes, fuel {}, resource charge {} us",
        get_encoded_length(entry),
        entry.receipt.fuel,
        entry.receipt.resource_us
    );
}

fn main() {
    let chain = create_chain(&[]);
    for call_count in [1, 2, 8] {
        report_block(&format!("{call_count} calls"), &chain, call_count, None);
    }
    for (key_count, entry_count, name_length) in
        [(1, 1, 8), (1, 4, 8), (1, 32, 8), (31, 1, 32), (4, 32, 32)]
    {
        let create_key = |key_index| {
            let entries = (0..entry_count).map(|index| match entry_count {
                1 => format!("{index:0name_length$}"),
                _ => format!("{index:0name_length$}:{index:0name_length$}"),
            });
            let scope =
                CallScope::new(entries.map(|text| text.parse().unwrap()).collect()).unwrap();
            AccountKey::session(
                derive_full_key(&format!("session{key_index}")).public_key,
                scope,
                u64::MAX,
            )
        };
        let label =
            format!("{key_count} session keys of {entry_count} entries, names of {name_length}");
        report_block(
            &label,
            &create_chain(&Vec::from_iter((0..key_count).map(create_key))),
            1,
            None,
        );
    }
    let passkey = SoftwarePasskey::derive("phone");
    report_block(
        "passkey",
        &create_chain(&[AccountKey::full(passkey.public_key())]),
        1,
        Some(&passkey),
    );

    for account_count in [1_000, 100_000] {
        let mut genesis = create_genesis(1, account_count);
        let [without_us, with_us] = [Rules::V4, Rules::V5].map(|rules| {
            genesis.protocol_version = rules.version;
            measure_us(account_count, || TestChain::new(&genesis))
        });
        let (state, accounts) = (TestChain::new(&genesis).head.state, &genesis.accounts);
        let lookup_us = measure_us(accounts.len(), || {
            for account in accounts {
                let names =
                    list_key_holders(&state, &account.keys[0].public_key, None, 100).unwrap();
                assert_eq!(names, [account.name]);
            }
        });
        println!(
            "{account_count} accounts: genesis {without_us:.2} us each without the index and {with_us:.2} with it, lookup {lookup_us:.2} us"
        );
    }
}
