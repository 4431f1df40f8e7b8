//! Encrypts the datagrams of one pair of producers.
//!
//! A datagram is a key id, a nonce, the ciphertext and its tag.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use meterchain_types::Hash;

/// The random value that each side contributes for as long as its process runs.
pub(super) type Secret = [u8; 32];
/// Tells the receiver which peer's key decrypts a datagram.
pub(super) type KeyId = [u8; 8];

const HEADER_BYTES: usize = size_of::<KeyId>() + size_of::<u64>();

struct DirectionKey {
    id: KeyId,
    cipher: LessSafeKey,
}

impl DirectionKey {
    fn derive(sender_secret: &Secret, receiver_secret: &Secret) -> Self {
        let key = Hash::of_parts(&[b"meterchain/link-key/v1", sender_secret, receiver_secret]);
        let id = Hash::of_parts(&[b"meterchain/link-id/v1", &key.0]);
        let key = UnboundKey::new(&CHACHA20_POLY1305, &key.0).expect("the key has 32 bytes");
        Self {
            id: std::array::from_fn(|index| id.0[index]),
            cipher: LessSafeKey::new(key),
        }
    }
}

fn expand_nonce(nonce: &[u8]) -> Nonce {
    Nonce::assume_unique_for_key(std::array::from_fn(|index| *nonce.get(index).unwrap_or(&0)))
}

/// The keys of both directions. They change whenever either side restarts.
pub(super) struct Session {
    pub peer_secret: Secret,
    outbound: DirectionKey,
    inbound: DirectionKey,
}

impl Session {
    pub fn new(own_secret: &Secret, peer_secret: Secret) -> Self {
        Self {
            outbound: DirectionKey::derive(own_secret, &peer_secret),
            inbound: DirectionKey::derive(&peer_secret, own_secret),
            peer_secret,
        }
    }

    /// Appends a datagram with the concatenation of `parts` to `output`. `nonce` must never repeat.
    pub fn append_datagram(&self, nonce: u64, parts: &[&[u8]], output: &mut Vec<u8>) {
        let nonce = nonce.to_le_bytes();
        output.extend([self.outbound.id, nonce].as_flattened());
        let start = output.len();
        parts.iter().for_each(|part| output.extend_from_slice(part));
        let tag = (self.outbound.cipher)
            .seal_in_place_separate_tag(expand_nonce(&nonce), Aad::empty(), &mut output[start..])
            .expect("a datagram is within the cipher's limit");
        output.extend_from_slice(tag.as_ref());
    }

    pub fn is_recipient_of(&self, datagram: &[u8]) -> bool {
        datagram.starts_with(&self.inbound.id)
    }

    /// Returns the nonce and the contents of `datagram`, if the peer has sent it.
    pub fn decrypt_datagram<'a>(&self, datagram: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        let (header, ciphertext) = datagram.split_at_mut_checked(HEADER_BYTES)?;
        let nonce = header.last_chunk()?;
        let contents =
            (self.inbound.cipher).open_in_place(expand_nonce(nonce), Aad::empty(), ciphertext);
        Some((u64::from_le_bytes(*nonce), contents.ok()?))
    }
}
