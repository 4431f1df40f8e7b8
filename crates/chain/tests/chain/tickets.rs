//! Deferred draws: commits, seeds, settlements, and changes of the keys.

mod chests;
mod retries;
mod rights;

use std::collections::BTreeSet;
use std::sync::Arc;

use meterchain_chain::{BlockError, ReplayObserver, RunCost};
use meterchain_crypto::{deal_devnet_draw_keys, deal_draw_keys};
use meterchain_metering::derive_draw;
use meterchain_platform::WorkerPool;
use meterchain_state::StateReader;
use meterchain_testkit::{
    LossReaction, TestChain, add_lottery_contract, assert_golden, create_producer,
    create_steady_clocks, parse_name, sign_block, sign_with_quorum,
};
use meterchain_types::{
    Block, BlockEntry, BodyCommitments, DrawTerms, ErrorCode, Hash, Input, Lineage, Producer,
    Receipt, Rules, SignedTransaction, SystemAction, ThresholdSignature, Ticket, Transaction,
    TransactionId, compute_epoch_base, decode, encode, state_key,
};
use parking_lot::Mutex;

fn create_chain() -> TestChain {
    TestChain::with_genesis(|genesis| {
        add_lottery_contract(genesis, "lottery");
        add_lottery_contract(genesis, "other");
    })
}

fn commit_tickets(chain: &mut TestChain, count: usize, reaction: LossReaction) -> Vec<Ticket> {
    let commits = Vec::from_iter(
        (0..count).map(|index| chain.sign_commit(&format!("player{}", index % 8), reaction)),
    );
    let tickets = list_tickets(&chain.append_block(&commits));
    assert_eq!(tickets.len(), count);
    tickets
}

fn list_tickets(block: &Block) -> Vec<Ticket> {
    let events = block.entries.iter().flat_map(|entry| &entry.receipt.events);
    events.filter_map(Ticket::from_event).collect()
}

fn list_settlements(block: &Block) -> Vec<&BlockEntry> {
    Vec::from_iter(block.entries.iter().filter(|entry| {
        entry.transaction.options.draw.is_some() && entry.transaction.action.as_str() == "settle"
    }))
}

/// Returns the random bytes of each settlement.
fn list_draws(block: &Block) -> Vec<Input> {
    let settlements = list_settlements(block);
    Vec::from_iter(
        settlements
            .iter()
            .map(|entry| entry.receipt.inputs[0].clone()),
    )
}

fn is_loss(receipt: &Receipt) -> bool {
    matches!(&receipt.inputs[0], Input::Random(bytes) if bytes[0] >= 128)
}

fn has_ticket_records(chain: &TestChain) -> bool {
    let records = chain.head.state.scan(&[state_key::TICKET_PREFIX], None, 1);
    !records.unwrap().is_empty()
}

/// Returns the rule that `block` breaks once `edit` has changed its entries.
fn find_broken_rule(
    chain: &TestChain,
    block: &Block,
    edit: impl FnOnce(&mut Vec<BlockEntry>),
) -> &'static str {
    let (mut header, mut entries) = (block.header.header().clone(), block.entries.to_vec());
    edit(&mut entries);
    header.commitments = BodyCommitments::of_entries(Rules::LATEST, &entries);
    let block = sign_block(&chain.chain, header, entries, &chain.get_leader_keys());
    match chain.clone().apply_block(&block) {
        Err(BlockError::Invalid(error)) => error.rule(),
        result => panic!("expected an invalid block, got {result:?}"),
    }
}

fn edit_body(entry: &mut BlockEntry, edit: impl FnOnce(&mut Transaction)) {
    let mut body = entry.transaction.body().clone();
    edit(&mut body);
    entry.transaction = SignedTransaction::new(body, Vec::new());
}

fn create_epoch_change(chain: &TestChain, names: &[&str], has_keys: bool) -> SignedTransaction {
    let producers: Vec<Producer> = names.iter().copied().map(create_producer).collect();
    let epoch = &chain.head.epoch;
    let action = SystemAction::ChangeEpoch {
        base: compute_epoch_base(
            epoch.protocol_version,
            &epoch.producers,
            &epoch.parameters,
            None,
        ),
        activation_height: 0,
        protocol_version: Rules::LATEST.version,
        draw_keys: deal_devnet_draw_keys(&producers).filter(|_| has_keys),
        producers,
        parameters: epoch.parameters.clone(),
    };
    chain.sign_transaction(chain.create_system_transaction("operator", &action))
}

#[test]
fn next_block_settles_each_ticket_once_in_commit_order_and_leaves_no_record() {
    let mut chain = create_chain();
    let tickets = commit_tickets(&mut chain, 300, LossReaction::Nothing);
    let (account, seed) = (
        chain.get_account("player0"),
        chain.sign_seed_requests()[0].1,
    );
    let block = chain.append_settling_block(&[]);
    let settlements = list_settlements(&block);
    assert_eq!(settlements.len(), 300);
    for (ticket, entry) in tickets.iter().zip(&settlements) {
        let mut draw = [0; 8];
        derive_draw(&seed.compute_seed(), &ticket.id, 0, &mut draw);
        let BlockEntry {
            transaction,
            receipt,
        } = entry;
        assert_eq!(
            (transaction.id(), transaction.sender),
            (ticket.id, ticket.sender)
        );
        assert_eq!(
            (&receipt.return_value[..], receipt.charged_us()),
            (&draw[..], 0)
        );
    }
    assert_eq!(chain.get_account("player0"), account);
    assert_eq!(decode::<Block>(&encode(&block)).unwrap(), block);
    assert!(!has_ticket_records(&chain));
    assert!(chain.append_settling_block(&[]).entries.is_empty());
}

/// The branches differ in their leaders, slots, clocks, order of entries and number of blocks.
#[test]
fn outcome_depends_only_on_the_ticket_and_its_seed() {
    let mut chain = create_chain();
    commit_tickets(&mut chain, 200, LossReaction::Nothing);
    let mut late_chain = chain.clone();
    let expected = list_draws(&chain.append_settling_block(&[]));
    assert_eq!(BTreeSet::from_iter(expected.iter().map(encode)).len(), 200);

    for _ in 0..5 {
        commit_tickets(&mut late_chain, 1, LossReaction::Nothing);
    }
    late_chain.next_slot += 200_000;
    late_chain.clocks = create_steady_clocks(u64::MAX, 1_000_000);
    late_chain.resume_chain(&Lineage::default(), 1);
    let (height, signature) = late_chain.sign_seed_requests()[0];
    let mut builder = late_chain.start_block();
    assert!(builder.record_seed(height, signature).unwrap());
    let mut count = 0;
    let should_stop = |_| {
        count += 1;
        count == 70
    };
    assert_eq!(
        builder
            .settle_tickets(parse_name("lottery"), |_| true, should_stop)
            .unwrap(),
        70
    );
    let (first_block, _) = builder.seal().unwrap();
    late_chain.apply_block(&first_block).unwrap();
    let mut draws = list_draws(&first_block);
    draws.extend(list_draws(&late_chain.append_settling_block(&[])));
    assert_eq!(draws[..200], expected);
    let transaction = &first_block.entries[1].transaction;
    assert!((0..=600).contains(&(transaction.id().expiry_slot() - first_block.header.slot)));
    assert!(!has_ticket_records(&late_chain));
}

#[test]
fn failed_settlement_blocks_no_later_one_and_only_version_5_loses_its_ticket() {
    use LossReaction::*;
    let cases = [
        (Abort, "aborted"),
        (Overflow, "arithmetic_overflow"),
        (EndlessLoop, "reservation_exceeded"),
        (GetTime, "forbidden_in_settlement"),
        (GetCpu, "forbidden_in_settlement"),
        (GetSlot, "forbidden_in_settlement"),
        (GetHeight, "forbidden_in_settlement"),
        (GetBlockSeed, "forbidden_in_settlement"),
        (ReserveFuel, "forbidden_in_settlement"),
        (DeferDraw, "call_after_draw"),
    ];
    let versions = [Rules::V5, Rules::LATEST].into_iter();
    for (rules, (reaction, expected)) in versions.flat_map(|rules| cases.map(|case| (rules, case)))
    {
        let mut chain = TestChain::with_genesis(|genesis| {
            add_lottery_contract(genesis, "lottery");
            genesis.protocol_version = rules.version;
        });
        commit_tickets(&mut chain, 16, reaction);
        let block = chain.append_settling_block(&[]);
        let settlements = list_settlements(&block);
        assert_eq!(settlements.len(), 16, "{reaction:?}");
        let loss_count = (settlements.iter().filter(|entry| is_loss(&entry.receipt))).count();
        assert!(loss_count > 0);
        for BlockEntry { receipt, .. } in settlements {
            let error_code = receipt.error_code.map(|code| code.as_str());
            assert_eq!(
                error_code,
                is_loss(receipt).then_some(expected),
                "{reaction:?}"
            );
        }
        let kept_count = loss_count * usize::from(rules.has_sponsored_settlements);
        assert_eq!(chain.head.list_failed_tickets().unwrap().len(), kept_count);
        assert_eq!(has_ticket_records(&chain), kept_count > 0, "{reaction:?}");
    }
}

#[test]
fn failed_call_of_a_settlement_stays_owed() {
    let mut chain = create_chain();
    commit_tickets(&mut chain, 16, LossReaction::CallMissingAction);
    let block = chain.append_settling_block(&[]);
    let mut loss_count = 0;
    for BlockEntry { receipt, .. } in list_settlements(&block) {
        assert_eq!(receipt.error_code, None);
        assert_eq!(
            receipt.iter_failed_calls().count(),
            usize::from(is_loss(receipt))
        );
        loss_count += usize::from(is_loss(receipt));
    }
    let owed_calls = chain
        .head
        .state
        .scan(&[state_key::OWED_CALL_PREFIX], None, 100);
    assert!(loss_count > 0);
    assert_eq!(owed_calls.unwrap().len(), loss_count);
}

#[test]
fn no_clock_allowance_ban_or_lowered_limit_stops_a_settlement() {
    check_settlements_under_restrictions(Rules::LATEST, 1 << 30);
}

#[test]
fn under_version_5_no_quota_stops_a_settlement_either() {
    check_settlements_under_restrictions(Rules::V5, 0);
}

fn check_settlements_under_restrictions(rules: &Rules, storage_quota_bytes: u64) {
    let mut chain = TestChain::with_genesis(|genesis| {
        add_lottery_contract(genesis, "lottery");
        genesis.protocol_version = rules.version;
    });
    let args = LossReaction::LongLoop.encode_args(15_000_000);
    let commits =
        Vec::from_iter((0..8).map(|_| {
            chain.sign_transaction(chain.create_commit("player0", "commit", args.clone()))
        }));
    assert_eq!(list_tickets(&chain.append_block(&commits)).len(), 8);
    let (account, contract) = (parse_name("player0"), parse_name("lottery"));
    for action in [
        SystemAction::SetAllowance {
            account,
            allowance_us: 0,
        },
        SystemAction::SetBanned {
            account,
            is_banned: true,
        },
        SystemAction::SetQuota {
            account: contract,
            storage_quota_bytes,
        },
        SystemAction::SetAllowance {
            account: contract,
            allowance_us: 0,
        },
        SystemAction::SetDrawLimit { contract, fuel: 1 },
    ] {
        assert_eq!(
            chain.run_system_action("operator", &action).error_code,
            None
        );
    }
    // Each reading of the CPU clock advances it by a second.
    chain.clocks = create_steady_clocks(0, 1_000_000_000);
    let block = chain.append_settling_block(&[]);
    let settlements = list_settlements(&block);
    assert_eq!(settlements.len(), 8);
    assert!(
        settlements
            .iter()
            .all(|entry| entry.receipt.error_code.is_none())
    );
    assert!(
        settlements
            .iter()
            .any(|entry| entry.receipt.fuel > 5_000_000)
    );
}

#[test]
fn commit_pays_for_the_settlement_and_fails_before_anything_can_stop_that() {
    let mut chain = create_chain();
    let mut run = |action, max_fuel, padding_len| {
        let args = [
            LossReaction::Nothing.encode_args(max_fuel),
            vec![0; padding_len],
        ]
        .concat();
        chain.run_transaction(chain.create_commit("player0", action, args))
    };
    let (small, large) = (run("commit", 0, 0), run("commit", 8_000_000, 0));
    assert_eq!(large.resource_us - small.resource_us, 1_000);
    assert_eq!(large.cpu_us, u64::from(large.resource_us));
    let events = run("commit_twice", 0, 1_015).events;
    let ids = BTreeSet::from_iter(
        events
            .iter()
            .map(|event| Ticket::from_event(event).unwrap().id),
    );
    assert_eq!(ids.len(), 2);
    for (receipt, expected) in [
        (run("commit", 400_000_000, 0), "resources_exceeded"),
        (run("commit", 400_000_001, 0), "draw_limit_exceeded"),
        (run("commit", 0, 1_016), "data_limit_exceeded"),
        (run("commit_and_abort", 0, 0), "aborted"),
        (run("draw_and_commit", 0, 0), "call_after_draw"),
        (run("settle", 0, 0), "aborted"),
    ] {
        assert_eq!(receipt.error_code.map(|code| code.as_str()), Some(expected));
        assert!(receipt.events.is_empty() && receipt.resource_us < 100);
    }
    assert_eq!(list_settlements(&chain.append_settling_block(&[])).len(), 4);

    let contract = parse_name("lottery");
    for (action, expected) in [
        (
            SystemAction::SetQuota {
                account: contract,
                storage_quota_bytes: 0,
            },
            ErrorCode::QuotaExceeded,
        ),
        (
            SystemAction::SetDrawLimit {
                contract,
                fuel: 399_999,
            },
            ErrorCode::DrawLimitExceeded,
        ),
    ] {
        chain.run_system_action("operator", &action);
        let block = chain.append_block(&[chain.sign_commit("player0", LossReaction::Nothing)]);
        assert_eq!(block.entries[0].receipt.error_code, Some(expected));
    }
}

#[test]
fn paused_contract_keeps_its_tickets_and_delays_no_other() {
    let mut chain = create_chain();
    let mut other = chain
        .sign_commit("player1", LossReaction::Nothing)
        .body()
        .clone();
    other.contract = parse_name("other");
    let commit = chain.sign_commit("player0", LossReaction::Nothing);
    chain.append_block(&[commit, chain.sign_transaction(other)]);
    let (unpaused_block, _) = chain.start_settling_block().seal().unwrap();
    let contract = parse_name("lottery");
    chain.run_system_action(
        "operator",
        &SystemAction::SetPaused {
            contract,
            is_paused: true,
        },
    );
    let block = chain.start_settling_block().seal().unwrap().0;
    assert_eq!(list_draws(&block), list_draws(&unpaused_block)[..1]);
    let paused_entry = list_settlements(&unpaused_block)[1].clone();
    assert_eq!(
        find_broken_rule(&chain, &block, |entries| entries.push(paused_entry)),
        "R2"
    );
    chain.apply_block(&block).unwrap();
    chain.run_system_action(
        "operator",
        &SystemAction::SetPaused {
            contract,
            is_paused: false,
        },
    );
    assert_eq!(
        list_draws(&chain.append_settling_block(&[])),
        list_draws(&unpaused_block)[1..]
    );
}

#[test]
fn leader_can_only_omit_seeds_and_settlements() {
    let mut chain = create_chain();
    commit_tickets(&mut chain, 3, LossReaction::Nothing);
    commit_tickets(&mut chain, 1, LossReaction::Nothing);
    let (block, _) = chain.start_settling_block().seal().unwrap();
    let check = |expected, edit: &dyn Fn(&mut Vec<BlockEntry>)| {
        assert_eq!(find_broken_rule(&chain, &block, edit), expected);
    };
    // The entries are two seeds, and then four settlements.
    check("R14", &|entries| drop(entries.remove(0)));
    check("R14", &|entries| drop(entries.remove(2)));
    check("R14", &|entries| entries.swap(2, 3));
    check("R2", &|entries| entries.push(entries[5].clone()));
    let edits: [fn(&mut Transaction); 5] = [
        |body| body.options.draw.as_mut().unwrap().seed = Hash::ZERO,
        |body| body.options.draw.as_mut().unwrap().max_fuel = 1,
        |body| body.sender = parse_name("player7"),
        |body| body.args.push(0),
        |body| body.expiry_slot += 600,
    ];
    for edit in edits {
        check("R14", &|entries| edit_body(&mut entries[0], edit));
        check("R14", &|entries| edit_body(&mut entries[2], edit));
    }
    let [(height, _), (_, other_signature)] = chain.sign_seed_requests()[..] else {
        panic!("expected two requests");
    };
    for signature in [other_signature, ThresholdSignature::ZERO] {
        let record = DrawTerms::create_seed_record(height, signature, block.header.slot);
        check("R14", &|entries| {
            edit_body(&mut entries[0], |body| *body = record.clone())
        });
    }
    let edit_receipt = |expected, edit: &dyn Fn(&mut Receipt)| {
        check(expected, &|entries| {
            let mut receipt: Receipt = entries[2].receipt.clone().into();
            edit(&mut receipt);
            entries[2].receipt = receipt.into();
        })
    };
    edit_receipt("R7", &|receipt| receipt.cpu_us = 1);
    for checkpoint_index in 0..2 {
        let error_code = Some(ErrorCode::CpuExceeded { checkpoint_index });
        edit_receipt("R7", &|receipt| receipt.error_code = error_code);
        let error_code = Some(ErrorCode::TimeExceeded { checkpoint_index });
        edit_receipt("R7", &|receipt| receipt.error_code = error_code);
    }
    edit_receipt("R8", &|receipt| {
        receipt.return_value[7] ^= 1;
        receipt.inputs = vec![Input::Random(receipt.return_value.clone())];
    });
}

#[test]
fn no_account_or_peer_can_send_an_entry_of_a_draw() {
    let mut chain = create_chain();
    commit_tickets(&mut chain, 1, LossReaction::Nothing);
    let (block, _) = chain.start_settling_block().seal().unwrap();
    for entry in block.entries.iter() {
        assert!(
            chain
                .head
                .check_admission(&entry.transaction)
                .unwrap()
                .is_err()
        );
        let signed = chain.sign_with_keys(entry.transaction.body().clone(), &["player0"]);
        assert!(decode::<SignedTransaction>(&encode(&signed)).is_err());
        let (built, _) = chain.build_block(&[entry.transaction.clone(), signed]);
        assert!(built.entries.is_empty());
    }
    let (height, signature) = chain.sign_seed_requests()[0];
    let receipt =
        chain.run_system_action("operator", &SystemAction::RecordSeed { height, signature });
    assert_eq!(receipt.error_code, Some(ErrorCode::Unauthorized));
}

#[test]
fn change_of_producers_waits_for_the_old_seeds_and_holds_new_tickets() {
    let mut chain = create_chain();
    commit_tickets(&mut chain, 1, LossReaction::Nothing);
    let expected = list_draws(&chain.start_settling_block().seal().unwrap().0);
    let change = create_epoch_change(&chain, &["p3", "p4", "p5"], true);
    let commit = chain.sign_commit("player0", LossReaction::Nothing);
    assert_eq!(
        chain.append_block(&[change, commit]).header.next_epoch,
        None
    );
    commit_tickets(&mut chain, 1, LossReaction::Nothing);
    assert_eq!(
        (chain.head.epoch.epoch, chain.sign_seed_requests().len()),
        (0, 1)
    );

    let block = chain.append_settling_block(&[chain.sign_commit("player0", LossReaction::Nothing)]);
    assert_eq!(list_draws(&block), expected);
    assert_eq!(chain.head.epoch.activation_height, block.header.height + 1);
    let stored = meterchain_chain::records::read_epoch(&chain.head.state, 1).unwrap();
    assert_eq!(stored.map(Arc::new), block.header.next_epoch);
    assert!(chain.append_settling_block(&[]).entries.is_empty());
    assert_eq!(list_settlements(&chain.append_settling_block(&[])).len(), 3);
    assert!(!has_ticket_records(&chain));
}

#[test]
fn epoch_with_the_same_producers_keeps_the_keys_and_starts_on_time() {
    let mut chain = create_chain();
    commit_tickets(&mut chain, 1, LossReaction::Nothing);
    let expected = list_draws(&chain.start_settling_block().seal().unwrap().0);
    let names = ["p3", "p2", "p1", "p0"];
    let block = chain.append_block(&[create_epoch_change(&chain, &names, true)]);
    assert_eq!(
        block.entries[0].receipt.error_code,
        Some(ErrorCode::InvalidArguments)
    );
    chain.append_block(&[create_epoch_change(&chain, &names, false)]);
    assert_eq!(chain.head.epoch.epoch, 1);
    assert_eq!(list_draws(&chain.append_settling_block(&[])), expected);
}

#[test]
fn producers_without_keys_take_no_ticket_and_keep_the_held_ones() {
    let mut chain = create_chain();
    let change = create_epoch_change(&chain, &["p0", "p4"], false);
    chain.append_block(&[chain.sign_commit("player0", LossReaction::Nothing), change]);
    for _ in 0..2 {
        let block =
            chain.append_settling_block(&[chain.sign_commit("player0", LossReaction::Nothing)]);
        assert_eq!(
            block.entries[0].receipt.error_code,
            Some(ErrorCode::DrawKeysMissing)
        );
    }
    let producers = chain.head.epoch.producers.clone();
    let mut set_keys = |sender, producers: &[Producer]| {
        let keys = deal_draw_keys(producers, [9; 32]).unwrap();
        (chain.run_system_action(sender, &SystemAction::SetDrawKeys { keys })).error_code
    };
    assert_eq!(
        set_keys("player0", &producers),
        Some(ErrorCode::Unauthorized)
    );
    assert_eq!(
        set_keys("operator", &producers[..1]),
        Some(ErrorCode::InvalidArguments)
    );
    assert_eq!(set_keys("operator", &producers), None);
    assert_eq!(list_settlements(&chain.append_settling_block(&[])).len(), 1);
}

#[test]
fn version_4_refuses_draw_keys() {
    let mut chain = TestChain::with_rules(Rules::V4);
    let block = chain.append_block(&[create_epoch_change(&chain, &["p0", "p4"], true)]);
    assert_eq!(
        block.entries[0].receipt.error_code,
        Some(ErrorCode::InvalidArguments)
    );
    let keys = deal_devnet_draw_keys(&chain.head.epoch.producers).unwrap();
    let receipt = chain.run_system_action("operator", &SystemAction::SetDrawKeys { keys });
    assert_eq!(receipt.error_code, Some(ErrorCode::UnknownAction));
}

#[test]
fn parallel_leader_and_replayer_agree_with_serial_ones() {
    let mut serial = create_chain();
    let mut parallel = serial.clone();
    parallel.chain = meterchain_chain::Chain::new(serial.chain.id(), WorkerPool::new(4).unwrap())
        .with_execution_threads(5)
        .with_scheduling_clock(create_steady_clocks(0, 0).cpu);
    for reaction in [
        LossReaction::CallMissingAction,
        LossReaction::Abort,
        LossReaction::Nothing,
    ] {
        let commits = Vec::from_iter(
            (0..400).map(|index| serial.sign_commit(&format!("player{}", index % 8), reaction)),
        );
        let block = serial.append_settling_block(&commits);
        assert_eq!(parallel.append_settling_block(&commits), block);
    }
}

#[test]
fn formats_of_deferred_draws_are_stable() {
    let mut chain = create_chain();
    let keys = chain
        .head
        .get_draw_keys(&chain.head.epoch)
        .unwrap()
        .unwrap();
    assert_golden("draw_keys", encode(&keys));
    let (height, signature) = (7, sign_with_quorum(keys, &chain.head.epoch, &Hash::ZERO));
    assert_golden(
        "seed_record",
        encode(&DrawTerms::create_seed_record(height, signature, 9)),
    );
    let ticket = Ticket {
        id: Ticket::compute_id(&TransactionId::ZERO, 1, 9),
        ..commit_tickets(&mut chain, 1, LossReaction::Abort).remove(0)
    };
    assert_golden("ticket", ticket.to_event().data);
    let settlement = ticket.create_settlement(Rules::V5, 610, signature.compute_seed(), 0);
    assert_eq!(settlement.compute_id(), Ticket::compute_next_id(ticket.id));
    assert_golden("settlement", encode(&settlement));
    let nested = Ticket {
        caller: Some(parse_name("other")),
        ..ticket
    };
    assert_golden("nested_ticket", nested.to_event().data);
    let retry = nested.create_settlement(Rules::V6, 610, signature.compute_seed(), 3);
    assert_golden("retry", encode(&retry));
    let postponement = DrawTerms::create_postponement(nested.contract, retry.compute_id(), 5, 610);
    assert_golden("ticket_postponement", encode(&postponement));
}

/// Keeps the costs that a builder or a replayer reports.
#[derive(Default)]
struct CostLog(Mutex<Vec<RunCost>>);

impl ReplayObserver for CostLog {
    fn record_runs(&self, _: &[BlockEntry], costs: &[RunCost]) {
        self.0.lock().extend(costs);
    }
}

#[test]
fn leader_and_voters_book_a_whole_settlement_as_the_time_after_a_draw() {
    let (mut chain, log) = (create_chain(), Arc::new(CostLog::default()));
    commit_tickets(&mut chain, 1, LossReaction::Nothing);
    chain.clocks = create_steady_clocks(0, 1_000);
    chain.chain = (chain.chain).with_replay_observer(chain.clocks.cpu.clone(), log.clone());
    chain.append_settling_block(&[]);
    let costs = log.0.lock();
    assert_eq!(costs.len(), 4);
    for cost in [costs[1], costs[3]] {
        assert!(cost.has_drawn && cost.draw_ns > 0, "{cost:?}");
        assert_eq!(cost.draw_fuel, 400_000);
    }
}
