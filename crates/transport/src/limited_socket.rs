//! Sockets that obey the limits of [`meterchain_platform::injected_faults`].

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::{Buf, Error, IoBufs, Listener, Sink, Stream};
use futures::future::{BoxFuture, FutureExt};
use meterchain_platform::injected_faults::{DOWNLINK_LIMIT, RegionLink, UPLINK_LIMIT};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::DatagramSocket;

/// A send waits while the link has more than this queued, as it would for a socket buffer.
const LINK_BUFFER_TIME: Duration = Duration::from_millis(200);
/// Shorter waits accumulate in the limit, because timers have a resolution of a millisecond.
const MIN_WAIT: Duration = Duration::from_millis(2);

/// The bytes of a TCP segment on an ordinary network.
const SEGMENT_BYTES: usize = 1_448;
/// The connections of a limited link take turns after this many bytes.
const BURST_BYTES: usize = 3 * SEGMENT_BYTES;

/// Returns whether any of `packet_count` packets is lost.
fn draw_loss(link: RegionLink, packet_count: usize) -> bool {
    let loss_ppm = link.get_loss_ppm();
    loss_ppm > 0 && (0..packet_count).any(|_| rand::random_range(0..1_000_000) < loss_ppm)
}

/// A listener, a stream or a datagram socket.
pub struct Limited<T>(pub T);

/// Sends directly until the first limit is set, and from then on through a queue.
pub struct LimitedSink<S> {
    link: RegionLink,
    direct: Option<S>,
    queue: Option<mpsc::UnboundedSender<(Instant, IoBufs)>>,
}

/// Applies the limits to both halves of a connection with `peer`.
pub fn limit_connection<S, R>(
    peer: SocketAddr,
    (sink, stream): (S, R),
) -> (LimitedSink<S>, Limited<R>) {
    (
        LimitedSink {
            link: RegionLink::find(peer.ip()),
            direct: Some(sink),
            queue: None,
        },
        Limited(stream),
    )
}

impl<S: Sink> Sink for LimitedSink<S> {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let bytes = bytes.into();
        if UPLINK_LIMIT.reserve(0).is_none() {
            return self.send_burst(bytes).await;
        }
        for burst in bytes.coalesce().as_ref().chunks(BURST_BYTES) {
            self.send_burst(burst.to_vec().into()).await?;
        }
        Ok(())
    }
}

impl<S: Sink> LimitedSink<S> {
    async fn send_burst(&mut self, bytes: IoBufs) -> Result<(), Error> {
        let link_time = UPLINK_LIMIT.reserve(bytes.remaining()).unwrap_or_default();
        // A retransmission takes a round trip, and holds up the bytes behind it.
        let is_lost = draw_loss(self.link, bytes.remaining().div_ceil(SEGMENT_BYTES));
        let delay = link_time + self.link.get_delay() * if is_lost { 3 } else { 1 };
        if let Some(sink) = self.direct.as_mut().filter(|_| delay.is_zero()) {
            return sink.send(bytes).await;
        }
        if let Some(mut sink) = self.direct.take() {
            let (queue, mut packets) = mpsc::unbounded_channel();
            self.queue = Some(queue);
            tokio::spawn(async move {
                while let Some((time, bytes)) = packets.recv().await {
                    sleep_until(time).await;
                    sink.send(bytes).await?;
                }
                Ok::<_, Error>(())
            });
        }
        let queue = self.queue.as_ref().ok_or(Error::SendFailed)?;
        queue
            .send((Instant::now() + delay, bytes))
            .map_err(|_| Error::SendFailed)?;
        wait_for_limit(link_time.checked_sub(LINK_BUFFER_TIME)).await;
        Ok(())
    }
}

/// Waits for the `duration` that a limit has reserved.
pub async fn wait_for_limit(duration: Option<Duration>) {
    if let Some(duration) = duration.filter(|duration| *duration >= MIN_WAIT) {
        sleep(duration).await;
    }
}

impl<R: Stream> Stream for Limited<R> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let bytes = self.0.recv(length).await?;
        wait_for_limit(DOWNLINK_LIMIT.reserve(length)).await;
        Ok(bytes)
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        self.0.peek(max_length)
    }
}

impl<L: Listener> Listener for Limited<L> {
    type Sink = LimitedSink<L::Sink>;
    type Stream = Limited<L::Stream>;

    async fn accept(&mut self) -> Result<(SocketAddr, Self::Sink, Self::Stream), Error> {
        let (address, sink, stream) = self.0.accept().await?;
        let (sink, stream) = limit_connection(address, (sink, stream));
        Ok((address, sink, stream))
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

impl<S: DatagramSocket> DatagramSocket for Limited<Arc<S>> {
    fn send_datagrams(
        &self,
        destination: SocketAddr,
        mut bytes: Vec<u8>,
        datagram_bytes: usize,
    ) -> BoxFuture<'_, ()> {
        // A limited link spaces the datagrams of a batch.
        if UPLINK_LIMIT.reserve(0).is_some() && bytes.len() > datagram_bytes {
            return Box::pin(async move {
                for datagram in bytes.chunks(datagram_bytes) {
                    (self.send_datagrams(destination, datagram.to_vec(), datagram.len())).await;
                }
            });
        }
        let link_time = UPLINK_LIMIT.reserve(bytes.len()).unwrap_or_default();
        let link = RegionLink::find(destination.ip());
        if link.get_loss_ppm() > 0 {
            bytes = Vec::from_iter(bytes.chunks(datagram_bytes).filter(|_| !draw_loss(link, 1)))
                .concat();
        }
        let delay = link_time + link.get_delay();
        if delay.is_zero() {
            return self.0.send_datagrams(destination, bytes, datagram_bytes);
        }
        let socket = self.0.clone();
        tokio::spawn(async move {
            sleep(delay).await;
            socket
                .send_datagrams(destination, bytes, datagram_bytes)
                .await;
        });
        wait_for_limit(link_time.checked_sub(LINK_BUFFER_TIME)).boxed()
    }

    fn receive_datagrams<'a>(
        &'a self,
        buffer: &'a mut Vec<u8>,
    ) -> BoxFuture<'a, (SocketAddr, usize)> {
        async move {
            let received = self.0.receive_datagrams(buffer).await;
            wait_for_limit(DOWNLINK_LIMIT.reserve(buffer.len())).await;
            received
        }
        .boxed()
    }
}
