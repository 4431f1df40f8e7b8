//! Predicts which leaders a message that is sent now reaches before their seals.
//!
//! It uses the clock and the round trips, not this node's replay, which can lag. A wrong prediction
//! costs only time.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use meterchain_types::timing::{
    FORWARDING_LEAD, MAX_LATE_BUILD_TIME, SLOT, STEP_TIME, get_time_until_slot,
};
use meterchain_types::{Name, get_block_time_us, get_slot};

use crate::wire::Round;

/// A leader needs this long to verify and run what has arrived.
const ARRIVAL_MARGIN: Duration = STEP_TIME.saturating_mul(3);

/// A round that is expected to have a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Turn {
    pub round: Round,
    pub leader: Name,
    /// Zero for this node's own turn.
    pub round_trip: Duration,
}

/// Indexes into consecutive turns, of which the first is the open one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Route {
    /// The first turn that is certain to get a new transaction in time. The open turn gets a copy,
    /// because its seal can be late.
    pub new_index: usize,
    /// The turn for the transactions that earlier blocks have left.
    pub backlog_index: usize,
}

/// When the head and the open round changed at this node.
#[derive(Default)]
pub(super) struct Router {
    head_slot: u64,
    /// How long after its block time the head arrived.
    head_delay: Duration,
    open_round: Round,
    open_time_us: u64,
}

impl Router {
    /// Returns how many turns [`Self::select_route`] can use if no round trip exceeds `round_trip`.
    pub fn count_turns(round_trip: Duration) -> usize {
        count_slots(round_trip + FORWARDING_LEAD + ARRIVAL_MARGIN) + 3
    }

    /// Returns the route at the time `wall_us`, or `None` if `turns` is empty.
    pub fn select_route(&mut self, turns: &[Turn], head_slot: u64, wall_us: u64) -> Option<Route> {
        // The open turn starts again on the abandoned head's parent.
        let is_head_abandoned = head_slot < self.head_slot;
        if head_slot != self.head_slot {
            let block_time_us = get_block_time_us(head_slot).unwrap_or(u64::MAX);
            self.head_delay = Duration::from_micros(wall_us.saturating_sub(block_time_us));
            self.head_slot = head_slot;
        }
        let open_turn = turns.first()?;
        if open_turn.round != self.open_round || wall_us < self.open_time_us || is_head_abandoned {
            (self.open_round, self.open_time_us) = (open_turn.round, wall_us);
        }
        let start_us = (self.open_time_us)
            .saturating_sub(self.get_inbound_delay(open_turn).as_micros() as u64);
        let open_slot = head_slot.max(get_slot(start_us)) + 1;
        let find_index = |get_lead: &dyn Fn(Duration) -> Duration, open_extension: Duration| {
            let is_reachable = |(index, turn): (usize, &Turn)| {
                let outbound_delay = turn.round_trip - self.get_inbound_delay(turn);
                let required_time = outbound_delay + get_lead(outbound_delay) + ARRIVAL_MARGIN;
                let time_until_seal = get_time_until_slot(open_slot + index as u64, wall_us);
                // While the chain stalls, the clock passes slots that no turn has used.
                index >= count_slots(required_time + self.get_inbound_delay(turn))
                    || time_until_seal >= required_time
                    || index == 0 && open_extension >= required_time
            };
            (turns.iter().enumerate().position(is_reachable)).unwrap_or(turns.len() - 1)
        };
        // A leader that starts late postpones its seal for a backlog.
        let elapsed = Duration::from_micros(wall_us - start_us);
        let extension = MAX_LATE_BUILD_TIME.saturating_sub(elapsed);
        // A long call needs more of the turn, and a distant node's calls always arrive at one phase.
        let get_lead = |delay: Duration| FORWARDING_LEAD.min(delay / 2);
        let mut backlog_index = find_index(&get_lead, extension);
        // A fixed distance could return a transaction to the same few leaders for ever.
        let outbound_delay = open_turn.round_trip - self.get_inbound_delay(open_turn);
        let always_misses_open_turn =
            open_turn.round_trip + get_lead(outbound_delay) + ARRIVAL_MARGIN > SLOT;
        if backlog_index > usize::from(!always_misses_open_turn) {
            let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(self.open_round.view);
            backlog_index = (backlog_index + hash as usize % 2).min(turns.len() - 1);
        }
        Some(Route {
            new_index: find_index(&|_| Duration::ZERO, Duration::ZERO),
            backlog_index,
        })
    }

    /// A head that arrives promptly shows that the round trip is spent on the way out.
    fn get_inbound_delay(&self, turn: &Turn) -> Duration {
        self.head_delay.min(turn.round_trip / 2)
    }
}

fn count_slots(duration: Duration) -> usize {
    duration.div_duration_f64(SLOT).ceil() as usize
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const HEAD_SLOT: u64 = 1_000;

    /// Returns the indexes of the route `now_ms` after the block time of `head_slot`, whose block
    /// opened `view`.
    fn select_indexes(
        router: &mut Router,
        (head_slot, view): (u64, u64),
        round_trip_ms: u64,
        now_ms: u64,
    ) -> [usize; 2] {
        let round_trip = Duration::from_millis(round_trip_ms);
        let turns = Vec::from_iter((0..Router::count_turns(round_trip)).map(|index| Turn {
            round: Round::default().add_views(view + index as u64),
            leader: Name::SYSTEM,
            round_trip,
        }));
        let wall_us = get_block_time_us(head_slot).unwrap() + now_ms * 1_000;
        let route = router.select_route(&turns, head_slot, wall_us).unwrap();
        [route.new_index, route.backlog_index]
    }

    #[test]
    fn next_leader_is_added_one_transit_time_before_the_seal_and_no_further_in_a_stall() {
        let mut router = Router::default();
        let indexes = [130, 300, 350, 380, 600, 9_000]
            .map(|now_ms| select_indexes(&mut router, (HEAD_SLOT, 1), 220, now_ms));
        assert_eq!(indexes, [[0, 0], [0, 0], [0, 1], [1, 1], [1, 1], [1, 1]]);
    }

    #[test]
    fn backlog_goes_to_the_turn_that_replaces_an_abandoned_head() {
        let mut router = Router::default();
        select_indexes(&mut router, (HEAD_SLOT + 1, 2), 2, 0);
        let [_, backlog_index] = select_indexes(&mut router, (HEAD_SLOT, 2), 2, 830);
        assert_eq!(backlog_index, 0);
    }

    #[test]
    fn route_does_not_wait_for_a_lagging_replay() {
        let mut router = Router::default();
        let indexes = [(7, 3_190), (7, 3_490), (8, 3_690)]
            .map(|(view, now_ms)| select_indexes(&mut router, (HEAD_SLOT, view), 2, now_ms));
        assert_eq!(indexes, [[0, 0], [1, 1], [0, 0]]);
    }

    #[test]
    fn late_leader_gets_the_backlog() {
        let indexes = select_indexes(&mut Router::default(), (HEAD_SLOT, 2), 2, 990);
        assert_eq!(indexes, [1, 0]);
    }

    #[test]
    fn delay_in_either_direction_selects_the_same_turn() {
        let outbound = select_indexes(&mut Router::default(), (HEAD_SLOT, 1), 1_200, 0);
        let symmetric = select_indexes(&mut Router::default(), (HEAD_SLOT, 1), 1_200, 600);
        assert_eq!([outbound[0], symmetric[0]], [2, 2]);
    }

    /// A transaction is offered again when the round of its last offer has ended.
    #[test]
    fn repeated_offers_reach_every_leader_at_any_delay() {
        for producer_count in [4, 7, 21] {
            for round_trip_ms in (0..4_000).step_by(250) {
                let (mut router, mut view) = (Router::default(), 1);
                let leaders = BTreeSet::from_iter((0..20 * producer_count).map(|_| {
                    let head = (HEAD_SLOT + view, view);
                    view += select_indexes(&mut router, head, round_trip_ms, 0)[1] as u64 + 1;
                    view % producer_count
                }));
                assert_eq!(
                    leaders.len() as u64,
                    producer_count,
                    "round_trip_ms={round_trip_ms}"
                );
            }
        }
    }
}
