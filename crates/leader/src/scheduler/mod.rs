//! Decides which transactions a leader runs next. `docs/mempool.md` explains the lanes.

mod misfits;

use std::time::Duration;

use ahash::HashMap;
use meterchain_chain::{BlockBuilder, BlockUsage, RunReport, RunStatus};
use meterchain_metering::{AbandonReason, TrialLimit};
use meterchain_types::{
    BlockEntry, LocalFault, Name, Outcome, SLOT_DURATION_US, SignedTransaction, get_encoded_length,
};

use self::misfits::Misfits;
use crate::cost::{
    CostLedger, Lane, MAX_LIGHT_COST_NS, compute_byte_cost_ns, compute_cost_ns,
    compute_entry_cost_ns, compute_fuel,
};
use crate::fair_queue::FairQueue;

/// The real time is generous, because it includes preemption and a few disk reads.
const LIGHT_TRIAL: TrialLimit = TrialLimit {
    fuel: compute_fuel(MAX_LIGHT_COST_NS),
    elapsed_us: 5 * MAX_LIGHT_COST_NS / 1_000,
    ..TrialLimit::NONE
};
const MAX_BATCH_COUNT: usize = 1_024;
/// The estimated cost of a block's first batch, whose use of the budget sizes the later ones.
const FIRST_BATCH_NS: u64 = 2_000_000;
/// This share of the budget is available at once and the rest evenly over the slot, so that a
/// backlog cannot fill the block before the slot's later transactions arrive.
const INITIAL_SHARE: f64 = 0.25;
/// No transaction starts outside the light lane once those lanes have cost this much. Voters at half
/// of the leader's speed still finish by the seal.
const MAX_HEAVY_NS: u64 = 200_000_000;
/// The heavy lane gets this fraction of a block even while light transactions wait.
const MIN_HEAVY_DIVISOR: u64 = 8;
/// The heavy lane may use this share of the budget before it stops starting transactions.
const MAX_HEAVY_SHARE: f64 = 0.5;
/// The uncharged lane stops at the first of these two limits.
const MAX_UNCHARGED_NS: u64 = 5_000_000;
const MAX_UNCHARGED_SHARE: f64 = 0.01;
/// Heavy transactions must have been replayed by the voters this long before the seal.
const SEAL_MARGIN: Duration = Duration::from_millis(30);
/// A block's first heavy transaction is not abandoned for its time if the seal is at least this far
/// away. Otherwise the longest valid transactions would never run, and slow ones would never pay.
const UNLIMITED_TIME_UNTIL_SEAL: Duration = Duration::from_millis(300);
/// A class whose unbilled time exceeds [`MAX_HEAVY_NS`] starts no earlier than this before the seal,
/// so that it cannot use up the lane before the other producers' transactions have arrived.
const UNBILLED_TIME_UNTIL_SEAL: Duration = Duration::from_millis(350);
/// A run's time is unbilled beyond this multiple of its receipt's cost, which leaves room for preemption.
const BILLED_TIME_FACTOR: u64 = 4;
/// Unbilled time is spent on cache misses or disk reads, which can take a voter several times longer
/// than the leader. In a run that voters replay, it counts this many times against [`MAX_HEAVY_NS`].
const UNBILLED_REPLAY_FACTOR: u64 = 8;
/// A shorter window abandons a slow run instead of failing it.
const MIN_SLOW_STOP: Duration = Duration::from_millis(135);
const MIN_HEAVY_WINDOW: Duration = Duration::from_millis(5);

/// A transaction that is offered to the block.
#[derive(Clone, Debug)]
pub struct Candidate {
    /// The transaction.
    pub transaction: SignedTransaction,
    /// The producer whose mempool holds it.
    pub holder: Name,
    /// Whether its signatures are known to be valid.
    pub is_verified: bool,
}

/// What the block has left.
#[derive(Clone, Copy, Debug)]
pub struct BlockRoom {
    /// The time until the seal is due.
    pub time_until_seal: Duration,
    /// The largest used fraction of any of the block's budgets.
    pub used_share: f64,
    /// The fuel that the validity rules still allow.
    pub remaining_fuel: u64,
    /// The bytes that the validity rules still allow.
    pub remaining_bytes: u64,
}

/// Candidates of one lane, to be run in one call of the builder.
pub struct Batch {
    /// The limit for each run.
    trial: TrialLimit,
    lane: Lane,
    start_share: f64,
    is_limited_by_budget: bool,
    items: Vec<Queued>,
}

struct Queued {
    candidate: Candidate,
    estimate_ns: u64,
}

impl Batch {
    /// Returns the candidates.
    pub fn iter_candidates(&self) -> impl Iterator<Item = &Candidate> {
        self.items.iter().map(|item| &item.candidate)
    }

    /// Keeps the candidates that `predicate` accepts, which may modify them.
    pub fn retain_candidates(&mut self, mut predicate: impl FnMut(&mut Candidate) -> bool) {
        self.items.retain_mut(|item| predicate(&mut item.candidate));
    }

    /// Runs the candidates, whose signatures must be valid, until `should_stop` returns true. It
    /// needs no access to the scheduler, so it can be called on another thread.
    pub fn execute(
        mut self,
        builder: &mut BlockBuilder,
        _time_until_seal: Duration,
        should_stop: impl FnMut(BlockUsage) -> bool,
    ) -> Result<ExecutedBatch, LocalFault> {
        let transactions = self.order_transactions(builder);
        let report = builder.execute_batch(&transactions, self.trial, should_stop)?;
        Ok(ExecutedBatch {
            reached_count: transactions.len() - report.remaining.len(),
            entries: report.entries.to_vec(),
            runs: report.runs,
            batch: self,
        })
    }

    /// Puts the candidates in the order that suits `builder`, and returns their transactions.
    fn order_transactions(&mut self, builder: &BlockBuilder) -> Vec<SignedTransaction> {
        let transactions = self.items.iter().map(|item| &item.candidate.transaction);
        if let Some(order) = builder.space_senders(transactions) {
            let mut items: Vec<_> = self.items.drain(..).map(Some).collect();
            self.items
                .extend(order.into_iter().filter_map(|index| items[index].take()));
        }
        let candidates = self.iter_candidates();
        candidates
            .map(|candidate| candidate.transaction.clone())
            .collect()
    }
}

/// The measurements of [`Batch::execute`].
pub struct ExecutedBatch {
    batch: Batch,
    reached_count: usize,
    runs: Vec<RunReport>,
    entries: Vec<BlockEntry>,
}

impl ExecutedBatch {
    /// Returns every run, in order.
    pub fn get_runs(&self) -> &[RunReport] {
        &self.runs
    }

    /// Returns the candidates that the builder reached. The others go back into the queue.
    pub fn iter_reached(&self) -> impl Iterator<Item = &Candidate> {
        self.batch.iter_candidates().take(self.reached_count)
    }
}

/// The candidates for one block, and what each sender and lane has used of it.
pub struct Scheduler {
    ledger: CostLedger,
    queues: [FairQueue<Queued>; Lane::ALL.len()],
    /// The candidates so far from each producer. Producers take turns among equal candidates.
    holder_counts: HashMap<Name, u64>,
    used_ns: [u64; Lane::ALL.len()],
    used_shares: [f64; Lane::ALL.len()],
    /// The unbilled time of the runs outside the light lane that are in the block.
    replayed_unbilled_ns: u64,
    light_estimate_ns: u64,
    /// The fuel that the light lane is expected to use in the rest of this block.
    reserved_light_fuel: u64,
    /// Set when the next heavy transaction needs more fuel than the block has left. The unused fuel
    /// then accumulates for it in the bucket.
    is_heavy_blocked: bool,
    misfits: Misfits,
}

impl Scheduler {
    /// Starts a block. The estimates come from the final blocks that `ledger` has seen.
    pub fn new(ledger: CostLedger) -> Self {
        let light_fuel = ledger.read_costs().history.get_recent_light_fuel();
        Self {
            ledger,
            queues: Default::default(),
            holder_counts: HashMap::default(),
            used_ns: Default::default(),
            used_shares: Default::default(),
            replayed_unbilled_ns: 0,
            light_estimate_ns: 0,
            reserved_light_fuel: light_fuel.saturating_add(light_fuel / 4),
            is_heavy_blocked: false,
            misfits: Misfits::default(),
        }
    }

    /// Returns the number of waiting candidates in `lane`.
    pub fn get_queued_count(&self, lane: Lane) -> usize {
        self.queues[lane as usize].get_item_count()
    }

    /// Queues each of `candidates` in its lane.
    pub fn push_candidates(&mut self, candidates: impl IntoIterator<Item = Candidate>) {
        self.push_to_lane(Lane::Light, candidates);
    }

    fn push_to_lane(&mut self, lane: Lane, candidates: impl IntoIterator<Item = Candidate>) {
        let costs = self.ledger.read_costs();
        for candidate in candidates {
            let lane = match lane {
                Lane::Light => costs.select_lane(&candidate.transaction),
                lane => lane,
            };
            let estimate = costs.estimate_cost(&candidate.transaction, lane);
            let sender = candidate.transaction.sender;
            let rank = self.holder_counts.entry(candidate.holder).or_default();
            *rank += 1;
            let item = Queued {
                candidate,
                estimate_ns: estimate.cost_ns,
            };
            self.queues[lane as usize].push(sender, estimate, *rank, item);
        }
    }

    /// Queues the waiting candidates of `other`, whose block was discarded.
    pub fn inherit_candidates(&mut self, other: Self) {
        for (lane, mut queue) in Lane::ALL.into_iter().zip(other.queues) {
            self.push_to_lane(lane, std::iter::from_fn(|| Some(queue.pop()?.candidate)));
        }
    }

    /// Returns what to run now, if anything. Each batch goes to [`Self::settle_batch`] before the next call.
    pub fn take_batch(&mut self, room: &BlockRoom) -> Option<Batch> {
        let remaining = room.time_until_seal.as_micros() as f64 / SLOT_DURATION_US as f64;
        let free_share = 1.0 - (1.0 - INITIAL_SHARE) * remaining.min(1.0) - room.used_share;
        if free_share <= 0.0 {
            return None;
        }
        let [light_ns, heavy_ns, _] = self.used_ns;
        let heavy_batch = (heavy_ns.saturating_mul(MIN_HEAVY_DIVISOR - 1) <= light_ns)
            .then(|| self.take_heavy_batch(Lane::Heavy, room))
            .flatten();
        heavy_batch
            .or_else(|| self.take_light_batch(room, free_share))
            .or_else(|| self.take_heavy_batch(Lane::Heavy, room))
            .or_else(|| self.take_heavy_batch(Lane::Uncharged, room))
    }

    fn take_light_batch(&mut self, room: &BlockRoom, free_share: f64) -> Option<Batch> {
        let max_ns = match self.used_shares[Lane::Light as usize] {
            0.0 => FIRST_BATCH_NS,
            used => (self.light_estimate_ns as f64 * free_share / used) as u64,
        };
        let (mut items, mut batch_ns) = (Vec::new(), 0);
        while items.len() < MAX_BATCH_COUNT
            && batch_ns <= max_ns
            && let Some(item) = self.pop_fitting(Lane::Light, |_| true)
        {
            batch_ns += item.estimate_ns;
            items.push(item);
        }
        (!items.is_empty()).then_some(Batch {
            trial: LIGHT_TRIAL,
            lane: Lane::Light,
            start_share: room.used_share,
            is_limited_by_budget: false,
            items,
        })
    }

    fn take_heavy_batch(&mut self, lane: Lane, room: &BlockRoom) -> Option<Batch> {
        let [_, heavy_ns, uncharged_ns] = self.used_ns;
        let [_, heavy_share, uncharged_share] = self.used_shares;
        let other_ns = heavy_ns.saturating_add(uncharged_ns);
        // A voter starts a transaction when the leader has finished it.
        let window = room.time_until_seal.saturating_sub(SEAL_MARGIN) / 2;
        let replay_margin_ns =
            (self.replayed_unbilled_ns).saturating_mul(UNBILLED_REPLAY_FACTOR - 1);
        if self.is_heavy_blocked
            || other_ns.saturating_add(replay_margin_ns) >= MAX_HEAVY_NS
            || heavy_share + uncharged_share >= MAX_HEAVY_SHARE
            || window < MIN_HEAVY_WINDOW
            || (lane == Lane::Uncharged
                && (uncharged_ns >= MAX_UNCHARGED_NS || uncharged_share >= MAX_UNCHARGED_SHARE))
        {
            return None;
        }
        let window_ns = match other_ns {
            0 if room.time_until_seal >= UNLIMITED_TIME_UNTIL_SEAL => u64::MAX,
            _ => window.as_nanos() as u64,
        };
        let item = self.pop_fitting(lane, |item| {
            let byte_count = item.candidate.transaction.as_bytes().len();
            // A transaction that does not fit would close the block for the light lane too.
            compute_byte_cost_ns(byte_count) <= window_ns
                && byte_count as u64 <= room.remaining_bytes / 3 * 2
                && (item.estimate_ns <= MAX_HEAVY_NS
                    || room.time_until_seal <= UNBILLED_TIME_UNTIL_SEAL)
        })?;
        let budget_fuel = (room.remaining_fuel.saturating_sub(self.reserved_light_fuel))
            .max(room.remaining_fuel / MIN_HEAVY_DIVISOR * u64::from(other_ns == 0));
        // A run that has drawn cannot be abandoned, so its fuel must fit at half of the usual speed.
        let window_fuel = compute_fuel(window_ns / 2);
        Some(Batch {
            trial: TrialLimit {
                fuel: budget_fuel.min(window_fuel),
                elapsed_us: window_ns / 1_000,
                slow_stop_us: window.max(MIN_SLOW_STOP).as_micros() as u64,
            },
            lane,
            start_share: room.used_share,
            is_limited_by_budget: budget_fuel <= window_fuel,
            items: vec![item],
        })
    }

    /// Removes the next item of `lane` if it `fits`. Items that are expected to be misfits move to
    /// their lane without a run.
    fn pop_fitting(&mut self, lane: Lane, fits: impl Fn(&Queued) -> bool) -> Option<Queued> {
        loop {
            let item = self.queues[lane as usize].pop_if(&fits)?;
            match self.misfits.predict_lane(&item.candidate.transaction) {
                Some(other) if other as usize > lane as usize => {
                    self.push_to_lane(other, [item.candidate]);
                }
                _ => return Some(item),
            }
        }
    }

    /// Accounts for the runs of `executed`. `used_share` is the block's afterwards.
    pub fn settle_batch(&mut self, executed: ExecutedBatch, used_share: f64) {
        let ExecutedBatch {
            mut batch,
            reached_count,
            runs,
            entries,
        } = executed;
        for item in batch.items.drain(reached_count..).rev() {
            let sender = item.candidate.transaction.sender;
            self.queues[batch.lane as usize].restore_item(&sender, item.estimate_ns, item);
        }
        let mut entries = entries.iter();
        for run in &runs {
            let entry = (run.status == RunStatus::Included).then(|| entries.next());
            self.settle_run(&batch, run, entry.flatten());
        }
        self.used_shares[batch.lane as usize] += (used_share - batch.start_share).max(0.0);
        if batch.lane == Lane::Light {
            self.light_estimate_ns += batch.items.iter().map(|item| item.estimate_ns).sum::<u64>();
        }
    }

    fn settle_run(&mut self, batch: &Batch, run: &RunReport, entry: Option<&BlockEntry>) {
        let Queued {
            candidate,
            estimate_ns,
        } = &batch.items[run.index];
        let (lane, transaction) = (batch.lane, &candidate.transaction);
        let byte_count = entry.map_or(0, get_encoded_length);
        let bill_ns = entry.map_or(0, |entry| entry.receipt.cpu_us.saturating_mul(1_000));
        let cost_ns = compute_cost_ns(run.cost.fuel, run.cost.elapsed_ns.max(bill_ns), byte_count);
        self.used_ns[lane as usize] = self.used_ns[lane as usize].saturating_add(cost_ns);
        self.queues[lane as usize].correct_cost(&transaction.sender, *estimate_ns, cost_ns);
        // Such a transaction must keep its position until the bucket holds its fuel.
        let is_blocked = run.status == RunStatus::Abandoned(AbandonReason::TrialFuel)
            && batch.is_limited_by_budget;
        if lane == Lane::Light {
            self.reserved_light_fuel = self.reserved_light_fuel.saturating_sub(run.cost.fuel);
        } else if !is_blocked {
            let billed_ns = entry.map_or(0, compute_entry_cost_ns);
            let unbilled_ns = cost_ns.saturating_sub(billed_ns.saturating_mul(BILLED_TIME_FACTOR));
            if unbilled_ns > MAX_LIGHT_COST_NS {
                self.ledger.record_unbilled_time(transaction, unbilled_ns);
                self.replayed_unbilled_ns += entry.map_or(0, |_| unbilled_ns);
            }
        }
        let is_rejected = run.status == RunStatus::RejectionShareExhausted
            || entry.is_some_and(|entry| entry.receipt.outcome() == Outcome::Rejected);
        let is_abandoned = matches!(run.status, RunStatus::Abandoned(_));
        let proper_lane = match lane {
            Lane::Light if is_abandoned || cost_ns / 1_000 > LIGHT_TRIAL.elapsed_us => Lane::Heavy,
            Lane::Heavy if is_rejected => Lane::Uncharged,
            lane => lane,
        };
        self.misfits.record_run(
            transaction,
            (proper_lane != lane).then_some(proper_lane),
            cost_ns,
        );
        // An overdue run is in the block. If it costs every leader its view, it must not be offered for ever.
        let is_stopped = run.status == RunStatus::Abandoned(AbandonReason::RealTimeStop);
        match run.status {
            _ if is_stopped => {}
            RunStatus::Abandoned(_) if lane == Lane::Light => {
                self.push_to_lane(Lane::Heavy, [candidate.clone()]);
            }
            RunStatus::Abandoned(_) => self.is_heavy_blocked = is_blocked,
            RunStatus::RejectionShareExhausted => {
                (self.ledger).record_excess_rejection(transaction, run.cost.fuel);
                // The sender's other transactions in this block go last.
                self.queues[lane as usize].correct_cost(&transaction.sender, 0, MAX_HEAVY_NS);
            }
            _ => {}
        }
    }
}
