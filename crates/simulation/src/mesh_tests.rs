//! Tests how two producers' meshes connect over simulated sockets, without a node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Spawner, Supervisor, deterministic};
use meterchain_consensus::{Channel, ConsensusConfig, mesh};
use meterchain_testkit::{derive_producer_keys, parse_name};
use meterchain_transport::NetworkKeys;
use meterchain_types::{EpochConfig, Hash};

use crate::Scenario;
use crate::addresses::{MESH_PORT, get_machine_address};
use crate::checker::Checker;
use crate::machine::{Conditions, Machine};
use crate::runtime::{ProcessContext, SimulatedNetwork, WakeQueue};

/// Returns whether a message arrives within `timeout_s` of simulated time after the second producer starts.
fn is_connection_established(
    epoch: &EpochConfig,
    seed: u64,
    has_peer_address: [bool; 2],
    round_trip: Duration,
    timeout_s: u64,
) -> bool {
    deterministic::Runner::seeded(seed).start(|context| async move {
        let (wake_queue, network) = (
            Arc::<WakeQueue>::default(),
            Arc::<SimulatedNetwork>::default(),
        );
        let dispatcher = wake_queue.clone().dispatch_wakes();
        context.child("wakes").spawn(|_| dispatcher);
        let start_mesh = |index: usize| {
            let conditions = Conditions {
                // A round trip has four draws, each with a mean of 0.55 times this bound.
                network_latency: round_trip * 5 / 11,
                ..Conditions::default()
            };
            let machine = Arc::new(Machine::new(
                index,
                context.child("machine"),
                wake_queue.clone(),
                conditions,
            ));
            let mut peer_addresses = Scenario::new(seed, 2, 0).list_mesh_addresses(0);
            peer_addresses.retain(|_, _| has_peer_address[index]);
            let config = ConsensusConfig {
                lineage: Default::default(),
                datagram_socket: None,
                chain_id: Hash::ZERO,
                keys: derive_producer_keys(&machine.name),
                network_keys: NetworkKeys::new(&[[7; 32]]),
                listen_address: get_machine_address(index, MESH_PORT),
                peer_addresses,
                peer_filter: machine.clone(),
                clocks: machine.get_clocks(),
            };
            let process = context.child("process").with_attribute("index", index);
            let started = mesh::start(
                ProcessContext::new(process, machine, network.clone()),
                &config,
            );
            started.mesh.join_producer_set(&config, epoch).unwrap();
            started
        };
        let first = start_mesh(0);
        context.sleep(Duration::from_millis(seed * seed * 7)).await;
        let mut second = start_mesh(1);
        for _ in 0..2 * timeout_s {
            first.sender.send(
                Channel::Blocks,
                &[parse_name("p1")],
                Bytes::from_static(b"message"),
            );
            tokio::select! {
                biased;
                message = second.blocks.recv() => return message.is_some(),
                () = context.sleep(Duration::from_millis(500)) => {}
            }
        }
        false
    })
}

#[test]
fn producers_connect_at_any_latency_whichever_side_has_the_address() {
    let checker = Checker::new(&Scenario::new(0, 2, 0).create_genesis());
    let epoch = &checker.get_head().epoch;
    for round_trip in [2, 160, 400].map(Duration::from_millis) {
        for has_peer_address in [[true, true], [true, false], [false, true]] {
            for seed in 0..20 {
                assert!(
                    is_connection_established(epoch, seed, has_peer_address, round_trip, 5),
                    "seed {seed}, round_trip {round_trip:?}, has_peer_address {has_peer_address:?}"
                );
            }
        }
    }
}

#[test]
fn producers_connect_over_round_trips_of_seconds() {
    let checker = Checker::new(&Scenario::new(0, 2, 0).create_genesis());
    let epoch = &checker.get_head().epoch;
    for round_trip in [700, 1_200, 1_800].map(Duration::from_millis) {
        for has_peer_address in [[true, true], [true, false], [false, true]] {
            for seed in 0..20 {
                assert!(
                    is_connection_established(epoch, seed, has_peer_address, round_trip, 40),
                    "seed {seed}, round_trip {round_trip:?}, has_peer_address {has_peer_address:?}"
                );
            }
        }
    }
}
