//! Fetches blocks below the node's first one, which it has skipped by a snapshot.

use std::ops::Range;
use std::sync::Arc;

use meterchain_types::FinalBlock;
use tokio::sync::mpsc;

use super::fetcher::RangeFetcher;
use crate::runtime::Runtime;
use crate::shared::NetworkState;
use crate::{NetworkLimits, PrunedPeer, SyncStatus};

/// Sends the blocks of `heights` in order, until `sender` is closed. The last batch can go beyond them.
/// It fails if every reachable peer has pruned the next one.
pub(crate) async fn fetch_earlier_blocks<E: Runtime>(
    context: E,
    shared: Arc<NetworkState>,
    mut heights: Range<u64>,
    sender: mpsc::Sender<Vec<FinalBlock>>,
) -> Result<(), PrunedPeer> {
    // Retired keys can sign any block of their epoch, so no header from here may reach the node's verifier.
    let verifier = Arc::new(shared.verifier.create_branch());
    let request_count = NetworkLimits::default().max_range_requests;
    let mut fetcher = RangeFetcher::new(context, shared.clone(), verifier, false, request_count);
    let mut batch = None;
    while !sender.is_closed() && (batch.is_some() || !heights.is_empty()) {
        if batch.is_none() {
            batch = fetcher.schedule.take_blocks(heights.start, usize::MAX);
            let block_count = batch.as_ref().map_or(0, Vec::len);
            heights.start = heights.start.saturating_add(block_count as u64);
        }
        if let Some(peer) = fetcher
            .find_oldest_pruned_peer()
            .filter(|_| batch.is_none())
        {
            return Err(peer);
        }
        // New blocks have priority.
        if !heights.is_empty() && shared.get_sync_status() < SyncStatus::Behind {
            fetcher.start_operations(heights.start..=heights.end.saturating_sub(1));
        }
        tokio::select! {
            biased;
            Ok(permit) = sender.reserve(), if batch.is_some() => {
                permit.send(batch.take().unwrap_or_default());
            }
            _ = fetcher.wait_for_event() => {}
        }
    }
    Ok(())
}
