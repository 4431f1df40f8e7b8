//! The UDP socket of a producer.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::{BoxFuture, FutureExt};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;

/// The kernel lowers this request to its own limit.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
/// The most that the kernel sends or returns in one call.
const MAX_BATCH_BYTES: usize = 65_000;

/// Sends and receives unreliable datagrams.
pub trait DatagramSocket: Send + Sync + 'static {
    /// Sends `bytes` in datagrams of `datagram_bytes`. It waits only for room in the send buffer.
    fn send_datagrams(
        &self,
        destination: SocketAddr,
        bytes: Vec<u8>,
        datagram_bytes: usize,
    ) -> BoxFuture<'_, ()>;

    /// Waits for datagrams from one source, and replaces the contents of `buffer` with them. Returns
    /// the source and the size of each datagram but the last.
    fn receive_datagrams<'a>(
        &'a self,
        buffer: &'a mut Vec<u8>,
    ) -> BoxFuture<'a, (SocketAddr, usize)>;
}

struct SystemSocket {
    socket: UdpSocket,
    state: UdpSocketState,
    scratch: tokio::sync::Mutex<Vec<u8>>,
}

/// Binds a socket that obeys the limits of [`meterchain_platform::injected_faults`].
pub fn bind_datagram_socket(address: SocketAddr) -> io::Result<Arc<dyn DatagramSocket>> {
    let socket = std::net::UdpSocket::bind(address)?;
    let state = UdpSocketState::new((&socket).into())?;
    // A system that refuses the size keeps its default.
    let _ = state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES);
    let socket = SystemSocket {
        socket: UdpSocket::from_std(socket)?,
        state,
        scratch: vec![0; 1 << 16].into(),
    };
    Ok(Arc::new(crate::Limited(Arc::new(socket))))
}

impl DatagramSocket for SystemSocket {
    fn send_datagrams(
        &self,
        destination: SocketAddr,
        bytes: Vec<u8>,
        datagram_bytes: usize,
    ) -> BoxFuture<'_, ()> {
        async move {
            let batch_count = (MAX_BATCH_BYTES / datagram_bytes).min(self.state.max_gso_segments());
            for contents in bytes.chunks(batch_count * datagram_bytes) {
                let transmit = Transmit {
                    destination,
                    ecn: None,
                    contents,
                    segment_size: Some(datagram_bytes),
                    src_ip: None,
                };
                let send = || self.state.try_send((&self.socket).into(), &transmit);
                if let Err(error) = self.socket.async_io(Interest::WRITABLE, send).await {
                    tracing::debug!(%destination, %error, "cannot send datagrams");
                }
            }
        }
        .boxed()
    }

    fn receive_datagrams<'a>(
        &'a self,
        buffer: &'a mut Vec<u8>,
    ) -> BoxFuture<'a, (SocketAddr, usize)> {
        async move {
            let (mut scratch, mut metadata) = (self.scratch.lock().await, [RecvMeta::default()]);
            let mut receive = || {
                let slices = &mut [IoSliceMut::new(&mut scratch)];
                (self.state).recv((&self.socket).into(), slices, &mut metadata)
            };
            // An error concerns an earlier datagram, not the socket.
            while let Err(error) = self.socket.async_io(Interest::READABLE, &mut receive).await {
                tracing::debug!(%error, "cannot receive datagrams");
            }
            let [metadata] = metadata;
            buffer.clear();
            buffer.extend_from_slice(&scratch[..metadata.len]);
            (metadata.addr, metadata.stride)
        }
        .boxed()
    }
}
