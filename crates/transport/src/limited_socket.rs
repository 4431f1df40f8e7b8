//! Sockets that obey the limits of [`meterchain_platform::injected_faults`].

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use commonware_runtime::{Buf, Error, IoBufs, Listener, Sink, Stream};
use meterchain_platform::injected_faults::{DOWNLINK_LIMIT, SEND_DELAY_MS, UPLINK_LIMIT};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

/// A send waits while the link has more than this queued, as it would for a socket buffer.
const LINK_BUFFER_TIME: Duration = Duration::from_millis(200);
/// Shorter waits accumulate in the limit, because timers have a resolution of a millisecond.
const MIN_WAIT: Duration = Duration::from_millis(2);

/// A listener or a stream.
pub struct Limited<T>(pub T);

/// Sends directly until the first limit is set, and from then on through a queue.
pub struct LimitedSink<S> {
    direct: Option<S>,
    queue: Option<mpsc::UnboundedSender<(Instant, IoBufs)>>,
}

/// Applies the limits to both halves of a connection.
pub fn limit_connection<S, R>((sink, stream): (S, R)) -> (LimitedSink<S>, Limited<R>) {
    (
        LimitedSink {
            direct: Some(sink),
            queue: None,
        },
        Limited(stream),
    )
}

impl<S: Sink> Sink for LimitedSink<S> {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let bytes = bytes.into();
        let link_time = UPLINK_LIMIT.reserve(bytes.remaining()).unwrap_or_default();
        let delay = link_time + Duration::from_millis(SEND_DELAY_MS.load(Ordering::Relaxed));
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
        let (sink, stream) = limit_connection((sink, stream));
        Ok((address, sink, stream))
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.0.local_addr()
    }
}
