//! Lets background work yield the processor to replay.

/// Gives the calling thread, and the threads that it starts, about a tenth of the scheduler weight
/// of a replay thread. Only Linux has per-thread nice values.
pub fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpid, getpriority_process, setpriority_process};

        // The value is relative to the main thread, because the caller can have inherited a lowered one.
        let result = getpriority_process(Some(getpid()))
            .and_then(|nice_value| setpriority_process(None, nice_value + 10));
        if let Err(error) = result {
            tracing::warn!(%error, "cannot lower the priority of a background thread");
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::thread::spawn;

    use rustix::process::getpriority_process;

    use super::*;

    #[test]
    fn helper_of_a_background_thread_has_the_same_priority() {
        let lower_priority = || {
            lower_thread_priority();
            getpriority_process(None).unwrap()
        };
        let expected = (getpriority_process(None).unwrap() + 10).min(19);
        let nice_values = spawn(move || [lower_priority(), spawn(lower_priority).join().unwrap()]);
        assert_eq!(nice_values.join().unwrap(), [expected; 2]);
    }
}
