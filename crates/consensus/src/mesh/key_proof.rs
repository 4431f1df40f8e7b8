//! Admits a producer only while it shares a network key with this one.
//!
//! Each side starts a connection with a proof of its network keys, and repeats it when they change.
//! The proof is a message of the control channel.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use commonware_codec::Encode;
use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::IoBufs;
use commonware_stream::{Receiver, Sender};
use meterchain_transport::NetworkKeys;
use meterchain_types::{Hash, Name};
use parking_lot::Mutex;

use super::CONTROL_INDEX;

/// The network's framing: the discriminant of a data message, and the control channel's index.
/// The length of the payload follows as a varint.
const FRAME_PREFIX: [u8; 2] = [0, CONTROL_INDEX];
/// The start of a proof's payload, which the tags follow. No control message starts like it.
const PROOF_MARKER: &[u8] = b"meterchain/network-keys/v1";
/// A proof covers at most this many keys, the newest first.
const MAX_TAG_COUNT: usize = 256;

/// Decides which peers are admitted. Clones share the state.
#[derive(Clone)]
pub(super) struct KeyCheck {
    keys: NetworkKeys,
    local_key: PublicKey,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    names: BTreeMap<PublicKey, Name>,
    /// The peers whose last connection was refused.
    refused_peers: BTreeSet<PublicKey>,
    /// The number of each peer's open connections that are admitted.
    connection_counts: BTreeMap<PublicKey, usize>,
}

impl KeyCheck {
    pub fn new(keys: NetworkKeys, local_key: PublicKey) -> Self {
        Self {
            keys,
            local_key,
            state: Arc::default(),
        }
    }

    /// Adopts the `peers` of an epoch.
    pub fn set_peers(&self, peers: &[(PublicKey, Name)]) {
        self.state.lock().names = peers.iter().cloned().collect();
    }

    /// Returns whether `peer` has an open connection on which it has proven a key.
    pub fn is_connected(&self, peer: &PublicKey) -> bool {
        (self.state.lock().connection_counts.get(peer)).is_some_and(|count| *count > 0)
    }

    /// Returns whether `peer` is a producer of the epoch without such a connection.
    pub fn is_awaited(&self, peer: &PublicKey) -> bool {
        !self.is_connected(peer) && self.state.lock().names.contains_key(peer)
    }

    /// Wraps the halves of a connection that has authenticated `peer`.
    pub fn wrap_connection<S, R>(
        &self,
        peer: PublicKey,
        (sender, receiver): (S, R),
    ) -> (ProvingSender<S>, CheckingReceiver<R>) {
        let sender = ProvingSender {
            inner: sender,
            check: self.clone(),
            sent_tags: None,
        };
        let receiver = CheckingReceiver {
            inner: receiver,
            check: self.clone(),
            peer,
            peer_tags: Vec::new(),
            is_admitted: false,
        };
        (sender, receiver)
    }

    /// A tag depends on its sender, so a producer cannot repeat another's.
    fn compute_tags(&self, sender: &PublicKey) -> Vec<Hash> {
        let mut tags = self.keys.compute_tags(sender.as_ref());
        tags.truncate(MAX_TAG_COUNT);
        tags
    }

    /// Returns whether `peer` is admitted with `peer_tags`, the content of its latest proof.
    fn admit_peer(&self, peer: &PublicKey, peer_tags: &[Hash]) -> bool {
        let is_admitted = (self.compute_tags(peer).iter()).any(|tag| peer_tags.contains(tag));
        let mut state = self.state.lock();
        if is_admitted {
            state.refused_peers.remove(peer);
        } else if state.refused_peers.insert(peer.clone())
            && let Some(name) = state.names.get(peer)
        {
            tracing::warn!(
                producer = %name,
                "refusing a producer that has proven no key of relay.network_key_file"
            );
        }
        is_admitted
    }
}

fn encode_proof(tags: &[Hash]) -> IoBufs {
    let mut payload = PROOF_MARKER.to_vec();
    payload.extend(tags.iter().flat_map(|tag| tag.0));
    [&FRAME_PREFIX[..], &payload.encode()].concat().into()
}

/// Returns the tags in `frame`, or `None` if it is another message.
fn decode_proof(frame: &[u8]) -> Option<Vec<Hash>> {
    let bytes = frame.strip_prefix(&FRAME_PREFIX)?;
    let length_size = bytes.iter().position(|&byte| byte < 0x80)? + 1;
    let (tags, _) = bytes[length_size..].strip_prefix(PROOF_MARKER)?.as_chunks();
    Some(Vec::from_iter(
        tags.iter().take(MAX_TAG_COUNT).copied().map(Hash),
    ))
}

/// Precedes a message with a proof, unless the last one covers the current keys.
pub(super) struct ProvingSender<S> {
    inner: S,
    check: KeyCheck,
    sent_tags: Option<Vec<Hash>>,
}

impl<S: Sender> Sender for ProvingSender<S> {
    type Error = S::Error;

    async fn send(&mut self, message: impl Into<IoBufs> + Send) -> Result<(), S::Error> {
        self.send_many([message]).await
    }

    async fn send_many<I>(&mut self, messages: I) -> Result<(), S::Error>
    where
        I: IntoIterator + Send,
        I::Item: Into<IoBufs> + Send,
        I::IntoIter: Send,
    {
        let tags = self.check.compute_tags(&self.check.local_key);
        let proof = (self.sent_tags.as_ref() != Some(&tags)).then(|| encode_proof(&tags));
        self.sent_tags = Some(tags);
        let frames = Vec::from_iter(
            proof
                .into_iter()
                .chain(messages.into_iter().map(Into::into)),
        );
        self.inner.send_many(frames).await
    }
}

#[derive(Debug, thiserror::Error)]
pub(super) enum ReceiveError<E> {
    #[error(transparent)]
    Stream(E),
    #[error("the peer has proven no current network key")]
    NoSharedKey,
}

/// Fails at the first message from a peer that is not admitted, which closes the connection.
pub(super) struct CheckingReceiver<R> {
    inner: R,
    check: KeyCheck,
    peer: PublicKey,
    peer_tags: Vec<Hash>,
    is_admitted: bool,
}

impl<R> CheckingReceiver<R> {
    fn set_admitted(&mut self, is_admitted: bool) {
        if std::mem::replace(&mut self.is_admitted, is_admitted) != is_admitted {
            let counts = &mut self.check.state.lock().connection_counts;
            let count = counts.entry(self.peer.clone()).or_default();
            *count = if is_admitted { *count + 1 } else { *count - 1 };
        }
    }
}

impl<R> Drop for CheckingReceiver<R> {
    fn drop(&mut self) {
        self.set_admitted(false);
    }
}

impl<R: Receiver> Receiver for CheckingReceiver<R> {
    type Error = ReceiveError<R::Error>;

    /// A message follows each proof. A second proof in its place is returned, so that the control
    /// channel's rate limit applies to a flood of them.
    async fn recv(&mut self) -> Result<IoBufs, Self::Error> {
        let mut frame = (self.inner.recv().await.map_err(ReceiveError::Stream)?).coalesce();
        if let Some(tags) = decode_proof(frame.as_ref()) {
            self.peer_tags = tags;
            frame = (self.inner.recv().await.map_err(ReceiveError::Stream)?).coalesce();
        }
        self.set_admitted(self.check.admit_peer(&self.peer, &self.peer_tags));
        match self.is_admitted {
            true => Ok(frame.into()),
            false => Err(ReceiveError::NoSharedKey),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::io;

    use commonware_cryptography::Signer;
    use futures::executor::block_on;
    use meterchain_crypto::ProducerKeys;

    use super::*;
    use crate::scheme::get_private_key;

    const OLD_KEY: [u8; 32] = [1; 32];
    const NEW_KEY: [u8; 32] = [2; 32];
    const PING: &[u8] = &[1];

    #[derive(Clone, Default)]
    struct Pipe(Arc<Mutex<VecDeque<IoBufs>>>);

    impl Sender for Pipe {
        type Error = io::Error;

        async fn send(&mut self, message: impl Into<IoBufs> + Send) -> io::Result<()> {
            self.0.lock().push_back(message.into());
            Ok(())
        }
    }

    impl Receiver for Pipe {
        type Error = io::Error;

        async fn recv(&mut self) -> io::Result<IoBufs> {
            Ok(self.0.lock().pop_front().expect("a frame was sent"))
        }
    }

    fn create_check(index: u8, seeds: &[[u8; 32]]) -> KeyCheck {
        let private_key = get_private_key(&ProducerKeys::from_seed([index; 32]));
        KeyCheck::new(NetworkKeys::new(seeds), private_key.public_key())
    }

    fn connect(
        source: &KeyCheck,
        destination: &KeyCheck,
    ) -> (ProvingSender<Pipe>, CheckingReceiver<Pipe>) {
        let pipe = Pipe::default();
        let (sender, _) = source.wrap_connection(destination.local_key.clone(), (pipe.clone(), ()));
        let (_, receiver) = destination.wrap_connection(source.local_key.clone(), ((), pipe));
        (sender, receiver)
    }

    fn is_delivered(sender: &mut impl Sender, receiver: &mut impl Receiver) -> bool {
        block_on(sender.send(PING.to_vec())).unwrap();
        block_on(receiver.recv()).is_ok_and(|frame| frame.coalesce().as_ref() == PING)
    }

    #[test]
    fn connection_survives_a_rolling_key_change() {
        let checks = [0, 1].map(|index| create_check(index, &[OLD_KEY]));
        let mut connections = [0, 1].map(|index| connect(&checks[index], &checks[1 - index]));
        for seeds in [&[OLD_KEY][..], &[OLD_KEY, NEW_KEY], &[NEW_KEY]] {
            for check in &checks {
                check.keys.replace_keys(seeds);
                for (sender, receiver) in &mut connections {
                    assert!(is_delivered(sender, receiver), "seeds {seeds:?}");
                }
            }
        }
    }

    #[test]
    fn peer_is_refused_until_it_shares_a_key() {
        let (source, destination) = (create_check(0, &[OLD_KEY]), create_check(1, &[NEW_KEY]));
        let (mut sender, mut receiver) = connect(&source, &destination);
        assert!(!is_delivered(&mut sender, &mut receiver));
        assert!(!destination.is_connected(&source.local_key));

        source.keys.replace_keys(&[NEW_KEY]);
        let (mut sender, mut receiver) = connect(&source, &destination);
        assert!(is_delivered(&mut sender, &mut receiver));
        assert!(destination.is_connected(&source.local_key));
        drop(receiver);
        assert!(!destination.is_connected(&source.local_key));
    }

    #[test]
    fn proof_of_another_producer_is_refused() {
        let [source, destination, other] = [0, 1, 2].map(|index| create_check(index, &[NEW_KEY]));
        let (mut sender, mut receiver) = connect(&source, &destination);
        receiver.peer = other.local_key;
        assert!(!is_delivered(&mut sender, &mut receiver));
    }

    #[test]
    fn peer_without_a_proof_is_refused() {
        let [source, destination] = [0, 1].map(|index| create_check(index, &[NEW_KEY]));
        let (mut sender, mut receiver) = connect(&source, &destination);
        assert!(!is_delivered(&mut sender.inner, &mut receiver));
    }
}
