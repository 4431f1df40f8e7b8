//! Admits what blocks will take within a horizon, and refuses the rest.
//!
//! A *queue* has room while the age of its oldest call, plus its work divided by the rate at which
//! blocks take it, is within the horizon. Every call is admitted while the whole pool has room.
//! Otherwise two smaller queues decide, so that only those who cause a backlog are refused: that of
//! the call's action, and that of its sender if it has a backlog.
//! `journal/decisions/scheduling/admission-horizon.md` has the measurements.

mod cost;
mod overload_clock;
mod queue;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ahash::HashMap;
use meterchain_types::timing::SLOT;
use meterchain_types::{Name, Parameters, Refusal, SignedTransaction};

use self::cost::ActionKey;
pub(crate) use self::cost::{ActionCosts, Call};
use self::overload_clock::{OverloadClock, update_memory};
use self::queue::{Queue, Sample, Wait};

/// With the way to a leader and finality, this makes about 5 s.
const HORIZON_BLOCKS: f64 = 7.5;
/// A call is overdue if the block this many slots after its first possible one lacks it.
const OVERDUE_SLOT_COUNT: u64 = 2;
/// A sender's own pending work counts this much more for its calls, so that it leaves room for others.
const OWN_WORK_SURCHARGE: f64 = 0.25;
/// A sender with a backlog may always have this many pending, so that a call can pass one that is held back.
const MIN_SENDER_COUNT: u64 = 2;
/// Fewer senders with a backlog are limited by their own shares of a block, and not by its capacity.
const MIN_COMPETING_SENDER_COUNT: usize = 16;
/// A sender who has sent nothing lately may add this to the smallest horizon, however old others' calls are.
const LIGHT_BLOCKS: f64 = 0.5;
/// The part of its rate that a full shared queue keeps for senders who have sent nothing lately.
const RESERVE_SHARE: f64 = 0.25;
/// After this many blocks with refusals, the busiest senders get only the smallest horizon.
const PENALTY_BLOCKS: u8 = 4;
/// A sender's admissions count for one to two periods of this many slots.
const USAGE_PERIOD_SLOTS: u64 = 8;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// An action, and whether the calls are expensive.
type SharedKey = (ActionKey, bool);

#[derive(Default)]
struct SharedQueue {
    queue: Queue,
    /// Rises with each block before which it has refused a call, up to [`PENALTY_BLOCKS`], and otherwise falls.
    refusal_level: u8,
    refusal_memory: u8,
    has_refused: AtomicBool,
    /// The cost of the calls of light senders since the last block.
    light_cost: f64,
}

/// The pool's work, as a whole and in parts.
#[derive(Default)]
pub(crate) struct Queues {
    pool: Queue,
    /// The senders with a backlog.
    senders: HashMap<Name, Queue>,
    shared: HashMap<SharedKey, SharedQueue>,
    /// Whether the shared queues include the senders with a backlog.
    are_senders_competing: bool,
}

#[derive(Default)]
pub(crate) struct AdmissionControl {
    final_slot: u64,
    /// The next slot by this node's clock.
    clock_slot: u64,
    /// The extra slots that a transaction needs for its way to a leader.
    path_slots: u64,
    /// By how many slots the last block was later than usual, as when this node's replay falls behind.
    lag_slots: u64,
    overload: OverloadClock,
    /// The admissions under overload, in this period and the previous one.
    usage_counts: [HashMap<Name, u64>; 2],
    /// Whether any call was refused since the last block.
    has_refused: AtomicBool,
    costs: ActionCosts,
    queues: Queues,
}

impl AdmissionControl {
    pub fn new(final_slot: u64) -> Self {
        Self {
            final_slot,
            ..Self::default()
        }
    }

    pub fn get_clock_slot(&self) -> u64 {
        self.clock_slot
    }

    pub fn set_clock_slot(&mut self, slot: u64) {
        self.clock_slot = slot;
    }

    pub fn set_path_delay(&mut self, round_trip: Duration) {
        self.path_slots = (round_trip * 3 / 2).div_duration_f64(SLOT) as u64;
    }

    /// Returns the first slot whose block can hold a transaction that arrives now.
    fn get_first_slot(&self) -> u64 {
        self.clock_slot.max(self.final_slot + 1)
    }

    /// Describes `transaction`, which arrives now.
    pub fn describe_call(
        &self,
        transaction: &SignedTransaction,
        parameters: &Parameters,
        is_expensive: bool,
    ) -> Call {
        let arrival = (self.get_first_slot(), self.overload.total_blocks);
        Call::new(transaction, parameters, is_expensive, arrival)
    }

    fn classify_wait(&self, call: &Call) -> Wait {
        match self
            .final_slot
            .saturating_sub(call.first_slot + self.path_slots)
        {
            0 => Wait::InTransit,
            1..OVERDUE_SLOT_COUNT => Wait::Passed,
            _ => Wait::Overdue,
        }
    }

    /// Returns whether leaders should give the pending `call` a share in the order of arrival.
    pub fn is_overdue(&self, call: &Call) -> bool {
        self.classify_wait(call) == Wait::Overdue
    }

    /// Returns the blocks of work that any queue may hold: those on their way to finality, and half of one more.
    /// With less, blocks would run out of calls.
    fn count_min_blocks(&self) -> f64 {
        let transit_count = (self.get_first_slot() - self.final_slot)
            .saturating_sub(self.lag_slots)
            + self.path_slots;
        (transit_count as f64).min(HORIZON_BLOCKS) + 0.5
    }

    /// Returns whether [`Self::check_admission`] passes any call.
    pub fn has_room_for_all(&self) -> bool {
        let pool = &self.queues.pool;
        pool.is_shrinking() || pool.count_drain_blocks(0.0) <= self.count_min_blocks()
    }

    fn get_usage_count(&self, sender: &Name) -> u64 {
        self.usage_counts
            .iter()
            .filter_map(|counts| counts.get(sender))
            .sum()
    }

    /// Checks `call`, whose sender has `sender_count` pending ones.
    pub fn check_admission(&self, call: &Call, sender_count: u64) -> Result<(), Refusal> {
        let (account, shared) = (
            call.sender,
            self.queues.shared.get(&(call.action, call.is_expensive)),
        );
        let usage_count = sender_count.max(self.get_usage_count(&account));
        // A lasting overload shortens the horizon of busy senders, so that light ones find a short queue.
        let refusal_level = f64::from(shared.map_or(0, |shared| shared.refusal_level));
        let lightness = (usage_count as f64 + 1.0).powi(-2);
        let penalty = refusal_level / f64::from(PENALTY_BLOCKS) * (1.0 - lightness);
        let min_blocks = self.count_min_blocks();
        let has_room = |queue: &Queue, extra_cost| {
            let free_blocks = queue.count_free_blocks().min(call.lifetime_slots.into());
            let extra_blocks =
                ((free_blocks - min_blocks) * (1.0 - penalty)).max(lightness * LIGHT_BLOCKS);
            queue.count_drain_blocks(extra_cost) <= min_blocks + extra_blocks
        };
        let surcharge = OWN_WORK_SURCHARGE * sender_count as f64 * self.costs.estimate_cost(call);
        if self.has_room_for_all() || has_room(&self.queues.pool, surcharge) {
            return Ok(());
        }
        let has_own_room = match (self.queues.senders.get(&account), shared) {
            (Some(queue), _) => sender_count < MIN_SENDER_COUNT || has_room(queue, 0.0),
            (None, Some(shared)) => {
                has_room(&shared.queue, surcharge) || !has_room(&shared.queue, 0.0)
            }
            (None, None) => true,
        };
        let full_queue = shared.filter(|shared| {
            let has_reserve =
                usage_count == 0 && shared.light_cost < RESERVE_SHARE * shared.queue.get_rate();
            !has_reserve && !has_room(&shared.queue, 0.0)
        });
        let refusal = match full_queue {
            _ if !has_own_room => Refusal::PendingLimit { account },
            Some(_) => Refusal::MempoolFull {},
            None => return Ok(()),
        };
        full_queue
            .iter()
            .for_each(|shared| shared.has_refused.store(true, Ordering::Relaxed));
        self.has_refused.store(true, Ordering::Relaxed);
        Err(refusal)
    }

    /// Adds `call` to its queues, whether or not it was checked.
    pub fn record_arrival(&mut self, call: &Call) {
        let is_contended = self.overload.refusal_memory > 0
            || self.queues.are_senders_competing
            || !self.has_room_for_all();
        let usage_count = self.get_usage_count(&call.sender);
        let (cost, queues) = (self.costs.estimate_cost(call), &mut self.queues);
        self.overload.arrival_count += 1;
        queues.pool.add_cost(cost);
        if let Some(queue) = queues.senders.get_mut(&call.sender) {
            queue.add_cost(cost);
            if !queues.are_senders_competing {
                return;
            }
        }
        let shared = queues
            .shared
            .entry((call.action, call.is_expensive))
            .or_default();
        shared.queue.add_cost(cost);
        if is_contended {
            shared.light_cost += cost * f64::from(usage_count == 0);
            *self.usage_counts[0].entry(call.sender).or_default() += 1;
        }
    }

    /// Returns when the pool, or else the queue of `sender`, is expected to have room.
    pub fn compute_retry_delay(&self, sender: &Name) -> Duration {
        let queues = self
            .queues
            .senders
            .get(sender)
            .into_iter()
            .chain([&self.queues.pool]);
        let block_count = queues
            .map(|queue| {
                queue.count_drain_blocks(0.0)
                    - queue.count_free_blocks().max(self.count_min_blocks())
            })
            .fold(f64::INFINITY, f64::min);
        SLOT.mul_f64(
            block_count
                .ceil()
                .clamp(1.0, MAX_RETRY_DELAY.div_duration_f64(SLOT)),
        )
    }

    /// Moves to the final block of `slot`, which has included `included_count` of the pool's calls.
    pub fn record_block(&mut self, slot: u64, block_costs: ActionCosts, included_count: u64) {
        if slot / USAGE_PERIOD_SLOTS != self.final_slot / USAGE_PERIOD_SLOTS {
            self.usage_counts[1] = std::mem::take(&mut self.usage_counts[0]);
        }
        let slot_count = slot.saturating_sub(std::mem::replace(&mut self.final_slot, slot));
        let previous_lag_slots = self.lag_slots;
        self.lag_slots =
            (self.clock_slot).saturating_sub(slot + OVERDUE_SLOT_COUNT + self.path_slots);
        // The block that a pause has interrupted keeps its slot.
        let pause_slots = self.lag_slots.saturating_sub(previous_lag_slots + 1);
        let slot_count = slot_count + 2 * pause_slots;
        let has_refused = std::mem::take(self.has_refused.get_mut());
        (self.overload).record_block(slot_count, included_count, has_refused);
        self.costs.add_block(block_costs);
    }

    /// Returns the queues after that block, which has taken `included` and left `pending`.
    pub fn measure_queues<'a>(
        &self,
        included: impl Iterator<Item = &'a Call>,
        pending: impl Iterator<Item = &'a Call> + Clone,
        get_sender_count: impl Fn(&Name) -> u64,
    ) -> Queues {
        let mut pool = Sample::default();
        pool.is_saturated |= self.overload.refusal_memory > 0;
        let mut shared = HashMap::<SharedKey, Sample>::default();
        let mut senders = HashMap::<Name, Sample>::default();
        for call in pending.clone() {
            if self.classify_wait(call) > Wait::InTransit
                && !senders.contains_key(&call.sender)
                && get_sender_count(&call.sender) >= MIN_SENDER_COUNT
            {
                senders.insert(call.sender, Sample::default());
            }
        }
        let are_competing = senders.len() >= MIN_COMPETING_SENDER_COUNT
            || self.queues.are_senders_competing
                && self
                    .queues
                    .shared
                    .values()
                    .any(|shared| shared.refusal_level > 0);
        let calls = (included.map(|call| (call, true))).chain(pending.map(|call| (call, false)));
        for (call, is_included) in calls {
            let own = senders.get_mut(&call.sender);
            let shared = (own.is_none() || are_competing)
                .then(|| shared.entry((call.action, call.is_expensive)).or_default());
            let (wait, cost) = (self.classify_wait(call), self.costs.estimate_cost(call));
            let age_blocks = self.overload.total_blocks - call.overload_blocks;
            for sample in [Some(&mut pool), own, shared].into_iter().flatten() {
                match is_included {
                    true => sample.record_taken(wait, cost, self.lag_slots > 0),
                    false => sample.record_left(wait, cost, age_blocks),
                }
            }
        }
        let (previous, weight) = (&self.queues, self.overload.last_weight);
        let senders = senders.into_iter().map(|(sender, sample)| {
            let queue = previous.senders.get(&sender).copied().unwrap_or_default();
            (sender, queue.apply_sample(&sample, weight).saturate())
        });
        let idle = SharedQueue::default();
        let shared = shared.into_iter().map(|(key, mut sample)| {
            let previous = previous.shared.get(&key).unwrap_or(&idle);
            let refusal_level = match previous.has_refused.load(Ordering::Relaxed) {
                true => PENALTY_BLOCKS.min(previous.refusal_level + 1),
                false => previous.refusal_level.saturating_sub(1),
            };
            let refusal_memory = update_memory(
                previous.refusal_memory,
                previous.has_refused.load(Ordering::Relaxed),
            );
            sample.is_saturated |= refusal_memory > 0;
            let queue = SharedQueue {
                queue: previous
                    .queue
                    .apply_sample(&sample.exclude_held_calls(), weight),
                refusal_level,
                refusal_memory,
                ..SharedQueue::default()
            };
            (key, queue)
        });
        Queues {
            pool: previous.pool.apply_sample(&pool, weight),
            senders: senders.collect(),
            shared: shared.collect(),
            are_senders_competing: are_competing,
        }
    }

    /// Takes the result of [`Self::measure_queues`], and returns the previous queues.
    pub fn replace_queues(&mut self, queues: Queues) -> Queues {
        tracing::debug!(
            slot = self.final_slot,
            min_blocks = self.count_min_blocks(),
            overload_weight = self.overload.last_weight,
            sender_queue_count = queues.senders.len(),
            pool = ?queues.pool,
            "measured the queues"
        );
        std::mem::replace(&mut self.queues, queues)
    }
}
