//! Recovers a node and runs it, on any runtime.

use std::sync::{Arc, OnceLock};

use meterchain_chain::{Chain, ChainState};
use meterchain_consensus::{ConsensusConfig, RuntimeContext};
use meterchain_mempool::{Admission, Mempool};
use meterchain_network::{Network, NetworkConfig, NetworkLimits};
use meterchain_storage::snapshot::TrustAnchor;
use meterchain_types::{Genesis, Hash, get_slot};
use tracing::warn;

use crate::config::NodeConfig;
use crate::ledger::LedgerInputs;
use crate::mailbox::LedgerMailbox;
use crate::metrics::NodeMetrics;
use crate::recovery::{RecoveredChain, recover_chain};
use crate::resources::{NodeListener, NodeResources};
use crate::snapshots::{SnapshotRequests, SnapshotServer, compute_required_free_bytes};
use crate::stream::StreamFeedback;
use crate::task_set::TaskSet;
use crate::timer::TimerSource;
use crate::wiring::{Connections, StatusChannels, Wiring};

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
    /// The relay network, once the node runs.
    pub network: Arc<OnceLock<Network>>,
    snapshot_requests: SnapshotRequests,
    trust_anchor: TrustAnchor,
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
        Self::open_chain(
            context,
            config,
            genesis.compute_chain_id(),
            genesis,
            resources,
            &|| Ok(false),
        )
    }

    /// Like [`Self::open`]. If `resources` hold a state, `genesis` may lack its accounts and contracts.
    /// A failed recovery is repeated if `repair_packs` returns true.
    pub fn open_chain(
        context: &impl RuntimeContext,
        config: NodeConfig,
        chain_id: Hash,
        genesis: &Genesis,
        resources: NodeResources,
        repair_packs: &dyn Fn() -> anyhow::Result<bool>,
    ) -> anyhow::Result<Self> {
        let chain = Chain::new(chain_id, resources.workers.clone())
            .with_lineage(resources.history.get_lineage())
            .with_scheduling_clock(resources.clocks.cpu.clone())
            .with_start_slot(get_slot(resources.clocks.wall.now_us()))
            .with_catch_up_clock(resources.clocks.wall.clone());
        let mut metrics = NodeMetrics::default();
        metrics.activities.compilation = chain.get_compilation_activity();
        let metrics = Arc::new(metrics);
        let activities = &metrics.activities;
        activities.start_monitor(context.child("stall_monitor"), &metrics.stalled_seconds);
        let recovered = loop {
            let result = activities.recovery.track_work(|| {
                recover_chain(&chain, genesis, &resources.history, &resources.state_store)
            });
            let log_failure = |error: &anyhow::Error| warn!("cannot repair the history: {error:#}");
            if result.is_ok() || !repair_packs().inspect_err(log_failure).unwrap_or(false) {
                break result?;
            }
        };
        let mempool = Mempool::new(config.mempool.clone(), recovered.state.clone());
        let ledger = Arc::new(mempool.get_cost_ledger());
        let chain = chain.with_replay_observer(resources.clocks.cpu.clone(), ledger);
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
            network: Arc::default(),
            snapshot_requests,
            trust_anchor: TrustAnchor::new(chain_id, genesis),
            chain,
            mempool,
            admission,
            metrics,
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
        let consensus_config = self.create_consensus_config();
        let network_config = self.create_network_config();
        let min_free_bytes = compute_required_free_bytes(&self.config);
        let (mailbox, messages) =
            LedgerMailbox::new(self.resources.state_store.get_disk_operations());
        let thread_count = self.chain.get_workers().thread_count();
        let mut wiring = Wiring {
            context: &context,
            tasks: TaskSet::new(&context),
            status: StatusChannels::new(&self.recovered.state, &self.resources)?,
            chain: self.chain,
            mempool: self.mempool,
            admission: self.admission,
            metrics: self.metrics,
            snapshots: self.snapshots,
            resources: self.resources,
            listener,
            mailbox,
            feedback: StreamFeedback::new(TimerSource::new(context.child("clock")), thread_count),
        };

        wiring.start_snapshot_writer(self.snapshot_requests, min_free_bytes);
        let (network, relay_inputs) = wiring
            .start_network(network_config, self.trust_anchor)
            .await?;
        self.network.get_or_init(|| network.clone());
        let (mesh, mesh_inputs) = consensus_config
            .map(|config| wiring.start_consensus(config, &network))
            .unzip();
        let (block_messages, forward_messages) = mesh_inputs.unzip();
        let connections = Connections { network, mesh };
        wiring.start_status_sampler(&connections);

        let events = wiring.start_stream(&connections, block_messages, relay_inputs.messages);
        let inbox = wiring.start_forwarder(&connections, forward_messages);
        let (stream_events, ranges) =
            wiring.start_signature_stage(inbox.clone(), events, relay_inputs.ranges);
        wiring.start_status_publisher(&connections);
        wiring.start_maintenance();
        let committer = wiring.start_committer(&connections);
        let inputs = LedgerInputs {
            messages,
            stream_events,
            ranges,
        };
        wiring.start_ledger(self.recovered, connections, inbox, inputs, committer);
        wiring.join_tasks().await
    }

    fn create_consensus_config(&self) -> Option<ConsensusConfig> {
        let producer = self.config.producer.as_ref()?;
        let history = &self.resources.history;
        let keys = (self.resources.producer_keys.as_ref()).filter(|_| !history.is_abandoned())?;
        Some(ConsensusConfig {
            chain_id: self.chain.id(),
            lineage: history.get_lineage(),
            keys: keys.clone(),
            network_keys: self.resources.network_keys.clone(),
            listen_address: producer.listen_address,
            datagram_socket: self.resources.datagram_socket.clone(),
            peer_addresses: producer.peers.clone(),
            peer_filter: self.resources.peer_filter.clone(),
            clocks: self.resources.clocks.clone(),
        })
    }

    /// Returns the settings of the relay network.
    pub fn create_network_config(&self) -> NetworkConfig {
        let config = self.config.create_network_config(
            self.chain.id(),
            self.resources.network_keys.clone(),
            self.resources.peer_filter.clone(),
            self.recovered.state.header.height,
        );
        let limits = NetworkLimits::from_core_count(self.resources.workers.thread_count());
        NetworkConfig { limits, ..config }
    }
}
