//! Finds and fetches the blocks below the node's latest range, which it has skipped by a snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use meterchain_types::FinalBlock;
use tokio::sync::mpsc;

use super::fetcher::RangeFetcher;
use crate::error::PeerError;
use crate::message::Message;
use crate::peer::{MAX_ROUND_TRIP, Peer, RESPONSE_TIMEOUT};
use crate::runtime::Runtime;
use crate::shared::NetworkState;
use crate::{NetworkLimits, SyncStatus};

/// The most ranges in a [`Message::EarlierRanges`].
pub(crate) const MAX_EARLIER_RANGES: usize = 1024;
const MAX_EARLIER_RANGES_BYTES: usize = (MAX_EARLIER_RANGES + 1) * size_of::<Range<u64>>();

/// The unverified heights that the reachable peers claim to serve.
#[derive(Clone, Debug, Default)]
pub struct HistorySurvey {
    /// The latest range of each peer.
    latest_ranges: Vec<Range<u64>>,
    /// The ranges below the latest one, by address.
    earlier_ranges: BTreeMap<String, Vec<Range<u64>>>,
}

impl HistorySurvey {
    /// Returns whether a peer has answered.
    pub fn has_answers(&self) -> bool {
        !self.latest_ranges.is_empty()
    }

    /// Returns the ranges in the order in which to fetch them. Peers prune their latest ranges from
    /// the start as the chain grows, so those are first, oldest first.
    pub fn list_ranges(&self) -> Vec<Range<u64>> {
        let mut ranges = self.latest_ranges.clone();
        ranges.sort_by_key(|heights| heights.start);
        ranges.extend(self.earlier_ranges.values().flatten().cloned());
        ranges
    }
}

/// Asks each known peer once for its ranges. It ends early at a peer that has all of `missing_heights`.
pub(crate) async fn survey_histories<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    missing_heights: Range<u64>,
) -> HistorySurvey {
    let (mut survey, mut asked_addresses) = (HistorySurvey::default(), BTreeSet::new());
    let mut queries = FuturesUnordered::new();
    loop {
        for address in shared.addresses.lock().list_addresses() {
            if asked_addresses.insert(address.clone()) {
                queries.push(async move {
                    let peer =
                        Peer::connect_with_timeout(context, shared, &address, MAX_ROUND_TRIP);
                    let mut peer = peer.await?;
                    // Release 0.5.0 closes the connection instead.
                    let earlier_ranges = match peer.status.first_height > missing_heights.start {
                        true => request_earlier_ranges(context, shared, &mut peer)
                            .await
                            .ok(),
                        false => None,
                    };
                    Ok::<_, PeerError>((address, peer.status, earlier_ranges))
                });
            }
        }
        let Some(answer) = queries.next().await else {
            return survey;
        };
        let Ok((address, status, earlier_ranges)) = answer else {
            continue;
        };
        // No certificate covers the genesis block alone.
        let heights = match status.stored_height {
            0 => 0..0,
            height => status.first_height..height.saturating_add(1),
        };
        survey.latest_ranges.push(heights.clone());
        (survey.earlier_ranges).extend(earlier_ranges.map(|ranges| (address, ranges)));
        if heights.start <= missing_heights.start && heights.end >= missing_heights.end {
            return survey;
        }
    }
}

async fn request_earlier_ranges<E: Runtime>(
    context: &E,
    shared: &NetworkState,
    peer: &mut Peer<E>,
) -> Result<Vec<Range<u64>>, PeerError> {
    let (request, max_bytes) = (Message::GetEarlierRanges, MAX_EARLIER_RANGES_BYTES);
    let frame = (peer.send_request(context, shared, &request, max_bytes, RESPONSE_TIMEOUT)).await?;
    match Message::from_frame(&frame)? {
        Message::EarlierRanges(ranges) => Ok(ranges),
        _ => Err(PeerError::Unexpected("EarlierRanges")),
    }
}

/// Sends the blocks of `heights` in order, until `sender` is closed or no reachable peer supplies the
/// next one. The last batch can go beyond them.
pub(crate) async fn fetch_earlier_blocks<E: Runtime>(
    context: E,
    shared: Arc<NetworkState>,
    survey: HistorySurvey,
    mut heights: Range<u64>,
    sender: mpsc::Sender<Vec<FinalBlock>>,
) {
    // Retired keys can sign any block of their epoch, so no header from here may reach the node's verifier.
    let verifier = Arc::new(shared.verifier.create_branch());
    let request_count = NetworkLimits::default().max_range_requests;
    let mut fetcher = RangeFetcher::new(context, shared.clone(), verifier, false, request_count);
    fetcher.earlier_ranges = survey.earlier_ranges;
    let mut batch = None;
    while !sender.is_closed() && (batch.is_some() || !heights.is_empty()) {
        if batch.is_none() {
            batch = fetcher.schedule.take_blocks(heights.start, usize::MAX);
            let block_count = batch.as_ref().map_or(0, Vec::len);
            heights.start = heights.start.saturating_add(block_count as u64);
        }
        if batch.is_none() && fetcher.find_oldest_pruned_peer().is_some() {
            return;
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
}
