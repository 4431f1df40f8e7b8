//! The simulated time of a task's work: transactions, fuel and disk reads.

use std::cell::Cell;
use std::time::{Duration, SystemTime};

use commonware_runtime::Clock;
use meterchain_platform::{NodeEvent, measure_wait};
use meterchain_vm::fuel::CHECKPOINT_INTERVAL;

use super::set_current_task;
use super::task_thread::suspend_poll;
use crate::machine::{Machine, Resource, TaskKind};

/// Less work does not suspend a poll, because each suspension costs two thread switches.
const MIN_SUSPENSION: Duration = Duration::from_millis(2);
/// This many keys of each run are in memory, which covers the ordinary traffic.
const CACHED_KEY_COUNT: u32 = 16;

thread_local! {
    /// The transactions that the task being polled has executed.
    static EXECUTED_COUNT: Cell<u32> = const { Cell::new(0) };
    /// The time of the task's fuel that the simulation's clock does not include yet.
    static PENDING_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static CPU_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static WAIT_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The end of a CPU limit's current period, and the CPU time that has been used in it.
    static QUOTA_USAGE: Cell<(SystemTime, Duration)> =
        const { Cell::new((SystemTime::UNIX_EPOCH, Duration::ZERO)) };
}

/// Makes the current task's machine pay for `transaction_count` transactions after this poll.
pub(crate) fn charge_execution(transaction_count: usize) {
    EXECUTED_COUNT.set(EXECUTED_COUNT.get() + transaction_count as u32);
}

/// Returns the time of the calling thread's fuel, and that of its disk reads.
pub(crate) fn get_work_times() -> (Duration, Duration) {
    (CPU_TIME.get(), WAIT_TIME.get())
}

impl Machine {
    /// Returns the time that the task being polled sees, which includes its own work.
    pub fn get_task_time(&self) -> SystemTime {
        let execution_time = match EXECUTED_COUNT.get() {
            0 => Duration::ZERO,
            count => self.conditions.lock().transaction_time * count,
        };
        self.clock.current() + execution_time + PENDING_TIME.get()
    }

    /// Keeps the machine's CPU-bound tasks busy for the rest of the work of the poll that has ended.
    pub(super) fn finish_poll(&self) {
        let execution_time = self.conditions.lock().transaction_time * EXECUTED_COUNT.take();
        let duration = execution_time + PENDING_TIME.take();
        self.occupy(Resource::Cpu, self.clock.current(), duration);
    }

    /// Lets the time pass that `event` takes. Only a task's own thread may call it.
    pub fn perform_work(&self, event: NodeEvent) {
        match event {
            NodeEvent::FuelIntervalUsed => {
                let duration = self.conditions.lock().fuel_time * CHECKPOINT_INTERVAL as u32;
                CPU_TIME.set(CPU_TIME.get() + duration);
                PENDING_TIME.set(PENDING_TIME.get() + duration);
                if self.use_cpu_quota(duration) || PENDING_TIME.get() >= MIN_SUSPENSION {
                    self.suspend_task(Duration::ZERO);
                }
            }
            NodeEvent::ColdKeyAccessed { previous_count } if previous_count >= CACHED_KEY_COUNT => {
                let read_time = self.conditions.lock().read_time;
                if !read_time.is_zero() {
                    WAIT_TIME.set(WAIT_TIME.get() + read_time);
                    measure_wait(|| self.suspend_task(read_time));
                }
            }
            _ => {}
        }
    }

    /// Returns whether `duration` exhausts the CPU limit, which stops every task until the period ends.
    fn use_cpu_quota(&self, duration: Duration) -> bool {
        let mut conditions = self.conditions.lock();
        let Some((quota, period)) = conditions.cpu_limit else {
            return false;
        };
        let now = self.clock.current();
        let (mut end_time, mut used_time) = QUOTA_USAGE.get();
        if now >= end_time {
            (end_time, used_time) = (now + period, Duration::ZERO);
        }
        QUOTA_USAGE.set((end_time, used_time + duration));
        let is_exhausted = used_time + duration >= quota;
        if is_exhausted {
            conditions.paused_until = conditions.paused_until.max(Some(end_time));
        }
        is_exhausted
    }

    fn suspend_task(&self, wait_time: Duration) {
        suspend_poll(self.clock.current() + PENDING_TIME.take() + wait_time);
        while let Some(resume_time) = self.get_resume_time(TaskKind::Shared) {
            suspend_poll(resume_time);
        }
        set_current_task(self);
    }
}
