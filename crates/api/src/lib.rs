//! The node's HTTP interface. `docs/api.md` and `openapi.json` describe it.
//!
//! Every answer comes from final state. The node hands each final block to
//! [`Api::publish_final`], which only swaps a pointer; reads and simulations run on their own
//! low-priority threads against immutable states, so they never delay replay.

mod abi_cache;
mod api;
mod blocking_pool;
mod client_limits;
mod config;
mod connection;
mod consistency;
mod context;
mod error;
mod extract;
mod final_head;
mod freshness;
mod json;
mod lookup_limiter;
mod refusal_budget;
mod request_scope;
mod routes;
mod server;
mod services;
mod transaction_status;

pub use api::Api;
pub use config::ApiConfig;
pub use services::{Services, SnapshotQuery};
