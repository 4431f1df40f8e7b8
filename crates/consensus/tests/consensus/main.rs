//! Tests of consensus without a node. `meterchain-simulation` tests it inside the node.

mod certificates;
mod cluster;
mod engine;
mod epoch_model;
mod gate_model;
