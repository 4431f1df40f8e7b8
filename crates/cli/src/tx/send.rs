//! `meterchain tx send`.

use anyhow::{Context, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use meterchain_client::{Client, MAX_BATCH_SIZE, TransactionResult, TransactionStatus};
use meterchain_types::{SignedTransaction, decode};
use serde::Deserialize;

use super::json_lines::{LineReader, LineWriter};
use crate::output::Output;

#[derive(Deserialize)]
struct SignedLine {
    transaction: String,
}

/// Submits the transactions on stdin and writes each one's result, in order.
pub async fn send_transactions(client: &Client, output: Output) -> anyhow::Result<()> {
    let (mut reader, mut writer) = (LineReader::from_stdin(), LineWriter::new(output));
    let (mut unexecuted_count, mut unknown_count) = (0, 0);
    while let Some(lines) = reader.read_batch(MAX_BATCH_SIZE) {
        let first_line_number = lines[0].0;
        let decode_line = |(line_number, line): (u64, anyhow::Result<SignedLine>)| {
            line.and_then(|line| Ok(decode(&STANDARD.decode(line.transaction)?)?))
                .with_context(|| {
                    format!("nothing was sent from line {first_line_number} on: line {line_number}")
                })
        };
        let transactions: Vec<SignedTransaction> = lines
            .into_iter()
            .map(decode_line)
            .collect::<Result<_, _>>()?;
        let results: Vec<TransactionResult> = client.submit_until_final(&transactions).await?;
        for result in &results {
            match (&result.receipt, result.status) {
                (Some(receipt), _) => {
                    unexecuted_count += u64::from(receipt["outcome"] != "executed")
                }
                (None, TransactionStatus::Refused | TransactionStatus::Expired) => {
                    unexecuted_count += 1
                }
                (None, _) => unknown_count += 1,
            }
        }
        writer.write_batch(results)?;
    }
    writer.finish()?;
    ensure!(
        unknown_count == 0,
        "the outcome of {unknown_count} of the transactions is unknown, and {unexecuted_count} others did not execute; send the same lines again, and do not sign replacements"
    );
    ensure!(
        unexecuted_count == 0,
        "{unexecuted_count} of the transactions did not execute; their results name the cause"
    );
    Ok(())
}
