//! The low-priority threads that help whoever writes a pack.

use std::sync::{LazyLock, OnceLock};

use meterchain_platform::lower_thread_priority;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Packing takes about a tenth of a transaction's processor time. With one thread for this many
/// cores it keeps up, and at every moment it leaves most cores to the main path.
const CORES_PER_THREAD: usize = 4;

static MAX_CORE_COUNT: OnceLock<usize> = OnceLock::new();

/// Sizes the pool for `core_count` cores instead of the machine's, unless a pack has been written.
pub fn limit_pack_threads(core_count: usize) {
    MAX_CORE_COUNT.get_or_init(|| core_count);
}

/// Without a pool, the caller does the work.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().ok()?.get();
    let core_count = core_count.min(*MAX_CORE_COUNT.get().unwrap_or(&usize::MAX));
    let builder = ThreadPoolBuilder::new()
        .num_threads(core_count.div_ceil(CORES_PER_THREAD))
        .thread_name(|index| format!("packer-{index}"))
        .start_handler(|_| lower_thread_priority());
    (core_count > CORES_PER_THREAD).then(|| builder.build().ok())?
});

/// Applies `function` to `items`, in order. A thread takes at least `min_count` at a time.
pub(super) fn map_in_parallel<T: Send, R: Send>(
    items: Vec<T>,
    min_count: usize,
    function: impl Fn(T) -> R + Send + Sync,
) -> Vec<R> {
    match (items.len() > min_count).then(|| POOL.as_ref()).flatten() {
        Some(pool) => pool.install(|| {
            items
                .into_par_iter()
                .with_min_len(min_count)
                .map(function)
                .collect()
        }),
        None => items.into_iter().map(function).collect(),
    }
}
