//! The task that owns all speculative state.
//!
//! Three state machines without I/O make its decisions: [`ForkChoice`], [`Proposer`] and
//! [`BlockSync`]. Each input only records a fact in one of them. [`Ledger::run_ready_work`] then
//! does whatever the facts allow, so the order in which blocks, votes and certificates arrive does
//! not matter.

mod block_sync;
mod cancellation;
mod fork_choice;
mod proposer;
mod replay;
mod transfer;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use meterchain_chain::{BlockError, BlockReplayer, Chain, ChainState, VerifiedEntries};
use meterchain_consensus::{Channel, Event};
use meterchain_mempool::Mempool;
use meterchain_network::{Network, NetworkStatus};
use meterchain_platform::{Clocks, NodeEvent, emit_event, report_progress};
use meterchain_storage::HistoryStore;
use meterchain_storage::snapshot::StagedSnapshot;
use meterchain_types::timing::Now;
use meterchain_types::{Block, Certificate, Hash, LocalFault, Name};
use tokio::sync::{mpsc, oneshot, watch};
use tracing::{debug, warn};

use self::block_sync::{BlockSync, SyncAction, SyncStatus};
pub(crate) use self::cancellation::ViewTracker;
use self::fork_choice::{
    Conflict, Finalization, ForkChoice, HeaderReader, ReplayTask, create_divergence,
};
use self::proposer::{Build, DeclineReason, Proposer, ProposerAction};
use self::replay::{ReplayResult, Replays};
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
use crate::wire::{BlockMessage, BlockPart, Round};

/// The wall clock can jump, so a long wait for it is divided into intervals of this length.
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A range's state changes can be hundreds of times its size, so it is committed in parts of this size.
const MAX_DIRTIED_BYTES_PER_COMMIT: usize = 24 << 20;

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
                self.replays.add_entries(position, offset, entries);
                Ok(())
            }
            StreamEvent::Sealed(block) => {
                self.replays.seal_stream(&block);
                self.fork_choice.add_block(block, false)
            }
        }
    }

    /// Does all short work and at most one replay or build step. Returns when there is more to do
    /// even without an input.
    async fn run_ready_work(&mut self) -> Result<Option<Uptime>, LedgerStop> {
        self.apply_certificates().await?;
        let vote_time = self.answer_queries();
        self.publish_progress();
        self.release_final_shares()?;
        while self.load_stored_block()? {}
        self.request_missing_blocks();
        if let Some(task) = self.fork_choice.find_replay_task(self.proposer.get_turn()) {
            self.replay_sealed_block(task).await?;
            return Ok(Some(Uptime::ZERO));
        }
        if self.run_proposer().await? || self.replay_stream_chunk()? {
            return Ok(Some(Uptime::ZERO));
        }
        let deadlines = [
            vote_time,
            (self.proposer).get_deadline(self.services.timers.get_uptime()),
            self.block_sync.get_deadline(),
        ];
        Ok(deadlines.into_iter().flatten().min())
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
    fn answer_queries(&mut self) -> Option<Uptime> {
        let stored_height = self.services.history.get_final_height().ok().flatten();
        let now = self.services.read_clocks();
        let outcome = (self.fork_choice).answer_queries(stored_height, now.wall_us);
        if let Some(round) = outcome.early_vote_round {
            self.report_early_vote(round, false);
        }
        Some(now.uptime + outcome.clock_delay?.min(CLOCK_POLL_INTERVAL))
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
        }
    }

    /// Performs the proposer's actions, up to one build step. Returns whether it sealed a block.
    async fn run_proposer(&mut self) -> Result<bool, LocalFault> {
        const HAS_BUILD: &str = "the proposer starts a build before it uses one";
        while let Some(action) = self.proposer.poll_action(
            &self.fork_choice,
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

    /// Accepts one request from the leader of each round that has begun.
    fn compile_requested_modules(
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

    async fn replay_sealed_block(&mut self, task: ReplayTask) -> Result<(), LocalFault> {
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
            ReplayResult::WrongBody => self.fork_choice.remove_block(&block_id),
            ReplayResult::Cancelled => {
                debug!(%block_id, producer = %header.producer, "abandoned the replay of a block");
                self.fork_choice.record_cancelled_replay(&block_id);
            }
        }
        Ok(())
    }

    /// Replays one chunk of an open stream. Returns false if none is ready.
    fn replay_stream_chunk(&mut self) -> Result<bool, LocalFault> {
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

    /// Records `block` as valid, and starts syncing it to disk.
    async fn accept_block(&mut self, block: Block, state: ChainState) {
        debug!(view = block.header.view, "accepted a block");
        // A follower needs no vote, but its certificate then has less to sync. It spends a second
        // sync on that only while it waits for the certificate and its disk keeps up.
        let committer = &self.services.committer;
        let should_store = self.services.mesh.is_some()
            || (self.fork_choice.get_unapplied_certificate_count() == 0
                && committer.capacity() == committer.max_capacity());
        if self.fork_choice.record_valid_block(block.clone(), state) && should_store {
            self.send_commit(Commit::Candidate(block)).await;
        }
    }

    async fn apply_certificates(&mut self) -> Result<(), LedgerStop> {
        loop {
            let reader = self.services.create_header_reader();
            let Some(finalization) = self.fork_choice.poll_finalization(reader)? else {
                return Ok(());
            };
            let blocks = finalization.blocks.iter().map(|(block, _)| block.clone());
            self.services.network.publish_final(&Vec::from_iter(blocks));
            self.commit_final_blocks(finalization).await;
        }
    }

    /// Replays and finalizes the blocks of `range` that are above the last final block.
    async fn apply_range(&mut self, range: VerifiedRange) -> Result<(), LedgerStop> {
        let certificate = (range.last()).and_then(|(block, _)| block.certificate.clone());
        let mut parent = self.fork_choice.get_final_state().clone();
        let mut blocks = Vec::new();
        let mut range = range.into_iter().peekable();
        while let Some((final_block, entries)) = range.next() {
            let header = &final_block.block.header;
            let certificate = final_block.certificate.as_ref().or(certificate.as_ref());
            let reader = self.services.create_header_reader();
            if !(self.fork_choice).is_next_certified_block(
                &parent.header,
                header,
                certificate,
                reader,
            )? {
                continue;
            }
            let replay_block = || {
                emit_event(NodeEvent::TransactionsExecuted {
                    count: final_block.block.entries.len(),
                });
                let mut replayer =
                    BlockReplayer::new(&self.services.chain, &parent, header.context())?;
                replayer.replay(&entries?)?;
                replayer.finish(header)
            };
            let state = self.fork_choice.get_state(&header.id()).cloned();
            parent = (state.map_or_else(replay_block, Ok)).map_err(|error| match error {
                BlockError::Fault(fault) => fault.into(),
                BlockError::Invalid(error) => {
                    create_divergence(&final_block.block, &parent, certificate, error.to_string())
                }
            })?;
            report_progress();
            let final_dirtied_bytes = self.fork_choice.get_final_state().state.get_dirtied_bytes();
            let is_commit_due = range.peek().is_none()
                || final_block.certificate.is_some()
                    && parent.state.get_dirtied_bytes()
                        > final_dirtied_bytes + MAX_DIRTIED_BYTES_PER_COMMIT;
            blocks.push((final_block, parent.clone()));
            if is_commit_due {
                let blocks = std::mem::take(&mut blocks);
                let finalization = self.fork_choice.finalize_blocks(blocks);
                self.commit_final_blocks(finalization).await;
            }
        }
        Ok(())
    }

    async fn commit_final_blocks(&mut self, finalization: Finalization) {
        for depth in finalization.abandoned_depths {
            self.services.metrics.record_fork_switch(depth);
        }
        self.send_commit(Commit::Final(finalization.blocks)).await;
    }

    /// Installs `snapshot` unless replay has reached its height meanwhile, or it contradicts the final block.
    async fn install_snapshot(&mut self, snapshot: StagedSnapshot) -> Result<(), LedgerStop> {
        let (own, other) = (
            &self.fork_choice.get_final_state().header,
            &snapshot.block().block.header,
        );
        if other.height > own.height && other.slot <= own.slot {
            let (certificate, reader) = (
                snapshot.block().certificate.as_ref(),
                self.services.create_header_reader(),
            );
            (self.fork_choice).is_next_certified_block(own, other, certificate, reader)?;
        } else if other.height > own.height {
            let (reply, installed) = oneshot::channel();
            self.send_commit(Commit::Snapshot { snapshot, reply }).await;
            if let Ok(state) = installed.await {
                // The first call of an unreadable module meets the fault again, and stops the node.
                if let Err(fault) = self.services.chain.prepare_contracts(&state) {
                    warn!(%fault, "cannot compile the contracts of the snapshot");
                }
                self.fork_choice.reset_final_state(state);
            }
        }
        Ok(())
    }

    /// Waits while the committer's queue is full.
    async fn send_commit(&mut self, commit: Commit) {
        // A committer that has stopped reports its own fault, which ends this task.
        let _ = self.services.committer.send(commit).await;
    }

    /// Loads one missing block from this node's disk. Returns false if none is stored.
    fn load_stored_block(&mut self) -> Result<bool, LedgerStop> {
        let missing = (self.fork_choice).list_missing_blocks(self.proposer.get_turn());
        let Some(block_id) = missing.keys().find(|id| self.block_sync.is_stored(id)) else {
            return Ok(false);
        };
        if let Some(block) = self.services.history.read_candidate(block_id)? {
            self.fork_choice.add_block(block, true)?;
        }
        if !self.fork_choice.contains_block(block_id) {
            self.block_sync.remove_stored_id(block_id);
        }
        Ok(true)
    }

    fn request_missing_blocks(&mut self) {
        let (now, mesh) = (self.services.timers.get_uptime(), &self.services.mesh);
        let missing = (self.fork_choice).list_missing_blocks(self.proposer.get_turn());
        let get_repair_time = |round| {
            let leader = self.services.feedback.find_streaming_leader(round);
            (mesh.as_ref().zip(leader))
                .and_then(|(mesh, leader)| mesh.status.get_round_trip(&leader))
                .map_or(Duration::ZERO, |round_trip| 2 * round_trip)
        };

        (self.block_sync).set_missing_blocks(missing, now, get_repair_time);
        // A turn is declined before the first request is due, which would skip a second view in a row.
        if let Some(turn) = self.proposer.get_turn()
            && turn.parent_view + 1 < turn.view
        {
            self.block_sync.expedite_request(&turn.parent_id, now);
        }
        let state = self.fork_choice.get_final_state();
        let list_peers = |round| {
            (mesh.as_ref()).map_or_else(Vec::new, |mesh| transfer::list_sources(mesh, state, round))
        };
        for action in self.block_sync.poll_requests(now, list_peers) {
            match action {
                SyncAction::RequestRange => self.services.network.request_catch_up(),
                SyncAction::RequestBlock {
                    peer,
                    block_id,
                    round,
                } => {
                    debug!(%block_id, %peer, view = round.view, "requested a missing block");
                    emit_event(NodeEvent::BlockRequested);
                    self.services.metrics.block_requests.inc();
                    if let Some(mesh) = mesh {
                        let request = BlockMessage::Request { block_id };
                        mesh.send_message(Channel::Blocks, &[peer], &request);
                    }
                }
            }
        }
    }

    fn serve_block(&mut self, peer: Name, block_id: Hash) -> Result<(), LocalFault> {
        let checked = self.fork_choice.get_checked_block(&block_id);
        if let Some(mesh) = &self.services.mesh
            && (checked.is_some() || self.block_sync.is_stored(&block_id))
            && (self.block_sync).try_serve(peer, self.services.timers.get_uptime())
            && let Some(block) = match checked {
                Some(block) => Some(block.clone()),
                None => self.services.history.read_candidate(&block_id)?,
            }
        {
            transfer::send_block(mesh, peer, &block);
        }
        Ok(())
    }

    fn receive_part(&mut self, peer: Name, part: BlockPart) -> Result<(), Box<Conflict>> {
        let (block_id, chain_id) = (part.block_id, self.services.chain.id());
        let epoch = &self.fork_choice.get_final_state().epoch;
        (self.block_sync)
            .add_part(peer, part, self.services.timers.get_uptime())
            .and_then(|bytes| transfer::decode_authentic_block(&bytes, block_id, &chain_id, epoch))
            .map_or(Ok(()), |block| self.fork_choice.add_block(block, false))
    }
}
