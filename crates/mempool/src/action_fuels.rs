//! The fuel that the calls of each action have used in recent final blocks.

use ahash::HashMap;
use meterchain_types::{BlockEntry, Name, Transaction};

use crate::admission_control::MAX_CHEAP_CPU_US;

/// About this many entries of a block are sampled.
const SAMPLE_COUNT: usize = 512;
/// What remains of a sample's weight after each block that has entries.
const DECAY: f64 = 7.0 / 8.0;
/// An action is forgotten below this weight, which bounds the table.
const MIN_WEIGHT: f64 = 0.25;

#[derive(Default)]
struct Samples {
    weight: f64,
    weighted_fuel: f64,
}

/// By contract and action. It omits dear calls, with which one sender could raise an action's mean.
#[derive(Default)]
pub(crate) struct ActionFuels(HashMap<(Name, Name), Samples>);

impl ActionFuels {
    pub fn record_entries(&mut self, entries: &[BlockEntry]) {
        if entries.is_empty() {
            return;
        }
        self.0.retain(|_, samples| {
            samples.weight *= DECAY;
            samples.weighted_fuel *= DECAY;
            samples.weight >= MIN_WEIGHT
        });
        let sampled = entries.iter().step_by(entries.len().div_ceil(SAMPLE_COUNT));
        for entry in sampled.filter(|entry| entry.receipt.cpu_us < MAX_CHEAP_CPU_US) {
            let key = (entry.transaction.contract, entry.transaction.action);
            let samples = self.0.entry(key).or_default();
            samples.weight += 1.0;
            samples.weighted_fuel += entry.receipt.fuel as f64;
        }
    }

    pub fn get_mean_fuel(&self, transaction: &Transaction) -> Option<u32> {
        let samples = self.0.get(&(transaction.contract, transaction.action))?;
        Some((samples.weighted_fuel / samples.weight) as u32)
    }
}
