//! Downloads final blocks and applies them to a fresh state, checking every rule and certificate.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use meterchain_chain::{BlockReplayer, Chain, ChainState};
use meterchain_client::{Client, HeaderSummary};
use meterchain_crypto::verify_certificate;
use meterchain_platform::WorkerPool;
use meterchain_storage::{FjallStore, StateStore};
use meterchain_types::{Block, FinalBlock, Genesis, SignedHeader};
use tokio::sync::mpsc;

use crate::runtime::get_core_count;

const PREFETCHED_BLOCK_COUNT: usize = 16;
const MAX_WORKER_THREADS: usize = 16;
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

/// Replays from genesis to the first block at or after the end of `heights` that has its own certificate.
pub async fn replay_chain(
    client: &Client,
    genesis: Genesis,
    heights: RangeInclusive<u64>,
    inspect_block: impl BlockInspector,
) -> anyhow::Result<Replay> {
    let directory = tempfile::Builder::new()
        .prefix("meterchain-verify-")
        .tempdir()
        .context("cannot create a temporary directory for the state")?;
    let store = StateStore::open(Arc::new(FjallStore::open(directory.path())?))?;
    let (sender, receiver) = mpsc::channel(PREFETCHED_BLOCK_COUNT);
    let last_height = *heights.end();
    let replayer = std::thread::Builder::new()
        .stack_size(WorkerPool::STACK_BYTES)
        .spawn(move || apply_blocks(genesis, store, heights, inspect_block, receiver))?;

    let download_block = async |height| {
        client
            .request_with_retries(|node| node.get_final_block(height))
            .await
            .with_context(|| format!("no node provides block {height}"))
    };
    let mut blocks = pin!(
        stream::iter(1..=last_height)
            .map(&download_block)
            .buffered(PREFETCHED_BLOCK_COUNT)
            .chain(stream::iter(last_height + 1..).then(&download_block))
    );
    loop {
        tokio::select! {
            Some(block) = blocks.next() => drop(sender.send(block).await),
            () = sender.closed() => return replayer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
        }
    }
}

fn apply_blocks(
    genesis: Genesis,
    store: StateStore,
    heights: RangeInclusive<u64>,
    inspect_block: impl BlockInspector,
    mut blocks: mpsc::Receiver<anyhow::Result<FinalBlock>>,
) -> anyhow::Result<Replay> {
    let chain = Chain::new(
        genesis.compute_chain_id(),
        WorkerPool::new(get_core_count().min(MAX_WORKER_THREADS))?,
    );
    let (mut block, mut head) = chain.create_genesis(&genesis, store.get_empty_state())?;
    drop(genesis);

    let (mut replay, mut is_certified, mut checkpointed_at) =
        (Replay::default(), true, Instant::now());
    loop {
        let height = head.header.height;
        if heights.contains(&height) {
            replay.headers.push(summarize_header(&head.header));
            replay.transaction_count += block.entries.len() as u64;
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
        inspect_block(&chain, &head, &next.block)?;
        head = apply_final_block(&chain, &head, &next, height + 1 >= *heights.start())
            .with_context(|| format!("block {} does not verify", height + 1))?;
        (block, is_certified) = (next.block, next.certificate.is_some());
    }
}

fn apply_final_block(
    chain: &Chain,
    parent: &ChainState,
    FinalBlock { block, certificate }: &FinalBlock,
    checks_signatures: bool,
) -> anyhow::Result<ChainState> {
    match certificate {
        Some(certificate) => {
            ensure!(
                certificate.block_id == block.id(),
                "its certificate names block {}, expected {}",
                certificate.block_id,
                block.id()
            );
            verify_certificate(&chain.id(), &parent.epoch, certificate)?;
        }
        None => ensure!(
            block.header.next_epoch.is_none(),
            "it ends epoch {} without a certificate of that epoch",
            block.header.epoch
        ),
    }
    let mut replayer = BlockReplayer::new(chain, parent, block.header.context())?;
    replayer.replay(&chain.verify_signatures(block.entries.clone(), |_| !checks_signatures)?)?;
    Ok(replayer.finish(&block.header)?)
}

fn summarize_header(header: &SignedHeader) -> HeaderSummary {
    HeaderSummary {
        height: header.height,
        slot: header.slot,
        id: header.id(),
        producer: header.producer,
        state_root: header.state_root,
    }
}
