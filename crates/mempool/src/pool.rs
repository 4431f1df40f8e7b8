//! What the mempool's lock protects: the entries, and the final state that they were checked against.

use meterchain_chain::ChainState;
use meterchain_leader::cost::{CostLedger, Lane};
use meterchain_types::{Name, Refusal, SignedTransaction};

use crate::MempoolConfig;
use crate::action_fuels::ActionFuels;
use crate::admission_control::{AdmissionControl, BlockSummary, Inclusion, Leftover};
use crate::entries::{Entries, Entry};
use crate::pending_bills::Allowances;

pub(crate) struct Pool {
    pub config: MempoolConfig,
    pub final_state: ChainState,
    pub entries: Entries,
    pub control: AdmissionControl,
    pub action_fuels: ActionFuels,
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
            action_fuels: ActionFuels::default(),
            ledger: CostLedger::new(&final_state.epoch),
            final_state,
            included_counts: Default::default(),
        }
    }

    /// Returns the size of the light lane. The others have their own shares of a block.
    pub fn get_pending_count(&self) -> u64 {
        self.entries.get_lane(Lane::Light).len() as u64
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
            sequence: self.entries.get_next_sequence(),
            byte_count: transaction.as_bytes().len(),
            light_cost_ns: costs.estimate_cost(transaction, Lane::Light).cost_ns,
            last_valid_slot: limits.last_valid_slot,
            first_slot: self.control.get_first_slot(),
            expected_fuel: self.action_fuels.get_mean_fuel(transaction),
            transaction: transaction.clone(),
        };
        drop(costs);
        if lane == Lane::Uncharged {
            self.ledger.record_admission(transaction);
        }
        self.entries.insert(entry, lane, limits.sponsored_us);
    }

    /// Replaces the final state, and returns the previous one.
    pub fn replace_state(&mut self, state: ChainState) -> ChainState {
        self.control.advance_slot(state.header.slot);
        std::mem::replace(&mut self.final_state, state)
    }

    /// Takes the entries that the final block, whose entries have `total_fuel`, has removed.
    pub fn update_windows(&mut self, total_fuel: u64, inclusions: &[Inclusion]) {
        let (mut overdue, mut timely_fuels) = (Vec::new(), Vec::new());
        let last_sequence = inclusions.iter().map(|entry| entry.sequence).max();
        let mut transit_count = 0;
        for entry in self.entries.get_lane(Lane::Light).values() {
            transit_count += u64::from(Some(entry.sequence) > last_sequence);
            match self.control.is_overdue(entry.first_slot) {
                true => overdue.push(Leftover {
                    sender: entry.sender,
                    first_slot: entry.first_slot,
                    expected_fuel: entry.expected_fuel,
                }),
                false => timely_fuels.push(entry.expected_fuel),
            }
        }
        self.control.update_windows(&BlockSummary {
            total_fuel,
            inclusions,
            overdue: &overdue,
            timely_fuels: &timely_fuels,
            transit_count,
        });
    }
}
