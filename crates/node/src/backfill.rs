//! Fetches what a snapshot has left out and the peers have: the calls of digests, and on a node that
//! keeps every block, the earlier blocks.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use meterchain_network::{HistorySurvey, Network, Runtime};
use meterchain_storage::{BlockInserter, HistoryStore, TopicSource, intersect_ranges};
use meterchain_types::{FinalBlock, LocalFault};
use tokio::sync::mpsc;
use tracing::{info, warn};

const SEARCH_INTERVAL: Duration = Duration::from_secs(30);

/// Completes a history from the peers. Its steps compress and sync blocks without yielding.
pub struct PeerBackfill<E> {
    context: E,
    history: HistoryStore,
    /// The missing heights of the latest warning.
    reported_gaps: Vec<Range<u64>>,
    /// Calls that no peer had are not requested again before this time.
    call_search_time: SystemTime,
    /// The same for the blocks that would prove a range.
    proof_search_time: SystemTime,
}

impl<E: Runtime> PeerBackfill<E> {
    /// Returns a backfill of `history`.
    pub fn new(context: E, history: HistoryStore) -> Self {
        Self {
            context,
            history,
            reported_gaps: Vec::new(),
            call_search_time: SystemTime::UNIX_EPOCH,
            proof_search_time: SystemTime::UNIX_EPOCH,
        }
    }

    /// Returns whether the history lacks the calls of a digest, and a search for them is due.
    pub fn is_call_search_due(&self) -> bool {
        self.history.awaits_digest_calls()
            || (self.context.current() >= self.call_search_time
                && !self.history.list_missing_digests().is_empty())
    }

    /// Asks the peers for the calls that the history lacks of the final state's digests.
    pub async fn fetch_digest_calls(
        &mut self,
        network: &Network,
        is_stale: impl Fn() -> bool,
    ) -> Result<(), LocalFault> {
        let requested_ids = self.history.list_missing_digests();
        let is_conclusive = network.fetch_digest_calls(&self.context).await?;
        self.call_search_time = self.context.current() + SEARCH_INTERVAL;
        // A stale node can be cut off from the peers that have them.
        if is_conclusive && !is_stale() {
            self.history.record_unavailable_calls(&requested_ids);
            if let [id, others @ ..] = &self.history.list_missing_digests()[..] {
                warn!(
                    %id,
                    other_count = others.len(),
                    "no reachable peer has the owed calls of this transaction, which a retry needs; the node continues to search"
                );
            }
        }
        Ok(())
    }

    /// Asks the peers for the last block of each range that the history withholds, because it may be of
    /// another branch.
    pub async fn prove_ranges(&mut self, network: &Network) -> Result<(), LocalFault> {
        let heights = self.history.list_unproven_heights();
        if heights.is_empty() || self.context.current() < self.proof_search_time {
            return Ok(());
        }
        for height in heights {
            let survey = network
                .survey_histories(&self.context, height..height + 1)
                .await;
            if !survey.has_answers() {
                return Ok(());
            }
            self.proof_search_time = self.context.current() + SEARCH_INTERVAL;
            if (survey.list_ranges().iter()).any(|offered| offered.contains(&height))
                && let Some(blocks) = self
                    .download_blocks(network, &survey, height..height + 1)
                    .recv()
                    .await
                && let Some(first) = blocks.first()
            {
                self.history.confirm_block(&first.block.header)?;
            }
        }
        if let Some(height) = self.history.list_unproven_heights().first() {
            warn!(
                height,
                "withholding the blocks up to this height, because a recovery of release 0.4.0 or earlier can have abandoned them and no reachable peer has the same last one"
            );
        }
        Ok(())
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
        let mut next_height = heights.start;
        let mut batches = self.download_blocks(network, survey, heights);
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

    /// Starts a download of `heights`, which ends with the returned receiver.
    fn download_blocks(
        &self,
        network: &Network,
        survey: &HistorySurvey,
        heights: Range<u64>,
    ) -> mpsc::Receiver<Vec<FinalBlock>> {
        let ((sender, batches), network, survey) =
            (mpsc::channel(1), network.clone(), survey.clone());
        self.context.child("download").spawn(|context| async move {
            (network.fetch_earlier_blocks(context, survey, heights, sender)).await;
        });
        batches
    }
}
