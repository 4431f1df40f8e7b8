//! The last stage, which commits, and the loop that starts all stages again after a failure.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use meterchain_client::{Client, ClientError, NodeStatus};
use meterchain_models::BlockReference;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::cursor::{CURSOR_TABLE, Cursor};
use crate::database::{Database, DatabaseUrl, GuardFailed};
use crate::download::download_blocks;
use crate::planner::{PlannedTransaction, Planner};
use crate::source::{IncarnationChanged, Source, get_error_code};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A waiting mirror takes over once the other has committed nothing for this long.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(5);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// A mirror that is further behind reports its progress.
const MAX_QUIET_LAG_BLOCKS: u64 = 20;

/// What [`run_mirror`] does.
pub struct MirrorOptions {
    /// Where the tables are.
    pub database: DatabaseUrl,
    /// The first block whose receipts and events a new mirror gets. The default is the next one.
    pub from_height: Option<u64>,
    /// The mirror stops once all tables are complete at this height or a later one. 0 stands for the nodes' final height.
    pub until_height: Option<u64>,
}

impl MirrorOptions {
    fn is_reached(&self, cursor: &Cursor, status: &NodeStatus) -> bool {
        cursor.is_complete
            && self.until_height.is_some_and(|height| match height {
                0 => cursor.height >= status.final_height,
                _ => cursor.height >= height,
            })
    }
}

/// Keeps the database current until `options.until_height`, and returns the height that it has then.
///
/// It needs a runtime with several threads. Once it has connected, it outlasts outages of the nodes
/// and the database.
pub async fn run_mirror(client: Arc<Client>, options: &MirrorOptions) -> anyhow::Result<u64> {
    let mut connection = match Database::connect(&options.database).await {
        Err(error) if Database::is_busy(&error) => None,
        result => Some(result?),
    };
    let mut is_standby = false;
    let mut last_warning = None;
    let mut conflicting_names = BTreeSet::new();
    loop {
        let session = async {
            let mut database = match connection.take() {
                Some(database) => database,
                None => Database::connect(&options.database).await?,
            };
            if is_standby {
                wait_for_takeover(&database, options, &client.select_node().await?).await?;
            }
            run_session(&client, &mut database, options, &conflicting_names).await
        };
        let error = match session.await {
            Ok(height) => return Ok(height),
            Err(error) => error,
        };
        is_standby = error.is::<GuardFailed>();
        // During a copy, an old row can still have the value that a current one needs.
        let is_first_conflict = Database::find_conflicting_table(&error)
            .is_some_and(|name| conflicting_names.insert(name.to_owned()));
        if !is_standby && !is_first_conflict && !is_transient(&error) {
            return Err(match get_error_code(&error) {
                Some("not_found") => {
                    error.context("a mirror needs nodes of release 0.5.0 or later")
                }
                _ => error,
            });
        }
        let message = match get_error_code(&error) {
            _ if is_standby => format!("{error}; this one takes over when that stops"),
            Some("history_unavailable") => {
                format!("{error:#}; add a node with that block to --url, or use an empty database")
            }
            _ => format!("{error:#}; retrying"),
        };
        let is_repeated = |(previous, time): &(String, Instant)| {
            *previous == message && time.elapsed() < REPORT_INTERVAL
        };
        if !last_warning.as_ref().is_some_and(is_repeated) {
            tracing::warn!("{message}");
            last_warning = Some((message, Instant::now()));
        }
        sleep(RETRY_DELAY).await;
    }
}

fn is_transient(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(error @ ClientError::Api { .. }) => {
            error.is_node_specific() && error.code() != Some("admin_only")
        }
        Some(_) => true,
        None => {
            error.is::<IncarnationChanged>()
                || Database::is_busy(error)
                || Database::is_unreachable(error)
        }
    }
}

async fn wait_for_takeover(
    database: &Database,
    options: &MirrorOptions,
    status: &NodeStatus,
) -> anyhow::Result<()> {
    let (mut cursor, mut change_time) = (Cursor::read(database).await?, Instant::now());
    while change_time.elapsed() < TAKEOVER_TIMEOUT && !options.is_reached(&cursor, status) {
        sleep(RETRY_DELAY).await;
        let next = Cursor::read(database).await?;
        if next.revision != cursor.revision {
            (cursor, change_time) = (next, Instant::now());
        }
    }
    Ok(())
}

async fn run_session(
    client: &Arc<Client>,
    database: &mut Database,
    options: &MirrorOptions,
    conflicting_names: &BTreeSet<String>,
) -> anyhow::Result<u64> {
    let status = client.select_node().await?;
    let (source, dialect) = (
        Arc::new(Source::new(client.clone())),
        database.get_dialect(),
    );
    let (mut cursor, catalog) = open_mirror(&source, &status, database, options).await?;
    if options.is_reached(&cursor, &status) {
        return Ok(cursor.height);
    }
    tracing::info!(
        "mirroring the blocks after height {} into {}",
        cursor.height,
        options.database
    );
    let (block_sender, blocks) = mpsc::unbounded_channel();
    let (transaction_sender, mut transactions) = mpsc::channel(1);
    let planner = Planner::new(
        source.clone(),
        dialect,
        catalog,
        cursor.clone(),
        conflicting_names.clone(),
    );
    let mut stages = JoinSet::new();
    stages.spawn(download_blocks(
        source,
        dialect,
        cursor.clone(),
        block_sender,
    ));
    stages.spawn(planner.plan_transactions(blocks, transaction_sender));
    let (mut report_time, mut total_row_count) = (Instant::now(), 0);
    while let Some(PlannedTransaction {
        transaction,
        cursor: next,
        copied_row_count,
    }) = transactions.recv().await
    {
        let start_time = Instant::now();
        database.commit(transaction).await?;
        let height = next.height;
        tracing::debug!("committed height {height} in {:?}", start_time.elapsed());
        total_row_count += copied_row_count;
        let lag = client.get_min_height().saturating_sub(height);
        if next.is_complete && !cursor.is_complete {
            tracing::info!(
                "all tables are complete at height {height}; {total_row_count} rows copied"
            );
            total_row_count = 0;
        } else if report_time.elapsed() >= REPORT_INTERVAL
            && (!next.is_complete || lag > MAX_QUIET_LAG_BLOCKS)
        {
            tracing::info!(
                "at height {height}, {lag} blocks behind; {total_row_count} rows copied"
            );
            report_time = Instant::now();
        }
        cursor = next;
        if options.is_reached(&cursor, &status) {
            return Ok(height);
        }
    }
    while let Some(result) = stages.join_next().await {
        result??;
    }
    anyhow::bail!("the stages of the mirror have ended without an error")
}

/// Creates the mirror if the database has none, and moves it to the nodes' branch.
async fn open_mirror(
    source: &Source,
    status: &NodeStatus,
    database: &mut Database,
    options: &MirrorOptions,
) -> anyhow::Result<(Cursor, Catalog)> {
    let (lineage, dialect) = (source.download_lineage().await?, database.get_dialect());
    let used_names = database.list_names().await?;
    if !used_names.contains(CURSOR_TABLE) {
        // Nodes that cannot feed a mirror must leave the database empty.
        source.download_deployments().await?;
        let (height, block) = select_start(source, status, options.from_height).await?;
        let operations = vec![Catalog::create_table(dialect, &used_names)?];
        let cursor = Cursor::new(status.chain_id, &lineage, height, block);
        database
            .commit(cursor.create_table(dialect, operations)?)
            .await?;
    }
    // In this order, a commit between the two reads fails the guard of the next transaction.
    let mut cursor = Cursor::read(database).await?;
    let mut catalog = Catalog::read(database).await?;
    ensure!(
        cursor.chain_id == status.chain_id,
        "{} mirrors chain {}, but the nodes run chain {}",
        options.database,
        cursor.chain_id,
        status.chain_id
    );
    if let Some(height) = options.from_height {
        ensure!(
            height.max(1) >= cursor.first_height,
            "--from-height is {height}, but this mirror starts at height {}; earlier blocks need an empty database",
            cursor.first_height
        );
    }
    let (stored, current) = (cursor.get_lineage()?.get_current(), lineage.get_current());
    ensure!(
        stored.number <= current.number,
        ClientError::EarlierIncarnation {
            url: source.client.get_selected_node().url().to_owned(),
            expected: stored.number,
            actual: current.number,
        }
    );
    if stored != current {
        ensure!(
            stored.number < current.number,
            "the mirror follows incarnation {stored}, but the nodes follow {current}, and neither replaces the other"
        );
        let (previous_height, mut operations) = (cursor.height, Vec::new());
        cursor.switch_branch(&lineage)?;
        if cursor.height < previous_height {
            (catalog.truncate_history(database, cursor.height, &mut operations)).await?;
            catalog.restart_copies();
            catalog.save_changes(&mut operations)?;
        }
        database
            .commit(cursor.advance_revision(dialect, operations)?)
            .await?;
        if cursor.height < previous_height {
            tracing::warn!(
                "a recovery has abandoned blocks {} to {previous_height}; their receipts and events are deleted, and all rows are copied again",
                cursor.height + 1
            );
        }
    }
    Ok((cursor, catalog))
}

/// Returns the height after which a new mirror starts, and its block if that is the final one.
async fn select_start(
    source: &Source,
    status: &NodeStatus,
    from_height: Option<u64>,
) -> anyhow::Result<(u64, Option<BlockReference>)> {
    let height = from_height.map_or(status.final_height, |height| height.saturating_sub(1));
    ensure!(
        height <= status.final_height,
        "--from-height: expected at most {}, the next block, got {}",
        status.final_height + 1,
        height + 1
    );
    if height < status.final_height {
        // A mistaken height must not be retried like an outage.
        let header = source.download_header(height + 1).await;
        return match header {
            Err(error) if get_error_code(&error) == Some("history_unavailable") => {
                Err(anyhow::anyhow!("{error:#}")).context("no node has the block of --from-height")
            }
            header => header.map(|_| (height, None)),
        };
    }
    let header = source.download_header(height).await?;
    let (slot, id) = (header.slot, header.id);
    Ok((height, Some(BlockReference { height, slot, id })))
}
