//! Players behind the shipped nginx and HAProxy configurations, and behind `serve-sign-up`.

use std::io::Read;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use axum::serve::ListenerExt;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::{SinkExt, StreamExt};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::{Value, json};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::Role;

use crate::support::{
    RUNTIME, TestDevnet, Workspace, create_request, get_process_state, is_ready, wait_until,
};

const FOLLOWERS: [&str; 3] = ["f0", "f1", "f2"];

type Socket = WebSocketStream<reqwest::Upgraded>;

#[derive(Clone, Copy, PartialEq)]
enum ProxyKind {
    Nginx,
    Haproxy,
    GatewayHaproxy,
    SignUp,
}

struct Proxy {
    child: Child,
    url: String,
    client: reqwest::Client,
}

fn create_packaged_command(name: &str) -> Command {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.tools/proxies/usr/sbin");
    match directory.join(name).exists() {
        true => Command::new(directory.join(name)),
        false => Command::new(name),
    }
}

#[track_caller]
fn replace_texts(text: &str, replacements: &[(&str, &str)]) -> String {
    (replacements.iter()).fold(text.to_owned(), |text, (old, new)| {
        assert!(text.contains(old), "the configuration lacks {old:?}");
        text.replace(old, new)
    })
}

impl Proxy {
    /// Only the shipped configuration's addresses, paths, user and sizes are changed.
    fn start(kind: ProxyKind, workspace: &Workspace, node_urls: &[String; 3]) -> Self {
        Self::start_with_changes(kind, workspace, node_urls, &[])
    }

    /// Also replaces each first text of `nginx_changes` with the second.
    fn start_with_changes(
        kind: ProxyKind,
        workspace: &Workspace,
        node_urls: &[String; 3],
        nginx_changes: &[(&str, &str)],
    ) -> Self {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let (certificate, key) = (identity.cert.pem(), identity.signing_key.serialize_pem());
        workspace.write_file("certificate.pem", &certificate);
        workspace.write_file("key.pem", &key);
        workspace.write_file("haproxy.pem", certificate + &key);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let directory = workspace.get_path("").display().to_string();
        let nodes = node_urls.each_ref().map(|url| url.replace("http://", ""));
        let adapt_addresses = |text: &str| {
            let replacements = [
                ("10.0.0.11:8480", nodes[0].as_str()),
                ("10.0.0.12:8480", &nodes[1]),
                ("10.0.0.13:8480", &nodes[2]),
                ("127.0.0.1:8490", &nodes[0]),
                ("/etc/meterchain/tls/", &directory),
            ];
            replace_texts(text, &replacements)
        };
        let mut command = match kind {
            ProxyKind::Nginx => {
                let paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
                    .map(|name| format!("{name}_temp_path {name};"));
                let replacements = [
                    ("user www-data;", "daemon off;"),
                    ("/run/nginx.pid", "nginx.pid"),
                    ("/var/log/nginx/error.log", "stderr"),
                    ("worker_processes auto", "worker_processes 2"),
                    ("worker_rlimit_nofile 140000;", ""),
                    ("worker_connections 131072", "worker_connections 512"),
                    ("access_log off;", &format!("access_log off; {}", paths.join(" "))),
                    ("listen 443", &format!("listen {address}")),
                ];
                let text = adapt_addresses(include_str!("../../../../proxy/nginx.conf"));
                let text = replace_texts(&text, nginx_changes);
                workspace.write_file("nginx.conf", replace_texts(&text, &replacements));
                let mut command = create_packaged_command("nginx");
                command.args(["-p", &directory, "-c", "nginx.conf"]);
                command
            }
            ProxyKind::Haproxy | ProxyKind::GatewayHaproxy => {
                let (text, max_connections) = match kind {
                    ProxyKind::Haproxy => (include_str!("../../../../proxy/haproxy.cfg"), "maxconn 131072"),
                    _ => (include_str!("../../../../proxy/haproxy-gateways.cfg"), "maxconn 262144"),
                };
                let replacements = [
                    ("user haproxy", "nbthread 2"),
                    (max_connections, "maxconn 256"),
                    ("bind :443", &format!("bind {address}")),
                ];
                let text = adapt_addresses(text);
                workspace.write_file("haproxy.cfg", replace_texts(&text, &replacements));
                let mut command = create_packaged_command("haproxy");
                command.arg("-f").arg(workspace.get_path("haproxy.cfg"));
                command
            }
            ProxyKind::SignUp => workspace.create_command(&format!(
                "account serve-sign-up --devnet net --sender player9 --listen {address} --url {} --trusted-proxies 127.0.0.1 --accounts-per-hour 1",
                node_urls.join(",")
            )),
        };
        drop(listener);
        let child = command.process_group(0).stdout(Stdio::null()).spawn();
        let root = reqwest::Certificate::from_der(identity.cert.der()).unwrap();
        let client = (reqwest::Client::builder().no_proxy().http1_only()).tls_certs_only([root]);
        let scheme = if kind == ProxyKind::SignUp {
            "http"
        } else {
            "https"
        };
        let mut proxy = Self {
            child: child.expect("scripts/test installs nginx and HAProxy"),
            url: format!("{scheme}://{address}"),
            client: client.build().unwrap(),
        };
        wait_until("the proxy listens", || {
            assert_eq!(proxy.child.try_wait().unwrap(), None);
            std::net::TcpStream::connect(&address).is_ok()
        });
        proxy
    }

    /// Returns the status, the value of `Meterchain-Stale`, and the body if it is JSON.
    fn send_request(&self, request: reqwest::RequestBuilder) -> (u16, Option<bool>, Value) {
        self.try_send_request(request).unwrap()
    }

    fn try_send_request(
        &self,
        request: reqwest::RequestBuilder,
    ) -> reqwest::Result<(u16, Option<bool>, Value)> {
        RUNTIME.block_on(async {
            let response = request.send().await?;
            let is_stale =
                (response.headers().get("meterchain-stale")).map(|value| value == "true");
            let status = response.status().as_u16();
            let body = serde_json::from_slice(&response.bytes().await?);
            Ok((status, is_stale, body.unwrap_or_default()))
        })
    }

    /// Waits for a stale answer. If a backend loses its last server during a request on a reused
    /// connection, HAProxy closes that connection instead of answering 503.
    #[track_caller]
    fn wait_for_stale_read(&self) {
        wait_until("reads are stale", || {
            let request = self.client.get(format!("{}/v1/accounts/player0", self.url));
            matches!(self.try_send_request(request), Ok((200, Some(true), _)))
        });
    }

    fn read_account(&self) -> (u16, Option<bool>) {
        let request = self.client.get(format!("{}/v1/accounts/player0", self.url));
        let (status, is_stale, _) = self.send_request(request);
        (status, is_stale)
    }

    fn submit_signed(&self, signed: &Value, query: &str) -> (u16, Option<bool>, Value) {
        let body = json!({ "transactions": [signed["transaction"]] }).to_string();
        let url = format!("{}/v1/transactions?{query}", self.url);
        self.send_request(self.client.post(url).body(body))
    }

    /// Opens a socket as a page of the proxy's origin does, and returns it with its first status.
    fn open_socket(&self, query: &str) -> Option<(Socket, Value)> {
        RUNTIME.block_on(async {
            let request = (self.client.get(format!("{}/v1/socket?{query}", self.url)))
                .header("connection", "upgrade")
                .header("upgrade", "websocket")
                .header("origin", &self.url)
                .header("sec-websocket-version", "13")
                .header("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==");
            let response = tokio::time::timeout(Duration::from_secs(20), request.send())
                .await
                .ok()?;
            let response = response.unwrap().error_for_status().ok()?;
            let stream = response.upgrade().await.unwrap();
            let mut socket = Socket::from_raw_socket(stream, Role::Client, None).await;
            let status = receive_json(&mut socket).await;
            Some((socket, status))
        })
    }

    /// Every read, submission and socket must reach a fresh node at the first attempt.
    #[track_caller]
    fn check_players_are_served(&self, devnet: &TestDevnet) {
        let signed = devnet.sign_requests(&vec![create_request("player0", "roll", json!({})); 7]);
        for signed in &signed[1..] {
            assert_eq!(self.read_account(), (200, Some(false)));
            let (status, is_stale, body) = self.submit_signed(signed, "");
            assert_eq!((status, is_stale), (200, Some(false)), "{body}");
            assert_eq!(self.open_socket("").unwrap().1["stale"], false);
        }
        let (mut socket, _) = self.open_socket("").unwrap();
        let bytes = STANDARD.decode(signed[0]["transaction"].as_str().unwrap());
        let result = RUNTIME.block_on(async {
            socket.send(Message::binary(bytes.unwrap())).await.unwrap();
            receive_json(&mut socket).await
        });
        assert_eq!(result["receipt"]["outcome"], "executed", "{result}");
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.child), Signal::KILL);
        self.child.wait().unwrap();
    }
}

async fn receive_json(socket: &mut Socket) -> Value {
    let message = socket.next().await.unwrap().unwrap();
    serde_json::from_str(message.to_text().unwrap()).unwrap()
}

fn start_devnet() -> TestDevnet {
    let devnet = TestDevnet::start("--producers 1 --followers 3 --accounts 10");
    devnet.run_json(
        "account set-role player9 --create-accounts 1000000 --actions-per-day 100 --devnet net",
    );
    let height = devnet.get_height("p0");
    for name in FOLLOWERS {
        devnet.wait_for_height(name, height);
    }
    devnet
}

fn signal_node(devnet: &TestDevnet, node_name: &str, signal: Signal) -> Value {
    let control: Value = serde_json::from_str(&devnet.read_file("net/control.json")).unwrap();
    let pid = control["nodes"][node_name]["process"]["pid"].clone();
    let process = Pid::from_raw(pid.as_i64().unwrap() as i32).unwrap();
    kill_process(process, signal).unwrap();
    pid
}

#[test]
fn every_proxy_avoids_stale_draining_and_dead_followers() {
    let devnet = start_devnet();
    let urls = FOLLOWERS.map(|name| devnet.get_url(name));
    let proxies = [ProxyKind::Nginx, ProxyKind::Haproxy, ProxyKind::SignUp]
        .map(|kind| Proxy::start(kind, &devnet, &urls));
    let check_proxies =
        || (proxies.iter()).for_each(|proxy| proxy.check_players_are_served(&devnet));
    signal_node(&devnet, "f0", Signal::HUP);
    check_proxies();
    assert!(is_ready(&urls[0]));

    devnet.run_verb("partition f0");
    wait_until("f0 is stale", || !is_ready(&urls[0]));
    check_proxies();

    // With f2 dead, every player is on f1.
    devnet.run_verb("kill f2");
    check_proxies();
    let sockets = (proxies.each_ref()).map(|proxy| proxy.open_socket("").unwrap().0);
    let pid = signal_node(&devnet, "f1", Signal::TERM);
    for mut socket in sockets {
        let message = RUNTIME.block_on(receive_json(&mut socket));
        assert_eq!(message["error"]["code"], "draining", "{message}");
    }
    wait_until("f1 has stopped", || get_process_state(&pid).is_none());

    // Only the stale f0 is left.
    let signed = devnet.sign_requests(&[create_request("player0", "roll", json!({}))]);
    for proxy in &proxies {
        proxy.wait_for_stale_read();
        let (status, is_stale, body) = proxy.submit_signed(&signed[0], "");
        assert_eq!((status, is_stale), (200, Some(true)), "{body}");
        assert!(proxy.open_socket("").is_none());
        assert_eq!(
            proxy.open_socket("allow_stale=true").unwrap().1["stale"],
            true
        );
    }
}

#[test]
fn gateway_proxy_prefers_any_fresh_gateway_and_then_a_follower() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --gateways 2 --accounts 10");
    let urls = ["g0", "g1", "f0"].map(|name| devnet.get_url(name));
    wait_until("all nodes are ready", || {
        urls.iter().all(|url| is_ready(url))
    });
    let proxy = Proxy::start(ProxyKind::GatewayHaproxy, &devnet, &urls);
    let is_gateway = || {
        let request = proxy.client.get(format!("{}/v1/status", proxy.url));
        let (status, _, body) = proxy.try_send_request(request).ok()?;
        (status == 200).then(|| body["followers"].is_array())
    };
    proxy.check_players_are_served(&devnet);
    devnet.run_verb("kill g0");
    proxy.check_players_are_served(&devnet);
    assert_eq!([is_gateway(), is_gateway()], [Some(true); 2]);

    devnet.run_verb("kill g1");
    wait_until("the follower answers", || is_gateway() == Some(false));
    proxy.check_players_are_served(&devnet);
    devnet.run_verb("start g0");
    wait_until("the gateway answers", || is_gateway() == Some(true));

    devnet.run_verb("kill p0");
    proxy.wait_for_stale_read();
}

/// Starts a server that is ready, and closes the connection of each submission without an answer.
fn start_failing_node(submission_count: Arc<AtomicUsize>) -> String {
    start_mock_node(move |request| {
        let is_submission = request.starts_with(b"POST /v1/transactions");
        submission_count.fetch_add(is_submission.into(), Ordering::Relaxed);
        (!is_submission).then_some(200)
    })
}

#[test]
fn frozen_follower_without_players_does_not_get_every_request() {
    let devnet = start_devnet();
    let urls = FOLLOWERS.map(|name| devnet.get_url(name));
    // HAProxy has health checks.
    let header = (
        "http {",
        "http { add_header Checked-Followers $checked_followers;",
    );
    let proxy = Proxy::start_with_changes(ProxyKind::Nginx, &devnet, &urls, &[header]);
    devnet.run_verb("kill f0");
    let _sockets = [(); 12].map(|()| proxy.open_socket("").unwrap());
    devnet.run_verb("start f0");
    wait_until("f0 is ready", || is_ready(&urls[0]));
    devnet.run_verb("pause f0");
    let request_status = |timeout_seconds| {
        let request = proxy.client.get(format!("{}/v1/status", proxy.url));
        let request = request.timeout(Duration::from_secs(timeout_seconds));
        RUNTIME.block_on(async { request.send().await })
    };
    // In turn, two of six would go to f0, and wait there for 340 s.
    assert!((0..6).all(|_| request_status(5).is_ok()));
    let frozen_entry = format!("{},", urls[0].replace("http://", ""));
    wait_until("a request whose check began at f0 takes under 1 s", || {
        request_status(1).is_ok_and(|response| {
            let addresses = response.headers()["checked-followers"].to_str().unwrap();
            addresses.starts_with(&frozen_entry)
        })
    });
    wait_until("handshakes avoid f0", || {
        (0..6).all(|_| proxy.open_socket("").is_some())
    });
    devnet.run_verb("resume f0");
}

/// Starts a server that answers each request with the status from `get_status`, or else closes the connection.
fn start_mock_node(get_status: impl Fn(&[u8]) -> Option<u16> + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut request = [0; 4_096];
            let _ = stream.read(&mut request);
            if let Some(status) = get_status(&request) {
                let response = format!(
                    "HTTP/1.1 {status} Status\r\nconnection: close\r\ncontent-length: 0\r\n\r\n"
                );
                let _ = std::io::Write::write_all(&mut stream, response.as_bytes());
            }
        }
    });
    url
}

#[test]
fn nginx_skips_a_restarted_follower_while_all_are_stale() {
    let urls = [false, true, true].map(|has_caught_up| {
        start_mock_node(move |request| {
            let allows_stale =
                String::from_utf8_lossy(request).contains("Meterchain-Allow-Stale: true");
            Some(if has_caught_up && allows_stale {
                200
            } else {
                503
            })
        })
    });
    let workspace = Workspace::new();
    let proxy = Proxy::start(ProxyKind::Nginx, &workspace, &urls);
    for _ in 0..6 {
        assert_eq!(proxy.read_account().0, 200);
    }
    for _ in 0..6 {
        assert_eq!(
            proxy.submit_signed(&json!({ "transaction": "" }), "").0,
            200
        );
    }
}

/// Marks the answer of a mock node that is stale.
const STALE_STATUS: u16 = 203;

fn get_stale_status(request: &[u8]) -> u16 {
    let request = String::from_utf8_lossy(request);
    match request.contains("/v1/") && request.contains("Meterchain-Allow-Stale: true") {
        true => STALE_STATUS,
        false => 503,
    }
}

#[test]
fn nginx_holds_no_request_at_a_frozen_follower() {
    for is_stale in [false, true] {
        let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
        let get_status = move |request: &[u8]| {
            Some(if is_stale {
                get_stale_status(request)
            } else {
                200
            })
        };
        let urls = [
            format!("http://{}", frozen.local_addr().unwrap()),
            start_mock_node(get_status),
            start_mock_node(get_status),
        ];
        let workspace = Workspace::new();
        let proxy = Proxy::start(ProxyKind::Nginx, &workspace, &urls);
        let read = proxy.client.get(format!("{}/v1/chain", proxy.url));
        let submission = proxy.client.post(format!("{}/v1/transactions", proxy.url));
        for request in [read, submission.body("{}")] {
            for _ in 0..3 {
                let request = request.try_clone().unwrap().timeout(Duration::from_secs(5));
                assert_eq!(
                    proxy.send_request(request).0,
                    if is_stale { STALE_STATUS } else { 200 }
                );
            }
        }
    }
}

#[test]
fn nginx_skips_a_frozen_follower_while_all_are_stale() {
    let changes = ["fail_timeout=2s", "fail_timeout=10s"].map(|text| (text, "fail_timeout=600s"));
    // A timeout of 400 ms ends the client's request before any check of the frozen follower.
    for timeout_ms in [60_000, 400] {
        let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
        frozen.set_nonblocking(true).unwrap();
        let start_stale_node = || start_mock_node(|request| Some(get_stale_status(request)));
        let frozen_url = format!("http://{}", frozen.local_addr().unwrap());
        let urls = [frozen_url, start_stale_node(), start_stale_node()];
        let workspace = Workspace::new();
        let proxy = Proxy::start_with_changes(ProxyKind::Nginx, &workspace, &urls, &changes);
        let mut connections = Vec::new();
        let mut is_skipped = || {
            let request = proxy.client.get(format!("{}/v1/chain", proxy.url));
            let request = request.timeout(Duration::from_millis(timeout_ms));
            let response = RUNTIME.block_on(async { request.send().await });
            let previous_count = connections.len();
            connections.extend(frozen.incoming().map_while(Result::ok));
            response.is_ok_and(|response| {
                assert_eq!(response.status(), STALE_STATUS);
                connections.len() == previous_count
            })
        };
        match timeout_ms {
            400 => wait_until("a request skips the frozen follower", is_skipped),
            _ => assert!((0..4).any(|_| is_skipped())),
        }
    }
}

#[test]
fn nginx_prefers_a_slow_follower_as_soon_as_it_is_fresh() {
    for fresh_index in 0..3 {
        let is_halted = Arc::new(AtomicBool::new(true));
        let urls = [0, 1, 2].map(|index| {
            let is_halted = is_halted.clone();
            start_mock_node(move |request| {
                if index != fresh_index || is_halted.load(Ordering::Relaxed) {
                    return Some(get_stale_status(request));
                }
                std::thread::sleep(Duration::from_millis(700));
                Some(200)
            })
        });
        let workspace = Workspace::new();
        let timeout = ("proxy_read_timeout 2s", "proxy_read_timeout 60s");
        let proxy = Proxy::start_with_changes(ProxyKind::Nginx, &workspace, &urls, &[timeout]);
        assert_eq!([(); 4].map(|()| proxy.read_account().0), [STALE_STATUS; 4]);
        is_halted.store(false, Ordering::Relaxed);
        assert_eq!(proxy.read_account().0, 200);
    }
}

#[test]
fn nginx_spreads_requests_over_followers_that_pass_only_the_slow_check() {
    let urls = [200, 201, 202].map(|status| {
        start_mock_node(move |request| {
            if request.starts_with(b"HEAD") {
                std::thread::sleep(Duration::from_millis(700));
            }
            Some(status)
        })
    });
    let workspace = Workspace::new();
    let proxy = Proxy::start(ProxyKind::Nginx, &workspace, &urls);
    let mut statuses = Vec::new();
    wait_until("each follower has answered a request", || {
        statuses.push(proxy.read_account().0);
        (200..=202).all(|status| statuses.contains(&status))
    });
}

#[test]
fn nginx_keeps_fresh_followers_whose_archive_is_unavailable() {
    let urls = [false, false, true].map(|is_stale| {
        start_mock_node(move |request| {
            Some(match is_stale {
                _ if request.starts_with(b"GET /v1/blocks/") => 503,
                false => 200,
                true => get_stale_status(request),
            })
        })
    });
    let workspace = Workspace::new();
    let proxy = Proxy::start(ProxyKind::Nginx, &workspace, &urls);
    for _ in 0..8 {
        let request = proxy.client.get(format!("{}/v1/blocks/1", proxy.url));
        assert_eq!(proxy.send_request(request).0, 503);
        assert_eq!([(); 3].map(|()| proxy.read_account().0), [200; 3]);
    }
}

#[test]
fn nginx_submits_to_the_fresh_follower_beside_a_stale_and_a_dead_one() {
    // A bound socket that does not listen refuses connections.
    let dead = tokio::net::TcpSocket::new_v4().unwrap();
    dead.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let mut urls = [
        start_mock_node(|request| Some(get_stale_status(request))),
        format!("http://{}", dead.local_addr().unwrap()),
        start_mock_node(|_| Some(200)),
    ];
    for _ in 0..urls.len() {
        urls.rotate_left(1);
        let workspace = Workspace::new();
        let proxy = Proxy::start(ProxyKind::Nginx, &workspace, &urls);
        let submit = |()| proxy.submit_signed(&json!({ "transaction": "" }), "").0;
        assert_eq!([(); 6].map(submit), [200; 6]);
    }
}

#[test]
fn nginx_reuses_its_connections_for_checks_and_requests() {
    let connection_count = Arc::new(AtomicUsize::new(0));
    let urls = FOLLOWERS.map(|_| {
        let listener = RUNTIME
            .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
            .unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let connection_count = connection_count.clone();
        let listener = listener.tap_io(move |_| {
            connection_count.fetch_add(1, Ordering::Relaxed);
        });
        RUNTIME.spawn(axum::serve(listener, axum::Router::new().fallback("{}")).into_future());
        url
    });
    let workspace = Workspace::new();
    // A check that timed out on a busy machine would add a connection.
    let timeouts = ("_timeout 500ms", "_timeout 600s");
    let proxy = Proxy::start_with_changes(ProxyKind::Nginx, &workspace, &urls, &[timeouts]);
    for _ in 0..60 {
        assert_eq!(proxy.read_account().0, 200);
    }
    // Two workers have two pools for each of three followers.
    assert!(connection_count.load(Ordering::Relaxed) <= 12);
}

#[test]
fn no_proxy_repeats_a_submission_that_a_node_may_have_admitted() {
    for kind in [ProxyKind::Nginx, ProxyKind::Haproxy] {
        let (workspace, submission_count) = (Workspace::new(), Arc::new(AtomicUsize::new(0)));
        let urls = FOLLOWERS.map(|_| start_failing_node(submission_count.clone()));
        let proxy = Proxy::start(kind, &workspace, &urls);
        let (status, _, body) = proxy.submit_signed(&json!({ "transaction": "" }), "");
        assert!(
            matches!(status, 502 | 504) && body.is_null(),
            "{status} {body}"
        );
        assert_eq!(submission_count.load(Ordering::Relaxed), 1);
    }
}

#[test]
fn sign_up_limits_the_forwarded_address_and_survives_its_first_node() {
    let devnet = start_devnet();
    let urls = FOLLOWERS.map(|name| devnet.get_url(name));
    let proxy = Proxy::start(ProxyKind::SignUp, &devnet, &urls);
    devnet.run_verb("kill f0");
    let players = [("192.0.2.1", 200), ("192.0.2.1", 429), ("192.0.2.2", 200)];
    for (index, (address, expected_status)) in players.into_iter().enumerate() {
        let key = devnet.run_json(&format!("key generate player{index}.key"));
        let request = (proxy.client.post(format!("{}/sign-up", proxy.url)))
            .header("content-type", "application/json")
            .header("x-forwarded-for", address)
            .body(json!({ "public_key": key["public_key"] }).to_string());
        assert_eq!(proxy.send_request(request).0, expected_status);
    }
    devnet.run_verb("kill f1 f2");
    let request = proxy.client.get(format!("{}/v1/status", proxy.url));
    let (status, _, body) = proxy.send_request(request);
    assert_eq!((status, &body["error"]["retryable"]), (503, &json!(true)));
}
