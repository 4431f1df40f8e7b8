//! Downloads final blocks and applies them to a fresh state, checking every rule and certificate.

use std::ops::RangeInclusive;
use std::path::Path;
use std::pin::pin;

use anyhow::{Context, ensure};
use futures::StreamExt;
use meterchain_chain::{Chain, ChainState};
use meterchain_client::{Client, HeaderSummary};
use meterchain_node::FinalBlockApplier;
use meterchain_platform::WorkerPool;
use meterchain_storage::StateStore;
use meterchain_types::{Block, FinalBlock, Genesis, SignedHeader};
use tokio::sync::mpsc;

use crate::backup::{SnapshotSource, load_chain_state};
use crate::replay::{PREFETCHED_BLOCK_COUNT, ScratchStore, create_chain, download_blocks};

const MAX_SNAPSHOT_ATTEMPTS: usize = 3;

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
    Genesis,
    SnapshotFile(&'a Path),
    /// The latest usable snapshot in a node's archive, or else genesis.
    Nearest,
}

/// Replays from `start` to the first block at or after the end of
/// `heights` that has its own certificate.
pub async fn replay_chain(
    client: &Client,
    genesis: Genesis,
    start: StartingPoint<'_>,
    heights: RangeInclusive<u64>,
    inspect_block: impl BlockInspector,
) -> anyhow::Result<Replay> {
    let scratch = ScratchStore::create()?;
    let store = scratch.store.clone();
    let chain = create_chain(genesis.compute_chain_id())?;
    let snapshot_state = match start {
        StartingPoint::Genesis => None,
        StartingPoint::SnapshotFile(path) => {
            let source = SnapshotSource::open_file(path)?;
            let state = load_chain_state(&genesis, &source, &store).await;
            Some(state.with_context(|| format!("invalid snapshot {}", path.display()))?)
        }
        StartingPoint::Nearest => {
            load_archived_state(client, &genesis, *heights.start(), &store).await
        }
    };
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
    let (sender, receiver) = mpsc::channel(PREFETCHED_BLOCK_COUNT);
    let last_height = *heights.end();
    let replayer = std::thread::Builder::new()
        .stack_size(WorkerPool::STACK_BYTES)
        .spawn(move || apply_blocks(&chain, head, store, heights, inspect_block, receiver))?;

    let mut blocks = pin!(download_blocks(client, start_height + 1..=last_height));
    loop {
        tokio::select! {
            Some(block) = blocks.next() => drop(sender.send(block).await),
            () = sender.closed() => return replayer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
        }
    }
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
    head: ChainState,
    store: StateStore,
    heights: RangeInclusive<u64>,
    inspect_block: impl BlockInspector,
    mut blocks: mpsc::Receiver<anyhow::Result<FinalBlock>>,
) -> anyhow::Result<Replay> {
    let (start_height, mut entry_count) = (head.header.height, 0);
    let (mut replay, mut is_certified) = (Replay::default(), true);
    let mut applier = FinalBlockApplier::new(chain.clone(), store, head);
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
        applier.store_state(&head)?;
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
        applier.apply_block(&next, height + 1 >= *heights.start())?;
        (entry_count, is_certified) = (next.block.entries.len(), next.certificate.is_some());
    }
}

fn summarize_header(header: &SignedHeader) -> HeaderSummary {
    header.into()
}
