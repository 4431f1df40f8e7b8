//! Asks the seeds whether archived blocks are of the live branch. A recovery can have abandoned them
//! without marking them, and a node that imported them would stop the producers with their certificates.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use meterchain_network::SeedAnswer;
use meterchain_storage::HistoryStore;
use tracing::warn;

/// How long a node waits for the first answer, because its seeds may be starting too.
const SEED_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Returns the seeds' answers about a height.
pub(super) type SeedQuery<'a> = &'a dyn Fn(u64) -> anyhow::Result<Vec<SeedAnswer>>;

pub(super) struct BranchCheck<'a> {
    history: HistoryStore,
    query_seeds: SeedQuery<'a>,
    /// Whether blocks need a seed that has them, and not only the absence of one that has others.
    needs_confirmation: bool,
    confirmed_heights: BTreeMap<u64, u64>,
    /// When the wait for an answer ends. The first query sets it.
    deadline: Option<Instant>,
}

impl<'a> BranchCheck<'a> {
    pub fn new(
        history: &HistoryStore,
        query_seeds: SeedQuery<'a>,
        needs_confirmation: bool,
    ) -> Self {
        Self {
            history: history.clone(),
            query_seeds,
            needs_confirmation,
            confirmed_heights: BTreeMap::new(),
            deadline: None,
        }
    }

    fn fetch_headers(&mut self, height: u64) -> anyhow::Result<Vec<SeedAnswer>> {
        let deadline = *self.deadline.get_or_insert(Instant::now() + SEED_TIMEOUT);
        loop {
            let headers = (self.query_seeds)(height)?;
            if headers
                .iter()
                .any(|answer| *answer != SeedAnswer::NotStored)
                || !self.needs_confirmation
                || Instant::now() >= deadline
            {
                return Ok(headers);
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Returns the height up to which the linked blocks that end at `last_height` may be imported.
    pub fn find_confirmed_height(&mut self, last_height: u64) -> anyhow::Result<u64> {
        if let Some(height) = self.confirmed_heights.get(&last_height) {
            return Ok(*height);
        }
        let (answers, mut confirmed_height) = (self.fetch_headers(last_height)?, 0);
        for answer in &answers {
            let SeedAnswer::Block(height, seed_id) = *answer else {
                continue;
            };
            match self.history.find_archived_id(height)? {
                None => {}
                Some(id) if id == seed_id => confirmed_height = confirmed_height.max(height),
                // The seeds that agree with the archive can be of the abandoned branch themselves.
                Some(_) if self.needs_confirmation => {
                    confirmed_height = 0;
                    break;
                }
                Some(id) => bail!(
                    "block {height} has id {id} in the archive and {seed_id} at a seed, so one of them is of an abandoned branch; to restore the archive's branch, stop that seed"
                ),
            }
        }
        if !self.needs_confirmation {
            ensure!(
                confirmed_height == last_height || !answers.contains(&SeedAnswer::NotStored),
                "a seed's chain is longer than the archive's, but no seed stores block {last_height}, so that can be of an abandoned branch; add a node that stores it to relay.seeds or, if no recovery has abandoned archived blocks, empty relay.seeds for this import"
            );
            confirmed_height = last_height;
        }
        if confirmed_height < last_height {
            warn!(
                "no seed has the archive's block {last_height}, or one has another, so it can be of an abandoned branch and the import ends by height {confirmed_height}; without running seeds, use `meterchain blocks import --from-archive`"
            );
        }
        self.confirmed_heights.insert(last_height, confirmed_height);
        Ok(confirmed_height)
    }
}
