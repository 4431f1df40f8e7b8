//! Runs one Simplex engine per epoch, behind the rejoin gate.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::simplex::elector::RoundRobin;
use commonware_consensus::simplex::{self, Engine, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, ViewDelta};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::{Sha256, Signer, sha256};
use commonware_p2p::Message;
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_utils::{NZDuration, NZUsize};
use meterchain_crypto::verify_certificate;
use tokio::sync::{mpsc, watch};

use crate::automaton::EngineAutomaton;
use crate::control::{ControlActor, ControlSender};
use crate::gate::journal::{self, BUFFER_BYTES};
use crate::gate::poll::{BOOT_GRACE_PERIOD, Poller};
use crate::mesh::Mesh;
use crate::reporter::EngineReporter;
use crate::scheme::{
    GatedScheme, ViewCertificate, export_certificate, get_private_key, import_certificate,
};
use crate::{
    Application, ConsensusConfig, ConsensusError, EpochStart, Event, GateState, RuntimeContext,
};

pub(crate) struct Driver<A> {
    pub config: ConsensusConfig,
    pub application: A,
    pub mesh: Mesh,
}

impl<A: Application> Driver<A> {
    /// Follows `epochs` until a local fault occurs.
    pub async fn run(
        self,
        context: impl RuntimeContext,
        mut mesh_task: Handle<ConsensusError>,
        mut epochs: watch::Receiver<EpochStart>,
    ) -> ConsensusError {
        let driver = Arc::new(self);
        let mut grace_period = BOOT_GRACE_PERIOD;
        loop {
            let start = epochs.borrow_and_update().clone();
            let epoch = start.config.epoch;
            let driver = driver.clone();
            let mut epoch_task = context.child("epoch").with_attribute("epoch", epoch).spawn(
                move |context| async move { driver.run_epoch(context, start, grace_period).await },
            );
            tokio::select! {
                biased;
                is_open = async { epochs.wait_for(|start| start.config.epoch > epoch).await.is_ok() } => {
                    if !is_open {
                        return ConsensusError::Stopped("application");
                    }
                }
                result = &mut epoch_task => return match result {
                    Ok(Err(error)) => error,
                    Err(_) => ConsensusError::Stopped("engine"),
                },
                result = &mut mesh_task => return result.unwrap_or(ConsensusError::Stopped("mesh")),
            }
            // The abort extends to every task that the epoch spawned.
            epoch_task.abort();
            let _ = epoch_task.await;
            grace_period = Duration::ZERO;
        }
    }

    async fn run_epoch(
        &self,
        context: impl RuntimeContext,
        start: EpochStart,
        grace_period: Duration,
    ) -> Result<Infallible, ConsensusError> {
        self.config.timeouts.validate()?;
        let epoch = start.config.epoch;
        let Some(scheme) = self.mesh.join_producer_set(&self.config, &start.config)? else {
            self.mesh.status.set_gate_state(GateState::NotProducer);
            return std::future::pending().await;
        };
        let scheme = GatedScheme {
            inner: Arc::new(scheme),
            gate: Arc::default(),
        };
        self.mesh.status.set_gate_state(GateState::Polling);
        journal::load_journal(&context, epoch, &scheme).await?;
        if let Some(certificate) = &self.config.final_certificate
            && verify_certificate(&self.config.chain_id, &start.config, certificate).is_ok()
            && let Some(finalization) =
                import_certificate(certificate, start.config.producers.len())
        {
            scheme
                .gate
                .lock()
                .record_certificate(ViewCertificate::Finalization(finalization));
        }

        let control = ControlSender {
            epoch,
            sender: self.mesh.control.sender.clone(),
        };
        let (poll_inputs, inputs) = mpsc::channel(4 * start.config.producers.len());
        let control_actor = ControlActor {
            sender: control.clone(),
            receiver: self.mesh.control.receiver.clone().lock_owned().await,
            poll_inputs,
            gate: scheme.gate.clone(),
            oracle: self.mesh.oracle.clone(),
            status: self.mesh.status.clone(),
            clocks: self.config.clocks.clone(),
            application: self.application.clone(),
        };
        context
            .child("control")
            .spawn(|context| control_actor.run(context));

        let (engine_certificates, polled_certificates) = mpsc::channel(8);
        let mut poller = Poller {
            context: context.child("gate"),
            scheme: scheme.clone(),
            control,
            inputs,
            engine_certificates,
            local_key: get_private_key(&self.config.keys).public_key(),
        };
        let view = poller.open_gate(grace_period).await?;
        let certificate = scheme
            .gate
            .lock()
            .highest_finalization
            .as_ref()
            .map(export_certificate);
        if let Some(certificate) = certificate {
            self.application.report(Event::Finalized(certificate));
        }
        self.application.report(Event::Synchronized { epoch, view });

        let engine_task = self
            .start_engine(&context, &start, scheme, polled_certificates)
            .await?;
        context.child("stalls").spawn(|_| poller.resolve_stalls());
        // The previous engine may still be completing a write, so its journal stays for one epoch.
        if let Some(old_epoch) = epoch.checked_sub(2) {
            journal::remove_partition(&context, &journal::get_partition(old_epoch)).await?;
        }
        let _ = engine_task.await;
        Err(ConsensusError::Stopped("engine"))
    }

    async fn start_engine(
        &self,
        context: &impl RuntimeContext,
        start: &EpochStart,
        scheme: GatedScheme,
        polled_certificates: mpsc::Receiver<Message<PublicKey>>,
    ) -> Result<Handle<()>, ConsensusError> {
        let epoch = start.config.epoch;
        let timeouts = self.config.timeouts;
        let gate = scheme.gate.clone();
        let observe_through = gate.lock().limits.observe_through;
        let floor = match (gate.lock().highest_finalization.clone(), start.anchor_id) {
            (Some(finalization), _) => Floor::Finalized(finalization),
            (None, Some(anchor_id)) => Floor::Genesis(sha256::Digest(anchor_id.0)),
            (None, None) => return Err(ConsensusError::MissingAnchor(epoch)),
        };
        let automaton = EngineAutomaton::new(
            context.child("automaton"),
            self.application.clone(),
            observe_through,
        );
        let reporter = EngineReporter {
            application: self.application.clone(),
            epoch: start.config.clone(),
            gate,
            status: self.mesh.status.clone(),
        };
        reporter.enter_view(1);
        let config = simplex::Config {
            scheme,
            elector: RoundRobin::<Sha256>::default(),
            blocker: self.mesh.oracle.clone(),
            automaton: automaton.clone(),
            relay: automaton,
            reporter,
            track_historical_votes: false,
            strategy: Sequential,
            partition: journal::get_partition(epoch),
            mailbox_size: NZUsize!(256),
            epoch: Epoch::new(epoch),
            floor,
            replay_buffer: BUFFER_BYTES,
            write_buffer: BUFFER_BYTES,
            page_cache: journal::create_page_cache(),
            leader_timeout: Duration::from_millis(timeouts.leader_ms),
            certification_timeout: Duration::from_millis(timeouts.certification_ms),
            timeout_retry: Duration::from_millis(timeouts.retry_ms),
            view_retention: ViewDelta::new(16),
            skip: SkipPolicy::Enabled {
                timeout: Duration::from_millis(timeouts.skip_ms),
                budget: SkipBudget::Participants,
            },
            fetch_timeout: NZDuration!(Duration::from_secs(1)),
            fetch_retry_delay: Duration::from_millis(50),
            forward: ForwardPolicy::Disabled,
        };
        let votes = self.mesh.votes.open_epoch(epoch, None).await;
        let certificates = self
            .mesh
            .certificates
            .open_epoch(epoch, Some(polled_certificates))
            .await;
        let resolver = self.mesh.resolver.open_epoch(epoch, None).await;
        Ok(Engine::new(context.child("engine"), config).start(votes, certificates, resolver))
    }
}
