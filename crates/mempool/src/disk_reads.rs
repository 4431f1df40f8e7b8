//! How admission reads the senders' accounts from a state that exceeds memory.

use meterchain_platform::{DiskPolicy, replace_disk_policy};
use meterchain_state::{PrefetchingReader, State, StateReader};

/// The most reads that one task has in progress: 21 ms at 3,000 IOPS.
pub(crate) const MAX_READ_COUNT: usize = 64;

/// What a task does with a transaction whose checks need the disk.
#[derive(Clone, Copy)]
pub(crate) enum DiskAccess {
    Wait,
    /// It leaves the transaction to another task, and starts the reads of the first `read_count` of them.
    Defer {
        read_count: usize,
    },
}

impl DiskAccess {
    /// Returns the result of `check`, or `None` if its transaction is deferred.
    pub fn run_check<T>(&mut self, check: impl FnOnce() -> T) -> Option<T> {
        let Self::Defer { read_count } = self else {
            return Some(check());
        };
        replace_disk_policy(match read_count {
            0 => DiskPolicy::Skip,
            _ => DiskPolicy::Fail,
        });
        let result = check();
        let has_missed = replace_disk_policy(DiskPolicy::Wait) == DiskPolicy::Missed;
        *read_count = read_count.saturating_sub(has_missed.into());
        (!has_missed).then_some(result)
    }
}

/// Loads the pages of `keys`. The reads of each level of the tree overlap.
pub(crate) fn load_keys(state: &State, keys: &[&[u8]]) {
    let reader = PrefetchingReader::new(state);
    for keys in keys.chunks(MAX_READ_COUNT) {
        let mut keys = keys.to_vec();
        loop {
            // The checks meet a fault again.
            keys.retain(|key| reader.prefetch_key(key) == Ok(false));
            // The latest read ends last.
            let Some(key) = keys.pop() else { break };
            state.get(key).ok();
        }
    }
}
