//! An exhaustive model check of disk losses across epochs. The model calls the production
//! [`DiskState::new`] and [`is_poll_complete`].
//!
//! Each epoch decides one block, which ends it. [`crate::gate_model`] covers the views within an
//! epoch, so here a poll simply reveals whether one of its witnesses knows of that block. Any
//! subset of machines may answer a poll, which covers every partition and start order.

use meterchain_consensus::gate::rules::{DiskState, is_poll_complete};
use meterchain_crypto::get_quorum;
use stateright::{Checker, HasDiscoveries, Model, Property};

const MACHINE_COUNT: usize = 5;
const NO_FORK: &str = "no epoch decides two blocks";
const RECOVERY_REACHED: &str = "a lost disk votes for the last block";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    /// The epoch after the last block in the block log.
    epoch: u8,
    recorded_epoch: Option<u8>,
    /// The epoch whose block the journal knows of.
    journal_epoch: Option<u8>,
    is_gate_open: bool,
    has_lost_disk: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    machines: [Machine; MACHINE_COUNT],
    /// The first epoch without a final block.
    current_epoch: u8,
    has_fork: bool,
    has_recovered_voter: bool,
}

/// The `u8` values are bit sets of machine indexes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Poll { index: usize, responders: u8 },
    Finalize { epoch: u8, voters: u8 },
    FetchBlock(usize),
    FollowCurrentEpoch(usize),
    LoseDisk(usize),
    LoseBlocks(usize),
}

#[derive(Clone)]
struct EpochModel {
    /// Each epoch's producers, as a bit set.
    producer_sets: &'static [u8],
    /// The machines that can lose their disks, and the first epoch in which they can.
    unreliable_disks: (u8, u8),
    get_disk_state: fn(Option<u64>, u64) -> DiskState,
    is_poll_complete: fn(usize, usize, usize) -> bool,
}

fn list_indexes(set: u8) -> impl Iterator<Item = usize> + Clone {
    (0..MACHINE_COUNT).filter(move |index| set >> index & 1 == 1)
}

fn list_subsets(set: u8) -> impl Iterator<Item = u8> {
    (1..=set).filter(move |subset| subset & !set == 0)
}

impl EpochModel {
    fn get_state(&self, machine: &Machine) -> DiskState {
        (self.get_disk_state)(machine.recorded_epoch.map(u64::from), machine.epoch.into())
    }

    /// Returns the producers of `epoch` that take part in it and satisfy `is_selected`.
    fn select_producers(
        &self,
        state: &State,
        epoch: u8,
        is_selected: impl Fn(&Machine) -> bool,
    ) -> u8 {
        list_indexes(self.producer_sets[usize::from(epoch)])
            .filter(|&index| {
                let machine = &state.machines[index];
                machine.epoch == epoch
                    && self.get_state(machine) != DiskState::Superseded
                    && is_selected(machine)
            })
            .fold(0, |set, index| set | 1 << index)
    }
}

impl Model for EpochModel {
    type State = State;
    type Action = Action;

    /// The operator has created the chain on the first producers. The other machines are empty.
    fn init_states(&self) -> Vec<State> {
        let machines = std::array::from_fn(|index| Machine {
            recorded_epoch: (self.producer_sets[0] >> index & 1 == 1).then_some(0),
            ..Machine::default()
        });
        vec![State {
            machines,
            current_epoch: 0,
            has_fork: false,
            has_recovered_voter: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (epoch, producers) in (0..).zip(self.producer_sets) {
            let quorum = get_quorum(producers.count_ones() as usize);
            let can_vote =
                |machine: &Machine| machine.is_gate_open && machine.journal_epoch != Some(epoch);
            let quorums = list_subsets(self.select_producers(state, epoch, can_vote))
                .filter(|voters| voters.count_ones() as usize == quorum);
            actions.extend(quorums.map(|voters| Action::Finalize { epoch, voters }));
            for responders in list_subsets(self.select_producers(state, epoch, |_| true)) {
                let pollers =
                    list_indexes(responders).filter(|&index| !state.machines[index].is_gate_open);
                actions.extend(pollers.map(|index| Action::Poll { index, responders }));
            }
        }
        let current_set = self.producer_sets.get(usize::from(state.current_epoch));
        for (index, machine) in state.machines.iter().enumerate() {
            if machine.epoch < state.current_epoch.min(self.producer_sets.len() as u8 - 1) {
                actions.push(Action::FetchBlock(index));
            }
            if machine.epoch == state.current_epoch
                && current_set.is_some_and(|set| set >> index & 1 == 0)
            {
                actions.push(Action::FollowCurrentEpoch(index));
            }
        }
        let (machines, first_epoch) = self.unreliable_disks;
        if state.current_epoch >= first_epoch {
            actions.extend(
                list_indexes(machines)
                    .flat_map(|index| [Action::LoseDisk(index), Action::LoseBlocks(index)]),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Poll { index, responders } => {
                let poller = &mut next.machines[index];
                let witnesses = list_indexes(responders)
                    .map(|index| state.machines[index])
                    .filter(|machine| self.get_state(machine) == DiskState::Intact);
                let intact_count = witnesses.clone().count();
                let producer_count =
                    self.producer_sets[usize::from(poller.epoch)].count_ones() as usize;
                let lost_count = responders.count_ones() as usize - intact_count;
                if !(self.is_poll_complete)(producer_count, intact_count, lost_count) {
                    return None;
                }
                let epoch = Some(poller.epoch);
                let knows_block = witnesses
                    .into_iter()
                    .any(|machine| machine.journal_epoch == epoch);
                poller.journal_epoch = epoch.filter(|_| knows_block);
                poller.is_gate_open = true;
                // A lost disk gets its record from a later block that does not end the epoch.
                if self.get_state(poller) == DiskState::Intact || !knows_block {
                    poller.recorded_epoch = epoch;
                }
            }
            Action::Finalize { epoch, voters } => {
                next.has_fork |= epoch < state.current_epoch;
                next.current_epoch = state.current_epoch.max(epoch + 1);
                for index in list_indexes(voters) {
                    next.machines[index].journal_epoch = Some(epoch);
                    next.has_recovered_voter |= state.machines[index].has_lost_disk
                        && usize::from(epoch) + 1 == self.producer_sets.len();
                }
            }
            Action::FetchBlock(index) => {
                next.machines[index].epoch += 1;
                next.machines[index].is_gate_open = false;
            }
            Action::FollowCurrentEpoch(index) => {
                next.machines[index].recorded_epoch = Some(state.current_epoch)
            }
            Action::LoseDisk(index) => {
                // One marked machine shows that recovery is reached, and keeps the state space small.
                let has_lost_disk =
                    list_indexes(self.unreliable_disks.0 & self.producer_sets.last()?).last()
                        == Some(index);
                next.machines[index] = Machine {
                    has_lost_disk,
                    ..Machine::default()
                };
            }
            Action::LoseBlocks(index) => {
                (
                    next.machines[index].epoch,
                    next.machines[index].is_gate_open,
                ) = (0, false);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_FORK, |_, state| !state.has_fork),
            Property::<Self>::sometimes(RECOVERY_REACHED, |_, state| state.has_recovered_voter),
        ]
    }
}

/// One producer grows to four, and then loses its disk, which is within the fault bound.
const GROWTH: EpochModel = EpochModel {
    producer_sets: &[0b00001, 0b01111, 0b01111],
    unreliable_disks: (0b00001, 2),
    get_disk_state: DiskState::new,
    is_poll_complete,
};

fn assert_forks(model: EpochModel) {
    let condition = HasDiscoveries::AnyOf([NO_FORK].into());
    let checker = model.checker().finish_when(condition).spawn_bfs().join();
    checker.assert_any_discovery(NO_FORK);
}

#[test]
fn no_number_of_lost_disks_forks_a_chain_whose_producers_change() {
    for producer_sets in [
        &[0b00001, 0b01111],
        &[0b01111, 0b11110],
        &[0b00011, 0b11100],
    ] {
        let model = EpochModel {
            producer_sets,
            unreliable_disks: (0b11111, 0),
            ..GROWTH
        };
        let checker = model.checker().spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
    GROWTH.checker().spawn_dfs().join().assert_properties();
}

#[test]
fn taking_an_empty_disk_for_a_new_chain_forks_within_the_fault_bound() {
    let get_disk_state =
        |recorded_epoch: Option<u64>, epoch| DiskState::new(recorded_epoch.or(Some(0)), epoch);
    assert_forks(EpochModel {
        get_disk_state,
        ..GROWTH
    });
}

#[test]
fn counting_lost_disks_as_witnesses_forks_within_the_fault_bound() {
    let is_poll_complete = |producer_count, intact_count, lost_count| {
        is_poll_complete(producer_count, intact_count + lost_count, 0)
    };
    assert_forks(EpochModel {
        is_poll_complete,
        ..GROWTH
    });
}

#[test]
fn ignoring_the_recorded_epoch_forks_within_the_fault_bound() {
    let get_disk_state =
        |recorded_epoch: Option<u64>, epoch| DiskState::new(recorded_epoch.map(|_| 0), epoch);
    assert_forks(EpochModel {
        get_disk_state,
        ..GROWTH
    });
}
