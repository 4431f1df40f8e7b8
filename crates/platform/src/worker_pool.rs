//! Fork-join parallelism.

use std::sync::Arc;

use rayon::prelude::*;

/// Runs closures in parallel and returns once all have finished.
///
/// A seeded simulation uses the inline pool, which keeps it reproducible.
#[derive(Clone, Default)]
pub struct WorkerPool(Option<Arc<rayon::ThreadPool>>);

/// The result of [`WorkerPool::spawn_job`]. Dropping it does not stop the work.
pub struct Job<T>(std::sync::mpsc::Receiver<T>);

impl<T> Job<T> {
    /// Blocks until the work has finished. A thread of the pool must not call it.
    pub fn wait(self) -> T {
        self.0
            .recv()
            .expect("a panic in the pool aborts the process")
    }
}

impl WorkerPool {
    /// Returns a pool that runs everything on the calling thread.
    pub fn inline() -> Self {
        Self(None)
    }

    /// Starts `thread_count` threads. A count of 0 or 1 gives the inline pool.
    pub fn new(thread_count: usize) -> std::io::Result<Self> {
        if thread_count <= 1 {
            return Ok(Self::inline());
        }
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .stack_size(Self::STACK_BYTES)
            .thread_name(|index| format!("worker-{index}"))
            .build()
            .map_err(std::io::Error::other)?;
        Ok(Self(Some(Arc::new(pool))))
    }

    /// The stack size of threads that execute transactions. It covers host code
    /// outside contract calls; contracts and compilation run on a dedicated stack.
    pub const STACK_BYTES: usize = 16 << 20;

    /// Returns how many closures can run at once.
    pub fn thread_count(&self) -> usize {
        self.0.as_ref().map_or(1, |pool| pool.current_num_threads())
    }

    /// Applies `function` to every item and returns the results in the order of `items`.
    pub fn map<T: Send, R: Send>(
        &self,
        items: impl IntoIterator<Item = T>,
        function: impl Fn(T) -> R + Send + Sync,
    ) -> Vec<R> {
        let items: Vec<T> = items.into_iter().collect();
        match &self.0 {
            Some(pool) if items.len() > 1 => {
                pool.install(|| items.into_par_iter().map(function).collect())
            }
            _ => items.into_iter().map(function).collect(),
        }
    }

    /// Queues `work` without waiting for it. The inline pool drops it, so no result may depend on it.
    pub fn spawn_optional(&self, work: impl FnOnce() + Send + 'static) {
        if let Some(pool) = &self.0 {
            pool.spawn(work);
        }
    }

    /// Starts `work` in the background. The inline pool runs it before it returns.
    pub fn spawn_job<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Job<T> {
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        let run_job = move || drop(sender.send(work()));
        match &self.0 {
            Some(pool) => pool.spawn(run_job),
            None => run_job(),
        }
        Job(receiver)
    }

    /// Runs two closures, in parallel if a thread is free.
    pub fn join<A: Send, B: Send>(
        &self,
        left: impl FnOnce() -> A + Send,
        right: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match &self.0 {
            Some(pool) => pool.join(left, right),
            None => (left(), right()),
        }
    }
}
