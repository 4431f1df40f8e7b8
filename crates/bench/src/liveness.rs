//! When a player probes its node and when it leaves it: the rules and default timeouts of
//! `sdk/typescript/src/socket.ts`.

use std::time::{Duration, Instant};

/// A result or a block normally arrives within this time.
const PROBE_DELAY: Duration = Duration::from_millis(600);
/// Covers a stall of the node's host.
const PROBE_TIMEOUT: Duration = Duration::from_millis(350);
pub(crate) const MAX_BLOCK_AGE: Duration = Duration::from_millis(900);
/// Covers the chain's own gaps, at a node that has a path to a quorum.
const MAX_CONNECTED_BLOCK_AGE: Duration = Duration::from_millis(3_000);
const IDLE_PROBE_DELAY: Duration = Duration::from_secs(15);
const MAX_TIMEOUT_FACTOR: u32 = 4;

/// The timer of one connection.
pub(crate) struct Liveness {
    /// The connections that have failed since the latest result or block. It scales the timeouts.
    pub failure_count: u32,
    /// An upper bound of the round trip.
    handshake_duration: Duration,
    deadline: Instant,
    is_probing: bool,
}

impl Liveness {
    pub fn new(failure_count: u32, handshake_duration: Duration, now: Instant) -> Self {
        Self {
            failure_count,
            handshake_duration,
            deadline: now + IDLE_PROBE_DELAY,
            is_probing: false,
        }
    }

    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    /// Handles the deadline. Returns whether to send a probe; otherwise the node has failed.
    pub fn start_probe(&mut self, now: Instant) -> bool {
        self.deadline = now + self.scale_timeout(PROBE_TIMEOUT) + self.handshake_duration;
        !std::mem::replace(&mut self.is_probing, true)
    }

    pub fn record_request(&mut self, now: Instant) {
        self.advance_probe(now + self.scale_timeout(PROBE_DELAY));
    }

    /// Any message answers a probe, but only one with `is_progress` postpones the next.
    pub fn record_message(&mut self, is_progress: bool, is_waiting: bool, now: Instant) {
        if is_progress {
            self.failure_count = 0;
        }
        if std::mem::take(&mut self.is_probing) || is_progress || !is_waiting {
            self.restart_timer(is_waiting, now);
        }
    }

    /// Returns whether a player stays at a node whose latest block has `age`.
    pub fn record_status(
        &mut self,
        age: Duration,
        is_connected: bool,
        is_waiting: bool,
        now: Instant,
    ) -> bool {
        self.is_probing = false;
        self.restart_timer(is_waiting, now);
        if !is_waiting {
            return true;
        }
        let max_age = match is_connected && age >= self.scale_timeout(MAX_BLOCK_AGE) {
            true => MAX_CONNECTED_BLOCK_AGE,
            false => MAX_BLOCK_AGE,
        };
        let remaining = self.scale_timeout(max_age).saturating_sub(age);
        self.advance_probe(now + remaining);
        !remaining.is_zero()
    }

    /// Continues with a node that has failed a check, because no other is better. The timeouts do not
    /// grow, so that the player leaves soon after one is.
    pub fn keep_connection(&mut self, now: Instant) {
        self.is_probing = false;
        self.restart_timer(true, now);
    }

    fn restart_timer(&mut self, is_waiting: bool, now: Instant) {
        self.deadline = match is_waiting {
            true => now + self.scale_timeout(PROBE_DELAY),
            false => now + IDLE_PROBE_DELAY,
        };
    }

    fn advance_probe(&mut self, time: Instant) {
        if !self.is_probing {
            self.deadline = self.deadline.min(time);
        }
    }

    fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout * (self.failure_count + 1).min(MAX_TIMEOUT_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how long a player waits at a node whose last block was 200 ms before the request.
    fn measure_wait_ms(failure_count: u32, is_connected: Option<bool>) -> u128 {
        let start = Instant::now();
        let mut liveness = Liveness::new(failure_count, Duration::from_millis(10), start);
        liveness.record_request(start);
        loop {
            let now = liveness.get_deadline();
            let age = now - start + Duration::from_millis(200);
            if !liveness.start_probe(now)
                || is_connected.is_some_and(|value| !liveness.record_status(age, value, true, now))
            {
                return (now - start).as_millis();
            }
        }
    }

    #[test]
    fn player_leaves_a_frozen_or_lagging_node_when_the_typescript_client_does() {
        assert_eq!(measure_wait_ms(0, None), 960);
        assert_eq!(measure_wait_ms(0, Some(false)), 700);
        assert_eq!(measure_wait_ms(0, Some(true)), 2_800);
        assert_eq!(measure_wait_ms(1, Some(false)), 1_600);
    }
}
