//! What a subscription waits for. Each wait is a task of its own, so it delays nothing else on its
//! connection, and a client that stops reading holds no bulk turn and no block.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{MaybeDone, maybe_done};
use meterchain_models::BlockReference;
use meterchain_types::Name;
use tokio::task::AbortHandle;
use tokio::time::sleep;

use crate::caller::Caller;
use crate::context::Context;
use crate::delivery::Inbox;
use crate::error::{ApiError, ApiResult};
use crate::feeds::remote_feed::{SearchOutput, fetch_block, retry_request};
use crate::health::BootTime;
use crate::limits::{Lease, Resource};
use crate::link::{BlockSearch, Selector};
use crate::queries::branch_check::{check_cached_block, check_stored_block, report_mismatch};
use crate::queries::final_head::FinalHead;
use crate::queries::indexed_block::{IndexedBlock, ReceiptForm};
use crate::queries::postings::FilterField;
use crate::queries::receipts::ReceiptDecoder;

/// How long a loaded block is kept for a subscription that does not take it.
const BLOCK_RETENTION: Duration = Duration::from_millis(100);

pub type LeasedJson = (Vec<u8>, Lease);

pub enum WaitCause {
    BulkTurn,
    Memory,
    /// The check that a block is on this node's branch. The client had seen it at the given time.
    BranchCheck(BlockReference, BootTime),
    /// What precedes the first block: the check of a replay by topic, and on a gateway the height from
    /// which its blocks have the entries of the selector.
    Start(Option<TopicRange>, Option<Selector>),
    RemoteBlock(BlockSearch),
    StoredBlock {
        height: u64,
        field: Option<FilterField>,
    },
    LargeReceipt {
        block: Arc<IndexedBlock>,
        index: usize,
        form: ReceiptForm,
    },
}

/// The stored blocks that a subscription searches by topic, and the events that it selects.
#[derive(Clone, Copy)]
pub struct TopicRange {
    pub first_height: u64,
    pub last_height: u64,
    pub contract: Option<Name>,
    pub event: Option<Name>,
}

#[derive(Default)]
pub struct WaitOutput {
    /// The generation of the head against which a branch check has passed.
    pub checked_generation: Option<u64>,
    pub covered_height: Option<u64>,
    pub search: Option<SearchOutput>,
    pub block: Weak<IndexedBlock>,
    pub large_receipt: Option<LeasedJson>,
}

/// Dropping it cancels the wait and releases the block.
pub struct SubscriptionWait {
    output: MaybeDone<oneshot::Receiver<ApiResult<WaitOutput>>>,
    task: AbortHandle,
}

impl SubscriptionWait {
    /// Starts a wait that signals `inbox` when it ends.
    pub fn start(caller: Caller, inbox: Arc<Inbox>, cause: WaitCause) -> Self {
        let (sender, output) = oneshot::channel();
        let task = tokio::spawn(async move {
            let mut block = None;
            drop(sender.send(resolve_cause(&caller, cause, &mut block).await));
            inbox.signal.notify_one();
            if block.is_some() {
                sleep(BLOCK_RETENTION).await;
            }
        });
        Self {
            output: maybe_done(output),
            task: task.abort_handle(),
        }
    }

    pub async fn wait_for_output(&mut self) {
        (&mut self.output).await;
    }

    /// Returns `None` until the wait has ended.
    pub fn take_output(&mut self) -> ApiResult<Option<WaitOutput>> {
        let output = match &mut self.output {
            MaybeDone::Future(receiver) => receiver.try_recv(),
            done => Pin::new(done).take_output().transpose(),
        };
        output.map_err(ApiError::internal)?.transpose()
    }
}

impl Drop for SubscriptionWait {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// `retained_block` gets the strong reference to the output's block.
async fn resolve_cause(
    caller: &Caller,
    cause: WaitCause,
    retained_block: &mut Option<Arc<IndexedBlock>>,
) -> ApiResult<WaitOutput> {
    let (context, mut output) = (&caller.context, WaitOutput::default());
    match cause {
        WaitCause::BulkTurn => context.wait_for_bulk_turn().await,
        WaitCause::Memory => context.connections.wait_for_room(Resource::Bytes).await,
        WaitCause::BranchCheck(block, request_time) => {
            output.checked_generation = Some(check_branch(caller, block, request_time).await?);
        }
        WaitCause::Start(range, selector) => {
            if let Some(range) = range {
                let check = move |caller: &Caller| check_topics(&caller.context, range);
                caller
                    .run_subscription_read(Some(range.first_height), check)
                    .await?;
            }
            if let Some((selector, upstream)) = selector.zip(context.source.get_upstream()) {
                let request = || upstream.get_covered_height(selector.clone());
                output.covered_height = Some(retry_request(request).await?);
            }
        }
        WaitCause::StoredBlock { height, field } => {
            *retained_block = Some(caller.load_stored_block(height, field).await?);
        }
        WaitCause::RemoteBlock(search) => output.search = Some(fetch_block(caller, search).await?),
        WaitCause::LargeReceipt { block, index, form } => {
            let encode =
                move |caller: &Caller| encode_large_receipt(caller, block.clone(), index, &form);
            let (block, receipt) = caller.run_subscription_read(None, encode).await?;
            (*retained_block, output.large_receipt) = (Some(block), Some(receipt));
        }
    }
    output.block = retained_block
        .as_ref()
        .map_or_else(Weak::new, Arc::downgrade);
    Ok(output)
}

/// Returns the generation of the head whose branch has `block`.
async fn check_branch(
    caller: &Caller,
    block: BlockReference,
    request_time: BootTime,
) -> ApiResult<u64> {
    let has_passed = move |head: &FinalHead| {
        let header = &head.chain_state.header;
        header.height >= block.height || header.slot >= block.slot
    };
    // An abandoned block can be far ahead in both. Every block that was final at the request precedes
    // a fresh head that is due more than `max_age` after it.
    let excludes_block = |head: &FinalHead| {
        head.get_incarnation() > 0
            && head.due_time.saturating_sub(request_time) > head.max_age
            && !head.is_stale()
    };
    (caller.context)
        .source
        .wait_until_head(|head| has_passed(head) || excludes_block(head))
        .await;
    let check = move |Caller { context, .. }: &Caller| {
        let head = context.source.get_head();
        if !has_passed(&head) {
            return Err(report_mismatch(&head, block));
        }
        if !check_cached_block(&context.source, &head, block)? {
            check_stored_block(&context.source, &head, block)?;
        }
        Ok(head.generation)
    };
    caller
        .run_subscription_read(Some(block.height), check)
        .await
}

/// Fails if a deployment in `range` lacks a topic that its contract has now.
fn check_topics(context: &Context, range: TopicRange) -> ApiResult<()> {
    let state = &context.source.get_head().chain_state;
    let coverage = context
        .source
        .load_topic_coverage(state, range.contract, range.event)?;
    if coverage.find_gap_in_active_topics(&(0..u64::MAX)).is_none() {
        return Ok(());
    }
    let read_slot = |height| {
        let header = context.source.read_header(height);
        header.map(|header| header.map_or(u64::MAX, |header| header.slot))
    };
    let last_slot = read_slot(range.last_height.min(state.header.height))?;
    let slots = read_slot(range.first_height)?..last_slot.saturating_add(1);
    (coverage.find_gap_in_active_topics(&slots)).map_or(Ok(()), |gap| Err(gap.into()))
}

fn encode_large_receipt(
    Caller {
        context,
        connection,
        ..
    }: &Caller,
    block: Arc<IndexedBlock>,
    index: usize,
    form: &ReceiptForm,
) -> ApiResult<(Arc<IndexedBlock>, LeasedJson)> {
    connection.block_for_room()?;
    let (head, mut text) = (context.source.get_head(), Vec::new());
    let mut decoder = ReceiptDecoder::new(&context.source.abis, &head.chain_state);
    block.append_receipt(&mut text, index, form, &mut decoder);
    let lease = connection.acquire_lease(Resource::Bytes, text.len());
    Ok((block, (text, lease)))
}
