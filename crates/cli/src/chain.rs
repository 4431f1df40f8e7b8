//! `meterchain chain`: the two occasions on which a producer votes on the operator's word alone.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use meterchain_node::{DataDirectory, NodeConfig, load_genesis};
use serde_json::json;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum ChainCommand {
    /// Prepares a producer for the first start of a new chain
    ///
    /// Run it once on each producer of the genesis. Never run it after a disk loss, and never from a
    /// startup script: a producer with an empty disk catches up from the others by itself.
    Create {
        /// The stopped node's TOML configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Lets a producer continue from its last block, after so many disks were lost that the chain halted
    ///
    /// First give every producer the newest blocks that any node or backup has. Final blocks above
    /// --height are lost, and their heights are used again.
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
            Self::Create { config } => authorize_producer(&config, 0, output),
            Self::Resume { config, height } => authorize_producer(&config, height, output),
        }
    }
}

fn authorize_producer(config_path: &Path, height: u64, output: Output) -> anyhow::Result<()> {
    let config = NodeConfig::load(config_path)?;
    ensure!(
        config.producer.is_some(),
        "{} has no [producer] section; a follower needs no such step",
        config_path.display()
    );
    let chain_id = load_genesis(&config.genesis_file)?.compute_chain_id();
    let directory = DataDirectory::open(&config.data_directory, &chain_id)?;
    let (history, _) = directory.open_stores(&config)?;
    let final_height = history.get_final_height()?.unwrap_or(0);
    ensure!(
        final_height == height,
        "{} ends at block {final_height}, expected block {height}",
        config.data_directory.display()
    );
    let header = history.read_header(height)?;
    let epoch = header.map_or(0, |header| {
        header.epoch + u64::from(header.next_epoch.is_some())
    });
    directory.authorize_voting(epoch)?;
    output.print_result(
        &json!({ "chain_id": chain_id, "final_height": height, "epoch": epoch }),
        format!(
            "{} will vote on chain {chain_id} after block {height}",
            config.name
        ),
    )
}
