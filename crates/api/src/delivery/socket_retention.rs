//! Decides whether a stale node keeps its open sockets.
//!
//! A follower that applies blocks late still sends receipts on time, from certified blocks. Closing
//! its sockets would only add their reconnections and resends to its load.

use std::time::{Duration, Instant};

use meterchain_types::SLOT_DURATION_US;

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
        let delivered = source.find_block_reference(head, delivered_height);
        let slot_count = delivered.map_or(0, |block| {
            block.slot.saturating_sub(head.chain_state.header.slot)
        });
        let lead = Duration::from_micros(slot_count.saturating_mul(SLOT_DURATION_US));
        let remaining_time = (head.max_age.saturating_add(lead)).saturating_sub(health.age);
        if !health.is_lagging || slot_count > 0 {
            self.grace_end_time = None;
            return remaining_time;
        }
        let now = Instant::now();
        let end_time = self.grace_end_time.get_or_insert(now + LAG_GRACE_PERIOD);
        remaining_time.min(end_time.saturating_duration_since(now))
    }
}
