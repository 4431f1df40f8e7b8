//! Sockets and journal files that obey the limits of [`meterchain_platform::injected_faults`].

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use commonware_runtime::{
    Blob, Buf, Error, Handle, IoBufs, IoBufsMut, Listener, ReadOptions, Sink, Stream, WriteOptions,
};
use meterchain_platform::injected_faults::{
    DOWNLINK_LIMIT, SEND_DELAY_MS, SYNC_LIMIT, UPLINK_LIMIT,
};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

/// A send waits while the link has more than this queued, as it would for a socket buffer.
const LINK_BUFFER_TIME: Duration = Duration::from_millis(200);
/// Shorter waits accumulate in the limit, because timers have a resolution of a millisecond.
const MIN_WAIT: Duration = Duration::from_millis(2);

/// A listener, stream or blob.
pub struct Limited<T>(pub(crate) T);

/// Sends directly until the first limit is set, and from then on through a queue.
pub struct LimitedSink<S> {
    direct: Option<S>,
    queue: Option<mpsc::UnboundedSender<(Instant, IoBufs)>>,
}

pub(crate) fn limit_connection<S, R>((sink, stream): (S, R)) -> (LimitedSink<S>, Limited<R>) {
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

async fn wait_for_limit(duration: Option<Duration>) {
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

impl<B: Blob> Blob for Limited<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.0.read_at_buf(offset, length, buffers, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.0.read_at(offset, length, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        if options.contains(WriteOptions::SYNC) {
            wait_for_limit(SYNC_LIMIT.reserve(1)).await;
        }
        self.0.write_at(offset, bytes, options).await
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.0.resize(length).await
    }

    async fn sync(&self) -> Result<(), Error> {
        wait_for_limit(SYNC_LIMIT.reserve(1)).await;
        self.0.sync().await
    }

    async fn start_sync(&self) -> Handle<()> {
        wait_for_limit(SYNC_LIMIT.reserve(1)).await;
        self.0.start_sync().await
    }
}
