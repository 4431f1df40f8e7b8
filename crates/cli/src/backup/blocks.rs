//! `meterchain blocks`.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::StreamExt;
use meterchain_client::{Client, NodeStatus};
use meterchain_node::NodeConfig;
use meterchain_server::{
    BlockImporter, DataDirectory, import_from_archive, load_genesis, run_on_worker_stack,
    select_highest_lineage,
};
use meterchain_storage::frame_file::{FrameFormat, FrameReader, FrameWriter};
use meterchain_storage::{SignedLineage, TrustAnchor};
use meterchain_types::{FinalBlock, Lineage, decode, encode};
use serde_json::json;

use super::files::{OutputFile, has_format, open_frames};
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
        /// The files, in any order. Blocks that the node has already are skipped, and earlier ones fill its gaps
        #[arg(required_unless_present = "from_archive", value_name = "FILE")]
        files: Vec<PathBuf>,
        /// Reads the configuration's archive instead of files
        #[arg(long, conflicts_with = "files")]
        from_archive: bool,
        /// Follows this incarnation's branch of the archive, even if a recovery has abandoned it
        /// [default: the highest]
        #[arg(long, value_name = "NUMBER", requires = "from_archive")]
        incarnation: Option<u32>,
    },
}

#[derive(clap::Args)]
pub struct ExportOptions {
    #[command(flatten)]
    network: NetworkOptions,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The first height. Without --to-height, it is lowered to a recovery that can have abandoned the preceding block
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
            Self::Import {
                config,
                files,
                incarnation,
                ..
            } => run_on_worker_stack(|| {
                import_blocks(
                    &meterchain_server::load_config(&config)?,
                    &files,
                    incarnation,
                    output,
                )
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
        let lineage = fetch_lineage(&network.client).await?;
        let (mut from_height, to_height) =
            (self.from_height, self.to_height.unwrap_or(final_height));
        if let (None, Some(bytes)) = (self.to_height, &lineage) {
            from_height =
                include_replaced_heights(&network.client, &status, &decode(bytes)?, from_height)
                    .await?;
        }
        ensure!(
            (from_height..=final_height).contains(&to_height),
            "expected --from-height {from_height} <= --to-height {to_height} <= the final height {final_height}"
        );

        let format = (lineage.as_ref()).map_or(FrameFormat::Blocks, |_| FrameFormat::ResumedBlocks);
        let mut writer = FrameWriter::new(file.open_handle()?, format)?;
        if let Some(lineage) = &lineage {
            writer.append_frame(lineage)?;
        }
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
        let decode_lineage = |bytes: Option<Bytes>| {
            (bytes
                .map(|bytes| decode(&bytes).map(|signed: SignedLineage| signed.lineage().clone())))
            .transpose()
        };
        ensure!(
            decode_lineage(fetch_lineage(&network.client).await?)? == decode_lineage(lineage)?,
            "the incarnation changed during the export; repeat it"
        );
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

/// Returns where a backup must start that continues one up to `from_height - 1`. If a recovery of `signed`
/// can have abandoned a block of that height, the earlier backup lacks the blocks that replace it.
async fn include_replaced_heights(
    client: &Client,
    status: &NodeStatus,
    signed: &SignedLineage,
    mut from_height: u64,
) -> anyhow::Result<u64> {
    let read_slot = async |height: u64| {
        let block = client.request_with_retries(|node| node.get_final_block(height));
        anyhow::Ok(block.await?.block.header.slot)
    };
    for recovery in signed.lineage().list_recoveries().iter().rev() {
        let first_height = recovery.height + 1;
        let fork_slot = match recovery.height {
            _ if from_height <= first_height => continue,
            height if height == signed.header().height => signed.header().slot,
            height if height >= status.first_height => read_slot(height).await?,
            _ => continue,
        };
        // The abandoned blocks have slots that the resumed chain has left empty.
        let height = first_height.max(status.first_height);
        let can_be_abandoned = height > status.final_height || {
            let slot_count = read_slot(height).await?.saturating_sub(fork_slot);
            from_height - first_height <= slot_count.saturating_sub(height - recovery.height)
        };
        if can_be_abandoned {
            tracing::warn!(
                "exporting from height {first_height}, because incarnation {} can have replaced the earlier backup's blocks from there on",
                recovery.incarnation.number
            );
            from_height = first_height;
        }
    }
    Ok(from_height)
}

/// Returns the selected node's signed lineage, unless its chain has never been resumed.
async fn fetch_lineage(client: &Client) -> anyhow::Result<Option<Bytes>> {
    match client.get_selected_node().get_bytes("/v1/lineage").await {
        Err(error) if error.code() == Some("not_found") => Ok(None),
        lineage => Ok(Some(lineage?)),
    }
}

fn import_blocks(
    config: &NodeConfig,
    paths: &[PathBuf],
    incarnation_number: Option<u32>,
    output: Output,
) -> anyhow::Result<()> {
    let genesis = load_genesis(&config.genesis_file)?;
    let anchor = TrustAnchor::from_genesis(&genesis);
    let mut files = paths
        .iter()
        .map(|path| BlockFile::open(path, &anchor))
        .collect::<anyhow::Result<Vec<_>>>()?;
    files.sort_by_key(|file| file.first_height);

    let chain = create_chain(anchor.chain_id)?;
    let directory = DataDirectory::open(&config.data_directory, &chain.id())?;
    let (snapshot_height, imported_count, header) = if files.is_empty() {
        let import = import_from_archive(config, &genesis, &directory, chain, incarnation_number)?;
        (import.snapshot_height, import.block_count, import.header)
    } else {
        let (history, state_store) = directory.open_stores(config)?;
        let lineages = files.iter().filter_map(|file| file.signed_lineage.clone());
        if let Some(signed) = select_highest_lineage(lineages.collect())? {
            (directory.adopt_backup_lineage(&history, signed))
                .context("cannot import the newest file")?;
        }
        let lineage = history.get_lineage();
        let mut importer = BlockImporter::new(chain, &genesis, history, state_store)?;
        let initial_height = importer.get_height();
        for file in &files {
            (file.import_blocks(&mut importer, &lineage))
                .with_context(|| format!("cannot import {}", file.path.display()))?;
        }
        let earlier_count = importer.count_earlier_blocks();
        let header = importer.finish()?;
        (None, earlier_count + header.height - initial_height, header)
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
    /// The first frame, in a file of a resumed chain.
    signed_lineage: Option<SignedLineage>,
    first_height: u64,
}

impl<'a> BlockFile<'a> {
    fn open(path: &'a Path, anchor: &TrustAnchor) -> anyhow::Result<Self> {
        let (frames, signed_lineage) = if has_format(path, FrameFormat::ResumedBlocks) {
            let frames = open_frames(path, FrameFormat::ResumedBlocks)?;
            let signed = SignedLineage::decode_verified(&frames.read_frame(0)?, anchor)
                .with_context(|| format!("the lineage of {} is invalid", path.display()))?;
            (frames, Some(signed))
        } else {
            (open_frames(path, FrameFormat::Blocks)?, None)
        };
        let first: FinalBlock = decode(&frames.read_frame(signed_lineage.is_some().into())?)
            .with_context(|| format!("the first block of {} is malformed", path.display()))?;
        Ok(Self {
            path,
            frames,
            signed_lineage,
            first_height: first.block.header.height,
        })
    }

    /// Imports the blocks that are on the branch of the node's `lineage`.
    fn import_blocks(&self, importer: &mut BlockImporter, lineage: &Lineage) -> anyhow::Result<()> {
        let signed = self.signed_lineage.as_ref();
        let file_lineage = signed.map_or_else(Lineage::default, |signed| signed.lineage().clone());
        for index in signed.is_some().into()..self.frames.frame_count() {
            let block: FinalBlock = decode(&self.frames.read_frame(index)?)
                .with_context(|| format!("frame {index} is not a block"))?;
            let height = block.block.header.height;
            if !lineage.shares_block(&file_lineage, height) {
                let (own, other) = (lineage.get_current(), file_lineage.get_current());
                ensure!(
                    other.number < own.number,
                    "it is of incarnation {other}, and the node of incarnation {own}, which lacks its block {height}"
                );
                tracing::warn!(
                    "skipping the blocks of {} from height {height} on, which incarnation {} has abandoned",
                    self.path.display(),
                    own.number
                );
                return importer.store_certified_blocks();
            }
            importer.import_block(block)?;
        }
        ensure!(importer.is_certified(), "its last block has no certificate");
        importer.store_certified_blocks()
    }
}
