//! Decides when this node drafts, builds, seals or declines a block.
//!
//! The next leader starts a draft once it has voted for the parent, so that no run delays that vote.
//! Views between the two that will have no block do not hold the draft up.
//! No byte of a draft leaves the node before the engine grants its view. Discarding one therefore
//! reveals no draw, and each view still has at most one published block.

mod build;
#[cfg(test)]
mod tests;
mod tickets;

use std::time::Duration;

use meterchain_consensus::ViewContext;
use meterchain_leader::turn::Schedule;
use meterchain_types::timing::{MIN_BUILD_TIME, Now, PARENT_TIMEOUT, STEP_TIME};
use meterchain_types::{Hash, PublicKey};
use tokio::sync::oneshot;

pub(super) use self::build::Build;
use super::block_sync::SyncStatus;
use super::fork_choice::ForkChoice;
use crate::progress::VIEW_WINDOW;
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
    /// The schedule has changed between the last final block and the parent.
    OtherLeader,
}

/// What the ledger must do with its [`Build`].
#[derive(Debug)]
pub(super) enum ProposerAction {
    /// Replace it with an unpublished one.
    Start(BuildPlan),
    Publish(BuildPlan),
    /// Execute one step, and pass the result to [`Proposer::finish_step`].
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

/// A block in progress that is not published.
struct Draft {
    view: ViewContext,
    schedule: Schedule,
    /// Whether it takes no further step, because its view is about to be granted.
    is_closed: bool,
}

impl Draft {
    fn new(view: ViewContext, schedule: Schedule) -> Self {
        Self {
            view,
            schedule,
            is_closed: false,
        }
    }

    /// Returns when its next step is due, unless it takes none. A late draft continues past its slot,
    /// since its view is still a round trip away.
    fn get_step_time(&self, now: Uptime, round_trip: Duration) -> Option<Uptime> {
        let step_time = self.schedule.next_step_time;
        let end_time = self.schedule.get_latest_seal_time(round_trip);
        (!self.is_closed && step_time.max(now) < end_time).then_some(step_time)
    }
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Drafting(Draft),
    AwaitingParent(Turn, Option<Draft>),
    Building(Turn, Schedule),
}

pub(super) struct Proposer {
    /// `None` on a follower.
    public_key: Option<PublicKey>,
    state: State,
    /// The latest round that the engine has given to this node, or that needs no draft.
    granted_round: Round,
    /// The time in which a quorum answers.
    pub round_trip: Duration,
}

impl Proposer {
    pub fn new(public_key: Option<PublicKey>) -> Self {
        Self {
            public_key,
            state: State::Idle,
            granted_round: Round::default(),
            round_trip: Duration::ZERO,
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

    /// Drops the draft for `view` that was about to start, and starts no other.
    pub fn skip_draft(&mut self, view: &ViewContext) {
        (self.state, self.granted_round) = (State::Idle, Round::of_view(view));
    }

    /// Returns the view that the engine has given to this node and that is still unanswered.
    pub fn get_turn(&self) -> Option<&ViewContext> {
        match &self.state {
            State::AwaitingParent(turn, _) | State::Building(turn, _) => Some(&turn.view),
            State::Idle | State::Drafting(_) => None,
        }
    }

    /// Makes the next step due now.
    pub fn end_pause(&mut self) {
        self.finish_step(Uptime::ZERO, Uptime::ZERO, || false);
    }

    /// Takes the time of the next step. `is_behind` returns whether transactions are waiting.
    pub fn finish_step(
        &mut self,
        next_step_time: Uptime,
        now: Uptime,
        is_behind: impl FnOnce() -> bool,
    ) {
        match &mut self.state {
            State::Drafting(draft) => draft.schedule.next_step_time = next_step_time,
            State::Building(_, schedule) => {
                schedule.next_step_time = next_step_time;
                // Otherwise one wait for the quorum would reach the seal, and end a late block early.
                let step_time = next_step_time.clamp(now, now + STEP_TIME);
                if schedule.can_postpone_seal(step_time, self.round_trip) && is_behind() {
                    schedule.postpone_seal(step_time, self.round_trip);
                }
            }
            State::Idle | State::AwaitingParent(..) => {}
        }
    }

    /// Returns when [`Self::poll_action`] has an action although nothing else has changed.
    pub fn get_deadline(&self, now: Uptime) -> Option<Uptime> {
        match &self.state {
            State::Idle => None,
            State::Drafting(draft) => draft.get_step_time(now, self.round_trip),
            State::AwaitingParent(turn, _) => Some(turn.parent_deadline),
            State::Building(_, schedule) => Some(schedule.next_step_time.min(schedule.seal_time)),
        }
    }

    /// `is_round_empty` returns whether a round has been skipped, or its leader will make no block.
    pub fn poll_action(
        &mut self,
        fork_choice: &ForkChoice,
        is_round_empty: &dyn Fn(Round) -> bool,
        sync_status: SyncStatus,
        now: Now,
    ) -> Option<ProposerAction> {
        let action;
        (self.state, action) = match std::mem::take(&mut self.state) {
            State::Idle => self.poll_draft(None, fork_choice, is_round_empty, now),
            State::Drafting(draft) => {
                self.poll_draft(Some(draft), fork_choice, is_round_empty, now)
            }
            State::AwaitingParent(turn, _) | State::Building(turn, _) if turn.reply.is_closed() => {
                (State::Idle, Some(ProposerAction::Discard))
            }
            State::AwaitingParent(turn, draft) => {
                poll_parent(self.public_key, turn, draft, fork_choice, sync_status, now)
            }
            State::Building(turn, schedule) if now.uptime >= schedule.seal_time => {
                (State::Idle, Some(ProposerAction::Seal(turn.reply)))
            }
            State::Building(turn, schedule) => {
                let action = poll_step(&schedule, now);
                (State::Building(turn, schedule), action)
            }
        };
        action
    }

    fn poll_draft(
        &self,
        draft: Option<Draft>,
        fork_choice: &ForkChoice,
        is_round_empty: &dyn Fn(Round) -> bool,
        now: Now,
    ) -> (State, Option<ProposerAction>) {
        match (draft, self.predict_turn(fork_choice, is_round_empty)) {
            (Some(draft), Some(view)) if draft.view == view => {
                // A turn that began now would last at least this long.
                let seal_time = draft.schedule.seal_time.max(now.uptime + MIN_BUILD_TIME);
                let action = (draft.get_step_time(now.uptime, self.round_trip))
                    .filter(|step_time| *step_time <= now.uptime)
                    .map(|_| ProposerAction::Step { seal_time });
                (State::Drafting(draft), action)
            }
            (_, Some(view)) => {
                let schedule = Schedule::new(fork_choice.get_head().header.slot, now);
                let action = ProposerAction::Start(BuildPlan {
                    view,
                    slot: schedule.slot,
                });
                (State::Drafting(Draft::new(view, schedule)), Some(action))
            }
            // The engine enters a view shortly before it grants it.
            (Some(mut draft), None)
                if Round::of_view(&draft.view) >= fork_choice.get_entered_round() =>
            {
                draft.is_closed = true;
                (State::Drafting(draft), None)
            }
            (draft, None) => (State::Idle, draft.map(|_| ProposerAction::Discard)),
        }
    }

    /// Returns this node's next view, if the views between the head and that one will have no block.
    fn predict_turn(
        &self,
        fork_choice: &ForkChoice,
        is_round_empty: &dyn Fn(Round) -> bool,
    ) -> Option<ViewContext> {
        let public_key = self.public_key?;
        let (head, entered_round) = (fork_choice.get_head(), fork_choice.get_entered_round());
        let head_round = Round::of_header(&head.header);
        if head_round.epoch != entered_round.epoch
            || head.header.next_epoch.is_some()
            || head_round == entered_round && fork_choice.is_vote_pending()
        {
            return None;
        }
        let is_own_turn = |round: Round| {
            round > entered_round.max(self.granted_round)
                && (head.schedule.get_leader(round.view))
                    .is_some_and(|leader| leader.public_key == public_key)
        };
        let round = (1..=VIEW_WINDOW)
            .map(|view_count| head_round.add_views(view_count))
            .find(|round| is_own_turn(*round) || !is_round_empty(*round))?;
        is_own_turn(round).then(|| ViewContext {
            epoch: round.epoch,
            view: round.view,
            parent_view: head_round.view,
            parent_id: head.header.id(),
        })
    }
}

/// A parent that is ready always wins over the timeout, or on a network whose ledger tasks all
/// answer slowly every leader would decline.
fn poll_parent(
    public_key: Option<PublicKey>,
    turn: Turn,
    draft: Option<Draft>,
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
    if (parent.schedule.get_leader(view.view)).map(|leader| leader.public_key) != public_key {
        return decline(DeclineReason::OtherLeader);
    }
    let schedule = Schedule::new(parent.header.slot, now);
    // A late draft keeps its slot. Another slot has another seed, so a transaction that delays the
    // grant after a draw would get a second one.
    if let Some(draft) =
        draft.filter(|draft| draft.view == view && draft.schedule.slot <= schedule.slot)
    {
        let slot = draft.schedule.slot;
        let action = ProposerAction::Publish(BuildPlan { view, slot });
        (
            State::Building(turn, Schedule::for_slot(slot, now)),
            Some(action),
        )
    } else {
        let action = ProposerAction::Start(BuildPlan {
            view,
            slot: schedule.slot,
        });
        (
            State::AwaitingParent(turn, Some(Draft::new(view, schedule))),
            Some(action),
        )
    }
}

fn poll_step(schedule: &Schedule, now: Now) -> Option<ProposerAction> {
    let seal_time = schedule.seal_time;
    (schedule.next_step_time..seal_time)
        .contains(&now.uptime)
        .then_some(ProposerAction::Step { seal_time })
}
