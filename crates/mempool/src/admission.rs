//! The task that admits transactions in batches, behind bounded queues.

use std::collections::VecDeque;
use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::{Clock, Spawner};
use meterchain_crypto::TransactionVerifier;
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_types::{Refusal, SignedTransaction};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::cpu_budget::CpuBudget;
use crate::{AdmissionResult, Mempool, Origin};

/// Requests of up to this encoded size have their own queue, so bulk traffic cannot delay them.
const SMALL_REQUEST_BYTES: usize = 4_096;
/// A batch takes requests from each queue until it has this many transactions from it for each thread.
const BATCH_SIZE: usize = 512;
/// A batch is not divided into smaller parts, whose signatures would cost more.
const MIN_PART_SIZE: usize = 256;
/// While the queues keep up, batches start this far apart. Verifying larger batches nearly halves
/// the cost of a signature.
const TICK: Duration = Duration::from_millis(8);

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

/// A handle to the admission task, which ends when the last handle is dropped.
#[derive(Clone)]
pub struct Admission {
    mempool: Mempool,
    requests: mpsc::UnboundedSender<Request>,
    /// One permit for each byte that a queue can still take.
    queue_space: [Arc<Semaphore>; 2],
}

impl Admission {
    /// Starts the task on a dedicated thread of `context`. Large batches are checked on half as
    /// many threads as `verifier` has, which execution does not share.
    pub fn start(
        context: impl Spawner + Clock,
        mempool: Mempool,
        verifier: TransactionVerifier,
        clocks: Clocks,
        config: AdmissionConfig,
    ) -> Self {
        let (requests, receiver) = mpsc::unbounded_channel();
        let budget = CpuBudget::new(config.max_busy_percent.get());
        let worker = Worker {
            mempool: mempool.clone(),
            core_count: verifier.thread_count() as u64,
            // Without more threads, the task's own checks everything.
            threads: WorkerPool::new(verifier.thread_count() / 2).unwrap_or_default(),
            verifier: verifier.with_calling_thread(),
            clocks,
            budget,
            queues: Default::default(),
        };
        context
            .dedicated()
            .spawn(|context| worker.run(context, receiver));
        let queue_space =
            std::array::from_fn(|_| Arc::new(Semaphore::new(config.max_queued_bytes as usize)));
        Self {
            mempool,
            requests,
            queue_space,
        }
    }

    /// Returns one answer for each of `transactions`, in order. If the queue is full, new
    /// transactions are refused at once with `mempool_full`.
    pub async fn submit(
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
    queues: [VecDeque<Request>; 2],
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
            while let Ok(request) = receiver.try_recv() {
                self.enqueue_request(request);
            }
            let requests = self.take_batch();
            let (start_time, has_backlog) = (clock.current(), !self.is_idle());
            let busy_us = self.answer_requests(requests);
            let elapsed = (clock.current().duration_since(start_time)).unwrap_or_default();
            let min_pause = match has_backlog {
                true => Duration::ZERO,
                false => TICK.saturating_sub(elapsed),
            };
            let pause = self
                .budget
                .charge_work(busy_us, self.clocks.wall.now_us())
                .max(min_pause);
            if !pause.is_zero() {
                clock.sleep(pause).await;
            }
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
            while transaction_count < BATCH_SIZE * self.threads.thread_count()
                && let Some(request) = queue.pop_front()
            {
                transaction_count += request.transactions.len();
                requests.push(request);
            }
        }
        requests
    }

    /// Returns the time to charge. Signature checks count in full, and the rest in proportion to the
    /// cores that it occupies. Admitted transactions are exempt, since the pool's windows bound them.
    fn answer_requests(&self, requests: Vec<Request>) -> u64 {
        let wall_clock = &self.clocks.wall;
        let start_us = wall_clock.now_us();
        self.mempool.set_time(start_us);
        let batch: Vec<_> = requests
            .iter()
            .flat_map(|request| {
                request
                    .transactions
                    .iter()
                    .map(|transaction| (transaction, request.origin))
            })
            .collect();
        let part_count = (batch.len() / MIN_PART_SIZE).clamp(1, self.threads.thread_count());
        let parts = self
            .threads
            .map(batch.chunks(batch.len().div_ceil(part_count)), |part| {
                let mut signature_us = 0;
                let checked = self.mempool.check_batch(part, |transactions| {
                    let start_us = wall_clock.now_us();
                    let verdicts = self.verifier.verify(transactions);
                    signature_us = wall_clock.now_us().saturating_sub(start_us);
                    verdicts
                });
                (part, checked, signature_us)
            });
        let (mut results, mut charged_count, mut signature_us) = (Vec::new(), batch.len(), 0);
        for (part, checked, part_signature_us) in parts {
            let (part_results, inserted_count) = self.mempool.commit_batch(part, checked);
            results.extend(part_results);
            charged_count -= inserted_count;
            signature_us = signature_us.max(part_signature_us);
        }
        let charged_percent = (charged_count * 100).div_ceil(batch.len()) as u64;
        let mut results = results.into_iter();
        for request in requests {
            drop(request.queue_space);
            // The caller may have disconnected; its transactions stay admitted.
            let _ = request
                .reply
                .send(results.by_ref().take(request.transactions.len()).collect());
        }
        let other_us = wall_clock
            .now_us()
            .saturating_sub(start_us)
            .saturating_sub(signature_us);
        let busy_us = signature_us
            .saturating_add(other_us.saturating_mul(part_count as u64) / self.core_count);
        busy_us.saturating_mul(charged_percent) / 100
    }
}
