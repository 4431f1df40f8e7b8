//! Bounds the CPU time spent on transactions that the mempool has no room for.
//!
//! An individual refusal requires decoding, hashing and checking the transaction. Beyond a rate of
//! those, the connections that cause them have whole requests refused before they are parsed.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Unused budget accumulates for this long.
const BURST_DURATION: Duration = Duration::from_secs(4);
/// How long after a refusal its connection is subject to the budget. It equals `Retry-After`.
const ATTRIBUTION_DURATION: Duration = Duration::from_secs(1);

/// A token bucket for all connections. Refusals are charged after the fact, so it can be overdrawn.
pub struct RefusalBudget {
    refusal_cost: Duration,
    /// When the bucket is full again.
    refill_time: Mutex<Instant>,
}

/// When a transaction of one connection was last refused for lack of room.
#[derive(Default)]
pub struct LastRefusal(Mutex<Option<Instant>>);

impl RefusalBudget {
    pub fn new(refusals_per_second: NonZeroU32, now: Instant) -> Self {
        Self {
            refusal_cost: Duration::from_secs(1) / refusals_per_second.get(),
            refill_time: Mutex::new(now),
        }
    }

    pub fn charge_refusals(&self, last_refusal: &LastRefusal, refusal_count: u32, now: Instant) {
        if refusal_count > 0 {
            *last_refusal.0.lock() = Some(now);
            let mut refill_time = self.refill_time.lock();
            *refill_time = now.max(*refill_time) + self.refusal_cost * refusal_count;
        }
    }

    /// Returns whether a request on the connection of `last_refusal` must be refused unparsed.
    pub fn should_shed_request(&self, last_refusal: &LastRefusal, now: Instant) -> bool {
        let refusal_time = *last_refusal.0.lock();
        refusal_time.is_some_and(|time| now < time + ATTRIBUTION_DURATION)
            && *self.refill_time.lock() > now + BURST_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: NonZeroU32 = NonZeroU32::new(1_000).unwrap();

    #[test]
    fn individual_refusals_are_limited_to_the_rate_and_the_burst() {
        let start = Instant::now();
        let (budget, connection) = (RefusalBudget::new(RATE, start), LastRefusal::default());
        let mut refusal_count = 0;
        for now in (0..10_000).map(|elapsed_ms| start + Duration::from_millis(elapsed_ms)) {
            if !budget.should_shed_request(&connection, now) {
                budget.charge_refusals(&connection, 100, now);
                refusal_count += 100;
            }
        }
        assert_eq!(refusal_count, 14_000);
    }

    #[test]
    fn only_recently_refused_connections_are_shed() {
        let now = Instant::now();
        let budget = RefusalBudget::new(RATE, now);
        let [flooding, other]: [LastRefusal; 2] = Default::default();
        budget.charge_refusals(&flooding, 100_000, now);
        budget.charge_refusals(&other, 0, now);
        assert!(budget.should_shed_request(&flooding, now));
        assert!(!budget.should_shed_request(&other, now));
        assert!(!budget.should_shed_request(&flooding, now + ATTRIBUTION_DURATION));
    }
}
