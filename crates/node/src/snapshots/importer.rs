//! Stores the snapshot that the relay network downloads, and hands it to the ledger.

use std::sync::Arc;

use bytes::Bytes;
use commonware_runtime::Spawner;
use meterchain_network::{PrunedPeer, SnapshotInfo, SnapshotRejected};
use meterchain_storage::snapshot::{
    ImportError, InvalidSnapshot, Manifest, SnapshotImport, SnapshotVerifier, TrustAnchor,
};
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::{LocalFault, decode};
use tokio::sync::{Mutex, oneshot};

use super::catch_up_source::{CatchUpSource, select_catch_up_source};
use super::{JobRunner, Restart};
use crate::mailbox::{LedgerMailbox, LedgerMessage};

/// The searches that found no peer with the block after `height`.
#[derive(Default)]
struct FailedSearches {
    height: Option<u64>,
    count: u32,
}

impl FailedSearches {
    /// Returns the number of searches at `height`, including this one.
    fn record_search(&mut self, height: Option<u64>) -> u32 {
        if self.height != height {
            *self = Self { height, count: 0 };
        }
        self.count = self.count.saturating_add(1);
        self.count
    }
}

#[derive(Clone)]
pub(crate) struct SnapshotImporter {
    anchor: Arc<TrustAnchor>,
    history: HistoryStore,
    state_store: StateStore,
    ledger: LedgerMailbox,
    import: Arc<Mutex<Option<SnapshotImport>>>,
    runner: JobRunner,
    failed_searches: Arc<Mutex<FailedSearches>>,
    start_height: Option<u64>,
}

impl SnapshotImporter {
    pub fn new(
        context: impl Spawner,
        anchor: TrustAnchor,
        history: HistoryStore,
        state_store: StateStore,
        ledger: LedgerMailbox,
    ) -> Self {
        Self {
            anchor: Arc::new(anchor),
            start_height: history.get_final_height().ok().flatten(),
            history,
            state_store,
            ledger,
            import: Arc::default(),
            runner: JobRunner::new(context),
            failed_searches: Arc::default(),
        }
    }

    /// See [`meterchain_network::Host::accepts_snapshot`].
    pub async fn accepts_snapshot(&self, peer: Option<PrunedPeer>) -> bool {
        let Some(archive) = self.history.get_archive() else {
            return true;
        };
        if archive.is_writable() {
            let Some(PrunedPeer { first_height }) = peer else {
                return false;
            };
            let height = self.history.get_final_height().ok().flatten();
            let has_progressed = height > self.start_height;
            let search_count =
                Restart::compute_search_count(Restart::read_previous(), has_progressed);
            if self.failed_searches.lock().await.record_search(height) <= search_count {
                return false;
            }
            match self
                .query_archive(move |history| select_catch_up_source(history, first_height))
                .await
            {
                Ok(CatchUpSource::PeerSnapshot) => {}
                Ok(CatchUpSource::Archive) => {
                    Restart { search_count }.record_request();
                    let message = "it has blocks that this node needs and its peers have pruned";
                    (self.ledger).send(LedgerMessage::ImportFailed(LocalFault::Archive(
                        message.to_owned(),
                    )));
                    return false;
                }
                Err(_) => return false,
            }
        }
        (self
            .query_archive(HistoryStore::verify_archived_blocks)
            .await)
            .is_ok()
    }

    async fn query_archive<T: Send + 'static>(
        &self,
        query: impl FnOnce(&HistoryStore) -> Result<T, LocalFault> + Send + 'static,
    ) -> Result<T, SnapshotRejected> {
        let (history, (reply, result)) = (self.history.clone(), oneshot::channel());
        let run_query = async {
            // Requests to the archive cannot run on a thread of the runtime.
            std::thread::Builder::new().spawn(move || drop(reply.send(query(&history))))?;
            anyhow::Ok(result.await??)
        };
        run_query.await.map_err(|error| {
            tracing::warn!("taking no snapshot from a peer: {error:#}");
            SnapshotRejected(error.to_string())
        })
    }

    pub async fn begin_import(&self, manifest: Bytes) -> Result<SnapshotInfo, SnapshotRejected> {
        let (anchor, state_store) = (self.anchor.clone(), self.state_store.clone());
        let lineage = self.history.get_lineage();
        self.run_step(move |import| {
            *import = None;
            let manifest: Manifest = decode(&manifest).map_err(InvalidSnapshot::from)?;
            manifest.check_branch(&lineage)?;
            let info = SnapshotInfo {
                height: manifest.header().height,
                part_count: manifest.count_parts() as u32,
            };
            *import = Some(SnapshotImport::begin(
                SnapshotVerifier::new(manifest, &anchor)?,
                &state_store,
            )?);
            Ok(info)
        })
        .await
    }

    pub async fn import_part(&self, part: Bytes) -> Result<(), SnapshotRejected> {
        self.run_step(move |import| {
            import
                .as_mut()
                .ok_or_else(create_sequence_fault)?
                .import_part(&part)
        })
        .await
    }

    /// Returns once the node has reached the snapshot's height.
    pub async fn finish_import(&self) -> Result<(), SnapshotRejected> {
        let snapshot = self
            .run_step(|import| import.take().ok_or_else(create_sequence_fault)?.finish())
            .await?;
        // The node can have stored more blocks during the download.
        if self.history.get_archive().is_some() {
            self.query_archive(HistoryStore::verify_archived_blocks)
                .await?;
        }
        let (reply, installed) = oneshot::channel();
        self.ledger
            .send(LedgerMessage::SnapshotStaged { snapshot, reply });
        installed
            .await
            .map_err(|_| SnapshotRejected("this node applies no more blocks".to_owned()))
    }

    /// Steps run in the order of their calls, even if a caller stops waiting. A local fault stops the node.
    async fn run_step<T: Send + 'static>(
        &self,
        step: impl FnOnce(&mut Option<SnapshotImport>) -> Result<T, ImportError> + Send + 'static,
    ) -> Result<T, SnapshotRejected> {
        let mut import = self.import.clone().lock_owned().await;
        let result = self.runner.run_job(move || step(&mut import)).await;
        if let Ok(Err(ImportError::Fault(fault))) = &result {
            self.ledger.send(LedgerMessage::ImportFailed(fault.clone()));
        }
        result
            .and_then(|result| Ok(result?))
            .map_err(|error| SnapshotRejected(error.to_string()))
    }
}

fn create_sequence_fault() -> LocalFault {
    LocalFault::Storage("no snapshot import is in progress".to_owned())
}

#[cfg(test)]
mod tests {
    use super::FailedSearches;

    #[test]
    fn new_block_resets_the_failed_searches() {
        let mut searches = FailedSearches::default();
        let counts = [5, 5, 5, 9, 9].map(|height| searches.record_search(Some(height)));
        assert_eq!(counts, [1, 2, 3, 1, 2]);
    }
}
