//! The final transactions of one sender, and their totals.

use std::collections::BTreeMap;

use axum::response::Response;
use meterchain_models::{AccountHistory, AccountTotals, ActionTotal, HistoryEntry, schema};
use meterchain_storage::{AccountHistoryPage, HistoryCursor, HistoryFilter};
use meterchain_types::{Name, Outcome, PRECISION, SLOT_DURATION_US, get_block_time_us};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::accounts::load_account;
use crate::error::{ApiError, ApiResult};
use crate::extract::{PageLimit, Path, Query};
use crate::payload::Payload;
use crate::receipts::ReceiptDecoder;
use crate::request_scope::RequestScope;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryOptions {
    /// The `next_cursor` of the previous page.
    #[param(pattern = "^[0-9]{1,19}-[0-9]{1,9}$")]
    cursor: Option<String>,
    /// The most transactions that the page covers.
    #[param(value_type = Option<u32>, minimum = 1, maximum = 1000)]
    limit: Option<PageLimit>,
    /// Only blocks at or after this time, in microseconds since the Unix epoch.
    from_time_us: Option<u64>,
    /// Only blocks before this time.
    to_time_us: Option<u64>,
    /// Only transactions that call this contract.
    #[param(value_type = Option<schema::Name>)]
    contract: Option<Name>,
    /// Only transactions that call an action with this name.
    #[param(value_type = Option<schema::Name>)]
    action: Option<Name>,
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
    let default_limit = PageLimit::default().0;
    answer_with_page(scope, name, options, default_limit, describe_history).await
}

/// The counts and charges of an account's transactions, by action. Add up the pages
#[utoipa::path(
    get,
    path = "/v1/accounts/{name}/totals",
    operation_id = "getAccountTotals",
    params(("name" = schema::Name, Path, example = "player0"), HistoryOptions),
    responses((status = OK, body = AccountTotals))
)]
pub async fn get_totals(
    scope: RequestScope,
    Path(name): Path<Name>,
    Query(options): Query<HistoryOptions>,
) -> ApiResult<Response> {
    answer_with_page(scope, name, options, usize::MAX, describe_totals).await
}

/// Searches the archive only if the local disk has no match, so recent pages never wait for it.
async fn answer_with_page<T: Serialize + 'static>(
    scope: RequestScope,
    name: Name,
    options: HistoryOptions,
    default_limit: usize,
    describe: fn(&RequestScope, Name, AccountHistoryPage) -> ApiResult<T>,
) -> ApiResult<Response> {
    let cursor = options.cursor.map(|text| text.parse()).transpose();
    // The history can be ahead of the head, whose state has the ABIs.
    let head_cursor = HistoryCursor::before_block(scope.get_height() + 1);
    let cursor = (cursor.map_err(|_| ApiError::invalid_cursor())?)
        .map_or(head_cursor, |cursor| head_cursor.min(cursor));
    scope.head.check_caught_up()?;
    let get_first_slot = |time_us: u64| time_us.div_ceil(SLOT_DURATION_US);
    let filter = HistoryFilter {
        slots: options.from_time_us.map_or(0, get_first_slot)
            ..options.to_time_us.map_or(u64::MAX, get_first_slot),
        contract: options.contract,
        action: options.action,
    };
    let limit = options.limit.map_or(default_limit, |limit| limit.0);

    let local_filter = filter.clone();
    let read_local = move |scope: &RequestScope| {
        load_account(scope, &scope.pin_state(None)?, name)?;
        let history = scope.context.services.history.without_archive();
        let page = history.read_account_history(&name, &local_filter, Some(cursor), limit)?;
        let archive_cursor = page.next_cursor.filter(|cursor| {
            page.transactions.is_empty()
                && (cursor.get_next_height())
                    .is_some_and(|height| history.is_only_in_archive(height))
        });
        Ok(match archive_cursor {
            Some(cursor) => Err(cursor),
            None => {
                let payload = Payload::from_json(&describe(scope, name, page)?);
                Ok(payload.into_response(&scope.connection))
            }
        })
    };
    match scope.clone().run_read(false, read_local).await? {
        Ok(response) => Ok(response),
        Err(cursor) => {
            let read = move |scope: &RequestScope| {
                let history = &scope.context.services.history;
                let page = history.read_account_history(&name, &filter, Some(cursor), limit)?;
                Ok(Payload::from_json(&describe(scope, name, page)?))
            };
            scope.read_stored_payload(true, read).await
        }
    }
}

fn describe_history(
    scope: &RequestScope,
    name: Name,
    page: AccountHistoryPage,
) -> ApiResult<AccountHistory> {
    let mut decoder = ReceiptDecoder::new(&scope.context.abis, &scope.head.chain_state);
    let transactions = page.transactions.iter().map(|stored| {
        let receipt = &stored.entry.receipt;
        // A rejection stores no decay, so its `scaled_usage` belongs to an earlier slot.
        let is_charged =
            receipt.outcome() != Outcome::Rejected && stored.entry.transaction.get_payer() == name;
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
        height: scope.get_height(),
        first_height: scope.context.get_first_height()?,
        next_cursor: page.next_cursor.map(|cursor| cursor.to_string()),
        transactions: transactions.collect(),
    })
}

fn describe_totals(
    scope: &RequestScope,
    name: Name,
    page: AccountHistoryPage,
) -> ApiResult<AccountTotals> {
    let mut totals = BTreeMap::new();
    for stored in &page.transactions {
        let (transaction, receipt) = (&stored.entry.transaction, &stored.entry.receipt);
        let (contract, action) = (transaction.contract, transaction.action);
        let total = totals.entry((contract, action)).or_insert(ActionTotal {
            contract,
            action,
            executed_count: 0,
            failed_count: 0,
            rejected_count: 0,
            charged_us: 0,
        });
        *match receipt.outcome() {
            Outcome::Executed => &mut total.executed_count,
            Outcome::Failed => &mut total.failed_count,
            Outcome::Rejected => &mut total.rejected_count,
        } += 1;
        total.charged_us = total.charged_us.saturating_add(receipt.charged_us());
    }
    Ok(AccountTotals {
        name,
        height: scope.get_height(),
        first_height: scope.context.get_first_height()?,
        next_cursor: page.next_cursor.map(|cursor| cursor.to_string()),
        totals: totals.into_values().collect(),
    })
}
