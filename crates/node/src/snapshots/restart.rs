//! What a writer that restarts itself to import from its archive tells its next process.

use std::sync::OnceLock;

const VARIABLE: &str = "METERCHAIN_RESTART";
/// How many searches for a peer with its next block a writer awaits, in case one is restarting.
const MIN_PEER_SEARCHES: u32 = 8;
/// Each restart that did not reach the peers' blocks multiplies that number, up to about six minutes.
const BACKOFF_FACTOR: u32 = 4;
const MAX_PEER_SEARCHES: u32 = 128;

static REQUESTED_RESTART: OnceLock<Restart> = OnceLock::new();

/// A request to restart the process.
pub struct Restart {
    /// The searches that preceded this restart.
    pub search_count: u32,
}

impl Restart {
    /// Returns the restart that started this process.
    pub fn read_previous() -> Option<Self> {
        let search_count = std::env::var(VARIABLE).ok()?.parse().ok()?;
        Some(Self { search_count })
    }

    pub(crate) fn record_request(self) {
        REQUESTED_RESTART.get_or_init(|| self);
    }

    /// Returns the environment variable for the next process.
    pub fn encode_request() -> Option<(&'static str, String)> {
        Some((VARIABLE, REQUESTED_RESTART.get()?.search_count.to_string()))
    }

    /// Returns the searches before the next restart. `has_progressed` tells whether peers have supplied
    /// a block since the `previous` one.
    pub fn compute_search_count(previous: Option<Self>, has_progressed: bool) -> u32 {
        let previous = previous.filter(|_| !has_progressed);
        (previous.map_or(0, |restart| {
            restart.search_count.saturating_mul(BACKOFF_FACTOR)
        }))
        .clamp(MIN_PEER_SEARCHES, MAX_PEER_SEARCHES)
    }
}

#[cfg(test)]
mod tests {
    use super::Restart;

    #[test]
    fn restarts_back_off_until_peers_supply_a_block() {
        let mut previous = None;
        let search_counts = [false, false, false, false, true].map(|has_progressed| {
            let search_count = Restart::compute_search_count(previous.take(), has_progressed);
            previous = Some(Restart { search_count });
            search_count
        });
        assert_eq!(search_counts, [8, 32, 128, 128, 8]);
    }
}
