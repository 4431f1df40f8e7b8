//! The leader's turn: waits for the parent, builds in steps and seals on the slot grid.

use std::time::Duration;

use meterchain_chain::ChainState;
use meterchain_consensus::ViewContext;
use meterchain_types::{Hash, LocalFault, get_slot};
use tokio::sync::oneshot;
use tracing::{debug, warn};

use super::Ledger;
use super::build::Build;
use super::query::get_time_until_slot;
use crate::timer::Timer;

/// A leader that has not replayed the parent after this long declines its turn, which leaves the
/// next leader most of the slot.
const PARENT_TIMEOUT: Duration = Duration::from_millis(100);
/// A leader whose clock is behind seals after this long, before the voters time out.
const MAX_BUILD_TIME: Duration = Duration::from_millis(600);

/// A turn that the consensus engine has given to this node.
pub(super) struct Proposal {
    pub view: ViewContext,
    reply: oneshot::Sender<Hash>,
    /// Fires at the seal, or at the parent timeout while `build` is `None`.
    deadline: Timer,
    next_step: Timer,
    build: Option<Build>,
}

pub(super) enum ProposalEvent {
    Step,
    Deadline,
}

impl Proposal {
    pub async fn wait_for_event(&mut self) -> ProposalEvent {
        tokio::select! {
            biased;
            () = self.deadline.wait() => ProposalEvent::Deadline,
            () = self.next_step.wait() => ProposalEvent::Step,
        }
    }
}

impl Ledger {
    /// Dropping `reply` declines the turn.
    pub(super) fn begin_proposal(&mut self, view: ViewContext, reply: oneshot::Sender<Hash>) {
        self.proposal = (!self.is_far_behind()).then(|| Proposal {
            view,
            reply,
            deadline: self.timers.start(PARENT_TIMEOUT),
            next_step: Timer::default(),
            build: None,
        });
    }

    /// Starts building once the parent is valid, and drops a turn that the engine has left.
    pub(super) fn update_proposal(&mut self) -> Result<(), LocalFault> {
        let Some(mut proposal) = self
            .proposal
            .take()
            .filter(|proposal| !proposal.reply.is_closed())
        else {
            return Ok(());
        };
        if self.is_parent_boundary(&proposal.view) {
            debug!(
                view = proposal.view.view,
                "proposing the epoch boundary again"
            );
            let _ = proposal.reply.send(proposal.view.parent_id);
            return Ok(());
        }
        if proposal.build.is_none()
            && let Some(parent) = self.tree.get_state(&proposal.view.parent_id)
            && let Some(mesh) = &self.services.mesh
        {
            let (slot, build_time) = self.select_slot(parent);
            let draft = self
                .draft
                .take_if(|draft| draft.build.has_position(&proposal.view, slot));
            debug!(
                view = proposal.view.view,
                ?build_time,
                has_draft = draft.is_some(),
                "started a block"
            );
            proposal.deadline = self.timers.start(build_time);
            proposal.next_step = self.timers.start(Duration::ZERO);
            let mut build = match draft {
                Some(draft) => draft.build,
                None => Build::start(
                    &self.services,
                    mesh,
                    parent,
                    &proposal.view,
                    slot,
                    build_time,
                )?,
            };
            if let Some(discarded) = self.draft.take() {
                debug!(view = proposal.view.view, "discarded a draft");
                build.inherit_transactions(discarded.build);
            }
            build.publish(&self.services, build_time);
            proposal.build = Some(build);
        }
        self.proposal = Some(proposal);
        Ok(())
    }

    /// Returns whether the parent ends the epoch of `view`. The anchor ended the previous epoch.
    fn is_parent_boundary(&self, view: &ViewContext) -> bool {
        let node = self.tree.get_node(&view.parent_id);
        let header = node
            .map(|node| node.block.header.as_ref())
            .or_else(|| self.tree.get_final_header(&view.parent_id));
        view.parent_view != 0 && header.is_some_and(|header| header.next_epoch.is_some())
    }

    /// Returns the slot of a child of `parent` that starts now, and the time until its seal.
    pub(super) fn select_slot(&self, parent: &ChainState) -> (u64, Duration) {
        let now_us = self.services.clocks.wall.now_us();
        let slot = parent.header.slot.max(get_slot(now_us)) + 1;
        (slot, get_time_until_slot(slot, now_us).min(MAX_BUILD_TIME))
    }

    pub(super) fn handle_proposal_event(&mut self, event: ProposalEvent) -> Result<(), LocalFault> {
        let Some(mut proposal) = self.proposal.take() else {
            return Ok(());
        };
        let Some(mut build) = proposal.build.take() else {
            warn!(
                view = proposal.view.view,
                "declined to lead because the parent block is not replayed yet"
            );
            return Ok(());
        };
        let pause = build.execute_step(&self.services)?;
        match event {
            ProposalEvent::Step => {
                proposal.next_step = self.timers.start(pause);
                proposal.build = Some(build);
                self.proposal = Some(proposal);
            }
            ProposalEvent::Deadline => {
                let (block, state) = build.seal(&self.services)?;
                let _ = proposal.reply.send(block.id());
                debug!(
                    height = block.header.height,
                    view = block.header.view,
                    entry_count = block.entries.len(),
                    "sealed a block"
                );

                self.accept_block(block, state);
            }
        }
        Ok(())
    }
}
