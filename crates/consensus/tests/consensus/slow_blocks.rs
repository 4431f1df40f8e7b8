//! Views whose blocks take seconds.

use crate::cluster::Cluster;

#[test]
fn views_become_final_although_every_build_takes_seconds() {
    let mut cluster = Cluster::start(&[&[0, 1, 2, 3]]);
    let statuses = Vec::from_iter((0..4).map(|index| cluster.get_consensus(index).status.clone()));
    for record in &cluster.records {
        record.lock().slow_build_statuses = statuses.clone();
    }
    cluster.wait_for_views(1);
    cluster.wait_for_views(3);
}

#[test]
fn views_become_final_although_every_replay_takes_seconds() {
    let cluster = Cluster::start(&[&[0, 1, 2, 3]]);
    for index in 0..4 {
        cluster.records[index].lock().has_slow_replays = true;
    }
    cluster.wait_for_views(1);
    cluster.wait_for_views(3);
}
