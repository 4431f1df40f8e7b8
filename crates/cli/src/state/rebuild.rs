//! `meterchain state rebuild`.

use std::path::PathBuf;

use anyhow::ensure;
use meterchain_chain::{Chain, ChainState};
use meterchain_storage::snapshot::SnapshotExport;
use meterchain_types::Block;
use serde_json::json;

use crate::backup::OutputFile;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::verify::replay::{StartingPoint, replay_chain};

#[derive(clap::Args)]
pub struct RebuildOptions {
    #[command(flatten)]
    network: NetworkOptions,
    /// The chain's genesis [default: the devnet's]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// The block after which the state is saved
    #[arg(long)]
    height: u64,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl RebuildOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let (file, height) = (OutputFile::create(&self.output)?, self.height);
        let network = self.network.open()?;
        let final_height = network.select_node().await?.final_height;
        ensure!(
            height < final_height,
            "--height {height} is not below the final height {final_height}; `snapshot export` saves the latest state"
        );
        let genesis = meterchain_server::load_genesis(&network.find_genesis_path(self.genesis)?)?;
        let handle = file.open_handle()?;
        let save_parent = move |chain: &Chain, parent: &ChainState, _: &Block| {
            if parent.header.height == height {
                SnapshotExport::from_header(
                    chain.id(),
                    parent.header.clone(),
                    parent.state.clone(),
                )?
                .write_file(handle.clone())?;
            }
            Ok(())
        };
        let replay = replay_chain(
            &network,
            genesis,
            StartingPoint::Genesis,
            height..=height + 1,
            save_parent,
        )
        .await?;
        file.commit()?;
        let state_root = replay.headers[0].state_root;
        output.print_result(
            &json!({ "height": height, "state_root": state_root }),
            format!("saved the state at height {height} with root {state_root}"),
        )
    }
}
