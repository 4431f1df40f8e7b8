//! Helpers that several test modules share.

use meterchain_chain::BlockError;
use meterchain_metering::FuelBand;
use meterchain_metering::window::{Usage, compute_usage};
use meterchain_state::StateReader;
use meterchain_testkit::{
    Step, TestChain, create_steady_clocks, derive_full_key, encode_script, parse_name,
    rebuild_block, sign_block,
};
use meterchain_types::{
    AccountKey, Block, BlockEntry, BlockHeader, GenesisRow, Hash, LeadingCall, Receipt, Rules,
    SignedTransaction, SystemAction, Transaction, decode, state_key,
};
use proptest::test_runner::{Config, RngSeed};

/// `Ok` for a valid block, otherwise the broken rule.
pub type Verdict = Result<(), &'static str>;

pub fn get_verdict(chain: &TestChain, block: &Block) -> Verdict {
    chain
        .clone()
        .apply_block(block)
        .map_err(|error| match error {
            BlockError::Invalid(error) => error.rule(),
            BlockError::Fault(fault) => panic!("unexpected local fault: {fault}"),
        })
}

/// Returns the verdict on `block` after `edit`, with new commitments and the leader's signature.
pub fn check_edited(
    chain: &TestChain,
    block: &Block,
    edit: impl FnOnce(&mut BlockHeader, &mut Vec<BlockEntry>),
) -> Verdict {
    let (mut header, mut entries) = (block.header.header().clone(), block.entries.to_vec());
    edit(&mut header, &mut entries);
    get_verdict(
        chain,
        &sign_block(&chain.chain, header, entries, &chain.get_leader_keys()),
    )
}

/// Like [`check_edited`] for the last entry, and makes the results and the root match the edit.
pub fn check_rebuilt(
    chain: &TestChain,
    block: &Block,
    edit: impl FnOnce(&mut BlockEntry),
) -> Verdict {
    check_edited(chain, block, |header, entries| {
        edit(entries.last_mut().unwrap());
        rebuild_block(&chain.head, header, entries);
    })
}

pub fn sign_script(chain: &TestChain, script: &[Step], max_cpu_us: u64) -> SignedTransaction {
    chain.sign_transaction(Transaction {
        max_cpu_us,
        ..chain.create_script("player0", script)
    })
}

pub fn build_script_block(chain: &TestChain, script: &[Step], max_cpu_us: u64) -> Block {
    chain
        .build_block(&[sign_script(chain, script, max_cpu_us)])
        .0
}

pub fn get_band(chain: &TestChain) -> FuelBand {
    FuelBand::new(&chain.head.epoch.parameters)
}

/// Returns the probe's checksum, which equals the value if the script read only one.
pub fn decode_checksum(receipt: &Receipt) -> u64 {
    assert_eq!(receipt.error_code, None);
    decode(&receipt.return_value).unwrap()
}

/// Returns a fork whose producers measure a second per clock read, so every meter is at its ceiling.
pub fn create_slow_producer(chain: &TestChain) -> TestChain {
    let mut fork = chain.clone();
    fork.clocks = create_steady_clocks(u64::MAX, 1_000_000_000);
    fork
}

/// Returns a fixed-seed configuration. `PROPTEST_CASES` raises the number of cases.
pub fn create_proptest_config() -> Config {
    Config {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}

pub fn get_usage(chain: &TestChain, name: &str) -> Usage {
    compute_usage(&chain.get_account(name).window, chain.head.header.slot).unwrap()
}

/// Appends an empty block `slot_count` slots after the head.
pub fn advance_slots(chain: &mut TestChain, slot_count: u64) {
    chain.next_slot = chain.head.header.slot + slot_count;
    chain.append_block(&[]);
}

pub fn create_session_key(key_name: &str, contract: &str, expiry_slot: u64) -> AccountKey {
    let public_key = derive_full_key(key_name).public_key;
    AccountKey::session(public_key, parse_name(contract), expiry_slot)
}

/// Returns a call of a missing contract with `byte_count` bytes of arguments and the highest limit.
pub fn sign_padded_call(chain: &TestChain, byte_count: usize) -> SignedTransaction {
    chain.sign_transaction(Transaction {
        max_cpu_us: chain.head.epoch.parameters.max_transaction_cpu_us,
        ..chain.create_transaction("player0", "missing", "run", vec![0; byte_count])
    })
}

/// Returns the `max_cpu_us` that a client gets from a simulation of `transaction`.
pub fn suggest_limit(chain: &TestChain, transaction: &Transaction) -> u64 {
    let unlimited = Transaction {
        max_cpu_us: 0,
        ..transaction.clone()
    };
    let simulation =
        (chain.chain).simulate(&chain.head, &unlimited, chain.clocks.clone(), Hash::ZERO);
    simulation.unwrap().unwrap().suggested_max_cpu_us
}

/// Returns the verdict on a block that holds all of `transactions`, whatever its limits. None may draw.
pub fn check_forced_block(chain: &TestChain, transactions: &[SignedTransaction]) -> Verdict {
    check_edited(chain, &chain.build_block(&[]).0, |header, entries| {
        let build_alone = |transaction| {
            chain
                .build_block(std::slice::from_ref(transaction))
                .0
                .entries[0]
                .clone()
        };
        entries.extend(transactions.iter().map(build_alone));
        rebuild_block(&chain.head, header, entries);
    })
}

/// Deploys `text` as the contract `name` and waits for its activation.
pub fn deploy_module(chain: &mut TestChain, name: &str, text: &str) {
    let code = wat::parse_str(text).unwrap();
    let receipt = chain.run_system_action(name, &meterchain_types::SystemAction::Deploy { code });
    assert_eq!(receipt.error_code, None);
    chain.next_slot += chain.head.epoch.parameters.deployment_delay_slots;
}

/// Returns a transaction of `player0` that runs each script in its contract, `probe` or `callee`.
pub fn create_calls(chain: &TestChain, calls: &[(&str, &[Step])]) -> Transaction {
    let ((contract, script), leading_calls) = calls.split_last().unwrap();
    let mut transaction =
        chain.create_transaction("player0", contract, "run", encode_script(script));
    transaction.options.incarnation = Some(0);
    transaction.options.leading_calls = (leading_calls.iter())
        .map(|(contract, script)| LeadingCall {
            contract: parse_name(contract),
            action: parse_name("run"),
            args: encode_script(script),
            abi_fingerprint: None,
        })
        .collect();
    transaction
}

/// Returns the message with which a node refuses `transaction`, if it does.
pub fn find_refusal(chain: &TestChain, transaction: &SignedTransaction) -> Option<String> {
    let admission = chain.head.check_admission(transaction).unwrap();
    admission.err().map(|refusal| refusal.to_string())
}

pub fn has_row(chain: &TestChain, contract: &str, key: u8) -> bool {
    let key = state_key::row(&parse_name(contract), &[key]);
    chain.head.state.get(&key).unwrap().is_some()
}

/// Returns the steps that run `steps` in the contract `callee`.
pub fn create_call(steps: &[Step]) -> Vec<Step> {
    [&[Step::CallNested(steps.len() as u8)], steps].concat()
}

/// Returns `row_count` rows, each of which adds a node to the path of the one-byte `key`.
pub fn create_deep_rows(key: u8, row_count: usize) -> Vec<GenesisRow> {
    let keys = (1..=row_count).map(|length| [vec![key; length], vec![u8::MAX]].concat());
    keys.map(|key| GenesisRow {
        key,
        value: vec![0; 100],
    })
    .collect()
}

/// Appends the last block of the present epoch. The next one runs under `rules`.
pub fn switch_rules(chain: &mut TestChain, rules: &Rules) {
    let epoch = chain.head.epoch.clone();
    let action = SystemAction::ScheduleEpoch {
        activation_height: 0,
        protocol_version: rules.version,
        producers: epoch.producers.clone(),
        parameters: epoch.parameters.clone(),
    };
    assert_eq!(
        chain.run_system_action("operator", &action).error_code,
        None
    );
}
