//! Commands against a node whose API serves TLS.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use crate::support::{TestDevnet, get_json, wait_until};

#[test]
fn sign_up_service_forwards_requests_to_an_https_node() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json(
        "account set-role player0 --create-accounts 5000 --actions-per-day 1 --devnet net",
    );
    let node_url = devnet.get_url("p0").replace("http:", "https:");
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    devnet.write_file("certificate.pem", identity.cert.pem());
    devnet.write_file("key.pem", identity.signing_key.serialize_pem());
    devnet.run_verb("kill p0");
    devnet.edit_config("p0", |config| {
        config.api.tls_certificate_file = Some(devnet.get_path("certificate.pem"));
        config.api.tls_key_file = Some(devnet.get_path("key.pem"));
    });
    devnet.run_verb("start p0");
    let create_command = |arguments: &str| {
        let mut command =
            devnet.create_command(&format!("{arguments} --devnet net --url {node_url}"));
        command.env("SSL_CERT_FILE", devnet.get_path("certificate.pem"));
        command
    };
    wait_until("the node answers over TLS", || {
        let output = create_command("account show player0").output().unwrap();
        output.status.success()
    });

    let mut untrusting = devnet.create_command(&format!("account show player0 --url {node_url}"));
    let other = rcgen::generate_simple_self_signed(["other".to_owned()]).unwrap();
    devnet.write_file("other.pem", other.cert.pem());
    let output = (untrusting.env("SSL_CERT_FILE", devnet.get_path("other.pem"))).output();
    let message = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(message.contains("CA:FALSE"), "{message}");

    let mut service = create_command("account serve-sign-up --sender player0 --listen 127.0.0.1:0")
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut line = String::new();
    BufReader::new(service.stdout.as_mut().unwrap())
        .read_line(&mut line)
        .unwrap();
    let account = (line.split(' '))
        .find_map(|word| word.strip_suffix("/game"))
        .map(|url| get_json(url, "/v1/accounts/player0"));
    service.kill().and_then(|()| service.wait()).unwrap();
    assert_eq!(account.unwrap().unwrap()["name"], "player0");
}
