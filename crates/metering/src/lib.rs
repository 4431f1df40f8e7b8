//! CPU billing, and the two sources of a transaction's unpredictable inputs.
//!
//! A producer executes with a [`Recorder`], which samples clocks and writes the input log. Every
//! other node executes the same code with a [`Replayer`], which has no clock and checks the log.
#![cfg_attr(
    not(test),
    deny(
        clippy::disallowed_methods,
        clippy::disallowed_types,
        clippy::arithmetic_side_effects,
        clippy::as_conversions
    )
)]

mod band;
mod draw_prefix;
mod random;
mod recorder;
mod replayer;
mod source;
mod time_limit;
mod watchdog;
pub mod window;

pub use band::FuelBand;
pub use draw_prefix::SharedDrawPrefix;
pub use random::{compute_resume_gap, compute_seed_input, derive_draw, find_wrong_draw};
pub use recorder::{Recorder, RecorderConfig, compute_max_run_us};
pub use replayer::{InvalidReceipt, Replayer};
pub use source::{Checkpoint, CheckpointKind, InputSource, MeterValue, TimeRange, TimeStop};
pub use time_limit::{TrialLimit, compute_draw_allowance_ns, compute_max_draw_fuel};
pub use watchdog::{AbandonReason, Interruption, RunCost, RunKind, SupervisedSource, Watchdog};
