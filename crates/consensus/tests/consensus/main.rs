//! Tests of consensus without a node. `meterchain-simulation` tests it inside the node.

mod certificates;
mod cluster;
mod engine;
mod gate_model;
