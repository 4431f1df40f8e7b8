//! Writes snapshots to the archive, from which replays and empty nodes start.

use anyhow::{Context, anyhow};
use bytes::Bytes;
use meterchain_api::SnapshotQuery;
use meterchain_storage::HistoryStore;
use meterchain_storage::archive::{Archive, ArchiveConfig};
use meterchain_storage::snapshot::Manifest;
use meterchain_types::decode;
use rand::RngExt;

use crate::SnapshotServer;

const DEFAULT_INTERVAL_BLOCKS: u64 = 7_200;
/// About the size of a packed block at 4,000 transactions a second. Snapshots of a large state are
/// spaced out so that they take no more of the archive than such blocks.
const STATE_BYTES_PER_BLOCK: u64 = 256 << 10;
/// The wait after a failed attempt. A node that lacks the recent history has it after this many blocks.
const RETRY_BLOCKS: u64 = 600;

pub(super) struct SnapshotArchiver {
    archive: Archive,
    history: HistoryStore,
    server: SnapshotServer,
    min_interval_blocks: u64,
    /// A fixed share of the interval that this node waits longer. Of the nodes that share an
    /// archive, the first one's snapshot is then usually complete before the next one looks.
    delay_share: f64,
    /// The archive is not asked before this height.
    next_height: u64,
}

impl SnapshotArchiver {
    pub fn new(
        config: &ArchiveConfig,
        archive: &Archive,
        history: &HistoryStore,
        server: &SnapshotServer,
    ) -> Self {
        Self {
            archive: archive.clone(),
            history: history.clone(),
            server: server.clone(),
            min_interval_blocks: (config.snapshot_interval_blocks)
                .map_or(DEFAULT_INTERVAL_BLOCKS, u64::from),
            delay_share: rand::rng().random_range(0.0..0.5),
            next_height: 0,
        }
    }

    pub fn archive_snapshot_if_due(&mut self) -> anyhow::Result<()> {
        let final_height = self.history.get_final_height()?.unwrap_or(0);
        if final_height < self.next_height {
            return Ok(());
        }
        self.next_height = self.find_due_height()?;
        if final_height < self.next_height {
            return Ok(());
        }
        self.next_height = final_height + RETRY_BLOCKS.min(self.min_interval_blocks);
        let min_height = Some(final_height);
        let encoded_manifest = self.query_server(SnapshotQuery::Manifest { min_height })?;
        let manifest: Manifest = decode(&encoded_manifest)?;
        let height = manifest.header().height;
        if manifest.history.is_none() {
            return Ok(());
        }
        for index in 0..manifest.count_parts() as u32 {
            let part = self.query_server(SnapshotQuery::Part { height, index })?;
            (manifest.check_exported_part(index as usize, &part))
                .inspect_err(|_| self.archive.record_error())
                .context("this node's state is corrupt")?;
            (self.archive).write_snapshot_object(height, Some(index), part)?;
        }
        (self.archive).write_snapshot_object(height, None, encoded_manifest)?;
        tracing::info!(height, "archived a snapshot");
        Ok(())
    }

    fn find_due_height(&self) -> anyhow::Result<u64> {
        let latest = self.history.find_archived_snapshot(u64::MAX)?;
        let latest_height = (latest.as_ref()).map(|(manifest, _)| manifest.header().height);
        let state_bytes = latest
            .and_then(|(manifest, _)| manifest.verify_subtrees().ok())
            .map_or(0, |summary| summary.byte_count as u64);
        let interval = (state_bytes / STATE_BYTES_PER_BLOCK).max(self.min_interval_blocks);
        let distance = interval as f64 * (1.0 + self.delay_share);
        let due_height = latest_height.unwrap_or(0).saturating_add(distance as u64);
        // Only a snapshot takes an empty node past lost blocks.
        let end_heights = (self.history.list_lost_heights()?.into_iter()).map(|lost| lost.end);
        Ok((end_heights.filter(|height| Some(*height) > latest_height)).fold(due_height, u64::min))
    }

    fn query_server(&self, query: SnapshotQuery) -> anyhow::Result<Bytes> {
        futures::executor::block_on(self.server.clone().answer_query(query)).map_err(|reason| {
            self.archive.record_error();
            anyhow!(reason)
        })
    }
}
