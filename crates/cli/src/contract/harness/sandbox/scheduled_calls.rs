//! Runs the scheduled calls of test blocks, in the order and within the limits of a real block.

use anyhow::Result;
use meterchain_chain::scheduled::{DueCalls, list_first_calls, read_scheduled_call};
use meterchain_sdk::testing::protocol::{self, Script};
use meterchain_types::{BlockEntry, SLOT_DURATION_US, ScheduledCallId, get_slot};

use super::super::scripted_source::ScriptedSource;
use super::{Sandbox, derive_block_seed};

impl Sandbox {
    pub fn get_due_slot(&self, id: protocol::ScheduledCallId) -> Result<Option<u64>> {
        let id = ScheduledCallId {
            contract: id.contract.as_str().parse()?,
            action: id.action.as_str().parse()?,
            key: id.key,
        };
        Ok(read_scheduled_call(&self.state, &id)?.map(|call| call.due_slot))
    }

    pub fn run_scheduled_calls(
        &mut self,
        blocks: protocol::Blocks,
    ) -> Result<Vec<protocol::ScheduledExecution>> {
        let (mut executions, mut offset) = (Vec::new(), 0);
        let first_slot = get_slot(blocks.time_us);
        while let Some(due_slot) = (list_first_calls(&self.state)?.iter().map(|call| call.1)).min()
        {
            offset = due_slot.saturating_sub(first_slot).max(offset + 1);
            if offset > blocks.count {
                break;
            }
            let time_us = blocks.time_us + offset * SLOT_DURATION_US;
            executions.extend(self.run_due_calls(blocks.height + offset, time_us, blocks.seed)?);
        }
        Ok(executions)
    }

    fn run_due_calls(
        &mut self,
        height: u64,
        time_us: u64,
        seed: u64,
    ) -> Result<Vec<protocol::ScheduledExecution>> {
        self.build_pending_indexes(height, time_us, seed)?;
        self.extend_history(seed, height);
        let (rules, slot) = (self.epoch.get_rules()?, get_slot(time_us));
        let parent = (&self.state, derive_block_seed(seed, height - 1));
        let (mut due_calls, _) = DueCalls::find(rules, &self.epoch.parameters, parent, slot, 0)?;
        let mut executions = Vec::new();
        while let Some(due_calls) = &mut due_calls
            && let Some(transaction) = due_calls.find_next(&self.state)?
        {
            let block_seed = derive_block_seed(seed, height);
            let source = ScriptedSource::new(&transaction, Script::default(), time_us, block_seed);
            let output = self.execute_in_block(&transaction, source, height, slot)?;
            let id = protocol::ScheduledCallId {
                contract: meterchain_sdk::Name::new(transaction.contract.as_str()),
                action: meterchain_sdk::Name::new(transaction.action.as_str()),
                key: transaction.salt,
            };
            let is_postponement = transaction.is_postponement();
            due_calls.record_entry(&BlockEntry {
                transaction,
                receipt: output.receipt.clone().into(),
            })?;
            if is_postponement {
                continue;
            }
            executions.push(protocol::ScheduledExecution {
                id,
                height,
                diagnostics: std::mem::take(&mut self.diagnostics),
                bill: std::mem::take(&mut self.bill),
                execution: self.describe_execution(output),
            });
        }
        Ok(executions)
    }
}
