//! Prices the pages of the state that a transaction can need after its draw.
//!
//! The count is the worst case for the keys themselves. It does not depend on the tree, so no other
//! keys can make an action outgrow its reservation.

use std::collections::BTreeSet;

use meterchain_types::{Name, PagePrices};

/// The keys that have been accessed since the draw.
pub(crate) struct PathBudget {
    /// Its `free_count` decreases with each access.
    pub prices: PagePrices,
    keys: BTreeSet<(Name, Vec<u8>)>,
}

impl PathBudget {
    pub fn new(prices: PagePrices) -> Self {
        let keys = BTreeSet::new();
        Self { prices, keys }
    }

    /// Records `key`, and returns the most pages on its path that no earlier key has loaded. A key
    /// shares the most with its neighbours in key order.
    pub fn add_key(&mut self, contract: &Name, key: &[u8]) -> u64 {
        let entry = (*contract, key.to_vec());
        let neighbours = [
            self.keys.range(..&entry).next_back(),
            self.keys.range(&entry..).next(),
        ];
        let page_count = (neighbours.into_iter().flatten())
            .filter(|(other_contract, _)| other_contract == contract)
            .map(|(_, other_key)| count_unshared_levels(key, other_key))
            .fold(self.prices.path_count, u64::min);
        self.keys.insert(entry);
        page_count
    }

    pub fn compute_fuel(&mut self, page_count: u64) -> u64 {
        let paid_count = page_count.saturating_sub(self.prices.free_count);
        self.prices.free_count = self.prices.free_count.saturating_sub(page_count);
        paid_count.saturating_mul(self.prices.fuel)
    }
}

/// Returns the number of tree levels from the first bit at which `key` differs from `other_key` to
/// the end of `key`. A byte has 9 levels, and the end has one. Each can start a page.
fn count_unshared_levels(key: &[u8], other_key: &[u8]) -> u64 {
    let mut rest = key.iter();
    let mut other_rest = other_key.iter();
    let first_level_count = loop {
        match (rest.next(), other_rest.next()) {
            (None, None) => return 0,
            (None, Some(_)) => return 1,
            (Some(_), None) => break 9,
            (Some(byte), Some(other_byte)) if byte != other_byte => {
                break u8::BITS.abs_diff((byte ^ other_byte).leading_zeros());
            }
            _ => {}
        }
    };
    rest.fold(
        u64::from(first_level_count).saturating_add(1),
        |count, _| count.saturating_add(9),
    )
}

#[cfg(test)]
mod tests {
    use meterchain_types::Rules;

    use super::*;

    fn create_budget() -> PathBudget {
        PathBudget::new(Rules::V5.engine.draw_limits.unwrap().pages)
    }

    #[test]
    fn key_counts_the_levels_that_no_earlier_key_of_its_contract_shares() {
        let (mut budget, game) = (create_budget(), "game".parse().unwrap());
        for (key, expected_count) in [
            (&b"item\x00"[..], 16),
            (b"item\x00", 0),
            (b"item\x01", 2),
            (b"item\x80", 9),
            (b"item\x02", 3),
            (b"item", 1),
            (b"item\x02\x00", 10),
            (b"itel\x00", 11),
            (b"other", 16),
        ] {
            assert_eq!(budget.add_key(&game, key), expected_count, "{key:?}");
        }
        assert_eq!(budget.add_key(&"token".parse().unwrap(), b"item"), 16);
    }

    #[test]
    fn pack_of_300_consecutive_rows_is_free() {
        let (mut budget, game) = (create_budget(), "game".parse().unwrap());
        for serial in 65_400..65_700_u64 {
            let page_count = budget.add_key(&game, &serial.to_be_bytes());
            assert_eq!(budget.compute_fuel(page_count), 0, "serial {serial}");
        }
    }
}
