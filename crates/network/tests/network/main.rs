//! Tests of the network layer on the deterministic runtime. All times are simulated.

mod access;
mod catch_up;
mod chain;
mod cluster;
mod digest_calls;
mod host;
mod incarnations;
mod link;
mod ordered_context;
mod relay;
mod routes;
mod scripted_peer;
mod snapshot;
mod wire;
