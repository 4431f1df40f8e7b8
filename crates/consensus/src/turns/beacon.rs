//! Tells the voters that this producer is building its block, until that block is due.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use commonware_p2p::Recipients;
use commonware_runtime::Clock;
use meterchain_leader::timing::{BEACON_INTERVAL, MAX_LATE_BUILD_TIME, SLOT};
use meterchain_platform::WallClock;
use meterchain_types::SLOT_DURATION_US;

use crate::control::{Body, ControlSender};

#[derive(Clone)]
pub(crate) struct BeaconSender {
    pub control: ControlSender,
    pub wall_clock: Arc<dyn WallClock>,
}

impl BeaconSender {
    /// A leader that is late with its seal falls silent, like one that has stopped.
    pub async fn send_beacons(self, clock: Arc<impl Clock>, view: u64) -> Infallible {
        let (start_time, now_us) = (clock.current(), self.wall_clock.now_us());
        // A turn that starts shortly before a slot ends may seal after it, or be for the next slot.
        let earliest_end_us = now_us.saturating_add(MAX_LATE_BUILD_TIME.as_micros() as u64);
        let turn_time =
            MAX_LATE_BUILD_TIME + SLOT - Duration::from_micros(earliest_end_us % SLOT_DURATION_US);
        let mut elapsed = Duration::ZERO;
        while elapsed < turn_time {
            clock.sleep(BEACON_INTERVAL).await;
            elapsed = clock
                .current()
                .duration_since(start_time)
                .unwrap_or_default();
            let elapsed_ms = elapsed.as_millis() as u32;
            self.control
                .send(&Recipients::All, Body::Beacon { view, elapsed_ms });
        }
        std::future::pending().await
    }
}
