//! Reports the outcome and the duration of each handshake, which takes about one round trip, and
//! applies the [`KeyCheck`] to its connection.

use std::sync::Arc;
use std::time::SystemTime;

use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Clock, Sink, Stream};
use commonware_stream::Upgrader;
use rand::CryptoRng;

use super::dial_schedule::{Refusals, WaitingPeers};
use super::key_proof::{CheckingReceiver, KeyCheck, ProvingSender};
use super::watched_stream::{Connection, WatchedStream};
use crate::ConsensusStatus;

#[derive(Clone)]
pub(super) struct TimedHandshake<U> {
    pub inner: U,
    pub read_clock: Arc<dyn Fn() -> SystemTime + Send + Sync>,
    pub status: ConsensusStatus,
    pub refusals: Refusals,
    pub waiting_peers: WaitingPeers,
    pub key_check: KeyCheck,
}

impl<U> TimedHandshake<U> {
    fn watch_stream<I>(&self, inner: I) -> (WatchedStream<I>, Connection) {
        let (connection, status) = (Connection::default(), self.status.clone());
        (
            WatchedStream {
                inner,
                connection: connection.clone(),
                status,
            },
            connection,
        )
    }
}

impl<U: Upgrader<PublicKey = PublicKey>> Upgrader for TimedHandshake<U> {
    const MAX_SIZE: u32 = U::MAX_SIZE;

    type PublicKey = PublicKey;
    type Error = U::Error;
    type Sender<I: Stream, O: Sink> = ProvingSender<U::Sender<WatchedStream<I>, O>>;
    type Receiver<I: Stream, O: Sink> = CheckingReceiver<U::Receiver<WatchedStream<I>, O>>;

    fn public_key(&self) -> PublicKey {
        self.inner.public_key()
    }

    /// A handshake that times out is dropped, so it is no refusal.
    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        context: C,
        namespace: &[u8],
        max_bytes: u32,
        peer: PublicKey,
        stream: I,
        sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), U::Error> {
        let start_time = context.current();
        let (stream, connection) = self.watch_stream(stream);
        let dialing = (self.inner).dial(context, namespace, max_bytes, peer.clone(), stream, sink);
        let result = dialing.await;
        let now = (self.read_clock)();
        let duration = now.duration_since(start_time).unwrap_or_default();
        match result {
            Ok(_) => {
                self.waiting_peers.record_handshake(peer.clone(), now);
                (self.status).record_handshake(connection.get_or_init(|| peer.clone()), duration)
            }
            Err(_) => {
                (self.waiting_peers).record_failed_handshake(peer.clone(), duration, now);
                self.refusals.record_refusal(peer.clone(), duration, now)
            }
        }
        Ok(self.key_check.wrap_connection(peer, result?))
    }

    async fn listen<C, I, O, B, F>(
        self,
        context: C,
        namespace: &[u8],
        max_bytes: u32,
        bouncer: B,
        stream: I,
        sink: O,
    ) -> Result<(PublicKey, Self::Sender<I, O>, Self::Receiver<I, O>), U::Error>
    where
        C: Clock + CryptoRng,
        I: Stream,
        O: Sink,
        B: FnOnce(PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let start_time = context.current();
        let (stream, connection) = self.watch_stream(stream);
        let (key_check, waiting_peers) = (&self.key_check, &self.waiting_peers);
        let bouncer = move |peer: PublicKey| {
            let verdict = bouncer(peer.clone());
            async move {
                let is_accepted = verdict.await;
                if !is_accepted && key_check.is_awaited(&peer) {
                    waiting_peers.record_refused_dial(peer, start_time);
                }
                is_accepted
            }
        };
        let listening = (self.inner).listen(context, namespace, max_bytes, bouncer, stream, sink);
        let (peer, sender, receiver) = listening.await?;
        let now = (self.read_clock)();
        self.waiting_peers.record_handshake(peer.clone(), now);
        let duration = now.duration_since(start_time);
        (self.status).record_handshake(
            connection.get_or_init(|| peer.clone()),
            duration.unwrap_or_default(),
        );
        let (sender, receiver) = self
            .key_check
            .wrap_connection(peer.clone(), (sender, receiver));
        Ok((peer, sender, receiver))
    }
}
