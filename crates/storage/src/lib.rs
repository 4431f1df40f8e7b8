//! Final blocks, durable state, indexes and snapshots.

pub mod file_system;
pub mod frame_file;
mod history;
pub mod snapshot;
mod state_store;

pub use file_system::{DiskFileSystem, FileSystem, MemoryFileSystem};
pub use history::{
    ArchivedBranch, FinalityCheck, HistoryConfig, HistoryCursor, HistoryFilter, HistoryPage,
    HistoryStore, InvalidCursor, StoredTransaction, TopicSource,
};
pub use meterchain_state::PastState;
pub use state_store::{StateConfig, StateImport, StateStatistics, StateStore};
