//! The tasks that wait for a thread of the pool, and the threads that wait for a task.
//!
//! An idle thread polls briefly and then sleeps. It never yields the processor, because it would count
//! as available for a whole time slice. The thread that slept last is woken first.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::Thread;

use super::MIN_CORE_COUNT;
use super::fork::Fork;
use super::placement::{Placement, unbind_caller};
use crate::{CpuClock, SystemClock};

/// About the time that waking a thread takes on a virtual machine.
const POLL_NS: u64 = 50_000;
/// Further idle threads sleep at once, and a caller wakes no more than this. Those wake the others,
/// because each wake-up costs a system call, and can preempt the thread that makes it.
const MAX_SEARCHING_COUNT: usize = 2;

pub(super) type Closure = Box<dyn FnOnce() + Send>;

enum Task {
    Closure(Closure),
    Fork(Arc<Fork>),
}

/// A thread of the pool, with its index.
type Sleeper = (usize, Thread);

thread_local! {
    /// The queues of the pool that this thread belongs to, for comparison only, and its index there.
    static MEMBERSHIP: Cell<(*const Queues, usize)> = const { Cell::new((std::ptr::null(), 0)) };
}

struct State {
    urgent: VecDeque<Closure>,
    /// They can be long, so a thread that waits for a fork starts none.
    jobs: VecDeque<Closure>,
    forks: VecDeque<Arc<Fork>>,
    /// The idle threads that poll or have been woken. Each will take a task if there is one.
    searching_count: usize,
    idle_sleepers: Vec<Sleeper>,
    /// The threads that sleep until their forks have finished.
    waiting_sleepers: Vec<Sleeper>,
    placement: Placement,
    is_closed: bool,
}

impl State {
    fn count_tasks(&self) -> usize {
        self.urgent.len() + self.jobs.len() + self.forks.len()
    }

    fn get_sleepers(&mut self, is_idle: bool) -> &mut Vec<Sleeper> {
        match is_idle {
            true => &mut self.idle_sleepers,
            false => &mut self.waiting_sleepers,
        }
    }

    /// Returns the thread, which the caller wakes once it has released the lock.
    fn take_sleeper(&mut self, is_idle: bool) -> Option<Thread> {
        let (index, thread) = self.get_sleepers(is_idle).pop()?;
        self.searching_count += usize::from(is_idle);
        self.placement.bind_worker(index);
        Some(thread)
    }
}

pub(super) struct Queues {
    state: Mutex<State>,
    poll_ns: u64,
    /// Copies of the lengths, for polling without the lock.
    urgent_count: AtomicUsize,
    job_count: AtomicUsize,
    fork_count: AtomicUsize,
}

impl Queues {
    pub fn new(thread_count: usize) -> Self {
        Self {
            state: Mutex::new(State {
                urgent: VecDeque::new(),
                jobs: VecDeque::new(),
                forks: VecDeque::new(),
                searching_count: 0,
                idle_sleepers: Vec::new(),
                waiting_sleepers: Vec::new(),
                placement: Placement::new(thread_count),
                is_closed: false,
            }),
            poll_ns: POLL_NS * u64::from(thread_count >= MIN_CORE_COUNT),
            urgent_count: 0.into(),
            job_count: 0.into(),
            fork_count: 0.into(),
        }
    }

    /// Returns the index of the calling thread, if it belongs to this pool.
    pub fn get_caller_index(&self) -> Option<usize> {
        let (queues, index) = MEMBERSHIP.get();
        std::ptr::eq(queues, self).then_some(index)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no task runs under the lock")
    }

    fn publish_counts(&self, state: &State) {
        self.urgent_count.store(state.urgent.len(), Relaxed);
        self.job_count.store(state.jobs.len(), Relaxed);
        self.fork_count.store(state.forks.len(), Relaxed);
    }

    pub fn push_urgent(&self, closure: Closure) {
        self.push_task(false, |state| {
            if self.get_caller_index().is_none() {
                state.placement.record_caller();
            }
            state.urgent.push_back(closure);
        });
    }

    pub fn push_job(&self, closure: Closure) {
        self.push_task(true, |state| state.jobs.push_back(closure));
    }

    pub fn push_fork(&self, fork: Arc<Fork>) {
        self.push_task(false, |state| state.forks.push_back(fork));
    }

    fn push_task(&self, is_job: bool, push: impl FnOnce(&mut State)) {
        let mut state = self.lock_state();
        push(&mut state);
        self.publish_counts(&state);
        if state.searching_count >= state.count_tasks().min(MAX_SEARCHING_COUNT) {
            return;
        }
        let sleeper =
            (state.take_sleeper(true)).or_else(|| (!is_job).then(|| state.take_sleeper(false))?);
        drop(state);
        sleeper.iter().for_each(Thread::unpark);
    }

    /// Removes the copies of `fork` that no thread has taken, and returns their number.
    pub fn remove_fork(&self, fork: &Arc<Fork>) -> usize {
        let mut state = self.lock_state();
        let previous_count = state.forks.len();
        state.forks.retain(|other| !Arc::ptr_eq(other, fork));
        self.publish_counts(&state);
        previous_count - state.forks.len()
    }

    /// Ends each thread once no task is left.
    pub fn close(&self) {
        let mut state = self.lock_state();
        state.is_closed = true;
        (state.idle_sleepers.iter()).for_each(|(_, thread)| thread.unpark());
    }

    /// Wakes threads for the other tasks and runs the first outside the lock, or else returns the lock.
    fn run_next_task<'a>(
        &'a self,
        mut state: MutexGuard<'a, State>,
        takes_jobs: bool,
    ) -> Option<MutexGuard<'a, State>> {
        let task = (state.urgent.pop_front())
            .or_else(|| state.jobs.pop_front_if(|_| takes_jobs))
            .map(Task::Closure)
            .or_else(|| state.forks.pop_front().map(Task::Fork));
        let Some(task) = task else {
            return Some(state);
        };
        self.publish_counts(&state);
        let missing_count = state.count_tasks().saturating_sub(state.searching_count);
        state.placement.record_worker(MEMBERSHIP.get().1, true);
        let mut sleepers =
            Vec::from_iter((0..missing_count).map_while(|_| state.take_sleeper(true)));
        if sleepers.len() < missing_count && !(state.urgent.is_empty() && state.forks.is_empty()) {
            sleepers.extend(state.take_sleeper(false));
        }
        drop(state);
        sleepers.iter().for_each(Thread::unpark);
        match task {
            Task::Closure(closure) => run_closure(closure),
            Task::Fork(fork) => fork.run_copy(),
        }
        None
    }

    /// Interrupts the calling thread's task for the urgent ones that no idle thread will take.
    pub fn run_urgent_tasks(&self) {
        while self.urgent_count.load(Relaxed) > 0 {
            let state = self.lock_state();
            if state.urgent.len() <= state.searching_count {
                return;
            }
            self.run_next_task(state, false);
        }
    }

    /// Returns whether `condition` became true within the pool's polling time.
    pub fn poll_briefly(&self, condition: impl Fn() -> bool) -> bool {
        let end_ns = SystemClock.monotonic_ns() + self.poll_ns;
        while !condition() {
            if SystemClock.monotonic_ns() >= end_ns {
                return false;
            }
            std::hint::spin_loop();
        }
        true
    }

    fn has_short_task(&self) -> bool {
        self.urgent_count.load(Relaxed) + self.fork_count.load(Relaxed) > 0
    }

    /// The body of a thread of the pool.
    pub fn run_worker(&self, index: usize) {
        MEMBERSHIP.set((self, index));
        let mut has_polled = false;
        let mut state = self.lock_state();
        loop {
            let Some(idle_state) = self.run_next_task(state, true) else {
                (state, has_polled) = (self.lock_state(), false);
                continue;
            };
            state = idle_state;
            if state.is_closed {
                return;
            }
            if !has_polled && state.searching_count < MAX_SEARCHING_COUNT {
                state.searching_count += 1;
                drop(state);
                has_polled = !self
                    .poll_briefly(|| self.has_short_task() || self.job_count.load(Relaxed) > 0);
                state = self.lock_state();
                state.searching_count -= 1;
                continue;
            }
            state = self.sleep(state, true);
        }
    }

    /// Runs urgent tasks and forks until `fork`, which the calling thread owns, has finished.
    pub fn help_until_finished(&self, fork: &Fork) {
        loop {
            let has_event = self.poll_briefly(|| fork.is_finished() || self.has_short_task());
            if fork.is_finished() {
                return;
            }
            if let Some(state) = self.run_next_task(self.lock_state(), false)
                && !has_event
            {
                drop(self.sleep(state, false));
            }
        }
    }

    /// Returns when another thread has woken the caller, or without a reason.
    fn sleep<'a>(
        &'a self,
        mut state: MutexGuard<'a, State>,
        is_idle: bool,
    ) -> MutexGuard<'a, State> {
        let (_, index) = MEMBERSHIP.get();
        state.placement.record_worker(index, false);
        state
            .get_sleepers(is_idle)
            .push((index, std::thread::current()));
        drop(state);
        std::thread::park();
        state = self.lock_state();
        let sleepers = state.get_sleepers(is_idle);
        let position = sleepers.iter().position(|(other, _)| *other == index);
        let is_taken = position.map(|position| sleepers.remove(position)).is_none();
        if state.placement.take_binding(index) {
            drop(state);
            let cores = unbind_caller();
            state = self.lock_state();
            state.placement.set_cores(cores);
        }
        state.placement.record_worker(index, true);
        state.searching_count -= usize::from(is_idle && is_taken);
        state
    }
}

/// Nobody would learn of a panic in `closure`, so that aborts the process.
fn run_closure(closure: Closure) {
    if std::panic::catch_unwind(std::panic::AssertUnwindSafe(closure)).is_err() {
        std::process::abort();
    }
}
