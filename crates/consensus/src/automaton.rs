//! Translates the engine's requests into [`Application`] calls, and ends an epoch at its boundary.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::types::Context;
use commonware_consensus::types::Round;
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use meterchain_types::Hash;
use tokio::sync::oneshot;

use crate::turns::{BeaconSender, Turns};
use crate::{Application, RuntimeContext, ViewContext};

pub(crate) struct EngineAutomaton<E, A> {
    context: Arc<E>,
    application: A,
    turns: Turns,
    beacons: BeaconSender,
    /// The highest view for which this producer may have built a block, in any process.
    last_built_view: Arc<AtomicU64>,
}

impl<E, A: Clone> Clone for EngineAutomaton<E, A> {
    fn clone(&self) -> Self {
        Self {
            context: self.context.clone(),
            application: self.application.clone(),
            turns: self.turns.clone(),
            beacons: self.beacons.clone(),
            last_built_view: self.last_built_view.clone(),
        }
    }
}

impl<E: RuntimeContext, A: Application> EngineAutomaton<E, A> {
    pub fn new(
        context: E,
        application: A,
        turns: Turns,
        beacons: BeaconSender,
        last_built_view: u64,
    ) -> Self {
        Self {
            context: Arc::new(context),
            application,
            turns,
            beacons,
            last_built_view: Arc::new(last_built_view.into()),
        }
    }

    /// Runs `request` until it finishes or the engine drops the receiver.
    fn spawn_request<T: Send + 'static>(
        &self,
        request: impl Future<Output = Option<T>> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (mut sender, receiver) = oneshot::channel();
        self.context.child("request").spawn(|_| async move {
            let response = tokio::select! {
                biased;
                () = sender.closed() => None,
                response = request => response,
            };
            if let Some(response) = response {
                let _ = sender.send(response);
            }
        });
        receiver
    }
}

fn convert_context(context: &Context<Digest, PublicKey>) -> ViewContext {
    ViewContext {
        epoch: context.round.epoch().get(),
        view: context.round.view().get(),
        parent_view: context.parent.0.get(),
        parent_id: Hash(context.parent.1.0),
    }
}

/// Returns whether the parent ends the current epoch. The anchor ended the previous one.
async fn is_parent_boundary(application: &impl Application, context: ViewContext) -> Option<bool> {
    if context.parent_view == 0 {
        return Some(false);
    }
    application.is_epoch_boundary(context.parent_id).await.ok()
}

impl<E: RuntimeContext, A: Application> Automaton for EngineAutomaton<E, A> {
    type Context = Context<Digest, PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        let context = convert_context(&context);
        if self
            .last_built_view
            .fetch_max(context.view, Ordering::Relaxed)
            >= context.view
            || self
                .turns
                .update(|monitor, _| monitor.is_skipped(context.view))
        {
            (self.turns).update(|monitor, _| monitor.record_decline(context.view));
            return oneshot::channel().1;
        }
        let block_id = self.application.propose(context);
        let (mut sender, receiver) = oneshot::channel();
        let turns = self.turns.clone();
        let proposal = async move {
            tokio::select! {
                biased;
                () = sender.closed() => false,
                block_id = block_id => {
                    if block_id.is_err() {
                        turns.update(|monitor, _| monitor.record_decline(context.view));
                    }
                    block_id.is_ok_and(|id| sender.send(Digest(id.0)).is_ok())
                }
            }
        };
        let (beacons, turns, view) = (self.beacons.clone(), self.turns.clone(), context.view);
        let is_view_over = move || turns.update(|monitor, _| monitor.has_left_view(view));
        (self.context.child("beacons"))
            .spawn(move |clock| beacons.send_beacons(clock, view, proposal, is_view_over));
        receiver
    }

    async fn verify(&mut self, context: Self::Context, payload: Digest) -> oneshot::Receiver<bool> {
        let context = convert_context(&context);
        let block_id = Hash(payload.0);
        self.turns
            .update(|monitor, now| monitor.record_proposal(context.view, now));
        let application = self.application.clone();
        self.spawn_request(async move {
            if is_parent_boundary(&application, context).await? {
                return Some(block_id == context.parent_id);
            }
            application.verify(context, block_id).await.ok()
        })
    }
}

impl<E: RuntimeContext, A: Application> CertifiableAutomaton for EngineAutomaton<E, A> {
    async fn certify(&mut self, round: Round, payload: Digest) -> oneshot::Receiver<bool> {
        self.application
            .certify(round.epoch().get(), round.view().get(), Hash(payload.0))
    }
}

impl<E: RuntimeContext, A: Application> Relay for EngineAutomaton<E, A> {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// Sends nothing: the application has streamed the block before it answers `propose`.
    fn broadcast(&mut self, _payload: Digest, _plan: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}
