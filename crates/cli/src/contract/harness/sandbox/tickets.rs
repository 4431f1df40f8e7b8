//! Settles the tickets that a test's transactions have committed.

use anyhow::Result;
use meterchain_sdk::testing::protocol;
use meterchain_types::{Hash, Name, SignedTransaction, get_slot};

use super::super::scripted_source::ScriptedSource;
use super::Sandbox;

impl Sandbox {
    /// Returns `None` if the contract has no ticket.
    pub fn settle_ticket(
        &mut self,
        request: protocol::Settlement,
    ) -> Result<Option<(String, protocol::Execution)>> {
        let contract: Name = request.contract.as_str().parse()?;
        let index = (self.tickets.iter()).position(|ticket| ticket.contract == contract);
        let Some(ticket) = index.and_then(|index| self.tickets.remove(index)) else {
            return Ok(None);
        };
        self.build_pending_indexes(request.height, request.time_us, request.seed)?;
        self.extend_history(request.seed, request.height);
        let slot = get_slot(request.time_us);
        let seed = Hash::of_value("meterchain/test-ticket-seed/v1", &request.seed);
        let transaction = SignedTransaction::new(ticket.create_settlement(slot, seed), Vec::new());
        let source = ScriptedSource::new(&transaction, request.script, request.time_us, seed);
        let output = self.execute_in_block(&transaction, source, request.height, slot)?;
        // A warning is about cancelling a loss, which no settlement can.
        let failure = (output.receipt.error_code).map(|code| {
            format!(
                "the settlement failed with {}, so its ticket is lost",
                code.as_str()
            )
        });
        let mut execution = self.describe_execution(output);
        if let Some(failure) = failure {
            execution.warnings = vec![failure];
        }
        Ok(Some((ticket.action.to_string(), execution)))
    }
}
