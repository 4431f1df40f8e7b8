//! A simulated network whose producers finalize a block every slot.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::deterministic::{Config, Context, Runner};
use commonware_runtime::{
    Clock, Handle, Metrics, Network, Runner as _, SinkOf, Spawner, StreamOf, Supervisor,
};
use meterchain_network::{
    LocalStatus, NetworkConfig, NetworkLimits, NetworkStatus, SnapshotPolicy,
};
use meterchain_platform::PeerFilter;
use meterchain_storage::{HistoryConfig, HistoryStore, MemoryFileSystem, SignedLineage};
use meterchain_testkit::WakeQueue;
use meterchain_transport::{NetworkKeys, SecureSink, SecureStream};
use meterchain_types::encode;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::chain::{CHAIN_ID, TestChain};
use crate::host::TestHost;
use crate::link::{LinkConditions, start_proxy};
use crate::ordered_context::OrderedContext;

pub const SLOT: Duration = Duration::from_millis(500);
pub const NETWORK_KEY: [u8; 32] = [7; 32];
const EPOCH_LENGTH: u64 = 25;

pub type PeerSink = SecureSink<SinkOf<Context>>;
pub type PeerStream = SecureStream<StreamOf<Context>>;

/// Runs `test` on an empty cluster. `METERCHAIN_TEST_SEEDS` sets the number of seeds.
pub fn run_simulation(test: impl AsyncFn(Cluster)) {
    let seed_count = std::env::var("METERCHAIN_TEST_SEEDS").map_or(1, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        println!("fingerprint {}", run_seed(seed, &test));
    }
}

/// Returns a digest of the order of all task polls.
pub fn run_seed(seed: u64, test: impl AsyncFn(Cluster)) -> String {
    // A wake-up takes two cycles, one of them in the `WakeQueue`.
    let config = Config::new()
        .with_seed(seed)
        .with_cycle(Duration::from_micros(250));
    Runner::new(config).start(async |context| {
        let (auditor, wake_queue) = (context.auditor(), Arc::<WakeQueue>::default());
        let dispatcher = wake_queue.clone().dispatch_wakes();
        context.child("wakes").spawn(|_| dispatcher);
        test(Cluster {
            context,
            wake_queue,
            chain: Arc::new(Mutex::new(TestChain::new(EPOCH_LENGTH))),
            nodes: Vec::new(),
            seed_addresses: vec![get_address(0).to_string(), get_address(1).to_string()],
            network_keys: vec![NETWORK_KEY],
            link: None,
            limits: NetworkLimits::default(),
            snapshot_policy: SnapshotPolicy::WhenPruned,
            history_config: HistoryConfig::default(),
            signed_lineage: None,
            isolated_names: Arc::default(),
        })
        .await;
        auditor.state()
    })
}

/// Returns the address of the node with `index`.
pub fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 1_000 + index as u16))
}

struct PartitionFilter {
    own_name: String,
    isolated_names: Arc<Mutex<BTreeSet<String>>>,
}

impl PeerFilter for PartitionFilter {
    fn is_reachable(&self, node_name: &str) -> bool {
        let isolated_names = self.isolated_names.lock();
        isolated_names.contains(node_name) == isolated_names.contains(&self.own_name)
    }
}

pub struct TestNode {
    pub name: String,
    pub host: TestHost,
    pub link: Arc<Mutex<LinkConditions>>,
    pub network_keys: NetworkKeys,
    task: Option<Handle<()>>,
}

impl TestNode {
    pub fn get_status(&self) -> NetworkStatus {
        self.host.get_network().subscribe().borrow().clone()
    }

    pub fn is_producer(&self) -> bool {
        self.host.local.borrow().is_producer
    }
}

/// The settings apply to the nodes that are added afterwards.
pub struct Cluster {
    pub context: Context,
    wake_queue: Arc<WakeQueue>,
    pub chain: Arc<Mutex<TestChain>>,
    pub nodes: Vec<TestNode>,
    pub seed_addresses: Vec<String>,
    /// If present, connections to the node pass through a proxy with these conditions.
    pub link: Option<LinkConditions>,
    pub network_keys: Vec<[u8; 32]>,
    pub limits: NetworkLimits,
    pub snapshot_policy: SnapshotPolicy,
    pub history_config: HistoryConfig,
    pub signed_lineage: Option<SignedLineage>,
    /// These nodes reach only each other, and the producers among them get no new block.
    pub isolated_names: Arc<Mutex<BTreeSet<String>>>,
}

impl Cluster {
    /// Starts `count` producers that have the whole chain.
    pub async fn add_producers(&mut self, count: usize) {
        for _ in 0..count {
            self.add_node(true).await;
        }
    }

    /// Starts `count` followers at genesis.
    pub async fn add_followers(&mut self, count: usize) {
        for _ in 0..count {
            self.add_node(false).await;
        }
    }

    async fn add_node(&mut self, is_producer: bool) {
        let name = format!("n{}", self.nodes.len());
        let link = Arc::new(Mutex::new(self.link.unwrap_or_default()));
        let mut listen_address = get_address(self.nodes.len());
        let advertised_address = Some(listen_address.to_string());
        if self.link.is_some() {
            listen_address = start_proxy(&self.context, listen_address, link.clone()).await;
        }
        let network_keys = NetworkKeys::new(&self.network_keys);
        let config = NetworkConfig {
            node_name: name.clone(),
            chain_id: CHAIN_ID,
            listen_address,
            advertised_address,
            seed_addresses: self.seed_addresses.clone(),
            peer_filter: Arc::new(PartitionFilter {
                own_name: name.clone(),
                isolated_names: self.isolated_names.clone(),
            }),
            network_keys: network_keys.clone(),
            snapshot_policy: self.snapshot_policy,
            limits: self.limits,
        };
        let host = self.create_host(is_producer);
        let (started, has_started) = oneshot::channel();
        let task_host = host.clone();
        let context = OrderedContext {
            inner: self.context.child("node"),
            wake_queue: self.wake_queue.clone(),
        };
        let task = context.spawn(async move |context| {
            let (history, local) = (task_host.history.clone(), task_host.local.subscribe());
            let network = meterchain_network::start(
                context.child("network"),
                config,
                history,
                task_host.clone(),
                local,
            );
            let network = network.await.unwrap();
            task_host.network.get_or_init(|| network);
            started.send(()).unwrap();
            std::future::pending().await
        });
        has_started.await.unwrap();
        self.nodes.push(TestNode {
            name,
            host,
            link,
            network_keys,
            task: Some(task),
        });
    }

    fn create_host(&self, is_producer: bool) -> TestHost {
        let file_system = Arc::new(MemoryFileSystem::default());
        let history = HistoryStore::open(file_system, self.history_config.clone()).unwrap();
        let blocks = self.chain.lock().blocks.clone();
        history.append_final(&blocks[..1]).unwrap();
        if let Some(signed) = &self.signed_lineage {
            history.record_lineage(signed.clone()).unwrap();
        }
        let host = TestHost {
            context: Arc::new(self.context.child("host")),
            chain: self.chain.clone(),
            history,
            local: watch::Sender::new(LocalStatus {
                state_bytes: 0,
                quorum_delay: Duration::ZERO,
                is_cut_off: Arc::new(|| false),
                has_distant_peers: false,
                header: blocks[0].block.header.clone(),
                epoch: self.chain.lock().genesis_epoch.clone(),
                is_ready: is_producer,
                is_producer,
            }),
            network: Arc::default(),
            state: Arc::default(),
        };
        if is_producer {
            host.apply_blocks(blocks);
        }
        host
    }

    /// Connects to node 0 with `key`. Returns `None` if the node closes the connection.
    pub async fn connect_with_key(&self, key: [u8; 32]) -> Option<(PeerSink, PeerStream)> {
        let socket = self.context.dial(get_address(0)).await.unwrap();
        let key = NetworkKeys::new(&[key]).list_keys().remove(0);
        key.secure_outbound(self.context.child("peer"), socket)
            .await
    }

    /// Aborts the tasks of node `index`, which closes its connections.
    pub fn kill_node(&mut self, index: usize) {
        self.nodes[index].task.take().unwrap().abort();
    }

    /// Returns the nodes that are neither killed nor isolated.
    pub fn get_live_nodes(&self) -> impl Iterator<Item = &TestNode> {
        let is_isolated = |node: &TestNode| self.isolated_names.lock().contains(&node.name);
        self.nodes
            .iter()
            .filter(move |node| node.task.is_some() && !is_isolated(node))
    }

    pub fn get_last_node(&self) -> &TestNode {
        self.nodes.last().unwrap()
    }

    pub fn get_height(&self) -> u64 {
        self.chain.lock().get_height()
    }

    /// Extends the chain to `height` or just beyond it, and gives the producers the new blocks.
    pub fn extend_chain(&self, height: u64) {
        while self.get_height() < height {
            self.chain.lock().append_segment();
        }
        for producer in self.get_live_nodes().filter(|node| node.is_producer()) {
            if producer.host.state.lock().is_stalled {
                continue;
            }
            let blocks = self
                .chain
                .lock()
                .get_range(producer.host.get_height() + 1, u64::MAX);
            producer.host.get_network().publish_stream(
                encode(&blocks).into(),
                blocks.last().map(|last| last.block.header.height),
            );
            producer.host.get_network().publish_final(&blocks);
            producer.host.apply_blocks(blocks);
        }
    }

    pub async fn run_slots(&self, slot_count: usize) {
        for _ in 0..slot_count {
            self.extend_chain(self.get_height() + 1);
            self.context.sleep(SLOT).await;
        }
    }

    /// Produces blocks until `condition` holds at the end of a slot.
    pub async fn run_until(&self, max_slots: usize, condition: impl Fn(&Self) -> bool) {
        for _ in 0..max_slots {
            self.run_slots(1).await;
            if condition(self) {
                return;
            }
        }
        for node in self.get_live_nodes() {
            println!(
                "{} at {}: {:?}",
                node.name,
                node.host.get_height(),
                node.get_status()
            );
        }
        panic!(
            "the condition is false after {max_slots} slots, at height {}",
            self.get_height()
        );
    }

    /// Returns whether every live node is ready, has a path and has applied the newest block.
    pub fn is_converged(&self) -> bool {
        self.get_live_nodes().all(|node| {
            node.host.get_height() == self.get_height()
                && node.host.local.borrow().is_ready
                && node.get_status().depth.is_some()
        })
    }

    /// Checks that every live node gets each of the next `slot_count` blocks within its slot.
    pub async fn assert_stays_converged(&self, slot_count: usize) {
        for _ in 0..slot_count {
            self.run_until(1, Self::is_converged).await;
        }
    }

    /// Returns the number of connections that all nodes together have opened.
    pub fn count_connections(&self) -> usize {
        let metrics = self.context.encode();
        let count = metrics
            .lines()
            .find_map(|line| line.strip_prefix("runtime_outbound_connections_total "));
        count.unwrap().parse().unwrap()
    }
}
