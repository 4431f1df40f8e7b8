//! What the mempool's lock protects: the entries, and the final state that they were checked against.

use meterchain_chain::ChainState;
use meterchain_leader::cost::{CostLedger, Lane};
use meterchain_types::{Name, Refusal, SignedTransaction};

use crate::MempoolConfig;
use crate::admission_control::{AdmissionControl, Inclusion};
use crate::entries::{Entries, Entry};
use crate::pending_bills::Allowances;

pub(crate) struct Pool {
    pub config: MempoolConfig,
    pub final_state: ChainState,
    pub entries: Entries,
    pub control: AdmissionControl,
    pub ledger: CostLedger,
    /// By lane.
    pub included_counts: [u64; Lane::ALL.len()],
}

/// What the final state permits a transaction.
#[derive(Clone, Copy, Default)]
pub(crate) struct StateLimits {
    /// What remains of the payer's allowance, unless the pending bills are not checked.
    pub payer_us: Option<u64>,
    /// What remains of the sender's limit with its sponsor.
    pub sponsored_us: u64,
    pub last_valid_slot: u64,
    /// Whether it removes a key, which the calls of that key must not be able to prevent.
    pub is_revocation: bool,
}

impl Pool {
    pub fn new(config: MempoolConfig, final_state: ChainState) -> Self {
        Self {
            config,
            entries: Entries::default(),
            control: AdmissionControl::new(final_state.header.slot),
            ledger: CostLedger::new(&final_state.epoch),
            final_state,
            included_counts: Default::default(),
        }
    }

    pub fn get_pending_count(&self) -> u64 {
        self.entries.get_totals().pending_count as u64
    }

    /// Checks that blocks would soon take a client's `transaction`, whose id has no entry.
    pub fn check_windows(&self, transaction: &SignedTransaction) -> Result<(), Refusal> {
        if !self.control.has_windows() {
            return Ok(());
        }
        let sender_count = self.entries.get_sender_count(&transaction.sender);
        (self.control).check_admission(&transaction.sender, sender_count, self.get_pending_count())
    }

    /// Counts a transaction of `sender` that has passed [`Self::check_windows`] and has no entry yet.
    pub fn record_client_admission(&mut self, sender: Name) {
        if self.control.has_windows() {
            let sender_count = self.entries.get_sender_count(&sender);
            (self.control).record_admission(sender, sender_count, self.get_pending_count());
        }
    }

    /// Checks that the pool has room for `transaction`, whose id has no entry, and for its bill.
    pub fn check_limits(
        &self,
        transaction: &SignedTransaction,
        limits: StateLimits,
    ) -> Result<(), Refusal> {
        if limits.is_revocation {
            return self.entries.check_revocation(&self.config, transaction);
        }
        // A pending body has passed this check once, so its block decides whether the allowance suffices.
        let payer_us =
            (limits.payer_us).filter(|_| !self.entries.contains_invalidated_body(transaction));
        let allowances = payer_us.map(|payer_us| Allowances {
            payer_us,
            sponsored_us: limits.sponsored_us,
        });
        let costs = self.ledger.read_costs();
        let lane = costs.select_lane(transaction);
        if lane == Lane::Uncharged {
            costs.check_admission(transaction)?;
        }
        (self.entries).check_limits(&self.config, transaction, lane, allowances)
    }

    pub fn insert_entry(&mut self, transaction: &SignedTransaction, limits: StateLimits) {
        let costs = self.ledger.read_costs();
        let lane = costs.select_lane(transaction);
        let entry = Entry {
            id: transaction.id(),
            sender: transaction.sender,
            byte_count: transaction.as_bytes().len(),
            light_cost_ns: costs.estimate_cost(transaction, Lane::Light).cost_ns,
            last_valid_slot: limits.last_valid_slot,
            first_slot: self.control.get_first_slot(),
            transaction: transaction.clone(),
        };
        drop(costs);
        if lane == Lane::Uncharged {
            self.ledger.record_admission(transaction);
        }
        self.control.record_arrival();
        self.entries.insert(entry, lane, limits.sponsored_us);
    }

    fn find_oldest_slot(&self) -> Option<u64> {
        let oldest_entry = self.entries.get_lane(Lane::Light).values().next();
        oldest_entry.map(|entry| entry.first_slot)
    }

    /// Replaces the final state, and returns the previous one.
    pub fn replace_state(&mut self, state: ChainState) -> ChainState {
        (self.control).advance_slot(
            state.header.slot,
            self.get_pending_count(),
            self.find_oldest_slot(),
        );
        std::mem::replace(&mut self.final_state, state)
    }

    /// Takes the entries that the final block has removed.
    pub fn update_windows(&mut self, inclusions: &[Inclusion]) {
        self.control.record_pool(
            self.get_pending_count(),
            self.find_oldest_slot(),
            inclusions.len(),
        );
        let entries = self.entries.get_lane(Lane::Light).values();
        let late_entries = entries.take_while(|entry| self.control.is_late(entry.first_slot));
        let late_senders = Vec::from_iter(late_entries.map(|entry| entry.sender));
        self.control.update_windows(inclusions, &late_senders);
    }
}
