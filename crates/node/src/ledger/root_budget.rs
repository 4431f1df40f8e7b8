//! Bounds the state hashing that a leader leaves for the seal.
//!
//! A write to a row on disk costs far more to hash than to execute. Hashing such writes during the
//! slot makes the block smaller instead of late.

/// More than 2,000 `arcade` transactions make, so that a usual block is hashed once.
const INITIAL_WRITE_COUNT: u64 = 6_144;
const MIN_WRITE_COUNT: u64 = 1_024;
const TARGET_HASHING_TIME_US: u64 = 50_000;

/// How many writes may be unhashed, adapted to the measured cost of hashing.
pub(super) struct RootBudget {
    max_write_count: u64,
}

impl RootBudget {
    pub fn new() -> Self {
        Self {
            max_write_count: INITIAL_WRITE_COUNT,
        }
    }

    pub fn is_exceeded(&self, write_count: u64) -> bool {
        write_count > self.max_write_count
    }

    pub fn record_hashing(&mut self, write_count: u64, elapsed_us: u64) {
        self.max_write_count =
            (write_count * TARGET_HASHING_TIME_US / elapsed_us.max(1)).max(MIN_WRITE_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_follows_the_cost_of_a_write() {
        let mut budget = RootBudget::new();
        for (elapsed_us, expected_limit) in [(8_000, 50_000), (200_000, 2_000), (u64::MAX, 1_024)] {
            budget.record_hashing(8_000, elapsed_us);
            assert!(!budget.is_exceeded(expected_limit));
            assert!(budget.is_exceeded(expected_limit + 1));
        }
    }
}
