//! Carries out the proposer's decisions, and shares what a leader needs compiled.

use meterchain_consensus::Channel;
use meterchain_metering::compute_max_draw_fuel;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{Hash, LocalFault, Name, Rules};
use tracing::{debug, warn};

use super::proposer::{Build, DeclineReason, ProposerAction};
use super::{Ledger, LedgerServices};
use crate::peers::Mesh;
use crate::wire::{BlockMessage, Round};

impl LedgerServices {
    /// Returns whether `round` has been skipped, or its leader has declined it or is absent.
    fn is_round_empty(&self, round: Round) -> bool {
        self.progress.borrow().skipped_rounds.contains(&round)
            || (self.mesh.as_ref()).is_some_and(|mesh| mesh.status.is_turn_vacant(round.view))
    }
}

impl Ledger {
    /// Performs the proposer's actions, up to one build step. Returns whether it sealed a block.
    pub(super) async fn run_proposer(&mut self) -> Result<bool, LocalFault> {
        const HAS_BUILD: &str = "the proposer starts a build before it uses one";
        while let Some(action) = self.proposer.poll_action(
            &self.fork_choice,
            &|round| self.services.is_round_empty(round),
            self.block_sync.get_status(),
            self.services.read_clocks(),
        ) {
            match action {
                ProposerAction::Start(plan) => {
                    let (mesh, parent) = (self.services.mesh.as_ref())
                        .zip(self.fork_choice.get_state(&plan.view.parent_id))
                        .expect("only a producer with a valid parent starts a build");
                    if self.proposer.get_turn().is_none()
                        && mesh.status.is_turn_skipped(plan.view.view)
                    {
                        self.proposer.skip_draft(&plan.view);
                        self.build = None;
                        continue;
                    }
                    let mut build = Build::start(&self.services, mesh, &self.views, parent, plan)?;
                    self.proposer.round_trip =
                        self.services.feedback.capacity.lock().get_round_trip();
                    build.limit_pending_bytes(&self.fork_choice, &plan.view.parent_id);
                    if let Some(draft) = self.build.take() {
                        build.inherit_transactions(draft);
                    }
                    self.build = Some(build);
                }
                ProposerAction::Publish(plan) => {
                    debug!(view = plan.view.view, slot = plan.slot, "started a block");
                    self.build.as_mut().expect(HAS_BUILD).publish();
                }
                ProposerAction::Step { seal_time } => {
                    let build = self.build.as_mut().expect(HAS_BUILD);
                    let time = build.execute_step(seal_time)?;
                    let now = self.services.timers.get_uptime();
                    (self.proposer).finish_step(time, now, || build.is_behind());
                    break;
                }
                ProposerAction::Seal(reply) => {
                    let build = self.build.take().expect(HAS_BUILD);
                    let (block, state) = build.seal(&self.services)?;
                    let _ = reply.send(block.id());
                    self.request_compilation(Round::of_header(&block.header))?;
                    self.accept_block(block, state).await;
                    return Ok(true);
                }
                ProposerAction::Discard => self.build = None,
                ProposerAction::RepeatedBoundary(view) => {
                    debug!(view = view.view, "proposing the epoch boundary again");
                    emit_event(NodeEvent::BoundaryRepeated);
                    self.build = None;
                }
                ProposerAction::Declined(view, reason) => {
                    match reason {
                        DeclineReason::Behind => {
                            debug!(view = view.view, "declined to lead while catching up");
                        }
                        DeclineReason::OtherLeader => {
                            debug!(
                                view = view.view,
                                "declined a view that the parent block gives to another leader"
                            );
                        }
                        DeclineReason::ParentMissing => {
                            warn!(
                                view = view.view,
                                "declined to lead because the parent block is not replayed yet"
                            );
                            emit_event(NodeEvent::ParentMissing);
                        }
                    }
                    self.build = None;
                }
            }
        }
        Ok(false)
    }

    /// Holds back the draws whose slowest outcome would make this node or a quorum outlast a view.
    pub(super) fn limit_draws(&self, mesh: &Mesh) {
        let times = self.services.clocks.cpu.get_operation_times();
        let max_fuel = mesh.status.share_draw_fuel(compute_max_draw_fuel(times));
        let previous_fuel =
            (self.services.mempool.get_cost_ledger()).replace_max_draw_fuel(max_fuel);
        let default_fuel =
            (Rules::LATEST.engine.draw_limits).map_or(0, |limits| limits.default_fuel);
        if max_fuel < default_fuel && previous_fuel >= default_fuel {
            warn!(
                max_fuel,
                ?times.load_time,
                ?times.read_time,
                "holding back draws that reserve more than max_fuel, because this producer or a quorum is too slow"
            );
        }
    }

    /// Accepts one request from the leader of each round that has begun.
    pub(super) fn compile_requested_modules(
        &mut self,
        peer: Name,
        round: Round,
        code_hashes: &[Hash],
    ) -> Result<(), LocalFault> {
        let head = self.fork_choice.get_final_state();
        if round > self.compilation_round
            && round.epoch == head.epoch.epoch
            && round <= self.fork_choice.get_entered_round()
            && (head.schedule.get_leader(round.view)).is_some_and(|leader| leader.name == peer)
        {
            self.compilation_round = round;
            self.services.chain.share_modules(head, code_hashes)?;
        }
        Ok(())
    }

    /// Makes every producer compile the modules for which a call of this node's `round` has to wait.
    fn request_compilation(&self, round: Round) -> Result<(), LocalFault> {
        let (chain, head) = (&self.services.chain, self.fork_choice.get_final_state());
        let code_hashes = chain.take_requested_modules();
        if let Some(mesh) = &self.services.mesh
            && !code_hashes.is_empty()
        {
            chain.share_modules(head, &code_hashes)?;
            let request = BlockMessage::Compile(round, code_hashes);
            mesh.send_message(Channel::Blocks, &mesh.list_peers(&head.epoch), &request);
        }
        Ok(())
    }
}
