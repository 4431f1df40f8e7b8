//! What a leader has put into its stream, and when.

use std::time::Duration;

use meterchain_types::timing::Uptime;

/// A stream after one of its steps.
#[derive(Clone, Copy, Debug, Default)]
pub struct Step {
    /// The entries so far.
    pub entry_count: u64,
    /// Their encoded size.
    pub byte_count: u64,
    /// The sum of their bills.
    pub billed_us: u64,
    /// The time that the leader took to execute them.
    pub cost: Duration,
    /// When the step ended.
    pub end_time: Uptime,
}

#[derive(Default)]
pub(super) struct Steps {
    /// When the voters were asked for reports.
    pub request_time: Uptime,
    /// `None` while the stream is a draft.
    pub publish_time: Option<Uptime>,
    pub items: Vec<Step>,
}

impl Steps {
    /// Returns how many steps lie within the first `entry_count` entries.
    pub fn count_complete(&self, entry_count: u64) -> usize {
        (self.items).partition_point(|step| step.entry_count <= entry_count)
    }

    /// Returns the stream after `step_count` steps, or after all if it has fewer.
    pub fn get_totals(&self, step_count: usize) -> Step {
        let steps = &self.items[..step_count.min(self.items.len())];
        steps.last().copied().unwrap_or_default()
    }

    /// Returns the send time, the bytes and the cost of each step. A draft counts as sent `now`.
    pub fn iter_loads(&self, now: f64) -> impl Iterator<Item = (f64, f64, f64)> {
        let publish_time = self.publish_time.map_or(now, |time| time.as_secs_f64());
        (self.items.iter()).scan(Step::default(), move |previous, step| {
            let previous = std::mem::replace(previous, *step);
            Some((
                step.end_time.as_secs_f64().max(publish_time),
                (step.byte_count - previous.byte_count) as f64,
                (step.cost - previous.cost).as_secs_f64(),
            ))
        })
    }

    /// Returns the lowest rate at which a link delivers the first `step_count` steps, if what is sent at
    /// a time has `get_duration` of that time to arrive. Returns `None` if no rate does.
    ///
    /// The link may have been idle before any step, so it holds however little the leader had to send.
    pub fn compute_link_rate(
        &self,
        step_count: usize,
        get_duration: impl Fn(f64) -> f64,
    ) -> Option<f64> {
        let mut remaining_bytes = self.get_totals(step_count).byte_count as f64;
        let mut rate = None;
        for (send_time, byte_count, _) in self.iter_loads(0.0).take(step_count) {
            let duration = Some(get_duration(send_time)).filter(|duration| *duration > 0.0)?;
            rate = Some((remaining_bytes / duration).max(rate.unwrap_or(0.0)));
            remaining_bytes -= byte_count;
        }
        rate.filter(|rate| *rate > 0.0 && self.publish_time.is_some())
    }
}
