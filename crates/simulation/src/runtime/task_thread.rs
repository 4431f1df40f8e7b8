//! Polls a task on its own thread, so that simulated time can pass within one poll.
//!
//! The simulation's thread waits while the task's runs, which keeps the schedule deterministic.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::{Context, Poll, Waker};
use std::thread::{self, JoinHandle};
use std::time::SystemTime;

use meterchain_platform::WorkerPool;

/// Why a task has returned control to the simulation.
pub(super) enum TaskYield<T> {
    Polled(Poll<T>),
    /// The poll is not finished, and continues at this time.
    Suspended(SystemTime),
}

type Suspender = Box<dyn Fn(SystemTime)>;

thread_local! {
    static SUSPEND_POLL: RefCell<Option<Suspender>> = const { RefCell::new(None) };
}

/// Returns whether the calling thread belongs to a [`TaskThread`].
pub(crate) fn is_task_thread() -> bool {
    SUSPEND_POLL.with_borrow(Option::is_some)
}

/// Lets the other tasks run until `end_time`. Unwinds if the process is killed meanwhile.
pub(super) fn suspend_poll(end_time: SystemTime) {
    SUSPEND_POLL.with_borrow(|suspend| suspend.as_ref().expect("not a task's thread")(end_time));
}

pub(super) struct TaskThread<T> {
    /// Each waker starts or continues a poll.
    wakers: Option<Sender<Waker>>,
    yields: Receiver<thread::Result<TaskYield<T>>>,
    handle: Option<JoinHandle<()>>,
    is_suspended: bool,
}

impl<T: Send + 'static> TaskThread<T> {
    /// The thread keeps the result of `initialize_thread` until it has dropped `poll_task`.
    pub fn spawn<G>(
        initialize_thread: impl FnOnce() -> G + Send + 'static,
        mut poll_task: impl FnMut(&mut Context<'_>) -> Poll<T> + Send + 'static,
    ) -> Self {
        let ((waker_sender, wakers), (yield_sender, yields)) = (channel::<Waker>(), channel());
        let run_thread = move || {
            let _guards = initialize_thread();
            let wakers = std::rc::Rc::new(wakers);
            let (resumptions, suspensions) = (wakers.clone(), yield_sender.clone());
            SUSPEND_POLL.set(Some(Box::new(move |end_time| {
                let _ = suspensions.send(Ok(TaskYield::Suspended(end_time)));
                if resumptions.recv().is_err() {
                    resume_unwind(Box::new("the process was killed"));
                }
            })));
            while let Ok(waker) = wakers.recv() {
                let poll = || TaskYield::Polled(poll_task(&mut Context::from_waker(&waker)));
                let _ = yield_sender.send(catch_unwind(AssertUnwindSafe(poll)));
            }
            drop(poll_task);
        };
        let builder = thread::Builder::new().stack_size(WorkerPool::STACK_BYTES);
        Self {
            wakers: Some(waker_sender),
            yields,
            handle: Some(builder.spawn(run_thread).unwrap()),
            is_suspended: false,
        }
    }

    /// Starts a poll, or continues the suspended one.
    pub fn resume_task(&mut self, waker: &Waker) -> TaskYield<T> {
        self.wakers.as_ref().unwrap().send(waker.clone()).unwrap();
        let result = (self.yields.recv().unwrap()).unwrap_or_else(|panic| resume_unwind(panic));
        let is_suspended = matches!(result, TaskYield::Suspended(_));
        // The caller has consumed any wake-up that arrived during the suspension.
        if std::mem::replace(&mut self.is_suspended, is_suspended) && !is_suspended {
            waker.wake_by_ref();
        }
        result
    }
}

impl<T> Drop for TaskThread<T> {
    fn drop(&mut self) {
        self.wakers = None;
        let _ = self.handle.take().map(JoinHandle::join);
    }
}
