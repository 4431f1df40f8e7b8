//! The time that packets take on a machine's inbound link.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

/// The periods in which the link is busy, each as its start by its end.
///
/// A packet's arrival is computed when it is sent, which can be seconds earlier if its sender's uplink has
/// a queue. Until then the link stays free for other senders.
#[derive(Default)]
pub(crate) struct Downlink(BTreeMap<SystemTime, SystemTime>);

impl Downlink {
    /// Takes the first free `duration` from `start_time` on, and returns its end.
    pub fn reserve(&mut self, mut start_time: SystemTime, duration: Duration) -> SystemTime {
        if duration.is_zero() {
            return start_time;
        }
        for (&busy_end, &busy_start) in self.0.range(start_time..) {
            if start_time + duration <= busy_start {
                break;
            }
            start_time = busy_end;
        }
        let merged_start = self.0.remove(&start_time).unwrap_or(start_time);
        self.0.insert(start_time + duration, merged_start);
        start_time + duration
    }

    /// Drops the periods that have ended by `now`.
    pub fn forget_until(&mut self, now: SystemTime) {
        while let Some(entry) = self.0.first_entry().filter(|entry| *entry.key() < now) {
            entry.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packet_waits_only_for_those_that_it_meets() {
        let mut downlink = Downlink::default();
        let end_times = [(100, 10), (0, 10), (5, 10), (95, 10), (20, 80)].map(|(start, length)| {
            let [start, length] = [start, length].map(Duration::from_secs);
            let end_time = downlink.reserve(SystemTime::UNIX_EPOCH + start, length);
            (end_time.duration_since(SystemTime::UNIX_EPOCH).unwrap()).as_secs()
        });
        assert_eq!(end_times, [110, 10, 20, 120, 100]);
    }
}
