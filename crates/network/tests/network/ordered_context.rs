//! The deterministic runtime, with a schedule that depends only on the seed.

use std::convert::Infallible;
use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::deterministic::Context;
use commonware_runtime::signal::Signal;
use commonware_runtime::{
    Clock, Error, Handle, ListenerOf, Name, Network, Resolver, SinkOf, Spawner, StreamOf,
    Supervisor,
};
use meterchain_testkit::WakeQueue;
use rand::{TryCryptoRng, TryRng};

/// Wakes the tasks that it spawns through `wake_queue`.
pub struct OrderedContext {
    pub inner: Context,
    pub wake_queue: Arc<WakeQueue>,
}

impl Spawner for OrderedContext {
    fn shared(self, _blocking: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    fn spawn<F, Fut, T>(self, create_task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, wake_queue } = self;
        inner.spawn(move |inner| {
            let (queue, mut waker) = (wake_queue.clone(), None);
            let mut task = Box::pin(create_task(Self { inner, wake_queue }));
            poll_fn(move |context| {
                let waker = waker.get_or_insert_with(|| queue.wrap_waker(context.waker()));
                (task.as_mut()).poll(&mut std::task::Context::from_waker(waker))
            })
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl Supervisor for OrderedContext {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            inner: self.inner.child(label),
            wake_queue: self.wake_queue.clone(),
        }
    }

    fn with_attribute(mut self, key: &'static str, value: impl std::fmt::Display) -> Self {
        self.inner = self.inner.with_attribute(key, value);
        self
    }
}

impl Clock for OrderedContext {
    fn current(&self) -> SystemTime {
        self.inner.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, time: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep_until(time)
    }
}

impl governor::clock::Clock for OrderedContext {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.inner.current()
    }
}

impl governor::clock::ReasonablyRealtime for OrderedContext {}

impl Network for OrderedContext {
    type Listener = ListenerOf<Context>;

    async fn bind(&self, address: SocketAddr) -> Result<Self::Listener, Error> {
        self.inner.bind(address).await
    }

    async fn dial(&self, address: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        self.inner.dial(address).await
    }
}

impl Resolver for OrderedContext {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}

impl TryRng for OrderedContext {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        self.inner.try_fill_bytes(destination)
    }
}

impl TryCryptoRng for OrderedContext {}
