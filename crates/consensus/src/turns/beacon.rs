//! Tells the voters that this producer is building its block, until that block is due.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use commonware_p2p::Recipients;
use commonware_runtime::Clock;
use meterchain_platform::WallClock;
use meterchain_types::SLOT_DURATION_US;

use crate::control::{Body, ControlSender};

const BEACON_INTERVAL: Duration = Duration::from_millis(25);
/// A turn that starts less than this before a slot ends may seal after that slot's end: its parent
/// may be early, or it may follow a skipped view.
const MIN_TURN_US: u64 = 220_000;

#[derive(Clone)]
pub(crate) struct BeaconSender {
    pub control: ControlSender,
    pub wall_clock: Arc<dyn WallClock>,
}

impl BeaconSender {
    /// A leader that is late with its seal falls silent, like one that has stopped.
    pub async fn send_beacons(self, clock: Arc<impl Clock>, view: u64) -> Infallible {
        let (start_time, now_us) = (clock.current(), self.wall_clock.now_us());
        let earliest_end_us = now_us.saturating_add(MIN_TURN_US);
        let turn_us = MIN_TURN_US + (SLOT_DURATION_US - earliest_end_us % SLOT_DURATION_US);
        let mut elapsed = Duration::ZERO;
        while elapsed < Duration::from_micros(turn_us) {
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
