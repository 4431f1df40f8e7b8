//! `meterchain tx replay`: reruns one final transaction under a tracer.

mod report;
mod state_format;

use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result, bail, ensure};
use meterchain_chain::execution::{Environment, execute_transaction};
use meterchain_chain::records::read_sender;
use meterchain_chain::{BlockReplayer, Chain, ChainState};
use meterchain_metering::{FuelBand, Replayer, TimeRange};
use meterchain_server::load_genesis;
use meterchain_state::StateReader;
use meterchain_types::{Block, BlockEntry, TransactionId};
use serde_json::Value;

use self::report::{LogMessage, Report, StateWrite, Trace, TracedCall};
use self::state_format::EntryFormatter;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::runtime::run_until_interrupted;
use crate::tracer::{HostCall, Tracer};
use crate::verify::replay::{StartingPoint, replay_chain};

#[derive(clap::Args)]
pub struct ReplayOptions {
    /// The id of a final transaction
    id: TransactionId,
    #[command(flatten)]
    network: NetworkOptions,
    /// The chain's genesis, from which the state is rebuilt [default: the devnet's]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Starts from this earlier file of `snapshot export`, instead of a snapshot in a node's archive
    #[arg(long, value_name = "FILE")]
    snapshot: Option<PathBuf>,
}

impl ReplayOptions {
    pub async fn run(self, output: Output) -> Result<()> {
        let (id, network) = (self.id, self.network.connect().await?);
        let genesis = load_genesis(&network.find_genesis_path(self.genesis)?)?;
        let mut result: Value = network
            .client
            .get_json(&format!("/v1/transactions/{id}"))
            .await?;
        let Some(height) = result["receipt"]["height"].as_u64() else {
            bail!(
                "transaction {id} has the status {}, expected \"final\"",
                result["status"]
            );
        };

        let (sender, receiver) = mpsc::channel();
        let inspect_block = move |chain: &Chain, parent: &ChainState, block: &Block| {
            if let Some(index) = block
                .entries
                .iter()
                .position(|entry| entry.transaction.id() == id)
            {
                sender.send(trace_entry(chain, parent, block, index)?)?;
            }
            Ok(())
        };
        let replay = replay_chain(
            &network,
            genesis,
            (self.snapshot.as_deref()).map_or(StartingPoint::Nearest, StartingPoint::SnapshotFile),
            height..=height,
            inspect_block,
        );
        run_until_interrupted(replay)
            .await?
            .context("interrupted")?;
        let trace = receiver
            .try_recv()
            .with_context(|| format!("block {height} lacks transaction {id}"))?;
        let report = Report {
            receipt: result["receipt"].take(),
            trace,
        };
        output.print_result(&report, &report)
    }
}

/// Replays the entries of `block` before `index`, and then traces the one at `index`.
fn trace_entry(chain: &Chain, parent: &ChainState, block: &Block, index: usize) -> Result<Trace> {
    let mut replayer = BlockReplayer::for_header(chain, parent, &block.header)?;
    // `replay_chain` checks the whole block afterwards, signatures included.
    replayer
        .replay(&chain.verify_signatures(Arc::new(block.entries[..index].to_vec()), |_| true)?)?;

    let BlockEntry {
        transaction,
        receipt,
    } = &block.entries[index];
    let (state, tracer, slot) = (&replayer.get_state(), Tracer::default(), block.header.slot);
    let environment = Environment {
        runner: &tracer,
        ..replayer.get_environment()
    };
    let band = FuelBand::new(&environment.epoch.parameters);
    let time_range = TimeRange::from_slot(slot).with_context(|| format!("invalid slot {slot}"))?;
    let sender = read_sender(state, transaction)?.context("the sender does not exist")?;
    let source = Replayer::new(time_range, transaction.max_cpu_us, receipt);
    let output = execute_transaction(&environment, state, transaction, sender, source)?;
    ensure!(
        output.receipt == *receipt,
        "the replay gives {:?}, expected {receipt:?}",
        output.receipt
    );

    let mut formatter = EntryFormatter::new(state, slot);
    let describe_call = |call| match call {
        HostCall::Plain { function, detail } => TracedCall { function, detail },
        HostCall::Row {
            function,
            contract,
            key,
            value,
        } => {
            let (row, value) = formatter.format_row(contract, &key, value.as_deref());
            TracedCall {
                function,
                detail: format!("{row}: {value}"),
            }
        }
    };
    let (host_calls, bill) = tracer.finish(&output.receipt);
    let host_calls = host_calls.into_iter().map(describe_call).collect();
    let mut writes = Vec::new();
    for (state_key, value) in &output.writes {
        let (_, before) = formatter.format_entry(state_key, state.get(state_key)?.as_deref());
        let (key, after) = formatter.format_entry(state_key, value.as_deref());
        writes.push(StateWrite { key, before, after });
    }
    let logs = output.logs.into_iter().map(|entry| LogMessage {
        contract: entry.contract,
        message: entry.message,
        is_panic: entry.is_panic,
    });
    Ok(Trace {
        floor_us: band.compute_floor_us(receipt.fuel),
        ceiling_us: band.compute_ceiling_us(receipt.fuel),
        bill,
        host_calls,
        logs: logs.collect(),
        writes,
    })
}
