//! The adapter, the mesh and the gate on the production runtime.

use bytes::Bytes;
use meterchain_consensus::{Channel, GateState, MAX_MESSAGE_BYTES};
use tempfile::TempDir;

use crate::cluster::{Cluster, create_epoch, create_name, wait_until};

#[test]
fn single_producer_resumes_above_its_final_block_without_a_journal() {
    let mut cluster = Cluster::start(&[&[0]]);
    // Views above 127 need two bytes in the signed message.
    cluster.wait_for_views(130);
    cluster.processes.clear();
    let final_round = cluster.get_final_round(0);
    cluster.records[0].lock().proposals.clear();
    cluster.directories[0] = TempDir::new().unwrap();
    cluster.authorize_producer(0);
    cluster.start_producer(0);
    cluster.wait_for_views(5);
    assert!(cluster.records[0].lock().proposals[0] > final_round);
}

#[test]
fn twenty_one_producers_follow_the_schedule_and_skip_six_dead_leaders() {
    let indexes: Vec<usize> = (0..21).collect();
    let mut cluster = Cluster::start(&[&indexes]);
    cluster.wait_for_views(25);
    cluster.processes.retain(|&index, _| index < 15);
    cluster.wait_for_views(25);
    let status = cluster.get_consensus(0).status.clone();
    wait_until("the quorum margin is 0, without producer 20", || {
        status.get_quorum_margin() == 0 && !status.is_peer_active(&create_name(20))
    });
    let epoch = create_epoch(0, &indexes);
    for (index, record) in cluster.records.iter().enumerate() {
        for &(_, view) in &record.lock().proposals {
            assert_eq!(
                epoch.get_regular_leader(view).unwrap().name,
                create_name(index)
            );
        }
    }
}

#[test]
fn all_producers_restart_with_an_empty_disk_and_then_a_corrupt_journal() {
    let mut cluster = Cluster::start(&[&[0, 1, 2, 3]]);
    cluster.wait_for_views(10);
    cluster.processes.clear();
    cluster.directories[1] = TempDir::new().unwrap();
    cluster.records[1].lock().final_certificate = None;
    (0..4).for_each(|index| cluster.start_producer(index));
    cluster.wait_for_views(10);

    cluster.processes.clear();
    for file in std::fs::read_dir(cluster.directories[2].path().join("journal-0")).unwrap() {
        std::fs::write(file.unwrap().path(), [0x5a; 10_000]).unwrap();
    }
    (0..4).for_each(|index| cluster.start_producer(index));
    cluster.wait_for_views(10);
    cluster.assert_no_equivocation();
}

#[test]
fn producer_with_an_empty_disk_restores_a_lost_quorum() {
    let mut cluster = Cluster::start(&[&[0, 1, 2, 3]]);
    cluster.wait_for_views(10);
    cluster.processes.retain(|&index, _| index < 2);
    cluster.directories[2] = TempDir::new().unwrap();
    cluster.records[2].lock().final_certificate = None;
    cluster.start_producer(2);
    cluster.wait_for_views(10);
}

#[test]
fn quorum_margin_leaves_out_a_connected_producer_that_cannot_vote() {
    let mut cluster = Cluster::start(&[&[0, 1, 2, 3]]);
    let statuses = [0, 3].map(|index| cluster.get_consensus(index).status.clone());
    for (has_caught_up, expected) in [(true, 1), (false, 0), (true, 1)] {
        statuses[1].set_caught_up(has_caught_up);
        wait_until("the margin counts only voters", || {
            statuses
                .iter()
                .all(|status| status.get_quorum_margin() == expected)
        });
    }

    // A producer whose epoch has ended sends no heartbeat, but it still requests blocks.
    cluster.wait_for_views(1);
    let mut certificate = cluster.records[0].lock().final_certificate.clone().unwrap();
    certificate.epoch += 1;
    (cluster.processes[&3].chain_status)
        .send_modify(|status| status.certificate = Some(certificate));
    let sender = cluster.get_consensus(3).sender.clone();
    wait_until("the margin leaves out that producer", || {
        sender.send(Channel::Blocks, &[create_name(0)], Bytes::from_static(&[1]));
        statuses[0].get_active_peer_count() == 3 && statuses[0].get_quorum_margin() == 0
    });
}

#[test]
fn mesh_waits_for_a_port_that_is_briefly_in_use() {
    let mut cluster = Cluster::start(&[&[0, 1]]);
    cluster.wait_for_views(3);
    cluster.processes.remove(&0);
    let listener = std::net::TcpListener::bind(cluster.addresses[0]).unwrap();
    cluster.start_producer(0);
    std::thread::sleep(std::time::Duration::from_millis(500));
    drop(listener);
    cluster.wait_for_views(3);
}

#[test]
fn epochs_replace_producers() {
    let mut cluster = Cluster::start(&[&[0, 1, 2, 3], &[1, 2, 3, 4], &[4]]);
    wait_until("epoch 2 finalizes", || cluster.get_final_round(4) >= (2, 5));
    wait_until("producer 0 has left", || {
        cluster.get_consensus(0).status.get_gate_state() == GateState::NotProducer
    });
    cluster.assert_no_equivocation();
}

#[test]
fn peer_filter_isolates_a_producer_until_it_is_cleared() {
    let mut cluster = Cluster::start(&[&[0, 1, 2, 3]]);
    cluster.wait_for_views(5);
    cluster.records[3].lock().is_isolated = true;
    wait_until("producer 3 receives nothing", || {
        cluster.get_consensus(3).status.get_active_peer_count() == 0
    });
    wait_until("producer 3 sends nothing", || {
        !cluster
            .get_consensus(0)
            .status
            .is_peer_active(&create_name(3))
    });
    cluster.records[3].lock().is_isolated = false;
    cluster.wait_for_views(5);
}

#[test]
fn mesh_delivers_a_message_of_the_maximum_size() {
    let mut cluster = Cluster::start(&[&[0, 1]]);
    cluster.wait_for_views(3);
    let message = Bytes::from(vec![9; MAX_MESSAGE_BYTES]);
    cluster
        .get_consensus(0)
        .sender
        .send(Channel::Blocks, &[create_name(1)], message.clone());
    let received = wait_for_output(cluster.get_consensus(1).blocks.recv());
    assert!(received == Some((create_name(0), message)));
}

fn wait_for_output<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build()
        .unwrap();
    runtime
        .block_on(async { tokio::time::timeout(std::time::Duration::from_secs(120), future).await })
        .unwrap()
}
