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
/// An expiry slot can precede the end of the lifetime by this much, so that no node admits a later copy.
const EXPIRY_ROUNDING: Duration = Duration::from_secs(1);
const MAX_RESEND_TIMEOUT_FACTOR: u32 = 4;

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
        let backoff = Backoff::new(deadline);
        let send_until_decided = async {
            match &self.players {
                Some(players) => self.send_on_socket(players, &mut batch, backoff).await,
                None => Box::pin(self.send_requests(&mut batch, backoff)).await,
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
    async fn send_on_socket(
        &self,
        players: &Players,
        batch: &mut Vec<ScheduledTransaction>,
        mut backoff: Backoff,
    ) {
        loop {
            let send_time = self.start_attempt(batch);
            if let Some(result) = players.submit_transaction(&batch[0].transaction).await {
                let errors = self.record_results(batch, [result], send_time);
                if batch.is_empty() {
                    return;
                }
                tokio::time::sleep(backoff.compute_delay(&errors)).await;
            }
            self.recorder.lock().counts.resent_count += 1;
        }
    }

    /// Removes each transaction from `batch` when it records its result.
    async fn send_requests(&self, batch: &mut Vec<ScheduledTransaction>, mut backoff: Backoff) {
        let mut timeout_count = 0;
        loop {
            let target = self.targets.wait_for_healthy(&self.rotation).await;
            let connection = target.acquire_connection();
            let resend_timeout = self.compute_resend_timeout(timeout_count);
            let send_time = self.start_attempt(batch);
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
                    timeout_count += 1;
                    continue;
                }
            };
            let results = match response {
                Some(Ok(results)) => Some(results),
                Some(Err(ClientError::Api { status, error })) if status != 500 => {
                    let create_refusal = |_| TransactionResult {
                        id: None,
                        status: TransactionStatus::Refused,
                        error: Some(error.clone()),
                        receipt: None,
                    };
                    Some(batch.iter().map(create_refusal).collect())
                }
                _ => None,
            };
            let errors = results.map(|results| self.record_results(batch, results, send_time));
            if (errors.as_ref()).is_none_or(|errors| errors.iter().any(is_not_ready)) {
                target.set_healthy(false);
            }
            if batch.is_empty() {
                return;
            }
            if target.is_healthy() {
                tokio::time::sleep(backoff.compute_delay(errors.iter().flatten())).await;
            }
            self.recorder.lock().counts.resent_count += batch.len() as u64;
        }
    }

    /// Grows as in the TypeScript client, so that a backlog causes few copies.
    fn compute_resend_timeout(&self, timeout_count: u32) -> Option<Duration> {
        Some(self.resend_timeout? * (timeout_count + 1).min(MAX_RESEND_TIMEOUT_FACTOR))
    }

    /// Returns the time since the start of the run.
    fn start_attempt(&self, batch: &mut [ScheduledTransaction]) -> Duration {
        (batch.iter_mut()).for_each(|scheduled| scheduled.open_copy_count += 1);
        self.start.elapsed()
    }

    /// Returns the errors of the transactions that stay in `batch`.
    fn record_results(
        &self,
        batch: &mut Vec<ScheduledTransaction>,
        results: impl IntoIterator<Item = TransactionResult<ReceiptSummary>>,
        send_time: Duration,
    ) -> Vec<ApiError> {
        let mut errors = Vec::new();
        let received_time = self.start.elapsed();
        let mut recorder = self.recorder.lock();
        for (mut scheduled, result) in std::mem::take(batch).into_iter().zip(results) {
            match (result.status, result.receipt, result.error) {
                (TransactionStatus::Final, Some(receipt), _)
                    if result.id == Some(scheduled.transaction.id()) =>
                {
                    recorder.record_final(&scheduled, &receipt, received_time)
                }
                (TransactionStatus::Expired, ..) => {
                    let was_late =
                        send_time + EXPIRY_ROUNDING >= scheduled.due_time + self.lifetime;
                    scheduled.open_copy_count -= u32::from(was_late);
                    recorder.record_undecided(&scheduled);
                }
                (TransactionStatus::Refused, _, Some(error)) => {
                    scheduled.open_copy_count -= 1;
                    if self.should_resend(&error, scheduled.open_copy_count > 0) {
                        scheduled.refusal_code =
                            (!is_not_ready(&error)).then(|| error.code.clone());
                        errors.push(error);
                        batch.push(scheduled);
                    } else {
                        recorder.record_refused(&error.code, 1);
                    }
                }
                (_, _, error) => {
                    errors.extend(error);
                    batch.push(scheduled);
                }
            }
        }
        errors
    }

    /// A refusal is the transaction's result, unless the node is not ready, an earlier copy can
    /// still become final, or the clients are to resend.
    fn should_resend(&self, error: &ApiError, has_open_copy: bool) -> bool {
        is_not_ready(error)
            || has_open_copy && !error.excludes_execution()
            || self.resend_timeout.is_some() && error.is_local_refusal()
    }
}

fn is_not_ready(error: &ApiError) -> bool {
    matches!(error.code.as_str(), "not_ready" | "draining")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use axum::http::StatusCode;
    use axum::routing::post;
    use meterchain_client::Protocol;
    use meterchain_crypto::{SecretKey, sign_transaction};
    use meterchain_types::{Hash, Name, Transaction};
    use serde_json::json;

    use super::*;
    use crate::mock_node::start_mock_node;

    fn create_transaction() -> ScheduledTransaction {
        let body = Transaction {
            sender: Name::OPERATOR,
            contract: Name::SYSTEM,
            action: Name::SYSTEM,
            args: Vec::new(),
            max_cpu_us: 1,
            expiry_slot: 1,
            salt: 0,
            options: Default::default(),
        };
        ScheduledTransaction {
            transaction: sign_transaction(&Hash::ZERO, body, &[&SecretKey::from_seed([1; 32])]),
            due_time: Duration::ZERO,
            group: None,
            refusal_code: None,
            open_copy_count: 0,
        }
    }

    fn create_submitter(targets: Arc<Targets>, abort: CancellationToken) -> Submitter {
        Submitter {
            targets,
            rotation: Rotation::default(),
            players: None,
            recorder: Mutex::default(),
            start: Instant::now(),
            lifetime: Duration::from_secs(600),
            resend_timeout: Some(Duration::from_secs(100)),
            abort,
        }
    }

    #[tokio::test]
    async fn transaction_without_an_answer_after_a_refusal_is_lost() {
        let abort = CancellationToken::new();
        let (has_refused, node_abort) = (Arc::new(AtomicBool::new(false)), abort.clone());
        let refuse_once = async move || {
            if has_refused.swap(true, Ordering::Relaxed) {
                node_abort.cancel();
                std::future::pending::<()>().await;
            }
            let error =
                json!({ "code": "mempool_full", "message": "", "retryable": true, "details": {} });
            let body = json!({ "results": [{ "status": "refused", "error": error }] });
            (StatusCode::OK, body.to_string())
        };
        let router = axum::Router::new().route("/v1/transactions", post(refuse_once));
        let node = start_mock_node(router).await;
        let (targets, _probes) = Targets::start(&[node], &[], Protocol::Http1);
        let submitter = Arc::new(create_submitter(targets, abort));
        submitter
            .clone()
            .submit_batch(vec![create_transaction()])
            .await;
        let counts = submitter.recorder.lock().counts.clone();
        assert_eq!((counts.lost_count, counts.refused_count), (1, 0));
    }

    #[test]
    fn transaction_counts_as_refused_only_if_every_copy_was() {
        let create_result = |status: &str, code: Option<&str>| {
            let error = code.map(|code| json!({ "code": code, "message": "", "retryable": code == "mempool_full", "details": {} }));
            serde_json::from_value(json!({ "status": status, "error": error })).unwrap()
        };
        let (full, banned) = (
            ("refused", Some("mempool_full")),
            ("refused", Some("account_banned")),
        );
        let (pending, expired) = (("pending", None), ("expired", None));
        for (answers, send_seconds, expected_lost_count) in [
            (&[full, banned][..], 0, 0),
            (&[full, expired], 600, 0),
            (&[full, expired], 0, 1),
            (&[pending, banned, expired], 600, 1),
        ] {
            let (targets, _probes) = Targets::start(&[], &[], Protocol::Http1);
            let submitter = create_submitter(targets, CancellationToken::new());
            let mut batch = vec![create_transaction()];
            for (status, code) in answers {
                submitter.start_attempt(&mut batch);
                let send_time = Duration::from_secs(send_seconds);
                submitter.record_results(&mut batch, [create_result(status, *code)], send_time);
            }
            let counts = submitter.recorder.lock().counts.clone();
            assert_eq!(
                (counts.lost_count, counts.refused_count),
                (expected_lost_count, 1 - expected_lost_count)
            );
        }
    }

    #[test]
    fn resend_timeout_grows_to_four_times_the_first() {
        let (targets, _probes) = Targets::start(&[], &[], Protocol::Http1);
        let submitter = create_submitter(targets, CancellationToken::new());
        let timeouts = [0, 1, 3, 70].map(|count| submitter.compute_resend_timeout(count));
        assert_eq!(
            timeouts,
            [100, 200, 400, 400].map(Duration::from_secs).map(Some)
        );
    }
}
