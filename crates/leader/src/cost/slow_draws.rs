//! Limits the share of real time for which slow draws make blocks late.
//!
//! A run that has drawn may wait for the disk for seconds, because ending it would cancel its draw.
//! A CPU limit can prolong it likewise. Its action's next calls then wait before they run, which no outcome of theirs can influence.

use ahash::HashMap;
use meterchain_chain::records::read_owed_call;
use meterchain_chain::{ChainState, RunCost};
use meterchain_metering::{MAX_DRAW_OVERRUN_US, MAX_DRAW_WAIT_US, MIN_REPORTED_DRAW_US};
use meterchain_types::timing::SLOT;
use meterchain_types::{ErrorCode, Name, Transaction, decode};

use super::{ActionKey, get_action_key};

const SLOT_NS: u64 = SLOT.as_nanos() as u64;
/// An action counts as slow for this many blocks after its latest slow draw.
pub(super) const SLOW_BLOCK_COUNT: u64 = 256;

/// The delay that each account has caused. Each final block repays `REPAID_NS` of it.
#[derive(Default)]
pub(super) struct Debts<const REPAID_NS: u64, const MAX_NS: u64>(HashMap<Name, u64>);

/// One sender can use an eighth of its contract's share.
pub(super) type SenderDebts = Debts<{ SLOT_NS / 16 }, SLOT_NS>;
pub(super) type ContractDebts = Debts<{ SLOT_NS / 2 }, { 4 * SLOT_NS }>;

impl<const REPAID_NS: u64, const MAX_NS: u64> Debts<REPAID_NS, MAX_NS> {
    fn add_delay(&mut self, name: Name, delay_ns: u64) {
        *self.0.entry(name).or_default() += delay_ns;
    }

    /// Like [`Self::add_delay`], for runs that go on while the debt is exceeded.
    pub fn add_bounded_delay(&mut self, name: Name, delay_ns: u64) {
        let debt_ns = self.0.entry(name).or_default();
        *debt_ns = (debt_ns.saturating_add(delay_ns)).min(MAX_NS + MAX_DRAW_WAIT_US * 1_000);
    }

    /// Adds a debt that lasts for [`SLOW_BLOCK_COUNT`] blocks, which limits the gain from cancelled draws.
    fn add_suspension(&mut self, name: Name) {
        self.0.insert(name, MAX_NS + SLOW_BLOCK_COUNT * REPAID_NS);
    }

    pub fn is_exceeded(&self, name: &Name) -> bool {
        self.0.get(name).is_some_and(|debt_ns| *debt_ns > MAX_NS)
    }

    pub fn apply_block(&mut self) {
        reduce_values(&mut self.0, REPAID_NS);
    }
}

/// Subtracts `amount` from each of `values`, and removes those that reach 0.
pub(super) fn reduce_values<K>(values: &mut HashMap<K, u64>, amount: u64) {
    values.retain(|_, value| {
        *value = value.saturating_sub(amount);
        *value > 0
    });
}

/// Returns the time by which a run made its block late, or 0 if a block can absorb it.
fn compute_delay_ns(cost: RunCost) -> u64 {
    let has_slow_disk = cost.waited_ns > MAX_DRAW_OVERRUN_US * 1_000;
    // The lanes' limits count `elapsed_ns`, and leave room for voters at half of the speed.
    let has_cpu_limit = cost.stopped_ns > cost.elapsed_ns
        && cost.elapsed_ns.saturating_sub(cost.deferred_ns) / 1_000 > MIN_REPORTED_DRAW_US;
    let delay_ns = match (has_cpu_limit, has_slow_disk) {
        (true, _) => cost.elapsed_ns + cost.stopped_ns,
        (false, true) => cost.waited_ns,
        (false, false) => 0,
    };
    delay_ns.min(MAX_DRAW_WAIT_US * 1_000)
}

/// Each entry took over 32 ms of real time, which bounds their number.
#[derive(Default)]
pub(crate) struct SlowDraws {
    /// The last final state, which names the callees of owed calls.
    final_state: Option<ChainState>,
    /// The blocks for which a `retry_call` can be postponed. Otherwise its callee is not read.
    retry_block_count: u64,
    /// The blocks for which each action still counts as slow.
    actions: HashMap<ActionKey, u64>,
    /// The same for a wait of [`MAX_DRAW_WAIT_US`].
    overdue_actions: HashMap<ActionKey, u64>,
    senders: SenderDebts,
    contracts: ContractDebts,
}

fn is_retry(transaction: &Transaction) -> bool {
    transaction.contract == Name::SYSTEM && transaction.runs_contract()
}

impl SlowDraws {
    /// Returns the action that `transaction` runs, which for a `retry_call` is the owed one.
    fn find_action_key(&self, transaction: &Transaction) -> ActionKey {
        let find_callee = || {
            let state = self
                .final_state
                .as_ref()
                .filter(|_| is_retry(transaction))?;
            let record = read_owed_call(&state.state, &decode(&transaction.args).ok()?).ok()??;
            Some((record.call.contract, record.call.action))
        };
        find_callee().unwrap_or(get_action_key(transaction))
    }

    /// Books a run of `transaction` that has drawn, or that has delayed a replay.
    pub fn record_run(
        &mut self,
        transaction: &Transaction,
        cost: RunCost,
        error_code: Option<ErrorCode>,
    ) {
        let delay_ns = compute_delay_ns(cost);
        if delay_ns == 0 {
            return;
        }
        let key @ (contract, _) = self.find_action_key(transaction);
        self.actions.insert(key, SLOW_BLOCK_COUNT);
        if is_retry(transaction) {
            self.retry_block_count = SLOW_BLOCK_COUNT;
        }
        self.senders.add_delay(transaction.sender, delay_ns);
        self.contracts.add_delay(contract, delay_ns);
        if cost.waited_ns <= MAX_DRAW_OVERRUN_US * 1_000 {
            return;
        }
        let is_ended = matches!(error_code, Some(ErrorCode::TimeExceeded { .. }));
        if is_ended {
            self.senders.add_suspension(transaction.sender);
        }
        // On a healthy disk, one player's rows must not stop the action for the others.
        // A run that was not ended keeps its view for a little longer, and one read that hangs is an outage.
        let limit_ns = MAX_DRAW_WAIT_US * 1_000 + if is_ended { 0 } else { SLOT_NS / 2 };
        if cost.waited_ns >= limit_ns && cost.waited_ns >= cost.longest_wait_ns + SLOT_NS {
            let remaining_count = self.overdue_actions.insert(key, SLOW_BLOCK_COUNT);
            // One outage of the disk says nothing about the action.
            if remaining_count.is_some_and(|count| count < SLOW_BLOCK_COUNT) {
                self.contracts.add_suspension(contract);
            }
        }
    }

    /// Returns whether `transaction` must wait for a later block.
    pub fn is_postponed(&self, transaction: &Transaction) -> bool {
        let key @ (contract, _) = match self.retry_block_count {
            0 => get_action_key(transaction),
            _ => self.find_action_key(transaction),
        };
        (self.senders.is_exceeded(&transaction.sender) || self.contracts.is_exceeded(&contract))
            && self.actions.contains_key(&key)
    }

    /// Counts one final block, which results in `state`.
    pub fn apply_block(&mut self, state: &ChainState) {
        self.final_state = Some(state.clone());
        self.retry_block_count = self.retry_block_count.saturating_sub(1);
        reduce_values(&mut self.actions, 1);
        reduce_values(&mut self.overdue_actions, 1);
        self.senders.apply_block();
        self.contracts.apply_block();
    }
}
