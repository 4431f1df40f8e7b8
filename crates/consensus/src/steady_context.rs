//! The production runtime context, with a clock that cannot jump.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use commonware_runtime::{Blob, BlobVersion, Clock, Error, Network, SinkOf, Storage, StreamOf};
use futures::future::{BoxFuture, FutureExt};
use meterchain_transport::{
    Limited, ProbeReply, SocketListener, bind_listener, dial_socket, limit_connection,
};

use crate::layered_context::{ContextLayer, LayeredContext};
use crate::limited_blob::LimitedBlob;
use crate::mesh::CONNECT_TIMEOUT;

const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_BIND_ATTEMPTS: u32 = 8;

/// Gives a production context a monotonic clock and sockets with a bounded segment size, and
/// applies a devnet's limits to the sockets and the journal.
///
/// Commonware's Tokio runtime computes deadlines and rate limits from the system's time of day.
/// After that clock steps back by an hour, its rate limiters drop every message for an hour.
pub type SteadyContext<E> = LayeredContext<E, SteadyLayer>;

/// The state of a [`SteadyContext`].
#[derive(Clone)]
pub struct SteadyLayer {
    origin: (SystemTime, Instant),
    storage_directory: Arc<Path>,
    probe_reply: Option<(SocketAddr, ProbeReply)>,
    is_mesh_dialer: bool,
}

impl<E: Clock> SteadyContext<E> {
    /// Wraps `inner`, which stores its files in `storage_directory`. The clock starts at the current
    /// time of `inner`.
    pub fn new(inner: E, storage_directory: &Path) -> Self {
        let layer = SteadyLayer {
            origin: (inner.current(), Instant::now()),
            storage_directory: storage_directory.into(),
            probe_reply: None,
            is_mesh_dialer: false,
        };
        Self { inner, layer }
    }

    /// Makes the listener on `address` answer probes with `reply`.
    #[must_use]
    pub fn with_probe_reply(mut self, address: SocketAddr, reply: ProbeReply) -> Self {
        self.layer.probe_reply = Some((address, reply));
        self
    }
}

impl ContextLayer for SteadyLayer {
    type Blob<B: Blob> = LimitedBlob<B>;

    fn create_child(&self, label: &'static str) -> Self {
        Self {
            is_mesh_dialer: label == "dialer",
            ..self.clone()
        }
    }

    fn read_clock(&self, _inner: &impl Clock) -> SystemTime {
        self.origin.0 + self.origin.1.elapsed()
    }

    fn sleep_until(&self, inner: &impl Clock, deadline: SystemTime) -> BoxFuture<'static, ()> {
        let duration = deadline.duration_since(self.read_clock(inner));
        inner.sleep(duration.unwrap_or_default()).boxed()
    }

    async fn open_blob<E: Storage>(
        &self,
        inner: &E,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(LimitedBlob<E::Blob>, u64, BlobVersion), Error> {
        let (blob, length, version) = inner.open_versioned(partition, name, versions).await?;
        Ok((LimitedBlob(blob), length, version))
    }

    /// Lists only a journal's own files, which are named by a `u64`. The runtime would call a partition
    /// corrupt if another program has put a file there.
    async fn scan_blobs(
        &self,
        inner: &impl Storage,
        partition: &str,
    ) -> Result<Vec<Vec<u8>>, Error> {
        // The runtime's scan syncs the directory, and reports a missing one.
        match inner.scan(partition).await {
            Ok(_) | Err(Error::PartitionCorrupt(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(list_numbered_blobs(
            &self.storage_directory.join(partition),
        )?)
    }
}

/// Returns the blob names in `directory` that are a `u64`.
pub(crate) fn list_numbered_blobs(directory: &Path) -> std::io::Result<Vec<Vec<u8>>> {
    let mut names = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        let file_name = entry?.file_name();
        if let Ok(number) = u64::from_str_radix(&file_name.to_string_lossy(), 16)
            && file_name == *format!("{number:016x}")
        {
            names.push(number.to_be_bytes().to_vec());
        }
    }
    Ok(names)
}

impl<E: Clock> Network for SteadyContext<E> {
    type Listener = Limited<SocketListener>;

    /// The mesh panics on a failure, and a child process or an outbound connection can hold the port
    /// for a moment.
    async fn bind(&self, socket: SocketAddr) -> Result<Self::Listener, Error> {
        let reply = (self.layer.probe_reply.clone())
            .and_then(|(address, reply)| (address == socket).then_some(reply));
        for _ in 0..MAX_BIND_ATTEMPTS {
            let error = match bind_listener(socket) {
                Ok(listener) => return Ok(Limited(listener.with_probe_reply(reply))),
                Err(error) => error,
            };
            tracing::warn!("cannot listen on {socket}: {error}");
            if error.kind() != std::io::ErrorKind::AddrInUse {
                break;
            }
            self.sleep(BIND_RETRY_INTERVAL).await;
        }
        Err(Error::BindFailed)
    }

    /// The mesh refuses a peer's connection while it dials that peer, so a host that is down must not
    /// take the whole timeout of the dial.
    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        tokio::select! {
            biased;
            result = dial_socket(socket) => result.map(|halves| limit_connection(socket, halves)).map_err(|_| Error::ConnectionFailed),
            () = self.sleep(CONNECT_TIMEOUT), if self.layer.is_mesh_dialer => Err(Error::Timeout),
        }
    }
}
