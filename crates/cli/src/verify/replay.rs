//! Downloads final blocks and applies them to a fresh state, checking every rule and certificate.

use std::ops::RangeInclusive;
use std::path::Path;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::StreamExt;
use meterchain_chain::{Chain, ChainState};
use meterchain_client::{Client, HeaderSummary};
use meterchain_platform::WorkerPool;
use meterchain_storage::StateStore;
use meterchain_types::{Block, FinalBlock, Genesis, SignedHeader};
use tokio::sync::mpsc;

use crate::backup::load_chain_state;
use crate::replay::{
    PREFETCHED_BLOCK_COUNT, ScratchStore, apply_final_block, create_chain, download_blocks,
};

/// The state is written to a temporary directory this often, so that it can outgrow memory.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);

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

/// Replays from genesis, or from an earlier snapshot, to the first block at or after the end of
/// `heights` that has its own certificate.
pub async fn replay_chain(
    client: &Client,
    genesis: Genesis,
    snapshot_path: Option<&Path>,
    heights: RangeInclusive<u64>,
    inspect_block: impl BlockInspector,
) -> anyhow::Result<Replay> {
    let scratch = ScratchStore::create()?;
    let store = scratch.store.clone();
    let chain = create_chain(genesis.compute_chain_id())?;
    let head = match snapshot_path {
        Some(path) => load_chain_state(&genesis, path, &store).await?,
        None => chain.create_genesis(&genesis, store.get_empty_state())?.1,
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

fn apply_blocks(
    chain: &Chain,
    mut head: ChainState,
    store: StateStore,
    heights: RangeInclusive<u64>,
    inspect_block: impl BlockInspector,
    mut blocks: mpsc::Receiver<anyhow::Result<FinalBlock>>,
) -> anyhow::Result<Replay> {
    let mut entry_count = 0;
    let (mut replay, mut is_certified, mut checkpointed_at) =
        (Replay::default(), true, Instant::now());
    loop {
        let height = head.header.height;
        if heights.contains(&height) {
            replay.headers.push(summarize_header(&head.header));
            replay.transaction_count += entry_count as u64;
        }
        if height >= *heights.end() && is_certified {
            return Ok(replay);
        }
        store.finalize(&head.header, &head.state);
        if checkpointed_at.elapsed() >= CHECKPOINT_INTERVAL {
            store.checkpoint()?;
            tracing::info!("replayed {height} of {} blocks", heights.end());
            checkpointed_at = Instant::now();
        }
        let next = blocks
            .blocking_recv()
            .context("the download was cancelled")??;
        inspect_block(chain, &head, &next.block)?;
        head = apply_final_block(chain, &head, &next, height + 1 >= *heights.start())
            .with_context(|| format!("block {} does not verify", height + 1))?;
        (entry_count, is_certified) = (next.block.entries.len(), next.certificate.is_some());
    }
}

fn summarize_header(header: &SignedHeader) -> HeaderSummary {
    header.into()
}
