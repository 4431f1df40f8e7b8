//! The node's HTTP and WebSocket interface. `docs/reference/api.md`, `docs/reference/websocket.md`
//! and `openapi.json` describe it.
//!
//! Every answer comes from final state. The node hands each final block to [`Api::publish_final`].
//! Connections, reads and simulations have their own threads and use immutable states, so they never
//! delay consensus or replay.
//!
//! Each module uses only those after it:
//!
//! | Module | Job |
//! |---|---|
//! | `http` | Connections, routes and sockets |
//! | `link` | A follower's service to gateways |
//! | `feeds` | One client's submissions, waits and subscriptions |
//! | `rows` | Row subscriptions, and the feeds that they share |
//! | `caller`, `context` | A client, and what all clients share |
//! | `delivery` | Tells clients which final blocks concern them |
//! | `queries` | `StateSource`: the final head, stored blocks and their indexes |
//! | `upstream` | What a gateway has in place of a chain |
//! | `health`, `limits` | What the node may answer; what a client may take |

mod api;
mod caller;
mod config;
mod context;
mod delivery;
mod error;
mod feeds;
mod health;
mod http;
mod limits;
pub mod link;
mod payload;
mod queries;
mod rows;
mod services;
mod trusted_proxies;
mod upstream;

pub use api::Api;
pub use config::ApiConfig;
pub use error::{ApiError, ApiResult};
pub use health::{SyncPhase, SyncReport};
pub use http::routes::check_cors_origins;
pub use http::tls::check_tls_files;
pub use meterchain_models::{PeerProbe, ReachablePeers, SkippedProducer};
pub use queries::head_state::RemoteState;
pub use services::{Services, SnapshotQuery};
pub use trusted_proxies::{TrustedProxy, X_FORWARDED_FOR, find_client_address};
pub use upstream::{GatewayServices, Lookup, RemoteHead, Upstream};
