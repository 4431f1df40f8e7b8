//! Submitting transactions and querying their status.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::sync::LazyLock;
use std::time::Duration;

use axum::http::StatusCode;
use base64::Engine;
use base64::engine::{Simd, general_purpose};
use meterchain_mempool::{AdmissionResult, Origin};
use meterchain_types::{Refusal, SignedTransaction, TransactionId, decode};
use serde::Deserialize;
use tokio::time::Instant;

use crate::config::MAX_BATCH_SIZE;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query, RequestBody};
use crate::json::{JsonObject, JsonText, ReceiptDetail, ReceiptWriter};
use crate::request_scope::RequestScope;
use crate::transaction_status::{Status, StatusTracker, TransactionResult};

/// Exceeds the longest lifetime, so it elapses only while no block becomes final.
const MAX_WAIT_MS: u64 = 330_000;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum WaitCondition {
    Final,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StatusOptions {
    wait: Option<WaitCondition>,
    timeout_ms: Option<u64>,
    #[serde(default)]
    receipts: ReceiptDetail,
}

impl StatusOptions {
    fn compute_deadline(&self) -> Instant {
        Instant::now() + Duration::from_millis(self.timeout_ms.unwrap_or(u64::MAX).min(MAX_WAIT_MS))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Batch<'a> {
    #[serde(borrow)]
    transactions: Vec<Base64Text<'a>>,
}

/// Borrows from the request body unless the text has JSON escapes.
#[derive(Deserialize)]
struct Base64Text<'a>(#[serde(borrow)] Cow<'a, str>);

pub async fn submit_transactions(
    RequestScope {
        context,
        connection,
        head,
    }: RequestScope,
    options: ApiResult<Query<StatusOptions>>,
    body: RequestBody,
) -> ApiResult<JsonText> {
    // Reported only after the body is read, so that the client receives the error.
    let Query(options) = options?;
    head.check_caught_up()?;
    drop(head);
    let (budget, last_refusal) = (&context.refusal_budget, &connection.last_refusal);
    if budget.should_shed_request(last_refusal, Instant::now().into()) {
        (context.services.record_refusal)("overloaded");
        return Err(ApiError::overloaded(
            "the mempool has no room for this connection's transactions; retry later or at another node",
        ));
    }
    let Batch { transactions } = body.parse_json()?;
    if transactions.len() > MAX_BATCH_SIZE {
        return Err(ApiError::new(
            StatusCode::BAD_REQUEST,
            "batch_too_large",
            format!(
                "expected at most {MAX_BATCH_SIZE} transactions, got {}",
                transactions.len()
            ),
        ));
    }
    connection
        .permit
        .charge_requests(transactions.len().saturating_sub(1))?;

    let deadline = options.compute_deadline();
    let final_blocks = options.wait.map(|_| context.final_blocks.subscribe());
    let (results, search_indexes) = admit_transactions(&context, transactions).await;
    drop(body);
    budget.charge_refusals(
        last_refusal,
        count_capacity_refusals(&context, &results),
        Instant::now().into(),
    );
    let mut tracker = StatusTracker::new(context.clone(), results);
    // From here on, an error would tell the client that nothing was admitted.
    if !search_indexes.is_empty() {
        let search = async {
            let _permits = context
                .resubmissions
                .acquire_permits(search_indexes.len())
                .await?;
            tracker.search_history(search_indexes).await
        };
        // The affected results stay `unknown`.
        let _ = search.await;
    }
    for result in &tracker.results {
        if let Status::Refused(refusal) = &result.status {
            (context.services.record_refusal)(refusal.code());
        }
    }
    if let Some(final_blocks) = final_blocks {
        tracker
            .wait_until_decided(final_blocks, deadline, options.receipts)
            .await;
    }

    let head = context.get_head();
    let mut receipts = ReceiptWriter::new(&context.abis, &head.chain_state.state, options.receipts);
    let mut output = Vec::with_capacity(tracker.results.len() * options.receipts.estimate_bytes());
    JsonObject::open(&mut output).write_objects("results", &tracker.results, |object, result| {
        write_result(object, result, &tracker.receipt_text, &mut receipts);
    });
    Ok(JsonText(output))
}

fn count_capacity_refusals(context: &Context, results: &[TransactionResult]) -> u32 {
    // In a pool with room, the cause of `pending_limit` is the sender's allowance.
    let is_nearly_full = LazyCell::new(|| context.services.mempool.is_nearly_full());
    let is_capacity_refusal = |result: &TransactionResult| match &result.status {
        Status::Refused(refusal) => match **refusal {
            Refusal::MempoolFull {} => true,
            Refusal::PendingLimit { .. } => *is_nearly_full,
            _ => false,
        },
        _ => false,
    };
    results.iter().map(is_capacity_refusal).map(u32::from).sum()
}

/// Returns the result of each item, and the indexes of those that may be final or expired.
async fn admit_transactions(
    context: &Context,
    batch: Vec<Base64Text<'_>>,
) -> (Vec<TransactionResult>, Vec<usize>) {
    let mut transactions = Vec::with_capacity(batch.len());
    let mut buffer = Vec::new();
    let mut decode_item =
        |Base64Text(text): Base64Text<'_>| match decode_transaction(&text, &mut buffer) {
            Ok(transaction) => {
                let id = Some(transaction.id());
                transactions.push(transaction);
                TransactionResult {
                    id,
                    status: Status::Pending,
                }
            }
            Err(refusal) => TransactionResult {
                id: None,
                status: Status::Refused(Box::new(refusal)),
            },
        };
    let mut results: Vec<_> = batch.into_iter().map(&mut decode_item).collect();

    // The mempool learns of a final block after the API does, so it can report a transaction of
    // this head as pending.
    let head = context.get_head();
    let is_stale = head.get_freshness().stale;
    let admissions = context
        .services
        .admission
        .submit(transactions, Origin::Client)
        .await;
    let decoded_results = results
        .iter_mut()
        .enumerate()
        .filter_map(|(index, result)| Some((index, result.id?, &mut result.status)));
    let mut search_indexes = Vec::new();
    for ((index, id, status), admission) in decoded_results.zip(admissions) {
        let may_be_final = match admission {
            AdmissionResult::Pending => head.chain_state.history.contains(&id),
            AdmissionResult::Final => true,
            AdmissionResult::Refused(refusal) => {
                // Admission forgets an id at its expiry, and under overload does not look it up.
                let may_be_final = matches!(refusal, Refusal::Expired { .. })
                    || id.expiry_slot() <= head.chain_state.header.slot
                    || head.chain_state.history.contains(&id);
                *status = Status::Refused(Box::new(mask_stale_refusal(refusal, is_stale)));
                may_be_final
            }
        };
        if may_be_final {
            *status = Status::Unknown;
            search_indexes.push(index);
        }
    }
    (results, search_indexes)
}

/// Replaces a refusal that later blocks could reverse with `not_ready` if the state `is_stale`.
pub fn mask_stale_refusal(refusal: Refusal, is_stale: bool) -> Refusal {
    match refusal {
        Refusal::Malformed { .. } | Refusal::InvalidSignature {} | Refusal::MempoolFull {} => {
            refusal
        }
        _ if is_stale => Refusal::NotReady {},
        _ => refusal,
    }
}

pub fn decode_transaction(text: &str, buffer: &mut Vec<u8>) -> Result<SignedTransaction, Refusal> {
    static BASE64: LazyLock<Simd> = LazyLock::new(|| Simd::standard(general_purpose::PAD));
    buffer.clear();
    BASE64
        .decode_vec(text, buffer)
        .map_err(|error| Refusal::Malformed {
            reason: format!("invalid base64: {error}"),
        })?;
    decode(buffer).map_err(|error| Refusal::Malformed {
        reason: error.to_string(),
    })
}

pub async fn get_transaction(
    RequestScope { context, head, .. }: RequestScope,
    Path(id): Path<TransactionId>,
    Query(options): Query<StatusOptions>,
) -> ApiResult<JsonText> {
    head.check_caught_up()?;
    drop(head);
    let deadline = options.compute_deadline();
    let final_blocks = options.wait.map(|_| context.final_blocks.subscribe());
    // A transaction enters the history before it leaves the mempool, so this order cannot miss it.
    let status = if context.services.mempool.contains(&id) {
        Status::Pending
    } else {
        Status::Unknown
    };
    let mut tracker = StatusTracker::new(
        context.clone(),
        vec![TransactionResult {
            id: Some(id),
            status,
        }],
    );
    tracker.search_history(vec![0]).await?;
    if let Some(final_blocks) = final_blocks {
        tracker
            .wait_until_decided(final_blocks, deadline, options.receipts)
            .await;
    }

    let result = tracker.results.remove(0);
    if let Status::HistoryUnavailable(error) | Status::FinalWithoutReceipt(error) = result.status {
        return Err(*error);
    }
    let head = context.get_head();
    let mut receipts = ReceiptWriter::new(&context.abis, &head.chain_state.state, options.receipts);
    let mut output = Vec::with_capacity(options.receipts.estimate_bytes());
    write_result(
        &mut JsonObject::open(&mut output),
        &result,
        &tracker.receipt_text,
        &mut receipts,
    );
    Ok(JsonText(output))
}

fn write_result(
    object: &mut JsonObject<'_>,
    result: &TransactionResult,
    receipt_text: &[u8],
    receipts: &mut ReceiptWriter<'_>,
) {
    match &result.id {
        Some(id) => object.write_hex("id", &id.0),
        None => object.write_value("id", &()),
    };
    object.write_unescaped("status", result.status.as_str());
    match &result.status {
        Status::Final(range) if receipts.detail != ReceiptDetail::None => {
            object
                .write_key("receipt")
                .extend_from_slice(&receipt_text[range.clone()]);
        }
        Status::Stored(stored) if receipts.detail != ReceiptDetail::None => {
            receipts.write_receipt(
                &mut object.open_object("receipt"),
                stored.height,
                stored.slot,
                &stored.entry,
            );
        }
        // Written without an `ApiError`, whose allocations would dominate the cost of a flood.
        Status::Refused(refusal) => {
            object
                .open_object("error")
                .write_unescaped("code", refusal.code())
                .write_value("message", &format_args!("{refusal}"))
                .write_value("retryable", &refusal.is_retryable())
                .write_value("details", refusal);
        }
        Status::HistoryUnavailable(error) | Status::FinalWithoutReceipt(error) => {
            object.write_value("error", error);
        }
        _ => {}
    }
}
