//! A node that stores the blocks that it is given, and checks them against the real chain.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::Clock;
use commonware_runtime::deterministic::Context;
use meterchain_network::{Host, LocalStatus, Network, SnapshotInfo, SnapshotRejected};
use meterchain_storage::HistoryStore;
use meterchain_types::{FinalBlock, SignedTransaction, decode, encode};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::chain::TestChain;

pub const SNAPSHOT_PART_COUNT: u32 = 40;

pub fn create_snapshot_part(height: u64, index: u32) -> Bytes {
    encode(&(height, index)).repeat(1_000).into()
}

/// What a node has received, and how it behaves.
#[derive(Default)]
pub struct HostState {
    /// The time that each `deliver_final` call takes.
    pub replay_time: Duration,
    /// The further time for each of its blocks.
    pub block_replay_time: Duration,
    /// Whether this producer has stopped finalizing blocks, although it answers its peers.
    pub is_stalled: bool,
    /// The time that each `deliver_transactions` call takes.
    pub admission_time: Duration,
    /// The number of transactions that have passed through this follower.
    pub relayed_count: usize,
    /// The number of `deliver_final` calls.
    pub delivery_count: usize,
    /// The transactions that have reached this node while it was a producer.
    pub transactions: Vec<SignedTransaction>,
    /// The number of further `deliver_final` calls whose blocks are dropped.
    pub dropped_delivery_count: u32,
    /// The time that each `read_snapshot_part` call takes.
    pub part_read_time: Duration,
    pub served_part_count: u32,
    pub installed_snapshot_height: Option<u64>,
    /// The height of the unfinished import, and the index of its next part.
    import: (u64, u32),
}

#[derive(Clone)]
pub struct TestHost {
    pub context: Arc<Context>,
    pub chain: Arc<Mutex<TestChain>>,
    pub history: HistoryStore,
    pub local: watch::Sender<LocalStatus>,
    pub network: Arc<std::sync::OnceLock<Network>>,
    pub state: Arc<Mutex<HostState>>,
}

impl TestHost {
    pub fn get_height(&self) -> u64 {
        self.local.borrow().header.height
    }

    pub fn get_network(&self) -> &Network {
        self.network.get().expect("the network layer has started")
    }

    /// Panics if `blocks` leave a gap or differ from the real chain.
    pub fn apply_blocks(&self, mut blocks: Vec<FinalBlock>) {
        let next_height = self.get_height() + 1;
        blocks.retain(|block| block.block.header.height >= next_height);
        let Some(last) = blocks.last() else {
            return;
        };
        let expected = self
            .chain
            .lock()
            .get_range(next_height, last.block.header.height);
        assert!(blocks == expected, "wrong blocks from height {next_height}");
        if self.state.lock().installed_snapshot_height.is_none() {
            self.history.append_final(&blocks).unwrap();
        }
        self.advance_status(&blocks);
    }

    fn advance_status(&self, blocks: &[FinalBlock]) {
        let ready_height = self
            .network
            .get()
            .and_then(|network| network.subscribe().borrow().ready_height);
        self.local.send_modify(|local| {
            for block in blocks {
                local.header = block.block.header.clone();
                local.epoch = local
                    .header
                    .next_epoch
                    .clone()
                    .unwrap_or(local.epoch.clone());
            }
            local.is_ready |= ready_height.is_some_and(|height| local.header.height >= height);
        });
    }
}

impl Host for TestHost {
    async fn deliver_final(&self, blocks: Vec<FinalBlock>) {
        self.state.lock().delivery_count += 1;
        let block_time = self.state.lock().block_replay_time;
        let replay_time = self.state.lock().replay_time + block_time * blocks.len() as u32;
        self.context.sleep(replay_time).await;
        let remaining_count = self.state.lock().dropped_delivery_count.checked_sub(1);
        match remaining_count {
            Some(count) => self.state.lock().dropped_delivery_count = count,
            None => self.apply_blocks(blocks),
        }
    }

    /// The stream of these tests carries whole certified segments.
    async fn deliver_stream(&self, message: Bytes) {
        let Ok(blocks) = decode::<Vec<FinalBlock>>(&message) else {
            return self
                .get_network()
                .reject_parent("its block stream is malformed");
        };
        if blocks
            .last()
            .is_none_or(|last| last.block.header.height <= self.get_height())
        {
            return;
        }
        let is_slow = !self.state.lock().replay_time.is_zero();
        if is_slow || blocks[0].block.header.height > self.get_height() + 1 {
            return self.get_network().request_catch_up();
        }
        self.get_network().publish_final(&blocks);
        self.apply_blocks(blocks);
    }

    async fn deliver_transactions(&self, transactions: Vec<SignedTransaction>) {
        let admission_time = self.state.lock().admission_time;
        self.context.sleep(admission_time).await;
        if self.local.borrow().is_producer {
            return self.state.lock().transactions.extend(transactions);
        }
        self.state.lock().relayed_count += transactions.len();
        while !self.get_network().forward_transactions(&transactions) {
            self.context.sleep(Duration::from_millis(10)).await;
        }
    }

    async fn get_snapshot_manifest(&self) -> Option<(u64, Bytes)> {
        // This host keeps no history after a snapshot, so it has none to serve.
        let can_serve = self.state.lock().installed_snapshot_height.is_none();
        can_serve.then(|| (self.get_height(), encode(&self.get_height()).into()))
    }

    async fn read_snapshot_part(&self, height: u64, index: u32) -> Option<Bytes> {
        self.state.lock().served_part_count += 1;
        let part_read_time = self.state.lock().part_read_time;
        self.context.sleep(part_read_time).await;
        Some(create_snapshot_part(height, index))
    }

    async fn begin_snapshot(&self, manifest: Bytes) -> Result<SnapshotInfo, SnapshotRejected> {
        let height = decode(&manifest).map_err(|error| SnapshotRejected(error.to_string()))?;
        self.state.lock().import = (height, 0);
        Ok(SnapshotInfo {
            height,
            part_count: SNAPSHOT_PART_COUNT,
        })
    }

    async fn import_snapshot_part(&self, index: u32, part: Bytes) -> Result<(), SnapshotRejected> {
        let (height, next_index) = &mut self.state.lock().import;
        assert_eq!(index, *next_index);
        *next_index += 1;
        if part == create_snapshot_part(*height, index) {
            Ok(())
        } else {
            Err(SnapshotRejected(format!("part {index} is corrupt")))
        }
    }

    async fn finish_snapshot(&self) -> Result<(), SnapshotRejected> {
        let (height, part_count) = self.state.lock().import;
        assert_eq!(part_count, SNAPSHOT_PART_COUNT);
        self.state.lock().installed_snapshot_height = Some(height);
        self.advance_status(&self.chain.lock().get_range(1, height));
        Ok(())
    }
}
