//! The result of a block: everything that its child is built on or checked against.

use std::fmt;
use std::sync::Arc;

use meterchain_metering::window::{WindowOverflow, compute_usage, find_retry_slot};
use meterchain_state::State;
use meterchain_types::{
    Account, EpochConfig, LocalFault, Name, Refusal, SignedHeader, SignedTransaction, UsageWindow,
};

use crate::authorization::check_transaction;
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
    /// The number of distinct keys that the block wrote. It is 0 after a restore, so no verdict may
    /// depend on it.
    pub written_key_count: u64,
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
        Ok(Self {
            header: Arc::new(header),
            state,
            history,
            epoch: Arc::new(config),
            written_key_count: 0,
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

    /// Checks R2 for the next slot, except for signatures and duplicates, and then R9 at this
    /// block's slot. Returns the sender's available allowance in microseconds.
    ///
    /// The result depends only on the block and `transaction`, so it is equal on all nodes.
    pub fn check_admission(
        &self,
        transaction: &SignedTransaction,
    ) -> Result<Result<u64, Refusal>, LocalFault> {
        let sender = self.get_account(&transaction.sender)?;
        match check_transaction(
            transaction,
            sender,
            &self.epoch.parameters,
            self.header.slot.saturating_add(1),
        ) {
            Ok(sender) => self
                .check_allowance(&sender.window, transaction.max_cpu_us)
                .map_err(|error| {
                    LocalFault::Corruption(format!("account {}: {error}", transaction.sender))
                }),
            Err(refusal) => Ok(Err(refusal)),
        }
    }

    fn check_allowance(
        &self,
        window: &UsageWindow,
        required_us: u64,
    ) -> Result<Result<u64, Refusal>, WindowOverflow> {
        let available_us = compute_usage(window, self.header.slot)?.available_us;
        if required_us <= available_us {
            return Ok(Ok(available_us));
        }
        let retry_slot = find_retry_slot(window, self.header.slot, required_us)?;
        Ok(Err(Refusal::AllowanceExceeded {
            height: self.header.height,
            required_us,
            available_us,
            retry_slot,
        }))
    }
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
