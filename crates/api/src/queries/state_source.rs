//! The final blocks and the state that every answer comes from. It knows no client.

use std::sync::Arc;
use std::time::Duration;

use meterchain_models::BlockReference;
use meterchain_storage::HistoryStore;
use meterchain_types::{Lineage, LocalFault, Name, SLOT_DURATION_US, SignedHeader, TransactionId};
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::watch;

use crate::error::{ApiError, ApiResult};
use crate::health::{ArrivalEstimator, BootTime, SyncPhase, SyncReport};
use crate::queries::abi_cache::AbiCache;
use crate::queries::block_cache::BlockCache;
use crate::queries::final_head::FinalHead;
use crate::queries::head_state::HeadState;
use crate::queries::indexed_block::IndexedBlock;
use crate::queries::postings::{FilterField, Postings, PostingsCache};
use crate::queries::topic_coverage::{TopicCoverage, TopicCoverageCache};
use crate::upstream::Upstream;

/// About 130,000 transactions, which covers resends after 3 s at 40,000 a second. Without subscribers
/// they take half of this.
const MAX_RECENT_BLOCK_BYTES: usize = 144 << 20;
const MAX_STORED_BLOCK_BYTES: usize = 48 << 20;

/// Where blocks come from that are not in memory.
pub enum BlockOrigin {
    History(HistoryStore),
    Followers(Arc<dyn Upstream>),
}

pub struct StateSource {
    origin: BlockOrigin,
    /// Changes after blocks were delivered or applied.
    pub progress: watch::Sender<()>,
    head: watch::Sender<Arc<FinalHead>>,
    arrivals: Mutex<ArrivalEstimator>,
    /// The latest final blocks, including certified ones that are not applied yet.
    pub recent_blocks: BlockCache,
    /// Blocks that were read from the history.
    stored_blocks: BlockCache,
    pub postings: PostingsCache,
    pub abis: AbiCache,
    topic_coverage: TopicCoverageCache,
}

impl StateSource {
    pub fn new(
        origin: BlockOrigin,
        lineage: Lineage,
        chain_state: HeadState,
        max_age: Duration,
        read_boot_time: Arc<dyn Fn() -> BootTime + Send + Sync>,
    ) -> Self {
        Self {
            head: watch::Sender::new(Arc::new(FinalHead {
                chain_state,
                lineage,
                report: SyncPhase::Starting.into(),
                generation: 0,
                due_time: read_boot_time(),
                read_boot_time,
                max_age,
            })),
            arrivals: Mutex::default(),
            recent_blocks: BlockCache::new(MAX_RECENT_BLOCK_BYTES),
            stored_blocks: BlockCache::new(MAX_STORED_BLOCK_BYTES),
            postings: PostingsCache::default(),
            abis: AbiCache::default(),
            topic_coverage: TopicCoverageCache::default(),
            origin,
            progress: watch::Sender::new(()),
        }
    }

    /// Returns the stored blocks. It fails on a gateway.
    pub fn get_history(&self) -> ApiResult<&HistoryStore> {
        match &self.origin {
            BlockOrigin::History(history) => Ok(history),
            BlockOrigin::Followers(_) => Err(ApiError::not_on_gateway()),
        }
    }

    /// Returns the followers of a gateway.
    pub fn get_upstream(&self) -> Option<&Arc<dyn Upstream>> {
        match &self.origin {
            BlockOrigin::History(_) => None,
            BlockOrigin::Followers(upstream) => Some(upstream),
        }
    }

    pub fn require_upstream(&self) -> ApiResult<&Arc<dyn Upstream>> {
        (self.get_upstream()).ok_or_else(|| ApiError::internal("this node is not a gateway"))
    }

    pub fn get_max_delay(&self) -> Option<Duration> {
        self.arrivals.lock().max_delay
    }

    /// Returns the header at `height`, if the history has it. It needs a read thread.
    pub fn read_header(&self, height: u64) -> ApiResult<Option<Arc<SignedHeader>>> {
        match &self.origin {
            BlockOrigin::History(history) => Ok(history.read_header(height)?.map(Arc::new)),
            BlockOrigin::Followers(upstream) => upstream.read_header(height),
        }
    }

    /// Returns whether `state` is known to include the transaction `id`, which it is until its expiry.
    pub fn is_final(&self, state: &HeadState, id: &TransactionId) -> bool {
        match &state.replica {
            Some(replica) => replica.history.contains(id),
            None => (self
                .recent_blocks
                .find_transaction_block(id, 0..=state.header.height))
            .is_some(),
        }
    }

    /// Moves the head to `state`, which follows the consecutive `blocks`. A gateway also passes the
    /// age that its follower gives the state, and that follower's report.
    pub fn publish_final(
        &self,
        blocks: Vec<IndexedBlock>,
        state: HeadState,
        follower_health: Option<(Duration, SyncReport)>,
    ) {
        let head_id = self.get_head().chain_state.header.id();
        let is_child =
            (blocks.first()).is_some_and(|first| first.block.header.parent_id == head_id);
        if !is_child {
            self.recent_blocks.clear_blocks();
            self.stored_blocks.clear_blocks();
            self.postings.clear_postings();
            self.abis.clear_slots();
        }
        // Whoever sees the new head then finds its block.
        for block in blocks {
            self.recent_blocks.insert_block(block);
        }
        let lineage = match &self.origin {
            BlockOrigin::History(history) => history.get_lineage(),
            BlockOrigin::Followers(_) => self.get_head().lineage.clone(),
        };
        self.update_head(|head| {
            head.lineage = lineage;
            let (slot, now) = (state.header.slot, (head.read_boot_time)());
            let mut arrivals = self.arrivals.lock();
            head.due_time = arrivals.estimate_due_time(slot, now);
            if let Some((age, report)) = follower_health {
                if !head.report.phase.has_caught_up() {
                    arrivals.max_delay = report.max_delay;
                    head.due_time = arrivals.assume_max_delay(now);
                }
                head.due_time = head.due_time.min(now.saturating_sub(age));
                head.report = report;
            }
            head.generation += u64::from(!is_child);
            head.chain_state = state;
        });
    }

    /// Returns whether the head has changed.
    pub fn publish_sync_report(&self, report: SyncReport) -> bool {
        self.arrivals.lock().max_delay = report.max_delay;
        let previous_phase = self.get_head().report.phase;
        // Most reports change only `max_delay`, which must not wake the waiting requests.
        if previous_phase == report.phase {
            return false;
        }
        self.update_head(|head| {
            if report.phase.has_caught_up() && !previous_phase.has_caught_up() {
                head.due_time = (self.arrivals.lock()).assume_max_delay((head.read_boot_time)());
            }
            head.report = report;
        });
        true
    }

    fn update_head(&self, update: impl FnOnce(&mut FinalHead)) {
        // Freeing a state can take milliseconds, so the previous head outlives the channel's lock.
        let _previous_head = self.get_head();
        self.head.send_modify(|head| update(Arc::make_mut(head)));
    }

    pub fn get_head(&self) -> Arc<FinalHead> {
        self.head.borrow().clone()
    }

    /// Returns once the head is at `height` or above.
    pub async fn wait_for_height(&self, height: u64) {
        (self.wait_until_head(|head| head.chain_state.header.height >= height)).await;
    }

    pub async fn wait_until_head(&self, condition: impl Fn(&FinalHead) -> bool) {
        // `self` owns the sender, so the channel cannot close.
        let _ = self.head.subscribe().wait_for(|head| condition(head)).await;
    }

    pub fn get_cached_block(&self, height: u64) -> Option<Arc<IndexedBlock>> {
        (self.recent_blocks.get_block(height)).or_else(|| self.stored_blocks.get_block(height))
    }

    /// Returns the block at `height` if it is that of `head` or is cached.
    pub fn find_block_reference(&self, head: &FinalHead, height: u64) -> Option<BlockReference> {
        match head.chain_state.header.height == height {
            true => Some((&*head.chain_state.header).into()),
            false => Some((&*self.get_cached_block(height)?.block.header).into()),
        }
    }

    /// Returns the slot and the age of the block at `delivered_height`, or of `head` if that is later.
    pub fn find_delivered_slot(&self, head: &FinalHead, delivered_height: u64) -> (u64, Duration) {
        let applied_slot = head.chain_state.header.slot;
        let delivered = self.find_block_reference(head, delivered_height);
        let slot = delivered.map_or(applied_slot, |block| block.slot.max(applied_slot));
        let lead = Duration::from_micros((slot - applied_slot).saturating_mul(SLOT_DURATION_US));
        (slot, head.get_health().age.saturating_sub(lead))
    }

    pub fn select_history(&self, reads_archive: bool) -> ApiResult<HistoryStore> {
        self.get_history().map(|history| match reads_archive {
            true => history.clone(),
            false => history.without_archive(),
        })
    }

    pub fn is_archived(&self, height: u64) -> bool {
        matches!(&self.origin, BlockOrigin::History(history) if history.is_only_in_archive(height))
    }

    /// Returns the height of the oldest stored block.
    pub fn get_first_height(&self) -> ApiResult<u64> {
        match &self.origin {
            BlockOrigin::History(history) => Ok(history.get_first_height()?.unwrap_or(0)),
            BlockOrigin::Followers(upstream) => Ok(upstream.get_first_height()),
        }
    }

    /// Returns the block at `height` from memory, or else from the history.
    pub fn load_block(&self, head: &FinalHead, height: u64) -> ApiResult<Arc<IndexedBlock>> {
        self.read_at_height(head, height, |history, height| {
            if let Some(block) = self.get_cached_block(height) {
                return Ok(Some(block));
            }
            let block = history.read_block(height)?;
            let block = block.map(|block| {
                self.stored_blocks
                    .insert_block(IndexedBlock::from_final(&block))
            });
            self.stored_blocks.evict_blocks(u64::MAX);
            Ok(block)
        })
    }

    /// Like [`Self::load_block`], but also returns a cached block that is certified and not applied yet.
    pub fn load_delivered_block(&self, height: u64) -> ApiResult<Arc<IndexedBlock>> {
        match self.get_cached_block(height) {
            Some(block) => Ok(block),
            None => self.load_block(&self.get_head(), height),
        }
    }

    /// Returns what `read` finds at `height`, or the error that says why the history lacks it.
    pub fn read_at_height<T>(
        &self,
        head: &FinalHead,
        height: u64,
        read: impl FnOnce(&HistoryStore, u64) -> Result<Option<T>, LocalFault>,
    ) -> ApiResult<T> {
        let final_height = head.chain_state.header.height;
        if height > final_height {
            let error = ApiError::not_found(format!(
                "height {height} exceeds the final height {final_height}"
            ));
            return Err(error
                .with_details(json!({ "final_height": final_height }))
                .into_retryable());
        }
        let history = self.get_history()?;
        let describe_gap = |fault| match (history.find_archive_gap(height), &fault) {
            (gap, &LocalFault::LostBlocks { next_height }) => {
                ApiError::from(fault).with_details(json!({
                    "first_height": next_height,
                    "from_height": gap.map_or(height, |gap| gap.start),
                    "to_height": next_height - 1,
                }))
            }
            (Some(gap), _) => ApiError::from(fault)
                .with_details(json!({ "from_height": gap.start, "to_height": gap.end - 1 })),
            (None, _) => ApiError::from(fault),
        };
        match read(history, height).map_err(describe_gap)? {
            Some(value) => Ok(value),
            None => Err(ApiError::history_unavailable(
                &format!("height {height}"),
                self.get_first_height()?,
            )),
        }
    }

    /// Returns the index of `block` by `field`, which is built at its first use.
    pub fn get_postings<'a>(
        &self,
        block: &'a IndexedBlock,
        field: FilterField,
    ) -> Result<&'a Postings, LocalFault> {
        block.get_or_build_postings(field, || {
            let state = &self.get_head().chain_state;
            let postings = Arc::new(Postings::build(&self.abis, state, &block.block, field)?);
            // A part of a block says nothing about the keys that it lacks.
            if !block.is_partial() {
                (self.postings).insert_postings(block.block.header.height, postings.clone());
            }
            Ok(postings)
        })
    }

    /// It reads `state`, and so needs a read thread.
    pub fn load_topic_coverage(
        &self,
        state: &HeadState,
        contract: Option<Name>,
        event: Option<Name>,
    ) -> Result<TopicCoverage, LocalFault> {
        TopicCoverage::load(&self.topic_coverage, &self.abis, state, contract, event)
    }
}
