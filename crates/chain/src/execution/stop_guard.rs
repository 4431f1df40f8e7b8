//! Decides at which checkpoints a producer may end a run as `time_exceeded`.
//!
//! Validators cannot check real time. The answer therefore depends only on what every node counts,
//! and it is no wherever a run cannot have been slow enough to cost a slot.

use meterchain_metering::TimeStop;
use meterchain_types::{EngineRules, ErrorCode, TimeRules};

pub(super) struct StopGuard {
    rules: &'static TimeRules,
    /// Whether no stop is valid within the reservation of an action that has drawn.
    pub protects_draws: bool,
    has_large_memory: bool,
    /// A callee of a deferred call can be the player's, so no stop may depend on it.
    is_in_deferred_calls: bool,
}

impl StopGuard {
    /// Returns `None` if no run can end as `time_exceeded` under `rules`.
    pub fn new(rules: &'static EngineRules) -> Option<Self> {
        Some(Self {
            protects_draws: rules.draw_limits.is_some(),
            ..Self::from_time_rules(rules.time.as_ref()?)
        })
    }

    pub fn from_time_rules(rules: &'static TimeRules) -> Self {
        Self {
            rules,
            protects_draws: false,
            has_large_memory: false,
            is_in_deferred_calls: false,
        }
    }

    pub fn record_memory_size(&mut self, page_count: u64) {
        self.has_large_memory |= page_count > self.rules.small_memory_pages;
    }

    pub fn begin_deferred_calls(&mut self) {
        self.is_in_deferred_calls = true;
    }

    /// Fails a deferred call that would wait for the disk more often than an ordinary run does.
    pub fn check_cold_keys(&self, cold_key_count: u32) -> Result<(), ErrorCode> {
        if self.is_in_deferred_calls && cold_key_count >= self.rules.ordinary_cold_key_count {
            return Err(ErrorCode::ResourcesExceeded);
        }
        Ok(())
    }

    pub fn classify_checkpoint(
        &self,
        fuel: u64,
        reserved_fuel: u64,
        cold_key_count: u32,
    ) -> TimeStop {
        let protected = match self.has_large_memory {
            true => self.rules.large_memory,
            false => self.rules.small_memory,
        };
        if self.is_in_deferred_calls {
            TimeStop::Forbidden
        } else if cold_key_count > self.rules.ordinary_cold_key_count {
            TimeStop::ManyColdKeys
        } else if fuel > (reserved_fuel.min(protected.reserved)).max(protected.ordinary) {
            TimeStop::MuchFuel
        } else {
            TimeStop::Forbidden
        }
    }
}
