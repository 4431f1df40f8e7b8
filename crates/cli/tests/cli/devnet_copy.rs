//! `devnet up --from-snapshot`.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use meterchain_crypto::{derive_devnet_key, sign_transaction};
use meterchain_storage::snapshot::{SnapshotExport, SnapshotFile};
use meterchain_testkit::{
    LossReaction, SoftwarePasskey, TestChain, TimerCommand, add_lottery_contract,
    add_timer_contract, derive_full_key, parse_name,
};
use meterchain_types::state_key::{CODE_PREFIX, CONTRACT_PREFIX, ROW_PREFIX, STORAGE_USAGE_PREFIX};
use meterchain_types::{AccountKey, Hash, SignedTransaction, Ticket, Transaction};
use serde_json::{Value, json};

use crate::compatibility::extract_archive;
use crate::support::{TestDevnet, Workspace, wait_until};

/// Returns the entries of the snapshot at `path` that belong to contracts.
fn list_contract_entries(workspace: &Workspace, path: &str) -> Vec<Value> {
    let prefixes = [
        CONTRACT_PREFIX,
        CODE_PREFIX,
        ROW_PREFIX,
        STORAGE_USAGE_PREFIX,
    ];
    let mut entries = (workspace.run_command(&format!("state dump --snapshot {path}")))
        .expect_success()
        .parse_json_lines();
    let get_key = |entry: &Value| hex::decode(entry["key"].as_str().unwrap()).unwrap();
    entries.retain(|entry| prefixes.contains(&get_key(entry)[0]));
    entries.sort_by_key(get_key);
    assert!(entries.len() > prefixes.len());
    entries
}

/// Returns the outcome of `transaction` on the copy, or the code with which it is refused.
fn submit_transaction(devnet: &TestDevnet, transaction: &SignedTransaction) -> String {
    let body = json!({ "transactions": [BASE64_STANDARD.encode(transaction.as_bytes())] });
    let response = devnet.post_json("p0", "/v1/transactions?wait=final", &body);
    let result = &response.unwrap()["results"][0];
    let code = result["error"]["code"].as_str();
    (code.or(result["receipt"]["outcome"].as_str()))
        .unwrap_or_else(|| panic!("{result}"))
        .to_owned()
}

/// Returns a chain with a pending ticket and a pending scheduled call, and that ticket. `player0` has
/// keys of each kind, and neither it nor the operator has a devnet key.
fn create_source_chain() -> (TestChain, Ticket) {
    let mut chain = TestChain::with_genesis(|genesis| {
        // Years before any clock that runs this test, so each usage window has decayed.
        genesis.slot = 1_000_000;
        add_lottery_contract(genesis, "lottery");
        add_timer_contract(genesis, "timer");
        genesis.accounts[0].threshold = 2;
        genesis.accounts[0].keys = vec![
            derive_full_key("secret"),
            AccountKey::full(SoftwarePasskey::derive("phone").public_key()),
            AccountKey::session(
                derive_devnet_key("session").public_key(),
                parse_name("arcade"),
                u64::MAX,
            ),
        ];
        genesis.accounts[8].keys = vec![derive_full_key("secret")];
    });
    for _ in 0..20 {
        chain.append_block(&[chain.sign_roll("player2")]);
    }
    let command = TimerCommand::ReadTime.schedule_at(chain.next_slot + 1_000, 7..8);
    let block = chain.append_block(&[
        chain.sign_commit("player1", LossReaction::Nothing),
        chain.sign_timer_command("player1", "timer", &command),
    ]);
    let ticket = Ticket::from_event(&block.entries[0].receipt.events[0]).unwrap();
    (chain, ticket)
}

#[test]
fn copy_continues_the_state_under_devnet_keys_only() {
    let (workspace, (source, ticket)) = (Workspace::new(), create_source_chain());
    let (source_id, head) = (source.chain.id(), &source.head);
    let file = std::fs::File::create(workspace.get_path("source.snapshot")).unwrap();
    SnapshotExport::from_header(source_id, head.header.clone(), head.state.clone())
        .and_then(|export| export.write_file(Arc::new(file)))
        .unwrap();
    let options = "--producers 1 --followers 1 --from-snapshot source.snapshot";
    let devnet = TestDevnet::start_in(workspace, options);
    assert_eq!(
        list_contract_entries(&devnet, "net/start.snapshot"),
        list_contract_entries(&devnet, "source.snapshot")
    );
    let chain = devnet.get_json("p0", "/v1/chain");
    assert_eq!(
        chain["parameters"]["fuel_per_slot"],
        head.epoch.parameters.fuel_per_slot
    );
    assert!(devnet.get_height("p0") > head.header.height);

    let has_receipt = |account: &str, action: &str| {
        let history = devnet.run_json(&format!("account history {account} --devnet net"));
        history.to_string().contains(&format!("\"{action}\""))
    };
    wait_until("the ticket is settled", || {
        has_receipt("player1", ticket.action.as_str())
    });
    wait_until("the scheduled call has run", || {
        has_receipt("timer", "fire")
    });
    let usage = &devnet.run_json("account show player2 --devnet net")["cpu"];
    assert_eq!(usage["used_us"], "0");

    let copy_id: Hash = serde_json::from_value(chain["chain_id"].clone()).unwrap();
    assert_ne!(copy_id, source_id);
    let create_roll = |sender| {
        let status = devnet.get_json("p0", "/v1/status");
        Transaction {
            expiry_slot: status["final_slot"].as_u64().unwrap() + 500,
            ..source.create_transaction(sender, "arcade", "roll", Vec::new())
        }
    };
    let sign_roll = |chain_id, sender, key_name| {
        sign_transaction(
            &chain_id,
            create_roll(sender),
            &[&derive_devnet_key(key_name)],
        )
    };
    for transaction in [
        sign_roll(source_id, "player2", "player2"),
        sign_roll(copy_id, "operator", "secret"),
        sign_roll(copy_id, "player0", "secret"),
        sign_roll(copy_id, "player0", "session"),
        SoftwarePasskey::derive("phone").sign_transaction(&copy_id, create_roll("player0")),
    ] {
        assert_eq!(
            submit_transaction(&devnet, &transaction),
            "invalid_signature"
        );
    }
    let roll = sign_roll(copy_id, "player0", "player0");
    assert_eq!(submit_transaction(&devnet, &roll), "executed");
    assert_eq!(source.chain.verifier().verify(&[&roll]), [false]);
    for (key_name, is_listed) in [("secret", false), ("player0", true)] {
        let path = format!("/v1/keys/{}/accounts", derive_full_key(key_name).public_key);
        let holders = devnet.get_json("p0", &path).to_string();
        assert_eq!(holders.contains("player0"), is_listed, "{holders}");
    }

    devnet.wipe_node("f0");
    devnet.run_verb("start f0");
    devnet.wait_for_height("f0", devnet.get_height("p0"));
    devnet.run_json(&format!("tx replay {} --devnet net", roll.id()));
    devnet.run_json("verify --devnet net --timeout 180");
}

#[test]
fn snapshots_of_the_first_and_the_previous_release_are_copied_and_upgraded() {
    for (format_version, protocol_version) in [(1, 2), (4, 4)] {
        let workspace = extract_archive(format_version);
        let options = "--producers 1 --from-snapshot chain.snapshot";
        (workspace.run_command(&format!("devnet up --dir net {options}")))
            .expect_failure("is not a copy of chain.snapshot");
        std::fs::remove_dir_all(workspace.get_path("net")).unwrap();
        (workspace.run_command(&format!(
            "devnet up --dir net {options} --protocol-version 1"
        )))
        .expect_failure(&format!("expected at least {protocol_version}"));

        let devnet = TestDevnet::start_in(workspace, options);
        assert_eq!(
            list_contract_entries(&devnet, "net/start.snapshot"),
            list_contract_entries(&devnet, "chain.snapshot")
        );
        let [source_seeds, seeds] = ["chain.snapshot", "net/start.snapshot"].map(|name| {
            let snapshot = SnapshotFile::open(&devnet.get_path(name)).unwrap();
            snapshot.read_or_derive_seeds().unwrap()
        });
        assert_eq!(seeds[..seeds.len() - 1], source_seeds);
        let get_version = || devnet.get_json("p0", "/v1/chain")["protocol_version"].take();
        assert_eq!(get_version(), protocol_version);
        devnet.run_json("epoch schedule --protocol-version 5 --devnet net");
        wait_until("the copy is upgraded", || get_version() == 5);
        devnet.run_json("contract call --devnet net --sender player0 arcade roll");
        devnet.run_json("verify --devnet net --timeout 180");
    }
}
