//! Limits the free work of senders whose transactions keep being rejected.
//!
//! The evidence is receipts in final blocks, and this node's own runs as leader. Those transactions were authorized, so a forged
//! sender name has no effect, and a restarted node learns from the rejections at other nodes.

use ahash::HashMap;
use meterchain_types::{
    Block, EpochConfig, ErrorCode, Name, Outcome, PlayerKeyId, Refusal, SignedTransaction,
    Transaction, TransactionId, TransactionOptions,
};

use super::{ActionKey, get_action_key};

/// The number of rejections from which a sender is throttled.
const MIN_REJECTION_COUNT: usize = 4;
/// Charged fuel cancels this fraction of rejected fuel, so a busy sender may have rare rejections.
const REPAYMENT_DIVISOR: u64 = 4;
/// A record is dropped this long after its last rejection.
const RECORD_LIFETIME_SLOTS: u64 = 1_200;
/// The same for rejections that a sponsor or an upgrade has caused. They delay only the calls that
/// have the same cause, and only while it lasts.
const EXTERNAL_RECORD_LIFETIME_SLOTS: u64 = 4;
const MAX_RECORD_COUNT: usize = 100_000;
/// All producers together admit this fraction of the block budget through each bucket.
const ADMISSION_DIVISOR: u64 = 100;
/// Caps that amount, since the budget can be far above what producers sustain.
const MAX_ADMISSION_FUEL: u64 = 6_000_000;
/// Unused admission budget accumulates for this many slots.
const BURST_SLOTS: i128 = 30;

/// A signer with this many distinct rejected actions is throttled in all of its actions.
const MAX_ACTION_COUNT: usize = 4;
/// A sender with this many is throttled whoever signs, so that new session keys gain nothing.
const MAX_SENDER_ACTION_COUNT: usize = 4 * MAX_ACTION_COUNT;

/// The first key that has signed a transaction.
type Signer = Option<PlayerKeyId>;

fn get_signer(transaction: &SignedTransaction) -> Signer {
    (transaction.authorizations().first()).map(|signer| signer.public_key.id)
}

/// An action, with the sponsor and the ABI fingerprint of its call.
type ExternalKey = (ActionKey, TransactionOptions);

fn get_external_key(transaction: &Transaction) -> Option<ExternalKey> {
    let options = TransactionOptions {
        incarnation: None,
        ..transaction.options.clone()
    };
    (options != TransactionOptions::default()).then(|| (get_action_key(transaction), options))
}

struct Record<K> {
    /// The keys of the rejected transactions, with their signers.
    keys: Vec<(K, Signer)>,
    /// The first [`MIN_REJECTION_COUNT`] of them. One can be reported by a run and by its receipt.
    ids: Vec<TransactionId>,
    unpaid_fuel: u64,
    /// The most fuel that one rejection used, which is the estimate for the next transaction.
    max_fuel: u64,
    last_rejection_slot: u64,
}

impl<K: PartialEq> Record<K> {
    /// A session key can cause rejections only within its scope, so they reach no other key's other calls.
    fn covers_key(&self, key: &K, signer: Signer) -> bool {
        let signed_keys = self.keys.iter().filter(|(_, other)| *other == signer);
        self.keys.len() == MAX_SENDER_ACTION_COUNT
            || signed_keys.count() == MAX_ACTION_COUNT
            || self.keys.iter().any(|(other, _)| other == key)
    }
}

/// The rejections of each sender.
struct Records<K>(HashMap<Name, Record<K>>);

impl<K: PartialEq> Records<K> {
    fn add_rejection(&mut self, transaction: &SignedTransaction, key: K, fuel: u64, slot: u64) {
        if self.0.len() >= MAX_RECORD_COUNT && !self.0.contains_key(&transaction.sender) {
            return;
        }
        let record = self.0.entry(transaction.sender).or_insert(Record {
            keys: Vec::new(),
            ids: Vec::new(),
            unpaid_fuel: 0,
            max_fuel: 0,
            last_rejection_slot: slot,
        });
        if record.ids.contains(&transaction.id()) {
            return;
        }
        if record.ids.len() < MIN_REJECTION_COUNT {
            record.ids.push(transaction.id());
        }
        let signer = get_signer(transaction);
        if !record.covers_key(&key, signer) {
            record.keys.push((key, signer));
        }
        record.unpaid_fuel = record.unpaid_fuel.saturating_add(fuel);
        record.max_fuel = record.max_fuel.max(fuel);
        record.last_rejection_slot = slot;
    }

    /// Returns the record that throttles `transaction`, which has `key`. An owner can always remove
    /// a key, and the rejection of that runs no code.
    fn find_throttling(&self, transaction: &SignedTransaction, key: &K) -> Option<&Record<K>> {
        (self.0.get(&transaction.sender)).filter(|record| {
            record.ids.len() == MIN_REJECTION_COUNT
                && record.covers_key(key, get_signer(transaction))
                && !transaction.can_remove_keys()
        })
    }

    fn remove_expired(&mut self, slot: u64, lifetime_slots: u64) {
        (self.0)
            .retain(|_, record| slot.saturating_sub(record.last_rejection_slot) < lifetime_slots);
    }
}

/// Two token buckets of fuel, shared by all throttled senders.
pub(crate) struct Throttle {
    records: Records<ActionKey>,
    external_records: Records<ExternalKey>,
    refill_fuel: u64,
    /// Negative after a transaction whose estimate exceeded the level. Repaying a large estimate takes
    /// minutes, so the second bucket is for those above `refill_fuel`.
    available_fuel: [i128; 2],
}

impl Throttle {
    pub fn new(epoch: &EpochConfig) -> Self {
        let refill_fuel = compute_refill_fuel(epoch);
        Self {
            records: Records(HashMap::default()),
            external_records: Records(HashMap::default()),
            refill_fuel,
            available_fuel: [BURST_SLOTS * i128::from(refill_fuel); 2],
        }
    }

    pub fn apply_final(&mut self, block: &Block, epoch: &EpochConfig) {
        let slot = block.header.slot;
        self.refill_fuel = compute_refill_fuel(epoch);
        let refill_fuel = i128::from(self.refill_fuel);
        self.available_fuel =
            (self.available_fuel).map(|fuel| (fuel + refill_fuel).min(BURST_SLOTS * refill_fuel));
        // The chain creates the unsigned entries, so their sender has no say in their outcome.
        for entry in (block.entries.iter()).filter(|entry| !entry.transaction.is_unsigned()) {
            let (sender, fuel) = (entry.transaction.sender, entry.receipt.fuel);
            if entry.receipt.outcome() != Outcome::Rejected {
                if let Some(record) = self.records.0.get_mut(&sender) {
                    record.unpaid_fuel =
                        record.unpaid_fuel.saturating_sub(fuel / REPAYMENT_DIVISOR);
                    if record.unpaid_fuel == 0 {
                        self.records.0.remove(&sender);
                    }
                }
            } else if let Some(error_code) = entry.receipt.error_code {
                self.record_rejection(&entry.transaction, error_code, fuel, slot);
            }
        }
        self.records.remove_expired(slot, RECORD_LIFETIME_SLOTS);
        (self.external_records).remove_expired(slot, EXTERNAL_RECORD_LIFETIME_SLOTS);
    }

    pub fn record_rejection(
        &mut self,
        transaction: &SignedTransaction,
        error_code: ErrorCode,
        fuel: u64,
        slot: u64,
    ) {
        if transaction.is_unsigned() {
            return;
        }
        let is_external = error_code == ErrorCode::AbiMismatch
            || error_code == ErrorCode::AllowanceExceeded && transaction.options.sponsor.is_some();
        match get_external_key(transaction).filter(|_| is_external) {
            Some(key) => (self.external_records).add_rejection(transaction, key, fuel, slot),
            None => {
                (self.records).add_rejection(transaction, get_action_key(transaction), fuel, slot)
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.records.0.is_empty() && self.external_records.0.is_empty()
    }

    pub fn is_throttled(&self, transaction: &SignedTransaction) -> bool {
        self.get_throttled_fuel(transaction).is_some()
            || get_external_key(transaction).is_some_and(|key| {
                (self.external_records.find_throttling(transaction, &key)).is_some()
            })
    }

    /// Returns the fuel estimate for `transaction` if its sender's own rejections throttle it.
    fn get_throttled_fuel(&self, transaction: &SignedTransaction) -> Option<u64> {
        let record = (self.records).find_throttling(transaction, &get_action_key(transaction))?;
        Some(record.max_fuel)
    }

    fn select_bucket(&self, estimated_fuel: u64) -> usize {
        usize::from(estimated_fuel > self.refill_fuel)
    }

    pub fn check_budget(&self, transaction: &SignedTransaction) -> Result<(), Refusal> {
        let is_exhausted = |fuel| self.available_fuel[self.select_bucket(fuel)] <= 0;
        if self
            .get_throttled_fuel(transaction)
            .is_some_and(is_exhausted)
        {
            let Transaction {
                sender: account,
                contract,
                action,
                ..
            } = *transaction.body();
            return Err(Refusal::SenderThrottled {
                account,
                contract,
                action,
            });
        }
        Ok(())
    }

    pub fn consume_budget(&mut self, transaction: &SignedTransaction) {
        if let Some(fuel) = self.get_throttled_fuel(transaction) {
            self.available_fuel[self.select_bucket(fuel)] -= i128::from(fuel);
        }
    }
}

fn compute_refill_fuel(epoch: &EpochConfig) -> u64 {
    let fuel_per_slot =
        (epoch.parameters.fuel_per_slot / ADMISSION_DIVISOR).min(MAX_ADMISSION_FUEL);
    (fuel_per_slot / epoch.producers.len().max(1) as u64).max(1)
}

#[cfg(test)]
mod tests {
    use meterchain_testkit::TestChain;

    use super::*;

    #[test]
    fn heavy_rejections_leave_the_budget_of_senders_with_light_ones() {
        let mut chain = TestChain::default();
        let mut throttle = Throttle::new(&chain.head.epoch);
        let [light, heavy] =
            [("player0", 1_000), ("player1", 400_000_000)].map(|(sender, fuel)| {
                let sign_call = || chain.sign_transaction(chain.create_script(sender, &[]));
                for _ in 0..MIN_REJECTION_COUNT {
                    let slot = chain.next_slot;
                    throttle.record_rejection(
                        &sign_call(),
                        ErrorCode::ArithmeticOverflow,
                        fuel,
                        slot,
                    );
                }
                sign_call()
            });
        throttle.check_budget(&heavy).unwrap();
        throttle.consume_budget(&heavy);
        throttle.apply_final(&chain.append_block(&[]), &chain.head.epoch);
        throttle.check_budget(&heavy).unwrap_err();
        throttle.check_budget(&light).unwrap();
    }

    #[test]
    fn rejections_of_one_key_throttle_neither_other_keys_nor_a_removal() {
        let chain = TestChain::default();
        let mut throttle = Throttle::new(&chain.head.epoch);
        let sign_call = |key_name, contract, action| {
            let transaction = chain.create_transaction("player0", contract, action, Vec::new());
            chain.sign_with_keys(transaction, &[key_name])
        };
        let reject_calls = |throttle: &mut Throttle, key_name, contract| {
            for action in ["a", "b", "c", "d"] {
                let call = sign_call(key_name, contract, action);
                throttle.record_rejection(&call, ErrorCode::ArithmeticOverflow, 1_000, 0);
            }
        };
        reject_calls(&mut throttle, "session", "dice");
        assert!(throttle.is_throttled(&sign_call("session", "dice", "e")));
        assert!(throttle.is_throttled(&sign_call("player0", "dice", "a")));
        assert!(!throttle.is_throttled(&sign_call("player0", "arcade", "roll")));

        for (key_name, contract) in [("player0", "cards"), ("third", "chess"), ("fourth", "go")] {
            reject_calls(&mut throttle, key_name, contract);
        }
        assert!(throttle.is_throttled(&sign_call("fifth", "arcade", "roll")));
        for action in ["remove_key", "set_keys"] {
            assert!(!throttle.is_throttled(&sign_call("player0", "system", action)));
        }
    }
}
