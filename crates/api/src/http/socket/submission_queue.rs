//! Admits together what the sockets have submitted in one pass of the I/O threads.
//!
//! A task and a request for each transaction would cost more than its socket does. Only a refusal
//! wakes the session, whose memory has left the processor's cache by then.

use std::sync::Arc;

use meterchain_models::{TransactionResult, TransactionStatus};
use meterchain_types::SignedTransaction;
use parking_lot::Mutex;

use crate::context::Context;
use crate::delivery::Inbox;
use crate::feeds::submission::{MinHeights, admit_batch, charge_capacity_refusals};
use crate::feeds::transaction_tracker::RESULT_BYTES;
use crate::limits::{Lease, Resource};

/// Admission queues a larger request behind bulk traffic.
const MAX_BATCH_BYTES: usize = 4 << 10;

/// The transactions that have arrived together on one socket.
pub struct Submission {
    pub transactions: Vec<SignedTransaction>,
    pub byte_count: usize,
    pub min_heights: MinHeights,
    pub inbox: Arc<Inbox>,
    pub lease: Lease,
}

#[derive(Default)]
pub struct SubmissionQueue(Mutex<Vec<Submission>>);

pub fn queue_submission(context: &Arc<Context>, submission: Submission) {
    let mut queue = context.socket_submissions.0.lock();
    if queue.is_empty() {
        tokio::spawn(start_batches(context.clone()));
    }
    queue.push(submission);
}

async fn start_batches(context: Arc<Context>) {
    tokio::task::yield_now().await;
    let submissions = std::mem::take(&mut *context.socket_submissions.0.lock());
    let applied_height = context.source.get_head().chain_state.header.height;
    let reached = MinHeights {
        admission: applied_height,
        refusal: applied_height.max(context.delivery.get_height()),
    };
    let sizes = submissions
        .iter()
        .map(|entry| (entry.byte_count, entry.min_heights));
    let (mut batch, mut byte_count) = (Vec::new(), 0);
    let shared_heights = compute_shared_heights(sizes, reached);
    for submission in submissions {
        let context = context.clone();
        if !can_share_batch(submission.byte_count, submission.min_heights, reached) {
            tokio::spawn(admit_alone(context, submission));
            continue;
        }
        if byte_count + submission.byte_count > MAX_BATCH_BYTES {
            tokio::spawn(admit_submissions(
                context,
                std::mem::take(&mut batch),
                shared_heights,
            ));
            byte_count = 0;
        }
        byte_count += submission.byte_count;
        batch.push(submission);
    }
    if !batch.is_empty() {
        admit_submissions(context, batch, shared_heights).await;
    }
}

/// A submission that requires more than the node has `reached` would make the others wait.
fn can_share_batch(byte_count: usize, heights: MinHeights, reached: MinHeights) -> bool {
    byte_count <= MAX_BATCH_BYTES
        && heights.admission <= reached.admission
        && heights.refusal <= reached.refusal
}

fn compute_shared_heights(
    submissions: impl Iterator<Item = (usize, MinHeights)>,
    reached: MinHeights,
) -> MinHeights {
    submissions
        .filter(|(byte_count, heights)| can_share_batch(*byte_count, *heights, reached))
        .fold(MinHeights::default(), |highest, (_, heights)| MinHeights {
            admission: highest.admission.max(heights.admission),
            refusal: highest.refusal.max(heights.refusal),
        })
}

/// It can be large or wait long, so it ends with its connection.
async fn admit_alone(context: Arc<Context>, submission: Submission) {
    let (connection, min_heights) = (
        submission.lease.get_connection().clone(),
        submission.min_heights,
    );
    tokio::select! {
        // A transaction that arrived together with the close is still handed to admission.
        biased;
        () = admit_submissions(context, vec![submission], min_heights) => {}
        () = connection.wait_until(|| connection.is_closing()) => {}
    }
}

async fn admit_submissions(context: Arc<Context>, batch: Vec<Submission>, min_heights: MinHeights) {
    let mut transactions = Vec::with_capacity(batch.len());
    let senders = Vec::from_iter(batch.into_iter().map(|mut submission| {
        let count = submission.transactions.len();
        transactions.append(&mut submission.transactions);
        (count, submission.inbox, submission.lease)
    }));
    let mut results = admit_batch(&context, transactions, min_heights)
        .await
        .into_iter();
    for (count, inbox, lease) in senders {
        let is_refused = |result: &TransactionResult| result.status == TransactionStatus::Refused;
        let refusals = Vec::from_iter(results.by_ref().take(count).filter(is_refused));
        let connection = lease.get_connection();
        charge_capacity_refusals(&context, connection, &refusals);
        for result in refusals {
            let lease = connection.acquire_lease(Resource::Bytes, RESULT_BYTES);
            inbox.refusals.lock().push((result, lease));
            inbox.signal.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_meets_every_members_heights_and_waits_for_no_future_block() {
        let create_heights = |admission, refusal| MinHeights { admission, refusal };
        let submissions = [(3, 11), (9, 9), (11, 11), (2, 50)]
            .map(|(admission, refusal)| (200, create_heights(admission, refusal)));
        assert_eq!(
            compute_shared_heights(submissions.into_iter(), create_heights(10, 12)),
            create_heights(9, 11)
        );
    }
}
