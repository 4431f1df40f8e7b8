//! Serves history to peers within a fixed budget of bandwidth, memory and threads.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use meterchain_storage::HistoryStore;
use meterchain_types::LocalFault;
use tokio::sync::{Mutex, Semaphore, watch};

use crate::connection::{FRAGMENT_BYTES, FrameWriter};
use crate::error::PeerError;
use crate::fair_pool::{FairPool, Lease};
use crate::message::{Message, create_blocks_frame};
use crate::peer::RESPONSE_TIMEOUT;
use crate::runtime::Runtime;
use crate::{LocalStatus, NetworkLimits};

/// A response ends at the first certificate after this many bytes or blocks.
const MAX_RESPONSE_BYTES: usize = 2 << 20;
pub(super) const MAX_RESPONSE_BLOCKS: u64 = 256;
/// The requests that may wait for their turn, for each thread.
const PENDING_REQUESTS_PER_THREAD: usize = 16;
/// No response is produced while this many bytes of earlier ones are unsent, for each thread.
const UNSENT_BYTES_PER_THREAD: usize = 32 << 20;
/// The rate of the minimum hardware's link. A producer with distant peers sends bulk data evenly at this
/// rate, since TCP would fill its uplink's queue, which then drops the datagrams of live blocks.
pub(super) const PACED_BYTES_PER_SECOND: u64 = 12_500_000;

/// Produces a few responses at a time, at a limited byte rate. Hosts take turns.
pub(crate) struct ServingQueue {
    bytes_per_second: u64,
    /// Set for a queue whose responses yield to the live traffic.
    local: Option<watch::Receiver<LocalStatus>>,
    pending_requests: FairPool,
    unsent_bytes: FairPool,
    /// Only the request that holds its host's lock waits for `threads`.
    host_locks: parking_lot::Mutex<BTreeMap<IpAddr, Weak<Mutex<()>>>>,
    threads: Semaphore,
    /// When the earlier responses' share of the rate has elapsed.
    ready_time: parking_lot::Mutex<SystemTime>,
}

impl ServingQueue {
    pub(crate) fn new(limits: &NetworkLimits) -> Self {
        let thread_count = limits.serving_thread_count;
        Self {
            bytes_per_second: limits.serving_bytes_per_second.max(1),
            local: None,
            pending_requests: FairPool::new(
                PENDING_REQUESTS_PER_THREAD.saturating_mul(thread_count),
            ),
            unsent_bytes: FairPool::new(UNSENT_BYTES_PER_THREAD.saturating_mul(thread_count)),
            host_locks: parking_lot::Mutex::default(),
            threads: Semaphore::new(thread_count),
            ready_time: parking_lot::Mutex::new(SystemTime::UNIX_EPOCH),
        }
    }

    /// Paces the responses while `local` has distant peers.
    pub(crate) fn with_pacing(mut self, local: watch::Receiver<LocalStatus>) -> Self {
        self.local = Some(local);
        self
    }

    fn is_paced(&self) -> bool {
        (self.local.as_ref()).is_some_and(|local| local.borrow().has_distant_peers)
    }

    /// Returns the time that `byte_count` bytes take of the rate.
    fn compute_share(&self, byte_count: usize) -> Duration {
        let rate = match self.is_paced() {
            true => self.bytes_per_second.min(PACED_BYTES_PER_SECOND),
            false => self.bytes_per_second,
        };
        Duration::from_secs_f64(byte_count as f64 / rate as f64)
    }

    /// Sends the frame that `response` yields, or `Declined` if it yields none or there is no room.
    pub(crate) async fn send_response<E: Runtime>(
        &self,
        context: &E,
        host: IpAddr,
        writer: &mut FrameWriter<E>,
        response: impl Future<Output = Option<Bytes>>,
    ) -> Result<(), PeerError> {
        match self.produce_response(context, host, response).await {
            Some((frame, lease)) => {
                lease
                    .run_until_revoked(self.write_response(context, writer, frame))
                    .await?
            }
            None => {
                writer
                    .write_frame(context, Message::Declined.to_frame())
                    .await
            }
        }
    }

    async fn write_response<E: Runtime>(
        &self,
        context: &E,
        writer: &mut FrameWriter<E>,
        mut frame: Bytes,
    ) -> Result<(), PeerError> {
        while self.is_paced() && frame.len() > FRAGMENT_BYTES {
            let pause = context.sleep(self.compute_share(FRAGMENT_BYTES));
            (writer.write_frame(context, frame.split_to(FRAGMENT_BYTES))).await?;
            pause.await;
        }
        writer.write_frame(context, frame).await
    }

    async fn produce_response(
        &self,
        context: &impl Runtime,
        host: IpAddr,
        response: impl Future<Output = Option<Bytes>>,
    ) -> Option<(Bytes, Lease)> {
        let request_lease = self.pending_requests.try_acquire(host, context.current())?;
        let get_pause = || {
            let pause = self.ready_time.lock().duration_since(context.current());
            pause.unwrap_or_default().min(RESPONSE_TIMEOUT)
        };
        let turn = async {
            let _host_guard = self.get_host_lock(host).lock_owned().await;
            let permit = self.threads.acquire().await;
            if let Some(pause) = Some(get_pause()).filter(|pause| !pause.is_zero()) {
                context.sleep(pause).await;
            }
            permit
        };
        let _permit = request_lease.run_until_revoked(turn).await.ok()?.ok()?;
        let start_time = context.current();
        let lease = self.unsent_bytes.try_acquire(host, start_time)?;
        let frame = response.await?;
        lease.set_weight(frame.len());
        lease.record_progress(context.current());
        let share = self.compute_share(frame.len());
        let mut ready_time = self.ready_time.lock();
        *ready_time = ready_time.max(start_time).checked_add(share)?;
        Some((frame, lease))
    }

    fn get_host_lock(&self, host: IpAddr) -> Arc<Mutex<()>> {
        let mut locks = self.host_locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&host).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(host, Arc::downgrade(&lock));
        lock
    }
}

/// Returns the `Blocks` frame that answers a range request, or `None` if the range is not stored.
pub(crate) fn read_range(
    history: &HistoryStore,
    first_height: u64,
    last_height: u64,
) -> Result<Option<Bytes>, LocalFault> {
    let stored_height = history.get_final_height()?.unwrap_or(0);
    let last_height = last_height
        .min(stored_height)
        .min(first_height.saturating_add(MAX_RESPONSE_BLOCKS - 1));
    let mut blocks = Vec::new();
    let mut byte_count: usize = 0;
    for height in first_height..=u64::MAX {
        let Some(block) = history.read_encoded_block(height)? else {
            break;
        };
        byte_count = byte_count.saturating_add(block.len());
        // A peer that lacks the next protocol version must decode the response to learn that.
        let ends_version = history.read_header(height)?.is_some_and(|header| {
            (header.next_epoch.as_ref())
                .is_some_and(|epoch| epoch.protocol_version != header.protocol_version)
        });
        let is_last = (height >= last_height || byte_count >= MAX_RESPONSE_BYTES || ends_version)
            && history.has_certificate(height)?;
        blocks.push(block);
        if is_last {
            return Ok(Some(create_blocks_frame(&blocks)));
        }
    }
    Ok(None)
}
