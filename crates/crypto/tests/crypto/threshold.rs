//! Dealing, shares and recovery of the threshold signature.

use meterchain_crypto::{
    ProducerKeys, RecoveryError, ThresholdScheme, deal_draw_keys, derive_devnet_producer_keys,
    verify_threshold_signature,
};
use meterchain_types::{Hash, Producer, ThresholdSignature};

const MESSAGE: Hash = Hash([7; 32]);

/// Returns the producers and their keys in voter order.
fn create_producers(count: usize) -> (Vec<Producer>, Vec<ProducerKeys>) {
    let mut producers = Vec::from_iter((0..count).map(|index| {
        let name = format!("p{index}");
        let keys = derive_devnet_producer_keys(&name);
        let producer = Producer {
            name: name.parse().unwrap(),
            public_key: keys.signing_key().public_key(),
            seed_key: keys.seed_key(),
        };
        (producer, keys)
    }));
    producers.sort_by_key(|(producer, _)| producer.public_key);
    producers.into_iter().unzip()
}

fn sign_shares(count: usize) -> (ThresholdScheme, Vec<(u32, ThresholdSignature)>) {
    let (mut producers, producer_keys) = create_producers(count);
    producers.reverse();
    let keys = deal_draw_keys(&producers, [1; 32]).unwrap();
    assert!(keys.is_dealt_to(&producers));
    let scheme = ThresholdScheme::new(keys).unwrap();
    let shares = Vec::from_iter((0..).zip(&producer_keys).map(|(index, keys)| {
        let signer = scheme.decrypt_share(index, keys).unwrap();
        (index, signer.sign_share(&MESSAGE))
    }));
    (scheme, shares)
}

#[test]
fn every_quorum_recovers_the_same_signature_and_fewer_shares_recover_none() {
    for (count, quorum) in [(1, 1), (3, 3), (4, 3), (6, 5), (21, 15), (128, 86)] {
        let (scheme, shares) = sign_shares(count);
        let signature = (scheme.recover_signature(&MESSAGE, &shares[..quorum])).unwrap();
        let last_shares = &shares[count - quorum..];
        assert_eq!(
            scheme.recover_signature(&MESSAGE, last_shares),
            Ok(signature)
        );
        assert_eq!(
            scheme.recover_signature(&MESSAGE, &shares[..quorum - 1]),
            Err(RecoveryError::TooFewShares)
        );
        let keys = scheme.get_keys();
        assert!(verify_threshold_signature(keys, &MESSAGE, &signature));
        assert!(!verify_threshold_signature(keys, &Hash::ZERO, &signature));
        assert_eq!(
            verify_threshold_signature(keys, &MESSAGE, &shares[0].1),
            count == 1
        );
    }
}

#[test]
fn recovery_names_every_invalid_share() {
    let (scheme, mut shares) = sign_shares(21);
    shares[2].1 = shares[3].1;
    shares[9].1 = ThresholdSignature([0xff; 48]);
    shares[14].1 = shares[0].1;
    assert_eq!(
        scheme.recover_signature(&MESSAGE, &shares),
        Err(RecoveryError::InvalidShares(vec![2, 9, 14]))
    );
}

#[test]
fn only_its_producer_decrypts_a_share() {
    let (producers, producer_keys) = create_producers(4);
    let scheme = ThresholdScheme::new(deal_draw_keys(&producers, [1; 32]).unwrap()).unwrap();
    assert!(scheme.decrypt_share(1, &producer_keys[1]).is_some());
    assert!(scheme.decrypt_share(1, &producer_keys[2]).is_none());
    assert!(scheme.decrypt_share(4, &producer_keys[1]).is_none());
    assert!(!scheme.get_keys().is_dealt_to(&producers[..3]));
}
