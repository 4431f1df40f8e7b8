//! Runs generated operations on a table with indexes, for a comparison with a model.

extern crate alloc;

use alloc::boxed::Box;

use meterchain_sdk::prelude::*;
use meterchain_sdk::{Key, TableAttribute};

pub type Position = (u8, u8);
pub type Cell = (Position, u8);
/// The keys of the index by value, and of that by column.
pub type Entries = (Vec<(u8, u8, u8, u8)>, Vec<(u8, u8, u8)>);

pub const SCAN_SLOT_COUNT: u8 = 3;

#[table]
pub const CELLS: IndexedTable<Position, u8> = IndexedTable::new("cells", &[&BY_VALUE, &BY_COLUMN]);

const BY_VALUE: Index<Position, u8, (u8, u8)> =
    Index::new("by_value", |_, value| (value / 4, value % 4));

#[table]
const BY_COLUMN: Index<Position, u8, u8> = Index::new("by_column", |(_, column), _| *column);

#[derive(Data, Clone, Copy, Debug)]
pub enum Selection {
    All,
    Row(u8),
    Between(Position, Position),
    AllByValue,
    Quartet(u8),
    Value(u8),
    Column(u8),
}

#[derive(Data, Clone, Copy, Debug)]
pub enum Step {
    Set(Position, u8),
    Remove(Position),
    /// Swaps two values, with one `update` inside the other.
    Swap(Position, Position),
    Open(u8, Selection),
    Next {
        slot: u8,
        is_reverse: bool,
    },
}

fn open_scan(selection: Selection) -> Box<dyn DoubleEndedIterator<Item = Cell>> {
    match selection {
        Selection::All => Box::new(CELLS.iter()),
        Selection::Row(row) => Box::new(CELLS.iter_prefix(&row)),
        Selection::Between(start, end) => {
            Box::new(CELLS.iter().start_after(&start).end_before(&end))
        }
        Selection::AllByValue => Box::new(CELLS.iter_by(&BY_VALUE)),
        Selection::Quartet(quartet) => Box::new(CELLS.iter_prefix_by(&BY_VALUE, &quartet)),
        Selection::Value(value) => Box::new(CELLS.find_by(&BY_VALUE, &(value / 4, value % 4))),
        Selection::Column(column) => Box::new(CELLS.find_by(&BY_COLUMN, &column)),
    }
}

/// Returns the result of each `Next`.
#[action]
pub fn run_steps(steps: Vec<Step>) -> Vec<Option<Cell>> {
    let mut scans = [(); SCAN_SLOT_COUNT as usize].map(|()| open_scan(Selection::All));
    let mut results = Vec::new();
    for step in steps {
        match step {
            Step::Set(position, value) => CELLS.set(&position, &value),
            Step::Remove(position) => CELLS.remove(&position),
            Step::Swap(first, second) => CELLS.update(&first, |first| {
                CELLS.update(&second, |second| core::mem::swap(first, second));
            }),
            Step::Open(slot, selection) => scans[usize::from(slot)] = open_scan(selection),
            Step::Next { slot, is_reverse } => results.push(match is_reverse {
                true => scans[usize::from(slot)].next_back(),
                false => scans[usize::from(slot)].next(),
            }),
        }
    }
    results
}

/// Bypasses the indexes, as another version of the contract does.
fn open_raw_table<K: Key, V: Data>(name: &'static str) -> Table<K, V> {
    let attribute = TableAttribute {
        is_ordered: true,
        ..TableAttribute::default()
    };
    Table::declare(Table::new(name), attribute)
}

/// Leaves `cells` without entries, entries of other types, and the progress of another identity.
#[action]
pub fn write_as_other_version(cells: Vec<Cell>, removed: Vec<Position>) {
    for (position, value) in cells {
        open_raw_table("cells").set(&position, &value);
        open_raw_table("by_value").set(&(u64::from(value), position.0), &());
    }
    for position in removed {
        open_raw_table::<_, u8>("cells").remove(&position);
    }
    for index in ["by_value", "by_column"] {
        open_raw_table(".index").set(&(String::from("cells"), String::from(index)), &[0_u8; 17]);
    }
}

#[action]
pub fn continue_build(step_count: u32) -> bool {
    CELLS.build_indexes(step_count)
}

/// Returns the stored entries, as a client reads them.
#[view]
pub fn list_entries() -> Entries {
    (
        Vec::from_iter(open_raw_table("by_value").iter().map(|(key, ())| key)),
        Vec::from_iter(open_raw_table("by_column").iter().map(|(key, ())| key)),
    )
}
