//! Calls after a draw.

use axum::http::StatusCode;
use axum::response::Response;
use meterchain_chain::records::{
    OwedRecord, list_owed_calls, read_cancellation_height, read_owed_call, read_owed_call_digest,
};
use meterchain_models::{CallInfo, OwedCall, OwedCallPage, schema};
use meterchain_storage::{HistoryStore, StoredTransaction};
use meterchain_types::{
    CallId, CallProof, CallReceipt, LocalFault, Name, ResourceCost, TransactionId, encode,
    get_encoded_length,
};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::error::{ApiError, ApiResult};
use crate::http::extract::{PageLimit, Path, Query};
use crate::http::request_scope::RequestScope;
use crate::payload::Payload;
use crate::queries::receipts::{FinalEntry, ReceiptDecoder};

/// A page ends early once it has read this many records, or decoded this many bytes.
const MAX_SCANNED_COUNT: usize = 1_024;
const MAX_PAGE_BYTES: usize = 256 << 10;
/// The number of records that are in memory at once.
const SCAN_LENGTH: usize = 64;

/// A call after a draw: its first attempt, and whether it is still owed
#[utoipa::path(
    get,
    path = "/v1/calls/{id}",
    operation_id = "getCall",
    params(("id" = schema::CallId, Path)),
    responses((status = OK, body = CallInfo))
)]
pub async fn get_call(scope: RequestScope, Path(id): Path<CallId>) -> ApiResult<Response> {
    let scope = scope.wait_for_state(None).await?;
    let expiry_slot = id.transaction_id().expiry_slot();
    let reads_archive = scope
        .context
        .get_node_services()?
        .history
        .searches_archive(expiry_slot);
    let read = move |scope: &RequestScope| Ok(Payload::from_json(&describe_call(scope, id)?));
    scope.read_stored_payload(reads_archive, read).await
}

fn describe_call(scope: &RequestScope, id: CallId) -> ApiResult<CallInfo> {
    let (context, head) = (&scope.context, &scope.head.chain_state);
    let (history, transaction_id) = (context.source.get_history()?, id.transaction_id());
    let digest = read_owed_call_digest(&head.state, &id)?;
    let owed_call = (read_owed_call(&head.state, &id)?.map(OwedRecord::Call))
        .or(digest.map(OwedRecord::Digest));
    // A backfill can extend the history during the search, and pruning can shorten it.
    let was_covered = history.covers_lifetime(transaction_id.expiry_slot())?;
    // Whether a call of a later block is owed is not in this state yet.
    let stored = match history.find_transaction(&transaction_id) {
        // A retry needs no block if the state or the node has the call.
        Err(LocalFault::LostBlocks { .. }) if owed_call.is_some() => None,
        Err(LocalFault::Archive(_))
            if owed_call.is_some()
                && (digest.is_none() || history.find_kept_calls(&transaction_id)?.is_some()) =>
        {
            None
        }
        stored => stored?.filter(|stored| stored.height <= head.header.height),
    };
    let mut decoder = ReceiptDecoder::new(&context.source.abis, head);
    let receipt = (stored.as_ref())
        .and_then(|stored| decoder.decode_call(FinalEntry::from(stored), id.index()));
    let (height, sender, debtor) = match (&owed_call, &stored) {
        (Some(call), _) => (call.get_height(), call.get_sender(), call.get_debtor()),
        (None, Some(stored)) if receipt.is_some() => {
            let transaction = &stored.entry.transaction;
            (stored.height, transaction.sender, transaction.contract)
        }
        (None, None)
            if !was_covered || !history.covers_lifetime(transaction_id.expiry_slot())? =>
        {
            let subject = "the lifetime of the call's transaction";
            return Err(ApiError::history_unavailable(
                subject,
                context.source.get_first_height()?,
            ));
        }
        (None, _) => {
            let message = format!("no final block holds the call {id}");
            return Err(ApiError::new(
                StatusCode::NOT_FOUND,
                "unknown_call",
                message,
            ));
        }
    };
    let calls = match digest {
        Some(_) => find_digest_calls(history, &transaction_id, stored)?,
        None => None,
    };
    Ok(CallInfo {
        id,
        transaction_id,
        height,
        sender,
        debtor,
        is_owed: owed_call.is_some(),
        is_cancelled: read_cancellation_height(&head.state, &id)?.is_some(),
        receipt,
        proof: (calls.and_then(|calls| CallProof::new(&calls, id.index())))
            .map(|proof| hex::encode(encode(&proof))),
    })
}

/// Returns the calls that the digest of the transaction `id` stands for, also if its entry is not `stored`.
fn find_digest_calls(
    history: &HistoryStore,
    id: &TransactionId,
    stored: Option<StoredTransaction>,
) -> ApiResult<Option<Vec<CallReceipt>>> {
    Ok(match stored {
        Some(stored) => Some(stored.entry.receipt.calls.clone()),
        None => history.find_kept_calls(id)?,
    })
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct OwedCallFilter {
    /// Only the calls that this contract owes.
    #[param(value_type = Option<schema::Name>)]
    debtor: Option<Name>,
    /// Only the calls of this account's transactions.
    #[param(value_type = Option<schema::Name>)]
    sender: Option<Name>,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<schema::CallId>)]
    cursor: Option<CallId>,
    #[serde(default)]
    #[param(value_type = Option<u32>, minimum = 1, maximum = 1000)]
    limit: PageLimit,
}

/// The calls after a draw that have failed and not succeeded since
#[utoipa::path(
    get,
    path = "/v1/owed-calls",
    operation_id = "listOwedCalls",
    params(OwedCallFilter),
    responses((status = OK, body = OwedCallPage))
)]
pub async fn list_owed(
    scope: RequestScope,
    Query(filter): Query<OwedCallFilter>,
) -> ApiResult<Response> {
    let scope = scope.wait_for_state(None).await?;
    scope
        .read_json(move |scope| read_page(scope, &filter))
        .await
}

fn read_page(scope: &RequestScope, filter: &OwedCallFilter) -> ApiResult<OwedCallPage> {
    let head = &scope.head.chain_state;
    let mut decoder = ReceiptDecoder::new(&scope.context.source.abis, head);
    let mut page = OwedCallPage {
        height: head.header.height,
        calls: Vec::new(),
        undescribed_ids: Vec::new(),
        next_cursor: filter.cursor,
    };
    let history = &scope.context.get_node_services()?.history;
    // The calls of one digest follow each other, and share one lookup.
    let (mut lookup_id, mut calls, mut stored_bytes) = (None, None, 0);
    for _ in 0..MAX_SCANNED_COUNT / SCAN_LENGTH {
        let records = list_owed_calls(&head.state, page.next_cursor.as_ref(), SCAN_LENGTH)?;
        let is_last_scan = records.len() < SCAN_LENGTH;
        for (id, record) in records {
            if page.calls.len() + page.undescribed_ids.len() == filter.limit.0
                || decoder.decoded_bytes + stored_bytes > MAX_PAGE_BYTES
            {
                return Ok(page);
            }
            page.next_cursor = Some(id);
            let (debtor, sender) = (record.get_debtor(), record.get_sender());
            if filter.debtor.is_some_and(|name| name != debtor)
                || filter.sender.is_some_and(|name| name != sender)
            {
                continue;
            }
            let (call, error_code) = match &record {
                OwedRecord::Call(record) => (&record.call, Some(record.error_code)),
                OwedRecord::Digest(_) => {
                    let transaction_id = id.transaction_id();
                    if lookup_id.replace(transaction_id) != Some(transaction_id) {
                        let stored = match history.searches_archive(transaction_id.expiry_slot()) {
                            true => None,
                            false => history.find_transaction(&transaction_id)?,
                        };
                        stored_bytes += (stored.as_ref()).map_or(0, |stored| {
                            ResourceCost::of_entry(&stored.entry).bytes as usize
                        });
                        calls = find_digest_calls(history, &transaction_id, stored)?;
                        stored_bytes += calls.as_ref().map_or(0, get_encoded_length);
                    }
                    let receipt =
                        (calls.as_ref()).and_then(|calls| calls.get(usize::from(id.index())));
                    let Some(receipt) = receipt else {
                        page.undescribed_ids.push(id);
                        continue;
                    };
                    (&receipt.call, receipt.error_code)
                }
            };
            page.calls.push(OwedCall {
                // A retry runs the active code, so its ABI gives the arguments their meaning.
                call: decoder.summarize_call(id, call, error_code, head.header.slot),
                height: record.get_height(),
                sender,
                debtor,
            });
        }
        if is_last_scan {
            page.next_cursor = None;
            break;
        }
    }
    Ok(page)
}
