//! A transaction as the history returns it.

use meterchain_types::BlockEntry;

/// A final transaction with its receipt and its position in the chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredTransaction {
    /// The height of its block.
    pub height: u64,
    /// The slot of its block.
    pub slot: u64,
    /// The transaction and its receipt.
    pub entry: BlockEntry,
}
