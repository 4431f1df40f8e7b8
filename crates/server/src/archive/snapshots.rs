//! Writes snapshots to the archive, from which replays and empty nodes start.

use anyhow::{Context, anyhow};
use bytes::Bytes;
use meterchain_api::SnapshotQuery;
use meterchain_archive::{Archive, ArchiveConfig};
use meterchain_node::SnapshotServer;
use meterchain_storage::HistoryStore;
use meterchain_storage::snapshot::Manifest;
use meterchain_types::decode;
use rand::RngExt;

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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use commonware_runtime::{Spawner, Supervisor};
    use meterchain_node::SnapshotWriter;
    use meterchain_platform::WorkerPool;
    use meterchain_state::WriteSet;
    use meterchain_storage::{
        FileSystem, HistoryConfig, MemoryFileSystem, StateConfig, StateStore,
    };
    use meterchain_testkit::TestChain;
    use meterchain_types::{Block, BlockHeader, Commitment, FinalBlock, Signature, SignedHeader};

    use super::*;
    use crate::data_directory::run_with_storage;

    /// Returns the files of a state with one record.
    fn store_state(chain: &TestChain, value: &'static str) -> MemoryFileSystem {
        let files = MemoryFileSystem::default();
        let store = StateStore::open(Arc::new(files.clone())).unwrap();
        let writes = WriteSet::from_iter([(Bytes::from("key"), Some(Bytes::from(value)))]);
        let state = store.get_empty_state().with_commitment(Commitment::Ordered);
        let state = state.unwrap().apply(writes, &WorkerPool::inline()).unwrap();
        let header = BlockHeader {
            state_root: state.root(),
            ..BlockHeader::clone(&chain.head.header)
        };
        store.finalize(&SignedHeader::new(header, Signature::ZERO), &state);
        store.checkpoint().unwrap();
        files
    }

    fn copy_pages(source: &MemoryFileSystem, destination: &MemoryFileSystem) {
        let names = source.list_files().unwrap();
        for name in names.iter().filter(|name| name.ends_with(".pages")) {
            let file = source.open_file(name).unwrap();
            let mut bytes = vec![0; file.get_length().unwrap() as usize];
            file.read_at(0, &mut bytes).unwrap();
            (destination.open_file(name).unwrap().write_at(0, &bytes)).unwrap();
        }
    }

    #[test]
    fn part_with_valid_checksums_and_the_wrong_hash_is_not_archived() {
        let (mut chain, directory) = (TestChain::default(), tempfile::tempdir().unwrap());
        let config = ArchiveConfig {
            directory: Some(directory.path().to_owned()),
            snapshot_interval_blocks: 1.try_into().ok(),
            ..ArchiveConfig::default()
        };
        let archive = config.open_archive(chain.chain.id()).unwrap();
        let history_files = Arc::new(MemoryFileSystem::default());
        let history = HistoryStore::open(history_files.clone(), HistoryConfig::default()).unwrap();
        let genesis_block = FinalBlock {
            block: Block {
                header: chain.head.header.clone(),
                entries: Arc::default(),
            },
            certificate: None,
        };
        (history.append_final(&[genesis_block, chain.append_final_block(&[])])).unwrap();
        let files = store_state(&chain, "first");
        let state_config = StateConfig {
            cache_bytes: 0,
            ..StateConfig::default()
        };
        let store = StateStore::open_with_config(Arc::new(files.clone()), state_config).unwrap();
        chain.head.state = store.load_checkpoint().unwrap().unwrap().1;
        let (_sender, final_state) = tokio::sync::watch::channel(chain.head.clone());
        run_with_storage(&directory.path().join("runtime"), |context| async move {
            let (server, requests) = SnapshotServer::new(context.child("server"));
            let writer = SnapshotWriter {
                server: server.clone(),
                chain_id: chain.chain.id(),
                history: history.clone(),
                files: history_files,
                min_free_bytes: 0,
                final_state,
            };
            (context.child("writer")).spawn(|context| writer.run(context, requests));
            server.get_snapshot(Some(1)).await.unwrap();
            let archive_snapshot = || {
                SnapshotArchiver::new(&config, &archive, &history, &server)
                    .archive_snapshot_if_due()
            };

            copy_pages(&store_state(&chain, "other"), &files);
            let error = archive_snapshot().unwrap_err();
            assert_eq!(error.to_string(), "this node's state is corrupt");
            assert_eq!(archive.get_error_count(), 1);
            assert!(archive.list_snapshots(1).unwrap().is_empty());

            copy_pages(&store_state(&chain, "first"), &files);
            archive_snapshot().unwrap();
            assert_eq!(archive.list_snapshots(1).unwrap(), [1]);
        });
    }
}
