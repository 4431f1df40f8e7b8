//! The leader's part in deferred draws: it records each seed once its shares have arrived, and
//! settles the tickets in the same block.

use std::collections::VecDeque;
use std::sync::Arc;

use meterchain_chain::{BlockBuilder, BlockUsage, ChainState, SeedRequest};
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{LocalFault, Name, Transaction};

use crate::peers::Mesh;
use crate::seed_shares::{Dealing, MAX_OPEN_REQUESTS, SeedShares};

pub(super) struct TicketSettler {
    shares: SeedShares,
    dealing: Option<Arc<Dealing>>,
    voters: Vec<Name>,
    /// The seeds that this block can still record.
    requests: Vec<SeedRequest>,
    contracts: Vec<Name>,
    /// The contracts that may have a ticket with a seed, in the order of their turns.
    turns: VecDeque<Name>,
}

impl TicketSettler {
    /// Returns `None` if `parent` has no ticket.
    pub fn start(
        shares: &SeedShares,
        mesh: &Mesh,
        parent: &ChainState,
        builder: &BlockBuilder,
    ) -> Result<Option<Self>, LocalFault> {
        let mut contracts = builder.list_ticket_contracts()?;
        if contracts.is_empty() {
            return Ok(None);
        }
        // No contract's slow settlements come first in every block.
        let first_index = parent.header.height % contracts.len() as u64;
        contracts.rotate_left(first_index as usize);
        let voters = parent.epoch.list_voters();
        Ok(Some(Self {
            shares: shares.clone(),
            dealing: shares.load_dealing(mesh, parent)?,
            voters: Vec::from_iter(voters.iter().map(|voter| voter.name)),
            requests: parent.list_seed_requests(MAX_OPEN_REQUESTS)?,
            turns: contracts.iter().copied().collect(),
            contracts,
        }))
    }

    /// Works until `should_stop` returns true. Returns whether it stopped for that reason.
    pub fn execute_step(
        &mut self,
        builder: &mut BlockBuilder,
        is_admitted: impl Fn(&Transaction) -> bool,
        mut should_stop: impl FnMut(BlockUsage) -> bool,
    ) -> Result<bool, LocalFault> {
        for request in std::mem::take(&mut self.requests) {
            let signature = (self.dealing.as_ref())
                .filter(|_| !should_stop(builder.get_usage()))
                .and_then(|dealing| {
                    (self.shares).recover_signature(dealing, &self.voters, &request)
                });
            match signature {
                Some(signature) if builder.record_seed(request.height, signature)? => {
                    let idle = (self.contracts.iter()).filter(|name| !self.turns.contains(name));
                    self.turns.extend(Vec::from_iter(idle.copied()));
                }
                Some(_) => {}
                None => self.requests.push(request),
            }
        }
        while let Some(contract) = self.turns.pop_front() {
            if should_stop(builder.get_usage()) {
                self.turns.push_front(contract);
                return Ok(true);
            }
            let count = builder.settle_tickets(contract, &is_admitted, &mut should_stop)?;
            if count > 0 {
                emit_event(NodeEvent::TransactionsExecuted { count });
                self.turns.push_back(contract);
            }
        }
        Ok(false)
    }
}
