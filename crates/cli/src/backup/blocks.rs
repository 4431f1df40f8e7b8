//! `meterchain blocks`.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::StreamExt;
use meterchain_node::NodeConfig;
use meterchain_server::{
    BlockImporter, DataDirectory, import_from_archive, load_genesis, run_on_worker_stack,
};
use meterchain_storage::frame_file::{FrameFormat, FrameReader, FrameWriter};
use meterchain_types::{FinalBlock, decode, encode};
use serde_json::json;

use super::files::{OutputFile, open_frames};
use super::source::warn_if_stale;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::replay::{create_chain, download_blocks};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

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
        #[arg(required_unless_present = "from_archive", value_name = "FILE")]
        files: Vec<PathBuf>,
        /// Reads the configuration's archive instead of files
        #[arg(long, conflicts_with = "files")]
        from_archive: bool,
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
            Self::Import { config, files, .. } => run_on_worker_stack(|| {
                import_blocks(&meterchain_server::load_config(&config)?, &files, output)
            }),
        }
    }
}

impl ExportOptions {
    async fn export_blocks(self, output: Output) -> anyhow::Result<()> {
        let file = OutputFile::create(&self.output)?;
        let network = self.network.open()?;
        let status = network.select_node().await?;
        let final_height = status.final_height;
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
        let mut result = json!({ "from_height": from_height, "to_height": to_height });
        if self.to_height.is_none() && warn_if_stale(&status) {
            result["stale"] = true.into();
        }
        output.print_result(
            &result,
            format!("exported blocks {from_height} to {to_height}"),
        )
    }
}

fn import_blocks(config: &NodeConfig, paths: &[PathBuf], output: Output) -> anyhow::Result<()> {
    let mut files = paths
        .iter()
        .map(|path| BlockFile::open(path))
        .collect::<anyhow::Result<Vec<_>>>()?;
    files.sort_by_key(|file| file.first_height);

    let genesis = load_genesis(&config.genesis_file)?;
    let chain = create_chain(genesis.compute_chain_id())?;
    let directory = DataDirectory::open(&config.data_directory, &chain.id())?;
    let (snapshot_height, imported_count, header) = if files.is_empty() {
        let import = import_from_archive(config, &genesis, &directory, chain)?;
        (import.snapshot_height, import.block_count, import.header)
    } else {
        let (history, state_store) = directory.open_stores(config)?;
        let mut importer = BlockImporter::new(chain, &genesis, history, state_store)?;
        let initial_height = importer.get_height();
        for file in &files {
            (file.import_blocks(&mut importer))
                .with_context(|| format!("cannot import {}", file.path.display()))?;
        }
        let header = importer.finish()?;
        (None, header.height - initial_height, header)
    };
    let (height, state_root) = (header.height, header.state_root);
    let snapshot_text = snapshot_height.map_or_else(String::new, |height| {
        format!("the snapshot at height {height} and ")
    });
    output.print_result(
        &json!({ "imported_count": imported_count, "snapshot_height": snapshot_height, "final_height": height, "state_root": state_root }),
        format!("imported {snapshot_text}{imported_count} blocks, ending at height {height} with state root {state_root}"),
    )
}

struct BlockFile<'a> {
    path: &'a Path,
    frames: FrameReader,
    first_height: u64,
}

impl<'a> BlockFile<'a> {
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

    fn import_blocks(&self, importer: &mut BlockImporter) -> anyhow::Result<()> {
        for index in 0..self.frames.frame_count() {
            let block = decode(&self.frames.read_frame(index)?)
                .with_context(|| format!("frame {index} is not a block"))?;
            importer.import_block(block)?;
        }
        ensure!(importer.is_certified(), "its last block has no certificate");
        importer.store_certified_blocks()
    }
}
