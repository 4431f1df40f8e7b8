//! R11: "The block is within its byte limit, its fuel budget and its key limit, counting all
//! outcomes, and its rejections are within their share."

use meterchain_types::{BlockEntry, Outcome, ResourceCost, Rules, TransactionId};

use crate::ticket_queue::needs_postponement;
use crate::{ChainState, InvalidBlock};

/// A rejection is large if it exceeds the rejections' share divided by this.
const LARGE_REJECTION_DIVISOR: u64 = 16;

/// What a block can still use.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    pub fuel: u64,
    pub bytes: u64,
    /// An entry may start while this is positive, so the limit never depends on its draws.
    pub cold_keys: u64,
    /// `None` under rules that do not limit rejections.
    rejection_share: Option<ResourceCost>,
    /// Whether one rejection may still exceed the share.
    allows_large_rejection: bool,
    /// The fuel and the cold keys that scheduled calls can still take, under rules that cap them.
    scheduled_share: Option<ResourceCost>,
}

fn subtract_amount(
    id: TransactionId,
    resource: &'static str,
    remaining: u64,
    required: u64,
) -> Result<u64, InvalidBlock> {
    remaining
        .checked_sub(required)
        .ok_or(InvalidBlock::LimitExceeded {
            id,
            resource,
            required,
            remaining,
        })
}

impl Budget {
    /// Returns the budget of the child of `parent` at `height` and `slot`.
    pub fn new(parent: &ChainState, rules: &Rules, height: u64, slot: u64) -> Self {
        let (parameters, resources) = (&parent.epoch.parameters, rules.resources.as_ref());
        // Saturation is exact here, because the result is capped.
        let refill = slot
            .abs_diff(parent.header.slot)
            .saturating_mul(parameters.fuel_per_slot);
        let fuel = parent
            .header
            .fuel_bucket
            .saturating_add(refill)
            .min(parameters.get_bucket_capacity());
        let cold_keys = resources.map_or(u64::MAX, |rules| rules.compute_key_limit(parameters));
        Self {
            fuel,
            bytes: parameters.max_block_bytes,
            cold_keys,
            scheduled_share: (rules.scheduled_calls.filter(|rules| rules.has_capped_share))
                .map(|rules| rules.compute_block_limit(parameters, cold_keys)),
            rejection_share: resources.map(|rules| rules.rejection_share),
            allows_large_rejection: resources
                .is_some_and(|rules| height.is_multiple_of(rules.large_rejection_period)),
        }
    }

    /// Subtracts `cost` from the limits that all outcomes share.
    pub fn subtract_cost(
        self,
        id: TransactionId,
        cost: ResourceCost,
    ) -> Result<Self, InvalidBlock> {
        subtract_amount(id, "cold keys", self.cold_keys, 1)?;
        Ok(Self {
            fuel: subtract_amount(id, "fuel", self.fuel, cost.fuel)?,
            bytes: subtract_amount(id, "bytes", self.bytes, cost.bytes)?,
            cold_keys: self.cold_keys.saturating_sub(cost.cold_keys),
            ..self
        })
    }

    /// Subtracts `cost` from the share of the rejections.
    fn subtract_rejection(
        mut self,
        id: TransactionId,
        cost: ResourceCost,
    ) -> Result<Self, InvalidBlock> {
        let Some(share) = self.rejection_share else {
            return Ok(self);
        };
        let subtract_from_share = || {
            Ok(ResourceCost {
                fuel: subtract_amount(id, "rejected fuel", share.fuel, cost.fuel)?,
                bytes: subtract_amount(id, "rejected bytes", share.bytes, cost.bytes)?,
                cold_keys: subtract_amount(id, "rejected keys", share.cold_keys, cost.cold_keys)?,
            })
        };
        match subtract_from_share() {
            Ok(share) => self.rejection_share = Some(share),
            Err(_) if self.allows_large_rejection => self.allows_large_rejection = false,
            Err(error) => return Err(error),
        }
        Ok(self)
    }

    /// Returns whether a builder includes a rejection of `cost`. It keeps the exemption for a large
    /// one, which small ones would otherwise keep out of every block.
    pub fn admits_rejection(
        mut self,
        rules: &Rules,
        id: TransactionId,
        cost: ResourceCost,
    ) -> bool {
        self.allows_large_rejection &= (rules.resources.as_ref()).is_some_and(|rules| {
            let share = rules.rejection_share;
            cost.fuel > share.fuel / LARGE_REJECTION_DIVISOR
                || cost.bytes > share.bytes / LARGE_REJECTION_DIVISOR
                || cost.cold_keys > share.cold_keys / LARGE_REJECTION_DIVISOR
        });
        self.subtract_rejection(id, cost).is_ok()
    }

    pub fn subtract_entry(self, entry: &BlockEntry) -> Result<Self, InvalidBlock> {
        let (id, cost) = (entry.transaction.id(), ResourceCost::of_entry(entry));
        // R13 limits where a scheduled call can start, and the block must hold it whatever it then uses.
        if entry.transaction.is_scheduled() {
            let share = self.scheduled_share.unwrap_or(cost);
            return Ok(Self {
                fuel: self.fuel.saturating_sub(cost.fuel.min(share.fuel)),
                bytes: self.bytes.saturating_sub(cost.bytes),
                cold_keys: (self.cold_keys).saturating_sub(cost.cold_keys.min(share.cold_keys)),
                scheduled_share: self.scheduled_share.map(|share| share.saturating_sub(cost)),
                ..self
            });
        }
        // The attempt before a postponement can have used the last cold key.
        if entry.transaction.is_sponsored_draw_entry() && !entry.transaction.is_settlement() {
            let budget = Self {
                cold_keys: 1,
                ..self
            }
            .subtract_cost(id, cost)?;
            return Ok(Self {
                cold_keys: self.cold_keys,
                ..budget
            });
        }
        let budget = self.subtract_cost(id, cost)?;
        match entry.receipt.outcome() {
            // The commit or the postponement pays for a rejected settlement.
            Outcome::Rejected if !needs_postponement(entry) => budget.subtract_rejection(id, cost),
            _ => Ok(budget),
        }
    }
}
