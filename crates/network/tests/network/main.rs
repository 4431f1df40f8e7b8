//! Tests of the network layer on the deterministic runtime. All times are simulated.

mod catch_up;
mod chain;
mod cluster;
mod host;
mod relay;
mod scripted_peer;
mod snapshot;
mod wire;
