//! `contract build-indexes`: completes new and changed indexes with billed transactions.
//!
//! The contract stores the progress, so any account can continue an interrupted build.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use meterchain_abi::Abi;
use meterchain_client::{ContractInfo, DEFAULT_LIFETIME_SLOTS, Simulation, TransactionResult};
use meterchain_types::{Name, TransactionOptions};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::call::Call;
use crate::options::{KeyOptions, Network, NetworkOptions};
use crate::output::Output;
use crate::receipt::describe_error;

/// The entries and rows that one transaction visits, unless a simulation of that many fails.
const MAX_STEP_COUNT: u32 = 512;
/// The transactions that are pending together. Each continues where the previous one has ended.
const MAX_BATCH_COUNT: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct BuildIndexesOptions {
    /// The contract
    contract: Name,
    /// The account that signs and pays [default: the contract's]
    #[arg(long, value_name = "NAME")]
    sender: Option<Name>,
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    keys: KeyOptions,
}

impl BuildIndexesOptions {
    pub async fn run(self, output: Output) -> Result<()> {
        let (network, contract) = (self.network.connect().await?, self.contract);
        network.wait_for_fresh_node().await?;
        let deployed = network.client.find_contract(contract).await?;
        let deployed = deployed.with_context(|| format!("{contract} has no code"))?;
        ensure!(!deployed.is_paused, "{contract} is paused; resume it first");
        let path = format!("/v1/contracts/{contract}/code");
        let code = (network
            .client
            .request_with_retries(|node| node.get_bytes(&path)))
        .await?;
        let sender = self.sender.unwrap_or(contract);
        let transaction_count =
            build_indexes(&network, &deployed, &code, sender, Some(&self.keys)).await?;
        output.print_result(
            &json!({ "transaction_count": transaction_count }),
            format_args!(
                "the indexes of {contract} are complete after {transaction_count} transactions"
            ),
        )
    }
}

/// Completes the indexes of `code`, which is active in `deployed`, and returns the number of
/// transactions that `sender` has sent. Without `keys`, it fails if an index is incomplete.
pub async fn build_indexes(
    network: &Network,
    deployed: &ContractInfo,
    code: &[u8],
    sender: Name,
    keys: Option<&KeyOptions>,
) -> Result<usize> {
    let (abi, contract) = (Abi::from_wasm(code).ok(), deployed.name);
    let indexes = abi.iter().flat_map(Abi::indexes);
    let tables = BTreeMap::from_iter(indexes.map(|index| (&index.table, index.action)));
    if deployed.is_paused && !tables.is_empty() {
        tracing::warn!(
            "{contract} is paused; once it is resumed, `meterchain contract build-indexes {contract}` completes any new or changed index"
        );
        return Ok(0);
    }
    let mut transaction_count = 0;
    for (table, action) in tables {
        let mut build = TableBuild {
            network,
            sender,
            contract,
            action,
            min_height: deployed.height,
        };
        transaction_count += build.complete_indexes(table, keys).await.with_context(|| {
            format!(
                "an index of {table} is incomplete and refuses reads; `meterchain contract build-indexes {contract}` continues its build"
            )
        })?;
    }
    Ok(transaction_count)
}

/// The build of one table's indexes.
struct TableBuild<'a> {
    network: &'a Network,
    sender: Name,
    contract: Name,
    action: Name,
    /// A node below this height has earlier code or progress.
    min_height: u64,
}

impl TableBuild<'_> {
    async fn complete_indexes(&mut self, table: &str, keys: Option<&KeyOptions>) -> Result<usize> {
        let (network, mut transaction_count) = (self.network, 0);
        // The indexes of an empty table are complete without a build, but the first write would then have
        // to store their progress, with more fuel than any test shows.
        if is_complete(&self.simulate_steps(0).await?)
            && (keys.is_none() || !self.is_table_empty(table).await?)
        {
            return Ok(0);
        }
        let keys = keys.context("this command has no key to sign the build")?;
        let mut keys = keys.load_keys(network).await?;
        keys.remove_surplus(network, self.sender).await?;
        let chain_id = network.get_chain_id().await?;
        let cpu_limit_us = network
            .client
            .get_chain()
            .await?
            .parameters
            .max_transaction_cpu_us;
        let mut batch_count = 1;
        loop {
            tracing::info!(
                "building the indexes of {table}: {transaction_count} transactions so far"
            );
            let (call, suggested_us) = self.plan_batch(cpu_limit_us).await?;
            // Only the first batch is simulated. A later one can have larger rows, or write entries.
            let max_cpu_us = cpu_limit_us.min(2 * suggested_us);
            let expiry_slot = network.client.get_current_slot() + DEFAULT_LIFETIME_SLOTS;
            let transactions = Vec::from_iter((0..batch_count).map(|_| {
                keys.sign_transaction(
                    &chain_id,
                    call.to_transaction(&self.network.client, max_cpu_us, expiry_slot),
                )
            }));
            let results: Vec<TransactionResult> =
                network.client.submit_until_final(&transactions).await?;
            let receipts =
                Vec::from_iter(results.iter().filter_map(|result| result.receipt.as_ref()));
            transaction_count += receipts.len();
            if receipts.iter().copied().any(is_complete) {
                return Ok(transaction_count);
            }
            let heights = receipts
                .iter()
                .filter_map(|receipt| receipt["height"].as_u64());
            self.min_height = heights.fold(self.min_height, u64::max);
            let executed_count = receipts
                .iter()
                .filter(|receipt| receipt["outcome"] == "executed")
                .count();
            ensure!(
                executed_count > 0,
                "no batch of {} executed: {}",
                self.sender,
                json!(results[0])
            );
            batch_count = MAX_BATCH_COUNT.min(2 * executed_count);
        }
    }

    async fn is_table_empty(&self, table: &str) -> Result<bool> {
        let path = format!(
            "/v1/contracts/{}/tables/{table}/rows?limit=1",
            self.contract
        );
        let client = &self.network.client;
        let page: Value = client
            .request_with_retries(|node| node.get_json(&path))
            .await?;
        Ok(page["rows"] == json!([]))
    }

    /// Returns the largest batch that executes within half of `cpu_limit_us`, or else that of one
    /// step, with its suggested `max_cpu_us`. The batches thereby end before a row that fails.
    async fn plan_batch(&self, cpu_limit_us: u64) -> Result<(Call, u64)> {
        let mut step_count = MAX_STEP_COUNT;
        loop {
            let simulation = self.simulate_steps(step_count).await?;
            let suggested_us = Simulation::deserialize(&simulation)?.suggested_max_cpu_us;
            match describe_error(&simulation) {
                None if step_count == 1 || suggested_us <= cpu_limit_us / 2 => {
                    return Ok((self.create_call(step_count), suggested_us));
                }
                Some(error) if step_count == 1 => bail!("the next row or entry fails with {error}"),
                _ => step_count /= 2,
            }
        }
    }

    async fn simulate_steps(&self, step_count: u32) -> Result<Value> {
        let poll_simulation = async {
            loop {
                let simulation: Value = self
                    .create_call(step_count)
                    .simulate(&self.network.client)
                    .await?;
                // It runs in the block after the node's latest.
                if simulation["height"].as_u64() > Some(self.min_height) {
                    return Ok(simulation);
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        (tokio::time::timeout(CATCH_UP_TIMEOUT, poll_simulation).await)
            .with_context(|| format!("no node has reached height {}", self.min_height))?
    }

    fn create_call(&self, step_count: u32) -> Call {
        Call {
            sender: self.sender,
            contract: self.contract,
            action: self.action,
            args: step_count.to_le_bytes().into(),
            options: TransactionOptions::default(),
        }
    }
}

/// The action is not among those of the ABI, so its result has no JSON form.
fn is_complete(receipt: &Value) -> bool {
    receipt["return_value_hex"] == "01"
}
