//! Requests that fail over between the nodes of one chain.

use std::cmp::min_by_key;
use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use meterchain_abi::Abi;
use meterchain_types::{Hash, Name};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout_at};

use crate::consistency::{ChainView, Consistency, select_transaction_incarnation};
use crate::{ChainInfo, ClientError, ContractInfo, NodeClient, NodeStatus};

/// The lifetime that clients give a transaction: 60 seconds.
pub const DEFAULT_LIFETIME_SLOTS: u64 = 120;
/// How often a URL is asked for data that its node lacks, because a proxy can select another node.
pub const ATTEMPTS_PER_URL: usize = 32;
const STATUS_CONCURRENCY: usize = 32;
const SELECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// How long other nodes may still answer after the first ready one.
const SELECTION_WINDOW: Duration = Duration::from_millis(200);
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(250);

/// A client of one chain. It never uses a node of another chain, and never reads from a lower
/// height than that of an earlier answer, except after a recovery. It then forgets the heights and the
/// time of the abandoned branch, and uses no node that has missed the recovery.
#[derive(Debug)]
pub struct Client {
    view: Arc<ChainView>,
    nodes: Vec<NodeClient>,
    /// The same nodes, with [`Consistency::Fresh`].
    fresh_readers: Vec<NodeClient>,
    /// The same nodes, with [`Consistency::Monotonic`].
    pub(crate) stale_readers: Vec<NodeClient>,
    selected_index: AtomicUsize,
    has_stale_answer: AtomicBool,
}

impl Client {
    /// Creates a client for the nodes at `urls`, without connecting. Its chain is that of the
    /// first URL that answers.
    pub fn new(urls: impl IntoIterator<Item: AsRef<str>>) -> Result<Self, ClientError> {
        let view = Arc::<ChainView>::default();
        let nodes = urls
            .into_iter()
            .map(|url| NodeClient::with_view(url.as_ref(), view.clone()))
            .collect::<Result<Vec<_>, _>>()?;
        if nodes.is_empty() {
            return Err(ClientError::NoNodes);
        }
        let create_readers = |consistency| {
            Vec::from_iter(nodes.iter().map(|node| node.with_consistency(consistency)))
        };
        Ok(Self {
            view,
            fresh_readers: create_readers(Consistency::Fresh),
            stale_readers: create_readers(Consistency::Monotonic),
            nodes,
            selected_index: AtomicUsize::new(0),
            has_stale_answer: AtomicBool::new(false),
        })
    }

    /// Creates a client that uses only those of `urls` that run the chain `chain_id`.
    pub fn for_chain(
        chain_id: Hash,
        urls: impl IntoIterator<Item: AsRef<str>>,
    ) -> Result<Self, ClientError> {
        let client = Self::new(urls)?;
        client.view.check_chain_id("", chain_id)?;
        Ok(client)
    }

    /// Returns the client's chain id, once it is known.
    pub fn get_chain_id(&self) -> Option<Hash> {
        self.view.get_chain_id()
    }

    /// Returns the nodes in the order of their URLs. Their answers can have any height.
    pub fn nodes(&self) -> &[NodeClient] {
        &self.nodes
    }

    /// Directs later requests to the ready node with the highest final block, or to the highest
    /// node if none is ready, and returns its status. Only nodes of the latest incarnation count.
    ///
    /// Fails if the client has no chain yet and the nodes run different ones.
    pub async fn select_node(&self) -> Result<NodeStatus, ClientError> {
        let expected_chain_id = self.view.get_chain_id();
        let mut responses = stream::iter(0..self.nodes.len())
            .map(|index| async move { (index, self.nodes[index].identify_chain().await) })
            .buffer_unordered(STATUS_CONCURRENCY);
        let mut deadline = Instant::now() + SELECTION_TIMEOUT;
        let mut results = Vec::from_iter(self.nodes.iter().map(|_| None));
        let mut has_ready_node = false;
        while let Ok(Some((index, response))) = timeout_at(deadline, responses.next()).await {
            has_ready_node |= response.as_ref().is_ok_and(|status| status.ready);
            results[index] = Some(response);
            // The order of the URLs decides the chain, and not the speed of the nodes.
            let is_chain_known = expected_chain_id.is_some()
                || results.iter().map_while(Option::as_ref).any(Result::is_ok);
            if has_ready_node && is_chain_known {
                deadline = deadline.min(Instant::now() + SELECTION_WINDOW);
            }
        }
        let (mut statuses, mut reported_error) = (Vec::new(), ClientError::NoNodes);
        for (index, result) in results.into_iter().enumerate() {
            match result {
                Some(Ok(status)) => {
                    (self.view).check_chain_id(self.nodes[index].url(), status.chain_id)?;
                    statuses.push((index, status));
                }
                Some(Err(error)) => reported_error.keep_more_specific(error),
                None => {}
            }
        }
        let (index, status) = statuses
            .into_iter()
            .rev()
            .max_by_key(|(_, status)| {
                (
                    status.incarnation,
                    status.ready,
                    !status.has_diverged,
                    status.final_height,
                )
            })
            .ok_or(reported_error)?;
        self.view.record_status(self.nodes[index].url(), &status)?;
        self.select_index(index);
        Ok(status)
    }

    /// Repeats [`Self::select_node`] until a node is ready. Later reads include its final block.
    pub async fn wait_for_fresh_node(&self) -> Result<NodeStatus, ClientError> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let error = match self.select_node().await {
                Ok(status) if status.ready => return Ok(status),
                Ok(status) => ClientError::Stale {
                    url: self.get_selected_node().url().to_owned(),
                    height: status.final_height,
                },
                Err(error) => error,
            };
            if !error.is_transient() || Instant::now() >= deadline {
                return Err(error);
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the node that the next request goes to first.
    pub fn get_selected_node(&self) -> &NodeClient {
        &self.nodes[self.get_selected_index()]
    }

    pub(crate) fn get_selected_index(&self) -> usize {
        self.selected_index.load(Ordering::Relaxed)
    }

    pub(crate) fn select_index(&self, index: usize) {
        self.selected_index.store(index, Ordering::Relaxed);
    }

    /// Returns the slot by the local clock, corrected by the chain's time in the latest answer.
    pub fn get_current_slot(&self) -> u64 {
        self.view.get_branch().get_current_slot()
    }

    /// Returns the highest incarnation that a node has reported. No later answer is of an earlier one.
    pub fn get_incarnation(&self) -> u32 {
        self.view.get_branch().incarnation
    }

    /// Returns the height that every later answer of this incarnation includes.
    pub fn get_min_height(&self) -> u64 {
        self.view.get_branch().min_height
    }

    /// Returns the `incarnation` option for a new transaction, by the latest answer.
    pub fn get_transaction_incarnation(&self) -> Option<u32> {
        let branch = self.view.get_branch();
        select_transaction_incarnation(branch.protocol_version, branch.incarnation)
    }

    /// Returns whether any read was answered by a stale node, because no other could answer.
    pub fn has_stale_answer(&self) -> bool {
        self.has_stale_answer.load(Ordering::Relaxed)
    }

    /// Runs `request` on one node after another until the result does not depend on the node.
    /// Stale nodes come last; see [`Self::has_stale_answer`].
    pub async fn request_any<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        request: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        if self.view.get_chain_id().is_none() {
            self.select_node().await?;
        }
        let first_index = self.get_selected_index();
        let mut attempts: VecDeque<_> = (first_index..self.nodes.len())
            .chain(0..first_index)
            .map(|index| (index, &self.fresh_readers[index], false))
            .collect();
        let mut reported_error = ClientError::NoNodes;
        let mut attempt_counts = vec![1; self.nodes.len()];
        while let Some((index, node, is_stale)) = attempts.pop_front() {
            let attempt = async {
                self.check_failover(index).await?;
                request(node).await
            };
            match attempt.await {
                Err(ClientError::Stale { .. }) if !is_stale => {
                    attempts.push_back((index, &self.stale_readers[index], true));
                }
                Err(error)
                    if error.is_data_unavailable() && attempt_counts[index] < ATTEMPTS_PER_URL =>
                {
                    attempt_counts[index] += 1;
                    attempts.push_back((index, node, is_stale));
                    reported_error.keep_more_specific(error);
                }
                Err(error) if error.is_node_specific() => reported_error.keep_more_specific(error),
                result => {
                    self.select_index(index);
                    if is_stale && !self.has_stale_answer.swap(true, Ordering::Relaxed) {
                        let (url, height) = (node.url(), self.view.get_branch().min_height);
                        tracing::warn!(
                            "no node has a recent final block; this answer is stale, from {url} at height {height}"
                        );
                    }
                    return result;
                }
            }
        }
        Err(reported_error)
    }

    /// Checks a node's chain and incarnation before it replaces the selected one.
    pub(crate) async fn check_failover(&self, index: usize) -> Result<(), ClientError> {
        if index != self.get_selected_index() {
            let node = &self.nodes[index];
            let status = node.identify_chain().await?;
            self.view
                .check_incarnation(node.url(), status.incarnation)?;
        }
        Ok(())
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

    /// Returns the page of a history at `path`. If every node's history starts
    /// within the page, it comes from the node with the lowest `first_height`.
    pub async fn get_history_page(&self, path: &str) -> Result<Value, ClientError> {
        let mut page = self.select_history_page(path).await?;
        if get_first_height(&page) > 0 {
            // A search by topic can start late on every node, and is then not repeated.
            let mut later_heights = self.list_first_heights().await;
            later_heights.pop_first();
            for _ in 1..ATTEMPTS_PER_URL {
                if !later_heights.contains(&get_first_height(&page)) {
                    break;
                }
                page = min_by_key(
                    page,
                    self.select_history_page(path).await?,
                    get_first_height,
                );
            }
        }
        Ok(page)
    }

    /// Returns the oldest stored height of each node that answers, also behind a proxy.
    pub async fn list_first_heights(&self) -> BTreeSet<u64> {
        let requests = self.nodes.iter().map(async |node| {
            let mut heights = Vec::new();
            while heights.len() < ATTEMPTS_PER_URL
                && let Ok(status) = node.get_json::<NodeStatus>("/v1/status").await
            {
                heights.push(status.first_height);
            }
            heights
        });
        join_all(requests).await.into_iter().flatten().collect()
    }

    /// Asks each URL at most once.
    async fn select_history_page(&self, path: &str) -> Result<Value, ClientError> {
        let truncated_pages = Mutex::new(Vec::new());
        let get_complete_page = async |node: &NodeClient| {
            let page: Value = node.get_json(path).await?;
            if get_first_height(&page) == 0 {
                return Ok(page);
            }
            (truncated_pages
                .lock()
                .unwrap_or_else(PoisonError::into_inner))
            .push(page);
            Err(node.create_response_error("its history starts within the page"))
        };
        self.request_any(&get_complete_page).await.or_else(|error| {
            let mut pages = truncated_pages
                .lock()
                .unwrap_or_else(PoisonError::into_inner);
            pages.drain(..).min_by_key(get_first_height).ok_or(error)
        })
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

    /// Returns the deployments of the contract `name`, or `None` if it has none.
    pub async fn find_contract(&self, name: Name) -> Result<Option<ContractInfo>, ClientError> {
        let path = format!("/v1/contracts/{name}");
        match self.request_with_retries(|node| node.get_json(&path)).await {
            Err(error) if error.code() == Some("unknown_contract") => Ok(None),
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
}

/// Returns the height at which `page` is cut, or 0 if it is whole.
fn get_first_height(page: &Value) -> u64 {
    let first_height = page["first_height"].as_u64();
    (first_height.filter(|_| !page["next_cursor"].is_string())).unwrap_or(0)
}
