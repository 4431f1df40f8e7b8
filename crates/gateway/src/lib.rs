//! A gateway serves the API without executing or storing the chain. It gets its players' receipts
//! and rows from followers, and verifies them against certified headers.
//! `docs/internals/gateways.md` explains it.
//!
//! | Module | Job |
//! |---|---|
//! | `supervisor`, `failover` | Which follower is active |
//! | `follower`, `blocks` | One follower's messages, and the blocks that the API gets |
//! | `upstream`, `submissions`, `lookups`, `state`, `state_reads`, `permits` | The API's requests |
//! | `interests` | What the active follower must send, and its successor too |
//! | `verifier`, `bodies`, `recovery` | Certificates, transactions of protocol version 5, and lineages |
//! | `link` | One connection |

mod blocks;
mod bodies;
mod config;
mod error;
mod failover;
mod follower;
mod interests;
mod link;
mod lookups;
mod metrics;
mod permits;
mod recovery;
mod shared;
mod state;
mod state_reads;
mod submissions;
mod supervisor;
mod upstream;
mod verifier;

pub use config::GatewayConfig;
pub use supervisor::{Gateway, GatewayResources};
