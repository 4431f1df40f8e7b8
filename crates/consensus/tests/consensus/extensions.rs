//! Views whose blocks take longer than the engine's timeouts.

use crate::cluster::Cluster;

#[test]
fn views_become_final_although_every_leader_waits_for_its_disk() {
    let mut cluster = Cluster::start(&[&[0, 1, 2, 3]]);
    for index in 0..4 {
        let status = cluster.get_consensus(index).status.clone();
        cluster.records[index].lock().slow_build_status = Some(status);
    }
    cluster.wait_for_views(1);
    cluster.wait_for_views(3);
}

#[test]
fn views_become_final_although_every_replay_outlasts_the_timeouts() {
    let mut cluster = Cluster::start(&[&[0, 1, 2, 3]]);
    for index in 0..4 {
        let status = cluster.get_consensus(index).status.clone();
        cluster.records[index].lock().slow_replay_status = Some(status);
    }
    cluster.wait_for_views(1);
    cluster.wait_for_views(3);
}
