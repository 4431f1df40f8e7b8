//! Determines the status of a request's transactions, and waits for their finality.
//!
//! Nothing is registered per transaction. Each waiting request receives every final block and
//! looks its own ids up in it.

use std::sync::Arc;

use meterchain_chain::ChainState;
use meterchain_storage::HistoryStore;
use meterchain_types::{Refusal, TransactionId};
use tokio::sync::broadcast;
use tokio::time::{Instant, timeout_at};

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::final_head::{FinalEntry, IndexedBlock};

/// A waiting request may share this many of the latest final blocks instead of copying entries.
const SHARED_BLOCK_COUNT: u64 = 3;

pub enum Status {
    /// Neither final nor in this node's mempool, and still within its lifetime.
    Unknown,
    Pending,
    Final(FinalEntry),
    /// Final in a block before the snapshot that this node started from.
    FinalWithoutReceipt(Box<ApiError>),
    Expired,
    Refused(Box<Refusal>),
    /// Final or expired in blocks that this node does not have.
    HistoryUnavailable(Box<ApiError>),
}

impl Status {
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::Unknown => "unknown",
            Self::Pending => "pending",
            Self::Final(_) | Self::FinalWithoutReceipt(_) => "final",
            Self::Expired => "expired",
            Self::Refused(_) | Self::HistoryUnavailable(_) => "refused",
        }
    }

    fn is_undecided(&self) -> bool {
        matches!(self, Self::Unknown | Self::Pending)
    }
}

pub struct TransactionResult {
    /// `None` if the submitted bytes do not decode.
    pub id: Option<TransactionId>,
    pub status: Status,
}

/// The results of one request.
pub struct StatusTracker {
    context: Arc<Context>,
    pub results: Vec<TransactionResult>,
}

impl StatusTracker {
    pub fn new(context: Arc<Context>, results: Vec<TransactionResult>) -> Self {
        Self { context, results }
    }

    /// Replaces the status of each result in `indexes` that the history decides.
    pub async fn search_history(&mut self, indexes: Vec<usize>) -> ApiResult<()> {
        if indexes.is_empty() {
            return Ok(());
        }
        let ids: Vec<_> = indexes
            .into_iter()
            .filter_map(|index| Some((index, self.results[index].id?)))
            .collect();
        // Read before the search, so that every block up to this head is searched.
        let head = self.context.get_head();
        let history = self.context.services.history.clone();
        let search = move || {
            ids.into_iter()
                .map(|(index, id)| Ok((index, find_status(&history, &id, &head.chain_state)?)))
                .collect()
        };
        let statuses: Vec<_> = self.context.reads.wait_and_run_job(search).await?;
        for (index, status) in statuses {
            if let Some(status) = status {
                if let Status::Final(entry) = &status {
                    // The history receives a block just before the head does, and a client that
                    // has seen a receipt must find its effects in the state.
                    self.context.wait_for_height(entry.height).await;
                }
                self.results[index].status = status;
            }
        }
        Ok(())
    }

    /// Returns once every result is decided, or at `deadline`. `final_blocks` must have been
    /// subscribed before the results were last known not to be final.
    pub async fn wait_until_decided(
        &mut self,
        mut final_blocks: broadcast::Receiver<Arc<IndexedBlock>>,
        deadline: Instant,
    ) -> ApiResult<()> {
        while self
            .results
            .iter()
            .any(|result| result.status.is_undecided())
        {
            // One slow transaction must not keep the blocks of the others in memory.
            let final_height = self.context.get_head().chain_state.header.height;
            for result in &mut self.results {
                if let Status::Final(entry) = &mut result.status
                    && entry.height + SHARED_BLOCK_COUNT <= final_height
                {
                    entry.release_block();
                }
            }
            let Ok(received) = timeout_at(deadline, final_blocks.recv()).await else {
                break;
            };
            let search_indexes = self.apply_block(received.ok().as_deref());
            self.search_history(search_indexes).await?;
        }
        Ok(())
    }

    /// Marks the transactions in `block` as final; `None` stands for missed blocks. Returns the
    /// indexes of the results that only the history can decide.
    fn apply_block(&mut self, block: Option<&IndexedBlock>) -> Vec<usize> {
        let mut search_indexes = Vec::new();
        for (index, result) in self.results.iter_mut().enumerate() {
            let Some(id) = result.id.filter(|_| result.status.is_undecided()) else {
                continue;
            };
            if let Some(entry) = block.and_then(|block| block.find_entry(&id)) {
                result.status = Status::Final(entry);
            } else if block.is_none_or(|block| block.block.header.slot > id.expiry_slot()) {
                search_indexes.push(index);
            }
        }
        search_indexes
    }
}

/// A transaction is `expired` only if the final slot is past its expiry and the history covers
/// its whole lifetime. Otherwise a client that sends a replacement could pay twice.
fn find_status(
    history: &HistoryStore,
    id: &TransactionId,
    head: &ChainState,
) -> ApiResult<Option<Status>> {
    if let Some(stored) = history.find_transaction(id)? {
        return Ok(Some(Status::Final(FinalEntry::new(
            stored.height,
            stored.slot,
            stored.entry,
        ))));
    }
    // After a restore from a snapshot, an id can be final in a block that the node does not have.
    let is_final = head.history.contains(id);
    if !is_final && head.header.slot <= id.expiry_slot() {
        return Ok(None);
    }
    // Checked after the search, because pruning may run in between.
    if !is_final && history.covers_lifetime(id.expiry_slot())? {
        return Ok(Some(Status::Expired));
    }
    let error = ApiError::history_unavailable(
        "the transaction's lifetime",
        history.get_first_height()?.unwrap_or(0),
    );
    Ok(Some(if is_final {
        Status::FinalWithoutReceipt(Box::new(error))
    } else {
        Status::HistoryUnavailable(Box::new(error))
    }))
}
