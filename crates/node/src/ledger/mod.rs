//! The task that owns all speculative state.
//!
//! Each input only records a fact. [`Ledger::run_ready_work`] then does whatever the facts allow, so the
//! order in which blocks, votes and certificates arrive does not matter.

mod build;
mod draft;
mod fetch;
mod finalization;
mod pacing;
mod proposal;
mod query;
mod replay;
mod root_budget;
mod snapshot;
mod tree;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use commonware_runtime::Clock;
use futures::future::OptionFuture;
use meterchain_chain::{Chain, VerifiedEntries};
use meterchain_consensus::Event;
use meterchain_mempool::Mempool;
use meterchain_network::Network;
use meterchain_platform::Clocks;
use meterchain_storage::HistoryStore;
use meterchain_types::{Certificate, Hash, LocalFault};
use tokio::sync::{mpsc, watch};
use tracing::debug;

use self::draft::Draft;
use self::fetch::{Fetcher, TICK_INTERVAL};
use self::proposal::Proposal;
use self::replay::StreamReplay;
use self::tree::BlockTree;
use crate::committer::Commit;
use crate::evidence::Divergence;
use crate::forwarding::Inbox;
use crate::mailbox::{LedgerMessage, LedgerMessages, Query};
use crate::metrics::NodeMetrics;
use crate::peers::Mesh;
use crate::progress::Progress;
use crate::recovery::RecoveredChain;
use crate::signature_stage::VerifiedRange;
use crate::stream::StreamEvent;
use crate::timer::{Timer, TimerSource};
use crate::wire::{BlockMessage, Round, encode_message};

/// Why the ledger applies no more blocks.
pub(crate) enum LedgerStop {
    Fault(LocalFault),
    Diverged(Box<Divergence>),
}

impl From<LocalFault> for LedgerStop {
    fn from(fault: LocalFault) -> Self {
        Self::Fault(fault)
    }
}

pub(crate) struct LedgerServices {
    pub chain_id: Hash,
    pub chain: Chain,
    pub clocks: Clocks,
    pub history: HistoryStore,
    pub mempool: Mempool,
    pub inbox: Inbox,
    pub mesh: Option<Mesh>,
    pub network: Network,
    pub metrics: Arc<NodeMetrics>,
    pub committer: mpsc::Sender<Commit>,
    pub progress: watch::Sender<Progress>,
    /// The highest round that a quorum of producers reported after this node started.
    pub network_round: watch::Sender<Option<Round>>,
}

pub(crate) struct LedgerInputs {
    pub messages: LedgerMessages,
    pub stream_events: mpsc::Receiver<StreamEvent<VerifiedEntries>>,
    pub ranges: mpsc::Receiver<VerifiedRange>,
}

pub(crate) struct Ledger {
    services: LedgerServices,
    timers: TimerSource,
    tree: BlockTree,
    /// The candidates stored before this start. Each stays on disk until it is needed.
    stored_candidate_ids: BTreeSet<Hash>,
    streams: BTreeMap<Round, StreamReplay>,
    /// Complete streams of pending blocks in `tree`, by block id.
    sealed_streams: BTreeMap<Hash, StreamReplay>,
    queries: Vec<Query>,
    proposal: Option<Proposal>,
    draft: Option<Draft>,
    certificates: BTreeMap<Round, Certificate>,
    fetcher: Fetcher,
    /// Work for the committer, in order.
    commits: Vec<Commit>,
    entered_round: Round,
    nullified_rounds: BTreeSet<Round>,
    notarized_rounds: BTreeSet<Round>,
    head_id: Hash,
    fetch_timer: Timer,
    vote_timer: Timer,
}

impl Ledger {
    pub fn new(clock: impl Clock, services: LedgerServices, recovered: RecoveredChain) -> Self {
        let head_id = recovered.state.header.id();
        let tree = BlockTree::new(recovered.state, recovered.final_headers);
        Self {
            services,
            tree,
            head_id,
            stored_candidate_ids: recovered.candidate_ids,
            timers: TimerSource::new(clock),
            streams: BTreeMap::new(),
            sealed_streams: BTreeMap::new(),
            queries: Vec::new(),
            proposal: None,
            draft: None,
            certificates: BTreeMap::new(),
            fetcher: Fetcher::default(),
            commits: Vec::new(),
            entered_round: Round::default(),
            nullified_rounds: BTreeSet::new(),
            notarized_rounds: BTreeSet::new(),
            fetch_timer: Timer::default(),
            vote_timer: Timer::default(),
        }
    }

    pub async fn run(mut self, mut inputs: LedgerInputs) -> Result<Infallible, LedgerStop> {
        loop {
            self.run_ready_work().await?;
            tokio::select! {
                biased;
                Some(message) = inputs.messages.recv() => self.handle_message(message).await?,
                Some(event) = async { Some(self.proposal.as_mut()?.wait_for_event().await) } => self.handle_proposal_event(event)?,
                Some(event) = inputs.stream_events.recv() => self.handle_stream_event(event),
                Some(range) = inputs.ranges.recv() => self.apply_range(range).await?,
                () = self.fetch_timer.wait() => self.send_due_requests(),
                () = self.vote_timer.wait() => {}
                Some(()) = OptionFuture::from(self.draft.as_mut().map(Draft::wait_for_step)) => self.extend_draft()?,
            }
        }
    }

    async fn handle_message(&mut self, message: LedgerMessage) -> Result<(), LocalFault> {
        match message {
            LedgerMessage::Propose { view, reply } => self.begin_proposal(view, reply),
            LedgerMessage::Query(query) => self.queries.push(query),
            LedgerMessage::Consensus(event) => self.handle_consensus_event(event),
            LedgerMessage::CandidateStored(block_id) => {
                if let Some(node) = self.tree.get_node_mut(&block_id) {
                    node.is_durable = true;
                }
            }
            LedgerMessage::CertificateRelayed(certificate) => self.add_certificate(certificate),
            LedgerMessage::BlockRequested { peer, block_id } => self.serve_block(peer, block_id)?,
            LedgerMessage::PartReceived { peer, part } => self.receive_part(peer, part),
            LedgerMessage::SnapshotStaged { snapshot, reply } => {
                self.install_snapshot(snapshot).await;
                let _ = reply.send(());
            }
            LedgerMessage::ImportFailed(fault) => return Err(fault),
        }
        Ok(())
    }

    fn handle_consensus_event(&mut self, event: Event) {
        match event {
            Event::ViewEntered { epoch, view } => {
                debug!(epoch, view, "entered a view");
                self.entered_round = self.entered_round.max(Round { epoch, view })
            }
            Event::Nullified { epoch, view } => {
                self.nullified_rounds.insert(Round { epoch, view });
            }
            Event::Finalized(certificate) => {
                self.services
                    .network
                    .publish_stream(encode_message(&BlockMessage::Certificate(
                        certificate.clone(),
                    )));
                self.add_certificate(certificate);
            }
            Event::Synchronized { epoch, view } => {
                self.services
                    .network_round
                    .send_replace(Some(Round { epoch, view }));
            }
            Event::PeerAhead { .. } => self.services.network.request_catch_up(),
            Event::Equivocation { producer } => self.services.metrics.record_equivocation(producer),
            Event::Notarized { epoch, view, .. } => {
                debug!(epoch, view, "saw a notarization");
                self.notarized_rounds.insert(Round { epoch, view });
            }
        }
    }

    /// Votes and finalizes after each replayed block, before starting on the next.
    async fn run_ready_work(&mut self) -> Result<(), LedgerStop> {
        loop {
            self.apply_certificates()?;
            // The wall clock can jump, so a long wait is divided into ticks.
            self.vote_timer = self
                .answer_queries()
                .map(|delay| self.timers.start(delay.min(TICK_INTERVAL)))
                .unwrap_or_default();
            self.send_commits().await;
            if !self.replay_sealed_block()? && !self.load_awaited_candidate()? {
                break;
            }
        }
        let previous_head_id = self.head_id;
        self.publish_progress();
        if self.head_id != previous_head_id {
            self.start_draft()?;
        }
        self.update_proposal()?;
        self.replay_open_streams()?;
        self.update_fetches();
        if !self.fetcher.is_idle() && !self.fetch_timer.is_running() {
            self.fetch_timer = self.timers.start(TICK_INTERVAL);
        }
        Ok(())
    }

    /// Publishes the head and the open round if they changed, and drops what they make irrelevant.
    fn publish_progress(&mut self) {
        let (final_state, head) = (
            self.tree.final_state(),
            self.tree.get_head(|round| {
                // A leader can stream a valid block before its view; that block must not redirect forwarding.
                round <= self.entered_round && !self.nullified_rounds.contains(&round)
            }),
        );
        let previous = self.services.progress.borrow().clone();
        let mut progress = Progress::new(final_state, head);
        progress.open_round = progress.open_round.max(self.entered_round);
        progress.is_far_behind = self.is_far_behind();
        let previous_head_id = std::mem::replace(&mut self.head_id, head.header.id());
        if (previous_head_id, previous.open_round, previous.final_round)
            == (self.head_id, progress.open_round, progress.final_round)
            && previous.is_far_behind == progress.is_far_behind
        {
            return;
        }
        let is_same_branch = [self.head_id, head.header.parent_id].contains(&previous_head_id);
        progress.branch_generation = previous.branch_generation + u64::from(!is_same_branch);
        progress.skipped_rounds = self
            .nullified_rounds
            .difference(&self.notarized_rounds)
            .copied()
            .filter(|round| progress.is_round_relevant(*round))
            .collect();
        self.streams.retain(|round, _| {
            progress.is_round_relevant(*round) && !progress.skipped_rounds.contains(round)
        });
        // Otherwise the tree gains a block and its state in each view while nothing becomes final.
        self.tree.remove_leaves(|round| {
            !progress.is_round_relevant(round)
                && self.nullified_rounds.contains(&round)
                && !self.notarized_rounds.contains(&round)
        });
        self.notarized_rounds
            .retain(|round| *round > progress.final_round);
        self.sealed_streams
            .retain(|block_id, _| self.tree.get_node(block_id).is_some());
        self.nullified_rounds
            .retain(|round| *round > progress.final_round);
        self.services.progress.send_replace(progress);
    }
}
