//! The runtime services that the network layer uses.

use std::time::Duration;

use commonware_runtime::{Clock, Network, Resolver, Spawner};

use crate::error::PeerError;

/// Work on fewer bytes than this costs less than a hand-off to another thread.
const INLINE_WORK_BYTES: usize = 32 << 10;

/// A Commonware context with tasks, timers, sockets, name resolution and entropy.
pub trait Runtime: Spawner + Clock + Network + Resolver + rand::CryptoRng {}

impl<E: Spawner + Clock + Network + Resolver + rand::CryptoRng> Runtime for E {}

/// Awaits `future` for at most `timeout`. Unlike `Clock::timeout`, it lets the future borrow.
pub(crate) async fn run_with_timeout<T>(
    clock: &impl Clock,
    timeout: Duration,
    future: impl Future<Output = T>,
) -> Result<T, PeerError> {
    tokio::select! {
        biased;
        output = future => Ok(output),
        () = clock.sleep(timeout) => Err(PeerError::Timeout),
    }
}

/// Runs `work` on a thread that may block.
pub(crate) async fn run_blocking<T: Send + 'static>(
    context: &impl Spawner,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, PeerError> {
    let spawner = context.child("blocking").shared(true);
    Ok(spawner.spawn(|_| async move { work() }).await?)
}

/// Runs `work`, whose CPU time is proportional to `byte_count`, without stalling other tasks.
pub(crate) async fn run_computation<T: Send + 'static>(
    context: &impl Spawner,
    byte_count: usize,
    work: impl FnOnce() -> Result<T, PeerError> + Send + 'static,
) -> Result<T, PeerError> {
    if byte_count < INLINE_WORK_BYTES {
        work()
    } else {
        run_blocking(context, work).await?
    }
}
