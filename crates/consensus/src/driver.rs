//! Runs one Simplex engine per epoch, behind the rejoin gate.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use commonware_consensus::simplex::{self, Engine, Floor, ForwardPolicy, SkipPolicy};
use commonware_consensus::types::{Epoch, ViewDelta};
use commonware_cryptography::certificate::Scheme;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::{Signer, sha256};
use commonware_p2p::Message;
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_utils::{NZDuration, NZUsize};
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::timing::RETRANSMISSION_INTERVAL;
use tokio::sync::{mpsc, watch};

use crate::automaton::EngineAutomaton;
use crate::control::{Availability, ControlActor, ControlSender};
use crate::duplicate_key::DuplicateKeyDetector;
use crate::elector::EpochElector;
use crate::gate::journal;
use crate::gate::owner::{claim_record, transfer_record};
use crate::gate::poll::Poller;
use crate::gate::record::VotingRecord;
use crate::gate::rules::{DiskState, PollResult, VoteLimits};
use crate::journal_store::JournalStore;
use crate::layered_context::LayeredContext;
use crate::mesh::Mesh;
use crate::partition::{BUFFER_BYTES, create_page_cache};
use crate::reporter::EngineReporter;
use crate::scheme::{GatedScheme, export_certificate, get_private_key};
use crate::turns::{TurnMonitor, Turns, ViewTimerLayer, retransmit_votes};
use crate::{
    Application, ChainStatus, ConsensusConfig, ConsensusError, EpochStart, Event, GateState,
    RuntimeContext,
};

/// The engine's timeouts, which [`Turns`] replaces.
const ENGINE_TIMEOUT: Duration = Duration::from_hours(24 * 365);

pub(crate) struct Driver<A> {
    pub config: ConsensusConfig,
    pub application: A,
    pub mesh: Mesh,
    pub chain_status: watch::Receiver<ChainStatus>,
    /// Whether this process has opened the gate in some epoch.
    pub has_polled: AtomicBool,
    /// Whether another node appears to vote with this key. It outlasts an epoch.
    pub is_duplicate: AtomicBool,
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
        let record = match VotingRecord::open(&context).await {
            Ok(record) => Arc::new(record),
            Err(error) => return error,
        };
        loop {
            let start = epochs.borrow_and_update().clone();
            let epoch = start.config.epoch;
            let (task_driver, record) = (driver.clone(), record.clone());
            let mut epoch_task = context.child("epoch").with_attribute("epoch", epoch).spawn(
                move |context| async move { task_driver.run_epoch(context, start, &record).await },
            );
            // A certificate of a later epoch ends this one, before the node has the blocks.
            let mut chain_status = driver.chain_status.clone();
            let is_superseded = |status: &ChainStatus| {
                let certificate = status.certificate.as_ref();
                certificate.is_some_and(|certificate| certificate.epoch > epoch)
            };
            tokio::select! {
                biased;
                () = wait_for(&mut epochs, |start| start.config.epoch > epoch) => {}
                () = wait_for(&mut chain_status, is_superseded) => {}
                result = &mut epoch_task => return match result {
                    Ok(Err(error)) => error,
                    Err(_) => ConsensusError::Stopped("engine"),
                },
                result = &mut mesh_task => return result.unwrap_or(ConsensusError::Stopped("mesh")),
            }
            // The abort extends to every task that the epoch spawned.
            epoch_task.abort();
            let _ = epoch_task.await;
            driver.mesh.status.set_gate_state(GateState::Polling);
            driver.mesh.status.set_turns(None);
            wait_for(&mut epochs, |start| start.config.epoch > epoch).await;
        }
    }

    async fn run_epoch(
        &self,
        context: impl RuntimeContext,
        start: EpochStart,
        record: &VotingRecord,
    ) -> Result<Infallible, ConsensusError> {
        let epoch = start.config.epoch;
        let mut chain_status = self.chain_status.clone();
        let scheme = self.mesh.join_producer_set(&self.config, &start.config)?;
        let public_key = self.config.keys.signing_key().public_key();
        claim_record(&context, record, &start.config, public_key).await?;
        if record.get_disk_state(epoch) == DiskState::Superseded {
            tracing::warn!(
                epoch,
                "not voting: the block log is older than the voting record"
            );
            return std::future::pending().await;
        }
        let Some(scheme) = scheme else {
            self.mesh.status.set_gate_state(GateState::NotProducer);
            // A key that the current epoch does not list has not voted in any later one.
            wait_for(&mut chain_status, |status| status.live_epoch == Some(epoch)).await;
            record.store(epoch, 0).await?;
            transfer_record(&context, public_key).await?;
            return std::future::pending().await;
        };
        let scheme = GatedScheme {
            inner: Arc::new(scheme),
            gate: Arc::default(),
        };
        let store =
            journal::load_journal(&context, epoch, &scheme, record, &self.application).await?;
        let disk_state = record.get_disk_state(epoch);
        scheme.gate.lock().is_disk_lost = disk_state == DiskState::Lost;
        let local_key = get_private_key(&self.config.keys).public_key();
        let own_index = scheme
            .participants()
            .position(&local_key)
            .expect("a signer is a participant");
        let turns = Turns::new(
            context.child("turns"),
            TurnMonitor::new(start.config.clone(), own_index),
        );
        self.mesh
            .status
            .set_turns(Some((start.config.clone(), turns.clone())));
        let (mut poller, polled_certificates) =
            self.start_control(&context, &start, &scheme, &turns).await;
        let import = poller.import_certificates(chain_status.clone());
        context.child("certificates").spawn(|_| import);
        let last_view = scheme.gate.lock().notarize_view;
        let mut detector = DuplicateKeyDetector {
            chain_status: chain_status.clone(),
            gate: scheme.gate.clone(),
            epoch,
            own_index,
            last_view,
        };
        let key_check = detector.clone().log_warnings();
        context.child("key_check").spawn(|_| key_check);

        let observed_view = record.get_observed_view(epoch);
        let is_launch = disk_state == DiskState::Intact
            && (epoch, observed_view) == (0, 0)
            && chain_status.borrow().has_recent_block;
        let poll = loop {
            // In the mesh, this node would take the other one's connection to each peer that restarts.
            if self.is_duplicate.load(Ordering::Relaxed) {
                tracing::warn!(
                    epoch,
                    "not voting while another node uses this producer key"
                );
                self.mesh.disconnect_peers();
                self.mesh.status.set_gate_state(GateState::NotProducer);
                detector.wait_for_silence(&context).await;
                self.is_duplicate.store(false, Ordering::Relaxed);
                self.mesh.status.set_gate_state(GateState::Polling);
                self.mesh.join_producer_set(&self.config, &start.config)?;
            }
            let polling = async {
                if self.has_polled.load(Ordering::Relaxed) {
                    poller.poll_peers(Duration::ZERO).await
                } else {
                    poller.poll_after_start(&self.chain_status, is_launch).await
                }
            };
            tokio::select! {
                biased;
                () = detector.wait_for_duplicate() => self.is_duplicate.store(true, Ordering::Relaxed),
                poll = polling => break poll,
            }
        };
        let limits = derive_limits(&poll, observed_view);
        // The peers must not wait for a vote that this producer may not sign.
        turns.update(|monitor, _| monitor.skip_through(limits.observe_through));
        if disk_state == DiskState::Intact {
            record.store(epoch, limits.observe_through).await?;
        }
        tracing::info!(epoch, limits.observe_through, "rejoin gate opened");
        emit_event(NodeEvent::GateOpened);
        self.has_polled.store(true, Ordering::Relaxed);
        let gate = scheme.gate.clone();
        gate.lock().limits = limits;
        let certificate = gate
            .lock()
            .highest_finalization
            .as_ref()
            .map(export_certificate);
        if let Some(certificate) = certificate {
            self.application.report(Event::Finalized(certificate));
        }
        let view = poll.certificate_view;
        self.application.report(Event::Synchronized { epoch, view });

        let engine_task = self
            .start_engine(&context, &start, scheme, store, turns, polled_certificates)
            .await?;
        poller.forward_certificates();
        context.child("stalls").spawn(|_| poller.resolve_stalls());
        // The previous engine may still be completing a write, so its journal stays for one epoch.
        if let Some(old_epoch) = epoch.checked_sub(2) {
            journal::remove_journal(&context, old_epoch).await?;
        }
        let recovery = async {
            if disk_state == DiskState::Lost {
                // Only such a block shows that the epoch had not ended at the time of the poll.
                let observed_round = Some((epoch, limits.observe_through));
                wait_for(&mut chain_status, |status| {
                    status.applied_round > observed_round
                })
                .await;
                record.store(epoch, limits.observe_through).await?;
                gate.lock().is_disk_lost = false;
                tracing::info!(epoch, "caught up with a new or restored disk");
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            _ = engine_task => Err(ConsensusError::Stopped("engine")),
            result = recovery => result,
        }
    }

    /// Starts answering polls. Returns the poller, and the certificates that it finds for the engine.
    async fn start_control<E: RuntimeContext>(
        &self,
        context: &E,
        start: &EpochStart,
        scheme: &GatedScheme,
        turns: &Turns,
    ) -> (Poller<E>, mpsc::Receiver<Message<PublicKey>>) {
        let epoch = start.config.epoch;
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
            turns: turns.clone(),
            participants: scheme.participants().clone(),
            oracle: self.mesh.oracle.clone(),
            status: self.mesh.status.clone(),
            clocks: self.config.clocks.clone(),
            application: self.application.clone(),
        };
        context
            .child("control")
            .spawn(|context| control_actor.run(context));

        let (engine_certificates, polled_certificates) = mpsc::channel(8);
        let poller = Poller {
            context: context.child("gate"),
            scheme: scheme.clone(),
            control,
            inputs,
            engine_certificates,
            local_key: get_private_key(&self.config.keys).public_key(),
        };
        (poller, polled_certificates)
    }

    async fn start_engine<E: RuntimeContext>(
        &self,
        context: &E,
        start: &EpochStart,
        scheme: GatedScheme,
        store: JournalStore<E>,
        turns: Turns,
        polled_certificates: mpsc::Receiver<Message<PublicKey>>,
    ) -> Result<Handle<()>, ConsensusError> {
        let epoch = start.config.epoch;
        let gate = scheme.gate.clone();
        let observe_through = gate.lock().limits.observe_through;
        let floor = match (gate.lock().highest_finalization.clone(), start.anchor_id) {
            (Some(finalization), _) => Floor::Finalized(finalization),
            (None, Some(anchor_id)) => Floor::Genesis(sha256::Digest(anchor_id.0)),
            (None, None) => return Err(ConsensusError::MissingAnchor(epoch)),
        };
        let control = ControlSender {
            epoch,
            sender: self.mesh.control.sender.clone(),
        };
        let automaton = EngineAutomaton::new(
            context.child("automaton"),
            self.application.clone(),
            turns.clone(),
            observe_through,
        );
        let public_key = self.config.keys.signing_key().public_key();
        let reporter = EngineReporter {
            own_index: (start.config.find_producer(&public_key))
                .map(|producer| start.config.get_voter_index(producer)),
            application: self.application.clone(),
            epoch: start.config.clone(),
            gate,
            turns: turns.clone(),
            status: self.mesh.status.clone(),
        };
        reporter.enter_view(1);
        control.broadcast_status(Availability::Ready, None);
        let config = simplex::Config {
            scheme,
            elector: EpochElector(turns.clone()),
            blocker: self.mesh.oracle.clone(),
            automaton: automaton.clone(),
            relay: automaton,
            reporter,
            track_historical_votes: false,
            strategy: Sequential,
            partition: journal::PARTITION.to_owned(),
            mailbox_size: NZUsize!(256),
            epoch: Epoch::new(epoch),
            floor,
            replay_buffer: BUFFER_BYTES,
            write_buffer: BUFFER_BYTES,
            page_cache: create_page_cache(),
            leader_timeout: ENGINE_TIMEOUT,
            certification_timeout: 2 * ENGINE_TIMEOUT,
            timeout_retry: RETRANSMISSION_INTERVAL,
            view_retention: ViewDelta::new(16),
            skip: SkipPolicy::Disabled,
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
        let (task_turns, senders) = (turns.clone(), [certificates.0.clone(), votes.0.clone()]);
        (context.child("retransmissions"))
            .spawn(|clock| retransmit_votes(clock, task_turns, senders));
        let context = LayeredContext {
            inner: LayeredContext {
                inner: context.child("engine"),
                layer: store,
            },
            layer: ViewTimerLayer {
                turns,
                is_voter: false,
            },
        };
        Ok(Engine::new(context, config).start(votes, certificates, resolver))
    }
}

/// Returns once `condition` holds. If the sender is gone, the node is stopping and it never returns.
async fn wait_for<T>(receiver: &mut watch::Receiver<T>, condition: impl FnMut(&T) -> bool) {
    if receiver.wait_for(condition).await.is_err() {
        std::future::pending().await
    }
}

/// Returns the limits for `poll`, which observe at least through the stored `observed_view`.
fn derive_limits(poll: &PollResult, observed_view: u64) -> VoteLimits {
    let mut limits = VoteLimits::from_poll(poll);
    // Every producer observes the first views of an epoch, so none has voted to finalize them.
    // Without this, one false claim would stall each new epoch until the release.
    if limits.withhold_nullify_through
        <= VoteLimits::from_poll(&PollResult::default()).observe_through
    {
        limits.withhold_nullify_through = 0;
    }
    limits.observe_through = limits.observe_through.max(observed_view);
    limits
}
