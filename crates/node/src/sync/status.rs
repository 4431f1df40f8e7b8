//! Decides when a node has caught up, and tells the relay and the consensus engine what is final.

use std::sync::Arc;

use meterchain_chain::ChainState;
use meterchain_consensus::EpochStart;
use meterchain_network::{LocalStatus, NetworkStatus, SyncStatus};
use meterchain_storage::HistoryStore;
use meterchain_types::{LocalFault, PublicKey};
use tokio::sync::watch;
use tracing::info;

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
    pub has_diverged: watch::Receiver<bool>,
    pub local_status: watch::Sender<LocalStatus>,
    pub epochs: watch::Sender<EpochStart>,
}

impl StatusPublisher {
    pub async fn run(&mut self) -> Result<(), LocalFault> {
        let (mut is_ready, mut is_serving, mut is_lagging) = (false, false, false);
        let start_height = self.history.get_final_height()?.unwrap_or_default();
        loop {
            tokio::select! {
                biased;
                Ok(()) = self.has_diverged.changed() => {
                    self.listener.set_ready(false);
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
            let mut status = create_local_status(&state, self.producer_key);
            if !is_ready && self.has_caught_up(&status, start_height) {
                is_ready = true;
            }
            if is_ready && !is_serving && self.is_block_new(&status) {
                is_serving = true;
                info!(height = state.header.height, "the node is ready");
                self.listener.set_ready(true);
            }
            if is_lagging != self.is_lagging(&status, is_lagging) {
                is_lagging = !is_lagging;
                self.listener.set_lagging(is_lagging);
                self.history.set_packing_deferred(is_lagging);
            }
            status.is_ready = is_ready;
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

    /// A node sends its players away once it is behind, and takes new ones only when it has every
    /// block, so that they do not return to a node that is still catching up.
    fn is_lagging(&self, status: &LocalStatus, was_lagging: bool) -> bool {
        let peer_height = self
            .network_status
            .borrow()
            .ready_height
            .unwrap_or_default();
        let threshold = match was_lagging {
            true => SyncStatus::Lagging,
            false => SyncStatus::Behind,
        };
        self.progress.borrow().is_far_behind
            || SyncStatus::from_heights(status.header.height, peer_height) >= threshold
    }

    /// Returns whether the final block has only just been made. The API measures the age of later
    /// blocks from the first such one, so it must not answer earlier.
    fn is_block_new(&self, status: &LocalStatus) -> bool {
        let header = &status.header;
        let is_after_start = !status.is_producer
            || (self.network_round.borrow()).is_some_and(|round| {
                Round::of_header(header) > round.add_views(PROPOSED_VIEW_COUNT)
            });
        is_after_start && !self.is_lagging(status, true)
    }

    /// Compares the final block with what peers reported after this node started. No clock is read.
    fn has_caught_up(&self, status: &LocalStatus, start_height: u64) -> bool {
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
                    && network
                        .ready_height
                        .is_some_and(|height| header.height >= height)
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
