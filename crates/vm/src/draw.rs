//! Reservations, and the limits that start anew at a transaction's first draw.
//!
//! A player's input or contract can use up a limit before the draw. If the rest of the action shared
//! that limit, the player could leave just enough for a win. Whatever the player can influence
//! therefore fails the transaction before it draws, or not at all.

use meterchain_types::{DrawLimits, ErrorCode, PagePrices};

use crate::deferred_call::ModuleBudget;
use crate::limits::{MAX_INPUTS, MAX_TOTAL_EVENT_BYTES};
use crate::path_budget::PathBudget;
use crate::session::Session;
use crate::{Halt, to_usize};

impl Session<'_> {
    /// Reserves `fuel` more for a contract whose memory has `page_count` pages.
    pub fn reserve_fuel(&mut self, fuel: u64, page_count: usize) -> Result<(), Halt> {
        // The sender's `max_cpu_us` would decide whether this path survives.
        if self.has_drawn && self.call.rules.has_isolated_draws {
            return Ok(());
        }
        if self.is_in_leading_call() {
            return Ok(());
        }
        let total_fuel = (self.get_fuel().checked_add(fuel))
            // A deferred call that reserved more could make the leader abandon the run after a loss.
            .filter(|total_fuel| *total_fuel <= self.fuel_limit)
            .ok_or(ErrorCode::ReservationExceeded)?;
        // No producer may stop a protected run, so that must be unable to take long.
        if let Some(rules) = &self.call.rules.engine.time
            && page_count > to_usize(rules.small_memory_pages)
            && total_fuel > rules.large_memory.reserved
        {
            return Err(ErrorCode::ReservationExceeded.into());
        }
        self.host.check_reservation(total_fuel)?;
        // Only the contract that draws knows how much it needs afterwards.
        if self.callers.is_empty() {
            self.reserved_fuel = self.reserved_fuel.max(Some(total_fuel));
            self.requested_fuel = self.requested_fuel.max(fuel);
        }
        Ok(())
    }

    /// Precedes each draw. At the first one, the limits of the rest of the transaction start.
    pub fn prepare_draw(&mut self, page_count: usize) -> Result<(), Halt> {
        if self.has_drawn {
            return Ok(());
        }
        if !self.call.rules.has_isolated_draws {
            if self.has_shared_reservation {
                let total_fuel = self.get_fuel().saturating_add(self.requested_fuel);
                self.host.renew_reservation(total_fuel)?;
            }
            return match self.has_depleted_limit() {
                true => self.host.check_depleted_limit(),
                false => Ok(()),
            };
        }
        // The limit on memory cannot start anew, so half of its headroom is set aside.
        if self.has_used_half_of_memory {
            return Err(ErrorCode::ReservationExceeded.into());
        }
        self.apply_draw_limit()?;
        self.reserve_fuel(self.requested_fuel, page_count)?;
        (self.first_event_index, self.event_bytes) = (self.events.len(), 0);
        self.remaining_input_count = MAX_INPUTS;
        // Otherwise a callee could make every call after the draw pay for a cold instance.
        self.recent_callees.clear();
        Ok(())
    }

    /// Refuses a reservation above the contract's draw limit. Only a run that outgrows its
    /// reservation can then reach that limit.
    fn apply_draw_limit(&mut self) -> Result<(), Halt> {
        let Some(limits) = self.call.rules.engine.draw_limits else {
            return Ok(());
        };
        let draw_limit = self.host.read_draw_limit()?;
        let ceiling_fuel = limits.ceiling.map(|ceiling| ceiling.fuel);
        let Some(max_fuel) = draw_limit.into_iter().chain(ceiling_fuel).min() else {
            return Ok(());
        };
        if self.requested_fuel > max_fuel {
            return Err(ErrorCode::DrawLimitExceeded.into());
        }
        self.limit_fuel(max_fuel.saturating_add(self.prices.grow_memory.compute_fuel(1)));
        if let Some(draw_limit) = draw_limit {
            self.limit_pages_and_modules(draw_limit);
        }
        if max_fuel > limits.default_fuel {
            self.path_budget = self.get_ceiling_prices(limits).map(PathBudget::new);
        }
        Ok(())
    }

    /// Returns the prices at which the reservation's pages take only the time that its fuel leaves of the ceiling.
    fn get_ceiling_prices(&self, limits: DrawLimits) -> Option<PagePrices> {
        let ceiling =
            (limits.ceiling).filter(|ceiling| self.requested_fuel > ceiling.uncounted_fuel)?;
        let unreserved_fuel = ceiling.fuel.saturating_sub(self.requested_fuel);
        let free_count = unreserved_fuel.checked_div(ceiling.fuel_per_free_page)?;
        Some(PagePrices {
            free_count: free_count.saturating_add(limits.pages.free_count),
            ..limits.pages
        })
    }

    /// Starts the budgets that follow a draw in a contract with the draw limit `max_fuel`.
    pub fn limit_pages_and_modules(&mut self, max_fuel: u64) {
        if let Some(limits) = self.call.rules.engine.draw_limits {
            self.module_budget = Some(ModuleBudget::new(limits.module_bytes));
            // A higher limit is the operator's trust, and must not change what a reservation covers.
            self.path_budget =
                (max_fuel <= limits.default_fuel).then(|| PathBudget::new(limits.pages));
        }
    }

    /// Returns whether less than an eighth of a limit is left, and callees have used over half of it.
    fn has_depleted_limit(&self) -> bool {
        let callee_events =
            (self.events.iter()).filter(|event| event.contract != *self.call.contract);
        let callee_event_bytes =
            (callee_events.clone().map(|event| event.data.len())).fold(0, usize::saturating_add);
        let input_count = MAX_INPUTS.abs_diff(self.remaining_input_count);
        let max_events = self.call.rules.engine.max_events;
        [
            (max_events, self.events.len(), callee_events.count()),
            (MAX_TOTAL_EVENT_BYTES, self.event_bytes, callee_event_bytes),
            (MAX_INPUTS, input_count, self.callee_input_count),
        ]
        .into_iter()
        .any(|(limit, used, used_by_callees)| {
            limit.saturating_sub(used) < limit / 8 && used_by_callees > limit / 2
        })
    }

    /// Precedes the charge for growing a memory by `page_count`, which leaves `free_page_count`.
    pub fn prepare_growth(&mut self, page_count: u64, free_page_count: u64) {
        if !self.is_in_last_action() || !self.call.rules.has_isolated_draws {
            return;
        }
        self.grown_page_count = self.grown_page_count.saturating_add(page_count);
        self.has_used_half_of_memory = self.grown_page_count > free_page_count;
        // The size of the player's input decides how much of the last page is free at the draw, so
        // the rest of the action can need one page more than in its author's tests.
        if self.has_drawn && self.extension_fuel == 0 {
            let fuel = self.prices.grow_memory.compute_fuel(1);
            self.extension_fuel = fuel;
            self.reserved_fuel = self.reserved_fuel.map(|total| total.saturating_add(fuel));
            self.host.extend_reservation(fuel);
        }
    }
}
