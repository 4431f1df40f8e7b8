//! The sums of the pending transactions' `max_cpu_us`, by the allowance that they will be charged to.

use std::collections::hash_map::Entry;

use ahash::HashMap;
use meterchain_types::{Name, Refusal, SignedTransaction, Transaction};

/// What the last final block leaves of the allowances that a transaction is charged to.
#[derive(Clone, Copy)]
pub(crate) struct Allowances {
    pub payer_us: u64,
    /// The sender's limit with its sponsor.
    pub sponsored_us: u64,
}

/// A sponsor, and for a player's limit with it also the player.
type Key = (Name, Option<Name>);

#[derive(Default)]
pub(crate) struct PendingBills {
    senders: HashMap<Name, SenderTotals>,
    sponsored: HashMap<Key, SponsoredTotal>,
}

/// The pending transactions of one sender.
#[derive(Clone, Copy, Default)]
pub(crate) struct SenderTotals {
    pub pending_count: usize,
    pub pending_bytes: usize,
    /// Those that can remove a key.
    pub key_change_count: usize,
    /// The bills of those without a sponsor.
    own_us: u128,
}

#[derive(Default)]
struct SponsoredTotal {
    pending_us: u128,
    /// The most of a player's total that its sponsor's total includes. Calls that skip the allowance
    /// check can exceed the player's limit, and the sponsor cannot be charged for the excess.
    limit_us: u64,
}

impl SponsoredTotal {
    fn get_sponsored_us(&self) -> u128 {
        self.pending_us.min(self.limit_us.into())
    }
}

impl PendingBills {
    pub fn get_sender_totals(&self, sender: &Name) -> SenderTotals {
        self.senders.get(sender).copied().unwrap_or_default()
    }

    pub fn check_bill(
        &self,
        transaction: &Transaction,
        allowances: Allowances,
    ) -> Result<(), Refusal> {
        let payer = transaction.get_payer();
        let get_sponsored_us =
            |player| (self.sponsored.get(&(payer, player))).map_or(0, |total| total.pending_us);
        let check_total = |account, pending_us: u128, limit_us: u64| match pending_us
            + u128::from(transaction.max_cpu_us)
            > u128::from(limit_us)
        {
            true => Err(Refusal::PendingLimit { account }),
            false => Ok(()),
        };
        let payer_pending_us = self.get_sender_totals(&payer).own_us + get_sponsored_us(None);
        check_total(payer, payer_pending_us, allowances.payer_us)?;
        let player = transaction.sender;
        match transaction.options.sponsor {
            Some(_) => check_total(
                player,
                get_sponsored_us(Some(player)),
                allowances.sponsored_us,
            ),
            None => Ok(()),
        }
    }

    /// `sponsored_us` is what remains of the sender's limit with its sponsor, if it has one.
    pub fn add_bill(&mut self, transaction: &SignedTransaction, sponsored_us: u64) {
        let bill_us = u128::from(transaction.max_cpu_us);
        let totals = self.senders.entry(transaction.sender).or_default();
        totals.pending_count += 1;
        totals.key_change_count += usize::from(transaction.can_remove_keys());
        totals.pending_bytes += transaction.as_bytes().len();
        match transaction.options.sponsor {
            None => totals.own_us += bill_us,
            Some(sponsor) => self.update_sponsored(sponsor, transaction.sender, |total| {
                total.pending_us += bill_us;
                total.limit_us = total.limit_us.max(sponsored_us);
            }),
        }
    }

    pub fn release_bill(&mut self, transaction: &SignedTransaction) {
        let bill_us = u128::from(transaction.max_cpu_us);
        if let Entry::Occupied(mut entry) = self.senders.entry(transaction.sender) {
            let totals = entry.get_mut();
            totals.pending_count -= 1;
            totals.key_change_count -= usize::from(transaction.can_remove_keys());
            totals.pending_bytes -= transaction.as_bytes().len();
            if transaction.options.sponsor.is_none() {
                totals.own_us -= bill_us;
            }
            if totals.pending_count == 0 {
                entry.remove();
            }
        }
        if let Some(sponsor) = transaction.options.sponsor {
            self.update_sponsored(sponsor, transaction.sender, |total| {
                total.pending_us -= bill_us
            });
        }
    }

    /// Applies `update` to the player's total, and passes the change on to its sponsor's.
    fn update_sponsored(
        &mut self,
        sponsor: Name,
        player: Name,
        update: impl FnOnce(&mut SponsoredTotal),
    ) {
        let (previous_us, current_us) = self.update_total((sponsor, Some(player)), |total| {
            let previous_us = total.get_sponsored_us();
            update(total);
            (previous_us, total.get_sponsored_us())
        });
        self.update_total((sponsor, None), |total| {
            total.pending_us = total.pending_us + current_us - previous_us;
        });
    }

    fn update_total<T>(&mut self, key: Key, update: impl FnOnce(&mut SponsoredTotal) -> T) -> T {
        let total = self.sponsored.entry(key).or_default();
        let result = update(total);
        if total.pending_us == 0 {
            self.sponsored.remove(&key);
        }
        result
    }
}
