//! Follows one request's transactions until each is final, refused or lost.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use meterchain_client::{
    ApiError, Backoff, ClientError, ReceiptSummary, TransactionResult, TransactionStatus,
};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::generator::ScheduledTransaction;
use crate::players::Players;
use crate::recorder::Recorder;
use crate::targets::{Rotation, Targets};

/// Covers the finalization of a block in the expiry slot.
const EXPIRY_MARGIN: Duration = Duration::from_secs(3);

type Response = Result<Vec<TransactionResult<ReceiptSummary>>, ClientError>;

pub(crate) struct Submitter {
    pub targets: Arc<Targets>,
    pub rotation: Rotation,
    /// Without them, transactions go over HTTP.
    pub players: Option<Players>,
    pub recorder: Mutex<Recorder>,
    pub start: Instant,
    pub lifetime: Duration,
    pub resend_timeout: Option<Duration>,
    /// Ends all requests, whose open transactions then count as lost.
    pub abort: CancellationToken,
}

impl Submitter {
    pub async fn submit_batch(self: Arc<Self>, mut batch: Vec<ScheduledTransaction>) {
        let Some(last) = batch.last() else { return };
        let deadline = self.start + last.due_time + self.lifetime + EXPIRY_MARGIN;
        self.recorder.lock().record_offered(&batch);
        let send_until_decided = async {
            match &self.players {
                Some(players) => self.send_on_socket(players, &mut batch).await,
                None => Box::pin(self.send_requests(&mut batch)).await,
            }
        };
        self.abort
            .run_until_cancelled(tokio::time::timeout_at(deadline.into(), send_until_decided))
            .await;
        for scheduled in &batch {
            self.recorder.lock().record_undecided(scheduled);
        }
    }

    /// Removes the only transaction from `batch` when it records its result.
    async fn send_on_socket(&self, players: &Players, batch: &mut Vec<ScheduledTransaction>) {
        let (mut may_be_pending, mut backoff) = (false, Backoff::default());
        loop {
            match players.submit_transaction(&batch[0].transaction).await {
                Some(result) => {
                    let errors = self.record_results(batch, vec![result], may_be_pending);
                    if batch.is_empty() {
                        return;
                    }
                    tokio::time::sleep(backoff.compute_delay(&errors)).await;
                }
                None => (may_be_pending, batch[0].refusal_code) = (true, None),
            }
            self.recorder.lock().counts.resent_count += 1;
        }
    }

    /// Removes each transaction from `batch` when it records its result.
    async fn send_requests(&self, batch: &mut Vec<ScheduledTransaction>) {
        let (mut may_be_pending, mut backoff) = (false, Backoff::default());
        let mut resend_timeout = self.resend_timeout;
        loop {
            let target = self.targets.wait_for_healthy(&self.rotation).await;
            let connection = target.acquire_connection();
            let transactions: Vec<_> = batch
                .iter()
                .map(|scheduled| &scheduled.transaction)
                .collect();
            let response: Option<Response> = tokio::select! {
                biased;
                response = connection.submit_batch(&transactions, "wait=final&receipts=brief") => Some(response),
                () = self.targets.wait_for_failover(target) => None,
                Some(()) = OptionFuture::from(resend_timeout.map(tokio::time::sleep)) => {
                    self.recorder.lock().counts.resent_count += batch.len() as u64;
                    may_be_pending = true;
                    resend_timeout = resend_timeout.map(|timeout| 2 * timeout);
                    continue;
                }
            };
            let mut errors = Vec::new();
            match response {
                Some(Ok(results)) => {
                    if (results.iter().flat_map(|result| &result.error)).any(is_not_ready) {
                        target.set_healthy(false);
                    }
                    errors = self.record_results(batch, results, may_be_pending);
                }
                Some(Err(ClientError::Api { status, error })) if status != 500 => {
                    if is_not_ready(&error) {
                        target.set_healthy(false);
                    } else if self.should_resend(&error, may_be_pending) {
                        for scheduled in batch.iter_mut() {
                            scheduled.refusal_code = (!may_be_pending).then(|| error.code.clone());
                        }
                        errors.push(error);
                    } else {
                        self.recorder
                            .lock()
                            .record_refused(&error.code, std::mem::take(batch).len() as u64);
                    }
                }
                _ => {
                    target.set_healthy(false);
                    may_be_pending = true;
                }
            }
            if batch.is_empty() {
                return;
            }
            if target.is_healthy() {
                tokio::time::sleep(backoff.compute_delay(&errors)).await;
            }
            self.recorder.lock().counts.resent_count += batch.len() as u64;
        }
    }

    /// Returns the errors of the transactions that stay in `batch`.
    fn record_results(
        &self,
        batch: &mut Vec<ScheduledTransaction>,
        results: Vec<TransactionResult<ReceiptSummary>>,
        may_be_pending: bool,
    ) -> Vec<ApiError> {
        let mut errors = Vec::new();
        let received_time = self.start.elapsed();
        let mut recorder = self.recorder.lock();
        for (mut scheduled, result) in std::mem::take(batch).into_iter().zip(results) {
            match result {
                TransactionResult {
                    status: TransactionStatus::Final,
                    receipt: Some(receipt),
                    id,
                    ..
                } if id == Some(scheduled.transaction.id()) => {
                    recorder.record_final(&scheduled, &receipt, received_time)
                }
                TransactionResult {
                    status: TransactionStatus::Expired,
                    ..
                } => recorder.record_undecided(&scheduled),
                TransactionResult {
                    error: Some(error), ..
                } if !self.should_resend(&error, may_be_pending) => {
                    recorder.record_refused(&error.code, 1)
                }
                result => {
                    scheduled.refusal_code = (result.error.as_ref())
                        .filter(|_| !may_be_pending && result.status == TransactionStatus::Refused)
                        .map(|error| error.code.clone());
                    errors.extend(result.error);
                    batch.push(scheduled);
                }
            }
        }
        errors
    }

    /// A refusal is the transaction's result, unless the node is not ready, an earlier node can
    /// still make the transaction final, or the clients are to resend.
    fn should_resend(&self, error: &ApiError, may_be_pending: bool) -> bool {
        is_not_ready(error)
            || (may_be_pending || self.resend_timeout.is_some()) && error.is_local_refusal()
    }
}

fn is_not_ready(error: &ApiError) -> bool {
    matches!(error.code.as_str(), "not_ready" | "draining")
}
