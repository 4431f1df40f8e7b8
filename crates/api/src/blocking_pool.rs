//! Low-priority threads for requests that read the disk or run contracts.

use std::sync::{Arc, OnceLock};

use meterchain_platform::{WorkerPool, lower_thread_priority};
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::error::{ApiError, ApiResult};

/// A fixed number of threads with a bounded queue. The threads start at the first job.
pub struct BlockingPool {
    name: &'static str,
    thread_count: usize,
    threads: OnceLock<Result<ThreadPool, ThreadPoolBuildError>>,
    queue_slots: Arc<Semaphore>,
}

impl BlockingPool {
    pub fn new(name: &'static str, thread_count: usize, queue_length: usize) -> Self {
        Self {
            name,
            thread_count: thread_count.max(1),
            threads: OnceLock::new(),
            queue_slots: Arc::new(Semaphore::new(queue_length)),
        }
    }

    /// Runs `job`, or fails at once with `overloaded` if the queue is full.
    pub async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let slot = self.queue_slots.clone().try_acquire_owned().map_err(|_| {
            ApiError::overloaded(format!(
                "the {} queue is full; retry later or at another node",
                self.name
            ))
        })?;
        self.spawn_job(slot, job).await
    }

    /// Waits for a queue slot and runs `job`. For requests that have already had an effect.
    pub async fn wait_and_run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let slot = self
            .queue_slots
            .clone()
            .acquire_owned()
            .await
            .map_err(ApiError::internal)?;
        self.spawn_job(slot, job).await
    }

    async fn spawn_job<T: Send + 'static>(
        &self,
        slot: OwnedSemaphorePermit,
        job: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let threads = self.threads.get_or_init(|| self.start_threads());
        let (sender, receiver) = oneshot::channel();
        threads
            .as_ref()
            .map_err(ApiError::internal)?
            .spawn_fifo(move || {
                // A closed channel means that the client has disconnected.
                let result = (!sender.is_closed()).then(job);
                drop(slot);
                result.map(|result| sender.send(result));
            });
        receiver
            .await
            .map_err(|_| ApiError::internal(format!("the {} job panicked", self.name)))?
    }

    fn start_threads(&self) -> Result<ThreadPool, ThreadPoolBuildError> {
        let name = self.name;
        ThreadPoolBuilder::new()
            .num_threads(self.thread_count)
            .thread_name(move |index| format!("api-{name}-{index}"))
            .stack_size(WorkerPool::STACK_BYTES)
            .start_handler(|_| lower_thread_priority())
            .panic_handler(move |_| tracing::error!("an API {name} job panicked"))
            .build()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn full_queue_refuses_until_a_job_finishes() {
        let pool = BlockingPool::new("read", 1, 1);
        let (release, released) = std::sync::mpsc::channel();
        let mut blocked_job = std::pin::pin!(pool.run_job(move || Ok(released.recv().unwrap())));
        assert!(futures::poll!(&mut blocked_job).is_pending());

        let error = pool.run_job(|| Ok(2)).await.unwrap_err();
        assert!(error.to_string().starts_with("overloaded"), "{error}");

        release.send(1).unwrap();
        assert_eq!(blocked_job.await.unwrap(), 1);
        assert_eq!(pool.run_job(|| Ok(3)).await.unwrap(), 3);
    }

    #[tokio::test]
    async fn panicking_job_fails_only_its_request() {
        let pool = BlockingPool::new("read", 1, 2);
        let error = pool.run_job::<()>(|| panic!("planted")).await.unwrap_err();
        assert!(error.to_string().starts_with("internal_error"), "{error}");
        assert_eq!(pool.run_job(|| Ok(1)).await.unwrap(), 1);
    }
}
