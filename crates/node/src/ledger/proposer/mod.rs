//! Decides when this node drafts, builds, seals or declines a block.
//!
//! The next leader starts a draft while the parent is being notarized and stored. No byte of a
//! draft leaves the node before the engine grants its view. Discarding one therefore reveals no
//! draw, and each view still has at most one published block.

mod build;
mod policy;
#[cfg(test)]
mod tests;

use std::time::Duration;

use meterchain_chain::ChainState;
use meterchain_consensus::ViewContext;
use meterchain_types::{Hash, PublicKey, get_slot};
use tokio::sync::oneshot;

pub(super) use self::build::Build;
pub(super) use self::policy::RecentBlockSizes;
use self::policy::{
    MAX_BUILD_TIME, MAX_DRAFT_TIME, MAX_RECOVERY_TIME, MIN_INTERVAL, MIN_RECOVERY_TIME,
    PARENT_TIMEOUT,
};
use super::block_sync::SyncStatus;
use super::fork_choice::ForkChoice;
use super::{Now, get_time_until_slot};
use crate::timer::Uptime;
use crate::wire::Round;

/// The position of a block that is being built.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct BuildPlan {
    pub view: ViewContext,
    pub slot: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DeclineReason {
    /// The node lacks several final blocks.
    Behind,
    /// The parent was not replayed within [`PARENT_TIMEOUT`].
    ParentMissing,
}

/// What the ledger must do with its [`Build`].
#[derive(Debug)]
pub(super) enum ProposerAction {
    /// Replace it with an unpublished one.
    Start(BuildPlan),
    Publish(BuildPlan),
    /// Execute one step, and pass the result to [`Proposer::schedule_step`].
    Step {
        seal_time: Uptime,
    },
    /// Seal it and send the block's id.
    Seal(oneshot::Sender<Hash>),
    Discard,
    /// The turn has been answered with its parent, which ends the epoch.
    RepeatedBoundary(ViewContext),
    /// The turn has been dropped, which makes the engine skip the view at once.
    Declined(ViewContext, DeclineReason),
}

/// A view that the engine has given to this node. Dropping it declines the view.
struct Turn {
    view: ViewContext,
    reply: oneshot::Sender<Hash>,
    parent_deadline: Uptime,
}

struct Schedule {
    plan: BuildPlan,
    next_step_time: Uptime,
    /// No step starts at or after this time.
    end_time: Uptime,
    seal_time: Uptime,
    /// A backlog postpones the seal until this time at the latest.
    latest_seal_time: Uptime,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Drafting(Schedule),
    AwaitingParent(Turn, Option<Schedule>),
    Building(Turn, Schedule),
}

pub(super) struct Proposer {
    /// `None` on a follower.
    public_key: Option<PublicKey>,
    state: State,
    /// The latest round that the engine has given to this node.
    granted_round: Round,
}

impl Proposer {
    pub fn new(public_key: Option<PublicKey>) -> Self {
        Self {
            public_key,
            state: State::Idle,
            granted_round: Round::default(),
        }
    }

    pub fn begin_turn(&mut self, view: ViewContext, reply: oneshot::Sender<Hash>, now: Now) {
        let turn = Turn {
            view,
            reply,
            parent_deadline: now.uptime + PARENT_TIMEOUT,
        };
        let draft = match std::mem::take(&mut self.state) {
            State::Drafting(draft) | State::AwaitingParent(_, Some(draft)) => Some(draft),
            _ => None,
        };
        self.granted_round = Round::of_view(&view);
        self.state = State::AwaitingParent(turn, draft);
    }

    /// Returns the view that the engine has given to this node and that is still unanswered.
    pub fn get_turn(&self) -> Option<&ViewContext> {
        match &self.state {
            State::AwaitingParent(turn, _) | State::Building(turn, _) => Some(&turn.view),
            State::Idle | State::Drafting(_) => None,
        }
    }

    pub fn schedule_step(&mut self, time: Uptime) {
        if let State::Drafting(schedule) | State::Building(_, schedule) = &mut self.state {
            schedule.next_step_time = time;
        }
    }

    /// Returns whether the seal is due before another step, and a backlog may postpone it.
    pub fn can_postpone_seal(&self, now: Uptime) -> bool {
        matches!(&self.state, State::Building(_, schedule) if schedule.get_postponed_time(now) > schedule.seal_time)
    }

    pub fn postpone_seal(&mut self, now: Uptime) {
        if let State::Building(_, schedule) = &mut self.state {
            schedule.seal_time = schedule.seal_time.max(schedule.get_postponed_time(now));
            schedule.end_time = schedule.seal_time;
        }
    }

    /// Returns when [`Self::poll_action`] has an action although nothing else has changed.
    pub fn get_deadline(&self, now: Uptime) -> Option<Uptime> {
        match &self.state {
            State::Idle => None,
            State::Drafting(draft) => {
                (draft.next_step_time.max(now) < draft.end_time).then_some(draft.next_step_time)
            }
            State::AwaitingParent(turn, _) => Some(turn.parent_deadline),
            State::Building(_, schedule) => Some(schedule.next_step_time.min(schedule.end_time)),
        }
    }

    pub fn poll_action(
        &mut self,
        fork_choice: &ForkChoice,
        sync_status: SyncStatus,
        now: Now,
    ) -> Option<ProposerAction> {
        let action;
        (self.state, action) = match std::mem::take(&mut self.state) {
            State::Idle => self.poll_draft(None, fork_choice, now),
            State::Drafting(draft) => self.poll_draft(Some(draft), fork_choice, now),
            State::AwaitingParent(turn, _) | State::Building(turn, _) if turn.reply.is_closed() => {
                (State::Idle, Some(ProposerAction::Discard))
            }
            State::AwaitingParent(turn, draft) => {
                poll_parent(turn, draft, fork_choice, sync_status, now)
            }
            State::Building(turn, schedule) if now.uptime >= schedule.end_time => {
                (State::Idle, Some(ProposerAction::Seal(turn.reply)))
            }
            State::Building(turn, schedule) => {
                let action = schedule.poll_step(now);
                (State::Building(turn, schedule), action)
            }
        };
        action
    }

    fn poll_draft(
        &self,
        draft: Option<Schedule>,
        fork_choice: &ForkChoice,
        now: Now,
    ) -> (State, Option<ProposerAction>) {
        match (draft, self.predict_turn(fork_choice)) {
            (Some(draft), Some(view)) if draft.plan.view == view => {
                let action = draft.poll_step(now);
                (State::Drafting(draft), action)
            }
            (_, Some(view)) => {
                let mut draft = Schedule::new(view, fork_choice.get_head(), now);
                draft.end_time = now.uptime + MAX_DRAFT_TIME;
                let action = ProposerAction::Start(draft.plan);
                (State::Drafting(draft), Some(action))
            }
            // The engine enters a view shortly before it grants it.
            (Some(mut draft), None)
                if Round::of_view(&draft.plan.view) >= fork_choice.get_entered_round() =>
            {
                draft.end_time = Uptime::ZERO;
                (State::Drafting(draft), None)
            }
            (draft, None) => (State::Idle, draft.map(|_| ProposerAction::Discard)),
        }
    }

    /// Returns the next view if the head is the current view's block and this node leads next.
    fn predict_turn(&self, fork_choice: &ForkChoice) -> Option<ViewContext> {
        let public_key = self.public_key?;
        let (head, round) = (fork_choice.get_head(), fork_choice.get_entered_round());
        let next_round = round.add_views(1);
        (Round::of_header(&head.header) == round
            && next_round > self.granted_round
            && round.view > 0
            && head.header.next_epoch.is_none()
            && head.epoch.get_leader(next_round.view)?.public_key == public_key)
            .then(|| ViewContext {
                epoch: round.epoch,
                view: next_round.view,
                parent_view: round.view,
                parent_id: head.header.id(),
            })
    }
}

/// A parent that is ready always wins over the timeout, or on a network whose ledger tasks all
/// answer slowly every leader would decline.
fn poll_parent(
    turn: Turn,
    draft: Option<Schedule>,
    fork_choice: &ForkChoice,
    sync_status: SyncStatus,
    now: Now,
) -> (State, Option<ProposerAction>) {
    let view = turn.view;
    let decline = |reason| (State::Idle, Some(ProposerAction::Declined(view, reason)));
    if sync_status >= SyncStatus::Behind {
        return decline(DeclineReason::Behind);
    }
    if fork_choice.is_parent_boundary(&view) {
        let _ = turn.reply.send(view.parent_id);
        return (State::Idle, Some(ProposerAction::RepeatedBoundary(view)));
    }
    let Some(parent) = fork_choice.get_state(&view.parent_id) else {
        if now.uptime >= turn.parent_deadline {
            return decline(DeclineReason::ParentMissing);
        }
        return (State::AwaitingParent(turn, draft), None);
    };
    let schedule = Schedule::new(view, parent, now);
    let plan = schedule.plan;
    if draft.is_some_and(|draft| draft.plan == plan) {
        let action = ProposerAction::Publish(plan);
        (State::Building(turn, schedule), Some(action))
    } else {
        let action = ProposerAction::Start(plan);
        (State::AwaitingParent(turn, Some(schedule)), Some(action))
    }
}

impl Schedule {
    /// Schedules a child of `parent` for the next slot boundary. After a skipped view it fills the
    /// slot that has just been missed, whose transactions would otherwise wait for a second one.
    fn new(view: ViewContext, parent: &ChainState, now: Now) -> Self {
        let mut slot = parent.header.slot.max(get_slot(now.wall_us)) + 1;
        let mut build_time = get_time_until_slot(slot, now.wall_us).min(MAX_BUILD_TIME);
        let mut max_build_time = build_time;
        if view.view > view.parent_view + 1 {
            if slot > parent.header.slot + 1 && build_time > MAX_RECOVERY_TIME + MIN_RECOVERY_TIME {
                (slot, build_time) = (slot - 1, Duration::ZERO);
            }
            build_time = build_time.max(MIN_RECOVERY_TIME);
            max_build_time = build_time.max(MAX_RECOVERY_TIME);
        }
        let seal_time = now.uptime + build_time;
        Self {
            plan: BuildPlan { view, slot },
            next_step_time: now.uptime,
            end_time: seal_time,
            latest_seal_time: now.uptime + max_build_time,
            seal_time,
        }
    }

    fn get_postponed_time(&self, now: Uptime) -> Uptime {
        self.latest_seal_time.min(now + MIN_INTERVAL)
    }

    fn poll_step(&self, now: Now) -> Option<ProposerAction> {
        // Steps shorten toward the seal, which would slow a backlog that may postpone it.
        let seal_time = self.latest_seal_time;
        (self.next_step_time..self.end_time)
            .contains(&now.uptime)
            .then_some(ProposerAction::Step { seal_time })
    }
}
