//! Decides which transactions a leader runs next. `docs/internals/mempool.md` explains the lanes.
//!
//! A candidate that this block will not run is dropped, and its holder offers it to the next leader.

mod batch;
mod limits;
mod parking;

use std::time::Duration;

use ahash::{HashMap, HashSet};
use meterchain_chain::{AbandonReason, RunStatus};
use meterchain_types::Name;
use meterchain_types::timing::STEP_TIME;

pub use self::batch::{Batch, Candidate, ExecutedBatch};
use self::batch::{Item, Run};
use self::limits::{
    Reputation, UNLIMITED_TIME_UNTIL_SEAL, compute_heavy_limit, has_time_for_suspect,
    may_await_parent,
};
use self::parking::{DiskWaitQueue, MAX_PARK_COUNT};
use crate::cost::{
    ActionKey, Charge, CostClass, CostLedger, Costs, Forecast, Group, Lane, MAX_LIGHT_COST_NS,
    MIN_RECORDED_NS, compute_byte_cost_ns, get_action_key,
};
use crate::fair_queue::FairQueue;

const MAX_BATCH_COUNT: usize = 1_024;
/// A sender's light runs beyond this usage count as [`Share::Excess`].
const SENDER_SHARE_NS: u64 = 25_000_000;
/// The limit of [`Share::Heavy`], [`Share::Excess`], the uncharged lane and overruns together, in time
/// and as a fraction of the block's budgets. Voters at half of the leader's speed finish in time.
const MAX_RESTRICTED_NS: u64 = 200_000_000;
const MAX_RESTRICTED_FRACTION: f64 = 0.5;
const MAX_UNCHARGED_NS: u64 = 5_000_000;
const MAX_UNCHARGED_FRACTION: f64 = 0.01;
/// The limit of the uncharged lane's abandoned light runs, which no voter replays.
const MAX_UNCHARGED_TRIAL_NS: u64 = 24_000_000;
/// Unproven and heavy candidates get one part in this many, even while proven ones wait.
const MIN_SHARE_DIVISOR: u64 = 8;
/// Once light runs have overrun by this much in a block, suspects get no light run.
const MAX_SUSPECT_OVERRUN_NS: u64 = 20_000_000;
/// Once light runs that voters must replay have overrun by this much, their action gets no light
/// run, nor does an unproven one. No single sender reaches it, since it is suspect earlier.
const MAX_OVERRUN_NS: u64 = 160_000_000;
/// Once light runs of [`MIN_RECORDED_NS`] or more have cost this much in a block, a sender with
/// [`FREQUENT_SENDER_NS`] of them gets no light run. It bounds a group that stays below every other limit.
const MAX_LONG_RUNS_NS: u64 = 100_000_000;
const FREQUENT_SENDER_NS: u64 = 1_000_000;
/// The disk reads in progress beyond which only [`Share::Proven`] runs start: 32 ms at 3,000 IOPS.
const MAX_READ_COUNT: u64 = 96;
const MAX_PROVEN_READ_COUNT: u64 = 256;

/// What the block has left.
#[derive(Clone, Copy, Debug)]
pub struct RemainingBudget {
    /// The time until the seal is due.
    pub time_until_seal: Duration,
    /// Whether this node has finalized the block's parent. A long run would delay that.
    pub is_parent_final: bool,
    /// The largest used fraction of any of the block's budgets.
    pub used_share: f64,
    /// The fuel that the validity rules still allow.
    pub remaining_fuel: u64,
    /// The bytes that the validity rules still allow.
    pub remaining_bytes: u64,
    /// The size of the largest transaction that the links are expected to carry.
    pub max_transaction_bytes: u64,
    /// The same for a deployment.
    pub max_deployment_bytes: u64,
}

/// The lanes, with the light one divided by [`CostClass`] and the uncharged one by the runs' limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Queue {
    Proven,
    Unproven,
    Heavy,
    Uncharged,
    UnchargedHeavy,
}

impl Queue {
    const ALL: [Self; 5] = [
        Self::Proven,
        Self::Unproven,
        Self::Heavy,
        Self::Uncharged,
        Self::UnchargedHeavy,
    ];

    fn get_lane(self) -> Lane {
        match self {
            Self::Proven | Self::Unproven => Lane::Light,
            Self::Heavy => Lane::Heavy,
            Self::Uncharged | Self::UnchargedHeavy => Lane::Uncharged,
        }
    }
}

/// The part of the block that a batch is counted in: that of its [`Queue`], or `Excess`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Share {
    Proven,
    Unproven,
    /// Light runs of senders that have used [`SENDER_SHARE_NS`].
    Excess,
    Heavy,
    Uncharged,
    UnchargedHeavy,
}

/// The candidates for one block, and what each sender and lane has used of it.
pub struct Scheduler {
    ledger: CostLedger,
    queues: Queues,
    parking_lot: DiskWaitQueue,
    /// The time of the latest [`Self::take_batch`].
    time_until_seal: Duration,
    /// By [`Share`].
    used_ns: [u64; 6],
    used_fractions: [f64; 6],
    /// The cost of the abandoned runs of [`Queue::Uncharged`], which `used_ns` omits.
    uncharged_trial_ns: u64,
    /// The cost of the light runs of at least [`MIN_RECORDED_NS`].
    long_runs_ns: u64,
    /// The cost of the light runs that overran.
    overrun_ns: u64,
    /// The part of it that is in the block, in all and by action.
    included_overrun_ns: u64,
    action_overrun_ns: HashMap<ActionKey, u64>,
    /// The senders whose heavy runs were rejected, by action.
    rejected_senders: HashMap<ActionKey, HashSet<Name>>,
    /// Set when a heavy run needed more fuel than the block has left. The unused fuel then
    /// accumulates for it in the bucket.
    is_out_of_fuel: bool,
    /// The fuel of the heavy runs in the block.
    heavy_fuel: u64,
    is_awaiting_parent: bool,
    /// Whether this block had a final parent while every heavy run could get unlimited time.
    has_started_early: bool,
}

#[derive(Default)]
struct Queues {
    items: [FairQueue<Item>; Queue::ALL.len()],
    /// The candidates so far from each producer. Producers take turns among equal candidates.
    holder_counts: HashMap<Name, u64>,
}

impl Queues {
    fn push_candidate(&mut self, costs: &Costs, lane: Lane, candidate: Candidate) {
        let forecast = costs.accounts.get_forecast(&candidate.transaction);
        let queue = match lane {
            Lane::Light if forecast.standing == CostClass::Proven => Queue::Proven,
            Lane::Light => Queue::Unproven,
            Lane::Heavy => Queue::Heavy,
            Lane::Uncharged => match Lane::classify_size(&candidate.transaction) {
                Lane::Light => Queue::Uncharged,
                _ => Queue::UnchargedHeavy,
            },
        };
        self.push_to_queue(costs, queue, forecast, candidate);
    }

    fn push_uncharged_heavy(&mut self, costs: &Costs, candidate: Candidate) {
        let forecast = costs.accounts.get_forecast(&candidate.transaction);
        self.push_to_queue(costs, Queue::UnchargedHeavy, forecast, candidate);
    }

    fn push_to_queue(
        &mut self,
        costs: &Costs,
        queue: Queue,
        forecast: Forecast,
        candidate: Candidate,
    ) {
        if costs.stall_debts.is_postponed(&candidate.transaction) {
            return;
        }
        let estimate = forecast.estimate_cost(&candidate.transaction, queue.get_lane(), costs.slot);
        let sender = candidate.transaction.sender;
        let rank = self.holder_counts.entry(candidate.holder).or_default();
        *rank += 1;
        let item = Item {
            candidate,
            estimate_ns: estimate.cost_ns,
            park_count: 0,
        };
        self.items[queue as usize].push(sender, estimate, *rank, item);
    }
}

impl Scheduler {
    /// Starts a block, whose runs are ordered by `ledger` and booked to it.
    pub fn new(ledger: CostLedger) -> Self {
        Self {
            ledger,
            queues: Queues::default(),
            parking_lot: DiskWaitQueue::default(),
            time_until_seal: Duration::ZERO,
            used_ns: Default::default(),
            used_fractions: Default::default(),
            uncharged_trial_ns: 0,
            long_runs_ns: 0,
            overrun_ns: 0,
            included_overrun_ns: 0,
            action_overrun_ns: HashMap::default(),
            rejected_senders: HashMap::default(),
            is_out_of_fuel: false,
            heavy_fuel: 0,
            is_awaiting_parent: false,
            has_started_early: false,
        }
    }

    /// Returns the number of waiting candidates in `lane`, without the parked ones.
    pub fn get_queued_count(&self, lane: Lane) -> usize {
        let queues = Queue::ALL.into_iter().zip(&self.queues.items);
        (queues.filter(|(queue, _)| queue.get_lane() == lane))
            .map(|(_, items)| items.get_item_count())
            .sum()
    }

    /// Returns whether candidates wait for the disk or the parent, so that [`Self::take_batch`] is worth calling
    /// again after a millisecond or two.
    pub fn has_delayed_candidates(&self) -> bool {
        self.parking_lot.get_read_count() > 0
            || self.is_awaiting_parent && self.get_queued_count(Lane::Heavy) > 0
    }

    /// Returns the fuel that a block with a budget of `initial_fuel` must leave in the bucket for a
    /// heavy run that did not fit: what earlier blocks have left, and the heavy lane's unused share.
    pub fn get_reserved_fuel(&self, initial_fuel: u64, fuel_per_slot: u64) -> u64 {
        let light_fuel = fuel_per_slot - fuel_per_slot / MIN_SHARE_DIVISOR;
        match self.is_out_of_fuel {
            true => initial_fuel.saturating_sub(light_fuel + self.heavy_fuel),
            false => 0,
        }
    }

    /// Queues each of `candidates` in its lane.
    pub fn push_candidates(&mut self, candidates: impl IntoIterator<Item = Candidate>) {
        let costs = self.ledger.read_costs();
        for candidate in candidates {
            let lane = costs.select_lane(&candidate.transaction);
            self.queues.push_candidate(&costs, lane, candidate);
        }
    }

    /// Queues the waiting candidates of `other`, whose block was discarded.
    pub fn inherit_candidates(&mut self, other: Self) {
        let queued = (other.queues.items.into_iter())
            .flat_map(|mut items| std::iter::from_fn(move || items.pop()));
        let items = other.parking_lot.into_items().chain(queued);
        self.push_candidates(items.map(|item| item.candidate));
    }

    /// Returns what to run now, if anything. Batches go to [`Self::settle_batch`] in the same order.
    pub fn take_batch(&mut self, room: &RemainingBudget) -> Option<Batch> {
        self.time_until_seal = room.time_until_seal;
        self.is_awaiting_parent = !room.is_parent_final && may_await_parent(room.time_until_seal);
        self.has_started_early |=
            room.is_parent_final && room.time_until_seal >= UNLIMITED_TIME_UNTIL_SEAL;
        let mut batch = self.select_batch(room)?;
        let debts = &self.ledger.read_costs().stall_debts;
        let is_slot_start =
            batch.queue == Queue::Heavy && room.time_until_seal >= UNLIMITED_TIME_UNTIL_SEAL;
        batch.slow_contracts = debts.list_slow_contracts(is_slot_start);
        let is_proven = batch.queue == Queue::Proven;
        batch.assumes_slowest_code = debts.is_group_slow(Group::Unlimited, is_proven);
        batch.are_limited_contracts_slow = debts.is_group_slow(Group::All, is_proven);
        Some(batch)
    }

    fn select_batch(&mut self, room: &RemainingBudget) -> Option<Batch> {
        if let Some(batch) = self.take_parked_batch(room) {
            return Some(batch);
        }
        let [proven_ns, unproven_ns, excess_ns, heavy_ns, ..] = self.used_ns;
        let is_owed = |used_ns: u64| used_ns * (MIN_SHARE_DIVISOR - 1) <= proven_ns;
        let sources = [
            (Queue::Heavy, Share::Heavy, is_owed(heavy_ns)),
            (Queue::Unproven, Share::Unproven, is_owed(unproven_ns)),
            (Queue::Proven, Share::Proven, true),
            (Queue::Unproven, Share::Unproven, true),
            (Queue::Heavy, Share::Heavy, heavy_ns <= excess_ns),
            (Queue::Proven, Share::Excess, true),
            (Queue::Unproven, Share::Excess, true),
            (Queue::Heavy, Share::Heavy, true),
            (Queue::Uncharged, Share::Uncharged, true),
            (Queue::UnchargedHeavy, Share::UnchargedHeavy, true),
        ];
        let mut sources = sources.into_iter().filter(|(_, _, is_due)| *is_due);
        sources.find_map(|(queue, share, _)| match queue {
            Queue::Proven | Queue::Unproven => self.take_light_batch(queue, share, room),
            Queue::Uncharged => self.take_uncharged_batch(room),
            Queue::Heavy | Queue::UnchargedHeavy => self.take_heavy_batch(queue, share, room),
        })
    }

    fn is_exhausted(&self, share: Share) -> bool {
        let [
            _,
            _,
            excess_ns,
            heavy_ns,
            mut uncharged_ns,
            uncharged_heavy_ns,
        ] = self.used_ns;
        let [_, _, excess, heavy, mut uncharged, uncharged_heavy] = self.used_fractions;
        // One heavy run must not close the uncharged lane for the light calls that arrive after it.
        let counts_heavy_runs = share != Share::Uncharged;
        if counts_heavy_runs {
            uncharged_ns += uncharged_heavy_ns;
            uncharged += uncharged_heavy;
        }
        let is_restricted_exhausted =
            excess_ns + heavy_ns + uncharged_ns + self.included_overrun_ns >= MAX_RESTRICTED_NS
                || excess + heavy + uncharged >= MAX_RESTRICTED_FRACTION
                || counts_heavy_runs && self.is_out_of_fuel;
        match share {
            Share::Proven | Share::Unproven => false,
            Share::Excess | Share::Heavy => is_restricted_exhausted,
            Share::Uncharged | Share::UnchargedHeavy => {
                is_restricted_exhausted
                    || uncharged_ns >= MAX_UNCHARGED_NS
                    || uncharged >= MAX_UNCHARGED_FRACTION
            }
        }
    }

    fn take_parked_batch(&mut self, room: &RemainingBudget) -> Option<Batch> {
        let due = self.parking_lot.take_due(room.time_until_seal);
        let (queue, share) = due
            .first()
            .map(|(parked, _)| (parked.queue, parked.share))?;
        let mut costs = self.ledger.write_costs();
        let items = due.into_iter().map(|(parked, disk_ns)| {
            let sender = parked.item.candidate.transaction.sender;
            costs.accounts.record_disk_time(sender, disk_ns);
            self.queues.items[queue as usize].correct_cost(&sender, 0, disk_ns);
            self.used_ns[share as usize] += disk_ns;
            parked.item
        });
        let items = items.collect();
        Some(Batch::new(queue, share, MAX_PROVEN_READ_COUNT, room, items))
    }

    fn take_light_batch(
        &mut self,
        queue: Queue,
        share: Share,
        room: &RemainingBudget,
    ) -> Option<Batch> {
        let max_read_count = match share {
            Share::Proven => MAX_PROVEN_READ_COUNT,
            _ => MAX_READ_COUNT,
        }
        .saturating_sub(self.parking_lot.get_read_count());
        let (costs, is_exhausted) = (self.ledger.read_costs(), self.is_exhausted(share));
        let is_in_share =
            |_: &Item, used_ns| (used_ns > SENDER_SHARE_NS) == (share == Share::Excess);
        let exceeds_long_run_limit =
            share != Share::Excess && self.long_runs_ns >= MAX_LONG_RUNS_NS;
        let (mut items, mut batch_ns) = (Vec::new(), 0);
        while max_read_count > 0
            && items.len() < MAX_BATCH_COUNT
            && batch_ns < STEP_TIME.as_nanos() as u64
            && let Some(item) = self.queues.items[queue as usize].pop_if(is_in_share)
        {
            if is_exhausted {
                continue;
            }
            // Only long runs in this block can have changed the standing of a proven candidate.
            if queue == Queue::Proven && self.overrun_ns == 0 && !exceeds_long_run_limit {
                batch_ns += item.estimate_ns;
                items.push(item);
                continue;
            }
            let transaction = &item.candidate.transaction;
            let forecast = costs.accounts.get_forecast(transaction);
            let action_overrun_ns = self.action_overrun_ns.get(&get_action_key(transaction));
            let is_light = match forecast.standing {
                CostClass::Proven => action_overrun_ns.is_none_or(|time| *time < MAX_OVERRUN_NS),
                CostClass::Unproven => self.included_overrun_ns < MAX_OVERRUN_NS,
                CostClass::Suspect => {
                    self.overrun_ns < MAX_SUSPECT_OVERRUN_NS
                        && !self.is_awaiting_parent
                        && has_time_for_suspect(room.time_until_seal)
                }
            };
            if is_light
                && !(exceeds_long_run_limit && forecast.sender_used_ns >= FREQUENT_SENDER_NS)
            {
                batch_ns += forecast.light_cost_ns;
                items.push(item);
            } else {
                let sender = &transaction.sender;
                self.queues.items[queue as usize].correct_cost(sender, item.estimate_ns, 0);
                (self.queues).push_candidate(&costs, Lane::Heavy, item.candidate);
            }
        }
        (!items.is_empty()).then(|| Batch::new(queue, share, max_read_count, room, items))
    }

    /// A sender's past rejections do not bound its next one, so each call starts with a light run.
    fn take_uncharged_batch(&mut self, room: &RemainingBudget) -> Option<Batch> {
        let (queue, share) = (Queue::Uncharged, Share::Uncharged);
        let max_read_count = MAX_READ_COUNT.saturating_sub(self.parking_lot.get_read_count());
        if max_read_count == 0
            || self.is_awaiting_parent
            || self.is_exhausted(share)
            || self.uncharged_trial_ns >= MAX_UNCHARGED_TRIAL_NS
        {
            return None;
        }
        let costs = self.ledger.read_costs();
        loop {
            let item = self.queues.items[queue as usize].pop()?;
            let forecast = costs.accounts.get_forecast(&item.candidate.transaction);
            if forecast.standing != CostClass::Suspect || has_time_for_suspect(room.time_until_seal)
            {
                return Some(Batch::new(queue, share, max_read_count, room, vec![item]));
            }
            self.queues.push_uncharged_heavy(&costs, item.candidate);
        }
    }

    fn take_heavy_batch(
        &mut self,
        queue: Queue,
        share: Share,
        room: &RemainingBudget,
    ) -> Option<Batch> {
        let limit = compute_heavy_limit(
            room.time_until_seal,
            room.remaining_fuel,
            Reputation::default(),
        )
        .filter(|_| !self.is_exhausted(share) && !self.is_awaiting_parent)?;
        let costs = self.ledger.read_costs();
        let is_too_large = |candidate: &Candidate| {
            let max_bytes = match candidate.is_deployment {
                true => room.max_deployment_bytes,
                false => room.max_transaction_bytes,
            };
            candidate.transaction.as_bytes().len() as u64 > max_bytes
        };
        loop {
            let item = self.queues.items[queue as usize].pop_if(|item, _| {
                let byte_count = item.candidate.transaction.as_bytes().len() as u64;
                // A transaction that does not fit would close the block for the light lane too.
                compute_byte_cost_ns(byte_count) / 1_000 <= limit.elapsed_us
                    && byte_count <= room.remaining_bytes / 3 * 2
                    || is_too_large(&item.candidate)
            })?;
            let transaction = &item.candidate.transaction;
            if is_too_large(&item.candidate) || costs.stall_debts.is_postponed(transaction) {
                continue;
            }
            let forecast = costs.accounts.get_forecast(transaction);
            if queue == Queue::Heavy
                && let Some(senders) = self.rejected_senders.get(&get_action_key(transaction))
                && (costs.accounts).is_mostly_rejected(transaction, senders.len())
            {
                self.queues.items[queue as usize].correct_cost(
                    &transaction.sender,
                    item.estimate_ns,
                    0,
                );
                self.queues.push_uncharged_heavy(&costs, item.candidate);
            } else if !forecast.is_suspended {
                return Some(Batch {
                    reputation: Reputation {
                        is_suspect: forecast.standing == CostClass::Suspect,
                        trust: costs
                            .get_trust(&item.candidate.transaction, !self.has_started_early),
                        has_stalled: costs.stall_debts.is_contract_slow(&transaction.contract),
                    },
                    ..Batch::new(queue, share, u64::MAX, room, vec![item])
                });
            }
        }
    }

    /// Books the runs of `executed`. `used_share` is the block's afterwards.
    pub fn settle_batch(&mut self, mut executed: ExecutedBatch, used_share: f64) {
        let batch = &mut executed.batch;
        for item in batch.items.drain(executed.reached_count..).rev() {
            let sender = item.candidate.transaction.sender;
            self.queues.items[batch.queue as usize].restore_item(&sender, item.estimate_ns, item);
        }
        self.used_fractions[batch.share as usize] += (used_share - batch.start_share).max(0.0);
        let ledger = self.ledger.clone();
        let mut costs = ledger.write_costs();
        for run in &executed.runs {
            self.settle_run(&mut costs, &executed, run);
        }
    }

    fn settle_run(&mut self, costs: &mut Costs, executed: &ExecutedBatch, run: &Run) {
        let (batch, status, cost_ns) = (&executed.batch, run.report.status, run.cost_ns);
        let item = &batch.items[run.report.index];
        let (transaction, is_light) = (
            &item.candidate.transaction,
            batch.queue.get_lane() == Lane::Light,
        );
        let (is_overrun, items) = (
            cost_ns >= MAX_LIGHT_COST_NS,
            &mut self.queues.items[batch.queue as usize],
        );
        items.correct_cost(&transaction.sender, item.estimate_ns, cost_ns);
        match (batch.queue, status) {
            (Queue::Uncharged, RunStatus::Abandoned(_)) => self.uncharged_trial_ns += cost_ns,
            _ => self.used_ns[batch.share as usize] += cost_ns,
        }
        let planned_draw_ns = costs.record_draw(transaction, run.report.cost);
        if is_light && batch.share != Share::Excess && cost_ns >= MIN_RECORDED_NS {
            self.long_runs_ns += cost_ns;
        }
        if is_light && is_overrun {
            self.overrun_ns += cost_ns;
        }
        if is_light && is_overrun && status == RunStatus::Included && batch.share != Share::Excess {
            self.included_overrun_ns += cost_ns;
            *self
                .action_overrun_ns
                .entry(get_action_key(transaction))
                .or_default() += cost_ns;
        }
        if run.is_rejected && batch.queue == Queue::Heavy {
            let senders = self.rejected_senders.entry(get_action_key(transaction));
            senders.or_default().insert(transaction.sender);
        }
        if batch.share == Share::Heavy && status == RunStatus::Included {
            self.heavy_fuel += run.report.cost.fuel;
        }
        // Such a transaction must keep its position until the bucket holds its fuel.
        if status == RunStatus::Abandoned(AbandonReason::TrialFuel) && executed.is_limited_by_budget
        {
            self.is_out_of_fuel = true;
            return;
        }
        let is_stopped = matches!(
            status,
            RunStatus::Abandoned(AbandonReason::RealTimeStop | AbandonReason::DepletedLimit)
        );
        // A run that was cut short early says nothing about its action.
        if status == RunStatus::Included || run.is_rejected || is_overrun {
            let is_lost = is_overrun && (is_stopped || run.is_rejected);
            let is_too_slow = status == RunStatus::Abandoned(AbandonReason::RealTimeStop);
            costs.record_run(
                transaction,
                Charge {
                    cost_ns,
                    is_lost,
                    is_too_slow,
                    is_paid: status == RunStatus::Included && !run.is_rejected,
                    is_trial: matches!(status, RunStatus::Abandoned(_)) && !is_stopped,
                    planned_draw_ns,
                },
            );
        }
        match status {
            RunStatus::Abandoned(AbandonReason::PageMiss) if item.park_count < MAX_PARK_COUNT => {
                let item = Item {
                    candidate: item.candidate.clone(),
                    estimate_ns: 0,
                    park_count: item.park_count,
                };
                let (origin, read_count) = (
                    (batch.queue, batch.share),
                    run.report.cost.started_read_count,
                );
                (self.parking_lot).park_item(item, origin, read_count, self.time_until_seal);
            }
            RunStatus::Abandoned(_) if is_light => {
                (self.queues).push_candidate(costs, Lane::Heavy, item.candidate.clone());
            }
            RunStatus::Abandoned(_) if batch.queue == Queue::Uncharged => {
                (self.queues).push_uncharged_heavy(costs, item.candidate.clone());
            }
            RunStatus::RejectionShareExhausted => {
                if let Some(error_code) = run.report.error_code {
                    costs.record_excess_rejection(transaction, error_code, run.report.cost.fuel);
                }
                // The sender's other transactions in this block go last.
                items.correct_cost(&transaction.sender, 0, MAX_RESTRICTED_NS);
            }
            _ => {}
        }
    }
}
