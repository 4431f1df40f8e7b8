//! Wakes each thread of a pool on a core that no other has.
//!
//! A kernel may prefer a busy core to waking an idle one, above all in a virtual machine. The thread then
//! waits there for milliseconds, or preempts one whose result it needs. A thread is bound to its core only
//! until it runs, so it can still move, and the threads that it starts inherit nothing.

use self::affinity::{ThreadId, get_current_core, list_process_cores, set_thread_cores};
use super::MIN_CORE_COUNT;

/// Where the threads of a pool last ran.
pub(super) struct Placement {
    /// The cores of the process. It is empty unless the pool has a thread for each, since other
    /// programs probably use them then.
    cores: Vec<usize>,
    workers: Vec<WorkerPlace>,
    /// That of the latest thread outside the pool that has queued an urgent task.
    caller_core: Option<usize>,
}

#[derive(Clone, Copy, Default)]
struct WorkerPlace {
    id: Option<ThreadId>,
    core: usize,
    is_awake: bool,
    is_bound: bool,
}

impl Placement {
    pub fn new(worker_count: usize) -> Self {
        let mut placement = Self {
            cores: Vec::new(),
            workers: vec![WorkerPlace::default(); worker_count],
            caller_core: None,
        };
        placement.set_cores(list_process_cores());
        placement
    }

    pub fn set_cores(&mut self, cores: Vec<usize>) {
        self.cores = cores;
        if self.cores.len() != self.workers.len() || self.cores.len() < MIN_CORE_COUNT {
            self.cores.clear();
        }
    }

    pub fn record_caller(&mut self) {
        self.caller_core = Some(get_current_core());
    }

    /// Takes the calling thread, which is worker `index`.
    pub fn record_worker(&mut self, index: usize, is_awake: bool) {
        let worker = &mut self.workers[index];
        worker.id.get_or_insert_with(ThreadId::of_caller);
        (worker.core, worker.is_awake) = (get_current_core(), is_awake);
    }

    /// Binds the sleeping worker `index` to its previous core, or else to any that is free.
    pub fn bind_worker(&mut self, index: usize) {
        if let Some(core) = self.find_free_core(index) {
            let worker = &mut self.workers[index];
            (worker.core, worker.is_awake, worker.is_bound) = (core, true, true);
            worker.id.inspect(|id| set_thread_cores(*id, &[core]));
        }
    }

    fn find_free_core(&self, index: usize) -> Option<usize> {
        let is_free = |core: &usize| {
            Some(*core) != self.caller_core
                && !(self.workers.iter()).any(|other| other.is_awake && other.core == *core)
        };
        let previous = (self.cores.iter()).find(|core| **core == self.workers[index].core);
        (previous.into_iter().chain(self.cores.iter().rev()).copied()).find(is_free)
    }

    /// Returns whether worker `index` must call [`unbind_caller`].
    pub fn take_binding(&mut self, index: usize) -> bool {
        std::mem::take(&mut self.workers[index].is_bound)
    }
}

/// Lets the calling thread run on all cores of the process, and returns them. An operator can change them.
pub(super) fn unbind_caller() -> Vec<usize> {
    let cores = list_process_cores();
    set_thread_cores(ThreadId::of_caller(), &cores);
    cores
}

/// A system that refuses these calls only loses their speed.
#[cfg(target_os = "linux")]
mod affinity {
    use rustix::process::{Pid, getpid};
    use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

    #[derive(Clone, Copy)]
    pub struct ThreadId(Pid);

    impl ThreadId {
        pub fn of_caller() -> Self {
            Self(gettid())
        }
    }

    pub fn get_current_core() -> usize {
        sched_getcpu()
    }

    /// Returns those of the main thread.
    pub fn list_process_cores() -> Vec<usize> {
        let set = sched_getaffinity(Some(getpid())).unwrap_or_default();
        let cores = (0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core));
        cores.take(set.count() as usize).collect()
    }

    pub fn set_thread_cores(id: ThreadId, cores: &[usize]) {
        let mut set = CpuSet::new();
        cores.iter().for_each(|core| set.set(*core));
        let _ = sched_setaffinity(Some(id.0), &set);
    }
}

#[cfg(not(target_os = "linux"))]
mod affinity {
    #[derive(Clone, Copy)]
    pub struct ThreadId;

    impl ThreadId {
        pub fn of_caller() -> Self {
            Self
        }
    }

    pub fn get_current_core() -> usize {
        0
    }

    pub fn list_process_cores() -> Vec<usize> {
        Vec::new()
    }

    pub fn set_thread_cores(_: ThreadId, _: &[usize]) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn woken_workers_get_distinct_cores_beside_the_caller() {
        let mut placement = Placement::new(4);
        placement.set_cores(vec![2, 3, 4, 5]);
        placement.caller_core = Some(5);
        for (worker, core) in placement.workers.iter_mut().zip([2, 2, 5, 9]) {
            worker.core = core;
        }
        (0..4).for_each(|index| placement.bind_worker(index));
        let cores = [0, 1, 2, 3].map(|index| {
            placement
                .take_binding(index)
                .then_some(placement.workers[index].core)
        });
        assert_eq!(cores, [Some(2), Some(4), Some(3), None]);
    }

    #[test]
    fn pool_that_shares_its_cores_or_has_two_binds_no_thread() {
        for (worker_count, core_count) in [(3, 4), (2, 2)] {
            let mut placement = Placement::new(worker_count);
            placement.set_cores((0..core_count).collect());
            placement.bind_worker(0);
            assert!(!placement.take_binding(0));
        }
    }
}
