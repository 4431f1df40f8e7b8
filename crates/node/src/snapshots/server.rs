//! Takes snapshots on demand, and keeps each in a temporary file while it is being downloaded.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use commonware_runtime::{Clock, Spawner};
use meterchain_api::SnapshotQuery;
use meterchain_chain::ChainState;
use meterchain_storage::file_system::File;
use meterchain_storage::frame_file::read_range;
use meterchain_storage::snapshot::SnapshotExport;
use meterchain_storage::{FileSystem, HistoryStore};
use meterchain_types::{Hash, encode};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tracing::{info, warn};

use super::JobRunner;

const MAX_SNAPSHOT_COUNT: usize = 4;
const MAX_WAITING_REQUESTS: usize = 256;
const MAX_CONCURRENT_READS: usize = 4;
/// A read waits for at most this many parts to be written, because it delays other peers' requests.
const MAX_AWAITED_PARTS: usize = 8;
/// A request without a minimum height gets a snapshot completed at most this many blocks ago.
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
/// A snapshot adds this multiple of its duration to a debt that time repays, which limits
/// snapshots to a quarter of a core on average.
const DEBT_FACTOR: u32 = 4;
/// Above this debt, requests are refused. Delaying them would miss the heights that they ask for.
const MAX_DEBT: Duration = Duration::from_secs(300);
/// The disk space that a snapshot leaves for the blocks that arrive while it exists.
const SPARE_BYTES: u64 = 1 << 30;
const FILE_NAME: &str = "snapshot.tmp";
const FAILURE_MESSAGE: &str = "cannot take a snapshot; the node's log has the cause";

pub(crate) struct Snapshot {
    pub height: u64,
    pub manifest: Bytes,
    pub is_installable: bool,
    file: Arc<dyn File>,
    part_count: usize,
    /// The byte ranges of the parts written so far. The sender is dropped when writing ends.
    part_ranges: watch::Receiver<Vec<Range<u64>>>,
}

/// Returns the byte range of part `index` once it is written.
async fn wait_for_part(
    mut part_ranges: watch::Receiver<Vec<Range<u64>>>,
    index: usize,
) -> anyhow::Result<Range<u64>> {
    let written_count = part_ranges.borrow().len();
    ensure!(
        index < written_count + MAX_AWAITED_PARTS,
        "part {index} is not available yet; {written_count} parts are written"
    );
    let ranges = part_ranges.wait_for(|ranges| ranges.len() > index).await;
    Ok(ranges.context(FAILURE_MESSAGE)?[index].clone())
}

/// A snapshot whose parts have yet to be written.
struct UnwrittenSnapshot {
    snapshot: Arc<Snapshot>,
    export: SnapshotExport,
    part_ranges: watch::Sender<Vec<Range<u64>>>,
}

struct Lease {
    snapshot: Arc<Snapshot>,
    /// The final height when the latest part was written. A large snapshot takes minutes.
    write_height: u64,
    idle_tick_count: u32,
}

impl Lease {
    fn renew_lease(&mut self) -> Arc<Snapshot> {
        self.idle_tick_count = 0;
        self.snapshot.clone()
    }
}

pub(crate) struct Request {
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
    pub(crate) fn new(context: impl Spawner) -> (Self, SnapshotRequests) {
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

    pub(crate) async fn get_snapshot(
        &self,
        min_height: Option<u64>,
    ) -> anyhow::Result<Arc<Snapshot>> {
        let (reply, result) = oneshot::channel();
        self.requests
            .try_send(Request { min_height, reply })
            .ok()
            .context("too many requests wait for a snapshot")?;
        result.await?
    }

    pub(crate) async fn read_part(&self, height: u64, index: u32) -> anyhow::Result<Bytes> {
        let snapshot = self
            .leases_by_height
            .lock()
            .get_mut(&height)
            .map(Lease::renew_lease);
        let snapshot = (snapshot.filter(|snapshot| (index as usize) < snapshot.part_count))
            .with_context(|| {
                format!("the node holds no snapshot at height {height} with a part {index}")
            })?;
        let range = wait_for_part(snapshot.part_ranges.clone(), index as usize).await?;
        let permit = self.read_permits.clone().acquire_owned().await?;
        let (part, _) = self
            .runner
            .run_job(move || (read_range(&*snapshot.file, range), permit))
            .await?;
        part.context("cannot read the snapshot file")
    }

    async fn expire_leases(self, clock: &impl Clock) {
        loop {
            clock.sleep(TICK_INTERVAL).await;
            let is_expired = |_: &u64, lease: &mut Lease| {
                lease.idle_tick_count += 1;
                lease.idle_tick_count > MAX_IDLE_TICKS
            };
            let expired: Vec<_> = self
                .leases_by_height
                .lock()
                .extract_if(.., is_expired)
                .collect();
            if !expired.is_empty() {
                // Closing a large deleted file blocks.
                self.runner.run_job(|| drop(expired)).await.ok();
            }
        }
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
                write_height: snapshot.height,
                snapshot,
                idle_tick_count: 0,
            },
        );
        drop(leases);
    }
}

/// The task that takes the snapshots of a [`SnapshotServer`], one at a time.
#[derive(Clone)]
pub(crate) struct SnapshotWriter {
    pub server: SnapshotServer,
    pub chain_id: Hash,
    pub history: HistoryStore,
    pub files: Arc<dyn FileSystem>,
    pub min_free_bytes: u64,
    pub final_state: watch::Receiver<ChainState>,
}

impl SnapshotWriter {
    pub async fn run(self, clock: impl Clock, requests: SnapshotRequests) {
        futures::join!(
            self.server.clone().expire_leases(&clock),
            self.answer_requests(&clock, requests)
        );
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
                    self.take_snapshot(state, Request { min_height, reply })
                        .await;
                    let duration = clock.current().duration_since(start).unwrap_or_default();
                    debt_end = debt_end.max(start) + duration * DEBT_FACTOR;
                }
                Err(error) => drop(reply.send(Err(error))),
            }
        }
    }

    /// A request without `min_height` is answered first, so that its download overlaps the writing.
    /// Any other is answered last: its sender may ask for another height next, which a busy writer
    /// would miss.
    async fn take_snapshot(&self, state: ChainState, request: Request) {
        let writer = self.clone();
        let job = move || {
            let mut reply = Some(request.reply);
            let result = writer.begin_snapshot(state).and_then(|unwritten| {
                let snapshot = unwritten.snapshot.clone();
                if let Some(reply) = reply.take_if(|_| request.min_height.is_none()) {
                    reply.send(Ok(snapshot.clone())).ok();
                }
                writer.write_parts(unwritten).map(|()| snapshot)
            });
            let result = result.inspect_err(|error| warn!("cannot take a snapshot: {error:#}"));
            if let Some(reply) = reply {
                reply.send(result.context(FAILURE_MESSAGE)).ok();
            }
        };
        self.server.runner.run_job(job).await.ok();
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
                lease.write_height + max_age_blocks.min(final_height / 2) >= final_height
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

    fn begin_snapshot(&self, state: ChainState) -> anyhow::Result<UnwrittenSnapshot> {
        let (height, state_bytes) = (
            state.header.height,
            state.state.get_summary().byte_count as u64,
        );
        for name in self.files.list_files()? {
            self.files.remove_file(&name)?;
        }
        let (available_bytes, required_bytes) = (
            self.files.get_available_bytes()?,
            self.min_free_bytes
                .saturating_add(state_bytes + SPARE_BYTES),
        );
        ensure!(
            available_bytes >= required_bytes,
            "the disk has {available_bytes} free bytes, expected at least {required_bytes}"
        );
        // Without a name, the file disappears with its last handle, also after a crash.
        let file = self.files.create_file(FILE_NAME)?;
        self.files.remove_file(FILE_NAME)?;

        let block = self
            .history
            .read_block(height)?
            .with_context(|| format!("block {height} has been pruned"))?;
        let export =
            SnapshotExport::new(self.chain_id, block, state.state)?.add_history(&self.history)?;
        let part_ranges = watch::Sender::default();
        let snapshot = Arc::new(Snapshot {
            height,
            manifest: encode(export.manifest()).into(),
            is_installable: export.manifest().history.is_some(),
            file,
            part_count: export.manifest().count_parts(),
            part_ranges: part_ranges.subscribe(),
        });
        info!(
            height,
            state_bytes, snapshot.is_installable, "taking a snapshot"
        );
        self.server.add_lease(snapshot.clone());
        Ok(UnwrittenSnapshot {
            snapshot,
            export,
            part_ranges,
        })
    }

    fn write_parts(&self, unwritten: UnwrittenSnapshot) -> anyhow::Result<()> {
        let (height, leases) = (unwritten.snapshot.height, &self.server.leases_by_height);
        let publish_part = |range| {
            unwritten
                .part_ranges
                .send_modify(|ranges| ranges.push(range));
            let final_height = self.final_state.borrow().header.height;
            if let Some(lease) = leases.lock().get_mut(&height) {
                (lease.write_height, lease.idle_tick_count) = (final_height, 0);
            }
        };
        (unwritten.export)
            .write_file_with(unwritten.snapshot.file.clone(), publish_part)
            .inspect_err(|_| drop(leases.lock().remove(&height)))?;
        info!(height, "took a snapshot");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn read_waits_only_for_the_next_parts_of_a_running_writer() {
        let (writer, ranges) = watch::channel(Vec::new());
        let [mut first, mut second, distant] =
            [0, 1, MAX_AWAITED_PARTS].map(|index| wait_for_part(ranges.clone(), index).boxed());
        assert!(distant.now_or_never().unwrap().is_err());
        assert!((&mut first).now_or_never().is_none());

        writer.send_modify(|ranges| ranges.push(3..7));
        assert_eq!(first.now_or_never().unwrap().unwrap(), 3..7);
        assert!((&mut second).now_or_never().is_none());

        drop(writer);
        assert!(second.now_or_never().unwrap().is_err());
    }
}
