//! The growing pause between the attempts of a transaction that overloaded nodes refuse.

use std::time::Duration;

use crate::ApiError;
use crate::client::RETRY_DELAY;

const MAX_DELAY: Duration = Duration::from_secs(5);

/// The pauses of one transaction or batch.
#[derive(Default)]
pub struct Backoff {
    previous_delay: Duration,
}

impl Backoff {
    /// Returns the pause after a round of attempts that ended with `errors`. It is at least the shortest
    /// `retry_after_ms` among them, and doubles with each consecutive round that has one.
    pub fn compute_delay<'a>(
        &mut self,
        errors: impl IntoIterator<Item = &'a ApiError>,
    ) -> Duration {
        let requested_delays_ms =
            (errors.into_iter()).filter_map(|error| error.details["retry_after_ms"].as_u64());
        let Some(delay_ms) = requested_delays_ms.min() else {
            self.previous_delay = Duration::ZERO;
            return RETRY_DELAY;
        };
        let delay = Duration::from_millis(delay_ms).max(2 * self.previous_delay);
        self.previous_delay = delay.min(MAX_DELAY);
        // Clients that were refused together must not return together.
        self.previous_delay.mul_f64(rand::random_range(1.0..1.5))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn delay_doubles_from_the_shortest_request_until_a_round_has_none() {
        let errors = [json!(900), json!(700), json!(null)].map(|delay_ms| ApiError {
            code: "mempool_full".into(),
            message: String::new(),
            retryable: true,
            details: json!({ "retry_after_ms": delay_ms }),
        });
        let mut backoff = Backoff::default();
        for _ in 0..2 {
            for min_delay_ms in [700, 1_400, 2_800, 5_000, 5_000] {
                let delay_ms = backoff.compute_delay(&errors).as_millis();
                assert!((min_delay_ms..=min_delay_ms * 3 / 2).contains(&delay_ms));
            }
            assert_eq!(backoff.compute_delay(&errors[2..]), RETRY_DELAY);
        }
    }
}
