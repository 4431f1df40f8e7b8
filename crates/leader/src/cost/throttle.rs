//! Limits the free work of senders whose transactions keep being rejected.
//!
//! The evidence is receipts in final blocks, and this node's own runs as leader. Those transactions were authorized, so a forged
//! sender name has no effect, and a restarted node learns from the rejections at other nodes.

use ahash::HashMap;
use meterchain_types::{Block, EpochConfig, Name, Outcome, Refusal, Transaction};

/// The number of rejections from which a sender is throttled.
const MIN_REJECTION_COUNT: u64 = 4;
/// Charged fuel cancels this fraction of rejected fuel, so a busy sender may have rare rejections.
const REPAYMENT_DIVISOR: u64 = 4;
/// A record is dropped this long after its last rejection.
const RECORD_LIFETIME_SLOTS: u64 = 1_200;
const MAX_RECORD_COUNT: usize = 100_000;
/// All producers together admit this fraction of the block budget from throttled senders.
const ADMISSION_DIVISOR: u64 = 100;
/// Caps that amount, since the budget can be far above what producers sustain.
const MAX_ADMISSION_FUEL: u64 = 6_000_000;
/// Unused admission budget accumulates for this many slots.
const BURST_SLOTS: i128 = 30;

/// A sender with this many distinct rejected actions is throttled in all of its actions.
const MAX_ACTION_COUNT: usize = 4;

#[derive(Default)]
struct Record {
    /// The contracts and actions of the rejected transactions.
    actions: Vec<(Name, Name)>,
    rejection_count: u64,
    unpaid_fuel: u64,
    /// The most fuel that one rejection used, which is the estimate for the next transaction.
    max_fuel: u64,
    last_rejection_slot: u64,
}

impl Record {
    fn covers_action(&self, transaction: &Transaction) -> bool {
        self.actions.len() == MAX_ACTION_COUNT
            || self
                .actions
                .contains(&(transaction.contract, transaction.action))
    }
}

/// One token bucket of fuel, shared by all throttled senders.
pub(crate) struct Throttle {
    records: HashMap<Name, Record>,
    refill_fuel: u64,
    /// Negative after a transaction whose estimate exceeded the level.
    available_fuel: i128,
}

impl Throttle {
    pub fn new(epoch: &EpochConfig) -> Self {
        let refill_fuel = compute_refill_fuel(epoch);
        Self {
            records: HashMap::default(),
            refill_fuel,
            available_fuel: BURST_SLOTS * i128::from(refill_fuel),
        }
    }

    pub fn apply_final(&mut self, block: &Block, epoch: &EpochConfig) {
        let slot = block.header.slot;
        self.refill_fuel = compute_refill_fuel(epoch);
        let refill_fuel = i128::from(self.refill_fuel);
        self.available_fuel = (self.available_fuel + refill_fuel).min(BURST_SLOTS * refill_fuel);
        for entry in block.entries.iter() {
            let (sender, fuel) = (entry.transaction.sender, entry.receipt.fuel);
            if entry.receipt.outcome() != Outcome::Rejected {
                if let Some(record) = self.records.get_mut(&sender) {
                    record.unpaid_fuel =
                        record.unpaid_fuel.saturating_sub(fuel / REPAYMENT_DIVISOR);
                    if record.unpaid_fuel == 0 {
                        self.records.remove(&sender);
                    }
                }
            } else {
                self.record_rejection(&entry.transaction, fuel, slot);
            }
        }
        self.records.retain(|_, record| {
            slot.saturating_sub(record.last_rejection_slot) < RECORD_LIFETIME_SLOTS
        });
    }

    pub fn record_rejection(&mut self, transaction: &Transaction, fuel: u64, slot: u64) {
        let sender = transaction.sender;
        if self.records.len() < MAX_RECORD_COUNT || self.records.contains_key(&sender) {
            let record = self.records.entry(sender).or_default();
            if !record.covers_action(transaction) {
                record
                    .actions
                    .push((transaction.contract, transaction.action));
            }
            record.rejection_count += 1;
            record.unpaid_fuel = record.unpaid_fuel.saturating_add(fuel);
            record.max_fuel = record.max_fuel.max(fuel);
            record.last_rejection_slot = slot;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn is_throttled(&self, transaction: &Transaction) -> bool {
        self.get_throttled_fuel(transaction).is_some()
    }

    /// Returns the fuel estimate for `transaction` if it is throttled.
    fn get_throttled_fuel(&self, transaction: &Transaction) -> Option<u64> {
        let record = self.records.get(&transaction.sender)?;
        (record.rejection_count >= MIN_REJECTION_COUNT && record.covers_action(transaction))
            .then_some(record.max_fuel)
    }

    pub fn check_budget(&self, transaction: &Transaction) -> Result<(), Refusal> {
        if self.available_fuel <= 0 && self.is_throttled(transaction) {
            let Transaction {
                sender: account,
                contract,
                action,
                ..
            } = *transaction;
            return Err(Refusal::SenderThrottled {
                account,
                contract,
                action,
            });
        }
        Ok(())
    }

    pub fn consume_budget(&mut self, transaction: &Transaction) {
        self.available_fuel -= i128::from(self.get_throttled_fuel(transaction).unwrap_or(0));
    }
}

fn compute_refill_fuel(epoch: &EpochConfig) -> u64 {
    let fuel_per_slot =
        (epoch.parameters.fuel_per_slot / ADMISSION_DIVISOR).min(MAX_ADMISSION_FUEL);
    (fuel_per_slot / epoch.producers.len().max(1) as u64).max(1)
}
