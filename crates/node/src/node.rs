//! Connects the node's tasks to each other, on any runtime.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use commonware_runtime::Spawner;
use futures::future::{self, BoxFuture, FutureExt};
use meterchain_chain::{Chain, ChainState};
use meterchain_consensus::{ConsensusConfig, RuntimeContext};
use meterchain_crypto::ProducerKeys;
use meterchain_mempool::{Admission, Mempool};
use meterchain_network::{NetworkConfig, NetworkLimits};
use meterchain_platform::{Clocks, PeerFilter, WorkerPool};
use meterchain_storage::snapshot::TrustAnchor;
use meterchain_storage::{FileSystem, HistoryStore, StateStore};
use meterchain_types::{FinalBlock, Genesis, Hash, LocalFault};
use tokio::sync::{mpsc, watch};
use tracing::error;

use crate::committer::Committer;
use crate::config::NodeConfig;
use crate::forwarding::{Forwarder, Inbox};
use crate::ledger::{Ledger, LedgerInputs, LedgerMailbox, LedgerServices, LedgerStop, Progress};
use crate::maintenance::{run_checkpoints, run_compiler};
use crate::metrics::{NodeMetrics, StatusSampler};
use crate::peers::Mesh;
use crate::readiness::{StatusPublisher, create_local_status, find_epoch_start};
use crate::recovery::{RecoveredChain, recover_chain};
use crate::relay_host::RelayHost;
use crate::signature_stage::SignatureStage;
use crate::snapshots::{SnapshotImporter, SnapshotRequests, SnapshotServer, SnapshotWriter};
use crate::stream::StreamReceiver;

/// The chunks that wait before each stage: several blocks' worth.
const STREAM_QUEUE_LENGTH: usize = 256;
/// How far replay may run ahead of the disk.
const COMMIT_QUEUE_LENGTH: usize = 4;
/// Lets peers and waiting clients receive the last block of the old protocol version.
const UPGRADE_EXIT_DELAY: Duration = Duration::from_secs(10);

/// Receives what a node may tell its clients.
pub trait NodeListener: Send + Sync {
    /// Takes each final block, in order, once it and a certificate that covers it are on disk.
    fn publish_final(&self, block: &FinalBlock, state: &ChainState);

    /// Takes `true` once the node has caught up, and `false` if it stops applying blocks.
    fn set_ready(&self, is_ready: bool);

    /// Takes `true` when the node falls several final blocks behind, and `false` when it recovers.
    fn set_lagging(&self, _is_lagging: bool) {}
}

/// What a node gets from its machine. A simulation supplies its own of each.
pub struct NodeResources {
    /// The keys that `NodeConfig::producer` refers to.
    pub producer_keys: Option<ProducerKeys>,
    /// The block log.
    pub history: HistoryStore,
    /// The state checkpoints.
    pub state_store: StateStore,
    /// A directory for the snapshots that the node serves. The node deletes its contents.
    pub snapshot_files: Arc<dyn FileSystem>,
    /// The wall and CPU clocks.
    pub clocks: Clocks,
    /// The threads for signatures, execution and hashing.
    pub workers: WorkerPool,
    /// The peers that the node may exchange messages with.
    pub peer_filter: Arc<dyn PeerFilter>,
    /// Where [`Evidence`](crate::Evidence) is saved. With `None`, a divergence ends [`Node::run`].
    pub evidence_directory: Option<PathBuf>,
}

/// A node that has recovered its state and has not joined the network yet.
pub struct Node {
    /// Builds, replays and simulates.
    pub chain: Chain,
    /// The pending transactions.
    pub mempool: Mempool,
    /// Where transactions are submitted.
    pub admission: Admission,
    /// The node's counters.
    pub metrics: Arc<NodeMetrics>,
    /// Serves snapshots of the final state.
    pub snapshots: SnapshotServer,
    snapshot_requests: SnapshotRequests,
    trust_anchor: TrustAnchor,
    chain_id: Hash,
    config: NodeConfig,
    resources: NodeResources,
    recovered: RecoveredChain,
}

impl Node {
    /// Recovers the final state from `resources`. The paths in `config` are not used.
    pub fn open(
        context: &impl RuntimeContext,
        config: NodeConfig,
        genesis: &Genesis,
        resources: NodeResources,
    ) -> anyhow::Result<Self> {
        let chain_id = genesis.compute_chain_id();
        let chain = Chain::new(chain_id, resources.workers.clone());
        let recovered = recover_chain(&chain, genesis, &resources.history, &resources.state_store)?;
        let mempool = Mempool::new(config.mempool.clone(), recovered.state.clone());
        let admission = Admission::start(
            context.child("admission"),
            mempool.clone(),
            chain.verifier().clone(),
            resources.clocks.clone(),
            config.admission.clone(),
        );
        let (snapshots, snapshot_requests) = SnapshotServer::new(context.child("snapshots"));
        Ok(Self {
            snapshots,
            snapshot_requests,
            trust_anchor: TrustAnchor {
                chain_id,
                epoch: genesis.create_epoch_config(),
            },
            chain,
            mempool,
            admission,
            metrics: Arc::default(),
            chain_id,
            config,
            resources,
            recovered,
        })
    }

    /// Returns the state after the last final block on disk.
    pub fn final_state(&self) -> &ChainState {
        &self.recovered.state
    }

    /// Runs the node until a local fault stops one of its tasks.
    pub async fn run(
        self,
        context: impl RuntimeContext,
        listener: Arc<dyn NodeListener>,
    ) -> anyhow::Result<()> {
        let consensus_config = self.create_consensus_config()?;
        let network_config = self.create_network_config();
        let min_free_bytes = self.config.storage.min_free_bytes.unwrap_or(0);
        let Self {
            snapshots,
            snapshot_requests,
            trust_anchor,
            chain,
            mempool,
            admission,
            metrics,
            chain_id,
            resources,
            recovered,
            ..
        } = self;
        let NodeResources {
            snapshot_files,
            producer_keys,
            history,
            state_store,
            clocks,
            evidence_directory,
            ..
        } = resources;
        let producer_key = producer_keys
            .as_ref()
            .map(|keys| keys.signing_key().public_key());
        let mut tasks = TaskSet {
            context: &context,
            tasks: Vec::new(),
        };

        let final_state = watch::Sender::new(recovered.state.clone());
        let progress = watch::Sender::new(Progress::new(&recovered.state, &recovered.state));
        let local_status = watch::Sender::new(create_local_status(&recovered.state, producer_key));
        let epochs = watch::Sender::new(find_epoch_start(&recovered.state, &history)?);
        let network_round = watch::Sender::new(None);
        let has_diverged = watch::Sender::new(false);
        let (mailbox, messages) = LedgerMailbox::new();
        let (stream_messages, parent_messages) = mpsc::channel(STREAM_QUEUE_LENGTH);
        let (assembled_events, stream_input) = mpsc::channel(STREAM_QUEUE_LENGTH);
        let (stream_output, stream_events) = mpsc::channel(STREAM_QUEUE_LENGTH);
        let (fetched_ranges, range_input) = mpsc::channel(1);
        let (range_output, ranges) = mpsc::channel(1);
        let (commit_sender, commits) = mpsc::channel(COMMIT_QUEUE_LENGTH);

        let snapshot_writer = SnapshotWriter {
            server: snapshots.clone(),
            chain_id,
            history: history.clone(),
            files: snapshot_files,
            min_free_bytes,
            final_state: final_state.subscribe(),
        };
        tasks.spawn_shared(
            "snapshot_writer",
            snapshot_writer
                .run(context.child("clock"), snapshot_requests)
                .map(Ok),
        );

        let host = RelayHost {
            snapshots,
            importer: SnapshotImporter::new(
                context.child("snapshot_import"),
                trust_anchor,
                state_store.clone(),
                mailbox.clone(),
            ),
            admission,
            ranges: fetched_ranges,
            stream_messages,
        };
        let network = meterchain_network::start(
            context.child("network"),
            network_config,
            history.clone(),
            host,
            local_status.subscribe(),
        )
        .await?;
        let relay_metrics = metrics.relay.clone().track_status(network.subscribe());
        tasks.spawn_shared("relay_metrics", relay_metrics.map(Ok));
        let (mut mesh, mut block_messages, mut forward_messages) = (None, None, None);
        if let Some(config) = consensus_config {
            let keys = config.keys.clone();
            let consensus = meterchain_consensus::start(
                context.child("consensus"),
                config,
                mailbox.clone(),
                epochs.subscribe(),
            );
            mesh = Some(Mesh {
                keys,
                sender: consensus.sender,
                status: consensus.status,
            });
            (block_messages, forward_messages) =
                (Some(consensus.blocks), Some(consensus.transactions));
            tasks.spawn_shared("consensus_failure", async {
                Err(consensus.failure.await?.into())
            });
        }

        let sampler = StatusSampler {
            mempool: mempool.clone(),
            history: history.clone(),
            consensus: mesh.as_ref().map(|mesh| mesh.status.clone()),
            local_status: local_status.subscribe(),
            network_status: network.subscribe(),
            has_diverged: has_diverged.subscribe(),
        };
        tasks.spawn_shared(
            "status_metrics",
            sampler.start(context.child("clock"), &metrics).map(Ok),
        );

        let receiver = StreamReceiver::new(
            chain_id,
            progress.subscribe(),
            mesh.clone(),
            network.clone(),
            mailbox.clone(),
            assembled_events,
        );
        tasks.spawn_shared(
            "stream",
            receiver.run(block_messages, parent_messages).map(Ok),
        );

        let inbox = Inbox::new(mesh.clone(), chain.verifier().clone());
        let forwarder = Forwarder::new(
            mempool.clone(),
            mesh.clone(),
            network.clone(),
            inbox.clone(),
        );
        tasks.spawn_shared(
            "forwarder",
            forwarder
                .run(
                    context.child("clock"),
                    progress.subscribe(),
                    forward_messages,
                )
                .map(Ok),
        );

        let signature_stage = SignatureStage {
            chain: chain.clone(),
            mempool: mempool.clone(),
            inbox: inbox.clone(),
            progress: progress.subscribe(),
            stream_input,
            stream_output,
            range_input,
            range_output,
        };
        tasks.spawn_dedicated("signatures", signature_stage.run().map(|_| Ok(())));

        let mut publisher = StatusPublisher {
            producer_key,
            history: history.clone(),
            listener: listener.clone(),
            final_state: final_state.subscribe(),
            progress: progress.subscribe(),
            network_round: network_round.subscribe(),
            network_status: network.subscribe(),
            has_diverged: has_diverged.subscribe(),
            local_status,
            // A clone, so that the publisher's error is reported and not the closing of this channel.
            epochs: epochs.clone(),
        };
        let clock = context.child("clock");
        tasks.spawn_shared("status", async move {
            let result = publisher.run().await;
            if matches!(result, Err(LocalFault::UpgradeRequired { .. })) {
                clock.sleep(UPGRADE_EXIT_DELAY).await;
            }
            Ok(result?)
        });

        let checkpoints = run_checkpoints(
            context.child("clock"),
            state_store.clone(),
            history.clone(),
            final_state.subscribe(),
        );
        tasks.spawn_dedicated("checkpoints", async { Ok(checkpoints.await?) });
        let compiler = run_compiler(chain.clone(), final_state.subscribe());
        tasks.spawn_dedicated("compiler", async { Ok(compiler.await?) });

        let committer = Committer {
            history,
            state_store,
            mempool: mempool.clone(),
            ledger: mailbox,
            listener,
            metrics: metrics.clone(),
            wall_clock: clocks.wall.clone(),
            final_state,
        };
        tasks.spawn_dedicated("committer", async { Ok(committer.run(commits).await?) });

        let services = LedgerServices {
            chain_id,
            chain: chain.clone(),
            clocks,
            mempool,
            inbox,
            mesh,
            network,
            metrics,
            committer: commit_sender,
            progress,
            network_round,
        };
        let ledger = Ledger::new(context.child("clock"), services, recovered);
        tasks.spawn_dedicated(
            "ledger",
            run_ledger(
                ledger,
                chain,
                LedgerInputs {
                    messages,
                    stream_events,
                    ranges,
                },
                evidence_directory,
                has_diverged,
            ),
        );

        future::try_join_all(tasks.tasks).await.map(drop)
    }

    fn create_consensus_config(&self) -> Result<Option<ConsensusConfig>, LocalFault> {
        let (Some(producer), Some(keys)) = (&self.config.producer, &self.resources.producer_keys)
        else {
            return Ok(None);
        };
        let final_block = self
            .resources
            .history
            .read_block(self.recovered.state.header.height)?;
        Ok(Some(ConsensusConfig {
            chain_id: self.chain_id,
            keys: keys.clone(),
            listen_address: producer.listen_address,
            peer_addresses: producer.peers.clone(),
            peer_filter: self.resources.peer_filter.clone(),
            clocks: self.resources.clocks.clone(),
            timeouts: self.config.timeouts,
            final_certificate: final_block.and_then(|block| block.certificate),
        }))
    }

    fn create_network_config(&self) -> NetworkConfig {
        let relay = &self.config.relay;
        NetworkConfig {
            node_name: self.config.name.clone(),
            chain_id: self.chain_id,
            listen_address: relay.listen_address,
            advertised_address: relay.advertised_address.clone(),
            seed_addresses: relay.seeds.clone(),
            peer_filter: self.resources.peer_filter.clone(),
            snapshot_policy: self.config.get_snapshot_policy(),
            limits: NetworkLimits::default(),
        }
    }
}

/// After a divergence the process stays up, unready, so that its state can be compared with a peer's.
async fn run_ledger(
    ledger: Ledger,
    chain: Chain,
    inputs: LedgerInputs,
    evidence_directory: Option<PathBuf>,
    has_diverged: watch::Sender<bool>,
) -> anyhow::Result<()> {
    let divergence = match ledger.run(inputs).await {
        Err(LedgerStop::Fault(fault)) => return Err(fault.into()),
        Err(LedgerStop::Diverged(divergence)) => divergence,
    };
    has_diverged.send_replace(true);
    let cause = anyhow!(
        "replay disagrees with certified block {}: {}",
        divergence.block.block.header.height,
        divergence.reason
    );
    let Some(directory) = evidence_directory else {
        return Err(cause);
    };
    error!("{cause}; this node applies no more blocks");
    error!(path = %divergence.save_evidence(&chain, &directory)?.display(), "saved the evidence");
    future::pending().await
}

/// Tasks of which any one's error stops the node. A task may end without one, when its input closes.
struct TaskSet<'a, E> {
    context: &'a E,
    tasks: Vec<BoxFuture<'static, anyhow::Result<()>>>,
}

impl<E: Spawner> TaskSet<'_, E> {
    fn spawn_shared(
        &mut self,
        label: &'static str,
        task: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) {
        self.spawn_on(self.context.child(label), task);
    }

    /// For a task that blocks on the CPU or the disk.
    fn spawn_dedicated(
        &mut self,
        label: &'static str,
        task: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) {
        self.spawn_on(self.context.child(label).dedicated(), task);
    }

    fn spawn_on(
        &mut self,
        context: E,
        task: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) {
        self.tasks
            .push(context.spawn(|_| task).map(|result| result?).boxed());
    }
}
