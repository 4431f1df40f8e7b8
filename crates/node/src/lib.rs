//! One meterchain node.
//!
//! A block moves through four tasks, so that the stages of consecutive chunks overlap:
//!
//! 1. `stream` authenticates the leader's chunks and puts them in order.
//! 2. `signature_stage` verifies the transactions' signatures.
//! 3. `ledger` replays or builds blocks, answers the consensus engine and decides what is final.
//! 4. `committer` syncs blocks to disk and only then reports them as final.
//!
//! [`Node`] runs on any Commonware runtime; [`run_node`] gives it real sockets, disks and clocks.

mod archive;
mod committer;
mod config;
mod config_comments;
mod copy_detection;
mod data_directory;
mod disk_full;
mod evidence;
mod fault_controls;
mod files;
mod forwarding;
mod genesis_summary;
mod import;
mod ledger;
mod mailbox;
mod maintenance;
mod metrics;
mod network_keys;
mod node;
mod peer_probe;
mod peers;
mod preflight;
mod process;
mod progress;
mod recovery;
mod rejoin;
mod relay_host;
mod resources;
mod signals;
mod signature_stage;
mod snapshots;
mod stall_monitor;
mod stream;
mod sync;
mod task_set;
mod timer;
mod voting_authorization;
pub mod wire;
mod wiring;

pub use archive::{ArchiveImport, import_from_archive};
pub use config::{
    DEVNET_NETWORK_KEY_NAME, NETWORK_KEY_FILE, NodeConfig, ProducerConfig, RelayConfig,
    StorageConfig,
};
pub use data_directory::DataDirectory;
pub use evidence::{Evidence, ReplayOutcome};
pub use fault_controls::{FaultControls, HardwareLimits};
pub use files::{load_genesis, mask_keys, read_key_file, read_text_file, write_key_file};
pub use import::{BlockImporter, run_on_worker_stack};
pub use meterchain_network::SeedAnswer;
pub use metrics::NodeMetrics;
pub use node::Node;
pub use preflight::{check_config, check_key_is_private};
pub use process::run_node;
pub use recovery::recover_final_state;
pub use resources::{NodeListener, NodeResources};
pub use snapshots::SnapshotServer;
pub use sync::FinalBlockApplier;
