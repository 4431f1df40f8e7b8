use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_state::{MAX_KEY_BYTES, State, WriteSet};
use meterchain_types::{Commitment, Hash};
use proptest::{collection::vec, prelude::*, sample::select};

use crate::model::*;

#[test]
fn root_matches_the_documented_vector() {
    let entries = [("a", "1"), ("b", "2"), ("c", "")];
    let writes = WriteSet::from(entries.map(|(key, value)| (key.into(), Some(value.into()))));
    let state = State::empty().apply(writes, &WorkerPool::inline()).unwrap();
    assert_eq!(
        state.root().to_string(),
        "f38284db44433640bf4f174fcf5227f684fb0a8cf0c4c552653ec6d6f4a6ff1f"
    );
    let writes = WriteSet::from([("ab".into(), Some("x".repeat(1024).into()))]);
    let state = state.with_commitment(Commitment::Ordered).unwrap();
    assert_eq!(
        state
            .apply(writes, &WorkerPool::inline())
            .unwrap()
            .root()
            .to_string(),
        "fcb72026da99aeaacbf73b4ce864ecdb200ed2a419bd98deb4e26e69de63d571"
    );
    assert!(state.with_commitment(Commitment::Hashed).is_err());
}

#[test]
fn parallel_apply_matches_the_model() {
    let workers = WorkerPool::new(4).unwrap();
    let insertions = create_numbered_writes(20_000);
    let removals = insertions
        .keys()
        .skip(30)
        .map(|key| (key.clone(), None))
        .collect();
    let mut current = ModelledState::new(State::empty());
    for writes in [&insertions, &removals] {
        let entries = current.apply(writes).entries;
        current = ModelledState {
            state: current.state.apply(writes.clone(), &workers).unwrap(),
            entries,
        };
        let state = current.state.with_commitment(Commitment::Ordered).unwrap();
        ModelledState {
            state,
            ..current.clone()
        }
        .assert_matches_model(&["key7".into()]);
        current.assert_matches_model(&["key7".into()]);
        current.assert_scans_match(&current.state, b"", None, usize::MAX);
    }
}

#[test]
fn oversized_key_is_refused() {
    let apply_key = |length| {
        State::empty().apply(
            [(vec![0; length].into(), Some(Bytes::new()))].into(),
            &WorkerPool::inline(),
        )
    };
    assert!(apply_key(MAX_KEY_BYTES).is_ok());
    assert!(
        apply_key(MAX_KEY_BYTES + 1)
            .unwrap_err()
            .to_string()
            .contains("321-byte key")
    );
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn states_in_memory_match_the_model(blocks in vec(generate_writes(), 1..10), probe_keys in vec(generate_key(), 12), commitment in select(&COMMITMENTS)) {
        let mut current = ModelledState::new(create_empty_state(commitment));
        for writes in &blocks {
            let next = current.apply(writes);
            current.assert_matches_model(&probe_keys);
            next.assert_matches_model(&probe_keys);
            current = next;
        }
        let removals = current.entries.keys().map(|key| (key.clone(), None)).collect();
        prop_assert_eq!(current.apply(&removals).state.root(), Hash::ZERO);
    }
}
