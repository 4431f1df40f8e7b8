//! The name and the addresses of each machine.

use std::net::SocketAddr;

pub(crate) const MESH_PORT: u16 = 9000;
pub(crate) const RELAY_PORT: u16 = 9001;

pub(crate) fn get_machine_name(index: usize) -> String {
    format!("p{index}")
}

/// Returns an address in the range reserved for documentation. It exists only in memory.
pub(crate) fn get_machine_address(index: usize, port: u16) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, index as u8 + 1], port))
}
