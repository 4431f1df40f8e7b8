//! `meterchain tx send`.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use meterchain_client::{ClientError, MAX_BATCH_SIZE, TransactionResult, TransactionStatus};
use meterchain_types::{SignedTransaction, SystemAction, decode};
use serde::Deserialize;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::error::Elapsed;

use super::json_lines::{LineReader, LineWriter};
use super::pending_ids;
use crate::call::Call;
use crate::contract::activation::{finish_deployment_unless_replaced, is_recent_deployment};
use crate::options::Network;
use crate::output::Output;
use crate::preflight::{Overrides, check_call};

/// Limits the waits for a deployment that start after the last batch. Earlier ones are unlimited.
const MAX_FINAL_ATTEMPTS: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
struct SignedLine {
    transaction: String,
}

struct ExecutedDeployment {
    line_number: u64,
    call: Call,
    receipt_height: Option<u64>,
}

#[derive(Default)]
struct ResultCounts {
    unexecuted_count: u64,
    refused_count: u64,
    unknown_count: u64,
}

impl ResultCounts {
    fn check_executed(&self) -> anyhow::Result<()> {
        let Self {
            unexecuted_count,
            refused_count,
            unknown_count,
        } = *self;
        ensure!(
            unknown_count == 0,
            "the outcome of {unknown_count} of the transactions is unknown, and {unexecuted_count} others did not execute; send the same lines again, and do not sign replacements"
        );
        ensure!(
            refused_count == 0,
            "{refused_count} of the transactions were refused, and {} others did not execute; their results name the cause. If a refused line was sent before, that copy can execute until it expires, so sign no replacement before then",
            unexecuted_count - refused_count
        );
        ensure!(
            unexecuted_count == 0,
            "{unexecuted_count} of the transactions did not execute; their results name the cause"
        );
        Ok(())
    }
}

/// Submits the transactions on stdin and writes each one's result, in order, also if a later line fails.
pub async fn send_transactions(
    network: &Network,
    overrides: &Overrides,
    output: Output,
) -> anyhow::Result<()> {
    let (mut writer, mut counts) = (LineWriter::new(output), ResultCounts::default());
    // Later lines would expire during a wait for an activation, so it runs beside them.
    let (sender, receiver) = unbounded_channel();
    let result = match tokio::join!(
        send_batches(network, overrides, &mut writer, &mut counts, sender),
        wait_for_deployments(network, receiver, overrides),
    ) {
        (Err(error), Err(wait_error)) => Err(anyhow!("{error:#}\n{wait_error:#}")),
        (result, wait_result) => result.and(wait_result),
    };
    (writer.finish()).inspect_err(|_| pending_ids::log_pending_ids())?;
    match (result, counts.check_executed()) {
        (Err(error), Err(summary)) => bail!("{error:#}\nbefore that, {summary}"),
        (result, summary) => result.and(summary),
    }
}

/// Checks `transaction` if it is a deployment that is not final, because the contract may have changed
/// since it was signed. Returns its call if the command must wait for its activation.
async fn check_deployment(
    network: &Network,
    transaction: &SignedTransaction,
    overrides: &Overrides,
) -> anyhow::Result<Option<Call>> {
    let (client, call) = (&network.client, Call::from_transaction(transaction.body()));
    if !matches!(
        call.decode_system_action(),
        Some(SystemAction::Deploy { .. })
    ) {
        return Ok(None);
    }
    let verdict = check_call(network, &call, overrides).await;
    // Sending a final transaction only reports its receipt. If the lookup fails, every check applies.
    let path = format!("/v1/transactions/{}", transaction.id());
    if (client.get_json::<TransactionResult>(&path).await)
        .is_ok_and(|result| result.status == TransactionStatus::Final)
    {
        return Ok(is_recent_deployment(client, &call).await?.then_some(call));
    }
    verdict?;
    Ok(Some(call))
}

async fn send_batches(
    network: &Network,
    overrides: &Overrides,
    writer: &mut LineWriter<TransactionResult>,
    counts: &mut ResultCounts,
    executed_deployments: UnboundedSender<ExecutedDeployment>,
) -> anyhow::Result<()> {
    let (client, mut reader) = (&network.client, LineReader::from_stdin());
    loop {
        let read_batch = move || (reader.read_batch::<SignedLine>(MAX_BATCH_SIZE), reader);
        let lines;
        (lines, reader) = tokio::task::spawn_blocking(read_batch).await?;
        // `wait_for_deployments` closes the channel if a check rejects a deployment, and reports that.
        let Some(lines) = lines.filter(|_| !executed_deployments.is_closed()) else {
            return Ok(());
        };
        let first_line_number = lines[0].0;
        let (mut transactions, mut deployments) = (Vec::new(), Vec::new());
        for (line_number, line) in lines {
            let describe_line =
                || format!("nothing was sent from line {first_line_number} on: line {line_number}");
            let transaction: SignedTransaction = line
                .and_then(|line| Ok(decode(&STANDARD.decode(line.transaction)?)?))
                .with_context(describe_line)?;
            let deployment = check_deployment(network, &transaction, overrides).await;
            let deployment = deployment.with_context(describe_line)?;
            if let Some(call) = deployment {
                deployments.push((transactions.len(), line_number, call));
            }
            transactions.push(transaction);
        }
        pending_ids::record_batch(first_line_number, &transactions);
        let results: Vec<TransactionResult> = (client.submit_until_final(&transactions).await)
            .with_context(|| format!("no node accepted the lines from {first_line_number} on"))?;
        for result in &results {
            match (&result.receipt, result.status) {
                (Some(receipt), _) => {
                    counts.unexecuted_count += u64::from(receipt["outcome"] != "executed")
                }
                (None, TransactionStatus::Refused | TransactionStatus::Expired) => {
                    counts.unexecuted_count += 1;
                    counts.refused_count += u64::from(result.status == TransactionStatus::Refused);
                }
                (None, _) => counts.unknown_count += 1,
            }
        }
        for (index, line_number, call) in deployments {
            let receipt = results[index].receipt.as_ref();
            if let Some(receipt) = receipt.filter(|receipt| receipt["outcome"] == "executed") {
                let deployment = ExecutedDeployment {
                    line_number,
                    call,
                    receipt_height: receipt["height"].as_u64(),
                };
                executed_deployments.send(deployment).ok();
            }
        }
        (writer.write_batch(results)).inspect_err(|_| pending_ids::log_pending_ids())?;
        if !writer.is_buffered() {
            pending_ids::clear_batches();
        }
    }
}

/// Returns before the end of `deployments`, which stops later batches, only if a check rejects one.
async fn wait_for_deployments(
    network: &Network,
    mut deployments: UnboundedReceiver<ExecutedDeployment>,
    overrides: &Overrides,
) -> anyhow::Result<()> {
    let mut first_result = Ok(());
    while let Some(ExecutedDeployment {
        line_number,
        call,
        receipt_height,
    }) = deployments.recv().await
    {
        let mut final_attempt_count = 0;
        let result = loop {
            final_attempt_count += u32::from(deployments.is_closed());
            match finish_deployment_unless_replaced(network, &call, overrides, None, receipt_height)
                .await
            {
                Err(error) if is_transient(&error) && final_attempt_count < MAX_FINAL_ATTEMPTS => {
                    tokio::time::sleep(RETRY_DELAY).await
                }
                result => break result,
            }
        };
        let is_rejected = (result.as_ref())
            .is_err_and(|error| !error.is::<ClientError>() && !error.is::<Elapsed>());
        let result = result.with_context(|| {
            format!("only the lines that have a result were sent: line {line_number}")
        });
        if is_rejected || result.as_ref().is_err_and(is_transient) {
            // A transient error gets here only after the last batch.
            return result;
        }
        first_result = first_result.and(result);
    }
    first_result
}

fn is_transient(error: &anyhow::Error) -> bool {
    error.is::<Elapsed>() || error.downcast_ref().is_some_and(ClientError::is_transient)
}
