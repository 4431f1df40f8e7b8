//! The threads that serve connections. Consensus and the relay do not use them, so no client can
//! delay their tasks.

use std::io;
use std::sync::Arc;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::context::Context;

/// The number of watched transactions from which the node counts as under load.
const MIN_MODERATED_WATCHERS: usize = 128;

/// Stops the threads without blocking when it is dropped, which a runtime itself does not.
pub struct IoThreads(Option<Runtime>);

impl IoThreads {
    pub fn start(context: &Arc<Context>) -> io::Result<(Self, Handle)> {
        let thread_count = context.config.get_io_thread_count();
        let (io_runtime, context) = (&context.io_runtime, context.clone());
        let runtime = Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name("api-io")
            // Woken tasks overflow to the global queue. By default it gets as few as one turn in 61,
            // so under overload new input overtakes the receipts in it.
            .global_queue_interval(2)
            .on_thread_park(move || {
                if context.delivery.get_watcher_count() >= MIN_MODERATED_WATCHERS {
                    context.wake_moderator.pause_thread();
                }
            })
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        io_runtime.get_or_init(|| handle.clone());
        Ok((Self(Some(runtime)), handle))
    }
}

impl Drop for IoThreads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
