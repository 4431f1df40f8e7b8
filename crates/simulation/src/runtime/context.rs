//! The runtime as one process sees it.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, ready};
use std::time::{Duration, SystemTime};

use commonware_runtime::signal::Signal;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{Clock, Error, Handle, Metrics, Name, Spawner, Supervisor, deterministic};
use rand::{TryCryptoRng, TryRng};

use super::SimulatedNetwork;
use crate::machine::{Machine, Resource, TaskKind};

/// The labels of the node's tasks that sync files.
const DISK_BOUND_LABELS: [&str; 2] = ["committer", "checkpoints"];

thread_local! {
    /// The transactions that the task being polled has executed.
    static EXECUTED_COUNT: Cell<u32> = const { Cell::new(0) };
    static CURRENT_TASK: Cell<(usize, SystemTime)> = const { Cell::new((0, SystemTime::UNIX_EPOCH)) };
}

/// Returns the machine index and the time of the task that was polled last.
pub(crate) fn get_current_task() -> (usize, SystemTime) {
    CURRENT_TASK.get()
}

/// Makes the current task's machine pay for `transaction_count` transactions after this poll.
pub(crate) fn charge_execution(transaction_count: usize) {
    EXECUTED_COUNT.set(EXECUTED_COUNT.get() + transaction_count as u32);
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
        let is_disk_bound = DISK_BOUND_LABELS.contains(
            &self
                .inner
                .name()
                .label
                .rsplit('_')
                .next()
                .unwrap_or_default(),
        );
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
        inner.spawn(move |inner| {
            let mut task = Box::pin(create_task(Self::new(inner, machine.clone(), network)));
            let (mut pause, mut waker) = (None, None);
            poll_fn(move |poll_context| {
                let waker = waker
                    .get_or_insert_with(|| machine.wake_queue.wrap_waker(poll_context.waker()));
                let poll_context = &mut Context::from_waker(waker);
                if pause.is_none() {
                    let resume_time = machine.get_resume_time(task_kind);
                    pause = resume_time.map(|time| Box::pin(machine.clock.sleep_until(time)));
                }
                if let Some(sleep) = &mut pause {
                    ready!(sleep.as_mut().poll(poll_context));
                    pause = None;
                }
                set_current_task(&machine);
                let result = task.as_mut().poll(poll_context);
                let execution_time =
                    machine.conditions.lock().transaction_time * EXECUTED_COUNT.take();
                machine.occupy(Resource::Cpu, machine.clock.current(), execution_time);
                result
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
        match EXECUTED_COUNT.get() {
            0 => self.inner.current(),
            count => self.inner.current() + self.machine.conditions.lock().transaction_time * count,
        }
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
