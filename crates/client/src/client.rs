//! Requests that fail over between the nodes of one chain.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::{StreamExt, stream};
use meterchain_abi::Abi;
use meterchain_platform::{SystemClock, WallClock};
use meterchain_types::{Name, SLOT_DURATION_US, SignedTransaction, get_slot};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{ChainInfo, ClientError, NodeClient, NodeStatus, TransactionResult, TransactionStatus};

/// The lifetime that clients give a transaction: 60 seconds.
pub const DEFAULT_LIFETIME_SLOTS: u64 = 120;
const STATUS_CONCURRENCY: usize = 32;
const SELECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// How long other nodes may still answer after the first ready one.
const SELECTION_WINDOW: Duration = Duration::from_millis(200);
const WAIT_QUERY: &str = "wait=final&timeout_ms=4000";
const WAIT_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Covers the finalization of a block in the expiry slot.
const EXPIRY_MARGIN: Duration = Duration::from_secs(10);

/// A client of one chain.
#[derive(Debug)]
pub struct Client {
    nodes: Vec<NodeClient>,
    preferred_index: AtomicUsize,
    /// How far the chain's time is known to be ahead of the local clock.
    clock_lag_slots: AtomicU64,
}

impl Client {
    /// Creates a client for the nodes at `urls`, without connecting.
    pub fn new(urls: impl IntoIterator<Item: AsRef<str>>) -> Result<Self, ClientError> {
        let nodes = urls
            .into_iter()
            .map(|url| NodeClient::new(url.as_ref()))
            .collect::<Result<Vec<_>, _>>()?;
        if nodes.is_empty() {
            return Err(ClientError::NoNodes);
        }
        Ok(Self {
            nodes,
            preferred_index: AtomicUsize::new(0),
            clock_lag_slots: AtomicU64::new(0),
        })
    }

    /// Returns the nodes in the order of their URLs.
    pub fn nodes(&self) -> &[NodeClient] {
        &self.nodes
    }

    /// Directs later requests to the ready node with the highest final block, or to the highest
    /// node if none is ready, and returns its status.
    pub async fn select_node(&self) -> Result<NodeStatus, ClientError> {
        let mut responses = stream::iter(0..self.nodes.len())
            .map(|index| async move { (index, self.nodes[index].get_status().await) })
            .buffer_unordered(STATUS_CONCURRENCY);
        let mut deadline = Instant::now() + SELECTION_TIMEOUT;
        let (mut statuses, mut last_error) = (Vec::new(), ClientError::NoNodes);
        while let Ok(Some((index, response))) = timeout_at(deadline, responses.next()).await {
            match response {
                Ok(status) => {
                    if status.ready {
                        deadline = deadline.min(Instant::now() + SELECTION_WINDOW);
                    }
                    statuses.push((index, status));
                }
                Err(error) => last_error = error,
            }
        }
        let (index, status) = statuses
            .into_iter()
            .rev()
            .max_by_key(|(_, status)| (status.ready, status.final_height))
            .ok_or(last_error)?;
        self.preferred_index.store(index, Ordering::Relaxed);
        self.clock_lag_slots.store(
            status
                .final_slot
                .saturating_sub(get_slot(SystemClock.now_us())),
            Ordering::Relaxed,
        );
        Ok(status)
    }

    /// Returns the node that the next request goes to first.
    pub fn get_selected_node(&self) -> &NodeClient {
        &self.nodes[self.preferred_index.load(Ordering::Relaxed)]
    }

    /// Returns the slot by the local clock, advanced if [`Self::select_node`] found the chain ahead of it.
    pub fn get_current_slot(&self) -> u64 {
        get_slot(SystemClock.now_us()).saturating_add(self.clock_lag_slots.load(Ordering::Relaxed))
    }

    /// Runs `request` on one node after another until the result does not depend on the node.
    pub async fn request_any<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        request: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let mut reported_error = ClientError::NoNodes;
        for index in (first_index..self.nodes.len()).chain(0..first_index) {
            match request(&self.nodes[index]).await {
                Err(error) if error.is_node_specific() => {
                    // A node's answer explains more than a connection failure.
                    if reported_error.code().is_none() {
                        reported_error = error;
                    }
                }
                result => {
                    self.preferred_index.store(index, Ordering::Relaxed);
                    return result;
                }
            }
        }
        Err(reported_error)
    }

    /// Repeats [`Self::request_any`] while the nodes restart or limit the request rate, so that a
    /// job of many requests does not fail halfway.
    pub async fn request_with_retries<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        request: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            match self.request_any(&request).await {
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    sleep(RETRY_DELAY).await
                }
                result => return result,
            }
        }
    }

    /// Returns the parsed response of `GET path`.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.request_any(|node| node.get_json(path)).await
    }

    /// Returns the chain id, producers and parameters.
    pub async fn get_chain(&self) -> Result<ChainInfo, ClientError> {
        self.get_json("/v1/chain").await
    }

    /// Returns the ABI of the active version of `contract`.
    pub async fn get_abi(&self, contract: Name) -> Result<Abi, ClientError> {
        self.request_any(|node| node.get_abi(contract)).await
    }

    /// Returns the account `name`, or `None` if it does not exist.
    pub async fn find_account<T: DeserializeOwned>(
        &self,
        name: Name,
    ) -> Result<Option<T>, ClientError> {
        let path = format!("/v1/accounts/{name}");
        match self.request_with_retries(|node| node.get_json(&path)).await {
            Err(error) if error.code() == Some("unknown_account") => Ok(None),
            result => result.map(Some),
        }
    }

    /// Runs `request`, either `{sender, contract, action, args}` or `{transaction}`, without storing anything.
    pub async fn simulate_transaction<T: DeserializeOwned>(
        &self,
        request: &Value,
    ) -> Result<T, ClientError> {
        self.request_any(|node| node.post_json("/v1/simulate", request.to_string().into()))
            .await
    }

    /// Submits up to [`MAX_BATCH_SIZE`](crate::MAX_BATCH_SIZE) transactions and waits until each is
    /// final, expired or refused. After a timeout, a connection failure or an overload it sends
    /// the same bytes to the next node, which cannot execute them twice.
    ///
    /// The status is `pending` or `unknown` only if no block became final around the expiry.
    pub async fn submit_until_final<R: DeserializeOwned>(
        &self,
        transactions: &[SignedTransaction],
    ) -> Result<Vec<TransactionResult<R>>, ClientError> {
        let expiry_slot = transactions
            .iter()
            .map(|transaction| transaction.expiry_slot)
            .max()
            .unwrap_or(0);
        let lifetime_slots = expiry_slot
            .saturating_sub(self.get_current_slot())
            .min(meterchain_types::MAX_LIFETIME_SLOTS);
        let deadline = Instant::now()
            + Duration::from_micros(lifetime_slots * SLOT_DURATION_US)
            + EXPIRY_MARGIN;
        let mut results: Vec<_> = transactions
            .iter()
            .map(|transaction| TransactionResult {
                id: Some(transaction.id()),
                status: TransactionStatus::Unknown,
                error: None,
                receipt: None,
            })
            .collect();
        loop {
            let (open_results, batch): (Vec<_>, Vec<_>) = results
                .iter_mut()
                .zip(transactions)
                .filter(|(result, _)| is_undecided(result))
                .unzip();
            let batch = &batch;
            match self
                .request_any(|node| async move {
                    node.with_timeout(WAIT_TIMEOUT)
                        .submit_batch(batch, WAIT_QUERY)
                        .await
                })
                .await
            {
                Ok(responses) => open_results
                    .into_iter()
                    .zip(responses)
                    .for_each(|(result, response)| *result = response),
                Err(error) if error.is_node_specific() && Instant::now() < deadline => {}
                Err(error) => return Err(error),
            }
            if !results.iter().any(is_undecided) || Instant::now() >= deadline {
                return Ok(results);
            }
            self.preferred_index.store(
                (self.preferred_index.load(Ordering::Relaxed) + 1) % self.nodes.len(),
                Ordering::Relaxed,
            );
            sleep(RETRY_DELAY).await;
        }
    }
}

fn is_undecided<R>(result: &TransactionResult<R>) -> bool {
    matches!(
        result.status,
        TransactionStatus::Unknown | TransactionStatus::Pending
    ) || result
        .error
        .as_ref()
        .is_some_and(|error| error.is_local_refusal())
}
