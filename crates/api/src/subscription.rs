//! A subscription to final blocks, for sockets and for server-sent events.
//!
//! It is only a position in the chain. It copies its messages in chunks from blocks that all
//! subscriptions share, so a slow one holds no block in memory and misses none.

use std::sync::Arc;
use std::time::Duration;

use meterchain_abi::MAX_TOPIC_BYTES;
use meterchain_models::{ReceiptDetail, SubscribeRequest};
use smallvec::SmallVec;
use tokio::time::sleep;

use crate::caller::Caller;
use crate::delivery::{Inbox, Interest, Subscriber};
use crate::error::{ApiError, ApiResult};
use crate::indexed_block::{IndexedBlock, is_large_receipt};
use crate::limits::{Flow, Lease, Resource};
use crate::receipts::ReceiptDecoder;
use crate::routes::load_block;
use crate::transaction_filter::TransactionFilter;

const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(200);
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
    should_skip_empty: bool,
    /// The first block that has been neither sent whole nor skipped.
    next_height: u64,
    last_height: u64,
    /// Every block below this height is searched. A later one is searched only if it is marked.
    search_end_height: u64,
    /// The next entry of a block that has been sent in part.
    next_index: Option<usize>,
    /// The block at `next_height`, from its load until the next chunk.
    loaded_block: Option<Arc<IndexedBlock>>,
    /// The next entry, if a read thread must encode its receipt.
    large_index: Option<usize>,
    /// The JSON of that receipt, until the next chunk.
    large_receipt: Option<(Vec<u8>, Lease)>,
    burst_bytes: usize,
    _lease: Lease,
}

/// The result of [`Subscription::read_chunk`].
pub enum Step {
    Chunk(Chunk),
    /// There is nothing to send before the next notice.
    CaughtUp,
    /// It needs [`Subscription::wait_until_unblocked`].
    Blocked,
}

/// A part of the JSON of one block.
pub struct Chunk {
    pub text: Vec<u8>,
    pub height: u64,
    pub is_last: bool,
}

impl Subscription {
    /// Starts at `request.from_height`, by default after `latest_height`.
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
        let next_height = match request.from_height {
            Some(height) => height,
            None => {
                context.get_head().check_caught_up()?;
                check_height_range(Some(latest_height + 1), request.to_height)?;
                latest_height + 1
            }
        };
        let first_height = context.get_first_height()?;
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
            detail: request.receipts.unwrap_or_default(),
            should_skip_empty,
            next_height,
            last_height: request.to_height.unwrap_or(u64::MAX),
            next_index: None,
            loaded_block: None,
            large_index: None,
            large_receipt: None,
            burst_bytes: 0,
        })
    }

    pub fn get_next_height(&self) -> u64 {
        self.next_height
    }

    pub fn has_ended(&self) -> bool {
        self.next_height > self.last_height
    }

    pub fn is_within_block(&self) -> bool {
        self.next_index.is_some()
    }

    /// Skips the unmarked blocks, and returns whether one up to `max_height` remains to be searched.
    /// `max_height` must have been delivered.
    pub fn skip_unmarked_blocks(&mut self, max_height: u64) -> bool {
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
    /// each block's text, and its height.
    pub fn read_chunk(
        &mut self,
        max_height: u64,
        write_prefix: impl FnOnce(&mut Vec<u8>, u64),
    ) -> ApiResult<Step> {
        while self.skip_unmarked_blocks(max_height) {
            let (context, loaded_block) = (&self.caller.context, self.loaded_block.take());
            if self.burst_bytes >= MAX_BURST_BYTES
                || (loaded_block.is_none() && context.connections.is_overdrawn(Resource::Bytes))
            {
                return Ok(Step::Blocked);
            }
            if !self.can_skip_unread() {
                let block = loaded_block.or_else(|| context.get_cached_block(self.next_height));
                let Some(block) = block else {
                    return Ok(Step::Blocked);
                };
                let start_index = self.next_index.unwrap_or(0);
                let index = self.filter.find_match(context, &block, start_index)?;
                self.large_index = index.filter(|index| self.needs_read_thread(&block, *index));
                if self.large_index.is_some() {
                    return Ok(Step::Blocked);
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

    /// Waits for a turn, the next block and memory. [`Self::read_chunk`] must follow without a wait,
    /// and its chunk, which can be as large as one receipt, must be leased without a wait.
    pub async fn wait_until_unblocked(&mut self) -> ApiResult<()> {
        let context = &self.caller.context;
        if self.burst_bytes >= MAX_BURST_BYTES {
            context.wait_for_bulk_turn().await;
            self.burst_bytes = 0;
        }
        context.connections.wait_for_room(Resource::Bytes).await;
        let is_uncached = || context.get_cached_block(self.next_height).is_none();
        if self.large_index.is_some() || (!self.can_skip_unread() && is_uncached()) {
            let (block, large_receipt) = self.read_stored_block().await?;
            // A receipt is already leased, so a wait for room could be a wait for itself.
            if large_receipt.is_none() {
                context.connections.wait_for_room(Resource::Bytes).await;
            }
            (self.loaded_block, self.large_receipt) = (Some(block), large_receipt);
            self.large_index = None;
        }
        Ok(())
    }

    fn needs_read_thread(&self, block: &IndexedBlock, index: usize) -> bool {
        self.large_receipt.is_none() && is_large_receipt(&block.block.entries[index], self.detail)
    }

    fn can_skip_unread(&self) -> bool {
        let cache = &self.caller.context.postings;
        matches!(self.interests[0], Interest::Key(key) if cache.lacks_key(self.next_height, key))
    }

    /// Also encodes the receipt at `large_index`.
    async fn read_stored_block(&self) -> ApiResult<(Arc<IndexedBlock>, Option<(Vec<u8>, Lease)>)> {
        let (large_index, detail) = (self.large_index, self.detail);
        let (caller, height, interest) = (&self.caller, self.next_height, self.interests[0]);
        // A certified block that has left the cache is readable again once it is applied.
        caller.context.wait_for_height(height).await;
        loop {
            let (context, connection) = (caller.context.clone(), caller.connection.clone());
            let read = move || {
                let block = load_block(&context, &context.get_head(), height)?;
                if let Interest::Key(key) = interest {
                    block.get_postings(&context, key.field)?;
                }
                let large_receipt = large_index.map(|index| {
                    context.connections.block_for_room(Resource::Bytes);
                    let (head, mut text) = (context.get_head(), Vec::new());
                    let mut decoder = ReceiptDecoder::new(&context.abis, &head.chain_state);
                    block.append_receipt(&mut text, index, detail, &mut decoder);
                    let lease = connection.acquire_lease(Resource::Bytes, text.len());
                    (text, lease)
                });
                Ok((block, large_receipt))
            };
            let flow = Flow::new(caller.client, "stream", caller.connection.id);
            let pool = (caller.context).select_read_pool(caller.context.is_archived(height));
            match pool.run_job(flow, read).await {
                Err(error) if error.is_overloaded() => sleep(OVERLOAD_RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    /// Encodes `block` from its matching entry at `index` on, and advances.
    fn encode_chunk(
        &mut self,
        block: &IndexedBlock,
        mut index: Option<usize>,
        write_prefix: impl FnOnce(&mut Vec<u8>, u64),
    ) -> ApiResult<Chunk> {
        let (context, height) = (&self.caller.context, self.next_height);
        let mut text = Vec::with_capacity(if index.is_some() { 1_536 } else { 640 });
        let is_first = !self.is_within_block();
        if is_first {
            write_prefix(&mut text, height);
            text.extend_from_slice(block.get_summary_text());
        }
        if self.detail != ReceiptDetail::None {
            if is_first {
                // Reopens the object.
                text.pop();
                text.extend_from_slice(br#","transactions":["#);
            }
            let head = context.get_head();
            while let Some(current_index) = index.filter(|_| text.len() <= CHUNK_BYTES) {
                if self.needs_read_thread(block, current_index) {
                    break;
                }
                if let Some((receipt, _lease)) = self.large_receipt.take() {
                    text.extend_from_slice(&receipt);
                } else {
                    let mut decoder = ReceiptDecoder::new(&context.abis, &head.chain_state);
                    block.append_receipt(&mut text, current_index, self.detail, &mut decoder);
                }
                index = self.filter.find_match(context, block, current_index + 1)?;
                text.extend(index.map(|_| b','));
            }
            self.next_index = index;
            if index.is_none() {
                text.extend_from_slice(b"]}");
            }
        }
        let is_last = !self.is_within_block();
        self.next_height += u64::from(is_last);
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
