use meterchain_state::Proof;
use meterchain_types::{decode, encode};

use crate::model::*;

#[test]
fn proof_supports_only_the_true_claim() {
    for commitment in COMMITMENTS {
        let state = create_numbered_state(commitment, 1000);
        let root = state.root();
        let presence = state.prove(b"key7").unwrap();
        assert!(presence.verify(&root, b"key7", Some(b"value7")));
        assert!(!presence.verify(&root, b"key7", Some(b"value8")));
        assert!(!presence.verify(
            &create_numbered_state(commitment, 999).root(),
            b"key7",
            Some(b"value7")
        ));
        let absence = state.prove(b"missing").unwrap();
        assert!(absence.verify(&root, b"missing", None));
        assert!(!absence.verify(&root, b"missing", Some(b"")));
    }
}

#[test]
fn no_proof_shows_a_present_key_as_absent() {
    for commitment in COMMITMENTS {
        let state = create_numbered_state(commitment, 1000);
        let proofs = (0..1000).map(|index| state.prove(format!("key{index}").as_bytes()));
        for proof in proofs.chain([create_empty_state(commitment).prove(b"key7")]) {
            assert!(!proof.unwrap().verify(&state.root(), b"key7", None));
        }
    }
}

#[test]
fn changing_any_byte_invalidates_a_proof() {
    for commitment in COMMITMENTS {
        let state = create_numbered_state(commitment, 1000);
        for (key, value) in [(&b"key7"[..], Some(&b"value7"[..])), (b"missing", None)] {
            let encoded = encode(&state.prove(key).unwrap());
            for index in 0..encoded.len() {
                let mut changed = encoded.clone();
                changed[index] ^= 1;
                assert!(!decode::<Proof>(&changed).is_ok_and(|proof| proof.verify(
                    &state.root(),
                    key,
                    value
                )));
            }
        }
    }
}
