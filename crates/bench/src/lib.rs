//! An open-loop load generator: the schedule never waits for a response, and latency runs from
//! each transaction's scheduled time until its receipt arrives.

mod chain_check;
mod devnet_signer;
mod feeds;
mod flood;
mod generator;
mod histogram;
mod liveness;
mod measurements;
#[cfg(test)]
mod mock_node;
mod node_message;
mod pacing;
mod player_connection;
mod players;
mod reads;
mod recorder;
mod report;
mod resumed_branch;
mod rows;
mod run;
mod schedule;
mod submission;
mod targets;
mod workload;

pub use flood::{FloodConfig, FloodKind};
pub use generator::AccountShare;
pub use measurements::Measurements;
pub use players::PlayerConfig;
pub use reads::ReadConfig;
pub use report::{Percentiles, Report};
pub use rows::RowTemplate;
pub use run::{BenchConfig, run_bench};
pub use workload::Workload;
