//! What the commands report when a request fails, a node is stale, or the input is wrong.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::intercepted_requests::{Reply, intercept_requests, run_intercepted};
use crate::support::{Completion, TestDevnet, Workspace, create_request, is_ready, wait_until};
use crate::upgrade_checks::{deploy_source, start_contract_devnet};

#[test]
fn failed_request_does_not_drop_the_fingerprint() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let mut has_failed = false;
    let command = "contract call arcade roll --sender player0 --prepare call.json";
    run_intercepted(&devnet, command, |path| {
        match path == "/v1/chain" && !std::mem::replace(&mut has_failed, true) {
            true => Reply::Status(500),
            false => Reply::Forward(devnet.get_url("p0")),
        }
    })
    .expect_failure("cannot get the chain's protocol version");
    assert!(!devnet.get_path("call.json").exists());
}

#[test]
fn json_output_keeps_the_results_before_an_invalid_line() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let request = create_request("player0", "roll", json!({}));
    // A line without an end forms a batch of its own.
    let run_with_invalid_line = |command: &str, line: &Value| {
        (devnet.run_with_input(
            &format!("{command} --devnet net --json"),
            &format!("{line}\n{{"),
        ))
        .expect_failure("line 2")
        .parse_json()
    };
    let signed = run_with_invalid_line("tx sign", &request);
    let results = run_with_invalid_line("tx send", &signed[0]);
    assert_eq!(results[0]["receipt"]["outcome"], "executed");
}

#[test]
fn each_json_answer_of_stale_nodes_is_marked() {
    let devnet = start_contract_devnet("--followers 1");
    deploy_source(&devnet, "#[view] pub fn get_one() -> u8 { 1 }", "").expect_success();
    devnet.wait_for_height("f0", devnet.get_height("p0"));
    devnet.run_verb("kill p0");
    wait_until("f0 is stale", || {
        !is_ready(&devnet.get_url("f0")) && devnet.get_json("f0", "/v1/status")["stale"] == true
    });
    for command in [
        "contract view quest get_one",
        "contract call arcade roll --sender player0 --simulate",
        "contract query arcade",
        "contract query arcade --typescript",
    ] {
        assert_eq!(
            devnet.run_json(&format!("{command} --devnet net"))["stale"],
            true,
            "{command}"
        );
    }
    (devnet.run_command("tx list-owed --devnet net --json"))
        .expect_failure("all of them are stale");
}

#[test]
fn secret_key_in_place_of_its_file_is_not_printed() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let secret = "5e".repeat(32);
    let call = "contract call arcade roll --sender player0 --devnet net";
    let failure = devnet.run_command(&format!("{call} --key-file {secret}"));
    let help = (devnet.create_command("contract call --help"))
        .env("METERCHAIN_KEY_FILE", &secret)
        .output();
    let help = String::from_utf8(help.unwrap().stdout).unwrap();
    assert!(help.contains("METERCHAIN_KEY_FILE"), "{help}");
    let outputs = [format!("{:?}", failure.expect_failure("key file")), help];
    assert_eq!(outputs.map(|output| output.contains(&secret)), [false; 2]);
}

#[test]
fn no_output_has_a_password_or_a_secret_key() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let url = devnet.get_url("p0").replace("//", "//ops:hunter2@");
    devnet.write_file("unknown.toml", format!("[archive]\nendpoin = '{url}'"));
    devnet.write_file("mistyped.toml", format!("\narchive = '{url}'"));
    devnet.run_json("key generate secret.key");
    let secret = devnet.read_file("secret.key");
    for (command, expected) in [
        (format!("state diff {url} {url}"), "the states are equal"),
        (
            format!("account show ann --url {url} {url}"),
            "unexpected argument",
        ),
        (
            "config check unknown.toml".to_owned(),
            "line 2: unknown field `endpoin`",
        ),
        (
            "config check mistyped.toml".to_owned(),
            "line 2: invalid type",
        ),
        ("config check secret.key".to_owned(), "line 1"),
        (
            format!("account create ann --public-key 0x{}", secret.trim()),
            "invalid value",
        ),
        (
            format!("account show ann {}", secret.trim()),
            "unexpected argument",
        ),
    ] {
        let output = format!("{:?}", devnet.run_command(&command));
        assert!(
            !output.contains("hunter2") && !output.contains(secret.trim()),
            "{output}"
        );
        assert!(output.contains(expected), "{output}");
    }
}

#[test]
fn account_show_lists_the_right_to_recover() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json(
        "account set-role player0 --recover-accounts 900 --actions-per-day 5 --devnet net",
    );
    let output = devnet
        .run_command("account show player0 --devnet net")
        .stdout;
    assert!(
        output.contains("recover accounts of up to 900 us"),
        "{output}"
    );
}

#[test]
fn export_outlasts_a_proxy_without_a_node() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let mut statuses = vec![502, 503, 504];
    run_intercepted(
        &devnet,
        "export receipts --output rows.csv",
        |path| match statuses.pop_if(|_| path.starts_with("/v1/blocks/")) {
            Some(status) => Reply::Status(status),
            None => Reply::Forward(devnet.get_url("p0")),
        },
    )
    .expect_success();
    assert!(statuses.is_empty());
}

#[test]
fn refused_line_is_not_counted_as_unexecuted() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let signed = devnet.sign_requests(&[create_request("nobody", "roll", json!({}))]);
    (devnet.run_with_input("tx send --devnet net", &signed[0].to_string()))
        .expect_failure("1 of the transactions were refused, and 0 others did not execute")
        .expect_failure("sign no replacement");
}

#[test]
fn all_key_holders_can_sign_although_fewer_suffice() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let (mut public_keys, mut key_files) = (String::new(), String::new());
    for index in 0..11 {
        let key = devnet.run_json(&format!("key generate {index}.key"));
        public_keys += &format!(" --public-key {}", key["public_key"].as_str().unwrap());
        key_files += &format!(" --key-file {index}.key");
    }
    devnet.run_json(&format!(
        "account create board --allowance-us 100000 --threshold 2 --devnet net{public_keys}"
    ));
    let command = "account sponsor board --contract arcade --player-allowance-us 5 --devnet net";
    devnet.run_json(&format!("{command} --prepare offer.json"));
    for index in 0..11 {
        devnet.run_json(&format!("tx cosign offer.json --key-file {index}.key"));
    }
    devnet.run_json("tx submit offer.json --devnet net");
    devnet.run_json(&format!("{command}{key_files}"));
}

#[test]
fn systemd_unit_names_the_data_directory_as_systemd_requires() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.edit_config("p0", |config| {
        config.data_directory = "../volume/data".into()
    });
    let unit = devnet
        .run_command("config systemd net/nodes/p0/config.toml")
        .stdout;
    let path = devnet
        .get_path("net/nodes")
        .canonicalize()
        .unwrap()
        .join("volume/data");
    for name in ["ReadWritePaths", "RequiresMountsFor"] {
        assert!(unit.contains(&format!("{name}={path:?}\n")), "{unit}");
    }
}

#[test]
fn open_signer_outlasts_a_restart_of_its_node() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1 --protocol-version 1");
    let spawn_signer = |network: &str| {
        let mut command = devnet.create_command(&format!("tx sign {network}"));
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap()
    };
    let sign_line = |signer: &mut Child| {
        let request = create_request("player0", "roll", json!({}));
        writeln!(signer.stdin.as_mut().unwrap(), "{request}").unwrap();
        let mut lines = BufReader::new(signer.stdout.as_mut().unwrap()).lines();
        lines.next().expect("tx sign has exited").unwrap();
    };
    let mut signers =
        ["--devnet net", &format!("--url {}", devnet.get_url("p0"))].map(spawn_signer);
    signers.iter_mut().for_each(sign_line);
    let mut sign_after_verb = |verb: &str, index: usize| {
        devnet.run_verb(verb);
        // The signer keeps an ABI for two seconds.
        std::thread::sleep(Duration::from_secs(2));
        sign_line(&mut signers[index]);
    };
    sign_after_verb("kill p0", 0);
    sign_after_verb("start p0", 1);
    for mut signer in signers {
        assert!(signer.wait().unwrap().success());
    }
}

#[test]
fn interrupted_command_has_logged_the_id_of_its_transaction() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let line = devnet.sign_requests(&[create_request("player0", "roll", json!({}))])[0].to_string();
    let ids = ["tx send", "contract call arcade roll --sender player0"].map(|command| {
        let ((submission_sender, submission), (exit_sender, exit)) =
            (mpsc::channel(), mpsc::channel::<()>());
        let (devnet, line) = (&devnet, &line);
        let run_until_submission = move |arguments: &str| {
            let process = Workspace::spawn_process(&mut devnet.create_command(arguments), line);
            submission.recv_timeout(Duration::from_secs(180)).unwrap();
            process.send_signal(Signal::TERM);
            let completion = process.wait_for_exit();
            drop(exit_sender);
            completion
        };
        // The node gets the transaction only after the command has exited.
        let completion = intercept_requests(command, run_until_submission, |path| {
            if path.starts_with("/v1/transactions") && submission_sender.send(()).is_ok() {
                exit.recv().unwrap_err();
            }
            Reply::Forward(devnet.get_url("p0"))
        });
        assert_eq!(
            (completion.exit_code, completion.stdout.as_str()),
            (None, "")
        );
        let mut words = completion.stderr.split(|c: char| !c.is_ascii_hexdigit());
        words.find(|word| word.len() == 64).map(str::to_owned)
    });
    assert_eq!(ids.each_ref().map(Option::is_some), [true; 2]);
    for id in ids.into_iter().flatten() {
        wait_until("the transaction is final", || {
            devnet.run_json(&format!("tx get {id} --devnet net"))["status"] == "final"
        });
    }
}

/// Starts `command` with the content of the file `lines` on stdin, and with pipes for its output.
fn spawn_with_pipes(devnet: &TestDevnet, command: &mut Command) -> Child {
    (command.stdin(File::open(devnet.get_path("lines")).unwrap()))
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

/// The ids of this many lines exceed what `tx send` logs to a pipe before a request.
const LARGE_BATCH_SIZE: usize = 300;

#[test]
fn tx_send_writes_no_large_batch_to_a_stderr_pipe_if_it_prints_the_results() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let line = &devnet.sign_requests(&[create_request("player0", "roll", json!({}))])[0];
    devnet.write_file("lines", format!("{line}\n").repeat(LARGE_BATCH_SIZE));
    for arguments in ["tx send --devnet net", "tx send --devnet net --json"] {
        let child = spawn_with_pipes(&devnet, &mut devnet.create_command(arguments));
        let output = child.wait_with_output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{stderr}");
        assert!(!stderr.contains(line["id"].as_str().unwrap()), "{stderr}");

        let output = (devnet.create_command(arguments))
            .stdin(File::open(devnet.get_path("lines")).unwrap())
            .stdout(File::create("/dev/full").unwrap())
            .output()
            .unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{stderr}");
        assert!(stderr.contains(line["id"].as_str().unwrap()), "{stderr}");
    }
}

#[test]
fn tx_send_writes_pending_ids_to_a_stderr_pipe_and_ends_by_the_signal() {
    expect_id_in_stderr_pipe(LARGE_BATCH_SIZE, Signal::TERM);
}

#[test]
fn tx_send_writes_a_small_batch_to_a_stderr_pipe_before_the_request() {
    expect_id_in_stderr_pipe(1, Signal::KILL);
}

/// Sends `signal` to `tx send` during its request for `line_count` lines.
fn expect_id_in_stderr_pipe(line_count: usize, signal: Signal) {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let line = &devnet.sign_requests(&[create_request("player0", "roll", json!({}))])[0];
    devnet.write_file("lines", format!("{line}\n").repeat(line_count));
    let ((submission_sender, submission), (exit_sender, exit)) =
        (mpsc::channel(), mpsc::channel::<()>());
    let devnet = &devnet;
    let run_until_submission = move |arguments: &str| {
        let child = spawn_with_pipes(devnet, &mut devnet.create_command(arguments));
        submission.recv_timeout(Duration::from_secs(180)).unwrap();
        kill_process(Pid::from_child(&child), signal).unwrap();
        let output = child.wait_with_output().unwrap();
        drop(exit_sender);
        assert_eq!(output.status.signal(), Some(signal.as_raw()));
        Completion {
            exit_code: output.status.code(),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8(output.stderr).unwrap(),
        }
    };
    let Completion { stdout, stderr, .. } =
        intercept_requests("tx send", run_until_submission, |path| {
            if path.starts_with("/v1/transactions") && submission_sender.send(()).is_ok() {
                exit.recv().unwrap_err();
            }
            Reply::Forward(devnet.get_url("p0"))
        });
    assert_eq!(stdout, "");
    assert!(stderr.contains(line["id"].as_str().unwrap()), "{stderr}");
}

#[test]
fn failed_output_reports_the_outcome_of_the_transaction() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let output = (devnet.create_command("contract call arcade roll --sender player0 --devnet net"))
        .stdout(std::fs::File::create("/dev/full").unwrap())
        .output()
        .unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{stderr}");
    assert!(stderr.contains("has the status final"), "{stderr}");
}

#[test]
fn tx_send_does_not_block_on_a_stderr_pipe_that_earlier_commands_have_filled() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let line = &devnet.sign_requests(&[create_request("player0", "roll", json!({}))])[0];
    devnet.write_file("lines", format!("{line}\n").repeat(200));
    let (_reader, mut writer) = std::io::pipe().unwrap();
    // A Linux pipe holds 64 KiB.
    writer.write_all(&vec![0; 60 << 10]).unwrap();
    let mut command = devnet.create_command("tx send --devnet net");
    command.stdin(File::open(devnet.get_path("lines")).unwrap());
    let mut child = (command.stdout(Stdio::null()).stderr(writer).spawn()).unwrap();
    wait_until("tx send exits", || child.try_wait().unwrap().is_some());
    assert!(child.wait().unwrap().success());
}
