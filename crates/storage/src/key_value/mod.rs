//! The ordered key-value store that holds the state.

mod disk;
mod memory;
mod preload;

use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterchain_types::LocalFault;

pub use self::{disk::FjallStore, memory::MemoryStore};

/// One of two sets of columns. A snapshot is imported into the set that is not in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Bank {
    /// The set that a new store uses.
    First,
    /// The other set.
    Second,
}

/// An independent key space. Keys have 1 to 65,535 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Column {
    /// Checkpoint records.
    Metadata,
    /// Tree pages by path.
    Pages(Bank),
    /// The state's keys in key order, with empty values.
    Keys(Bank),
}

/// Writes to different keys. A value of `None` deletes the key.
pub type WriteBatch = Vec<(Column, Bytes, Option<Bytes>)>;

/// An ordered key-value store with atomic batches and immutable views.
pub trait KeyValueStore: Send + Sync {
    /// Returns a view of the current contents, which no later call changes.
    fn create_view(&self) -> Box<dyn KeyValueView>;

    /// Applies `batch` atomically. A crash before the next `sync` can drop it.
    fn write(&self, batch: WriteBatch) -> Result<(), LocalFault>;

    /// Makes all earlier changes durable.
    fn sync(&self) -> Result<(), LocalFault>;

    /// Adds many `entries`, whose keys must strictly ascend, faster than `write` does.
    fn ingest(
        &self,
        column: Column,
        entries: &mut dyn Iterator<Item = (&[u8], &[u8])>,
    ) -> Result<(), LocalFault>;

    /// Deletes all entries of `column`.
    fn clear(&self, column: Column) -> Result<(), LocalFault>;
}

/// The contents of a [`KeyValueStore`] at one time.
pub trait KeyValueView: Send + Sync {
    /// Returns the value of `key`.
    fn get(&self, column: Column, key: &[u8]) -> Result<Option<Bytes>, LocalFault>;

    /// Returns the first `limit` entries of `range`, in ascending order.
    fn scan(
        &self,
        column: Column,
        range: (Bound<&[u8]>, Bound<&[u8]>),
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault>;

    /// Returns the first `limit` keys of `range`, in ascending order.
    fn scan_keys(
        &self,
        column: Column,
        range: (Bound<&[u8]>, Bound<&[u8]>),
        limit: usize,
    ) -> Result<Vec<Bytes>, LocalFault> {
        let entries = self.scan(column, range, limit)?;
        Ok(entries.into_iter().map(|(key, _)| key).collect())
    }
}
