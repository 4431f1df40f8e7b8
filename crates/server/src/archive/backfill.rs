//! Fetches the blocks that a snapshot has skipped, on a node that keeps every block.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use meterchain_api::Api;
use meterchain_network::{Network, PrunedPeer, Runtime};
use meterchain_storage::{HistoryStore, TopicSource};
use meterchain_types::FinalBlock;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tracing::{info, warn};

use super::start_thread;

/// The pause between searches for blocks that no peer has doubles within this range.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(300);

pub(crate) struct Backfiller<E> {
    pub context: E,
    /// The Tokio runtime of `context`.
    pub runtime: Handle,
    /// It is set once the node runs.
    pub network: Arc<OnceLock<Network>>,
    pub history: HistoryStore,
    pub api: Api,
}

/// The blocks that a task of the network layer is fetching.
struct Download {
    batches: mpsc::Receiver<Vec<FinalBlock>>,
    blocks: VecDeque<FinalBlock>,
    result: oneshot::Receiver<Result<(), PrunedPeer>>,
}

impl Download {
    /// Returns the block at `height`, which is above those of earlier calls.
    fn receive_block(&mut self, height: u64) -> Option<FinalBlock> {
        loop {
            match self.blocks.pop_front() {
                Some(block) if block.block.header.height < height => {}
                Some(block) => return Some(block),
                None => self.blocks = self.batches.blocking_recv()?.into(),
            }
        }
    }
}

impl<E: Runtime> Backfiller<E> {
    /// From now on the node is ready only with every block that its peers have. Without `has_seeds`, it
    /// knows of no such peer until one supplies a block.
    pub fn start_thread(self, has_seeds: bool) -> io::Result<()> {
        if has_seeds {
            self.history.set_required_height(0);
        }
        let (mut search_time, mut search_interval) = (Instant::now(), MIN_SEARCH_INTERVAL);
        let step = move || {
            let (Some(network), true) = (self.network.get(), Instant::now() >= search_time) else {
                return Ok(false);
            };
            let Some(mut heights) = self.history.find_backfill_heights()? else {
                return Ok(false);
            };
            let topics = self.api.get_topic_source();
            if topics.get_height() < heights.end {
                return Ok(false);
            }
            while let Some(peer) = self.prepend_blocks(network, heights.clone(), &topics)? {
                if !(heights.start + 1..heights.end).contains(&peer.first_height) {
                    warn!(
                        first_height = heights.end,
                        "this node keeps every block, but no reachable peer has those before its first; it continues to search"
                    );
                    search_time = Instant::now() + search_interval;
                    // A stale node can be cut off from the peers that have them.
                    if !self.api.is_stale() {
                        self.history.set_required_height(heights.end);
                        search_interval = (search_interval * 2).min(MAX_SEARCH_INTERVAL);
                    }
                    return Ok(false);
                }
                heights.start = peer.first_height;
            }
            search_interval = MIN_SEARCH_INTERVAL;
            self.history.set_required_height(0);
            if self.history.find_backfill_heights()?.is_none() {
                info!("the history is complete");
            }
            Ok(true)
        };
        start_thread(None, "backfill", "cannot fetch earlier blocks", step)
    }

    /// Returns the peer with the oldest block if none has the first of `heights` that the node lacks.
    fn prepend_blocks(
        &self,
        network: &Network,
        heights: Range<u64>,
        topics: &dyn TopicSource,
    ) -> anyhow::Result<Option<PrunedPeer>> {
        let (mut download, archived) = (None, self.history.with_archive());
        let fetch_block = |height| {
            if download.is_none()
                && let Ok(Some(block)) = archived.read_block(height)
            {
                return Some(block);
            }
            (download.get_or_insert_with(|| self.start_download(network, height..heights.end)))
                .receive_block(height)
        };
        let result = (self.history).prepend_blocks(heights.clone(), fetch_block, Some(topics));
        if result.is_err()
            && let Some(download) = download
        {
            drop(download.batches);
            if let Ok(Err(peer)) = download.result.blocking_recv() {
                return Ok(Some(peer));
            }
        }
        Ok(result.map(|()| None)?)
    }

    fn start_download(&self, network: &Network, heights: Range<u64>) -> Download {
        let ((sender, batches), (reply, result)) = (mpsc::channel(1), oneshot::channel());
        let (network, _runtime) = (network.clone(), self.runtime.enter());
        self.context.child("download").spawn(|context| async move {
            let _ = reply.send(network.fetch_earlier_blocks(context, heights, sender).await);
        });
        Download {
            batches,
            blocks: VecDeque::new(),
            result,
        }
    }
}
