//! Accounts and their history.

use axum::response::Response;
use meterchain_chain::records::{read_account, read_sponsored_usage};
use meterchain_metering::window::{compute_usage, find_retry_slot};
use meterchain_models::{AccountHistory, AccountInfo, CpuUsage, HistoryEntry, RoleInfo, schema};
use meterchain_storage::HistoryCursor;
use meterchain_types::{
    Account, Name, Outcome, PRECISION, Refusal, UsageWindow, get_block_time_us, state_key,
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::proof::create_proof;
use crate::error::{ApiError, ApiResult};
use crate::extract::{PageLimit, Path, Query};
use crate::pinned_state::{PinnedState, read_pinned};
use crate::receipts::ReceiptDecoder;
use crate::request_scope::RequestScope;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountOptions {
    /// Read the state after this block, which must be one of the last ten minutes.
    height: Option<u64>,
    /// Include a Merkle proof against the state root.
    proof: Option<bool>,
    /// Include `cpu.retry_slot` for this `max_cpu_us`.
    required_us: Option<u64>,
    /// Include `sponsored_cpu` for this sponsor.
    #[param(value_type = Option<schema::Name>)]
    sponsor: Option<Name>,
}

/// An account, with its usage decayed to the final slot
#[utoipa::path(
    get,
    path = "/v1/accounts/{name}",
    operation_id = "getAccount",
    params(("name" = schema::Name, Path, example = "player0"), AccountOptions),
    responses((status = OK, body = AccountInfo))
)]
pub async fn get_account(
    scope: RequestScope,
    Path(name): Path<Name>,
    Query(options): Query<AccountOptions>,
) -> ApiResult<Response> {
    let scope = scope.wait_for_state(options.height).await?;
    scope
        .read_json(move |scope| describe_account(scope, name, &options))
        .await
}

fn describe_account(
    scope: &RequestScope,
    name: Name,
    options: &AccountOptions,
) -> ApiResult<AccountInfo> {
    let pinned = scope.pin_state(options.height)?;
    let account = load_account(scope, &pinned, name)?;
    let slot = pinned.slot;
    let describe_window = |window: &UsageWindow| describe_usage(window, slot, options.required_us);
    let sponsored_cpu = options.sponsor.map(|sponsor_name| {
        let sponsor = load_account(scope, &pinned, sponsor_name)?;
        describe_window(&read_pinned!(scope, pinned, |state| read_sponsored_usage(
            state,
            &sponsor_name,
            &sponsor,
            &name
        ))?)
    });
    let role = account.role.as_ref().map(|grant| {
        describe_window(&grant.window).map(|usage| RoleInfo {
            rights: grant.role,
            available_action_count: usage.available_us,
        })
    });
    let proof = (options.proof == Some(true))
        .then(|| create_proof(&scope.head.chain_state, &pinned, &state_key::account(&name)));
    Ok(AccountInfo {
        name,
        height: pinned.height,
        slot,
        cpu: describe_window(&account.window)?,
        keys: account.keys.to_vec(),
        threshold: account.threshold,
        can_deploy: account.can_deploy,
        storage_quota_bytes: account.storage_quota_bytes,
        is_banned: account.is_banned,
        unpaid_us: account.unpaid_us,
        role: role.transpose()?,
        sponsorship: account.sponsorship,
        sponsored_cpu: sponsored_cpu.transpose()?,
        proof: proof.transpose()?,
    })
}

fn describe_usage(
    window: &UsageWindow,
    slot: u64,
    required_us: Option<u64>,
) -> ApiResult<CpuUsage> {
    let usage = compute_usage(window, slot).map_err(ApiError::internal)?;
    let retry_slot = required_us.map(|required_us| find_retry_slot(window, slot, required_us));
    Ok(CpuUsage {
        allowance_us: window.allowance_us,
        used_us: usage.used_us,
        available_us: usage.available_us,
        scaled_usage: window.scaled_usage,
        last_charged_slot: window.last_charged_slot,
        retry_slot: (retry_slot.transpose().map_err(ApiError::internal)?).flatten(),
    })
}

pub fn load_account(scope: &RequestScope, pinned: &PinnedState, name: Name) -> ApiResult<Account> {
    let account = read_pinned!(scope, pinned, |state| read_account(state, &name))?;
    Ok(account.ok_or(Refusal::UnknownAccount { account: name })?)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryOptions {
    /// The `next_cursor` of the previous page.
    #[param(pattern = "^[0-9]{1,19}-[0-9]{1,9}$")]
    cursor: Option<String>,
    #[serde(default)]
    #[param(value_type = Option<u32>, minimum = 1, maximum = 1000)]
    limit: PageLimit,
}

/// An account's transactions, newest first, with the usage after each charge
#[utoipa::path(
    get,
    path = "/v1/accounts/{name}/history",
    operation_id = "listAccountHistory",
    params(("name" = schema::Name, Path, example = "player0"), HistoryOptions),
    responses((status = OK, body = AccountHistory))
)]
pub async fn list_history(
    scope: RequestScope,
    Path(name): Path<Name>,
    Query(options): Query<HistoryOptions>,
) -> ApiResult<Response> {
    let cursor = options.cursor.map(|text| text.parse()).transpose();
    let cursor = cursor.map_err(|_| ApiError::invalid_cursor())?;
    scope.head.check_caught_up()?;
    scope
        .read_json(move |scope| describe_history(scope, name, cursor, options.limit))
        .await
}

fn describe_history(
    scope: &RequestScope,
    name: Name,
    cursor: Option<HistoryCursor>,
    limit: PageLimit,
) -> ApiResult<AccountHistory> {
    load_account(scope, &scope.pin_state(None)?, name)?;
    let (context, height) = (&scope.context, scope.get_height());
    let page = context
        .services
        .history
        .read_account_history(&name, cursor, limit.0)?;
    let mut decoder = ReceiptDecoder::new(&context.abis, &scope.head.chain_state);
    // The history can be ahead of the head, whose state has the ABIs.
    let transactions = page
        .transactions
        .iter()
        .filter(|stored| stored.height <= height)
        .map(|stored| {
            let receipt = &stored.entry.receipt;
            // A rejection stores no decay, so its `scaled_usage` belongs to an earlier slot.
            let is_charged = receipt.outcome() != Outcome::Rejected
                && stored.entry.transaction.get_payer() == name;
            HistoryEntry {
                receipt: decoder.decode_receipt(stored.into()),
                time_us: get_block_time_us(stored.slot).unwrap_or(u64::MAX),
                scaled_usage_after: receipt.scaled_usage,
                used_us_after: is_charged
                    .then(|| receipt.scaled_usage.div_ceil(PRECISION.into()).to_string()),
            }
        });
    Ok(AccountHistory {
        name,
        height,
        first_height: context.get_first_height()?,
        next_cursor: page.next_cursor.map(|cursor| cursor.to_string()),
        transactions: transactions.collect(),
    })
}
