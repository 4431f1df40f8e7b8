//! Deferred draws: committing a ticket, and the limits of the action that settles one.
//!
//! Everyone knows a settlement's random bytes before it runs. It therefore runs as if it had drawn
//! before its first instruction, and reads no value that a leader chooses.

use meterchain_types::{ErrorCode, Name, Ticket, TransactionId};

use crate::Halt;
use crate::session::Session;

impl Session<'_> {
    /// Starts a settlement that can use `max_fuel`.
    pub fn begin_settlement(&mut self, max_fuel: u64) -> Result<(), Halt> {
        // The action runs at the top level, and only reports the caller of its commit.
        self.ticket_caller = self.callers.pop();
        self.reserved_fuel = Some(self.get_fuel().saturating_add(max_fuel));
        // A limit that the operator has lowered since the commit must not fail the ticket.
        if let Some(draw_limit) = self.host.read_draw_limit()? {
            self.limit_pages_and_modules(draw_limit);
        }
        self.limit_fuel(max_fuel);
        (self.has_drawn, self.is_settlement) = (true, true);
        Ok(())
    }

    /// Returns whether the running contract settles a ticket, unlike one that it calls.
    pub fn is_settling_action(&self) -> bool {
        self.is_settlement && self.callers.is_empty()
    }

    /// Returns the contract that has called the running one, or the one that committed its ticket.
    pub fn get_caller(&self) -> Option<Name> {
        self.callers.last().copied().or(self.ticket_caller)
    }

    /// Precedes each host function whose result depends on when or where the action runs.
    pub fn refuse_in_settlement(&self) -> Result<(), ErrorCode> {
        match self.is_settling_action() {
            true => Err(ErrorCode::ForbiddenInSettlement),
            false => Ok(()),
        }
    }

    /// Commits a ticket of `contract`, as an event that is dropped if the transaction fails.
    pub fn commit_ticket(
        &mut self,
        contract: Name,
        action: Name,
        args: &[u8],
        max_fuel: u64,
    ) -> Result<(), Halt> {
        // The sender's `max_cpu_us` decides whether the ticket is paid for, which could cancel a loss.
        if self.has_drawn {
            return Err(ErrorCode::CallAfterDraw.into());
        }
        let mut ticket = Ticket {
            id: TransactionId::ZERO,
            sender: *self.call.sender,
            contract,
            action,
            args: args.to_vec(),
            max_fuel,
            caller: (self.get_caller()).filter(|_| self.call.rules.has_sponsored_settlements),
        };
        self.check_event_count()?;
        self.charge_event(Ticket::EVENT_NAME.len(), ticket.to_event().data.len())?;
        // The ticket is stored once, and then appears in a later block.
        self.charge_fuel(self.prices.write_row.compute_fuel(args.len()))?;
        ticket.id = self.host.pay_for_ticket(&ticket)?;
        self.events.push(ticket.to_event());
        Ok(())
    }
}
