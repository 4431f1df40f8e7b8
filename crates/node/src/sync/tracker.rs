//! Decides whether a node has caught up, keeps up and reaches its producers. It reads no clock.
//!
//! Time is counted in blocks, so that neither a pause nor a halted chain changes a verdict.

use std::time::Duration;

use meterchain_api::SyncPhase;
use meterchain_network::{ISOLATED_DELAY, SyncStatus};
use meterchain_types::SLOT_DURATION_US;
use meterchain_types::timing::SLOT;

use crate::wire::Round;

/// A node whose lag stays small while the chain grows by this many blocks keeps up.
const STEADY_BLOCK_COUNT: u64 = 6;
/// A producer is isolated once it has applied this many blocks without connections to a quorum.
const ISOLATED_BLOCK_COUNT: u64 = 6;
/// A shorter round trip to a quorum is ordinary distance, and must not affect the choice of parents. A longer
/// one keeps calls in transit for further slots, which a follower would otherwise take for a backlog.
const MIN_REPORTED_DELAY: Duration = SLOT;
/// Blocks for this many views above the highest certificate can have been proposed before a restart.
const PROPOSED_VIEW_COUNT: u64 = 2;

/// What a node sees of itself and of its peers at one moment.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    /// The height of the node's final block.
    pub height: u64,
    /// The highest final height of a ready peer.
    pub peer_height: Option<u64>,
    /// Whether the node lacks several blocks that are proven final.
    pub is_far_behind: bool,
    /// The round-trip time to the source of final blocks. `None` means that no quorum answers.
    pub round_trip: Option<Duration>,
    pub role: Role,
}

/// What peers reported after the node's start, which it must reach to have caught up.
#[derive(Clone, Copy)]
pub(super) enum Role {
    Producer {
        final_round: Round,
        network_round: Option<Round>,
    },
    Follower {
        /// The highest height that the node or a peer had when they connected.
        handshake_height: u64,
    },
}

/// The verdicts after the observations so far.
#[derive(Clone, Copy)]
pub(super) struct SyncVerdict {
    pub phase: SyncPhase,
    /// Whether the node has every block that was final at its start. Peers can then follow it.
    pub is_ready: bool,
    /// See [`meterchain_api::SyncReport::max_delay`].
    pub max_delay: Option<Duration>,
    /// The delay that a producer reports to its followers.
    pub reported_delay: Duration,
}

#[derive(Default)]
pub(super) struct SyncTracker {
    /// The peers' height since which the node has not been behind.
    steady_start_height: Option<u64>,
    /// The node's height when it lost the quorum. A producer gets final blocks over the relay too,
    /// but sends transactions only over the mesh.
    isolation_start_height: Option<u64>,
    is_lagging: bool,
    is_ready: bool,
    is_serving: bool,
}

impl SyncTracker {
    pub fn record_observation(&mut self, observation: Observation) -> SyncVerdict {
        let (height, round_trip) = (observation.height, observation.round_trip);
        let peer_height = observation.peer_height.unwrap_or_default();
        let lag_block_count = peer_height.saturating_sub(height);
        let status = match observation.is_far_behind {
            true => SyncStatus::Behind,
            false => SyncStatus::from_lag(lag_block_count),
        };
        let keeps_up = self.record_lag(status, peer_height);
        self.isolation_start_height =
            (round_trip.is_none()).then(|| self.isolation_start_height.unwrap_or(height));
        let is_isolated = (self.isolation_start_height)
            .is_some_and(|start_height| height >= start_height + ISOLATED_BLOCK_COUNT);
        // The API measures the age of later blocks from the first new one, so it must not answer earlier.
        let (has_caught_up, is_block_new) = match observation.role {
            Role::Producer {
                final_round,
                network_round,
            } => (
                network_round.is_some_and(|round| final_round >= round),
                network_round
                    .is_some_and(|round| final_round > round.add_views(PROPOSED_VIEW_COUNT)),
            ),
            // Peers without a path to a quorum report a stale height, but supply no later block.
            Role::Follower { handshake_height } => (
                height > handshake_height && observation.peer_height.is_some() && keeps_up,
                true,
            ),
        };
        self.is_ready |= height > 0 && has_caught_up;
        self.is_serving |= self.is_ready && keeps_up && is_block_new;
        SyncVerdict {
            phase: match self.is_serving {
                false => SyncPhase::Starting,
                true if is_isolated => SyncPhase::Isolated,
                true if self.is_lagging => SyncPhase::Lagging,
                true => SyncPhase::Current,
            },
            is_ready: self.is_ready,
            max_delay: (round_trip.filter(|_| status < SyncStatus::Behind))
                .map(|delay| delay + Duration::from_micros(lag_block_count * SLOT_DURATION_US)),
            reported_delay: match round_trip {
                _ if is_isolated => ISOLATED_DELAY,
                Some(delay) if delay >= MIN_REPORTED_DELAY => delay,
                _ => Duration::ZERO,
            },
        }
    }

    /// Returns whether the node keeps up. One that needs more than a slot to replay and store a
    /// block can do so without ever having the newest one.
    fn record_lag(&mut self, status: SyncStatus, peer_height: u64) -> bool {
        if status >= SyncStatus::Behind {
            (self.is_lagging, self.steady_start_height) = (true, None);
            return false;
        }
        // A height of 0 means that no peer has answered yet.
        self.steady_start_height.take_if(|height| *height == 0);
        let start_height = *self.steady_start_height.get_or_insert(peer_height);
        let keeps_up =
            status == SyncStatus::Current || peer_height >= start_height + STEADY_BLOCK_COUNT;
        self.is_lagging &= !keeps_up;
        keeps_up
    }
}

#[cfg(test)]
mod tests {
    use meterchain_api::SyncPhase::{Current, Isolated, Lagging, Starting};

    use super::*;

    fn observe_follower(height: u64, peer_height: Option<u64>) -> Observation {
        Observation {
            height,
            peer_height,
            is_far_behind: false,
            round_trip: Some(Duration::ZERO),
            role: Role::Follower {
                handshake_height: 5,
            },
        }
    }

    /// The producer's height equals its view.
    fn observe_producer(
        view: u64,
        network_view: Option<u64>,
        round_trip_ms: Option<u64>,
    ) -> Observation {
        let create_round = |view| Round { epoch: 0, view };
        Observation {
            round_trip: round_trip_ms.map(Duration::from_millis),
            role: Role::Producer {
                final_round: create_round(view),
                network_round: network_view.map(create_round),
            },
            ..observe_follower(view, None)
        }
    }

    #[test]
    fn follower_starts_after_a_block_that_its_peers_did_not_have() {
        let mut tracker = SyncTracker::default();
        let phases = [(5, Some(5)), (6, None), (6, Some(20)), (20, Some(20))].map(
            |(height, peer_height)| {
                tracker
                    .record_observation(observe_follower(height, peer_height))
                    .phase
            },
        );
        assert_eq!(phases, [Starting, Starting, Starting, Current]);
    }

    #[test]
    fn producer_is_ready_at_the_networks_round_and_answers_after_a_new_block() {
        let mut tracker = SyncTracker::default();
        let verdicts = [
            (9, None),
            (9, Some(10)),
            (10, Some(10)),
            (12, Some(10)),
            (13, Some(10)),
        ]
        .map(|(view, network_view)| {
            let verdict = tracker.record_observation(observe_producer(view, network_view, Some(0)));
            (verdict.is_ready, verdict.phase)
        });
        assert_eq!(
            verdicts,
            [
                (false, Starting),
                (false, Starting),
                (true, Starting),
                (true, Starting),
                (true, Current)
            ]
        );
    }

    #[test]
    fn lag_ends_at_the_newest_block_or_once_it_has_stayed_small() {
        let get_phase_after = |lags: &[u64]| {
            let mut tracker = SyncTracker::default();
            let mut verdict = tracker.record_observation(observe_follower(90, Some(90)));
            for (peer_height, lag) in (100..).zip(lags) {
                verdict = tracker
                    .record_observation(observe_follower(peer_height - lag, Some(peer_height)));
            }
            verdict.phase
        };
        assert_eq!(get_phase_after(&[3]), Current);
        assert_eq!(get_phase_after(&[6, 0, 3]), Current);
        assert_eq!(get_phase_after(&[6, 3, 2, 1, 2, 1, 2]), Lagging);
        assert_eq!(get_phase_after(&[6, 3, 2, 1, 2, 1, 2, 1]), Current);
        assert_eq!(get_phase_after(&[6, 3, 2, 1, 4, 1, 2, 1]), Lagging);
    }

    #[test]
    fn producer_reports_an_unusual_delay_and_is_isolated_only_while_the_chain_advances_without_it()
    {
        let mut tracker = SyncTracker::default();
        for (view, round_trip_ms, expected) in [
            (10, None, (Current, 0)),
            (10, None, (Current, 0)),
            (15, None, (Current, 0)),
            (16, None, (Isolated, 60_000)),
            (17, Some(300), (Current, 0)),
            (17, Some(900), (Current, 900)),
            (17, Some(8_000), (Current, 8_000)),
            (18, None, (Current, 0)),
        ] {
            let verdict =
                tracker.record_observation(observe_producer(view, Some(1), round_trip_ms));
            assert_eq!(
                (verdict.phase, verdict.reported_delay.as_millis()),
                expected,
                "view={view}"
            );
        }
    }
}
