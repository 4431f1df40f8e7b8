//! The state transition: builds blocks, replays them and checks the validity rules R1 to R14.
//!
//! [`BlockBuilder`] and [`BlockReplayer`] run the same code, [`execution`], and differ only in
//! their input source. Replay is a pure function of the parent [`ChainState`] and the block.
//! `docs/reference/protocol.md` is the specification.
#![cfg_attr(
    not(test),
    deny(
        clippy::disallowed_methods,
        clippy::disallowed_types,
        clippy::arithmetic_side_effects,
        clippy::as_conversions
    )
)]

mod abi_check;
mod arena;
mod authorization;
mod batch;
mod block_state;
mod budget;
mod builder;
mod chain;
mod chain_state;
mod commit_log;
mod error;
pub mod execution;
mod executor;
mod failed_tickets;
mod genesis;
mod history;
mod key_holders;
mod key_pattern;
mod key_prediction;
mod lookahead;
mod omitted_rejections;
mod open_block;
pub mod records;
mod replay_observer;
mod replayed_batch;
mod replayer;
mod scan_index;
pub mod scheduled;
mod seed_check;
mod shared_sums;
mod simulation;
mod stopped_runs;
mod ticket_queue;
mod transaction_state;
mod versioned_map;

pub use authorization::{InvalidKeys, MAX_ACCOUNT_KEYS, validate_keys};
pub use builder::{BatchReport, BlockBuilder, BlockUsage, RunReport, RunStatus};
pub use chain::{Chain, VerifiedEntries};
pub use chain_state::ChainState;
pub use error::{BlockError, InvalidBlock};
pub use genesis::GenesisError;
pub use history::RecentHistory;
pub use key_holders::list_key_holders;
pub use meterchain_metering::{AbandonReason, RunCost, TrialLimit};
pub use meterchain_vm::LogEntry;
pub use replay_observer::ReplayObserver;
pub use replayer::BlockReplayer;
pub use simulation::{Simulation, SimulationWarning};
pub use ticket_queue::{PendingTicket, SeedRequest, list_contract_tickets};
