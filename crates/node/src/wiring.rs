//! Starts each of the node's tasks. A method returns the channels that later tasks take.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use bytes::Bytes;
use futures::future::{self, FutureExt};
use meterchain_api::SyncPhase;
use meterchain_chain::{Chain, ChainState, VerifiedEntries};
use meterchain_consensus::{ConsensusConfig, EpochStart, MeshReceiver, RuntimeContext};
use meterchain_mempool::{Admission, Mempool};
use meterchain_network::{LocalStatus, Network, NetworkConfig};
use meterchain_platform::WallClock;
use meterchain_storage::{HistoryStore, TrustAnchor};
use meterchain_types::{FinalBlock, HashedEntries, LocalFault};
use tokio::sync::{mpsc, watch};
use tracing::error;

use crate::committer::{Commit, Committer};
use crate::evidence::find_conflict_evidence;
use crate::final_blocks::FinalBlockHandler;
use crate::forwarding::{Forwarder, Inbox};
use crate::incarnation::check_lineage_offers;
use crate::ledger::{Ledger, LedgerInputs, LedgerServices, LedgerStop};
use crate::mailbox::LedgerMailbox;
use crate::maintenance::run_checkpoints;
use crate::metrics::{NodeMetrics, StatusSampler};
use crate::peers::Mesh;
use crate::progress::Progress;
use crate::recovery::RecoveredChain;
use crate::rejoin::{create_chain_status, forward_conflicts, publish_chain_status};
use crate::relay_host::RelayHost;
use crate::resources::{NodeListener, NodeResources};
use crate::seed_shares::SeedShares;
use crate::signature_stage::{SignatureStage, VerifiedRange};
use crate::snapshots::{SnapshotImporter, SnapshotRequests, SnapshotServer, SnapshotWriter};
use crate::stream::{StreamEvent, StreamFeedback, StreamPublisher, StreamReceiver};
use crate::sync::{StatusPublisher, create_local_status, find_epoch_start};
use crate::task_set::TaskSet;
use crate::wire::Round;

/// The block messages that wait for the stream receiver, and the chunks that wait for replay.
const STREAM_QUEUE_LENGTH: usize = 256;
/// The chunks that wait for verification. It exceeds what the streams that a lagging node
/// accepts usually hold, because a block that loses a chunk is verified again.
const CHUNK_QUEUE_LENGTH: usize = 2_048;
/// How far replay may run ahead of the disk.
const COMMIT_QUEUE_LENGTH: usize = 4;
/// How far the mempool may be behind the API.
const PUBLISHED_QUEUE_LENGTH: usize = 1;
/// Lets peers and waiting clients receive the last block of the old protocol version.
const UPGRADE_EXIT_DELAY: Duration = Duration::from_secs(10);

type StreamEvents<Entries> = mpsc::Receiver<StreamEvent<Entries>>;

/// The values that one task publishes and others watch.
pub(crate) struct StatusChannels {
    final_state: watch::Sender<ChainState>,
    progress: watch::Sender<Progress>,
    local_status: watch::Sender<LocalStatus>,
    epochs: watch::Sender<EpochStart>,
    network_round: watch::Sender<Option<Round>>,
    /// `Diverged` or `Conflicted`, once the ledger has stopped.
    ledger_stop: watch::Sender<Option<SyncPhase>>,
}

impl StatusChannels {
    pub fn new(state: &ChainState, resources: &NodeResources) -> Result<Self, LocalFault> {
        let local_status = create_local_status(state, resources.get_producer_key());
        Ok(Self {
            final_state: watch::Sender::new(state.clone()),
            progress: watch::Sender::new(Progress::new(state, state)),
            local_status: watch::Sender::new(local_status),
            epochs: watch::Sender::new(find_epoch_start(state, &resources.history)?),
            network_round: watch::Sender::new(None),
            ledger_stop: watch::Sender::new(None),
        })
    }
}

/// The relay network and, on a node with producer keys, the mesh.
pub(crate) struct Connections {
    pub network: Network,
    pub mesh: Option<Mesh>,
}

/// What the relay network delivers.
pub(crate) struct RelayInputs {
    /// The block stream of a parent that is a producer.
    pub messages: mpsc::Receiver<Bytes>,
    pub ranges: mpsc::Receiver<Vec<FinalBlock>>,
}

/// The handles that several tasks share, and the tasks started so far.
pub(crate) struct Wiring<'a, E> {
    pub context: &'a E,
    pub tasks: TaskSet<'a, E>,
    pub status: StatusChannels,
    pub chain: Chain,
    pub mempool: Mempool,
    pub admission: Admission,
    pub metrics: Arc<NodeMetrics>,
    pub snapshots: SnapshotServer,
    pub resources: NodeResources,
    pub listener: Arc<dyn NodeListener>,
    pub mailbox: LedgerMailbox,
    pub feedback: StreamFeedback,
}

impl<E: RuntimeContext> Wiring<'_, E> {
    pub fn start_snapshot_writer(&mut self, requests: SnapshotRequests, min_free_bytes: u64) {
        let writer = SnapshotWriter {
            server: self.snapshots.clone(),
            chain_id: self.chain.id(),
            history: self.resources.history.clone(),
            files: self.resources.snapshot_files.clone(),
            min_free_bytes,
            final_state: self.status.final_state.subscribe(),
        };
        let task = writer.run(self.context.child("clock"), requests);
        self.tasks.spawn_shared("snapshot_writer", task.map(Ok));
    }

    pub async fn start_network(
        &mut self,
        config: NetworkConfig,
        trust_anchor: TrustAnchor,
    ) -> anyhow::Result<(Network, RelayInputs)> {
        let (stream_messages, messages) = mpsc::channel(STREAM_QUEUE_LENGTH);
        let (range_sender, ranges) = mpsc::channel(1);
        let host = RelayHost {
            snapshots: self.snapshots.clone(),
            importer: SnapshotImporter::new(
                self.context.child("snapshot_import"),
                trust_anchor.clone(),
                self.resources.history.clone(),
                self.resources.state_store.clone(),
                self.mailbox.clone(),
            ),
            admission: self.admission.clone(),
            ranges: range_sender,
            stream_messages,
        };
        let network = meterchain_network::start(
            self.context.child("network"),
            config,
            self.resources.history.clone(),
            host,
            self.status.local_status.subscribe(),
        )
        .await?;
        network.record_genesis_epoch(Arc::new(trust_anchor.epoch.clone()));
        let (history, final_state) = (
            self.resources.history.clone(),
            self.status.final_state.subscribe(),
        );
        let task = check_lineage_offers(
            self.context.child("seed_query"),
            network.clone(),
            self.listener.clone(),
            trust_anchor,
            history,
            final_state,
        );
        self.tasks.spawn_dedicated("lineage_offers", task);
        let task = self.metrics.relay.clone().track_status(network.subscribe());
        self.tasks.spawn_shared("relay_metrics", task.map(Ok));
        let listener = self.listener.clone();
        network.observe_blocks(move |block| listener.publish_certified(block));
        let task = forward_conflicts(network.clone(), self.mailbox.clone());
        self.tasks.spawn_shared("conflicts", task.map(Ok));
        Ok((network, RelayInputs { messages, ranges }))
    }

    /// Returns the mesh, and its receivers of block messages and of forwarded transactions.
    pub fn start_consensus(
        &mut self,
        config: ConsensusConfig,
        network: &Network,
    ) -> (Mesh, (MeshReceiver, MeshReceiver)) {
        let (status_sender, chain_status) = watch::channel(create_chain_status(
            network,
            self.resources.clocks.wall.now_us(),
            &self.status.local_status.borrow(),
        ));
        let task = publish_chain_status(
            self.context.child("survey"),
            network.clone(),
            self.status.local_status.subscribe(),
            status_sender,
        );
        self.tasks.spawn_shared("chain_status", task.map(Ok));
        let keys = config.keys.clone();
        let consensus = meterchain_consensus::start(
            self.context.child("consensus"),
            config,
            self.mailbox.clone().with_relay(network.clone()),
            self.status.epochs.subscribe(),
            chain_status,
        );
        let mesh = Mesh {
            keys,
            sender: consensus.sender,
            status: consensus.status,
        };
        self.tasks.spawn_shared("consensus_failure", async {
            Err(consensus.failure.await?.into())
        });
        (mesh, (consensus.blocks, consensus.transactions))
    }

    pub fn start_status_sampler(&mut self, connections: &Connections) {
        let sampler = StatusSampler {
            mempool: self.mempool.clone(),
            history: self.resources.history.clone(),
            state_store: self.resources.state_store.clone(),
            mesh: connections.mesh.clone(),
            local_status: self.status.local_status.subscribe(),
            network_status: connections.network.subscribe(),
            ledger_stop: self.status.ledger_stop.subscribe(),
        };
        let task = sampler.start(self.context.child("clock"), &self.metrics);
        self.tasks.spawn_shared("status_metrics", task.map(Ok));
    }

    pub fn start_stream(
        &mut self,
        connections: &Connections,
        mesh_messages: Option<MeshReceiver>,
        parent_messages: mpsc::Receiver<Bytes>,
    ) -> StreamEvents<HashedEntries> {
        let (event_sender, events) = mpsc::channel(CHUNK_QUEUE_LENGTH);
        let receiver = StreamReceiver::new(
            self.chain.id(),
            self.status.progress.subscribe(),
            connections.mesh.clone(),
            connections.network.clone(),
            self.mailbox.clone(),
            event_sender,
            self.feedback.clone(),
        );
        let task = receiver.run(mesh_messages, parent_messages);
        self.tasks.spawn_shared("stream", task.map(Ok));
        events
    }

    pub fn start_forwarder(
        &mut self,
        connections: &Connections,
        mesh_messages: Option<MeshReceiver>,
    ) -> Inbox {
        let inbox = Inbox::new(
            connections.mesh.clone(),
            self.mempool.clone(),
            self.chain.verifier(),
        );
        let forwarder = Forwarder::new(
            self.mempool.clone(),
            connections.mesh.clone(),
            connections.network.clone(),
            inbox.clone(),
            self.feedback.clone(),
        );
        let progress = self.status.progress.subscribe();
        let task = forwarder.run(
            self.context.child("clock"),
            self.get_wall_clock(connections),
            progress,
            mesh_messages,
        );
        self.tasks.spawn_shared("forwarder", task.map(Ok));
        inbox
    }

    /// Returns the clock that selects slots.
    fn get_wall_clock(&self, connections: &Connections) -> Arc<dyn WallClock> {
        match &connections.mesh {
            Some(mesh) => mesh.status.get_corrected_clock(),
            None => self.resources.clocks.wall.clone(),
        }
    }

    pub fn start_signature_stage(
        &mut self,
        inbox: Inbox,
        stream_input: StreamEvents<HashedEntries>,
        range_input: mpsc::Receiver<Vec<FinalBlock>>,
    ) -> (StreamEvents<VerifiedEntries>, mpsc::Receiver<VerifiedRange>) {
        let (stream_output, events) = mpsc::channel(STREAM_QUEUE_LENGTH);
        let (range_output, ranges) = mpsc::channel(1);
        let stage = SignatureStage {
            chain: self.chain.clone(),
            mempool: self.mempool.clone(),
            inbox,
            progress: self.status.progress.subscribe(),
            stream_input,
            stream_output,
            range_input,
            range_output,
        };
        let task = stage.run().map(|_| Ok(()));
        self.tasks.spawn_dedicated("signatures", task);
        (events, ranges)
    }

    pub fn start_status_publisher(&mut self, connections: &Connections) {
        let mut publisher = StatusPublisher {
            producer_key: self.resources.get_producer_key(),
            history: self.resources.history.clone(),
            listener: self.listener.clone(),
            final_state: self.status.final_state.subscribe(),
            progress: self.status.progress.subscribe(),
            network_round: self.status.network_round.subscribe(),
            network_status: connections.network.subscribe(),
            mesh: connections.mesh.clone(),
            ledger_stop: self.status.ledger_stop.subscribe(),
            local_status: self.status.local_status.clone(),
            epochs: self.status.epochs.clone(),
        };
        let clock = self.context.child("clock");
        self.tasks.spawn_shared("status", async move {
            let result = publisher.run().await;
            if matches!(result, Err(LocalFault::UpgradeRequired { .. })) {
                clock.sleep(UPGRADE_EXIT_DELAY).await;
            }
            Ok(result?)
        });
    }

    pub fn start_maintenance(&mut self) {
        let checkpoints = run_checkpoints(
            self.context.child("clock"),
            self.resources.state_store.clone(),
            self.resources.history.clone(),
            self.status.final_state.subscribe(),
            self.resources.get_producer_key(),
        );
        self.tasks
            .spawn_monitored("checkpoints", &self.metrics.activities.checkpoint, async {
                Ok(checkpoints.await?)
            });
        // Admission and the API only fail the request that meets a damaged page.
        let (fault_sender, mut faults) = mpsc::channel(1);
        (self.resources.state_store)
            .observe_read_faults(move |fault| drop(fault_sender.try_send(fault.clone())));
        self.tasks.spawn_shared("state_faults", async move {
            faults
                .recv()
                .await
                .map_or(Ok(()), |fault| Err(fault.into()))
        });
    }

    pub fn start_committer(&mut self, connections: &Connections) -> mpsc::Sender<Commit> {
        let (commit_sender, commits) = mpsc::channel(COMMIT_QUEUE_LENGTH);
        let (published_blocks, handler_input) = mpsc::channel(PUBLISHED_QUEUE_LENGTH);
        let handler = FinalBlockHandler {
            mempool: self.mempool.clone(),
            listener: self.listener.clone(),
            metrics: self.metrics.clone(),
            chain: self.chain.clone(),
            wall_clock: self.get_wall_clock(connections),
            final_state: self.status.final_state.clone(),
            local_status: self.status.local_status.subscribe(),
        };
        (self.tasks).spawn_dedicated("final_blocks", handler.run(handler_input).map(Ok));
        let committer = Committer {
            feedback: self.feedback.clone(),
            history: self.resources.history.clone(),
            state_store: self.resources.state_store.clone(),
            ledger: self.mailbox.clone(),
            listener: self.listener.clone(),
            published_blocks,
            published_height: 0,
            final_state: self.status.final_state.subscribe(),
        };
        self.tasks
            .spawn_monitored("committer", &self.metrics.activities.commit, async {
                Ok(committer.run(commits).await?)
            });
        commit_sender
    }

    pub fn start_ledger(
        &mut self,
        recovered: RecoveredChain,
        connections: Connections,
        inbox: Inbox,
        inputs: LedgerInputs,
        committer: mpsc::Sender<Commit>,
    ) {
        let mut clocks = self.resources.clocks.clone();
        clocks.wall = self.get_wall_clock(&connections);
        let (publisher, task) = StreamPublisher::start();
        self.tasks.spawn_shared("publisher", task.map(Ok));
        let services = LedgerServices {
            seed_shares: SeedShares::new(self.chain.id(), self.mailbox.shares.clone()),
            publisher,
            history: self.resources.history.clone(),
            timers: self.feedback.timers.clone(),
            feedback: self.feedback.clone(),
            chain: self.chain.clone(),
            clocks,
            mempool: self.mempool.clone(),
            inbox,
            mesh: connections.mesh,
            network: connections.network.clone(),
            metrics: self.metrics.clone(),
            committer,
            progress: self.status.progress.clone(),
            network_round: self.status.network_round.clone(),
        };
        let task = run_ledger(
            Ledger::new(services, recovered, inputs.messages.views.clone()),
            self.chain.clone(),
            inputs,
            self.resources.history.clone(),
            self.resources.evidence_directory.clone(),
            self.status.ledger_stop.clone(),
            connections.network,
        );
        self.tasks
            .spawn_monitored("ledger", &self.metrics.activities.execution, task);
    }

    /// Drops the shared handles, so that a channel closes with the task that sends on it, and
    /// waits for the first error.
    pub fn join_tasks(self) -> impl Future<Output = anyhow::Result<()>> {
        let (tasks, epochs) = (self.tasks, self.status.epochs);
        async move {
            // Stays open, so that the publisher's error is reported and not this channel's closing.
            let _epochs = epochs;
            tasks.join_all().await
        }
    }
}

/// After a divergence, a conflict or a recovery that abandons its blocks, the process stays up, unready, so that its state can be compared
/// with a peer's.
async fn run_ledger(
    ledger: Ledger,
    chain: Chain,
    inputs: LedgerInputs,
    history: HistoryStore,
    evidence_directory: Option<PathBuf>,
    ledger_stop: watch::Sender<Option<SyncPhase>>,
    network: Network,
) -> anyhow::Result<()> {
    if history.is_abandoned() {
        ledger_stop.send_replace(Some(SyncPhase::Conflicted));
        let incarnation = history.get_highest_incarnation_number();
        error!(
            incarnation,
            "a recovery has abandoned this node's last blocks, so it applies no more; move its data directory away, and it catches up"
        );
        drop((ledger, inputs));
        return future::pending().await;
    }
    if let Some(directory) = &evidence_directory
        && let Some(path) = find_conflict_evidence(directory)
            .map_err(|error| anyhow!("cannot read {}: {error}", directory.display()))?
    {
        ledger_stop.send_replace(Some(SyncPhase::Conflicted));
        network.withhold_history();
        error!(path = %path.display(), "this node has seen conflicting certificates and applies no blocks; move the evidence away to continue on this node's branch");
        drop((ledger, inputs));
        return future::pending().await;
    }
    let Err(stop) = ledger.run(inputs).await;
    let report_cause = |phase, cause: anyhow::Error| {
        ledger_stop.send_replace(Some(phase));
        error!("{cause}; this node applies no more blocks");
        evidence_directory.ok_or(cause)
    };
    let path = match stop {
        LedgerStop::Fault(fault) => return Err(fault.into()),
        LedgerStop::Diverged(divergence) => {
            let directory = report_cause(
                SyncPhase::Diverged,
                anyhow!(
                    "replay disagrees with certified block {}: {}",
                    divergence.block.block.header.height,
                    divergence.reason
                ),
            )?;
            divergence.save_evidence(&chain, &directory)?
        }
        LedgerStop::Conflict(conflict) => {
            network.withhold_history();
            conflict.save_evidence(&report_cause(SyncPhase::Conflicted, anyhow!("{conflict}"))?)?
        }
    };
    error!(path = %path.display(), "saved the evidence");
    future::pending().await
}
