//! Tests of the network layer on the deterministic runtime. All times are simulated.

mod abandoned_branch;
mod access;
mod catch_up;
mod chain;
mod cluster;
mod host;
mod link;
mod relay;
mod routes;
mod scripted_peer;
mod snapshot;
mod wire;
