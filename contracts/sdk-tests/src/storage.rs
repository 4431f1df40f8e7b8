//! Composite types, string keys, indexes and views.

use meterchain_sdk::prelude::*;

#[derive(Data, Clone, Debug, PartialEq)]
pub enum Shape {
    Empty,
    /// A comment is an attribute.
    Circle(u32),
    Line(i8, String, bool),
    Inventory {
        owner: Name,
        counts: BTreeMap<String, (u8, u64)>,
    },
}

#[derive(Data, Clone, Debug, PartialEq)]
pub enum VersionedTeam {
    V1 { score: u64 },
    V2 { league: u8, score: u64 },
}

impl VersionedTeam {
    fn get_rank(&self) -> (u8, u64) {
        match *self {
            Self::V1 { score } => (0, score),
            Self::V2 { league, score } => (league, score),
        }
    }
}

#[table]
pub const TEAMS: IndexedTable<String, VersionedTeam> = IndexedTable::new("teams", &[&BY_RANK]);

#[table]
pub const BY_RANK: Index<String, VersionedTeam, (u8, u64)> =
    Index::new("by_rank", |_, team| team.get_rank());

#[view]
pub fn echo_shape(shape: Shape) -> Shape {
    shape
}

#[action]
pub fn write_team(name: String, team: Option<VersionedTeam>) {
    match team {
        Some(team) => TEAMS.set(&name, &team),
        None => TEAMS.remove(&name),
    }
}

#[view]
pub fn list_leaders(league: Option<u8>, score: Option<u64>) -> Vec<String> {
    let get_name = |(name, _)| name;
    match (league, score) {
        (Some(league), Some(score)) => TEAMS
            .find_by(&BY_RANK, &(league, score))
            .map(get_name)
            .collect(),
        (Some(league), None) => TEAMS
            .iter_prefix_by(&BY_RANK, &league)
            .rev()
            .map(get_name)
            .collect(),
        _ => TEAMS.iter_by(&BY_RANK).rev().map(get_name).collect(),
    }
}

/// Takes the teams between two names from both ends in turn.
#[view]
pub fn alternate_teams(after: String, before: String) -> Vec<String> {
    let mut rows = TEAMS.iter().start_after(&after).end_before(&before);
    let pairs = (0..5).map(|_| [rows.next_back(), rows.next()]);
    pairs.flatten().flatten().map(|(name, _)| name).collect()
}

#[view]
pub fn attempt_effect(kind: u8, contract: Name) {
    match kind {
        0 => TEAMS.set(&String::new(), &VersionedTeam::V1 { score: 0 }),
        1 => crate::TOTALS.remove(&contract),
        2 => _ = get_sender(),
        3 => _ = reserve_fuel(1),
        4 => write_team::call(String::new(), None).invoke(&contract),
        _ => _ = echo_shape::call(Shape::Empty).invoke(&contract),
    }
}

#[table]
pub const NICKNAMES: Table<(Name, String, [u8; 2], String), u8> = Table::new("nicknames");

#[action]
pub fn increment_count(key: (Name, String, [u8; 2], String)) -> u8 {
    NICKNAMES.update(&key, |count| {
        *count += 1;
        *count
    })
}
