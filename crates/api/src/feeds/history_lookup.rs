//! Searches the history for transactions that are final or past their expiry.
//!
//! Each id has its own outcome, and the archive has its own queue, so a failing or slow lookup
//! withholds no other result.

use std::future::pending;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use meterchain_models::{ReceiptDetail, TransactionResult, TransactionStatus};
use meterchain_types::TransactionId;
use tokio::time::sleep;

use crate::caller::{Caller, OVERLOAD_RETRY_DELAY};
use crate::config::MAX_BATCH_SIZE;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::feeds::remote_lookup::look_up_remotely;
use crate::feeds::transaction_tracker::{Decision, create_final_decision, create_result};
use crate::limits::{Lease, Resource};
use crate::queries::head_state::HeadState;
use crate::queries::receipts::ReceiptDecoder;

/// Once a job's failed searches have taken this long, its remaining ids get the same error.
const MAX_FAILURE_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct HistoryLookups {
    local: LookupQueue,
    /// The ids that the local disk lacks and that the archive can have.
    archived: LookupQueue,
}

#[derive(Default)]
struct LookupQueue {
    ids: Vec<TransactionId>,
    /// Searches for the first of `ids`.
    job: Option<BoxFuture<'static, ApiResult<LookupOutput>>>,
    retry_delay: Option<Duration>,
}

pub struct LookupOutput {
    pub decisions: Vec<Decision>,
    pub archived_ids: Vec<TransactionId>,
    /// Only on a gateway: the ids that later blocks decide, and whether each is pending.
    pub undecided_ids: Vec<(TransactionId, bool)>,
    /// The memory of `decisions`.
    pub lease: Lease,
}

impl HistoryLookups {
    pub fn add_id(&mut self, id: TransactionId) {
        self.local.ids.push(id);
    }

    pub fn is_empty(&self) -> bool {
        self.local.ids.is_empty() && self.archived.ids.is_empty()
    }

    /// Returns the output of the next job that ends. It is cancel safe.
    pub async fn wait_for_decisions(
        &mut self,
        caller: &Caller,
        detail: ReceiptDetail,
    ) -> ApiResult<LookupOutput> {
        let mut output = tokio::select! {
            output = self.local.wait_for_job(caller, detail, false) => output?,
            output = self.archived.wait_for_job(caller, detail, true) => output?,
        };
        self.archived.ids.append(&mut output.archived_ids);
        Ok(output)
    }
}

impl LookupQueue {
    async fn wait_for_job(
        &mut self,
        caller: &Caller,
        detail: ReceiptDetail,
        reads_archive: bool,
    ) -> ApiResult<LookupOutput> {
        if self.ids.is_empty() {
            return pending().await;
        }
        let job = self.job.get_or_insert_with(|| {
            let ids = Vec::from_iter(self.ids.iter().copied().take(MAX_BATCH_SIZE));
            let (caller, retry_delay) = (caller.clone(), self.retry_delay);
            Box::pin(async move {
                if let Some(delay) = retry_delay {
                    sleep(delay).await;
                }
                if let Some(upstream) = caller.context.source.get_upstream() {
                    return Ok(look_up_remotely(&caller, &**upstream, ids, detail).await);
                }
                let flow =
                    caller
                        .connection
                        .create_flow(caller.client, "lookup", caller.connection.id);
                let context = caller.context.clone();
                let search = move || search_ids(&caller, ids, detail, reads_archive);
                context
                    .select_read_pool(reads_archive)
                    .run_job(flow, search)
                    .await
            })
        });
        let output = job.await;
        (self.job, self.retry_delay) = (None, output.is_err().then_some(OVERLOAD_RETRY_DELAY));
        let output = output?;
        self.ids.drain(
            ..output.decisions.len() + output.archived_ids.len() + output.undecided_ids.len(),
        );
        Ok(output)
    }
}

fn search_ids(
    Caller {
        context,
        connection,
        ..
    }: &Caller,
    ids: Vec<TransactionId>,
    detail: ReceiptDetail,
    reads_archive: bool,
) -> ApiResult<LookupOutput> {
    connection.block_for_room()?;
    let head = context.source.get_head();
    let state = &head.chain_state;
    let mut decoder = ReceiptDecoder::new(&context.source.abis, state);
    let (mut decisions, mut archived_ids) = (Vec::new(), Vec::new());
    let (mut failure_duration, mut outage) = (Duration::ZERO, None);
    for id in ids {
        let start_time = Instant::now();
        let search = || search_history(context, state, id, detail, reads_archive, &mut decoder);
        match outage.clone().map_or_else(search, Err) {
            Ok(Some(decision)) => decisions.push(decision),
            Ok(None) => archived_ids.push(id),
            Err(error) => {
                failure_duration += start_time.elapsed();
                if reads_archive && failure_duration >= MAX_FAILURE_DURATION {
                    outage = Some(error.clone());
                }
                let result = describe_failed_lookup(context, state, id, error);
                decisions.push(create_state_decision(state, result));
            }
        }
    }
    Ok(LookupOutput {
        decisions,
        archived_ids,
        undecided_ids: Vec::new(),
        lease: connection.acquire_lease(Resource::Bytes, decoder.decoded_bytes),
    })
}

/// Decides `id`, which is final or past its expiry in `state`. Returns `None` if that needs the
/// archive and `reads_archive` is false.
///
/// A transaction is `expired` only if the history covers its whole lifetime. Otherwise a client that
/// sends a replacement could pay twice.
fn search_history(
    context: &Context,
    state: &HeadState,
    id: TransactionId,
    detail: ReceiptDetail,
    reads_archive: bool,
    decoder: &mut ReceiptDecoder<'_>,
) -> ApiResult<Option<Decision>> {
    let history = context.source.select_history(reads_archive)?;
    // A backfill can extend the history during the search, and pruning can shorten it.
    let initial_first_height = context.source.get_first_height()?;
    let was_covered = history.covers_lifetime(id.expiry_slot())?;
    if let Some(stored) = history.find_transaction(&id)? {
        return Ok(Some(create_final_decision(
            (&stored).into(),
            detail,
            decoder,
        )));
    }
    if !context.source.is_final(state, &id)
        && was_covered
        && history.covers_lifetime(id.expiry_slot())?
    {
        // A stale node can have missed a recovery, after which the transaction has run.
        context.source.get_head().check_fresh()?;
        let result = create_result(Some(id), TransactionStatus::Expired);
        return Ok(Some(create_state_decision(state, result)));
    }
    if !reads_archive
        && context
            .source
            .get_history()?
            .searches_archive(id.expiry_slot())
    {
        return Ok(None);
    }
    let first_height = (context.source.get_first_height()?).max(initial_first_height);
    Err(ApiError::history_unavailable(
        "the transaction's lifetime",
        first_height,
    ))
}

/// The result is never `refused`, because the transaction can have run.
fn describe_failed_lookup(
    context: &Context,
    state: &HeadState,
    id: TransactionId,
    error: ApiError,
) -> TransactionResult {
    let status = match context.source.is_final(state, &id) {
        true => TransactionStatus::Final,
        false => TransactionStatus::Unknown,
    };
    TransactionResult {
        error: Some(*error.body),
        ..create_result(Some(id), status)
    }
}

fn create_state_decision(state: &HeadState, result: TransactionResult) -> Decision {
    Decision {
        result,
        height: state.header.height,
        decoded_bytes: 0,
    }
}
