//! A runtime context that changes how time passes or files open, and delegates the rest.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use commonware_runtime::signal::Signal;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{
    Blob, BlobVersion, Clock, Error, Handle, Metrics, Name, Resolver, Spawner, Storage, Supervisor,
};
use futures::future::{BoxFuture, FutureExt};
use rand::{TryCryptoRng, TryRng};

/// A blob with its length and version.
type OpenResult<B> = Result<(B, u64, BlobVersion), Error>;

/// What a [`LayeredContext`] does differently from the context `inner` that it wraps.
pub trait ContextLayer: Clone + Send + Sync + 'static {
    /// The file that wraps `B`.
    type Blob<B: Blob>: Blob;

    /// Returns the layer of the child context `label`.
    fn create_child(&self, _label: &'static str) -> Self {
        self.clone()
    }

    /// Replaces [`Clock::current`].
    fn read_clock(&self, inner: &impl Clock) -> SystemTime {
        inner.current()
    }

    /// Replaces [`Clock::sleep_until`].
    fn sleep_until(&self, inner: &impl Clock, deadline: SystemTime) -> BoxFuture<'static, ()> {
        inner.sleep_until(deadline).boxed()
    }

    /// Replaces [`Storage::open_versioned`].
    fn open_blob<E: Storage>(
        &self,
        inner: &E,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> impl Future<Output = OpenResult<Self::Blob<E::Blob>>> + Send;

    /// Replaces [`Storage::remove`].
    fn remove_blobs(
        &self,
        inner: &impl Storage,
        partition: &str,
        name: Option<&[u8]>,
    ) -> impl Future<Output = Result<(), Error>> + Send {
        inner.remove(partition, name)
    }

    /// Replaces [`Storage::scan`].
    fn scan_blobs(
        &self,
        inner: &impl Storage,
        partition: &str,
    ) -> impl Future<Output = Result<Vec<Vec<u8>>, Error>> + Send {
        inner.scan(partition)
    }
}

/// The context `E` with the changes of `L`, which its children inherit.
pub struct LayeredContext<E, L> {
    pub(crate) inner: E,
    pub(crate) layer: L,
}

impl<E: Clock, L: ContextLayer> Clock for LayeredContext<E, L> {
    fn current(&self) -> SystemTime {
        self.layer.read_clock(&self.inner)
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E, L> {
        self.inner.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<E, L> {
        self.layer.sleep_until(&self.inner, deadline)
    }
}

impl<E: Clock, L: ContextLayer> governor::clock::Clock for LayeredContext<E, L> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Clock, L: ContextLayer> governor::clock::ReasonablyRealtime for LayeredContext<E, L> {}

impl<E: Supervisor, L: ContextLayer> Supervisor for LayeredContext<E, L> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            inner: self.inner.child(label),
            layer: self.layer.create_child(label),
        }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self {
            inner: self.inner.with_attribute(key, value),
            ..self
        }
    }
}

impl<E: Spawner, L: ContextLayer> Spawner for LayeredContext<E, L> {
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
        let Self { inner, layer } = self;
        inner.spawn(move |inner| task(Self { inner, layer }))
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

impl<E: Metrics, L: ContextLayer> Metrics for LayeredContext<E, L> {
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

impl<E: Resolver, L: ContextLayer> Resolver for LayeredContext<E, L> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}

impl<E: Storage, L: ContextLayer> Storage for LayeredContext<E, L> {
    type Blob = L::Blob<E::Blob>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.layer
            .open_blob(&self.inner, partition, name, versions)
            .await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.layer.remove_blobs(&self.inner, partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.layer.scan_blobs(&self.inner, partition).await
    }
}

impl<E: TryRng, L: ContextLayer> TryRng for LayeredContext<E, L> {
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

impl<E: TryCryptoRng, L: ContextLayer> TryCryptoRng for LayeredContext<E, L> {}
