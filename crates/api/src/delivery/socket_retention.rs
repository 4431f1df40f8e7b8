//! Decides whether a stale node keeps its open sockets.
//!
//! A follower that applies blocks late still sends receipts on time, from certified blocks. Closing
//! its sockets would only add their reconnections and resends to its load.

use std::time::{Duration, Instant};

use crate::queries::final_head::FinalHead;
use crate::queries::state_source::StateSource;

/// How long a node that lags may be without a certified block above its state.
const LAG_GRACE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct SocketRetention {
    grace_end_time: Option<Instant>,
}

impl SocketRetention {
    /// Returns how long the sockets stay open if no further block arrives.
    pub fn compute_remaining_time(
        &mut self,
        source: &StateSource,
        head: &FinalHead,
        delivered_height: u64,
    ) -> Duration {
        let health = head.get_health();
        if !health.can_serve_sockets {
            return Duration::ZERO;
        }
        let (slot, age) = source.find_delivered_slot(head, delivered_height);
        let remaining_time = head.max_age.saturating_sub(age);
        // A gateway replaces a lagging follower itself, and others in its region share its followers.
        let is_gateway = source.get_upstream().is_some();
        if !health.is_lagging || slot > head.chain_state.header.slot || is_gateway {
            self.grace_end_time = None;
            return remaining_time;
        }
        let now = Instant::now();
        let end_time = self.grace_end_time.get_or_insert(now + LAG_GRACE_PERIOD);
        remaining_time.min(end_time.saturating_duration_since(now))
    }
}
