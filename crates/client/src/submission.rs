//! Resending signed transactions until the chain has decided them.
//!
//! Only `final` and `expired` are decisions. A refusal describes one request, so it ends the
//! submission only if no earlier request can have been admitted, or if a recovery has made the
//! transaction invalid for good.

use std::time::Duration;

use meterchain_types::{MAX_LIFETIME_SLOTS, SLOT_DURATION_US, SignedTransaction};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::client::ATTEMPTS_PER_URL;
use crate::{ApiError, Backoff, Client, ClientError, TransactionResult, TransactionStatus};

const WAIT_QUERY: &str = "wait=final&timeout_ms=4000";
const WAIT_TIMEOUT: Duration = Duration::from_secs(8);
/// Covers the finalization of a block in the expiry slot.
const EXPIRY_MARGIN: Duration = Duration::from_secs(10);

struct Submission<'a, R> {
    transaction: &'a SignedTransaction,
    result: TransactionResult<R>,
    /// Whether a node can hold a copy, or a block can contain it.
    can_be_admitted: bool,
    is_decided: bool,
    /// How many more requests may ask for the receipt of a final transaction that came without it.
    receipt_attempt_count: usize,
}

impl<'a, R> Submission<'a, R> {
    fn new(transaction: &'a SignedTransaction, node_count: usize) -> Self {
        Self {
            transaction,
            result: TransactionResult {
                id: Some(transaction.id()),
                status: TransactionStatus::Unknown,
                error: None,
                receipt: None,
            },
            can_be_admitted: false,
            is_decided: false,
            receipt_attempt_count: node_count * ATTEMPTS_PER_URL,
        }
    }

    fn record_unknown_outcome(&mut self) {
        self.can_be_admitted = true;
        if self.result.status != TransactionStatus::Final {
            (self.result.status, self.result.error) = (TransactionStatus::Unknown, None);
        }
    }

    fn record_response(&mut self, response: TransactionResult<R>) {
        match (response.status, &response.error) {
            // The error stands in place of the receipt.
            (TransactionStatus::Final, Some(error)) if error.retryable => {
                self.receipt_attempt_count = usize::MAX;
            }
            (TransactionStatus::Final, Some(_)) => {}
            (TransactionStatus::Final, None) => self.is_decided = true,
            _ if self.result.status == TransactionStatus::Final => return,
            (TransactionStatus::Expired, _) => self.is_decided = true,
            (TransactionStatus::Refused, Some(error)) if error.excludes_execution() => {
                self.is_decided = true;
            }
            (TransactionStatus::Refused, Some(error))
                if self.can_be_admitted || error.leaves_outcome_unknown() =>
            {
                return self.record_unknown_outcome();
            }
            (TransactionStatus::Refused, Some(error)) => {
                self.is_decided = !error.is_local_refusal()
            }
            _ => self.can_be_admitted = true,
        }
        self.result = response;
    }

    fn record_attempt(&mut self) {
        if self.result.status == TransactionStatus::Final {
            self.receipt_attempt_count -= 1;
            self.is_decided |= self.receipt_attempt_count == 0;
        }
    }
}

impl Client {
    /// Submits up to [`MAX_BATCH_SIZE`](crate::MAX_BATCH_SIZE) transactions and waits until each is
    /// final, expired or refused. After a timeout, a connection failure or an overload it sends
    /// the same bytes to the next node, which cannot execute them twice. It pauses after each round
    /// of the nodes, at least for as long as overloaded ones ask.
    ///
    /// `refused` and an `Err` mean that no request of this call can become final. The status is
    /// `pending` or `unknown` if no node knew the outcome shortly after the expiry. A final result
    /// lacks its receipt only if no node can return it.
    pub async fn submit_until_final<R: DeserializeOwned>(
        &self,
        transactions: &[SignedTransaction],
    ) -> Result<Vec<TransactionResult<R>>, ClientError> {
        let expiry_slots = transactions.iter().map(|signed| signed.expiry_slot);
        let lifetime_slots = (expiry_slots.max().unwrap_or(0))
            .saturating_sub(self.get_current_slot())
            .min(MAX_LIFETIME_SLOTS);
        let deadline = Instant::now()
            + Duration::from_micros(lifetime_slots * SLOT_DURATION_US)
            + EXPIRY_MARGIN;
        let mut submissions: Vec<_> = (transactions.iter())
            .map(|signed| Submission::new(signed, self.nodes().len()))
            .collect();
        let (mut index, mut has_response) = (self.get_selected_index(), false);
        let (mut backoff, mut round_errors) = (Backoff::new(deadline.into_std()), Vec::new());
        loop {
            let mut undecided: Vec<_> = (submissions.iter_mut())
                .filter(|submission| !submission.is_decided)
                .collect();
            let failure = (self
                .submit_once(index, &mut undecided, &mut round_errors)
                .await)
                .err();
            undecided.iter_mut().for_each(|open| open.record_attempt());
            has_response |= failure.is_none();
            let is_last_attempt = Instant::now() >= deadline
                || undecided.iter().all(|submission| submission.is_decided);
            let has_results = has_response || undecided.iter().any(|open| open.can_be_admitted);
            match failure {
                Some(error) if !has_results && (is_last_attempt || !error.is_node_specific()) => {
                    return Err(error);
                }
                _ if is_last_attempt => break,
                _ => {}
            }
            index = (index + 1) % self.nodes().len();
            if index == self.get_selected_index() {
                sleep(backoff.compute_delay(&std::mem::take(&mut round_errors))).await;
            }
        }
        self.select_index(index);
        Ok(Vec::from_iter(
            submissions.into_iter().map(|submission| submission.result),
        ))
    }

    async fn submit_once<R: DeserializeOwned>(
        &self,
        index: usize,
        submissions: &mut [&mut Submission<'_, R>],
        errors: &mut Vec<ApiError>,
    ) -> Result<(), ClientError> {
        self.check_failover(index).await?;
        let batch: Vec<_> = submissions.iter().map(|open| open.transaction).collect();
        // A state older than one that the caller has read could refuse a valid transaction.
        let node = self.stale_readers[index].with_timeout(WAIT_TIMEOUT);
        match node.submit_batch(&batch, WAIT_QUERY).await {
            Ok(responses) => {
                errors.extend(responses.iter().filter_map(|result| result.error.clone()));
                (submissions.iter_mut().zip(responses))
                    .for_each(|(submission, response)| submission.record_response(response));
                Ok(())
            }
            Err(error) => {
                if let ClientError::Api { error, .. } = &error {
                    errors.push(error.clone());
                }
                if !error.excludes_admission() {
                    (submissions.iter_mut()).for_each(|open| open.record_unknown_outcome());
                }
                Err(error)
            }
        }
    }
}
