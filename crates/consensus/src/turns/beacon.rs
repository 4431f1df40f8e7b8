//! Tells the voters that this producer is building its block, until that block is due.

use std::sync::Arc;
use std::time::Duration;

use commonware_p2p::Recipients;
use commonware_runtime::Clock;
use meterchain_platform::WallClock;
use meterchain_types::SLOT_DURATION_US;
use meterchain_types::timing::{BEACON_INTERVAL, MAX_LATE_BUILD_TIME, SLOT, STORE_TIME};

use crate::control::{Body, ControlSender};

#[derive(Clone)]
pub(crate) struct BeaconSender {
    pub control: ControlSender,
    pub wall_clock: Arc<dyn WallClock>,
}

impl BeaconSender {
    /// Sends beacons until `proposal` resolves. A leader that is late with its seal falls silent,
    /// like one that has stopped. If `proposal` returns true, the beacons continue while the
    /// leader's vote is synced, until `is_view_over`.
    pub async fn send_beacons(
        self,
        clock: impl Clock,
        view: u64,
        proposal: impl Future<Output = bool>,
        is_view_over: impl Fn() -> bool,
    ) {
        let start_time = clock.current();
        let get_elapsed = || {
            clock
                .current()
                .duration_since(start_time)
                .unwrap_or_default()
        };
        let send_until = |end_time: Duration| {
            let (clock, control, is_view_over) = (&clock, &self.control, &is_view_over);
            async move {
                while get_elapsed() < end_time && !is_view_over() {
                    let elapsed_ms = get_elapsed().as_millis() as u32;
                    control.send(&Recipients::All, Body::Beacon { view, elapsed_ms });
                    clock.sleep(BEACON_INTERVAL).await;
                }
            }
        };
        // A turn that starts shortly before a slot ends may seal after it, or be for the next slot.
        let earliest_end_us =
            (self.wall_clock.now_us()).saturating_add(MAX_LATE_BUILD_TIME.as_micros() as u64);
        let turn_time =
            MAX_LATE_BUILD_TIME + SLOT - Duration::from_micros(earliest_end_us % SLOT_DURATION_US);
        let beacons = async {
            clock.sleep(BEACON_INTERVAL).await;
            send_until(turn_time + BEACON_INTERVAL).await;
            std::future::pending().await
        };
        let has_proposed = tokio::select! {
            biased;
            has_proposed = proposal => has_proposed,
            never = beacons => never,
        };
        if has_proposed {
            let end_time = get_elapsed().min(turn_time) + STORE_TIME;
            clock.sleep(BEACON_INTERVAL).await;
            send_until(end_time).await;
        }
    }
}
