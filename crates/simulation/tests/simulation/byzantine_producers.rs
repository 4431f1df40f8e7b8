use meterchain_simulation::{Attack, DiskFault, ExtremeMessages, Fault, Scenario, VotingStyle};
use meterchain_testkit::Forgery;
use meterchain_types::Rules;
use rayon::prelude::*;

use crate::{assert_reached, run_checked};

fn create_scenario(attack: Attack, duration_ms: u64) -> Scenario {
    Scenario {
        byzantine_styles: vec![VotingStyle::Echo],
        attacks: vec![attack],
        ..Scenario::new(1, 4, duration_ms)
    }
}

/// The checker compares every verdict with the broken rule, and replays every final block.
#[test]
fn all_honest_producers_reject_each_forgery_under_its_rule() {
    Forgery::ALL.par_iter().for_each(|&forgery| {
        let report = run_checked(&create_scenario(Attack::Forged(forgery), 4_000));
        assert_reached(&report, &format!("attack.{:?}", Attack::Forged(forgery)), 1);
        // A header in another producer's name fails authentication, so it never reaches replay.
        if forgery != Forgery::WrongProducer {
            assert_reached(&report, &format!("rejected_block.{}", forgery.rule()), 3);
            assert_reached(&report, "node.most_rejections_of_a_block", 3);
        }
    });
}

#[test]
fn block_dated_a_day_ahead_gets_no_verdict_and_is_abandoned() {
    let report = run_checked(&create_scenario(Attack::DatedAhead, 6_000));
    assert_reached(&report, "attack.DatedAhead", 2);
    assert_reached(&report, "fork_switch.depth_1", 3);
}

#[test]
fn at_most_one_of_two_blocks_for_a_view_becomes_final() {
    let report = run_checked(&Scenario {
        follower_count: 2,
        ..create_scenario(Attack::TwoBlocks, 20_000)
    });
    assert_reached(&report, "attack.TwoBlocks", 8);
    assert_reached(&report, "fork_switch.depth_1", 3);
}

/// While one honest producer is down, views are both notarized and nullified, and honest leaders
/// extend those blocks. A Byzantine leader abandons them all by extending the last final block.
#[test]
fn byzantine_leader_abandons_a_notarized_branch() {
    let run_with_style = |style| {
        let mut scenario = Scenario {
            byzantine_styles: vec![style; 2],
            attacks: vec![Attack::MismatchedChunks],
            ..Scenario::new(1, 7, 30_000)
        };
        scenario.add_fault(2_000, 26_000, [6], Fault::Pause);
        run_checked(&scenario)
    };
    // Without the delay, an honest producer can see a notarization before it votes to nullify.
    run_with_style(VotingStyle::LateEcho);
    let report = run_with_style(VotingStyle::DelayedLateEcho);
    let has_deep_switch =
        (2..8).any(|depth| report.get_count(&format!("fork_switch.depth_{depth}")) > 0);
    assert!(has_deep_switch, "{:#?}", report.counters);
}

/// While one honest producer is down, blocks are notarized and not final. Players send 72 MiB meanwhile.
#[test]
fn leaders_add_no_transaction_to_64_mib_of_blocks_that_are_not_final() {
    let mut scenario = Scenario {
        byzantine_styles: vec![VotingStyle::NoFinalize],
        capacity_per_second: 150_000,
        ..Scenario::new(1, 5, 180_000)
    };
    scenario.add_fault(2_000, 176_000, [3], Fault::Crash(DiskFault::Kill));
    for index in 0..800 {
        let fault = Fault::LargeCall { byte_count: 31_500 };
        scenario.add_fault(2_000 + index, 1, [1, 2, 4], fault);
    }
    let report = run_checked(&scenario);
    let mebibytes = report.get_count("chain.most_mebibytes_under_a_certificate");
    assert!((64..=67).contains(&mebibytes), "{:#?}", report.counters);
}

/// Under version 4 the attacker keeps all its views, so each attack passes authentication.
#[test]
fn malformed_headers_and_messages_stop_no_node() {
    [
        Attack::MalformedHeader,
        Attack::RepeatedBlock,
        Attack::DamagedMessages,
    ]
    .into_par_iter()
    .flat_map(|attack| [Rules::V4, Rules::LATEST].map(|rules| (attack, rules)))
    .for_each(|(attack, genesis_rules)| {
        let report = run_checked(&Scenario {
            follower_count: 1,
            genesis_rules,
            ..create_scenario(attack, 100_000)
        });
        assert_reached(&report, &format!("attack.{attack:?}"), 20);
    });
}

#[test]
fn backlog_drains_although_byzantine_producers_relay_and_include_nothing() {
    let byzantine_styles = vec![VotingStyle::Echo; 2];
    let report = run_checked(&Scenario {
        byzantine_styles,
        backlog_count: 1_000,
        ..Scenario::new(1, 7, 8_000)
    });
    assert_reached(&report, "receipt.executed", 4_000);
}

#[test]
fn false_poll_replies_do_not_stall_a_new_epoch() {
    let mut scenario = create_scenario(Attack::TwoBlocks, 16_000);
    for start_ms in [2_000, 7_000, 12_000] {
        scenario.add_fault(start_ms, 1, [], Fault::EpochChange);
    }
    let report = run_checked(&scenario);
    assert_reached(&report, "chain.epoch_changes", 3);
    assert_eq!(report.get_count("gate.released_votes"), 0);
}

#[test]
fn valid_block_is_fetched_when_its_chunks_differ_or_are_withheld() {
    for attack in [Attack::MismatchedChunks, Attack::WithheldBlock] {
        let report = run_checked(&Scenario {
            follower_count: 2,
            ..create_scenario(attack, 10_000)
        });
        assert_reached(&report, "node.block_requests", 2);
    }
}

fn check_6_byzantine_producers_of_21(genesis_rules: &'static Rules) {
    let byzantine_styles = [
        VotingStyle::Echo,
        VotingStyle::SelectiveEcho,
        VotingStyle::Silent,
    ]
    .repeat(2);
    let report = run_checked(&Scenario {
        byzantine_styles,
        genesis_rules,
        ..Scenario::new(1, 21, 60_000)
    });
    for attack in Attack::list_all() {
        assert_reached(&report, &format!("attack.{attack:?}"), 1);
    }
    assert_reached(&report, "chain.final_blocks", 60);
}

#[test]
fn finality_continues_with_6_byzantine_producers_of_21() {
    check_6_byzantine_producers_of_21(Rules::LATEST);
}

/// Version 4 has no substitutes, so each attack comes from the leader of its view.
#[test]
fn finality_continues_with_6_byzantine_producers_of_21_that_keep_their_views() {
    check_6_byzantine_producers_of_21(Rules::V4);
}

/// The replay outlasts the first round of votes. The checker refuses any vote to finalize a forgery.
#[test]
fn notarized_forgery_is_never_finalized_and_stops_no_epoch_change() {
    let mut scenario = Scenario {
        transaction_time_us: 20_000,
        ..create_scenario(Attack::Forged(Forgery::WrongStateRoot), 12_000)
    };
    for start_ms in [1_000, 4_000, 7_000] {
        scenario.add_fault(start_ms, 1, [], Fault::EpochChange);
    }
    let report = run_checked(&scenario);
    assert_reached(&report, "consensus.notarize_votes_for_forgeries", 9);
    assert_reached(&report, "chain.epoch_changes", 3);
}

/// A restart and a new epoch make the messages arrive during polls too.
fn check_extreme_messages(kind: ExtremeMessages, mut scenario: Scenario) {
    scenario.extreme_messages = vec![kind];
    scenario.add_fault(5_000, 500, [1], Fault::Crash(DiskFault::Kill));
    scenario.add_fault(10_000, 1, [1], Fault::EpochChange);
    assert_reached(&run_checked(&scenario), "chain.final_blocks", 20);
}

#[test]
fn extreme_values_in_control_messages_stop_no_node() {
    let scenario = create_scenario(Attack::TwoBlocks, 20_000);
    check_extreme_messages(ExtremeMessages::Control, scenario);
}

#[test]
fn extreme_values_in_block_and_transaction_messages_stop_no_node() {
    let scenario = Scenario {
        transfers_per_second: 40,
        ..create_scenario(Attack::TwoBlocks, 20_000)
    };
    check_extreme_messages(ExtremeMessages::Application, scenario);
}

/// Between regions, a relay wraps the chunk in a longer message.
#[test]
fn chunks_that_exceed_a_message_stop_no_node() {
    [[2; 3], [80, 120, 160]]
        .into_par_iter()
        .for_each(|round_trips_ms| {
            let mut scenario = Scenario {
                producer_count: 7,
                genesis_rules: Rules::V4,
                ..create_scenario(Attack::DatedAhead, 20_000)
            };
            scenario.add_fault(0, 20_000, 0..7, Fault::Regions { round_trips_ms });
            check_extreme_messages(ExtremeMessages::Stream, scenario);
        });
}
