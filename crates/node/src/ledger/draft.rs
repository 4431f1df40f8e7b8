//! The start of the next block, built while its parent is being notarized and stored.
//!
//! No byte of a draft leaves the node before the engine grants its view. Discarding one therefore
//! reveals no draw, and each view still has at most one published block.

use std::time::Duration;

use meterchain_consensus::ViewContext;
use meterchain_types::LocalFault;

use super::Ledger;
use super::build::Build;
use crate::timer::Timer;
use crate::wire::Round;

/// Voters get a draft's chunks all at once and must catch up with the leader before the seal.
const MAX_DRAFT_TIME: Duration = Duration::from_millis(100);

pub(super) struct Draft {
    pub build: Build,
    deadline: Timer,
    next_step: Timer,
}

impl Draft {
    /// Never resolves after the deadline.
    pub async fn wait_for_step(&mut self) {
        loop {
            tokio::select! {
                biased;
                () = self.deadline.wait() => self.next_step = Timer::default(),
                () = self.next_step.wait() => return,
            }
        }
    }
}

impl Ledger {
    /// Starts a draft on the new head if that is the current view's block and this node leads next.
    pub(super) fn start_draft(&mut self) -> Result<(), LocalFault> {
        self.draft = None;
        let (Some(mesh), Some(head)) = (&self.services.mesh, self.tree.get_state(&self.head_id))
        else {
            return Ok(());
        };
        let round = self.entered_round;
        let view = ViewContext {
            epoch: round.epoch,
            view: round.add_views(1).view,
            parent_view: round.view,
            parent_id: self.head_id,
        };
        let leader = head
            .epoch
            .get_leader(view.view)
            .map(|producer| producer.name);
        if Round::of_header(&head.header) == round
            && head.header.next_epoch.is_none()
            && leader == mesh.get_own_name(&head.epoch)
        {
            let (slot, build_time) = self.select_slot(head);
            self.draft = Some(Draft {
                build: Build::start(&self.services, mesh, head, &view, slot, build_time)?,
                deadline: self.timers.start(MAX_DRAFT_TIME),
                next_step: self.timers.start(Duration::ZERO),
            });
        }
        Ok(())
    }

    pub(super) fn extend_draft(&mut self) -> Result<(), LocalFault> {
        if let Some(draft) = &mut self.draft {
            draft.next_step = self.timers.start(draft.build.execute_step(&self.services)?);
        }
        Ok(())
    }
}
