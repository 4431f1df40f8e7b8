//! Settles the tickets that a test's transactions have committed.

use anyhow::{Context, Result};
use meterchain_chain::execution::compute_transaction_fuel;
use meterchain_chain::records::read_contract;
use meterchain_sdk::testing::protocol;
use meterchain_types::{Hash, Name, SignedTransaction, Ticket, get_slot};

use super::super::scripted_source::ScriptedSource;
use super::Sandbox;

/// The next attempt to settle a ticket.
pub(super) struct Attempt {
    pub ticket: Ticket,
    pub index: u32,
    /// The slot of the commit, or the due slot of a retry.
    pub slot: u64,
    /// That of the earlier attempts.
    pub seed: Option<Hash>,
}

impl From<Ticket> for Attempt {
    fn from(ticket: Ticket) -> Self {
        let slot = ticket.get_commit_slot();
        Self {
            ticket,
            index: 0,
            slot,
            seed: None,
        }
    }
}

impl Sandbox {
    /// Removes the attempt that a chain would run next for `contract`, however soon that is due.
    fn take_attempt(&mut self, contract: Name) -> Result<Option<Attempt>> {
        if read_contract(&self.state, &contract)?.is_some_and(|record| record.is_paused) {
            return Ok(None);
        }
        let attempts = (self.tickets.iter().enumerate())
            .filter(|(_, attempt)| attempt.ticket.contract == contract);
        let next = attempts.min_by_key(|(_, attempt)| {
            let is_first = attempt.index == 0;
            (
                attempt.slot,
                is_first,
                (!is_first).then_some(attempt.ticket.id),
            )
        });
        Ok(next
            .map(|(index, _)| index)
            .map(|index| self.tickets.remove(index)))
    }

    /// Returns `None` if the contract is paused or has no ticket.
    pub fn settle_ticket(
        &mut self,
        request: protocol::Settlement,
    ) -> Result<Option<(String, protocol::Execution)>> {
        let Some(attempt) = self.take_attempt(request.contract.as_str().parse()?)? else {
            return Ok(None);
        };
        self.build_pending_indexes(request.height, request.time_us, request.seed)?;
        self.extend_history(request.seed, request.height);
        let (rules, slot) = (self.epoch.get_rules()?, get_slot(request.time_us));
        let seed = (attempt.seed)
            .unwrap_or_else(|| Hash::of_value("meterchain/test-ticket-seed/v1", &request.seed));
        let body = (attempt.ticket).create_settlement(rules, slot, seed, attempt.index);
        let transaction = SignedTransaction::new(body, Vec::new());
        let source = ScriptedSource::new(&transaction, request.script, request.time_us, seed);
        let output = self.execute_in_block(&transaction, source, request.height, slot)?;
        let (error_code, max_fuel) = (output.receipt.error_code, attempt.ticket.max_fuel);
        let fuel = output.receipt.fuel - compute_transaction_fuel(rules, &transaction);
        let mut execution = self.describe_execution(output);
        // Any other warning is about cancelling a loss, which no settlement can.
        if let Some(code) = error_code {
            execution.warnings = vec![format!(
                "the settlement failed with {}, so its ticket stays pending, and protocol version 5 loses it",
                code.as_str()
            )];
            let rules = rules.scheduled_calls.context("the rules have no retries")?;
            let index = attempt.index + 1;
            self.tickets.push(Attempt {
                index,
                slot: attempt.slot + rules.compute_retry_delay_slots(index),
                seed: Some(seed),
                ..attempt
            });
        } else if fuel > max_fuel && attempt.index == 0 {
            execution.warnings = vec![format!(
                "the settlement used {fuel} fuel, but max_fuel is {max_fuel}, so the contract pays for the rest, and protocol version 5 loses the ticket"
            )];
        }
        Ok(Some((transaction.action.to_string(), execution)))
    }
}
