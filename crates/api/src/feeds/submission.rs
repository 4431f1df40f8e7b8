//! Hands a client's transactions to admission.

use std::cell::LazyCell;
use std::time::Duration;

use meterchain_mempool::{AdmissionResult, Origin};
use meterchain_models::{TransactionResult, TransactionStatus};
use meterchain_types::{Refusal, SignedTransaction, TransactionId};
use tokio::time::{Instant, sleep, timeout};

use crate::caller::{Caller, MIN_HEIGHT_TIMEOUT};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
pub use crate::feeds::min_heights::MinHeights;
use crate::feeds::remote_lookup::submit_to_follower;
use crate::feeds::transaction_tracker::{create_refused_result, create_result};
use crate::limits::Connection;
use crate::link::CALL_TIMEOUT;
use crate::queries::head_state::HeadState;
use crate::services::Services;

const MEMPOOL_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Fails if the caller's transactions must be refused before they are decoded.
pub fn check_submissions_allowed(caller: &Caller) -> ApiResult<()> {
    let (context, now) = (&caller.context, Instant::now().into());
    context.source.get_head().check_caught_up()?;
    if let Some(upstream) = context.source.get_upstream() {
        return upstream.check_submissions_allowed();
    }
    if (context.refusal_budget).should_shed_request(&caller.connection.last_refusal, now) {
        (context.record_refusal)("overloaded");
        return Err(ApiError::overloaded(
            "the mempool has no room for this connection's transactions; retry later or at another node",
        ));
    }
    Ok(())
}

/// Returns a result for each of `transactions`. One that may be final or expired is `unknown`.
pub async fn admit_transactions(
    caller: &Caller,
    transactions: Vec<SignedTransaction>,
    min_heights: MinHeights,
) -> Vec<TransactionResult> {
    if caller.context.gateway.is_some() {
        // Unlike a socket, a request cannot take the follower's answer later.
        let ids = Vec::from_iter(transactions.iter().map(SignedTransaction::id));
        let admit = admit_batch(&caller.context, transactions, min_heights);
        let create_unknown = |id| create_result(Some(id), TransactionStatus::Unknown);
        return (Box::pin(timeout(CALL_TIMEOUT, admit)).await)
            .unwrap_or_else(|_| ids.into_iter().map(create_unknown).collect());
    }
    let results = admit_batch(&caller.context, transactions, min_heights).await;
    charge_capacity_refusals(&caller.context, &caller.connection, &results);
    results
}

/// Counts the refusals for lack of room in the node's own mempool against `connection`.
pub fn charge_capacity_refusals(
    context: &Context,
    connection: &Connection,
    results: &[TransactionResult],
) {
    if context.gateway.is_some() || results.iter().all(|result| result.error.is_none()) {
        return;
    }
    // In a pool with room, `pending_limit` concerns one sender, and others can share its connection.
    let is_nearly_full = LazyCell::new(|| {
        context
            .get_node_services()
            .is_ok_and(|node| node.mempool.is_nearly_full())
    });
    let codes = (results.iter().flat_map(|result| &result.error)).map(|error| error.code.as_str());
    let count = codes
        .filter(|code| *code == "mempool_full" || *code == "pending_limit" && *is_nearly_full)
        .count();
    (context.refusal_budget).charge_refusals(
        &connection.last_refusal,
        count as u32,
        Instant::now().into(),
    );
}

/// Like [`admit_transactions`], for any number of connections, whose refusals the caller charges.
pub async fn admit_batch(
    context: &Context,
    transactions: Vec<SignedTransaction>,
    min_heights: MinHeights,
) -> Vec<TransactionResult> {
    if let Some(upstream) = context.source.get_upstream() {
        return submit_to_follower(context, &**upstream, transactions, min_heights).await;
    }
    let services = match context.get_node_services() {
        Ok(services) => services,
        Err(error) => {
            let refuse = |id| create_refused_result(Some(id), error.clone());
            return (transactions.iter().map(SignedTransaction::id).map(refuse)).collect();
        }
    };
    let summaries = Vec::from_iter((transactions.iter()).map(|transaction| {
        (
            transaction.id(),
            transaction.sender,
            transaction.options.incarnation.unwrap_or(0),
        )
    }));
    let was_stale = context.source.get_head().is_stale();
    let is_behind = services.mempool.get_final_height() < min_heights.refusal;
    let admissions = match is_behind {
        true => {
            Box::pin(submit_ahead_of_state(
                context,
                services,
                transactions,
                min_heights,
            ))
            .await
        }
        false => submit_transactions(context, services, transactions).await,
    };
    let head = context.source.get_head();
    let state = &head.chain_state;
    let chain_incarnation = head.get_incarnation();
    let describe_admission = |((id, sender, incarnation), admission)| match admission {
        AdmissionResult::Pending => create_result(Some(id), TransactionStatus::Pending),
        // This node can have missed a recovery, so its blocks and slots decide nothing about `id`.
        _ if incarnation > chain_incarnation => {
            let refusal = Refusal::WrongIncarnation {
                incarnation,
                chain_incarnation,
            };
            record_refusal(context, Some(id), refusal)
        }
        // Admission forgets an id at its expiry, and under overload does not look it up.
        AdmissionResult::Refused(refusal)
            if !matches!(refusal, Refusal::Expired { .. })
                && !may_be_decided(context, state, &id) =>
        {
            match refusal {
                // Later blocks can already hold the sender's pending transactions.
                Refusal::PendingLimit { .. } if was_stale || head.is_stale() => {
                    record_refusal(context, Some(id), Refusal::NotReady {})
                }
                Refusal::PendingLimit { .. } | Refusal::MempoolFull {} => {
                    (context.record_refusal)(refusal.code());
                    let delay = services.mempool.compute_retry_delay(&sender);
                    create_refused_result(Some(id), ApiError::from(refusal).with_retry_delay(delay))
                }
                refusal => record_refusal(context, Some(id), refusal),
            }
        }
        _ => create_result(Some(id), TransactionStatus::Unknown),
    };
    (summaries.into_iter().zip(admissions))
        .map(describe_admission)
        .collect()
}

/// Returns whether the transaction `id` may be final or expired in `state` or in a certified block.
/// On a gateway, whose blocks lack most entries, `false` proves nothing.
pub fn may_be_decided(context: &Context, state: &HeadState, id: &TransactionId) -> bool {
    id.expiry_slot() <= state.header.slot
        || context.source.is_final(state, id)
        || context
            .find_certified_height(id, state.header.height)
            .is_some()
}

pub fn record_refusal(
    context: &Context,
    id: Option<TransactionId>,
    refusal: Refusal,
) -> TransactionResult {
    (context.record_refusal)(refusal.code());
    create_refused_result(id, refusal.into())
}

async fn submit_transactions(
    context: &Context,
    services: &Services,
    transactions: Vec<SignedTransaction>,
) -> Vec<AdmissionResult> {
    let origin = match context.source.get_head().is_stale() {
        true => Origin::StaleClient,
        false => Origin::Client,
    };
    (services.admission.submit(transactions, origin)).await
}

/// Submits for a client that has seen a block which the mempool lacks. Nearly all transactions pass
/// on the older state, so only the refused ones wait for the newer one.
async fn submit_ahead_of_state(
    context: &Context,
    services: &Services,
    transactions: Vec<SignedTransaction>,
    min_heights: MinHeights,
) -> Vec<AdmissionResult> {
    let not_ready = AdmissionResult::Refused(Refusal::NotReady {});
    if !wait_for_mempool(context, services, min_heights.admission).await {
        return vec![not_ready; transactions.len()];
    }
    let mut admissions = submit_transactions(context, services, transactions.clone()).await;
    let depends_on_state = |admission: &AdmissionResult| match admission {
        AdmissionResult::Refused(refusal) => !matches!(refusal, Refusal::MempoolFull {}),
        _ => false,
    };
    let (refusals, retries): (Vec<_>, Vec<_>) = (admissions.iter_mut().zip(transactions))
        .filter(|(admission, _)| depends_on_state(admission))
        .unzip();
    if !retries.is_empty() && min_heights.refusal > min_heights.admission {
        let new_admissions = match wait_for_mempool(context, services, min_heights.refusal).await {
            true => submit_transactions(context, services, retries).await,
            false => vec![not_ready; retries.len()],
        };
        for (admission, new_admission) in refusals.into_iter().zip(new_admissions) {
            *admission = new_admission;
        }
    }
    admissions
}

/// Returns whether the mempool's state reaches `height` soon.
async fn wait_for_mempool(context: &Context, services: &Services, height: u64) -> bool {
    let wait = async {
        context.source.wait_for_height(height).await;
        // The mempool gets each block just after the head does.
        while services.mempool.get_final_height() < height {
            sleep(MEMPOOL_POLL_INTERVAL).await;
        }
    };
    timeout(MIN_HEIGHT_TIMEOUT, wait).await.is_ok()
}
