//! Limits the share of real time for which slow draws make blocks late.
//!
//! A run that has drawn may wait for the disk for seconds, because ending it would cancel its draw.
//! Its action's next calls then wait before they run, which no outcome of theirs can influence.

use ahash::HashMap;
use meterchain_chain::RunCost;
use meterchain_metering::{MAX_DRAW_OVERRUN_US, MAX_DRAW_WAIT_US};
use meterchain_types::{ErrorCode, Name, Transaction};

use super::{ActionKey, get_action_key};
use crate::timing::SLOT;

const SLOT_NS: u64 = SLOT.as_nanos() as u64;
/// An action counts as slow for this many blocks after its latest slow draw.
const SLOW_BLOCK_COUNT: u64 = 256;

/// The delay that each account has caused. Each final block repays `REPAID_NS` of it.
#[derive(Default)]
struct Debts<const REPAID_NS: u64, const MAX_NS: u64>(HashMap<Name, u64>);

impl<const REPAID_NS: u64, const MAX_NS: u64> Debts<REPAID_NS, MAX_NS> {
    fn add_delay(&mut self, name: Name, delay_ns: u64) {
        *self.0.entry(name).or_default() += delay_ns;
    }

    /// Adds a debt that lasts for [`SLOW_BLOCK_COUNT`] blocks, which limits the gain from cancelled draws.
    fn add_suspension(&mut self, name: Name) {
        self.0.insert(name, MAX_NS + SLOW_BLOCK_COUNT * REPAID_NS);
    }

    fn is_exceeded(&self, name: &Name) -> bool {
        self.0.get(name).is_some_and(|debt_ns| *debt_ns > MAX_NS)
    }

    fn apply_block(&mut self) {
        reduce_values(&mut self.0, REPAID_NS);
    }
}

/// Subtracts `amount` from each of `values`, and removes those that reach 0.
fn reduce_values<K>(values: &mut HashMap<K, u64>, amount: u64) {
    values.retain(|_, value| {
        *value = value.saturating_sub(amount);
        *value > 0
    });
}

/// Each entry took over [`MAX_DRAW_OVERRUN_US`] of real time, which bounds their number.
#[derive(Default)]
pub(crate) struct SlowDraws {
    /// The blocks for which each action still counts as slow.
    actions: HashMap<ActionKey, u64>,
    /// The same for a wait of [`MAX_DRAW_WAIT_US`].
    overdue_actions: HashMap<ActionKey, u64>,
    /// One sender can use an eighth of its contract's share.
    senders: Debts<{ SLOT_NS / 16 }, SLOT_NS>,
    contracts: Debts<{ SLOT_NS / 2 }, { 4 * SLOT_NS }>,
}

impl SlowDraws {
    /// Books a run of `transaction` that has drawn, or that has delayed a replay.
    pub fn record_run(
        &mut self,
        transaction: &Transaction,
        cost: RunCost,
        error_code: Option<ErrorCode>,
    ) {
        if cost.waited_ns <= MAX_DRAW_OVERRUN_US * 1_000 {
            return;
        }
        (self.actions).insert(get_action_key(transaction), SLOW_BLOCK_COUNT);
        let delay_ns = cost.waited_ns.min(MAX_DRAW_WAIT_US * 1_000);
        self.senders.add_delay(transaction.sender, delay_ns);
        self.contracts.add_delay(transaction.contract, delay_ns);
        let is_ended = matches!(error_code, Some(ErrorCode::TimeExceeded { .. }));
        if is_ended {
            self.senders.add_suspension(transaction.sender);
        }
        // On a healthy disk, one player's rows must not stop the action for the others.
        // A run that was not ended keeps its view for a little longer, and one read that hangs is an outage.
        let limit_ns = MAX_DRAW_WAIT_US * 1_000 + if is_ended { 0 } else { SLOT_NS / 2 };
        if cost.waited_ns >= limit_ns && cost.waited_ns >= cost.longest_wait_ns + SLOT_NS {
            let remaining_count =
                (self.overdue_actions).insert(get_action_key(transaction), SLOW_BLOCK_COUNT);
            // One outage of the disk says nothing about the action.
            if remaining_count.is_some_and(|count| count < SLOW_BLOCK_COUNT) {
                self.contracts.add_suspension(transaction.contract);
            }
        }
    }

    /// Returns whether `transaction` must wait for a later block.
    pub fn is_postponed(&self, transaction: &Transaction) -> bool {
        (self.senders.is_exceeded(&transaction.sender)
            || self.contracts.is_exceeded(&transaction.contract))
            && self.actions.contains_key(&get_action_key(transaction))
    }

    /// Counts one final block.
    pub fn apply_block(&mut self) {
        reduce_values(&mut self.actions, 1);
        reduce_values(&mut self.overdue_actions, 1);
        self.senders.apply_block();
        self.contracts.apply_block();
    }
}
