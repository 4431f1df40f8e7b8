//! The TCP sockets of the mesh and the relay. Commonware's own expose neither the segment size
//! nor the congestion control.

use std::net::SocketAddr;
use std::time::Duration;

use commonware_runtime::{Error, IoBufs, Listener, Sink, Stream};
use meterchain_platform::injected_faults::{REGION_LINKS, RegionLink};
use meterchain_types::Hash;
use socket2::SockRef;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Instant, sleep, timeout};

use crate::NetworkKeys;

/// With an MTU near 64 KiB, a receive window can shrink below one segment. Linux then sends nothing
/// for as long as packets keep arriving from the other side (`journal/decisions/scheduling/backlog-order.md`).
const MAX_SEGMENT_BYTES: u32 = 16 << 10;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
const READ_BUFFER_BYTES: usize = 64 << 10;
const ACCEPT_BACKLOG: u32 = 1_024;
/// Asks a listener whose it is. No handshake starts with these bytes.
const PROBE_REQUEST: &[u8] = b"meterchain/probe/v1";

/// What a listener answers to [`probe_listener`]: its producer key, a count, and that many tags.
#[derive(Clone)]
pub struct ProbeReply {
    /// The listener's producer key.
    pub producer_key: [u8; 32],
    /// The keys of the tags.
    pub network_keys: NetworkKeys,
}

/// Returns tags for the newest `network_keys`. They differ from those that admit a producer to the mesh.
fn compute_probe_tags(network_keys: &NetworkKeys, producer_key: &[u8; 32]) -> Vec<Hash> {
    let mut tags = network_keys.compute_tags(&[PROBE_REQUEST, producer_key].concat());
    tags.truncate(u8::MAX.into());
    tags
}

/// Accepts connections, which inherit the listening socket's segment size.
pub struct SocketListener(TcpListener, Option<ProbeReply>);

impl SocketListener {
    /// Makes each connection answer a probe, once it is read.
    #[must_use]
    pub fn with_probe_reply(self, reply: Option<ProbeReply>) -> Self {
        Self(self.0, reply)
    }
}

/// The sending half of a connection. It is empty, and closed, after a failed or cancelled send.
pub struct SocketSink(Option<OwnedWriteHalf>);

/// The receiving half of a connection. It is empty after a failed or cancelled receive.
pub struct SocketStream(Option<BufReader<OwnedReadHalf>>, Option<ProbeReply>);

fn create_socket(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    if let Err(error) = SockRef::from(&socket).set_tcp_mss(MAX_SEGMENT_BYTES) {
        tracing::debug!(%error, "cannot limit the TCP segment size");
    }
    // Unlike CUBIC, BBR keeps its rate on a long link that loses packets. A kernel may refuse it.
    #[cfg(target_os = "linux")]
    if let Err(error) = SockRef::from(&socket).set_tcp_congestion(b"bbr") {
        tracing::debug!(%error, "cannot select BBR");
    }
    Ok(socket)
}

/// Listens on `address`.
pub fn bind_listener(address: SocketAddr) -> std::io::Result<SocketListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(SocketListener(socket.listen(ACCEPT_BACKLOG)?, None))
}

/// Connects to `address`.
pub async fn dial_socket(address: SocketAddr) -> std::io::Result<(SocketSink, SocketStream)> {
    let socket = create_socket(address)?;
    if let Some(region) = REGION_LINKS.get() {
        socket.bind((region.source_address, 0).into())?;
    }
    let connecting = socket.connect(address);
    Ok(split_stream(timeout(CONNECT_TIMEOUT, connecting).await??))
}

/// What [`probe_listener`] has received. It reveals a mistake, but proves nothing.
pub struct ProbeAnswer {
    /// The listener's producer key.
    pub producer_key: [u8; 32],
    /// The time from the request to the reply.
    pub round_trip: Duration,
    tags: Vec<[u8; 32]>,
}

impl ProbeAnswer {
    /// Returns whether the listener had one of the current `network_keys`.
    pub fn shares_key(&self, network_keys: &NetworkKeys) -> bool {
        let expected_tags = compute_probe_tags(network_keys, &self.producer_key);
        expected_tags.iter().any(|tag| self.tags.contains(&tag.0))
    }
}

/// Returns the answer of the listener at `address`, or `None` if it accepts the connection and gives
/// no reply.
pub async fn probe_listener(
    address: &str,
    step_timeout: Duration,
) -> std::io::Result<Option<ProbeAnswer>> {
    let mut stream = timeout(step_timeout, TcpStream::connect(address)).await??;
    let (mut producer_key, mut tags, start_time) = ([0; 32], Vec::new(), Instant::now());
    let exchange = async {
        sleep(2 * RegionLink::find(stream.peer_addr()?.ip()).get_delay()).await;
        stream.write_all(PROBE_REQUEST).await?;
        stream.read_exact(&mut producer_key).await?;
        tags.resize(stream.read_u8().await?.into(), [0; 32]);
        stream.read_exact(tags.as_flattened_mut()).await
    };
    let has_reply = matches!(timeout(step_timeout, exchange).await, Ok(Ok(_)));
    Ok(has_reply.then(|| ProbeAnswer {
        producer_key,
        round_trip: start_time.elapsed(),
        tags,
    }))
}

/// Fails if the connection is a probe, after it has sent `reply`.
async fn answer_probe(
    reader: &mut BufReader<OwnedReadHalf>,
    reply: ProbeReply,
) -> std::io::Result<()> {
    if reader.fill_buf().await? != PROBE_REQUEST {
        return Ok(());
    }
    reader.consume(PROBE_REQUEST.len());
    let socket: &TcpStream = reader.get_ref().as_ref();
    socket.writable().await?;
    let tags = compute_probe_tags(&reply.network_keys, &reply.producer_key);
    let mut bytes = [&reply.producer_key[..], &[tags.len() as u8]].concat();
    bytes.extend(tags.iter().flat_map(|tag| tag.0));
    socket.try_write(&bytes)?;
    // Closing first would reset the connection, which can discard the reply.
    reader.fill_buf().await?;
    Err(std::io::ErrorKind::ConnectionAborted.into())
}

fn split_stream(stream: TcpStream) -> (SocketSink, SocketStream) {
    // These fail only on a connection that has ended, which the first transfer reports.
    let _ = stream.set_nodelay(true);
    let _ = stream.set_zero_linger();
    let (reader, writer) = stream.into_split();
    let reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
    (SocketSink(Some(writer)), SocketStream(Some(reader), None))
}

impl Listener for SocketListener {
    type Sink = SocketSink;
    type Stream = SocketStream;

    async fn accept(&mut self) -> Result<(SocketAddr, SocketSink, SocketStream), Error> {
        let (stream, address) = self.0.accept().await.map_err(|_| Error::Closed)?;
        let (sink, stream) = split_stream(stream);
        Ok((address, sink, SocketStream(stream.0, self.1.clone())))
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

impl Sink for SocketSink {
    async fn send(&mut self, buffers: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let mut writer = self.0.take().ok_or(Error::Closed)?;
        timeout(TRANSFER_TIMEOUT, writer.write_all_buf(&mut buffers.into()))
            .await
            .map_err(|_| Error::Timeout)?
            .map_err(|_| Error::SendFailed)?;
        self.0 = Some(writer);
        Ok(())
    }
}

impl Stream for SocketStream {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let mut reader = self.0.take().ok_or(Error::Closed)?;
        let mut buffer = commonware_runtime::IoBufMut::zeroed(length);
        let receiving = async {
            if let Some(reply) = self.1.take() {
                answer_probe(&mut reader, reply).await?;
            }
            reader.read_exact(buffer.as_mut()).await
        };
        timeout(TRANSFER_TIMEOUT, receiving)
            .await
            .map_err(|_| Error::Timeout)?
            .map_err(|_| Error::RecvFailed)?;
        self.0 = Some(reader);
        Ok(buffer.freeze().into())
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        let buffered = self.0.as_ref().map_or(&[][..], BufReader::buffer);
        &buffered[..max_length.min(buffered.len())]
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn both_ends_of_a_loopback_connection_limit_their_segments() {
        let mut listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let (mut client, _client_stream) =
            dial_socket(listener.local_addr().unwrap()).await.unwrap();
        let (_, server, mut stream) = listener.accept().await.unwrap();
        client.send(vec![1, 2, 3]).await.unwrap();
        assert_eq!(stream.recv(3).await.unwrap().coalesce().as_ref(), [1, 2, 3]);
        for sink in [client, server] {
            let writer = sink.0.unwrap();
            assert!(SockRef::from(writer.as_ref()).tcp_mss().unwrap() <= MAX_SEGMENT_BYTES);
        }
    }
}
