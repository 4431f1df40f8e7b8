//! The reference model, and generators of write sets.

use std::collections::BTreeMap;

use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_state::{ScanOrder, State, StateReader, WriteSet};
use meterchain_types::{Commitment, Hash, encode};
use proptest::{collection, option, prelude::*, sample::select};

/// A small alphabet makes write sets overlap, and includes the edge cases of prefix bounds.
const KEY_ALPHABET: &[u8] = &[0, 1, 0x7f, 0xfe, 0xff];

pub const COMMITMENTS: [Commitment; 2] = [Commitment::Hashed, Commitment::Ordered];

pub fn create_empty_state(commitment: Commitment) -> State {
    State::empty().with_commitment(commitment).unwrap()
}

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
        let expected_root = match self.state.get_commitment() {
            Commitment::Hashed => compute_hashed_root(&self.entries),
            Commitment::Ordered => compute_ordered_root(self.entries.iter().collect(), 0),
        };
        assert_eq!(root, expected_root);
        assert_eq!(self.state.get_summary().entry_count, self.entries.len());
        for key in probe_keys {
            let value = self.entries.get(key).map(|value| &value[..]);
            assert!(self.state.prove(key).unwrap().verify(&root, key, value));
            // Depths are priced, so they must not depend on pages or on the order of writes.
            if self.state.get_commitment() == Commitment::Ordered {
                let [steps, other_steps] =
                    [key, &probe_keys[0]].map(|key| self.state.prove(key).unwrap().steps);
                let equal_count = (steps.iter().zip(&other_steps))
                    .take_while(|(left, right)| left == right)
                    .count();
                let shared_count = self
                    .state
                    .count_shared_nodes([key, &probe_keys[0]], u16::MAX)
                    .unwrap();
                assert_eq!(usize::from(shared_count), steps.len().min(equal_count + 1));
                let leaf_path = self.state.find_leaf_path(key).unwrap();
                assert_eq!(usize::from(leaf_path.depth), steps.len());
                let path = self.state.get_with_path(key).unwrap().1;
                let own_count =
                    steps.partition_point(|step| usize::from(step.bit_index) <= 9 * key.len());
                assert_eq!(usize::from(path.depth), own_count);
                assert_eq!(path.is_truncated, own_count < steps.len());
                assert_eq!(path == leaf_path, !path.is_truncated);
            }
        }
        self.assert_reads_match(&self.state, probe_keys);
        let keys = Vec::from_iter(probe_keys.iter().map(|key| &key[..]));
        self.state
            .visit_resident_values(&keys, |index, value, path| {
                assert_eq!(path, self.state.get_with_path(keys[index]).unwrap().1);
                assert_eq!(value, self.entries.get(keys[index]).map(|value| &value[..]));
            });
    }

    /// Checks reads and scans of `reader` at each of `probe_keys`.
    pub fn assert_reads_match(&self, reader: &impl StateReader, probe_keys: &[Bytes]) {
        for (index, key) in probe_keys.iter().enumerate() {
            assert_eq!(reader.get(key).unwrap().as_ref(), self.entries.get(key));
            let prefix = &key[..key.len().min(index % 3)];
            for cursor in [None, Some(&key[..]), Some(&probe_keys[0][..])] {
                self.assert_scans_match(reader, prefix, cursor, index * index);
            }
        }
    }

    pub fn assert_scans_match(
        &self,
        reader: &impl StateReader,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) {
        for order in [ScanOrder::Ascending, ScanOrder::Descending] {
            let mut expected = Vec::from_iter(self.entries.clone());
            expected.retain(|(key, _)| {
                key.starts_with(prefix)
                    && cursor.is_none_or(|cursor| order.compare_keys(key, cursor).is_gt())
            });
            if order == ScanOrder::Descending {
                expected.reverse();
            }
            expected.truncate(limit);
            assert_eq!(
                reader.scan_in_order(order, prefix, cursor, limit).unwrap(),
                expected
            );
        }
    }
}

fn compute_ordered_root(entries: Vec<(&Bytes, &Bytes)>, bit_index: usize) -> Hash {
    let encode_record = |(key, value): &(&Bytes, &Bytes)| {
        let lengths = encode(&(key.len() as u16, value.len() as u32));
        [&lengths[..], key, value].concat()
    };
    let byte_count: usize = entries
        .iter()
        .map(|(key, value)| 6 + key.len() + value.len())
        .sum();
    if entries.is_empty() {
        return Hash::ZERO;
    }
    if entries.len() == 1 || byte_count <= 1024 {
        return Hash::of_parts(&[
            &[2],
            &Vec::from_iter(entries.iter().flat_map(encode_record)),
        ]);
    }
    let (right, left): (Vec<_>, Vec<_>) = entries.iter().partition(|(key, _)| {
        (key.get(bit_index / 9))
            .is_some_and(|byte| (256 + usize::from(*byte)) >> (8 - bit_index % 9) & 1 == 1)
    });
    if left.is_empty() || right.is_empty() {
        return compute_ordered_root(entries, bit_index + 1);
    }
    let [left, right] = [left, right].map(|half| compute_ordered_root(half, bit_index + 1));
    Hash::of_parts(&[&[3], &(bit_index as u16).to_le_bytes(), &left.0, &right.0])
}

fn compute_hashed_root(entries: &BTreeMap<Bytes, Bytes>) -> Hash {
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
/// size limits of buckets and pages.
pub fn generate_writes() -> impl Strategy<Value = WriteSet> {
    select(&[0.05, 0.5, 0.95][..]).prop_flat_map(|insert_probability| {
        let length = prop_oneof![20 => 0..40usize, 6 => 480..520usize, 2 => 1000..2500usize, 1 => 8170..8200usize];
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

pub fn create_numbered_state(commitment: Commitment, entry_count: usize) -> State {
    create_empty_state(commitment)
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
