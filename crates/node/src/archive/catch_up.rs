//! Fills a data directory from the archive, trusting only the genesis file.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, ensure};
use commonware_runtime::{Runner as _, tokio as runtime};
use meterchain_chain::Chain;
use meterchain_network::{SnapshotPolicy, fetch_seed_headers};
use meterchain_platform::{AllowAllPeers, Clocks, WorkerPool};
use meterchain_storage::archive::Archive;
use meterchain_storage::snapshot::{
    Manifest, SnapshotImport, SnapshotVerifier, TrustAnchor, resume_installation,
};
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_transport::NetworkKeys;
use meterchain_types::{Genesis, Hash, SignedHeader, decode, get_slot};
use tracing::{info, warn};

use crate::files::load_genesis;
use crate::import::{BlockImporter, run_on_worker_stack};
use crate::network_keys::read_network_keys;
use crate::{DataDirectory, NodeConfig};

/// A node that is less than an hour behind starts without asking the archive.
const MIN_LAG_SLOTS: u64 = 7_200;
/// A chain of this age has a snapshot in its archive, unless its first upload is still running.
const SNAPSHOT_AGE_SLOTS: u64 = 4 * MIN_LAG_SLOTS;
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// How many snapshots are tried, from the latest on, before replaying from genesis.
const MAX_SNAPSHOT_ATTEMPTS: usize = 3;

/// Imports what the archive has beyond an empty or stale history. After a failure the node starts
/// with what it has, and asks its peers.
pub(crate) fn catch_up_at_startup(
    config: &NodeConfig,
    directory: &DataDirectory,
    thread_count: usize,
) {
    let Some(archive_config) = &config.archive else {
        return;
    };
    let catch_up = || {
        let history = directory.open_history(config)?;
        let height = history.get_final_height()?.unwrap_or(0);
        let current_slot = get_slot(Clocks::system().wall.now_us());
        let is_recent = (history.read_header(height)?)
            .is_some_and(|header| height > 0 && current_slot < header.slot + MIN_LAG_SLOTS);
        drop(history);
        if !is_recent {
            let genesis = &load_genesis(&config.genesis_file)?;
            check_availability(archive_config.open_archive(genesis.compute_chain_id())?)?;
            let chain = Chain::new(genesis.compute_chain_id(), WorkerPool::new(thread_count)?);
            let stores = directory.open_stores(config)?;
            let max_height = find_confirmed_height(config, genesis, directory, &stores.0)?;
            install_latest_snapshot(config, genesis, &stores.0, &stores.1, max_height)?;
            if stores.0.get_final_height()?.unwrap_or(0) == 0
                && config.get_snapshot_policy(0) != SnapshotPolicy::Never
                && current_slot > genesis.slot + SNAPSHOT_AGE_SLOTS
            {
                info!(
                    "the archive has no usable snapshot, so the node asks its peers for one; without peers, run `meterchain blocks import --from-archive`"
                );
                return Ok(());
            }
            let header = import_blocks(chain, genesis, stores.0, stores.1, max_height)?;
            info!(height = header.height, "caught up with the archive");
        }
        Ok(())
    };
    if let Err(error) = run_on_worker_stack(catch_up) {
        warn!("cannot catch up from the archive: {error:#}");
    }
}

/// A network file system can block forever, so the request runs on a thread that may never end.
fn check_availability(archive: Archive) -> anyhow::Result<()> {
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new().spawn(move || drop(sender.send(archive.list_snapshots(0))))?;
    let answer = receiver.recv_timeout(PROBE_TIMEOUT);
    answer.with_context(|| format!("it does not answer within {PROBE_TIMEOUT:?}"))??;
    Ok(())
}

/// Returns the height up to which a seed has the archive's blocks, or `u64::MAX` if one has them all
/// or none answers. A recovery can have abandoned the later ones without marking them, and a node
/// that imported them would stop the producers with its conflicting certificates.
fn find_confirmed_height(
    config: &NodeConfig,
    genesis: &Genesis,
    directory: &DataDirectory,
    history: &HistoryStore,
) -> anyhow::Result<u64> {
    let Some(last_height) = history.find_last_archived_height()? else {
        return Ok(u64::MAX);
    };
    let keys = read_network_keys(&config.relay.network_key_file, genesis.is_devnet)?;
    let network_config = config.create_network_config(
        genesis.compute_chain_id(),
        NetworkKeys::new(&keys),
        Arc::new(AllowAllPeers),
        0,
    );
    let runtime_config =
        runtime::Config::new().with_storage_directory(directory.get_consensus_path());
    let headers = runtime::Runner::new(runtime_config)
        .start(async |context| fetch_seed_headers(&context, &network_config, last_height).await);
    let mut confirmed_height = None;
    for header in headers {
        // A damaged pack confirms nothing, and the import reports it.
        let height = match history.find_archived_id(header.height).ok().flatten() {
            None => continue,
            Some(id) if id != header.id() => 0,
            Some(_) if header.height == last_height => return Ok(u64::MAX),
            Some(_) => header.height,
        };
        confirmed_height = confirmed_height.max(Some(height));
    }
    if let Some(height) = confirmed_height {
        warn!(
            "no seed has the archive's block {last_height}, which can be of an abandoned branch, so the import ends by height {height}; `meterchain blocks import --from-archive` imports all blocks"
        );
    }
    Ok(confirmed_height.unwrap_or(u64::MAX))
}

/// Imports all later blocks of the archive. A node that may replace its history starts from the
/// latest snapshot above its final height.
///
/// Returns the final height before the import, and the last final block after it.
pub fn import_from_archive(
    config: &NodeConfig,
    genesis: &Genesis,
    directory: &DataDirectory,
    chain: Chain,
) -> anyhow::Result<(u64, SignedHeader)> {
    let (history, state_store) = directory.open_stores(config)?;
    let initial_height = history.get_final_height()?.unwrap_or(0);
    install_latest_snapshot(config, genesis, &history, &state_store, u64::MAX)?;
    let header = import_blocks(chain, genesis, history, state_store, u64::MAX)?;
    Ok((initial_height, header))
}

fn import_blocks(
    chain: Chain,
    genesis: &Genesis,
    history: HistoryStore,
    state_store: StateStore,
    max_height: u64,
) -> anyhow::Result<SignedHeader> {
    let mut importer = BlockImporter::new(chain, genesis, history.clone(), state_store)?;
    let mut import_branch = || {
        let height = importer.get_height();
        let branch = history.follow_archived_branch(height, read_block_id(&history, height)?)?;
        history.visit_archived_blocks(height + 1, branch.last_height.min(max_height), |block| {
            importer.import_block(block)
        })?;
        branch
            .damage
            .map_or(anyhow::Ok(()), |fault| Err(fault.into()))
    };
    let result = import_branch();
    let header = importer.finish()?;
    result.with_context(|| format!("the import ended at height {}", header.height))?;
    Ok(header)
}

fn read_block_id(history: &HistoryStore, height: u64) -> anyhow::Result<Hash> {
    let header = history.read_header(height)?;
    Ok(header.context("the final block is not stored")?.id())
}

/// Installs a snapshot if the node may replace its history, and if archived blocks lead to it.
fn install_latest_snapshot(
    config: &NodeConfig,
    genesis: &Genesis,
    history: &HistoryStore,
    state_store: &StateStore,
    max_height: u64,
) -> anyhow::Result<()> {
    let archive = (history.get_archive()).context("the configuration has no [archive] section")?;
    let final_height = history.get_final_height()?.unwrap_or(0);
    if config.get_snapshot_policy(final_height) == SnapshotPolicy::Never {
        return Ok(());
    }
    // A new import discards the staged state, which an interrupted installation still needs.
    resume_installation(history, state_store)?;
    // Every branch descends from genesis.
    let max_height = match final_height {
        0 => max_height,
        height => {
            let id = read_block_id(history, height)?;
            max_height.min(history.follow_archived_branch(height, id)?.last_height)
        }
    };
    let mut attempt_count = 0;
    for height in archive.list_snapshots(max_height)? {
        if height <= final_height || attempt_count == MAX_SNAPSHOT_ATTEMPTS {
            break;
        }
        let result = match history.find_archived_id(height) {
            // A snapshot ahead of the archived blocks can be of a branch that a recovery abandons.
            Ok(None) => continue,
            Ok(Some(id)) => install_snapshot(archive, (height, id), genesis, history, state_store),
            Err(fault) => Err(fault.into()),
        };
        match result {
            Ok(()) => break,
            Err(error) => warn!(height, "cannot use the archive's snapshot: {error:#}"),
        }
        attempt_count += 1;
    }
    Ok(())
}

fn install_snapshot(
    archive: &Archive,
    (height, block_id): (u64, Hash),
    genesis: &Genesis,
    history: &HistoryStore,
    state_store: &StateStore,
) -> anyhow::Result<()> {
    let manifest: Manifest = decode(&archive.read_snapshot_object(height, None)?)?;
    ensure!(
        manifest.header().id() == block_id,
        "it is of an abandoned branch: its block has id {}, and the archived one {block_id}",
        manifest.header().id()
    );
    history.follow_archived_branch(height, block_id)?;
    info!(height, "installing a snapshot from the archive");
    let part_count = manifest.count_parts() as u32;
    let verifier = SnapshotVerifier::new(manifest, &TrustAnchor::from_genesis(genesis))?;
    let mut import = SnapshotImport::begin(verifier, state_store)?;
    for index in 0..part_count {
        (import.import_part(&archive.read_snapshot_object(height, Some(index))?))
            .with_context(|| format!("cannot import part {index}"))?;
    }
    import.finish()?.install(history, state_store)?;
    Ok(())
}
