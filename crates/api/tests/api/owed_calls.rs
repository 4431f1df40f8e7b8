//! Owed calls that the state holds only as a digest.

use std::sync::Arc;

use meterchain_archive::Archive;
use meterchain_storage::{FileSystem, HistoryConfig, HistoryStore};
use meterchain_testkit::{TestChain, derive_full_key, parse_name};
use meterchain_types::{
    CallId, ErrorCode, GenesisAccount, GenesisContract, SystemAction, Transaction,
};

use crate::faulty_disk::FaultyDisk;
use crate::server::{create_config, run_with_history};

/// After a draw, `play` makes 128 calls of `token.pay` with 512 bytes each.
const GAME: &str = r#"(module
    (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
    (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
    (import "meterchain" "call_contract" (func $call (param i32 i32 i32 i32 i32 i32) (result i32)))
    (memory 1)
    (data (i32.const 600) "tokenpay")
    (func (export "play") (local $count i32)
        (call $reserve_fuel (i64.const 10000000))
        (call $draw_random (i32.const 0) (i32.const 8))
        (loop
            (drop (call $call (i32.const 600) (i32.const 5) (i32.const 605) (i32.const 3) (i32.const 0) (i32.const 512)))
            (br_if 0 (i32.lt_u (local.tee $count (i32.add (local.get $count) (i32.const 1))) (i32.const 128))))))"#;
const GUEST_COUNT: usize = 14;

/// Returns a chain with enough guests to pass the limit of the game's owed calls.
fn create_chain() -> TestChain {
    TestChain::with_genesis(|genesis| {
        let template = genesis.accounts[1].clone();
        let guests = (0..GUEST_COUNT).map(|index| format!("guest{index}"));
        for name in guests.chain(["game".into(), "token".into()]) {
            genesis.accounts.push(GenesisAccount {
                name: parse_name(&name),
                keys: vec![derive_full_key(&name)],
                storage_quota_bytes: 100_000,
                ..template.clone()
            });
        }
        for (name, source) in [
            ("game", GAME),
            ("token", r#"(module (memory 1) (func (export "pay")))"#),
        ] {
            genesis.contracts.push(GenesisContract {
                name: parse_name(name),
                code: wat::parse_str(source).unwrap(),
                rows: Vec::new(),
            });
        }
    })
}

#[test]
fn call_of_a_digest_stays_payable_after_its_block_is_pruned() {
    pay_digest_without_its_block(false);
}

#[test]
fn call_of_a_digest_stays_payable_after_the_archive_has_lost_its_block() {
    pay_digest_without_its_block(true);
}

fn pay_digest_without_its_block(has_archive: bool) {
    let config = HistoryConfig {
        segment_bytes: 1_000,
        pack_block_count: if has_archive { 4 } else { 128 },
        retention_bytes: Some(0),
        ..HistoryConfig::default()
    };
    let (objects, chain) = (Arc::new(FaultyDisk::default()), create_chain());
    let archive = has_archive.then(|| Archive::new(objects.clone(), chain.chain.id(), true));
    let open_history = |disk: Arc<FaultyDisk>| {
        HistoryStore::open_with_archive(disk, config, archive)
            .unwrap()
            .with_archive()
    };
    run_with_history(
        create_config(),
        Default::default(),
        chain,
        open_history,
        async |mut server| {
            let sign_action = |chain: &TestChain, action| {
                chain.sign_transaction(Transaction {
                    max_cpu_us: 50_000,
                    ..chain.create_system_transaction("operator", &action)
                })
            };
            let sign_pause = |chain: &TestChain, is_paused| {
                let contract = parse_name("token");
                sign_action(
                    chain,
                    SystemAction::SetPaused {
                        contract,
                        is_paused,
                    },
                )
            };
            server.finalize_block(&[sign_pause(&server.chain, true)]);
            let plays = Vec::from_iter((0..GUEST_COUNT).map(|index| {
                server.chain.sign_transaction(Transaction {
                    max_cpu_us: 100_000,
                    ..(server.chain).create_transaction(
                        &format!("guest{index}"),
                        "game",
                        "play",
                        Vec::new(),
                    )
                })
            }));
            server.finalize_block(&plays);
            let play_id = plays[GUEST_COUNT - 1].id();
            for _ in 0..4 {
                server.finalize_empty_blocks(3);
                server.chain.next_slot += 1_000;
                let head = &server.chain.head;
                server.history.keep_owed_calls(&head.state).unwrap();
                let history = server.history.without_archive();
                while history.pack_blocks().unwrap() {}
                history.maintain(head.header.height).unwrap();
                while history.archive_pack().unwrap() {}
            }
            for key in objects.list_files().unwrap() {
                objects.remove_file(&key).unwrap();
            }
            let lookup = server.history.find_transaction(&play_id);
            assert_eq!(lookup.ok(), (!has_archive).then_some(None));

            let cursor = CallId::new(play_id, 0);
            let page = server
                .get_json(&format!("/v1/owed-calls?cursor={cursor}&limit=1"))
                .await;
            assert_eq!(page["calls"][0]["sender"], "guest13", "{page}");
            let mut transactions = vec![sign_pause(&server.chain, false)];
            for id in (0..128).map(|index| CallId::new(play_id, index)) {
                let call = server.get_json(&format!("/v1/calls/{id}")).await;
                let proof = hex::decode(call["proof"].as_str().unwrap()).unwrap();
                transactions.push(sign_action(
                    &server.chain,
                    SystemAction::RetryCall { id, proof },
                ));
            }
            let block = server.finalize_block(&transactions).block;
            let error_codes =
                Vec::from_iter(block.entries.iter().map(|entry| entry.receipt.error_code));
            assert_eq!(error_codes, [None::<ErrorCode>; 129]);
            server
                .history
                .keep_owed_calls(&server.chain.head.state)
                .unwrap();
            assert_eq!(server.history.find_kept_calls(&play_id).unwrap(), None);
        },
    );
}
