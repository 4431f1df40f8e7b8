//! The `meterchain` binary: the node and its tools. Results go to stdout, logs to stderr.

mod account;
mod account_file;
mod allocator;
mod backup;
mod bench;
mod call;
mod chain;
mod config;
mod contract;
mod delegation;
mod demo;
mod devnet;
mod draw_keys;
mod epoch;
mod export;
mod files;
mod genesis;
mod history_range;
mod key;
mod lag;
mod logging;
mod node_proxy;
mod options;
mod output;
mod parameters;
mod preflight;
mod prepared_transaction;
mod public_key;
mod receipt;
mod replay;
mod runtime;
mod state;
mod submit;
mod time;
mod tracer;
mod tx;
mod verify;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use meterchain_server::{RoleConfig, load_role_config, run_gateway, run_node};
use meterchain_types::LocalFault;

use crate::output::Output;
use crate::runtime::block_on;

/// Other failures exit with 1, and usage errors with 2.
const UPGRADE_REQUIRED_EXIT_CODE: u8 = 3;

#[derive(Parser)]
#[command(version, about)]
struct Arguments {
    /// Prints the result as one JSON document
    #[arg(long, global = true, display_order = 900)]
    json: bool,
    /// The format of the logs on stderr; METERCHAIN_LOG sets their level
    #[arg(
        long,
        global = true,
        display_order = 901,
        value_enum,
        default_value_t,
        env = "METERCHAIN_LOG_FORMAT"
    )]
    log_format: logging::LogFormat,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Starts a local network, plays arcade traffic, shows latency and state roots, and stops
    Demo(demo::DemoOptions),
    /// Runs one node
    Node {
        /// The TOML configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Runs a test network and injects faults into it
    #[command(subcommand)]
    Devnet(devnet::DevnetCommand),
    /// Creates, tests, deploys and calls contracts
    #[command(subcommand)]
    Contract(contract::ContractCommand),
    /// Signs, sends and inspects transactions
    #[command(subcommand)]
    Tx(tx::TxCommand),
    /// Offers open-loop load through the HTTP API and reports the time to finality
    Bench(bench::BenchOptions),
    /// Replays the final chain from genesis and compares every node's state roots
    Verify(verify::VerifyOptions),
    /// Creates, shows and changes accounts
    #[command(subcommand)]
    Account(account::AccountCommand),
    /// Generates secret keys
    #[command(subcommand)]
    Key(key::KeyCommand),
    /// Assembles and checks the genesis of a real network
    #[command(subcommand)]
    Genesis(genesis::GenesisCommand),
    /// Lets a producer vote on a new chain, or after the loss of too many disks
    #[command(subcommand)]
    Chain(chain::ChainCommand),
    /// Writes and checks a node's configuration
    #[command(subcommand)]
    Config(config::ConfigCommand),
    /// Changes the producers, the parameters or the protocol version
    #[command(subcommand)]
    Epoch(epoch::EpochCommand),
    /// Measures how long after first finality each node applies new blocks, and compares their roots
    Lag(lag::LagOptions),
    /// Exports, verifies and imports snapshots of the state
    #[command(subcommand)]
    Snapshot(backup::SnapshotCommand),
    /// Exports and imports final blocks
    #[command(subcommand)]
    Blocks(backup::BlocksCommand),
    /// Saves receipts, events or a table as CSV or Parquet, or mirrors them into a database
    #[command(subcommand)]
    Export(export::ExportCommand),
    /// Dumps and compares states, and reproduces a divergence
    #[command(subcommand)]
    State(state::StateCommand),
}

fn main() -> ExitCode {
    meterchain_vm::Engine::isolate_compiler();
    let Arguments {
        json,
        log_format,
        command,
    } = parse_arguments();
    logging::install_subscriber(log_format, matches!(command, Command::Node { .. }));
    if matches!(command, Command::Tx(tx::TxCommand::Send { .. })) {
        tx::log_pending_ids_on_signal();
    }
    runtime::raise_open_file_limit();
    allocator::release_memory_only_when_idle();
    let output = Output {
        is_json: json,
        extra_fields: &[],
    };
    match run_command(command, output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            logging::report_failure(log_format, &error);
            let needs_upgrade = error.chain().any(|cause| {
                matches!(
                    cause.downcast_ref(),
                    Some(LocalFault::UpgradeRequired { .. })
                )
            });
            if needs_upgrade {
                UPGRADE_REQUIRED_EXIT_CODE.into()
            } else {
                ExitCode::FAILURE
            }
        }
    }
}

/// Exits on a usage error, whose message can quote a URL or a secret key.
fn parse_arguments() -> Arguments {
    Arguments::try_parse().unwrap_or_else(|error| {
        let message = error.render().to_string();
        let masked_message = meterchain_server::mask_keys(&logging::mask_passwords(&message));
        if masked_message == message || !error.use_stderr() {
            error.exit();
        }
        eprint!("{masked_message}");
        std::process::exit(error.exit_code())
    })
}

fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Demo(options) => block_on(options.run(output)),
        Command::Node { config } => match load_role_config(&config)? {
            RoleConfig::Node(config) => run_node(*config),
            RoleConfig::Gateway(config) => run_gateway(*config),
        },
        Command::Devnet(command) => command.run(output),
        Command::Contract(command) => command.run(output),
        Command::Tx(command) => block_on(command.run(output)),
        Command::Bench(options) => block_on(options.run(output)),
        Command::Lag(options) => block_on(options.run(output)),
        Command::Verify(options) => block_on(options.run(output)),
        Command::Account(command) => block_on(command.run(output)),
        Command::Key(command) => command.run(output),
        Command::Genesis(command) => command.run(output),
        Command::Chain(command) => command.run(output),
        Command::Config(command) => command.run(output),
        Command::Epoch(command) => block_on(command.run(output)),
        Command::Snapshot(command) => block_on(command.run(output)),
        Command::Blocks(command) => block_on(command.run(output)),
        Command::Export(command) => block_on(command.run(output)),
        Command::State(command) => block_on(command.run(output)),
    }
}
