//! Fills a data directory from the archive, trusting only the genesis file.

use std::fmt;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use meterchain_archive::Archive;
use meterchain_chain::Chain;
use meterchain_network::{SeedAnswer, SnapshotPolicy};
use meterchain_node::{NodeConfig, Restart};
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_storage::snapshot::{
    ImportError, Manifest, SnapshotImport, SnapshotVerifier, StagedSnapshot, TrustAnchor,
    resume_installation,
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
            let answers = loop {
                let (history, is_devnet) = (&stores.0, genesis.is_devnet);
                let answers = directory.adopt_highest_lineage(
                    config,
                    anchor,
                    is_devnet,
                    (history, &stores.1),
                )?;
                if !answers.is_empty()
                    || !needs_seed
                    || history.is_abandoned()
                    || history.find_last_archived_height()? <= Some(height)
                {
                    break answers;
                }
                ensure!(
                    Instant::now() < deadline,
                    "no seed has told its incarnation, so the archive's blocks can be abandoned; without running seeds, use `meterchain blocks import --from-archive`"
                );
                std::thread::sleep(SEED_RETRY_DELAY);
            };
            // Such a producer could only replay here. From its peers it can take a snapshot, but with
            // `storage.archive` only if they have its next block.
            let seed_height = (answers.iter())
                .filter(|answer| !config.storage.archive || answer.first_height <= height + 1)
                .map(|answer| answer.final_height)
                .max();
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
            let (import, _) = import_ranges(&chain, genesis, &stores.0, &stores.1)?;
            info!(height = import.header.height, "caught up with the archive");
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
    /// The height of the last installed snapshot.
    pub snapshot_height: Option<u64>,
    /// The number of blocks that were replayed.
    pub block_count: u64,
    /// The last final block.
    pub header: SignedHeader,
}

/// Imports the archive up to its last block or snapshot, or fails. A node that may replace its history starts from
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
    let Some(restorable_height) = history.find_last_restorable_height()? else {
        bail!("the archive has no blocks of chain {}", chain.id());
    };
    let stores = (&history, &state_store);
    let mut lower_heights = history.list_later_snapshots()?.into_iter().skip(1).chain(
        history
            .find_last_archived_height()?
            .filter(|height| *height < restorable_height),
    );
    let mut target_height = restorable_height;
    loop {
        match import_up_to(config, genesis, directory, &chain, stores, target_height) {
            Err(error)
                if error.is::<DamagedSnapshot>()
                    && let Some(height) = lower_heights.next() =>
            {
                warn!("importing only up to height {height}: {error:#}");
                target_height = height;
            }
            result => return result,
        }
    }
}

/// The archive lacks a part of a snapshot, or has an invalid one. Unlike after a failed request, a
/// repetition cannot succeed.
#[derive(Debug)]
struct DamagedSnapshot;

impl fmt::Display for DamagedSnapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the snapshot is damaged")
    }
}

/// Imports the archive up to `restorable_height`, which is that of its last block or of a later snapshot.
fn import_up_to(
    config: &NodeConfig,
    genesis: &Genesis,
    directory: &DataDirectory,
    chain: &Chain,
    (history, state_store): (&HistoryStore, &StateStore),
    restorable_height: u64,
) -> anyhow::Result<ArchiveImport> {
    let anchor = &TrustAnchor::from_genesis(genesis);
    let last_height = history.find_last_archived_height()?.unwrap_or(0);
    let initial_height = history.get_final_height()?.unwrap_or(0);
    // The blocks after the last pack are better than a snapshot, which leaves a gap.
    let has_later_blocks = |answer: SeedAnswer| {
        answer.get_incarnation() == history.get_lineage().get_current()
            && answer.first_height <= last_height.max(initial_height) + 1
            && answer.final_height >= restorable_height
    };
    let needs_later_snapshot = restorable_height > last_height.max(initial_height)
        && !(directory
            .query_seeds(config, anchor, genesis.is_devnet)
            .into_iter()
            .flatten())
        .any(has_later_blocks);
    let skips_packs = needs_later_snapshot
        && !history.keeps_all_blocks()
        && !history.get_archive().is_some_and(Archive::is_writable);
    let (mut snapshot_height, mut block_count) = (None, 0);
    if !skips_packs {
        snapshot_height = install_latest_snapshot(config, genesis, history, state_store)?;
        let (import, replayed_height) = import_ranges(chain, genesis, history, state_store)?;
        (snapshot_height, block_count) = (
            import.snapshot_height.or(snapshot_height),
            import.block_count,
        );
        let height = import.header.height;
        ensure!(
            replayed_height >= last_height,
            "the import ended at height {height}, because the archive lacks the next block and has no usable snapshot for this node, although it has blocks up to height {last_height}",
        );
        if height < replayed_height {
            warn!(
                "the archive has no certificate for its blocks {} to {replayed_height}, so they are not imported",
                height + 1
            );
        }
    }
    let mut height = history.get_final_height()?.unwrap_or(0);
    if needs_later_snapshot && height < restorable_height {
        let installation =
            install_snapshot(genesis, history, state_store, (restorable_height, None))?;
        installation.with_context(|| format!(
            "the import ended at height {height}, although the archive has a snapshot at height {restorable_height}. If a node has the blocks in between, start it and this node. Otherwise repeat the command with archive.read_only"
        ))?;
        (height, snapshot_height) = (restorable_height, Some(restorable_height));
    }
    Ok(ArchiveImport {
        snapshot_height,
        block_count,
        header: read_final_header(history, height)?,
    })
}

/// Replays the archive's blocks, and passes lost ones with the first snapshot after them. Also returns the
/// height of the last replayed block.
fn import_ranges(
    chain: &Chain,
    genesis: &Genesis,
    history: &HistoryStore,
    state_store: &StateStore,
) -> anyhow::Result<(ArchiveImport, u64)> {
    let (mut snapshot_height, mut block_count) = (None, 0);
    loop {
        let initial_height = history.get_final_height()?.unwrap_or(0);
        let (header, replayed_height) =
            import_blocks(chain.clone(), genesis, history.clone(), state_store.clone())?;
        block_count += header.height - initial_height;
        let lost_heights = history.list_lost_heights()?.into_iter();
        let end_height = (lost_heights.filter(|lost| lost.contains(&(replayed_height + 1))))
            .map(|lost| lost.end)
            .max();
        if let (Some(end_height), Some(archive)) = (end_height, history.get_archive()) {
            let heights = archive.list_snapshots(u64::MAX)?.into_iter().rev();
            let heights = heights.filter(|height| *height >= end_height);
            if let height @ Some(_) =
                install_first_snapshot(genesis, history, state_store, heights)?
            {
                snapshot_height = height;
                continue;
            }
        }
        let import = ArchiveImport {
            snapshot_height,
            block_count,
            header,
        };
        return Ok((import, replayed_height));
    }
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
        let branch =
            history.follow_archived_branch(height, read_final_header(&history, height)?.id())?;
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

fn read_final_header(history: &HistoryStore, height: u64) -> anyhow::Result<SignedHeader> {
    (history.read_header(height)?).context("the final block is not stored")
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
        0 => history.find_last_archived_height()?.unwrap_or(0),
        height => {
            let id = read_final_header(history, height)?.id();
            history.follow_archived_branch(height, id)?.last_height
        }
    };
    let heights = archive.list_snapshots(max_height)?.into_iter();
    let heights = heights.filter(|height| *height > final_height);
    install_first_snapshot(genesis, history, state_store, heights)
}

/// Installs the first snapshot among `heights` that is usable and not abandoned. Returns its height.
fn install_first_snapshot(
    genesis: &Genesis,
    history: &HistoryStore,
    state_store: &StateStore,
    heights: impl Iterator<Item = u64>,
) -> anyhow::Result<Option<u64>> {
    let (later_heights, mut attempt_count) = (history.list_later_snapshots()?, 0);
    for height in heights {
        let result = match history.find_archived_id(height) {
            Ok(None) if !later_heights.contains(&height) => continue,
            Ok(id) => install_snapshot(genesis, history, state_store, (height, id))?,
            Err(fault) => Err(fault.into()),
        };
        match result {
            Ok(()) => return Ok(Some(height)),
            Err(error) => warn!(height, "cannot use the archive's snapshot: {error:#}"),
        }
        attempt_count += 1;
        if attempt_count == MAX_SNAPSHOT_ATTEMPTS {
            break;
        }
    }
    Ok(None)
}

/// Installs the snapshot at a height, whose block must have the given id if that is archived. An inner
/// error leaves the history unchanged. After an outer one, only a new start may continue.
fn install_snapshot(
    genesis: &Genesis,
    history: &HistoryStore,
    state_store: &StateStore,
    block: (u64, Option<Hash>),
) -> anyhow::Result<anyhow::Result<()>> {
    let archive = (history.get_archive()).context(NO_ARCHIVE_MESSAGE)?;
    match stage_snapshot(archive, block, genesis, history, state_store) {
        Ok(snapshot) => drop(snapshot.install(history, state_store)?),
        Err(error) => return Ok(Err(error)),
    }
    Ok(Ok(()))
}

fn stage_snapshot(
    archive: &Archive,
    (height, block_id): (u64, Option<Hash>),
    genesis: &Genesis,
    history: &HistoryStore,
    state_store: &StateStore,
) -> anyhow::Result<StagedSnapshot> {
    let manifest: Manifest =
        decode(&archive.read_snapshot_object(height, None)?).context(DamagedSnapshot)?;
    let header = manifest.header();
    ensure!(
        header.height == height,
        "its block has height {}",
        header.height
    );
    manifest.check_branch(&history.get_lineage())?;
    let block_id = block_id.unwrap_or(header.id());
    ensure!(
        header.id() == block_id,
        "it is of an abandoned branch: its block has id {}, and the archived one {block_id}",
        header.id()
    );
    // This fails if the archive's later blocks are of another branch.
    history.follow_archived_branch(height, block_id)?;
    // A node that keeps every block fetches the gap afterwards, and archives it if it is a writer.
    if !history.keeps_all_blocks() {
        history.prepare_snapshot_installation(height)?;
    }
    info!(height, "installing a snapshot from the archive");
    let part_count = manifest.count_parts() as u32;
    let verifier = SnapshotVerifier::new(manifest, &TrustAnchor::from_genesis(genesis))
        .context(DamagedSnapshot)?;
    let mut import = SnapshotImport::begin(verifier, state_store)?.store_calls_in(history);
    for index in 0..part_count {
        let result = match archive.find_snapshot_object(height, Some(index))? {
            None => Err(anyhow!("the part is missing").context(DamagedSnapshot)),
            Some(part) => match import.import_part(&part) {
                Err(ImportError::Invalid(error)) => Err(error).context(DamagedSnapshot),
                result => Ok(result?),
            },
        };
        result.with_context(|| format!("cannot import part {index}"))?;
    }
    Ok(import.finish()?)
}
