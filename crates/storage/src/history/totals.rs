//! The sums over a block's entries, which a reader gets without decoding the block.

use meterchain_types::Receipt;

/// The sums over the entries of one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockTotals {
    /// The number of entries.
    pub transaction_count: u64,
    /// The sum of their charges.
    pub charged_us: u64,
}

impl BlockTotals {
    /// Counts the entry of `receipt`.
    pub fn add_receipt(&mut self, receipt: &Receipt) {
        self.transaction_count += 1;
        self.charged_us = self.charged_us.saturating_add(receipt.charged_us());
    }
}
