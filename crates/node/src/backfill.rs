//! Fetches the blocks that a node which keeps every block lacks and its peers have.

use std::collections::BTreeSet;
use std::ops::Range;

use meterchain_network::{HistorySurvey, Network, Runtime};
use meterchain_storage::{BlockInserter, HistoryStore, TopicSource, intersect_ranges};
use meterchain_types::LocalFault;
use tokio::sync::mpsc;
use tracing::{info, warn};

/// Completes a history from the peers. Its steps compress and sync blocks without yielding.
pub struct PeerBackfill<E> {
    context: E,
    history: HistoryStore,
    /// The missing heights of the latest warning.
    reported_gaps: Vec<Range<u64>>,
}

impl<E: Runtime> PeerBackfill<E> {
    /// Returns a backfill of `history`.
    pub fn new(context: E, history: HistoryStore) -> Self {
        Self {
            context,
            history,
            reported_gaps: Vec::new(),
        }
    }

    /// Asks the peers for their ranges, fetches what the history lacks of them, and returns whether it
    /// has added a block. It sets the history's required height: the node is not ready while a peer has
    /// such a block.
    pub async fn run_step(
        &mut self,
        network: &Network,
        topics: Option<&dyn TopicSource>,
        is_stale: impl Fn() -> bool,
    ) -> Result<bool, LocalFault> {
        let first_height = self.history.get_first_height()?.unwrap_or(0);
        let gaps = self.history.list_missing_heights();
        let Some((first_gap, last_gap)) = gaps.first().zip(gaps.last()) else {
            // A damaged pack can keep two ranges apart.
            self.history.set_required_height(first_height);
            return Ok(false);
        };
        let heights = first_gap.start..last_gap.end;
        let survey = network.survey_histories(&self.context, heights).await;
        let mut attempted_heights = BTreeSet::new();
        for offered in survey.list_ranges() {
            for gap in self.history.list_missing_heights() {
                let heights = intersect_ranges(&gap, &offered);
                if !heights.is_empty() && attempted_heights.insert(heights.start) {
                    self.history.set_required_height(0);
                    let next_height = self.fetch_range(network, &survey, heights, topics).await?;
                    attempted_heights.insert(next_height);
                }
            }
        }
        if self.history.list_missing_heights() != gaps {
            self.history.join_earlier_blocks(topics)?;
            if self.history.get_first_height()? == Some(0) {
                info!("the history is complete");
            }
            return Ok(true);
        }
        if !attempted_heights.is_empty() {
            warn!(
                ?attempted_heights,
                "a peer reports blocks that this node lacks, but supplies none"
            );
        } else if survey.has_answers() {
            // A stale node can be cut off from the peers that have them.
            if !is_stale() {
                self.history.set_required_height(first_height);
            }
            if self.reported_gaps != gaps {
                warn!(
                    missing_heights = ?gaps,
                    "this node keeps every block, but no reachable peer has these; it continues to search"
                );
                self.reported_gaps = gaps;
            }
        }
        Ok(false)
    }

    /// Stores the blocks of `heights` until no peer supplies the next one, and returns its height.
    async fn fetch_range(
        &self,
        network: &Network,
        survey: &HistorySurvey,
        heights: Range<u64>,
        topics: Option<&dyn TopicSource>,
    ) -> Result<u64, LocalFault> {
        let ((sender, mut batches), mut next_height) = (mpsc::channel(1), heights.start);
        let (network, survey) = (network.clone(), survey.clone());
        self.context.child("download").spawn(|context| async move {
            (network.fetch_earlier_blocks(context, survey, heights, sender)).await;
        });
        let mut inserter = BlockInserter::new(&self.history);
        while let Some(blocks) = batches.recv().await {
            for block in blocks {
                inserter.insert_block(&block, topics)?;
                next_height = block.block.header.height + 1;
            }
        }
        inserter.commit_pack()?;
        Ok(next_height)
    }
}
