//! Sends all players' transactions to the active follower in batches.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use meterchain_api::ApiError;
use meterchain_api::link::{Admission, MinHeights, Reply, Request};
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
const RESUBMISSION_BATCH_SIZE: usize = 512;
/// One slot, after which a full mempool has room again.
const RESUBMISSION_INTERVAL: Duration = Duration::from_millis(500);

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
    pub fn push_submission(
        &self,
        transactions: Vec<SignedTransaction>,
        min_heights: MinHeights,
    ) -> oneshot::Receiver<Vec<Admission>> {
        let (sender, receiver) = oneshot::channel();
        if self.overdue_count.load(Ordering::Relaxed) > 0 {
            let error = ApiError::overloaded(
                "this gateway's follower has not answered earlier submissions; retry later or at another node",
            );
            drop(sender.send(vec![Admission::Refused(error.into()); transactions.len()]));
            return receiver;
        }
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

async fn send_batch(shared: Arc<Shared>, batch: Batch, min_heights: MinHeights) {
    let (transactions, count) = (batch.transactions.clone(), batch.transactions.len());
    {
        let mut interests = shared.interests.lock();
        (transactions.iter()).for_each(|transaction| interests.start_submission(transaction.id()));
    }
    shared.metrics.submissions.inc_by(count as u64);
    let request = Request::Submit(batch.transactions, min_heights);
    let mut call = pin!(shared.call_followers(request, LONG_CALL_TIMEOUT, |reply| {
        check_admissions(reply, count)
    }));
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

fn check_admissions(reply: Reply, count: usize) -> Result<Vec<Admission>, LinkError> {
    match reply {
        Reply::Admissions(admissions) if admissions.len() == count => Ok(admissions),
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
        let calls = transactions.chunks(RESUBMISSION_BATCH_SIZE).map(|chunk| {
            let call = session.call(Request::Submit(chunk.to_vec(), MinHeights::default()));
            async move {
                (
                    chunk,
                    call.await
                        .and_then(|reply| check_admissions(reply, chunk.len())),
                )
            }
        });
        let (mut calls, mut retries) = (FuturesUnordered::from_iter(calls), Vec::new());
        while let Some((chunk, admissions)) = calls.next().await {
            let mut interests = shared.interests.lock();
            for (transaction, admission) in chunk.iter().zip(admissions.unwrap_or_default()) {
                match admission {
                    Admission::Pending => {}
                    Admission::Refused(error) if ApiError::from(error.clone()).body.retryable => {
                        retries.push(transaction.clone());
                    }
                    _ => interests.forget_admission(&transaction.id()),
                }
            }
        }
        drop(calls);
        let pending_count = shared.interests.lock().list_pending_transactions().count();
        (shared.metrics.pending_transactions).set(pending_count as i64);
        sleep(RESUBMISSION_INTERVAL).await;
        let interests = shared.interests.lock();
        retries.retain(|transaction| interests.is_pending(&transaction.id()));
        transactions = retries;
    }
}
