//! Which producer leads each view.
//!
//! Each view has a *regular leader*, by its position in the rotation. The views that a block skips
//! give a position to a *substitute*, or back. A position thus changes only through its own last
//! view, a whole rotation before the next one. At most `f` positions have a substitute, so any two
//! schedules of an epoch agree on `f + 1` leaders, and nodes that differ in their last block
//! still make progress. No vote's safety depends on the leader.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::{EpochConfig, Producer};

/// The penalty at which a regular leader is replaced. One failed turn and its backoff stay below it.
const MAX_PENALTY: u8 = 3;

/// The state of a position whose regular leader made no block in its last turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MissedTurn {
    /// The regular leader keeps it. Each of its consecutive missed turns has added the number of views
    /// that were skipped together with that one, itself included.
    Penalty(u8),
    /// The producer at this position leads instead.
    Substitute(u8),
}

/// The stored part of a [`LeaderSchedule`], by position in [`EpochConfig::producers`].
pub type MissedTurns = BTreeMap<u8, MissedTurn>;

/// The leaders of the views after one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaderSchedule {
    epoch: Arc<EpochConfig>,
    missed_turns: Arc<MissedTurns>,
}

impl LeaderSchedule {
    /// Returns the schedule of `epoch` after `missed_turns`, of which an epoch starts with none.
    pub fn new(epoch: Arc<EpochConfig>, missed_turns: MissedTurns) -> Self {
        Self {
            epoch,
            missed_turns: Arc::new(missed_turns),
        }
    }

    /// Returns the epoch that the schedule belongs to.
    pub fn get_epoch(&self) -> &Arc<EpochConfig> {
        &self.epoch
    }

    /// Returns what the state stores of the schedule.
    pub fn get_missed_turns(&self) -> &MissedTurns {
        &self.missed_turns
    }

    /// Returns the producer that leads `view`, or `None` if there is no producer.
    pub fn get_leader(&self, view: u64) -> Option<&Producer> {
        let position = self.epoch.get_position(view)?;
        let position = match self.missed_turns.get(&position) {
            Some(MissedTurn::Substitute(substitute)) => *substitute,
            _ => position,
        };
        self.epoch.producers.get(usize::from(position))
    }

    /// Returns the schedule after a block of `view` whose parent is of `parent_view`.
    ///
    /// A regular leader is replaced at a penalty of 3, so a run of dead ones is skipped only once.
    /// A substitute's skipped view returns the position to its regular leader, for one more attempt.
    /// The leaders are not to blame for the start of an epoch, or for more than half a rotation.
    pub fn apply_block(&self, parent_view: u64, view: u64) -> Self {
        let producer_count = self.epoch.producers.len();
        let skipped_views = (parent_view..view).skip(1);
        let positions = skipped_views.filter_map(|view| self.epoch.get_position(view));
        let mut positions = Vec::from_iter(positions.take(producer_count));
        if parent_view == 0 || positions.len() > producer_count / 2 {
            positions.clear();
        }
        let mut turns = MissedTurns::clone(&self.missed_turns);
        if let Some(position) = self.epoch.get_position(view)
            && let Some(MissedTurn::Penalty(_)) = turns.get(&position)
        {
            turns.remove(&position);
        }
        let run_length = u8::try_from(positions.len()).unwrap_or(u8::MAX);
        for position in &positions {
            let penalty = match turns.get(position) {
                None => run_length,
                Some(MissedTurn::Penalty(penalty)) => penalty.saturating_add(run_length),
                Some(MissedTurn::Substitute(_)) => MAX_PENALTY - 1,
            };
            turns.insert(*position, MissedTurn::Penalty(penalty.min(MAX_PENALTY)));
        }
        for position in positions {
            if turns.get(&position) == Some(&MissedTurn::Penalty(MAX_PENALTY))
                && let Some(substitute) = self.find_substitute(&turns, position)
            {
                turns.insert(position, MissedTurn::Substitute(substitute));
            }
        }
        Self::new(self.epoch.clone(), turns)
    }

    /// Returns the first position from half a rotation after `position` on whose producer made its
    /// last block and is no substitute yet. Returns `None` if there are `f` substitutes.
    fn find_substitute(&self, turns: &MissedTurns, position: u8) -> Option<u8> {
        let producer_count = u8::try_from(self.epoch.producers.len()).ok()?;
        let substitutes = Vec::from_iter(turns.values().filter_map(|turn| match turn {
            MissedTurn::Substitute(substitute) => Some(*substitute),
            MissedTurn::Penalty(_) => None,
        }));
        if substitutes.len() >= usize::from(producer_count.saturating_sub(1) / 3) {
            return None;
        }
        ((0..producer_count).cycle())
            .skip(position.saturating_add(producer_count / 2).into())
            .take(producer_count.into())
            .find(|other| !turns.contains_key(other) && !substitutes.contains(other))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Hash, Parameters, PublicKey, SeedKey, Version};

    /// A chain of epoch 0, whose producer `index` has the key `[index; 32]`.
    struct Fixture {
        schedule: LeaderSchedule,
        parent_view: u64,
        view: u64,
    }

    impl Fixture {
        /// Starts at the second turn of producer 0.
        fn new(producer_count: u8) -> Self {
            let create_producer = |index| Producer {
                name: "producer".parse().unwrap(),
                public_key: PublicKey([index; 32]),
                seed_key: SeedKey::deserialize_reader(&mut std::io::repeat(0)).unwrap(),
            };
            let epoch = EpochConfig {
                version: Version,
                epoch: 0,
                activation_height: 0,
                protocol_version: 5,
                producers: (0..producer_count).map(create_producer).collect(),
                parameters: Parameters::default(),
            };
            let view = u64::from(producer_count);
            Self {
                schedule: LeaderSchedule::new(Arc::new(epoch), MissedTurns::new()),
                parent_view: view.saturating_sub(1),
                view,
            }
        }

        fn list_leaders(&self) -> Vec<u8> {
            let views = 0..self.schedule.epoch.producers.len() as u64;
            let leaders = views.map(|view| self.schedule.get_leader(view).unwrap());
            leaders.map(|leader| leader.public_key.0[0]).collect()
        }

        fn run_view(&mut self, has_block: bool) {
            if has_block {
                self.schedule = self.schedule.apply_block(self.parent_view, self.view);
                self.parent_view = self.view;
            }
            self.view = self.view.saturating_add(1);
        }

        /// Returns the number of skipped views in a rotation in which `dead_leaders` make no block.
        fn run_rotation(&mut self, dead_leaders: &[u8]) -> usize {
            let is_skipped = |_: &u8| {
                let leader = self.schedule.get_leader(self.view).unwrap();
                let is_dead = dead_leaders.contains(&leader.public_key.0[0]);
                self.run_view(!is_dead);
                is_dead
            };
            (0..21).filter(is_skipped).count()
        }
    }

    #[test]
    fn consecutive_dead_leaders_are_skipped_once_and_separate_ones_three_times() {
        for (dead_leaders, expected_counts) in [
            ([0, 1, 2, 3, 4, 5], [6, 0, 0, 0]),
            ([1, 5, 9, 11, 15, 19], [6, 6, 6, 0]),
        ] {
            let mut fixture = Fixture::new(21);
            let counts = [(); 4].map(|()| fixture.run_rotation(&dead_leaders));
            assert_eq!(counts, expected_counts);
        }
    }

    #[test]
    fn separate_missed_turns_change_no_leader() {
        let mut fixture = Fixture::new(21);
        for dead_leaders in [&[3][..], &[3], &[], &[3, 4], &[]] {
            fixture.run_rotation(dead_leaders);
            assert_eq!(fixture.list_leaders(), Vec::from_iter(0..21));
        }
        assert!(fixture.schedule.get_missed_turns().is_empty());
    }

    #[test]
    fn skipped_view_of_a_substitute_returns_the_position() {
        let mut fixture = Fixture::new(21);
        fixture.run_rotation(&[0, 1, 2]);
        assert_eq!(fixture.list_leaders()[..4], [10, 11, 12, 3]);
        (0..21).for_each(|position| fixture.run_view(position != 1));
        assert_eq!(fixture.list_leaders()[..4], [10, 1, 12, 3]);
    }

    #[test]
    fn dead_substitute_is_replaced() {
        let mut fixture = Fixture::new(21);
        fixture.run_rotation(&[0, 1, 2]);
        let counts = [(); 4].map(|()| fixture.run_rotation(&[0, 1, 2, 10]));
        assert_eq!(counts, [2, 2, 1, 0]);
    }

    #[test]
    fn outage_and_epoch_start_change_no_leader() {
        let schedule = Fixture::new(21).schedule;
        for (parent_view, view) in [(0, 4), (5, 17), (5, u64::MAX)] {
            assert_eq!(schedule.apply_block(parent_view, view), schedule);
        }
    }

    #[test]
    fn any_skips_leave_a_quorum_its_views_and_give_no_producer_more_than_two() {
        for (producer_count, fault_bound) in [(1, 0), (3, 0), (4, 1), (7, 2), (21, 6)] {
            let mut fixture = Fixture::new(producer_count);
            for index in 0..2_000_u32 {
                fixture.run_view(Hash::of_bytes(&index.to_le_bytes()).0[0] < 160);
                let mut substitutes = Vec::from_iter((0..).zip(fixture.list_leaders()));
                substitutes.retain(|(position, leader)| position != leader);
                let leaders = BTreeSet::from_iter(substitutes.iter().map(|(_, leader)| leader));
                assert!(substitutes.len() <= fault_bound && leaders.len() == substitutes.len());
            }
        }
    }
}
