//! Learns from a sample of the committed transactions which keys each action accesses.
//!
//! The predicted keys are looked up together, and are the locks of the dependency graph. A wrong
//! prediction costs time and changes no result. The sample is random, so the few calls of one
//! player cannot change what is predicted for a popular action.

use std::sync::Arc;

use ahash::RandomState;
use indexmap::IndexMap;
use meterchain_types::state_key::{ACCOUNT_PREFIX, with_name_key};
use meterchain_types::{SignedTransaction, Transaction};

use crate::key_pattern::{Key, KeyPattern};

const MAX_ACTION_COUNT: usize = 1_024;
const MAX_PATTERNS_PER_ACTION: usize = 8;
/// Every call of an action is a sample until it has this many.
const MIN_SAMPLE_COUNT: u8 = 4;
/// The estimate for an action without a sample.
const DEFAULT_FUEL: u64 = 60_000;

/// Rises with each sample that has an access, and falls by one with each that has none.
#[derive(Clone, Copy, Default)]
struct Score(u8);

impl Score {
    const ACTIVE: u8 = 4;
    const MAX: u8 = 12;

    /// A constant lock makes its action serial, so it needs more than a third of the samples.
    fn update(&mut self, has_access: bool, pattern: &KeyPattern) {
        self.0 = match (has_access, pattern.is_constant()) {
            (false, _) => self.0.saturating_sub(1),
            (true, true) => self.0.saturating_add(Self::ACTIVE / 2).min(Self::MAX),
            (true, false) => self.0.saturating_add(Self::ACTIVE).min(Self::MAX),
        };
    }

    fn is_active(self) -> bool {
        self.0 >= Self::ACTIVE
    }
}

#[derive(Clone)]
struct ScoredPattern {
    pattern: KeyPattern,
    access_score: Score,
    write_score: Score,
}

/// A key that a sampled transaction accessed.
pub(crate) struct SampledKey<'a> {
    pub key: &'a [u8],
    pub is_written: bool,
    /// Whether any transaction of the block has written it.
    pub is_mutable: bool,
}

/// Stands for the keys with one stem. A transaction waits for the latest earlier writer of each lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lock {
    pub hash: u64,
    pub is_written: bool,
}

#[derive(Clone)]
pub(crate) struct ActionProfile {
    patterns: Vec<ScoredPattern>,
    pub fuel: u64,
    sample_count: u8,
}

static UNKNOWN_PROFILE: ActionProfile = ActionProfile {
    patterns: Vec::new(),
    fuel: DEFAULT_FUEL,
    sample_count: 0,
};

impl ActionProfile {
    pub fn needs_samples(&self) -> bool {
        self.sample_count < MIN_SAMPLE_COUNT
    }

    fn iter_active(&self) -> impl Iterator<Item = &ScoredPattern> {
        (self.patterns.iter()).filter(|scored| scored.access_score.is_active())
    }

    fn record_sample(&mut self, transaction: &Transaction, fuel: u64, keys: &[SampledKey<'_>]) {
        self.fuel = match self.sample_count {
            0 => fuel,
            _ => self.fuel.midpoint(self.fuel.midpoint(fuel)),
        };
        self.sample_count = self.sample_count.saturating_add(1);
        // For each pattern, whether it was accessed and whether it was written.
        let mut accesses = [(false, false); MAX_PATTERNS_PER_ACTION];
        let sender_key = create_sender_key(transaction);
        for sampled in keys.iter().filter(|sampled| *sampled.key != *sender_key) {
            if let Some(index) = self.find_or_add_pattern(transaction, sampled) {
                accesses[index] = (true, accesses[index].1 || sampled.is_written);
            }
        }
        for (scored, (is_accessed, is_written)) in self.patterns.iter_mut().zip(accesses) {
            scored.access_score.update(is_accessed, &scored.pattern);
            scored.write_score.update(is_written, &scored.pattern);
        }
        self.patterns.retain(|scored| scored.access_score.0 > 0);
    }

    fn find_or_add_pattern(
        &mut self,
        transaction: &Transaction,
        sampled: &SampledKey<'_>,
    ) -> Option<usize> {
        let mut find_match = |is_constant: bool| {
            self.patterns
                .iter_mut()
                .position(|ScoredPattern { pattern, .. }| {
                    pattern.is_constant() == is_constant
                        && pattern.match_key(sampled.key, transaction)
                })
        };
        if let Some(index) = find_match(false).or_else(|| find_match(true)) {
            return Some(index);
        }
        // Every call reads some of the node's own records, which seldom change.
        let is_candidate = sampled.is_mutable || KeyPattern::is_row_or_account(sampled.key);
        let index = self.patterns.len();
        if index == MAX_PATTERNS_PER_ACTION || !is_candidate {
            return None;
        }
        self.patterns.push(ScoredPattern {
            pattern: KeyPattern::from_sample(sampled.key, transaction)
                .filter(|pattern| sampled.is_mutable || !pattern.is_constant())?,
            access_score: Score::default(),
            write_score: Score::default(),
        });
        Some(index)
    }
}

fn create_sender_key(transaction: &Transaction) -> Key {
    with_name_key(ACCOUNT_PREFIX, &transaction.sender, Key::from_slice)
}

/// The profiles of the recently called actions.
#[derive(Clone, Default)]
pub(crate) struct KeyPredictor {
    hasher: RandomState,
    /// By the hash of each call's contract and action.
    profiles: IndexMap<u64, Arc<ActionProfile>, RandomState>,
}

impl KeyPredictor {
    fn hash_action(&self, transaction: &Transaction) -> u64 {
        transaction.iter_calls().fold(0, |hash, call| {
            (self.hasher).hash_one((hash, call.contract.as_bytes(), call.action.as_bytes()))
        })
    }

    /// Returns a number that no sender can predict.
    pub fn hash_id(&self, transaction: &SignedTransaction) -> u64 {
        self.hasher.hash_one(transaction.id())
    }

    /// Equal hashes of two contracts would let one see the other's draws, so no sender can predict it.
    pub fn hash_contract(&self, transaction: &Transaction) -> u64 {
        self.hasher.hash_one(transaction.contract.as_bytes())
    }

    pub fn get_profile(&self, transaction: &Transaction) -> &ActionProfile {
        (self.profiles.get(&self.hash_action(transaction))).map_or(&UNKNOWN_PROFILE, Arc::as_ref)
    }

    /// Learns from a call that has used `fuel` and accessed `keys`.
    pub fn record_sample(&mut self, transaction: &Transaction, fuel: u64, keys: &[SampledKey<'_>]) {
        let hash = self.hash_action(transaction);
        if self.profiles.len() == MAX_ACTION_COUNT && !self.profiles.contains_key(&hash) {
            self.profiles.shift_remove_index(0);
        }
        let profile = (self.profiles.entry(hash)).or_insert_with(|| UNKNOWN_PROFILE.clone().into());
        Arc::make_mut(profile).record_sample(transaction, fuel, keys);
    }

    /// Returns the keys that `transaction` will probably access.
    pub fn predict_keys(&self, transaction: &Transaction) -> impl Iterator<Item = Key> {
        let patterns = self.get_profile(transaction).iter_active();
        std::iter::once(create_sender_key(transaction))
            .chain(patterns.filter_map(|scored| scored.pattern.create_key(transaction)))
    }

    /// Returns the locks of `transaction`, whose action has `profile`.
    pub fn predict_locks(
        &self,
        profile: &ActionProfile,
        transaction: &Transaction,
    ) -> impl Iterator<Item = Lock> {
        let stems = profile.iter_active().filter_map(|scored| {
            let stem = scored.pattern.create_stem(transaction)?;
            Some((stem, scored.write_score.is_active()))
        });
        (std::iter::once((create_sender_key(transaction), true)).chain(stems)).map(
            |(stem, is_written)| Lock {
                hash: self.hasher.hash_one(&stem[..]),
                is_written,
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use meterchain_types::{Name, encode, state_key};

    use super::*;

    fn parse_name(text: &str) -> Name {
        text.parse().unwrap()
    }

    fn create_call(sender: &str, args: Vec<u8>) -> Transaction {
        Transaction {
            sender: parse_name(sender),
            contract: parse_name("game"),
            action: parse_name("play"),
            args,
            max_cpu_us: 0,
            expiry_slot: 0,
            salt: 0,
            options: Default::default(),
        }
    }

    fn create_row_key(parts: &[&[u8]]) -> Bytes {
        state_key::row(&parse_name("game"), &parts.concat())
    }

    fn record_writes(predictor: &mut KeyPredictor, transaction: &Transaction, keys: &[Bytes]) {
        let keys = Vec::from_iter(keys.iter().map(|key| SampledKey {
            key,
            is_written: true,
            is_mutable: true,
        }));
        predictor.record_sample(transaction, 1, &keys);
    }

    fn has_common_lock(predictor: &KeyPredictor, transactions: [&Transaction; 2]) -> bool {
        let [first, second] = transactions.map(|transaction| {
            Vec::from_iter(predictor.predict_locks(predictor.get_profile(transaction), transaction))
        });
        first.iter().any(|lock| second.contains(lock))
    }

    fn create_trade(sender: &str, recipient: &str, item: u32) -> (Transaction, [Bytes; 5]) {
        let keys = [
            state_key::account(&parse_name(sender)),
            create_row_key(&[b"coins\0", sender.as_bytes(), b"\0"]),
            create_row_key(&[b"coins\0", recipient.as_bytes(), b"\0"]),
            state_key::account(&parse_name(recipient)),
            create_row_key(&[b"items\0", &item.to_be_bytes()]),
        ];
        let args = encode(&(parse_name(recipient), 7_u64, item));
        (create_call(sender, args), keys)
    }

    #[test]
    fn one_call_predicts_the_keys_of_other_arguments() {
        let mut predictor = KeyPredictor::default();
        // The recipient and the table start with the same byte.
        let (sample, keys) = create_trade("carol1", "carol12", 3);
        record_writes(&mut predictor, &sample, &keys);
        let (transaction, expected) = create_trade("al", "bob", 70_000);
        let predicted = Vec::from_iter(predictor.predict_keys(&transaction).map(Key::into_vec));
        assert_eq!(predicted, expected);
        for (other, expected) in [
            (create_trade("cy", "di", 1), false),
            (create_trade("cy", "al", 1), true),
            (create_trade("cy", "di", 70_000), true),
        ] {
            assert_eq!(
                has_common_lock(&predictor, [&transaction, &other.0]),
                expected
            );
        }
    }

    #[test]
    fn constant_is_a_lock_only_if_many_calls_write_it() {
        let calls = ["al", "bob"].map(|sender| create_call(sender, vec![0; 8]));
        for (period, expected) in [(1, true), (2, true), (4, false)] {
            let mut predictor = KeyPredictor::default();
            for index in 0..=40_u64 {
                // No field determines this key, although it starts with bytes of the arguments.
                let mut keys = vec![create_row_key(&[b"log\0", &index.to_be_bytes()])];
                keys.extend((index % period == 0).then(|| create_row_key(&[b"total\0"])));
                record_writes(&mut predictor, &calls[0], &keys);
            }
            assert_eq!(has_common_lock(&predictor, calls.each_ref()), expected);
        }
    }
}
