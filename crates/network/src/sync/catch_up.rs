//! Fetches block ranges from several peers while earlier ranges are verified and applied.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, Abortable, BoxFuture, Fuse, FusedFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::long_run::request_long_run;
use super::progress::ProgressEstimator;
use super::relaying::relay_newest_blocks;
use super::schedule::{FetchedRange, Schedule};
use super::sources::SourceSelector;
use crate::error::PeerError;
use crate::message::Message;
use crate::peer::{MAX_ROUND_TRIP, Peer, RESPONSE_TIMEOUT};
use crate::runtime::{Runtime, run_computation};
use crate::shared::NetworkState;
use crate::{Host, PrunedPeer, SnapshotPolicy};

const CATCH_UP_TICK: Duration = Duration::from_millis(250);
const LOG_INTERVAL_TICKS: u64 = 20;
/// The number of peers that serve distinct ranges at a time.
const MAX_SOURCE_COUNT: usize = 4;
/// The number of peers that may be asked at a time for the range that the node needs next.
const MAX_HEDGED_REQUESTS: usize = 3;
/// The shortest time after which that range is requested from another peer as well.
const MIN_HEDGE_TICKS: u64 = 2;
const MAX_HEDGE_TICKS: u64 = 120;
/// The peers that are asked for their height after `Network::request_catch_up`.
const REQUESTED_PROBE_COUNT: u32 = 3;
/// The rounds over all known peers after which the next block counts as pruned everywhere.
const MAX_PRUNED_ROUNDS: u32 = 2;
/// The rounds over all known peers after which the response with the next block may have any size.
const LONG_RUN_ROUND_COUNT: u64 = 2;
/// How long an empty node that prunes nothing waits for a peer with the whole history.
const FULL_HISTORY_TIMEOUT_TICKS: u64 = 120;
/// Verifying a certificate takes about as long as decoding and hashing this many bytes.
const CERTIFICATE_COST_BYTES: usize = 16 << 10;

/// The reason for which a catch-up ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum CatchUpOutcome {
    /// Every certified block is delivered, or the relay has the next one.
    Complete,
    /// No peer keeps the next block, or the node prefers a snapshot.
    SnapshotNeeded {
        /// Present if no peer keeps the next block.
        peer: Option<PrunedPeer>,
    },
}

/// A connection attempt or a range request in flight.
struct Operation {
    /// `None` for a connection attempt.
    range: Option<RangeInclusive<u64>>,
    start_tick: u64,
    abort_handle: AbortHandle,
}

/// The peer, and the range if one was requested.
type OperationResult<E> = Result<(Peer<E>, Option<FetchedRange>), PeerError>;
/// Yields the peer's address with the result.
type OperationFuture<E> = Abortable<BoxFuture<'static, (String, OperationResult<E>)>>;

/// One catch-up, from its first connection until the node has every certified block.
pub(super) struct CatchUp<E: Runtime> {
    context: Arc<E>,
    shared: Arc<NetworkState>,
    /// The certified height from which a snapshot is preferred to blocks.
    snapshot_height: Option<u64>,
    schedule: Schedule,
    sources: SourceSelector,
    estimator: ProgressEstimator,
    idle_peers: VecDeque<Peer<E>>,
    /// At most one operation per address.
    operations: BTreeMap<String, Operation>,
    results: FuturesUnordered<OperationFuture<E>>,
    remaining_probe_count: u32,
    /// Whether a peer has answered a connection attempt.
    has_reached_peer: bool,
    /// The height whose response was too large or too slow, and the round from which it may be so.
    long_run: Option<(u64, u64)>,
    hedge_ticks: u64,
    tick: u64,
}

impl<E: Runtime> CatchUp<E> {
    pub(super) fn new(context: E, shared: Arc<NetworkState>, snapshot_height: Option<u64>) -> Self {
        let mut is_requested = false;
        (shared.sync).send_modify(|sync| is_requested = sync.take_catch_up_request());
        Self {
            context: Arc::new(context),
            shared,
            snapshot_height,
            schedule: Schedule::new(),
            sources: SourceSelector::new(),
            estimator: ProgressEstimator::new(CATCH_UP_TICK),
            idle_peers: VecDeque::new(),
            operations: BTreeMap::new(),
            results: FuturesUnordered::new(),
            remaining_probe_count: if is_requested {
                REQUESTED_PROBE_COUNT
            } else {
                0
            },
            has_reached_peer: false,
            long_run: None,
            hedge_ticks: MIN_HEDGE_TICKS,
            tick: 0,
        }
    }

    /// Delivers blocks to `host` until there is an outcome.
    pub(super) async fn fetch_blocks(mut self, host: impl Host) -> CatchUpOutcome {
        let mut tick = pin!(self.context.sleep(CATCH_UP_TICK));
        let mut delivery = pin!(Fuse::terminated());
        loop {
            if delivery.is_terminated() {
                let next_height = self.shared.get_next_height();
                if let Some(blocks) = self.schedule.take_blocks(next_height) {
                    relay_newest_blocks(&self.shared, &blocks);
                    let height = blocks.last().map_or(0, |last| last.block.header.height);
                    self.shared
                        .update_sync(|sync| sync.record_delivered(height));
                    delivery.set(host.deliver_final(blocks).fuse());
                } else if let Some(outcome) = self.get_outcome() {
                    return outcome;
                }
            }
            self.start_operations();
            tokio::select! {
                biased;
                () = &mut tick => {
                    tick.set(self.context.sleep(CATCH_UP_TICK));
                    self.advance_tick();
                }
                () = &mut delivery => {}
                Some(result) = self.results.next() => {
                    if let Ok((address, result)) = result {
                        self.finish_operation(&address, result);
                    }
                }
            }
        }
    }

    fn get_missing_heights(&self) -> RangeInclusive<u64> {
        self.shared.get_next_height()..=self.shared.verifier.get_certified_height()
    }

    fn get_outcome(&self) -> Option<CatchUpOutcome> {
        let missing = self.get_missing_heights();
        if missing.is_empty() {
            // Stopped peers refuse every probe before a distant one has answered.
            let has_probed = self.remaining_probe_count == 0
                && (self.has_reached_peer || self.operations.is_empty());
            return has_probed.then_some(CatchUpOutcome::Complete);
        }
        if !self
            .shared
            .tree
            .lock()
            .get_recent_blocks(*missing.start())
            .is_empty()
        {
            return Some(CatchUpOutcome::Complete);
        }
        let permits_snapshot = match self.shared.config.snapshot_policy {
            SnapshotPolicy::Never => false,
            SnapshotPolicy::WhenEmptyAndPruned => {
                *missing.start() == 1 && self.tick >= FULL_HISTORY_TIMEOUT_TICKS
            }
            SnapshotPolicy::WhenPruned | SnapshotPolicy::Preferred { .. } => true,
        };
        let is_pruned = self.sources.get_pruned_round_count() >= MAX_PRUNED_ROUNDS
            && permits_snapshot
            && (self
                .operations
                .values()
                .all(|operation| operation.range.is_none())
                || u64::from(self.sources.get_pruned_round_count()) >= MAX_HEDGE_TICKS);
        let is_preferred = self
            .snapshot_height
            .is_some_and(|height| *missing.end() >= height);
        let peer = is_pruned.then(|| self.sources.get_oldest_peer()).flatten();
        (is_pruned || is_preferred).then_some(CatchUpOutcome::SnapshotNeeded { peer })
    }

    fn advance_tick(&mut self) {
        self.tick = self.tick.saturating_add(1);
        self.sources.advance_tick();
        if self.operations.is_empty() {
            // No address was available for a probe.
            self.remaining_probe_count = self.remaining_probe_count.saturating_sub(1);
        }
        let (next_height, target_height) = self.get_missing_heights().into_inner();
        let progress = self
            .estimator
            .record_sample(next_height.saturating_sub(1), target_height);
        (self.shared.status).send_modify(|status| status.sync = Some(progress));
        if self.tick.is_multiple_of(LOG_INTERVAL_TICKS) {
            tracing::info!(
                height = progress.height,
                target_height,
                blocks_per_second = progress.blocks_per_second.round(),
                remaining_seconds = progress.remaining_time.map(|time| time.as_secs()),
                peer_count = self.idle_peers.len().saturating_add(self.operations.len()),
                "catching up"
            );
            if self.sources.get_pruned_round_count() >= MAX_PRUNED_ROUNDS {
                tracing::warn!(
                    next_height,
                    "every reachable peer has pruned the next block; a node that keeps all blocks needs a peer or a backup that has it, or `meterchain snapshot import`"
                );
            }
        }
    }

    /// Gives each idle peer a range, and opens a connection if a range is left without a peer.
    fn start_operations(&mut self) {
        let missing = self.get_missing_heights();
        self.abort_operations(|_, range| range.end() < missing.start());
        if let Some(range) = self.find_overdue_range(&missing) {
            if !self.request_range(range) {
                self.connect_peer();
                return;
            }
            // If this node's own link is the bottleneck, more requests only slow it down.
            self.hedge_ticks = MAX_HEDGE_TICKS.min(self.hedge_ticks.saturating_mul(2));
        }
        loop {
            let requested: Vec<_> = self
                .operations
                .values()
                .filter_map(|operation| operation.range.clone())
                .collect();
            if requested.len() >= MAX_SOURCE_COUNT {
                return;
            }
            let Some(gap) = self.schedule.find_gap(missing.clone(), requested) else {
                break;
            };
            if !self.request_range(gap) {
                return self.connect_peer();
            }
        }
        if missing.is_empty() && self.remaining_probe_count > 0 {
            self.idle_peers.clear();
            self.connect_peer();
        }
    }

    /// Returns the range that the node needs next, if every request for it is overdue. At the
    /// limit of hedged requests it aborts the newest, so that one slot rotates through all peers.
    fn find_overdue_range(&mut self, missing: &RangeInclusive<u64>) -> Option<RangeInclusive<u64>> {
        let gap = self.schedule.find_gap(missing.clone(), [])?;
        let requests = self.operations.iter().filter(|(_, operation)| {
            operation
                .range
                .as_ref()
                .is_some_and(|range| range.contains(gap.start()))
        });
        let (address, newest) = requests
            .clone()
            .max_by_key(|(_, request)| request.start_tick)?;
        if gap.start() != missing.start()
            || self.tick < newest.start_tick.saturating_add(self.hedge_ticks)
        {
            return None;
        }
        let range = *gap.start()..=*newest.range.as_ref()?.end();
        if requests.count() >= MAX_HEDGED_REQUESTS {
            let newest_address = address.clone();
            self.abort_operations(|address, _| address == newest_address);
        }
        Some(range)
    }

    /// Closes the connections whose range requests `is_aborted` selects.
    fn abort_operations(&mut self, is_aborted: impl Fn(&str, &RangeInclusive<u64>) -> bool) {
        self.operations.retain(|address, operation| {
            let is_aborted = operation
                .range
                .as_ref()
                .is_some_and(|range| is_aborted(address, range));
            if is_aborted {
                operation.abort_handle.abort();
            }
            !is_aborted
        });
    }

    /// Returns false if no idle peer has the start of `range`. Those that lack it are disconnected.
    fn request_range(&mut self, range: RangeInclusive<u64>) -> bool {
        let (first_height, last_height) = range.into_inner();
        while let Some(peer) = self.idle_peers.pop_front() {
            if peer.status.first_height > first_height {
                self.sources.record_pruned_peer(PrunedPeer {
                    first_height: peer.status.first_height,
                });
            } else if peer.status.stored_height >= first_height {
                let range = first_height..=last_height.min(peer.status.stored_height);
                let address = peer.address.clone();
                let (context, shared) = (self.context.clone(), self.shared.clone());
                let is_long_run = self.long_run.is_some_and(|(height, round)| {
                    height == first_height && round <= self.sources.get_round_count()
                });
                let request = fetch_range(context, shared, peer, range.clone(), is_long_run);
                self.add_operation(address, Some(range), request);
                return true;
            }
        }
        false
    }

    /// Starts a connection attempt, unless one that started in this tick is still pending.
    fn connect_peer(&mut self) {
        let is_new_attempt =
            |operation: &Operation| operation.range.is_none() && operation.start_tick == self.tick;
        if self.operations.values().any(is_new_attempt) {
            return;
        }
        let Some(address) = self.sources.choose_address(&self.shared, |address| {
            self.operations.contains_key(address)
                || self.idle_peers.iter().any(|peer| peer.address == address)
        }) else {
            return;
        };
        let (context, shared) = (self.context.clone(), self.shared.clone());
        self.add_operation(address.clone(), None, async move {
            Ok((
                Peer::connect_with_timeout(&*context, &shared, &address, MAX_ROUND_TRIP).await?,
                None,
            ))
        });
    }

    fn add_operation(
        &mut self,
        address: String,
        range: Option<RangeInclusive<u64>>,
        operation: impl Future<Output = OperationResult<E>> + Send + 'static,
    ) {
        let key = address.clone();
        let (result, abort_handle) = abortable(async move { (address, operation.await) }.boxed());
        self.results.push(result);
        self.operations.insert(
            key,
            Operation {
                range,
                start_tick: self.tick,
                abort_handle,
            },
        );
    }

    fn finish_operation(&mut self, address: &str, result: OperationResult<E>) {
        let Some(operation) = self.operations.remove(address) else {
            return;
        };
        self.remaining_probe_count = self.remaining_probe_count.saturating_sub(1);
        let next_height = self.shared.get_next_height();
        if let Err(PeerError::FrameTooLarge { .. } | PeerError::Timeout) = result
            && (operation.range).is_some_and(|range| *range.start() == next_height)
            && (self.long_run).is_none_or(|(height, _)| height != next_height)
        {
            let round = (self.sources.get_round_count()).saturating_add(LONG_RUN_ROUND_COUNT);
            self.long_run = Some((next_height, round));
        }
        let Ok((peer, fetched)) = result else {
            return;
        };
        self.has_reached_peer = true;
        self.idle_peers.push_back(peer);
        if let Some(fetched) = fetched {
            let elapsed_ticks = self.tick.saturating_sub(operation.start_tick);
            self.hedge_ticks = elapsed_ticks
                .saturating_mul(2)
                .clamp(MIN_HEDGE_TICKS, MAX_HEDGE_TICKS);
            self.remaining_probe_count = 0;
            self.sources.record_progress();
            self.schedule.insert_range(fetched);
        }
    }
}

/// Requests `range` from `peer` and verifies the response.
async fn fetch_range<E: Runtime>(
    context: Arc<E>,
    shared: Arc<NetworkState>,
    mut peer: Peer<E>,
    range: RangeInclusive<u64>,
    is_long_run: bool,
) -> OperationResult<E> {
    let (first_height, last_height) = range.into_inner();
    let request = Message::GetBlocks {
        first_height,
        last_height,
    };
    let max_bytes = shared.config.limits.max_frame_bytes;
    let verifying = shared.clone();
    let fetching = async {
        let frame = match is_long_run {
            true => request_long_run(&*context, &shared, &mut peer, first_height).await?,
            false => {
                (peer.send_request(&context, &shared, &request, max_bytes, RESPONSE_TIMEOUT))
                    .await?
            }
        };
        let cost_bytes = (last_height.saturating_sub(first_height) as usize)
            .saturating_mul(CERTIFICATE_COST_BYTES)
            .saturating_add(frame.len());
        run_computation(&*context, cost_bytes, move || {
            let Message::Blocks(blocks) = Message::from_frame(&frame)? else {
                return Err(PeerError::Unexpected("Blocks"));
            };
            if blocks
                .first()
                .is_none_or(|first| first.block.header.height != first_height)
            {
                return Err(PeerError::Unexpected("the block at first_height"));
            }
            verifying.verifier.verify_blocks(&blocks)?;
            Ok(FetchedRange {
                blocks,
                byte_count: frame.len(),
            })
        })
        .await
    };
    let fetched = fetching
        .await
        .inspect_err(|error| shared.record_failure(&peer.address, error));
    Ok((peer, Some(fetched?)))
}
