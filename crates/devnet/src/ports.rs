//! Race-free allocation of loopback ports.
//!
//! The range lies below the kernel's ephemeral ports, so no outgoing connection takes one. A bound
//! UDP socket with a node's API port number is the lock that keeps other devnets away from that
//! node's TCP ports, also while the node is stopped. The kernel releases it when its holder exits.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::Context;
use meterchain_types::Hash;

use crate::manifest::PORTS_PER_NODE;

const FIRST_PORT: u16 = 16_384;
const END_PORT: u16 = 32_768;
const GROUP_COUNT: usize = ((END_PORT - FIRST_PORT) / PORTS_PER_NODE) as usize;

/// Exclusive use of one node's ports, for as long as the value lives.
pub struct Reservation {
    /// The first of the three ports.
    pub api_port: u16,
    pub(crate) lock: UdpSocket,
}

impl Reservation {
    /// Locks the ports without checking for listeners.
    pub(crate) fn lock_ports(api_port: u16) -> Option<Self> {
        UdpSocket::bind((Ipv4Addr::LOCALHOST, api_port))
            .ok()
            .map(|lock| Self { api_port, lock })
    }

    fn lock_free_ports(api_port: u16) -> Option<Self> {
        Self::lock_ports(api_port).filter(|_| {
            (api_port..api_port + PORTS_PER_NODE)
                .all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
        })
    }
}

fn get_group_port(group_index: usize) -> u16 {
    FIRST_PORT + (group_index % GROUP_COUNT) as u16 * PORTS_PER_NODE
}

/// Spreads devnets over the range, so that a stopped one usually gets its ports back.
pub(crate) fn get_preferred_port(directory: &Path, node_index: usize) -> u16 {
    let Hash([high, low, ..]) = Hash::of_bytes(directory.as_os_str().as_bytes());
    get_group_port(usize::from(u16::from_be_bytes([high, low])) + node_index)
}

/// Returns a reservation for each of `preferred_ports`, or for a substitute where one is in use.
pub fn reserve_ports(preferred_ports: &[u16]) -> anyhow::Result<Vec<Reservation>> {
    let preferred: Vec<_> = preferred_ports
        .iter()
        .copied()
        .map(Reservation::lock_free_ports)
        .collect();
    let mut substitutes = (0..GROUP_COUNT)
        .map(get_group_port)
        .filter_map(Reservation::lock_free_ports);
    let reservations = preferred
        .into_iter()
        .map(|reservation| reservation.or_else(|| substitutes.next()))
        .collect::<Option<_>>();
    reservations.with_context(|| format!("cannot reserve ports for {} nodes between {FIRST_PORT} and {END_PORT}; stop another devnet or raise the open-file limit", preferred_ports.len()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn concurrent_reservations_of_the_same_ports_are_disjoint() {
        let preferred: Vec<_> = (0..20).map(get_group_port).collect();
        let reservations: Vec<_> = std::thread::scope(|scope| {
            let threads = [(); 4].map(|()| scope.spawn(|| reserve_ports(&preferred).unwrap()));
            threads
                .into_iter()
                .flat_map(|thread| thread.join().unwrap())
                .collect()
        });
        let ports: BTreeSet<_> = reservations
            .iter()
            .map(|reservation| reservation.api_port)
            .collect();
        assert_eq!(ports.len(), 80);
    }

    #[test]
    fn a_listener_on_any_port_of_the_group_causes_a_substitute() {
        let Reservation { api_port, lock } =
            reserve_ports(&[get_group_port(500)]).unwrap().remove(0);
        let _listener = TcpListener::bind((Ipv4Addr::LOCALHOST, api_port + 2)).unwrap();
        drop(lock);
        assert_ne!(reserve_ports(&[api_port]).unwrap()[0].api_port, api_port);
    }
}
