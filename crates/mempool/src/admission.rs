//! The tasks that admit transactions in batches, behind bounded queues.
//!
//! A passkey's signature costs as much as dozens of others, and anyone can forge one for free. Such
//! transactions therefore have a task, queues and a CPU budget of their own, and delay only each other.
//! So have the transactions whose senders' accounts are on disk.

use std::collections::VecDeque;
use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::{Clock, Spawner};
use meterchain_crypto::TransactionVerifier;
use meterchain_platform::{Clocks, Job, WorkerPool};
use meterchain_types::{Refusal, SignedTransaction};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::checks::CheckedBatch;
use crate::cpu_budget::CpuBudget;
use crate::disk_reads::{DiskAccess, MAX_READ_COUNT};
use crate::{AdmissionResult, Mempool, Origin};

/// Requests of up to this encoded size have their own queue, so bulk traffic cannot delay them.
const SMALL_REQUEST_BYTES: usize = 4_096;
/// A batch takes requests from each queue until it has this many transactions from it.
const BATCH_SIZE: usize = 512;
/// While the queues keep up, batches start this far apart. Verifying larger batches nearly halves
/// the cost of a signature.
const TICK: Duration = Duration::from_millis(8);
/// The passkeys' queues are this much smaller, so that a full one drains within about two seconds.
const PASSKEY_QUEUE_DIVISOR: u32 = 16;
/// The transactions that may wait for the disk in each queue, which drains within about three seconds at 3,000 IOPS.
const MAX_COLD_COUNT: u32 = 2_048;

/// The limits of the admission task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, documented::DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionConfig {
    /// The encoded size of the transactions that may wait in each of the two queues.
    pub max_queued_bytes: u32,
    /// The percentage of time for which admission may run under sustained load.
    pub max_busy_percent: NonZeroU8,
}

impl Default for AdmissionConfig {
    fn default() -> Self {
        Self {
            max_queued_bytes: 24 << 20,
            max_busy_percent: const { NonZeroU8::new(50).unwrap() },
        }
    }
}

struct Request {
    transactions: Vec<SignedTransaction>,
    origin: Origin,
    reply: oneshot::Sender<Reply>,
    queue_index: usize,
    queue_space: OwnedSemaphorePermit,
}

struct Reply {
    results: Vec<AdmissionResult>,
    /// The transactions whose checks need the disk, and the indexes of their provisional results.
    deferred: (Vec<SignedTransaction>, Vec<usize>),
}

impl From<Vec<AdmissionResult>> for Reply {
    fn from(results: Vec<AdmissionResult>) -> Self {
        let deferred = Default::default();
        Self { results, deferred }
    }
}

/// What one permit of a task's queue stands for.
#[derive(Clone, Copy)]
enum QueueUnit {
    Byte,
    Transaction,
}

/// A handle to the admission tasks, which end when the last handle is dropped.
#[derive(Clone)]
pub struct Admission {
    ordinary: TaskHandle,
    passkeys: TaskHandle,
    cold: TaskHandle,
}

impl Admission {
    /// Starts the tasks on dedicated threads of `context`. A backlog is checked on half as many
    /// threads as `verifier` has, which execution does not share, and one of passkeys or of
    /// cold senders on one thread.
    pub fn start(
        context: impl Spawner + Clock,
        mempool: Mempool,
        verifier: TransactionVerifier,
        clocks: Clocks,
        config: AdmissionConfig,
    ) -> Self {
        let busy_percent = config.max_busy_percent.get();
        let create_worker = |busy_percent| Worker {
            mempool: mempool.clone(),
            core_count: 1,
            threads: WorkerPool::inline(),
            verifier: verifier.with_calling_thread(),
            clocks: clocks.clone(),
            budget: CpuBudget::new(busy_percent),
            exempts_admitted: false,
            cold_task: None,
            queues: Default::default(),
        };
        let (max_bytes, passkey_worker) = (
            config.max_queued_bytes,
            create_worker(busy_percent.div_ceil(2)),
        );
        let passkey_limit = (max_bytes / PASSKEY_QUEUE_DIVISOR, QueueUnit::Byte);
        let passkeys = TaskHandle::start(context.child("passkeys"), passkey_worker, passkey_limit);
        let cold_limit = (MAX_COLD_COUNT, QueueUnit::Transaction);
        let cold = TaskHandle::start(
            context.child("cold"),
            create_worker(busy_percent),
            cold_limit,
        );
        let worker = Worker {
            core_count: verifier.thread_count() as u64,
            // Without more threads, the task's own checks everything.
            threads: WorkerPool::new(verifier.thread_count() / 2).unwrap_or_default(),
            exempts_admitted: true,
            cold_task: Some(cold.clone()),
            ..create_worker(busy_percent)
        };
        Self {
            ordinary: TaskHandle::start(context, worker, (max_bytes, QueueUnit::Byte)),
            passkeys,
            cold,
        }
    }

    /// Returns one answer for each of `transactions`, in order. If the queue is full, new
    /// transactions are refused at once with `mempool_full`.
    pub async fn submit(
        &self,
        transactions: Vec<SignedTransaction>,
        origin: Origin,
    ) -> Vec<AdmissionResult> {
        let has_passkey = |transaction: &SignedTransaction| transaction.count_passkeys() > 0;
        if !transactions.iter().any(has_passkey) {
            return self.submit_ordinary(transactions, origin).await;
        }
        let task_indexes = Vec::from_iter(transactions.iter().map(has_passkey).map(usize::from));
        let (passkeys, ordinary) = transactions.into_iter().partition(has_passkey);
        let results = tokio::join!(biased; self.submit_ordinary(ordinary, origin), self.passkeys.submit(passkeys, origin));
        let mut results = [results.0, results.1.results].map(Vec::into_iter);
        Vec::from_iter(
            task_indexes
                .into_iter()
                .filter_map(|index| results[index].next()),
        )
    }

    async fn submit_ordinary(
        &self,
        transactions: Vec<SignedTransaction>,
        origin: Origin,
    ) -> Vec<AdmissionResult> {
        let Reply {
            mut results,
            deferred: (transactions, indexes),
        } = self.ordinary.submit(transactions, origin).await;
        let cold_results = self.cold.submit(transactions, origin).await.results;
        for (index, result) in indexes.into_iter().zip(cold_results) {
            results[index] = result;
        }
        results
    }
}

#[derive(Clone)]
struct TaskHandle {
    mempool: Mempool,
    requests: mpsc::UnboundedSender<Request>,
    /// One permit for each `unit` that a queue can still take, of `capacity`.
    queue_space: [Arc<Semaphore>; 2],
    capacity: u32,
    unit: QueueUnit,
}

impl TaskHandle {
    fn start(
        context: impl Spawner + Clock,
        worker: Worker,
        (capacity, unit): (u32, QueueUnit),
    ) -> Self {
        let (mempool, (requests, receiver)) = (worker.mempool.clone(), mpsc::unbounded_channel());
        context
            .dedicated()
            .spawn(|context| worker.run(context, receiver));
        Self {
            mempool,
            requests,
            queue_space: std::array::from_fn(|_| Arc::new(Semaphore::new(capacity as usize))),
            capacity,
            unit,
        }
    }

    /// Returns the units that wait in both queues.
    fn count_queued_units(&self) -> usize {
        (self.queue_space.iter())
            .map(|space| self.capacity as usize - space.available_permits())
            .sum()
    }

    async fn submit(&self, transactions: Vec<SignedTransaction>, origin: Origin) -> Reply {
        let transaction_count = transactions.len();
        if transaction_count == 0 {
            return Vec::new().into();
        }
        let Some((queue_index, queue_space)) = self.reserve_queue_space(&transactions) else {
            return self
                .mempool
                .refuse_unknown(&transactions, &Refusal::MempoolFull {})
                .into();
        };
        let (reply, results) = oneshot::channel();
        // A failed send drops `reply`, which the next line handles: the node is shutting down.
        let _ = self.requests.send(Request {
            transactions,
            origin,
            reply,
            queue_index,
            queue_space,
        });
        results.await.unwrap_or_else(|_| {
            vec![AdmissionResult::Refused(Refusal::NotReady {}); transaction_count].into()
        })
    }

    fn reserve_queue_space(
        &self,
        transactions: &[SignedTransaction],
    ) -> Option<(usize, OwnedSemaphorePermit)> {
        let byte_count: usize = transactions
            .iter()
            .map(|transaction| transaction.as_bytes().len())
            .sum();
        let queue_index = usize::from(byte_count > SMALL_REQUEST_BYTES);
        let unit_count = match self.unit {
            QueueUnit::Byte => byte_count,
            // An empty queue takes a request of any length.
            QueueUnit::Transaction => transactions.len().min(self.capacity as usize),
        };
        let semaphore = self.queue_space[queue_index].clone();
        let permit = semaphore.try_acquire_many_owned(unit_count.try_into().ok()?);
        Some((queue_index, permit.ok()?))
    }
}

struct Worker {
    mempool: Mempool,
    core_count: u64,
    threads: WorkerPool,
    verifier: TransactionVerifier,
    clocks: Clocks,
    budget: CpuBudget,
    /// Whether the time for admitted transactions is free, since admission control bounds them.
    exempts_admitted: bool,
    /// Gets the transactions that need the disk. Without one, this task waits for it.
    cold_task: Option<TaskHandle>,
    queues: [VecDeque<Request>; 2],
}

/// The requests of one batch, after its checks.
struct CheckedRequests {
    requests: Vec<Request>,
    checked: CheckedBatch,
    signature_us: u64,
    other_us: u64,
}

fn list_transactions(requests: &[Request]) -> Vec<(&SignedTransaction, Origin)> {
    let transactions = requests.iter().flat_map(|request| {
        (request.transactions.iter()).map(|transaction| (transaction, request.origin))
    });
    transactions.collect()
}

impl Worker {
    async fn run(mut self, clock: impl Clock, mut receiver: mpsc::UnboundedReceiver<Request>) {
        loop {
            if self.is_idle() {
                let Some(request) = receiver.recv().await else {
                    return;
                };
                self.enqueue_request(request);
            }
            let start_time = clock.current();
            let mut pause = self.answer_queues(&mut receiver);
            if self.is_idle() {
                let elapsed = (clock.current().duration_since(start_time)).unwrap_or_default();
                pause = pause.max(TICK.saturating_sub(elapsed));
            }
            if !pause.is_zero() {
                clock.sleep(pause).await;
            }
        }
    }

    /// Answers batches in order until the queues are empty, or until the budget requires the pause
    /// that it returns. The other threads check the following batches meanwhile.
    fn answer_queues(&mut self, receiver: &mut mpsc::UnboundedReceiver<Request>) -> Duration {
        let max_job_count = match self.threads.thread_count() {
            1 => 1,
            thread_count => thread_count + 1,
        };
        let (mut jobs, mut pause) = (VecDeque::new(), Duration::ZERO);
        loop {
            while pause.is_zero() && !self.is_idle() && jobs.len() < max_job_count {
                while let Ok(request) = receiver.try_recv() {
                    self.enqueue_request(request);
                }
                let requests = self.take_batch();
                // A single batch is not worth waking another thread.
                let is_single = jobs.is_empty() && self.is_idle();
                let threads = if is_single {
                    &WorkerPool::inline()
                } else {
                    &self.threads
                };
                jobs.push_back(self.start_checks(threads, requests));
            }
            let Some(job) = jobs.pop_front() else {
                return pause;
            };
            let busy_us = self.answer_requests(job.wait());
            pause = self.budget.charge_work(busy_us, self.clocks.wall.now_us());
        }
    }

    fn is_idle(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    fn enqueue_request(&mut self, request: Request) {
        self.queues[request.queue_index].push_back(request);
    }

    fn take_batch(&mut self) -> Vec<Request> {
        let mut requests = Vec::new();
        for queue in &mut self.queues {
            let mut transaction_count = 0;
            while transaction_count < BATCH_SIZE
                && let Some(request) = queue.pop_front()
            {
                transaction_count += request.transactions.len();
                requests.push(request);
            }
        }
        requests
    }

    fn start_checks(&self, threads: &WorkerPool, requests: Vec<Request>) -> Job<CheckedRequests> {
        let (mempool, verifier) = (self.mempool.clone(), self.verifier.clone());
        let wall_clock = self.clocks.wall.clone();
        let disk_access =
            self.cold_task
                .as_ref()
                .map_or(DiskAccess::Wait, |task| DiskAccess::Defer {
                    read_count: MAX_READ_COUNT.saturating_sub(task.count_queued_units()),
                });
        threads.spawn_job(move || {
            let (start_us, mut signature_us) = (wall_clock.now_us(), 0);
            let checked =
                mempool.check_batch(&list_transactions(&requests), disk_access, |transactions| {
                    let start_us = wall_clock.now_us();
                    let verdicts = verifier.verify(transactions);
                    signature_us = wall_clock.now_us().saturating_sub(start_us);
                    verdicts
                });
            let total_us = wall_clock.now_us().saturating_sub(start_us);
            CheckedRequests {
                requests,
                checked,
                signature_us,
                other_us: total_us.saturating_sub(signature_us),
            }
        })
    }

    /// Returns the time to charge: that of the signature checks for each checking thread, and that of
    /// the others for each core.
    fn answer_requests(&self, mut checks: CheckedRequests) -> u64 {
        let deferred_ids = std::mem::take(&mut checks.checked.deferred_ids);
        let batch = list_transactions(&checks.requests);
        let (results, inserted_count) = self.mempool.commit_batch(&batch, checks.checked);
        let exempt_count = if self.exempts_admitted {
            inserted_count
        } else {
            0
        };
        let charged_percent = ((batch.len() - exempt_count) * 100).div_ceil(batch.len()) as u64;
        let mut results = results.into_iter();
        for request in checks.requests {
            drop(request.queue_space);
            let results = Vec::from_iter(results.by_ref().take(request.transactions.len()));
            let deferred = (request.transactions.into_iter().zip(0..))
                .filter(|(transaction, _)| deferred_ids.contains(&transaction.id()))
                .unzip();
            // The caller may have disconnected; its transactions stay admitted.
            let _ = request.reply.send(Reply { results, deferred });
        }
        let busy_us = (checks.signature_us / self.threads.thread_count() as u64)
            .saturating_add(checks.other_us / self.core_count);
        busy_us.saturating_mul(charged_percent) / 100
    }
}
