//! Decides when a leader takes its next build step.
//!
//! Every chunk costs each node a signature check, several thread wake-ups and cold caches, so
//! chunks should be few. Only the last one delays finality, so steps shorten toward the seal.

use std::time::Duration;

use meterchain_chain::BlockBuilder;
use meterchain_platform::WallClock;
use meterchain_types::{BlockEntry, LocalFault, SignedTransaction};

const INITIAL_INTERVAL: Duration = Duration::from_millis(15);
const MIN_INTERVAL: Duration = Duration::from_millis(8);
const MAX_INTERVAL: Duration = Duration::from_millis(80);
/// The batch size that the interval adapts to. It stays below a producer's initial credit.
const TARGET_TRANSACTION_COUNT: u32 = 320;
/// A batch is streamed in slices of this execution time. Voters that could start only after a whole
/// slow batch would time out, and so would those of every later leader with the same transactions.
const MAX_SLICE_TIME_US: u64 = 25_000;
/// The rest of a batch is left to the next leader once the seal is overdue by this much.
const MAX_SEAL_DELAY_US: u64 = 25_000;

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

/// Executes and removes the first of `transactions`. It empties them if the block must end.
pub(super) fn execute_slice<'a>(
    builder: &'a mut BlockBuilder,
    transactions: &mut &[SignedTransaction],
    clock: &dyn WallClock,
    seal_time_us: u64,
) -> Result<&'a [BlockEntry], LocalFault> {
    let end_us = clock.now_us().saturating_add(MAX_SLICE_TIME_US);
    let (entries, remaining) = builder.execute_until(transactions, || clock.now_us() >= end_us)?;
    let is_overdue = clock.now_us().saturating_sub(seal_time_us) >= MAX_SEAL_DELAY_US;
    *transactions = if is_overdue { &[] } else { remaining };
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use meterchain_testkit::{TestChain, create_scripted_clocks};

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
    fn slow_batch_is_sliced_and_ends_at_an_overdue_seal() {
        let chain = TestChain::default();
        let batch: Vec<_> = (0..20).map(|_| chain.sign_roll("player0")).collect();
        for (step_us, expected_lengths) in [(1, vec![20]), (10_000, vec![3, 3, 3])] {
            let clock =
                create_scripted_clocks((0..100).map(|index| index * step_us).collect(), vec![0])
                    .wall;
            let seal_time_us = clock.now_us() + 100_000;
            let (mut builder, mut transactions, mut lengths) =
                (chain.start_block(), &batch[..], Vec::new());
            while !transactions.is_empty() {
                lengths.push(
                    execute_slice(&mut builder, &mut transactions, &*clock, seal_time_us)
                        .unwrap()
                        .len(),
                );
            }
            assert_eq!(lengths, expected_lengths);
        }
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
