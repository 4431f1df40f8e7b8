//! Fills a data directory from the archive, trusting only the genesis file.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use meterchain_archive::Archive;
use meterchain_chain::Chain;
use meterchain_network::SnapshotPolicy;
use meterchain_node::{NodeConfig, Restart};
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_storage::snapshot::{
    Manifest, SnapshotImport, SnapshotVerifier, StagedSnapshot, TrustAnchor, resume_installation,
};
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::{Genesis, Hash, MAX_LIFETIME_SLOTS, SignedHeader, decode, get_slot};
use tracing::{info, warn};

use crate::files::load_genesis;
use crate::import::{BlockImporter, run_on_worker_stack};
use crate::{DataDirectory, select_highest_lineage};

/// A node that can take a peer's snapshot asks the archive only if it is an hour behind.
const MIN_LAG_SLOTS: u64 = 7_200;
/// A chain of this age has a snapshot in its archive, unless its first upload is still running.
const SNAPSHOT_AGE_SLOTS: u64 = 4 * MIN_LAG_SLOTS;
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a node waits for a seed's incarnation, because its seeds may be starting too.
const SEED_TIMEOUT: Duration = Duration::from_secs(15);
const SEED_RETRY_DELAY: Duration = Duration::from_millis(500);
/// How many snapshots are tried, from the latest on, before replaying from genesis.
const MAX_SNAPSHOT_ATTEMPTS: usize = 3;
const NO_ARCHIVE_MESSAGE: &str = "the configuration has no [archive] section";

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
        let policy = config.get_snapshot_policy(height);
        let min_lag_slots = match policy {
            // Peers keep at least the blocks of one transaction lifetime.
            SnapshotPolicy::Never => MAX_LIFETIME_SLOTS,
            _ => MIN_LAG_SLOTS,
        };
        let is_recent = (history.read_header(height)?)
            .is_some_and(|header| height > 0 && current_slot < header.slot + min_lag_slots);
        drop(history);
        // Block time can be ahead of the clock, so a recent block does not overrule a restart.
        if !is_recent || Restart::read_previous().is_some() {
            let genesis = &load_genesis(&config.genesis_file)?;
            check_availability(archive_config.open_archive(genesis.compute_chain_id())?)?;
            let chain = Chain::new(genesis.compute_chain_id(), WorkerPool::new(thread_count)?);
            let stores = directory.open_stores(config)?;
            let anchor = &TrustAnchor::from_genesis(genesis);
            // A recovery that had no writer is unknown to the archive. A handshake precedes a restart.
            let needs_seed = !config.relay.seeds.is_empty() && Restart::read_previous().is_none();
            let deadline = Instant::now() + SEED_TIMEOUT;
            let seed_height = loop {
                let (history, is_devnet) = (&stores.0, genesis.is_devnet);
                let seed_height = directory.adopt_highest_lineage(
                    config,
                    anchor,
                    is_devnet,
                    (history, &stores.1),
                )?;
                if seed_height.is_some()
                    || !needs_seed
                    || history.is_abandoned()
                    || history.find_last_archived_height()? <= Some(height)
                {
                    break seed_height;
                }
                ensure!(
                    Instant::now() < deadline,
                    "no seed has told its incarnation, so the archive's blocks can be abandoned; without running seeds, use `meterchain blocks import --from-archive`"
                );
                std::thread::sleep(SEED_RETRY_DELAY);
            };
            // Such a producer could only replay here. From its peers it can take a snapshot.
            let prefers_peers = config.producer.is_some()
                && archive_config.read_only
                && policy == SnapshotPolicy::Never
                && seed_height > stores.0.find_last_archived_height()?;
            if stores.0.is_abandoned() || prefers_peers {
                return Ok(());
            }
            install_latest_snapshot(config, genesis, &stores.0, &stores.1)?;
            if stores.0.get_final_height()?.unwrap_or(0) == 0
                && policy != SnapshotPolicy::Never
                && archive_config.read_only
                && current_slot > genesis.slot + SNAPSHOT_AGE_SLOTS
            {
                info!(
                    "the archive has no usable snapshot, so the node asks its peers for one; without peers, run `meterchain blocks import --from-archive`"
                );
                return Ok(());
            }
            let (header, _) = import_blocks(chain, genesis, stores.0, stores.1)?;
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

/// The result of [`import_from_archive`].
pub struct ArchiveImport {
    /// The height of the snapshot that replaced the node's history.
    pub snapshot_height: Option<u64>,
    /// The number of blocks that were replayed.
    pub block_count: u64,
    /// The last final block.
    pub header: SignedHeader,
}

/// Imports the archive up to its last block, or fails. A node that may replace its history starts from
/// the latest snapshot above its final height. It follows the branch of `incarnation_number`, or else
/// that of the highest incarnation.
pub fn import_from_archive(
    config: &NodeConfig,
    genesis: &Genesis,
    directory: &DataDirectory,
    chain: Chain,
    incarnation_number: Option<u32>,
) -> anyhow::Result<ArchiveImport> {
    ensure!(config.archive.is_some(), NO_ARCHIVE_MESSAGE);
    let (history, state_store) = directory.open_stores(config)?;
    let initial_height = history.get_final_height()?.unwrap_or(0);
    let anchor = &TrustAnchor::from_genesis(genesis);
    if let Some(number) = incarnation_number {
        let mut lineages = history.list_archived_lineages(anchor)?;
        lineages.retain(|signed| signed.lineage().get_current().number == number);
        match select_highest_lineage(lineages)? {
            Some(signed) => directory.adopt_backup_lineage(&history, signed)?,
            None => ensure!(number == 0, "the archive has no incarnation {number}"),
        }
        let actual = history.get_lineage().get_current().number;
        ensure!(
            actual == number,
            "the node follows incarnation {actual}, expected {number}; move its data directory away first"
        );
    } else {
        directory.adopt_highest_lineage(
            config,
            anchor,
            genesis.is_devnet,
            (&history, &state_store),
        )?;
        ensure!(
            !history.is_abandoned(),
            "incarnation {} has abandoned this node's blocks; move its data directory away first",
            history.get_highest_incarnation_number()
        );
    }
    let Some(last_height) = history.find_last_archived_height()? else {
        bail!("the archive has no blocks of chain {}", chain.id());
    };
    let snapshot_height = install_latest_snapshot(config, genesis, &history, &state_store)?;
    let (header, replayed_height) = import_blocks(chain, genesis, history, state_store)?;
    ensure!(
        replayed_height >= last_height,
        "the import ended at height {}, because the archive lacks the next block and has no usable snapshot for this node, although it has blocks up to height {last_height}",
        header.height
    );
    if header.height < replayed_height {
        warn!(
            "the archive has no certificate for its blocks {} to {replayed_height}, so they are not imported",
            header.height + 1
        );
    }
    Ok(ArchiveImport {
        snapshot_height,
        block_count: header.height - snapshot_height.unwrap_or(initial_height),
        header,
    })
}

/// Returns the last stored block, and the height of the last replayed one, which may lack a certificate.
fn import_blocks(
    chain: Chain,
    genesis: &Genesis,
    history: HistoryStore,
    state_store: StateStore,
) -> anyhow::Result<(SignedHeader, u64)> {
    let mut importer = BlockImporter::new(chain, genesis, history.clone(), state_store)?;
    let mut import_branch = || {
        let height = importer.get_height();
        let branch = history.follow_archived_branch(height, read_block_id(&history, height)?)?;
        history.visit_archived_blocks(height + 1, branch.last_height, |block| {
            importer.import_block(block)
        })?;
        branch
            .damage
            .map_or(anyhow::Ok(()), |fault| Err(fault.into()))
    };
    let result = import_branch();
    let replayed_height = importer.get_height();
    let header = importer.finish()?;
    result.with_context(|| format!("the import ended at height {}", header.height))?;
    Ok((header, replayed_height))
}

fn read_block_id(history: &HistoryStore, height: u64) -> anyhow::Result<Hash> {
    let header = history.read_header(height)?;
    Ok(header.context("the final block is not stored")?.id())
}

/// Installs a snapshot if the node may replace its history, and if archived blocks lead to it.
/// Returns its height.
fn install_latest_snapshot(
    config: &NodeConfig,
    genesis: &Genesis,
    history: &HistoryStore,
    state_store: &StateStore,
) -> anyhow::Result<Option<u64>> {
    let archive = (history.get_archive()).context(NO_ARCHIVE_MESSAGE)?;
    let final_height = history.get_final_height()?.unwrap_or(0);
    if config.get_snapshot_policy(final_height) == SnapshotPolicy::Never {
        return Ok(None);
    }
    // A new import discards the staged state, which an interrupted installation still needs.
    resume_installation(history, state_store)?;
    // Every branch descends from genesis.
    let max_height = match final_height {
        0 => u64::MAX,
        height => {
            let id = read_block_id(history, height)?;
            history.follow_archived_branch(height, id)?.last_height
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
            Ok(Some(id)) => stage_snapshot(archive, (height, id), genesis, history, state_store),
            Err(fault) => Err(fault.into()),
        };
        match result {
            Ok(snapshot) => {
                // After a failure the history on disk can be replaced, so only a new start may continue.
                snapshot.install(history, state_store)?;
                return Ok(Some(height));
            }
            Err(error) => warn!(height, "cannot use the archive's snapshot: {error:#}"),
        }
        attempt_count += 1;
    }
    Ok(None)
}

fn stage_snapshot(
    archive: &Archive,
    (height, block_id): (u64, Hash),
    genesis: &Genesis,
    history: &HistoryStore,
    state_store: &StateStore,
) -> anyhow::Result<StagedSnapshot> {
    let manifest: Manifest = decode(&archive.read_snapshot_object(height, None)?)?;
    ensure!(
        manifest.header().id() == block_id,
        "it is of an abandoned branch: its block has id {}, and the archived one {block_id}",
        manifest.header().id()
    );
    // This fails if the archive's later blocks are of another branch.
    history.follow_archived_branch(height, block_id)?;
    history.prepare_snapshot_installation(height)?;
    info!(height, "installing a snapshot from the archive");
    let part_count = manifest.count_parts() as u32;
    let verifier = SnapshotVerifier::new(manifest, &TrustAnchor::from_genesis(genesis))?;
    let mut import = SnapshotImport::begin(verifier, state_store)?;
    for index in 0..part_count {
        (import.import_part(&archive.read_snapshot_object(height, Some(index))?))
            .with_context(|| format!("cannot import part {index}"))?;
    }
    Ok(import.finish()?)
}
