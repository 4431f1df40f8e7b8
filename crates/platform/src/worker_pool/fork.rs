//! Lends a borrowed closure to other threads.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex};
use std::thread::Thread;

use super::queues::Queues;

type Work<'a> = dyn Fn() + Sync + 'a;

/// A closure of a thread that does not return before every queued copy has been run or removed.
pub(super) struct Fork {
    work: WorkPointer,
    /// The copies that are queued or running.
    open_count: AtomicUsize,
    owner: Thread,
    panic: Mutex<Option<Box<dyn Any + Send>>>,
}

struct WorkPointer(*const Work<'static>);

#[expect(unsafe_code, reason = "a raw pointer is neither `Send` nor `Sync`")]
// SAFETY: It stands for a shared reference to a closure that is `Sync`.
unsafe impl Send for WorkPointer {}
#[expect(unsafe_code, reason = "a raw pointer is neither `Send` nor `Sync`")]
// SAFETY: As above.
unsafe impl Sync for WorkPointer {}

impl Fork {
    fn new(work: &Work<'_>, copy_count: usize) -> Arc<Self> {
        #[expect(unsafe_code, reason = "the queues outlive the closure")]
        // SAFETY: Only the lifetime changes, and `run_copy` states why the pointer is valid.
        let work = unsafe { std::mem::transmute::<*const Work<'_>, *const Work<'static>>(work) };
        Arc::new(Self {
            work: WorkPointer(work),
            open_count: copy_count.into(),
            owner: std::thread::current(),
            panic: Mutex::default(),
        })
    }

    /// Runs the closure for a copy that the caller has taken from the queue.
    pub(super) fn run_copy(&self) {
        #[expect(unsafe_code, reason = "the queues outlive the closure")]
        // SAFETY: This copy counts in `open_count`, so the owner is still within `run_with_helpers`
        // or `run_on_pool`, which borrow the closure.
        let result = catch_unwind(AssertUnwindSafe(|| unsafe { (*self.work.0)() }));
        if let (Err(payload), Ok(mut panic)) = (result, self.panic.lock()) {
            panic.get_or_insert(payload);
        }
        if self.open_count.fetch_sub(1, Release) == 1 {
            self.owner.unpark();
        }
    }

    pub fn is_finished(&self) -> bool {
        self.open_count.load(Acquire) == 0
    }

    fn wait_until_finished(&self, queues: &Queues) {
        while !queues.poll_briefly(|| self.is_finished()) {
            std::thread::park();
        }
    }

    fn resume_panic(&self) {
        if let Some(payload) = self.panic.lock().ok().and_then(|mut panic| panic.take()) {
            resume_unwind(payload);
        }
    }
}

/// Runs `own_work` while up to `helper_count` threads run `shared_work`, and waits for those that have
/// started by then. A caller that `is_worker` runs other tasks meanwhile.
pub(super) fn run_with_helpers<T>(
    queues: &Queues,
    is_worker: bool,
    helper_count: usize,
    shared_work: &Work<'_>,
    own_work: impl FnOnce() -> T,
) -> T {
    let fork = Fork::new(shared_work, helper_count);
    (0..helper_count).for_each(|_| queues.push_fork(fork.clone()));
    let result = catch_unwind(AssertUnwindSafe(own_work));
    (fork.open_count).fetch_sub(queues.remove_fork(&fork), Release);
    match is_worker {
        true => queues.help_until_finished(&fork),
        false => fork.wait_until_finished(queues),
    }
    fork.resume_panic();
    result.unwrap_or_else(|payload| resume_unwind(payload))
}

/// Runs `work` on a thread of the pool, which the caller is not.
pub(super) fn run_on_pool(queues: &Queues, work: &Work<'_>) {
    let fork = Fork::new(work, 1);
    let copy = fork.clone();
    queues.push_job(Box::new(move || copy.run_copy()));
    fork.wait_until_finished(queues);
    fork.resume_panic();
}
