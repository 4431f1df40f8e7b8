//! Counts what one transaction uses besides CPU time: bytes, cold keys and compilation.

use std::collections::BTreeSet;

use meterchain_metering::FuelBand;
use meterchain_types::{Name, ResourceCost, ResourceRules, SignedTransaction};
use smallvec::SmallVec;

use crate::versioned_map::{KeyId, VersionedMap};

/// A usual transaction accesses no more keys, and so needs no allocation for them.
const INLINE_KEY_COUNT: usize = 8;

/// The distinct keys that a transaction's contracts have accessed.
#[derive(Default)]
pub(super) struct AccessedKeys {
    inline: SmallVec<[KeyId; INLINE_KEY_COUNT]>,
    overflow: BTreeSet<KeyId>,
    previous: Option<KeyId>,
}

impl AccessedKeys {
    /// Records an access and returns whether the key is cold. The answer depends only on the
    /// transaction's own accesses, so neither a cache nor the block's order can change a bill.
    pub fn record_access(&mut self, id: KeyId, map: &VersionedMap) -> bool {
        let previous = self.previous.replace(id);
        let is_new = !self.inline.contains(&id)
            && if self.inline.len() < INLINE_KEY_COUNT {
                self.inline.push(id);
                true
            } else {
                self.overflow.insert(id)
            };
        // State is ordered by key, so such neighbours share a page.
        let get_stem = |id| map.get_key(id).split_last().map(|(_, stem)| stem);
        is_new && previous.is_none_or(|previous| get_stem(previous) != get_stem(id))
    }
}

/// A transaction's resources so far, and their price.
#[derive(Clone, Copy)]
pub(crate) struct ResourceCounter {
    rules: &'static ResourceRules,
    /// Of the transaction and of what its receipt holds whatever the outcome.
    byte_count: u64,
    pub cold_key_count: u32,
    compile_us: u64,
}

fn to_u64(count: usize) -> u64 {
    count.try_into().unwrap_or(u64::MAX)
}

impl ResourceCounter {
    /// Returns what `transaction` uses before it runs, which admission can check.
    pub fn new(rules: &'static ResourceRules, transaction: &SignedTransaction) -> Self {
        let is_deployment =
            transaction.contract == Name::SYSTEM && transaction.action.as_str() == "deploy";
        let compiled_bytes = if is_deployment {
            to_u64(transaction.args.len())
        } else {
            0
        };
        Self {
            rules,
            byte_count: ResourceCost::of_transaction(transaction).bytes,
            cold_key_count: 0,
            compile_us: compiled_bytes.saturating_mul(rules.compile_us_per_byte),
        }
    }

    pub fn add_bytes(&mut self, byte_count: usize) {
        self.byte_count = self.byte_count.saturating_add(to_u64(byte_count));
    }

    pub fn add_cold_key(&mut self) {
        self.cold_key_count = self.cold_key_count.saturating_add(1);
    }

    pub fn record_compilation(&mut self, estimated_us: u64) {
        let charge_us = estimated_us.checked_div(self.rules.compile_estimate_divisor);
        self.compile_us = self.compile_us.max(charge_us.unwrap_or(0));
    }

    pub fn compute_charge_us(&self) -> u64 {
        (self.rules)
            .compute_charge_us(self.byte_count, self.cold_key_count.into())
            .saturating_add(self.compile_us)
    }

    pub fn compute_reservation_us(&self, band: FuelBand, total_fuel: u64) -> u64 {
        band.compute_reservation_us(total_fuel, self.rules.discounted_reservation_fuel)
    }
}
