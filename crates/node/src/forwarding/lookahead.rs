//! Lets a producer whose batches arrive after the seal forward them to a later leader.

use std::collections::VecDeque;
use std::time::Duration;

use meterchain_types::Name;
use meterchain_types::timing::{FORWARDING_LEAD, SLOT};

use crate::peers::Mesh;
use crate::progress::Progress;
use crate::wire::Round;

/// With a shorter round trip, a batch reaches the open round's leader in time for a heavy run.
const MAX_TIMELY_ROUND_TRIP: Duration = SLOT.saturating_sub(FORWARDING_LEAD);
/// A skipped view takes no slot, and up to a third of the views are skipped.
const MAX_VIEWS_PER_SLOT: f64 = 1.5;

#[derive(Default)]
pub(super) struct Lookahead {
    /// Two rotations after this node's last skipped turn. If all producers are distant, views last
    /// longer and batches arrive in time, so the round trip alone is no evidence.
    end_round: Round,
    /// When all pending transactions were last offered.
    restart_round: Round,
    /// The targets of the last `f` restarts, newest first.
    restart_leaders: VecDeque<Name>,
    /// The number of views between the open round and the one to forward to.
    pub view_count: u64,
}

impl Lookahead {
    /// Returns whether one of this node's last two turns was skipped.
    pub fn has_skipped_turn(&self, progress: &Progress) -> bool {
        progress.open_round < self.end_round
    }

    /// Returns whether `leader` is offered all pending transactions, instead of only those that
    /// no earlier one was. Copies of those that are still under way would use up the credit.
    ///
    /// The interval between restarts can equal a rotation, and `leader` may be down. A restart
    /// therefore waits, for at most a rotation, for a leader that got none of the last `f`.
    pub fn poll_restart(&mut self, open_round: Round, leader: Name, producer_count: usize) -> bool {
        let mut interval_views = self.view_count;
        if self.restart_leaders.contains(&leader) {
            interval_views += producer_count as u64;
        }
        let is_due =
            self.view_count == 0 || open_round > self.restart_round.add_views(interval_views);
        if is_due {
            self.restart_round = open_round;
            self.restart_leaders.push_front(leader);
            (self.restart_leaders).truncate(producer_count.saturating_sub(1) / 3);
        }
        is_due
    }

    /// Updates [`Self::view_count`] for a new head block.
    pub fn record_block(&mut self, mesh: &Mesh, progress: &Progress) {
        let (epoch, own_name) = (&progress.epoch, mesh.get_own_name(&progress.epoch));
        let is_own_turn = |round: &&Round| {
            progress
                .schedule
                .get_leader(round.view)
                .map(|leader| leader.name)
                == own_name
        };
        let rounds =
            (0..epoch.producers.len() as u64).map(|count| progress.open_round.add_views(count));
        let is_replaced = !rounds.into_iter().any(|round| is_own_turn(&&round));
        if let Some(round) = (is_replaced.then_some(&progress.open_round))
            .or(progress.skipped_rounds.iter().rfind(is_own_turn))
        {
            self.end_round = round.add_views(2 * epoch.producers.len() as u64 + 2);
        }
        self.view_count = 0;
        if self.has_skipped_turn(progress)
            && let Some(round_trip) = find_median_round_trip(mesh, progress)
            && round_trip > MAX_TIMELY_ROUND_TRIP
        {
            self.view_count =
                (round_trip.div_duration_f64(SLOT) * MAX_VIEWS_PER_SLOT).ceil() as u64;
        }
    }
}

fn find_median_round_trip(mesh: &Mesh, progress: &Progress) -> Option<Duration> {
    let peers = mesh.list_peers(&progress.epoch);
    let mut round_trips = Vec::from_iter(
        peers
            .iter()
            .filter_map(|peer| mesh.status.get_round_trip(peer)),
    );
    round_trips.sort_unstable();
    round_trips.get(round_trips.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use meterchain_testkit::parse_name;

    use super::*;

    #[test]
    fn consecutive_restarts_reach_more_leaders_than_can_be_faulty() {
        for (producer_count, faulty_count) in [(4, 1), (7, 2), (21, 6)] {
            for view_count in 1..=8 {
                let mut lookahead = Lookahead {
                    view_count,
                    ..Lookahead::default()
                };
                let leaders = Vec::from_iter((0..200).filter_map(|view| {
                    let leader = parse_name(&format!("p{}", view % producer_count));
                    let round = Round::default().add_views(view as u64);
                    (lookahead.poll_restart(round, leader, producer_count)).then_some(leader)
                }));
                assert!(leaders.len() >= 199 / (view_count as usize + 1 + faulty_count));
                for window in leaders.windows(faulty_count + 1) {
                    assert_eq!(BTreeSet::from_iter(window).len(), window.len());
                }
            }
        }
    }
}
