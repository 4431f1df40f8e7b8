//! Runs a node as an operating-system process: its files, its data directory, its signals and the
//! threads that keep its archive.

mod archive;
mod chain_lists;
mod config_file;
mod confirmation;
mod copy_detection;
mod data_directory;
mod disk_full;
mod fault_controls;
mod files;
mod gateway;
mod genesis_summary;
mod import;
mod lineage;
mod network_keys;
mod peer_probe;
mod preflight;
mod process;
mod signals;
mod voting_authorization;

pub use archive::{ArchiveImport, import_from_archive};
pub use chain_lists::StartedIncarnation;
pub use config_file::{RoleConfig, load_config, load_role_config};
pub use data_directory::DataDirectory;
pub use fault_controls::{FaultControls, HardwareLimits};
pub use files::{load_genesis, mask_keys, read_key_file, read_text_file, write_key_file};
pub use gateway::{GatewayNodeConfig, check_gateway_config, run_gateway};
pub use import::{BlockImporter, run_on_worker_stack};
pub use lineage::{select_highest_lineage, write_lineage_file};
pub use meterchain_gateway::GatewayConfig;
pub use meterchain_network::SeedAnswer;
pub use preflight::{check_config, check_key_is_private};
pub use process::run_node;
