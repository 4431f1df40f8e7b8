//! One meterchain node.
//!
//! A block moves through four tasks, so that the stages of consecutive chunks overlap:
//!
//! 1. `stream` authenticates the leader's chunks and puts them in order.
//! 2. `signature_stage` verifies the transactions' signatures.
//! 3. `ledger` replays or builds blocks, answers the consensus engine and decides what is final.
//! 4. `committer` syncs blocks to disk and only then reports them as final.
//!
//! [`Node`] runs on any Commonware runtime; the crate `server` gives it real sockets, disks and clocks.

mod backfill;
mod cancellation;
mod committer;
mod config;
mod config_comments;
mod evidence;
mod final_blocks;
mod forwarding;
mod genesis;
mod incarnation;
mod ledger;
mod mailbox;
mod maintenance;
mod metrics;
mod node;
mod peers;
mod progress;
mod recovery;
mod rejoin;
mod relay_host;
mod resources;
mod seed_shares;
mod signature_stage;
mod snapshots;
mod stall_monitor;
mod stream;
mod sync;
mod task_set;
mod timer;
pub mod wire;
mod wiring;

pub use backfill::PeerBackfill;
pub use config::{
    DEVNET_NETWORK_KEY_NAME, NETWORK_KEY_FILE, NodeConfig, ProducerConfig, RelayConfig,
    StorageConfig,
};
pub use evidence::{Evidence, ReplayOutcome};
pub use genesis::store_genesis;
pub use incarnation::NewIncarnation;
pub use meterchain_api::{SyncPhase, SyncReport};
pub use metrics::NodeMetrics;
pub use node::Node;
pub use recovery::recover_final_state;
pub use resources::{NodeListener, NodeResources};
pub use snapshots::{Restart, SnapshotServer, SnapshotWriter};
pub use sync::FinalBlockApplier;
