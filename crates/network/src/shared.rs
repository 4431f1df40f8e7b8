//! The state that the network layer's tasks share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use meterchain_storage::HistoryStore;
use meterchain_types::{Incarnation, LocalFault};
use parking_lot::Mutex;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::{Notify, mpsc, watch};

use crate::address_book::{AddressBook, Role};
use crate::error::PeerError;
use crate::message::{CertifiedHeader, Hello, NodeId, PeerStatus};
use crate::relay::Tree;
use crate::sync::{SharedRanges, SyncState};
use crate::verifier::{BranchConflict, FinalityVerifier};
use crate::{LineageOffer, LocalStatus, NetworkConfig, NetworkStatus, SyncStatus};

/// The interval of heartbeats and of the checks on the parent.
pub(crate) const TICK: Duration = Duration::from_millis(500);
const FAILURE_SUSPENSION_TICKS: u64 = 10;
pub(crate) const VIOLATION_SUSPENSION_TICKS: u64 = 240;

pub(crate) struct NetworkState {
    pub config: NetworkConfig,
    pub node_id: NodeId,
    pub history: HistoryStore,
    pub local: watch::Receiver<LocalStatus>,
    pub status: watch::Sender<NetworkStatus>,
    pub verifier: Arc<FinalityVerifier>,
    pub addresses: Mutex<AddressBook>,
    /// See [`Hello::incarnation`].
    pub incarnation: Incarnation,
    pub offer_sender: mpsc::Sender<LineageOffer>,
    pub offer_receiver: tokio::sync::Mutex<mpsc::Receiver<LineageOffer>>,
    pub tree: Mutex<Tree>,
    pub sync: watch::Sender<SyncState>,
    pub shared_ranges: SharedRanges,
    pub conflict: watch::Sender<Option<BranchConflict>>,
    /// Whether a conflict has stopped the node's ledger.
    pub has_stopped: AtomicBool,
    /// Signals that the delivery task may have work.
    pub delivery_signal: Notify,
    /// Signals that the node has transactions to forward.
    pub forwarding_signal: Notify,
    pub large_response_lock: tokio::sync::Mutex<()>,
    /// Whether `incarnation` has abandoned the node's blocks. It then only tells peers of that incarnation.
    is_abandoned: bool,
    advertised_address: String,
    rng: Mutex<ChaCha8Rng>,
}

impl NetworkState {
    pub(crate) fn new(
        config: NetworkConfig,
        history: HistoryStore,
        local: watch::Receiver<LocalStatus>,
        mut rng: ChaCha8Rng,
    ) -> Result<Self, LocalFault> {
        let verifier = FinalityVerifier::new(
            config.chain_id,
            history.get_lineage(),
            local.borrow().epoch.clone(),
        );
        for (header, certificate) in history.read_epoch_boundaries()? {
            verifier.record_header(CertifiedHeader {
                header: header.into(),
                certificate,
            });
        }
        if let Some(height) = history.get_final_height()?
            && let Some(block) = history.read_block(height)?
            && let Some(certified) = CertifiedHeader::from_block(&block)
        {
            verifier.record_header(certified);
        }
        let advertised_address = config.get_advertised_address();
        let addresses = AddressBook::new(
            &config.seed_addresses,
            advertised_address.clone(),
            ChaCha8Rng::from_rng(&mut rng),
        );
        let node_id = rng.next_u64();
        let status = watch::Sender::new(NetworkStatus::default());
        let (offer_sender, offer_receiver) = mpsc::channel(1);
        Ok(Self {
            incarnation: get_highest_incarnation(&history),
            is_abandoned: history.is_abandoned(),
            offer_sender,
            offer_receiver: offer_receiver.into(),
            tree: Mutex::new(Tree::new(node_id, config.limits, status.clone())),
            config,
            node_id,
            history,
            local,
            status,
            verifier: Arc::new(verifier),
            addresses: Mutex::new(addresses),
            sync: watch::Sender::default(),
            shared_ranges: SharedRanges::default(),
            conflict: watch::Sender::new(None),
            has_stopped: AtomicBool::new(false),
            delivery_signal: Notify::new(),
            forwarding_signal: Notify::new(),
            large_response_lock: tokio::sync::Mutex::new(()),
            advertised_address,
            rng: Mutex::new(rng),
        })
    }

    pub(crate) fn get_applied_height(&self) -> u64 {
        self.local.borrow().header.height
    }

    /// Returns the highest height up to which the node has applied or queued every block.
    pub(crate) fn get_queued_height(&self) -> u64 {
        let applied_height = self.get_applied_height();
        self.sync.borrow().get_queued_height(applied_height)
    }

    pub(crate) fn get_next_height(&self) -> u64 {
        self.get_queued_height().saturating_add(1)
    }

    /// Returns how far the node's applied blocks are behind.
    pub(crate) fn get_sync_status(&self) -> SyncStatus {
        SyncStatus::from_heights(
            self.get_applied_height(),
            self.verifier.get_certified_height(),
        )
    }

    /// Applies `update`, and wakes the delivery task.
    pub(crate) fn update_sync(&self, update: impl FnOnce(&mut SyncState)) {
        self.sync.send_modify(update);
        self.delivery_signal.notify_one();
    }

    /// Records that the certified height is at least that of a ready peer.
    pub(crate) fn record_ready_peer(&self) {
        let height = Some(self.verifier.get_certified_height());
        self.status.send_if_modified(|status| {
            let is_higher = height > status.ready_height;
            status.ready_height = status.ready_height.max(height);
            is_higher
        });
    }

    /// Records a peer's `status`, whose certified header must be verified or already known.
    pub(crate) fn record_handshake(&self, status: &PeerStatus) {
        let height = status.certified.as_ref().map_or(0, |tip| tip.header.height);
        self.status.send_if_modified(|own| {
            let is_higher = height > own.handshake_height;
            own.handshake_height = own.handshake_height.max(height);
            is_higher
        });
        if status.is_ready && !status.path.is_empty() {
            self.record_ready_peer();
        }
    }

    /// Returns whether peers may have this node's blocks and snapshots.
    pub(crate) fn serves_history(&self) -> bool {
        !self.has_stopped.load(Ordering::Relaxed)
    }

    /// Gives `address` the lowest priority for a time that depends on `error`.
    pub(crate) fn record_failure(&self, address: &str, error: &PeerError) {
        let mut addresses = self.addresses.lock();
        match error {
            PeerError::OwnAddress => addresses.record_own_address(address),
            PeerError::Declined | PeerError::Abandoned => {}
            PeerError::Unauthenticated
            | PeerError::SlowAuthentication(_)
            | PeerError::HandshakeTimeout(_)
            | PeerError::OtherIncarnation { .. } => {
                addresses.suspend_address(address, FAILURE_SUSPENSION_TICKS);
                if addresses.record_warning(address) {
                    tracing::warn!(address, %error, "cannot connect to a peer");
                }
            }
            PeerError::OtherBranch => {
                addresses.suspend_address(address, VIOLATION_SUSPENSION_TICKS);
                if addresses.record_warning(address) {
                    tracing::warn!(address, %error, "refused a peer");
                }
            }
            _ if error.is_protocol_violation() => {
                tracing::warn!(address, %error, "peer violated the protocol");
                addresses.suspend_address(address, VIOLATION_SUSPENSION_TICKS);
            }
            _ => {
                tracing::debug!(address, %error, "peer is unavailable");
                addresses.suspend_address(address, FAILURE_SUSPENSION_TICKS);
            }
        }
    }

    pub(crate) fn check_reachable(&self, node_name: &str) -> Result<(), PeerError> {
        if self.config.peer_filter.is_reachable(node_name) {
            Ok(())
        } else {
            Err(PeerError::Filtered)
        }
    }

    pub(crate) fn check_hello(&self, hello: &Hello) -> Result<(), PeerError> {
        if hello.chain_id != self.config.chain_id {
            return Err(PeerError::WrongChain {
                actual: hello.chain_id,
                expected: self.config.chain_id,
            });
        }
        if hello.node_id == self.node_id && hello.node_name == self.config.node_name {
            return Err(PeerError::OwnAddress);
        }
        self.check_reachable(&hello.node_name)?;
        if hello.incarnation != self.incarnation {
            return Err(PeerError::OtherIncarnation {
                actual: hello.incarnation,
                expected: self.incarnation,
            });
        }
        match self.is_abandoned {
            true => Err(PeerError::Abandoned),
            false => Ok(()),
        }
    }

    pub(crate) fn create_hello(&self) -> Hello {
        Hello {
            incarnation: self.incarnation,
            chain_id: self.config.chain_id,
            node_id: self.node_id,
            node_name: self.config.node_name.clone(),
            address: self.advertised_address.clone(),
            is_producer: self.local.borrow().is_producer,
        }
    }

    pub(crate) fn create_peer_status(&self) -> PeerStatus {
        if self.is_abandoned {
            return PeerStatus::default();
        }
        let mut status = self.tree.lock().describe_position();
        status.certified = self.verifier.get_highest_header();
        status.is_ready = self.local.borrow().is_ready;
        // A history that cannot be read has nothing to serve; the node reports the fault itself.
        if let (true, Ok(Some(first_height)), Ok(Some(stored_height))) = (
            self.serves_history(),
            self.history.get_first_height(),
            self.history.get_final_height(),
        ) {
            (status.first_height, status.stored_height) = (first_height, stored_height);
        }
        let mut addresses = self.addresses.lock();
        status.producer_addresses = addresses.sample_addresses(Role::Producer);
        status.follower_addresses = addresses.sample_addresses(Role::Follower);
        status
    }

    /// Returns a random duration between half and one and a half times `duration`.
    pub(crate) fn add_jitter(&self, duration: Duration) -> Duration {
        duration.mul_f64(self.rng.lock().random_range(0.5..1.5))
    }

    /// Returns true with probability `1 / denominator`.
    pub(crate) fn draw_one_in(&self, denominator: u32) -> bool {
        self.rng.lock().random_ratio(1, denominator)
    }
}

/// Returns the incarnation that a node with `history` names in its [`Hello`].
pub(crate) fn get_highest_incarnation(history: &HistoryStore) -> Incarnation {
    let signed = history.get_highest_lineage();
    signed.map_or_else(Incarnation::default, |signed| {
        signed.lineage().get_current()
    })
}
