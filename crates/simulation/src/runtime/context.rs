//! The runtime as one process sees it.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Waker, ready};
use std::time::{Duration, SystemTime};

use commonware_runtime::signal::Signal;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{Clock, Error, Handle, Metrics, Name, Spawner, Supervisor, deterministic};
use rand::{TryCryptoRng, TryRng};

use super::SimulatedNetwork;
use super::task_thread::{TaskThread, TaskYield};
use crate::machine::{Machine, TaskKind};

/// The labels of the node's tasks that sync files.
const DISK_BOUND_LABELS: [&str; 2] = ["committer", "checkpoints"];
/// The label of the task that runs contracts.
const EXECUTING_LABEL: &str = "ledger";

thread_local! {
    static CURRENT_TASK: Cell<(usize, SystemTime)> = const { Cell::new((0, SystemTime::UNIX_EPOCH)) };
}

/// Returns the machine index and the time of the task that was polled last.
pub(crate) fn get_current_task() -> (usize, SystemTime) {
    CURRENT_TASK.get()
}

type TaskResumer<T> = Box<dyn FnMut(&Waker) -> TaskYield<T> + Send>;

fn has_label(context: &deterministic::Context, label: &str) -> bool {
    context.name().label.rsplit('_').next() == Some(label)
}

/// Attributes the following events to `machine`.
pub(crate) fn set_current_task(machine: &Machine) {
    CURRENT_TASK.set((machine.index, machine.clock.current()));
}

/// Its tasks do not run while the machine is paused.
pub(crate) struct ProcessContext {
    inner: deterministic::Context,
    pub(super) machine: Arc<Machine>,
    pub(super) network: Arc<SimulatedNetwork>,
    /// The kind of the next task. One that asks for its own thread is bound by the CPU or the disk.
    task_kind: TaskKind,
}

impl ProcessContext {
    pub fn new(
        inner: deterministic::Context,
        machine: Arc<Machine>,
        network: Arc<SimulatedNetwork>,
    ) -> Self {
        Self {
            inner,
            machine,
            network,
            task_kind: TaskKind::Shared,
        }
    }
}

impl Spawner for ProcessContext {
    fn shared(self, _blocking: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        let is_disk_bound = (DISK_BOUND_LABELS.iter()).any(|label| has_label(&self.inner, label));
        Self {
            task_kind: if is_disk_bound {
                TaskKind::DiskBound
            } else {
                TaskKind::CpuBound
            },
            ..self
        }
    }

    fn spawn<F, Fut, T>(self, create_task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self {
            inner,
            machine,
            network,
            task_kind,
        } = self;
        let kill_count = *machine.kill_count.lock();
        inner.spawn(move |inner| {
            let monitor = (machine.monitor.clone()).filter(|_| has_label(&inner, EXECUTING_LABEL));
            let mut task = Box::pin(create_task(Self::new(inner, machine.clone(), network)));
            let task_machine = machine.clone();
            let mut poll_task = move |poll_context: &mut Context<'_>| {
                set_current_task(&task_machine);
                let result = task.as_mut().poll(poll_context);
                task_machine.finish_poll();
                result
            };
            let mut resume_task: TaskResumer<T> = match monitor {
                Some(monitor) => {
                    let machine = machine.clone();
                    let install_monitor = move || monitor.install(Some(machine));
                    let mut thread = TaskThread::spawn(install_monitor, poll_task);
                    Box::new(move |waker| thread.resume_task(waker))
                }
                None => Box::new(move |waker| {
                    TaskYield::Polled(poll_task(&mut Context::from_waker(waker)))
                }),
            };
            let (mut pause, mut waker) = (None, None);
            poll_fn(move |poll_context| {
                if *machine.kill_count.lock() != kill_count {
                    return std::task::Poll::Pending;
                }
                let waker = waker
                    .get_or_insert_with(|| machine.wake_queue.wrap_waker(poll_context.waker()));
                let sleep_until = |time| Box::pin(machine.clock.sleep_until(time));
                if pause.is_none() {
                    pause = machine.get_resume_time(task_kind).map(sleep_until);
                }
                loop {
                    if let Some(sleep) = &mut pause {
                        ready!(sleep.as_mut().poll(&mut Context::from_waker(waker)));
                        pause = None;
                    }
                    match resume_task(waker) {
                        TaskYield::Polled(result) => return result,
                        TaskYield::Suspended(end_time) => pause = Some(sleep_until(end_time)),
                    }
                }
            })
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl Supervisor for ProcessContext {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self::new(
            self.inner.child(label),
            self.machine.clone(),
            self.network.clone(),
        )
    }

    fn with_attribute(mut self, key: &'static str, value: impl std::fmt::Display) -> Self {
        self.inner = self.inner.with_attribute(key, value);
        self
    }
}

impl Metrics for ProcessContext {
    fn encode(&self) -> String {
        self.inner.encode()
    }

    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }
}

/// Monotonic, like the production node's. Clock faults affect only the machine's wall clock.
impl Clock for ProcessContext {
    /// A task that is executing transactions sees the time that they take.
    fn current(&self) -> SystemTime {
        self.machine.get_task_time()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep_until(deadline)
    }
}

impl governor::clock::Clock for ProcessContext {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.inner.current()
    }
}

impl governor::clock::ReasonablyRealtime for ProcessContext {}

impl TryRng for ProcessContext {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.machine.rng.lock().try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.machine.rng.lock().try_next_u64()
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        self.machine.rng.lock().try_fill_bytes(destination)
    }
}

impl TryCryptoRng for ProcessContext {}
