//! In-memory chains, scripted clocks and forged blocks for tests and benchmarks.
//!
//! This crate is only ever a development dependency, so the node cannot forge a block. Its
//! functions panic on failure.

mod clock;
mod cold_disk;
mod cost_scenario;
mod extreme_values;
mod forgery;
mod genesis;
mod golden;
mod lottery;
mod passkey;
mod probe;
mod rebuild;
mod test_chain;
mod timer;
mod wake_queue;
mod workload;

pub use clock::{create_scripted_clocks, create_steady_clocks};
pub use cold_disk::ColdDisk;
pub use cost_scenario::{CostScenario, HostOperation};
pub use extreme_values::generate_extreme_value;
pub use forgery::{Forgery, forge_block};
pub use genesis::*;
pub use golden::{assert_golden, is_updating_golden};
pub use lottery::{LossReaction, add_lottery_contract, sign_with_quorum};
pub use passkey::SoftwarePasskey;
pub use probe::{Step, compile_probe, encode_script};
pub use rebuild::{rebuild_block, sign_block};
pub use test_chain::TestChain;
pub use timer::{TimerCommand, add_timer_contract};
pub use wake_queue::WakeQueue;
pub use workload::{Mix, Workload};
