//! Write and test meterchain contracts in Rust.
//!
//! ```
//! use meterchain_sdk::prelude::*;
//!
//! #[table]
//! const SCORES: Table<Name, u64> = Table::new("scores");
//!
//! #[derive(ContractError)]
//! pub enum Error {
//!     TooFewSides = 1,
//! }
//!
//! #[action]
//! pub fn roll(side_count: u32) -> Result<u32, Error> {
//!     if side_count < 2 {
//!         return Err(Error::TooFewSides);
//!     }
//!     let value = 1 + reserve_fuel(200_000).next_below(side_count);
//!     SCORES.update(&get_sender(), |score| *score += u64::from(value));
//!     Ok(value)
//! }
//! ```
//!
//! The SDK supplies the allocator and the panic handling. A contract and its dependencies may use
//! `std`, but a `#![no_std]` crate without dependencies is smaller and cheaper.

#![no_std]
#![warn(missing_docs, clippy::undocumented_unsafe_blocks)]

extern crate alloc;
extern crate self as meterchain_sdk;
#[cfg(not(all(target_arch = "wasm32", meterchain_sdk_only)))]
extern crate std;

pub mod abi;
mod call;
mod context;
mod crypto;
mod data;
mod debug_log;
mod deferred_draw;
mod error;
mod expand;
mod host;
mod index;
mod indexed_table;
mod key;
mod name;
#[cfg(target_arch = "wasm32")]
mod panic;
mod random;
#[cfg(target_arch = "wasm32")]
mod runtime;
mod scan;
mod schedule;
mod store;
mod table;
#[cfg(not(target_arch = "wasm32"))]
pub mod testing;
#[doc(hidden)]
pub mod type_probes;
mod view_guard;

pub use call::Call;
pub use context::{
    Event, get_caller, get_contract, get_cpu_us, get_direct_sender, get_height, get_sender,
    get_slot, get_time_us, has_account,
};
pub use crypto::{compute_sha256, verify_ed25519};
pub use data::Data;
pub use deferred_draw::redeem_ticket;
pub use error::{ContractError, OrOverflow, SdkError, abort, abort_overflow};
pub use index::{AnyIndex, Index, IndexFunction, IndexOf};
pub use indexed_table::IndexedTable;
pub use key::{Key, KeyPart, KeyPrefix};
pub use meterchain_sdk_macros::{ContractError, Data, Event, action, table, view};
pub use name::Name;
pub use random::{
    Generator, Random, RevealStatus, RevealTicket, SeededGenerator, get_block_seed, reserve_fuel,
};
pub use schedule::require_scheduled_call;
pub use table::{AnyTable, MissingTableAttribute, Rows, Table};

#[doc(hidden)]
pub use call::{ActionOutput, decode_argument, finish_arguments, read_arguments, return_output};
#[doc(hidden)]
pub use meterchain_sdk_macros::{__export, __keep_in_dependency};
#[doc(hidden)]
pub use {debug_log::write_log, table::TableAttribute, view_guard::enter_view};

/// Everything that a typical contract uses.
pub mod prelude {
    pub use alloc::collections::BTreeMap;
    pub use alloc::string::{String, ToString};
    pub use alloc::vec::Vec;
    pub use alloc::{format, vec};

    pub use crate::{
        Call, ContractError, Data, Event, Generator, Index, IndexedTable, Name, OrOverflow, Random,
        RevealStatus, RevealTicket, SeededGenerator, Table, abort, action, compute_sha256,
        get_caller, get_contract, get_cpu_us, get_direct_sender, get_height, get_sender, get_slot,
        get_time_us, has_account, log, redeem_ticket, require_scheduled_call, reserve_fuel, table,
        verify_ed25519, view,
    };
}
