//! Determines the status of a request's transactions, and waits for their finality.

use std::cell::LazyCell;
use std::sync::Arc;

use meterchain_chain::ChainState;
use meterchain_models::{ReceiptDetail, TransactionResult, TransactionStatus};
use meterchain_types::TransactionId;
use tokio::time::{Instant, timeout_at};

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::indexed_block::estimate_entry_bytes;
use crate::limits::{Connection, Flow, Lease, Resource};
use crate::receipts::{FinalEntry, ReceiptDecoder};

/// Larger receipts are decoded on the read threads, whose time and memory are shared fairly.
const MAX_INLINE_ENTRY_BYTES: usize = 8 << 10;
const MAX_INLINE_DECODED_BYTES: usize = 256 << 10;

/// The results of one request.
pub struct StatusTracker<'a> {
    pub context: &'a Arc<Context>,
    pub connection: &'a Arc<Connection>,
    /// Grows with the receipts, which are decoded as each block arrives so that no block is kept.
    pub lease: Lease,
    pub detail: ReceiptDetail,
    pub results: Vec<TransactionResult>,
}

impl StatusTracker<'_> {
    /// Decides each result that the final blocks decide. After an error the others keep their status.
    pub async fn update_results(&mut self) -> ApiResult<()> {
        let lookups = self.search_recent_blocks();
        match lookups.is_empty() {
            true => Ok(()),
            // Boxed, so that the future of a waiting request stays small.
            false => Box::pin(self.search_history(lookups)).await,
        }
    }

    /// Returns once every result is decided, or at `deadline`.
    pub async fn wait_until_decided(&mut self, deadline: Instant) {
        let ids = list_undecided(&self.results);
        let registration = self.context.waiters.register_ids(ids);
        let wait = async {
            loop {
                // After a failed lookup, the next block repeats it.
                let height = self.context.get_head().chain_state.header.height;
                if self.update_results().await.is_err() {
                    Box::pin(self.context.wait_for_height(height + 1)).await;
                } else if list_undecided(&self.results).next().is_some() {
                    registration.signal.notified().await;
                } else {
                    return;
                }
            }
        };
        let _ = timeout_at(deadline, wait).await;
    }

    /// Returns the undecided results that are final or expired and need a read thread.
    fn search_recent_blocks(&mut self) -> Vec<(usize, TransactionId)> {
        let head = self.context.get_head();
        let state = &head.chain_state;
        let blocks = LazyCell::new(|| self.context.recent_blocks.list_blocks());
        let certified_blocks = LazyCell::new(|| self.context.certified_blocks.cache.list_blocks());
        let mut receipt_height = None;
        let mut decoder = ReceiptDecoder::new(&self.context.abis, state);
        let mut lookups = Vec::new();
        for (index, result) in self.results.iter_mut().enumerate() {
            let Some(id) = get_undecided_id(result) else {
                continue;
            };
            let mut entry = head.block.as_ref().and_then(|block| block.find_entry(&id));
            let is_unreplayed = entry.is_none()
                && !state.history.contains(&id)
                && state.header.slot <= id.expiry_slot();
            if is_unreplayed {
                entry = (certified_blocks.iter()).find_map(|block| block.find_entry(&id));
            } else if entry.is_none() {
                entry = (blocks.iter().find_map(|block| block.find_entry(&id)))
                    .filter(|entry| entry.height <= state.header.height);
            }
            let is_cheap = |entry: &FinalEntry<'_>| {
                self.detail != ReceiptDetail::Full
                    || (estimate_entry_bytes(entry.entry) <= MAX_INLINE_ENTRY_BYTES
                        && decoder.decoded_bytes <= MAX_INLINE_DECODED_BYTES
                        && !self.context.connections.is_overdrawn(Resource::Bytes))
            };
            match entry.filter(is_cheap) {
                Some(entry) => {
                    receipt_height = receipt_height.max(is_unreplayed.then_some(entry.height));
                    *result = create_final_result(entry, self.detail, &mut decoder);
                }
                None if is_unreplayed => {}
                None => lookups.push((index, id)),
            }
        }
        if let Some(height) = receipt_height {
            (self.context.certified_blocks).record_receipt(self.connection.client, height);
        }
        self.lease.add_amount(decoder.decoded_bytes);
        lookups
    }

    async fn search_history(&mut self, lookups: Vec<(usize, TransactionId)>) -> ApiResult<()> {
        let (context, detail) = (self.context.clone(), self.detail);
        let connection = self.connection.clone();
        let history = &context.services.history;
        let reads_archive =
            (lookups.iter()).any(|(_, id)| history.searches_archive(id.expiry_slot()));
        let search = move || {
            context.connections.block_for_room(Resource::Bytes);
            let head = context.get_head();
            let mut decoder = ReceiptDecoder::new(&context.abis, &head.chain_state);
            let results: ApiResult<Vec<_>> = (lookups.into_iter())
                .map(|(index, id)| {
                    Ok((
                        index,
                        find_result(&context, &head.chain_state, id, detail, &mut decoder)?,
                    ))
                })
                .collect();
            let lease = connection.acquire_lease(Resource::Bytes, decoder.decoded_bytes);
            Ok((results?, decoder.decoded_bytes, lease))
        };
        let flow = Flow::new(self.connection.client, "lookup", self.connection.id);
        let (results, decoded_bytes, _lease) = self
            .context
            .select_read_pool(reads_archive)
            .run_job(flow, search)
            .await?;
        self.lease.add_amount(decoded_bytes);
        for (index, result) in results {
            self.results[index] = result;
        }
        Ok(())
    }
}

pub fn create_result(id: Option<TransactionId>, status: TransactionStatus) -> TransactionResult {
    TransactionResult {
        id,
        status,
        error: None,
        receipt: None,
    }
}

pub fn create_refused_result(id: Option<TransactionId>, error: ApiError) -> TransactionResult {
    TransactionResult {
        error: Some(*error.body),
        ..create_result(id, TransactionStatus::Refused)
    }
}

fn create_final_result(
    entry: FinalEntry<'_>,
    detail: ReceiptDetail,
    decoder: &mut ReceiptDecoder<'_>,
) -> TransactionResult {
    TransactionResult {
        receipt: decoder.select_receipt(entry, detail),
        ..create_result(Some(entry.entry.transaction.id()), TransactionStatus::Final)
    }
}

fn get_undecided_id(result: &TransactionResult) -> Option<TransactionId> {
    result.id.filter(|_| {
        matches!(
            result.status,
            TransactionStatus::Unknown | TransactionStatus::Pending
        )
    })
}

fn list_undecided(results: &[TransactionResult]) -> impl Iterator<Item = TransactionId> {
    results.iter().filter_map(get_undecided_id)
}

/// Returns the result of `id`, which is final or past its expiry at `head`.
///
/// A transaction is `expired` only if the history covers its whole lifetime. Otherwise a client that
/// sends a replacement could pay twice.
fn find_result(
    context: &Context,
    head: &ChainState,
    id: TransactionId,
    detail: ReceiptDetail,
    decoder: &mut ReceiptDecoder<'_>,
) -> ApiResult<TransactionResult> {
    let history = &context.services.history;
    if let Some(stored) = history.find_transaction(&id)? {
        return Ok(create_final_result((&stored).into(), detail, decoder));
    }
    // After a restore from a snapshot, an id can be final in a block that the node does not have.
    let is_final = head.history.contains(&id);
    // Checked after the search, because pruning may run in between.
    if !is_final && history.covers_lifetime(id.expiry_slot())? {
        return Ok(create_result(Some(id), TransactionStatus::Expired));
    }
    let error =
        ApiError::history_unavailable("the transaction's lifetime", context.get_first_height()?);
    let mut result = create_refused_result(Some(id), error);
    if is_final {
        result.status = TransactionStatus::Final;
    }
    Ok(result)
}
