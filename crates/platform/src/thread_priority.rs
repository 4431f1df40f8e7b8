//! Lets background work yield the processor to replay.

/// Gives the calling thread, and the threads that it starts, about a tenth of the scheduler weight
/// of a replay thread. Only Linux has per-thread nice values.
pub fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(10) {
        tracing::warn!(%error, "cannot lower the priority of a background thread");
    }
}
