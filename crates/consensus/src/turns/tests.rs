use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use meterchain_platform::DelayKind;
use meterchain_types::{EpochConfig, Producer, Version};

use super::{SkipReason, TurnMonitor};

const PRODUCER_COUNT: usize = 21;
const OWN_INDEX: usize = 20;

/// Producer 20 of epoch 0, in which producer `view mod 21` leads.
struct Fixture {
    monitor: TurnMonitor,
    now: SystemTime,
    view: u64,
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
        let monitor = TurnMonitor::new(Arc::new(epoch), OWN_INDEX);
        let mut fixture = Self {
            monitor,
            now: SystemTime::UNIX_EPOCH,
            view: 0,
        };
        fixture.monitor.enter_view(0, fixture.now);
        (0..42).for_each(|_| fixture.finalize_view(&[]));
        fixture
    }

    fn get_leader(&self) -> usize {
        self.view as usize % PRODUCER_COUNT
    }

    fn send_beacons(&mut self, count: u32, interval_ms: u64) {
        for index in 1..=count {
            self.now += Duration::from_millis(interval_ms);
            let elapsed = index * Duration::from_millis(25);
            self.monitor
                .record_beacon(self.get_leader(), self.view, elapsed, self.now);
        }
    }

    fn enter_next_view(&mut self) {
        self.view += 1;
        self.monitor.enter_view(self.view, self.now);
    }

    /// Runs a view of 500 ms in which all but `late_voters` vote in time.
    fn finalize_view(&mut self, late_voters: &[usize]) {
        self.send_beacons(20, 25);
        for index in (0..PRODUCER_COUNT).filter(|index| !late_voters.contains(index)) {
            self.monitor
                .record_notarize_vote(index, self.view, self.now);
        }
        self.monitor.record_notarization(self.view, self.now);
        self.monitor.record_finalization();
        self.enter_next_view();
    }

    /// Returns the milliseconds until the view ends early, and the reason, if the probe that comes
    /// first is answered at once.
    fn get_expiry(&mut self) -> Option<(u128, SkipReason)> {
        let mut expiry = self.monitor.get_expiry()?;
        if expiry.reason.is_none() {
            self.answer_probe(expiry.time, 0..14, 0);
            expiry = self.monitor.get_expiry()?;
        }
        let delay = expiry.time.duration_since(self.now).unwrap_or_default();
        Some((delay.as_millis(), expiry.reason?))
    }

    fn answer_probe(&mut self, time: SystemTime, peers: Range<usize>, round_trip_ms: u64) {
        self.monitor.start_probe(time);
        for peer in peers {
            (self.monitor).record_reply(peer, time, time + Duration::from_millis(round_trip_ms));
        }
    }

    fn wait_and_nullify(&mut self) {
        let (delay_ms, reason) = self.get_expiry().unwrap();
        self.now += Duration::from_millis(delay_ms as u64);
        self.monitor.expire(reason);
        self.monitor.record_nullification(self.view, self.now);
        self.enter_next_view();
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
                self.wait_and_nullify();
            } else {
                turn_counts[self.get_leader()] += 1;
                self.finalize_view(&late_voters(self.get_leader()));
            }
        }
        turn_counts
    }
}

#[test]
fn view_ends_when_beacons_stop_or_fall_behind_but_not_after_the_proposal() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.get_expiry(), Some((120, SkipReason::Silent)));
    fixture.send_beacons(10, 25);
    assert_eq!(fixture.get_expiry(), Some((120, SkipReason::Silent)));
    fixture.monitor.record_proposal(fixture.view, fixture.now);
    assert_eq!(fixture.get_expiry(), None);

    fixture.enter_next_view();
    fixture.send_beacons(4, 55);
    assert_eq!(fixture.get_expiry(), Some((0, SkipReason::Silent)));
}

#[test]
fn silent_leader_gets_the_time_that_a_fresh_round_trip_to_a_quorum_explains() {
    let mut fixture = Fixture::new();
    let probe_time = fixture.monitor.get_expiry().unwrap().time;
    fixture.answer_probe(probe_time, 1..14, 2);
    assert_eq!(fixture.monitor.get_expiry(), None);
    for (peer, round_trip_ms) in [(14, 160), (15, 5_000)] {
        let time = probe_time + Duration::from_millis(round_trip_ms);
        fixture.monitor.record_reply(peer, probe_time, time);
        assert_eq!(fixture.get_expiry(), Some((390, SkipReason::Silent)));
    }
}

#[test]
fn at_most_f_views_end_early_between_two_finalizations() {
    let mut fixture = Fixture::new();
    (0..6).for_each(|_| fixture.wait_and_nullify());
    assert_eq!(fixture.get_expiry(), None);
    fixture.finalize_view(&[]);
    fixture.wait_and_nullify();
    // Seven leaders have now reached the limit of 120 ms, so it is typical.
    assert_eq!(fixture.get_expiry(), Some((310, SkipReason::Silent)));
}

#[test]
fn seven_nullify_votes_end_a_view_and_six_do_not() {
    let mut fixture = Fixture::new();
    fixture.monitor.record_proposal(fixture.view, fixture.now);
    (1..7).for_each(|index| fixture.monitor.record_nullify_vote(index, fixture.view));
    assert_eq!(fixture.get_expiry(), None);
    fixture.monitor.record_nullify_vote(7, fixture.view);
    assert_eq!(fixture.get_expiry(), Some((0, SkipReason::PeerVotes)));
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
fn late_voter_keeps_one_turn_in_16_and_gets_all_back_when_it_recovers() {
    let mut fixture = Fixture::new();
    fixture.count_turns(1, |_| vec![3]);
    assert_eq!(fixture.count_turns(32, |_| vec![3])[2..5], [32, 2, 32]);
    fixture.count_turns(1, |_| Vec::new());
    assert_eq!(fixture.count_turns(4, |_| Vec::new())[3], 4);
}

#[test]
fn turn_that_fails_late_is_retried_after_two_rotations() {
    let mut fixture = Fixture::new();
    fixture.send_beacons(19, 25);
    fixture.wait_and_nullify();
    assert_eq!(
        fixture.monitor.create_report(0).skip_reason,
        Some(SkipReason::FailedTurns)
    );
    assert_eq!(fixture.count_turns(1, |_| Vec::new())[0], 0);
    assert_eq!(fixture.count_turns(3, |_| Vec::new())[0], 3);
}

#[test]
fn producer_declines_one_turn_after_a_small_block_and_three_after_the_next() {
    let mut fixture = Fixture::new();
    for expected_turn_counts in [&[0][..], &[0, 0, 0]] {
        while fixture.get_leader() != OWN_INDEX {
            fixture.finalize_view(&[]);
        }
        assert!(!fixture.monitor.is_skipped(fixture.view));
        fixture.monitor.record_small_block(fixture.view);
        fixture.finalize_view(&[]);
        for &expected in expected_turn_counts {
            assert_eq!(fixture.count_turns(1, |_| Vec::new())[OWN_INDEX], expected);
        }
    }
}

#[test]
fn only_the_leader_extends_a_view_without_a_proposal_and_only_up_to_the_limit() {
    let mut fixture = Fixture::new();
    let (entry_time, view) = (fixture.now, fixture.view);
    let get_time = |time_ms| entry_time + Duration::from_millis(time_ms);
    for (sender, time_ms, expected_ms) in [(1, 400, 850), (0, 400, 1_400), (0, 3_900, 4_000)] {
        (fixture.monitor).record_extension(sender, view, get_time(time_ms));
        let (expiry, deadline) =
            (fixture.monitor).extend_timeouts(get_time(850), get_time(time_ms));
        assert_eq!(
            (expiry.is_none(), deadline),
            (sender == 0, get_time(expected_ms))
        );
    }
}

#[test]
fn recent_request_of_the_leader_extends_a_view_that_starts_after_it() {
    for (sender, age_ms, expected_ms) in [(1, 100, Some(900)), (2, 100, None), (1, 1_000, None)] {
        let mut fixture = Fixture::new();
        (fixture.monitor).record_extension(sender, fixture.view + 1, fixture.now);
        fixture.now += Duration::from_millis(age_ms);
        fixture.monitor.enter_view(fixture.view + 1, fixture.now);
        let (expiry, deadline) = fixture.monitor.extend_timeouts(fixture.now, fixture.now);
        let remaining_ms = deadline.duration_since(fixture.now).unwrap().as_millis();
        assert_eq!(expiry.is_none().then_some(remaining_ms), expected_ms);
    }
}

#[test]
fn long_run_requests_an_extension_at_once() {
    for (kind, expected_count) in [(DelayKind::DiskWait, 0), (DelayKind::LongRun, 1)] {
        let Fixture {
            mut monitor,
            now,
            view,
        } = Fixture::new();
        monitor.record_disk_wait(view, kind, now);
        assert_eq!(monitor.poll_extension(now).unwrap().len(), expected_count);
    }
}

#[test]
fn announced_chunks_extend_a_view_by_their_size_and_cost_no_turn_if_they_arrive_early() {
    let mut fixture = Fixture::new();
    let (leader, other) = ("producer".parse().ok(), "other".parse().ok());
    for (sender, byte_count, expected_ms) in [
        (other, 50_000, 850),
        (leader, 50_000, 1_800),
        (leader, 50_000, 2_600),
        (leader, u32::MAX, 4_000),
    ] {
        let get_time = |time_ms| fixture.now + Duration::from_millis(time_ms);
        (fixture.monitor).record_transfer(sender, fixture.view, byte_count, fixture.now);
        let (_, deadline) = fixture.monitor.extend_timeouts(get_time(850), fixture.now);
        assert_eq!(deadline, get_time(expected_ms));
    }
    fixture.finalize_view(&[]);
    assert_eq!(fixture.count_turns(8, |_| Vec::new())[..2], [8, 8]);
}

/// Announces 243 KB, and returns after `delay_ms`.
fn create_transfer_fixture(has_arrived: bool, delay_ms: u64) -> Fixture {
    let mut fixture = Fixture::new();
    let leader = "producer".parse().ok();
    (fixture.monitor).record_transfer(leader, fixture.view, 243_000, fixture.now);
    fixture.now += Duration::from_millis(delay_ms);
    if has_arrived {
        (fixture.monitor).record_transfer(leader, fixture.view, 0, fixture.now);
    }
    fixture
}

#[test]
fn arrival_of_the_announced_chunks_shortens_the_extension_by_their_speed() {
    for (has_arrived, delay_ms, expected_ms) in
        [(true, 20, 1_060), (true, 500, 2_500), (false, 20, 3_980)]
    {
        let mut fixture = create_transfer_fixture(has_arrived, delay_ms);
        let (_, deadline) = fixture.monitor.extend_timeouts(fixture.now, fixture.now);
        assert_eq!(deadline, fixture.now + Duration::from_millis(expected_ms));
    }
}

#[test]
fn prompt_beacon_after_the_announced_chunks_restores_the_age_limit() {
    for (has_arrived, elapsed_ms, age_ms, has_request, expected) in [
        (true, 25, 0, false, Some(SkipReason::Silent)),
        (false, 25, 0, false, None),
        (true, 15, 10, false, None),
        (true, 25, 100, false, None),
        (true, 25, 0, true, None),
    ] {
        let mut fixture = create_transfer_fixture(has_arrived, 20);
        if has_request {
            (fixture.monitor).record_extension(0, fixture.view, fixture.now);
        }
        fixture.now += Duration::from_millis(elapsed_ms + age_ms - 20);
        let elapsed = Duration::from_millis(elapsed_ms);
        (fixture.monitor).record_beacon(0, fixture.view, elapsed, fixture.now);
        assert_eq!(fixture.get_expiry().map(|(_, reason)| reason), expected);
    }
}

/// A player causes such requests with draws that reserve 100 million fuel and run for 4 ms.
#[test]
#[should_panic(expected = "known issue: a draw's request delays the skip of a failed leader")]
fn known_issue_failed_leader_is_skipped_within_its_slot_after_a_request() {
    let is_skipped = |has_request: bool| {
        let mut fixture = Fixture::new();
        if has_request {
            (fixture.monitor).record_extension(0, fixture.view, fixture.now);
        }
        fixture.send_beacons(8, 25);
        fixture
            .get_expiry()
            .is_some_and(|(delay_ms, _)| delay_ms < 300)
    };
    assert!(is_skipped(false));
    assert!(
        is_skipped(true),
        "known issue: a draw's request delays the skip of a failed leader"
    );
}

#[test]
fn leader_that_extends_its_view_loses_a_turn_for_each_slot() {
    let mut fixture = Fixture::new();
    fixture.now += Duration::from_millis(4_000);
    (fixture.monitor).record_extension(0, fixture.view, fixture.now);
    fixture.finalize_view(&[]);
    assert_eq!(fixture.count_turns(8, |_| Vec::new())[..2], [4, 8]);
}

#[test]
fn only_a_late_replay_of_a_proposal_outweighs_the_peers_votes() {
    for (has_proposal, end_ms, expected_ms) in [
        (true, 600, 0),
        (false, 3_000, 0),
        (true, 2_000, 3_000),
        (true, 3_500, 4_000),
    ] {
        let Fixture {
            mut monitor,
            now,
            view,
        } = Fixture::new();
        let get_time = |time_ms| now + Duration::from_millis(time_ms);
        monitor.set_replaying(true, now);
        if has_proposal {
            monitor.record_proposal(view, get_time(500));
        }
        (0..7).for_each(|signer| monitor.record_nullify_vote(signer, view));
        for is_replaying in [true, false] {
            let (expiry, _) = monitor.extend_timeouts(get_time(1_500), get_time(end_ms));
            assert_eq!(
                expiry.unwrap().time,
                get_time(expected_ms),
                "{is_replaying}"
            );
            monitor.set_replaying(false, get_time(end_ms));
        }
    }
}

#[test]
fn late_replay_of_one_voter_extends_the_view_of_another() {
    let (mut slow, mut fast) = (Fixture::new(), Fixture::new());
    let (entry_time, view) = (slow.now, slow.view);
    let get_time = |time_ms| entry_time + Duration::from_millis(time_ms);
    slow.monitor.set_replaying(true, entry_time);
    slow.monitor.record_proposal(view, get_time(500));
    fast.monitor.record_proposal(view, get_time(500));
    for (time_ms, expected_ms) in [(800, 1_500), (1_400, 2_400)] {
        let now = get_time(time_ms);
        for view in slow.monitor.poll_extension(now).unwrap() {
            fast.monitor.record_extension(1, view, now);
        }
        let (_, deadline) = fast.monitor.extend_timeouts(get_time(1_500), now);
        assert_eq!(deadline, get_time(expected_ms));
    }
}

#[test]
fn views_between_two_final_blocks_share_one_limit() {
    let mut fixture = Fixture::new();
    let start_time = fixture.now;
    for (is_final, expected_ms) in [(false, 3_000), (false, 4_000), (true, 7_000)] {
        if is_final {
            fixture.monitor.record_finalization();
        }
        let (leader, deadline) = (fixture.get_leader(), fixture.now);
        fixture.now += Duration::from_secs(2);
        (fixture.monitor).record_extension(leader, fixture.view, fixture.now);
        let (_, deadline) = fixture.monitor.extend_timeouts(deadline, fixture.now);
        assert_eq!(deadline, start_time + Duration::from_millis(expected_ms));
        fixture.enter_next_view();
    }
}

/// A producer of release 0.3.0 votes to nullify at the configured timeout.
#[test]
fn raised_view_timeout_ends_once_the_view_cannot_become_final() {
    let mut fixture = Fixture::new();
    for _ in 0..7 {
        fixture.now += Duration::from_millis(1_500);
        fixture.monitor.record_timeout();
        (fixture.monitor).record_nullification(fixture.view, fixture.now);
        fixture.enter_next_view();
    }
    (10..16).for_each(|index| fixture.monitor.set_reachable(index, false));
    let (_, deadline) = fixture.monitor.extend_timeouts(fixture.now, fixture.now);
    assert_eq!(deadline, fixture.now + Duration::from_secs(3));
    fixture.monitor.record_nullify_vote(16, fixture.view);
    let (_, deadline) = fixture.monitor.extend_timeouts(fixture.now, fixture.now);
    assert_eq!(deadline, fixture.now);
}
