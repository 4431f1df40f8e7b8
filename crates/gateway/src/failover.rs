//! Decides which follower is active. It has no I/O, and a wrong decision costs only time.

use std::time::{Duration, Instant};

/// Six heartbeats.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(600);
/// How long a standby may have a block that the active follower has not sent. It exceeds the
/// difference between two regions.
const LAG_TIMEOUT: Duration = Duration::from_millis(600);
/// An active follower is this many blocks behind in applying them before it counts as lagging.
const MAX_UNAPPLIED_BLOCK_COUNT: usize = 6;
/// A preferred follower must work for this long before the gateway returns to it. The time doubles
/// with each of its failures, and starts over after the longest one has passed without any.
const MIN_HOLD_DOWN: Duration = Duration::from_secs(2);
const MAX_HOLD_DOWN: Duration = Duration::from_secs(256);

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
    pub height: u64,
    pub unapplied_block_count: usize,
    /// Whether the active follower's session is open.
    pub has_session: bool,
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
    histories: Vec<History>,
}

impl Failover {
    pub fn new(follower_count: usize) -> Self {
        Self {
            active: None,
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
        for (history, candidate) in self.histories.iter_mut().zip(candidates) {
            let is_healthy = candidate.is_usable && candidate.is_current;
            history.healthy_since = is_healthy.then(|| history.healthy_since.unwrap_or(now));
            let lead = history.lead.filter(|(height, _)| *height > position.height);
            history.lead = (is_healthy && candidate.height > position.height)
                .then(|| lead.unwrap_or((candidate.height, now)));
        }
        let active = self.active.filter(|_| position.has_session);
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
                let is_slow = position.unapplied_block_count > MAX_UNAPPLIED_BLOCK_COUNT;
                let has_lead = |history: &History| {
                    history
                        .lead
                        .is_some_and(|(_, time)| now - time >= LAG_TIMEOUT)
                };
                let settled = find(&|_, history| history.is_settled(now));
                (healthy.filter(|_| !candidate.is_current))
                    .or(find(&|_, history| has_lead(history)))
                    .or(settled.filter(|_| is_slow))
            }
            _ => healthy.or(find(&|_, _| true)),
        };
        if let Some((index, _)) = self.active.zip(replacement) {
            self.histories[index].record_failure(now);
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
            .map_or(MIN_HOLD_DOWN, |(_, hold_down)| hold_down);
        self.healthy_since
            .is_some_and(|time| now - time >= hold_down)
    }

    fn record_failure(&mut self, now: Instant) {
        let recent = (self.last_failure).filter(|(time, _)| now - *time < 2 * MAX_HOLD_DOWN);
        let hold_down = recent.map_or(MIN_HOLD_DOWN, |(_, hold_down)| hold_down);
        self.last_failure = Some((now, (2 * hold_down).min(MAX_HOLD_DOWN)));
        self.healthy_since = None;
    }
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
                    unapplied_block_count: 0,
                    has_session: true,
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
            |fixture| fixture.position.unapplied_block_count = 7,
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
        for hold_down_ms in [4_000, 8_000, 16_000] {
            fixture.candidates[0].is_usable = false;
            assert_eq!(fixture.advance_time(0), Some(1));
            fixture.candidates[0].is_usable = true;
            assert_eq!(fixture.advance_time(0), None);
            assert_eq!(fixture.advance_time(hold_down_ms - 1), None);
            assert_eq!(fixture.advance_time(1), Some(0));
        }
    }
}
