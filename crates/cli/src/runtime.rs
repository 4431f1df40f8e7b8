//! The process-wide resources of a command.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

const MAX_RUNTIME_THREADS: usize = 4;

/// Runs a command's future. The node creates its own runtime instead.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(get_core_count().min(MAX_RUNTIME_THREADS))
        .enable_all()
        .build()?;
    runtime.block_on(future)
}

pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Takes over SIGINT and SIGTERM at once, and returns a function that waits for the next of either.
pub fn listen_for_interruption() -> anyhow::Result<impl AsyncFnMut()> {
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    Ok(async move || {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// The usual soft limit of 1,024 is too low for a node's connections and a large devnet's ports.
pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!("cannot raise the open-file limit to {maximum:?}: {error}");
    }
}

/// Returns `None` if SIGINT or SIGTERM arrives first.
pub async fn run_until_interrupted<T>(
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    let mut wait_for_interruption = listen_for_interruption()?;
    tokio::select! {
        result = work => result.map(Some),
        () = wait_for_interruption() => Ok(None),
    }
}
