//! Determines the status of a request's transactions, and waits for their finality.
//!
//! Nothing is registered per transaction. Each waiting request receives every final block and
//! looks its own ids up in it.

use std::ops::Range;
use std::sync::Arc;

use meterchain_chain::ChainState;
use meterchain_storage::{HistoryStore, StoredTransaction};
use meterchain_types::{BlockEntry, BlockHeader, Refusal, TransactionId};
use tokio::sync::broadcast;
use tokio::time::{Instant, timeout_at};

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::final_head::IndexedBlock;
use crate::json::{JsonObject, ReceiptDetail, ReceiptWriter};

pub enum Status {
    /// Not in this node's mempool, and not known to be final or expired.
    Unknown,
    Pending,
    /// Became final while the request waited. The range is in [`StatusTracker::receipt_text`].
    Final(Range<usize>),
    /// Final according to the history.
    Stored(Box<StoredTransaction>),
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
            Self::Final(_) | Self::Stored(_) | Self::FinalWithoutReceipt(_) => "final",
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
    /// The JSON of receipts, written as each block arrives, so that one slow transaction keeps neither
    /// the blocks nor the entries of the others in memory.
    pub receipt_text: Vec<u8>,
}

impl StatusTracker {
    pub fn new(context: Arc<Context>, results: Vec<TransactionResult>) -> Self {
        Self {
            context,
            results,
            receipt_text: Vec::new(),
        }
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
                if let Status::Stored(stored) = &status {
                    // The history receives a block just before the head does, and a client that
                    // has seen a receipt must find its effects in the state.
                    self.context.wait_for_height(stored.height).await;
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
        detail: ReceiptDetail,
    ) {
        // A block costs a request time in proportion to these, and not to all of its results.
        let mut undecided: Vec<_> = (self.results.iter().enumerate())
            .filter(|(_, result)| result.status.is_undecided())
            .filter_map(|(index, result)| Some((index, result.id?)))
            .collect();
        while !undecided.is_empty() {
            let Ok(received) = timeout_at(deadline, final_blocks.recv()).await else {
                break;
            };
            // `None` stands for missed blocks.
            let block = received.as_deref().ok();
            let (mut entries, mut search_indexes) = (Vec::new(), Vec::new());
            undecided.retain(|&(index, id)| {
                if let Some(entry) = block.and_then(|block| block.find_entry(&id)) {
                    entries.push((index, entry));
                    return false;
                }
                if block.is_none_or(|block| block.block.header.slot > id.expiry_slot()) {
                    search_indexes.push(index);
                }
                true
            });
            if let Some(block) = block
                && !entries.is_empty()
            {
                self.record_final(&block.block.header, &entries, detail);
            }
            if !search_indexes.is_empty() {
                // After a failure the results stay undecided, and the next block repeats the search.
                let _ = self.search_history(search_indexes).await;
                undecided.retain(|(index, _)| self.results[*index].status.is_undecided());
            }
        }
    }

    /// Marks the result at each index as final with the given entry of the block with `header`.
    fn record_final(
        &mut self,
        header: &BlockHeader,
        entries: &[(usize, &BlockEntry)],
        detail: ReceiptDetail,
    ) {
        let head = self.context.get_head();
        let mut receipts = ReceiptWriter::new(&self.context.abis, &head.chain_state.state, detail);
        let text = &mut self.receipt_text;
        text.reserve(
            entries.len() * (detail.estimate_bytes() - ReceiptDetail::None.estimate_bytes()),
        );
        for &(index, entry) in entries {
            let start = text.len();
            if detail != ReceiptDetail::None {
                receipts.write_receipt(
                    &mut JsonObject::open(text),
                    header.height,
                    header.slot,
                    entry,
                );
            }
            self.results[index].status = Status::Final(start..text.len());
        }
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
        return Ok(Some(Status::Stored(Box::new(stored))));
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
