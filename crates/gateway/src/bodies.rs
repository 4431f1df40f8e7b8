//! Verifies the transactions and the totals of a block of protocol version 5.
//!
//! Its receipt tree covers only ids, and its `transactions_hash` is no tree, so this takes the whole block.
//! New blocks arrive whole, and earlier ones are fetched.

use std::sync::Arc;

use lru::LruCache;
use meterchain_api::link::{BlockSearch, ProvenBlock, Reply, Request, Selector};
use meterchain_types::{Block, EntryTotals, Hash, SignedHeader};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::error::{LinkError, Violation};
use crate::shared::Session;

/// The digests of two million transactions.
const MAX_CACHED_BYTES: usize = 64 << 20;
const CACHE_ENTRY_OVERHEAD_BYTES: usize = 256;
/// Bounds the memory of the whole blocks that clients' requests have in transit.
const MAX_FETCH_COUNT: usize = 2;

/// What remains of a verified whole block.
struct BodySummary {
    digests: Vec<Hash>,
    totals: EntryTotals,
}

pub struct BodyVerifier {
    /// By height, with their size.
    summaries: Mutex<(LruCache<u64, Arc<BodySummary>>, usize)>,
    fetch_permits: Semaphore,
}

impl Default for BodyVerifier {
    fn default() -> Self {
        Self {
            summaries: Mutex::new((LruCache::unbounded(), 0)),
            fetch_permits: Semaphore::new(MAX_FETCH_COUNT),
        }
    }
}

impl BodySummary {
    fn from_block(block: &Block) -> Option<Self> {
        let digests = (block.entries.iter()).map(|entry| entry.transaction.get_digest());
        block.has_matching_body().then(|| Self {
            digests: digests.collect(),
            totals: EntryTotals::of_entries(&block.entries),
        })
    }

    fn count_bytes(&self) -> usize {
        size_of_val(&self.digests[..]) + CACHE_ENTRY_OVERHEAD_BYTES
    }
}

impl BodyVerifier {
    /// Checks what the verified proof of `proven`, which `session` has sent, does not cover. A block
    /// that `is_live` waits for no client's request.
    pub async fn verify_body(
        &self,
        session: &Session,
        proven: &ProvenBlock,
        is_live: bool,
    ) -> Result<(), LinkError> {
        let (header, entries) = (&proven.block.header, &proven.block.entries);
        if proven.proof.entry_count == 0 || !needs_whole_block(header) {
            return Ok(());
        }
        let summary = self.load_summary(session, proven, is_live).await?;
        let get_digest = |index: &u32| summary.digests.get(*index as usize).copied();
        let digests = (entries.iter()).map(|entry| Some(entry.transaction.get_digest()));
        match proven.totals == summary.totals
            && proven.proof.indexes.iter().map(get_digest).eq(digests)
        {
            true => Ok(()),
            false => Err(Violation::WrongEntries(header.height).into()),
        }
    }

    async fn load_summary(
        &self,
        session: &Session,
        proven: &ProvenBlock,
        is_live: bool,
    ) -> Result<Arc<BodySummary>, LinkError> {
        let header = &proven.block.header;
        let get_cached = || self.summaries.lock().0.get(&header.height).cloned();
        let _permit = match is_live || get_cached().is_some() {
            true => None,
            false => Some(self.fetch_permits.acquire().await),
        };
        if let Some(summary) = get_cached() {
            return Ok(summary);
        }
        let block = match proven.block.entries.len() == proven.proof.entry_count as usize {
            true => proven.block.clone(),
            false => fetch_whole_block(session, header).await?,
        };
        let summary = spawn_blocking(move || BodySummary::from_block(&block)).await;
        let summary = summary.map_err(LinkError::closed)?;
        let summary = Arc::new(summary.ok_or(Violation::WrongEntries(header.height))?);
        let (summaries, byte_count) = &mut *self.summaries.lock();
        *byte_count += summary.count_bytes();
        let replaced = summaries.put(header.height, summary.clone());
        *byte_count -= replaced.map_or(0, |replaced| replaced.count_bytes());
        while *byte_count > MAX_CACHED_BYTES
            && let Some((_, evicted)) = summaries.pop_lru()
        {
            *byte_count -= evicted.count_bytes();
        }
        Ok(summary)
    }
}

/// Returns whether only the whole body verifies a part of the block of `header`.
pub fn needs_whole_block(header: &SignedHeader) -> bool {
    !(header.get_rules()).is_ok_and(|rules| rules.has_complete_receipt_tree)
}

/// Returns `header` with the entries that `session` gives for it.
async fn fetch_whole_block(
    session: &Session,
    header: &Arc<SignedHeader>,
) -> Result<Block, LinkError> {
    let search = BlockSearch {
        selector: Selector::Everything,
        first_height: header.height,
        last_height: header.height,
        should_skip_empty: false,
    };
    match session.call(Request::FindBlock(search)).await? {
        Reply::Block(_, Some(whole)) => Ok(Block {
            header: header.clone(),
            entries: whole.block.entries,
        }),
        _ => Err(LinkError::unexpected_reply()),
    }
}
