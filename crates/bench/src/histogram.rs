//! Distributions that several generators can add up.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Percentiles;

/// The count of each value, in microseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub fn record_value(&mut self, value_us: u64) {
        *self.0.entry(value_us).or_default() += 1;
    }

    /// Rounds up to three significant digits, and to at least 10 µs, which bounds the size.
    pub fn record_duration(&mut self, duration: Duration) {
        let value_us = duration.as_micros() as u64;
        let digit_count = value_us.checked_ilog10().unwrap_or(0).max(3) + 1;
        self.record_value(value_us.next_multiple_of(10u64.pow(digit_count - 3)));
    }

    pub fn get_count(&self) -> u64 {
        self.0.values().sum()
    }

    /// Returns the nearest-rank quantile of `total_count` values, of which the absent ones rank last.
    pub fn find_quantile(&self, per_mille: u64, total_count: u64) -> Option<u64> {
        let (rank, mut count) = ((total_count * per_mille).div_ceil(1_000), 0);
        self.0.iter().find_map(|(value_us, value_count)| {
            count += value_count;
            (count >= rank).then_some(*value_us)
        })
    }

    pub fn compute_percentiles(&self, total_count: u64) -> Percentiles {
        let [p50, p99, p999, max] = [500, 990, 999, 1_000]
            .map(|per_mille| Some(self.find_quantile(per_mille, total_count)? as f64 / 1_000.0));
        Percentiles {
            p50,
            p99,
            p999,
            max,
        }
    }
}

/// Adds what another generator has measured.
pub(crate) trait Merge {
    fn merge_from(&mut self, other: Self);
}

impl Merge for u64 {
    fn merge_from(&mut self, other: Self) {
        *self += other;
    }
}

impl Merge for Histogram {
    fn merge_from(&mut self, other: Self) {
        self.0.merge_from(other.0);
    }
}

impl<K: Ord, V: Merge + Default> Merge for BTreeMap<K, V> {
    fn merge_from(&mut self, other: Self) {
        for (key, value) in other {
            self.entry(key).or_default().merge_from(value);
        }
    }
}

impl<T: Merge + Default> Merge for Option<T> {
    fn merge_from(&mut self, other: Self) {
        if let Some(other) = other {
            self.get_or_insert_default().merge_from(other);
        }
    }
}

/// Implements [`Merge`] for a struct by merging each of its fields.
macro_rules! merge_fields {
    ($name:ident { $($field:ident),+ $(,)? }) => {
        impl $crate::histogram::Merge for $name {
            fn merge_from(&mut self, Self { $($field),+ }: Self) {
                $($crate::histogram::Merge::merge_from(&mut self.$field, $field);)+
            }
        }
    };
}
pub(crate) use merge_fields;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duration_is_rounded_up_to_three_digits() {
        for (value_us, expected_us) in [(0, 0), (1, 10), (998_001, 999_000), (1_000_001, 1_010_000)]
        {
            let mut histogram = Histogram::default();
            histogram.record_duration(Duration::from_micros(value_us));
            assert_eq!(histogram.find_quantile(500, 1), Some(expected_us));
        }
    }
}
