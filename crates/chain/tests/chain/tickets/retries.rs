//! A ticket stays pending until an attempt executes, and no upgrade loses it.

use std::collections::BTreeMap;

use meterchain_chain::execution::{Environment, execute_transaction};
use meterchain_chain::records::read_storage_usage;
use meterchain_chain::{AbandonReason, Chain, RunStatus, TrialLimit};
use meterchain_metering::{Replayer, TimeRange};
use meterchain_types::{Outcome, Parameters};
use meterchain_vm::Engine;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::chests::*;
use super::*;

fn iter_attempts(block: &Block) -> impl Iterator<Item = (&DrawTerms, &BlockEntry)> {
    (block.entries.iter())
        .filter(|entry| entry.transaction.is_settlement())
        .map(|entry| (entry.transaction.options.draw.as_deref().unwrap(), entry))
}

/// Deploys `version` and appends blocks until it is active.
fn upgrade_contract(chain: &mut TestChain, version: Chests) {
    let block = chain.append_block(&[version.sign_deployment(chain)]);
    assert_eq!(block.entries.last().unwrap().receipt.error_code, None);
    chain.next_slot += chain.head.epoch.parameters.deployment_delay_slots;
}

#[test]
fn failed_settlement_is_retried_with_the_same_draw_until_an_upgrade_repairs_it() {
    for failure in [ABORT, OVERFLOW, ENDLESS_LOOP] {
        let mut chain = Chests::from_action(failure).create_chain(Rules::LATEST);
        let commit_slot = chain.append_block(&sign_purchases(&chain, 1)).header.slot;
        let read_usage = |chain: &TestChain| {
            read_storage_usage(&chain.head.state, &parse_name("chests")).unwrap()
        };
        let (initial_bytes, mut slots, mut draws) = (read_usage(&chain), vec![], BTreeSet::new());
        for _ in 0..15 {
            let block = chain.append_settling_block(&[]);
            for (_, entry) in iter_attempts(&block) {
                slots.push(block.header.slot - commit_slot);
                draws.insert(encode(&entry.receipt.inputs));
            }
        }
        assert_eq!((slots, count_stakes(&chain)), (vec![1, 2, 6, 14], [1, 0]));
        assert_eq!(read_usage(&chain), initial_bytes);
        assert!(crate::support::get_usage(&chain, "chests").used_us > 0);

        upgrade_contract(&mut chain, Chests::default());
        let upgraded_bytes = read_usage(&chain);
        chain.next_slot += 1_000;
        let block = chain.append_settling_block(&[]);
        draws.extend(iter_attempts(&block).map(|(_, entry)| encode(&entry.receipt.inputs)));
        assert_eq!((draws.len(), count_stakes(&chain)), (1, [1, 1]));
        // The new row has 64 + 1 + 8 bytes.
        assert_eq!(read_usage(&chain), upgraded_bytes + 73);
        assert!(!has_ticket_records(&chain));
    }
}

#[test]
fn overflowing_settlement_writes_nothing_and_its_postponement_follows_it() {
    let mut chain = Chests::from_action(OVERFLOW).create_chain(Rules::LATEST);
    chain.append_block(&sign_purchases(&chain, 2));
    let (block, _) = chain.start_settling_block().seal().unwrap();
    let attempt = &block.entries[1];
    let environment = Environment {
        runner: &Engine::shared(),
        rules: Rules::LATEST,
        epoch: &chain.head.epoch,
        history: &chain.head.history,
        height: block.header.height,
        slot: block.header.slot,
    };
    let source = Replayer::new(
        TimeRange::from_slot(block.header.slot).unwrap(),
        0,
        &attempt.receipt,
    );
    let (state, sender) = (&chain.head.state, chain.get_account("player0"));
    let output = execute_transaction(&environment, state, &attempt.transaction, sender, source);
    let output = output.unwrap();
    assert_eq!(
        (output.receipt.outcome(), output.writes.len()),
        (Outcome::Rejected, 0)
    );

    // The entries are the seed, and two attempts with their postponements.
    let edits: [fn(&mut Vec<BlockEntry>); 5] = [
        |entries| drop(entries.pop()),
        |entries| drop(entries.remove(1)),
        |entries| drop(entries.remove(2)),
        |entries| entries.swap(2, 3),
        |entries| edit_body(&mut entries[2], |body| body.args[32] ^= 1),
    ];
    for edit in edits {
        assert_eq!(find_broken_rule(&chain, &block, edit), "R14");
    }
    let postponement = &block.entries[2].transaction;
    let action = SystemAction::decode(&postponement.action, &postponement.args).unwrap();
    let receipt = chain.run_system_action("operator", &action);
    assert_eq!(receipt.error_code, Some(ErrorCode::Unauthorized));
}

#[test]
fn rejected_settlements_and_their_postponements_fit_the_smallest_blocks() {
    let version = Chests::from_action(
        "(loop (call $increment (i32.const 0)) (call $set_row (i32.const 40) (i32.const 8) (i32.const 0) (i32.const 1))
           (i32.store8 (i32.const 40) (i32.add (i32.load8_u (i32.const 40)) (i32.const 1)))
           (br_if 0 (i32.lt_u (i32.wrap_i64 (i64.load (i32.const 32))) (i32.const 260))))
         (call $abort_overflow)",
    );
    let mut chain =
        version.create_chain_with(|genesis| genesis.parameters = Parameters::for_capacity(1));
    chain.append_block(&sign_purchases(&chain, 3));
    let mut first_attempt_count = 0;
    for _ in 0..12 {
        for (terms, entry) in iter_attempts(&chain.append_settling_block(&[])) {
            assert_eq!(
                entry.receipt.error_code,
                Some(ErrorCode::ArithmeticOverflow)
            );
            assert!(entry.receipt.cold_key_count > 250);
            first_attempt_count += usize::from(terms.attempt_index == 0);
        }
    }
    assert_eq!(first_attempt_count, 3);
}

/// One branch settles at once, and the other omits every settlement for 40 blocks.
#[test]
fn delay_by_leaders_changes_neither_the_order_nor_the_draws_of_attempts() {
    let version = Chests {
        on_win: ABORT,
        ..Chests::default()
    };
    let mut chain = version.create_chain(Rules::LATEST);
    let purchases = sign_purchases(&chain, 30);
    let mut orders = [Vec::new(), Vec::new()];
    for (order, delay_count) in orders.iter_mut().zip([0, 40]) {
        let mut branch = chain.clone();
        for index in 0..=40 {
            let purchases = purchases.chunks(3).nth(index).unwrap_or_default();
            let block = match index < delay_count {
                true => branch.append_block(purchases),
                false => branch.append_settling_block(purchases),
            };
            order.extend(
                iter_attempts(&block)
                    .map(|(_, entry)| (entry.transaction.id(), entry.receipt.inputs.clone())),
            );
        }
    }
    assert!(orders[0].len() > 60);
    assert_eq!(orders[0], orders[1]);

    chain.append_block(&purchases);
    chain.append_settling_block(&sign_purchases(&chain, 0));
    chain.append_block(&sign_purchases(&chain, 1));
    let (block, _) = chain.start_settling_block().seal().unwrap();
    // The seed and the retries precede the new ticket.
    let skip_retries = |entries: &mut Vec<BlockEntry>| drop(entries.drain(1..entries.len() - 1));
    assert_eq!(find_broken_rule(&chain, &block, skip_retries), "R14");
}

#[test]
fn leader_holds_commits_until_an_upgrade_is_active() {
    for rules in [Rules::V5, Rules::LATEST] {
        let mut chain = Chests::default().create_chain(rules);
        let version = Chests {
            argument_bytes: 1,
            ..Chests::default()
        };
        let [early, held] = sign_purchases(&chain, 2).try_into().unwrap();
        chain.append_block(&[early, version.sign_deployment(&chain)]);
        let (mut builder, calls) = (chain.start_block(), [held]);
        let report = builder
            .execute_batch(&calls, TrialLimit::NONE, |_| false)
            .unwrap();
        assert_eq!(
            report.runs[0].status,
            RunStatus::Abandoned(AbandonReason::Upgrade)
        );
        for _ in 0..12 {
            chain.append_settling_block(&[calls[0].clone(), sign_purchases(&chain, 1).remove(0)]);
        }
        chain.append_settling_block(&[]);
        assert_eq!(count_stakes(&chain), [5, 5], "version {}", rules.version);
    }
}

#[test]
fn settlements_wait_in_their_order_while_an_index_is_incomplete() {
    for rules in [Rules::V5, Rules::LATEST] {
        let mut chain = Chests::from_action(INDEX_INCOMPLETE).create_chain(rules);
        let tickets = list_tickets(&chain.append_block(&sign_purchases(&chain, 3)));
        for _ in 0..3 {
            assert_eq!(iter_attempts(&chain.append_settling_block(&[])).count(), 0);
        }
        upgrade_contract(&mut chain, Chests::default());
        let block = chain.append_settling_block(&[]);
        let ids = iter_attempts(&block).map(|(_, entry)| entry.transaction.id());
        assert!(ids.eq(tickets.iter().map(|ticket| ticket.id)));
        assert_eq!(count_stakes(&chain), [3, 3]);
    }
}

#[test]
#[should_panic(expected = "unpaid stakes")]
fn known_issue_failed_settlement_of_version_5_is_paid_after_a_repair() {
    let mut chain = Chests::from_action(ABORT).create_chain(Rules::V5);
    chain.append_block(&sign_purchases(&chain, 1));
    chain.append_settling_block(&[]);
    upgrade_contract(&mut chain, Chests::default());
    chain.next_slot += 100;
    chain.append_settling_block(&[]);
    assert_eq!(count_stakes(&chain), [1, 1], "unpaid stakes");
}

#[test]
fn ticket_of_version_5_is_kept_after_the_upgrade_to_version_6() {
    let mut chain = Chests::from_action(OVERFLOW).create_chain(Rules::V5);
    let epoch = &chain.head.epoch;
    let action = SystemAction::ScheduleEpoch {
        activation_height: 0,
        protocol_version: Rules::V6.version,
        producers: epoch.producers.clone(),
        parameters: epoch.parameters.clone(),
    };
    let change = chain.sign_transaction(chain.create_system_transaction("operator", &action));
    chain.append_block(&[sign_purchases(&chain, 1).remove(0), change]);
    chain.append_settling_block(&[]);
    assert_eq!(chain.head.list_failed_tickets().unwrap().len(), 1);
}

#[test]
fn failed_tickets_stop_commits_at_their_limit_but_not_their_own_retries() {
    let version = Chests {
        argument_bytes: 1_000,
        ..Chests::from_action(ABORT)
    };
    let mut chain = version.create_chain(Rules::LATEST);
    let account = parse_name("chests");
    let storage_quota_bytes = read_storage_usage(&chain.head.state, &account).unwrap() + 10_000;
    chain.run_system_action(
        "operator",
        &SystemAction::SetQuota {
            account,
            storage_quota_bytes,
        },
    );
    chain.append_block(&sign_purchases(&chain, 10));
    chain.append_settling_block(&[]);
    let block = chain.append_block(&sign_purchases(&chain, 1));
    assert_eq!(
        block.entries[0].receipt.error_code,
        Some(ErrorCode::QuotaExceeded)
    );
    upgrade_contract(&mut chain, Chests::default());
    chain.append_settling_block(&[]);
    assert_eq!(count_stakes(&chain), [10, 10]);
    assert!(!has_ticket_records(&chain));
}

#[test]
fn retries_leave_the_allowance_for_a_repair() {
    check_reserve_for_repair(ENDLESS_LOOP, 2);
}

#[test]
fn first_attempts_leave_the_allowance_for_a_repair() {
    check_reserve_for_repair(ENDLESS_LOOP, 20);
}

#[test]
fn resources_of_failed_attempts_leave_the_allowance_for_a_repair() {
    check_reserve_for_repair(READS_AND_ABORT, 100);
}

fn check_reserve_for_repair(failure: &'static str, ticket_count: usize) {
    let mut chain = Chests::from_action(failure).create_chain(Rules::LATEST);
    let (account, allowance_us) = (parse_name("chests"), 20_000);
    chain.run_system_action(
        "operator",
        &SystemAction::SetAllowance {
            account,
            allowance_us,
        },
    );
    chain.append_block(&sign_purchases(&chain, ticket_count));
    for _ in 0..5 {
        chain.next_slot += 100;
        chain.append_settling_block(&[]);
    }
    // The last attempt can pass the reserve by its own 2 ms.
    let available_us = crate::support::get_usage(&chain, "chests").available_us;
    assert!((7_900..=10_100).contains(&available_us), "{available_us}");
}

#[test]
fn settlements_that_fill_a_block_leave_every_other_one_to_transactions() {
    let mut chain = Chests::from_action(ENDLESS_LOOP)
        .create_chain_with(|genesis| genesis.parameters = Parameters::for_capacity(1));
    chain.append_block(&sign_purchases(&chain, 20));
    let counts = [(); 8].map(|()| {
        let block = chain.append_settling_block(&[chain.sign_roll("player0")]);
        let signed = block
            .entries
            .iter()
            .filter(|entry| !entry.transaction.is_unsigned());
        (iter_attempts(&block).count(), signed.count())
    });
    assert!(
        counts.iter().filter(|(attempts, _)| *attempts > 0).count() >= 4,
        "{counts:?}"
    );
    assert!(
        counts.iter().filter(|(_, signed)| *signed > 0).count() >= 4,
        "{counts:?}"
    );
}

/// Returns a random change of the contract's code, pause, allowance or quota.
fn sign_disturbance(chain: &TestChain, rng: &mut ChaCha8Rng) -> SignedTransaction {
    let account = parse_name("chests");
    let action = match rng.random_range(0..5) {
        0 => SystemAction::SetPaused {
            contract: account,
            is_paused: rng.random_bool(0.3),
        },
        1 => SystemAction::SetAllowance {
            account,
            allowance_us: *[0, 1 << 30, 1 << 30].choose(rng).unwrap(),
        },
        2 => SystemAction::SetQuota {
            account,
            storage_quota_bytes: *[0, 1 << 30, 1 << 30].choose(rng).unwrap(),
        },
        _ => {
            let actions = [
                "",
                ABORT,
                OVERFLOW,
                INDEX_INCOMPLETE,
                LONG_LOOP,
                LARGE_EVENT,
                LARGE_ROW,
            ];
            let version = Chests {
                on_win: actions.choose(rng).unwrap(),
                argument_bytes: rng.random_range(0..3),
                ..Chests::default()
            };
            return version.sign_deployment(chain);
        }
    };
    chain.sign_transaction(chain.create_system_transaction("operator", &action))
}

#[test]
fn every_stake_is_paid_once_through_upgrades_pauses_and_shortages() {
    let mut error_codes = BTreeSet::new();
    for seed in 0..8 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut chain = Chests::default().create_chain(Rules::LATEST);
        let mut voter = chain.clone();
        voter.chain = Chain::new(chain.chain.id(), WorkerPool::new(3).unwrap())
            .with_scheduling_clock(create_steady_clocks(0, 0).cpu);
        let mut blocks = Vec::new();
        for key in 0..100_u64 {
            let mut transactions = sign_purchases(&chain, rng.random_range(0..6));
            let args = encode(&(key, chain.next_slot + rng.random_range(0..20)));
            let schedule = chain.create_transaction("player0", "chests", "schedule", args);
            transactions.push(chain.sign_transaction(schedule));
            if rng.random_bool(0.2) {
                let index = rng.random_range(0..transactions.len());
                transactions.insert(index, sign_disturbance(&chain, &mut rng));
            }
            chain.next_slot += *[0, 0, 0, 1, 15].choose(&mut rng).unwrap();
            blocks.push(match rng.random_bool(0.7) {
                true => chain.append_settling_block(&transactions),
                false => chain.append_block(&transactions),
            });
        }
        let (account, limit) = (parse_name("chests"), 1 << 30);
        let repairs = [
            SystemAction::SetAllowance {
                account,
                allowance_us: limit,
            },
            SystemAction::SetQuota {
                account,
                storage_quota_bytes: limit,
            },
            SystemAction::SetPaused {
                contract: account,
                is_paused: false,
            },
        ]
        .map(|action| chain.sign_transaction(chain.create_system_transaction("operator", &action)));
        blocks.push(chain.append_block(&repairs));
        blocks.push(chain.append_block(&[Chests::default().sign_deployment(&chain)]));
        for _ in 0..12 {
            chain.next_slot += 7_200;
            blocks.push(chain.append_settling_block(&[]));
        }

        let (mut draws, mut paid_ids) = (BTreeMap::new(), BTreeSet::new());
        for block in &blocks {
            voter.apply_block(block).unwrap();
            error_codes.extend(block.entries.iter().filter_map(|entry| {
                let code = entry
                    .receipt
                    .error_code
                    .filter(|_| entry.transaction.is_unsigned());
                Some(code?.as_str())
            }));
            for (terms, BlockEntry { receipt, .. }) in iter_attempts(block) {
                assert!(!paid_ids.contains(&terms.ticket_id), "seed {seed}");
                paid_ids.extend(receipt.error_code.is_none().then_some(terms.ticket_id));
                if let Some(draw) = receipt.inputs.first() {
                    assert_eq!(*draws.entry(terms.ticket_id).or_insert(draw), draw);
                }
            }
        }
        let ticket_count = blocks.iter().flat_map(list_tickets).count();
        assert!(ticket_count > 20, "seed {seed} has {ticket_count} tickets");
        assert_eq!(
            count_stakes(&chain),
            [ticket_count as u64; 2],
            "seed {seed}"
        );
        assert!(!has_ticket_records(&chain), "seed {seed}");
    }
    for code in [
        "aborted",
        "arithmetic_overflow",
        "quota_exceeded",
        "upgrade_pending",
    ] {
        assert!(
            error_codes.contains(code),
            "{code} is not in {error_codes:?}"
        );
    }
}
