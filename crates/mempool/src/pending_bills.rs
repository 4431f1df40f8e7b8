//! The sums of the pending transactions' `max_cpu_us`, by the allowance that they will be charged to.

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
pub(crate) struct PendingBills(HashMap<Key, Total>);

#[derive(Default)]
struct Total {
    pending_us: u128,
    /// The most of a player's total that its sponsor's total includes. Calls that skip the allowance
    /// check can exceed the player's limit, and the sponsor cannot be charged for the excess.
    limit_us: u64,
}

impl Total {
    fn get_sponsored_us(&self) -> u128 {
        self.pending_us.min(self.limit_us.into())
    }
}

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
            let pending_us = self.0.get(&key).map_or(0, |total| total.pending_us);
            if pending_us + u128::from(transaction.max_cpu_us) > u128::from(limit_us) {
                let account = player.unwrap_or(payer);
                return Err(Refusal::PendingLimit { account });
            }
        }
        Ok(())
    }

    /// `sponsored_us` is what remains of the sender's limit with its sponsor, if it has one.
    pub fn add_bill(&mut self, transaction: &Transaction, sponsored_us: u64) {
        self.update_bills(transaction, |total| {
            total.pending_us += u128::from(transaction.max_cpu_us);
            total.limit_us = total.limit_us.max(sponsored_us);
        });
    }

    pub fn release_bill(&mut self, transaction: &Transaction) {
        self.update_bills(transaction, |total| {
            total.pending_us -= u128::from(transaction.max_cpu_us);
        });
    }

    /// Applies `update` to the sender's total, and passes the change on to its sponsor's.
    fn update_bills(&mut self, transaction: &Transaction, update: impl FnOnce(&mut Total)) {
        let Some(sponsor) = transaction.options.sponsor else {
            return self.update_total((transaction.sender, None), update);
        };
        let (previous_us, current_us) =
            self.update_total((sponsor, Some(transaction.sender)), |total| {
                let previous_us = total.get_sponsored_us();
                update(total);
                (previous_us, total.get_sponsored_us())
            });
        self.update_total((sponsor, None), |total| {
            total.pending_us = total.pending_us + current_us - previous_us;
        });
    }

    fn update_total<T>(&mut self, key: Key, update: impl FnOnce(&mut Total) -> T) -> T {
        let total = self.0.entry(key).or_default();
        let result = update(total);
        if total.pending_us == 0 {
            self.0.remove(&key);
        }
        result
    }
}
