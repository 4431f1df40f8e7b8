//! Lets one thread observe whether another is making progress, without a lock or a clock.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

thread_local! {
    static TRACKED_ACTIVITY: RefCell<Option<Activity>> = const { RefCell::new(None) };
}

/// Work that is either idle or expected to progress. Clones share the status.
#[derive(Clone, Default)]
pub struct Activity(Arc<Status>);

#[derive(Default)]
struct Status {
    is_busy: AtomicBool,
    progress_count: AtomicU64,
}

impl Activity {
    /// Sets whether progress is expected. A change counts as progress.
    pub fn set_busy(&self, is_busy: bool) {
        if self.0.is_busy.swap(is_busy, Relaxed) != is_busy {
            self.record_progress();
        }
    }

    /// Records that a unit of the work has finished.
    pub fn record_progress(&self) {
        self.0.progress_count.fetch_add(1, Relaxed);
    }

    /// Runs `work` as this activity. [`report_progress`] inside it records progress here.
    pub fn track_work<T>(&self, work: impl FnOnce() -> T) -> T {
        self.set_busy(true);
        let outer = TRACKED_ACTIVITY.replace(Some(self.clone()));
        let result = work();
        TRACKED_ACTIVITY.set(outer);
        self.set_busy(false);
        result
    }

    /// Returns a number that changes with each progress, or `None` while the activity is idle.
    pub fn get_progress(&self) -> Option<u64> {
        (self.0.is_busy.load(Relaxed)).then(|| self.0.progress_count.load(Relaxed))
    }
}

/// The blocking operations of any threads on one disk. Clones share the counts.
#[derive(Clone, Default)]
pub struct DiskOperations(Arc<OperationCounts>);

#[derive(Default)]
struct OperationCounts {
    started: AtomicU64,
    finished: AtomicU64,
}

impl DiskOperations {
    /// Runs `operation` as one of these.
    pub fn track_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        self.0.started.fetch_add(1, Relaxed);
        let result = operation();
        self.0.finished.fetch_add(1, Relaxed);
        result
    }

    /// Returns the number of finished operations, or `None` while none is pending.
    pub fn get_progress(&self) -> Option<u64> {
        let finished_count = self.0.finished.load(Relaxed);
        (self.0.started.load(Relaxed) > finished_count).then_some(finished_count)
    }
}

/// Records progress of the activity that the calling thread is tracking, if any. Work that can take
/// seconds calls it after each unit, so that it is not reported as stalled.
pub fn report_progress() {
    TRACKED_ACTIVITY.with_borrow(|activity| activity.iter().for_each(Activity::record_progress));
}
