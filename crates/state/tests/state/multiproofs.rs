use meterchain_state::{MultiProof, ScanOrder, StateRead, StateReader};
use meterchain_types::{Commitment, decode, encode};

use crate::model::*;

#[test]
fn proven_reads_equal_those_of_the_state() {
    let keys = [
        "", "a", "k", "key", "key1", "key10", "key199", "key1x", "key2", "key55", "key999", "kez",
    ]
    .map(str::as_bytes);
    for entry_count in [0, 1, 1000] {
        let state = create_numbered_state(Commitment::Ordered, entry_count);
        let prove = |read| (state.prove_reads(&[read]).unwrap().verify(&state.root())).unwrap();
        for key in keys {
            let partial = prove(StateRead::Key(key.to_vec()));
            assert_eq!(partial.get(key), state.get(key));
            assert_eq!(partial.prove_key(key), state.prove(key));
            for cursor in keys.map(Some).into_iter().chain([None]) {
                for order in [ScanOrder::Ascending, ScanOrder::Descending] {
                    for limit in [1, 70, 2000] {
                        let partial = prove(StateRead::from_scan(order, key, cursor, limit));
                        assert_eq!(
                            partial.scan_in_order(order, key, cursor, limit),
                            state.scan_in_order(order, key, cursor, limit),
                            "{key:?} {cursor:?} {order:?} {limit}"
                        );
                    }
                }
            }
        }
    }
}

#[test]
fn read_beyond_a_proof_fails_instead_of_omitting_entries() {
    let state = create_numbered_state(Commitment::Ordered, 1000);
    let read = StateRead::from_scan(ScanOrder::Ascending, b"key1", None, 3);
    let proof = state.prove_reads(&[read]).unwrap();
    let partial = proof.verify(&state.root()).unwrap();
    assert_eq!(partial.scan(b"key1", None, 3).unwrap().len(), 3);
    assert!(partial.scan(b"key1", None, 111).is_err());
    assert!(partial.get(b"key7").is_err());
}

#[test]
fn changing_any_byte_invalidates_a_multiproof() {
    let state = create_numbered_state(Commitment::Ordered, 1000);
    let reads = [&b"key7"[..], b"missing"].map(|key| StateRead::Key(key.to_vec()));
    let encoded = encode(&state.prove_reads(&reads).unwrap());
    for index in 0..encoded.len() {
        let mut changed = encoded.clone();
        changed[index] ^= 1;
        let proof = decode::<MultiProof>(&changed).ok();
        assert!((proof.and_then(|proof| proof.verify(&state.root()))).is_none());
    }
}
