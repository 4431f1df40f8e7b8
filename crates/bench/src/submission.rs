//! Follows one request's transactions until each is final, refused or lost.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use meterchain_client::{
    ApiError, ClientError, ReceiptSummary, TransactionResult, TransactionStatus,
};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::generator::ScheduledTransaction;
use crate::players::Players;
use crate::recorder::Recorder;
use crate::targets::{Rotation, Targets};

const RETRY_DELAY: Duration = Duration::from_millis(250);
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
        self.recorder.lock().counts.lost_count += batch.len() as u64;
    }

    /// Removes the only transaction from `batch` when it records its result.
    async fn send_on_socket(&self, players: &Players, batch: &mut Vec<ScheduledTransaction>) {
        let mut may_be_pending = false;
        loop {
            match players.submit_transaction(&batch[0].transaction).await {
                Some(result) => {
                    self.record_results(batch, vec![result], may_be_pending);
                    if batch.is_empty() {
                        return;
                    }
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                None => may_be_pending = true,
            }
            self.recorder.lock().counts.resent_count += 1;
        }
    }

    /// Removes each transaction from `batch` when it records its result.
    async fn send_requests(&self, batch: &mut Vec<ScheduledTransaction>) {
        let mut may_be_pending = false;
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
                Some(()) = OptionFuture::from(self.resend_timeout.map(tokio::time::sleep)) => {
                    self.recorder.lock().counts.resent_count += batch.len() as u64;
                    may_be_pending = true;
                    continue;
                }
            };
            match response {
                Some(Ok(results)) => {
                    if (results.iter().flat_map(|result| &result.error)).any(is_not_ready) {
                        target.set_healthy(false);
                    }
                    self.record_results(batch, results, may_be_pending);
                }
                Some(Err(ClientError::Api { status, error })) if status != 500 => {
                    if is_not_ready(&error) {
                        target.set_healthy(false);
                    } else if !should_resend(&error, may_be_pending) {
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
            self.recorder.lock().counts.resent_count += batch.len() as u64;
            if target.is_healthy() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    fn record_results(
        &self,
        batch: &mut Vec<ScheduledTransaction>,
        results: Vec<TransactionResult<ReceiptSummary>>,
        may_be_pending: bool,
    ) {
        let received_time = self.start.elapsed();
        let mut recorder = self.recorder.lock();
        for (scheduled, result) in std::mem::take(batch).into_iter().zip(results) {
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
                } => recorder.counts.lost_count += 1,
                TransactionResult {
                    error: Some(error), ..
                } if !should_resend(&error, may_be_pending) => {
                    recorder.record_refused(&error.code, 1)
                }
                _ => batch.push(scheduled),
            }
        }
    }
}

/// A refusal is the transaction's result, unless the node is not ready or an earlier node can
/// still make the transaction final.
fn should_resend(error: &ApiError, may_be_pending: bool) -> bool {
    is_not_ready(error) || may_be_pending && error.is_local_refusal()
}

fn is_not_ready(error: &ApiError) -> bool {
    matches!(error.code.as_str(), "not_ready" | "draining")
}
