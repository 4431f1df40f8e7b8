//! The keys of accounts and their signatures. A producer's key is a [`PublicKey`].

use std::fmt;
use std::io::{self, Read, Write};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{PublicKey, Signature, decode};

/// The maximum size of a passkey's authenticator data and client data together.
pub const MAX_ASSERTION_BYTES: usize = 1_024;

/// How a [`PlayerKey`] signs. A passkey's tag and its 32 bytes form a compressed SEC 1 point.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum KeyScheme {
    /// Ed25519 under ZIP-215.
    Ed25519 = 1,
    /// WebAuthn with a P-256 point whose y coordinate is even. It needs protocol version 5.
    PasskeyEven = 2,
    /// The same, with an odd y coordinate.
    PasskeyOdd = 3,
}

/// The 32 bytes that tell an account's keys apart: an Ed25519 key, or a passkey's x coordinate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PlayerKeyId(pub [u8; 32]);

/// The public key of an account. As text, it is 64 hex digits for Ed25519 and 66 for a passkey.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PlayerKey {
    /// The signature scheme.
    pub scheme: KeyScheme,
    /// The key's bytes.
    pub id: PlayerKeyId,
}

/// Bytes or text that encode no [`PlayerKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected 32 bytes of hex for an Ed25519 key, or 33 that start with 02 or 03 for a passkey"
)]
pub struct InvalidPlayerKey;

impl PlayerKey {
    /// Reads what [`Self::to_bytes`] returns.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, InvalidPlayerKey> {
        match bytes.try_into() {
            Ok(bytes) => Ok(PublicKey(bytes).into()),
            Err(_) => (decode(bytes).ok().filter(Self::is_passkey)).ok_or(InvalidPlayerKey),
        }
    }

    /// Returns the scheme's own encoding: that of RFC 8032, or a compressed SEC 1 point.
    pub fn to_bytes(&self) -> Vec<u8> {
        match self.is_passkey() {
            true => crate::encode(self),
            false => self.id.0.to_vec(),
        }
    }

    /// Returns whether it signs through WebAuthn.
    pub fn is_passkey(&self) -> bool {
        self.scheme != KeyScheme::Ed25519
    }

    /// Returns the key unless it is a passkey.
    pub fn to_ed25519(&self) -> Option<PublicKey> {
        (!self.is_passkey()).then_some(PublicKey(self.id.0))
    }
}

impl From<PublicKey> for PlayerKey {
    fn from(key: PublicKey) -> Self {
        Self {
            scheme: KeyScheme::Ed25519,
            id: key.into(),
        }
    }
}

impl From<PublicKey> for PlayerKeyId {
    fn from(key: PublicKey) -> Self {
        Self(key.0)
    }
}

impl FromStr for PlayerKey {
    type Err = InvalidPlayerKey;

    fn from_str(text: &str) -> Result<Self, InvalidPlayerKey> {
        Self::from_bytes(&hex::decode(text).map_err(|_| InvalidPlayerKey)?)
    }
}

/// A passkey's text has one more byte than its id, which this drops.
impl FromStr for PlayerKeyId {
    type Err = InvalidPlayerKey;

    fn from_str(text: &str) -> Result<Self, InvalidPlayerKey> {
        text.parse::<PlayerKey>().map(|key| key.id)
    }
}

impl fmt::Display for PlayerKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.to_bytes()))
    }
}

impl fmt::Display for PlayerKeyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

macro_rules! implement_text_traits {
    ($($name:ident),*) => {$(
        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as Deserialize>::deserialize(deserializer)?.parse().map_err(de::Error::custom)
            }
        }
    )*};
}

implement_text_traits!(PlayerKey, PlayerKeyId);

/// What a passkey signs in place of the signing message, which is the challenge in `client_data`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Assertion {
    /// WebAuthn's `authenticatorData`.
    pub authenticator_data: Vec<u8>,
    /// WebAuthn's `clientDataJSON`.
    pub client_data: Vec<u8>,
}

/// A signature with its key, so that it can be verified without reading state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Authorization {
    /// One of the sender's keys.
    pub public_key: PlayerKey,
    /// An Ed25519 signature, or a passkey's `r` and `s` as big-endian integers.
    pub signature: Signature,
    /// Present exactly for a passkey.
    pub assertion: Option<Box<Assertion>>,
}

impl Authorization {
    /// Returns the authorization of an Ed25519 key.
    pub fn from_ed25519(public_key: PublicKey, signature: Signature) -> Self {
        Self {
            public_key: public_key.into(),
            signature,
            assertion: None,
        }
    }

    /// Returns an authorization of zeros with the usual size of a real one of `scheme`.
    pub fn create_placeholder(scheme: KeyScheme) -> Self {
        let create_assertion = || Assertion {
            authenticator_data: vec![0; 37],
            // A browser can append a member of about 110 bytes to the 100 and the origin.
            client_data: vec![0; 280],
        };
        let id = PlayerKeyId([0; 32]);
        Self {
            public_key: PlayerKey { scheme, id },
            signature: Signature::ZERO,
            assertion: (scheme != KeyScheme::Ed25519).then(|| Box::new(create_assertion())),
        }
    }

    /// Returns whether its key is that of [`Self::create_placeholder`].
    pub fn is_placeholder(&self) -> bool {
        self.public_key.id.0 == [0; 32]
    }

    pub(crate) fn check_limits(&self) -> Result<(), String> {
        if self.assertion.is_some() != self.public_key.is_passkey() {
            return Err("exactly the authorization of a passkey has an assertion".to_owned());
        }
        let byte_count = self.assertion.as_ref().map_or(0, |assertion| {
            (assertion.authenticator_data.len()).saturating_add(assertion.client_data.len())
        });
        if byte_count > MAX_ASSERTION_BYTES {
            return Err(format!(
                "a passkey's authenticator data and client data have {byte_count} bytes, expected at most {MAX_ASSERTION_BYTES}"
            ));
        }
        Ok(())
    }
}

impl BorshSerialize for Authorization {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.public_key, self.signature), writer)?;
        (self.assertion.iter()).try_for_each(|assertion| assertion.serialize(writer))
    }
}

impl BorshDeserialize for Authorization {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (public_key, signature) = <(PlayerKey, Signature)>::deserialize_reader(reader)?;
        let assertion = (public_key.is_passkey())
            .then(|| Assertion::deserialize_reader(reader).map(Box::new))
            .transpose()?;
        Ok(Self {
            public_key,
            signature,
            assertion,
        })
    }
}
