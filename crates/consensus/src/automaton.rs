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

use crate::turns::{TurnMonitor, Turns};
use crate::{Application, RuntimeContext, ViewContext};

pub(crate) struct EngineAutomaton<E, A> {
    context: Arc<E>,
    application: A,
    turns: Turns,
    /// The highest view for which this producer may have built a block, in any process.
    last_built_view: Arc<AtomicU64>,
}

impl<E, A: Clone> Clone for EngineAutomaton<E, A> {
    fn clone(&self) -> Self {
        Self {
            context: self.context.clone(),
            application: self.application.clone(),
            turns: self.turns.clone(),
            last_built_view: self.last_built_view.clone(),
        }
    }
}

impl<E: RuntimeContext, A: Application> EngineAutomaton<E, A> {
    pub fn new(context: E, application: A, turns: Turns, last_built_view: u64) -> Self {
        Self {
            context: Arc::new(context),
            application,
            turns,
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
        let (turns, view) = (self.turns.clone(), context.view);
        // The engine can ask before it reports that it has entered the view.
        let is_skipped = |monitor: &mut TurnMonitor, now| match monitor.get_view() {
            Some((current_view, _)) if current_view == view => monitor.is_skipped(view),
            _ => monitor.find_skip_reason(view, now).is_some(),
        };
        if self.last_built_view.fetch_max(view, Ordering::Relaxed) >= view
            || turns.update(is_skipped)
        {
            turns.update(|monitor, _| monitor.record_verdict(view, false));
            return oneshot::channel().1;
        }
        let block_id = self.application.propose(context);
        self.spawn_request(async move {
            let block_id = block_id.await.ok();
            turns.update(|monitor, _| {
                monitor.record_proposal(view);
                monitor.record_verdict(view, block_id.is_some());
            });
            block_id.map(|block_id| Digest(block_id.0))
        })
    }

    async fn verify(&mut self, context: Self::Context, payload: Digest) -> oneshot::Receiver<bool> {
        let (context, block_id) = (convert_context(&context), Hash(payload.0));
        let (application, turns) = (self.application.clone(), self.turns.clone());
        turns.update(|monitor, _| monitor.record_proposal(context.view));
        self.spawn_request(async move {
            let is_valid = match is_parent_boundary(&application, context).await? {
                true => block_id == context.parent_id,
                false => application.verify(context, block_id).await.ok()?,
            };
            turns.update(|monitor, _| monitor.record_verdict(context.view, is_valid));
            Some(is_valid)
        })
    }
}

impl<E: RuntimeContext, A: Application> CertifiableAutomaton for EngineAutomaton<E, A> {
    async fn certify(&mut self, round: Round, payload: Digest) -> oneshot::Receiver<bool> {
        let (turns, view) = (self.turns.clone(), round.view().get());
        let verdict = (self.application).certify(round.epoch().get(), view, Hash(payload.0));
        self.spawn_request(async move {
            let is_valid = verdict.await.ok()?;
            turns.update(|monitor, _| {
                monitor.record_verdict(view, is_valid);
                // An epoch's last block can be notarized in a later view than its own.
                if is_valid {
                    monitor.lag.record_replay(view);
                }
            });
            Some(is_valid)
        })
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
