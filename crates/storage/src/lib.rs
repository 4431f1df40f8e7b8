//! Final blocks, durable state, indexes and snapshots.

pub mod file_system;
pub mod frame_file;
mod history;
mod lineage;
pub mod snapshot;
mod state_store;
mod trust_anchor;

pub use file_system::{DiskFileSystem, FileSystem, MemoryFileSystem};
pub use history::{
    ArchivedBranch, BlockInserter, BlockTotals, FinalityCheck, HistoryConfig, HistoryCursor,
    HistoryFilter, HistoryPage, HistoryStore, InvalidCursor, ProvenIds, StoredTransaction,
    TopicSource, TransactionCalls, intersect_ranges, limit_pack_threads,
};
pub use lineage::{InvalidLineage, OperatorKeys, SignedLineage};
pub use meterchain_state::PastState;
pub use state_store::{StateConfig, StateImport, StateStatistics, StateStore};
pub use trust_anchor::TrustAnchor;
