//! Compares a table and its indexes with a `BTreeMap`, under seeded operations.

use std::collections::{BTreeMap, VecDeque};

use meterchain_sdk::SdkError;
use meterchain_sdk::testing::TestChain;
use sdk_tests::model::*;

const SEED_COUNT: u64 = 8;
const ROUND_COUNT: usize = 12;

/// SplitMix64.
struct Generator(u64);

impl Generator {
    fn generate_below(&mut self, bound: u8) -> u8 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((mixed ^ (mixed >> 31)) % u64::from(bound)) as u8
    }

    fn generate_position(&mut self) -> Position {
        (self.generate_below(4), self.generate_below(4))
    }

    fn generate_write(&mut self) -> Step {
        let (first, second) = (self.generate_position(), self.generate_position());
        match self.generate_below(5) {
            0 => Step::Remove(first),
            1 if first != second => Step::Swap(first, second),
            _ => Step::Set(first, self.generate_below(8)),
        }
    }

    fn generate_step(&mut self) -> Step {
        let slot = self.generate_below(SCAN_SLOT_COUNT);
        let selections = [
            Selection::All,
            Selection::Row(self.generate_below(4)),
            Selection::Between(self.generate_position(), self.generate_position()),
            Selection::AllByValue,
            Selection::AllByValue,
            Selection::Quartet(self.generate_below(2)),
            Selection::Value(self.generate_below(8)),
            Selection::Column(self.generate_below(4)),
        ];
        match self.generate_below(10) {
            0 => Step::Open(slot, selections[usize::from(self.generate_below(8))]),
            1..4 => self.generate_write(),
            choice => Step::Next {
                slot,
                is_reverse: choice % 2 == 0,
            },
        }
    }
}

fn is_selected(selection: Selection, (position, value): Cell) -> bool {
    match selection {
        Selection::All | Selection::AllByValue => true,
        Selection::Row(row) => position.0 == row,
        Selection::Between(start, end) => start < position && position < end,
        Selection::Quartet(quartet) => value / 4 == quartet,
        Selection::Value(expected) => value == expected,
        Selection::Column(column) => position.1 == column,
    }
}

#[derive(Default)]
struct Model(BTreeMap<Position, u8>);

impl Model {
    fn open_scan(&self, selection: Selection) -> (Selection, VecDeque<Position>) {
        let mut cells = Vec::from_iter(self.0.clone());
        cells.retain(|cell| is_selected(selection, *cell));
        if let Selection::AllByValue | Selection::Quartet(_) = selection {
            cells.sort_by_key(|(_, value)| *value);
        }
        (selection, cells.iter().map(|cell| cell.0).collect())
    }

    fn run_steps(&mut self, steps: &[Step]) -> Vec<Option<Cell>> {
        let mut scans = vec![self.open_scan(Selection::All); SCAN_SLOT_COUNT.into()];
        let mut results = Vec::new();
        for step in steps {
            match *step {
                Step::Set(position, value) => _ = self.0.insert(position, value),
                Step::Remove(position) => _ = self.0.remove(&position),
                Step::Swap(first, second) => {
                    let values = [second, first].map(|key| self.0.get(&key).copied().unwrap_or(0));
                    self.0.extend([first, second].into_iter().zip(values));
                }
                Step::Open(slot, selection) => scans[usize::from(slot)] = self.open_scan(selection),
                Step::Next { slot, is_reverse } => {
                    let (selection, positions) = &mut scans[usize::from(slot)];
                    let cell = std::iter::from_fn(|| match is_reverse {
                        true => positions.pop_back(),
                        false => positions.pop_front(),
                    })
                    .filter_map(|position| Some((position, *self.0.get(&position)?)))
                    .find(|cell| is_selected(*selection, *cell));
                    results.push(cell);
                }
            }
        }
        results
    }

    /// Runs `steps` on the model and on `chain`.
    fn compare_steps(&mut self, chain: &mut TestChain, steps: Vec<Step>) {
        let expected = self.run_steps(&steps);
        let results = chain.send_call("alice", run_steps::call(steps.clone()));
        assert_eq!(results.unwrap(), expected, "{steps:?}");
    }

    fn compare_entries(&self, chain: &mut TestChain) {
        let cells = || {
            self.0
                .iter()
                .map(|(position, value)| (position.0, position.1, *value))
        };
        let mut by_value =
            Vec::from_iter(cells().map(|(row, column, value)| (value / 4, value % 4, row, column)));
        let mut by_column = Vec::from_iter(cells().map(|(row, column, _)| (column, row, column)));
        by_value.sort_unstable();
        by_column.sort_unstable();
        assert_eq!(
            chain.call_view(list_entries::call()).unwrap(),
            (by_value, by_column)
        );
    }
}

#[test]
fn open_scans_and_writes_agree_with_the_model() {
    for seed in 0..SEED_COUNT {
        let (mut chain, mut model, mut generator) =
            (TestChain::new(), Model::default(), Generator(seed));
        for _ in 0..ROUND_COUNT {
            let steps = Vec::from_iter((0..100).map(|_| generator.generate_step()));
            model.compare_steps(&mut chain, steps);
            model.compare_entries(&mut chain);
        }
    }
}

#[test]
fn index_that_is_built_between_writes_refuses_reads_and_then_agrees_with_the_model() {
    for seed in 0..SEED_COUNT {
        let (mut chain, mut model, mut generator) =
            (TestChain::new(), Model::default(), Generator(seed));
        for _ in 0..ROUND_COUNT {
            let cells = Vec::from_iter(
                (0..4).map(|_| (generator.generate_position(), generator.generate_below(8))),
            );
            let removed = generator.generate_position();
            model.0.extend(cells.clone());
            model.0.remove(&removed);
            (chain.send_call("alice", write_as_other_version::call(cells, vec![removed]))).unwrap();
            // The index by column is built last.
            let read_index = run_steps::call(vec![Step::Open(0, Selection::Column(0))]);
            loop {
                let receipt = chain.send_call("alice", read_index.clone());
                assert!(receipt.has_error(SdkError::IndexIncomplete), "seed {seed}");
                model.compare_steps(
                    &mut chain,
                    vec![generator.generate_write(), generator.generate_write()],
                );
                let build = continue_build::call(generator.generate_below(12).into());
                if chain.send_call("bob", build).unwrap() {
                    break;
                }
            }
            chain.send_call("alice", read_index).unwrap();
            model.compare_entries(&mut chain);
        }
    }
}
