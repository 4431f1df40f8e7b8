//! Routes what the relay network receives into the node's tasks.

use bytes::Bytes;
use meterchain_mempool::{Admission, Origin};
use meterchain_network::{Host, PrunedPeer, SnapshotInfo, SnapshotRejected};
use meterchain_types::{FinalBlock, SignedTransaction};
use tokio::sync::mpsc;

use crate::snapshots::{SnapshotImporter, SnapshotServer};

#[derive(Clone)]
pub(crate) struct RelayHost {
    pub admission: Admission,
    pub ranges: mpsc::Sender<Vec<FinalBlock>>,
    pub stream_messages: mpsc::Sender<Bytes>,
    pub snapshots: SnapshotServer,
    pub importer: SnapshotImporter,
}

impl Host for RelayHost {
    async fn deliver_final(&self, blocks: Vec<FinalBlock>) {
        let _ = self.ranges.send(blocks).await;
    }

    async fn deliver_stream(&self, message: Bytes) {
        // The receiver never waits for replay.
        let _ = self.stream_messages.send(message).await;
    }

    async fn deliver_transactions(&self, transactions: Vec<SignedTransaction>) {
        // The child stays responsible for its transactions and resends any that are refused here.
        self.admission.submit(transactions, Origin::Relay).await;
    }

    async fn get_snapshot_manifest(&self) -> Option<(u64, Bytes)> {
        let snapshot = self.snapshots.get_snapshot(None).await.ok()?;
        snapshot
            .is_installable
            .then(|| (snapshot.height, snapshot.encode_peer_manifest()))
    }

    async fn read_snapshot_part(&self, height: u64, index: u32) -> Option<Bytes> {
        self.snapshots.read_part(height, index).await.ok()
    }

    async fn accepts_snapshot(&self, peer: Option<PrunedPeer>) -> bool {
        self.importer.accepts_snapshot(peer).await
    }

    async fn begin_snapshot(&self, manifest: Bytes) -> Result<SnapshotInfo, SnapshotRejected> {
        self.importer.begin_import(manifest).await
    }

    async fn import_snapshot_part(&self, _index: u32, part: Bytes) -> Result<(), SnapshotRejected> {
        self.importer.import_part(part).await
    }

    async fn finish_snapshot(&self) -> Result<(), SnapshotRejected> {
        self.importer.finish_import().await
    }
}
