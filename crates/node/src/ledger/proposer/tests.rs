use std::ops::Range;
use std::time::Duration;

use meterchain_chain::ChainState;
use meterchain_testkit::TestChain;
use meterchain_types::{Block, get_block_time_us};
use oneshot::error::TryRecvError;

use super::*;

/// The leader of view 2, shortly after the block time of view 1.
struct Fixture {
    proposer: Proposer,
    fork_choice: ForkChoice,
    sync_status: SyncStatus,
    now: Now,
    /// The views that will have no block.
    empty_views: Range<u64>,
    genesis_id: Hash,
    parent: (Block, ChainState),
}

impl Fixture {
    fn new() -> Self {
        let mut chain = TestChain::default();
        let genesis = chain.head.clone();
        let block = chain.append_block(&[]);
        let mut fork_choice = ForkChoice::new(genesis.clone(), vec![genesis.header.clone()]);
        fork_choice.record_entry(Round { epoch: 0, view: 1 });
        Self {
            proposer: Proposer::new(Some(chain.get_leader_keys().signing_key().public_key())),
            fork_choice,
            sync_status: SyncStatus::Current,
            now: Now {
                uptime: Uptime::ZERO,
                wall_us: get_block_time_us(block.header.slot).unwrap() + 20_000,
            },
            empty_views: 0..0,
            genesis_id: genesis.header.id(),
            parent: (block, chain.head),
        }
    }

    fn accept_parent(&mut self) {
        let (block, state) = self.parent.clone();
        self.fork_choice.record_valid_block(block, state);
        (self.fork_choice).record_notarization(Round { epoch: 0, view: 1 }, self.parent.0.id());
    }

    fn begin_turn(&mut self, parent_view: u64) -> oneshot::Receiver<Hash> {
        let view = ViewContext {
            epoch: 0,
            view: 2,
            parent_view,
            parent_id: [self.genesis_id, self.parent.0.id()][parent_view as usize],
        };
        let (reply, receiver) = oneshot::channel();
        self.fork_choice.record_entry(Round::of_view(&view));
        self.proposer.begin_turn(view, reply, self.now);
        receiver
    }

    fn poll_action(&mut self) -> Option<ProposerAction> {
        let is_round_empty = |round: Round| self.empty_views.contains(&round.view);
        (self.proposer).poll_action(
            &self.fork_choice,
            &is_round_empty,
            self.sync_status,
            self.now,
        )
    }

    /// Returns each action of the next `duration_ms` with its time. Steps are 200 ms apart.
    fn run_for(&mut self, duration_ms: u64) -> Vec<String> {
        let end_time = self.now.uptime + Duration::from_millis(duration_ms);
        let mut actions = Vec::new();
        loop {
            while let Some(action) = self.poll_action() {
                let name = match action {
                    ProposerAction::Start(_) => "start".into(),
                    ProposerAction::Publish(_) => "publish".into(),
                    ProposerAction::Seal(_) => "seal".into(),
                    ProposerAction::Declined(_, reason) => format!("{reason:?}"),
                    ProposerAction::Step { .. } => {
                        let next_time = self.now.uptime + Duration::from_millis(200);
                        self.proposer
                            .finish_step(next_time, self.now.uptime, || false);
                        "step".into()
                    }
                    _ => "discard".into(),
                };
                actions.push(format!("{name} {}", self.now.uptime.as_millis()));
            }
            if self.now.uptime == end_time {
                return actions;
            }
            let deadline = self.proposer.get_deadline(self.now.uptime);
            let time = deadline.unwrap_or(end_time).min(end_time);
            self.now.wall_us += (time - self.now.uptime).as_micros() as u64;
            self.now.uptime = time;
        }
    }
}

#[test]
fn draft_is_published_with_the_turn_and_sealed_on_the_slot_boundary() {
    let mut fixture = Fixture::new();
    assert!(fixture.run_for(10).is_empty());
    fixture.accept_parent();
    assert_eq!(fixture.run_for(240), ["start 10", "step 10", "step 210"]);
    let _receiver = fixture.begin_turn(1);
    let expected = ["publish 250", "step 250", "step 450", "seal 480"];
    assert_eq!(fixture.run_for(1_000), expected);
}

#[test]
fn draft_runs_through_the_views_that_will_have_no_block() {
    for (empty_views, expected) in [
        (
            2..4,
            &["start 0", "step 0", "step 200", "publish 300", "step 300"][..],
        ),
        (2..3, &["start 300", "publish 300", "step 300"]),
    ] {
        let mut fixture = Fixture::new();
        let leader = fixture.parent.1.schedule.get_leader(4).unwrap();
        fixture.proposer = Proposer::new(Some(leader.public_key));
        fixture.empty_views = empty_views;
        fixture.accept_parent();
        let mut actions = Vec::new();
        for view in 2..=4 {
            actions.extend(fixture.run_for(100));
            fixture.fork_choice.record_entry(Round { epoch: 0, view });
        }
        let view = ViewContext {
            epoch: 0,
            view: 4,
            parent_view: 1,
            parent_id: fixture.parent.0.id(),
        };
        let (reply, _receiver) = oneshot::channel();
        fixture.proposer.begin_turn(view, reply, fixture.now);
        actions.extend(fixture.run_for(0));
        assert_eq!(actions, expected);
    }
}

#[test]
fn late_draft_executes_while_it_waits_for_a_distant_quorum() {
    let mut fixture = Fixture::new();
    fixture.proposer.round_trip = Duration::from_millis(220);
    fixture.run_for(470);
    fixture.accept_parent();
    let expected = ["start 470", "step 470", "step 670", "step 870"];
    assert_eq!(fixture.run_for(1_000), expected);
}

#[test]
fn draft_for_another_parent_or_a_later_slot_is_never_published() {
    for (parent_view, clock_jump_us) in [(0, 0), (1, 2_000_000)] {
        let mut fixture = Fixture::new();
        fixture.now.wall_us += clock_jump_us;
        fixture.accept_parent();
        fixture.run_for(50);
        fixture.now.wall_us -= clock_jump_us;
        let _receiver = fixture.begin_turn(parent_view);
        assert_eq!(fixture.run_for(0), ["start 50", "publish 50", "step 50"]);
    }
}

#[test]
fn draft_whose_turn_begins_after_its_slot_keeps_that_slot() {
    for delay_ms in [500, 900] {
        let mut fixture = Fixture::new();
        fixture.accept_parent();
        fixture.run_for(delay_ms);
        let _receiver = fixture.begin_turn(1);
        let expected = [("publish", 0), ("step", 0), ("seal", 50)]
            .map(|(name, time_ms)| format!("{name} {}", delay_ms + time_ms));
        assert_eq!(fixture.run_for(1_000), expected);
    }
}

#[test]
fn draft_is_discarded_once_its_view_has_passed() {
    let mut fixture = Fixture::new();
    fixture.accept_parent();
    fixture.run_for(0);
    for (view, expected) in [(2, &[][..]), (3, &["discard 0"])] {
        fixture.fork_choice.record_entry(Round { epoch: 0, view });
        assert_eq!(fixture.run_for(0), expected);
    }
}

#[test]
fn turn_is_declined_without_the_parent_or_while_behind() {
    for (sync_status, expected) in [
        (SyncStatus::Lagging, "ParentMissing 100"),
        (SyncStatus::Behind, "Behind 0"),
    ] {
        let mut fixture = Fixture::new();
        fixture.sync_status = sync_status;
        let mut receiver = fixture.begin_turn(1);
        assert_eq!(fixture.run_for(1_000), [expected]);
        assert_eq!(receiver.try_recv(), Err(TryRecvError::Closed));
    }
}

#[test]
fn ready_parent_wins_over_an_elapsed_timeout() {
    let mut fixture = Fixture::new();
    let _receiver = fixture.begin_turn(1);
    fixture.now.uptime += 2 * PARENT_TIMEOUT;
    fixture.accept_parent();
    assert_eq!(fixture.run_for(0), ["start 200", "publish 200", "step 200"]);
}

#[test]
fn leader_whose_clock_is_behind_seals_before_the_voters_time_out() {
    let mut fixture = Fixture::new();
    fixture.now.wall_us -= 5_000_000;
    fixture.accept_parent();
    let _receiver = fixture.begin_turn(1);
    assert_eq!(fixture.run_for(5_000).last().unwrap(), "seal 600");
}

#[test]
fn turn_that_the_engine_has_left_is_discarded() {
    let mut fixture = Fixture::new();
    fixture.accept_parent();
    let receiver = fixture.begin_turn(1);
    fixture.run_for(10);
    drop(receiver);
    assert_eq!(fixture.run_for(1_000), ["discard 10"]);
}

#[test]
fn turn_after_a_skipped_view_fills_the_missed_slot_until_the_backlog_is_gone() {
    for (backlog_ms, round_trip_ms, expected_seal_ms) in [
        (0, 0, 50),
        (120, 0, 130),
        (900, 0, 220),
        (0, 220, 50),
        (900, 220, 440),
        (900, 9_000, 500),
    ] {
        let mut fixture = Fixture::new();
        fixture.proposer.round_trip = Duration::from_millis(round_trip_ms);
        let _receiver = fixture.begin_turn(0);
        let mut time_ms = 0;
        loop {
            fixture.now.uptime = Duration::from_millis(time_ms);
            match fixture.poll_action() {
                Some(ProposerAction::Publish(plan)) => {
                    assert_eq!(plan.slot, fixture.parent.0.header.slot)
                }
                Some(ProposerAction::Step { .. }) => {
                    let pause = Duration::from_millis(if time_ms < backlog_ms { 0 } else { 20 });
                    let start_time = fixture.now.uptime;
                    time_ms += 10;
                    let now = Duration::from_millis(time_ms);
                    (fixture.proposer).finish_step(start_time + pause, now, || pause.is_zero());
                }
                Some(ProposerAction::Seal(_)) => break,
                Some(_) => {}
                None => time_ms += 1,
            }
        }
        assert_eq!(time_ms, expected_seal_ms);
    }
}

#[test]
fn waits_for_the_quorum_do_not_end_a_late_block_that_has_a_backlog() {
    let mut fixture = Fixture::new();
    fixture.proposer.round_trip = Duration::from_millis(220);
    let _receiver = fixture.begin_turn(0);
    loop {
        let now = fixture.now;
        match fixture.poll_action() {
            Some(ProposerAction::Step { .. }) => {
                (fixture.proposer).finish_step(now.uptime + STEP_TIME, now.uptime, || true);
            }
            Some(ProposerAction::Seal(_)) => break,
            Some(_) => {}
            None => fixture.now.uptime += Duration::from_millis(1),
        }
    }
    assert_eq!(fixture.now.uptime.as_millis(), 440);
}
