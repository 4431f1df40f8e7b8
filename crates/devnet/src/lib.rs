//! Test networks with publicly derivable keys, one process per node.
//!
//! A devnet is a directory. Every command is a short-lived process that locks it, acts and records
//! what it did in `control.json`. One supervisor process per devnet holds the port reservations
//! and enforces CPU limits.

mod backfill;
mod control;
mod copy;
mod directory;
mod faults;
mod genesis;
mod large_state;
mod lifecycle;
mod manifest;
mod node_files;
mod ports;
mod process;
mod regions;
mod status;
mod supervisor;

pub use backfill::Backfill;
pub use copy::CopySettings;
pub use directory::{Devnet, Placement, Topology};
pub use genesis::{
    ARCADE_CODE, DEFAULT_ALLOWANCE_US, DEFAULT_BALANCE, DEFAULT_CAPACITY, FULL_BALANCE_HOLDER,
    GenesisSettings, Player, Players, apply_leader_order, create_balance_rows, get_player_name,
};
pub use lifecycle::StartedNodes;
pub use manifest::{NodeEntry, Role};
pub use ports::{Reservation, reserve_ports};
pub use regions::RegionLayout;
pub use status::{NodeReport, ProcessState};
pub use supervisor::run_supervisor;
