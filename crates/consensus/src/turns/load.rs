//! Finds the producers whose hosts leave them far less time than the others have, before their turns show it.
//!
//! A producer's *busy time* is the part of a recent slot that it spent replaying or did not run at all. All
//! replay the same blocks, so a difference comes from the host. A busy leader would seal late, or leave
//! transactions to the next slot (`journal/decisions/consensus/busy-hosts.md`).

use std::time::Duration;

use meterchain_types::timing::{BUSY_TIME_MEMORY, SLOT, TICK};

pub(crate) struct Loads {
    own_index: usize,
    /// Each producer's last report. Release 0.5.0 sends none.
    busy_times: Vec<Option<Duration>>,
}

impl Loads {
    pub(super) fn new(producer_count: usize, own_index: usize) -> Self {
        let mut busy_times = vec![None; producer_count];
        busy_times[own_index] = Some(Duration::ZERO);
        Self {
            own_index,
            busy_times,
        }
    }

    /// Records that a [`TICK`] has lasted for `elapsed`.
    pub(super) fn record_tick(&mut self, elapsed: Duration) {
        let weight = (-elapsed.min(SLOT).div_duration_f64(BUSY_TIME_MEMORY)).exp();
        self.record_report(self.own_index, self.get_own_time().mul_f64(weight));
        self.record_busy_period(elapsed.saturating_sub(TICK));
    }

    /// Adds a replay or a pause. One of them alone makes no producer busy, however long it is.
    pub fn record_busy_period(&mut self, duration: Duration) {
        let time = (duration.min(SLOT)).mul_f64(SLOT.div_duration_f64(BUSY_TIME_MEMORY));
        self.record_report(self.own_index, self.get_own_time() + time);
    }

    pub fn record_report(&mut self, index: usize, busy_time: Duration) {
        self.busy_times[index] = Some(busy_time);
    }

    pub fn get_own_time(&self) -> Duration {
        self.busy_times[self.own_index].unwrap_or_default()
    }

    /// Returns each producer that `is_reachable` accepts and whose busy time exceeds the median, with that
    /// excess, the largest first. Of over `2 * fault_bound` reports, the median is within the honest ones.
    pub(super) fn list_excess_times(
        &self,
        fault_bound: usize,
        is_reachable: impl Fn(usize) -> bool,
    ) -> Vec<(usize, Duration)> {
        let reports = (self.busy_times.iter().enumerate())
            .filter_map(|(index, time)| Some(((*time)?, index)))
            .filter(|(_, index)| is_reachable(*index));
        let mut reports = Vec::from_iter(reports);
        if reports.len() <= 2 * fault_bound {
            return Vec::new();
        }
        reports.sort_unstable();
        let (median_time, _) = reports[reports.len() / 2];
        (reports.into_iter().rev())
            .take_while(|(time, _)| *time > median_time)
            .map(|(time, index)| (index, time - median_time))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use meterchain_types::timing::MAX_EXCESS_BUSY_TIME;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn create_loads(peer_times_ms: &[u32]) -> Loads {
        let mut loads = Loads::new(7, 0);
        for (index, time_ms) in peer_times_ms.iter().enumerate() {
            loads.record_report(index + 1, *time_ms * MS);
        }
        loads
    }

    #[test]
    fn busy_time_is_the_part_of_a_slot_in_replays_and_pauses() {
        let mut loads = create_loads(&[]);
        for _ in 0..100 {
            (0..15).for_each(|_| loads.record_tick(TICK));
            loads.record_tick(TICK + 180 * MS);
            loads.record_busy_period(100 * MS);
        }
        let time_ms = loads.get_own_time().as_millis();
        assert!((280..310).contains(&time_ms), "{time_ms}");
        (0..1_000).for_each(|_| loads.record_tick(TICK));
        assert!(loads.get_own_time() < MS);
    }

    #[test]
    fn one_pause_makes_no_producer_busy_but_a_second_one_does() {
        let mut loads = create_loads(&[0; 6]);
        let are_busy = [(); 2].map(|()| {
            loads.record_tick(Duration::from_secs(60));
            loads.get_own_time() > MAX_EXCESS_BUSY_TIME
        });
        assert_eq!(are_busy, [false, true]);
    }

    #[test]
    fn excess_is_over_the_median_of_enough_reachable_producers() {
        let list_excesses = |times_ms: &[u32], silent_index| {
            let times = create_loads(times_ms).list_excess_times(2, |index| index != silent_index);
            Vec::from_iter((times.into_iter()).map(|(index, time)| (index, time.as_millis())))
        };
        let times_ms = [90, 90, 90, 100, 500, 400];
        assert_eq!(list_excesses(&times_ms, 9), [(5, 410), (6, 310), (4, 10)]);
        assert_eq!(list_excesses(&times_ms, 5), [(6, 310), (4, 10)]);
        // Two faulty producers that report no load, and too few reports for a median.
        assert_eq!(list_excesses(&[0, 400, 400, 400, 400, 400], 9), []);
        assert_eq!(list_excesses(&[0, 0, 400], 9), []);
    }
}
