//! `meterchain snapshot`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use meterchain_chain::{ChainState, RecentHistory};
use meterchain_node::NodeConfig;
use meterchain_server::{DataDirectory, load_genesis, run_on_worker_stack};
use meterchain_storage::StateStore;
use meterchain_storage::frame_file::{FrameFormat, FrameWriter};
use meterchain_storage::snapshot::{
    SnapshotImport, SnapshotVerifier, StagedSnapshot, TrustAnchor, resume_installation,
};
use meterchain_types::{Genesis, encode};
use serde_json::json;

use super::{OutputFile, SnapshotSource};
use crate::options::NetworkOptions;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum SnapshotCommand {
    /// Saves the latest final state of a running node, with its recent history
    Export {
        #[command(flatten)]
        network: NetworkOptions,
        /// The file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Accepts a snapshot without recent history, which `state` commands read but no node installs
        #[arg(long)]
        allow_state_only: bool,
    },
    /// Checks every part of a snapshot file against a finality certificate
    Verify {
        /// The chain's genesis
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// The snapshot
        file: PathBuf,
    },
    /// Verifies a snapshot file and installs it in the empty data directory of a stopped node
    Import {
        /// The node's TOML configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The snapshot
        file: PathBuf,
    },
}

impl SnapshotCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let (verb, source) = match self {
            Self::Export {
                network,
                output,
                allow_state_only,
            } => (
                "exported",
                export_snapshot(&network, &output, allow_state_only).await?,
            ),
            Self::Verify { genesis, file } => ("verified", verify_snapshot(&genesis, &file).await?),
            Self::Import { config, file } => (
                "imported",
                import_snapshot(&meterchain_server::load_config(&config)?, &file).await?,
            ),
        };
        let manifest = &source.manifest;
        let (header, entry_count) = (manifest.header(), manifest.verify_subtrees()?.entry_count);
        let (height, state_root) = (header.height, header.state_root);
        let mut result = json!({ "chain_id": manifest.chain_id, "height": height, "block_id": header.id(), "state_root": state_root, "entry_count": entry_count });
        if source.is_stale {
            result["stale"] = true.into();
        }
        output.print_result(&result,
            format!("{verb} the snapshot at height {height}: {entry_count} entries, state root {state_root}"),
        )
    }
}

async fn export_snapshot(
    network: &NetworkOptions,
    path: &Path,
    allow_state_only: bool,
) -> anyhow::Result<SnapshotSource> {
    let file = OutputFile::create(path)?;
    let source = SnapshotSource::request_latest(network).await?;
    ensure!(
        allow_state_only || source.manifest.history.is_some(),
        "the node cannot prove the recent history of block {}; retry later or use another node",
        source.manifest.header().height
    );
    let mut writer = FrameWriter::new(file.open_handle()?, FrameFormat::Snapshot)?;
    writer.append_frame(&encode(&source.manifest))?;
    for index in 0..source.manifest.count_parts() {
        let part = source.read_part(index).await?;
        (source.manifest.check_exported_part(index, &part))
            .with_context(|| format!("the node sent an invalid snapshot part {index}"))?;
        writer.append_frame(&part)?;
    }
    writer.finish()?;
    file.commit()?;
    Ok(source)
}

fn open_snapshot(
    genesis: &Genesis,
    path: &Path,
) -> anyhow::Result<(SnapshotSource, SnapshotVerifier)> {
    let source = SnapshotSource::open_file(path)?;
    let anchor = TrustAnchor::from_genesis(genesis);
    let verifier = SnapshotVerifier::new(source.manifest.clone(), &anchor)
        .with_context(|| format!("invalid snapshot {}", path.display()))?;
    Ok((source, verifier))
}

async fn verify_snapshot(genesis_path: &Path, path: &Path) -> anyhow::Result<SnapshotSource> {
    let (source, mut verifier) = open_snapshot(&load_genesis(genesis_path)?, path)?;
    for index in 0..source.manifest.count_parts() {
        verifier
            .verify_part(&source.read_part(index).await?)
            .with_context(|| format!("invalid snapshot part {index}"))?;
    }
    Ok(source)
}

async fn import_snapshot(config: &NodeConfig, path: &Path) -> anyhow::Result<SnapshotSource> {
    let (source, verifier) = open_snapshot(&load_genesis(&config.genesis_file)?, path)?;
    let directory = DataDirectory::open(&config.data_directory, &source.manifest.chain_id)?;
    let (history, state_store) = directory.open_stores(config)?;
    let final_height = history.get_final_height()?.unwrap_or(0);
    let header = source.manifest.header();
    if final_height == header.height
        && history.get_first_height()? == Some(header.height)
        && (history.read_header(header.height)?).is_some_and(|first| first.id() == header.id())
    {
        // An earlier run has replaced the history.
        resume_installation(&history, &state_store)?;
        if state_store.load_checkpoint()?.is_some() {
            return Ok(source);
        }
    }
    ensure!(
        final_height == 0,
        "{} holds blocks up to height {final_height}, which a snapshot would replace; move the directory away first",
        config.data_directory.display()
    );
    if let Some(signed) = source.manifest.signed_lineage.clone() {
        directory.adopt_backup_lineage(&history, signed)?;
    }
    (source.manifest.check_branch(&history.get_lineage())).with_context(|| {
        format!(
            "a recovery that {} knows has abandoned the snapshot; to return to its branch, move that directory away first",
            config.data_directory.display()
        )
    })?;
    run_on_worker_stack(|| Ok(history.prepare_snapshot_installation(header.height)?)).context(
        "cannot restore a writer of the archive from this snapshot; run `meterchain blocks import --from-archive` instead, or, if no node has the blocks that the archive lacks, set archive.read_only for this import",
    )?;
    let import = SnapshotImport::begin(verifier, &state_store)?.store_calls_in(&history);
    stage_snapshot(&source, import)
        .await?
        .install(&history, &state_store)?;
    Ok(source)
}

/// Verifies `source` and loads it into the empty scratch `store`.
pub async fn load_chain_state(
    genesis: &Genesis,
    source: &SnapshotSource,
    store: &StateStore,
) -> anyhow::Result<ChainState> {
    let verifier =
        SnapshotVerifier::new(source.manifest.clone(), &TrustAnchor::from_genesis(genesis))?;
    let (state, seeds, ids) = stage_snapshot(source, SnapshotImport::begin(verifier, store)?)
        .await?
        .install_state(store)?;
    let header = source.manifest.header();
    let history = RecentHistory::restore(header, seeds, ids.into_iter())?;
    Ok(ChainState::restore(header.clone(), state, history)?)
}

async fn stage_snapshot(
    source: &SnapshotSource,
    mut import: SnapshotImport,
) -> anyhow::Result<StagedSnapshot> {
    for index in 0..source.manifest.count_parts() {
        import
            .import_part(&source.read_part(index).await?)
            .with_context(|| format!("cannot import part {index}"))?;
    }
    Ok(import.finish()?)
}
