//! The relay port of a real process: who is admitted, and what one host can occupy.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use meterchain_network::message::{Hello, Message};
use meterchain_node::load_genesis;
use meterchain_types::Version;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::support::{RUNTIME, TestDevnet, is_ready, wait_until};

/// The devnet's own nodes connect from 127.0.0.1.
const GREEDY_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const MAX_MEMORY_GROWTH_BYTES: u64 = 256 << 20;

/// Returns a plaintext handshake and many requests for the whole chain.
fn create_requests(devnet: &TestDevnet) -> Vec<u8> {
    let genesis = load_genesis(&devnet.get_path("net/genesis.json")).unwrap();
    let hello = Message::Hello(Hello {
        version: Version,
        chain_id: genesis.compute_chain_id(),
        node_id: 1,
        node_name: "greedy".to_owned(),
        address: String::new(),
        is_producer: false,
    });
    let request = Message::GetBlocks {
        first_height: 1,
        last_height: u64::MAX,
    };
    [hello.to_frame().to_vec(), request.to_frame().repeat(200)].concat()
}

async fn send_requests(address: SocketAddr, requests: &[u8]) -> std::io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((GREEDY_HOST, 0).into())?;
    let mut stream = socket.connect(address).await?;
    stream.write_all(requests).await?;
    Ok(stream)
}

/// Makes allocations fail once the process has grown by `MAX_MEMORY_GROWTH_BYTES`.
fn limit_memory(pid: i32) {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmData:"));
    let used_kib: u64 = line
        .unwrap()
        .split_whitespace()
        .nth(1)
        .unwrap()
        .parse()
        .unwrap();
    let bytes = Some((used_kib << 10) + MAX_MEMORY_GROWTH_BYTES);
    let limit = Rlimit {
        current: bytes,
        maximum: bytes,
    };
    prlimit(Pid::from_raw(pid), Resource::Data, limit).unwrap();
}

#[test]
fn devnet_sends_nothing_to_a_peer_without_its_key() {
    let devnet = TestDevnet::start("--producers 1 --accounts 10");
    let address = devnet.load_config("p0").relay.listen_address;
    let requests = create_requests(&devnet);
    let response_bytes = RUNTIME.block_on(async {
        let mut stream = send_requests(address, &requests).await.unwrap();
        stream.read(&mut [0]).await.unwrap_or(0)
    });
    assert_eq!(response_bytes, 0);
}

#[test]
fn host_that_takes_every_connection_and_reads_nothing_keeps_no_follower_out() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 100");
    devnet.run_json("bench --devnet net --rate 2000 --duration 2 --workload transfer");
    devnet.wipe_node("f0");
    devnet.run_verb("kill p0");
    devnet.edit_config("p0", |config| config.relay.allow_plaintext = true);
    let nodes = devnet.run_verb("start p0");
    wait_until("p0 is ready", || is_ready(&devnet.get_url("p0")));
    limit_memory(nodes[0]["pid"].as_i64().unwrap() as i32);

    let address = devnet.load_config("p0").relay.listen_address;
    let requests = create_requests(&devnet);
    let open_connections = async move |count: usize| {
        let mut streams = Vec::new();
        for _ in 0..count {
            streams.extend(send_requests(address, &requests).await);
        }
        streams
    };
    let _first_streams = RUNTIME.block_on(open_connections.clone()(250));
    // The host also takes every connection that becomes free.
    let refilling = RUNTIME.spawn(async move {
        let mut streams = std::collections::VecDeque::new();
        loop {
            streams.push_back(open_connections.clone()(5).await);
            if streams.len() > 80 {
                streams.pop_front();
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    devnet.run_verb("start f0");
    devnet.wait_for_height("f0", devnet.get_height("p0") + 4);
    refilling.abort();
}
