//! Decides which transactions a leader runs next. `docs/internals/mempool.md` explains the lanes.
//!
//! A candidate that this block will not run is dropped, and its holder offers it to the next leader.

mod backlog;
mod batch;
mod limits;
mod lookahead;
mod parking;
mod queues;
mod settlement;
#[cfg(test)]
mod tests;

use std::time::Duration;

use ahash::{HashMap, HashSet};
use meterchain_types::Name;
use meterchain_types::timing::STEP_TIME;

use self::batch::Item;
pub use self::batch::{Batch, Candidate, ExecutedBatch};
use self::limits::{
    Reputation, UNLIMITED_TIME_UNTIL_SEAL, compute_heavy_limit, has_time_for_suspect,
    may_await_parent,
};
pub use self::lookahead::Scheduler;
use self::parking::DiskWaitQueue;
use self::queues::Queues;
use crate::cost::{
    ActionKey, CostClass, CostLedger, Costs, Group, Lane, compute_byte_cost_ns, get_action_key,
};

/// The most candidates in a batch for each executing thread, and in all.
const MAX_BATCH_COUNT_PER_THREAD: usize = 1_024;
const MAX_BATCH_COUNT: usize = 4_096;
/// Senders with a backlog get their part of a batch after each group of up to this many in the fair order.
const INTERLEAVING_PERIOD: usize = 32;
/// A sender's light runs beyond this usage count as [`Share::Excess`].
const SENDER_SHARE_NS: u64 = 25_000_000;
/// The limit of [`Share::Heavy`], [`Share::Excess`], the uncharged lane and overruns together, in real time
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
    /// The bytes that the validity rules and the links still allow.
    pub remaining_bytes: u64,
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

/// The part of the block that a run is counted in: that of its [`Queue`], or `Excess`.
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
struct Selector {
    ledger: CostLedger,
    queues: Queues,
    parking_lot: DiskWaitQueue,
    /// The threads that execute a batch, and how many of them the latest full one kept busy.
    thread_count: usize,
    parallelism: f64,
    /// The time of the latest [`Self::select_batch`].
    time_until_seal: Duration,
    /// By [`Share`]. Runs that overlap divide their time between them.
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

impl Selector {
    fn new(ledger: CostLedger) -> Self {
        Self {
            ledger,
            queues: Queues::default(),
            parking_lot: DiskWaitQueue::default(),
            thread_count: 1,
            parallelism: 1.0,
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

    fn has_delayed_candidates(&self) -> bool {
        self.parking_lot.get_read_count() > 0
            || self.is_awaiting_parent && self.queues.count_lane(Lane::Heavy) > 0
    }

    fn get_reserved_fuel(&self, initial_fuel: u64, fuel_per_slot: u64) -> u64 {
        let light_fuel = fuel_per_slot - fuel_per_slot / MIN_SHARE_DIVISOR;
        match self.is_out_of_fuel {
            true => initial_fuel.saturating_sub(light_fuel + self.heavy_fuel),
            false => 0,
        }
    }

    fn push_candidates(&mut self, candidates: Vec<Candidate>) {
        let costs = self.ledger.read_costs();
        (self.queues).push_candidates(&costs, candidates, self.thread_count > 1);
    }

    fn take_candidates(&mut self) -> Vec<Candidate> {
        let parked = std::mem::take(&mut self.parking_lot).into_items();
        let items = parked.chain(std::mem::take(&mut self.queues).into_items());
        items.map(|item| item.candidate).collect()
    }

    /// Sets the fields of `batch` that depend on the time at which it starts.
    fn prepare_start(&self, batch: &mut Batch, room: &RemainingBudget) {
        batch.start_share = room.used_share;
        let costs = self.ledger.read_costs();
        batch.max_draw_fuel = costs.max_draw_fuel;
        let debts = &costs.stall_debts;
        let is_slot_start =
            batch.queue == Queue::Heavy && room.time_until_seal >= UNLIMITED_TIME_UNTIL_SEAL;
        batch.slow_contracts = debts.list_slow_contracts(is_slot_start);
        let is_proven = batch.queue == Queue::Proven;
        batch.assumes_slowest_code = debts.is_group_slow(Group::Unlimited, is_proven);
        batch.are_limited_contracts_slow = debts.is_group_slow(Group::All, is_proven);
    }

    fn select_batch(&mut self, room: &RemainingBudget) -> Option<Batch> {
        self.time_until_seal = room.time_until_seal;
        self.is_awaiting_parent = !room.is_parent_final && may_await_parent(room.time_until_seal);
        self.has_started_early |=
            room.is_parent_final && room.time_until_seal >= UNLIMITED_TIME_UNTIL_SEAL;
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
        let queue = due.first()?.0.queue;
        let mut costs = self.ledger.write_costs();
        let items = due.into_iter().map(|(parked, disk_ns)| {
            let item = parked.item;
            (costs.accounts).record_disk_time(item.candidate.transaction.sender, disk_ns);
            self.queues.items[queue as usize].correct_cost(item.flow, 0, disk_ns);
            self.used_ns[item.share as usize] += disk_ns;
            item
        });
        Some(Batch::new(queue, MAX_PROVEN_READ_COUNT, items.collect()))
    }

    /// Takes about a step's candidates of `share` in the fair order, and between them those of the
    /// senders with a backlog.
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
        if max_read_count == 0 {
            return None;
        }
        let ledger = self.ledger.clone();
        let (costs, is_exhausted) = (ledger.read_costs(), self.is_exhausted(share));
        let is_in_share =
            |_: &Item, used_ns| (used_ns > SENDER_SHARE_NS) == (share == Share::Excess);
        let max_count = MAX_BATCH_COUNT.min(MAX_BATCH_COUNT_PER_THREAD * self.thread_count);
        let max_ns = STEP_TIME.mul_f64(self.parallelism).as_nanos() as u64;
        // The last step is left to the fair order, since what it does not reach waits for a slot.
        let is_interleaved = queue == Queue::Proven && room.time_until_seal > STEP_TIME;
        let (mut items, mut batch_ns, mut fair_ns) = (Vec::new(), 0, 0);
        let (mut backlog_turn, mut is_drained) = (None, false);
        while !is_drained && items.len() < max_count && batch_ns < max_ns {
            // A budget can cut the batch after a few items, so its first groups are smaller.
            let group_size = (items.len() / 4).clamp(1, INTERLEAVING_PERIOD);
            let group_end = max_count.min(items.len() + group_size);
            while items.len() < group_end && batch_ns < max_ns {
                let Some(item) = self.queues.items[queue as usize].pop_if(is_in_share) else {
                    is_drained = true;
                    break;
                };
                if !is_exhausted {
                    let item = Item { share, ..item };
                    let cost_ns = self.add_light_item(&costs, queue, item, &mut items);
                    (batch_ns, fair_ns) = (batch_ns + cost_ns, fair_ns + cost_ns);
                }
            }
            if is_interleaved && fair_ns > 0 {
                let has_excess_time = !self.is_exhausted(Share::Excess);
                let turn = backlog_turn.get_or_insert_with(|| {
                    (self.queues).start_backlog_turn(self.thread_count, has_excess_time)
                });
                for item in self.queues.take_backlog(turn, fair_ns) {
                    batch_ns += self.add_light_item(&costs, queue, item, &mut items);
                }
            }
        }
        (!items.is_empty()).then(|| Batch::new(queue, max_read_count, items))
    }

    /// Appends `item` to `items` and returns its estimate, or else moves it to the heavy lane.
    fn add_light_item(
        &mut self,
        costs: &Costs,
        queue: Queue,
        item: Item,
        items: &mut Vec<Item>,
    ) -> u64 {
        let exceeds_long_run_limit =
            item.share != Share::Excess && self.long_runs_ns >= MAX_LONG_RUNS_NS;
        // Only long runs in this block can have changed the standing of a proven candidate.
        if queue == Queue::Proven && self.overrun_ns == 0 && !exceeds_long_run_limit {
            return items.push_mut(item).estimate_ns;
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
                    && has_time_for_suspect(self.time_until_seal)
            }
        };
        if is_light && !(exceeds_long_run_limit && forecast.sender_used_ns >= FREQUENT_SENDER_NS) {
            items.push(item);
            return forecast.light_cost_ns;
        }
        self.queues.items[queue as usize].correct_cost(item.flow, item.estimate_ns, 0);
        (self.queues).push_candidate(costs, Lane::Heavy, item.candidate);
        0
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
                let items = vec![Item { share, ..item }];
                return Some(Batch::new(queue, max_read_count, items));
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
        loop {
            let item = self.queues.items[queue as usize].pop_if(|item, _| {
                let byte_count = item.candidate.transaction.as_bytes().len() as u64;
                // A transaction that does not fit would close the block for the light lane too.
                compute_byte_cost_ns(byte_count) / 1_000 <= limit.elapsed_us
                    && byte_count <= room.remaining_bytes / 3 * 2
            })?;
            let transaction = &item.candidate.transaction;
            if costs.stall_debts.is_postponed(transaction) {
                continue;
            }
            let forecast = costs.accounts.get_forecast(transaction);
            if queue == Queue::Heavy
                && let Some(senders) = self.rejected_senders.get(&get_action_key(transaction))
                && (costs.accounts).is_mostly_rejected(transaction, senders.len())
            {
                self.queues.items[queue as usize].correct_cost(item.flow, item.estimate_ns, 0);
                self.queues.push_uncharged_heavy(&costs, item.candidate);
            } else if !forecast.is_suspended {
                let reputation = Reputation {
                    is_suspect: forecast.standing == CostClass::Suspect,
                    trust: costs.get_trust(&item.candidate.transaction, !self.has_started_early),
                    has_stalled: costs.stall_debts.is_contract_slow(&transaction.contract),
                };
                let mut batch = Batch::new(queue, u64::MAX, vec![Item { share, ..item }]);
                batch.reputation = reputation;
                return Some(batch);
            }
        }
    }
}
