//! What the mempool's lock protects: the entries, and the final state that they were checked against.

use meterchain_chain::ChainState;
use meterchain_leader::cost::{CostLedger, Costs, Lane};
use meterchain_types::{Refusal, SignedTransaction};

use crate::MempoolConfig;
use crate::admission_control::{AdmissionControl, Call};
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

    fn describe_call(&self, transaction: &SignedTransaction, lane: Lane, costs: &Costs) -> Call {
        let is_expensive = lane != Lane::Light || costs.get_sender_used_ns(&transaction.sender) > 0;
        (self.control).describe_call(
            transaction,
            &self.final_state.epoch.parameters,
            is_expensive,
        )
    }

    /// Checks that blocks would soon take a client's `transaction`, whose id has no entry.
    pub fn check_horizon(&self, transaction: &SignedTransaction) -> Result<(), Refusal> {
        if self.control.has_room_for_all() {
            return Ok(());
        }
        let costs = self.ledger.read_costs();
        match costs.select_lane(transaction) {
            Lane::Uncharged => Ok(()),
            lane => self.control.check_admission(
                &self.describe_call(transaction, lane, &costs),
                self.entries.get_sender_count(&transaction.sender),
            ),
        }
    }

    /// Checks that the pool has room for `transaction`, whose id has no entry, and for its bill.
    pub fn check_limits(
        &self,
        transaction: &SignedTransaction,
        limits: StateLimits,
    ) -> Result<(), Refusal> {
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
            call: self.describe_call(transaction, lane, &costs),
            byte_count: transaction.as_bytes().len(),
            light_cost_ns: costs.estimate_cost(transaction, Lane::Light).cost_ns,
            last_valid_slot: limits.last_valid_slot,
            transaction: transaction.clone(),
        };
        drop(costs);
        match lane {
            Lane::Uncharged => self.ledger.record_admission(transaction),
            _ => self.control.record_arrival(&entry.call),
        }
        self.entries.insert(entry, lane, limits.sponsored_us);
    }
}
