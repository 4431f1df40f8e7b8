//! Serves snapshots to peers and clients, and imports those of peers.

mod catch_up_source;
mod importer;
mod restart;
mod server;

use std::sync::Arc;

use anyhow::Context;
use commonware_runtime::Spawner;
use tokio::sync::oneshot;

pub(crate) use self::importer::SnapshotImporter;
pub use self::restart::Restart;
pub(crate) use self::server::{SnapshotRequests, compute_required_free_bytes};
pub use self::server::{SnapshotServer, SnapshotWriter};

type Job = Box<dyn FnOnce() + Send>;

/// Runs each blocking job on a thread of its own. Snapshots are rare, so an idle node keeps no
/// thread for them.
#[derive(Clone)]
struct JobRunner(Arc<dyn Fn(Job) + Send + Sync>);

impl JobRunner {
    fn new(context: impl Spawner) -> Self {
        Self(Arc::new(move |job| {
            drop(context.child("job").dedicated().spawn(|_| async { job() }))
        }))
    }

    async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let (reply, result) = oneshot::channel();
        self.0(Box::new(|| drop(reply.send(job()))));
        result.await.context("the node is stopping")
    }
}
