//! Accounts and their history.

use axum::Json;
use meterchain_chain::ChainState;
use meterchain_metering::window::{compute_usage, find_retry_slot};
use meterchain_storage::HistoryCursor;
use meterchain_types::{Account, Name, Outcome, PRECISION, Refusal, get_block_time_us, state_key};
use serde::Deserialize;
use serde_json::{Value, json};

use super::proof::create_proof;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{PageLimit, Path, Query};
use crate::json::{JsonObject, JsonText, ReceiptDetail, ReceiptWriter};
use crate::request_scope::RequestScope;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountOptions {
    #[serde(default)]
    proof: bool,
    /// Requests the first slot in which this much allowance is available.
    required_us: Option<u64>,
}

pub async fn get_account(
    scope: RequestScope,
    Path(name): Path<Name>,
    Query(options): Query<AccountOptions>,
) -> ApiResult<Json<Value>> {
    scope
        .read_state(move |_, head| describe_account(head, name, &options))
        .await
        .map(Json)
}

fn describe_account(head: &ChainState, name: Name, options: &AccountOptions) -> ApiResult<Value> {
    let account = load_account(head, name)?;
    let (window, slot) = (&account.window, head.header.slot);
    let usage = compute_usage(window, slot).map_err(ApiError::internal)?;
    let mut response = json!({
        "name": name,
        "height": head.header.height,
        "slot": slot,
        "cpu": {
            "allowance_us": window.allowance_us.to_string(),
            "used_us": usage.used_us.to_string(),
            "available_us": usage.available_us.to_string(),
            "scaled_usage": window.scaled_usage.to_string(),
            "last_charged_slot": window.last_charged_slot,
        },
        "keys": account.keys,
        "threshold": account.threshold,
        "can_deploy": account.can_deploy,
        "storage_quota_bytes": account.storage_quota_bytes.to_string(),
    });
    if let Some(required_us) = options.required_us {
        response["cpu"]["retry_slot"] =
            json!(find_retry_slot(window, slot, required_us).map_err(ApiError::internal)?);
    }
    if options.proof {
        response["proof"] = create_proof(head, &state_key::account(&name))?;
    }
    Ok(response)
}

pub fn load_account(head: &ChainState, name: Name) -> ApiResult<Account> {
    Ok(head
        .get_account(&name)?
        .ok_or(Refusal::UnknownAccount { account: name })?)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryOptions {
    cursor: Option<String>,
    #[serde(default)]
    limit: PageLimit,
}

pub async fn list_history(
    scope: RequestScope,
    Path(name): Path<Name>,
    Query(options): Query<HistoryOptions>,
) -> ApiResult<JsonText> {
    let cursor = options.cursor.map(|text| text.parse()).transpose();
    let cursor = cursor.map_err(|_| ApiError::invalid_cursor())?;
    scope
        .read_state(move |context, head| render_history(context, head, name, cursor, options.limit))
        .await
}

fn render_history(
    context: &Context,
    head: &ChainState,
    name: Name,
    cursor: Option<HistoryCursor>,
    limit: PageLimit,
) -> ApiResult<JsonText> {
    load_account(head, name)?;
    let history = &context.services.history;
    let page = history.read_account_history(&name, cursor, limit.0)?;
    // The history can be ahead of the head, whose state has the ABIs.
    let transactions = page
        .transactions
        .iter()
        .filter(|stored| stored.height <= head.header.height);
    let mut receipts = ReceiptWriter::new(&context.abis, &head.state, ReceiptDetail::Full);
    let mut output = Vec::new();
    JsonObject::open(&mut output)
        .write_value("name", &name)
        .write_value("height", &head.header.height)
        .write_value("first_height", &history.get_first_height()?.unwrap_or(0))
        .write_value(
            "next_cursor",
            &page.next_cursor.map(|cursor| cursor.to_string()),
        )
        .write_objects("transactions", transactions, |object, stored| {
            let receipt = &stored.entry.receipt;
            // A rejection stores no decay, so its `scaled_usage` belongs to an earlier slot.
            let is_charged = receipt.outcome() != Outcome::Rejected;
            let used_us =
                is_charged.then(|| receipt.scaled_usage.div_ceil(PRECISION.into()).to_string());
            object
                .write_value("time_us", &get_block_time_us(stored.slot))
                .write_value("scaled_usage_after", &receipt.scaled_usage.to_string())
                .write_value("used_us_after", &used_us);
            receipts.write_receipt(object, stored.height, stored.slot, &stored.entry)
        });
    Ok(JsonText(output))
}
