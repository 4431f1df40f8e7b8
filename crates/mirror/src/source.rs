//! Reads from the nodes, all within one incarnation of the chain.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, ensure};
use meterchain_abi::Abi;
use meterchain_client::{Client, ClientError, NodeClient};
use meterchain_models::{BlockChanges, BlockHeader, ContractPage, Deployment, RowPage};
use meterchain_storage::SignedLineage;
use meterchain_types::{Hash, Lineage, Name, decode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tokio::task::spawn_blocking;

const PAGE_SIZE: usize = 1_000;

/// The session must start again, from the database's cursor.
#[derive(Debug, thiserror::Error)]
#[error("a recovery has started incarnation {0}")]
pub struct IncarnationChanged(pub u32);

#[derive(Deserialize)]
pub struct BlockReceipts {
    pub slot: u64,
    pub id: Hash,
    pub parent_id: Hash,
    pub transactions: Vec<Box<RawValue>>,
}

/// The deployments of every contract, including all up to `height`.
pub struct Deployments {
    pub height: u64,
    pub by_contract: BTreeMap<Name, Vec<Deployment>>,
}

pub struct Source {
    pub client: Arc<Client>,
    incarnation: u32,
    /// The nodes have the changes of no block up to this one.
    first_change_height: AtomicU64,
    /// The nodes have no earlier rows. A gateway keeps those for much less time than changes.
    first_row_height: AtomicU64,
}

impl Source {
    /// Reads the incarnation that `client` has last seen.
    pub fn new(client: Arc<Client>) -> Self {
        Self {
            incarnation: client.get_incarnation(),
            client,
            first_change_height: AtomicU64::new(0),
            first_row_height: AtomicU64::new(0),
        }
    }

    /// Fails unless every answer so far was of this incarnation.
    pub fn check_incarnation(&self) -> Result<(), IncarnationChanged> {
        match self.client.get_incarnation() {
            incarnation if incarnation == self.incarnation => Ok(()),
            incarnation => Err(IncarnationChanged(incarnation)),
        }
    }

    async fn download_bytes(&self, path: &str) -> anyhow::Result<bytes::Bytes> {
        // The new branch can be far below an awaited height, so a recovery ends the retries.
        let request = async |node: &NodeClient| match self.check_incarnation() {
            Ok(()) => node.get_bytes(path).await,
            Err(_) => Ok(bytes::Bytes::new()),
        };
        let result = self.client.request_with_retries(&request).await;
        self.check_incarnation()?;
        result.with_context(|| format!("cannot get {path}"))
    }

    async fn download_json<T: DeserializeOwned + Send + 'static>(
        &self,
        path: &str,
    ) -> anyhow::Result<T> {
        let body = self.download_bytes(path).await?;
        let parsed = spawn_blocking(move || serde_json::from_slice(&body)).await?;
        let node = self.client.get_selected_node();
        Ok(parsed.map_err(|error| node.create_response_error(error))?)
    }

    /// Returns `None` if no node has the state that `path` needs, which is that of `height`.
    async fn download_recent<T: DeserializeOwned + Send + 'static>(
        &self,
        path: &str,
        height: u64,
        known_first_height: &AtomicU64,
    ) -> anyhow::Result<Option<T>> {
        if height < known_first_height.load(Ordering::Relaxed) {
            return Ok(None);
        }
        match self.download_json(path).await {
            Err(error) => match error.downcast_ref() {
                Some(ClientError::Api { error, .. }) if error.code == "state_unavailable" => {
                    let first_height = error.details["first_state_height"].as_u64();
                    known_first_height.fetch_max(first_height.unwrap_or(0), Ordering::Relaxed);
                    Ok(None)
                }
                _ => Err(error),
            },
            result => result.map(Some),
        }
    }

    pub async fn download_lineage(&self) -> anyhow::Result<Lineage> {
        if self.incarnation == 0 {
            return Ok(Lineage::default());
        }
        let signed: SignedLineage = decode(&self.download_bytes("/v1/lineage").await?)?;
        let number = signed.lineage().get_current().number;
        ensure!(number == self.incarnation, IncarnationChanged(number));
        Ok(signed.lineage().clone())
    }

    pub async fn download_header(&self, height: u64) -> anyhow::Result<BlockHeader> {
        (self.download_json(&format!("/v1/blocks/{height}?receipts=none"))).await
    }

    pub async fn download_receipts(&self, height: u64) -> anyhow::Result<BlockReceipts> {
        (self.download_json(&format!("/v1/blocks/{height}?receipts=full"))).await
    }

    /// Waits until the block is final. Returns `None` if no node has its changes any longer.
    pub async fn download_changes(&self, height: u64) -> anyhow::Result<Option<BlockChanges>> {
        (self.download_recent(
            &format!("/v1/blocks/{height}/changes"),
            height - 1,
            &self.first_change_height,
        ))
        .await
    }

    /// Returns the undecoded rows after the key `cursor_hex`, or `None` if no node has `height` any longer.
    pub async fn download_rows(
        &self,
        (contract, table): (Name, &str),
        cursor_hex: &str,
        height: u64,
    ) -> anyhow::Result<Option<RowPage>> {
        let query = format!("raw=true&limit={PAGE_SIZE}&height={height}&cursor={cursor_hex}");
        let path = format!("/v1/contracts/{contract}/tables/{table}/rows?{query}");
        self.download_recent(&path, height, &self.first_row_height)
            .await
    }

    pub async fn download_deployments(&self) -> anyhow::Result<Deployments> {
        let mut deployments = Deployments {
            height: u64::MAX,
            by_contract: BTreeMap::new(),
        };
        let mut query = Some(String::new());
        while let Some(cursor) = query {
            let path = format!("/v1/contracts?limit={PAGE_SIZE}{cursor}");
            let page: ContractPage = self.download_json(&path).await?;
            deployments.height = deployments.height.min(page.height);
            let contracts = page.contracts.into_iter();
            (deployments.by_contract).extend(contracts.map(|item| (item.name, item.versions)));
            query = page.next_cursor.map(|name| format!("&cursor={name}"));
        }
        Ok(deployments)
    }

    /// Returns `None` if the module that is active in `slot` has no valid ABI.
    pub async fn download_abi(&self, contract: Name, slot: u64) -> anyhow::Result<Option<Abi>> {
        let path = format!("/v1/contracts/{contract}/abi?slot={slot}");
        match self.download_json(&path).await {
            Err(error) if get_error_code(&error) == Some("not_found") => {
                tracing::warn!("contract {contract} gets no tables: {error:#}");
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

/// Returns the API's error code, if a node has answered with one.
pub fn get_error_code(error: &anyhow::Error) -> Option<&str> {
    error.downcast_ref().and_then(ClientError::code)
}
