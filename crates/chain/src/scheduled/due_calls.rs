//! R13: "It starts with due scheduled calls in their order, at least its share of them, and holds no other."
//!
//! The next call is always that of the contract whose calls weigh least in this block so far. The
//! builder and the replayer both ask [`DueCalls`] for it, so they cannot disagree.

use std::collections::{BTreeMap, VecDeque};

use meterchain_state::{State, StateReader};
use meterchain_types::{
    BlockEntry, Hash, LocalFault, Name, Outcome, Parameters, ResourceCost, Rules, ScheduleRules,
    ScheduledCallId, SignedTransaction,
};

use super::queue::{find_wait_reason, list_first_calls, read_scheduled_call, scan_queue};
use crate::InvalidBlock;

/// The calls that one scan of a queue returns.
const SCAN_LENGTH: usize = 64;

/// The part of one contract's queue in the parent state that the block has not passed.
struct ContractQueue {
    contract: Name,
    /// The next calls with their due slots. It is not empty.
    calls: VecDeque<(ScheduledCallId, u64)>,
}

/// The scheduled calls that one block can still run.
pub struct DueCalls {
    rules: &'static ScheduleRules,
    /// What the block schedules is due in a later one, so only this state is scanned.
    parent: State,
    slot: u64,
    incarnation: u32,
    max_cpu_us: u64,
    /// By the weight of the contract's calls so far, then in an order that differs in each block.
    queues: BTreeMap<(u64, Hash), ContractQueue>,
    weight: u64,
    remaining: ResourceCost,
    /// The entry that must follow a rejected attempt.
    postponement: Option<SignedTransaction>,
}

impl DueCalls {
    /// Returns the calls in `parent`, whose block has `parent_seed`, that are due at `slot`, if there are
    /// any, and the earliest due slot of all. It reads one key of each contract that has a pending call.
    pub fn find(
        rules: &'static Rules,
        parameters: &Parameters,
        (parent, parent_seed): (&State, Hash),
        slot: u64,
        incarnation: u32,
    ) -> Result<(Option<Self>, u64), LocalFault> {
        let (Some(schedule_rules), Some(resources)) = (&rules.scheduled_calls, &rules.resources)
        else {
            return Ok((None, u64::MAX));
        };
        let (mut queues, mut min_due_slot) = (BTreeMap::new(), u64::MAX);
        for first @ (ScheduledCallId { contract, .. }, due_slot) in list_first_calls(parent)? {
            min_due_slot = min_due_slot.min(due_slot);
            if due_slot <= slot {
                let order = Hash::of_value("meterchain/schedule/v1", &(parent_seed, contract));
                let calls = [first].into();
                queues.insert((0, order), ContractQueue { contract, calls });
            }
        }
        let key_limit = resources.compute_key_limit(parameters);
        let due_calls = (!queues.is_empty()).then(|| Self {
            rules: schedule_rules,
            parent: parent.clone(),
            slot,
            incarnation,
            max_cpu_us: schedule_rules.get_max_cpu_us(parameters),
            queues,
            weight: 0,
            postponement: None,
            remaining: schedule_rules.compute_block_limit(parameters, key_limit),
        });
        Ok((due_calls, min_due_slot))
    }

    /// Returns whether the block must hold the next call, if there is one.
    pub fn is_next_mandatory(&self) -> bool {
        self.postponement.is_some() || self.weight < self.rules.mandatory_weight
    }

    /// Returns the only attempt or postponement that can follow the entries that have left `state`.
    pub fn find_next(
        &mut self,
        state: &impl StateReader,
    ) -> Result<Option<SignedTransaction>, LocalFault> {
        if self.postponement.is_some() {
            return Ok(self.postponement.clone());
        }
        let remaining = self.remaining;
        if [remaining.fuel, remaining.bytes, remaining.cold_keys].contains(&0) {
            return Ok(None);
        }
        while let Some((_, queue)) = self.queues.first_key_value() {
            let (id, due_slot) = queue.calls[0];
            // An earlier call of this block can have cancelled or replaced it.
            let call = read_scheduled_call(state, &id)?.filter(|call| call.due_slot == due_slot);
            let Some(call) = call else {
                self.pass_call(0)?;
                continue;
            };
            if find_wait_reason(state, &id.contract, self.max_cpu_us, self.slot)?.is_none() {
                let body =
                    id.to_transaction(call.args, self.max_cpu_us, self.slot, self.incarnation);
                return Ok(Some(SignedTransaction::new(body, Vec::new())));
            }
            self.queues.pop_first();
        }
        Ok(None)
    }

    /// Counts `entry`, whose transaction is the one from [`Self::find_next`].
    pub fn record_entry(&mut self, entry: &BlockEntry) -> Result<(), LocalFault> {
        let (cost, attempt) = (ResourceCost::of_entry(entry), &entry.transaction);
        self.remaining = self.remaining.saturating_sub(cost);
        // The attempt's weight covers it, because it writes only the keys that the attempt has accessed.
        if self.postponement.take().is_some() {
            return Ok(());
        }
        if entry.receipt.outcome() == Outcome::Rejected {
            let body = attempt.create_postponement(attempt.id(), entry.receipt.cpu_us);
            self.postponement = Some(SignedTransaction::new(body, Vec::new()));
        }
        let is_first = (self.queues.first_key_value()).is_some_and(|((weight, _), _)| *weight == 0);
        let weight = (cost.cold_keys.saturating_mul(self.rules.cold_key_weight))
            .saturating_add(cost.fuel)
            .saturating_add(self.rules.contract_weight.saturating_mul(is_first.into()));
        self.weight = self.weight.saturating_add(weight);
        self.pass_call(weight)
    }

    /// Moves past the first call of the first queue, which adds `weight` to that queue's.
    fn pass_call(&mut self, weight: u64) -> Result<(), LocalFault> {
        let Some(((previous_weight, order), mut queue)) = self.queues.pop_first() else {
            return Ok(());
        };
        let passed = queue.calls.pop_front();
        if queue.calls.is_empty() {
            queue.calls = scan_queue(&self.parent, &queue.contract, passed, SCAN_LENGTH)?.into();
        }
        if (queue.calls.front()).is_some_and(|(_, due_slot)| *due_slot <= self.slot) {
            (self.queues).insert((previous_weight.saturating_add(weight), order), queue);
        }
        Ok(())
    }

    /// Checks that `entry` can follow the entries that have left `state`, and counts it. `None` is the
    /// end of the block. `due_calls` becomes `None` once no scheduled call can follow.
    pub(crate) fn check_entry(
        due_calls: &mut Option<Self>,
        state: &impl StateReader,
        entry: Option<&BlockEntry>,
    ) -> Result<(), crate::BlockError> {
        match (entry, due_calls.as_mut()) {
            (Some(entry), calls) if entry.transaction.is_scheduled() => {
                if let Some(calls) = calls
                    && calls.find_next(state)?.as_ref() == Some(&entry.transaction)
                {
                    return Ok(calls.record_entry(entry)?);
                }
                let id = entry.transaction.id();
                Err(InvalidBlock::UnexpectedScheduledCall { id }.into())
            }
            (_, Some(calls)) => {
                if calls.is_next_mandatory()
                    && let Some(call) = calls.find_next(state)?
                {
                    return Err(InvalidBlock::MissingScheduledCall {
                        contract: call.contract,
                        action: call.action,
                        key: call.salt,
                    }
                    .into());
                }
                *due_calls = None;
                Ok(())
            }
            (_, None) => Ok(()),
        }
    }
}
