//! Takes snapshots on demand, and holds each state while its parts are being downloaded.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use commonware_runtime::{Clock, Spawner};
use meterchain_api::SnapshotQuery;
use meterchain_chain::ChainState;
use meterchain_storage::snapshot::SnapshotExport;
use meterchain_storage::{FileSystem, HistoryConfig, HistoryStore};
use meterchain_types::{Hash, encode};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tracing::{info, warn};

use super::JobRunner;
use crate::NodeConfig;

const MAX_SNAPSHOT_COUNT: usize = 4;
const MAX_WAITING_REQUESTS: usize = 256;
const MAX_CONCURRENT_READS: usize = 2;
/// A request without a minimum height gets a snapshot taken at most this many blocks ago.
/// Its sender has to replay those blocks, whereas it does not wait for a new snapshot.
const MAX_AGE_BLOCKS: u64 = 10;
/// The same limit once the debt exceeds half of `MAX_DEBT`, or if a new snapshot would end a download.
const MAX_AGE_BLOCKS_WHEN_BUSY: u64 = 120;
/// A request can wait for a height that is at most this many blocks ahead.
const MAX_LEAD_BLOCKS: u64 = 32;
const HEIGHT_TIMEOUT: Duration = Duration::from_secs(20);
const TICK_INTERVAL: Duration = Duration::from_secs(10);
/// A snapshot is deleted after this many ticks without a request.
const MAX_IDLE_TICKS: u32 = 9;
/// A snapshot keeps the state store from deleting files, so it is deleted after an hour in any case.
const MAX_AGE_TICKS: u32 = 360;
/// A snapshot adds this multiple of its duration to a debt that time repays, which limits
/// snapshots to a quarter of a core on average.
const DEBT_FACTOR: u32 = 4;
/// Above this debt, requests are refused. Delaying them would miss the heights that they ask for.
const MAX_DEBT: Duration = Duration::from_secs(300);
/// The disk space above the reserve that a snapshot needs, unless the node prunes.
const SPARE_BYTES: u64 = 1 << 30;
const FAILURE_MESSAGE: &str = "cannot take a snapshot; the node's log has the cause";

/// Returns the free disk space below which a node holds no snapshot. A node that prunes for lack of
/// space stays near its pruning target, so the result is one reserve below that.
pub(crate) fn compute_required_free_bytes(config: &NodeConfig) -> u64 {
    let configured_bytes = config.storage.min_free_bytes;
    let required_bytes = configured_bytes.unwrap_or(0).saturating_add(SPARE_BYTES);
    let mut history = HistoryConfig::default();
    history.min_free_bytes = configured_bytes.unwrap_or(history.min_free_bytes);
    match config.get_retention_bytes() {
        Some(_) => required_bytes.min(history.get_target_free_bytes() - history.min_free_bytes),
        None => required_bytes,
    }
}

/// A final state that is held for downloads.
pub struct Snapshot {
    /// The height of the state's block.
    pub height: u64,
    /// The encoded manifest.
    pub manifest: Bytes,
    pub(crate) is_installable: bool,
    export: SnapshotExport,
}

impl Snapshot {
    /// Returns the manifest without the parts with calls, which release 0.5.0 cannot read. A running node
    /// requests those calls by transaction, from any peer that has them.
    pub(crate) fn encode_peer_manifest(&self) -> Bytes {
        if self.export.manifest().call_part_count == 0 {
            return self.manifest.clone();
        }
        let mut manifest = self.export.manifest().clone();
        manifest.call_part_count = 0;
        encode(&manifest).into()
    }
}

struct Lease {
    snapshot: Arc<Snapshot>,
    age_tick_count: u32,
    idle_tick_count: u32,
}

impl Lease {
    fn renew_lease(&mut self) -> Arc<Snapshot> {
        self.idle_tick_count = 0;
        self.snapshot.clone()
    }
}

pub struct Request {
    min_height: Option<u64>,
    reply: oneshot::Sender<anyhow::Result<Arc<Snapshot>>>,
}

pub(crate) type SnapshotRequests = mpsc::Receiver<Request>;

/// Answers requests for snapshots while the node runs.
#[derive(Clone)]
pub struct SnapshotServer {
    requests: mpsc::Sender<Request>,
    leases_by_height: Arc<Mutex<BTreeMap<u64, Lease>>>,
    read_permits: Arc<Semaphore>,
    runner: JobRunner,
}

impl SnapshotServer {
    /// Returns the server, and the requests that [`SnapshotWriter::run`] answers.
    pub fn new(context: impl Spawner) -> (Self, SnapshotRequests) {
        let (requests, receiver) = mpsc::channel(MAX_WAITING_REQUESTS);
        let read_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_READS));
        (
            Self {
                requests,
                leases_by_height: Arc::default(),
                read_permits,
                runner: JobRunner::new(context),
            },
            receiver,
        )
    }

    /// Returns the bytes that `query` asks for, or the reason why they are unavailable.
    pub async fn answer_query(self, query: SnapshotQuery) -> Result<Bytes, String> {
        let result = match query {
            SnapshotQuery::Manifest { min_height } => self
                .get_snapshot(min_height)
                .await
                .map(|snapshot| snapshot.manifest.clone()),
            SnapshotQuery::Part { height, index } => self.read_part(height, index).await,
        };
        result.map_err(|error| error.to_string())
    }

    /// Returns a snapshot of at least `min_height`, and renews its lease.
    pub async fn get_snapshot(&self, min_height: Option<u64>) -> anyhow::Result<Arc<Snapshot>> {
        let (reply, result) = oneshot::channel();
        self.requests
            .try_send(Request { min_height, reply })
            .ok()
            .context("too many requests wait for a snapshot")?;
        result.await?
    }

    /// Returns the part `index` of the snapshot at `height`.
    pub async fn read_part(&self, height: u64, index: u32) -> anyhow::Result<Bytes> {
        let snapshot = self
            .leases_by_height
            .lock()
            .get_mut(&height)
            .map(Lease::renew_lease);
        let snapshot = (snapshot
            .filter(|snapshot| (index as usize) < snapshot.export.manifest().count_parts()))
        .with_context(|| {
            format!("the node holds no snapshot at height {height} with a part {index}")
        })?;
        let permit = self.read_permits.clone().acquire_owned().await?;
        let (part, _) = self
            .runner
            .run_job(move || (snapshot.export.read_part(index as usize), permit))
            .await?;
        part.inspect_err(|fault| warn!(%fault, height, index, "cannot read a snapshot part"))
            .context(FAILURE_MESSAGE)
    }

    /// Adds `snapshot`, in place of the least recently used one if there are too many.
    fn add_lease(&self, snapshot: Arc<Snapshot>) {
        let mut leases = self.leases_by_height.lock();
        let idlest = leases
            .iter()
            .rev()
            .max_by_key(|(_, lease)| lease.idle_tick_count)
            .map(|(height, _)| *height);
        let _replaced = idlest
            .filter(|_| leases.len() >= MAX_SNAPSHOT_COUNT)
            .and_then(|height| leases.remove(&height));
        leases.insert(
            snapshot.height,
            Lease {
                snapshot,
                age_tick_count: 0,
                idle_tick_count: 0,
            },
        );
        drop(leases);
    }
}

/// The task that takes the snapshots of a [`SnapshotServer`], one at a time.
#[derive(Clone)]
pub struct SnapshotWriter {
    /// The server that holds the snapshots.
    pub server: SnapshotServer,
    /// The chain's id.
    pub chain_id: Hash,
    /// The blocks that a snapshot includes.
    pub history: HistoryStore,
    /// The directory of the snapshots' files.
    pub files: Arc<dyn FileSystem>,
    /// See [`compute_required_free_bytes`].
    pub min_free_bytes: u64,
    /// The state after the last final block.
    pub final_state: watch::Receiver<ChainState>,
}

impl SnapshotWriter {
    /// Answers `requests`, and ends the leases that have expired.
    pub async fn run(self, clock: impl Clock, requests: SnapshotRequests) {
        futures::join!(
            self.clone().expire_leases(&clock),
            self.answer_requests(&clock, requests)
        );
    }

    async fn expire_leases(self, clock: &impl Clock) {
        loop {
            clock.sleep(TICK_INTERVAL).await;
            let is_expired = |_: &u64, lease: &mut Lease| {
                lease.age_tick_count += 1;
                lease.idle_tick_count += 1;
                lease.idle_tick_count > MAX_IDLE_TICKS
                    || lease.age_tick_count > MAX_AGE_TICKS
                    || self.check_disk_space().is_err()
            };
            let expired = Vec::from_iter(
                self.server
                    .leases_by_height
                    .lock()
                    .extract_if(.., is_expired),
            );
            if !expired.is_empty() {
                // Freeing a state blocks.
                self.server.runner.run_job(|| drop(expired)).await.ok();
            }
        }
    }

    async fn answer_requests(mut self, clock: &impl Clock, mut requests: SnapshotRequests) {
        let mut debt_end = clock.current();
        while let Some(Request {
            min_height,
            mut reply,
        }) = requests.recv().await
        {
            let debt = debt_end.duration_since(clock.current()).unwrap_or_default();
            if let Some(snapshot) = self.find_snapshot(min_height, debt) {
                reply.send(Ok(snapshot)).ok();
                continue;
            }
            let select_state = async {
                ensure!(
                    debt <= MAX_DEBT,
                    "the node has taken too many snapshots; retry in {} s",
                    (debt - MAX_DEBT).as_secs() + 1
                );
                let min_height = min_height.unwrap_or(0);
                tokio::select! {
                    biased;
                    () = reply.closed() => bail!("the request was cancelled"),
                    state = self.wait_for_height(min_height) => state,
                    () = clock.sleep(HEIGHT_TIMEOUT) => bail!("min_height {min_height} did not become final in {HEIGHT_TIMEOUT:?}"),
                }
            };
            match select_state.await {
                Ok(state) => {
                    let start = clock.current();
                    let writer = self.clone();
                    let job = self
                        .server
                        .runner
                        .run_job(move || writer.take_snapshot(state));
                    let result = job
                        .await
                        .flatten()
                        .inspect_err(|error| warn!("cannot take a snapshot: {error:#}"));
                    reply.send(result.context(FAILURE_MESSAGE)).ok();
                    let duration = clock.current().duration_since(start).unwrap_or_default();
                    debt_end = debt_end.max(start) + duration * DEBT_FACTOR;
                }
                Err(error) => drop(reply.send(Err(error))),
            }
        }
    }

    fn find_snapshot(&self, min_height: Option<u64>, debt: Duration) -> Option<Arc<Snapshot>> {
        let final_height = self.final_state.borrow().header.height;
        let mut leases = self.server.leases_by_height.lock();
        let active_leases = leases.values().filter(|lease| lease.idle_tick_count <= 1);
        let is_busy = debt > MAX_DEBT / 2 || active_leases.count() >= MAX_SNAPSHOT_COUNT;
        let max_age_blocks = if is_busy {
            MAX_AGE_BLOCKS_WHEN_BUSY
        } else {
            MAX_AGE_BLOCKS
        };
        let lease = match min_height {
            Some(min_height) => leases
                .range_mut(min_height..)
                .next()
                .map(|(_, lease)| lease),
            None => leases.values_mut().next_back().filter(|lease| {
                lease.snapshot.height + max_age_blocks.min(final_height / 2) >= final_height
            }),
        };
        lease.map(Lease::renew_lease)
    }

    async fn wait_for_height(&mut self, min_height: u64) -> anyhow::Result<ChainState> {
        let final_height = self.final_state.borrow().header.height;
        ensure!(
            min_height <= final_height + MAX_LEAD_BLOCKS,
            "min_height {min_height} exceeds the final height {final_height} by more than {MAX_LEAD_BLOCKS}"
        );
        Ok(self
            .final_state
            .wait_for(|state| state.header.height >= min_height)
            .await?
            .clone())
    }

    fn check_disk_space(&self) -> anyhow::Result<()> {
        let available_bytes = self.files.get_available_bytes()?;
        let required_bytes = self.min_free_bytes;
        ensure!(
            available_bytes >= required_bytes,
            "the disk has {available_bytes} free bytes, expected at least {required_bytes}"
        );
        Ok(())
    }

    fn take_snapshot(&self, state: ChainState) -> anyhow::Result<Arc<Snapshot>> {
        self.check_disk_space()?;
        let (height, state_bytes) = (state.header.height, state.state.get_summary().byte_count);
        let block = self
            .history
            .read_block(height)?
            .with_context(|| format!("block {height} has been pruned"))?;
        let export =
            SnapshotExport::new(self.chain_id, block, state.state)?.add_history(&self.history)?;
        let snapshot = Arc::new(Snapshot {
            height,
            manifest: encode(export.manifest()).into(),
            is_installable: export.manifest().history.is_some(),
            export,
        });
        info!(
            height,
            state_bytes, snapshot.is_installable, "took a snapshot"
        );
        self.server.add_lease(snapshot.clone());
        Ok(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_that_prunes_for_disk_space_has_enough_for_a_snapshot() {
        let text = "name = 'f0'\ngenesis_file = 'g'\ndata_directory = 'd'\nrelay.listen_address = '127.0.0.1:1'";
        let mut config: NodeConfig = toml::from_str(text).unwrap();
        let history = HistoryConfig::default();
        for min_free_bytes in [None, Some(history.min_free_bytes)] {
            config.storage.min_free_bytes = min_free_bytes;
            // One segment can be written between two prunings.
            let free_bytes = history.get_target_free_bytes() - history.segment_bytes;
            let required_bytes = compute_required_free_bytes(&config);
            assert!((2 * history.min_free_bytes..=free_bytes).contains(&required_bytes));
        }
        config.storage.archive = true;
        assert!(compute_required_free_bytes(&config) > SPARE_BYTES);
    }
}
