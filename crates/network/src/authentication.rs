//! Proves to a peer that this node has the network key, and encrypts the connection.
//!
//! All nodes share the key, so no node needs a list of the others. Each connection has its own
//! session keys, from an ephemeral key exchange.

use std::time::Duration;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::ChaCha20Poly1305;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_runtime::{IoBufs, Sink, SinkOf, Stream, StreamOf};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_stream::{SakeCups, Upgrader};

use crate::connection::{FRAGMENT_BYTES, FrameReader, FrameWriter};
use crate::error::PeerError;
use crate::message::LENGTH_BYTES;
use crate::peer::HANDSHAKE_TIMEOUT;
use crate::runtime::{Runtime, run_with_timeout};

/// Opens an encrypted connection. As a length prefix it is too large, so a node that speaks only
/// plaintext closes the connection at once.
const PREAMBLE: &[u8; LENGTH_BYTES] = b"MCR\xff";
const NAMESPACE: &[u8] = b"meterchain/relay/v1";
/// A wrong clock must not prevent connections. A replayed handshake fails whatever its timestamp is.
const CLOCK_TOLERANCE: Duration = Duration::from_hours(100 * 365 * 24);

pub(crate) type Connection<E> = (FrameReader<E>, FrameWriter<E>);

/// Which peers a node exchanges messages with.
#[derive(Clone)]
pub struct AccessPolicy {
    upgrader: Option<SakeCups<PrivateKey, ChaCha20Poly1305>>,
    allows_plaintext: bool,
}

impl AccessPolicy {
    /// Admits only peers that have `network_key`, unless `allows_plaintext` is set or there is no key.
    pub fn new(network_key: Option<[u8; 32]>, allows_plaintext: bool) -> Self {
        let upgrader = network_key.map(|seed| {
            let sake = Sake {
                signer: PrivateKey::decode(Copying(seed.as_slice()))
                    .expect("any 32 bytes are an Ed25519 seed"),
                synchrony_bound: CLOCK_TOLERANCE,
                max_handshake_age: CLOCK_TOLERANCE,
                version: sake::Version::V1,
            };
            Cups::new(sake, cups::Version::V1)
        });
        Self {
            allows_plaintext: allows_plaintext || upgrader.is_none(),
            upgrader,
        }
    }

    /// Secures a socket that `dial` opens. If the peer refuses that and plaintext is allowed, it
    /// dials again.
    pub(crate) async fn open_connection<E: Runtime, F>(
        &self,
        context: &E,
        dial: impl Fn() -> F,
    ) -> Result<Connection<E>, PeerError>
    where
        F: Future<Output = Result<(SinkOf<E>, StreamOf<E>), PeerError>>,
    {
        if let Some(upgrader) = self.upgrader.clone() {
            let (mut sink, stream) = dial().await?;
            let handshake = async {
                sink.send(PREAMBLE.as_slice()).await.ok()?;
                let (context, key) = (context.child("handshake"), upgrader.public_key());
                let max_bytes = FRAGMENT_BYTES as u32;
                let dialing = upgrader.dial(context, NAMESPACE, max_bytes, key, stream, sink);
                dialing.await.ok()
            };
            match run_with_timeout(context, HANDSHAKE_TIMEOUT, handshake).await? {
                Some((sender, receiver)) => {
                    let reader = FrameReader::from_encrypted(receiver);
                    return Ok((reader, FrameWriter::Encrypted(sender)));
                }
                None if self.allows_plaintext => {}
                None => return Err(PeerError::Unauthenticated),
            }
        }
        let (sink, stream) = dial().await?;
        let reader = FrameReader::from_plaintext(stream, IoBufs::default());
        Ok((reader, FrameWriter::Plaintext(sink)))
    }

    /// Secures an accepted socket. A peer that is refused has been sent nothing.
    pub(crate) async fn accept_connection<E: Runtime>(
        &self,
        context: &E,
        sink: SinkOf<E>,
        mut stream: StreamOf<E>,
    ) -> Result<Connection<E>, PeerError> {
        let prefix = stream.recv(LENGTH_BYTES).await?.coalesce();
        match self.upgrader.clone() {
            Some(upgrader) if prefix.as_ref() == PREAMBLE => {
                let (context, key) = (context.child("handshake"), upgrader.public_key());
                let is_member = move |peer_key| std::future::ready(peer_key == key);
                let max_bytes = FRAGMENT_BYTES as u32;
                let (_, sender, receiver) = upgrader
                    .listen(context, NAMESPACE, max_bytes, is_member, stream, sink)
                    .await
                    .map_err(|_| PeerError::Unauthenticated)?;
                let reader = FrameReader::from_encrypted(receiver);
                Ok((reader, FrameWriter::Encrypted(sender)))
            }
            _ if self.allows_plaintext => {
                let reader = FrameReader::from_plaintext(stream, prefix.into());
                Ok((reader, FrameWriter::Plaintext(sink)))
            }
            _ => Err(PeerError::Unauthenticated),
        }
    }
}
