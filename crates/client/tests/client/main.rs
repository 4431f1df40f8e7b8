//! The client against scripted nodes on loopback.

mod mock_node;
mod reads;
mod submission;
