//! Settles the tickets that a test's transactions have committed.

use anyhow::Result;
use meterchain_chain::execution::{Environment, execute_transaction};
use meterchain_platform::WorkerPool;
use meterchain_sdk::testing::protocol;
use meterchain_types::{Account, Hash, Name, SignedTransaction, get_slot};
use meterchain_vm::Engine;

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
        let environment = Environment {
            rules: self.epoch.get_rules()?,
            runner: &Engine::shared(),
            epoch: &self.epoch,
            history: &self.history,
            height: request.height,
            slot,
        };
        let source = ScriptedSource::new(&transaction, request.script, request.time_us, seed);
        let sender = Account::default();
        let mut output =
            execute_transaction(&environment, &self.state, &transaction, sender, source)?;
        let writes = std::mem::take(&mut output.writes);
        self.state = self.state.apply(writes, &WorkerPool::inline())?;
        self.diagnostics = self.collect_diagnostics(&output);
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
