//! Runs a node as an operating-system process, with real sockets, disks and clocks.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;

use anyhow::Context;
use commonware_runtime::{Runner as _, Supervisor as _, tokio as runtime};
use meterchain_api::{Api, Services};
use meterchain_consensus::SteadyContext;
use meterchain_crypto::ProducerKeys;
use meterchain_node::{NewIncarnation, Node, NodeConfig, NodeResources};
use meterchain_platform::{AllowAllPeers, Clocks, PeerFilter, WorkerPool};
use meterchain_storage::snapshot::TrustAnchor;
use meterchain_transport::{ProbeReply, bind_datagram_socket};
use meterchain_types::LocalFault;
use tokio::net::TcpListener;
use tracing::{info, warn};

use crate::archive;
use crate::confirmation::{ConfirmingListener, mark_empty_directory};
use crate::data_directory::DataDirectory;
use crate::disk_full::{diagnose_full_disk, install_panic_hook};
use crate::fault_controls::FaultInjector;
use crate::files::read_key_file;
use crate::genesis_summary::GenesisSummary;
use crate::import::run_on_worker_stack;
use crate::lineage::store_pending_lineage;
use crate::network_keys::watch_network_keys;
use crate::peer_probe::PeerProbes;
use crate::preflight::check_config;
use crate::signals::{catch_hangups, handle_signals, is_terminating};

const MAX_DEFAULT_WORKER_THREADS: usize = 16;

/// Runs a node until SIGTERM, SIGINT or a local fault. Its data needs no shutdown sequence.
pub fn run_node(config: NodeConfig) -> anyhow::Result<()> {
    let data_directory = config.data_directory.clone();
    install_panic_hook(&data_directory);
    catch_hangups()?;
    // Once an upgrade has replaced the binary, this would name a deleted file.
    let program = std::env::current_exe();
    let result = run_runtime(config);
    // Only a node that is starting can import from its archive, or change its incarnation.
    if let Err(error) = &result
        && (error.is::<NewIncarnation>()
            || matches!(error.downcast_ref(), Some(LocalFault::Archive(_))))
        && let Ok(program) = program
    {
        if is_terminating() {
            return Ok(());
        }
        warn!("restarting: {error:#}");
        let error = Command::new(program)
            .args(std::env::args_os().skip(1))
            .envs(meterchain_node::Restart::encode_request())
            .exec();
        warn!("cannot restart: {error}");
    }
    result.map_err(|error| match diagnose_full_disk(&data_directory) {
        Some(message) => error.context(message),
        None => error,
    })
}

fn run_runtime(config: NodeConfig) -> anyhow::Result<()> {
    // Huge pages triple an idle follower's private memory; see `journal/decisions/network/follower-memory.md`.
    #[cfg(target_os = "linux")]
    if config.producer.is_none()
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        warn!("cannot disable transparent huge pages: {error}");
    }
    let summary = GenesisSummary::load(&config)?;
    check_config(&config, &summary.genesis)?;
    let directory = DataDirectory::open(&config.data_directory, &summary.chain_id)?;
    // The mesh would panic on this error without naming the address. A child process would hold
    // this socket for a moment, so the check precedes the first compiler.
    if let Some(address) = config
        .producer
        .as_ref()
        .map(|producer| producer.listen_address)
    {
        std::net::TcpListener::bind(address)
            .with_context(|| format!("cannot listen on producer.listen_address {address}"))?;
    }
    if config.producer.is_some() {
        directory.guard_against_copies()?;
    }
    let thread_count = config.worker_threads.unwrap_or(
        std::thread::available_parallelism()?
            .get()
            .min(MAX_DEFAULT_WORKER_THREADS),
    );
    config
        .worker_threads
        .into_iter()
        .for_each(meterchain_storage::limit_pack_threads);
    // Without seeds, the operator's choice of an archive is the only statement about the live branch.
    if !config.relay.seeds.is_empty() {
        mark_empty_directory(directory.get_path()).context("cannot write to the data directory")?;
    }
    archive::catch_up_at_startup(&config, &directory, thread_count);
    let runtime_config = runtime::Config::new()
        .with_worker_threads(thread_count.div_ceil(2).max(2))
        .with_thread_stack_size(WorkerPool::STACK_BYTES)
        .with_catch_panics(false)
        .with_storage_directory(directory.get_consensus_path());
    let result = runtime::Runner::new(runtime_config).start(|context| {
        serve_node(
            SteadyContext::new(context, &directory.get_consensus_path()),
            config,
            summary,
            &directory,
            thread_count,
        )
    });
    if let Some(NewIncarnation(signed)) =
        result.as_ref().err().and_then(anyhow::Error::downcast_ref)
    {
        store_pending_lineage(directory.get_path(), signed)?;
    }
    result
}

async fn serve_node(
    context: SteadyContext<runtime::Context>,
    config: NodeConfig,
    mut summary: GenesisSummary,
    directory: &DataDirectory,
    thread_count: usize,
) -> anyhow::Result<()> {
    let resources = open_resources(&config, directory, thread_count, summary.genesis.is_devnet)?;
    let (history, clocks) = (resources.history.clone(), resources.clocks.clone());
    let (state_store, producer_key) = (resources.state_store.clone(), resources.get_producer_key());
    let network_keys = resources.network_keys.clone();
    let context = match config.producer.as_ref().zip(producer_key) {
        Some((producer, key)) => {
            let reply = ProbeReply {
                producer_key: key.0,
                network_keys: network_keys.clone(),
            };
            context.with_probe_reply(producer.listen_address, reply)
        }
        None => context,
    };
    if state_store.load_checkpoint()?.is_none() {
        summary = summary.load_contents(&config)?;
    }
    let (chain_id, genesis) = (summary.chain_id, &summary.genesis);
    let is_devnet = genesis.is_devnet;
    let anchor = TrustAnchor::new(chain_id, genesis);
    let (keys, peer_filter) = (network_keys.clone(), resources.peer_filter.clone());
    let repairer = archive::PackRepairer {
        context: context.child("pack_repair"),
        runtime: tokio::runtime::Handle::current(),
        config: config.create_network_config(chain_id, keys, peer_filter, 0),
        history: history.clone(),
        anchor: anchor.clone(),
    };
    let repair_packs = || run_on_worker_stack(|| repairer.repair_at_startup());
    let node = Node::open_chain(
        &context,
        config.clone(),
        chain_id,
        genesis,
        resources,
        &repair_packs,
    )?;
    summary.store(&config);
    if let Some(recovery) = history.get_lineage().get_latest()
        && let Err(error) = directory.record_incarnation(&config, recovery.incarnation)
        && (config.producer.is_some()
            || history
                .get_archive()
                .is_some_and(|archive| archive.is_writable()))
    {
        // A refusal would not undo the blocks that the node already has of this incarnation.
        if node.final_state().header.height <= recovery.height {
            return Err(error);
        }
        warn!("{error:#}");
    }
    // A producer can join without `chain create`.
    if config.producer.is_some()
        && node.final_state().header.height > 0
        && let Err(error) = directory.record_chain(&config)
    {
        warn!("{error:#}; add it yourself, so that `meterchain chain create` refuses this chain");
    }

    let (metrics, refusal_metrics) = (node.metrics.clone(), node.metrics.clone());
    let (snapshots, turn_metrics) = (node.snapshots.clone(), node.metrics.clone());
    let reachable_peers =
        (config.producer.as_ref()).map(|producer| PeerProbes::start(producer, &network_keys));
    let region_metrics = node.metrics.clone();
    let services = Services {
        node_name: config.name.clone(),
        read_snapshot: Arc::new(move |query| Box::pin(snapshots.clone().answer_query(query))),
        chain: node.chain.clone(),
        history: history.with_archive(),
        state_store,
        mempool: node.mempool.clone(),
        admission: node.admission.clone(),
        clocks,
        read_boot_time: Arc::new(meterchain_platform::read_boot_time),
        render_metrics: Arc::new(move || metrics.render_text()),
        record_refusal: Arc::new(move |code| refusal_metrics.record_refusal(code)),
        list_skipped_producers: Arc::new(move || turn_metrics.list_skipped_producers()),
        list_reachable_peers: Arc::new(move || {
            Some(
                reachable_peers
                    .as_ref()?
                    .describe_peers(region_metrics.list_regions()),
            )
        }),
        producer_key,
        is_devnet,
    };
    let api = Api::new(config.api.clone(), services, node.final_state().clone());
    let final_height = node.final_state().header.height;
    let listener = ConfirmingListener::new(api.clone(), directory.get_path(), final_height)?;
    repairer.start_thread()?;
    let backfiller = archive::Backfiller {
        context: context.child("backfill"),
        runtime: tokio::runtime::Handle::current(),
        network: node.network.clone(),
        history: history.clone(),
        api: api.clone(),
    };
    backfiller.start_thread(!config.relay.seeds.is_empty())?;
    archive::start_threads(&config, &history, &node.snapshots, &api, anchor)?;
    let api_listener = TcpListener::bind(config.api_address)
        .await
        .with_context(|| format!("cannot listen on api_address {}", config.api_address))?;
    info!(name = config.name, api_address = %config.api_address, height = final_height, "started");

    tokio::select! {
        biased;
        result = handle_signals(&api) => result.context("cannot handle signals"),
        result = node.run(context, Arc::new(listener)) => result,
        result = api.clone().serve(api_listener) => result.context("the HTTP API failed"),
    }
}

fn open_resources(
    config: &NodeConfig,
    directory: &DataDirectory,
    thread_count: usize,
    is_devnet: bool,
) -> anyhow::Result<NodeResources> {
    let mut clocks = Clocks::system();
    let mut peer_filter: Arc<dyn PeerFilter> = Arc::new(AllowAllPeers);
    if let Some(path) = &config.fault_controls_file {
        let injector = Arc::new(FaultInjector::open(path.clone())?);
        clocks.wall = injector.clone();
        peer_filter = injector.clone();
        tokio::spawn(injector.poll_controls());
    }
    let (history, state_store) = directory.open_stores(config)?;
    let datagram_socket = config.producer.as_ref().and_then(|producer| {
        let address = producer.listen_address;
        bind_datagram_socket(address)
            .inspect_err(|error| {
                warn!("cannot listen on UDP {address}, so all traffic takes TCP: {error}")
            })
            .ok()
    });
    Ok(NodeResources {
        datagram_socket,
        network_keys: watch_network_keys(config.relay.network_key_file.clone(), is_devnet)?,
        producer_keys: config
            .producer
            .as_ref()
            .map(|producer| read_key_file(&producer.key_file))
            .transpose()?
            .map(ProducerKeys::from_seed),
        history,
        state_store,
        snapshot_files: Arc::new(directory.open_snapshot_files()?),
        clocks,
        workers: WorkerPool::new(thread_count)?,
        peer_filter,
        evidence_directory: Some(directory.get_evidence_path()),
    })
}
