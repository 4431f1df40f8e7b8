//! The JSON bodies of the node's HTTP interface.
//!
//! The node serializes these types and the Rust client deserializes them. `openapi.json` is generated
//! from them, and the TypeScript client's models from that file; `scripts/generate-api` updates both.
//! A field with `#[serde(default)]` is missing from the responses of release 0.4.0.

mod account;
mod block;
mod block_reference;
mod call;
mod contract;
mod error;
mod node;
mod receipt;
mod row_subscription;
mod scheduled_call;
pub mod schema;
mod socket;
mod ticket;
mod transaction;

pub use account::*;
pub use block::*;
pub use block_reference::*;
pub use call::*;
pub use contract::*;
pub use error::*;
pub use node::*;
pub use receipt::*;
pub use row_subscription::*;
pub use scheduled_call::*;
pub use socket::*;
pub use ticket::*;
pub use transaction::*;
