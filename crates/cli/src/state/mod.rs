//! `meterchain state`: dumps and compares states, and reproduces divergences.

mod diff;
pub mod difference;
mod rebuild;
mod reproduce;

use std::io::{BufWriter, Write, stdout};
use std::path::PathBuf;

use anyhow::Context;
use meterchain_server::run_on_worker_stack;

use crate::backup::SnapshotSource;
use crate::options::NetworkOptions;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum StateCommand {
    /// Prints every entry of a final state as a JSON line {key, value}, both in hex
    Dump {
        #[command(flatten)]
        network: NetworkOptions,
        /// Reads this snapshot instead of a node
        #[arg(long, value_name = "FILE")]
        snapshot: Option<PathBuf>,
    },
    /// Lists the accounts and rows in which two states differ, and fails if there are any
    Diff(diff::DiffOptions),
    /// Replays the chain to a past height, and saves that state for `dump` and `diff`
    Rebuild(rebuild::RebuildOptions),
    /// Replays the block on which a node diverged, from its saved evidence alone
    Reproduce {
        /// A `divergence-HEIGHT` directory from the node's `evidence` directory
        directory: PathBuf,
    },
}

impl StateCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Dump {
                snapshot: Some(path),
                ..
            } => dump_state(&SnapshotSource::open_file(&path)?, output).await,
            Self::Dump { network, .. } => {
                dump_state(&SnapshotSource::request_latest(&network).await?, output).await
            }
            Self::Diff(options) => options.run(output).await,
            Self::Rebuild(options) => options.run(output).await,
            Self::Reproduce { directory } => {
                run_on_worker_stack(|| reproduce::reproduce_divergence(&directory, output))
            }
        }
    }
}

/// With `--json`, the entries are an array in one document that also names the block.
async fn dump_state(source: &SnapshotSource, Output { is_json, .. }: Output) -> anyhow::Result<()> {
    let (height, state_root) = (
        source.manifest.header().height,
        source.manifest.header().state_root,
    );
    tracing::info!("dumping the state at height {height} with root {state_root}");
    let mut writer = BufWriter::new(stdout());
    let mut write_text = |text: &str| {
        writer
            .write_all(text.as_bytes())
            .context("cannot write to stdout")
    };
    if is_json {
        let stale_field = if source.is_stale {
            r#""stale":true,"#
        } else {
            ""
        };
        write_text(&format!(
            r#"{{"height":{height},"state_root":"{state_root}",{stale_field}"entries":["#
        ))?;
    }
    let mut separator = "";
    for index in 0..source.manifest.subtrees.len() {
        for (key, value) in source.read_entries(index).await? {
            write_text(&format!(
                "{separator}{{\"key\":\"{}\",\"value\":\"{}\"}}\n",
                hex::encode(key),
                hex::encode(value)
            ))?;
            separator = if is_json { "," } else { "" };
        }
    }
    if is_json {
        write_text("]}\n")?;
    }
    writer.flush().context("cannot write to stdout")
}
