//! Submitting transactions and querying their status.

use std::borrow::Cow;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use ahash::{HashMap, HashSet};
use axum::body::Body;
use axum::http::Uri;
use axum::response::Response;
use base64::Engine;
use base64::engine::{Simd, general_purpose};
use meterchain_models::{
    ErrorBody, ReceiptDetail, SubmissionResults, TransactionResult, TransactionStatus, schema,
};
use meterchain_types::{Refusal, SignedTransaction, TransactionId, decode};
use serde::Deserialize;
use smallvec::SmallVec;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use utoipa::{IntoParams, ToSchema};

use crate::caller::{Caller, WAIT_GRACE_PERIOD};
use crate::config::MAX_BATCH_SIZE;
use crate::error::{ApiError, ApiResult};
use crate::feeds::submission::{
    MinHeights, admit_transactions, check_submissions_allowed, record_refusal,
};
use crate::feeds::transaction_tracker::{RESULT_BYTES, TransactionTracker, create_result};
use crate::http::consistency::{REFUSAL_HEIGHT, wait_for_head};
use crate::http::extract::{Path, Query, parse_query};
use crate::http::request_body::{REQUEST_OVERHEAD_BYTES, RequestBody};
use crate::http::request_scope::RequestScope;
use crate::limits::{Lease, Resource};
use crate::payload::Payload;

pub const TRANSACTIONS_PATH: &str = "/v1/transactions";
/// Exceeds the longest lifetime, so it elapses only while no block becomes final.
const MAX_WAIT_MS: u64 = 330_000;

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
    /// With `wait`, stop waiting after this time and return the current statuses. The default and the maximum are 330000.
    #[param(maximum = 330_000)]
    timeout_ms: Option<u64>,
    receipts: Option<ReceiptDetail>,
}

impl StatusOptions {
    /// Returns `None` if the request does not wait.
    fn compute_deadline(&self) -> ApiResult<Option<Instant>> {
        match (self.wait, self.timeout_ms) {
            (None, None) => Ok(None),
            (None, Some(_)) => Err(ApiError::malformed("timeout_ms requires wait=final")),
            (Some(WaitCondition::Final), timeout_ms) => match timeout_ms.unwrap_or(MAX_WAIT_MS) {
                timeout_ms @ ..=MAX_WAIT_MS => {
                    Ok(Some(Instant::now() + Duration::from_millis(timeout_ms)))
                }
                timeout_ms => Err(ApiError::malformed(format!(
                    "timeout_ms: expected at most {MAX_WAIT_MS}, got {timeout_ms}"
                ))),
            },
        }
    }
}

/// The results of one request. They are never ahead of the applied state, so that the client's next
/// request finds their effects.
struct ResultSet<'a> {
    caller: &'a Caller,
    tracker: TransactionTracker,
    results: Vec<TransactionResult>,
    /// The indexes of the results that have each undecided id.
    undecided: HashMap<TransactionId, SmallVec<[usize; 1]>>,
    /// Grows with the receipts, which are decoded as each block arrives so that no block is kept.
    lease: Lease,
}

impl<'a> ResultSet<'a> {
    fn new(caller: &'a Caller, options: &StatusOptions, results: Vec<TransactionResult>) -> Self {
        let detail = options.receipts.unwrap_or_default();
        let mut tracker = TransactionTracker::new(caller.clone(), Arc::default(), detail);
        let mut undecided: HashMap<_, SmallVec<_>> = HashMap::default();
        undecided.reserve(results.len());
        tracker.reserve_watches(results.len());
        for (index, result) in results.iter().enumerate() {
            if let Some(id) = (result.id).filter(|_| result.status != TransactionStatus::Refused) {
                tracker.watch_transaction(id, result.status == TransactionStatus::Pending);
                undecided.entry(id).or_default().push(index);
            }
        }
        let is_admitted =
            (results.iter()).any(|result| result.status == TransactionStatus::Pending);
        let byte_count = REQUEST_OVERHEAD_BYTES + results.len() * RESULT_BYTES;
        Self {
            lease: (caller.connection).acquire_wait_lease(byte_count, is_admitted),
            caller,
            tracker,
            results,
            undecided,
        }
    }

    /// Decides what the final blocks decide until `deadline`, by default now. After an error, the
    /// undecided results keep their status.
    async fn decide_results(&mut self, deadline: Option<Instant>) -> ApiResult<()> {
        if let Some(deadline) = deadline {
            let caller = self.caller;
            let dismissal = async {
                caller.wait_until_unavailable().await;
                // A draining node still applies blocks, so the next one usually ends the wait.
                if caller.connection.is_draining() {
                    Box::pin(sleep(WAIT_GRACE_PERIOD)).await;
                }
            };
            let duration = deadline.saturating_duration_since(Instant::now());
            tokio::select! {
                biased;
                () = self.wait_for_decisions() => return Ok(()),
                _ = timeout(duration, dismissal) => {}
            }
        }
        Box::pin(self.search_final_blocks()).await
    }

    async fn wait_for_decisions(&mut self) {
        self.take_decisions();
        while !self.tracker.is_empty() {
            // A lookup that finds its queue full is repeated.
            let _ = self.tracker.wait_for_progress().await;
            self.take_decisions();
        }
    }

    async fn search_final_blocks(&mut self) -> ApiResult<()> {
        let height = find_latest_certified_height(self.caller, self.undecided.keys().copied());
        let outcome = match height {
            Some(height) => wait_for_certified_block(self.caller, height, None).await,
            None => Ok(()),
        };
        // The notices of the latest applied block may not have arrived yet.
        (self.undecided.keys()).for_each(|id| self.tracker.watch_transaction(*id, false));
        self.take_decisions();
        while self.tracker.is_searching() {
            self.tracker.wait_for_progress().await?;
            self.take_decisions();
        }
        outcome
    }

    /// Gives `error` to each undecided transaction that is final or that the node does not hold,
    /// because `unknown` without one means that the node has searched its blocks.
    fn report_failed_search(&mut self, certified_ids: &HashSet<TransactionId>, error: &ApiError) {
        let state = &self.caller.context.source.get_head().chain_state;
        let is_final =
            |id| certified_ids.contains(id) || self.caller.context.source.is_final(state, id);
        for (id, indexes) in &self.undecided {
            for index in indexes {
                let result = &mut self.results[*index];
                if is_final(id) {
                    result.status = TransactionStatus::Final;
                }
                if result.status != TransactionStatus::Pending {
                    result.error = Some((*error.body).clone());
                }
            }
        }
    }

    fn take_decisions(&mut self) {
        while let Some(decision) = self.tracker.take_decision() {
            let indexes = (decision.result.id).and_then(|id| self.undecided.remove(&id));
            let indexes = indexes.unwrap_or_default();
            self.lease
                .add_amount(indexes.len() * decision.decoded_bytes);
            let copies = std::iter::repeat_n(decision.result, indexes.len());
            for (index, result) in indexes.into_iter().zip(copies) {
                self.results[index] = result;
            }
        }
    }
}

fn find_latest_certified_height(
    caller: &Caller,
    ids: impl Iterator<Item = TransactionId>,
) -> Option<u64> {
    let applied_height = caller.context.source.get_head().chain_state.header.height;
    ids.filter_map(|id| caller.context.find_certified_height(&id, applied_height))
        .max()
}

/// A socket may have reported a transaction of a certified block, which therefore must not be
/// reported as undecided. This fails with `not_ready` unless the block at `height` is applied by
/// `deadline` or soon after it.
async fn wait_for_certified_block(
    caller: &Caller,
    height: u64,
    deadline: Option<Instant>,
) -> ApiResult<()> {
    if let Some(deadline) = deadline {
        tokio::select! {
            _ = timeout_at(deadline, caller.context.source.wait_for_height(height)) => {}
            () = caller.wait_until_unavailable() => {}
        }
    }
    caller.check_availability()?;
    wait_for_head(&caller.context, height).await.map(drop)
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
    responses((
        status = OK,
        body = SubmissionResults,
        headers(("Meterchain-Refusal-Height" = u64, description = "Present if a result is `refused`: no older state has judged it."))
    ))
)]
pub async fn submit_transactions(scope: RequestScope, uri: Uri, body: Body) -> ApiResult<Response> {
    let caller = scope.into_caller();
    let body = RequestBody::receive(&caller.context, &caller.connection, body).await?;
    answer_submission(caller, uri, body).await
}

/// An error means that no transaction was admitted.
pub async fn answer_submission(caller: Caller, uri: Uri, body: RequestBody) -> ApiResult<Response> {
    let options: StatusOptions = parse_query(&uri)?;
    // The URI refers to the connection's read buffer, which could otherwise not be reused.
    drop(uri);
    let deadline = options.compute_deadline()?;
    let (mut results, transactions) = decode_submission(&caller, &body)?;
    let lease = (caller.connection).acquire_lease(Resource::Bytes, results.len() * RESULT_BYTES);
    let applied_height = caller.context.source.get_head().chain_state.header.height;
    let certified_ids: HashSet<_> = (transactions.iter().map(SignedTransaction::id))
        .filter(|id| {
            caller
                .context
                .find_certified_height(id, applied_height)
                .is_some()
        })
        .collect();
    // With nothing to admit, the request may fail, so that the client gets its receipts elsewhere.
    if (transactions.iter()).all(|transaction| certified_ids.contains(&transaction.id()))
        && let Some(height) = find_latest_certified_height(&caller, certified_ids.iter().copied())
    {
        Box::pin(wait_for_certified_block(&caller, height, deadline)).await?;
    }
    // The client may have seen any applied block.
    let height = caller.context.source.get_head().chain_state.header.height;
    let min_heights = MinHeights {
        admission: height,
        refusal: height,
    };
    let admitted = admit_transactions(&caller, transactions, min_heights).await;
    drop((body, lease));
    for (result, admitted) in
        (results.iter_mut().filter(|result| result.id.is_some())).zip(admitted)
    {
        *result = admitted;
    }
    let mut set = ResultSet::new(&caller, &options, results);
    if let Err(error) = set.decide_results(deadline).await {
        set.report_failed_search(&certified_ids, &error);
    }
    let mut results = set.results;
    // The node can have become stale since the admission, so the refusals and the headers share a sample.
    let freshness = caller.context.source.get_head().get_freshness();
    if freshness.stale {
        results.iter_mut().for_each(withdraw_refusal_by_state);
    }
    let has_refusal = (results.iter()).any(|result| result.status == TransactionStatus::Refused);
    let mut response =
        Payload::from_json(&SubmissionResults { results }).into_response(&caller.connection);
    if has_refusal {
        response.headers_mut().insert(REFUSAL_HEIGHT, height.into());
    }
    response.extensions_mut().insert(freshness);
    Ok(response)
}

/// Replaces a refusal with `not_ready`, unless a stale node makes it too.
fn withdraw_refusal_by_state(result: &mut TransactionResult) {
    let depends_on_state = |error: &ErrorBody| match error.code.as_str() {
        "mempool_full" | "not_ready" | "overloaded" | "sender_throttled" => false,
        // A key that lacks authority has the same code, and names its account.
        "invalid_signature" => error.details.get("account").is_some(),
        "wrong_incarnation" => !error.retryable,
        _ => result.id.is_some(),
    };
    if result.status == TransactionStatus::Refused
        && result.error.as_ref().is_some_and(depends_on_state)
    {
        result.error = Some(*ApiError::from(Refusal::NotReady {}).body);
    }
}

/// Returns a result for each item, and the transactions of the results that have an id.
fn decode_submission(
    caller: &Caller,
    body: &RequestBody,
) -> ApiResult<(Vec<TransactionResult>, Vec<SignedTransaction>)> {
    check_submissions_allowed(caller)?;
    let Submission {
        transactions: texts,
    } = body.parse_json()?;
    if texts.len() > MAX_BATCH_SIZE {
        return Err(ApiError::batch_too_large(texts.len()));
    }
    let context = &caller.context;
    caller.charge_requests(texts.len().saturating_sub(1))?;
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
    scope: RequestScope,
    Path(id): Path<TransactionId>,
    Query(options): Query<StatusOptions>,
) -> ApiResult<Response> {
    scope.head.check_caught_up()?;
    let (caller, deadline) = (scope.into_caller(), options.compute_deadline()?);
    // A transaction reaches the head before it leaves the mempool, so this order cannot miss it.
    let services = caller.context.get_node_services();
    let status = match services.is_ok_and(|services| services.mempool.contains(&id)) {
        true => TransactionStatus::Pending,
        false => TransactionStatus::Unknown,
    };
    let mut set = ResultSet::new(&caller, &options, vec![create_result(Some(id), status)]);
    set.decide_results(deadline).await?;
    if set.tracker.is_pending_upstream(&id) {
        set.results[0].status = TransactionStatus::Pending;
    }
    match set.results.remove(0) {
        TransactionResult {
            error: Some(body), ..
        } => Err(ApiError::from_search_failure(body)),
        result => Ok(Payload::from_json(&result).into_response(&caller.connection)),
    }
}
