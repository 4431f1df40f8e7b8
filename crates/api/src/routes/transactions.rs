//! Submitting transactions and querying their status.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::body::Body;
use axum::http::{StatusCode, Uri};
use axum::response::Response;
use base64::Engine;
use base64::engine::{Simd, general_purpose};
use meterchain_mempool::{AdmissionResult, Origin};
use meterchain_models::{
    ReceiptDetail, SubmissionResults, TransactionResult, TransactionStatus, schema,
};
use meterchain_types::{Refusal, SignedTransaction, TransactionId, decode};
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use crate::certified_blocks::wait_for_receipt_state;
use crate::config::MAX_BATCH_SIZE;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query, parse_query};
use crate::limits::{Connection, Resource};
use crate::payload::Payload;
use crate::request_body::RequestBody;
use crate::request_scope::RequestScope;
use crate::transaction_status::{StatusTracker, create_refused_result, create_result};

pub const TRANSACTIONS_PATH: &str = "/v1/transactions";
/// Exceeds the longest lifetime, so it elapses only while no block becomes final.
const MAX_WAIT_MS: u64 = 330_000;
/// The memory of one transaction's result and registration, without what its ABI decodes.
const RESULT_BYTES: usize = 512;

/// What a request waits for.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitCondition {
    Final,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StatusOptions {
    /// Answer once every transaction is final, expired or refused.
    wait: Option<WaitCondition>,
    /// Stop waiting after this time and return the current statuses. The default and the maximum are 330000.
    timeout_ms: Option<u64>,
    receipts: Option<ReceiptDetail>,
}

impl StatusOptions {
    /// Returns `None` if the request does not wait.
    fn compute_deadline(&self) -> Option<Instant> {
        let timeout = Duration::from_millis(self.timeout_ms.unwrap_or(u64::MAX).min(MAX_WAIT_MS));
        self.wait
            .map(|WaitCondition::Final| Instant::now() + timeout)
    }

    fn create_tracker<'a>(
        &self,
        context: &'a Arc<Context>,
        connection: &'a Arc<Connection>,
        results: Vec<TransactionResult>,
    ) -> StatusTracker<'a> {
        StatusTracker {
            context,
            connection,
            lease: connection.acquire_lease(Resource::Bytes, results.len() * RESULT_BYTES),
            detail: self.receipts.unwrap_or_default(),
            results,
        }
    }
}

/// The body of `POST /v1/transactions`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Submission<'a> {
    /// Signed transactions in base64.
    #[serde(borrow)]
    #[schema(value_type = Vec<String>, max_items = 1000)]
    transactions: Vec<Base64Text<'a>>,
}

/// Borrows from the request body unless the text has JSON escapes.
#[derive(Deserialize)]
struct Base64Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// Submit signed transactions. Sending the same bytes again is safe
#[utoipa::path(
    post,
    path = TRANSACTIONS_PATH,
    operation_id = "submitTransactions",
    params(StatusOptions),
    request_body = Submission,
    responses((status = OK, body = SubmissionResults))
)]
pub async fn submit_transactions(
    RequestScope {
        context,
        connection,
        head,
    }: RequestScope,
    uri: Uri,
    body: Body,
) -> ApiResult<Response> {
    drop(head);
    let body = RequestBody::receive(&context, &connection, body).await?;
    answer_submission(&context, &connection, uri, body).await
}

/// An error means that no transaction was admitted.
pub async fn answer_submission(
    context: &Arc<Context>,
    connection: &Arc<Connection>,
    uri: Uri,
    body: RequestBody,
) -> ApiResult<Response> {
    let options: StatusOptions = parse_query(&uri)?;
    // The URI refers to the connection's read buffer, which could otherwise not be reused.
    drop(uri);
    let deadline = options.compute_deadline();
    let (results, transactions) = decode_submission(context, connection, &body)?;
    let mut tracker = options.create_tracker(context, connection, results);
    admit_transactions(context, connection, &mut tracker.results, transactions).await;
    drop(body);
    match deadline {
        Some(deadline) => tracker.wait_until_decided(deadline).await,
        // A failed lookup leaves a result `pending` or `unknown`.
        None => drop(tracker.update_results().await),
    }
    let results = SubmissionResults {
        results: tracker.results,
    };
    Ok(Payload::from_json(&results).into_leased_response(tracker.lease))
}

/// Returns a result for each item, and the transactions of the results that have an id.
fn decode_submission(
    context: &Context,
    connection: &Connection,
    body: &RequestBody,
) -> ApiResult<(Vec<TransactionResult>, Vec<SignedTransaction>)> {
    context.get_head().check_caught_up()?;
    if context
        .refusal_budget
        .should_shed_request(&connection.last_refusal, Instant::now().into())
    {
        (context.services.record_refusal)("overloaded");
        return Err(ApiError::overloaded(
            "the mempool has no room for this connection's transactions; retry later or at another node",
        ));
    }
    let Submission {
        transactions: texts,
    } = body.parse_json()?;
    if texts.len() > MAX_BATCH_SIZE {
        let message = format!(
            "expected at most {MAX_BATCH_SIZE} transactions, got {}",
            texts.len()
        );
        return Err(ApiError::new(
            StatusCode::BAD_REQUEST,
            "batch_too_large",
            message,
        ));
    }
    context
        .rates
        .charge_requests(connection.client, texts.len().saturating_sub(1))?;
    let (mut transactions, mut buffer) = (Vec::with_capacity(texts.len()), Vec::new());
    let results =
        texts.iter().map(
            |Base64Text(text)| match decode_transaction(text, &mut buffer) {
                Ok(transaction) => {
                    let result = create_result(Some(transaction.id()), TransactionStatus::Unknown);
                    transactions.push(transaction);
                    result
                }
                Err(refusal) => record_refusal(context, None, refusal),
            },
        );
    Ok((results.collect(), transactions))
}

/// Sets the status of each result that has an id. One that may be final or expired stays `unknown`.
async fn admit_transactions(
    context: &Context,
    connection: &Connection,
    results: &mut [TransactionResult],
    transactions: Vec<SignedTransaction>,
) {
    let is_behind_receipt = || {
        let receipt_height = (context.certified_blocks).get_receipt_height(connection.client);
        receipt_height > context.get_head().chain_state.header.height
    };
    let submit = |transactions, is_behind_receipt: bool| {
        let origin = match is_behind_receipt || context.get_head().may_be_outdated() {
            true => Origin::StaleClient,
            false => Origin::Client,
        };
        context.services.admission.submit(transactions, origin)
    };
    let copies = is_behind_receipt().then(|| transactions.clone());
    let mut admissions = submit(transactions, copies.is_some()).await;
    // A transaction may need the effects of one whose receipt its client has, such as a new key.
    if let Some(transactions) = copies
        && admissions.contains(&AdmissionResult::Refused(Refusal::NotReady {}))
    {
        Box::pin(wait_for_receipt_state(context, connection.client)).await;
        admissions = Box::pin(submit(transactions, is_behind_receipt())).await;
    }
    let head = context.get_head();
    let state = &head.chain_state;
    // In a pool with room, the cause of `pending_limit` is the sender's allowance.
    let is_nearly_full = LazyCell::new(|| context.services.mempool.is_nearly_full());
    let mut capacity_refusal_count = 0;
    let decoded_results = results
        .iter_mut()
        .filter_map(|result| Some((result.id?, result)));
    for ((id, result), admission) in decoded_results.zip(admissions) {
        match admission {
            AdmissionResult::Pending => result.status = TransactionStatus::Pending,
            AdmissionResult::Final => {}
            // Admission forgets an id at its expiry, and under overload does not look it up.
            AdmissionResult::Refused(Refusal::Expired { .. }) => {}
            AdmissionResult::Refused(_)
                if id.expiry_slot() <= state.header.slot || state.history.contains(&id) => {}
            AdmissionResult::Refused(refusal) => {
                capacity_refusal_count += u32::from(match refusal {
                    Refusal::MempoolFull {} => true,
                    Refusal::PendingLimit { .. } => *is_nearly_full,
                    _ => false,
                });
                *result = record_refusal(context, Some(id), refusal);
            }
        }
    }
    (context.refusal_budget).charge_refusals(
        &connection.last_refusal,
        capacity_refusal_count,
        Instant::now().into(),
    );
}

fn record_refusal(
    context: &Context,
    id: Option<TransactionId>,
    refusal: Refusal,
) -> TransactionResult {
    (context.services.record_refusal)(refusal.code());
    create_refused_result(id, refusal.into())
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

/// The status of a transaction
#[utoipa::path(
    get,
    path = "/v1/transactions/{id}",
    operation_id = "getTransaction",
    params(("id" = schema::Hash, Path), StatusOptions),
    responses((status = OK, body = TransactionResult))
)]
pub async fn get_transaction(
    RequestScope {
        context,
        connection,
        head,
    }: RequestScope,
    Path(id): Path<TransactionId>,
    Query(options): Query<StatusOptions>,
) -> ApiResult<Response> {
    head.check_caught_up()?;
    drop(head);
    let deadline = options.compute_deadline();
    // A transaction reaches the head before it leaves the mempool, so this order cannot miss it.
    let status = match context.services.mempool.contains(&id) {
        true => TransactionStatus::Pending,
        false => TransactionStatus::Unknown,
    };
    let mut tracker =
        options.create_tracker(&context, &connection, vec![create_result(Some(id), status)]);
    tracker.update_results().await?;
    if let Some(deadline) = deadline {
        tracker.wait_until_decided(deadline).await;
    }
    match tracker.results.remove(0) {
        TransactionResult {
            error: Some(body), ..
        } => Err(ApiError {
            status: StatusCode::GONE,
            body: body.into(),
        }),
        result => Ok(Payload::from_json(&result).into_leased_response(tracker.lease)),
    }
}
