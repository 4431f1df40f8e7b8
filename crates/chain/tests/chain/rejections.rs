//! The share of a block that rejections, which nobody pays for, have together.

use meterchain_chain::RunStatus;
use meterchain_metering::TrialLimit;
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::TestChain;
use meterchain_types::{Outcome, ResourceCost, Rules, SignedTransaction, Transaction};

use crate::support::*;

fn get_share() -> ResourceCost {
    Rules::V2.resources.as_ref().unwrap().rejection_share
}

/// Returns `count` transactions with `script`, from all players in turn.
fn sign_scripts(chain: &TestChain, script: &[Step], count: usize) -> Vec<SignedTransaction> {
    let sign_next = |index| {
        chain.sign_transaction(Transaction {
            max_cpu_us: 200_000,
            ..chain.create_script(&format!("player{}", index % 8), script)
        })
    };
    (0..count).map(sign_next).collect()
}

#[test]
fn r11_rejections_of_all_senders_share_a_fixed_part_of_a_block() {
    let chain = TestChain::default();
    let padded = [&[Overflow], &[SkipIfBelow(0); 1_000][..]].concat();
    for (script, count) in [
        (&[Loop(1_000_000), Overflow][..], 10),
        (&padded, 10),
        (&[Overflow], 400),
    ] {
        let rejections = sign_scripts(&chain, script, count);
        let (block, head) =
            chain.build_block(&[rejections.clone(), vec![chain.sign_roll("player0")]].concat());
        let (roll, rejected) = block.entries.split_last().unwrap();
        assert_eq!(roll.receipt.outcome(), Outcome::Executed);
        assert_eq!(head.header.height, 1);
        let total = (rejected.iter().map(ResourceCost::of_entry))
            .fold(ResourceCost::default(), ResourceCost::saturating_add);
        assert!(total.fuel <= get_share().fuel && total.bytes <= get_share().bytes);

        let included_count = rejected.len();
        assert!((1..count).contains(&included_count));
        assert_eq!(
            check_forced_block(&chain, &rejections[..included_count]),
            Ok(())
        );
        assert_eq!(
            check_forced_block(&chain, &rejections[..=included_count]),
            Err("R11")
        );
    }
}

#[test]
fn version_1_has_no_share() {
    let chain = TestChain::with_rules(Rules::V1);
    let (block, _) = chain.build_block(&sign_scripts(&chain, &[Overflow], 400));
    assert_eq!(
        (block.entries.len(), get_verdict(&chain, &block)),
        (400, Ok(()))
    );
}

#[test]
fn large_rejection_runs_once_and_then_waits_for_its_height() {
    let mut chain = TestChain::default();
    let initial_root = chain.head.state.root();
    let rejections = sign_scripts(&chain, &[Loop(get_share().fuel / 5), Overflow], 2);
    let mut included = Vec::new();
    for height in 1..=64 {
        let mut builder = chain.start_block();
        let report = builder
            .execute_batch(&rejections, TrialLimit::NONE, |_| false)
            .unwrap();
        for run in report.runs {
            match run.status {
                RunStatus::Included => included.push((height, run.index)),
                RunStatus::RejectionShareExhausted => assert_eq!(run.cost.fuel > 0, height == 1),
                status => assert_eq!(status, RunStatus::Invalid),
            }
        }
        chain.apply_block(&builder.seal().unwrap().0).unwrap();
    }
    assert_eq!(included, [(32, 0), (64, 1)]);
    assert_eq!(chain.head.state.root(), initial_root);
}

#[test]
fn small_rejections_leave_the_exemption_to_a_large_one() {
    let mut chain = TestChain::default();
    while chain.head.header.height < 31 {
        chain.append_block(&[]);
    }
    // The first fits in an empty share, and the second in none.
    for iteration_count in [get_share().fuel / 20, get_share().fuel / 5] {
        let small = sign_scripts(&chain, &[Loop(15_000), Overflow], 400);
        let large = sign_scripts(&chain, &[Loop(iteration_count), Overflow], 1);
        let block = chain.clone().append_block(&[&small[..], &large].concat());
        assert!(block.entries.len() < small.len());
        assert_eq!(
            block.entries.last().unwrap().transaction.id(),
            large[0].id()
        );
    }
}
