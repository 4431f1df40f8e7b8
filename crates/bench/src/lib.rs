//! An open-loop load generator: the schedule never waits for a response, and latency runs from
//! each transaction's scheduled time until its receipt arrives.

mod chain_check;
mod devnet_signer;
mod feeds;
mod flood;
mod generator;
mod liveness;
#[cfg(test)]
mod mock_node;
mod pacing;
mod players;
mod recorder;
mod report;
mod resumed_branch;
mod run;
mod schedule;
mod submission;
mod targets;
mod workload;

pub use flood::{FloodConfig, FloodKind};
pub use generator::AccountShare;
pub use players::PlayerConfig;
pub use report::{Percentiles, Report};
pub use run::{BenchConfig, run_bench};
pub use workload::Workload;
