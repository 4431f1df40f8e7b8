//! A subscription to final blocks, for sockets and for server-sent events.
//!
//! It is only a position in the chain. It copies its messages in chunks from blocks that all
//! subscriptions share, so a slow one holds no block in memory and misses none.

use std::sync::Arc;

use meterchain_abi::MAX_TOPIC_BYTES;
use meterchain_models::{BlockReference, ReceiptDetail, SubscribeRequest};
use meterchain_types::Refusal;
use smallvec::SmallVec;
use tokio::time::sleep;

use crate::caller::{Caller, WAIT_GRACE_PERIOD};
use crate::delivery::{Inbox, Interest, Subscriber};
use crate::error::{ApiError, ApiResult};
use crate::feeds::remote_feed::RemoteFeed;
use crate::feeds::subscription_wait::{LeasedJson, SubscriptionWait, TopicRange, WaitCause};
use crate::feeds::transaction_filter::TransactionFilter;
use crate::limits::{Lease, Resource};
use crate::queries::branch_check::{check_cached_block, check_incarnation};
use crate::queries::indexed_block::{IndexedBlock, ReceiptForm};
use crate::queries::postings::FilterKey;
use crate::queries::receipts::ReceiptDecoder;

/// A chunk ends with the receipt that takes it beyond this size.
const CHUNK_BYTES: usize = 28 << 10;
/// A subscription that has produced this much without catching up waits for a bulk turn.
const MAX_BURST_BYTES: usize = 8 << 10;
/// What a skipped block counts towards that.
const SKIPPED_BLOCK_BYTES: usize = 32;

pub struct Subscription {
    caller: Caller,
    subscriber: Arc<Subscriber>,
    interests: SmallVec<[Interest; 2]>,
    filter: TransactionFilter,
    detail: ReceiptDetail,
    /// Whether each brief receipt has its matching events.
    has_events: bool,
    should_skip_empty: bool,
    /// The first block that has been neither sent whole nor skipped.
    next_height: u64,
    /// A position at or before `next_height`, from which no block has been sent.
    resume_position: ResumePosition,
    /// The generation of the head whose branch is known to have `resume_position`.
    checked_generation: Option<u64>,
    last_height: u64,
    /// Every block below this height is searched. A later one is searched only if it is marked.
    search_end_height: u64,
    /// The position of the next entry of a block that has been sent in part.
    next_index: Option<usize>,
    wait: Option<SubscriptionWait>,
    /// Present on a gateway.
    remote: Option<Box<RemoteFeed>>,
    /// The JSON of the next receipt, if a read thread has encoded it.
    large_receipt: Option<LeasedJson>,
    burst_bytes: usize,
    _lease: Lease,
}

/// Where a client resumes a subscription.
#[derive(Clone, Copy)]
pub struct ResumePosition {
    pub next_height: u64,
    /// The block before `next_height`, if it is known.
    pub after: Option<BlockReference>,
}

impl From<BlockReference> for ResumePosition {
    fn from(block: BlockReference) -> Self {
        Self {
            next_height: block.height.saturating_add(1),
            after: Some(block),
        }
    }
}

/// The result of [`Subscription::read_chunk`].
pub enum Step {
    Chunk(Chunk),
    /// There is nothing to send before the next notice.
    CaughtUp,
    /// It waits for a turn, a read or memory, and then signals its inbox.
    Blocked,
}

/// A part of the JSON of one block.
pub struct Chunk {
    pub text: Vec<u8>,
    pub height: u64,
    pub is_last: bool,
}

impl Subscription {
    /// Starts after `request.after` or at `request.from_height`, by default after `latest_height`.
    pub fn start(
        caller: Caller,
        inbox: Arc<Inbox>,
        request: SubscribeRequest,
        latest_height: u64,
    ) -> ApiResult<Self> {
        let context = &caller.context;
        if let Some(topic) = (request.topic.as_ref()).filter(|text| text.len() > MAX_TOPIC_BYTES) {
            return Err(ApiError::malformed(format!(
                "topic: expected at most {MAX_TOPIC_BYTES} bytes, got {}",
                topic.len()
            )));
        }
        let head = context.source.get_head();
        let next_height = match (request.after, request.from_height) {
            (Some(_), Some(_)) => {
                return Err(ApiError::malformed(
                    "expected only one of `after` and `from_height`",
                ));
            }
            (Some(block), None) => ResumePosition::from(block).next_height,
            (None, Some(height)) => height,
            (None, None) => {
                head.check_caught_up()?;
                check_height_range(Some(latest_height + 1), request.to_height)?;
                latest_height + 1
            }
        };
        if let Some(incarnation) = request.incarnation {
            let seen_height = match (request.after, request.from_height) {
                (None, None) => 0,
                _ => next_height.saturating_sub(1),
            };
            check_incarnation(&head, incarnation, seen_height)?;
        }
        let is_checked = match request.after {
            Some(block) => check_cached_block(&context.source, &head, block)?,
            None => true,
        };
        let first_height = context.source.get_first_height()?;
        if next_height < first_height {
            let subject = format!("height {next_height}");
            return Err(ApiError::history_unavailable(&subject, first_height));
        }
        let filter = TransactionFilter {
            sender: request.sender,
            contract: request.contract,
            action: request.action,
            event: request.event,
            topic: request.topic,
        };
        let should_skip_empty = request.skip_empty.unwrap_or_default();
        let interests: SmallVec<_> = match filter.list_keys().first() {
            Some(key) if should_skip_empty => [Interest::Key(*key)]
                .into_iter()
                .chain(request.to_height.map(Interest::Height))
                .collect(),
            _ => [Interest::EveryBlock].into_iter().collect(),
        };
        let last_height = request.to_height.unwrap_or(u64::MAX);
        // A feed that resumes with `after` gets what it would have got without the interruption.
        let is_replay =
            (request.from_height).is_some_and(|height| height <= head.chain_state.header.height);
        let topic_range = (is_replay && filter.topic.is_some()).then_some(TopicRange {
            first_height: next_height,
            last_height,
            contract: filter.contract,
            event: filter.event,
        });
        let detail = match (request.events, request.receipts) {
            (None, detail) => detail.unwrap_or_default(),
            (Some(_), None | Some(ReceiptDetail::Brief)) => ReceiptDetail::Brief,
            (Some(_), _) => {
                return Err(ApiError::malformed(
                    "receipts: expected `brief` with `events`",
                ));
            }
        };
        let remote = (context.source.get_upstream()).map(|upstream| {
            Box::new(RemoteFeed::new(
                upstream.clone(),
                &filter,
                detail,
                should_skip_empty,
            ))
        });
        let wait = (topic_range.is_some() || remote.is_some()).then(|| {
            let cause = WaitCause::Start(
                topic_range,
                remote.as_ref().map(|remote| remote.selector.clone()),
            );
            SubscriptionWait::start(caller.clone(), inbox.clone(), cause)
        });
        let subscriber = Arc::new(Subscriber {
            inbox,
            marked_heights: None.into(),
        });
        Ok(Self {
            search_end_height: context.delivery.add_subscriber(&interests, &subscriber),
            _lease: caller.connection.acquire_lease(Resource::Streams, 1),
            caller,
            subscriber,
            interests,
            filter,
            detail,
            has_events: request.events.is_some(),
            remote,
            should_skip_empty,
            next_height,
            resume_position: ResumePosition {
                next_height,
                after: request.after,
            },
            checked_generation: is_checked.then_some(head.generation),
            last_height,
            next_index: None,
            wait,
            large_receipt: None,
            burst_bytes: 0,
        })
    }

    /// Returns the latest position whose block is known, if any block is.
    pub fn update_resume_position(&mut self) -> ResumePosition {
        let (context, next_height) = (&self.caller.context, self.next_height);
        let after = (next_height.checked_sub(1)).and_then(|height| {
            context
                .source
                .find_block_reference(&context.source.get_head(), height)
        });
        if self.is_branch_checked() && (after.is_some() || self.resume_position.after.is_none()) {
            self.resume_position = ResumePosition { next_height, after };
        }
        self.resume_position
    }

    fn is_branch_checked(&self) -> bool {
        self.checked_generation == Some(self.caller.context.source.get_head().generation)
    }

    pub fn is_blocked(&self) -> bool {
        self.wait.is_some()
    }

    pub fn has_ended(&self) -> bool {
        self.next_height > self.last_height && self.is_branch_checked()
    }

    pub fn is_within_block(&self) -> bool {
        self.next_index.is_some()
    }

    /// Skips the unmarked blocks, and returns whether one up to `max_height` remains to be searched.
    /// `max_height` must have been delivered.
    pub fn skip_unmarked_blocks(&mut self, max_height: u64) -> bool {
        if self.is_blocked() || !self.is_branch_checked() {
            return true;
        }
        if self.next_height >= self.search_end_height {
            let marked_heights = self.subscriber.marked_heights.lock().take();
            let start_height = marked_heights.map_or(max_height + 1, |heights| {
                self.search_end_height = heights.end;
                heights.start
            });
            self.next_height = self.next_height.max(start_height);
            // A range that ends before `next_height` leaves nothing to search.
            if self.next_height >= self.search_end_height {
                self.burst_bytes = 0;
                return false;
            }
        }
        self.next_height <= max_height.min(self.last_height)
    }

    /// Returns the next chunk of the blocks up to `max_height`. `write_prefix` gets the start of
    /// each block's text, and that block.
    pub fn read_chunk(
        &mut self,
        max_height: u64,
        write_prefix: impl FnOnce(&mut Vec<u8>, BlockReference),
    ) -> ApiResult<Step> {
        let mut loaded_block = None;
        if let Some(wait) = &mut self.wait {
            let Some(output) = wait.take_output()? else {
                return Ok(Step::Blocked);
            };
            loaded_block = output.block.upgrade();
            self.checked_generation = output.checked_generation.or(self.checked_generation);
            self.large_receipt = output.large_receipt.or(self.large_receipt.take());
            (self.wait, self.burst_bytes) = (None, 0);
            if let Some(remote) = &mut self.remote {
                if let Some(height) = output.covered_height {
                    // No earlier block has marked this subscription.
                    self.search_end_height = self.search_end_height.max(height);
                    remote.covered_height = height;
                    // The last of those can still be on its way, and then nothing else would wake it.
                    let interest = Interest::Height(height.saturating_sub(1));
                    (self.caller.context.delivery).add_subscriber(&[interest], &self.subscriber);
                    self.interests.push(interest);
                }
                if let Some((height, block)) = output.search {
                    (self.next_height, remote.fetched_block) = (height, block);
                }
            }
        }
        while self.skip_unmarked_blocks(max_height) {
            let loaded_block = loaded_block.take();
            if !self.is_branch_checked() {
                match self.rewind_position()? {
                    Some(block) => {
                        let now = (self.caller.context.source.get_head().read_boot_time)();
                        return Ok(self.start_wait(WaitCause::BranchCheck(block, now)));
                    }
                    None => continue,
                }
            }
            let (context, height) = (&self.caller.context, self.next_height);
            if self.burst_bytes >= MAX_BURST_BYTES {
                return Ok(self.start_wait(WaitCause::BulkTurn));
            }
            // A large receipt is already leased, so a wait for room could be a wait for itself.
            if self.large_receipt.is_none() && context.connections.is_overdrawn(Resource::Bytes) {
                return Ok(self.start_wait(WaitCause::Memory));
            }
            let key = self.get_key();
            if !key.is_some_and(|key| context.source.postings.lacks_key(height, key)) {
                let Some(block) = loaded_block.or_else(|| self.find_block(height)) else {
                    return Ok(self.start_load(height, max_height));
                };
                let context = &self.caller.context;
                let start_index = block.find_position(self.next_index.unwrap_or(0));
                let index = self
                    .filter
                    .find_match(&context.source, &block, start_index)?;
                if let Some(index) = index {
                    let form = self.select_form(&block, index)?;
                    if self.needs_read_thread(&block, index, &form) {
                        return Ok(self.start_wait(WaitCause::LargeReceipt { block, index, form }));
                    }
                }
                if index.is_some() || !self.should_skip_empty {
                    return (self.encode_chunk(&block, index, write_prefix)).map(Step::Chunk);
                }
            }
            self.next_height += 1;
            self.burst_bytes += SKIPPED_BLOCK_BYTES;
        }
        Ok(Step::CaughtUp)
    }

    /// Returns when [`Self::read_chunk`] can continue. Fails if the client must move to another node.
    pub async fn wait_until_unblocked(&mut self) -> ApiResult<()> {
        let Some(wait) = &mut self.wait else {
            return Ok(());
        };
        // A client learns why it is dismissed only after a complete message.
        let dismissal = async {
            self.caller.wait_until_unavailable().await;
            sleep(WAIT_GRACE_PERIOD).await;
        };
        tokio::select! {
            biased;
            () = wait.wait_for_output() => Ok(()),
            () = dismissal => self.caller.check_availability(),
        }
    }

    /// Returns to `resume_position`, since the blocks that were skipped after it can be of another
    /// branch. Returns the block that must be checked.
    fn rewind_position(&mut self) -> ApiResult<Option<BlockReference>> {
        if self.is_within_block() {
            return Err(Refusal::NotReady {}.into());
        }
        let ResumePosition { next_height, after } = self.resume_position;
        self.search_end_height = self.search_end_height.max(self.next_height);
        (self.next_height, self.large_receipt) = (next_height, None);
        if after.is_none() {
            self.checked_generation = Some(self.caller.context.source.get_head().generation);
        }
        Ok(after)
    }

    /// Returns the block at `height`, if it is in memory with every entry that can match.
    fn find_block(&mut self, height: u64) -> Option<Arc<IndexedBlock>> {
        let get_cached_block = || self.caller.context.source.get_cached_block(height);
        match &mut self.remote {
            Some(remote) => (remote.get_fetched_block(height))
                .or_else(|| get_cached_block().filter(|_| height >= remote.covered_height)),
            None => get_cached_block(),
        }
    }

    fn start_load(&mut self, height: u64, max_height: u64) -> Step {
        let field = self.get_key().map(|key| key.field);
        let cause = match &self.remote {
            Some(remote) => {
                let heights = (height, max_height.min(self.last_height));
                let should_skip_empty = self.should_skip_empty && !self.is_within_block();
                WaitCause::RemoteBlock(remote.create_search(heights, should_skip_empty))
            }
            None => WaitCause::StoredBlock { height, field },
        };
        self.start_wait(cause)
    }

    fn start_wait(&mut self, cause: WaitCause) -> Step {
        let (caller, inbox) = (self.caller.clone(), self.subscriber.inbox.clone());
        self.wait = Some(SubscriptionWait::start(caller, inbox, cause));
        Step::Blocked
    }

    fn select_form(&self, block: &IndexedBlock, index: usize) -> ApiResult<ReceiptForm> {
        if !self.has_events {
            return Ok(ReceiptForm::Detail(self.detail));
        }
        let indexes = (self.filter).iter_events(&self.caller.context.source, block, index)?;
        Ok(ReceiptForm::Events(indexes.collect()))
    }

    fn needs_read_thread(&self, block: &IndexedBlock, index: usize, form: &ReceiptForm) -> bool {
        self.large_receipt.is_none() && form.is_large(&block.block.entries[index])
    }

    fn get_key(&self) -> Option<FilterKey> {
        match self.interests[0] {
            Interest::Key(key) => Some(key),
            _ => None,
        }
    }

    /// Encodes `block` from its matching entry at `index` on, and advances.
    fn encode_chunk(
        &mut self,
        block: &IndexedBlock,
        mut index: Option<usize>,
        write_prefix: impl FnOnce(&mut Vec<u8>, BlockReference),
    ) -> ApiResult<Chunk> {
        let (context, height) = (&self.caller.context, self.next_height);
        let mut text = Vec::with_capacity(if index.is_some() { 1_536 } else { 640 });
        let (is_first, reference) = (!self.is_within_block(), (&*block.block.header).into());
        if is_first {
            write_prefix(&mut text, reference);
            text.extend_from_slice(block.get_summary_text());
        }
        if self.detail != ReceiptDetail::None {
            if is_first {
                // Reopens the object.
                text.pop();
                text.extend_from_slice(br#","transactions":["#);
            }
            let head = context.source.get_head();
            while let Some(current_index) = index.filter(|_| text.len() <= CHUNK_BYTES) {
                let form = self.select_form(block, current_index)?;
                if self.needs_read_thread(block, current_index, &form) {
                    break;
                }
                if let Some((receipt, _lease)) = self.large_receipt.take() {
                    text.extend_from_slice(&receipt);
                } else {
                    let mut decoder = ReceiptDecoder::new(&context.source.abis, &head.chain_state);
                    block.append_receipt(&mut text, current_index, &form, &mut decoder);
                }
                index = self
                    .filter
                    .find_match(&context.source, block, current_index + 1)?;
                text.extend(index.map(|_| b','));
            }
            self.next_index = index.map(|index| block.get_position(index));
            if index.is_none() {
                text.extend_from_slice(b"]}");
            }
        }
        let is_last = !self.is_within_block();
        if is_last {
            self.next_height += 1;
            self.resume_position = reference.into();
            (self.remote.iter_mut()).for_each(|remote| remote.fetched_block = None);
        }
        self.burst_bytes += text.len();
        Ok(Chunk {
            text,
            height,
            is_last,
        })
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        (self.caller.context.delivery).remove_subscriber(&self.interests, &self.subscriber);
    }
}

/// Fails for a range without a block.
pub fn check_height_range(from_height: Option<u64>, to_height: Option<u64>) -> ApiResult<()> {
    match from_height.zip(to_height) {
        Some((from_height, to_height)) if from_height > to_height => Err(ApiError::malformed(
            format!("from_height {from_height} exceeds to_height {to_height}"),
        )),
        _ => Ok(()),
    }
}
