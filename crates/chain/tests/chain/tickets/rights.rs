//! A settlement has the prices, the quota and the authority of a call.

use meterchain_chain::records::read_storage_usage;

use super::chests::*;
use super::*;
use crate::support::get_usage;

fn settle_purchases(chain: &mut TestChain, count: usize) -> Vec<Receipt> {
    chain.append_block(&sign_purchases(chain, count));
    let block = chain.append_settling_block(&[]);
    let attempts = (block.entries.iter()).filter(|entry| entry.transaction.is_settlement());
    Vec::from_iter(attempts.map(|entry| entry.receipt.clone().into()))
}

fn set_allowance(chain: &mut TestChain, allowance_us: u64) {
    let account = parse_name("chests");
    chain.run_system_action(
        "operator",
        &SystemAction::SetAllowance {
            account,
            allowance_us,
        },
    );
}

#[test]
fn contract_pays_for_the_bytes_and_the_fuel_beyond_the_prepayment() {
    // 4,000 bytes cost over 800 us, and a million fuel 125 us. The commit has paid 65 us.
    for (action, expected_us) in [("", 0..1), (LARGE_EVENT, 750..900), (LONG_LOOP, 70..200)] {
        let mut chain = Chests::from_action(action).create_chain(Rules::LATEST);
        let receipt = settle_purchases(&mut chain, 1).remove(0);
        assert_eq!(receipt.error_code, None);
        assert!(expected_us.contains(&receipt.charged_us()), "{receipt:?}");
        assert_eq!(get_usage(&chain, "chests").used_us, receipt.charged_us());
    }
}

#[test]
fn settlement_beyond_its_prepayment_waits_for_the_contracts_allowance() {
    for (action, expected) in [
        ("", None),
        (LARGE_EVENT, Some(ErrorCode::ResourcesExceeded)),
        (LONG_LOOP, Some(ErrorCode::ReservationExceeded)),
    ] {
        let mut chain = Chests::from_action(action).create_chain(Rules::LATEST);
        set_allowance(&mut chain, 0);
        let receipt = settle_purchases(&mut chain, 1).remove(0);
        assert_eq!((receipt.error_code, receipt.events.len()), (expected, 0));
        chain.next_slot += 100;
        assert!(chain.append_settling_block(&[]).entries.is_empty());
        set_allowance(&mut chain, 1);
        chain.append_settling_block(&[]);
        assert_eq!(count_stakes(&chain), [1, 1]);
    }
}

#[test]
fn settlements_pass_the_storage_quota_by_one_action_and_the_others_wait() {
    let mut chain = Chests::from_action(LARGE_ROW).create_chain(Rules::LATEST);
    let account = parse_name("chests");
    let read_usage = |chain: &TestChain| read_storage_usage(&chain.head.state, &account).unwrap();
    let set_quota = |chain: &mut TestChain, storage_quota_bytes| {
        chain.run_system_action(
            "operator",
            &SystemAction::SetQuota {
                account,
                storage_quota_bytes,
            },
        )
    };
    let quota_bytes = read_usage(&chain) + 10_000;
    set_quota(&mut chain, quota_bytes);
    let error_codes = Vec::from_iter(
        settle_purchases(&mut chain, 20)
            .iter()
            .map(|receipt| receipt.error_code),
    );
    assert_eq!(error_codes[..3], [None; 3]);
    assert_eq!(error_codes[3..], [Some(ErrorCode::QuotaExceeded); 17]);
    assert!(read_usage(&chain) < quota_bytes + 4_100);
    set_quota(&mut chain, 1 << 20);
    chain.append_settling_block(&[]);
    assert_eq!(count_stakes(&chain), [20, 20]);
}

#[test]
fn own_module_of_a_settlement_does_not_count_against_its_calls() {
    let version = Chests {
        padding_bytes: 350_000,
        ..Chests::from_action(CALL_OTHER)
    };
    for (rules, expected) in [
        (Rules::V5, Some(ErrorCode::DrawLimitExceeded)),
        (Rules::LATEST, None),
    ] {
        let mut chain = version.create_chain_with(|genesis| {
            genesis.protocol_version = rules.version;
            // A custom section gives `other` a module of its own.
            genesis
                .contracts
                .last_mut()
                .unwrap()
                .code
                .extend([0, 2, 1, b'x']);
        });
        let (contract, fuel) = (parse_name("chests"), 16_000_000);
        chain.run_system_action("operator", &SystemAction::SetDrawLimit { contract, fuel });
        assert_eq!(
            settle_purchases(&mut chain, 1)[0].calls[0].error_code,
            expected
        );
    }
}

#[test]
fn every_attempt_sees_the_caller_of_its_commit() {
    let mut chain = Chests::from_action(LARGE_EVENT).create_chain(Rules::LATEST);
    let nested = chain.create_transaction("player0", "other", "buy_nested", Vec::new());
    let commits = [
        chain.sign_transaction(nested),
        sign_purchases(&chain, 1).remove(0),
    ];
    chain.append_block(&commits);
    let mut retrying_chain = chain.clone();
    set_allowance(&mut retrying_chain, 0);
    retrying_chain.append_settling_block(&[]);
    set_allowance(&mut retrying_chain, 1 << 30);
    for chain in [&mut chain, &mut retrying_chain] {
        let block = chain.append_settling_block(&[]);
        assert_eq!(decode::<Block>(&encode(&block)).unwrap(), block);
        let attempts = (block.entries.iter()).filter(|entry| entry.transaction.is_settlement());
        let callers = BTreeSet::from_iter(attempts.map(|entry| &entry.receipt.return_value[..]));
        assert_eq!(callers, [&b""[..], b"other"].into());
    }
}
