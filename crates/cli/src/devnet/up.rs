//! `meterchain devnet up`.

use std::time::Duration;

use anyhow::Context;
use meterchain_devnet::{Devnet, StartedNodes};
use tracing::{info, warn};

use super::status::print_nodes;
use super::{CreationOptions, Directory};
use crate::options::parse_seconds;
use crate::output::Output;
use crate::runtime::run_until_interrupted;

pub const READINESS_TIMEOUT: Duration = Duration::from_secs(300);
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct UpOptions {
    #[command(flatten)]
    directory: Directory,
    #[command(flatten)]
    creation: CreationOptions,
    /// Returns once every node is ready, instead of running until Ctrl-C
    #[arg(long)]
    detach: bool,
    /// Fails if no further node becomes ready for this long [default: 300]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

impl UpOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let mut devnet = self.creation.open_or_create_devnet(&self.directory.path)?;
        let was_up = devnet.is_up()?;
        let result = run_until_interrupted(self.run_nodes(&mut devnet, output)).await;
        if !self.detach {
            devnet.stop_all()?;
            return result.map(drop);
        }
        let result = result
            .and_then(|completion| completion.context("interrupted before every node was ready"));
        if result.is_err() && !was_up {
            devnet.stop_all()?;
        }
        result
    }

    async fn run_nodes(&self, devnet: &mut Devnet, output: Output) -> anyhow::Result<()> {
        let mut started = devnet.start_all(self.detach)?;
        devnet
            .wait_until_ready(&mut started, self.timeout.unwrap_or(READINESS_TIMEOUT))
            .await?;
        print_nodes(output, devnet, &devnet.query_nodes().await?)?;
        if self.detach {
            info!(
                "every node is ready; stop them with `meterchain devnet down --dir {}`",
                self.directory.path.display()
            );
            return Ok(());
        }
        watch_nodes(devnet, &mut started).await
    }
}

/// Logs each exit of a node until another command stops the devnet.
pub async fn watch_nodes(devnet: &Devnet, started: &mut StartedNodes) -> anyhow::Result<()> {
    info!("the devnet is running; press Ctrl-C to stop it");
    while devnet.is_up()? {
        if let Err(error) = started.check_exits(devnet) {
            warn!("{error}");
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
    Ok(())
}
