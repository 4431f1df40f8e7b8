//! Fetches and verifies block ranges from several peers at once, so that one honest peer is enough.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, Abortable, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::range_request::RangeRequest;
use super::region::RegionSources;
use super::schedule::{FetchedRange, Schedule};
use super::sources::SourceSelector;
use crate::error::PeerError;
use crate::peer::{MAX_ROUND_TRIP, Peer};
use crate::runtime::Runtime;
use crate::shared::NetworkState;
use crate::verifier::FinalityVerifier;
use crate::{PrunedPeer, SyncStatus};

pub(super) const FETCH_TICK: Duration = Duration::from_millis(250);
/// The number of peers that may be asked at a time for the range that the node needs next.
const MAX_HEDGED_REQUESTS: usize = 3;
/// The shortest time after which that range is requested from another peer as well.
const MIN_HEDGE_TICKS: u64 = 2;
const MAX_HEDGE_TICKS: u64 = 120;
/// The rounds over all known peers after which the next block counts as pruned everywhere.
const MAX_PRUNED_ROUNDS: u32 = 2;
/// The rounds over all known peers after which the response with the next block may have any size.
const LONG_RUN_ROUND_COUNT: u64 = 2;
/// Peers whose round trips differ by less than this take turns.
const ROUND_TRIP_STEP: Duration = Duration::from_millis(20);

/// What [`RangeFetcher::wait_for_event`] has waited for.
pub(super) enum FetchEvent {
    Tick,
    Connected,
    Fetched,
    Failed,
}

/// A connection attempt or a range request in flight.
struct Operation {
    address: String,
    /// `None` for a connection attempt.
    range: Option<RangeInclusive<u64>>,
    /// Whether it asks one of the [`RegionSources`], on a connection of its own.
    is_regional: bool,
    start_tick: u64,
    abort_handle: AbortHandle,
}

/// The peer, and the range if one was requested.
type OperationResult<E> = Result<(Peer<E>, Option<FetchedRange>), PeerError>;
/// Yields the operation's id with the result.
type OperationFuture<E> = Abortable<BoxFuture<'static, (u64, OperationResult<E>)>>;

/// The connections and the fetched ranges of one catch-up or backfill.
pub(super) struct RangeFetcher<E: Runtime> {
    pub schedule: Schedule,
    /// What peers serve below their latest range, by address.
    pub earlier_ranges: BTreeMap<String, Vec<Range<u64>>>,
    /// Present for a catch-up.
    pub region: Option<RegionSources>,
    context: Arc<E>,
    shared: Arc<NetworkState>,
    verifier: Arc<FinalityVerifier>,
    sources: SourceSelector,
    max_request_count: usize,
    idle_peers: Vec<Peer<E>>,
    /// The peers that have supplied a verified range, except impaired producers. Only they get several connections.
    proven_addresses: BTreeSet<String>,
    operations: BTreeMap<u64, Operation>,
    next_operation_id: u64,
    results: FuturesUnordered<OperationFuture<E>>,
    /// The height that the latest call of [`Self::start_operations`] needed first.
    next_height: u64,
    /// The height whose response was too large or too slow, and the round from which it may be so.
    long_run: Option<(u64, u64)>,
    hedge_ticks: u64,
    tick: u64,
    tick_timer: BoxFuture<'static, ()>,
}

impl<E: Runtime> RangeFetcher<E> {
    /// `verifier` records the certified headers of the responses.
    pub(super) fn new(
        context: E,
        shared: Arc<NetworkState>,
        verifier: Arc<FinalityVerifier>,
        prefers_producers: bool,
        max_request_count: usize,
    ) -> Self {
        Self {
            schedule: Schedule::new(max_request_count),
            earlier_ranges: BTreeMap::new(),
            region: None,
            tick_timer: context.sleep(FETCH_TICK).boxed(),
            context: Arc::new(context),
            shared,
            verifier,
            sources: SourceSelector::new(prefers_producers, max_request_count),
            max_request_count,
            idle_peers: Vec::new(),
            proven_addresses: BTreeSet::new(),
            operations: BTreeMap::new(),
            next_operation_id: 0,
            results: FuturesUnordered::new(),
            next_height: 0,
            long_run: None,
            hedge_ticks: MIN_HEDGE_TICKS,
            tick: 0,
        }
    }

    /// Drives the operations until one ends or a tick has passed. It is cancel safe.
    pub(super) async fn wait_for_event(&mut self) -> FetchEvent {
        loop {
            tokio::select! {
                biased;
                () = &mut self.tick_timer => {
                    self.tick_timer = self.context.sleep(FETCH_TICK).boxed();
                    self.tick = self.tick.saturating_add(1);
                    self.sources.advance_tick();
                    return FetchEvent::Tick;
                }
                Some(result) = self.results.next() => {
                    if let Ok((id, result)) = result
                        && let Some(operation) = self.operations.remove(&id)
                    {
                        return self.finish_operation(operation, result);
                    }
                }
            }
        }
    }

    pub(super) fn has_operations(&self) -> bool {
        !self.operations.is_empty()
    }

    pub(super) fn count_connections(&self) -> usize {
        self.idle_peers.len().saturating_add(self.operations.len())
    }

    /// Returns the peers that have supplied a verified range.
    pub(super) fn get_proven_addresses(&self) -> &BTreeSet<String> {
        &self.proven_addresses
    }

    /// Returns the peer with the oldest block, once every reachable one has pruned the next.
    pub(super) fn find_oldest_pruned_peer(&self) -> Option<PrunedPeer> {
        let round_count = self.sources.get_pruned_round_count();
        let is_pruned = round_count >= MAX_PRUNED_ROUNDS
            && (self.list_requested_ranges().is_empty()
                || u64::from(round_count) >= MAX_HEDGE_TICKS);
        self.sources.get_oldest_peer().filter(|_| is_pruned)
    }

    /// Connects to another peer, whose handshake tells its height.
    pub(super) fn probe_peer(&mut self) {
        self.idle_peers.clear();
        self.connect_peers(1);
    }

    /// Gives each idle peer a range of `missing`, and opens connections if a range is left without one.
    pub(super) fn start_operations(&mut self, missing: RangeInclusive<u64>) {
        self.next_height = *missing.start();
        self.abort_requests(|_, range| range.end() < missing.start());
        if let Some(region) = &mut self.region {
            region.remove_old_ranges(self.next_height);
        }
        if let Some(range) = self.find_overdue_range(&missing) {
            if !self.request_range(range) {
                return self.connect_peers(1);
            }
            // If this node's own link is the bottleneck, more requests only slow it down.
            self.hedge_ticks = MAX_HEDGE_TICKS.min(self.hedge_ticks.saturating_mul(2));
        }
        loop {
            let requested = self.list_requested_ranges();
            if requested.len() >= self.max_request_count {
                return;
            }
            let Some(gap) = self.schedule.find_gap(missing.clone(), requested) else {
                return;
            };
            if !self.request_range(gap) {
                let status = SyncStatus::from_heights(*missing.start(), *missing.end());
                return self.connect_peers(match status {
                    SyncStatus::FarBehind => self.max_request_count,
                    _ => 1,
                });
            }
        }
    }

    fn list_requested_ranges(&self) -> Vec<RangeInclusive<u64>> {
        let operations = self.operations.values();
        (operations.filter_map(|operation| operation.range.clone())).collect()
    }

    fn list_requests_for(&self, height: u64) -> impl Iterator<Item = (&u64, &Operation)> {
        (self.operations.iter()).filter(move |(_, operation)| {
            (operation.range.as_ref()).is_some_and(|range| range.contains(&height))
        })
    }

    /// Returns the range that the node needs next, if every request for it is overdue. At the
    /// limit of hedged requests it aborts the newest, so that one slot rotates through all peers.
    fn find_overdue_range(&mut self, missing: &RangeInclusive<u64>) -> Option<RangeInclusive<u64>> {
        let height = *self.schedule.find_gap(missing.clone(), [])?.start();
        let (&newest_id, newest) = self.list_requests_for(height).last()?;
        if height != *missing.start()
            || self.tick < newest.start_tick.saturating_add(self.hedge_ticks)
        {
            return None;
        }
        let range = height..=*newest.range.as_ref()?.end();
        if self.list_requests_for(height).count() >= MAX_HEDGED_REQUESTS {
            self.abort_requests(|id, _| id == newest_id);
        }
        Some(range)
    }

    /// Closes the connections whose range requests `is_aborted` selects.
    fn abort_requests(&mut self, is_aborted: impl Fn(u64, &RangeInclusive<u64>) -> bool) {
        self.operations.retain(|id, operation| {
            let is_aborted = (operation.range.as_ref()).is_some_and(|range| is_aborted(*id, range));
            if is_aborted {
                operation.abort_handle.abort();
                self.proven_addresses.remove(&operation.address);
                if let Some(region) = &mut self.region {
                    region.proven_addresses.remove(&operation.address);
                }
            }
            !is_aborted
        });
    }

    /// Asks the nearest idle peer that has not been asked for the start of `range`, or its region before a
    /// distant one, and returns whether there was one. Peers that lack that block are disconnected.
    fn request_range(&mut self, range: RangeInclusive<u64>) -> bool {
        let (first_height, last_height) = range.into_inner();
        let find_stored_height = |Peer {
                                      address, status, ..
                                  }: &Peer<E>| {
            let latest = status.first_height..status.stored_height.saturating_add(1);
            (self
                .earlier_ranges
                .get(address)
                .into_iter()
                .flatten()
                .chain([&latest]))
            .find(|heights| heights.contains(&first_height))
            .map(|heights| heights.end.saturating_sub(1))
        };
        self.idle_peers.retain(|peer| {
            let has_block = find_stored_height(peer).is_some();
            if !has_block && peer.status.first_height > first_height {
                let first_height = peer.status.first_height;
                self.sources.record_pruned_peer(PrunedPeer { first_height });
            }
            has_block
        });
        let is_asked = |peer: &Peer<E>| {
            (self.list_requests_for(first_height)).any(|(_, other)| other.address == peer.address)
        };
        let is_overdue = self.list_requests_for(first_height).next().is_some();
        // A bare quorum waits for an impaired producer, so that one serves only while the others do not.
        let has_other_source = first_height > self.next_height
            && (self.operations.values())
                .any(|other| other.is_regional || self.proven_addresses.contains(&other.address));
        let is_spared = |peer: &Peer<E>| has_other_source && peer.is_impaired_producer();
        let peers = self.idle_peers.iter().enumerate();
        let Some((index, _)) = (peers.filter(|(_, peer)| !is_asked(peer) && !is_spared(peer)))
            .min_by_key(|(_, peer)| {
                let step_count = peer.round_trip.div_duration_f64(ROUND_TRIP_STEP) as u64;
                (peer.is_impaired_producer(), step_count)
            })
        else {
            return false;
        };
        let is_busy = |address: &str| {
            self.operations
                .values()
                .any(|other| other.address == address)
        };
        if let Some(region) = &mut self.region
            && let Some(source) = self.idle_peers.get(index)
            && let Some(address) =
                region.choose_address(first_height, &source.address, is_overdue, is_busy)
        {
            self.request_regional_range(address, first_height..=last_height);
            return true;
        }
        let peer = self.idle_peers.remove(index);
        let request = RangeRequest {
            heights: first_height
                ..=last_height.min(find_stored_height(&peer).unwrap_or(first_height)),
            is_long_run: self.long_run.is_some_and(|(height, round)| {
                height == first_height && round <= self.sources.get_round_count()
            }),
            verifier: self.verifier.clone(),
        };
        let (context, shared) = (self.context.clone(), self.shared.clone());
        let (address, range) = (peer.address.clone(), request.heights.clone());
        self.add_operation(address, Some(range), false, async move {
            let mut peer = peer;
            let fetched = request.fetch_range(&*context, &shared, &mut peer).await?;
            Ok((peer, Some(fetched)))
        });
        true
    }

    /// Asks the near peer at `address` for `heights`, unless its handshake shows that it is not catching up.
    fn request_regional_range(&mut self, address: String, heights: RangeInclusive<u64>) {
        let request = RangeRequest {
            heights: heights.clone(),
            is_long_run: false,
            verifier: self.verifier.clone(),
        };
        let (context, shared) = (self.context.clone(), self.shared.clone());
        self.add_operation(address.clone(), Some(heights), true, async move {
            let mut peer = Peer::connect(&*context, &shared, &address).await?;
            let certified_height = shared.verifier.get_certified_height();
            let fetched =
                match SyncStatus::from_heights(peer.status.stored_height, certified_height) {
                    SyncStatus::Current | SyncStatus::Lagging => None,
                    _ => Some(request.fetch_range(&*context, &shared, &mut peer).await?),
                };
            Ok((peer, fetched))
        });
    }

    /// Starts connection attempts up to a total of `connection_count` connections. It starts one in any
    /// case, unless one that started in this tick is still pending.
    fn connect_peers(&mut self, connection_count: usize) {
        let tick = self.tick;
        let is_new_attempt =
            |operation: &Operation| operation.range.is_none() && operation.start_tick == tick;
        while self.count_connections() < connection_count
            || !self.operations.values().any(is_new_attempt)
        {
            let is_saturated = |address: &str| {
                let addresses = (self.idle_peers.iter().map(|peer| &peer.address))
                    .chain(self.operations.values().map(|operation| &operation.address));
                // A peer reads the next range while this node verifies the last.
                let max_count = match self.proven_addresses.contains(address) {
                    true => (self.max_request_count / 4).max(2),
                    false => 1,
                };
                addresses.filter(|other| *other == address).count() >= max_count
            };
            let Some(address) = self.sources.choose_address(&self.shared, is_saturated) else {
                return;
            };
            let (context, shared) = (self.context.clone(), self.shared.clone());
            self.add_operation(address.clone(), None, false, async move {
                let peer = Peer::connect_with_timeout(&*context, &shared, &address, MAX_ROUND_TRIP);
                Ok((peer.await?, None))
            });
        }
    }

    fn add_operation(
        &mut self,
        address: String,
        range: Option<RangeInclusive<u64>>,
        is_regional: bool,
        operation: impl Future<Output = OperationResult<E>> + Send + 'static,
    ) {
        let id = self.next_operation_id;
        self.next_operation_id = id.saturating_add(1);
        let (result, abort_handle) = abortable(async move { (id, operation.await) }.boxed());
        self.results.push(result);
        let operation = Operation {
            address,
            range,
            is_regional,
            start_tick: self.tick,
            abort_handle,
        };
        self.operations.insert(id, operation);
    }

    fn finish_operation(&mut self, operation: Operation, result: OperationResult<E>) -> FetchEvent {
        if let Err(PeerError::FrameTooLarge { .. } | PeerError::Timeout) = result
            && (operation.range).is_some_and(|range| *range.start() == self.next_height)
            && (self.long_run).is_none_or(|(height, _)| height != self.next_height)
        {
            let round = (self.sources.get_round_count()).saturating_add(LONG_RUN_ROUND_COUNT);
            self.long_run = Some((self.next_height, round));
        }
        let Ok((peer, fetched)) = result else {
            self.proven_addresses.remove(&operation.address);
            return FetchEvent::Failed;
        };
        let region = self.region.as_mut().filter(|_| operation.is_regional);
        let Some(fetched) = fetched else {
            if let Some(region) = region {
                region.current_addresses.insert(operation.address);
            }
            self.idle_peers.push(peer);
            return FetchEvent::Connected;
        };
        if let Some(region) = region {
            region.proven_addresses.insert(operation.address);
        } else {
            if !peer.is_impaired_producer() {
                self.proven_addresses.insert(operation.address);
            }
            self.idle_peers.push(peer);
        }
        let elapsed_ticks = self.tick.saturating_sub(operation.start_tick);
        self.hedge_ticks =
            (elapsed_ticks.saturating_mul(2)).clamp(MIN_HEDGE_TICKS, MAX_HEDGE_TICKS);
        self.sources.record_progress();
        self.schedule.insert_range(fetched);
        FetchEvent::Fetched
    }
}
