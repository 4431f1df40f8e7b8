//! The calls that contracts have scheduled.

use axum::response::Response;
use meterchain_chain::records::read_contract;
use meterchain_chain::scheduled::{find_wait_reason, list_scheduled_calls, read_scheduled_call};
use meterchain_models::{ScheduledCall, ScheduledCallFailure, ScheduledCallPage, schema};
use meterchain_types::{Name, ScheduledCallId};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::error::{ApiError, ApiResult};
use crate::http::extract::{PageLimit, Path, Query};
use crate::http::request_scope::RequestScope;
use crate::queries::receipts::ReceiptDecoder;

/// A page ends early once it has decoded this many bytes.
const MAX_PAGE_BYTES: usize = 256 << 10;
/// The number of records that are in memory at once.
const SCAN_LENGTH: usize = 64;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ScheduledCallFilter {
    /// With `key`: only that call, if it is pending.
    #[param(value_type = Option<schema::Name>)]
    action: Option<Name>,
    /// The key of that call.
    #[param(value_type = Option<schema::Decimal>)]
    key: Option<u64>,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<schema::Hex>)]
    cursor: Option<String>,
    #[serde(default)]
    #[param(value_type = Option<u32>, minimum = 1, maximum = 1000)]
    limit: PageLimit,
}

/// A contract's scheduled calls that have not taken effect yet
#[utoipa::path(
    get,
    path = "/v1/contracts/{name}/scheduled-calls",
    operation_id = "listScheduledCalls",
    params(("name" = schema::Name, Path, example = "arcade"), ScheduledCallFilter),
    responses((status = OK, body = ScheduledCallPage))
)]
pub async fn list_calls(
    scope: RequestScope,
    Path(contract): Path<Name>,
    Query(filter): Query<ScheduledCallFilter>,
) -> ApiResult<Response> {
    let scope = scope.wait_for_state(None).await?;
    scope
        .read_json(move |scope| read_page(scope, contract, &filter))
        .await
}

fn parse_cursor(contract: Name, text: &str) -> ApiResult<(ScheduledCallId, u64)> {
    (hex::decode(text).ok())
        .and_then(|key| ScheduledCallId::from_queue_key(&key))
        .filter(|(id, _)| id.contract == contract)
        .ok_or_else(ApiError::invalid_cursor)
}

fn read_page(
    scope: &RequestScope,
    contract: Name,
    filter: &ScheduledCallFilter,
) -> ApiResult<ScheduledCallPage> {
    let head = &scope.head.chain_state;
    let (state, slot) = (&head.state, head.header.slot);
    read_contract(state, &contract)?.ok_or_else(|| ApiError::unknown_contract(contract))?;
    let wait_reason = match &head.epoch.get_rules()?.scheduled_calls {
        Some(rules) => {
            let max_cpu_us = rules.get_max_cpu_us(&head.epoch.parameters);
            find_wait_reason(state, &contract, max_cpu_us, slot)?
        }
        None => None,
    };
    let mut page = ScheduledCallPage {
        height: head.header.height,
        slot,
        wait_reason: wait_reason.map(|reason| reason.as_str().into()),
        calls: Vec::new(),
        next_cursor: None,
    };
    let mut decoder = ReceiptDecoder::new(&scope.context.source.abis, head);
    match (filter.action, filter.key, &filter.cursor) {
        (None, None, _) => {}
        (Some(action), Some(key), None) => {
            let id = ScheduledCallId {
                contract,
                action,
                key,
            };
            let call = read_scheduled_call(state, &id)?;
            (page.calls).extend(call.map(|call| describe_call(&mut decoder, id, &call, slot)));
            return Ok(page);
        }
        _ => {
            let message = "action and key need each other, and exclude cursor";
            return Err(ApiError::malformed(message));
        }
    }
    let mut cursor = (filter.cursor.as_ref())
        .map(|text| parse_cursor(contract, text))
        .transpose()?;
    loop {
        let calls = list_scheduled_calls(state, &contract, cursor, SCAN_LENGTH)?;
        for (id, call) in &calls {
            if page.calls.len() == filter.limit.0 || decoder.decoded_bytes > MAX_PAGE_BYTES {
                page.next_cursor = cursor.map(|(id, slot)| hex::encode(id.to_queue_key(slot)));
                return Ok(page);
            }
            cursor = Some((*id, call.due_slot));
            page.calls
                .push(describe_call(&mut decoder, *id, call, slot));
        }
        if calls.len() < SCAN_LENGTH {
            return Ok(page);
        }
    }
}

/// The call will run the active code, so the ABI at `slot` gives its arguments their meaning.
fn describe_call(
    decoder: &mut ReceiptDecoder<'_>,
    id: ScheduledCallId,
    call: &meterchain_types::ScheduledCall,
    slot: u64,
) -> ScheduledCall {
    let (args, args_hex) = decoder.decode_args(id.contract, id.action, &call.args, slot);
    ScheduledCall {
        action: id.action,
        key: id.key.to_string(),
        due_slot: call.due_slot.to_string(),
        args,
        args_hex,
        failure: call.failure.map(|failure| ScheduledCallFailure {
            attempt_count: failure.attempt_count,
            transaction_id: failure.transaction_id,
            error_code: failure.error_code.as_str().into(),
            error_details: decoder
                .describe_error(failure.error_code, failure.transaction_id.expiry_slot()),
        }),
    }
}
