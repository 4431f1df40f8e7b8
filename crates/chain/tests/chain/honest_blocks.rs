//! Whatever its clocks do and whatever is sent, an honest producer builds only valid blocks.

use std::sync::Arc;

use meterchain_chain::{BlockReplayer, Chain};
use meterchain_platform::WorkerPool;
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{TestChain, create_scripted_clocks, derive_full_key, parse_name};
use meterchain_types::{
    Outcome, Parameters, SignedTransaction, SystemAction, Transaction, get_block_time_us,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::TestRunner;

use crate::support::create_proptest_config;

#[derive(Clone, Debug)]
enum Action {
    Script(Vec<Step>),
    System(SystemAction),
    Raw(&'static str, &'static str, Vec<u8>),
}

#[derive(Clone, Debug)]
struct TransactionCase {
    sender: &'static str,
    action: Action,
    max_cpu_us: u64,
    lifetime_slots: i64,
    is_repeated: bool,
}

#[derive(Clone, Debug)]
struct BlockCase {
    missed_slot_count: u64,
    wall_offsets_us: Vec<i64>,
    cpu_times_ns: Vec<u64>,
    transactions: Vec<TransactionCase>,
    /// The chunk length and whether workers are used, for the builder and for the replayer.
    modes: [(usize, bool); 2],
}

fn generate_step() -> impl Strategy<Value = Step> {
    let key = 0..5_u8;
    prop_oneof![
        8 => prop::sample::select(vec![ReadTime, ReadCpu, EmitEvent]),
        4 => (0..70_u64).prop_map(Draw),
        4 => (0..20_000_u64).prop_map(Loop),
        6 => key.clone().prop_map(SetRow),
        6 => key.clone().prop_map(GetRow),
        4 => key.clone().prop_map(RemoveRow),
        2 => key.prop_map(GetNextKey),
        3 => (0..200_u64).prop_map(SkipIfBelow),
        1 => (0..3_u64).prop_map(ReadSeed),
        1 => (0..4_u8).prop_map(CallNested),
        2 => prop::sample::select(vec![Abort(1), Overflow, Trap, Loop(u64::MAX), Reserve(u64::MAX), Draw(257)]),
    ]
}

fn generate_action() -> impl Strategy<Value = Action> {
    let script = (
        prop::option::of((0..100_000_u64).prop_map(Reserve)),
        vec(generate_step(), 0..10),
    )
        .prop_map(|(reservation, steps)| reservation.into_iter().chain(steps).collect());
    let account = parse_name("player1");
    let set_allowance = (0..2_000_u64).prop_map(move |allowance_us| SystemAction::SetAllowance {
        account,
        allowance_us,
    });
    let set_quota = (0..400_u64).prop_map(|storage_quota_bytes| SystemAction::SetQuota {
        account: parse_name("probe"),
        storage_quota_bytes,
    });
    let set_keys = prop::sample::select(vec!["player1", "other"]).prop_map(move |key_name| {
        SystemAction::SetKeys {
            account,
            keys: vec![derive_full_key(key_name)],
            threshold: 1,
        }
    });
    let targets = vec![
        ("arcade", "roll"),
        ("arcade", "raid"),
        ("arcade", "missing"),
        ("missing", "run"),
        ("system", "deploy"),
        ("system", "add_key"),
    ];
    let raw = (prop::sample::select(targets), vec(any::<u8>(), 0..6))
        .prop_map(|((contract, action), args)| Action::Raw(contract, action, args));
    prop_oneof![
        8 => script.prop_map(Action::Script),
        2 => prop_oneof![set_allowance, set_quota, set_keys].prop_map(Action::System),
        1 => raw,
    ]
}

fn generate_transaction() -> impl Strategy<Value = TransactionCase> {
    let sender = prop::sample::select(vec![
        "player0", "player1", "player1", "player2", "operator", "operator", "nobody",
    ]);
    let lifetime_slots = prop::sample::select(vec![-1, 0, 1, 2, 120, 120, 120, 600, 601]);
    (
        sender,
        generate_action(),
        prop_oneof![0..150_u64, 0..1_000_u64],
        lifetime_slots,
        prop::bool::weighted(0.1),
    )
        .prop_map(
            |(sender, action, max_cpu_us, lifetime_slots, is_repeated)| TransactionCase {
                sender,
                action,
                max_cpu_us,
                lifetime_slots,
                is_repeated,
            },
        )
}

fn generate_block() -> impl Strategy<Value = BlockCase> {
    let wall_offsets_us = vec(prop_oneof![-600_000..100_000_i64, any::<i64>()], 1..8);
    let cpu_times_ns = vec(prop_oneof![4 => 0..100_000_u64, 1 => any::<u64>()], 1..8);
    let modes = prop::array::uniform2((1..80_usize, any::<bool>()));
    (
        prop_oneof![4 => 0..2_u64, 1 => 0..200_000_u64],
        wall_offsets_us,
        cpu_times_ns,
        vec(generate_transaction(), 0..80),
        modes,
    )
        .prop_map(
            |(missed_slot_count, wall_offsets_us, cpu_times_ns, transactions, modes)| BlockCase {
                missed_slot_count,
                wall_offsets_us,
                cpu_times_ns,
                transactions,
                modes,
            },
        )
}

fn sign_case(chain: &TestChain, case: &TransactionCase) -> SignedTransaction {
    let transaction = match &case.action {
        Action::Script(script) => chain.create_script(case.sender, script),
        Action::System(action) => chain.create_system_transaction(case.sender, action),
        Action::Raw(contract, action, args) => {
            chain.create_transaction(case.sender, contract, action, args.clone())
        }
    };
    chain.sign_transaction(Transaction {
        max_cpu_us: case.max_cpu_us,
        expiry_slot: chain.next_slot.strict_add_signed(case.lifetime_slots),
        ..transaction
    })
}

/// Builds and replays `cases`, and returns the error code of each receipt.
fn run_blocks(
    mut chain: TestChain,
    workers: &WorkerPool,
    cases: Vec<BlockCase>,
) -> Vec<&'static str> {
    let serial = chain.chain.clone();
    let select_chain = |has_workers| {
        if has_workers {
            Chain::new(serial.id(), workers.clone())
        } else {
            serial.clone()
        }
    };
    let (mut repeated, mut codes) = (Vec::new(), Vec::new());
    for case in cases {
        chain.next_slot += case.missed_slot_count;
        let block_time_us = get_block_time_us(chain.next_slot).unwrap();
        let mut transactions: Vec<_> = case
            .transactions
            .iter()
            .map(|case| sign_case(&chain, case))
            .collect();
        repeated.extend(
            transactions
                .iter()
                .zip(&case.transactions)
                .filter(|(_, case)| case.is_repeated)
                .map(|(transaction, _)| transaction.clone()),
        );
        transactions.extend(repeated.iter().cloned());

        let [
            (build_length, builder_has_workers),
            (replay_length, replayer_has_workers),
        ] = case.modes;
        let mut producer = chain.clone();
        producer.chain = select_chain(builder_has_workers);
        producer.clocks = create_scripted_clocks(
            case.wall_offsets_us
                .iter()
                .map(|offset| block_time_us.wrapping_add_signed(*offset))
                .collect(),
            case.cpu_times_ns,
        );
        let mut builder = producer.start_block();
        let streamed: Vec<_> = transactions
            .chunks(build_length)
            .flat_map(|chunk| {
                builder.start_root().unwrap();
                builder.execute(chunk).unwrap().to_vec()
            })
            .collect();
        let (block, built) = builder.seal().unwrap();

        let mut replayer = BlockReplayer::new(
            &select_chain(replayer_has_workers),
            &chain.head,
            block.header.context(),
        )
        .unwrap();
        for chunk in streamed.chunks(replay_length) {
            replayer.start_root().unwrap();
            replayer
                .replay(
                    &serial
                        .verify_signatures(Arc::new(chunk.to_vec()), |_| true)
                        .unwrap(),
                )
                .unwrap();
        }
        assert_eq!(
            replayer.finish(&block.header).unwrap().state.root(),
            built.state.root()
        );
        if block
            .entries
            .iter()
            .all(|entry| entry.receipt.outcome() == Outcome::Rejected)
        {
            assert_eq!(built.state.root(), chain.head.state.root());
        }
        chain.apply_block(&block).unwrap();
        codes.extend(block.entries.iter().map(|entry| {
            entry
                .receipt
                .error_code
                .map_or("none", |code| code.as_str())
        }));
    }
    codes
}

#[test]
fn honest_blocks_replay_to_the_same_root() {
    let chain = TestChain::with_genesis(|genesis| {
        genesis.parameters = Parameters::for_capacity(200);
        genesis.accounts[2].allowance_us = 700;
    });
    let workers = WorkerPool::new(4).unwrap();
    let codes = std::cell::RefCell::new(std::collections::BTreeSet::new());
    let result =
        TestRunner::new(create_proptest_config()).run(&vec(generate_block(), 1..4), |cases| {
            let new_codes = run_blocks(chain.clone(), &workers, cases);
            codes.borrow_mut().extend(new_codes);
            Ok(())
        });
    result.unwrap();
    for code in [
        "none",
        "allowance_exceeded",
        "arithmetic_overflow",
        "cpu_exceeded",
        "reservation_exceeded",
        "aborted",
        "quota_exceeded",
        "nested_draw",
        "seed_unavailable",
        "unauthorized",
    ] {
        assert!(
            codes.borrow().contains(code),
            "no generated case reached {code}"
        );
    }
}
