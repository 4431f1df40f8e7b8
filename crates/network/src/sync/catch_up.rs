//! Delivers fetched ranges to the node until it has every certified block, or needs a snapshot.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use meterchain_types::FinalBlock;

use super::fetcher::{FETCH_TICK, FetchEvent, RangeFetcher};
use super::progress::ProgressEstimator;
use super::region::RegionSources;
use super::relaying::relay_newest_blocks;
use super::snapshot_choice::{Backlog, ReplayMeter};
use crate::runtime::Runtime;
use crate::shared::NetworkState;
use crate::{Host, PrunedPeer, SnapshotPolicy};

const LOG_INTERVAL_TICKS: u64 = 20;
/// The peers that are asked for their height after `Network::request_catch_up`.
const REQUESTED_PROBE_COUNT: u32 = 3;

/// The reason for which a catch-up ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum CatchUpOutcome {
    /// Every certified block is delivered, or the relay has the next one.
    Complete,
    /// No peer keeps the next block, or the node prefers a snapshot.
    SnapshotNeeded {
        /// Present if no peer keeps the next block.
        peer: Option<PrunedPeer>,
        /// The peers that have supplied blocks.
        source_addresses: BTreeSet<String>,
    },
}

/// One catch-up, from its first connection until the node has every certified block.
pub(super) struct CatchUp<E: Runtime> {
    shared: Arc<NetworkState>,
    policy: SnapshotPolicy,
    fetcher: RangeFetcher<E>,
    estimator: ProgressEstimator,
    meter: ReplayMeter,
    remaining_probe_count: u32,
    /// Whether a peer has answered a connection attempt.
    has_reached_peer: bool,
    tick: u64,
}

impl<E: Runtime> CatchUp<E> {
    pub(super) fn new(context: E, shared: Arc<NetworkState>, policy: SnapshotPolicy) -> Self {
        let mut is_requested = false;
        (shared.sync).send_modify(|sync| is_requested = sync.take_catch_up_request());
        let is_producer = shared.local.borrow().is_producer;
        let mut fetcher = RangeFetcher::new(
            context,
            shared.clone(),
            shared.verifier.clone(),
            is_producer,
            shared.config.limits.max_range_requests,
        );
        fetcher.region = Some(RegionSources::new(shared.clone()));
        Self {
            fetcher,
            shared,
            policy,
            estimator: ProgressEstimator::new(FETCH_TICK),
            meter: ReplayMeter::default(),
            remaining_probe_count: if is_requested {
                REQUESTED_PROBE_COUNT
            } else {
                0
            },
            has_reached_peer: false,
            tick: 0,
        }
    }

    /// Delivers blocks to `host` until there is an outcome.
    pub(super) async fn fetch_blocks(mut self, host: impl Host) -> CatchUpOutcome {
        let mut delivery = pin!(Fuse::terminated());
        let mut local = self.shared.local.clone();
        loop {
            // A delivery that is dropped here has been recorded, so the outcome waits for it.
            if delivery.is_terminated() {
                if self.prefers_snapshot() {
                    return self.request_snapshot(None);
                } else if let Some(blocks) = self.take_blocks() {
                    relay_newest_blocks(&self.shared, &blocks);
                    let height = blocks.last().map_or(0, |last| last.block.header.height);
                    self.shared
                        .update_sync(|sync| sync.record_delivered(height));
                    delivery.set(host.deliver_final(blocks).fuse());
                } else if let Some(outcome) = self.get_outcome() {
                    return outcome;
                }
            }
            let missing = self.get_missing_heights();
            self.fetcher.start_operations(missing.clone());
            if missing.is_empty() && self.remaining_probe_count > 0 {
                self.fetcher.probe_peer();
            }
            let has_queue_limit = self.get_snapshot_backlog().is_some();
            tokio::select! {
                biased;
                () = &mut delivery => {}
                event = self.fetcher.wait_for_event() => self.handle_event(event),
                Ok(()) = local.changed(), if has_queue_limit => {}
            }
        }
    }

    fn get_missing_heights(&self) -> RangeInclusive<u64> {
        self.shared.get_next_height()..=self.shared.verifier.get_certified_height()
    }

    /// Returns the backlog if its size permits a snapshot, so that the speed of its replay decides.
    fn get_snapshot_backlog(&self) -> Option<Backlog> {
        let local = self.shared.local.borrow().clone();
        let backlog = Backlog {
            applied_height: local.header.height,
            certified_height: self.shared.verifier.get_certified_height(),
            block_size: self.fetcher.schedule.get_block_size()?,
            state_bytes: local.state_bytes,
            has_distant_peers: local.has_distant_peers,
        };
        (matches!(
            self.policy,
            SnapshotPolicy::WhenFaster { .. } | SnapshotPolicy::OnlyWhenFaster
        ) && backlog.exceeds_snapshot())
        .then_some(backlog)
    }

    fn prefers_snapshot(&self) -> bool {
        let (next_height, certified_height) = self.get_missing_heights().into_inner();
        let is_new_and_far_behind = match self.policy {
            SnapshotPolicy::Preferred { min_height }
            | SnapshotPolicy::WhenFaster { min_height } => {
                next_height == 1 && certified_height >= min_height.max(1)
            }
            SnapshotPolicy::Never | SnapshotPolicy::WhenPruned | SnapshotPolicy::OnlyWhenFaster => {
                false
            }
        };
        is_new_and_far_behind
            || (self.get_snapshot_backlog())
                .is_some_and(|backlog| self.meter.prefers_snapshot(&backlog))
    }

    fn take_blocks(&mut self) -> Option<Vec<FinalBlock>> {
        let (next_height, mut block_count) = (self.shared.get_next_height(), usize::MAX);
        if let Some(Backlog { applied_height, .. }) = self.get_snapshot_backlog() {
            let limit = self.meter.get_queue_limit(applied_height);
            if next_height.saturating_sub(applied_height) > limit {
                return None;
            }
            block_count = limit as usize / 2;
        }
        self.fetcher.schedule.take_blocks(next_height, block_count)
    }

    fn request_snapshot(&self, peer: Option<PrunedPeer>) -> CatchUpOutcome {
        CatchUpOutcome::SnapshotNeeded {
            peer,
            source_addresses: self.fetcher.get_proven_addresses().clone(),
        }
    }

    fn get_outcome(&self) -> Option<CatchUpOutcome> {
        let missing = self.get_missing_heights();
        if missing.is_empty() {
            // Stopped peers refuse every probe before a distant one has answered.
            let has_probed = self.remaining_probe_count == 0
                && (self.has_reached_peer || !self.fetcher.has_operations());
            return has_probed.then_some(CatchUpOutcome::Complete);
        }
        if !(self.shared.tree.lock().get_recent_blocks(*missing.start())).is_empty() {
            return Some(CatchUpOutcome::Complete);
        }
        (self.fetcher.find_oldest_pruned_peer())
            .filter(|_| {
                ![SnapshotPolicy::Never, SnapshotPolicy::OnlyWhenFaster].contains(&self.policy)
            })
            .map(|peer| self.request_snapshot(Some(peer)))
    }

    fn handle_event(&mut self, event: FetchEvent) {
        let probe_count = match event {
            FetchEvent::Tick => {
                self.report_progress();
                // No address was available for a probe.
                u32::from(!self.fetcher.has_operations())
            }
            FetchEvent::Connected | FetchEvent::Failed => 1,
            FetchEvent::Fetched => REQUESTED_PROBE_COUNT,
        };
        self.remaining_probe_count = self.remaining_probe_count.saturating_sub(probe_count);
        self.has_reached_peer |= matches!(event, FetchEvent::Connected);
    }

    fn report_progress(&mut self) {
        self.tick = self.tick.saturating_add(1);
        if self.fetcher.schedule.get_block_size().is_some() {
            self.meter.record_tick(self.shared.get_applied_height());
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
                peer_count = self.fetcher.count_connections(),
                "catching up"
            );
            if self.fetcher.find_oldest_pruned_peer().is_some() {
                tracing::warn!(
                    next_height,
                    "every reachable peer has pruned the next block; a node that keeps all blocks needs a peer or a backup that has it, or `meterchain snapshot import`"
                );
            }
        }
    }
}
