//! The sums of the pending transactions' `max_cpu_us`, by the allowance that they will be charged to.

use std::collections::hash_map::Entry;

use ahash::HashMap;
use meterchain_types::{Name, Refusal, Transaction};

/// What the last final block leaves of the allowances that a transaction is charged to.
#[derive(Clone, Copy)]
pub(crate) struct Allowances {
    pub payer_us: u64,
    /// The sender's limit with its sponsor.
    pub sponsored_us: u64,
}

/// A payer, and for a player's limit with that sponsor also the player.
type Key = (Name, Option<Name>);

#[derive(Default)]
pub(crate) struct PendingBills(HashMap<Key, u128>);

fn list_keys(transaction: &Transaction) -> impl Iterator<Item = Key> {
    let sponsored =
        (transaction.options.sponsor).map(|sponsor| (sponsor, Some(transaction.sender)));
    [(transaction.get_payer(), None)]
        .into_iter()
        .chain(sponsored)
}

impl PendingBills {
    pub fn check_bill(
        &self,
        transaction: &Transaction,
        allowances: Allowances,
    ) -> Result<(), Refusal> {
        let limits_us = [allowances.payer_us, allowances.sponsored_us];
        for (key @ (payer, player), limit_us) in list_keys(transaction).zip(limits_us) {
            let pending_us = self.0.get(&key).copied().unwrap_or(0);
            if pending_us + u128::from(transaction.max_cpu_us) > u128::from(limit_us) {
                let account = player.unwrap_or(payer);
                return Err(Refusal::PendingLimit { account });
            }
        }
        Ok(())
    }

    pub fn add_bill(&mut self, transaction: &Transaction) {
        for key in list_keys(transaction) {
            *self.0.entry(key).or_default() += u128::from(transaction.max_cpu_us);
        }
    }

    pub fn release_bill(&mut self, transaction: &Transaction) {
        for key in list_keys(transaction) {
            if let Entry::Occupied(mut pending_us) = self.0.entry(key) {
                *pending_us.get_mut() -= u128::from(transaction.max_cpu_us);
                if *pending_us.get() == 0 {
                    pending_us.remove();
                }
            }
        }
    }
}
