//! Extends a view while its block waits for the leader's disk or for this voter's replay.
//!
//! The transactions of a lost view draw again. The outcome of a draw can decide how long its block
//! takes, so a fixed timeout would cancel only the slow outcomes.

use std::time::{Duration, SystemTime};

use commonware_p2p::Recipients;
use meterchain_platform::DelayKind;
use meterchain_types::timing::{BEACON_INTERVAL, STORE_TIME};

use super::Turns;
use crate::control::{Body, ControlSender};

/// A leader that has started no disk read for this long requests no more time.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// The disk waits of the block that this producer builds.
pub(super) struct BuildDelay {
    pub view: u64,
    /// The first wait of the current step.
    step_wait_time: Option<SystemTime>,
    /// Whether a step has lasted for a [`BEACON_INTERVAL`] after its first wait, or had a long run.
    is_delayed: bool,
    /// When the requests for an extension end.
    end_time: SystemTime,
}

impl BuildDelay {
    pub fn new(view: u64, now: SystemTime) -> Self {
        Self {
            view,
            step_wait_time: None,
            is_delayed: false,
            end_time: now,
        }
    }

    pub fn record_wait(&mut self, kind: DelayKind, now: SystemTime) {
        // A CPU limit can stop the whole process at any time after a long run has used its share.
        self.is_delayed |= kind == DelayKind::LongRun;
        self.step_wait_time.get_or_insert(now);
        self.end_time = now + READ_TIMEOUT;
    }

    pub fn finish_step(&mut self, now: SystemTime) {
        self.poll_request(now);
        self.step_wait_time = None;
    }

    /// The proposal follows the seal once the leader's vote is synced.
    pub fn finish_build(&mut self, now: SystemTime) {
        self.end_time = self.end_time.min(now + STORE_TIME);
    }

    /// Returns whether to request an extension `now`, or `None` if none is due before another wait.
    pub fn poll_request(&mut self, now: SystemTime) -> Option<bool> {
        self.is_delayed |= (self.step_wait_time).is_some_and(|time| now >= time + BEACON_INTERVAL);
        (now < self.end_time && (self.is_delayed || self.step_wait_time.is_some()))
            .then_some(self.is_delayed)
    }
}

/// Asks the other producers for more time whenever this one's block or vote is delayed. A draft can
/// be delayed before the engine grants its view, so this is independent of the beacons.
pub(crate) async fn request_extensions(turns: Turns, control: ControlSender) -> ! {
    loop {
        turns.work_starts.notified().await;
        while let Some(views) = turns.update(|monitor, now| monitor.poll_extension(now)) {
            for view in views {
                control.send(&Recipients::All, Body::Extension { view });
            }
            (turns.sleep_until)((turns.read_clock)() + BEACON_INTERVAL).await;
        }
    }
}

/// Reports the disk waits of the block that this producer builds, until it is dropped.
pub struct BuildTracker {
    pub(crate) turns: Option<Turns>,
    pub(crate) view: u64,
}

impl BuildTracker {
    /// Runs `step`, which executes transactions or seals the block on the calling thread.
    pub fn track_step<T>(&self, step: impl FnOnce() -> T) -> T {
        let Some(turns) = &self.turns else {
            return step();
        };
        let (observed_turns, view) = (turns.clone(), self.view);
        let record_wait = move |kind| {
            observed_turns.update(|monitor, now| monitor.record_disk_wait(view, kind, now));
            observed_turns.work_starts.notify_one();
        };
        let result = meterchain_platform::observe_delays(record_wait, step);
        self.update_delay(BuildDelay::finish_step);
        result
    }

    fn update_delay(&self, update: fn(&mut BuildDelay, SystemTime)) {
        if let Some(turns) = &self.turns {
            turns.update(|monitor, now| {
                if let Some(delay) = monitor.get_build_delay(self.view) {
                    update(delay, now);
                }
            });
        }
    }
}

impl Drop for BuildTracker {
    fn drop(&mut self) {
        self.update_delay(BuildDelay::finish_build);
    }
}
