//! Runs a gateway as an operating-system process.

use std::fs;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, ensure};
use meterchain_api::ApiConfig;
use meterchain_gateway::{Gateway, GatewayConfig, GatewayResources};
use meterchain_platform::{AllowAllPeers, PeerFilter};
use meterchain_storage::{SignedLineage, TrustAnchor};
use meterchain_types::{Genesis, Lineage};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tracing::{info, warn};

use crate::fault_controls::FaultInjector;
use crate::genesis_summary::{GenesisPaths, GenesisSummary};
use crate::lineage::write_lineage_file;
use crate::preflight::check_host_and_port;
use crate::signals::{catch_hangups, handle_signals, is_terminating};

/// The latest recovery that the gateway has verified. No follower can take it back before that.
const LINEAGE_FILE_NAME: &str = "gateway.lineage";

/// The settings of a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayNodeConfig {
    /// The gateway's name in logs.
    pub name: String,
    /// The genesis file.
    pub genesis_file: PathBuf,
    /// The directory of two small files, which the gateway can recreate. It is created if missing.
    pub data_directory: PathBuf,
    /// The address of the HTTP API.
    pub api_address: SocketAddr,
    /// A JSON file of `FaultControls`. Only a devnet genesis accepts it.
    pub fault_controls_file: Option<PathBuf>,
    /// Its followers.
    pub gateway: GatewayConfig,
    /// The limits of the HTTP API.
    #[serde(default)]
    pub api: ApiConfig,
}

impl GenesisPaths for GatewayNodeConfig {
    fn get_genesis_file(&self) -> &Path {
        &self.genesis_file
    }

    fn get_data_directory(&self) -> &Path {
        &self.data_directory
    }
}

/// Checks that a gateway may start with `config` and `genesis`.
pub fn check_gateway_config(config: &GatewayNodeConfig, genesis: &Genesis) -> anyhow::Result<()> {
    let followers = &config.gateway.followers;
    ensure!(
        !followers.is_empty(),
        "gateway.followers: expected at least one host:port"
    );
    (followers.iter()).try_for_each(|address| check_host_and_port("gateway.followers", address))?;
    meterchain_api::check_tls_files(&config.api)?;
    meterchain_api::check_cors_origins(&config.api.cors_origins)?;
    ensure!(
        genesis.is_devnet || config.fault_controls_file.is_none(),
        "fault_controls_file is allowed only with a devnet genesis"
    );
    Ok(())
}

/// Runs a gateway until SIGTERM or SIGINT.
pub fn run_gateway(config: GatewayNodeConfig) -> anyhow::Result<()> {
    catch_hangups()?;
    // Once an upgrade has replaced the binary, this would name a deleted file.
    let program = std::env::current_exe();
    let directory = &config.data_directory;
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create data_directory {}", directory.display()))?;
    let summary = GenesisSummary::load(&config)?;
    check_gateway_config(&config, &summary.genesis)?;
    let (anchor, is_devnet) = (
        TrustAnchor::new(summary.chain_id, &summary.genesis),
        summary.genesis.is_devnet,
    );
    summary.store(&config);
    let lineage_path = directory.join(LINEAGE_FILE_NAME);
    let lineage = match fs::read(&lineage_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Lineage::default(),
        bytes => {
            let signed = SignedLineage::decode_verified(&bytes?, &anchor);
            let describe_file = || format!("{} is invalid; delete it", lineage_path.display());
            signed.with_context(describe_file)?.lineage().clone()
        }
    };
    let runtime = (tokio::runtime::Builder::new_current_thread().enable_all()).build()?;
    runtime.block_on(async {
        let mut peer_filter: Arc<dyn PeerFilter> = Arc::new(AllowAllPeers);
        if let Some(path) = &config.fault_controls_file {
            let injector = Arc::new(FaultInjector::open(path.clone())?);
            peer_filter = injector.clone();
            tokio::spawn(injector.poll_controls());
        }
        let resources = GatewayResources {
            anchor,
            lineage,
            is_devnet,
            peer_filter,
            read_boot_time: Arc::new(meterchain_platform::read_boot_time),
        };
        let listener = (TcpListener::bind(config.api_address).await)
            .with_context(|| format!("cannot listen on api_address {}", config.api_address))?;
        let gateway = Gateway::new(&config.gateway, config.api.clone(), resources);
        info!(name = config.name, api_address = %config.api_address, "started");
        // This thread carries the links, so the probes cover their delay too.
        let api = gateway.api.clone();
        tokio::spawn(async move {
            loop {
                api.record_queue_delay(api.measure_queue_delay().await);
            }
        });
        tokio::select! {
            biased;
            result = handle_signals(&gateway.api) => result.context("cannot handle signals"),
            result = gateway.api.clone().serve(listener) => result.context("the HTTP API failed"),
            signed = gateway.follow_chain() => {
                write_lineage_file(&lineage_path, &signed)?;
                if is_terminating() {
                    return Ok(());
                }
                warn!(incarnation = %signed.lineage().get_current(), "restarting to follow a recovery");
                Err(Command::new(program?).args(std::env::args_os().skip(1)).exec()).context("cannot restart")
            }
        }
    })
}
