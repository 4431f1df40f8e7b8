//! Waiting for a transaction's receipt, and describing it as text.

use std::time::Duration;

use anyhow::{Context, bail};
use meterchain_client::{
    Client, ReceiptSummary, TransactionResult, TransactionStatus, list_ticket_ids,
};
pub use meterchain_export::iter_calls;
use meterchain_sdk::testing::STACK_OVERFLOW_HINT;
use meterchain_types::{SignedTransaction, TransactionId};
use serde::Deserialize;
use serde_json::Value;
use tokio::time::timeout;

use crate::output::Output;

/// A settlement takes a block, unless the chain has halted or its contract is paused.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(60);

/// Sends `transaction`, prints the result, and fails unless it executes.
pub async fn submit_transaction(
    client: &Client,
    transaction: SignedTransaction,
    output: Output,
) -> anyhow::Result<()> {
    let id = transaction.id();
    // The salt is random, so only this line identifies the transaction if the process is killed.
    tracing::info!(
        "sending transaction {id}; if no result follows, run `meterchain tx get` with this id before repeating the command"
    );
    let result: TransactionResult = client
        .submit_until_final(&[transaction])
        .await
        .context("no node accepted the transaction")?
        .remove(0);
    let settlements = wait_for_settlements(client, &result).await;
    print_outcome(&result, &settlements, id, output)
        .with_context(|| {
            format!(
                "transaction {id} has the status {}; run `meterchain tx get {id}` before repeating the command",
                result.status
            )
        })?;
    match (result.status, result.error, result.receipt) {
        (_, _, Some(receipt)) => match describe_error(&receipt) {
            Some(error) => bail!("the transaction ended with {error}"),
            None => check_settlements(&receipt, &settlements),
        },
        (TransactionStatus::Final, ..) => bail!(
            "the transaction is final, so do not repeat it; this node lacks its receipt, which `meterchain tx get {id}` gets from a node with older blocks"
        ),
        (TransactionStatus::Refused, Some(error), _) => {
            bail!("the transaction was refused: {error}")
        }
        (TransactionStatus::Expired, ..) => bail!("the transaction expired without effect"),
        _ => bail!(
            "the status of the transaction is unknown; run `meterchain tx get {id}` before sending a replacement"
        ),
    }
}

/// Returns the receipts that settle the tickets of `result`, up to the first that is late.
async fn wait_for_settlements(client: &Client, result: &TransactionResult) -> Vec<Value> {
    let mut receipts = Vec::new();
    for id in result.receipt.iter().flat_map(list_ticket_ids) {
        tracing::info!("the transaction is final; waiting for the settlement {id}");
        match timeout(SETTLEMENT_TIMEOUT, client.wait_for_settlement(id)).await {
            Ok(Ok(receipt)) => receipts.push(receipt),
            _ => break,
        }
    }
    receipts
}

fn print_outcome(
    result: &TransactionResult,
    settlements: &[Value],
    id: TransactionId,
    output: Output,
) -> anyhow::Result<()> {
    let mut text = format!("transaction {id}\n{}", describe_result(result)?);
    for receipt in settlements {
        let id = receipt["id"].as_str().unwrap_or_default();
        text += &format!("\nsettlement {id}\n{}", describe_receipt(receipt)?);
    }
    let mut value = serde_json::to_value(result)?;
    if !settlements.is_empty() {
        value["settlements"] = settlements.into();
    }
    output.print_result(&value, text)
}

fn check_settlements(receipt: &Value, settlements: &[Value]) -> anyhow::Result<()> {
    if let Some((error, receipt)) =
        (settlements.iter()).find_map(|receipt| Some((describe_error(receipt)?, receipt)))
    {
        // Only a settlement that the chain repeats has a sponsor.
        let effect = match receipt["sponsor"].is_null() {
            true => "",
            false => "; its ticket stays pending, and the chain retries it",
        };
        bail!("the transaction executed, but a settlement ended with {error}{effect}");
    }
    match list_ticket_ids(receipt).get(settlements.len()) {
        Some(id) => bail!(
            "the transaction executed, so do not repeat it; `meterchain tx get {id}` shows its ticket once that is settled"
        ),
        None => Ok(()),
    }
}

fn describe_result(result: &TransactionResult) -> anyhow::Result<String> {
    result
        .receipt
        .as_ref()
        .map_or_else(|| Ok(result.status.to_string()), describe_receipt)
}

/// Returns `contract.action` for each call of a receipt's transaction.
pub fn list_call_names(receipt: &Value) -> Vec<String> {
    let format_name = |call: &Value| {
        let [contract, action] =
            ["contract", "action"].map(|field| call[field].as_str().unwrap_or_default());
        format!("{contract}.{action}")
    };
    iter_calls(receipt).map(format_name).collect()
}

/// Returns a receipt's outcome, bill, return value and events as lines of text.
pub fn describe_receipt(receipt: &Value) -> anyhow::Result<String> {
    let ReceiptSummary { height, cpu_us, .. } = ReceiptSummary::deserialize(receipt)?;
    let mut lines = vec![format!(
        "{} at height {height}; bill {cpu_us} us, charged {} us",
        receipt["outcome"].as_str().unwrap_or_default(),
        receipt["charged_us"]
    )];
    let names = list_call_names(receipt);
    for (call, name) in iter_calls(receipt).zip(&names) {
        match &call["return_value"] {
            Value::Null => {}
            value if names.len() > 1 => lines.push(format!("{name} returned {value}")),
            value => lines.push(format!("returned {value}")),
        }
    }
    lines.extend(
        receipt["events"]
            .as_array()
            .into_iter()
            .flatten()
            .map(|event| format!("event {event}")),
    );
    let failed_calls = receipt["failed_calls"].as_array().into_iter().flatten();
    lines.extend(failed_calls.filter_map(|call| {
        let index = call["index"].as_u64()?;
        let line = format!(
            "call {index} after the draw failed with {}",
            describe_error(call)?
        );
        Some(match receipt["calls"][index as usize]["id"].as_str() {
            Some(id) => format!("{line}; it is owed until `meterchain tx retry {id}` succeeds"),
            None => line,
        })
    }));
    Ok(lines.join("\n"))
}

/// Returns a receipt's error code, with the contract's own error if it aborted, and with the last
/// debug message if the receipt is from a simulation.
pub fn describe_error(receipt: &Value) -> Option<String> {
    let code = receipt["error_code"].as_str()?;
    let mut text = match &receipt["error_details"] {
        _ if code == "memory_out_of_bounds" => format!("{code} ({STACK_OVERFLOW_HINT})"),
        Value::Null => code.to_owned(),
        details => format!("{code} {details}"),
    };
    if let Some(index) = receipt["failed_call_index"].as_u64() {
        text += &format!(
            " in call {index}, {}",
            list_call_names(receipt).get(index as usize)?
        );
    }
    if let Some(entry) = receipt["logs"].as_array().and_then(|logs| logs.last()) {
        // The JSON form escapes control characters.
        text += &format!(" after the message {}", entry["message"]);
    }
    Some(text)
}
