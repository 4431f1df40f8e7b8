//! Certificates that must be refused.

use meterchain_crypto::{CertificateError, get_quorum, sign_certificate, verify_certificate};
use meterchain_types::{Certificate, Hash, Version};

use crate::cluster::{CHAIN_ID, create_epoch, create_keys};

#[test]
fn quorum_equals_that_of_the_engine() {
    use commonware_utils::{Faults, N3f1};
    for producer_count in 1..=128 {
        assert_eq!(
            get_quorum(producer_count),
            N3f1::quorum(producer_count) as usize
        );
    }
}

#[test]
fn each_defect_of_a_certificate_is_refused() {
    let epoch = create_epoch(3, &[0, 1, 2, 3]);
    let mut certificate = Certificate {
        version: Version,
        epoch: 3,
        view: 300,
        parent_view: 299,
        block_id: Hash([1; 32]),
        signatures: Vec::new(),
    };
    for keys in (0..3).map(create_keys) {
        let public_key = keys.signing_key().public_key();
        let index = epoch
            .producers
            .iter()
            .position(|producer| producer.public_key == public_key)
            .unwrap();
        certificate.signatures.push((
            index as u16,
            sign_certificate(&CHAIN_ID, Default::default(), &certificate, &keys),
        ));
    }
    certificate.signatures.sort();
    let verify_changed = |change: fn(&mut Certificate)| {
        let mut certificate = certificate.clone();
        change(&mut certificate);
        verify_certificate(&CHAIN_ID, Default::default(), &epoch, &certificate)
    };
    let invalid_signature = Err(CertificateError::InvalidSignature);
    assert_eq!(verify_changed(|_| {}), Ok(()));
    assert_eq!(
        verify_certificate(&Hash::ZERO, Default::default(), &epoch, &certificate),
        invalid_signature
    );
    assert_eq!(verify_changed(|value| value.view += 1), invalid_signature);
    assert_eq!(
        verify_changed(|value| value.parent_view -= 1),
        invalid_signature
    );
    assert_eq!(
        verify_changed(|value| value.block_id = Hash::ZERO),
        invalid_signature
    );
    assert_eq!(
        verify_changed(|value| value.signatures[1].1.0[5] ^= 1),
        invalid_signature
    );
    assert_eq!(
        verify_changed(|value| value.epoch = 4),
        Err(CertificateError::WrongEpoch {
            actual: 4,
            expected: 3
        })
    );
    assert_eq!(
        verify_changed(|value| value.signatures.truncate(2)),
        Err(CertificateError::NoQuorum {
            actual: 2,
            quorum: 3
        })
    );
    assert_eq!(
        verify_changed(|value| value.signatures[1] = value.signatures[0]),
        Err(CertificateError::UnorderedSigners)
    );
    assert_eq!(
        verify_changed(|value| value.signatures[2].0 = 4),
        Err(CertificateError::UnknownSigner {
            index: 4,
            producer_count: 4
        })
    );
}
