//! Guesses the keys that the next transactions will read, so that they can be looked up together.
//!
//! Most rows are keyed by the sender or by an account in the arguments. The first call of an action
//! in a block shows which. A wrong guess costs one lookup in memory and changes no result.

use meterchain_types::state_key::{ACCOUNT_PREFIX, with_name_key};
use meterchain_types::{Name, Transaction};
use smallvec::SmallVec;

const MAX_ACTION_COUNT: usize = 32;
const MAX_PATTERNS_PER_ACTION: usize = 4;
/// Only this many of a transaction's reads are examined.
const MAX_SAMPLE_KEYS: usize = 16;

type Key = SmallVec<[u8; 64]>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum NameSource {
    Sender,
    FirstArgument,
}

impl NameSource {
    fn find_name(self, transaction: &Transaction) -> Option<&[u8]> {
        match self {
            Self::Sender => Some(transaction.sender.as_bytes()),
            Self::FirstArgument => {
                let (&length, rest) = transaction.args.split_first()?;
                let name = rest.get(..length.into())?;
                (1..=Name::MAX_LENGTH).contains(&name.len()).then_some(name)
            }
        }
    }
}

#[derive(PartialEq, Eq)]
enum KeyPattern {
    Account(NameSource),
    /// A key that consists of a prefix, a name and a suffix.
    Row(Key, NameSource, Key),
}

impl KeyPattern {
    fn from_sample(key: &[u8], source: NameSource, transaction: &Transaction) -> Option<Self> {
        let name = source.find_name(transaction)?;
        let start = key.windows(name.len()).rposition(|window| window == name)?;
        let (prefix, rest) = key.split_at(start);
        Some(match prefix {
            [ACCOUNT_PREFIX, _] => Self::Account(source),
            _ => Self::Row(prefix.into(), source, rest[name.len()..].into()),
        })
    }

    fn create_key(&self, transaction: &Transaction) -> Option<Key> {
        Some(match self {
            Self::Account(NameSource::Sender) => {
                with_name_key(ACCOUNT_PREFIX, &transaction.sender, Key::from_slice)
            }
            Self::Account(source) => {
                let name = Name::from_bytes(source.find_name(transaction)?).ok()?;
                with_name_key(ACCOUNT_PREFIX, &name, Key::from_slice)
            }
            Self::Row(prefix, source, suffix) => {
                let mut key = Key::from_slice(prefix);
                key.extend_from_slice(source.find_name(transaction)?);
                key.extend_from_slice(suffix);
                key
            }
        })
    }
}

struct ActionPatterns {
    contract: Name,
    action: Name,
    patterns: Vec<KeyPattern>,
}

/// What the actions of one block have read.
#[derive(Default)]
pub(crate) struct KeyPredictor {
    actions: Vec<ActionPatterns>,
}

impl KeyPredictor {
    fn find_patterns(&self, transaction: &Transaction) -> Option<&[KeyPattern]> {
        let entry = self.actions.iter().find(|entry| {
            entry.action == transaction.action && entry.contract == transaction.contract
        })?;
        Some(&entry.patterns)
    }

    /// Learns from the `keys` that `transaction` read, if it is the first of its action.
    pub fn record_reads<'a>(
        &mut self,
        transaction: &Transaction,
        keys: impl Iterator<Item = &'a [u8]>,
    ) {
        if self.actions.len() >= MAX_ACTION_COUNT || self.find_patterns(transaction).is_some() {
            return;
        }
        let mut patterns = Vec::new();
        for key in keys.take(MAX_SAMPLE_KEYS) {
            let candidates = [NameSource::Sender, NameSource::FirstArgument].into_iter();
            let candidates = candidates.filter_map(|source| {
                let pattern = KeyPattern::from_sample(key, source, transaction)?;
                Some((source.find_name(transaction)?.len(), pattern))
            });
            // One name can contain the other.
            let pattern = candidates
                .max_by_key(|(length, _)| *length)
                .map(|(_, pattern)| pattern);
            if let Some(pattern) = pattern.filter(|pattern| !patterns.contains(pattern)) {
                patterns.push(pattern);
            }
        }
        patterns.truncate(MAX_PATTERNS_PER_ACTION);
        self.actions.push(ActionPatterns {
            contract: transaction.contract,
            action: transaction.action,
            patterns,
        });
    }

    /// Returns the keys that `transaction` will probably read.
    pub fn predict_keys(&self, transaction: &Transaction) -> impl Iterator<Item = Key> {
        let patterns = self.find_patterns(transaction).unwrap_or_default();
        patterns
            .iter()
            .filter_map(|pattern| pattern.create_key(transaction))
    }
}

#[cfg(test)]
mod tests {
    use meterchain_types::{encode, state_key};

    use super::*;

    fn create_transfer(sender: &str, recipient: &str) -> (Transaction, [bytes::Bytes; 4]) {
        let [sender, recipient, contract] =
            [sender, recipient, "game"].map(|name| name.parse::<Name>().unwrap());
        let create_row_key =
            |name| state_key::row(&contract, format!("coins\0{name}\0").as_bytes());
        let transaction = Transaction {
            sender,
            contract,
            action: contract,
            args: encode(&(recipient, 7_u64)),
            max_cpu_us: 0,
            expiry_slot: 0,
            salt: 0,
            options: Default::default(),
        };
        let keys = [
            state_key::account(&sender),
            create_row_key(sender),
            create_row_key(recipient),
            state_key::account(&recipient),
        ];
        (transaction, keys)
    }

    #[test]
    fn one_call_predicts_the_keys_of_other_accounts() {
        let mut predictor = KeyPredictor::default();
        let (sample, keys) = create_transfer("player1", "player12");
        let keys = keys.iter().chain(&keys).map(|key| &key[..]);
        predictor.record_reads(&sample, keys.chain([&b"constant"[..]]));
        let (transaction, expected) = create_transfer("al", "bob");
        let predicted = Vec::from_iter(predictor.predict_keys(&transaction).map(Key::into_vec));
        assert_eq!(predicted, expected);
    }
}
