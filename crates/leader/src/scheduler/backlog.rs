//! The senders that get a part of each batch outside the fair order: a third, or two thirds for
//! cheap overdue calls, whose wait the admission can bound only if they run nearly in order.
//!
//! The fair order puts every leftover on the busiest senders. Their transactions would wait for ever
//! under overload, and would otherwise end up in batches of their own, which one thread executes
//! while the others idle (`journal/decisions/node/parallel-selection.md`).

use std::cmp::Reverse;

use ahash::HashMap;

use super::batch::Item;
use super::{SENDER_SHARE_NS, Share};
use crate::cost::MAX_LIGHT_COST_NS;
use crate::fair_queue::{FairQueue, FlowId};

/// A sender that has had this many waiting transactions is busy for the rest of the block.
const MIN_BUSY_COUNT: usize = 16;
/// The backlogs get one part for this many in the fair order.
const FAIR_PART_COUNT: u64 = 2;
/// With the cheap overdue calls, they get this many parts for one in the fair order.
const OVERDUE_PART_COUNT: u64 = 2;
/// The mean of a proven action is at most this.
const MAX_CHEAP_NS: u64 = MAX_LIGHT_COST_NS / 2;
/// One sender's part of a batch does not shrink beyond this many threads. The busiest sender bounds
/// the speed-up before that, so a smaller part would only defer its transactions.
const MAX_THREAD_COUNT: usize = 8;
/// The number of runs over which a sender's cost is averaged.
const MEAN_RUN_COUNT: u64 = 16;

struct Backlog {
    is_busy: bool,
    /// The arrival index of its latest overdue item.
    overdue_index: Option<u64>,
    /// The recent cost of its runs. An action's estimate would let a sender of slow calls fill a batch.
    mean_ns: u64,
    run_count: u64,
}

#[derive(Default)]
pub(super) struct Backlogs(HashMap<FlowId, Backlog>);

impl Backlogs {
    /// Takes the latest item of `flow`, with its arrival index if it is overdue.
    pub fn record_arrival(
        &mut self,
        items: &FairQueue<Item>,
        flow: FlowId,
        overdue_index: Option<u64>,
        is_parallel: bool,
    ) {
        let is_busy = is_parallel && items.get_flow_length(flow) >= MIN_BUSY_COUNT;
        if is_busy || overdue_index.is_some() {
            let backlog = self.0.entry(flow).or_insert(Backlog {
                is_busy,
                overdue_index,
                mean_ns: items.get_used_ns(flow).min(MAX_LIGHT_COST_NS),
                run_count: 0,
            });
            backlog.is_busy |= is_busy;
            backlog.overdue_index = backlog.overdue_index.max(overdue_index);
        }
    }

    pub fn record_run(&mut self, flow: FlowId, cost_ns: u64) {
        if let Some(backlog) = self.0.get_mut(&flow) {
            let count = MEAN_RUN_COUNT.min(backlog.run_count + 1);
            backlog.mean_ns = (backlog.mean_ns * (count - 1)).saturating_add(cost_ns) / count;
            backlog.run_count = count;
        }
    }

    /// Orders the backlogs for one batch: the overdue ones by age, with their holders in turn, and
    /// then the others by length, because the longest takes the most time on its one thread.
    pub fn start_turn(
        &self,
        items: &FairQueue<Item>,
        thread_count: usize,
        has_excess_time: bool,
    ) -> BacklogTurn {
        let mut claims = Vec::from_iter(self.0.iter().filter_map(|(&flow, backlog)| {
            let item = items.peek_flow(flow)?;
            let arrival_index = item.arrival_index;
            let last_index = match backlog.is_busy {
                true => u64::MAX,
                false => backlog.overdue_index?,
            };
            let priority = match Some(arrival_index) <= backlog.overdue_index {
                true => (item.candidate.first_slot, item.overdue_rank),
                false => (u64::MAX, u64::MAX - items.get_flow_length(flow) as u64),
            };
            (arrival_index <= last_index).then_some(Claim {
                flow,
                priority,
                last_index,
                cheap_overdue_index: (backlog.overdue_index)
                    .filter(|_| backlog.mean_ns < MAX_CHEAP_NS),
                mean_ns: backlog.mean_ns,
                is_measured: backlog.run_count > 0,
                taken_ns: 0,
            })
        }));
        claims.sort_unstable_by_key(|claim| Reverse((claim.priority, claim.flow)));
        BacklogTurn {
            claims,
            taken_ns: 0,
            restricted_ns: 0,
            thread_count: (thread_count.min(MAX_THREAD_COUNT) as u64).max(FAIR_PART_COUNT),
            has_excess_time,
        }
    }
}

/// One sender's part in a [`BacklogTurn`].
struct Claim {
    flow: FlowId,
    /// The lowest goes first.
    priority: (u64, u64),
    /// Items with a higher arrival index stay in the fair order.
    last_index: u64,
    /// Items up to this arrival index are cheap and overdue.
    cheap_overdue_index: Option<u64>,
    mean_ns: u64,
    /// Whether `mean_ns` is from runs in this block.
    is_measured: bool,
    taken_ns: u64,
}

/// The backlogs' part of one batch.
pub(super) struct BacklogTurn {
    /// The first is at the end.
    claims: Vec<Claim>,
    taken_ns: u64,
    /// The part of `taken_ns` that is not cheap and overdue.
    restricted_ns: u64,
    thread_count: u64,
    /// Whether the block has time left for [`Share::Excess`].
    has_excess_time: bool,
}

impl BacklogTurn {
    /// Removes the items that are due once the batch holds `fair_ns` in the fair order. No sender
    /// gets more than one thread executes meanwhile.
    pub fn take_items(&mut self, items: &mut FairQueue<Item>, fair_ns: u64) -> Vec<Item> {
        let (mut taken, mut deferred) = (Vec::new(), Vec::new());
        while let Some(claim) = self.claims.last_mut() {
            let share = match items.get_used_ns(claim.flow) > SENDER_SHARE_NS {
                true => Share::Excess,
                false => Share::Proven,
            };
            let Some(item) = items.peek_flow(claim.flow).filter(|item| {
                item.arrival_index <= claim.last_index
                    && (share == Share::Proven || self.has_excess_time)
            }) else {
                self.claims.pop();
                continue;
            };
            let cost_ns = item.estimate_ns.max(claim.mean_ns);
            let is_restricted = Some(item.arrival_index) > claim.cheap_overdue_index;
            // A sender's first item needs no room if it is cheap, or if it tells whether the others are.
            let is_exempt = claim.taken_ns == 0 && !(is_restricted && claim.is_measured);
            let required_ns = if is_exempt { 0 } else { cost_ns };
            let other_ns = fair_ns + self.taken_ns - claim.taken_ns;
            if claim.taken_ns + required_ns > other_ns / self.thread_count {
                deferred.extend(self.claims.pop());
            } else if is_restricted && self.restricted_ns + required_ns > fair_ns / FAIR_PART_COUNT
                || self.taken_ns + required_ns > fair_ns * OVERDUE_PART_COUNT
            {
                break;
            } else {
                claim.taken_ns += cost_ns;
                self.taken_ns += cost_ns;
                self.restricted_ns += cost_ns * u64::from(is_restricted);
                taken.extend((items.pop_flow(claim.flow)).map(|item| Item { share, ..item }));
            }
        }
        self.claims.extend(deferred.into_iter().rev());
        taken
    }
}
