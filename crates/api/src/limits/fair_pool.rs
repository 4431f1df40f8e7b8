//! Low-priority threads for requests that read the disk or run contracts.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Instant;

use meterchain_platform::{WorkerPool, lower_thread_priority};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

use super::fair_queue::{FairQueue, Flow};
use crate::error::{ApiError, ApiResult};

type Job = Box<dyn FnOnce() + Send>;

/// Up to `max_thread_count` threads behind a bounded fair queue. A thread starts when a job finds
/// none idle. Idle threads sleep, where those of a work-stealing pool would search each other's queues.
pub struct FairPool {
    name: &'static str,
    max_thread_count: usize,
    /// Whether the threads yield the processor to replay and to the I/O threads.
    pub has_low_priority: bool,
    shared: Arc<Shared>,
}

struct Shared {
    state: Mutex<PoolState>,
    job_signal: Condvar,
}

struct PoolState {
    queue: FairQueue<Job>,
    thread_count: usize,
    is_closed: bool,
}

impl FairPool {
    pub fn new(name: &'static str, thread_count: usize, queue_length: usize) -> Self {
        let state = PoolState {
            queue: FairQueue::new(queue_length),
            thread_count: 0,
            is_closed: false,
        };
        Self {
            name,
            max_thread_count: thread_count.max(1),
            has_low_priority: true,
            shared: Arc::new(Shared {
                state: Mutex::new(state),
                job_signal: Condvar::new(),
            }),
        }
    }

    /// Runs `job`, or fails with `overloaded` if the queue is full and `flow` has the most jobs in it.
    /// Dropping the future drops a `job` that has not started, with every lease that it holds.
    pub async fn run_job<T: Send + 'static>(
        &self,
        flow: Flow,
        job: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let name = self.name;
        let (sender, receiver) = oneshot::channel();
        let owned_job = Arc::new(Mutex::new(Some(job)));
        let queued_job = Arc::downgrade(&owned_job);
        let job = Box::new(move || {
            if let Some(job) = queued_job.upgrade().and_then(|job| job.lock().take()) {
                let result = catch_unwind(AssertUnwindSafe(job)).unwrap_or_else(|_| {
                    Err(ApiError::internal(format!("the {name} job panicked")))
                });
                drop(sender.send(result));
            }
        });
        let shed_job = self.shared.state.lock().queue.push_job(flow, job);
        if shed_job.is_none() && !self.shared.job_signal.notify_one() {
            self.start_thread()?;
        }
        drop(shed_job);
        receiver.await.map_err(|_| {
            ApiError::overloaded(format!(
                "the {name} queue is full; retry later or at another node"
            ))
        })?
    }

    /// Fails only if the pool is left without a thread.
    fn start_thread(&self) -> ApiResult<()> {
        let mut state = self.shared.state.lock();
        if state.thread_count == self.max_thread_count {
            return Ok(());
        }
        let (shared, has_low_priority) = (self.shared.clone(), self.has_low_priority);
        let builder = (std::thread::Builder::new().stack_size(WorkerPool::STACK_BYTES))
            .name(format!("api-{}-{}", self.name, state.thread_count));
        match builder.spawn(move || run_jobs(&shared, has_low_priority)) {
            Ok(_) => state.thread_count += 1,
            Err(error) if state.thread_count == 0 => return Err(ApiError::internal(error)),
            Err(_) => {}
        }
        Ok(())
    }
}

impl Drop for FairPool {
    fn drop(&mut self) {
        self.shared.state.lock().is_closed = true;
        self.shared.job_signal.notify_all();
    }
}

fn run_jobs(shared: &Shared, has_low_priority: bool) {
    if has_low_priority {
        lower_thread_priority();
    }
    let mut state = shared.state.lock();
    while !state.is_closed {
        let Some((flow, job)) = state.queue.pop_job() else {
            shared.job_signal.wait(&mut state);
            continue;
        };
        let start_time = Instant::now();
        MutexGuard::unlocked(&mut state, job);
        (state.queue).charge_job(flow, start_time.elapsed().as_nanos() as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_flow(kind: &str) -> Flow {
        Flow::new([127, 0, 0, 1].into(), kind, 0)
    }

    #[tokio::test]
    async fn flood_that_fills_the_queue_does_not_refuse_other_work() {
        let pool = FairPool::new("read", 1, 2);
        let (started, has_started) = oneshot::channel();
        let (release, released) = std::sync::mpsc::channel();
        let mut running = Box::pin(pool.run_job(create_flow("flood"), move || {
            started.send(()).unwrap();
            Ok(released.recv().unwrap())
        }));
        assert!(futures::poll!(&mut running).is_pending());
        has_started.await.unwrap();

        let mut queued = ["flood", "flood", "other"]
            .map(|kind| Box::pin(pool.run_job(create_flow(kind), || Ok(2))));
        for job in &mut queued {
            assert!(futures::poll!(job).is_pending());
        }
        let [first, second, other] = queued;
        let error = second.await.unwrap_err();
        assert!(error.to_string().starts_with("overloaded"), "{error}");
        release.send(1).unwrap();
        assert_eq!(
            [running.await, first.await, other.await].map(Result::unwrap),
            [1, 2, 2]
        );
    }

    #[tokio::test]
    async fn cancelled_job_releases_what_it_holds_before_its_turn() {
        let (pool, flow) = (FairPool::new("read", 1, 2), create_flow("any"));
        let (release, released) = std::sync::mpsc::channel();
        let mut running = Box::pin(pool.run_job(flow, move || Ok(released.recv())));
        let body = Arc::new([0; 16]);
        let weak_body = Arc::downgrade(&body);
        let mut queued = Box::pin(pool.run_job(flow, move || Ok(body.len())));
        assert!(futures::poll!(&mut running).is_pending());
        assert!(futures::poll!(&mut queued).is_pending());
        drop(queued);
        assert_eq!(weak_body.strong_count(), 0);
        release.send(()).unwrap();
    }

    #[tokio::test]
    async fn panicking_job_fails_only_its_request() {
        let (pool, flow) = (FairPool::new("read", 1, 2), create_flow("any"));
        let error = pool
            .run_job::<()>(flow, || panic!("planted"))
            .await
            .unwrap_err();
        assert!(error.to_string().starts_with("internal_error"), "{error}");
        assert_eq!(pool.run_job(flow, || Ok(1)).await.unwrap(), 1);
    }
}
