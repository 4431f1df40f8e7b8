//! `meterchain demo`.

use std::time::Duration;

use anyhow::ensure;
use meterchain_devnet::Devnet;
use serde_json::json;
use tracing::info;

use crate::bench::{TrafficOptions, parse_rate};
use crate::devnet::{CreationOptions, READINESS_TIMEOUT, watch_nodes};
use crate::options::{Network, parse_seconds};
use crate::output::Output;
use crate::runtime::{get_core_count, run_until_interrupted};
use crate::verify::{Scope, verify_chain};

#[derive(clap::Args)]
pub struct DemoOptions {
    /// The number of producers [default: 4 to 21, by the number of cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    producers: Option<u16>,
    /// Transactions per second [default: 300 to 4000, by the number of cores]
    #[arg(long, value_name = "N", value_parser = parse_rate)]
    rate: Option<f64>,
    /// How long the traffic lasts
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_seconds)]
    duration: Duration,
    /// Leaves the network running until Ctrl-C, and prints its addresses
    #[arg(long)]
    keep_running: bool,
}

/// Returns the producer count, account count and rate that leave the machine about half idle.
fn choose_size(core_count: usize) -> (u16, u32, f64) {
    match core_count {
        ..4 => (4, 2_000, 300.0),
        4..8 => (4, 10_000, 1_000.0),
        8..24 => (7, 60_000, 2_000.0),
        _ => (21, 60_000, 4_000.0),
    }
}

impl DemoOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let (producer_count, account_count, rate) = choose_size(get_core_count());
        let (producer_count, rate) = (
            self.producers.unwrap_or(producer_count),
            self.rate.unwrap_or(rate),
        );
        info!("starting {producer_count} producers and 1 follower with {account_count} accounts");
        let directory = tempfile::Builder::new()
            .prefix("meterchain-demo-")
            .tempdir()?;
        let creation = CreationOptions {
            producers: Some(producer_count),
            followers: Some(1),
            accounts: Some(account_count),
            ..CreationOptions::default()
        };
        let mut devnet = creation.create_devnet(directory.path(), None)?;
        let result = run_until_interrupted(self.run_workload(&mut devnet, rate, output)).await;
        devnet.stop_all()?;
        result.map(drop)
    }

    async fn run_workload(
        &self,
        devnet: &mut Devnet,
        rate: f64,
        output: Output,
    ) -> anyhow::Result<()> {
        let mut started = devnet.start_all(false)?;
        devnet
            .wait_until_ready(&mut started, READINESS_TIMEOUT)
            .await?;
        let network = Network::from_devnet(devnet.clone())?;
        info!(
            "sending {rate} signed game actions per second for {:?}",
            self.duration
        );
        let load = TrafficOptions::default()
            .offer_load(&network, rate, self.duration, std::future::pending)
            .await?;
        info!("replaying the chain from genesis");
        let replay =
            verify_chain(&network, &devnet.get_genesis_path(), None, Scope::default()).await?;
        output.print_result(
            &json!({ "bench": load, "verify": replay }),
            format_args!("{load}\n\n{replay}"),
        )?;
        load.check_state_roots()?;
        replay.check_success()?;
        ensure!(
            load.get_unfinalized_count() == 0,
            "{} transactions were refused or lost",
            load.get_unfinalized_count()
        );
        if self.keep_running {
            let url = &devnet.nodes()[devnet.nodes().len() - 1].api_url;
            info!("explorer: {url}/explorer");
            info!("game: {url}/game");
            info!("HTTP API: {url}/v1/status");
            info!(
                "other commands reach this network with --devnet {}",
                devnet.directory().display()
            );
            watch_nodes(devnet, &mut started).await?;
        }
        Ok(())
    }
}
