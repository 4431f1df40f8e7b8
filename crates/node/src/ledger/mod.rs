//! The task that owns all speculative state.
//!
//! Three state machines without I/O make its decisions: [`ForkChoice`], [`Proposer`] and
//! [`BlockSync`]. Each input only records a fact in one of them. [`Ledger::run_ready_work`] then
//! does whatever the facts allow, so the order in which blocks, votes and certificates arrive does
//! not matter.

mod block_requests;
mod block_sync;
mod finalization;
mod fork_choice;
mod leading;
mod proposer;
mod replay;
mod transfer;
mod validation;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use meterchain_chain::{Chain, VerifiedEntries};
use meterchain_consensus::Event;
use meterchain_mempool::Mempool;
use meterchain_network::{Network, NetworkStatus};
use meterchain_platform::{Clocks, report_progress};
use meterchain_storage::HistoryStore;
use meterchain_types::timing::Now;
use meterchain_types::{Certificate, LocalFault};
use tokio::sync::{mpsc, watch};
use tracing::debug;

use self::block_sync::{BlockSync, SyncStatus};
use self::fork_choice::{Conflict, ForkChoice, HeaderReader};
use self::proposer::{Build, Proposer};
use self::replay::Replays;
use crate::cancellation::ViewTracker;
use crate::committer::Commit;
use crate::evidence::Divergence;
use crate::forwarding::Inbox;
use crate::mailbox::{LedgerMessage, LedgerMessages};
use crate::metrics::NodeMetrics;
use crate::peers::Mesh;
use crate::progress::Progress;
use crate::recovery::RecoveredChain;
use crate::seed_shares::SeedShares;
use crate::signature_stage::VerifiedRange;
use crate::stream::{StreamEvent, StreamFeedback, StreamPublisher, report_early_vote};
use crate::timer::{Timer, TimerSource, Uptime};
use crate::wire::Round;

/// The wall clock can jump, so a long wait for it is divided into intervals of this length.
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Why the ledger applies no more blocks.
pub(crate) enum LedgerStop {
    Fault(LocalFault),
    Diverged(Box<Divergence>),
    Conflict(Box<Conflict>),
}

impl From<LocalFault> for LedgerStop {
    fn from(fault: LocalFault) -> Self {
        Self::Fault(fault)
    }
}

impl From<Box<Conflict>> for LedgerStop {
    fn from(conflict: Box<Conflict>) -> Self {
        Self::Conflict(conflict)
    }
}

pub(crate) struct LedgerServices {
    pub chain: Chain,
    pub clocks: Clocks,
    pub timers: TimerSource,
    pub feedback: StreamFeedback,
    pub publisher: StreamPublisher,
    pub history: HistoryStore,
    pub mempool: Mempool,
    pub inbox: Inbox,
    pub seed_shares: SeedShares,
    pub mesh: Option<Mesh>,
    pub network: Network,
    pub metrics: Arc<NodeMetrics>,
    pub committer: mpsc::Sender<Commit>,
    pub progress: watch::Sender<Progress>,
    /// The highest round that a quorum of producers reported after this node started.
    pub network_round: watch::Sender<Option<Round>>,
}

impl LedgerServices {
    fn read_clocks(&self) -> Now {
        Now {
            uptime: self.timers.get_uptime(),
            wall_us: self.clocks.wall.now_us(),
        }
    }

    fn create_header_reader(&self) -> impl HeaderReader {
        |height| self.history.read_header(height)
    }
}

pub(crate) struct LedgerInputs {
    pub messages: LedgerMessages,
    pub stream_events: mpsc::Receiver<StreamEvent<VerifiedEntries>>,
    pub ranges: mpsc::Receiver<VerifiedRange>,
}

pub(crate) struct Ledger {
    services: LedgerServices,
    network_status: watch::Receiver<NetworkStatus>,
    fork_choice: ForkChoice,
    proposer: Proposer,
    block_sync: BlockSync,
    replays: Replays,
    build: Option<Build>,
    views: ViewTracker,
    /// The latest round whose leader has made this node compile.
    compilation_round: Round,
    /// The last final block after which this node has sent its shares of the open seeds.
    released_height: u64,
}

impl Ledger {
    pub fn new(services: LedgerServices, recovered: RecoveredChain, views: ViewTracker) -> Self {
        let public_key = (services.mesh.as_ref()).map(|mesh| mesh.keys.signing_key().public_key());
        Self {
            network_status: services.network.subscribe(),
            fork_choice: ForkChoice::new(recovered.state, recovered.final_headers),
            proposer: Proposer::new(public_key),
            block_sync: BlockSync::new(recovered.candidate_ids),
            replays: Replays::new(services.chain.clone()),
            build: None,
            views,
            compilation_round: Round::default(),
            released_height: 0,
            services,
        }
    }

    pub async fn run(mut self, mut inputs: LedgerInputs) -> Result<Infallible, LedgerStop> {
        let mut timer = Timer::default();
        self.publish_schedule();
        loop {
            report_progress();
            self.views.record_build_step();
            let deadline = self.run_ready_work().await?;
            // Once the queue is empty, a block that was expected from it may need a request.
            let had_queued_blocks =
                (self.fork_choice).set_stream_input(!inputs.stream_events.is_empty());
            let deadline = if had_queued_blocks {
                Some(Uptime::ZERO)
            } else {
                deadline
            };
            // A simulation charges a step's time, and runs the other tasks, only between two polls.
            commonware_runtime::reschedule().await;
            self.services.timers.set_deadline(&mut timer, deadline);
            tokio::select! {
                biased;
                Some(message) = inputs.messages.recv() => self.handle_message(message).await?,
                Some(event) = inputs.stream_events.recv() => self.handle_stream_event(event)?,
                Some(range) = inputs.ranges.recv(), if deadline != Some(Uptime::ZERO) => {
                    self.apply_range(range).await?;
                }
                () = self.services.inbox.wait_for_candidates() => self.proposer.end_pause(),
                () = timer.wait() => {}
            }
            // A node that lags then replays the waiting chunks in longer batches, with fewer roots.
            while self.replays.has_room_in_step()
                && let Ok(event) = inputs.stream_events.try_recv()
            {
                self.handle_stream_event(event)?;
            }
            // A build step is long, so everything that is queued is recorded before the next one.
            while let Some(message) = inputs.messages.try_recv_local() {
                self.handle_message(message).await?;
            }
        }
    }

    async fn handle_message(&mut self, message: LedgerMessage) -> Result<(), LedgerStop> {
        match message {
            LedgerMessage::Propose { view, reply } => {
                self.proposer
                    .begin_turn(view, reply, self.services.read_clocks());
            }
            LedgerMessage::Query(query) => self.fork_choice.add_query(query),
            LedgerMessage::Consensus(event) => self.handle_consensus_event(event)?,
            LedgerMessage::StreamCompleted(header) => {
                self.fork_choice.record_streamed_header(header);
            }
            LedgerMessage::CandidateStored(block_id) => {
                self.fork_choice.record_stored_block(&block_id);
            }
            LedgerMessage::CertificateRelayed(certificate) => self.add_certificate(certificate)?,
            LedgerMessage::ConflictFound(conflict) => {
                (self.fork_choice)
                    .check_conflict(*conflict, self.services.create_header_reader())?;
            }
            LedgerMessage::BlockRequested { peer, block_id } => self.serve_block(peer, block_id)?,
            LedgerMessage::CompilationRequested {
                peer,
                round,
                code_hashes,
            } => self.compile_requested_modules(peer, round, &code_hashes)?,
            LedgerMessage::PartReceived { peer, part } => self.receive_part(peer, part)?,
            LedgerMessage::SnapshotStaged { snapshot, reply } => {
                self.install_snapshot(snapshot).await?;
                let _ = reply.send(());
            }
            LedgerMessage::ImportFailed(fault) => return Err(fault.into()),
        }
        Ok(())
    }

    fn handle_consensus_event(&mut self, event: Event) -> Result<(), LedgerStop> {
        match event {
            Event::ViewEntered { epoch, view } => {
                debug!(epoch, view, "entered a view");
                self.fork_choice.record_entry(Round { epoch, view });
            }
            Event::Notarized {
                epoch,
                view,
                block_id,
            } => {
                debug!(epoch, view, "saw a notarization");
                self.fork_choice
                    .record_notarization(Round { epoch, view }, block_id);
            }
            Event::FinalizeVoteSynced { block_id } => {
                if let Some(mesh) = &self.services.mesh
                    && let Some(state) = self.fork_choice.get_state(&block_id)
                {
                    self.services.seed_shares.release_with_vote(mesh, state)?;
                }
            }
            Event::Nullified { epoch, view } => {
                self.fork_choice.record_nullification(Round { epoch, view });
            }
            Event::Finalized(certificate) => self.add_certificate(certificate)?,
            Event::Synchronized { epoch, view } => {
                self.services
                    .network_round
                    .send_replace(Some(Round { epoch, view }));
            }
            Event::TurnSkipped { producer, reason } => {
                self.services
                    .metrics
                    .turns
                    .record_skipped_turn(producer, reason);
            }
            Event::PeerAhead { .. } => self.services.network.request_catch_up(),
            Event::Equivocation { producer } => self.services.metrics.record_equivocation(producer),
        }
        Ok(())
    }

    fn add_certificate(&mut self, certificate: Certificate) -> Result<(), LedgerStop> {
        let reader = self.services.create_header_reader();
        self.fork_choice.add_certificate(certificate, reader)
    }

    fn handle_stream_event(
        &mut self,
        event: StreamEvent<VerifiedEntries>,
    ) -> Result<(), Box<Conflict>> {
        match event {
            StreamEvent::Entries {
                position,
                offset,
                entries,
            } => {
                let now = self.services.timers.get_uptime();
                self.block_sync.record_chunk(position.round(), now);
                (self.fork_choice).record_stream_event(position.round(), false);
                self.replays.add_entries(position, offset, entries);
                Ok(())
            }
            StreamEvent::Sealed {
                block,
                has_matching_body,
            } => {
                (self.fork_choice).record_stream_event(Round::of_header(&block.header), true);
                self.replays.seal_stream(&block);
                self.fork_choice.add_block(block.clone(), false)?;
                if has_matching_body {
                    self.store_beside_replay(block);
                }
                Ok(())
            }
        }
    }

    /// Does all short work and at most one replay or build step. Returns when there is more to do
    /// even without an input.
    async fn run_ready_work(&mut self) -> Result<Option<Uptime>, LedgerStop> {
        self.apply_certificates().await?;
        let vote_time = self.answer_queries()?;
        self.publish_progress();
        self.release_final_shares()?;
        while self.load_stored_block()? {}
        self.request_missing_blocks();
        if let Some(task) = self.fork_choice.find_replay_task(self.proposer.get_turn()) {
            let start_time = self.services.timers.get_uptime();
            self.replay_sealed_block(task).await?;
            self.report_replay_time(start_time);
            return Ok(Some(Uptime::ZERO));
        }
        if self.run_proposer().await? {
            return Ok(Some(Uptime::ZERO));
        }
        let start_time = self.services.timers.get_uptime();
        if self.replay_stream_chunk()? {
            self.report_replay_time(start_time);
            return Ok(Some(Uptime::ZERO));
        }
        let deadlines = [
            vote_time,
            (self.proposer).get_deadline(self.services.timers.get_uptime()),
            self.block_sync.get_deadline(),
        ];
        Ok(deadlines.into_iter().flatten().min())
    }

    fn report_replay_time(&self, start_time: Uptime) {
        if let Some(mesh) = &self.services.mesh {
            (mesh.status).record_replay_time(self.services.timers.get_uptime() - start_time);
        }
    }

    fn release_final_shares(&mut self) -> Result<(), LocalFault> {
        let state = self.fork_choice.get_final_state();
        if let Some(mesh) = &self.services.mesh
            && self.released_height < state.header.height
            && self.block_sync.get_status() < SyncStatus::Behind
        {
            self.released_height = state.header.height;
            self.services.seed_shares.release_when_final(mesh, state)?;
        }
        Ok(())
    }

    /// Returns when a query that waits only for the wall clock must be evaluated again.
    fn answer_queries(&mut self) -> Result<Option<Uptime>, LocalFault> {
        let stored_height = self.services.history.get_final_height()?;
        let now = self.services.read_clocks();
        let outcome = (self.fork_choice).answer_queries(stored_height, now.wall_us);
        if let Some(round) = outcome.early_vote_round {
            self.report_early_vote(round, false);
        }
        Ok((outcome.clock_delay).map(|delay| now.uptime + delay.min(CLOCK_POLL_INTERVAL)))
    }

    fn report_early_vote(&self, round: Round, is_replayed: bool) {
        if let Some(mesh) = &self.services.mesh {
            let peers = mesh.list_peers(&self.fork_choice.get_final_state().epoch);
            report_early_vote(mesh, &peers, round, is_replayed);
        }
    }

    fn publish_progress(&mut self) {
        let certified_height = self.network_status.borrow().ready_height;
        let final_height = self.fork_choice.get_final_state().header.height;
        self.block_sync.set_lag(
            (certified_height.unwrap_or(0).saturating_sub(final_height))
                .max(self.fork_choice.get_unapplied_certificate_count() as u64),
        );
        let is_behind = self.block_sync.get_status() > SyncStatus::Current;
        self.services.history.set_packing_deferred(is_behind);
        (self.services.history).set_packing_paused(self.build.is_some());
        let is_far_behind = self.block_sync.get_status() >= SyncStatus::Behind;
        let update =
            (self.fork_choice).update_progress(&self.services.progress.borrow(), is_far_behind);
        if let Some(progress) = update {
            self.replays.remove_irrelevant(&progress, &self.fork_choice);
            self.services.progress.send_replace(progress);
            self.publish_schedule();
        }
    }

    fn publish_schedule(&self) {
        if let Some(mesh) = &self.services.mesh {
            (mesh.status).set_schedule(self.fork_choice.get_final_state().schedule.clone());
            let Round { epoch, view } = self.services.progress.borrow().head_round;
            mesh.status.set_head_round(epoch, view);
            self.limit_draws(mesh);
        }
    }

    /// Waits while the committer's queue is full.
    async fn send_commit(&mut self, commit: Commit) {
        // A committer that has stopped reports its own fault, which ends this task.
        let _ = self.services.committer.send(commit).await;
    }
}
