//! Starts the network layer, and takes the node's calls.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use meterchain_storage::{HistoryStore, TrustAnchor};
use meterchain_types::{
    Certificate, EpochConfig, FinalBlock, Lineage, LocalFault, SignedTransaction,
    get_encoded_length,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::sync::{mpsc, watch};

use crate::message::{CertifiedHeader, Message};
use crate::monitor::{maintain_tree, probe_peers};
use crate::relay::{MAX_TRANSACTION_BATCH_BYTES, ParentCommand, follow_parents, maintain_shortcut};
use crate::server::accept_connections;
use crate::shared::{NetworkState, VIOLATION_SUSPENSION_TICKS};
use crate::survey::survey_peers;
use crate::sync::{
    HistorySurvey, SyncState, deliver_blocks, fetch_digest_calls, fetch_earlier_blocks,
    relay_newest_blocks, survey_histories,
};
use crate::{
    BranchConflict, Host, LineageOffer, LocalStatus, NetworkConfig, NetworkStatus, Runtime,
    SeedAnswer, StartError,
};

/// The running network layer. Only the async methods wait for a peer.
#[derive(Clone)]
pub struct Network {
    shared: Arc<NetworkState>,
}

/// Binds the listening socket and spawns the network layer's tasks below `context`.
pub async fn start<E: Runtime>(
    mut context: E,
    config: NetworkConfig,
    history: HistoryStore,
    host: impl Host,
    local: watch::Receiver<LocalStatus>,
) -> Result<Network, StartError> {
    let address = config.listen_address;
    let listener = context
        .bind(address)
        .await
        .map_err(|_| StartError::Bind(address))?;
    let rng = ChaCha8Rng::from_rng(&mut context);
    let shared = Arc::new(NetworkState::new(config, history, local, rng)?);

    let task_shared = shared.clone();
    context
        .child("tree")
        .spawn(|context| maintain_tree(context, task_shared));
    let task_shared = shared.clone();
    context
        .child("probe")
        .spawn(|context| probe_peers(context, task_shared));
    let task_shared = shared.clone();
    context
        .child("shortcut")
        .spawn(|context| maintain_shortcut(context, task_shared));
    let (task_shared, task_host) = (shared.clone(), host.clone());
    context
        .child("parent")
        .spawn(|context| follow_parents(context, task_shared, task_host));
    let (task_shared, task_host) = (shared.clone(), host.clone());
    context
        .child("delivery")
        .spawn(|context| deliver_blocks(context, task_shared, task_host));
    let task_shared = shared.clone();
    context
        .child("server")
        .spawn(|context| accept_connections(context, task_shared, host, listener));
    Ok(Network { shared })
}

impl Network {
    /// Sends a producer's chunk, seal or certificate to its children's `Host::deliver_stream`. A new
    /// child gets it again, unless that has the block of `height`.
    pub fn publish_stream(&self, message: Bytes, height: Option<u64>) {
        self.shared.tree.lock().relay_stream(message, height);
    }

    /// Records that a follower has the whole stream of a block at `height`, which its next parent need not repeat.
    pub fn record_streamed_block(&self, height: u64) {
        self.shared.tree.lock().streamed_height = height;
    }

    /// Reports consecutive final blocks that the node has assembled itself. A follower relays them
    /// to its children, and missing ancestors are fetched. Repeating a call has no effect.
    pub fn publish_final(&self, blocks: &[FinalBlock]) {
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else {
            return;
        };
        let (first_height, last_height) = (first.block.header.height, last.block.header.height);
        let applied_height = self.shared.get_applied_height();
        (self.shared.sync)
            .send_modify(|sync| sync.record_published(applied_height, first_height, last_height));
        for certified in blocks.iter().filter_map(CertifiedHeader::from_block) {
            self.shared.verifier.record_header(certified);
        }
        relay_newest_blocks(&self.shared, blocks);
        self.shared
            .update_sync(|sync| sync.record_relayed(last_height));
    }

    /// Delivers at once the blocks after the last applied or delivered one, published ones included.
    pub fn request_catch_up(&self) {
        self.shared.update_sync(SyncState::request_catch_up);
    }

    /// Replaces the parent, and logs `reason`.
    pub fn reject_parent(&self, reason: &'static str) {
        let command = ParentCommand::Replace(reason);
        self.shared.tree.lock().request_parent_change(command);
    }

    /// Replaces the peer that gets this node's transactions, and logs `reason`.
    pub fn reject_uplink(&self, reason: &'static str) {
        let Some(address) = self.shared.tree.lock().detach_shortcut() else {
            return self.reject_parent(reason);
        };
        tracing::info!(address, reason, "closing the shortcut");
        (self.shared.addresses.lock()).suspend_address(&address, VIOLATION_SUSPENSION_TICKS);
    }

    /// Queues all of `transactions` for a producer or the parent. Returns false, having queued none,
    /// if there is no such peer or it has not admitted enough of the earlier ones.
    pub fn forward_transactions(&self, transactions: &[SignedTransaction]) -> bool {
        let mut batch_bytes: usize = 0;
        let batches = transactions.chunk_by(|current, next| {
            batch_bytes = batch_bytes.saturating_add(get_encoded_length(current));
            let fits =
                batch_bytes.saturating_add(get_encoded_length(next)) <= MAX_TRANSACTION_BATCH_BYTES;
            if !fits {
                batch_bytes = 0;
            }
            fits
        });
        let frames: Vec<Bytes> = batches
            .map(|batch| Message::Transactions(batch.to_vec()).to_frame())
            .collect();
        self.shared.forwarding_signal.notify_one();
        self.shared.tree.lock().send_transactions(&frames)
    }

    /// Returns once every node that is known or connects within `window` has been asked for its
    /// highest certificate.
    pub async fn survey_peers(&self, context: &impl Runtime, window: Duration) {
        survey_peers(context, &self.shared, window).await;
    }

    /// Asks the known peers which blocks they serve, until one has all of `missing_heights`.
    pub async fn survey_histories(
        &self,
        context: &impl Runtime,
        missing_heights: Range<u64>,
    ) -> HistorySurvey {
        survey_histories(context, &self.shared, missing_heights).await
    }

    /// Adds the calls of [`HistoryStore::list_missing_digests`] that a known peer has, and syncs them without
    /// yielding. Returns false if a peer that may have more was busy or has failed midway.
    pub async fn fetch_digest_calls(&self, context: &impl Runtime) -> Result<bool, LocalFault> {
        fetch_digest_calls(context, &self.shared).await
    }

    /// Sends the blocks of `heights`, which precede the node's latest range, in order until `sender` is
    /// closed or no reachable peer supplies the next one. They are verified except for their branch, and
    /// the last batch can go beyond `heights`.
    pub async fn fetch_earlier_blocks(
        &self,
        context: impl Runtime,
        survey: HistorySurvey,
        heights: Range<u64>,
        sender: mpsc::Sender<Vec<FinalBlock>>,
    ) {
        fetch_earlier_blocks(context, self.shared.clone(), survey, heights, sender).await;
    }

    /// Returns the answer of each seed that gives a valid one.
    pub async fn query_seeds(
        &self,
        context: &impl Runtime,
        anchor: &TrustAnchor,
    ) -> Vec<SeedAnswer> {
        crate::query_seeds(context, &self.shared.config, anchor).await
    }

    /// Returns the recoveries on the node's branch.
    pub fn get_lineage(&self) -> Lineage {
        self.shared.history.get_lineage()
    }

    /// Returns the next lineage that a peer offers with a higher number than this node's.
    pub async fn receive_lineage_offer(&self) -> LineageOffer {
        let offer = self.shared.offer_receiver.lock().await.recv().await;
        offer.expect("the shared state has a sender")
    }

    /// Passes each new final block that a follower relays to `observer`, before the node replays it.
    /// `observer` must not wait, or call the network layer.
    pub fn observe_blocks(&self, observer: impl Fn(&FinalBlock) + Send + 'static) {
        self.shared.tree.lock().block_observer = Box::new(observer);
    }

    /// Returns a receiver of the conflicts that peers have proven.
    pub fn subscribe_to_conflicts(&self) -> watch::Receiver<Option<BranchConflict>> {
        self.shared.conflict.subscribe()
    }

    /// Lets the node verify the headers of epoch 0 after that has ended.
    pub fn record_genesis_epoch(&self, epoch: Arc<EpochConfig>) {
        self.shared.verifier.record_epoch(epoch);
    }

    /// Stops serving blocks and snapshots, because a conflict has stopped the node.
    pub fn withhold_history(&self) {
        self.shared.has_stopped.store(true, Ordering::Relaxed);
    }

    /// Returns the certificate of the highest block that is proven final.
    pub fn get_highest_certificate(&self) -> Option<Certificate> {
        Some(self.shared.verifier.get_highest_header()?.certificate)
    }

    /// Returns a receiver of the node's position in the tree and its catch-up progress.
    pub fn subscribe(&self) -> watch::Receiver<NetworkStatus> {
        self.shared.status.subscribe()
    }
}
