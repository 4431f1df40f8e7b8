//! Decides when a node has caught up, and tells the relay and the consensus engine what is final.

use std::sync::Arc;
use std::time::Duration;

use meterchain_chain::ChainState;
use meterchain_consensus::EpochStart;
use meterchain_crypto::get_quorum;
use meterchain_network::{LocalStatus, NetworkStatus, SyncStatus};
use meterchain_storage::HistoryStore;
use meterchain_types::timing::EARLY_VOTE_TIME;
use meterchain_types::{LocalFault, PublicKey, SLOT_DURATION_US, get_block_time_us};
use tokio::sync::watch;
use tracing::{info, warn};

use super::health::{IsolationTracker, LagTracker, select_reported_delay};
use crate::peers::Mesh;
use crate::progress::Progress;
use crate::resources::NodeListener;
use crate::wire::Round;

/// Blocks for this many views above the highest certificate can have been proposed before a restart.
const PROPOSED_VIEW_COUNT: u64 = 2;

pub(crate) struct StatusPublisher {
    pub producer_key: Option<PublicKey>,
    pub history: HistoryStore,
    pub listener: Arc<dyn NodeListener>,
    pub final_state: watch::Receiver<ChainState>,
    pub progress: watch::Receiver<Progress>,
    pub network_round: watch::Receiver<Option<Round>>,
    pub network_status: watch::Receiver<NetworkStatus>,
    pub mesh: Option<Mesh>,
    pub has_diverged: watch::Receiver<bool>,
    pub local_status: watch::Sender<LocalStatus>,
    pub epochs: watch::Sender<EpochStart>,
}

impl StatusPublisher {
    pub async fn run(&mut self) -> Result<(), LocalFault> {
        let (mut is_ready, mut is_serving, mut is_lagging) = (false, false, false);
        if let Some(status) = self.mesh.as_ref().map(|mesh| mesh.status.clone()) {
            (self.listener).set_mesh_check(Box::new(move || status.is_connected()));
        }
        let mut lag = LagTracker::default();
        let (mut isolation, mut is_isolated) = (IsolationTracker::default(), false);
        let mut is_branch_unknown = false;
        let start_height = self.history.get_final_height()?.unwrap_or_default();
        // The first handshake can end before the subscription, and no other change need follow it.
        if self.network_status.borrow().superseded_height.is_some() {
            self.network_status.mark_changed();
        }
        loop {
            tokio::select! {
                biased;
                Ok(()) = self.has_diverged.changed() => {
                    self.listener.report_divergence();
                    self.local_status.send_modify(|status| status.is_ready = false);
                    return Ok(());
                }
                Ok(()) = self.final_state.changed() => {}
                Ok(()) = self.network_round.changed(), if !is_ready => {}
                Ok(()) = self.network_status.changed() => {}
                Ok(()) = self.progress.changed() => {}
                else => return Ok(()),
            }
            let state = self.final_state.borrow_and_update().clone();
            // A genesis can be dated in the future.
            if let Some(mesh) = self.mesh.as_ref().filter(|_| state.header.height > 0) {
                let time_us = get_block_time_us(state.header.slot).unwrap_or_default();
                (mesh.status)
                    .record_proven_time(time_us.saturating_sub(EARLY_VOTE_TIME.as_micros() as u64));
            }
            let mut status = create_local_status(&state, self.producer_key);
            let peer_height = self
                .network_status
                .borrow()
                .ready_height
                .unwrap_or_default();
            let lag_block_count = peer_height.saturating_sub(status.header.height);
            let sync_status = match self.progress.borrow().is_far_behind {
                true => SyncStatus::Behind,
                false => SyncStatus::from_lag(lag_block_count),
            };
            let keeps_up = lag.record_status(sync_status, peer_height);
            let round_trip = self.find_quorum_round_trip(&status);
            let max_delay = (round_trip.filter(|_| sync_status < SyncStatus::Behind))
                .map(|delay| delay + Duration::from_micros(lag_block_count * SLOT_DURATION_US));
            self.listener.set_max_delay(max_delay);
            self.listener
                .set_connected(self.network_status.borrow().is_connected());
            // Only the next block shows whether a recovery has abandoned this node's branch.
            let pruned_height = self.network_status.borrow().pruned_height;
            let is_superseded = (self.network_status.borrow().superseded_height)
                .is_some_and(|height| status.header.height <= height);
            if is_branch_unknown
                != (is_superseded || (1..pruned_height).contains(&status.header.height))
            {
                is_branch_unknown = !is_branch_unknown;
                self.listener.set_branch_unknown(is_branch_unknown);
            }
            let lacks_quorum = round_trip.is_none();
            if is_isolated != isolation.record_status(lacks_quorum, status.header.height) {
                is_isolated = !is_isolated;
                self.listener.set_isolated(is_isolated);
                if is_isolated && is_serving {
                    warn!(
                        "this producer has no consensus connections to a quorum, so it reports itself stale; check producer.peers and producer.listen_address"
                    );
                }
            }
            if !is_ready && self.has_caught_up(&status, start_height, keeps_up) {
                is_ready = true;
            }
            if is_ready && !is_serving && keeps_up && self.is_block_new(&status) {
                is_serving = true;
                info!(height = state.header.height, "the node is ready");
                self.listener.set_ready(true);
            }
            if is_lagging != lag.is_lagging {
                is_lagging = !is_lagging;
                self.listener.set_lagging(is_lagging);
                self.history.set_packing_deferred(is_lagging);
            }
            status.is_ready = is_ready;
            status.quorum_delay = select_reported_delay(round_trip, is_isolated);
            self.local_status.send_if_modified(|previous| {
                let is_modified =
                    (previous.header.height, previous.is_ready) != (status.header.height, is_ready);
                *previous = status;
                is_modified
            });
            if self.epochs.borrow().config.epoch != state.epoch.epoch {
                self.epochs
                    .send_replace(find_epoch_start(&state, &self.history)?);
            }
        }
    }

    /// Returns the round-trip time to the source of final blocks: for a follower its path to a
    /// producer, and for a producer the nearest quorum. `None` means that no quorum answers.
    fn find_quorum_round_trip(&self, status: &LocalStatus) -> Option<Duration> {
        let Some(mesh) = self.mesh.as_ref().filter(|_| status.is_producer) else {
            return Some(self.network_status.borrow().path_delay);
        };
        let mut round_trips = vec![Duration::ZERO];
        let peers = mesh.list_peers(&status.epoch);
        round_trips.extend(
            peers
                .iter()
                .filter_map(|peer| mesh.status.get_round_trip(peer)),
        );
        round_trips.sort_unstable();
        (round_trips.get(get_quorum(status.epoch.producers.len()) - 1)).copied()
    }

    /// Returns whether the final block has only just been made. The API measures the age of later
    /// blocks from the first such one, so it must not answer earlier.
    fn is_block_new(&self, status: &LocalStatus) -> bool {
        let header = &status.header;
        !status.is_producer
            || (self.network_round.borrow()).is_some_and(|round| {
                Round::of_header(header) > round.add_views(PROPOSED_VIEW_COUNT)
            })
    }

    /// Compares the final block with what peers reported after this node started. No clock is read.
    fn has_caught_up(&self, status: &LocalStatus, start_height: u64, keeps_up: bool) -> bool {
        let header = &status.header;
        header.height > 0
            && if status.is_producer {
                self.network_round
                    .borrow()
                    .is_some_and(|round| Round::of_header(header) >= round)
            } else {
                // Peers without a path to a quorum report a stale height, but supply no later block.
                let network = self.network_status.borrow();
                header.height > network.handshake_height.max(start_height)
                    && network.ready_height.is_some()
                    && keeps_up
            }
    }
}

pub(crate) fn create_local_status(
    state: &ChainState,
    producer_key: Option<PublicKey>,
) -> LocalStatus {
    LocalStatus {
        header: state.header.clone(),
        epoch: state.epoch.clone(),
        is_ready: false,
        quorum_delay: Duration::ZERO,
        is_producer: producer_key.is_some_and(|key| state.epoch.find_producer(&key).is_some()),
    }
}

/// Returns the epoch after `state` with the block that it starts from.
pub(crate) fn find_epoch_start(
    state: &ChainState,
    history: &HistoryStore,
) -> Result<EpochStart, LocalFault> {
    let config = state.epoch.clone();
    config.get_rules()?;
    let boundary = history
        .read_epoch_boundaries()?
        .into_iter()
        .map(|(header, _)| header)
        .find(|header| header.epoch + 1 == config.epoch);
    let anchor = match boundary {
        Some(header) => Some(header),
        None => history.read_header(0)?.filter(|_| config.epoch == 0),
    };
    Ok(EpochStart {
        config,
        anchor_id: anchor.map(|header| header.id()),
    })
}
