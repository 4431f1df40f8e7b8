use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Barrier;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::channel;

use super::*;

fn sum_range(pool: &WorkerPool, values: &[u64]) -> u64 {
    if values.len() <= 4 {
        return pool.map(values, |value| *value).into_iter().sum();
    }
    let (left, right) = values.split_at(values.len() / 3);
    let (left, right) = pool.join(|| sum_range(pool, left), || sum_range(pool, right));
    left + right
}

#[test]
fn concurrent_callers_get_the_results_of_nested_forks_and_jobs() {
    let (pool, values) = (WorkerPool::new(3).unwrap(), Vec::from_iter(0..500));
    let check_results = || {
        for index in 0..200 {
            let job = pool.spawn_job(move || index);
            pool.spawn_urgent(|| {});
            assert_eq!(sum_range(&pool, &values), 499 * 250);
            assert_eq!(pool.map(0..500, |value| value), values);
            assert_eq!(job.wait(), index);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(check_results);
        }
    });
}

#[test]
fn forks_run_at_the_same_time() {
    let pool = WorkerPool::new(4).unwrap();
    let barrier = Barrier::new(4);
    let meet_twice = || pool.join(|| barrier.wait(), || barrier.wait());
    for _ in 0..200 {
        let results = pool.map(0..4, |_| barrier.wait().is_leader());
        assert_eq!(results.iter().filter(|is_leader| **is_leader).count(), 1);
        pool.join(meet_twice, meet_twice);
    }
}

#[test]
fn urgent_task_interrupts_threads_that_are_all_busy() {
    let pool = WorkerPool::new(2).unwrap();
    let (has_run, barrier) = (Arc::new(AtomicBool::new(false)), Arc::new(Barrier::new(3)));
    let jobs = [(); 2].map(|()| {
        let (own_pool, has_run, barrier) = (pool.clone(), has_run.clone(), barrier.clone());
        pool.spawn_job(move || {
            barrier.wait();
            barrier.wait();
            own_pool.join(|| {}, || {});
            barrier.wait();
            has_run.load(Relaxed)
        })
    });
    barrier.wait();
    pool.spawn_urgent(move || has_run.store(true, Relaxed));
    barrier.wait();
    barrier.wait();
    assert_eq!(jobs.map(Job::wait), [true; 2]);
}

#[test]
fn map_finishes_while_every_thread_of_the_pool_is_blocked() {
    let (pool, barrier) = (WorkerPool::new(2).unwrap(), Arc::new(Barrier::new(3)));
    for barrier in [barrier.clone(), barrier.clone()] {
        pool.spawn_optional(move || {
            barrier.wait();
            barrier.wait();
        });
    }
    barrier.wait();
    assert_eq!(pool.map(1..4, |value| value * 2), [2, 4, 6]);
    barrier.wait();
}

#[test]
fn panic_of_either_side_reaches_the_caller_after_the_other_has_finished() {
    let pool = WorkerPool::new(2).unwrap();
    for panicking_side in 0..2 {
        let (barrier, finished_count) = (Barrier::new(2), AtomicUsize::new(0));
        let run_side = |side| {
            barrier.wait();
            assert_ne!(side, panicking_side);
            std::thread::sleep(std::time::Duration::from_millis(20));
            finished_count.fetch_add(1, Relaxed);
        };
        let run_both = || pool.join(|| run_side(0), || run_side(1));
        assert!(catch_unwind(AssertUnwindSafe(run_both)).is_err());
        assert_eq!(finished_count.into_inner(), 1);
    }
}

#[test]
fn threads_of_a_dropped_pool_run_the_queued_tasks_and_end() {
    let (pool, (sender, receiver)) = (WorkerPool::new(2).unwrap(), channel());
    let queues = Arc::downgrade(&pool.0.as_ref().unwrap().queues);
    for sender in vec![sender; 100] {
        pool.spawn_optional(move || sender.send(()).unwrap());
    }
    drop(pool);
    assert_eq!(receiver.iter().count(), 100);
    while queues.strong_count() > 0 {
        std::thread::yield_now();
    }
}
