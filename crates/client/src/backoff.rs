//! The growing pause between the attempts of a transaction that overloaded nodes refuse.

use std::time::{Duration, Instant};

use crate::ApiError;
use crate::client::RETRY_DELAY;

const MAX_DELAY: Duration = Duration::from_secs(5);
/// Clients that were refused together must not return together.
const MAX_JITTER_FACTOR: f64 = 1.5;

/// The pauses of one transaction or batch.
pub struct Backoff {
    previous_delay: Duration,
    deadline: Instant,
}

impl Backoff {
    /// No pause extends beyond `deadline`.
    pub fn new(deadline: Instant) -> Self {
        Self {
            previous_delay: Duration::ZERO,
            deadline,
        }
    }

    /// Returns the pause after a round of attempts that ended with `errors`. It is at least the shortest
    /// `retry_after_ms` among them, and doubles with each consecutive round that has one, up to 5 s.
    pub fn compute_delay<'a>(
        &mut self,
        errors: impl IntoIterator<Item = &'a ApiError>,
    ) -> Duration {
        let remaining = self.deadline.saturating_duration_since(Instant::now());
        let requested_delays_ms =
            (errors.into_iter()).filter_map(|error| error.details["retry_after_ms"].as_u64());
        let Some(delay_ms) = requested_delays_ms.min() else {
            self.previous_delay = Duration::ZERO;
            return RETRY_DELAY.min(remaining);
        };
        let doubled_delay = (2 * self.previous_delay).min(MAX_DELAY.div_f64(MAX_JITTER_FACTOR));
        self.previous_delay = Duration::from_millis(delay_ms).clamp(doubled_delay, MAX_DELAY);
        let max_delay = (self.previous_delay.mul_f64(MAX_JITTER_FACTOR)).min(MAX_DELAY);
        rand::random_range(self.previous_delay..=max_delay).min(remaining)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn create_error(delay_ms: Option<u64>) -> ApiError {
        ApiError {
            code: "mempool_full".into(),
            message: String::new(),
            retryable: true,
            details: json!({ "retry_after_ms": delay_ms }),
        }
    }

    #[test]
    fn delay_doubles_from_the_shortest_request_until_a_round_has_none() {
        let errors = [Some(900), Some(700), None].map(create_error);
        let mut backoff = Backoff::new(Instant::now() + Duration::from_secs(3_600));
        for _ in 0..20 {
            for expected_ms in [700..=1_050, 1_400..=2_100, 2_800..=4_200, 3_333..=5_000] {
                assert!(expected_ms.contains(&backoff.compute_delay(&errors).as_millis()));
            }
            assert_eq!(
                backoff.compute_delay(&[create_error(Some(9_000))]),
                MAX_DELAY
            );
            assert_eq!(backoff.compute_delay(&errors[2..]), RETRY_DELAY);
        }
    }

    #[test]
    fn delay_ends_at_the_deadline() {
        let remaining = Duration::from_millis(100);
        let mut backoff = Backoff::new(Instant::now() + remaining);
        for delay_ms in [Some(700), None] {
            assert!(backoff.compute_delay(&[create_error(delay_ms)]) <= remaining);
        }
    }
}
