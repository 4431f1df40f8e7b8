//! Fills a data directory from the archive, trusting only the genesis file.

use std::sync::mpsc;
use std::time::Duration;

use anyhow::Context;
use meterchain_chain::Chain;
use meterchain_network::SnapshotPolicy;
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_storage::archive::Archive;
use meterchain_storage::snapshot::{
    Manifest, SnapshotImport, SnapshotVerifier, TrustAnchor, resume_installation,
};
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::{Genesis, SignedHeader, decode, get_slot};
use tracing::{info, warn};

use crate::files::load_genesis;
use crate::import::{BlockImporter, run_on_worker_stack};
use crate::{DataDirectory, NodeConfig};

/// A node that is less than an hour behind starts without asking the archive.
const MIN_LAG_SLOTS: u64 = 7_200;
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
            let (_, header) = import_from_archive(config, genesis, directory, chain)?;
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
    std::thread::Builder::new().spawn(move || drop(sender.send(archive.find_snapshot(0))))?;
    let answer = receiver.recv_timeout(PROBE_TIMEOUT);
    answer.with_context(|| format!("it does not answer within {PROBE_TIMEOUT:?}"))??;
    Ok(())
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
    let archive = (history.get_archive()).context("the configuration has no [archive] section")?;
    let initial_height = history.get_final_height()?.unwrap_or(0);
    if config.get_snapshot_policy(initial_height) != SnapshotPolicy::Never {
        // A new import discards the staged state, which an interrupted installation still needs.
        resume_installation(&history, &state_store)?;
        let (mut max_height, mut attempt_count) = (u64::MAX, 0);
        while attempt_count < MAX_SNAPSHOT_ATTEMPTS
            && let Some(height) = archive.find_snapshot(max_height)?
            && height > initial_height
        {
            max_height = height - 1;
            // A snapshot ahead of the archived blocks would leave a gap in the node's history.
            if !history.has_archived_block(height)? {
                continue;
            }
            attempt_count += 1;
            match install_snapshot(archive, height, genesis, &history, &state_store) {
                Ok(()) => break,
                Err(error) => warn!(height, "cannot use the archive's snapshot: {error:#}"),
            }
        }
    }
    let mut importer = BlockImporter::new(chain, genesis, history.clone(), state_store)?;
    let mut import_blocks = || {
        while history.visit_archived_blocks(importer.get_height() + 1, |block| {
            importer.import_block(block)
        })? {}
        anyhow::Ok(())
    };
    let result = import_blocks();
    let header = importer.finish()?;
    result.with_context(|| format!("the import ended at height {}", header.height))?;
    Ok((initial_height, header))
}

fn install_snapshot(
    archive: &Archive,
    height: u64,
    genesis: &Genesis,
    history: &HistoryStore,
    state_store: &StateStore,
) -> anyhow::Result<()> {
    info!(height, "installing a snapshot from the archive");
    let manifest: Manifest = decode(&archive.read_snapshot_object(height, None)?)?;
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
