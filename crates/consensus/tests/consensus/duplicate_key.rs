//! Two nodes with one producer key.

use std::time::{Duration, Instant};

use meterchain_consensus::GateState;

use crate::cluster::{Cluster, wait_until};

const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns two producers, so that each signs every certificate, and a second node with the key of 0.
fn start_with_duplicate() -> (Cluster, usize) {
    let mut cluster = Cluster::start(&[&[0, 1]]);
    cluster.wait_for_views(3);
    let duplicate_index = cluster.add_node();
    cluster.start_node(duplicate_index, 0);
    (cluster, duplicate_index)
}

#[test]
fn second_node_stays_out_of_the_mesh_while_it_sees_votes_of_the_first() {
    let (mut cluster, duplicate_index) = start_with_duplicate();
    let chain_status = cluster.processes[&duplicate_index].chain_status.clone();
    let status = cluster.get_consensus(duplicate_index).status.clone();
    let start_time = Instant::now();
    wait_until("the second node has left the mesh", || {
        let certificate = cluster.records[0].lock().final_certificate.clone();
        chain_status.send_modify(|status| status.certificate = certificate);
        status.get_gate_state() == GateState::NotProducer
    });

    // Without the first node's connection, producer 1 would accept that of the second.
    cluster.processes.remove(&0);
    std::thread::sleep(Duration::from_secs(4));
    assert!(status.get_active_peer_count() == 0 || start_time.elapsed() >= SILENCE_TIMEOUT);
    // Once no such votes arrive, the second node replaces the first.
    cluster.wait_for_views(5);
}
