//! Books the previous batch, queues arrivals and selects the next batch on a worker, while the
//! current batch executes.

use std::sync::Arc;
use std::time::Duration;

use meterchain_platform::WorkerPool;
use meterchain_types::timing::STEP_TIME;
use parking_lot::Mutex;

use super::{Batch, Candidate, ExecutedBatch, Queue, RemainingBudget, Selector};
use crate::cost::{CostLedger, Lane};

/// Selecting fewer candidates takes less time than waking a worker.
const MIN_LOOKAHEAD_COUNT: usize = 256;
/// A batch that was selected longer ago returns to its queue.
const MAX_LOOKAHEAD_AGE: Duration = STEP_TIME.saturating_mul(2);

/// Selects the transactions of one block.
pub struct Scheduler {
    state: Arc<Mutex<State>>,
    workers: WorkerPool,
}

struct State {
    selector: Selector,
    /// Set from the start of a batch until a worker starts to select the next, or the batch ends.
    request: Option<RemainingBudget>,
    /// The batch that a worker has selected.
    next_batch: Option<Batch>,
    /// The inputs that wait for the next selection, because `next_batch` does not need them.
    unsettled: Option<(ExecutedBatch, f64)>,
    arrivals: Vec<Candidate>,
}

impl State {
    /// Returns `next_batch` to its queue, and passes the deferred inputs to the selector.
    fn apply_deferred(&mut self) {
        if let Some(batch) = self.next_batch.take() {
            (self.selector.queues).restore_items(batch.queue, batch.items.into_iter());
        }
        if let Some((executed, used_share)) = self.unsettled.take() {
            self.selector.settle_batch(executed, used_share);
        }
        if !self.arrivals.is_empty() {
            (self.selector).push_candidates(std::mem::take(&mut self.arrivals));
        }
    }

    fn select_ahead(&mut self) {
        if let Some(room) = self.request.take() {
            self.apply_deferred();
            if self.selector.queues.count_lane(Lane::Light) >= MIN_LOOKAHEAD_COUNT {
                self.next_batch = self.selector.select_batch(&room);
            }
        }
    }

    /// Counts the deferred arrivals as light.
    fn count_lane(&self, lane: Lane) -> usize {
        let next_batch = (self.next_batch.iter()).find(|batch| batch.queue.get_lane() == lane);
        self.selector.queues.count_lane(lane)
            + next_batch.map_or(0, |batch| batch.items.len())
            + self.arrivals.len() * usize::from(lane == Lane::Light)
    }
}

impl Scheduler {
    /// Starts a block for one executing thread. Its runs are ordered by `ledger` and booked to it.
    pub fn new(ledger: CostLedger) -> Self {
        Self {
            state: Arc::new(Mutex::new(State {
                selector: Selector::new(ledger),
                request: None,
                next_batch: None,
                unsettled: None,
                arrivals: Vec::new(),
            })),
            workers: WorkerPool::inline(),
        }
    }

    /// Plans for `thread_count` executing threads. If they are several, it selects on `workers`.
    pub fn set_threads(&mut self, thread_count: usize, workers: &WorkerPool) {
        self.state.lock().selector.thread_count = thread_count.max(1);
        if thread_count > 1 {
            self.workers = workers.clone();
        }
    }

    /// Returns the number of waiting candidates in `lane`, without the parked ones.
    pub fn get_queued_count(&self, lane: Lane) -> usize {
        self.state.lock().count_lane(lane)
    }

    /// Returns whether candidates wait for the disk or the parent, so that [`Self::take_batch`] is worth calling
    /// again after a millisecond or two.
    pub fn has_delayed_candidates(&self) -> bool {
        self.state.lock().selector.has_delayed_candidates()
    }

    /// Returns the fuel that a block with a budget of `initial_fuel` must leave in the bucket for a
    /// heavy run that did not fit: what earlier blocks have left, and the heavy lane's unused share.
    pub fn get_reserved_fuel(&self, initial_fuel: u64, fuel_per_slot: u64) -> u64 {
        (self.state.lock().selector).get_reserved_fuel(initial_fuel, fuel_per_slot)
    }

    /// Queues each of `candidates` in its lane.
    pub fn push_candidates(&mut self, candidates: impl IntoIterator<Item = Candidate>) {
        let mut state = self.state.lock();
        state.arrivals.extend(candidates);
        if state.next_batch.is_none() {
            state.apply_deferred();
        }
    }

    /// Queues the waiting candidates of `other`, whose block was discarded.
    pub fn inherit_candidates(&mut self, other: Self) {
        let mut state = other.state.lock();
        state.apply_deferred();
        self.push_candidates(state.selector.take_candidates());
    }

    /// Returns what to run now, if anything. It goes to [`Self::settle_batch`] before the next call.
    pub fn take_batch(&mut self, room: &RemainingBudget) -> Option<Batch> {
        let mut state = self.state.lock();
        let is_recent =
            (state.selector.time_until_seal).abs_diff(room.time_until_seal) <= MAX_LOOKAHEAD_AGE;
        let mut batch = state.next_batch.take_if(|_| is_recent).or_else(|| {
            state.apply_deferred();
            state.selector.select_batch(room)
        })?;
        state.selector.prepare_start(&mut batch, room);
        if batch.queue == Queue::Proven && state.count_lane(Lane::Light) >= MIN_LOOKAHEAD_COUNT {
            state.request = Some(*room);
            let state = self.state.clone();
            (self.workers).spawn_urgent(move || state.lock().select_ahead());
        }
        Some(batch)
    }

    /// Does the work of the worker, which the inline pool drops.
    #[cfg(test)]
    pub(super) fn select_ahead(&self) {
        self.state.lock().select_ahead();
    }

    /// Books the runs of `executed`. `used_share` is the block's afterwards.
    pub fn settle_batch(&mut self, executed: ExecutedBatch, used_share: f64) {
        let mut state = self.state.lock();
        state.request = None;
        if state.next_batch.is_some() && executed.is_as_planned() {
            state.unsettled = Some((executed, used_share));
        } else {
            state.apply_deferred();
            state.selector.settle_batch(executed, used_share);
        }
    }
}

impl Drop for Scheduler {
    /// Leaves the last batch's accounts and the freeing of the queues to a worker.
    fn drop(&mut self) {
        let state = self.state.clone();
        self.workers.spawn_optional(move || {
            let mut state = state.lock();
            state.arrivals.clear();
            state.apply_deferred();
            state.selector.queues = Default::default();
        });
    }
}
