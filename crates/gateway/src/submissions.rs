//! Sends all players' transactions to the active follower in batches.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use meterchain_api::link::{Admission, MinHeights, Reply, Request};
use meterchain_api::{ApiError, ApiResult};
use meterchain_types::SignedTransaction;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::error::LinkError;
use crate::shared::{CALL_TIMEOUT, LONG_CALL_TIMEOUT, Session, Shared};

/// Under load, batches start this far apart. A follower admits at longer intervals.
const BATCH_INTERVAL: Duration = Duration::from_millis(4);
/// A batch ends with the submission that takes it beyond this size.
const MAX_BATCH_BYTES: usize = 256 << 10;
/// One slot, after which a full mempool has room again.
const RESUBMISSION_INTERVAL: Duration = Duration::from_millis(500);
const COUNT_INTERVAL: Duration = Duration::from_millis(500);

type AdmissionSender = oneshot::Sender<Vec<Admission>>;

#[derive(Default)]
struct Batch {
    transactions: Vec<SignedTransaction>,
    /// For each submission: its number of transactions.
    senders: Vec<(usize, AdmissionSender)>,
    byte_count: usize,
}

#[derive(Default)]
pub struct SubmissionQueue {
    /// Only submissions with the same heights share a batch, so that none waits for another's.
    batches: Mutex<BTreeMap<MinHeights, Vec<Batch>>>,
    signal: Notify,
    /// The batches that have waited for longer than [`CALL_TIMEOUT`]. New ones would wait behind them.
    overdue_count: AtomicUsize,
}

impl SubmissionQueue {
    pub fn check_not_overdue(&self) -> ApiResult<()> {
        match self.overdue_count.load(Ordering::Relaxed) {
            0 => Ok(()),
            _ => Err(ApiError::overloaded(
                "this gateway's follower has not answered earlier submissions; retry later or at another node",
            )),
        }
    }

    pub fn push_submission(
        &self,
        transactions: Vec<SignedTransaction>,
        min_heights: MinHeights,
    ) -> oneshot::Receiver<Vec<Admission>> {
        let (sender, receiver) = oneshot::channel();
        let sizes = transactions
            .iter()
            .map(|transaction| transaction.as_bytes().len());
        let byte_count: usize = sizes.sum();
        let mut queue = self.batches.lock();
        if queue.is_empty() {
            self.signal.notify_one();
        }
        let batches = queue.entry(min_heights).or_default();
        let mut batch =
            (batches.pop_if(|batch| batch.byte_count < MAX_BATCH_BYTES)).unwrap_or_default();
        batch.byte_count += byte_count;
        batch.senders.push((transactions.len(), sender));
        batch.transactions.extend(transactions);
        batches.push(batch);
        receiver
    }
}

pub async fn send_batches(shared: &Arc<Shared>) -> Infallible {
    let mut next_time = Instant::now();
    loop {
        shared.submissions.signal.notified().await;
        // A timer after each batch would wake the thread once more, mostly for nothing.
        if Instant::now() < next_time {
            sleep_until(next_time).await;
        }
        next_time = Instant::now() + BATCH_INTERVAL;
        let queue = std::mem::take(&mut *shared.submissions.batches.lock());
        for (min_heights, batches) in queue {
            for batch in batches {
                tokio::spawn(send_batch(shared.clone(), batch, min_heights));
            }
        }
    }
}

/// Counts the pending transactions, also while no block arrives.
pub async fn count_pending_transactions(shared: &Shared) -> Infallible {
    loop {
        let pending_count = shared.interests.lock().count_pending_ids();
        (shared.metrics.pending_transactions).set(pending_count as i64);
        sleep(COUNT_INTERVAL).await;
    }
}

async fn send_batch(shared: Arc<Shared>, batch: Batch, min_heights: MinHeights) {
    let (transactions, count) = (batch.transactions.clone(), batch.transactions.len());
    {
        let mut interests = shared.interests.lock();
        (transactions.iter()).for_each(|transaction| interests.start_submission(transaction.id()));
    }
    shared.metrics.submissions.inc_by(count as u64);
    let submit =
        |session: Arc<Session>| request_admissions(session, &batch.transactions, min_heights);
    let mut call = pin!(shared.use_active_follower(LONG_CALL_TIMEOUT, submit));
    let reply = match timeout(CALL_TIMEOUT, &mut call).await {
        Ok(reply) => reply.ok(),
        // A socket that missed a late refusal would wait until the transaction's expiry.
        Err(_) => {
            let overdue_count = &shared.submissions.overdue_count;
            overdue_count.fetch_add(1, Ordering::Relaxed);
            let reply = call.await.ok();
            overdue_count.fetch_sub(1, Ordering::Relaxed);
            reply
        }
    };
    let admissions = match reply {
        Some((admissions, attempt_count)) => {
            record_admissions(&shared, transactions, admissions, attempt_count > 1)
        }
        None => {
            let mut interests = shared.interests.lock();
            for transaction in transactions {
                interests.finish_submission(transaction, None);
            }
            // A follower can have admitted a batch without answering.
            vec![Admission::Unknown; count]
        }
    };
    let mut admissions = admissions.into_iter();
    for (count, sender) in batch.senders {
        drop(sender.send(admissions.by_ref().take(count).collect()));
    }
}

/// Returns the `admissions` that the clients get. If the batch `was_repeated`, an earlier follower can
/// have admitted it and passed it on, so a refusal proves nothing. The gateway then keeps the
/// transaction as it keeps any that a previous follower has admitted.
fn record_admissions(
    shared: &Arc<Shared>,
    transactions: Vec<SignedTransaction>,
    mut admissions: Vec<Admission>,
    was_repeated: bool,
) -> Vec<Admission> {
    let (mut interests, mut kept) = (shared.interests.lock(), Vec::new());
    for (transaction, admission) in transactions.into_iter().zip(&mut admissions) {
        if was_repeated && matches!(admission, Admission::Refused(_)) {
            *admission = Admission::Unknown;
            kept.push(transaction.clone());
            interests.finish_submission(transaction, Some(&Admission::Pending));
        } else {
            interests.finish_submission(transaction, Some(admission));
        }
    }
    // A later session gets them when it becomes active.
    if !kept.is_empty()
        && let Some(session) = shared.active.borrow().clone()
    {
        tokio::spawn(resubmit_transactions(shared.clone(), session, kept));
    }
    admissions
}

async fn request_admissions(
    session: Arc<Session>,
    transactions: &[SignedTransaction],
    min_heights: MinHeights,
) -> Result<Vec<Admission>, LinkError> {
    let has_same_id = |(admission, transaction): (&Admission, &SignedTransaction)| match admission {
        Admission::Stored(copies) => copies.iter().all(|copy| copy.id() == transaction.id()),
        _ => true,
    };
    match session
        .call(Request::Submit(transactions.to_vec(), min_heights))
        .await?
    {
        Reply::Admissions(admissions)
            if admissions.len() == transactions.len()
                && admissions.iter().zip(transactions).all(has_same_id) =>
        {
            Ok(admissions)
        }
        _ => Err(LinkError::unexpected_reply()),
    }
}

/// Submits admitted `transactions` again, after a failover or skipped blocks, and forgets those that
/// are decided or invalid. No client learns of a refusal, because the follower that has admitted the
/// transaction may have passed it on.
pub async fn resubmit_transactions(
    shared: Arc<Shared>,
    session: Arc<Session>,
    mut transactions: Vec<SignedTransaction>,
) {
    (shared.metrics.resubmissions).inc_by(transactions.len() as u64);
    while !transactions.is_empty() && session.is_open() {
        // A successor that has applied fewer blocks can lack the sender's account or key.
        let min_heights = MinHeights {
            admission: 0,
            refusal: *shared.block_height.borrow(),
        };
        let mut byte_count = 0;
        let chunks = transactions.split_inclusive(|transaction| {
            byte_count += transaction.as_bytes().len();
            let is_full = byte_count >= MAX_BATCH_BYTES;
            byte_count *= usize::from(!is_full);
            is_full
        });
        let (mut calls, mut retries) = (FuturesUnordered::new(), Vec::new());
        for chunk in chunks {
            let call = request_admissions(session.clone(), chunk, min_heights);
            calls.push(call.map(move |admissions| (chunk, admissions)));
        }
        while let Some((chunk, admissions)) = calls.next().await {
            let admissions = admissions.unwrap_or_else(|error| {
                retries.extend_from_slice(chunk);
                if !matches!(error, LinkError::Refused(_)) {
                    session.close(error);
                }
                Vec::new()
            });
            let mut interests = shared.interests.lock();
            for (transaction, admission) in chunk.iter().zip(admissions) {
                match admission {
                    Admission::Pending | Admission::Stored(_) => {}
                    Admission::Refused(error) if error.to_refusal().body.retryable => {
                        retries.push(transaction.clone());
                    }
                    _ => interests.forget_admission(transaction),
                }
            }
        }
        drop(calls);
        sleep(RESUBMISSION_INTERVAL).await;
        let interests = shared.interests.lock();
        retries.retain(|transaction| interests.is_pending(&transaction.id()));
        transactions = retries;
    }
}
