//! The final transactions of an account or a topic, and an account's totals.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::response::Response;
use meterchain_abi::MAX_TOPIC_BYTES;
use meterchain_models::{
    AccountHistory, AccountTotals, ActionTotal, CallName, HistoryEntry, TopicHistory, schema,
};
use meterchain_state::StateReader;
use meterchain_storage::{HistoryCursor, HistoryFilter, HistoryPage, HistoryStore};
use meterchain_types::state_key::{SPONSORED_USAGE_PREFIX, with_name_key};
use meterchain_types::{Name, Outcome, PRECISION, SLOT_DURATION_US, get_block_time_us};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::Instant;
use utoipa::IntoParams;

use super::accounts::load_account;
use super::history_cursor::PageCursor;
use crate::error::{ApiError, ApiResult};
use crate::http::extract::{PageLimit, Path, Query};
use crate::http::request_scope::RequestScope;
use crate::payload::Payload;
use crate::queries::receipts::{MAX_DECODED_BYTES, ReceiptDecoder};
use crate::queries::topic_source::HeadTopics;

/// How long a request continues a search that has found nothing, before it returns a cursor.
const EMPTY_SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
/// A range may start this long after the final block, which covers an inexact "now".
const MAX_START_LEAD_SLOTS: u64 = 120;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryOptions {
    /// The `next_cursor` of the previous page.
    #[param(
        pattern = "^[0-9]{1,19}-[0-9]{1,9}(-[0-9]{1,19}-[0-9]{1,19}-[0-9a-fA-F]{64}(-[0-9]{1,9})?)?$"
    )]
    cursor: Option<String>,
    /// The most transactions that the page covers.
    #[param(value_type = Option<u32>, minimum = 1, maximum = 1000)]
    limit: Option<PageLimit>,
    /// Only blocks at or after this time, in microseconds since the Unix epoch.
    from_time_us: Option<u64>,
    /// Only blocks before this time.
    to_time_us: Option<u64>,
    /// Only transactions that call this contract, or with `topic` in which it emits the event.
    #[param(value_type = Option<schema::Name>)]
    contract: Option<Name>,
    /// Only transactions that call an action with this name.
    #[param(value_type = Option<schema::Name>)]
    action: Option<Name>,
    /// Only transactions with an event that has this value in a topic field. `/v1/history` needs it.
    #[param(max_length = 128, example = "player0")]
    topic: Option<String>,
    /// Only events with this name. It needs `topic`.
    #[param(value_type = Option<schema::Name>)]
    event: Option<Name>,
}

impl HistoryOptions {
    fn create_filter(&self, sender: Option<Name>) -> ApiResult<HistoryFilter> {
        let get_first_slot = |time_us: u64| time_us.div_ceil(SLOT_DURATION_US);
        if let Some((from_time_us, to_time_us)) = self.from_time_us.zip(self.to_time_us)
            && from_time_us > to_time_us
        {
            return Err(ApiError::malformed(format!(
                "from_time_us {from_time_us} exceeds to_time_us {to_time_us}"
            )));
        }
        match &self.topic {
            None if sender.is_none() || self.event.is_some() => {
                Err(ApiError::malformed("expected the parameter `topic`"))
            }
            Some(topic) if topic.len() > MAX_TOPIC_BYTES => Err(ApiError::malformed(format!(
                "expected a `topic` of at most {MAX_TOPIC_BYTES} bytes"
            ))),
            topic => Ok(HistoryFilter {
                slots: self.from_time_us.map_or(0, get_first_slot)
                    ..self.to_time_us.map_or(u64::MAX, get_first_slot),
                sender,
                sponsor: None,
                topic: topic.clone(),
                event: self.event,
                contract: self.contract,
                action: self.action,
            }),
        }
    }
}

/// The fields that every kind of page has.
struct PageBounds {
    /// The final height at the first page.
    height: u64,
    first_height: u64,
    next_cursor: Option<String>,
}

/// Why a page has no JSON.
enum PageError {
    Failed(ApiError),
    /// Only this many of its transactions are decoded within [`MAX_DECODED_BYTES`].
    TooLarge {
        max_count: usize,
    },
}

/// The transactions that an account sent or sponsored, newest first, with the usage after each charge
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
    let describe = move |scope: &RequestScope,
                         filter: &HistoryFilter,
                         page: HistoryPage,
                         bounds: PageBounds| {
        Ok(AccountHistory {
            name,
            height: bounds.height,
            first_height: bounds.first_height,
            next_cursor: bounds.next_cursor,
            transactions: describe_entries(scope, filter, &page)?,
        })
    };
    answer_with_page(scope, Some(name), options, default_limit, describe).await
}

/// The transactions with an event that has a topic, newest first
#[utoipa::path(
    get,
    path = "/v1/history",
    operation_id = "listTopicHistory",
    params(HistoryOptions),
    responses((status = OK, body = TopicHistory))
)]
pub async fn list_topic_history(
    scope: RequestScope,
    Query(options): Query<HistoryOptions>,
) -> ApiResult<Response> {
    let describe =
        |scope: &RequestScope, filter: &HistoryFilter, page: HistoryPage, bounds: PageBounds| {
            Ok(TopicHistory {
                height: bounds.height,
                first_height: bounds.first_height,
                next_cursor: bounds.next_cursor,
                transactions: describe_entries(scope, filter, &page)?,
            })
        };
    answer_with_page(scope, None, options, PageLimit::default().0, describe).await
}

/// The counts and charges of an account's transactions, by action. Add up the pages; one fails if the range is incomplete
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
    Query(mut options): Query<HistoryOptions>,
) -> ApiResult<Response> {
    options.from_time_us.get_or_insert(0);
    let final_header = &scope.head.chain_state.header;
    let next_time_us = get_block_time_us(final_header.slot + 1).unwrap_or(u64::MAX);
    if let Some(time_us) = options.to_time_us.filter(|time_us| *time_us > next_time_us) {
        let error = ApiError::not_found(format!(
            "to_time_us {time_us} exceeds {next_time_us}, up to which blocks are final, so the totals can still change; omit it for the totals so far"
        ));
        let details = json!({ "final_height": final_header.height });
        return Err(error.with_details(details).into_retryable());
    }
    let describe = move |_: &RequestScope, _: &HistoryFilter, page, bounds| {
        describe_totals(name, page, bounds).map_err(PageError::Failed)
    };
    answer_with_page(scope, Some(name), options, usize::MAX, describe).await
}

/// Searches in steps, between which other clients get their turn, until one has a match. It reads
/// the archive only if the local disk has none, so recent pages never wait for it.
async fn answer_with_page<T: Serialize>(
    scope: RequestScope,
    account: Option<Name>,
    options: HistoryOptions,
    default_limit: usize,
    describe: impl Fn(&RequestScope, &HistoryFilter, HistoryPage, PageBounds) -> Result<T, PageError>
    + Copy
    + Send
    + 'static,
) -> ApiResult<Response> {
    let cursor: Option<PageCursor> = options.cursor.as_deref().map(str::parse).transpose()?;
    let mut filter = options.create_filter(account)?;
    let (origin, scope) = match cursor {
        Some(cursor) => (cursor.origin, cursor.wait_for_origin(scope).await?),
        None => (
            Some((&*scope.head.chain_state.header).into()),
            scope.wait_for_state(None).await?,
        ),
    };
    let mut cursor = cursor.map(|cursor| cursor.position);
    check_range_start(&scope, &filter)?;
    let topic_start_slot =
        find_topic_start_slot(&scope, &filter, options.from_time_us.is_some()).await?;
    filter.slots.start = topic_start_slot.unwrap_or(filter.slots.start);
    let limit = options.limit.map_or(default_limit, |limit| limit.0);
    let deadline = Instant::now() + EMPTY_SEARCH_TIMEOUT;
    loop {
        let next_height = cursor.and_then(HistoryCursor::get_next_height);
        let reads_archive =
            next_height.is_some_and(|height| scope.context.source.is_archived(height));
        let mut filter = filter.clone();
        let search = move |scope: &RequestScope| {
            if let Some(name) = account {
                filter.sponsor = has_been_sponsor(scope, name)?.then_some(name);
            }
            let history = scope.context.source.select_history(reads_archive)?;
            let mut limit = limit;
            loop {
                let initial_first_height = scope.context.source.get_first_height()?;
                let page =
                    history.search_transactions(&filter, &get_topics(scope), cursor, limit)?;
                let start_height = (scope.context.source.get_first_height()?)
                    .min(page.earlier_start_height.unwrap_or(u64::MAX));
                let first_height = match (page.next_cursor, topic_start_slot) {
                    (Some(cursor), _)
                        if page.transactions.is_empty() && Instant::now() < deadline =>
                    {
                        return Ok(Err(cursor));
                    }
                    (None, Some(slot)) if page.lost_end_height.is_none() => {
                        find_first_height(&history, start_height, slot, scope.get_height())?
                    }
                    _ => start_height,
                };
                // A backfill has moved the start, before or after the search reached it.
                if scope.context.source.get_first_height()? < initial_first_height {
                    continue;
                }
                let bounds = PageBounds {
                    height: origin.map_or(scope.get_height(), |block| block.height),
                    first_height: first_height.max(page.lost_end_height.unwrap_or(0)),
                    next_cursor: (page.next_cursor).map(|position| {
                        PageCursor {
                            position,
                            origin,
                            incarnation: scope.head.get_incarnation(),
                        }
                        .to_string()
                    }),
                };
                match describe(scope, &filter, page, bounds) {
                    Ok(page) => {
                        return Ok(Ok(
                            Payload::from_json(&page).into_response(&scope.connection)
                        ));
                    }
                    Err(PageError::Failed(error)) => return Err(error),
                    Err(PageError::TooLarge { max_count }) => limit = max_count,
                }
            }
        };
        match scope.clone().run_read(reads_archive, search).await? {
            Ok(response) => return Ok(response),
            Err(next_cursor) => cursor = Some(next_cursor),
        }
    }
}

fn check_range_start(scope: &RequestScope, filter: &HistoryFilter) -> ApiResult<()> {
    let header = &scope.head.chain_state.header;
    if filter.slots.start <= header.slot + MAX_START_LEAD_SLOTS {
        return Ok(());
    }
    let error = ApiError::not_found(format!(
        "from_time_us is in the future: the final block has the time {}",
        get_block_time_us(header.slot).unwrap_or(u64::MAX)
    ));
    Err(error
        .with_details(json!({ "final_height": header.height }))
        .into_retryable())
}

/// Returns the slot from which a search by topic is complete, if it misses earlier events. A search
/// with a start of its own fails instead.
async fn find_topic_start_slot(
    scope: &RequestScope,
    filter: &HistoryFilter,
    has_start: bool,
) -> ApiResult<Option<u64>> {
    if filter.topic.is_none() {
        return Ok(None);
    }
    let (contract, event, slots) = (filter.contract, filter.event, filter.slots.clone());
    let find_slot = move |scope: &RequestScope| {
        let coverage =
            scope
                .context
                .source
                .load_topic_coverage(&scope.head.chain_state, contract, event)?;
        match has_start {
            true => coverage.check_range(&slots).map(|()| None),
            false => Ok((coverage.find_gap_in_active_topics(&slots)).map(|gap| gap.slots.end)),
        }
    };
    scope.clone().run_read(false, find_slot).await
}

/// Returns the lowest height whose slot is at least `slot`, as that of `last_height` is, in the range of
/// `history` that starts at `start_height`.
fn find_first_height(
    history: &HistoryStore,
    start_height: u64,
    slot: u64,
    last_height: u64,
) -> ApiResult<u64> {
    let first_height = history.get_first_height()?.unwrap_or(0);
    let heights = (history.list_earlier_heights().into_iter())
        .find(|heights| heights.start == start_height && start_height < first_height)
        .unwrap_or(first_height..last_height);
    Ok(history.find_height_by_slot(heights, slot)?)
}

fn get_topics(scope: &RequestScope) -> HeadTopics {
    HeadTopics {
        source: scope.context.source.clone(),
        head: scope.head.clone(),
    }
}

/// The usage that a sponsor has paid stays in the state after its offer ends, and a contract sponsors
/// its settlements without either. The histories of all
/// other accounts need no index of tags, which the packs of release 0.2.0 lack.
fn has_been_sponsor(scope: &RequestScope, name: Name) -> ApiResult<bool> {
    let account = load_account(scope, &scope.pin_state(None)?, name)?;
    let head = &scope.head.chain_state;
    let scan_usage = |prefix: &[u8]| head.state.scan(prefix, None, 1);
    Ok(account.sponsorship.is_some()
        || (head.header.get_rules()?.has_sponsored_settlements
            && meterchain_chain::records::read_contract(&head.state, &name)?.is_some())
        || (head.header.get_rules()?.has_transaction_options
            && !with_name_key(SPONSORED_USAGE_PREFIX, &name, scan_usage)?.is_empty()))
}

fn describe_entries(
    scope: &RequestScope,
    filter: &HistoryFilter,
    page: &HistoryPage,
) -> Result<Vec<HistoryEntry>, PageError> {
    let mut decoder = ReceiptDecoder::new(&scope.context.source.abis, &scope.head.chain_state);
    let topics = get_topics(scope);
    let entries = page.transactions.iter().enumerate().map(|(index, stored)| {
        let receipt = &stored.entry.receipt;
        // A rejection or a prepaid settlement stores no decay, so its `scaled_usage` belongs to an earlier slot.
        let is_charged = receipt.outcome() != Outcome::Rejected
            && (stored.entry.transaction.options.draw.is_none() || receipt.has_overdraft)
            && Some(stored.entry.transaction.get_payer()) == filter.sender;
        let decoded_receipt = decoder.decode_receipt(stored.into());
        if index > 0 && decoder.decoded_bytes >= MAX_DECODED_BYTES {
            return Err(PageError::TooLarge { max_count: index });
        }
        Ok(HistoryEntry {
            receipt: decoded_receipt,
            time_us: get_block_time_us(stored.slot).unwrap_or(u64::MAX),
            scaled_usage_after: receipt.scaled_usage,
            used_us_after: is_charged
                .then(|| receipt.scaled_usage.div_ceil(PRECISION.into()).to_string()),
            matching_event_indexes: (filter.find_events(stored, &topics))
                .map_err(|fault| PageError::Failed(fault.into()))?,
        })
    });
    entries.collect()
}

fn describe_totals(name: Name, page: HistoryPage, bounds: PageBounds) -> ApiResult<AccountTotals> {
    let first_height = bounds.first_height;
    if page.is_truncated {
        let subject = "the start of the range, so the totals would be incomplete";
        return Err(ApiError::history_unavailable(subject, first_height));
    }
    let mut totals = BTreeMap::new();
    for stored in &page.transactions {
        let (transaction, receipt) = (&stored.entry.transaction, &stored.entry.receipt);
        let (contract, action) = (transaction.contract, transaction.action);
        let leading_calls =
            Vec::from_iter(
                transaction
                    .options
                    .leading_calls
                    .iter()
                    .map(|call| CallName {
                        contract: call.contract,
                        action: call.action,
                    }),
            );
        let key = (contract, action, leading_calls.clone());
        let total = totals.entry(key).or_insert(ActionTotal {
            contract,
            action,
            leading_calls,
            executed_count: 0,
            failed_count: 0,
            rejected_count: 0,
            failed_call_count: 0,
            charged_us: 0,
            sponsored_us: 0,
        });
        *match receipt.outcome() {
            Outcome::Executed => &mut total.executed_count,
            Outcome::Failed => &mut total.failed_count,
            Outcome::Rejected => &mut total.rejected_count,
        } += 1;
        total.failed_call_count += receipt.iter_failed_calls().count() as u64;
        let sum_us = match transaction.get_payer() == name {
            true => &mut total.charged_us,
            false => &mut total.sponsored_us,
        };
        *sum_us = sum_us.saturating_add(receipt.charged_us());
    }
    Ok(AccountTotals {
        name,
        height: bounds.height,
        first_height,
        next_cursor: bounds.next_cursor,
        totals: totals.into_values().collect(),
    })
}
