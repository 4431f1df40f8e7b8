//! The tasks that admit transactions in batches, behind bounded queues.
//!
//! A passkey's signature costs as much as dozens of others, and anyone can forge one for free. Such
//! transactions therefore have a task, queues and a CPU budget of their own, and delay only each other.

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
    reply: oneshot::Sender<Vec<AdmissionResult>>,
    queue_space: OwnedSemaphorePermit,
}

impl Request {
    fn get_queue_index(&self) -> usize {
        select_queue_index(self.queue_space.num_permits())
    }
}

fn select_queue_index(byte_count: usize) -> usize {
    usize::from(byte_count > SMALL_REQUEST_BYTES)
}

/// A handle to the admission tasks, which end when the last handle is dropped.
#[derive(Clone)]
pub struct Admission {
    ordinary: TaskHandle,
    passkeys: TaskHandle,
}

impl Admission {
    /// Starts the tasks on dedicated threads of `context`. A backlog is checked on half as many
    /// threads as `verifier` has, which execution does not share, and one of passkeys on one thread.
    pub fn start(
        context: impl Spawner + Clock,
        mempool: Mempool,
        verifier: TransactionVerifier,
        clocks: Clocks,
        config: AdmissionConfig,
    ) -> Self {
        let busy_percent = config.max_busy_percent.get();
        let passkey_worker = Worker {
            mempool,
            core_count: 1,
            threads: WorkerPool::inline(),
            verifier: verifier.with_calling_thread(),
            clocks,
            budget: CpuBudget::new(busy_percent.div_ceil(2)),
            exempts_admitted: false,
            queues: Default::default(),
        };
        let worker = Worker {
            mempool: passkey_worker.mempool.clone(),
            core_count: verifier.thread_count() as u64,
            // Without more threads, the task's own checks everything.
            threads: WorkerPool::new(verifier.thread_count() / 2).unwrap_or_default(),
            verifier: verifier.with_calling_thread(),
            clocks: passkey_worker.clocks.clone(),
            budget: CpuBudget::new(busy_percent),
            exempts_admitted: true,
            queues: Default::default(),
        };
        let passkey_bytes = config.max_queued_bytes / PASSKEY_QUEUE_DIVISOR;
        Self {
            passkeys: TaskHandle::start(context.child("passkeys"), passkey_worker, passkey_bytes),
            ordinary: TaskHandle::start(context, worker, config.max_queued_bytes),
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
            return self.ordinary.submit(transactions, origin).await;
        }
        let task_indexes = Vec::from_iter(transactions.iter().map(has_passkey).map(usize::from));
        let (passkeys, ordinary) = transactions.into_iter().partition(has_passkey);
        let results = tokio::join!(biased; self.ordinary.submit(ordinary, origin), self.passkeys.submit(passkeys, origin));
        let mut results = [results.0, results.1].map(Vec::into_iter);
        Vec::from_iter(
            task_indexes
                .into_iter()
                .filter_map(|index| results[index].next()),
        )
    }
}

#[derive(Clone)]
struct TaskHandle {
    mempool: Mempool,
    requests: mpsc::UnboundedSender<Request>,
    /// One permit for each byte that a queue can still take.
    queue_space: [Arc<Semaphore>; 2],
}

impl TaskHandle {
    fn start(context: impl Spawner + Clock, worker: Worker, max_queued_bytes: u32) -> Self {
        let (mempool, (requests, receiver)) = (worker.mempool.clone(), mpsc::unbounded_channel());
        context
            .dedicated()
            .spawn(|context| worker.run(context, receiver));
        Self {
            mempool,
            requests,
            queue_space: std::array::from_fn(|_| {
                Arc::new(Semaphore::new(max_queued_bytes as usize))
            }),
        }
    }

    async fn submit(
        &self,
        transactions: Vec<SignedTransaction>,
        origin: Origin,
    ) -> Vec<AdmissionResult> {
        let transaction_count = transactions.len();
        if transaction_count == 0 {
            return Vec::new();
        }
        let Some(queue_space) = self.reserve_queue_space(&transactions) else {
            return self
                .mempool
                .refuse_unknown(&transactions, &Refusal::MempoolFull {});
        };
        let (reply, results) = oneshot::channel();
        // A failed send drops `reply`, which the next line handles: the node is shutting down.
        let _ = self.requests.send(Request {
            transactions,
            origin,
            reply,
            queue_space,
        });
        results.await.unwrap_or_else(|_| {
            vec![AdmissionResult::Refused(Refusal::NotReady {}); transaction_count]
        })
    }

    fn reserve_queue_space(
        &self,
        transactions: &[SignedTransaction],
    ) -> Option<OwnedSemaphorePermit> {
        let byte_count: usize = transactions
            .iter()
            .map(|transaction| transaction.as_bytes().len())
            .sum();
        let semaphore = self.queue_space[select_queue_index(byte_count)].clone();
        semaphore
            .try_acquire_many_owned(byte_count.try_into().ok()?)
            .ok()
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
        self.queues[request.get_queue_index()].push_back(request);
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
        threads.spawn_job(move || {
            let (start_us, mut signature_us) = (wall_clock.now_us(), 0);
            let checked = mempool.check_batch(&list_transactions(&requests), |transactions| {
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
    fn answer_requests(&self, checks: CheckedRequests) -> u64 {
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
            // The caller may have disconnected; its transactions stay admitted.
            let _ = request
                .reply
                .send(results.by_ref().take(request.transactions.len()).collect());
        }
        let busy_us = (checks.signature_us / self.threads.thread_count() as u64)
            .saturating_add(checks.other_us / self.core_count);
        busy_us.saturating_mul(charged_percent) / 100
    }
}
