//! One run of the production node on a machine, from its start until it is killed.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use commonware_runtime::{Handle, Spawner, Supervisor};
use meterchain_chain::ChainState;
use meterchain_consensus::authorize_voting;
use meterchain_mempool::{Admission, Mempool, MempoolConfig};
use meterchain_node::{
    Node, NodeConfig, NodeListener, NodeMetrics, NodeResources, ProducerConfig, RelayConfig,
    SyncReport,
};
use meterchain_platform::WorkerPool;
use meterchain_storage::{HistoryConfig, HistoryStore, MemoryFileSystem, StateStore};
use meterchain_testkit::derive_producer_keys;
use meterchain_transport::NetworkKeys;
use meterchain_types::{FinalBlock, Genesis};
use parking_lot::Mutex;

use crate::addresses::{MESH_PORT, RELAY_PORT, get_machine_address};
use crate::checker::SharedChecker;
use crate::history::{
    MemoryArchive, PACK_BLOCK_COUNT, Retention, join_and_backfill, pack_and_archive,
};
use crate::machine::Machine;
use crate::runtime::ProcessContext;
use crate::scenario::Scenario;

/// Small enough that a short run seals several segments.
const SEGMENT_BYTES: u64 = 32 << 10;
/// More than the ledger accepts streams ahead of its replay.
const FAR_AHEAD_BLOCK_COUNT: u64 = 16;
const MAX_COUNTED_FORK_DEPTH: usize = 16;

/// What a process has told its clients.
#[derive(Clone, Debug, Default)]
pub(crate) struct ProcessStatus {
    pub final_height: u64,
    pub is_ready: bool,
    /// The error with which the node stopped.
    pub exit_error: Option<String>,
}

struct CheckingListener {
    machine: Arc<Machine>,
    checker: SharedChecker,
    status: Arc<Mutex<ProcessStatus>>,
    /// The height that this process must reach before it reports that it is ready.
    required_height: u64,
    /// Whether the node may skip heights by installing a snapshot.
    uses_snapshots: bool,
}

impl NodeListener for CheckingListener {
    fn publish_final(&self, block: &FinalBlock, state: &ChainState) {
        let (mut status, mut checker) = (self.status.lock(), self.checker.lock());
        status.final_height += 1;
        if self.uses_snapshots && state.header.height > status.final_height {
            // A snapshot detaches the earlier blocks, so no other cause of a gap passes.
            let first_height = checker.block_logs[&self.machine.index].get_first_height();
            assert!(
                first_height.map_or(true, |height| height > Some(status.final_height)),
                "{} skipped block {} without a snapshot",
                self.machine.name,
                status.final_height
            );
            status.final_height = state.header.height;
            checker.add_count("node.installed_snapshots", 1);
        }
        assert_eq!(
            block.block.header.height, status.final_height,
            "{} reported blocks out of order",
            self.machine.name
        );
        checker.extend_chain(block, self.machine.get_true_time_us());
        checker.check_state(&self.machine.name, state);
    }

    fn release_blocks(&self) {}

    fn report_disputed_branch(&self) {
        panic!("{} has seen a recovery", self.machine.name);
    }

    fn publish_certified(&self, FinalBlock { block, .. }: &FinalBlock) {
        let lag = block
            .header
            .height
            .saturating_sub(self.status.lock().final_height);
        let mut checker = self.checker.lock();
        checker.check_certified_block(&self.machine.name, block);
        if lag > FAR_AHEAD_BLOCK_COUNT {
            checker.add_count("node.blocks_certified_far_ahead", 1);
        }
    }

    fn publish_sync_report(&self, report: SyncReport) {
        let is_ready = report.phase.has_caught_up();
        let mut status = self.status.lock();
        status.is_ready = is_ready;
        assert!(
            status.final_height >= self.required_height || !is_ready,
            "{} is ready at the stale height {}, expected at least {}",
            self.machine.name,
            status.final_height,
            self.required_height
        );
    }
}

pub(crate) struct NodeProcess {
    pub admission: Admission,
    pub mempool: Mempool,
    pub history: HistoryStore,
    pub status: Arc<Mutex<ProcessStatus>>,
    /// Runs client requests, which end with the process.
    pub request_context: ProcessContext,
    metrics: Arc<NodeMetrics>,
    task: Handle<()>,
}

impl NodeProcess {
    /// Recovers from the machine's disk and joins the network.
    pub fn start(
        context: ProcessContext,
        machine: &Arc<Machine>,
        scenario: &Scenario,
        genesis: &Genesis,
        checker: &SharedChecker,
        retention: Option<(Retention, &Arc<MemoryArchive>)>,
    ) -> anyhow::Result<Self> {
        let mut config = create_config(machine, scenario);
        let disk = machine.get_disk();
        let mut history_config = HistoryConfig {
            segment_bytes: SEGMENT_BYTES,
            min_free_bytes: 0,
            ..HistoryConfig::default()
        };
        let mut archive = None;
        if let Some((retention, objects)) = retention {
            retention.edit_config(&mut config);
            history_config.pack_block_count = PACK_BLOCK_COUNT;
            history_config.retention_bytes = config.get_retention_bytes();
            archive = config.archive.is_some().then(|| objects.open_archive());
        }
        let history =
            HistoryStore::open_with_archive(Arc::new(disk.history), history_config, archive)?;
        let resources = NodeResources {
            producer_keys: config
                .producer
                .is_some()
                .then(|| derive_producer_keys(&machine.name)),
            network_keys: NetworkKeys::new(&[[7; 32]]),
            datagram_socket: (config.producer.as_ref())
                .map(|producer| context.bind_datagram_socket(producer.listen_address)),
            history: history.clone(),
            state_store: StateStore::open(Arc::new(disk.state))?,
            clocks: machine.get_clocks(),
            workers: WorkerPool::inline(),
            peer_filter: machine.clone(),
            snapshot_files: Arc::new(MemoryFileSystem::default()),
            evidence_directory: None,
        };
        let node = Node::open(&context, config, genesis, resources)?;

        // A crash between the sync and the report leaves final blocks that the checker has not seen.
        let final_height = node.final_state().header.height;
        let head = checker.lock().get_head().clone();
        for height in head.header.height + 1..=final_height {
            checker.lock().extend_chain(
                &history.read_block(height)?.unwrap(),
                machine.get_true_time_us(),
            );
        }
        checker
            .lock()
            .check_state(&machine.name, node.final_state());
        checker.lock().check_recovered_blocks(
            machine.index,
            &node.final_state().header,
            &history.load_candidates()?,
        );

        checker
            .lock()
            .block_logs
            .insert(machine.index, history.clone());
        let required_height = head.header.height;
        let status = Arc::new(Mutex::new(ProcessStatus {
            final_height,
            ..ProcessStatus::default()
        }));
        let listener = Arc::new(CheckingListener {
            machine: machine.clone(),
            checker: checker.clone(),
            status: status.clone(),
            required_height,
            uses_snapshots: retention.is_some()
                || scenario.uses_snapshots(machine.index)
                || scenario.list_key_holders().contains(&machine.index),
        });
        let (admission, mempool, metrics) = (
            node.admission.clone(),
            node.mempool.clone(),
            node.metrics.clone(),
        );
        let request_context = context.child("api");
        let is_authorization_pending = disk.is_authorization_pending;
        let maintained_history = retention.map(|_| history.clone());
        let task = context.spawn(|context| async move {
            if let Some(history) = maintained_history {
                let (network, status) = (node.network.clone(), listener.status.clone());
                let packed_history = history.clone();
                (context.child("packer"))
                    .spawn(|context| pack_and_archive(context, packed_history));
                (context.child("joiner"))
                    .spawn(|context| join_and_backfill(context, history, network, status));
            }
            if is_authorization_pending.load(Ordering::Relaxed) {
                let epoch = node.final_state().epoch.epoch;
                authorize_voting(&context.child("operator"), epoch, 0)
                    .await
                    .unwrap();
                is_authorization_pending.store(false, Ordering::Relaxed);
            }
            let result = node.run(context.child("node"), listener.clone()).await;
            listener.status.lock().exit_error =
                Some(result.map_or_else(|error| format!("{error:#}"), |()| "no error".to_owned()));
        });
        Ok(Self {
            admission,
            mempool,
            history,
            status,
            request_context,
            metrics,
            task,
        })
    }

    /// Returns what `/health/ready` would.
    pub fn is_ready(&self) -> bool {
        let first_height = self.history.get_first_height().unwrap().unwrap_or(0);
        self.status.lock().is_ready && first_height <= self.history.get_required_height()
    }

    /// Returns how many replayed branches this process has abandoned.
    pub fn count_fork_switches(&self) -> u64 {
        (1..=MAX_COUNTED_FORK_DEPTH)
            .map(|depth| self.metrics.get_fork_switch_count(depth))
            .sum()
    }

    /// Stops every task of the process before any of them runs again.
    pub fn kill(self, checker: &SharedChecker) {
        self.task.abort();
        for depth in 1..=MAX_COUNTED_FORK_DEPTH {
            checker.lock().add_count(
                format!("fork_switch.depth_{depth}"),
                self.metrics.get_fork_switch_count(depth),
            );
        }
    }
}

fn create_config(machine: &Machine, scenario: &Scenario) -> NodeConfig {
    let relay = RelayConfig {
        listen_address: get_machine_address(machine.index, RELAY_PORT),
        advertised_address: None,
        network_key_file: PathBuf::new(),
        seeds: scenario
            .list_key_holders()
            .map(|index| get_machine_address(index, RELAY_PORT).to_string())
            .collect(),
    };
    let mut config = NodeConfig::new(machine.name.clone(), PathBuf::new(), PathBuf::new(), relay);
    config.producer = scenario
        .list_key_holders()
        .contains(&machine.index)
        .then(|| ProducerConfig {
            key_file: PathBuf::new(),
            listen_address: get_machine_address(machine.index, MESH_PORT),
            peers: scenario.list_mesh_addresses(machine.index),
        });
    // The default capacity depends on the host's number of cores.
    config.mempool = MempoolConfig {
        max_transactions: 1_600_000,
        max_bytes: 512 << 20,
    };
    config.storage.snapshot_sync_min_height = scenario.uses_snapshots(machine.index).then_some(3);
    config.storage.archive = !scenario.uses_snapshots(machine.index);
    config
}
