//! Asks the seeds whether archived blocks are of the live branch. A recovery can have abandoned them
//! without marking them, and a node that imported them would stop the producers with their certificates.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::bail;
use meterchain_storage::HistoryStore;
use meterchain_types::SignedHeader;
use tracing::warn;

/// How long a node waits for the first answer, because its seeds may be starting too.
const SEED_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Returns each answering seed's header at a height, or its last one if that is lower.
pub(super) type SeedQuery<'a> = &'a dyn Fn(u64) -> anyhow::Result<Vec<Arc<SignedHeader>>>;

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

    fn fetch_headers(&mut self, height: u64) -> anyhow::Result<Vec<Arc<SignedHeader>>> {
        let deadline = *self.deadline.get_or_insert(Instant::now() + SEED_TIMEOUT);
        loop {
            let headers = (self.query_seeds)(height)?;
            if !headers.is_empty() || !self.needs_confirmation || Instant::now() >= deadline {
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
        let mut confirmed_height = if self.needs_confirmation {
            0
        } else {
            last_height
        };
        for header in self.fetch_headers(last_height)? {
            match self.history.find_archived_id(header.height)? {
                None => {}
                Some(id) if id == header.id() => {
                    confirmed_height = confirmed_height.max(header.height)
                }
                // The seeds that agree with the archive can be of the abandoned branch themselves.
                Some(_) if self.needs_confirmation => {
                    confirmed_height = 0;
                    break;
                }
                Some(id) => bail!(
                    "block {} has id {id} in the archive and {} at a seed, so one of them is of an abandoned branch; to restore the archive's branch, stop that seed",
                    header.height,
                    header.id()
                ),
            }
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
