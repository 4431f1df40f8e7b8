use std::sync::Arc;
use std::time::{Duration, SystemTime};

use meterchain_types::timing::{MAX_PRODUCER_PAUSE, STATUS_INTERVAL, TICK, VIEW_TIMEOUT};
use meterchain_types::{EpochConfig, Hash, LeaderSchedule, MissedTurn, Producer, Version};

use super::liveness::{DiskStallDetector, StallDetector};
use super::{Availability, SkipReason, TurnMonitor};

const PRODUCER_COUNT: usize = 21;
const OWN_INDEX: usize = 20;
const BLOCK_ID: Hash = Hash([1; 32]);
const VIEW_TIMEOUT_MS: u128 = VIEW_TIMEOUT.as_millis();

/// Producer 20 of epoch 0, in which producer `view mod 21` leads.
struct Fixture {
    monitor: TurnMonitor,
    epoch: Arc<EpochConfig>,
    now: SystemTime,
    view: u64,
    /// The producers that send no bytes.
    silent_indexes: Vec<usize>,
    /// Whether the bytes of the others complete no status.
    has_backlog: bool,
}

fn create_zeroed<T: borsh::BorshDeserialize>() -> T {
    T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
}

impl Fixture {
    /// Starts after two healthy rotations, at the turn of producer 0.
    fn new() -> Self {
        let create_producer = |index: usize| Producer {
            name: "producer".parse().unwrap(),
            public_key: borsh::from_slice(&[index as u8; 32]).unwrap(),
            seed_key: create_zeroed(),
        };
        let epoch = EpochConfig {
            version: Version,
            epoch: 0,
            activation_height: 0,
            protocol_version: 1,
            producers: (0..PRODUCER_COUNT).map(create_producer).collect(),
            parameters: create_zeroed(),
        };
        let epoch = Arc::new(epoch);
        let mut fixture = Self {
            monitor: TurnMonitor::new(epoch.clone(), OWN_INDEX),
            epoch,
            now: SystemTime::UNIX_EPOCH,
            view: 0,
            silent_indexes: Vec::new(),
            has_backlog: false,
        };
        fixture.set_availability(0..OWN_INDEX, Availability::Ready);
        fixture.monitor.enter_view(0, fixture.now);
        (0..42).for_each(|_| fixture.finalize_view(&[]));
        fixture
    }

    fn get_leader(&self) -> usize {
        self.view as usize % PRODUCER_COUNT
    }

    /// Gives the view of each of the producers `positions` to the one 10 positions later.
    fn set_substitutes(&mut self, positions: std::ops::Range<u8>) {
        let turns = positions.map(|position| (position, MissedTurn::Substitute(position + 10)));
        (self.monitor).set_schedule(LeaderSchedule::new(self.epoch.clone(), turns.collect()));
    }

    fn set_availability(&mut self, indexes: std::ops::Range<usize>, availability: Availability) {
        indexes.for_each(|index| (self.monitor.liveness).record_availability(index, availability));
    }

    fn set_busy_times(&mut self, busy_indexes: &[usize]) {
        for index in 0..PRODUCER_COUNT {
            let time_ms = 100 + 150 * u64::from(busy_indexes.contains(&index));
            (self.monitor.loads).record_report(index, Duration::from_millis(time_ms));
        }
    }

    fn advance_ms(&mut self, duration_ms: u128) {
        for _ in 0..duration_ms / TICK.as_millis() {
            self.now += TICK;
            self.monitor.advance_tick();
            for index in (0..PRODUCER_COUNT).filter(|index| !self.silent_indexes.contains(index)) {
                let liveness = &mut self.monitor.liveness;
                liveness.record_bytes(index);
                if let Some(availability) = liveness
                    .get_availability(index)
                    .filter(|_| !self.has_backlog)
                {
                    liveness.record_availability(index, availability);
                }
            }
        }
    }

    fn enter_next_view(&mut self) {
        self.view += 1;
        self.monitor.enter_view(self.view, self.now);
        self.monitor.record_build(None, self.view);
    }

    /// Runs a view of 500 ms in which all but `late_voters` vote in time.
    fn finalize_view(&mut self, late_voters: &[usize]) {
        self.advance_ms(500);
        for index in (0..PRODUCER_COUNT).filter(|index| !late_voters.contains(index)) {
            (self.monitor).record_notarize_vote(index, self.view, BLOCK_ID, self.now);
        }
        self.monitor
            .record_notarization(self.view, BLOCK_ID, self.now);
        self.monitor.record_finalization();
        self.enter_next_view();
    }

    /// Returns the milliseconds until the view is given up, and the reason.
    fn wait_for_expiry(&mut self) -> (u128, SkipReason) {
        let start_time = self.now;
        loop {
            if let Some(reason) = self.monitor.find_expiry() {
                return (
                    self.now.duration_since(start_time).unwrap().as_millis(),
                    reason,
                );
            }
            self.advance_ms(TICK.as_millis());
        }
    }

    /// Returns the milliseconds that the view took.
    fn nullify_view(&mut self) -> u128 {
        let (duration_ms, _) = self.wait_for_expiry();
        assert!(self.monitor.poll_expiry(self.now));
        self.monitor.record_nullification(self.view);
        self.enter_next_view();
        duration_ms
    }

    /// Returns how many turns each producer gets in `rotation_count` rotations.
    fn count_turns(
        &mut self,
        rotation_count: usize,
        late_voters: impl Fn(usize) -> Vec<usize>,
    ) -> Vec<usize> {
        let mut turn_counts = vec![0; PRODUCER_COUNT];
        for _ in 0..rotation_count * PRODUCER_COUNT {
            if self.monitor.is_skipped(self.view) {
                assert_eq!(self.nullify_view(), 0);
            } else {
                turn_counts[self.get_leader()] += 1;
                self.finalize_view(&late_voters(self.get_leader()));
            }
        }
        turn_counts
    }
}

#[test]
fn leader_that_sends_bytes_keeps_its_view_until_the_timeout() {
    let mut fixture = Fixture::new();
    fixture.silent_indexes = Vec::from_iter(0..6);
    fixture.advance_ms((MAX_PRODUCER_PAUSE + STATUS_INTERVAL).as_millis());
    assert_eq!(fixture.monitor.find_expiry(), None);
    fixture.silent_indexes.remove(0);
    fixture.advance_ms(100);
    assert_eq!(
        fixture.wait_for_expiry(),
        (VIEW_TIMEOUT_MS - 500, SkipReason::Timeout)
    );
}

#[test]
fn throttled_leader_may_pause_for_3_s_even_before_its_announcement_arrives() {
    for has_build in [true, false] {
        let mut fixture = Fixture::new();
        fixture.silent_indexes = vec![1];
        fixture.monitor.liveness.set_throttled(1, true);
        if has_build {
            fixture.monitor.record_build(None, fixture.view + 1);
        }
        fixture.monitor.liveness.record_bytes(1);
        fixture.monitor.enter_view(fixture.view + 1, fixture.now);
        assert_eq!(fixture.wait_for_expiry(), (3_000, SkipReason::Silent));
    }
}

#[test]
fn silent_leader_loses_its_view_unless_its_vote_and_block_have_arrived() {
    for (has_proposal, has_block, expected) in [
        (false, false, (420, SkipReason::Silent)),
        (true, false, (420, SkipReason::Silent)),
        (false, true, (420, SkipReason::Silent)),
        (true, true, (VIEW_TIMEOUT_MS, SkipReason::Timeout)),
    ] {
        let mut fixture = Fixture::new();
        fixture.silent_indexes = vec![0];
        if has_proposal {
            fixture.monitor.record_proposal(fixture.view);
        }
        if has_block {
            fixture.monitor.record_block(fixture.view);
        }
        assert_eq!(fixture.wait_for_expiry(), expected);
    }
}

#[test]
fn consecutive_silent_leaders_cost_one_timeout_and_a_closed_connection_none() {
    let mut fixture = Fixture::new();
    fixture.silent_indexes = Vec::from_iter(0..6);
    assert_eq!(
        [(); 6].map(|()| fixture.nullify_view()),
        [420, 0, 0, 0, 0, 0]
    );
    fixture.monitor.liveness.record_bytes(0);
    fixture.monitor.liveness.record_closed_connection(6);
    assert_eq!(fixture.wait_for_expiry(), (0, SkipReason::Unreachable));
}

#[test]
fn silence_of_more_than_f_producers_ends_no_view_and_costs_the_leader_no_turn() {
    let mut fixture = Fixture::new();
    fixture.silent_indexes = Vec::from_iter(0..7);
    fixture.advance_ms(10_000);
    assert_eq!(fixture.monitor.find_expiry(), None);
    fixture.silent_indexes.clear();
    fixture.finalize_view(&[]);
    assert_eq!(fixture.count_turns(2, |_| Vec::new()), [2; PRODUCER_COUNT]);
}

#[test]
fn leader_of_release_0_4_may_be_silent_between_its_heartbeats_but_gets_no_long_view() {
    for (silent_indexes, expected) in [
        (vec![0], (820, SkipReason::Silent)),
        (vec![], (1_000, SkipReason::Declined)),
    ] {
        let mut fixture = Fixture::new();
        (0..2).for_each(|_| fixture.monitor.liveness.record_heartbeat(0));
        fixture.silent_indexes = silent_indexes;
        assert_eq!(fixture.wait_for_expiry(), expected);
    }
}

#[test]
fn leader_that_reconnects_keeps_its_view_before_its_next_status_arrives() {
    let mut fixture = Fixture::new();
    fixture.monitor.liveness.record_closed_connection(0);
    fixture.monitor.liveness.record_bytes(0);
    fixture.monitor.liveness.record_heartbeat(0);
    fixture.has_backlog = true;
    assert_eq!(fixture.wait_for_expiry().1, SkipReason::Timeout);
}

#[test]
fn pause_of_this_producer_ends_no_view_and_costs_the_leader_no_turn() {
    let mut fixture = Fixture::new();
    fixture.now += Duration::from_secs(60);
    fixture.monitor.advance_tick();
    assert_eq!(fixture.monitor.find_expiry(), None);
    fixture.finalize_view(&[]);
    assert_eq!(fixture.count_turns(2, |_| Vec::new()), [2; PRODUCER_COUNT]);
}

#[test]
fn leader_declines_by_its_status_or_its_vote() {
    for (availability, expected_ms) in
        [(Availability::NotVoting, 0), (Availability::Stalled, 1_000)]
    {
        let mut fixture = Fixture::new();
        fixture.set_availability(0..1, availability);
        assert_eq!(
            fixture.wait_for_expiry(),
            (expected_ms, SkipReason::Declined)
        );
    }
    let mut fixture = Fixture::new();
    fixture
        .monitor
        .record_nullify_vote(0, fixture.view, fixture.now);
    assert_eq!(fixture.wait_for_expiry(), (0, SkipReason::Declined));
}

#[test]
fn leader_is_skipped_for_a_late_start_only_before_it_has_announced_its_block() {
    for (producer, round_trip_ms, expected) in [
        ("other", 0, (360, SkipReason::Silent)),
        ("other", 220, (580, SkipReason::Silent)),
        ("producer", 0, (VIEW_TIMEOUT_MS, SkipReason::Timeout)),
    ] {
        let mut fixture = Fixture::new();
        (fixture.monitor).set_quorum_round_trip(Duration::from_millis(round_trip_ms));
        (fixture.monitor).record_build(producer.parse().ok(), fixture.view + 1);
        fixture.monitor.enter_view(fixture.view + 1, fixture.now);
        assert_eq!(fixture.wait_for_expiry(), expected);
    }
}

#[test]
fn announcement_may_wait_behind_the_leaders_earlier_bytes() {
    let mut fixture = Fixture::new();
    fixture.monitor.enter_view(fixture.view + 1, fixture.now);
    fixture.has_backlog = true;
    fixture.advance_ms(2_000);
    assert_eq!(fixture.monitor.find_expiry(), None);
    fixture.has_backlog = false;
    assert_eq!(fixture.wait_for_expiry(), (20, SkipReason::Silent));
}

#[test]
fn view_ends_once_no_quorum_is_left_unless_it_is_notarized() {
    let mut fixture = Fixture::new();
    fixture.silent_indexes = Vec::from_iter(1..6);
    fixture.advance_ms(500);
    fixture.set_availability(6..8, Availability::NotVoting);
    assert_eq!(fixture.monitor.find_expiry(), None);
    fixture
        .monitor
        .record_nullify_vote(7, fixture.view, fixture.now);
    assert_eq!(fixture.monitor.find_expiry(), Some(SkipReason::PeerVotes));
    fixture.set_availability(6..7, Availability::Ready);
    assert_eq!(fixture.monitor.find_expiry(), None);
    fixture.monitor.liveness.record_closed_connection(6);
    assert_eq!(fixture.monitor.find_expiry(), Some(SkipReason::PeerVotes));
    fixture.monitor.record_block(fixture.view);
    fixture
        .monitor
        .record_notarization(fixture.view, BLOCK_ID, fixture.now);
    assert_eq!(fixture.monitor.find_expiry(), None);
}

#[test]
fn views_of_a_chain_without_blocks_last_a_slot() {
    let mut fixture = Fixture::new();
    let durations_ms = [(); 23].map(|()| {
        fixture.monitor.record_verdict(fixture.view, false);
        fixture.nullify_view()
    });
    assert_eq!(durations_ms[19..], [0, 0, 500, 500]);
}

#[test]
fn only_more_than_f_leaders_raise_the_timeouts() {
    let mut fixture = Fixture::new();
    let durations_ms = [(); 8].map(|()| fixture.nullify_view());
    assert_eq!(durations_ms[6..], [VIEW_TIMEOUT_MS, 2 * VIEW_TIMEOUT_MS]);
    fixture.set_availability(8..9, Availability::Stalled);
    assert_eq!(fixture.nullify_view(), 2 * VIEW_TIMEOUT_MS);
    (0..21).for_each(|_| fixture.finalize_view(&[]));
    assert_eq!(fixture.wait_for_expiry().1, SkipReason::Timeout);
    assert_eq!(fixture.monitor.get_view().unwrap().1, VIEW_TIMEOUT);
}

#[test]
fn late_vote_for_its_own_parent_does_not_skip_a_leader() {
    for (first_late_view, expected) in [(0, Some(SkipReason::LateVotes)), (1, None)] {
        let mut fixture = Fixture::new();
        (0..first_late_view).for_each(|_| fixture.finalize_view(&[]));
        (first_late_view..7).for_each(|_| fixture.finalize_view(&[8]));
        (fixture.monitor).record_notarization(fixture.view, BLOCK_ID, fixture.now);
        fixture.advance_ms(300);
        fixture.enter_next_view();
        assert_eq!(fixture.monitor.find_expiry(), expected);
    }
}

#[test]
fn six_leaders_that_withhold_their_blocks_from_a_producer_take_no_turn_from_it() {
    let late_voters = |leader| if leader < 6 { vec![6] } else { Vec::new() };
    assert_eq!(
        Fixture::new().count_turns(8, late_voters),
        [8; PRODUCER_COUNT]
    );
}

#[test]
fn at_most_f_late_voters_lose_their_turns_and_get_them_back_when_they_recover() {
    let (mut fixture, late_voters) = (Fixture::new(), |_| Vec::from_iter(3..10));
    fixture.count_turns(1, late_voters);
    assert_eq!(
        fixture.count_turns(32, late_voters)[2..11],
        [32, 32, 0, 0, 0, 0, 0, 0, 32]
    );
    fixture.count_turns(1, |_| Vec::new());
    assert_eq!(fixture.count_turns(4, |_| Vec::new()), [4; PRODUCER_COUNT]);
}

#[test]
fn turn_that_fails_late_is_retried_after_two_rotations() {
    let mut fixture = Fixture::new();
    fixture.silent_indexes = vec![0];
    fixture.nullify_view();
    fixture.silent_indexes.clear();
    fixture.advance_ms(100);
    assert_eq!(
        fixture.monitor.create_report(0).skip_reason,
        Some(SkipReason::FailedTurns)
    );
    assert_eq!(fixture.count_turns(1, |_| Vec::new())[0], 0);
    assert_eq!(fixture.count_turns(3, |_| Vec::new())[0], 3);
}

#[test]
fn busy_producer_declines_three_views_ahead_unless_its_draft_has_begun_or_f_others_are_skipped() {
    for (has_build, late_count, is_declined) in
        [(false, 5, true), (true, 0, false), (false, 6, false)]
    {
        let mut fixture = Fixture::new();
        fixture.count_turns(1, |_| Vec::from_iter(0..late_count));
        fixture.set_busy_times(&[OWN_INDEX]);
        let view = fixture.view + OWN_INDEX as u64;
        while fixture.view + 3 < view {
            assert_eq!(fixture.monitor.decline_next_turn(), None);
            fixture.finalize_view(&Vec::from_iter(0..late_count));
        }
        if has_build {
            fixture.monitor.record_build(None, view);
        }
        let expected = is_declined.then_some(view);
        assert_eq!(fixture.monitor.decline_next_turn(), expected);
    }
}

#[test]
fn turn_is_vacant_if_its_leader_has_declined_or_is_silent_beside_a_quorum() {
    for (silent_count, expected) in [(0, [false, true]), (6, [true, true]), (7, [false, true])] {
        let mut fixture = Fixture::new();
        fixture.silent_indexes = Vec::from_iter(1..=silent_count);
        fixture.advance_ms(1_000);
        fixture.monitor.record_decline(9, fixture.view + 9);
        let views = [1, 9].map(|index| fixture.view + index);
        assert_eq!(
            views.map(|view| fixture.monitor.is_turn_vacant(view)),
            expected
        );
        fixture.monitor.record_proposal(views[1]);
        assert!(!fixture.monitor.is_turn_vacant(views[1]));
    }
}

/// The leader's draft runs from its parent's view on, and can delay the departure of that vote.
#[test]
fn late_vote_for_the_parent_does_not_skip_the_leader_after_a_declined_view() {
    for (late_count, is_skipped) in [(7, false), (8, true)] {
        let mut fixture = Fixture::new();
        let leader = late_count + 1;
        (0..late_count).for_each(|_| fixture.finalize_view(&[leader]));
        fixture.monitor.record_decline(late_count, fixture.view);
        fixture.advance_ms(200);
        fixture.nullify_view();
        assert_eq!(fixture.get_leader(), leader);
        assert_eq!(fixture.monitor.is_skipped(fixture.view), is_skipped);
    }
}

#[test]
fn votes_for_other_blocks_count_as_missing() {
    let mut fixture = Fixture::new();
    for _ in 0..PRODUCER_COUNT {
        (fixture.monitor).record_notarize_vote(0, fixture.view, Hash([2; 32]), fixture.now);
        fixture.finalize_view(&[0]);
    }
    assert_eq!(fixture.monitor.find_expiry(), Some(SkipReason::LateVotes));
}

#[test]
fn voters_skip_no_leader_for_its_busy_time_and_relay_through_others() {
    let mut fixture = Fixture::new();
    fixture.set_busy_times(&[1]);
    assert_eq!(fixture.count_turns(1, |_| Vec::new()), [1; PRODUCER_COUNT]);
    assert!(fixture.monitor.is_prompt(0) && !fixture.monitor.is_prompt(1));
}

#[test]
fn busy_producer_keeps_its_substitute_unless_it_recovers_before_that_one_begins_its_draft() {
    for (has_recovered, has_build, is_skipped) in [
        (false, false, false),
        (true, false, true),
        (true, true, false),
    ] {
        let mut fixture = Fixture::new();
        fixture.set_substitutes(1..2);
        fixture.set_busy_times(&[1]);
        if has_build {
            fixture.monitor.record_build(None, fixture.view + 1);
        }
        if has_recovered {
            fixture.set_busy_times(&[]);
        }
        fixture.finalize_view(&[]);
        let expected = is_skipped.then_some(SkipReason::Returning);
        assert_eq!(fixture.monitor.find_expiry(), expected);
    }
}

#[test]
fn failed_leader_declines_its_next_turn_in_advance_unless_its_draft_has_begun() {
    for has_build in [false, true] {
        let mut fixture = Fixture::new();
        (0..OWN_INDEX).for_each(|_| fixture.finalize_view(&[]));
        fixture.advance_ms(1_000);
        let view = fixture.view + PRODUCER_COUNT as u64;
        (0..10).for_each(|_| fixture.finalize_view(&[]));
        if has_build {
            fixture.monitor.record_build(None, view);
        }
        assert_eq!(
            fixture.monitor.decline_next_turn(),
            (!has_build).then_some(view)
        );
    }
    for (index, expected) in [(1, Some(SkipReason::Declined)), (2, None)] {
        let mut fixture = Fixture::new();
        fixture.monitor.record_decline(index, fixture.view + 1);
        fixture.finalize_view(&[]);
        assert_eq!(fixture.monitor.find_expiry(), expected);
    }
}

#[test]
fn leader_that_prolongs_its_view_loses_two_turns_for_each_slot_and_twice_that_if_it_repeats_that() {
    let mut fixture = Fixture::new();
    for expected_rotation_count in [16, 32] {
        fixture.advance_ms(4_000);
        fixture.finalize_view(&[]);
        let turn_counts = fixture.count_turns(expected_rotation_count - 1, |_| Vec::new());
        assert_eq!(turn_counts[..2], [0, expected_rotation_count - 1]);
        (1..PRODUCER_COUNT).for_each(|_| fixture.finalize_view(&[]));
        assert!(!fixture.monitor.is_skipped(fixture.view));
    }
}

#[test]
fn overlapping_slow_operations_are_no_lasting_stall() {
    let mut detector = DiskStallDetector::default();
    let stalls = (0..100).map(|tick| detector.poll_stall([tick / 30, (tick + 15) / 30].map(Some)));
    let ready_ticks = Vec::from_iter((0..).zip(stalls).filter(|(_, is_stalled)| !is_stalled));
    assert_eq!(
        ready_ticks[10..],
        [15, 30, 45, 60, 75, 90].map(|tick| (tick, false))
    );
}

#[test]
fn only_one_operation_that_lasts_for_the_disk_timeout_is_a_stall() {
    let mut detector = StallDetector::default();
    assert!(!(0..100).any(|tick| detector.poll_stall(Some(tick / 10))));
    assert!(detector.poll_stall(Some(9)));
    assert!(!(0..100).any(|_| detector.poll_stall(None)));
}

#[test]
fn leader_that_sends_beacons_may_pause_and_is_silent_two_ticks_later() {
    for (sender, expected_ms) in [(0, 40), (1, 120)] {
        let mut fixture = Fixture::new();
        fixture.monitor.record_beacon(sender, fixture.view);
        fixture.silent_indexes = vec![0];
        fixture.advance_ms(MAX_PRODUCER_PAUSE.as_millis());
        assert_eq!(fixture.wait_for_expiry(), (expected_ms, SkipReason::Silent));
    }
}

#[test]
fn leader_declines_in_advance_once_more_than_f_voters_will_skip_it() {
    let mut fixture = Fixture::new();
    (0..OWN_INDEX - 3).for_each(|_| fixture.finalize_view(&[19]));
    assert_eq!(
        fixture.monitor.list_skip_notices(),
        [(fixture.view + 2, 19)]
    );
    let view = fixture.view + 3;
    let results = [0, 1, 2, 3, 4, 5, 5, 6].map(|index| {
        fixture.monitor.record_skip_notice(index, view);
        fixture.monitor.decline_next_turn()
    });
    assert_eq!(results[6..], [None, Some(view)]);
}

#[test]
fn upcoming_leaders_omit_each_view_that_will_be_skipped() {
    let mut fixture = Fixture::new();
    fixture.silent_indexes = vec![0, 1, 2];
    fixture.set_substitutes(2..3);
    fixture.set_availability(3..4, Availability::NotVoting);
    fixture.monitor.record_decline(5, fixture.view + 5);
    let list_leaders = |fixture: &Fixture| {
        Vec::from_iter(
            fixture
                .monitor
                .list_upcoming_leaders(3)
                .iter()
                .map(|(_, leader)| *leader),
        )
    };
    assert_eq!(list_leaders(&fixture)[..2], [0, 1]);
    fixture.advance_ms(500);
    assert_eq!(list_leaders(&fixture), [12, 4, 6]);
}

#[test]
fn first_of_adjacent_replaced_leaders_returns_once_its_votes_show_that_it_has_caught_up() {
    let mut fixture = Fixture::new();
    fixture.count_turns(1, |_| vec![1, 2, 3]);
    fixture.set_substitutes(1..4);
    assert_eq!(fixture.count_turns(1, |_| Vec::new()), [1; PRODUCER_COUNT]);
    fixture.finalize_view(&[]);
    assert_eq!(fixture.monitor.find_expiry(), Some(SkipReason::Returning));
    assert_eq!(
        fixture.monitor.record_nullification(fixture.view),
        Some((1, SkipReason::Returning))
    );
    fixture.enter_next_view();
    assert_eq!(fixture.monitor.find_expiry(), None);
}

#[test]
fn producer_that_has_seen_no_votes_returns_no_leader() {
    let mut fixture = Fixture::new();
    fixture.monitor = TurnMonitor::new(fixture.epoch.clone(), OWN_INDEX);
    fixture.set_substitutes(0..1);
    fixture.monitor.enter_view(fixture.view, fixture.now);
    assert_eq!(fixture.monitor.find_expiry(), None);
}

#[test]
fn elected_leader_outlasts_a_change_of_the_schedule() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.monitor.elect_leader(fixture.view + 1), 1);
    fixture.set_substitutes(1..3);
    let leaders = [1, 2].map(|offset| fixture.monitor.elect_leader(fixture.view + offset));
    assert_eq!(leaders, [1, 12]);
}

#[test]
fn block_holders_are_its_leader_and_its_voters_until_they_miss_a_status() {
    let mut fixture = Fixture::new();
    for index in [3, 4] {
        (fixture.monitor).record_notarize_vote(index, fixture.view, BLOCK_ID, fixture.now);
    }
    fixture.silent_indexes = vec![0, 3];
    let holders = [100, 40].map(|duration_ms| {
        fixture.advance_ms(duration_ms);
        Vec::from_iter(fixture.monitor.list_block_holders(fixture.view))
    });
    assert_eq!(holders, [vec![0, 3, 4], vec![4]]);
}

#[test]
fn stalled_voters_end_a_view_only_if_it_can_be_nullified_without_them() {
    for (stalled_count, expected) in [(6, Some(SkipReason::PeerVotes)), (7, None)] {
        let mut fixture = Fixture::new();
        fixture.set_availability(1..1 + stalled_count, Availability::Stalled);
        (fixture.monitor).record_nullify_vote(10, fixture.view, fixture.now);
        fixture.advance_ms(2_000);
        assert_eq!(fixture.monitor.find_expiry(), expected);
    }
}

/// All vote at once, and the quorum replays for 300 ms. Producer 3 needs 400 ms more.
#[test]
fn early_vote_is_late_if_its_replay_ends_long_after_the_quorums() {
    let mut fixture = Fixture::new();
    for _ in 0..PRODUCER_COUNT {
        for index in 0..PRODUCER_COUNT {
            let replay_time =
                fixture.now + Duration::from_millis(if index == 3 { 1_200 } else { 800 });
            (fixture.monitor).record_early_vote(index, fixture.view, Some(replay_time));
            (fixture.monitor).record_early_vote(index, fixture.view, None);
        }
        fixture.finalize_view(&[]);
    }
    let is_skipped = |index: &usize| fixture.monitor.create_report(*index).skip_reason.is_some();
    assert_eq!(Vec::from_iter((0..PRODUCER_COUNT).filter(is_skipped)), [3]);
    assert!(fixture.monitor.is_prompt(4));
}

#[test]
fn lagging_voters_end_only_a_view_that_one_has_given_up_and_the_others_can_nullify() {
    for (lagging_count, view_distance, has_nullifier, expected) in [
        (6, 1, true, Some(SkipReason::PeerVotes)),
        (5, 1, true, None),
        (7, 1, true, None),
        (6, 1, false, None),
        (6, 0, true, None),
    ] {
        let mut fixture = Fixture::new();
        let (monitor, view) = (&mut fixture.monitor, fixture.view);
        for index in 2..2 + lagging_count {
            (monitor.liveness).record_missing_view(index, Some(view - view_distance));
        }
        if has_nullifier {
            monitor.record_nullify_vote(1, view, fixture.now);
        }
        assert_eq!(monitor.find_expiry(), expected, "{lagging_count} lag");
    }
}

#[test]
fn notarized_view_whose_stream_has_another_body_ends_after_two_slots() {
    let mut fixture = Fixture::new();
    fixture.monitor.record_block(fixture.view);
    (fixture.monitor).record_notarization(fixture.view, BLOCK_ID, fixture.now);
    fixture.monitor.record_wrong_body(fixture.view);
    assert_eq!(fixture.wait_for_expiry(), (1_000, SkipReason::Declined));
}

#[test]
fn stalled_voter_that_the_quorum_needs_gets_its_time_unless_views_have_ended_without_it() {
    for (view_count, expected) in [(0, SkipReason::Timeout), (2, SkipReason::PeerVotes)] {
        let mut fixture = Fixture::new();
        fixture.silent_indexes = Vec::from_iter(10..16);
        fixture.set_availability(16..17, Availability::Stalled);
        (0..view_count).for_each(|_| fixture.finalize_view(&[]));
        assert_eq!(fixture.wait_for_expiry().1, expected);
    }
}

#[test]
fn substitute_does_not_inherit_the_decline_of_the_leader_that_it_replaces() {
    let mut fixture = Fixture::new();
    fixture.monitor.record_decline(1, fixture.view + 1);
    fixture.set_substitutes(1..2);
    fixture.silent_indexes = vec![1];
    fixture.finalize_view(&[]);
    assert_eq!(fixture.monitor.find_expiry(), None);
}

#[test]
fn leader_gives_its_own_view_up_once_its_build_is_stuck() {
    let mut fixture = Fixture::new();
    (0..OWN_INDEX).for_each(|_| fixture.finalize_view(&[]));
    fixture.silent_indexes = Vec::from_iter(0..6);
    fixture.monitor.set_build_stuck(fixture.view, true);
    assert_eq!(fixture.wait_for_expiry(), (1_000, SkipReason::Declined));
}
