use meterchain_chain::BlockReplayer;
use meterchain_chain::execution::{Environment, execute_transaction};
use meterchain_chain::records::read_sender;
use meterchain_metering::{Replayer, TimeRange};
use meterchain_sdk::testing::{BillItem, BillPart};
use meterchain_testkit::{
    LossReaction, Mix, Step, TestChain, Workload, add_lottery_contract, derive_full_key,
};
use meterchain_types::{Rules, SystemAction, Transaction, encode};

use super::*;

/// Builds a block with `transaction`, traces its replay, and checks that the bill adds up to the receipt.
fn trace_transaction(chain: &TestChain, transaction: Transaction) -> Bill {
    let (block, _) = chain.build_block(&[chain.sign_transaction(transaction)]);
    let (transaction, receipt) = (&block.entries[0].transaction, &block.entries[0].receipt);
    let replayer = BlockReplayer::for_header(&chain.chain, &chain.head, &block.header).unwrap();
    let (state, tracer) = (&replayer.get_state(), Tracer::default());
    let environment = Environment {
        runner: &tracer,
        ..replayer.get_environment()
    };
    let time_range = TimeRange::from_slot(block.header.slot).unwrap();
    let source = Replayer::new(time_range, transaction.max_cpu_us, receipt);
    let sender = read_sender(state, transaction).unwrap().unwrap();
    let output = execute_transaction(&environment, state, transaction, sender, source).unwrap();
    assert!(output.receipt == *receipt);

    let (_, bill) = tracer.finish(&output.receipt);
    let sum_items = |get: fn(&BillItem) -> u64| bill.items.iter().map(get).sum::<u64>();
    assert_eq!(
        [
            sum_items(|item| item.fuel),
            sum_items(BillItem::get_resource_ns).div_ceil(1_000),
            sum_items(|item| item.get_count("cold_keys")),
        ],
        [
            receipt.fuel,
            receipt.resource_us.into(),
            receipt.cold_key_count.into()
        ],
        "{bill}"
    );
    bill
}

fn find_item<'a>(bill: &'a Bill, contract: &str, part: BillPart) -> &'a BillItem {
    (bill.items.iter())
        .find(|item| item.contract.as_str() == contract && item.part == part)
        .unwrap_or_else(|| panic!("no item for {contract} {part}:\n{bill}"))
}

#[test]
fn every_outcome_under_every_protocol_version_adds_up() {
    use Step::*;
    let scripts: [&[Step]; 7] = [
        &[
            ReadTime,
            ReadCpu,
            SetRow(1),
            GetNextKey(0),
            RemoveRow(1),
            EmitEvent,
        ],
        &[SetRow(1), EmitEvent, Abort(3)],
        &[CallNested(2), EmitEvent, Trap],
        &[SetRow(1), Overflow],
        &[Loop(u64::MAX)],
        &[
            Reserve(900_000),
            Draw(8),
            CallNested(2),
            EmitEvent,
            Abort(1),
        ],
        &[
            Reserve(300_000),
            Draw(8),
            CallNested(2),
            Loop(u64::MAX),
            SetRow(1),
        ],
    ];
    for rules in (1..=Rules::LATEST.version).map(|version| Rules::find(version).unwrap()) {
        let chain = TestChain::with_rules(rules);
        for script in scripts {
            trace_transaction(&chain, chain.create_script("player0", script));
        }
        let mut workload = Workload::new(Mix::Arcade, 8, 1);
        for _ in 0..30 {
            trace_transaction(&chain, workload.create_transaction(&chain));
        }
    }
}

#[test]
fn loop_of_a_callee_is_charged_to_its_code_alone() {
    let chain = TestChain::default();
    let [short, long] = [1, 100_001].map(|count| {
        let script = [Step::CallNested(2), Step::Loop(count), Step::EmitEvent];
        trace_transaction(&chain, chain.create_script("player0", &script))
    });
    let get_code_fuel = |bill, contract| find_item(bill, contract, BillPart::Code).fuel;
    assert_eq!(
        get_code_fuel(&short, "probe"),
        get_code_fuel(&long, "probe")
    );
    assert!(get_code_fuel(&long, "callee") > get_code_fuel(&short, "callee") + 100_000);
    let event = find_item(&long, "callee", BillPart::HostFunction("emit_event".into()));
    assert!(event.call_count == 1 && event.get_count("bytes") > 8);
}

#[test]
fn rows_are_charged_to_their_table() {
    let chain = TestChain::default();
    let create_call = |action, args| chain.create_transaction("player0", "arcade", action, args);
    let bill = trace_transaction(&chain, create_call("open_pack", encode(&5_u32)));
    let items = bill.find_table("arcade", "items").unwrap();
    assert_eq!(
        (items.call_count, items.get_count("cold_keys")),
        (5, 1),
        "{bill}"
    );
    assert_eq!(items.get_count("written_bytes"), 20);
}

#[test]
fn ticket_and_system_action_name_their_resources() {
    let chain = TestChain::with_genesis(|genesis| add_lottery_contract(genesis, "lottery"));
    let args = LossReaction::Nothing.encode_args(400_000);
    let bill = trace_transaction(&chain, chain.create_commit("player0", "commit", args));
    let commit = find_item(
        &bill,
        "lottery",
        BillPart::HostFunction("defer_draw".into()),
    );
    assert!((commit.resources.iter()).any(|usage| usage.resource == "prepaid_fuel"));

    let key = derive_full_key("other");
    let transaction = chain.create_system_transaction("player0", &SystemAction::AddKey { key });
    let bill = trace_transaction(&chain, transaction);
    assert!(bill.items.len() == 1 && bill.items[0].get_count("bytes") > 100);
}
