//! Replays other leaders' blocks and open streams, and records the verdicts.

use meterchain_chain::ChainState;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{Block, LocalFault};
use tracing::{debug, warn};

use super::Ledger;
use super::fork_choice::ReplayTask;
use super::replay::ReplayResult;
use crate::committer::Commit;
use crate::wire::Round;

impl Ledger {
    pub(super) async fn replay_sealed_block(&mut self, task: ReplayTask) -> Result<(), LocalFault> {
        let (block_id, header) = (task.block.id(), &task.block.header);
        let result = {
            let clock = &*self.services.clocks.cpu;
            let is_abandoned =
                (task.awaiting_round).map(|round| self.views.watch_replay(round, clock));
            let is_cancelled = || is_abandoned.as_ref().is_some_and(|check| check());
            // The engine is about to ask for this block's vote, or for its parent's.
            let (round, entered) = (
                Round::of_header(header),
                self.fork_choice.get_entered_round(),
            );
            if round.epoch == entered.epoch
                && [header.view, header.parent_view].contains(&entered.view)
                && self.services.mesh.is_some()
                && (self.replays).replay_sealed_step(&block_id, &task.parent, &is_cancelled)?
            {
                self.services.feedback.record_parent_replay(round);
                return Ok(());
            }
            (self.replays).replay_block(&task.block, &task.parent, &is_cancelled)?
        };
        match result {
            ReplayResult::Valid(state) => {
                let round = Round::of_header(header);
                self.report_replay(round, task.block.entries.len());
                if self.fork_choice.has_early_vote(round) {
                    self.report_early_vote(round, true);
                }
                self.accept_block(task.block, state).await;
            }
            ReplayResult::Invalid(error) => {
                warn!(%block_id, producer = %header.producer, rule = error.rule(), %error, "rejected an invalid block");
                emit_event(NodeEvent::BlockRejected {
                    block_id: block_id.0,
                    rule: error.rule(),
                });
                self.services.metrics.record_invalid_block(error.rule());
                self.fork_choice
                    .record_invalid_block(&block_id, error.to_string());
            }
            ReplayResult::WrongBody => {
                self.fork_choice.remove_block(&block_id);
                if let Some(mesh) = &self.services.mesh {
                    mesh.status.record_wrong_body(header.epoch, header.view);
                }
            }
            ReplayResult::Cancelled => {
                debug!(%block_id, producer = %header.producer, "abandoned the replay of a block");
                self.fork_choice.record_cancelled_replay(&block_id);
            }
        }
        Ok(())
    }

    /// Replays one chunk of an open stream. Returns false if none is ready.
    pub(super) fn replay_stream_chunk(&mut self) -> Result<bool, LocalFault> {
        let Some((round, parent)) = self.replays.find_ready_stream(&self.fork_choice) else {
            return Ok(false);
        };
        let is_cancelled = self.views.watch_replay(round, &*self.services.clocks.cpu);
        let start_time = self.services.timers.get_uptime();
        if let Some((entry_count, billed_us)) =
            (self.replays).replay_chunk(round, parent, &is_cancelled)?
        {
            let elapsed = self.services.timers.get_uptime() - start_time;
            (self.services.feedback.capacity.lock().replay_rate).record_replay(elapsed, billed_us);
            self.report_replay(round, entry_count);
        }
        Ok(true)
    }

    /// Starts syncing `block`, whose body matches its header, so that a vote to finalize it waits for the
    /// longer of its replay and the disk instead of both.
    pub(super) fn store_beside_replay(&mut self, block: Block) {
        if self.is_ready_to_store()
            && let Ok(permit) = self.services.committer.try_reserve()
            && self.fork_choice.try_store_early(&block)
        {
            permit.send(Commit::Candidate(block));
        }
    }

    /// Returns whether neither the replay nor the disk is behind.
    fn is_ready_to_store(&self) -> bool {
        let committer = &self.services.committer;
        self.fork_choice.get_unapplied_certificate_count() == 0
            && committer.capacity() == committer.max_capacity()
    }

    /// Records `block` as valid, and starts syncing it to disk.
    pub(super) async fn accept_block(&mut self, block: Block, state: ChainState) {
        debug!(view = block.header.view, "accepted a block");
        // A follower needs no vote, but its certificate then has less to sync. It spends a second
        // sync on that only while it waits for the certificate and its disk keeps up.
        let should_store = self.services.mesh.is_some() || self.is_ready_to_store();
        if self.fork_choice.record_valid_block(block.clone(), state) && should_store {
            self.send_commit(Commit::Candidate(block)).await;
        }
    }

    fn report_replay(&self, round: Round, entry_count: usize) {
        if let Some(mesh) = &self.services.mesh
            && let Some(leader) = self
                .fork_choice
                .get_final_state()
                .schedule
                .get_leader(round.view)
        {
            (self.services.feedback).record_replay(mesh, leader.name, round, entry_count);
        }
    }
}
