//! Parses, completes and converts downloaded receipts, on all cores.

use meterchain_client::{Client, ClientError};
use rayon::prelude::*;
use serde_json::Value;
use serde_json::value::RawValue;
use tokio::task::spawn_blocking;

use crate::completion::{
    decode_receipt, extract_settled_call, is_settlement, is_truncated, move_events,
};

const RECEIPTS_PER_BATCH: usize = 512;

/// A receipt with everything that its rows need.
pub struct CompleteReceipt {
    /// Its index in the response.
    pub index: usize,
    /// The receipt as the API has it.
    pub receipt: Value,
    /// If `receipt` has settled an owed call: the receipt of the transaction that drew, with only
    /// that call and with the events of `receipt`.
    pub origin: Option<Value>,
}

/// Whether a settlement needs its [`CompleteReceipt::origin`].
#[derive(Clone, Copy, PartialEq)]
pub enum OriginPolicy {
    /// It is not downloaded.
    Unused,
    /// If no node keeps its block, it has only the events, and no sender.
    Optional,
    /// The conversion fails without it.
    Required,
}

/// Encodes the rows of receipts.
pub trait ReceiptConverter: Clone + Send + Sync + 'static {
    /// The rows of consecutive receipts.
    type Batch: Send + 'static;

    /// Returns what the receipt `settlement`, of a retry that has succeeded, needs.
    fn get_origin_policy(&self, settlement: &Value) -> OriginPolicy;

    /// Returns the rows of `receipts`. It runs on any thread.
    fn convert(&self, receipts: &[CompleteReceipt]) -> anyhow::Result<Self::Batch>;
}

/// Consecutive rows, or a receipt whose rows need another request.
enum Part<Batch> {
    Rows(Batch),
    Incomplete(CompleteReceipt),
}

/// Returns the rows of `texts`, which are the receipts of one response, in order.
pub async fn convert_receipts<Converter: ReceiptConverter>(
    client: &Client,
    converter: &Converter,
    texts: Vec<Box<RawValue>>,
) -> anyhow::Result<Vec<Converter::Batch>> {
    let response_bytes = texts.iter().map(|text| text.get().len()).sum();
    let thread_converter = converter.clone();
    let convert_all = move || -> anyhow::Result<Vec<_>> {
        let convert_group = |(group_index, texts)| {
            let first_index = group_index * RECEIPTS_PER_BATCH;
            convert_texts(&thread_converter, texts, first_index, response_bytes)
        };
        let groups = texts.par_chunks(RECEIPTS_PER_BATCH).enumerate();
        groups.map(convert_group).collect()
    };
    let mut batches = Vec::new();
    for part in spawn_blocking(convert_all).await??.into_iter().flatten() {
        batches.push(match part {
            Part::Rows(batch) => batch,
            Part::Incomplete(mut complete) => {
                let receipt = &mut complete.receipt;
                if is_truncated(receipt, response_bytes) {
                    decode_receipt(client, receipt).await?;
                }
                if is_settlement(receipt) {
                    let policy = converter.get_origin_policy(receipt);
                    complete.origin = download_origin(client, receipt, policy).await?;
                }
                converter.convert(&[complete])?
            }
        });
    }
    Ok(batches)
}

fn convert_texts<Converter: ReceiptConverter>(
    converter: &Converter,
    texts: &[Box<RawValue>],
    first_index: usize,
    response_bytes: usize,
) -> anyhow::Result<Vec<Part<Converter::Batch>>> {
    let (mut parts, mut receipts) = (Vec::new(), Vec::new());
    for (index, text) in (first_index..).zip(texts) {
        let parsed = CompleteReceipt {
            index,
            receipt: serde_json::from_str(text.get())?,
            origin: None,
        };
        if is_truncated(&parsed.receipt, response_bytes) || is_settlement(&parsed.receipt) {
            parts.push(Part::Rows(
                converter.convert(&std::mem::take(&mut receipts))?,
            ));
            parts.push(Part::Incomplete(parsed));
        } else {
            receipts.push(parsed);
        }
    }
    parts.push(Part::Rows(converter.convert(&receipts)?));
    Ok(parts)
}

async fn download_origin(
    client: &Client,
    settlement: &mut Value,
    policy: OriginPolicy,
) -> anyhow::Result<Option<Value>> {
    if policy == OriginPolicy::Unused {
        return Ok(None);
    }
    match extract_settled_call(client, settlement).await {
        Err(error)
            if policy == OriginPolicy::Optional
                && error.downcast_ref().and_then(ClientError::code)
                    == Some("history_unavailable") =>
        {
            tracing::warn!(
                "no node keeps the first attempt of call {}, so the events of its retry {} have no sender",
                settlement["args"]["id"],
                settlement["id"]
            );
            Ok(Some(move_events(settlement, Value::Null)))
        }
        result => result.map(Some),
    }
}
