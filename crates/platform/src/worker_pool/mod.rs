//! Fork-join parallelism, which urgent tasks interrupt.
//!
//! `journal/decisions/node/worker-pool.md` explains why it is not a general work-stealing library.

mod fork;
mod placement;
mod queues;
#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use self::fork::{run_on_pool, run_with_helpers};
use self::queues::Queues;

/// A smaller pool neither polls nor binds its threads. Execution is serial then, and both would take
/// the processor from it.
const MIN_CORE_COUNT: usize = 3;

/// Dropping it ends the threads once they have run the queued tasks.
struct Threads {
    queues: Arc<Queues>,
    count: usize,
}

impl Threads {
    fn contains_caller(&self) -> bool {
        self.queues.get_caller_index().is_some()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.queues.close();
    }
}

/// A closure that the first thread to ask runs, and then its result.
struct Claim<F, T>(Mutex<(Option<F>, Option<T>)>);

impl<F: FnOnce() -> T, T> Claim<F, T> {
    fn new(work: F) -> Self {
        Self(Mutex::new((Some(work), None)))
    }

    fn run_once(&self) {
        if let Ok(mut state) = self.0.try_lock()
            && let Some(work) = state.0.take()
        {
            state.1 = Some(work());
        }
    }

    /// Runs the closure first if no thread has.
    fn into_result(self) -> T {
        let (work, result) = (self.0.into_inner()).expect("a panic has reached the owner");
        (work.map(|work| work()).or(result)).expect("a closure that ran has a result")
    }
}

/// Runs closures in parallel and returns once all have finished.
///
/// A seeded simulation uses the inline pool, which keeps it reproducible.
#[derive(Clone, Default)]
pub struct WorkerPool(Option<Arc<Threads>>);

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
        let threads = Threads {
            queues: Queues::new(thread_count).into(),
            count: thread_count,
        };
        for index in 0..thread_count {
            let queues = threads.queues.clone();
            std::thread::Builder::new()
                .name(format!("worker-{index}"))
                .stack_size(Self::STACK_BYTES)
                .spawn(move || queues.run_worker(index))?;
        }
        Ok(Self(Some(Arc::new(threads))))
    }

    /// The stack size of threads that execute transactions. It covers host code
    /// outside contract calls; contracts and compilation run on a dedicated stack.
    pub const STACK_BYTES: usize = 16 << 20;

    /// Returns how many closures can run at once.
    pub fn thread_count(&self) -> usize {
        self.0.as_ref().map_or(1, |threads| threads.count)
    }

    /// Applies `function` to every item and returns the results in the order of `items`. The calling
    /// thread takes part, so it does not wait for a thread to wake up or to become free.
    pub fn map<T: Send, R: Send>(
        &self,
        items: impl IntoIterator<Item = T>,
        function: impl Fn(T) -> R + Send + Sync,
    ) -> Vec<R> {
        let items: Vec<T> = items.into_iter().collect();
        let Some(threads) = self.0.as_ref().filter(|_| items.len() > 1) else {
            return items.into_iter().map(function).collect();
        };
        let function = &function;
        let claims =
            Vec::from_iter((items.into_iter()).map(|item| Claim::new(move || function(item))));
        let next_index = AtomicUsize::new(0);
        let run_claims = || {
            while let Some(claim) = claims.get(next_index.fetch_add(1, Relaxed)) {
                claim.run_once();
                if threads.contains_caller() {
                    threads.queues.run_urgent_tasks();
                }
            }
        };
        let (is_worker, helper_count) = (
            threads.contains_caller(),
            claims.len().min(threads.count) - 1,
        );
        run_with_helpers(
            &threads.queues,
            is_worker,
            helper_count,
            &run_claims,
            run_claims,
        );
        claims.into_iter().map(Claim::into_result).collect()
    }

    /// Queues `work` without waiting for it. The inline pool drops it, so no result may depend on it.
    pub fn spawn_optional(&self, work: impl FnOnce() + Send + 'static) {
        if let Some(threads) = &self.0 {
            threads.queues.push_job(Box::new(work));
        }
    }

    /// Like [`Self::spawn_optional`], ahead of all other work. If no thread is idle, a busy one runs
    /// `work` at its next [`Self::join`] or after its current item of [`Self::map`].
    pub fn spawn_urgent(&self, work: impl FnOnce() + Send + 'static) {
        if let Some(threads) = &self.0 {
            threads.queues.push_urgent(Box::new(work));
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
            Some(threads) => threads.queues.push_job(Box::new(run_job)),
            None => run_job(),
        }
        Job(receiver)
    }

    /// Runs two closures, in parallel if a thread is free. Both run on the pool, whose stacks are large.
    pub fn join<A: Send, B: Send>(
        &self,
        left: impl FnOnce() -> A + Send,
        right: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        let Some(threads) = &self.0 else {
            return (left(), right());
        };
        if !threads.contains_caller() {
            return self.join_from_outside(threads, left, right);
        }
        let right = Claim::new(right);
        let left = run_with_helpers(&threads.queues, true, 1, &|| right.run_once(), || {
            threads.queues.run_urgent_tasks();
            left()
        });
        (left, right.into_result())
    }

    /// It is separate so that its locals stay out of the frames of a recursion.
    #[inline(never)]
    fn join_from_outside<A: Send, B: Send>(
        &self,
        threads: &Threads,
        left: impl FnOnce() -> A + Send,
        right: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        let both = Claim::new(|| self.join(left, right));
        run_on_pool(&threads.queues, &|| both.run_once());
        both.into_result()
    }
}
