//! `meterchain chain`: the two occasions on which a producer votes on the operator's word alone.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use meterchain_crypto::SecretKey;
use meterchain_metering::compute_resume_gap;
use meterchain_platform::Clocks;
use meterchain_server::{DataDirectory, SeedAnswer, load_genesis, read_key_file};
use serde_json::json;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum ChainCommand {
    /// Prepares a producer for the first start of a new chain
    ///
    /// Run it once on each producer of the genesis. Never run it after a disk loss, and never from a
    /// startup script: a producer with an empty disk catches up from the others by itself. The files
    /// `KEY_FILE.chains` and `GENESIS_FILE.chains` record the chain, so that the command refuses to
    /// create it again.
    Create {
        /// The stopped node's TOML configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Lets a producer continue from its last block, after so many disks were lost that the chain halted
    ///
    /// First give every producer the newest blocks that any node or backup has. Final blocks above
    /// --height are lost, and their heights are used again. Such blocks in the node's archive are
    /// marked as abandoned, so run it first on a node that writes to the archive, even a follower.
    Resume {
        /// The stopped node's TOML configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The height from which all producers continue; it must be this node's final height
        #[arg(long)]
        height: u64,
    },
}

impl ChainCommand {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Create { config } => authorize_producer(&config, None, output),
            Self::Resume { config, height } => authorize_producer(&config, Some(height), output),
        }
    }
}

/// `resume_height` is `None` for a new chain.
fn authorize_producer(
    config_path: &Path,
    resume_height: Option<u64>,
    output: Output,
) -> anyhow::Result<()> {
    let (config, height) = (
        meterchain_server::load_config(config_path)?,
        resume_height.unwrap_or(0),
    );
    let writes_archive = (config.archive.as_ref()).is_some_and(|archive| !archive.read_only);
    ensure!(
        config.producer.is_some() || (resume_height.is_some() && writes_archive),
        "{} has no [producer] section; a follower needs no such step",
        config_path.display()
    );
    let genesis = load_genesis(&config.genesis_file)?;
    if let (Some(producer), None) = (&config.producer, resume_height) {
        // Beside any other path, the absence of `KEY_FILE.chains` does not show that the chain is new.
        let public_key = SecretKey::from_seed(read_key_file(&producer.key_file)?).public_key();
        ensure!(
            (genesis.producers.iter()).any(|listed| listed.public_key == public_key),
            "{} is not the key of a producer of the genesis; correct producer.key_file, or start a later producer without this command",
            producer.key_file.display()
        );
    }
    let chain_id = genesis.compute_chain_id();
    let directory = DataDirectory::open(&config.data_directory, &chain_id)?;
    let (history, _) = directory.open_stores(&config)?;
    directory.finalize_certified_candidates(&history)?;
    let final_height = history.get_final_height()?.unwrap_or(0);
    ensure!(
        final_height == height,
        "{} ends at block {final_height}, expected block {height}",
        config.data_directory.display()
    );
    for answer in directory.fetch_seed_headers(&config, &genesis, u64::MAX)? {
        if let SeedAnswer::Block(seed_height, _) = answer {
            ensure!(
                seed_height <= height,
                "a seed knows the final block {seed_height}, which a chain from block {height} would replace; start this node without the command, and it catches up. To abandon that block, first stop every node"
            );
        }
    }
    if resume_height.is_none() {
        let archived_height = (history.find_last_archived_height())
            .context("cannot check whether the archive has blocks of this chain")?;
        if let Some(archived_height) = archived_height {
            bail!(
                "the archive has the final block {archived_height}, which a second chain would replace; start this node without the command, and it catches up"
            );
        }
    }
    let header = history.read_header(height)?;
    let (epoch, parent_view) = header.map_or((0, 0), |header| match header.next_epoch {
        Some(_) => (header.epoch + 1, 0),
        None => (header.epoch, header.view),
    });
    let abandoned_count = match resume_height {
        Some(_) => history.abandon_archived_blocks().context(
            "cannot mark the archive's later blocks as abandoned; if the archive is lost, remove [archive] from the configuration",
        )?,
        None => 0,
    };
    let lost_heights = match resume_height {
        Some(_) => (history.declare_lost_blocks())
            .context("cannot record in the archive which blocks are lost")?,
        None => None,
    };
    let mut text = format!(
        "{} will follow chain {chain_id} after block {height}",
        config.name
    );
    if let Some(producer) = &config.producer {
        if resume_height.is_some() {
            let now_us = Clocks::system().wall.now_us();
            directory.resume_chain(epoch, parent_view + compute_resume_gap(now_us))?;
        } else {
            directory.create_chain(&producer.key_file, &config.genesis_file)?;
        }
        text = format!(
            "{} will vote on chain {chain_id} after block {height}",
            config.name
        );
    }
    if abandoned_count > 0 {
        text += &format!(
            "\nthe archive has {abandoned_count} later final blocks, which are now abandoned; to keep them, start no node, delete from the archive's abandoned/ only the objects that this command has logged, run `meterchain blocks import --from-archive`, and repeat this command with the new height"
        );
    }
    if let Some(heights) = lost_heights {
        tracing::warn!(
            "neither this node nor the archive has the blocks {} to {}, which the archive's lost/ now records; if another node has them, make it a writer",
            heights.start,
            heights.end - 1
        );
    }
    output.print_result(
        &json!({ "chain_id": chain_id, "final_height": height, "epoch": epoch, "abandoned_block_count": abandoned_count }),
        text,
    )
}
