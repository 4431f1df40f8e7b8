//! The node's HTTP and WebSocket interface. `docs/reference/api.md`, `docs/reference/websocket.md`
//! and `openapi.json` describe it.
//!
//! Every answer comes from final state. The node hands each final block to [`Api::publish_final`].
//! Connections, reads and simulations have their own threads and use immutable states, so they never
//! delay consensus or replay.

mod abi_cache;
mod admin;
mod api;
mod block_cache;
mod block_loader;
mod branch_check;
mod caller;
mod config;
mod connection_task;
mod consistency;
mod context;
mod delivery;
mod dispatch;
mod drain;
mod error;
mod extract;
mod final_head;
mod freshness;
mod history_lookup;
mod indexed_block;
mod io_threads;
mod limits;
mod payload;
mod pinned_state;
mod postings;
mod receipts;
mod request_body;
mod request_scope;
mod routes;
mod server;
mod services;
mod socket;
mod submission;
mod subscription;
mod subscription_wait;
mod tls;
mod topic_coverage;
mod topic_source;
mod transaction_filter;
mod transaction_tracker;
mod trusted_proxies;

pub use api::Api;
pub use config::ApiConfig;
pub use meterchain_models::{ReachablePeers, SkippedProducer};
pub use routes::check_cors_origins;
pub use services::{Services, SnapshotQuery};
pub use tls::check_tls_files;
pub use trusted_proxies::{TrustedProxy, X_FORWARDED_FOR, find_client_address};
