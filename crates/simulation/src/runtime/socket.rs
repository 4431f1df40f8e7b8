//! TCP connections with latency, loss, partitions and peers that vanish without closing.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::BytesMut;
use commonware_runtime::{
    Clock, Error, IoBuf, IoBufs, Listener, Network, Resolver, Sink, Spawner, Stream, Supervisor,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use super::ProcessContext;
use super::datagram::DatagramQueue;
use crate::addresses::{MESH_PORT, get_machine_address};
use crate::machine::{Machine, Resource};

const SEGMENT_BYTES: usize = 1_448;
const BURST_BYTES: usize = 4 * SEGMENT_BYTES;

type Connection = (SocketAddr, SimulatedSink, SimulatedStream);
/// The indexes of a source machine and a destination machine.
type Link = (usize, usize);

#[derive(Clone)]
struct Binding {
    machine: Arc<Machine>,
    connections: mpsc::UnboundedSender<Connection>,
}

#[derive(Default)]
pub(crate) struct SimulatedNetwork {
    bindings: Mutex<BTreeMap<SocketAddr, Binding>>,
    pub(super) datagram_queues: Mutex<BTreeMap<SocketAddr, Arc<DatagramQueue>>>,
    /// The number of active faults that block each link.
    blocked_links: Mutex<BTreeMap<Link, i32>>,
    /// Unlike a `watch` channel, it wakes its waiters in a fixed order.
    link_changes: Notify,
}

impl SimulatedNetwork {
    /// Starts or ends one fault that holds all packets from `sources` to `destinations`.
    pub fn set_blocked(&self, sources: &[usize], destinations: &[usize], is_blocked: bool) {
        let mut links = self.blocked_links.lock();
        for &source in sources {
            for &destination in destinations {
                *links.entry((source, destination)).or_default() += if is_blocked { 1 } else { -1 };
            }
        }
        self.link_changes.notify_waiters();
    }

    pub(super) fn is_blocked(&self, link: Link) -> bool {
        (self.blocked_links.lock().get(&link)).is_some_and(|count| *count > 0)
    }

    async fn wait_for_link(&self, link: Link) {
        while self.is_blocked(link) {
            self.link_changes.notified().await;
        }
    }

    fn create_pipe(
        self: &Arc<Self>,
        source: &Arc<Machine>,
        destination: &Arc<Machine>,
    ) -> (SimulatedSink, SimulatedStream) {
        let (sender, packets) = mpsc::unbounded_channel();
        let endpoints = [source.clone(), destination.clone()];
        let sink = SimulatedSink {
            packets: sender,
            transmitter: None,
            reset_count: count_resets(&endpoints),
            endpoints,
        };
        let link = (source.index, destination.index);
        (
            sink,
            SimulatedStream {
                packets,
                buffer: BytesMut::new(),
                link,
                network: self.clone(),
                machine: destination.clone(),
            },
        )
    }
}

fn count_resets(endpoints: &[Arc<Machine>; 2]) -> u64 {
    endpoints
        .iter()
        .map(|machine| machine.conditions.lock().reset_count)
        .sum()
}

pub(crate) struct SimulatedSink {
    packets: mpsc::UnboundedSender<(SystemTime, IoBuf)>,
    /// Takes all bytes once either link has been limited.
    transmitter: Option<mpsc::UnboundedSender<IoBuf>>,
    endpoints: [Arc<Machine>; 2],
    reset_count: u64,
}

impl Sink for SimulatedSink {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        if count_resets(&self.endpoints) != self.reset_count {
            return Err(Error::SendFailed);
        }
        let is_limited =
            |machine: &Arc<Machine>| machine.conditions.lock().link_kbit_per_second.is_some();
        if self.transmitter.is_none() && self.endpoints.iter().any(is_limited) {
            self.transmitter = Some(start_transmitter(
                self.endpoints.clone(),
                self.packets.clone(),
            ));
        }
        let bytes = bytes.into().coalesce();
        let is_open = match &self.transmitter {
            Some(transmitter) => !self.packets.is_closed() && transmitter.send(bytes).is_ok(),
            None => (self.packets.send(transmit_bytes(&self.endpoints, bytes))).is_ok(),
        };
        is_open.then_some(()).ok_or(Error::SendFailed)
    }
}

/// Puts `bytes` on the link, and returns them with their arrival time.
fn transmit_bytes([source, destination]: &[Arc<Machine>; 2], bytes: IoBuf) -> (SystemTime, IoBuf) {
    let transit_time = source.draw_transit_time(destination);
    let mut arrival_time = source.transfer_bytes(destination, bytes.len(), transit_time);
    // A retransmission takes a round trip, and holds up the bytes behind it.
    if source.draw_packet_loss(destination, bytes.len().div_ceil(SEGMENT_BYTES)) {
        arrival_time +=
            source.draw_transit_time(destination) + destination.draw_transit_time(source);
    }
    (arrival_time, bytes)
}

/// Returns an unlimited send buffer that is drained in bursts. The bytes of a large message arrive
/// gradually, and the connections of a machine take turns on its uplink.
fn start_transmitter(
    endpoints: [Arc<Machine>; 2],
    packets: mpsc::UnboundedSender<(SystemTime, IoBuf)>,
) -> mpsc::UnboundedSender<IoBuf> {
    let (sender, mut buffers) = mpsc::unbounded_channel::<IoBuf>();
    (endpoints[0].clock.child("transmitter")).spawn(|clock| async move {
        while let Some(bytes) = buffers.recv().await {
            for start in (0..bytes.len()).step_by(BURST_BYTES) {
                let burst = bytes.slice(start..bytes.len().min(start + BURST_BYTES));
                if packets.send(transmit_bytes(&endpoints, burst)).is_err() {
                    return;
                }
                (clock.sleep_until(endpoints[0].get_idle_time(Resource::Uplink))).await;
            }
        }
    });
    sender
}

pub(crate) struct SimulatedStream {
    packets: mpsc::UnboundedReceiver<(SystemTime, IoBuf)>,
    buffer: BytesMut,
    link: Link,
    network: Arc<SimulatedNetwork>,
    machine: Arc<Machine>,
}

impl Stream for SimulatedStream {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        while self.buffer.len() < length {
            let packet = self.packets.recv().await;
            // A blocked link also holds the end of the stream.
            self.network.wait_for_link(self.link).await;
            let (arrival_time, bytes) = packet.ok_or(Error::RecvFailed)?;
            self.machine.clock.sleep_until(arrival_time).await;
            self.buffer.extend_from_slice(bytes.as_ref());
        }
        Ok(self.buffer.split_to(length).into())
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        &self.buffer[..max_length.min(self.buffer.len())]
    }
}

pub(crate) struct SimulatedListener {
    address: SocketAddr,
    connections: mpsc::UnboundedReceiver<Connection>,
}

impl Listener for SimulatedListener {
    type Sink = SimulatedSink;
    type Stream = SimulatedStream;

    async fn accept(&mut self) -> Result<Connection, Error> {
        self.connections.recv().await.ok_or(Error::Closed)
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        Ok(self.address)
    }
}

impl Network for ProcessContext {
    type Listener = SimulatedListener;

    async fn bind(&self, address: SocketAddr) -> Result<SimulatedListener, Error> {
        let (sender, connections) = mpsc::unbounded_channel();
        self.network.bindings.lock().insert(
            address,
            Binding {
                machine: self.machine.clone(),
                connections: sender,
            },
        );
        Ok(SimulatedListener {
            address,
            connections,
        })
    }

    async fn dial(&self, address: SocketAddr) -> Result<(SimulatedSink, SimulatedStream), Error> {
        let binding = self
            .network
            .bindings
            .lock()
            .get(&address)
            .cloned()
            .ok_or(Error::ConnectionFailed)?;
        let (client, server) = (&self.machine, &binding.machine);
        if address.port() == MESH_PORT && server.conditions.lock().ignores_mesh_dials {
            return std::future::pending().await;
        }
        self.network
            .wait_for_link((client.index, server.index))
            .await;
        self.network
            .wait_for_link((server.index, client.index))
            .await;
        self.sleep(2 * (client.draw_network_latency() + server.draw_network_latency()))
            .await;
        let (client_sink, server_stream) = self.network.create_pipe(client, server);
        let (server_sink, client_stream) = self.network.create_pipe(server, client);
        let connection = (
            get_machine_address(client.index, 50_000),
            server_sink,
            server_stream,
        );
        let close_time = server.conditions.lock().proxy_close_time;
        if let Some(duration) = close_time.filter(|_| address.port() == MESH_PORT) {
            server.clock.child("proxy").spawn(move |clock| async move {
                clock.sleep(duration).await;
                drop(connection);
            });
            return Ok((client_sink, client_stream));
        }
        binding
            .connections
            .send(connection)
            .map_err(|_| Error::ConnectionFailed)?;
        Ok((client_sink, client_stream))
    }
}

impl Resolver for ProcessContext {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        Ok(vec![
            host.parse()
                .map_err(|_| Error::ResolveFailed(host.to_owned()))?,
        ])
    }
}
