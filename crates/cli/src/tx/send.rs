//! `meterchain tx send`.

use anyhow::{Context, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use meterchain_client::{Client, MAX_BATCH_SIZE, TransactionResult};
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
    let mut unexecuted_count = 0;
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
        unexecuted_count += results
            .iter()
            .filter(|result| {
                result
                    .receipt
                    .as_ref()
                    .is_none_or(|receipt| receipt["outcome"] != "executed")
            })
            .count();
        writer.write_batch(results)?;
    }
    writer.finish()?;
    ensure!(
        unexecuted_count == 0,
        "{unexecuted_count} of the transactions did not execute; their results name the cause"
    );
    Ok(())
}
