//! Tests of consensus without a node. `meterchain-simulation` tests it inside the node.

mod certificates;
mod cluster;
mod damaged_files;
mod duplicate_key;
mod engine;
mod epoch_model;
mod gate_model;
mod slow_blocks;
