//! The simulation behind `battle`: two squads on a grid, in which each unit attacks or approaches
//! the nearest enemy. A defeated unit respawns, so every round costs about the same.

use meterchain_sdk::{Random, SeededGenerator};

const SQUAD_SIZE: usize = 11;
const GRID_SIZE: u32 = 32;
const ATTACK_RANGE: u32 = 4;
const UNIT_HEALTH: u32 = 100;
const MAX_DAMAGE: u32 = 40;

#[derive(Clone, Copy)]
struct Unit {
    column: u8,
    row: u8,
    health: u32,
}

impl Unit {
    fn spawn(generator: &mut SeededGenerator) -> Self {
        Self {
            column: generator.next_below(GRID_SIZE) as u8,
            row: generator.next_below(GRID_SIZE) as u8,
            health: UNIT_HEALTH,
        }
    }

    fn measure_distance(&self, other: &Self) -> u32 {
        u32::from(self.column.abs_diff(other.column)) + u32::from(self.row.abs_diff(other.row))
    }

    fn move_toward(&mut self, target: &Self) {
        self.column = self
            .column
            .saturating_add_signed(target.column.cmp(&self.column) as i8);
        self.row = self
            .row
            .saturating_add_signed(target.row.cmp(&self.row) as i8);
    }
}

struct Squad {
    units: [Unit; SQUAD_SIZE],
    damage_dealt: u32,
}

impl Squad {
    fn spawn(generator: &mut SeededGenerator) -> Self {
        Self {
            units: core::array::from_fn(|_| Unit::spawn(generator)),
            damage_dealt: 0,
        }
    }

    fn play_turn(&mut self, enemy: &mut Self, generator: &mut SeededGenerator) {
        for unit in &mut self.units {
            let Some(target) = enemy
                .units
                .iter_mut()
                .min_by_key(|target| unit.measure_distance(target))
            else {
                return;
            };
            if unit.measure_distance(target) > ATTACK_RANGE {
                unit.move_toward(target);
                continue;
            }
            let damage = target.health.min(1 + generator.next_below(MAX_DAMAGE));
            self.damage_dealt += damage;
            target.health -= damage;
            if target.health == 0 {
                *target = Unit::spawn(generator);
            }
        }
    }
}

/// The attacker's and the defender's squads.
pub struct Battlefield {
    attacker: Squad,
    defender: Squad,
}

impl Battlefield {
    /// Positions both squads at random.
    pub fn new(generator: &mut SeededGenerator) -> Self {
        Self {
            attacker: Squad::spawn(generator),
            defender: Squad::spawn(generator),
        }
    }

    /// Returns whether the attacker dealt more damage. Turn order and ties are decided at random.
    pub fn simulate_rounds(mut self, round_count: u32, generator: &mut SeededGenerator) -> bool {
        for _ in 0..round_count {
            let (first, second) = match generator.next_below(2) {
                0 => (&mut self.attacker, &mut self.defender),
                _ => (&mut self.defender, &mut self.attacker),
            };
            first.play_turn(second, generator);
            second.play_turn(first, generator);
        }
        self.attacker.damage_dealt + generator.next_below(2) > self.defender.damage_dealt
    }
}
