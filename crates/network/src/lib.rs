//! Everything that nodes exchange outside the producers' mesh: the followers' relay tree,
//! catch-up by block ranges, and snapshot transfer. `docs/internals/network.md` describes the
//! protocol.
//!
//! Peers prove that they have a network key, but are not trusted: every block and height is checked
//! against a finality certificate. All timeouts use the runtime's monotonic clock.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

mod address_book;
mod config;
mod connection;
mod error;
mod fair_pool;
mod handle;
mod host;
mod lineage_offer;
pub mod message;
mod monitor;
mod peer;
mod relay;
mod runtime;
mod seed_query;
mod server;
mod shared;
mod status;
mod survey;
mod sync;
mod verifier;

pub use config::{NetworkConfig, NetworkLimits, SnapshotPolicy};
pub use error::StartError;
pub use handle::{Network, start};
pub use host::{Host, LocalStatus, PrunedPeer, SnapshotInfo, SnapshotRejected};
pub use lineage_offer::LineageOffer;
pub use runtime::Runtime;
pub use seed_query::{SeedAnswer, query_seeds};
pub use status::{ISOLATED_DELAY, NetworkStatus, SnapshotProgress, SyncProgress};
pub use sync::{HistorySurvey, SyncStatus};
pub use verifier::BranchConflict;
