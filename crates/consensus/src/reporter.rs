//! Turns the engine's activity into [`Event`]s and keeps the gate's certificates current.

use std::sync::Arc;

use commonware_actor::Feedback;
use commonware_consensus::simplex::types::{Activity, Attributable};
use commonware_consensus::{Reporter, Viewable};
use commonware_cryptography::sha256::Digest;
use commonware_utils::Participant;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{EpochConfig, Hash};

use crate::gate::state::SharedGate;
use crate::scheme::{GatedScheme, ViewCertificate, export_certificate};
use crate::turns::Turns;
use crate::{Application, ConsensusStatus, Event, GateState};

#[derive(Clone)]
pub(crate) struct EngineReporter<A> {
    pub application: A,
    pub epoch: Arc<EpochConfig>,
    /// This producer's index among the voters.
    pub own_index: Option<usize>,
    pub gate: SharedGate,
    pub turns: Turns,
    pub status: ConsensusStatus,
}

impl<A: Application> EngineReporter<A> {
    /// Mirrors the engine, which enters view `v + 1` when `v` is certified, nullified or finalized.
    pub fn enter_view(&self, view: u64) {
        let mut gate = self.gate.lock();
        if view <= gate.engine_view {
            return;
        }
        gate.engine_view = view;
        gate.current_view = gate.current_view.max(view);
        let is_voting = view > gate.limits.observe_through;
        drop(gate);
        self.turns
            .update(|monitor, now| monitor.enter_view(view, now));
        self.status.set_gate_state(if is_voting {
            GateState::Voting
        } else {
            GateState::Observing
        });
        self.application.report(Event::ViewEntered {
            epoch: self.epoch.epoch,
            view,
        });
    }

    fn report_equivocation(&self, signer: Participant, view: u64) {
        if let Some(producer) = self.epoch.list_voters().get(usize::from(signer)) {
            tracing::warn!(producer = %producer.name, view, "received conflicting votes");
            self.application.report(Event::Equivocation {
                producer: producer.name,
            });
        }
    }
}

impl<A: Application> Reporter for EngineReporter<A> {
    type Activity = Activity<GatedScheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let (epoch, view) = (self.epoch.epoch, activity.view().get());
        match activity {
            Activity::Notarization(notarization) => {
                let block_id = Hash(notarization.proposal.payload.0);
                self.turns
                    .update(|monitor, now| monitor.record_notarization(view, block_id, now));
                self.gate
                    .lock()
                    .record_certificate(ViewCertificate::Notarization(notarization));
                self.application.report(Event::Notarized {
                    epoch,
                    view,
                    block_id,
                });
            }
            Activity::Certification(_) => self.enter_view(view + 1),
            Activity::Nullification(nullification) => {
                self.gate
                    .lock()
                    .record_certificate(ViewCertificate::Nullification(nullification));
                self.application.report(Event::Nullified { epoch, view });
                // A view that the gate observes says nothing about its leader, which may observe it too.
                if view > self.gate.lock().limits.observe_through
                    && let Some((leader, reason)) = self
                        .turns
                        .update(|monitor, _| monitor.record_nullification(view))
                {
                    emit_event(NodeEvent::TurnSkipped {
                        reason: reason.into(),
                    });
                    let producer = self.epoch.list_voters()[leader].name;
                    self.application
                        .report(Event::TurnSkipped { producer, reason });
                }
                self.enter_view(view + 1);
            }
            Activity::Finalization(finalization) => {
                self.turns.update(|monitor, _| {
                    monitor.record_finalization();
                    monitor.lag.record_finalization(view);
                });
                let certificate = export_certificate(&finalization);
                self.gate
                    .lock()
                    .record_certificate(ViewCertificate::Finalization(finalization));
                self.application.report(Event::Finalized(certificate));
                self.enter_view(view + 1);
            }
            Activity::ConflictingNotarize(votes) => self.report_equivocation(votes.signer(), view),
            Activity::ConflictingFinalize(votes) => self.report_equivocation(votes.signer(), view),
            Activity::NullifyFinalize(votes) => self.report_equivocation(votes.signer(), view),
            // The mesh has authenticated the signer of a vote.
            Activity::Notarize(vote) => self.turns.update(|monitor, now| {
                let block_id = Hash(vote.proposal.payload.0);
                monitor.record_notarize_vote(vote.signer().into(), view, block_id, now)
            }),
            Activity::Nullify(vote) => self.turns.update(|monitor, now| {
                monitor.record_nullify_vote(vote.signer().into(), view, now)
            }),
            // The engine reports its own vote only after it has synced its journal.
            Activity::Finalize(vote) if self.own_index == Some(vote.signer().into()) => {
                let block_id = Hash(vote.proposal.payload.0);
                self.application
                    .report(Event::FinalizeVoteSynced { block_id });
            }
            Activity::Finalize(_) => {}
        }
        Feedback::Ok
    }
}
