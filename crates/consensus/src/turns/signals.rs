//! The periodic messages that keep this producer's peers from giving up or waiting in vain.

use std::time::Duration;

use commonware_p2p::Recipients;
use commonware_runtime::Clock;
use meterchain_types::timing::{RETRANSMISSION_INTERVAL, STATUS_INTERVAL};

use super::liveness::StallDetector;
use super::{Availability, Turns};
use crate::Application;
use crate::control::{Body, ControlSender};
use crate::mesh::EpochSender;

/// The interval at which a voter of release 0.4.0 expects its leader's beacons.
const BEACON_INTERVAL: Duration = Duration::from_millis(25);

/// Advances the ticks of `turns`, and reports this producer's availability at each.
pub(crate) async fn send_statuses(
    clock: impl Clock,
    turns: Turns,
    control: ControlSender,
    application: impl Application,
) {
    let (mut journal, mut ledger) = (StallDetector::default(), StallDetector::default());
    loop {
        let is_stalled = journal.poll_stall(turns.get_engine_operation())
            | ledger.poll_stall(application.get_disk_operation());
        let view = turns.update(|monitor, _| {
            monitor.advance_tick();
            monitor.get_view()
        });
        control.broadcast_status(match view {
            None => Availability::NotVoting,
            Some(_) if is_stalled => Availability::Stalled,
            Some(_) => Availability::Ready,
        });
        if let Some(view) = turns.update(|monitor, _| monitor.decline_next_turn()) {
            control.send(&Recipients::All, Body::Decline { view });
        }
        clock.sleep(STATUS_INTERVAL).await;
    }
}

/// Repeats the latest messages of `senders` during a long view. The engine sends each only once, and
/// relies on a short timeout if one is lost.
pub(crate) async fn retransmit_votes(clock: impl Clock, turns: Turns, senders: [EpochSender; 2]) {
    loop {
        clock.sleep(RETRANSMISSION_INTERVAL).await;
        let view = turns.update(|monitor, _| monitor.get_view());
        if view.is_some_and(|(_, age)| age > RETRANSMISSION_INTERVAL) {
            senders.iter().for_each(EpochSender::repeat_broadcasts);
        }
    }
}

/// Sends beacons until this producer leaves `view`, which it leads.
pub(crate) async fn send_beacons(
    clock: impl Clock,
    turns: Turns,
    control: ControlSender,
    view: u64,
) {
    let start_time = clock.current();
    loop {
        clock.sleep(BEACON_INTERVAL).await;
        let current_view = turns.update(|monitor, _| monitor.get_view());
        if current_view.is_some_and(|(current_view, _)| current_view > view) {
            return;
        }
        let elapsed = clock.current().duration_since(start_time);
        let elapsed_ms = elapsed.unwrap_or_default().as_millis() as u32;
        control.send(&Recipients::All, Body::Beacon { view, elapsed_ms });
    }
}
