//! Compares the routes to a producer that different parents offer.

use std::time::Duration;

use crate::ISOLATED_DELAY;
use crate::message::{NodeId, Position};

/// Smaller differences of delay are scheduling noise.
const DELAY_MARGIN: Duration = Duration::from_millis(20);
/// A change of parent keeps the node's thresholds doubled for this many ticks.
const TICKS_PER_CHANGE: u32 = 40;
const MAX_COUNTED_CHANGES: u32 = 3;

/// What a node gets, or would get, from one parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    /// The sum of the round-trip times of all hops to the producer.
    pub delay: Duration,
    pub depth: usize,
    pub sibling_count: usize,
}

/// Returns whether `delay` is clearly longer than `other`. `scale` multiplies the margin.
pub(crate) fn is_clearly_longer(delay: Duration, other: Duration, scale: u32) -> bool {
    delay > (other.mul_f64(1.25)).saturating_add(DELAY_MARGIN.saturating_mul(scale))
}

impl Position {
    /// Returns whether the producer at the root of the sender's path has no quorum.
    pub(crate) fn is_isolated(&self) -> bool {
        u128::from(self.path_delay_us) >= ISOLATED_DELAY.as_micros()
    }
}

impl Route {
    /// Returns the route through a peer with `path` and `position`, which is `round_trip` away.
    pub(crate) fn new(round_trip: Duration, path: &[NodeId], position: &Position) -> Self {
        Self {
            delay: round_trip.saturating_add(Duration::from_micros(position.path_delay_us.into())),
            depth: path.len(),
            sibling_count: position.child_count.into(),
        }
    }

    /// Returns whether this route is clearly nearer than `current`, or is no further and has fewer
    /// hops or siblings. `scale` is the node's [`ChangeDamper::get_scale`].
    pub(crate) fn is_better_than(&self, current: &Self, scale: u32) -> bool {
        // Half the margin applies here, so that this rule does not undo the other one.
        let excess_delay = self.delay.saturating_sub(current.delay);
        let is_no_further =
            !is_clearly_longer(self.delay.saturating_add(excess_delay), current.delay, 1);
        is_clearly_longer(current.delay, self.delay, scale)
            || is_no_further
                && (self.depth, self.sibling_count) < (current.depth, current.sibling_count)
    }
}

/// Every parent looks slow to a node whose own processor or link is saturated. Each change away
/// from a slow parent therefore doubles the thresholds for the next one, for a while.
#[derive(Default)]
pub(super) struct ChangeDamper {
    remaining_ticks: u32,
}

impl ChangeDamper {
    pub(super) fn record_change(&mut self) {
        const MAX_TICKS: u32 = MAX_COUNTED_CHANGES * TICKS_PER_CHANGE;
        self.remaining_ticks = MAX_TICKS.min(self.remaining_ticks.saturating_add(TICKS_PER_CHANGE));
    }

    pub(super) fn advance_tick(&mut self) {
        self.remaining_ticks = self.remaining_ticks.saturating_sub(1);
    }

    /// Returns the factor for the thresholds at which a parent counts as slow.
    pub(super) fn get_scale(&self) -> u32 {
        2_u32.pow(self.remaining_ticks.div_ceil(TICKS_PER_CHANGE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_route(delay_ms: u64, depth: usize, sibling_count: usize) -> Route {
        Route {
            delay: Duration::from_millis(delay_ms),
            depth,
            sibling_count,
        }
    }

    #[test]
    fn delay_counts_before_depth_and_depth_before_siblings() {
        let routes = [(3, 1, 0), (1, 1, 2), (2, 2, 0), (80, 1, 0), (160, 1, 0)]
            .map(|(delay_ms, depth, sibling_count)| create_route(delay_ms, depth, sibling_count));
        for (index, route) in routes.iter().enumerate() {
            for (other_index, other) in routes.iter().enumerate() {
                assert_eq!(route.is_better_than(other, 1), index < other_index);
            }
        }
    }

    #[test]
    fn changes_raise_the_margin_for_a_bounded_time() {
        let (near, far) = (create_route(1, 1, 0), create_route(60, 1, 0));
        let mut damper = ChangeDamper::default();
        let results = [(); 5].map(|()| {
            damper.record_change();
            (
                damper.get_scale(),
                near.is_better_than(&far, damper.get_scale()),
            )
        });
        assert_eq!(
            results,
            [(2, true), (4, false), (8, false), (8, false), (8, false)]
        );
        (0..MAX_COUNTED_CHANGES * TICKS_PER_CHANGE).for_each(|_| damper.advance_tick());
        assert_eq!(damper.get_scale(), 1);
    }
}
