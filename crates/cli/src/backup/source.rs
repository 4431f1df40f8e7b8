//! Reads a snapshot from a file or from a running node.

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use meterchain_client::{NodeClient, NodeStatus};
use meterchain_state::decode_records;
use meterchain_storage::snapshot::{Manifest, SnapshotFile};
use meterchain_types::decode;

use crate::options::NetworkOptions;

/// A node of storage format 1 writes the whole snapshot before it returns the manifest.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(3_600);
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PART_RETRIES: usize = 10;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Warns and returns true if the final block of `status` may be far behind the chain's.
pub fn warn_if_stale(status: &NodeStatus) -> bool {
    if status.stale {
        let height = status.final_height;
        tracing::warn!("no node is ready, so the result is stale, from height {height}");
    }
    status.stale
}

/// A snapshot whose subtrees match its header. The header itself is not verified.
pub struct SnapshotSource {
    pub manifest: Manifest,
    /// Whether it is the latest state of a node that is not ready.
    pub is_stale: bool,
    location: Location,
}

enum Location {
    File(Box<SnapshotFile>),
    /// A node, and the path below which it serves the snapshot.
    Node(NodeClient, &'static str),
}

impl SnapshotSource {
    pub fn open_file(path: &Path) -> anyhow::Result<Self> {
        let file =
            SnapshotFile::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self {
            manifest: file.manifest().clone(),
            is_stale: false,
            location: Location::File(Box::new(file)),
        })
    }

    /// Has `node` take a snapshot at `min_height`, or as soon after it as it can.
    pub async fn request(node: &NodeClient, min_height: u64) -> anyhow::Result<Self> {
        let request = async {
            let manifest = node
                .with_timeout(MANIFEST_TIMEOUT)
                .get_bytes(&format!("/v1/snapshots?min_height={min_height}"))
                .await?;
            Self::new(&manifest, Location::Node(node.clone(), "/v1/snapshots"))
        };
        request
            .await
            .with_context(|| format!("cannot get a snapshot from {}", node.url()))
    }

    /// Has the most advanced node of `network` take a snapshot of its latest final state.
    pub async fn request_latest(network: &NetworkOptions) -> anyhow::Result<Self> {
        let network = network.open()?;
        let status = network.select_node().await?;
        let source = Self::request(network.client.get_selected_node(), status.final_height).await?;
        Ok(Self {
            is_stale: warn_if_stale(&status),
            ..source
        })
    }

    /// Opens the latest snapshot up to `max_height` in the archive of `node`.
    pub async fn open_archived(node: &NodeClient, max_height: u64) -> anyhow::Result<Self> {
        const PATH: &str = "/v1/archive/snapshots";
        let node = node.with_timeout(ARCHIVE_TIMEOUT);
        let manifest = node
            .get_bytes(&format!("{PATH}?max_height={max_height}"))
            .await?;
        Self::new(&manifest, Location::Node(node, PATH))
    }

    fn new(manifest: &[u8], location: Location) -> anyhow::Result<Self> {
        let manifest: Manifest = decode(manifest)?;
        manifest.verify_subtrees()?;
        Ok(Self {
            manifest,
            is_stale: false,
            location,
        })
    }

    /// Returns the unverified part at `index`.
    pub async fn read_part(&self, index: usize) -> anyhow::Result<Bytes> {
        Ok(match &self.location {
            Location::File(file) => file.read_part(index)?,
            Location::Node(node, path) => {
                let path = format!("{path}/{}/parts/{index}", self.manifest.header().height);
                for _ in 0..MAX_PART_RETRIES {
                    match node.get_bytes(&path).await {
                        Err(error) if error.is_transient() => {
                            tracing::warn!("requesting snapshot part {index} again: {error}");
                            tokio::time::sleep(RETRY_DELAY).await;
                        }
                        result => return Ok(result?),
                    }
                }
                node.get_bytes(&path).await?
            }
        })
    }

    /// Returns the verified keys and values of the subtree at `index`.
    pub async fn read_entries(&self, index: usize) -> anyhow::Result<Vec<(Bytes, Bytes)>> {
        let records = (self.manifest)
            .verify_state_part(index, &self.read_part(index).await?)
            .with_context(|| format!("invalid snapshot part {index}"))?;
        Ok(decode_records(&records)?)
    }
}
