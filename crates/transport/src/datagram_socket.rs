//! The UDP socket of a producer.

use std::future::poll_fn;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;

/// The bursts that may wait while the receiving task is not scheduled.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// A kernel with default settings grants a socket about a tenth of that. The port then gets several
/// sockets, among which the kernel divides the peers.
const MAX_SOCKET_COUNT: usize = 16;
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
    /// The first one also sends.
    sockets: Vec<(UdpSocket, UdpSocketState)>,
    /// The receive buffer, and the index of the socket that is read first.
    reader: Mutex<(Vec<u8>, usize)>,
}

/// Binds a socket that obeys the limits of [`meterchain_platform::injected_faults`].
pub fn bind_datagram_socket(address: SocketAddr) -> io::Result<Arc<dyn DatagramSocket>> {
    let (mut sockets, mut buffer_bytes) = (Vec::new(), 0);
    while buffer_bytes < RECEIVE_BUFFER_BYTES && sockets.len() < MAX_SOCKET_COUNT {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.bind(&address.into())?;
        // A system that refuses the size keeps its default.
        let _ = socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES);
        buffer_bytes += socket.recv_buffer_size()?;
        let state = UdpSocketState::new((&socket).into())?;
        sockets.push((UdpSocket::from_std(socket.into())?, state));
    }
    let reader = Mutex::new((vec![0; 1 << 16], 0));
    Ok(Arc::new(crate::Limited(Arc::new(SystemSocket {
        sockets,
        reader,
    }))))
}

impl SystemSocket {
    fn poll_datagrams(
        &self,
        context: &mut Context<'_>,
        buffer: &mut Vec<u8>,
    ) -> Poll<(SocketAddr, usize)> {
        let (scratch, next_index) = &mut *self.reader.lock();
        for _ in 0..self.sockets.len() {
            let (socket, state) = &self.sockets[*next_index];
            *next_index = (*next_index + 1) % self.sockets.len();
            // An error concerns an earlier datagram, or means that none is waiting.
            while let Poll::Ready(Ok(())) = socket.poll_recv_ready(context) {
                let (slices, mut metadata) =
                    (&mut [IoSliceMut::new(scratch)], [RecvMeta::default()]);
                let receive = || state.recv(socket.into(), slices, &mut metadata);
                if socket.try_io(Interest::READABLE, receive).is_ok() {
                    buffer.clear();
                    buffer.extend_from_slice(&scratch[..metadata[0].len]);
                    return Poll::Ready((metadata[0].addr, metadata[0].stride));
                }
            }
        }
        Poll::Pending
    }
}

impl DatagramSocket for SystemSocket {
    fn send_datagrams(
        &self,
        destination: SocketAddr,
        bytes: Vec<u8>,
        datagram_bytes: usize,
    ) -> BoxFuture<'_, ()> {
        async move {
            let (socket, state) = &self.sockets[0];
            let batch_count = (MAX_BATCH_BYTES / datagram_bytes).min(state.max_gso_segments());
            for contents in bytes.chunks(batch_count * datagram_bytes) {
                let transmit = Transmit {
                    destination,
                    ecn: None,
                    contents,
                    segment_size: Some(datagram_bytes),
                    src_ip: None,
                };
                let send = || state.try_send(socket.into(), &transmit);
                if let Err(error) = socket.async_io(Interest::WRITABLE, send).await {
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
        poll_fn(|context| self.poll_datagrams(context, buffer)).boxed()
    }
}
