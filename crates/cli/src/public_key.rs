//! Public keys as people exchange them, and the checks that catch a mistyped or a secret key.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, ensure};
use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use curve25519_dalek::edwards::CompressedEdwardsY;
use meterchain_crypto::{ProducerKeys, SecretKey, is_valid_passkey, verify_signature};
use meterchain_types::{Hash, Name, PlayerKey, Producer, PublicKey, SeedKey, Signature, encode};
use serde::{Deserialize, Serialize};

const BECH32_PREFIX: Hrp = Hrp::parse_unchecked("mcpk");
const UNCHECKED_PREFIX: &str = "hex:";
const CHECKSUM_DOMAIN: &[u8] = b"meterchain/key-checksum/v1";
/// Each bit doubles the time of `key generate`.
const CHECKSUM_BITS: u32 = 10;
const KEY_PROOF_DOMAIN: &[u8] = b"meterchain/key-possession/v1";
const PRODUCER_PROOF_DOMAIN: &[u8] = b"meterchain/producer-possession/v1";

/// Returns whether some secret key has `public_key`: it must be a point of prime order. One in 16
/// arbitrary values is.
pub fn has_secret_key(public_key: &PublicKey) -> bool {
    let point = CompressedEdwardsY(public_key.0).decompress();
    point.is_some_and(|point| point.is_torsion_free() && !point.is_small_order())
}

/// The message omits the value, which can be a secret.
pub fn check_point(public_key: &PlayerKey) -> anyhow::Result<()> {
    ensure!(
        (public_key.to_ed25519())
            .map_or_else(|| is_valid_passkey(public_key), |key| has_secret_key(&key)),
        "the value that starts with {} is not a public key: it is mistyped, or it is a secret key; `meterchain key show FILE` prints the public key",
        hex::encode(&public_key.to_bytes()[..2])
    );
    Ok(())
}

/// Fails if `value` is the secret key of one of `known_keys`.
pub fn check_not_secret(value: &PlayerKey, known_keys: &[PlayerKey]) -> anyhow::Result<()> {
    let derived_key = SecretKey::from_seed(value.id.0).public_key().into();
    ensure!(
        !known_keys.contains(&derived_key),
        "a value given as a public key is the secret key of {derived_key}"
    );
    Ok(())
}

/// Returns whether `public_key` is one that [`generate_seed`] can choose. One in 16,384 arbitrary values is.
fn has_checksum(public_key: &PublicKey) -> bool {
    let digest = Hash::of_parts(&[CHECKSUM_DOMAIN, &public_key.0]).0;
    u16::from_be_bytes([digest[0], digest[1]]).leading_zeros() >= CHECKSUM_BITS
        && has_secret_key(public_key)
}

/// Returns the values that differ from `public_key` in one hex digit.
fn list_mistyped_keys(public_key: PublicKey) -> impl Iterator<Item = PublicKey> {
    (0..64).flat_map(move |digit_index| {
        (1..16_u8).map(move |difference| {
            let mut mistyped = public_key;
            mistyped.0[digit_index / 2] ^= difference << (4 * (digit_index % 2));
            mistyped
        })
    })
}

/// Returns a new secret seed that fails [`check_point`], so that no command publishes it. Its public
/// key has the checksum, and loses it with any one mistyped digit.
pub fn generate_seed(generator: &mut impl rand::CryptoRng) -> [u8; 32] {
    loop {
        let mut seed = [0; 32];
        generator.fill_bytes(&mut seed);
        let public_key = SecretKey::from_seed(seed).public_key();
        if has_checksum(&public_key)
            && !has_secret_key(&PublicKey(seed))
            && !list_mistyped_keys(public_key).any(|key| has_checksum(&key))
        {
            return seed;
        }
    }
}

/// What shows that a key's text is not mistyped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum KeyCheck {
    /// `mcpk1…`, whose bech32m checksum has been verified.
    Bech32,
    /// Bare hex, which must have the checksum of [`generate_seed`].
    Generated,
    /// `PUBLIC_KEY:PROOF`, where the proof is the key's signature over itself.
    Proof(Signature),
    /// `hex:PUBLIC_KEY`, with which a program declares that nobody has typed the key.
    Unchecked,
}

/// A public key in an option or in an account list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyText {
    pub unverified_key: PlayerKey,
    check: KeyCheck,
}

impl KeyText {
    /// Returns a text of `public_key` in which [`Self::verify`] detects a mistyped character.
    pub fn new(public_key: impl Into<PlayerKey>) -> Self {
        let public_key = public_key.into();
        Self {
            unverified_key: public_key,
            check: match public_key
                .to_ed25519()
                .is_some_and(|key| has_checksum(&key))
            {
                true => KeyCheck::Generated,
                false => KeyCheck::Bech32,
            },
        }
    }

    pub fn with_proof(key: &SecretKey) -> Self {
        let public_key = key.public_key();
        Self {
            unverified_key: public_key.into(),
            check: KeyCheck::Proof(key.sign(&compute_key_message(&public_key))),
        }
    }

    /// Returns the key if it is a valid point and passes its check.
    pub fn verify(&self) -> anyhow::Result<PlayerKey> {
        let key = self.unverified_key;
        check_point(&key)?;
        let start = hex::encode(&key.to_bytes()[..2]);
        match self.check {
            KeyCheck::Bech32 | KeyCheck::Unchecked => {}
            KeyCheck::Generated => ensure!(
                key.to_ed25519().is_some_and(|key| has_checksum(&key)),
                "the public key that starts with {start} has no checksum: it is mistyped, or it is not from `meterchain key generate`; pass the text {BECH32_PREFIX}1… that `meterchain key show FILE` or the game page shows, or KEY:PROOF with a proof of possession; a program that generated the key can write {UNCHECKED_PREFIX}KEY"
            ),
            KeyCheck::Proof(proof) => ensure!(
                key.to_ed25519().is_some_and(|key| verify_signature(
                    &key,
                    &compute_key_message(&key),
                    &proof
                )),
                "the proof of the public key that starts with {start} does not verify; the key or the proof is mistyped"
            ),
        }
        Ok(key)
    }

    /// Like [`Self::verify`], but refuses `hex:`, because nobody can correct the operator's keys.
    pub fn verify_for_operator(&self) -> anyhow::Result<PlayerKey> {
        ensure!(
            self.check != KeyCheck::Unchecked,
            "a key of the operator cannot start with {UNCHECKED_PREFIX}; pass the text that `meterchain key show FILE` prints"
        );
        self.verify()
    }
}

fn compute_key_message(public_key: &PublicKey) -> Hash {
    Hash::of_parts(&[KEY_PROOF_DOMAIN, &public_key.0])
}

impl FromStr for KeyText {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let text = text.trim().to_ascii_lowercase();
        if text.starts_with(BECH32_PREFIX.as_str()) {
            let key = CheckedHrpstring::new::<Bech32m>(&text)
                .ok()
                .filter(|decoded| decoded.hrp() == BECH32_PREFIX)
                .and_then(|decoded| {
                    PlayerKey::from_bytes(&Vec::from_iter(decoded.byte_iter())).ok()
                });
            return Ok(Self {
                unverified_key: key.context("the key is mistyped: its checksum does not match")?,
                check: KeyCheck::Bech32,
            });
        }
        let (key, check) = match (text.strip_prefix(UNCHECKED_PREFIX), text.split_once(':')) {
            (Some(key), _) => (key, KeyCheck::Unchecked),
            (None, Some((key, proof))) => {
                let proof =
                    (proof.parse()).context("expected a proof of 128 hex digits after the `:`")?;
                (key, KeyCheck::Proof(proof))
            }
            (None, None) => (text.as_str(), KeyCheck::Generated),
        };
        Ok(Self {
            unverified_key: (key.parse())
                .with_context(|| format!("expected 64 hex digits, or {BECH32_PREFIX}1…"))?,
            check,
        })
    }
}

impl fmt::Display for KeyText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key = self.unverified_key;
        match self.check {
            KeyCheck::Bech32 => {
                bech32::encode_to_fmt::<Bech32m, _>(formatter, BECH32_PREFIX, &key.to_bytes())
                    .map_err(|_| fmt::Error)
            }
            KeyCheck::Generated => key.fmt(formatter),
            KeyCheck::Proof(proof) => write!(formatter, "{key}:{proof}"),
            KeyCheck::Unchecked => write!(formatter, "{UNCHECKED_PREFIX}{key}"),
        }
    }
}

/// A producer's name and public keys, signed with its key.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProducerRecord {
    name: Name,
    public_key: PublicKey,
    seed_key: SeedKey,
    proof: Option<Signature>,
}

impl ProducerRecord {
    pub fn new(name: Name, keys: &ProducerKeys) -> Self {
        let mut record = Self {
            name,
            public_key: keys.signing_key().public_key(),
            seed_key: keys.seed_key(),
            proof: None,
        };
        record.proof = Some(keys.signing_key().sign(&record.compute_message()));
        record
    }

    /// Reads and verifies the record at `path`.
    pub fn load(path: &std::path::Path) -> anyhow::Result<Producer> {
        let record: Self = crate::files::read_json_file(path, "producer record")?;
        let is_proven = record.proof.is_some_and(|proof| {
            verify_signature(&record.public_key, &record.compute_message(), &proof)
        });
        ensure!(
            is_proven && has_secret_key(&record.public_key),
            "producer record {} has no valid proof of possession; write it again with `meterchain key show FILE --producer {}`",
            path.display(),
            record.name
        );
        Ok(record.to_producer())
    }

    fn to_producer(&self) -> Producer {
        Producer {
            name: self.name,
            public_key: self.public_key,
            seed_key: self.seed_key,
        }
    }

    fn compute_message(&self) -> Hash {
        Hash::of_parts(&[PRODUCER_PROOF_DOMAIN, &encode(&self.to_producer())])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_mistyped_digit_of_a_proven_key_is_refused() {
        let text = KeyText::with_proof(&SecretKey::from_seed([7; 32])).to_string();
        text.parse::<KeyText>()
            .unwrap()
            .verify_for_operator()
            .unwrap();
        for index in 0..64 {
            for digit in "0123456789abcdef".chars() {
                let mistyped = format!("{}{digit}{}", &text[..index], &text[index + 1..]);
                let result = mistyped.parse::<KeyText>().unwrap().verify();
                assert_eq!(result.is_ok(), mistyped == text, "{mistyped}");
            }
        }
    }

    #[test]
    fn a_generated_key_is_accepted_but_not_its_secret_or_a_mistyped_copy() {
        let mut generator = <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1);
        let parse_key = |key: PublicKey| key.to_string().parse::<KeyText>().unwrap();
        for _ in 0..8 {
            let seed = generate_seed(&mut generator);
            parse_key(PublicKey(seed)).verify().unwrap_err();
            let public_key = SecretKey::from_seed(seed).public_key();
            parse_key(public_key).verify_for_operator().unwrap();
            assert!(
                list_mistyped_keys(public_key)
                    .all(|key| parse_key(key).verify_for_operator().is_err())
            );
        }
    }

    #[test]
    fn points_of_small_order_are_not_public_keys() {
        let mut identity = PublicKey::ZERO;
        identity.0[0] = 1;
        assert!(!has_secret_key(&identity) && !has_secret_key(&PublicKey::ZERO));
    }

    #[test]
    fn a_secret_that_is_a_valid_point_is_recognized_by_its_public_key() {
        let mut values = (0..=u8::MAX).map(|byte| PublicKey([byte; 32]));
        let secret = values.find(has_secret_key).unwrap();
        let public_key = SecretKey::from_seed(secret.0).public_key();
        let (secret, public_key) = (secret.into(), public_key.into());
        assert!(check_not_secret(&secret, &[public_key]).is_err());
        check_not_secret(&public_key, &[public_key]).unwrap();
    }

    fn verify_text(text: &str) -> anyhow::Result<PublicKey> {
        let key = text.parse::<KeyText>()?.verify()?;
        Ok(key.to_ed25519().unwrap())
    }

    #[test]
    fn mistyped_key_without_a_proof_is_refused() {
        let key = meterchain_crypto::derive_devnet_key("ann").public_key();
        assert!(list_mistyped_keys(key).all(|key| verify_text(&key.to_string()).is_err()));
        let text = KeyText::new(key).to_string();
        assert!(text.starts_with("mcpk1"), "{text}");
        assert_eq!(
            verify_text(&format!(" {} ", text.to_uppercase())).unwrap(),
            key
        );
        for index in 0..text.len() {
            let (start, end) = (&text[..index], &text[index + 1..]);
            verify_text(&format!("{start}{end}")).unwrap_err();
            for character in ('0'..='9').chain('a'..='z') {
                let mistyped = format!("{start}{character}{end}");
                assert_eq!(
                    verify_text(&mistyped).is_ok(),
                    mistyped == text,
                    "{mistyped}"
                );
            }
        }
    }

    #[test]
    fn unchecked_key_is_accepted_except_for_the_operator() {
        let key = meterchain_crypto::derive_devnet_key("ann").public_key();
        let text: KeyText = format!("hex:{key}").parse().unwrap();
        assert_eq!(text.verify().unwrap(), key.into());
        text.verify_for_operator().unwrap_err();
    }
}
