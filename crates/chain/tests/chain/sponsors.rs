//! A sponsor pays for its players, within its own window and one for each player.

use meterchain_chain::Chain;
use meterchain_chain::records::read_sponsored_unpaid_us;
use meterchain_platform::WorkerPool;
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{TestChain, derive_full_key, parse_name};
use meterchain_types::{
    ErrorCode, Refusal, Rules, SignedTransaction, Sponsorship, SystemAction, Transaction,
};

use crate::support::*;

/// Returns a chain whose players have no allowance, and on which `callee` pays for calls of `probe`.
fn create_sponsored_chain(sponsor_allowance_us: u64, player_allowance_us: u64) -> TestChain {
    let mut chain = TestChain::with_genesis(|genesis| {
        genesis.accounts[..8]
            .iter_mut()
            .for_each(|player| player.allowance_us = 0);
    });
    set_sponsorship(&mut chain, Some(player_allowance_us));
    let allowance = SystemAction::SetAllowance {
        account: parse_name("callee"),
        allowance_us: get_usage(&chain, "callee").used_us + sponsor_allowance_us,
    };
    chain.run_system_action("operator", &allowance);
    chain
}

fn set_sponsorship(chain: &mut TestChain, player_allowance_us: Option<u64>) {
    let sponsorship = player_allowance_us.map(|player_allowance_us| Sponsorship {
        calls: parse_name("probe").into(),
        player_allowance_us,
    });
    let transaction = Transaction {
        max_cpu_us: 100,
        ..chain.create_system_transaction("callee", &SystemAction::SetSponsorship { sponsorship })
    };
    assert_eq!(chain.run_transaction(transaction).error_code, None);
}

fn add_sponsor(mut transaction: Transaction, max_cpu_us: u64) -> Transaction {
    (transaction.options.sponsor, transaction.max_cpu_us) =
        (Some(parse_name("callee")), max_cpu_us);
    transaction
}

fn sign_sponsored(
    chain: &TestChain,
    sender: &str,
    script: &[Step],
    max_cpu_us: u64,
) -> SignedTransaction {
    chain.sign_transaction(add_sponsor(chain.create_script(sender, script), max_cpu_us))
}

fn get_player_available_us(chain: &TestChain, player: &str) -> u64 {
    (chain.head)
        .get_sponsored_available_us(&parse_name("callee"), &parse_name(player))
        .unwrap()
}

#[test]
fn sponsor_is_charged_once_and_the_player_is_not() {
    let mut chain = create_sponsored_chain(100_000, 1_000);
    let (player, available_us) = (
        chain.get_account("player0"),
        get_usage(&chain, "callee").available_us,
    );
    let transactions = [&[SetRow(1)], &[Abort(1)], &[Overflow]]
        .map(|script| sign_sponsored(&chain, "player0", script, 500));
    assert_eq!(
        chain.head.check_admission(&transactions[0]),
        Ok(Ok(available_us))
    );
    let block = chain.append_block(&[transactions.clone(), transactions.clone()].concat());
    assert!(chain.append_block(&transactions).entries.is_empty());
    let receipts = Vec::from_iter(block.entries.iter().map(|entry| &entry.receipt));
    let charged_us: u64 = receipts.iter().map(|receipt| receipt.charged_us()).sum();
    assert_eq!(
        (receipts.len(), charged_us),
        (3, receipts[0].cpu_us + receipts[1].cpu_us)
    );
    assert_eq!(
        get_usage(&chain, "callee").available_us,
        available_us - charged_us
    );
    assert_eq!(
        receipts[2].scaled_usage,
        chain.get_account("callee").window.scaled_usage
    );
    assert_eq!(
        get_player_available_us(&chain, "player0"),
        1_000 - charged_us
    );
    assert_eq!(get_player_available_us(&chain, "player1"), 1_000);
    assert_eq!(chain.get_account("player0"), player);
}

#[test]
fn r9_both_windows_must_cover_the_limit() {
    for (sponsor_us, player_us) in [(700, 5_000), (5_000, 700)] {
        let chain = create_sponsored_chain(sponsor_us, player_us);
        let (covered, uncovered) = (
            sign_sponsored(&chain, "player0", &[], 700),
            sign_sponsored(&chain, "player0", &[], 701),
        );
        assert!(matches!(
            chain.head.check_admission(&uncovered),
            Ok(Err(Refusal::AllowanceExceeded {
                available_us: 700,
                ..
            }))
        ));
        for (transaction, expected) in [
            (covered, None),
            (uncovered, Some(ErrorCode::AllowanceExceeded)),
        ] {
            let (block, _) = chain.build_block(&[transaction]);
            assert_eq!(
                (
                    block.entries[0].receipt.error_code,
                    get_verdict(&chain, &block)
                ),
                (expected, Ok(()))
            );
            let verdict = check_rebuilt(&chain, &block, |entry| {
                entry.receipt.error_code = expected.xor(Some(ErrorCode::AllowanceExceeded));
                entry.receipt.cpu_us = if expected.is_some() { 8 } else { 0 };
            });
            assert_eq!(verdict, Err("R9"));
        }
    }
}

#[test]
fn only_a_current_offer_for_the_called_contract_pays() {
    let chain = create_sponsored_chain(100_000, 1_000);
    let (mut ended, mut banned) = (chain.clone(), chain.clone());
    set_sponsorship(&mut ended, None);
    banned.run_system_action(
        "operator",
        &SystemAction::SetBanned {
            account: parse_name("callee"),
            is_banned: true,
        },
    );
    for (mut chain, contract, sponsor) in [
        (chain.clone(), "arcade", "callee"),
        (chain.clone(), "probe", "operator"),
        (chain, "probe", "nobody"),
        (ended, "probe", "callee"),
        (banned, "probe", "callee"),
    ] {
        let mut transaction = add_sponsor(
            chain.create_transaction("player0", contract, "run", Vec::new()),
            100,
        );
        transaction.options.sponsor = Some(parse_name(sponsor));
        let admission = chain
            .head
            .check_admission(&chain.sign_transaction(transaction.clone()));
        assert_eq!(admission.unwrap().unwrap_err().code(), "not_sponsored");
        let root = chain.head.state.root();
        assert_eq!(
            chain.run_transaction(transaction).error_code,
            Some(ErrorCode::AllowanceExceeded)
        );
        assert_eq!(chain.head.state.root(), root);
    }
}

#[test]
fn a_new_offer_keeps_what_each_player_has_used() {
    let mut chain = create_sponsored_chain(100_000, 1_000);
    let block = chain.append_block(&[sign_sponsored(&chain, "player0", &[Loop(u64::MAX)], 600)]);
    assert_eq!(block.entries[0].receipt.cpu_us, 600);
    set_sponsorship(&mut chain, None);
    set_sponsorship(&mut chain, Some(700));
    assert_eq!(get_player_available_us(&chain, "player0"), 100);
}

#[test]
fn parallel_execution_equals_serial_execution_while_the_sponsor_runs_out() {
    let mut serial = create_sponsored_chain(30_000, 6_000);
    let mut rejection_count = 0;
    for _ in 0..12 {
        let mut parallel = serial.clone();
        parallel.chain =
            Chain::new(serial.chain.id(), WorkerPool::new(4).unwrap()).with_execution_threads(5);
        let sign_next = |index: u64| {
            sign_sponsored(
                &serial,
                &format!("player{}", index % 8),
                &[Loop(100_000)],
                1_000 + index * 7 % 300,
            )
        };
        let transactions = Vec::from_iter((0..128).map(sign_next));
        let block = serial.append_block(&transactions);
        assert_eq!(parallel.append_block(&transactions), block);
        rejection_count += block
            .entries
            .iter()
            .filter(|entry| entry.receipt.error_code.is_some())
            .count();
    }
    assert!(
        (1..1_000).contains(&rejection_count),
        "{rejection_count} rejections"
    );
}

/// Returns a call whose output after the draw costs more than the 500 us that it allows.
fn create_underpaid_call(chain: &TestChain) -> Transaction {
    let script = [&[Reserve(1_000_000)][..], &[Draw(256); 50]].concat();
    Transaction {
        max_cpu_us: 500,
        ..chain.create_script("player0", &script)
    }
}

#[test]
fn sponsor_pays_nothing_that_the_player_left_unpaid_elsewhere() {
    let mut chain = TestChain::with_rules(Rules::V5);
    set_sponsorship(&mut chain, Some(100_000));
    let roll = |chain: &mut TestChain| {
        let script = [Reserve(10_000), Draw(1)];
        chain.run_transaction(add_sponsor(chain.create_script("player0", &script), 2_000))
    };
    let usual_us = roll(&mut chain).cpu_us;
    chain.run_transaction(create_underpaid_call(&chain));
    let unpaid_us = chain.get_account("player0").unpaid_us;
    assert!(unpaid_us > 2_000);
    let receipt = roll(&mut chain);
    assert_eq!((receipt.error_code, receipt.cpu_us), (None, usual_us));
    assert_eq!(chain.get_account("player0").unpaid_us, unpaid_us);
}

fn get_sponsored_unpaid_us(chain: &TestChain) -> u64 {
    let (sponsor, player) = (parse_name("callee"), parse_name("player0"));
    read_sponsored_unpaid_us(&chain.head.state, &sponsor, &player).unwrap()
}

#[test]
fn sponsor_pays_what_its_own_bills_left_unpaid_under_version_4() {
    for (next_rules, is_collected) in [(Rules::V4, true), (Rules::V5, true), (Rules::V6, false)] {
        let mut chain = TestChain::with_rules(Rules::V4);
        set_sponsorship(&mut chain, Some(100_000));
        let receipt = chain.run_transaction(add_sponsor(create_underpaid_call(&chain), 500));
        let unpaid_us = u64::from(receipt.resource_us) - 500;
        assert_eq!(
            (
                get_sponsored_unpaid_us(&chain),
                chain.get_account("player0").unpaid_us
            ),
            (unpaid_us, 0)
        );
        switch_rules(&mut chain, next_rules);
        let usual_us = chain
            .run_transaction(add_sponsor(chain.create_script("player1", &[]), 500))
            .cpu_us;
        let transaction = add_sponsor(chain.create_script("player0", &[]), 0);
        let max_cpu_us = suggest_limit(&chain, &transaction);
        let receipt = chain.run_transaction(Transaction {
            max_cpu_us,
            ..transaction
        });
        let expected_us = u64::from(receipt.resource_us) + if is_collected { unpaid_us } else { 0 };
        assert_eq!(receipt.charged_us(), expected_us.max(usual_us));
        assert_eq!(get_sponsored_unpaid_us(&chain), 0);
    }
}

#[test]
fn nodes_of_version_2_keep_a_debt_from_the_sponsor() {
    let mut chain = TestChain::with_rules(Rules::V2);
    set_sponsorship(&mut chain, Some(100_000));
    let sponsored = sign_sponsored(&chain, "player0", &[], 50_000);
    let underpaid = chain.sign_transaction(create_underpaid_call(&chain));
    assert_eq!(
        chain
            .append_block(&[underpaid, sponsored.clone()])
            .entries
            .len(),
        1
    );
    let refusal = chain.head.check_admission(&sponsored).unwrap().unwrap_err();
    assert_eq!(refusal.code(), "unpaid_charges");
    chain.append_block(&[sign_script(&chain, &[], 50_000)]);
    assert_eq!(chain.append_block(&[sponsored]).entries.len(), 1);
}

#[test]
fn sponsor_is_charged_at_once_for_the_resources_beyond_the_bill() {
    // The smaller offer does not cover the overdraft.
    for offer_us in [100_000, 500] {
        let mut chain = create_sponsored_chain(100_000, offer_us);
        let used_us = get_usage(&chain, "callee").used_us;
        let call = chain.sign_transaction(add_sponsor(create_underpaid_call(&chain), 500));
        let (block, _) = chain.build_block(&[call]);
        let verdict = check_edited(&chain, &block, |_, entries| {
            entries[0].receipt.has_overdraft = false;
        });
        assert_eq!(verdict, Err("R10"));
        chain.apply_block(&block).unwrap();
        let receipt = &block.entries[0].receipt;
        let resource_us = u64::from(receipt.resource_us);
        assert!(resource_us > 2_000);
        assert_eq!(
            (receipt.error_code, receipt.cpu_us, receipt.charged_us()),
            (None, 500, resource_us)
        );
        assert_eq!(get_usage(&chain, "callee").used_us, used_us + resource_us);
        assert_eq!(
            get_player_available_us(&chain, "player0"),
            offer_us.saturating_sub(resource_us)
        );
        assert_eq!(get_sponsored_unpaid_us(&chain), 0);
        assert_eq!(chain.get_account("player0").unpaid_us, 0);
    }
}

#[test]
fn offer_pays_for_the_start_and_the_end_of_its_contracts_sessions() {
    let session_key = create_session_key("session", "probe", u64::MAX);
    let public_key = session_key.public_key;
    let add_key = |key| SystemAction::AddKey { key };
    for rules in [Rules::V4, Rules::LATEST] {
        let mut chain = TestChain::with_rules(rules);
        set_sponsorship(&mut chain, Some(10_000));
        let (account, allowance_us) = (parse_name("player0"), 0);
        chain.run_system_action(
            "operator",
            &SystemAction::SetAllowance {
                account,
                allowance_us,
            },
        );
        for (action, is_covered) in [
            (add_key(session_key.clone()), true),
            (
                SystemAction::RemoveKey {
                    public_key: public_key.id,
                },
                true,
            ),
            (
                add_key(create_session_key("other", "arcade", u64::MAX)),
                false,
            ),
            (add_key(derive_full_key("other")), false),
            (SystemAction::SetSponsorship { sponsorship: None }, false),
        ] {
            let is_covered = is_covered && rules.version >= 5;
            let call = add_sponsor(chain.create_system_transaction("player0", &action), 500);
            let admission = chain
                .head
                .check_admission(&chain.sign_transaction(call.clone()));
            let refusal = admission.unwrap().err().map(|refusal| refusal.code());
            assert_eq!(
                refusal,
                (!is_covered).then_some("not_sponsored"),
                "{action:?}"
            );
            let available_us = get_player_available_us(&chain, "player0");
            let receipt = chain.run_transaction(call);
            assert_eq!(
                receipt.error_code,
                (!is_covered).then_some(ErrorCode::AllowanceExceeded)
            );
            assert_eq!(
                get_player_available_us(&chain, "player0"),
                available_us - receipt.charged_us()
            );
        }
    }
}

#[test]
fn sponsor_pays_nothing_of_the_players_own_overdraft() {
    let mut chain = TestChain::default();
    set_sponsorship(&mut chain, Some(100_000));
    let roll = |chain: &mut TestChain| {
        let script = [Reserve(10_000), Draw(1)];
        let receipt =
            chain.run_transaction(add_sponsor(chain.create_script("player0", &script), 2_000));
        (receipt.error_code, receipt.charged_us())
    };
    let expected = roll(&mut chain);
    let sponsor_used_us = get_usage(&chain, "callee").used_us;
    assert!(
        chain
            .run_transaction(create_underpaid_call(&chain))
            .has_overdraft
    );
    assert_eq!(get_usage(&chain, "callee").used_us, sponsor_used_us);
    assert_eq!(roll(&mut chain), expected);
}
