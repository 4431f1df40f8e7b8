//! A state that does not match the block log, or is corrupt, is rebuilt or stops the node.

use crate::lost_disks::{restore_uneven_copy, wait_for_log};
use crate::support::{TestDevnet, get_json, wait_until};

#[test]
fn copy_whose_state_is_ahead_of_its_blocks_catches_up() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 10");
    restore_uneven_copy(&devnet, "f0", "state");
    devnet.run_verb("start f0");
    wait_for_log(&devnet, "f0", "rebuilding the state from the block log");
    devnet.wait_for_height("f0", devnet.get_height("p0"));
}

#[test]
fn corrupt_page_that_only_a_request_reads_stops_the_node() {
    const ACCOUNT_COUNT: usize = 2_000;
    let options = format!("--producers 1 --followers 1 --accounts {ACCOUNT_COUNT}");
    let devnet = TestDevnet::start(&options);
    // After the restart no page of a player is cached, and no block arrives that could read one.
    devnet.run_verb("kill f0");
    devnet.run_verb("start f0");
    devnet.wait_for_height("f0", 1);
    devnet.run_verb("kill p0");
    let url = devnet.get_url("f0");
    for entry in std::fs::read_dir(devnet.get_path("net/nodes/f0/data/state")).unwrap() {
        let path = entry.unwrap().path();
        if path
            .extension()
            .is_some_and(|extension| extension == "pages")
        {
            std::fs::write(&path, vec![0x5a; path.metadata().unwrap().len() as usize]).unwrap();
        }
    }
    let mut indexes = (0..ACCOUNT_COUNT).step_by(100);
    assert!(
        indexes.any(|index| { get_json(&url, &format!("/v1/accounts/player{index}")).is_err() })
    );
    wait_until("f0 has stopped", || {
        devnet.run_verb("status")[1]["state"] == "crashed"
    });
    wait_for_log(&devnet, "f0", "error: corrupt data");
}
