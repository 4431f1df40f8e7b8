//! What the commands that replay blocks outside a node share.

use std::ops::RangeInclusive;

use anyhow::Context;
use futures::{Stream, StreamExt, stream};
use meterchain_chain::Chain;
use meterchain_client::{Client, Prefetcher};
use meterchain_platform::WorkerPool;
use meterchain_storage::{StateConfig, StateStore};
use meterchain_types::{FinalBlock, Hash};
use tempfile::TempDir;

use crate::runtime::get_core_count;

const PREFETCHED_BLOCK_COUNT: usize = 16;
const MAX_WORKER_THREADS: usize = 16;

/// A state store in a temporary directory, so that a replayed state can outgrow memory.
pub struct ScratchStore {
    pub store: StateStore,
    _directory: TempDir,
}

impl ScratchStore {
    pub fn create() -> anyhow::Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix("meterchain-state-")
            .tempdir()
            .context("cannot create a temporary directory for the state")?;
        let config = StateConfig {
            past_height_count: 0,
            ..StateConfig::default()
        };
        Ok(Self {
            store: StateStore::open_directory(&directory, config)?,
            _directory: directory,
        })
    }
}

pub fn create_chain(chain_id: Hash) -> anyhow::Result<Chain> {
    Ok(Chain::new(
        chain_id,
        WorkerPool::new(get_core_count().min(MAX_WORKER_THREADS))?,
    ))
}

/// Streams the blocks of `heights`, and then later ones for a caller that needs a certificate.
pub fn download_blocks(
    client: &Client,
    heights: RangeInclusive<u64>,
) -> impl Stream<Item = anyhow::Result<FinalBlock>> {
    let download_block = move |height| async move {
        client
            .request_with_retries(|node| node.get_final_block(height))
            .await
            .with_context(|| format!("no node provides block {height}"))
    };
    let later_blocks = stream::iter(heights.end() + 1..).then(download_block);
    let prefetcher = Prefetcher::default();
    stream::iter(heights)
        .map(move |height| prefetcher.limit_download(download_block(height)))
        .buffered(PREFETCHED_BLOCK_COUNT)
        .map(|(block, _permit)| block)
        .chain(later_blocks)
}
