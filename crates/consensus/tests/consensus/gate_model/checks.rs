//! The checked configurations, and weakened rules that must give a counterexample.

use stateright::{Checker, HasDiscoveries};

use super::*;

/// Three views are the longest distance between a lost vote and the certificate that reveals it.
const ONE_DISK_LOST: GateModel = GateModel {
    last_view: 3,
    restarts_all: false,
    max_disk_losses: 1,
    excuses_releases: true,
    derive_limits: VoteLimits::from_poll,
    may_release: may_release_nullify,
    property_names: &[
        NO_DOUBLE_VOTE,
        AGREEMENT,
        SAFE_RELEASE,
        RECOVERY,
        RELEASE_REACHED,
    ],
};

const ALL_RESTARTED: GateModel = GateModel {
    last_view: 1,
    restarts_all: true,
    ..ONE_DISK_LOST
};

fn check_model(model: GateModel) {
    let checker = model.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_violated(model: GateModel, property_name: &'static str) {
    let condition = HasDiscoveries::AnyOf([property_name].into());
    model
        .checker()
        .finish_when(condition)
        .spawn_dfs()
        .join()
        .assert_any_discovery(property_name);
}

#[test]
fn gate_is_safe_and_live_when_one_disk_is_lost() {
    check_model(ONE_DISK_LOST);
}

#[test]
fn gate_is_safe_and_live_when_all_restart_and_one_disk_is_lost() {
    check_model(ALL_RESTARTED);
}

#[test]
fn gate_is_live_when_more_disks_are_lost_than_safety_allows() {
    check_model(GateModel {
        max_disk_losses: 4,
        property_names: &[RECOVERY],
        ..ALL_RESTARTED
    });
}

#[test]
fn observing_one_view_less_allows_a_double_vote() {
    let derive_limits = |poll: &PollResult| VoteLimits {
        observe_through: poll.certificate_view + 1,
        ..VoteLimits::from_poll(poll)
    };
    assert_violated(
        GateModel {
            derive_limits,
            ..ONE_DISK_LOST
        },
        NO_DOUBLE_VOTE,
    );
}

#[test]
fn ignoring_notarize_votes_allows_a_double_vote() {
    let derive_limits = |poll: &PollResult| VoteLimits {
        withhold_nullify_through: poll.certificate_view,
        ..VoteLimits::from_poll(poll)
    };
    assert_violated(
        GateModel {
            derive_limits,
            ..ONE_DISK_LOST
        },
        NO_DOUBLE_VOTE,
    );
}

#[test]
fn ignoring_advanced_peers_releases_a_finalized_view() {
    let may_release = |view, poll: &PollResult, _| may_release_nullify(view, poll, PRODUCER_COUNT);
    assert_violated(
        GateModel {
            may_release,
            ..ONE_DISK_LOST
        },
        SAFE_RELEASE,
    );
}

#[test]
fn never_releasing_a_nullify_vote_deadlocks() {
    assert_violated(
        GateModel {
            may_release: |_, _, _| false,
            ..ALL_RESTARTED
        },
        RECOVERY,
    );
}

#[test]
fn false_claims_delay_but_do_not_prevent_a_release() {
    let poll = PollResult {
        certificate_view: 9,
        is_only_notarized: false,
        notarize_view: u64::MAX,
        peer_views: vec![10, u64::MAX],
    };
    assert!(VoteLimits::from_poll(&poll).permits_vote(VoteKind::Nullify, 11));
    assert!(!may_release_nullify(10, &poll, 0));
    assert!(may_release_nullify(10, &poll, 1));
}
