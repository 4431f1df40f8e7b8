//! A producer whose consensus files may lack a vote does not count as an intact disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::FutureExt;
use meterchain_consensus::GateState;
use tempfile::TempDir;

use crate::cluster::{Cluster, create_epoch, create_name, wait_until};

/// The size of the runtime's file header, and of a journal page.
const PAGE_BYTES: usize = 4_096;
const RECORD_FILES: [&str; 2] = ["gate/6c656674", "gate/7269676874"];

/// Returns a stopped network of one producer, which has voted, and the newest file of its journal.
fn create_stopped_cluster() -> (Cluster, PathBuf) {
    let mut cluster = Cluster::start(&[&[0]]);
    cluster.wait_for_views(10);
    cluster.processes.clear();
    let files = fs::read_dir(cluster.directories[0].path().join("journal-0")).unwrap();
    let journal_path = files.map(|file| file.unwrap().path()).max().unwrap();
    (cluster, journal_path)
}

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// The only producer has no witness, so it votes exactly if its disk counts as intact. The second
/// start shows that the first one has not made the files look valid.
fn assert_disk_is_lost(cluster: &mut Cluster) {
    for _ in 0..2 {
        cluster.start_producer(0);
        std::thread::sleep(Duration::from_millis(1_500));
        let gate_state = cluster.get_consensus(0).status.get_gate_state();
        assert_eq!(gate_state, GateState::Polling);
        let failure = (&mut cluster.get_consensus(0).failure).now_or_never();
        assert!(failure.is_none(), "{failure:?}");
        cluster.processes.clear();
    }
}

fn check_journal_damage(damage_file: impl FnOnce(&Path)) {
    let (mut cluster, journal_path) = create_stopped_cluster();
    damage_file(&journal_path);
    assert_disk_is_lost(&mut cluster);
}

#[test]
fn journal_with_a_corrupt_header_makes_the_disk_lost() {
    check_journal_damage(|path| edit_file(path, |bytes| bytes[0] ^= 1));
}

#[test]
fn journal_with_a_corrupt_page_makes_the_disk_lost() {
    check_journal_damage(|path| edit_file(path, |bytes| bytes[2 * PAGE_BYTES] ^= 1));
}

#[test]
fn truncated_journal_makes_the_disk_lost() {
    check_journal_damage(|path| edit_file(path, |bytes| bytes.truncate(3 * PAGE_BYTES)));
}

#[test]
fn deleted_journal_makes_the_disk_lost() {
    check_journal_damage(|path| fs::remove_dir_all(path.parent().unwrap()).unwrap());
}

#[test]
fn unreadable_journal_end_makes_the_disk_lost() {
    let (mut cluster, _) = create_stopped_cluster();
    let path = cluster.directories[0].path().join("gate/0000000000000000");
    edit_file(&path, |bytes| bytes[0] ^= 1);
    assert_disk_is_lost(&mut cluster);
}

#[test]
fn foreign_files_and_a_torn_write_leave_the_journal_intact() {
    let (mut cluster, journal_path) = create_stopped_cluster();
    let read_first_pages = || fs::read(&journal_path).unwrap()[..3 * PAGE_BYTES].to_vec();
    let first_pages = read_first_pages();
    let foreign_paths = [".nobackup", "cafe"].map(|name| journal_path.with_file_name(name));
    for path in &foreign_paths {
        fs::write(path, "").unwrap();
    }
    fs::create_dir(journal_path.with_file_name("lost+found")).unwrap();
    edit_file(&journal_path, |bytes| bytes.extend([0x5a; 5_000]));
    cluster.start_producer(0);
    cluster.wait_for_views(1);
    cluster.processes.clear();
    assert!(foreign_paths.iter().all(|path| path.exists()));
    // A full file is pruned.
    assert!(!journal_path.exists() || read_first_pages() == first_pages);
}

#[test]
fn corrupt_record_of_an_emptied_disk_does_not_make_it_intact() {
    let (mut cluster, _) = create_stopped_cluster();
    cluster.directories[0] = TempDir::new().unwrap();
    let [first_path, second_path] =
        RECORD_FILES.map(|name| cluster.directories[0].path().join(name));
    cluster.start_producer(0);
    wait_until("the record's files have their headers", || {
        [&first_path, &second_path]
            .iter()
            .all(|path| path.metadata().is_ok_and(|metadata| metadata.len() > 0))
    });
    cluster.processes.clear();
    edit_file(&first_path, |bytes| bytes[0] ^= 1);
    assert_disk_is_lost(&mut cluster);
}

#[test]
fn one_corrupt_copy_of_the_record_does_not_revive_a_past_epoch() {
    for name in RECORD_FILES {
        let (mut cluster, _) = create_stopped_cluster();
        cluster.authorize_epoch(0, 1);
        let path = cluster.directories[0].path().join(name);
        edit_file(&path, |bytes| bytes[PAGE_BYTES] ^= 1);
        assert_disk_is_lost(&mut cluster);
    }
}

#[test]
fn survivor_reports_the_certificates_of_its_journal_while_the_chain_is_halted() {
    let mut cluster = Cluster::start(&[&[0, 1]]);
    cluster.wait_for_views(10);
    cluster.processes.clear();
    cluster.records[0].lock().final_certificate = None;
    cluster.start_producer(0);
    wait_until("the survivor reports a certificate", || {
        cluster.get_final_round(0) > (0, 0)
    });
}

#[test]
fn launch_from_an_old_genesis_waits_for_the_survey() {
    let (mut cluster, _) = create_stopped_cluster();
    let index = cluster.add_node();
    cluster.records[index].lock().is_survey_pending = true;
    cluster.authorize_producer(index);
    cluster.start_node(index, 0);
    std::thread::sleep(Duration::from_millis(1_500));
    let status = cluster.get_consensus(index).status.clone();
    assert_eq!(status.get_gate_state(), GateState::Polling);
    (cluster.processes[&index].chain_status).send_modify(|status| status.is_surveyed = true);
    wait_until("the producer votes", || {
        status.get_gate_state() == GateState::Voting
    });
}

#[test]
fn disk_of_a_standby_is_lost_under_a_producers_key() {
    let mut cluster = Cluster::start(&[&[0]]);
    let index = cluster.add_node();
    cluster.start_producer(index);
    (cluster.processes[&index].chain_status).send_modify(|status| status.live_epoch = Some(0));
    let record_path = cluster.directories[index].path().join(RECORD_FILES[1]);
    wait_until("the standby has written its record", || {
        (record_path.metadata()).is_ok_and(|metadata| metadata.len() > PAGE_BYTES as u64)
    });
    cluster.processes.clear();
    cluster.directories.swap(0, index);
    assert_disk_is_lost(&mut cluster);
}

#[test]
fn disk_stays_intact_under_the_key_that_replaces_its_producers() {
    let (mut cluster, _) = create_stopped_cluster();
    let mut epoch = (*create_epoch(1, &[1])).clone();
    epoch.producers[0].name = create_name(0);
    cluster.append_epoch(epoch);
    cluster.start_node(0, 1);
    wait_until("the new key finalizes", || {
        cluster.get_final_round(0) >= (1, 5)
    });
}
