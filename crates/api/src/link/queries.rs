//! Answers a gateway's requests.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use ahash::HashMap;
use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{StatusCode, header};
use meterchain_models::{ReceiptDetail, TransactionResult, TransactionStatus};
use meterchain_state::{MultiProof, StateRead};
use meterchain_types::{TransactionId, get_encoded_length};
use tokio::time::timeout;
use tower::ServiceExt;

use super::block_proofs::{load_block, prove_stored_entries, wait_for_finality};
use super::messages::*;
use super::retained_states::StateWindow;
use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::feeds::history_lookup::HistoryLookups;
use crate::feeds::submission::{admit_transactions, may_be_decided};
use crate::http::consistency::{Requirements, wait_for_head};
use crate::http::request_scope::{RequestScope, ResponseFreshness};
use crate::http::routes::create_router;
use crate::limits::{Flow, Peer};
use crate::payload::JSON;
use crate::queries::head_state::StateView;
use crate::queries::postings::FilterKey;

/// A search returns after this many heights, so that other requests get their turn.
const MAX_SEARCHED_BLOCK_COUNT: usize = 128;

/// A lookup's reply ends with the entry that takes it beyond this size.
const MAX_LOOKUP_BYTES: usize = 4 << 20;

/// The link on which a request has arrived.
pub struct Call {
    pub caller: Caller,
    pub states: Arc<StateWindow>,
    /// Of the next block that the link sends.
    pub next_height: u64,
    /// See [`LINK_QUERY`].
    pub has_revision_2: bool,
}

pub async fn answer_request(call: &Call, request: Request) -> ApiResult<Reply> {
    let (caller, context) = (&call.caller, &call.caller.context);
    match request {
        Request::Submit(transactions, min_heights) => {
            let results = admit_transactions(caller, transactions.clone(), min_heights).await;
            let mempool = &context.get_node_services()?.mempool;
            let head = context.source.get_head();
            // The mempool can still hold a transaction whose block the link has sent without it.
            let is_decided = |id| may_be_decided(context, &head.chain_state, &id);
            let admissions = results
                .into_iter()
                .zip(transactions)
                .map(|(result, transaction)| match describe_admission(result) {
                    Admission::Pending if is_decided(transaction.id()) => Admission::Unknown,
                    Admission::Pending if call.has_revision_2 => {
                        let copies = mempool.list_copies(&transaction.id());
                        match &copies[..] {
                            [] => Admission::Pending,
                            [copy] if *copy == transaction => Admission::Stored(Vec::new()),
                            _ => Admission::Stored(copies),
                        }
                    }
                    admission => admission,
                });
            Ok(Reply::Admissions(admissions.collect()))
        }
        Request::LookUp(ids) => {
            let lookup = Box::pin(timeout(LOOKUP_TIMEOUT, look_up_transactions(call, ids)));
            (lookup.await).map_err(|_| {
                ApiError::overloaded("the follower has not finished the lookup in time")
            })?
        }
        Request::GetNextHeight => Ok(Reply::NextHeight(call.next_height)),
        Request::GetAncestry { first_epoch } => {
            let read = move |caller: &Caller| {
                let history = caller.context.source.get_history()?;
                let mut boundaries = history.read_epoch_boundaries()?;
                boundaries.retain(|(header, _)| header.epoch >= first_epoch);
                Ok(Reply::Ancestry {
                    lineage: history.get_highest_lineage(),
                    boundaries,
                })
            };
            caller.run_subscription_read(None, read).await
        }
        Request::FindBlock(search) => Box::pin(find_block(caller, search)).await,
        Request::ReadHeader { height } => {
            let read = move |caller: &Caller| caller.context.source.read_header(height);
            let Some(header) = caller.run_subscription_read(Some(height), read).await? else {
                return Ok(Reply::Header(None));
            };
            let block = load_block(caller, height, None).await?;
            Ok(Reply::Header(Some((
                header,
                wait_for_finality(caller, &block).await?,
            ))))
        }
        Request::ReadState { height, reads } => {
            // A gateway can come from a follower that applies blocks earlier.
            let states = call.states.clone();
            states.insert_head(context, &wait_for_head(context, height).await?.chain_state);
            // Scans take longer, and must not delay the reads of single keys.
            let has_scan = (reads.iter()).any(|read| matches!(read, StateRead::Range { .. }));
            let flow = Flow::new(caller.client, ("proof", has_scan), caller.connection.id);
            let max_bytes = if call.has_revision_2 {
                MAX_SCAN_BYTES
            } else {
                usize::MAX
            };
            let state = states.get_state(height);
            let prove = move || {
                let prove_pages = |state| {
                    states
                        .pin_state(height, state)
                        .prove_pages(&reads, max_bytes)
                };
                Ok(state.map(prove_pages).transpose()?)
            };
            Ok(Reply::State(context.reads.run_job(flow, prove).await?))
        }
        Request::Forward(request) => Box::pin(answer_client(caller, request)).await,
        Request::ProveIds(ids) => {
            let prove = move |caller: &Caller| {
                let history = caller.context.source.get_history()?;
                Ok(Reply::Ids(
                    history.prove_snapshot_ids(&ids, MAX_LOOKUP_BYTES)?,
                ))
            };
            caller.run_subscription_read(None, prove).await
        }
    }
}

pub fn prove_reads(state: &StateView, reads: &[StateRead]) -> ApiResult<MultiProof> {
    match state {
        StateView::Latest(state) => Ok(state.prove_reads(reads)?),
        _ => Err(ApiError::not_on_gateway()),
    }
}

fn describe_admission(result: TransactionResult) -> Admission {
    match (result.status, result.error) {
        (TransactionStatus::Pending, _) => Admission::Pending,
        (TransactionStatus::Refused, Some(body)) => {
            Admission::Refused(RemoteError::from(ApiError {
                status: StatusCode::BAD_REQUEST,
                body: Box::new(body),
            }))
        }
        _ => Admission::Unknown,
    }
}

async fn look_up_transactions(call: &Call, ids: Vec<TransactionId>) -> ApiResult<Reply> {
    let (caller, context) = (&call.caller, &call.caller.context);
    let mempool = &context.get_node_services()?.mempool;
    let (mut findings, mut lookups) = (HashMap::default(), HistoryLookups::default());
    let mut final_ids = BTreeMap::<u64, Vec<_>>::new();
    for id in &ids {
        // A transaction reaches the head before it leaves the mempool, so this order cannot miss it.
        let is_pending = mempool.contains(id);
        let (heights, head) = (0..=context.get_latest_height(), context.source.get_head());
        let state = &head.chain_state;
        let block = may_be_decided(context, state, id).then(|| {
            context
                .source
                .recent_blocks
                .find_transaction_block(id, heights)
        });
        match block.flatten() {
            Some(block) => (final_ids.entry(block.block.header.height).or_default()).push(*id),
            None if state.header.slot > id.expiry_slot() || context.source.is_final(state, id) => {
                lookups.add_id(*id);
            }
            None => drop(findings.insert(*id, Finding::Undecided { is_pending })),
        }
    }
    while !lookups.is_empty() {
        // A lookup that finds its queue full is repeated.
        let decisions = lookups
            .wait_for_decisions(caller, ReceiptDetail::None)
            .await;
        for decision in decisions.into_iter().flat_map(|output| output.decisions) {
            let (height, result) = (decision.height, decision.result);
            let Some(id) = result.id else { continue };
            let finding = match (result.status, result.error) {
                (TransactionStatus::Final, Some(body)) if call.has_revision_2 => {
                    Finding::Unstored(ApiError::from_search_failure(body).into())
                }
                (_, Some(body)) => Finding::Failed(ApiError::from_search_failure(body).into()),
                (TransactionStatus::Expired, _) => Finding::Expired { height },
                _ => {
                    final_ids.entry(height).or_default().push(id);
                    continue;
                }
            };
            findings.insert(id, finding);
        }
    }
    let (mut blocks, mut byte_count) = (Vec::new(), 0);
    let deferred = match call.has_revision_2 {
        true => Finding::Deferred,
        false => Finding::Failed(ApiError::overloaded("the receipts exceed one reply").into()),
    };
    for (height, mut ids) in final_ids {
        if byte_count >= MAX_LOOKUP_BYTES {
            findings.extend(ids.into_iter().map(|id| (id, deferred.clone())));
            continue;
        }
        let prove = async {
            let (block, mut indexes) = (load_block(caller, height, None).await?, Vec::new());
            while byte_count < MAX_LOOKUP_BYTES
                && let Some(id) = ids.get(indexes.len())
            {
                let index = (block.find_index(id))
                    .ok_or_else(|| ApiError::internal(format!("block {height} lacks {id}")))?;
                byte_count += get_encoded_length(&block.block.entries[index]);
                indexes.push(index);
            }
            prove_stored_entries(caller, block, indexes).await
        };
        let finding = match prove.await {
            Ok(block) => {
                ids.drain(..block.block.entries.len());
                blocks.push(block);
                deferred.clone()
            }
            Err(error) => Finding::Failed(error.into()),
        };
        findings.extend(ids.into_iter().map(|id| (id, finding.clone())));
    }
    let get_finding = |id| findings.get(id).cloned().unwrap_or(Finding::Final);
    Ok(Reply::Findings(
        ids.iter().map(get_finding).collect(),
        blocks,
    ))
}

async fn find_block(caller: &Caller, search: BlockSearch) -> ApiResult<Reply> {
    let (context, mut next_height) = (&caller.context, search.first_height);
    // Any number of searches delay a block or a submission by only a few of them.
    context.wait_for_bulk_turn().await;
    let key = match &search.selector {
        Selector::Key(field, value) => Some(FilterKey::new(*field, value)),
        _ => None,
    };
    for height in (search.first_height..=search.last_height).take(MAX_SEARCHED_BLOCK_COUNT) {
        let lacks_key = |key| context.source.postings.lacks_key(height, key);
        if !(search.should_skip_empty && key.is_some_and(lacks_key)) {
            let block = load_block(caller, height, key.map(|key| key.field)).await?;
            let indexes: Vec<_> = match (key, &search.selector) {
                (Some(key), _) => (context.source.get_postings(&block, key.field)?)
                    .iter_indexes(key, 0)
                    .collect(),
                (None, Selector::Everything) => (0..block.block.entries.len()).collect(),
                (None, _) => Vec::new(),
            };
            if !indexes.is_empty() || !search.should_skip_empty {
                let block = prove_stored_entries(caller, block, indexes).await?;
                return Ok(Reply::Block(height, Some(Box::new(block))));
            }
        }
        next_height = height + 1;
    }
    Ok(Reply::Block(next_height, None))
}

/// The client gets a connection of its own, and so its fair share.
async fn answer_client(caller: &Caller, request: ForwardedRequest) -> ApiResult<Reply> {
    static ROUTER: LazyLock<Router> = LazyLock::new(|| create_router(false));
    let context = &caller.context;
    let freshness = ResponseFreshness::new(request.allows_stale);
    let head = wait_for_head(context, request.min_height).await?;
    freshness.record_head(&head)?;
    let peer = if request.is_admin {
        Peer::Admin
    } else {
        Peer::Proxy(request.client)
    };
    let scope = RequestScope {
        context: context.clone(),
        connection: (context.connections).admit_connection(peer)?,
        head,
        client: request.client,
        requirements: Requirements {
            min_height: request.min_height,
            allows_stale: request.allows_stale,
        },
        freshness: freshness.clone(),
    };
    let mut builder = (axum::http::Request::builder().method(&*request.method))
        .uri(request.uri)
        .extension(scope);
    if let Some(content_type) = request.content_type {
        builder = builder.header(header::CONTENT_TYPE, content_type);
    }
    let request = (builder.body(Body::from(request.body))).map_err(ApiError::malformed)?;
    let Ok(response) = ROUTER.clone().oneshot(request).await;
    let (parts, body) = response.into_parts();
    let get_header = |name| parts.headers.get(name)?.to_str().ok();
    let response = ForwardedResponse {
        status: parts.status.as_u16(),
        is_json: get_header(header::CONTENT_TYPE) == Some(JSON),
        retry_after_seconds: get_header(header::RETRY_AFTER).and_then(|text| text.parse().ok()),
        body: (to_bytes(body, usize::MAX)
            .await
            .map_err(ApiError::internal)?)
        .to_vec(),
        head: (freshness.take_recorded()).map(|freshness| (freshness.height, freshness.slot)),
    };
    Ok(Reply::Response(response))
}
