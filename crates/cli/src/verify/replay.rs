//! Downloads final blocks and applies them to a fresh state, checking every rule and certificate.
//!
//! Decoding, signatures, the replay and storing the state each work on another block at the same time.

use std::ops::RangeInclusive;
use std::path::Path;
use std::pin::pin;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::StreamExt;
use meterchain_chain::{Chain, ChainState};
use meterchain_client::{Client, HeaderSummary};
use meterchain_node::FinalBlockApplier;
use meterchain_platform::WorkerPool;
use meterchain_storage::StateStore;
use meterchain_types::{Block, FinalBlock, Genesis, LocalFault, SignedHeader};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::backup::{SnapshotSource, load_chain_state};
use crate::options::Network;
use crate::replay::{ScratchStore, create_chain, download_blocks};

const MAX_SNAPSHOT_ATTEMPTS: usize = 3;
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// The blocks that wait for the replay.
const BLOCK_QUEUE_LENGTH: usize = 2;
/// The states that wait while a checkpoint is written.
const STATE_QUEUE_LENGTH: usize = 16;
/// Only memory calls for a checkpoint, because the state is deleted afterwards.
const MAX_UNSTORED_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Replay {
    /// The replayed header at each requested height.
    pub headers: Vec<HeaderSummary>,
    /// The number of transactions at those heights.
    pub transaction_count: u64,
}

/// Receives each downloaded block with the chain state before it.
pub trait BlockInspector:
    Fn(&Chain, &ChainState, &Block) -> anyhow::Result<()> + Send + 'static
{
}

impl<F: Fn(&Chain, &ChainState, &Block) -> anyhow::Result<()> + Send + 'static> BlockInspector
    for F
{
}

/// The state from which a replay starts.
pub enum StartingPoint<'a> {
    /// Genesis, or the start snapshot of a devnet that is a copy.
    Genesis,
    SnapshotFile(&'a Path),
    /// The latest usable snapshot in a node's archive, or else [`Self::Genesis`].
    Nearest,
}

/// Replays from `start` to the first block at or after the end of
/// `heights` that has its own certificate.
pub async fn replay_chain(
    network: &Network,
    genesis: Genesis,
    start: StartingPoint<'_>,
    heights: RangeInclusive<u64>,
    inspect_block: impl BlockInspector,
) -> anyhow::Result<Replay> {
    let (client, scratch) = (&network.client, ScratchStore::create()?);
    let store = scratch.store.clone();
    let chain = create_chain(genesis.compute_chain_id())?;
    let load_file = async |path: &Path| {
        let state = load_chain_state(&genesis, &SnapshotSource::open_file(path)?, &store).await;
        state.with_context(|| format!("invalid snapshot {}", path.display()))
    };
    let mut snapshot_state = match start {
        StartingPoint::Genesis => None,
        StartingPoint::SnapshotFile(path) => Some(load_file(path).await?),
        StartingPoint::Nearest => {
            load_archived_state(client, &genesis, *heights.start(), &store).await
        }
    };
    if let (None, Some(path)) = (&snapshot_state, network.get_start_snapshot_path()) {
        snapshot_state = Some(load_file(&path).await?);
    }
    let head = match snapshot_state {
        Some(state) => state,
        None => meterchain_node::store_genesis(&chain, &genesis, &store, |_| Ok(()))?,
    };
    drop(genesis);
    let start_height = head.header.height;
    ensure!(
        start_height == 0 || start_height < *heights.start(),
        "the snapshot has height {start_height}, expected one below {}",
        heights.start()
    );
    let (sender, receiver) = mpsc::channel(BLOCK_QUEUE_LENGTH);
    let (first_height, last_height) = (*heights.start(), *heights.end());
    let signature_chain = chain.clone();
    let run_replay = move || {
        let (states, state_receiver) = sync_channel(STATE_QUEUE_LENGTH);
        let applier = FinalBlockApplier::new(chain.clone(), store.clone(), head);
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| store_states(&store, state_receiver));
            let replay = apply_blocks(&chain, applier, heights, inspect_block, receiver, states);
            writer
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            replay
        })
    };
    let replayer =
        (std::thread::Builder::new().stack_size(WorkerPool::STACK_BYTES)).spawn(run_replay)?;

    let blocks = download_blocks(client, start_height + 1..=last_height)
        .map(async |block| verify_signatures(signature_chain.clone(), block?, first_height).await);
    let mut blocks = pin!(blocks.buffered(BLOCK_QUEUE_LENGTH));
    loop {
        tokio::select! {
            Some(block) = blocks.next() => drop(sender.send(block).await),
            () = sender.closed() => return replayer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
        }
    }
}

/// Returns `block` if it is below `first_height`, or if its transactions' signatures are valid.
async fn verify_signatures(
    chain: Chain,
    block: FinalBlock,
    first_height: u64,
) -> anyhow::Result<FinalBlock> {
    let (height, entries) = (block.block.header.height, block.block.entries.clone());
    if height >= first_height {
        spawn_blocking(move || chain.verify_signatures(entries, |_| false))
            .await?
            .with_context(|| format!("block {height} does not verify"))?;
    }
    Ok(block)
}

/// It is also the thread that frees the earlier states.
fn store_states(store: &StateStore, states: Receiver<ChainState>) -> Result<(), LocalFault> {
    for ChainState { header, state, .. } in states {
        store.finalize(&header, &state);
        if store.get_unstored_bytes() > MAX_UNSTORED_BYTES {
            store.checkpoint()?;
        }
    }
    Ok(())
}

/// Returns a verified state below `height`. A snapshot that fails is replaced by an earlier one.
async fn load_archived_state(
    client: &Client,
    genesis: &Genesis,
    mut height: u64,
    store: &StateStore,
) -> Option<ChainState> {
    let mut last_error = None;
    for node in std::iter::once(client.get_selected_node()).chain(client.nodes()) {
        for _ in 0..MAX_SNAPSHOT_ATTEMPTS {
            let source = match SnapshotSource::open_archived(node, height.checked_sub(1)?).await {
                Ok(source) => source,
                Err(error) => {
                    last_error = Some(error);
                    break;
                }
            };
            height = source.manifest.header().height;
            tracing::info!("starting from the archived snapshot at height {height}");
            match load_chain_state(genesis, &source, store).await {
                Ok(state) => return Some(state),
                Err(error) => tracing::warn!("cannot use that snapshot: {error:#}"),
            }
        }
    }
    tracing::info!(
        "starting from genesis, for lack of an archived snapshot: {:#}",
        last_error?
    );
    None
}

fn apply_blocks(
    chain: &Chain,
    mut applier: FinalBlockApplier,
    heights: RangeInclusive<u64>,
    inspect_block: impl BlockInspector,
    mut blocks: mpsc::Receiver<anyhow::Result<FinalBlock>>,
    states: SyncSender<ChainState>,
) -> anyhow::Result<Replay> {
    let (start_height, mut entry_count) = (applier.get_head().header.height, 0);
    let (mut replay, mut is_certified) = (Replay::default(), true);
    let mut report_time = Instant::now();
    loop {
        let head = applier.get_head().clone();
        let height = head.header.height;
        if heights.contains(&height) {
            replay.headers.push(summarize_header(&head.header));
            replay.transaction_count += entry_count as u64;
        }
        if height >= *heights.end() && is_certified {
            return Ok(replay);
        }
        states
            .send(head.clone())
            .context("cannot store the state")?;
        if report_time.elapsed() >= REPORT_INTERVAL {
            tracing::info!(height, "replayed final blocks");
            report_time = Instant::now();
        }
        let next = blocks
            .blocking_recv()
            .context("the download was cancelled")??;
        ensure!(
            start_height == 0
                || height > start_height
                || next.block.header.parent_id == head.header.id(),
            "the snapshot is of block {} at height {height}, but the nodes' next block follows {}; a recovery may have abandoned one of them, so use a snapshot of the nodes' branch",
            head.header.id(),
            next.block.header.parent_id
        );
        inspect_block(chain, &head, &next.block)?;
        applier.apply_block(&next, false)?;
        (entry_count, is_certified) = (next.block.entries.len(), next.certificate.is_some());
        rayon::spawn(move || drop(next));
    }
}

fn summarize_header(header: &SignedHeader) -> HeaderSummary {
    header.into()
}
