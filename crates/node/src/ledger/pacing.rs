//! Decides when a leader takes its next build step.
//!
//! Every chunk costs each node a signature check, several thread wake-ups and cold caches, so
//! chunks should be few. Only the last one delays finality, so steps shorten toward the seal.

use std::time::Duration;

const INITIAL_INTERVAL: Duration = Duration::from_millis(15);
const MIN_INTERVAL: Duration = Duration::from_millis(8);
const MAX_INTERVAL: Duration = Duration::from_millis(80);
/// The batch size that the interval adapts to. It stays below a producer's initial credit.
const TARGET_TRANSACTION_COUNT: u32 = 320;

pub(super) struct StepPacer {
    interval: Duration,
}

impl StepPacer {
    pub fn new() -> Self {
        Self {
            interval: INITIAL_INTERVAL,
        }
    }

    /// Returns the pause after a step that took `transaction_count` transactions and left none.
    pub fn compute_pause(
        &mut self,
        transaction_count: usize,
        time_until_seal: Duration,
    ) -> Duration {
        let proportional =
            self.interval * TARGET_TRANSACTION_COUNT / transaction_count.max(1) as u32;
        self.interval = proportional
            .min(self.interval * 2)
            .min(time_until_seal * 2 / 5)
            .clamp(MIN_INTERVAL, MAX_INTERVAL);
        self.interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn collect_pauses(transactions_per_ms: u128) -> Vec<Duration> {
        let (mut pacer, mut remaining) = (StepPacer::new(), Duration::from_millis(470));
        let mut pauses = vec![INITIAL_INTERVAL];
        while !remaining.is_zero() {
            let transaction_count = pauses.last().unwrap().as_millis() * transactions_per_ms;
            let pause = pacer
                .compute_pause(transaction_count as usize, remaining)
                .min(remaining);
            remaining -= pause;
            pauses.push(pause);
        }
        pauses
    }

    #[test]
    fn light_load_takes_few_steps_and_ends_with_a_short_one() {
        for transactions_per_ms in [0, 4] {
            let pauses = collect_pauses(transactions_per_ms);
            assert!(pauses.len() <= 14, "{pauses:?}");
            assert!(*pauses.last().unwrap() <= MIN_INTERVAL);
        }
    }

    #[test]
    fn heavy_load_keeps_batches_at_the_target_size() {
        assert!(
            collect_pauses(20)
                .iter()
                .all(|pause| pause.as_millis() * 20 <= TARGET_TRANSACTION_COUNT.into())
        );
    }
}
