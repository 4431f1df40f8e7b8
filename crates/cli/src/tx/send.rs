//! `meterchain tx send`.

use anyhow::{Context, bail, ensure};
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
pub async fn send_transactions(client: &Client, output: Output) -> anyhow::Result<()> {
    let (mut writer, mut counts) = (LineWriter::new(output), ResultCounts::default());
    let result = send_batches(client, &mut writer, &mut counts).await;
    writer.finish()?;
    match (result, counts.check_executed()) {
        (Err(error), Err(summary)) => bail!("{error:#}\nbefore that, {summary}"),
        (result, summary) => result.and(summary),
    }
}

async fn send_batches(
    client: &Client,
    writer: &mut LineWriter<TransactionResult>,
    counts: &mut ResultCounts,
) -> anyhow::Result<()> {
    let mut reader = LineReader::from_stdin();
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
        writer.write_batch(results)?;
    }
    Ok(())
}
