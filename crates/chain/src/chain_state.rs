//! The result of a block: everything that its child is built on or checked against.

use std::fmt;
use std::sync::Arc;

use meterchain_metering::window::{WindowOverflow, compute_usage, find_retry_slot};
use meterchain_state::State;
use meterchain_types::{
    Account, EpochConfig, LeaderSchedule, LocalFault, Name, Refusal, SignedHeader,
    SignedTransaction, Transaction,
};

use crate::abi_check::find_abi_mismatch;
use crate::authorization::check_transaction;
use crate::execution::{PayerWindows, check_policy, is_exempt_revocation};
use crate::{RecentHistory, records};

/// The chain as of one block. Cloning is cheap.
#[derive(Clone)]
pub struct ChainState {
    /// The block's header.
    pub header: Arc<SignedHeader>,
    /// The state after the block.
    pub state: State,
    /// The branch's ids and seeds, this block's included.
    pub history: RecentHistory,
    /// The epoch that governs the next block.
    pub epoch: Arc<EpochConfig>,
    /// The leaders of that epoch's later views.
    pub schedule: LeaderSchedule,
    /// No scheduled call is due before this slot, so earlier blocks need not look for one. It can be
    /// too low, and differ between nodes.
    pub min_due_slot: u64,
}

impl ChainState {
    /// Reassembles the chain state of the block with `header` from its stored parts.
    pub fn restore(
        header: SignedHeader,
        state: State,
        history: RecentHistory,
    ) -> Result<Self, LocalFault> {
        let (height, expected_root) = (header.height, header.state_root);
        if state.root() != expected_root {
            return Err(LocalFault::Corruption(format!(
                "the state of block {height} has root {}, expected {expected_root}",
                state.root()
            )));
        }
        let epoch = header
            .next_epoch
            .as_ref()
            .map_or(header.epoch, |config| config.epoch);
        let config = records::read_epoch(&state, epoch)?.ok_or_else(|| {
            LocalFault::Corruption(format!("the state of block {height} lacks epoch {epoch}"))
        })?;
        let (config, missed_turns) = (Arc::new(config), records::read_missed_turns(&state, epoch)?);
        Ok(Self {
            header: Arc::new(header),
            state,
            history,
            schedule: LeaderSchedule::new(config.clone(), missed_turns),
            epoch: config,
            min_due_slot: 0,
        })
    }

    /// Returns the account `name`.
    pub fn get_account(&self, name: &Name) -> Result<Option<Account>, LocalFault> {
        records::read_account(&self.state, name)
    }

    /// Returns the `parent_view` of the next block: 0 if it is the first of its epoch.
    pub fn get_next_parent_view(&self) -> u64 {
        if self.header.epoch == self.epoch.epoch {
            self.header.view
        } else {
            0
        }
    }

    /// Checks R2 for the next slot, except for signatures and duplicates, then what would certainly
    /// fail there, and then R9 at this block's slot. Returns the payer's available microseconds.
    ///
    /// The result depends only on the block and `transaction`, so it is equal on all nodes.
    pub fn check_admission(
        &self,
        transaction: &SignedTransaction,
    ) -> Result<Result<u64, Refusal>, LocalFault> {
        // An unknown protocol version stops the node elsewhere, with a better message.
        let Ok(rules) = self.epoch.get_rules() else {
            return Ok(Err(Refusal::NotReady {}));
        };
        let next_slot = self.header.slot.saturating_add(1);
        let sender = self.get_account(&transaction.sender)?;
        let parameters = &self.epoch.parameters;
        let sender = match check_transaction(
            transaction,
            sender,
            rules,
            parameters,
            next_slot,
            self.header.incarnation,
        ) {
            Ok(sender) => sender,
            Err(refusal) => return Ok(Err(refusal)),
        };
        for &contract in transaction.iter_calls().map(|call| call.contract) {
            if records::read_active_deployment(&self.state, &contract, next_slot)?
                .is_some_and(|deployment| deployment.is_paused)
            {
                return Ok(Err(Refusal::ContractPaused { contract }));
            }
        }
        if let Some((_, call)) = find_abi_mismatch(&self.state, transaction, next_slot)? {
            let (contract, action) = (*call.contract, *call.action);
            return Ok(Err(Refusal::AbiMismatch { contract, action }));
        }
        let Some(windows) = PayerWindows::read(rules, &self.state, transaction, &sender)? else {
            return self.describe_missing_offer(transaction).map(Err);
        };
        if let Err(refusal) = check_policy(rules, parameters, transaction, &sender) {
            return Ok(Err(refusal));
        }
        (self.check_allowance(&windows, transaction.max_cpu_us))
            .map_err(|error| to_corruption(&transaction.get_payer(), error))
    }

    /// Returns whether `transaction` would remove a key of `sender` in the next block, and need no allowance.
    pub fn is_exempt_revocation(
        &self,
        transaction: &Transaction,
        sender: &Account,
    ) -> Result<bool, LocalFault> {
        (self.epoch.get_rules()).map_or(Ok(false), |rules| {
            is_exempt_revocation(rules, &self.state, transaction, sender)
        })
    }

    /// Returns the refusal of `transaction`, whose sponsor does not pay for it.
    pub(crate) fn describe_missing_offer(
        &self,
        transaction: &Transaction,
    ) -> Result<Refusal, LocalFault> {
        let sponsor = transaction.get_payer();
        let offer = self
            .get_account(&sponsor)?
            .and_then(|account| account.sponsorship);
        let excluded_call = offer.and_then(|offer| offer.calls.find_excluded_call(transaction));
        Ok(Refusal::NotSponsored {
            sponsor,
            contract: excluded_call.map_or(transaction.contract, |call| call.contract),
            action: excluded_call
                .and_then(|call| call.action)
                .unwrap_or(transaction.action),
        })
    }

    /// Returns how much of its allowance with `sponsor` the account `player` has left.
    pub fn get_sponsored_available_us(
        &self,
        sponsor: &Name,
        player: &Name,
    ) -> Result<u64, LocalFault> {
        let account = self.get_account(sponsor)?.unwrap_or_default();
        let window = records::read_sponsored_usage(&self.state, sponsor, &account, player)?;
        let usage = compute_usage(&window, self.header.slot);
        Ok(usage
            .map_err(|error| to_corruption(sponsor, error))?
            .available_us)
    }

    fn check_allowance(
        &self,
        windows: &PayerWindows,
        required_us: u64,
    ) -> Result<Result<u64, Refusal>, WindowOverflow> {
        let slot = self.header.slot;
        let available_us = windows.compute_available_us(slot)?;
        if required_us <= available_us {
            return Ok(Ok(compute_usage(&windows.payer, slot)?.available_us));
        }
        let mut retry_slot = Some(slot);
        for window in windows.iter() {
            let window_slot = find_retry_slot(window, slot, required_us)?;
            retry_slot = retry_slot
                .zip(window_slot)
                .map(|(left, right)| left.max(right));
        }
        Ok(Err(Refusal::AllowanceExceeded {
            height: self.header.height,
            required_us,
            available_us,
            retry_slot,
        }))
    }
}

fn to_corruption(account: &Name, error: WindowOverflow) -> LocalFault {
    LocalFault::Corruption(format!("account {account}: {error}"))
}

impl fmt::Debug for ChainState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ChainState")
            .field("height", &self.header.height)
            .field("block_id", &self.header.id())
            .finish_non_exhaustive()
    }
}
