//! Contract ABIs, and conversion between JSON and a contract's binary values.
//!
//! Arguments, return values, events and row values are Borsh. Row keys have an order-preserving
//! encoding. An ABI only describes bytes for clients: it never affects execution.
//! `docs/reference/abi.md` specifies the formats.

mod abi;
mod compatibility;
mod decode;
mod encode;
mod error;
mod json;
mod key;
mod schema;
mod table_details;
mod topics;
mod variant;

pub use abi::{ABI_SECTION_NAME, ABI_VERSION, Abi};
pub use compatibility::Incompatibility;
pub use error::AbiError;
pub use json::ExactJson;
pub use schema::{Action, ErrorName, Event, Field, Table, Type};
pub use table_details::Index;
pub use topics::MAX_TOPIC_BYTES;
pub use variant::Variant;
