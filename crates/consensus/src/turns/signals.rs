//! The periodic messages that keep this producer's peers from giving up or waiting in vain.

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Recipients;
use commonware_runtime::Clock;
use commonware_utils::ordered::Set;
use meterchain_types::timing::{RETRANSMISSION_INTERVAL, STATUS_INTERVAL, TICK};

use super::liveness::{DiskStallDetector, StallDetector};
use super::{Availability, Turns};
use crate::Application;
use crate::control::{Body, ControlSender};
use crate::mesh::EpochSender;

/// Advances the ticks of `turns`. It sends a beacon at each one while this producer leads, and its
/// availability at the [`STATUS_INTERVAL`].
pub(crate) async fn send_statuses(
    clock: impl Clock,
    turns: Turns,
    control: ControlSender,
    participants: Set<PublicKey>,
    application: impl Application,
) {
    let (mut disk, mut build) = (DiskStallDetector::default(), StallDetector::default());
    let mut status_time = clock.current();
    loop {
        let own_view = turns.update(|monitor, _| {
            monitor.advance_tick();
            monitor.get_own_view()
        });
        let now = clock.current();
        if now >= status_time {
            status_time = now + STATUS_INTERVAL - TICK / 2;
            let (view, is_building) =
                turns.update(|monitor, _| (monitor.get_view(), monitor.is_building()));
            let disk_operation = application.get_disk_operation();
            let build_step = application
                .get_build_step()
                .filter(|_| is_building && disk_operation.is_none());
            let is_build_stuck = build.poll_stall(build_step);
            if let Some((view, _)) = view {
                turns.update(|monitor, _| monitor.set_build_stuck(view, is_build_stuck));
            }
            let is_stalled =
                disk.poll_stall([turns.get_engine_operation(), disk_operation]) || is_build_stuck;
            let availability = match view {
                None => Availability::NotVoting,
                Some(_) if is_stalled => Availability::Stalled,
                Some(_) => Availability::Ready,
            };
            let missing_view = turns.update(|monitor, _| {
                monitor.is_stalled = is_stalled;
                monitor.lag.poll_missing_view()
            });
            control.broadcast_status(availability, missing_view);
            for (view, leader) in turns.update(|monitor, _| monitor.list_skip_notices()) {
                control.send(
                    &Recipients::One(participants[leader].clone()),
                    Body::SkipNotice { view },
                );
            }
            if let Some(view) = turns.update(|monitor, _| monitor.decline_next_turn()) {
                control.send(&Recipients::All, Body::Decline { view });
            }
        }
        if let Some((view, age)) = own_view {
            let elapsed_ms = age.as_millis() as u32;
            control.send(&Recipients::All, Body::Beacon { view, elapsed_ms });
        }
        clock.sleep(TICK).await;
        let elapsed = clock.current().duration_since(now).unwrap_or_default();
        turns.update(|monitor, _| monitor.loads.record_tick(elapsed));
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
