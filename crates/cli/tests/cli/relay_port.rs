//! The relay port of a real process: who is admitted, and what one host can occupy.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::LazyLock;
use std::time::Duration;

use commonware_runtime::{Error, IoBufs, Runner, Sink, Stream, Supervisor, tokio as runtime};
use meterchain_network::message::{Hello, Message};
use meterchain_server::{load_genesis, read_key_file};
use meterchain_transport::NetworkKeys;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::support::{RUNTIME, TestDevnet, is_ready, wait_until};

/// The devnet's own nodes connect from 127.0.0.1.
const GREEDY_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const MAX_MEMORY_GROWTH_BYTES: u64 = 256 << 20;

/// Gives handshakes their timestamps and ephemeral keys. It stores nothing.
static CONTEXT: LazyLock<runtime::Context> = LazyLock::new(|| {
    let (sender, receiver) = std::sync::mpsc::channel();
    let config = runtime::Config::new().with_storage_directory(format!(
        "{}/relay-port-{}",
        env!("CARGO_TARGET_TMPDIR"),
        std::process::id()
    ));
    std::thread::spawn(|| {
        runtime::Runner::new(config).start(async move |context| {
            sender.send(context).unwrap();
            std::future::pending::<()>().await
        })
    });
    receiver.recv().unwrap()
});

/// Returns a `Hello` and many requests for the whole chain.
fn create_requests(devnet: &TestDevnet) -> Vec<u8> {
    let genesis = load_genesis(&devnet.get_path("net/genesis.json")).unwrap();
    let hello = Message::Hello(Hello {
        incarnation: Default::default(),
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

/// One half of a TCP connection from [`GREEDY_HOST`].
struct Half<T>(T);

impl Sink for Half<OwnedWriteHalf> {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        (self.0.write_all_buf(&mut bytes.into()).await).map_err(|_| Error::SendFailed)
    }
}

impl Stream for Half<OwnedReadHalf> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let mut bytes = vec![0; length];
        (self.0.read_exact(&mut bytes).await).map_err(|_| Error::RecvFailed)?;
        Ok(bytes.into())
    }

    fn peek(&self, _max_length: usize) -> &[u8] {
        &[]
    }
}

async fn connect_socket(
    address: SocketAddr,
) -> Option<(Half<OwnedWriteHalf>, Half<OwnedReadHalf>)> {
    let socket = TcpSocket::new_v4().ok()?;
    socket.bind((GREEDY_HOST, 0).into()).ok()?;
    let (reader, writer) = socket.connect(address).await.ok()?.into_split();
    Some((Half(writer), Half(reader)))
}

/// Returns an open connection on which `requests` were sent under the key of `seed`.
async fn send_requests(
    address: SocketAddr,
    seed: [u8; 32],
    requests: &[u8],
) -> Option<impl Send + use<>> {
    let context = CONTEXT.child("peer");
    let key = NetworkKeys::new(&[seed]).list_keys().remove(0);
    let (mut sink, stream) = (key.secure_outbound(context, connect_socket(address).await?)).await?;
    sink.send(requests.to_vec()).await.ok()?;
    Some((sink, stream))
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
    RUNTIME.block_on(async {
        let (mut sink, mut stream) = connect_socket(address).await.unwrap();
        sink.send(requests).await.unwrap();
        assert!(stream.recv(1).await.is_err());
    });
}

#[test]
fn running_nodes_follow_their_key_file_and_none_starts_without_one() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 10");
    let address = devnet.load_config("p0").relay.listen_address;
    let path = devnet.get_path("net/network.key");
    let (old_key, new_key) = (read_key_file(&path).unwrap(), [5; 32]);
    let is_admitted = |seed| {
        RUNTIME
            .block_on(send_requests(address, seed, &[]))
            .is_some()
    };
    let write_keys = |seeds: &[[u8; 32]]| {
        let lines = Vec::from_iter(seeds.iter().map(hex::encode));
        std::fs::write(&path, lines.join("\r\n")).unwrap();
    };
    assert!(!is_admitted(new_key));
    write_keys(&[old_key, new_key]);
    wait_until("p0 admits the new key", || is_admitted(new_key));
    assert!(is_admitted(old_key));
    write_keys(&[new_key]);
    wait_until("p0 refuses the old key", || !is_admitted(old_key));
    devnet.wait_for_height("f0", devnet.get_height("p0") + 4);

    std::fs::remove_file(&path).unwrap();
    devnet.wait_for_height("f0", devnet.get_height("p0") + 4);
    assert!(is_admitted(new_key) && !is_admitted(old_key));
    devnet.run_verb("kill f0");
    (devnet.run_command("node --config net/nodes/f0/config.toml"))
        .expect_failure("relay.network_key_file");
}

#[test]
fn host_that_takes_every_connection_and_reads_nothing_keeps_no_follower_out() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 100");
    devnet.run_json("bench --devnet net --rate 2000 --duration 2 --workload transfer");
    devnet.wipe_node("f0");
    devnet.run_verb("kill p0");
    let nodes = devnet.run_verb("start p0");
    wait_until("p0 is ready", || is_ready(&devnet.get_url("p0")));
    limit_memory(nodes[0]["pid"].as_i64().unwrap() as i32);

    let address = devnet.load_config("p0").relay.listen_address;
    let requests = create_requests(&devnet);
    let seed = read_key_file(&devnet.get_path("net/network.key")).unwrap();
    let open_connections = async move |count: usize| {
        let mut streams = Vec::new();
        for _ in 0..count {
            streams.extend(send_requests(address, seed, &requests).await);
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
