//! Proves to a peer that this node has a network key, and encrypts the connection.
//!
//! All nodes share the keys, so no node needs a list of the others. Each connection has its own
//! session keys, from an ephemeral key exchange.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Buf;
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::ChaCha20Poly1305;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_runtime::{Clock, Error, IoBuf, IoBufs, Sink, Stream};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_stream::{SakeCups, Upgrader};
use meterchain_types::Hash;
use parking_lot::RwLock;
use rand::CryptoRng;

/// The most bytes that one encrypted record holds.
pub const MAX_RECORD_BYTES: usize = 128 << 10;
/// The first bytes of a connection, which name the version of the handshake.
const PREAMBLE: &[u8] = b"MCR\xff";
/// The handshake's first frame: a length byte, and the public half of the dialer's key.
const KEY_FRAME_BYTES: usize = 33;
const NAMESPACE: &[u8] = b"meterchain/relay/v1";
/// A wrong clock must not prevent connections. Both sides contribute ephemeral keys, so a replayed
/// handshake fails whatever its timestamp is.
const CLOCK_TOLERANCE: Duration = Duration::from_hours(100 * 365 * 24);

/// Returns the handshake and cipher of all connections between nodes.
pub fn create_handshake(signer: PrivateKey) -> SakeCups<PrivateKey, ChaCha20Poly1305> {
    let sake = Sake {
        signer,
        synchrony_bound: CLOCK_TOLERANCE,
        max_handshake_age: CLOCK_TOLERANCE,
        version: sake::Version::V1,
    };
    Cups::new(sake, cups::Version::V1)
}

/// The keys that admit a peer. Clones share them.
#[derive(Clone, Default)]
pub struct NetworkKeys(Arc<RwLock<Vec<NetworkKey>>>);

/// One of the [`NetworkKeys`].
#[derive(Clone)]
pub struct NetworkKey {
    handshake: SakeCups<PrivateKey, ChaCha20Poly1305>,
    public_key: PublicKey,
    /// The secret of [`NetworkKeys::compute_tags`].
    tag_secret: Hash,
    is_revoked: Arc<AtomicBool>,
}

impl NetworkKeys {
    /// Returns the keys of `seeds`, which are ordered from oldest to newest.
    pub fn new(seeds: &[[u8; 32]]) -> Self {
        let keys = Self::default();
        keys.replace_keys(seeds);
        keys
    }

    /// Adopts `seeds`. A connection under any other key fails at its next transfer.
    pub fn replace_keys(&self, seeds: &[[u8; 32]]) {
        let mut keys = self.0.write();
        let mut old_keys = std::mem::take(&mut *keys);
        for key in seeds.iter().rev().map(NetworkKey::from_seed) {
            let old_key = (old_keys.extract_if(.., |old| old.public_key == key.public_key)).next();
            keys.push(old_key.unwrap_or(key));
        }
        for key in old_keys {
            key.is_revoked.store(true, Ordering::Relaxed);
        }
    }

    /// Returns the keys in the order in which a dialer tries them: the newest first.
    pub fn list_keys(&self) -> Vec<NetworkKey> {
        self.0.read().clone()
    }

    /// Returns for each key, the newest first, a digest of `message` that only its holders can compute.
    pub fn compute_tags(&self, message: &[u8]) -> Vec<Hash> {
        let compute_tag = |key: &NetworkKey| Hash::of_parts(&[&key.tag_secret.0, message]);
        self.0.read().iter().map(compute_tag).collect()
    }

    /// Secures an accepted socket. A peer that is refused has been sent nothing.
    pub async fn secure_inbound<O: Sink, I: Stream>(
        &self,
        context: impl Clock + CryptoRng,
        (sink, mut stream): (O, I),
    ) -> Option<(SecureSink<O>, SecureStream<I>)> {
        if stream.recv(PREAMBLE.len()).await.ok()?.coalesce().as_ref() != PREAMBLE {
            return None;
        }
        let prefix = stream.recv(KEY_FRAME_BYTES).await.ok()?.coalesce();
        let is_named = |key: &&NetworkKey| key.public_key.as_ref() == &prefix.as_ref()[1..];
        let key = self.0.read().iter().find(is_named)?.clone();
        let stream = PrefixedStream { prefix, stream };
        let public_key = key.public_key.clone();
        let is_member = move |peer_key| std::future::ready(peer_key == public_key);
        let max_bytes = MAX_RECORD_BYTES as u32;
        let listening =
            (key.handshake.clone()).listen(context, NAMESPACE, max_bytes, is_member, stream, sink);
        let (_, sender, receiver) = listening.await.ok()?;
        Some(key.create_halves(sender, receiver))
    }
}

impl NetworkKey {
    fn from_seed(seed: &[u8; 32]) -> Self {
        let signer = PrivateKey::decode(Copying(seed.as_slice()));
        let handshake = create_handshake(signer.expect("any 32 bytes are an Ed25519 seed"));
        Self {
            public_key: handshake.public_key(),
            handshake,
            tag_secret: Hash::of_value("meterchain/network-key-tag/v1", seed),
            is_revoked: Arc::default(),
        }
    }

    /// Secures a dialled socket. Returns `None` if the peer closes it or lacks this key.
    pub async fn secure_outbound<O: Sink, I: Stream>(
        &self,
        context: impl Clock + CryptoRng,
        (mut sink, stream): (O, I),
    ) -> Option<(SecureSink<O>, SecureStream<I>)> {
        sink.send(PREAMBLE.to_vec()).await.ok()?;
        let prefix = IoBuf::default();
        let stream = PrefixedStream { prefix, stream };
        let (max_bytes, peer_key) = (MAX_RECORD_BYTES as u32, self.public_key.clone());
        let dialing =
            (self.handshake.clone()).dial(context, NAMESPACE, max_bytes, peer_key, stream, sink);
        let (sender, receiver) = dialing.await.ok()?;
        Some(self.create_halves(sender, receiver))
    }

    fn create_halves<O, I>(
        &self,
        sender: cups::Sender<ChaCha20Poly1305, O>,
        receiver: cups::Receiver<ChaCha20Poly1305, PrefixedStream<I>>,
    ) -> (SecureSink<O>, SecureStream<I>) {
        let is_revoked = self.is_revoked.clone();
        let stream = SecureStream {
            receiver,
            unread: IoBufs::default(),
            is_revoked: is_revoked.clone(),
        };
        (SecureSink { sender, is_revoked }, stream)
    }
}

fn check_key(is_revoked: &AtomicBool) -> Result<(), Error> {
    match is_revoked.load(Ordering::Relaxed) {
        true => Err(Error::Closed),
        false => Ok(()),
    }
}

/// The sending half of an encrypted connection. It is unusable after an error or a cancelled send.
pub struct SecureSink<O> {
    sender: cups::Sender<ChaCha20Poly1305, O>,
    is_revoked: Arc<AtomicBool>,
}

impl<O: Sink> Sink for SecureSink<O> {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let mut bytes = bytes.into();
        while bytes.has_remaining() {
            check_key(&self.is_revoked)?;
            let record = bytes.split_to(bytes.remaining().min(MAX_RECORD_BYTES));
            (self.sender.send(record).await).map_err(|_| Error::SendFailed)?;
        }
        Ok(())
    }
}

/// The receiving half of an encrypted connection. It is unusable after an error or a cancelled receive.
pub struct SecureStream<I> {
    receiver: cups::Receiver<ChaCha20Poly1305, PrefixedStream<I>>,
    /// The part of the last record that has not been returned.
    unread: IoBufs,
    is_revoked: Arc<AtomicBool>,
}

impl<I: Stream> SecureStream<I> {
    /// Returns the next bytes: at least one, and at most `max_length`, which must not be zero.
    pub async fn recv_bytes(&mut self, max_length: usize) -> Result<IoBufs, Error> {
        while !self.unread.has_remaining() {
            self.unread = self.receiver.recv().await.map_err(|_| Error::RecvFailed)?;
        }
        check_key(&self.is_revoked)?;
        Ok((self.unread).split_to(max_length.min(self.unread.remaining())))
    }
}

/// Returns `prefix`, which was read to select the key, to the handshake before the rest of `stream`.
struct PrefixedStream<I> {
    prefix: IoBuf,
    stream: I,
}

impl<I: Stream> Stream for PrefixedStream<I> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        if self.prefix.is_empty() {
            return self.stream.recv(length).await;
        }
        let head = self.prefix.split_to(length.min(self.prefix.len()));
        let mut bytes = self.stream.recv(length - head.len()).await?;
        bytes.prepend(head);
        Ok(bytes)
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        match self.prefix.as_ref() {
            [] => self.stream.peek(max_length),
            prefix => &prefix[..max_length.min(prefix.len())],
        }
    }
}
