//! The client against scripted nodes on loopback.

mod credentials;
mod downloads;
mod mock_node;
mod reads;
mod socket;
mod submission;
