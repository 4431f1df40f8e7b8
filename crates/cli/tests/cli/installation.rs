//! A network without `devnet`, set up as `docs/operations/setup.md` describes.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use meterchain_crypto::derive_devnet_key;
use meterchain_devnet::{ARCADE_CODE, reserve_ports};
use rustix::process::Signal;
use serde_json::json;

use crate::support::{Workspace, create_request, is_ready, wait_until};

const PRODUCERS: [&str; 2] = ["alpha", "beta"];

/// Writes the keys and a genesis with a 2-of-3 operator, and returns the operator's first public key.
fn create_genesis(workspace: &Workspace) -> String {
    for name in PRODUCERS {
        workspace.write_file(
            &format!("{name}.json"),
            workspace
                .run_json(&format!("key generate {name}.key --producer {name}"))
                .to_string(),
        );
    }
    let [first, second, third, player] = ["first", "second", "third", "player"].map(|name| {
        workspace
            .run_command(&format!("key generate {name}.key"))
            .expect_success()
            .stdout
            .trim()
            .to_owned()
    });
    workspace.write_file("accounts.csv", format!("name,allowance_us,public_key,balance\narcade,1000000,{first},\nann,1000000,{player},10\n"));
    workspace.write_file("arcade.wasm", ARCADE_CODE);
    let created = workspace.run_json(&format!("genesis create --output genesis.json --producer alpha.json beta.json --operator-key {first} {second} {third} --accounts-file accounts.csv --contract arcade=arcade.wasm"));
    assert_eq!(workspace.run_json("genesis check genesis.json"), created);
    first
}

#[test]
fn a_network_starts_from_public_parts_and_obeys_two_of_three_operator_keys() {
    let workspace = Workspace::new();
    create_genesis(&workspace);
    let ports = reserve_ports(&[16_384; 2]).unwrap();
    let addresses = [0, 1].map(|index| format!("127.0.0.1:{}", ports[index].api_port));
    let nodes = [0, 1].map(|index| {
        let (name, address, [alpha, beta]) = (PRODUCERS[index], &addresses[index], &addresses);
        let options = format!("--name {name} --genesis genesis.json --key-file {name}.key --data-directory {name} --address {address} --peer alpha={alpha} beta={beta}");
        assert_eq!(workspace.run_json(&format!("config init --output {name}.toml {options}"))["notes"], json!([]));
        let path = format!("{name}.toml");
        let mut config = meterchain_server::load_config(&workspace.get_path(&path)).unwrap();
        config.api.public_raw_blocks = (name == "beta").then_some(true);
        workspace.write_file(&path, toml::to_string(&config).unwrap());
        workspace.run_json(&format!("chain create --config {name}.toml"));
        workspace.spawn_command(&format!("node --config {name}.toml"))
    });
    wait_until("both nodes are ready", || {
        addresses.iter().all(|address| is_ready(address))
    });
    let run_online = |arguments: &str, input: &str| {
        workspace.run_with_input(&format!("{arguments} --url {}", addresses.join(",")), input)
    };
    let transfer =
        create_request("ann", "transfer", json!({ "to": "arcade", "amount": 10 })).to_string();
    run_online("tx sign", &transfer).expect_failure("--key-file");
    run_online(
        "tx send",
        &run_online("tx sign --key-file player.key", &transfer)
            .expect_success()
            .stdout,
    )
    .expect_success();
    run_online(
        &format!(
            "account create bob --allowance-us 1 --public-key hex:{}",
            derive_devnet_key("bob").public_key()
        ),
        "",
    )
    .expect_failure("anyone can derive");
    run_online("account set-allowance ann 1 --key-file first.key", "")
        .expect_failure("do not authorize");

    run_online(
        "epoch schedule --set deployment_delay_slots=77 --prepare change.json --valid-from 2s",
        "",
    )
    .expect_success();
    workspace.write_file("copy.json", workspace.read_file("change.json"));
    workspace.run_json("tx cosign change.json --key-file first.key");
    workspace.run_json("tx cosign change.json --key-file player.key");
    run_online("tx submit change.json", "").expect_failure("1 of the 2 signatures");
    workspace.write_file(
        "edited.json",
        workspace
            .read_file("change.json")
            .replace("slots\": 77", "slots\": 78"),
    );
    workspace
        .run_command("tx cosign edited.json --key-file second.key")
        .expect_failure("changed after signing");
    assert!(
        workspace
            .run_command("tx show copy.json")
            .expect_success()
            .stdout
            .contains("\"deployment_delay_slots\": 77")
    );
    workspace.run_json("tx cosign copy.json --key-file third.key");
    let receipt = run_online("tx submit change.json copy.json", "")
        .expect_success()
        .stdout;
    assert_eq!(
        run_online("tx submit change.json copy.json", "")
            .expect_success()
            .stdout,
        receipt
    );
    wait_until("the parameter changes", || {
        run_online("epoch show", "").parse_json()["parameters"]["deployment_delay_slots"] == 77
    });
    run_online("verify --genesis genesis.json", "").expect_success();
    (workspace.run_command(&format!(
        "verify --genesis genesis.json --url {}",
        addresses[0]
    )))
    .expect_failure("api.public_raw_blocks");
    for node in nodes {
        node.send_signal(Signal::TERM);
        node.wait_for_exit().expect_success();
    }

    workspace.write_file(
        "genesis.json",
        workspace
            .read_file("genesis.json")
            .replace("\"ann\"", "\"amy\""),
    );
    workspace
        .run_command("node --config alpha.toml")
        .expect_failure("it holds chain");
}

#[test]
fn a_producer_with_a_replaced_key_needs_no_address_for_itself() {
    let workspace = Workspace::new();
    create_genesis(&workspace);
    workspace.run_json("key generate new.key");
    let result = workspace.run_json("config init --output node.toml --name alpha --genesis genesis.json --key-file new.key --address 127.0.0.1 --peer beta=127.0.0.2");
    assert_eq!(
        result["notes"],
        json!(["the key is not in genesis; the node votes only in epochs that include it"])
    );
}

#[test]
fn ipv6_addresses_are_accepted_with_and_without_brackets() {
    let workspace = Workspace::new();
    create_genesis(&workspace);
    workspace.run_json("config init --output node.toml --name alpha --genesis genesis.json --key-file alpha.key --address [fd00::1]:9000 --peer beta=fd00::2");
    let config = workspace.read_file("node.toml");
    for expected in ["\"[::]:9001\"", "\"[fd00::1]:9001\"", "\"[fd00::2]:8482\""] {
        assert!(config.contains(expected), "{expected} in {config}");
    }
}

#[test]
fn config_check_refuses_absent_or_mismatched_tls_files() {
    let workspace = Workspace::new();
    create_genesis(&workspace);
    workspace.run_json(
        "config init --output node.toml --name edge --genesis genesis.json --address 127.0.0.1",
    );
    let settings = "[api]\ntls_certificate_file = \"a.pem\"\ntls_key_file = \"a.key\"\n";
    workspace.write_file(
        "node.toml",
        workspace
            .read_file("node.toml")
            .replace("[api]\n", settings),
    );
    let check_config = || workspace.run_command("config check node.toml");
    check_config().expect_failure("api.tls_certificate_file");
    let [own, other] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["edge".to_owned()]).unwrap());
    workspace.write_file("a.pem", own.cert.pem());
    workspace.write_file("a.key", other.signing_key.serialize_pem());
    check_config().expect_failure("KeyMismatch");
    workspace.write_file("a.key", own.signing_key.serialize_pem());
    check_config().expect_success();
}

#[test]
fn unsafe_installations_are_refused() {
    let workspace = Workspace::new();
    let operator_key = create_genesis(&workspace);
    workspace.run_json("config init --output node.toml --name alpha --genesis genesis.json --key-file alpha.key --data-directory 100% --address 127.0.0.1");
    let (config, genesis, key) = (
        workspace.read_file("node.toml"),
        workspace.read_file("genesis.json"),
        workspace.read_file("alpha.key"),
    );
    assert!(config.contains("api_address = \"127.0.0.1:8480\""));
    assert_eq!(
        workspace.run_json("config check node.toml")["notes"],
        json!(["producer.peers has no address for genesis producer beta"])
    );
    let unit = workspace
        .run_command("config systemd node.toml")
        .expect_success()
        .stdout;
    assert!(
        unit.contains("/100%%\"\n") && unit.contains("RestartPreventExitStatus=3\n"),
        "{unit}"
    );
    workspace
        .run_command("key generate alpha.key")
        .expect_failure("exists");

    let devnet_operator_key = derive_devnet_key("operator").public_key().to_string();
    workspace.run_command(&format!("genesis create --output other.json --producer alpha.json --operator-key {devnet_operator_key}")).expect_failure("anyone can derive");
    for (file, original, content, cause) in [
        (
            "node.toml",
            &config,
            format!("fault_controls_file = 'faults.json'\n{config}"),
            "only with a devnet genesis",
        ),
        (
            "node.toml",
            &config,
            config.replace("#archive", "archiv"),
            "unknown field `archiv`",
        ),
        (
            "node.toml",
            &config,
            config.replace(":8482", ":8480"),
            "both use port 8480",
        ),
        (
            "node.toml",
            &config,
            config.replace("\n[api]\n", "\n[api]\nadmin_address = '0.0.0.0:8480'\n"),
            "api.admin_address both use port 8480",
        ),
        (
            "node.toml",
            &config,
            config.replace("\n[api]\n", "\n[api]\ncors_origins = ['game.example']\n"),
            "api.cors_origins: expected",
        ),
        (
            "node.toml",
            &config,
            config.replace("seeds = []", "seeds = ['localhost']"),
            "expected host:port",
        ),
        (
            "genesis.json",
            &genesis,
            genesis.replace(&operator_key, &devnet_operator_key),
            "anyone can derive",
        ),
        (
            "alpha.key",
            &key,
            hex::encode(derive_devnet_key("p3").to_seed()),
            "devnet key of p3",
        ),
    ] {
        workspace.write_file(file, content);
        for command in ["config check node.toml", "node --config node.toml"] {
            workspace.run_command(command).expect_failure(cause);
        }
        workspace.write_file(file, original);
    }
    std::fs::set_permissions(
        workspace.get_path("alpha.key"),
        Permissions::from_mode(0o644),
    )
    .unwrap();
    workspace
        .run_command("config check node.toml")
        .expect_failure("chmod 600");
}
