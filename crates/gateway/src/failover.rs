//! Decides which follower is active. It has no I/O, and a wrong decision costs only time.

use std::time::{Duration, Instant};

use crate::link::Arrivals;

/// Six heartbeats.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(600);
/// How long a standby may have a block that the active follower has not sent. It exceeds the
/// difference between two regions.
const LAG_TIMEOUT: Duration = Duration::from_millis(600);
/// An active follower is this many blocks behind in applying them before it counts as lagging.
const MAX_UNAPPLIED_BLOCK_COUNT: u64 = 6;
/// A successor takes over all interests, and stays active for this long while it is usable.
/// The time doubles with each failover that follows another, because that one has not helped.
const MIN_TENURE: Duration = Duration::from_secs(2);
const MAX_TENURE: Duration = Duration::from_secs(32);
/// A preferred follower must work for this long before the gateway moves to it.
const SETTLING_TIME: Duration = Duration::from_secs(2);
/// The same after it has failed as the active one. The time doubles with each further failure.
const MIN_HOLD_DOWN: Duration = Duration::from_secs(30);
const MAX_HOLD_DOWN: Duration = Duration::from_secs(480);

/// One follower at one moment.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub is_usable: bool,
    /// Whether it reports neither lag nor isolation.
    pub is_current: bool,
    /// The highest block that it has proven.
    pub height: u64,
}

/// The gateway at one moment.
#[derive(Clone, Copy)]
pub struct Position {
    /// The last block that it has verified.
    pub height: u64,
    /// Those of the active follower, if its session is open.
    pub arrivals: Option<Arrivals>,
}

#[derive(Clone, Default)]
struct History {
    healthy_since: Option<Instant>,
    /// A height that it has and that the gateway lacks, and since when.
    lead: Option<(u64, Instant)>,
    /// The time and the hold-down of its last failure as the active follower.
    last_failure: Option<(Instant, Duration)>,
}

pub struct Failover {
    active: Option<usize>,
    /// The time and the tenure of the last failover.
    last_failover: Option<(Instant, Duration)>,
    histories: Vec<History>,
}

impl Failover {
    pub fn new(follower_count: usize) -> Self {
        Self {
            active: None,
            last_failover: None,
            histories: vec![History::default(); follower_count],
        }
    }

    /// Returns the follower that becomes active now, if any. `candidates` are in order of preference.
    pub fn select_follower(
        &mut self,
        candidates: &[Candidate],
        position: Position,
        now: Instant,
    ) -> Option<usize> {
        // Blocks that wait for the gateway itself are not the follower's lag.
        let arrivals = position.arrivals.unwrap_or_default();
        let arrived_height = position.height.max(arrivals.block_height);
        for (history, candidate) in self.histories.iter_mut().zip(candidates) {
            let is_healthy = candidate.is_usable && candidate.is_current;
            history.healthy_since = is_healthy.then(|| history.healthy_since.unwrap_or(now));
            let lead = history.lead.filter(|(height, _)| *height > arrived_height);
            history.lead = (candidate.is_usable && candidate.height > arrived_height)
                .then(|| lead.unwrap_or((candidate.height, now)));
        }
        let active = self.active.filter(|_| position.arrivals.is_some());
        if active.is_some_and(|index| candidates[index].is_usable)
            && (self.last_failover).is_some_and(|(time, tenure)| now - time < tenure)
        {
            return None;
        }
        // An earlier block than the gateway's could lack a transaction that a client asks for.
        let find = |condition: &dyn Fn(usize, &History) -> bool| {
            (0..candidates.len()).find(|index| {
                Some(*index) != active
                    && candidates[*index].is_usable
                    && candidates[*index].height >= position.height
                    && condition(*index, &self.histories[*index])
            })
        };
        let healthy = find(&|_, history| history.healthy_since.is_some());
        let replacement = match active.map(|index| candidates[index]) {
            Some(candidate) if candidate.is_usable => {
                let is_slow = arrivals.applied_height > 0
                    && arrivals
                        .block_height
                        .saturating_sub(arrivals.applied_height)
                        > MAX_UNAPPLIED_BLOCK_COUNT;
                // Of two followers that lag, the one with the later blocks has the earlier receipts.
                let has_lead = |history: &History| {
                    (history.healthy_since.is_some() || !candidate.is_current)
                        && (history.lead).is_some_and(|(_, time)| now - time >= LAG_TIMEOUT)
                };
                let settled = find(&|_, history| history.is_settled(now));
                (healthy.filter(|_| !candidate.is_current))
                    .or(find(&|_, history| has_lead(history)))
                    .or(settled.filter(|_| is_slow))
            }
            _ => healthy.or(find(&|_, _| true)),
        };
        if let Some((index, _)) = self.active.zip(replacement) {
            let history = &mut self.histories[index];
            history.healthy_since = None;
            extend_backoff(&mut history.last_failure, now, MIN_HOLD_DOWN, MAX_HOLD_DOWN);
            extend_backoff(&mut self.last_failover, now, MIN_TENURE, MAX_TENURE);
        }
        let selected = replacement.or_else(|| {
            let is_preferred = |index| active.is_some_and(|active| index < active);
            (0..candidates.len()).find(|index| {
                is_preferred(*index)
                    && candidates[*index].height >= position.height
                    && self.histories[*index].is_settled(now)
            })
        })?;
        self.histories
            .iter_mut()
            .for_each(|history| history.lead = None);
        self.active = Some(selected);
        Some(selected)
    }
}

impl History {
    fn is_settled(&self, now: Instant) -> bool {
        let hold_down = self
            .last_failure
            .map_or(SETTLING_TIME, |(_, hold_down)| hold_down);
        self.healthy_since
            .is_some_and(|time| now - time >= hold_down)
    }
}

/// Records an event at `now`. Its duration is twice the previous one's, or `min` after a long pause.
fn extend_backoff(
    last: &mut Option<(Instant, Duration)>,
    now: Instant,
    min: Duration,
    max: Duration,
) {
    let recent = last.filter(|(time, _)| now - *time < 2 * max);
    *last = Some((
        now,
        recent.map_or(min, |(_, duration)| (2 * duration).min(max)),
    ));
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Fixture {
        failover: Failover,
        candidates: [Candidate; 2],
        position: Position,
        now: Instant,
    }

    impl Fixture {
        /// Follower 0 is active, and both are at the gateway's height.
        fn new() -> Self {
            let mut fixture = Self {
                failover: Failover::new(2),
                candidates: [Candidate {
                    is_usable: true,
                    is_current: true,
                    height: 10,
                }; 2],
                position: Position {
                    height: 10,
                    arrivals: Some(Arrivals::default()),
                },
                now: Instant::now(),
            };
            assert_eq!(fixture.advance_time(0), Some(0));
            assert_eq!(fixture.advance_time(60_000), None);
            fixture
        }

        fn advance_time(&mut self, duration_ms: u64) -> Option<usize> {
            self.now += Duration::from_millis(duration_ms);
            (self.failover).select_follower(&self.candidates, self.position, self.now)
        }
    }

    #[test]
    fn each_kind_of_failure_selects_the_standby() {
        let failures: [fn(&mut Fixture); 3] = [
            |fixture| fixture.candidates[0].is_usable = false,
            |fixture| fixture.candidates[0].is_current = false,
            |fixture| {
                fixture.position.arrivals = Some(Arrivals {
                    block_height: 10,
                    applied_height: 3,
                    ..Arrivals::default()
                })
            },
        ];
        for inject_failure in failures {
            let mut fixture = Fixture::new();
            inject_failure(&mut fixture);
            assert_eq!(fixture.advance_time(0), Some(1));
            assert_eq!(fixture.advance_time(0), None);
        }
    }

    #[test]
    fn follower_that_withholds_blocks_is_replaced_and_a_short_lead_is_ignored() {
        let mut fixture = Fixture::new();
        for height in 11..20 {
            fixture.candidates[1].height = height;
            assert_eq!(fixture.advance_time(100), None);
            assert_eq!(fixture.advance_time(400), None);
            fixture.position.height = height;
        }
        fixture.candidates = fixture.candidates.map(|candidate| Candidate {
            height: 20,
            ..candidate
        });
        assert_eq!(fixture.advance_time(0), None);
        assert_eq!(fixture.advance_time(600), Some(1));
    }

    #[test]
    fn lagging_standby_with_later_blocks_replaces_only_a_lagging_follower() {
        let mut fixture = Fixture::new();
        fixture.candidates[1].is_current = false;
        fixture.candidates[1].height = 15;
        assert_eq!(fixture.advance_time(0), None);
        assert_eq!(fixture.advance_time(600), None);
        fixture.candidates[0].is_current = false;
        assert_eq!(fixture.advance_time(0), Some(1));
    }

    #[test]
    fn follower_is_not_blamed_for_blocks_that_the_gateway_has_not_handled() {
        let mut fixture = Fixture::new();
        fixture.candidates[1].height = 20;
        fixture.position.arrivals = Some(Arrivals {
            block_height: 20,
            applied_height: 20,
            ..Arrivals::default()
        });
        assert_eq!(
            (fixture.advance_time(0), fixture.advance_time(10_000)),
            (None, None)
        );
    }

    #[test]
    fn failovers_that_do_not_help_become_rare_but_a_closed_session_is_replaced_at_once() {
        let mut fixture = Fixture::new();
        fixture
            .candidates
            .iter_mut()
            .for_each(|candidate| candidate.height = 20);
        let failover_count = (0..1_200).filter_map(|_| fixture.advance_time(50)).count();
        assert_eq!(failover_count, 5);
        fixture.position.arrivals = None;
        assert!(fixture.advance_time(0).is_some());
    }

    #[test]
    fn unusable_follower_is_replaced_at_once_after_any_number_of_failovers() {
        let mut fixture = Fixture::new();
        for index in [0, 1].repeat(4) {
            fixture.candidates[index].is_usable = false;
            assert_eq!(fixture.advance_time(50), Some(1 - index));
            fixture.candidates[index].is_usable = true;
        }
    }

    #[test]
    fn standby_behind_the_gateway_is_not_selected() {
        let mut fixture = Fixture::new();
        (
            fixture.candidates[0].is_usable,
            fixture.candidates[1].height,
        ) = (false, 9);
        assert_eq!(fixture.advance_time(1_000), None);
        fixture.candidates[1].height = 10;
        assert_eq!(fixture.advance_time(0), Some(1));
    }

    #[test]
    fn return_to_the_preferred_follower_takes_longer_after_each_failure() {
        let mut fixture = Fixture::new();
        for hold_down_ms in [30_000, 60_000, 120_000] {
            fixture.candidates[0].is_usable = false;
            assert_eq!(fixture.advance_time(0), Some(1));
            fixture.candidates[0].is_usable = true;
            assert_eq!(fixture.advance_time(0), None);
            assert_eq!(fixture.advance_time(hold_down_ms - 1), None);
            assert_eq!(fixture.advance_time(1), Some(0));
        }
    }
}
