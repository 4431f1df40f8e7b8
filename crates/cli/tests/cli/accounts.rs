use serde_json::{Value, json};

use crate::support::{TestDevnet, create_request, get_json, wait_until};

#[test]
fn an_account_goes_through_sessions_rotation_and_recovery() {
    let devnet = TestDevnet::start("--producers 1 --accounts 0");
    let [first, session, second, third] = ["first", "session", "second", "third"].map(|file| {
        devnet.run_json(&format!("key generate {file}"))["public_key"]
            .as_str()
            .unwrap()
            .to_owned()
    });
    let run_account =
        |arguments: &str| devnet.run_json(&format!("account {arguments} --devnet net"));
    let can_play = |key_file: &str| {
        let signed = devnet
            .run_with_input(
                &format!("tx sign --devnet net --key-file {key_file}"),
                &create_request("ann", "roll", json!({})).to_string(),
            )
            .parse_json_lines();
        let result = devnet.submit_signed("p0", &signed, "?wait=final").remove(0);
        assert!(
            result["receipt"]["outcome"] == "executed"
                || result["error"]["code"] == "invalid_signature",
            "{result}"
        );
        result["status"] == "final"
    };
    run_account(&format!(
        "create ann --allowance-us 1000000 --public-key {first}"
    ));
    devnet
        .run_command("account create ann --allowance-us 1 --devnet net")
        .expect_failure("account_exists");
    assert!(!can_play("session"));
    run_account(&format!(
        "add-session-key ann --public-key {session} --contract arcade --expires 2h --key-file first"
    ));
    assert!(can_play("session"));
    devnet
        .run_command(&format!(
            "account rotate-keys ann --public-key {session} --key-file session --devnet net"
        ))
        .expect_failure("do not authorize");
    run_account(&format!(
        "remove-key ann --public-key {session} --key-file first"
    ));
    assert!(!can_play("session"));
    run_account(&format!(
        "rotate-keys ann --public-key {second} --key-file first"
    ));
    assert!(!can_play("first") && can_play("second"));
    run_account(&format!("recover ann --public-key {third}"));
    assert!(!can_play("second") && can_play("third"));

    for change in [
        "set-allowance ann 18446744073709551615",
        "set-quota ann 4096",
        "allow-deploy ann",
    ] {
        run_account(change);
    }
    let account = run_account("show ann");
    assert_eq!(
        json!([
            account["cpu"]["allowance_us"],
            account["storage_quota_bytes"],
            account["can_deploy"]
        ]),
        json!([u64::MAX.to_string(), "4096", true])
    );
    assert!(
        devnet
            .run_command("account show ann --required-us 5000 --devnet net")
            .expect_success()
            .stdout
            .contains("available now")
    );
    let page = run_account("history ann --limit 2");
    assert_eq!(
        page["transactions"][0]["scaled_usage_after"],
        account["cpu"]["scaled_usage"]
    );
    let older = devnet
        .run_command(&format!(
            "account history ann --cursor {} --devnet net",
            page["next_cursor"].as_str().unwrap()
        ))
        .expect_success()
        .stdout;
    let actions: Vec<_> = older
        .lines()
        .skip(1)
        .map(|line| line.split_whitespace().nth(2).unwrap())
        .collect();
    assert_eq!(
        actions,
        [
            "system.set_keys",
            "system.remove_key",
            "arcade.roll",
            "system.add_key"
        ]
    );
}

#[test]
fn an_import_reports_row_errors_and_resumes_after_a_kill() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    // A real node limits the request rate, which the import has to wait out.
    let config = devnet.read_file("net/nodes/p0/config.toml");
    assert!(config.contains("max_rate_per_client = 0"));
    devnet.write_file(
        "net/nodes/p0/config.toml",
        config.replace("max_rate_per_client = 0", "max_rate_per_client = 1000"),
    );
    devnet.run_verb("down");
    devnet.run_verb("up --detach");
    let rows: String = (0..1_000)
        .map(|index| format!("user{index},{},5\n", 10_000 + index))
        .collect();
    devnet.write_file("valid.csv", format!("name,allowance_us,used_us\n{rows}"));
    devnet.write_file(
        "invalid.csv",
        format!("name,allowance_us,used_us\nplayer0,1,0\nbob,many,0\nann,1,0\n{rows}"),
    );
    let has_account =
        |name: &str| get_json(&devnet.get_url("p0"), &format!("/v1/accounts/{name}")).is_ok();
    let get_counts = |report: Value| {
        ["created", "existing", "remaining"]
            .map(|name| report[format!("{name}_count")].as_u64().unwrap())
    };

    assert_eq!(
        get_counts(devnet.run_json("account import valid.csv --dry-run --devnet net")),
        [0, 0, 1_000]
    );
    let report = devnet
        .run_command("account import invalid.csv --devnet net --json")
        .expect_failure("line 2: account player0: it exists with allowance_us")
        .parse_json();
    assert_eq!(report["errors"][1]["line"], 3);
    assert!(!has_account("user0"));

    let interrupted = devnet.spawn_command("account import valid.csv --rate 1 --devnet net");
    wait_until("the first batch is final", || has_account("user199"));
    drop(interrupted);
    assert_eq!(
        get_counts(devnet.run_json("account import valid.csv --devnet net")),
        [800, 200, 0]
    );
    let cpu = devnet.get_json("p0", "/v1/accounts/user999")["cpu"].take();
    assert_eq!(
        json!([cpu["allowance_us"], cpu["scaled_usage"]]),
        json!(["10999", "5000"])
    );
    let completion = devnet
        .run_command("account import invalid.csv --skip-invalid --devnet net --json")
        .expect_failure("line 3");
    assert_eq!(get_counts(completion.parse_json()), [1, 1_000, 0]);
}

#[test]
fn an_import_drops_balances_only_on_request() {
    let devnet = TestDevnet::start("--producers 1 --accounts 0");
    devnet.write_file("list.csv", "name,allowance_us,balance\nann,1,0\nbob,1,70\n");
    devnet
        .run_command("account import list.csv --devnet net")
        .expect_failure("line 3: account bob: balance 70");
    let report = devnet.run_json("account import list.csv --ignore-balances --devnet net");
    assert_eq!(
        [&report["created_count"], &report["ignored_balance_count"]],
        [2, 1]
    );
}
