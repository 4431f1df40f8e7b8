//! Mirrors through kills, outages and recoveries.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use super::postgres_server::PostgresServer;
use super::test_database::TestDatabase;
use crate::export::recover_at_height_2;
use crate::intercepted_requests::{Reply, intercept_requests};
use crate::support::{Process, TestDevnet, create_request, get_json, wait_until};

/// Adds, changes and removes rows. Of its 2,000 items, about 20 have an event.
fn play_round(devnet: &TestDevnet) {
    let requests = (0..120).map(|index| {
        let sender = format!("player{}", index % 20);
        let mut request = match index % 3 {
            0 => create_request(
                &sender,
                "transfer",
                json!({ "to": "player999", "amount": 1 }),
            ),
            1 => create_request(&sender, "ranked_raid", json!({ "boss": index % 4 })),
            _ => create_request(&sender, "open_pack", json!({ "count": 50 })),
        };
        request["max_cpu_us"] = 50_000.into();
        request
    });
    let signed = devnet.sign_requests(&Vec::from_iter(requests));
    for result in devnet.submit_signed("p0", &signed, "?wait=final") {
        assert_eq!(result["status"], "final", "{result}");
    }
}

fn wait_for_mirrors(devnet: &TestDevnet, databases: &[TestDatabase]) {
    let height = devnet.get_height("p0");
    for database in databases {
        database.wait_for_height(height);
    }
}

/// Fails if the mirror has ended by itself. Returns its log.
fn stop_mirror(mirror: Process) -> String {
    mirror.send_signal(Signal::TERM);
    mirror.wait_for_exit().expect_success().stderr
}

#[test]
fn every_event_is_mirrored_once_through_kills_failover_and_a_database_crash() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 2500");
    let mut server = PostgresServer::start();
    let databases = TestDatabase::list_both(&server, &devnet);
    let [producer_url, follower_url] = ["p0", "f0"].map(|name| devnet.get_url(name));
    let spawn_mirrors = |options: &str| {
        (databases.each_ref()).map(|database| database.spawn_mirror(&devnet, options))
    };
    play_round(&devnet);
    // Two mirrors race to create each database, and are killed during the load.
    let options = format!("--url {follower_url} --from-height 1");
    let mirrors = [(); 2].map(|()| spawn_mirrors(&options));
    let bench = devnet.spawn_command("bench --devnet net --targets p0 --rate 100 --duration 3000");
    wait_for_mirrors(&devnet, &databases);
    for index in 0..databases.len() {
        wait_until("one mirror yields to the other", || {
            (mirrors.iter()).any(|pair| pair[index].read_stderr().contains("another mirror writes"))
        });
    }
    assert!(!mirrors.iter().flatten().any(Process::has_exited));
    drop(mirrors);

    let mirrors = spawn_mirrors(&format!("--url {follower_url},{producer_url}"));
    play_round(&devnet);
    wait_for_mirrors(&devnet, &databases);
    devnet.run_verb("kill f0");
    server.crash();
    play_round(&devnet);
    server.resume();
    drop(bench);
    wait_for_mirrors(&devnet, &databases);
    for (database, mirror) in databases.iter().zip(mirrors) {
        stop_mirror(mirror);
        assert!(database.assert_arcade_matches(&devnet, "p0", 1) > 0);
    }
}

#[test]
fn recovery_replaces_the_abandoned_blocks_and_a_gap_is_copied_again() {
    let devnet = TestDevnet::start("--producers 1 --accounts 2500");
    let server = PostgresServer::start();
    let databases = TestDatabase::list_both(&server, &devnet);
    devnet.wait_for_height("p0", 2);
    devnet.run_json("blocks export --devnet net --to-height 2 --output backup.blocks");
    let [running, stopped] =
        (databases.each_ref()).map(|database| database.spawn_mirror(&devnet, ""));
    wait_for_mirrors(&devnet, &databases);
    play_round(&devnet);
    wait_for_mirrors(&devnet, &databases);
    stop_mirror(stopped);
    assert!(!databases[1].query("SELECT id FROM events").is_empty());

    recover_at_height_2(&devnet);
    devnet.wait_for_height("p0", 3);
    play_round(&devnet);
    wait_until("the running mirror notices the recovery", || {
        running.read_stderr().contains("abandoned blocks 3 to")
    });
    wait_for_mirrors(&devnet, &databases[..1]);
    stop_mirror(running);
    assert!(databases[0].assert_arcade_matches(&devnet, "p0", 3) > 0);

    // The second recovery abandons no mirrored block, but the node then lacks their changes.
    play_round(&devnet);
    let height = devnet.get_height("p0");
    devnet.run_json(&format!(
        "blocks export --devnet net --to-height {height} --output later.blocks"
    ));
    devnet.wipe_node("p0");
    let config = "--config net/nodes/p0/config.toml";
    devnet.run_json(&format!("blocks import {config} later.blocks"));
    devnet.run_json(&format!("chain resume {config} --height {height}"));
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", height + 1);
    let changes = get_json(
        &devnet.get_url("p0"),
        &format!("/v1/blocks/{height}/changes"),
    );
    assert_eq!(changes.unwrap_err().code(), Some("state_unavailable"));
    for database in &databases {
        let mirror = database.spawn_mirror(&devnet, &format!("--until-height {height}"));
        mirror.wait_for_exit().expect_success();
        assert!(database.assert_arcade_matches(&devnet, "p0", 3) > 0);
        let cursor = database.query("SELECT incarnation, first_height FROM meterchain_cursor");
        assert_eq!(json!(cursor), json!([["2", "3"]]));
    }
}

#[test]
fn copy_spans_transactions_and_writes_and_resumes_after_a_failure() {
    /// Longer than one transaction copies, so that each page gets its own.
    const PAGE_DELAY: Duration = Duration::from_millis(500);
    let devnet = TestDevnet::start("--producers 1 --accounts 2500");
    let server = PostgresServer::start();
    for database in TestDatabase::list_both(&server, &devnet) {
        let mut cursors = Vec::new();
        let select_reply = |path: &str| {
            if path.contains("/balances/rows") {
                cursors.push(path.split_once("cursor=").unwrap().1.to_owned());
                if cursors.len() == 2 {
                    return Reply::Status(500);
                }
                // These are the first and the last player in key order.
                let transfer = json!({ "to": "player999", "amount": 1 });
                let signed =
                    devnet.sign_requests(&[create_request("player0", "transfer", transfer)]);
                devnet.submit_signed("p0", &signed, "?wait=final");
                std::thread::sleep(PAGE_DELAY);
            }
            Reply::Forward(devnet.get_url("p0"))
        };
        let run_mirror = |options: &str| database.spawn_mirror(&devnet, options).wait_for_exit();
        let first_height = devnet.get_height("p0") + 1;
        let options = format!("--from-height {first_height} --until-height 0");
        intercept_requests(&options, run_mirror, select_reply).expect_success();
        assert_eq!(cursors.len(), 4, "{cursors:?}");
        assert_eq!(cursors[1], cursors[2]);
        database.assert_arcade_matches(&devnet, "p0", first_height);
        run_mirror(&format!("--until-height {}", devnet.get_height("p0"))).expect_success();
        database.assert_arcade_matches(&devnet, "p0", first_height);
    }
}
