//! `meterchain blocks`.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::StreamExt;
use meterchain_chain::{Chain, ChainState};
use meterchain_node::{DataDirectory, NodeConfig, load_genesis, recover_final_state};
use meterchain_storage::frame_file::{FrameFormat, FrameReader, FrameWriter};
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::{FinalBlock, decode, encode};
use serde_json::json;

use super::files::{OutputFile, open_frames};
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::replay::{apply_final_block, create_chain, download_blocks, run_on_worker_stack};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// Imported blocks are synced once they reach this size.
const BATCH_BYTES: usize = 16 << 20;

#[derive(clap::Subcommand)]
pub enum BlocksCommand {
    /// Saves a range of final blocks from a running node
    Export(ExportOptions),
    /// Verifies and replays block files into the data directory of a stopped node
    Import {
        /// The node's TOML configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The files, in any order. Blocks that the node has already are skipped
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct ExportOptions {
    #[command(flatten)]
    network: NetworkOptions,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The first height
    #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
    from_height: u64,
    /// The last height, raised to the next block that has its own certificate [default: the final height]
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<u64>,
}

impl BlocksCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Export(options) => options.export_blocks(output).await,
            Self::Import { config, files } => {
                run_on_worker_stack(|| import_blocks(&NodeConfig::load(&config)?, &files, output))
            }
        }
    }
}

impl ExportOptions {
    async fn export_blocks(self, output: Output) -> anyhow::Result<()> {
        let file = OutputFile::create(&self.output)?;
        let network = self.network.open()?;
        let final_height = network.select_node().await?.final_height;
        let (from_height, to_height) = (self.from_height, self.to_height.unwrap_or(final_height));
        ensure!(
            (from_height..=final_height).contains(&to_height),
            "expected --from-height {from_height} <= --to-height {to_height} <= the final height {final_height}"
        );

        let mut writer = FrameWriter::new(file.open_handle()?, FrameFormat::Blocks)?;
        let mut blocks = pin!(download_blocks(&network.client, from_height..=to_height));
        let (mut parent_id, mut reported_at) = (None, Instant::now());
        let to_height = loop {
            let final_block = blocks.next().await.context("the download ended early")??;
            let (block, height) = (&final_block.block, final_block.block.header.height);
            let is_linked = parent_id
                .replace(block.id())
                .is_none_or(|id| id == block.header.parent_id);
            ensure!(
                is_linked && block.has_matching_body(),
                "block {height} does not match its parent or its header"
            );
            writer.append_frame(&encode(&final_block))?;
            if height >= to_height && final_block.certificate.is_some() {
                break height;
            }
            if reported_at.elapsed() >= PROGRESS_INTERVAL {
                tracing::info!("exported up to height {height} of {to_height}");
                reported_at = Instant::now();
            }
        };
        writer.finish()?;
        file.commit()?;
        output.print_result(
            &json!({ "from_height": from_height, "to_height": to_height }),
            format!("exported blocks {from_height} to {to_height}"),
        )
    }
}

fn import_blocks(config: &NodeConfig, paths: &[PathBuf], output: Output) -> anyhow::Result<()> {
    let mut archives = paths
        .iter()
        .map(|path| Archive::open(path))
        .collect::<anyhow::Result<Vec<_>>>()?;
    archives.sort_by_key(|archive| archive.first_height);

    let genesis = load_genesis(&config.genesis_file)?;
    let chain = create_chain(genesis.compute_chain_id())?;
    let directory = DataDirectory::open(&config.data_directory, &chain.id())?;
    let (history, state_store) = directory.open_stores(config)?;
    let head = recover_final_state(&chain, &genesis, &history, &state_store)?;
    drop(genesis);

    let initial_height = head.header.height;
    let mut importer = Importer {
        chain,
        history,
        state_store,
        head,
        checkpointed_at: Instant::now(),
    };
    for archive in &archives {
        importer
            .import_archive(&archive.frames)
            .with_context(|| format!("cannot import {}", archive.path.display()))?;
    }
    importer.write_checkpoint()?;
    let (height, state_root) = (importer.head.header.height, importer.head.header.state_root);
    let imported_count = height - initial_height;
    output.print_result(
        &json!({ "imported_count": imported_count, "final_height": height, "state_root": state_root }),
        format!("imported {imported_count} blocks, ending at height {height} with state root {state_root}"),
    )
}

struct Archive<'a> {
    path: &'a Path,
    frames: FrameReader,
    first_height: u64,
}

impl<'a> Archive<'a> {
    fn open(path: &'a Path) -> anyhow::Result<Self> {
        let frames = open_frames(path, FrameFormat::Blocks)?;
        let first: FinalBlock = decode(&frames.read_frame(0)?)
            .with_context(|| format!("the first block of {} is malformed", path.display()))?;
        Ok(Self {
            path,
            frames,
            first_height: first.block.header.height,
        })
    }
}

struct Importer {
    chain: Chain,
    history: HistoryStore,
    state_store: StateStore,
    head: ChainState,
    checkpointed_at: Instant,
}

impl Importer {
    /// Stores a block only after a certificate that covers it has been verified.
    fn import_archive(&mut self, frames: &FrameReader) -> anyhow::Result<()> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for index in 0..frames.frame_count() {
            let frame = frames.read_frame(index)?;
            let block: FinalBlock =
                decode(&frame).with_context(|| format!("frame {index} is not a block"))?;
            let (height, next_height) = (block.block.header.height, self.head.header.height + 1);
            if height < next_height && batch.is_empty() {
                let stored = self.history.read_header(height)?;
                ensure!(
                    stored.is_none_or(|stored| stored.id() == block.block.id()),
                    "the node has a different block at height {height}"
                );
                continue;
            }
            ensure!(
                height == next_height,
                "its next block has height {height}, but the node needs block {next_height}"
            );
            self.head = apply_final_block(&self.chain, &self.head, &block, true)
                .with_context(|| format!("block {height} does not verify"))?;
            batch_bytes += frame.len();
            let ends_batch = block.certificate.is_some()
                && (batch_bytes >= BATCH_BYTES || index + 1 == frames.frame_count());
            batch.push(block);
            if ends_batch {
                self.store_batch(&std::mem::take(&mut batch))?;
                batch_bytes = 0;
            }
        }
        ensure!(batch.is_empty(), "its last block has no certificate");
        Ok(())
    }

    fn store_batch(&mut self, blocks: &[FinalBlock]) -> anyhow::Result<()> {
        self.history.append_final(blocks)?;
        self.state_store
            .finalize(&self.head.header, &self.head.state);
        if self.checkpointed_at.elapsed() >= PROGRESS_INTERVAL {
            self.write_checkpoint()?;
            tracing::info!("imported up to height {}", self.head.header.height);
        }
        Ok(())
    }

    fn write_checkpoint(&mut self) -> anyhow::Result<()> {
        self.state_store.checkpoint()?;
        self.history.maintain(self.head.header.height)?;
        self.checkpointed_at = Instant::now();
        Ok(())
    }
}
