//! A duty-cycle limit, which leaves the processor and the worker pool to replay during a flood.

use std::time::Duration;

/// The work that may run without a pause after an idle period.
const BURST_US: u64 = 100_000;
/// Caps what one batch is charged, so that a clock step or SIGSTOP causes no long pause.
const MAX_CHARGE_US: u64 = 100_000;

/// A leaky bucket of busy time.
pub(crate) struct CpuBudget {
    busy_percent: u64,
    level_us: u64,
    updated_at_us: u64,
}

impl CpuBudget {
    pub fn new(busy_percent: u8) -> Self {
        Self {
            busy_percent: busy_percent.into(),
            level_us: 0,
            updated_at_us: 0,
        }
    }

    /// Records `busy_us` of work that ended at `end_us`, and returns the pause that must follow it.
    pub fn charge_work(&mut self, busy_us: u64, end_us: u64) -> Duration {
        let drained_us = end_us
            .saturating_sub(self.updated_at_us)
            .saturating_mul(self.busy_percent)
            / 100;
        let charge_us = busy_us.min(MAX_CHARGE_US);
        self.level_us = (self.level_us + charge_us)
            .saturating_sub(drained_us)
            .min(BURST_US + MAX_CHARGE_US);
        self.updated_at_us = end_us;
        Duration::from_micros(self.level_us.saturating_sub(BURST_US) * 100 / self.busy_percent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn continuous_work_converges_to_the_configured_share() {
        for busy_percent in [10, 50, 100] {
            let mut budget = CpuBudget::new(busy_percent);
            let mut now_us = 0;
            for _ in 0..10_000 {
                now_us += 5_000 + budget.charge_work(5_000, now_us + 5_000).as_micros() as u64;
            }
            assert_eq!(50_000_000 * 100 / now_us, u64::from(busy_percent));
        }
    }

    #[test]
    fn clock_steps_cause_no_pause() {
        let mut budget = CpuBudget::new(50);
        assert_eq!(budget.charge_work(u64::MAX, u64::MAX), Duration::ZERO);
        assert_eq!(budget.charge_work(0, 0), Duration::ZERO);
    }
}
