//! Joins the read threads' requests into batches, each with one proof.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use meterchain_api::link::{MAX_SCAN_BYTES, Reply, Request};
use meterchain_api::{ApiError, ApiResult};
use meterchain_state::{MultiProof, PartialState, StateRead};
use meterchain_types::SignedHeader;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

use crate::error::{LinkError, Violation};
use crate::shared::{CALL_TIMEOUT, Shared};

/// Under load, batches start this far apart.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// A follower proves a batch on one thread, and each read can wait for its disk.
pub const MAX_BATCH_SIZE: usize = 32;

/// `None` if the follower no longer has the state.
pub type ReadResult = ApiResult<Option<Arc<PartialState>>>;

struct Batch {
    header: Arc<SignedHeader>,
    reads: Vec<StateRead>,
    senders: Vec<oneshot::Sender<ReadResult>>,
}

#[derive(Default)]
pub struct ReadQueue {
    /// By height, and by whether they are scans, whose large replies must not delay other reads.
    batches: Mutex<BTreeMap<(u64, bool), Vec<Batch>>>,
    signal: Notify,
}

impl ReadQueue {
    /// Blocks the thread until `read` is proven in the state after `header`. Without a `read`, it
    /// only finds out whether the follower has that state.
    pub fn block_on_read(&self, header: &Arc<SignedHeader>, read: Option<StateRead>) -> ReadResult {
        let (sender, receiver) = oneshot::channel();
        {
            let mut queue = self.batches.lock();
            if queue.is_empty() {
                self.signal.notify_one();
            }
            let is_scan = matches!(read, Some(StateRead::Range { .. }));
            let batches = queue.entry((header.height, is_scan)).or_default();
            let open_batch = batches.pop_if(|batch| batch.reads.len() < MAX_BATCH_SIZE);
            let mut batch = open_batch.unwrap_or_else(|| Batch {
                header: header.clone(),
                reads: Vec::new(),
                senders: Vec::new(),
            });
            batch.reads.extend(read);
            batch.senders.push(sender);
            batches.push(batch);
        }
        (receiver.blocking_recv()).map_err(|_| ApiError::draining())?
    }
}

pub async fn send_reads(shared: &Arc<Shared>) -> Infallible {
    loop {
        shared.reads.signal.notified().await;
        let queue = std::mem::take(&mut *shared.reads.batches.lock());
        for batch in queue.into_values().flatten() {
            tokio::spawn(send_batch(shared.clone(), batch));
        }
        sleep(BATCH_INTERVAL).await;
    }
}

async fn send_batch(shared: Arc<Shared>, batch: Batch) {
    shared.metrics.state_reads.inc_by(batch.reads.len() as u64);
    let request = create_request(&batch.header, &batch.reads);
    let check_reply = |reply| Ok(verify_reply(&batch.header, reply, &batch.reads)?.map(Arc::new));
    let result = shared
        .call_follower(request, CALL_TIMEOUT, check_reply)
        .await;
    for sender in batch.senders {
        drop(sender.send(result.clone()));
    }
}

pub fn create_request(header: &SignedHeader, reads: &[StateRead]) -> Request {
    Request::ReadState {
        height: header.height,
        reads: reads.to_vec(),
    }
}

/// Returns `None` if the follower no longer has the state after `header`.
pub fn verify_reply(
    header: &SignedHeader,
    reply: Reply,
    reads: &[StateRead],
) -> Result<Option<PartialState>, LinkError> {
    let Reply::State(proof) = reply else {
        return Err(LinkError::unexpected_reply());
    };
    let verify = |proof: MultiProof| {
        (proof.verify(&header.state_root))
            .filter(|state| {
                reads
                    .iter()
                    .all(|read| state.read_page(read, MAX_SCAN_BYTES).is_ok())
            })
            .ok_or(Violation::WrongState(header.height))
    };
    Ok(proof.map(verify).transpose()?)
}
