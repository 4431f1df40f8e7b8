//! Tells the API, the relay and the consensus engine where the node stands.

use std::sync::Arc;
use std::time::Duration;

use meterchain_api::{SyncPhase, SyncReport};
use meterchain_chain::ChainState;
use meterchain_consensus::EpochStart;
use meterchain_crypto::get_quorum;
use meterchain_network::{LocalStatus, NetworkStatus};
use meterchain_storage::HistoryStore;
use meterchain_types::timing::{EARLY_VOTE_TIME, MAX_EXCESS_BUSY_TIME};
use meterchain_types::{LocalFault, PublicKey, get_block_time_us};
use tokio::sync::watch;
use tracing::{info, warn};

use super::tracker::{Observation, Role, SyncTracker};
use crate::peers::Mesh;
use crate::progress::Progress;
use crate::resources::NodeListener;
use crate::wire::Round;

pub(crate) struct StatusPublisher {
    pub producer_key: Option<PublicKey>,
    pub history: HistoryStore,
    pub listener: Arc<dyn NodeListener>,
    pub final_state: watch::Receiver<ChainState>,
    pub progress: watch::Receiver<Progress>,
    pub network_round: watch::Receiver<Option<Round>>,
    pub network_status: watch::Receiver<NetworkStatus>,
    pub mesh: Option<Mesh>,
    pub ledger_stop: watch::Receiver<Option<SyncPhase>>,
    pub local_status: watch::Sender<LocalStatus>,
    pub epochs: watch::Sender<EpochStart>,
}

impl StatusPublisher {
    pub async fn run(&mut self) -> Result<(), LocalFault> {
        let (mesh, network) = (self.mesh.clone(), self.network_status.clone());
        let mut report = SyncReport {
            is_connected: Arc::new(move || {
                network.borrow().is_connected()
                    || mesh.as_ref().is_some_and(|mesh| mesh.status.is_connected())
            }),
            ..SyncPhase::Starting.into()
        };
        let (mut tracker, mut is_ready) = (SyncTracker::default(), false);
        let start_height = self.history.get_final_height()?.unwrap_or_default();
        loop {
            tokio::select! {
                biased;
                Ok(()) = self.ledger_stop.changed() => {
                    report.phase = self.ledger_stop.borrow().unwrap_or(report.phase);
                    self.listener.publish_sync_report(report);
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
            let observation = self.observe_node(&status, start_height);
            let verdict = tracker.record_observation(observation);
            log_phase_change(report.phase, verdict.phase, status.header.height);
            (report.phase, report.max_delay) = (verdict.phase, verdict.max_delay);
            self.listener.publish_sync_report(report.clone());
            is_ready = verdict.is_ready;
            (status.is_ready, status.quorum_delay) = (is_ready, verdict.reported_delay);
            status.quorum_delay += self.get_host_delay();
            if let Some(mesh) = self.mesh.clone() {
                status.is_cut_off = Arc::new(move || !mesh.status.is_connected());
            }
            status.has_distant_peers = (self.mesh.as_ref()).is_some_and(|mesh| {
                let regions = mesh.sender.get_links().get_regions();
                (mesh.list_peers(&status.epoch).iter()).any(|peer| !regions.is_near(peer))
            });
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

    /// Returns about how long a message waits for this producer's busy host, so that its children prefer
    /// another. Healthy hosts differ by up to half of the excess at which a producer declines its turns.
    fn get_host_delay(&self) -> Duration {
        let excess_time = (self.mesh.as_ref()).map(|mesh| mesh.status.get_excess_busy_time());
        (excess_time.filter(|time| *time > MAX_EXCESS_BUSY_TIME / 2)).unwrap_or_default() / 2
    }

    /// `start_height` is the node's final height at its start.
    fn observe_node(&self, status: &LocalStatus, start_height: u64) -> Observation {
        let round_trip = self.find_quorum_round_trip(status);
        let network = self.network_status.borrow();
        Observation {
            height: status.header.height,
            peer_height: network.ready_height,
            is_far_behind: self.progress.borrow().is_far_behind,
            round_trip,
            role: match status.is_producer {
                true => Role::Producer {
                    final_round: Round::of_header(&status.header),
                    network_round: *self.network_round.borrow(),
                },
                false => Role::Follower {
                    handshake_height: network.handshake_height.max(start_height),
                },
            },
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
}

fn log_phase_change(previous: SyncPhase, phase: SyncPhase, height: u64) {
    if previous == SyncPhase::Starting && phase != previous {
        info!(height, "the node is ready");
    }
    if phase == SyncPhase::Isolated && phase != previous {
        warn!(
            "this producer has no consensus connections to a quorum, so it reports itself stale; check producer.peers and producer.listen_address"
        );
    }
}

pub(crate) fn create_local_status(
    state: &ChainState,
    producer_key: Option<PublicKey>,
) -> LocalStatus {
    LocalStatus {
        header: state.header.clone(),
        epoch: state.epoch.clone(),
        state_bytes: state.state.get_summary().byte_count as u64,
        is_ready: false,
        quorum_delay: Duration::ZERO,
        is_cut_off: Arc::new(|| false),
        has_distant_peers: false,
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
