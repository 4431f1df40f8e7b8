//! The bounds on the storage and the compile time that a deployer can use.

use meterchain_chain::records::{compute_code_bytes, read_contract, read_storage_usage};
use meterchain_testkit::{ARCADE_CODE, TestChain, compile_probe, parse_name};
use meterchain_types::{ContractRecord, ErrorCode, SystemAction};
use meterchain_vm::validate_module;

use crate::support::advance_slots;

fn deploy_code(chain: &mut TestChain, code: &[u8]) -> Option<ErrorCode> {
    let action = SystemAction::Deploy { code: code.into() };
    chain.run_system_action("probe", &action).error_code
}

#[test]
fn each_distinct_module_counts_against_the_quota() {
    let (mut chain, account) = (TestChain::default(), parse_name("probe"));
    let total_bytes =
        u64::from(compute_code_bytes(&compile_probe()) + compute_code_bytes(ARCADE_CODE));
    for (storage_quota_bytes, expected) in [
        (total_bytes - 1, Some(ErrorCode::QuotaExceeded)),
        (total_bytes, None),
    ] {
        chain.run_system_action(
            "operator",
            &SystemAction::SetQuota {
                account,
                storage_quota_bytes,
            },
        );
        assert_eq!(deploy_code(&mut chain, ARCADE_CODE), expected);
    }
    // A rollback needs no free quota.
    assert_eq!(deploy_code(&mut chain, &compile_probe()), None);
    assert_eq!(
        read_storage_usage(&chain.head.state, &account),
        Ok(total_bytes)
    );
}

#[test]
fn deployments_are_spaced_by_their_compile_cost() {
    let mut chain = TestChain::default();
    let interval_slots = validate_module(meterchain_types::Rules::LATEST, ARCADE_CODE)
        .unwrap()
        .deployment_interval_slots;
    // An ordinary contract can be upgraded as soon as its previous version is active.
    assert!((2..=chain.head.epoch.parameters.deployment_delay_slots).contains(&interval_slots));
    assert_eq!(deploy_code(&mut chain, &compile_probe()), None);
    for _ in 1..interval_slots {
        assert_eq!(
            deploy_code(&mut chain, ARCADE_CODE),
            Some(ErrorCode::DeploymentTooSoon)
        );
    }
    assert_eq!(deploy_code(&mut chain, ARCADE_CODE), None);
}

#[test]
fn full_version_list_drops_its_oldest_entry() {
    let (mut chain, code) = (TestChain::default(), compile_probe());
    let delay_slots = chain.head.epoch.parameters.deployment_delay_slots;
    for _ in 0..ContractRecord::MAX_VERSIONS {
        assert_eq!(deploy_code(&mut chain, &code), None);
        chain.next_slot += delay_slots;
    }
    assert_eq!(deploy_code(&mut chain, ARCADE_CODE), None);
    let record = read_contract(&chain.head.state, &parse_name("probe"));
    assert_eq!(
        record.unwrap().unwrap().versions.len(),
        ContractRecord::MAX_VERSIONS
    );
    assert_eq!(chain.run_script(&[]).error_code, None);
    advance_slots(&mut chain, delay_slots);
    assert_eq!(
        chain.run_script(&[]).error_code,
        Some(ErrorCode::UnknownAction)
    );
}
