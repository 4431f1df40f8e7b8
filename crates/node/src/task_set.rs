//! Spawns the node's tasks and collects their errors.

use commonware_runtime::Spawner;
use futures::future::{self, BoxFuture, FutureExt};
use meterchain_platform::Activity;

/// Tasks of which any one's error stops the node. A task may end without one, when its input closes.
pub(crate) struct TaskSet<'a, E> {
    context: &'a E,
    tasks: Vec<BoxFuture<'static, anyhow::Result<()>>>,
}

impl<'a, E: Spawner> TaskSet<'a, E> {
    pub fn new(context: &'a E) -> Self {
        Self {
            context,
            tasks: Vec::new(),
        }
    }

    /// Returns the first error of any task.
    pub async fn join_all(self) -> anyhow::Result<()> {
        future::try_join_all(self.tasks).await.map(drop)
    }

    pub fn spawn_shared(
        &mut self,
        label: &'static str,
        task: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) {
        self.spawn_on(self.context.child(label), task);
    }

    /// For a task that blocks on the CPU or the disk.
    pub fn spawn_dedicated(
        &mut self,
        label: &'static str,
        task: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) {
        self.spawn_on(self.context.child(label).dedicated(), async move {
            name_thread(label);
            task.await
        });
    }

    /// Like [`Self::spawn_dedicated`]. `activity` is busy whenever the task is not waiting.
    pub fn spawn_monitored(
        &mut self,
        label: &'static str,
        activity: &Activity,
        task: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) {
        let (activity, mut task) = (activity.clone(), task.boxed());
        let task = future::poll_fn(move |context| activity.track_work(|| task.poll_unpin(context)));
        self.spawn_dedicated(label, task);
    }

    fn spawn_on(
        &mut self,
        context: E,
        task: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) {
        self.tasks
            .push(context.spawn(|_| task).map(|result| result?).boxed());
    }
}

/// Lets `top` and profilers tell the dedicated threads apart. A simulation's thread keeps its name.
fn name_thread(label: &str) {
    #[cfg(target_os = "linux")]
    if std::thread::current().name().is_none()
        && let Ok(name) = std::ffi::CString::new(label)
    {
        let _ = rustix::thread::set_name(&name);
    }
}
