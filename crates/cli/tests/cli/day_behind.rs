//! Nodes that are a day behind reach the producers' roots, whatever their clocks say.

use crate::support::{TestDevnet, Workspace, get_json, wait_until};

const DAY_MS: i64 = 86_400_000;
const FOLLOWERS: [&str; 3] = ["f0", "f1", "f2"];

/// A node stops at the first block whose root it does not reproduce, so reaching the last
/// generated block means matching every root.
fn sync_generated_day(block_count: u64) {
    let workspace = Workspace::new();
    let slots_per_block = 172_800 / block_count;
    let generated = workspace.run_json(&format!(
        "devnet backfill --dir net --producers 1 --followers 3 --accounts 2000 --worker-threads 2 \
         --blocks {block_count} --slots-per-block {slots_per_block} --transactions-per-block 2"
    ));
    for name in FOLLOWERS {
        let path = format!("net/nodes/{name}/config.toml");
        let config = workspace.read_file(&path).replace(
            "[storage]",
            "[storage]\nsnapshot_sync_min_height = 1_000_000",
        );
        workspace.write_file(&path, config);
    }
    let set_offset = |workspace: &Workspace, name: &str, offset_ms: i64| {
        workspace.run_json(&format!(
            "devnet skew --dir net --offset-ms={offset_ms} {name}"
        ))
    };
    set_offset(&workspace, "f0", DAY_MS);
    set_offset(&workspace, "f1", -DAY_MS);
    let devnet = TestDevnet::from_workspace(workspace);
    devnet.run_verb("start p0 f0 f1 f2");

    let mut jumps_ms = [DAY_MS, -2 * DAY_MS, 400 * DAY_MS, 1_234, -DAY_MS / 2]
        .into_iter()
        .cycle();
    let get_height = |name| {
        get_json(&devnet.get_url(name), "/v1/status")
            .ok()
            .and_then(|status| status["final_height"].as_u64())
    };
    // p0 answers only after it has replayed the whole chain, which can exceed one timeout.
    let count_checkpoints = || {
        let log = devnet.read_file("net/nodes/p0/node.log");
        log.matches("replayed final blocks").count()
    };
    while get_height("p0").is_none() {
        let previous_count = count_checkpoints();
        wait_until("the replay of p0 makes progress", || {
            get_height("p0").is_some() || count_checkpoints() > previous_count
        });
    }
    let mut lowest_height = None;
    while lowest_height <= Some(block_count) {
        let previous_height = lowest_height;
        wait_until("every follower makes progress", || {
            set_offset(&devnet, "f2", jumps_ms.next().unwrap());
            lowest_height = FOLLOWERS.into_iter().map(get_height).min().flatten();
            lowest_height > previous_height
        });
    }

    let read_window = |name, account| {
        let cpu = &devnet.get_json(name, &format!("/v1/accounts/{account}"))["cpu"];
        (
            cpu["scaled_usage"].clone(),
            cpu["last_charged_slot"].clone(),
        )
    };
    for name in FOLLOWERS {
        devnet.wait_for_height(name, block_count + 1);
        let block = devnet.get_json(name, &format!("/v1/blocks/{block_count}"));
        assert_eq!(
            (&block["id"], &block["state_root"]),
            (&generated["final_block_id"], &generated["state_root"])
        );
        // Holding block 1 shows that the node replayed the chain instead of loading a snapshot.
        assert_eq!(
            devnet.get_json(name, "/v1/blocks/1")["transactions"][1]["outcome"],
            "executed"
        );
        for account in ["player0", "player30"] {
            assert_eq!(read_window(name, account), read_window("p0", account));
            assert_ne!(read_window(name, account).0, "0");
        }
    }
}

#[test]
fn skewed_followers_sync_a_day_of_sparse_blocks() {
    sync_generated_day(3_600);
}

#[test]
#[ignore = "takes several minutes"]
fn skewed_followers_sync_172_800_blocks() {
    sync_generated_day(172_800);
}

#[test]
fn generated_items_are_served_extended_and_synced() {
    let workspace = Workspace::new();
    workspace.run_json(
        "devnet backfill --dir net --producers 1 --followers 1 --accounts 200 --worker-threads 2 \
         --items 300000 --blocks 2",
    );
    let devnet = TestDevnet::start_in(workspace, "--timeout 60");
    let read_player =
        |node| devnet.get_json(node, "/v1/contracts/arcade/tables/players/rows/player0");
    let item_count = read_player("p0")["value"]["item_count"]
        .as_str()
        .unwrap()
        .parse::<u64>()
        .unwrap();
    assert!((50_000..52_000).contains(&item_count), "{item_count}");
    let path = format!(
        "/v1/contracts/arcade/tables/items/rows/player0,{}",
        item_count - 1
    );
    assert!(devnet.get_json("p0", &path)["value"]["power"].is_number());
    devnet.open_packs("p0", 1);
    wait_until("the follower has the new items", || {
        read_player("f0")["value"] == read_player("p0")["value"]
    });
}
