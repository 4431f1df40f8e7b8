//! Arguments that were encoded for one ABI are never read under an incompatible one.

use meterchain_abi::Abi;
use meterchain_chain::{AbandonReason, RunStatus, TrialLimit};
use meterchain_testkit::TestChain;
use meterchain_types::{
    AbiFingerprint, ErrorCode, GenesisContract, Outcome, SystemAction, Transaction,
};
use serde_json::{Value, json};

use crate::support::*;

fn create_module(args: &Value, other_action: &str) -> Vec<u8> {
    let abi = json!({ "version": 1, "actions": [{ "name": "act", "args": args }, { "name": other_action }] });
    let text = format!(
        r#"(module (memory 1) (func (export "act")) (@custom "meterchain.abi" {:?}))"#,
        abi.to_string()
    );
    wat::parse_str(text).unwrap()
}

fn create_move_args(variants: &[&str]) -> Value {
    json!([{ "name": "choice", "type": { "enum": { "name": "Move", "variants": variants } } }])
}

#[test]
fn only_a_compatible_upgrade_accepts_earlier_transactions() {
    let original = create_move_args(&["attack", "heal"]);
    let code = create_module(&original, "first");
    let fingerprint = Abi::from_wasm(&code)
        .unwrap()
        .get_action("act")
        .unwrap()
        .compute_fingerprint();
    let base = TestChain::with_genesis(|genesis| genesis.contracts[1].code = code);
    let mut extended = original.clone();
    extended
        .as_array_mut()
        .unwrap()
        .push(json!({ "name": "count", "type": "u8" }));
    for (code, is_compatible) in [
        (create_module(&original, "second"), true),
        (
            create_module(&create_move_args(&["attack", "heal", "surrender"]), "first"),
            true,
        ),
        (
            create_module(&create_move_args(&["attack", "surrender", "heal"]), "first"),
            false,
        ),
        (create_module(&extended, "first"), false),
        (
            wat::parse_str(r#"(module (memory 1) (func (export "act")))"#).unwrap(),
            false,
        ),
    ] {
        let mut chain = base.clone();
        let create_call = |chain: &TestChain| {
            let mut transaction = chain.create_transaction("player0", "probe", "act", vec![1]);
            transaction.options.abi_fingerprint = Some(AbiFingerprint(fingerprint));
            transaction
        };
        assert_eq!(
            chain
                .run_system_action("probe", &SystemAction::Deploy { code })
                .error_code,
            None
        );
        assert_eq!(chain.run_transaction(create_call(&chain)).error_code, None);

        // It was admitted before the activation, and reaches a block after it.
        let pending = chain.sign_transaction(create_call(&chain));
        advance_slots(&mut chain, 20);
        let admission = chain.head.check_admission(&pending).unwrap();
        assert_eq!(
            admission.err().map(|refusal| refusal.code()),
            (!is_compatible).then_some("abi_mismatch")
        );
        let (block, head) = chain.build_block(&[pending]);
        let receipt = &block.entries[0].receipt;
        assert_eq!(get_verdict(&chain, &block), Ok(()));
        if is_compatible {
            assert_eq!(receipt.error_code, None);
            continue;
        }
        assert_eq!(
            (receipt.error_code, receipt.outcome()),
            (Some(ErrorCode::AbiMismatch), Outcome::Rejected)
        );
        assert_eq!(head.state.root(), chain.head.state.root());
        let verdict = check_edited(&chain, &block, |_, entries| {
            entries[0].receipt.error_code = None
        });
        assert_eq!(verdict, Err("R10"));
        let unchecked = Transaction {
            options: Default::default(),
            ..create_call(&chain)
        };
        assert_eq!(chain.run_transaction(unchecked).error_code, None);
    }
}

/// Runs each of `calls`, a contract's index, an action and a time limit, in one block. Each of five
/// contracts has an ABI whose parsing is estimated at 15 ms.
fn run_on_large_abis(calls: &[(usize, &str, u64)]) -> Vec<RunStatus> {
    let args = json!([{ "name": "items", "type": { "tuple": vec!["u8"; 100_000] } }]);
    let modules = [0, 1, 2, 3, 4].map(|index| create_module(&args, &format!("other{index}")));
    let abi = Abi::from_wasm(&modules[0]).unwrap();
    let fingerprint = abi.get_action("act").unwrap().compute_fingerprint();
    let chain = TestChain::with_genesis(|genesis| {
        for account in &mut genesis.accounts {
            account.storage_quota_bytes = 1 << 30;
        }
        for (index, code) in modules.into_iter().enumerate() {
            genesis.contracts.push(GenesisContract {
                name: format!("player{index}").parse().unwrap(),
                code,
                rows: Vec::new(),
            });
        }
    });
    let mut builder = chain.start_block();
    Vec::from_iter(calls.iter().map(|&(index, action, elapsed_us)| {
        let mut call =
            chain.create_transaction("player0", &format!("player{index}"), action, Vec::new());
        call.options.abi_fingerprint = Some(AbiFingerprint(fingerprint));
        let calls = [chain.sign_transaction(call)];
        // Admission fills this process's caches.
        assert_eq!(
            chain.head.check_admission(&calls[0]).unwrap().is_ok(),
            action == "act"
        );
        let trial = TrialLimit {
            elapsed_us,
            ..TrialLimit::NONE
        };
        let report = builder.execute_batch(&calls, trial, |_| false);
        report.unwrap().runs[0].status
    }))
}

#[test]
fn leader_counts_a_cached_comparison_once_in_each_block() {
    let first_calls = [0, 1, 2, 3].map(|index| (index, "act", u64::MAX));
    let later_calls = [2_000, 2_000, u64::MAX, 2_000].map(|elapsed_us| (4, "act", elapsed_us));
    let statuses = run_on_large_abis(&[first_calls, later_calls].concat());
    let (abandoned, included) = (
        RunStatus::Abandoned(AbandonReason::TrialTime),
        RunStatus::Included,
    );
    assert_eq!(statuses[4..], [abandoned, abandoned, included, included]);
}

#[test]
fn calls_of_many_actions_of_a_large_abi_are_light() {
    let calls = ["act", "a", "b", "c", "d", "e"].map(|action| (0, action, 2_000));
    assert_eq!(run_on_large_abis(&calls), [RunStatus::Included; 6]);
}
