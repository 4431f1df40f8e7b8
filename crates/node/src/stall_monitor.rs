//! Reports each activity of the node that stands still.
//!
//! The monitor has its own thread and reads only atomics, so nothing that it watches can block it.

use std::time::Duration;

use commonware_runtime::{Clock, Spawner};
use meterchain_platform::Activity;
use prometheus::{Gauge, GaugeVec};
use tracing::{error, info};

use crate::timer::{TimerSource, Uptime};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const LOG_INTERVAL: Duration = Duration::from_secs(30);

/// Everything that the monitor watches.
#[derive(Clone, Default)]
pub(crate) struct Activities {
    pub recovery: Activity,
    pub finality: Activity,
    pub catch_up: Activity,
    pub execution: Activity,
    pub commit: Activity,
    pub checkpoint: Activity,
    pub compilation: Activity,
}

impl Activities {
    /// Returns each activity with its label, its timeout in seconds and what a stall means.
    fn list_definitions(&self) -> [(&Activity, &'static str, u64, &'static str); 7] {
        [
            (
                &self.recovery,
                "recovery",
                10,
                "the stored state is not loading",
            ),
            (
                &self.finality,
                "finality",
                4,
                "no block has become final on this node",
            ),
            (
                &self.catch_up,
                "catch_up",
                5,
                "peers have later final blocks, and none is being applied",
            ),
            (
                &self.execution,
                "execution",
                3,
                "the ledger is not returning from building or replaying a block",
            ),
            (
                &self.commit,
                "commit",
                3,
                "a block is not reaching the disk",
            ),
            (
                &self.checkpoint,
                "checkpoint",
                10,
                "the state is not reaching the disk",
            ),
            (
                &self.compilation,
                "compilation",
                12,
                "a contract is not finishing its compilation",
            ),
        ]
    }

    /// Starts the monitor, which ends with `context`. `gauges` has the label `activity`.
    pub fn start_monitor(&self, context: impl Spawner + Clock, gauges: &GaugeVec) {
        let mut watches = self.create_watches(gauges);
        context.dedicated().spawn(|context| async move {
            let timers = TimerSource::new(context);
            loop {
                let now = timers.get_uptime();
                watches
                    .iter_mut()
                    .for_each(|watch| watch.sample_progress(now));
                timers.start(SAMPLE_INTERVAL).wait().await;
            }
        });
    }

    fn create_watches(&self, gauges: &GaugeVec) -> [Watch; 7] {
        self.list_definitions()
            .map(|(activity, label, timeout_seconds, symptom)| Watch {
                activity: activity.clone(),
                label,
                symptom,
                timeout: Duration::from_secs(timeout_seconds),
                gauge: gauges.with_label_values(&[label]),
                progress: None,
                progress_time: Uptime::ZERO,
                log_time: None,
            })
    }
}

struct Watch {
    activity: Activity,
    label: &'static str,
    symptom: &'static str,
    timeout: Duration,
    gauge: Gauge,
    progress: Option<u64>,
    /// When the activity was last seen to be idle or to have progressed.
    progress_time: Uptime,
    /// When the current stall was last logged.
    log_time: Option<Uptime>,
}

impl Watch {
    fn sample_progress(&mut self, now: Uptime) {
        let (progress, elapsed) = (self.activity.get_progress(), now - self.progress_time);
        let (activity, stalled_seconds) = (self.label, elapsed.as_secs());
        if progress.is_none() || progress != self.progress {
            (self.progress, self.progress_time) = (progress, now);
            self.gauge.set(0.0);
            if self.log_time.take().is_some() {
                info!(activity, stalled_seconds, "{activity} has resumed");
            }
        } else if elapsed >= self.timeout {
            self.gauge.set(elapsed.as_secs_f64());
            if self.log_time.is_none_or(|time| now >= time + LOG_INTERVAL) {
                self.log_time = Some(now);
                error!(
                    activity,
                    stalled_seconds, "{activity} has stalled: {}", self.symptom
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use meterchain_platform::report_progress;

    use super::*;
    use crate::NodeMetrics;

    #[test]
    fn only_busy_work_without_progress_is_stalled() {
        let (activities, metrics) = (Activities::default(), NodeMetrics::default());
        let mut watches = activities.create_watches(&metrics.stalled_seconds);
        let mut list_stalls = |seconds| {
            (watches.iter_mut())
                .for_each(|watch| watch.sample_progress(Uptime::from_secs(seconds)));
            let text = metrics.render_text();
            let stalls = (text.lines())
                .filter_map(|line| line.strip_prefix("meterchain_stalled_seconds"))
                .filter(|line| !line.ends_with(" 0"));
            Vec::from_iter(stalls).join(",")
        };
        assert_eq!([0, 100].map(&mut list_stalls), ["", ""]);
        activities.checkpoint.track_work(|| {
            assert_eq!([101, 110].map(&mut list_stalls), ["", ""]);
            assert_eq!(list_stalls(112), r#"{activity="checkpoint"} 11"#);
            report_progress();
            assert_eq!([113, 122].map(&mut list_stalls), ["", ""]);
        });
        assert_eq!([123, 200].map(&mut list_stalls), ["", ""]);
    }
}
