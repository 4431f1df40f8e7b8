//! The node's HTTP interface. `docs/api.md` and `openapi.json` describe it.
//!
//! Every answer comes from final state. The node hands each final block to [`Api::publish_final`].
//! Connections, reads and simulations have their own threads and use immutable states, so they never
//! delay consensus or replay.

mod abi_cache;
mod admin;
mod api;
mod block_cache;
mod certified_blocks;
mod config;
mod connection_task;
mod consistency;
mod context;
mod dispatch;
mod error;
mod extract;
mod final_head;
mod freshness;
mod indexed_block;
mod io_threads;
mod limits;
mod payload;
mod pinned_state;
mod receipts;
mod request_body;
mod request_scope;
mod routes;
mod server;
mod services;
mod subscribers;
mod tls;
mod transaction_status;
mod waiters;
mod wake_pacing;

pub use api::Api;
pub use config::ApiConfig;
pub use meterchain_models::SkippedProducer;
pub use services::{Services, SnapshotQuery};
