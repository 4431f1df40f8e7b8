//! The production runtime context, with a clock that cannot jump.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant, SystemTime};

use commonware_runtime::signal::Signal;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Network, Resolver, SinkOf, Spawner, Storage,
    StreamOf, Supervisor,
};
use rand::{TryCryptoRng, TryRng};

use crate::journal_files::JournalFiles;

/// Gives a production context a monotonic clock, creates journal files ahead of time, and
/// delegates the rest.
///
/// Commonware's Tokio runtime computes deadlines and rate limits from the system's time of day.
/// After that clock steps back by an hour, its rate limiters drop every message for an hour.
pub struct SteadyContext<E> {
    inner: E,
    origin: (SystemTime, Instant),
    journal_files: JournalFiles,
}

impl<E: Clock> SteadyContext<E> {
    /// Wraps `inner`. The clock starts at the current time of `inner`.
    pub fn new(inner: E) -> Self {
        Self {
            origin: (inner.current(), Instant::now()),
            journal_files: JournalFiles::default(),
            inner,
        }
    }
}

impl<E: Clock> Clock for SteadyContext<E> {
    fn current(&self) -> SystemTime {
        self.origin.0 + self.origin.1.elapsed()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner
            .sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl<E: Clock> governor::clock::Clock for SteadyContext<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Clock> governor::clock::ReasonablyRealtime for SteadyContext<E> {}

impl<E: Supervisor> Supervisor for SteadyContext<E> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            inner: self.inner.child(label),
            origin: self.origin,
            journal_files: self.journal_files.clone(),
        }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self {
            inner: self.inner.with_attribute(key, value),
            ..self
        }
    }
}

impl<E: Spawner> Spawner for SteadyContext<E> {
    fn shared(self, blocking: bool) -> Self {
        Self {
            inner: self.inner.shared(blocking),
            ..self
        }
    }

    fn dedicated(self) -> Self {
        Self {
            inner: self.inner.dedicated(),
            ..self
        }
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self {
            inner,
            origin,
            journal_files,
        } = self;
        inner.spawn(move |inner| {
            task(Self {
                inner,
                origin,
                journal_files,
            })
        })
    }

    fn stop(
        self,
        value: i32,
        timeout: Option<Duration>,
    ) -> impl Future<Output = Result<(), Error>> + Send {
        self.inner.stop(value, timeout)
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Metrics> Metrics for SteadyContext<E> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl<E: Network> Network for SteadyContext<E> {
    type Listener = E::Listener;

    async fn bind(&self, socket: SocketAddr) -> Result<E::Listener, Error> {
        self.inner.bind(socket).await
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<E>, StreamOf<E>), Error> {
        self.inner.dial(socket).await
    }
}

impl<E: Resolver> Resolver for SteadyContext<E> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}

impl<E: Storage + Spawner + Clock> Storage for SteadyContext<E> {
    type Blob = E::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(E::Blob, u64, BlobVersion), Error> {
        self.journal_files
            .open_blob(&self.inner, partition, name, versions)
            .await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.inner.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}

impl<E: TryRng> TryRng for SteadyContext<E> {
    type Error = E::Error;

    fn try_next_u32(&mut self) -> Result<u32, E::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, E::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), E::Error> {
        self.inner.try_fill_bytes(destination)
    }
}

impl<E: TryCryptoRng> TryCryptoRng for SteadyContext<E> {}
