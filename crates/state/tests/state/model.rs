//! The reference model, and generators of write sets.

use std::collections::BTreeMap;

use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_state::{State, StateReader, WriteSet};
use meterchain_types::Hash;
use proptest::{collection, option, prelude::*, sample::select};

/// A small alphabet makes write sets overlap, and includes the edge cases of prefix bounds.
const KEY_ALPHABET: &[u8] = &[0, 1, 0x7f, 0xfe, 0xff];

/// A state with the contents that it is expected to have.
#[derive(Clone)]
pub struct ModelledState {
    pub state: State,
    pub entries: BTreeMap<Bytes, Bytes>,
}

impl ModelledState {
    pub fn new(empty: State) -> Self {
        Self {
            state: empty,
            entries: BTreeMap::new(),
        }
    }

    pub fn apply(&self, writes: &WriteSet) -> Self {
        let mut entries = self.entries.clone();
        for (key, value) in writes {
            match value {
                Some(value) => entries.insert(key.clone(), value.clone()),
                None => entries.remove(key),
            };
        }
        Self {
            state: self
                .state
                .apply(writes.clone(), &WorkerPool::inline())
                .unwrap(),
            entries,
        }
    }

    /// Checks the root, and reads, proofs and scans at each of `probe_keys`.
    pub fn assert_matches_model(&self, probe_keys: &[Bytes]) {
        let root = self.state.root();
        assert_eq!(root, compute_reference_root(&self.entries));
        assert_eq!(self.state.get_summary().entry_count, self.entries.len());
        for (index, key) in probe_keys.iter().enumerate() {
            let value = self.state.get(key).unwrap();
            assert_eq!(value.as_ref(), self.entries.get(key));
            assert!(
                self.state
                    .prove(key)
                    .unwrap()
                    .verify(&root, key, value.as_deref())
            );
            let prefix = &key[..key.len().min(index % 3)];
            for after in [None, Some(&key[..]), Some(&probe_keys[0][..])] {
                self.assert_scan_matches(prefix, after, index);
            }
        }
    }

    pub fn assert_scan_matches(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) {
        let expected: Vec<_> = (self.entries.iter())
            .filter(|(key, _)| key.starts_with(prefix) && Some(&key[..]) > after)
            .map(|(key, value)| (key.clone(), value.clone()))
            .take(limit)
            .collect();
        assert_eq!(self.state.scan(prefix, after, limit).unwrap(), expected);
    }
}

fn compute_reference_root(entries: &BTreeMap<Bytes, Bytes>) -> Hash {
    fn hash_set(leaves: Vec<(Hash, Hash)>, bit_index: usize) -> Hash {
        match &leaves[..] {
            [] => return Hash::ZERO,
            [(key_hash, value_hash)] => return Hash::of_parts(&[&[0], &key_hash.0, &value_hash.0]),
            _ => {}
        }
        let (left, right): (Vec<_>, Vec<_>) = leaves
            .iter()
            .partition(|(key_hash, _)| key_hash.0[bit_index / 8] << (bit_index % 8) < 0x80);
        if left.is_empty() || right.is_empty() {
            return hash_set(leaves, bit_index + 1);
        }
        let [left, right] = [left, right].map(|half| hash_set(half, bit_index + 1));
        Hash::of_parts(&[&[1, bit_index as u8], &left.0, &right.0])
    }
    hash_set(
        entries
            .iter()
            .map(|(key, value)| (Hash::of_bytes(key), Hash::of_bytes(value)))
            .collect(),
        0,
    )
}

pub fn generate_key() -> impl Strategy<Value = Bytes> {
    let generate = |length| collection::vec(select(KEY_ALPHABET), length).prop_map(Bytes::from);
    prop_oneof![1 => generate(0..3), 5 => generate(3..5)]
}

/// Generates write sets that mostly insert or mostly remove, with values on both sides of the
/// bucket size limit.
pub fn generate_writes() -> impl Strategy<Value = WriteSet> {
    select(&[0.05, 0.5, 0.95][..]).prop_flat_map(|insert_probability| {
        let length = prop_oneof![20 => 0..40usize, 2 => 1000..2500usize, 1 => 4080..4100usize];
        let value =
            (any::<u8>(), length).prop_map(|(byte, length)| Bytes::from(vec![byte; length]));
        collection::vec(
            (generate_key(), option::weighted(insert_probability, value)),
            0..200,
        )
        .prop_map(WriteSet::from_iter)
    })
}

pub fn create_numbered_writes(entry_count: usize) -> WriteSet {
    (0..entry_count)
        .map(|index| {
            (
                format!("key{index}").into(),
                Some(format!("value{index}").into()),
            )
        })
        .collect()
}

pub fn create_numbered_state(entry_count: usize) -> State {
    State::empty()
        .apply(create_numbered_writes(entry_count), &WorkerPool::inline())
        .unwrap()
}

pub fn create_proptest_config() -> ProptestConfig {
    ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    }
}
