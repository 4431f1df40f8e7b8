//! No frame or authentic datagram of another producer makes the links panic.

#![no_main]

#[expect(dead_code, reason = "the peer only encrypts")]
#[path = "../crates/transport/src/links/session.rs"]
mod session;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use commonware_cryptography::Signer;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use meterchain_transport::{DatagramSocket, FRAME_MARKER, LinkHost, LinkPeer, Links};
use meterchain_types::Name;

use self::session::{Secret, Session};

const PEER_SECRET: Secret = [1; 32];
/// The marker, the tag and the version of an announcement, which its secret follows.
const ANNOUNCEMENT_PREFIX: [u8; 3] = [FRAME_MARKER, 0, 1];

#[derive(Arbitrary, Debug)]
enum Input<'a> {
    Datagram { nonce: u64, contents: &'a [u8] },
    Frame(&'a [u8]),
    Pause { duration_ms: u8 },
}

/// Keeps the secret that the links announce.
struct Host(Arc<Mutex<Secret>>);

impl LinkHost for Host {
    fn send_frame(&self, _peer: &PublicKey, frame: Bytes) {
        if let Some(rest) = frame.strip_prefix(&ANNOUNCEMENT_PREFIX) {
            *self.0.lock().unwrap() = *rest.first_chunk().unwrap();
        }
    }

    fn deliver_message(&self, _peer: &PublicKey, _channel: u8, _message: Bytes) {}

    fn is_connected(&self, _peer: &PublicKey) -> bool {
        true
    }

    fn record_shard(&self, _peer: &PublicKey) {}

    fn get_round_trip(&self, _peer: &PublicKey) -> Option<Duration> {
        Some(Duration::from_millis(100))
    }
}

struct Socket(futures::lock::Mutex<mpsc::UnboundedReceiver<Vec<u8>>>);

impl DatagramSocket for Socket {
    fn send_datagrams(&self, _: SocketAddr, _: Vec<u8>, _: usize) -> BoxFuture<'_, ()> {
        std::future::ready(()).boxed()
    }

    fn receive_datagrams<'a>(
        &'a self,
        buffer: &'a mut Vec<u8>,
    ) -> BoxFuture<'a, (SocketAddr, usize)> {
        async move {
            *buffer = self.0.lock().await.next().await.unwrap();
            (([192, 0, 2, 1], 1).into(), buffer.len())
        }
        .boxed()
    }
}

libfuzzer_sys::fuzz_target!(|inputs: Vec<Input>| {
    let (sender, receiver) = mpsc::unbounded();
    let sender = &sender;
    deterministic::Runner::seeded(1).start(|context| async move {
        let (secret, key) = (Arc::default(), PrivateKey::from_seed(1).public_key());
        let socket = Arc::new(Socket(receiver.into()));
        let host = Host(Arc::clone(&secret));
        let links = Links::start(context.child("links"), Some(socket), host);
        links.set_peers(vec![LinkPeer {
            key: key.clone(),
            name: Name::OPERATOR,
            address: None,
        }]);
        let announcement = [&ANNOUNCEMENT_PREFIX[..], &PEER_SECRET, &[0; 4]].concat();
        links.handle_frame(&key, announcement.into());
        context.sleep(Duration::from_millis(600)).await;
        let own_secret: Secret = *secret.lock().unwrap();
        assert_ne!(own_secret, Secret::default(), "no announcement was sent");
        let session = Session::new(&PEER_SECRET, own_secret);
        for input in inputs {
            match input {
                Input::Datagram { nonce, contents } => {
                    let mut datagram = Vec::new();
                    session.append_datagram(nonce, &[contents], &mut datagram);
                    sender.unbounded_send(datagram).unwrap();
                }
                Input::Frame(bytes) => {
                    links.handle_frame(&key, [&[FRAME_MARKER], bytes].concat().into());
                }
                Input::Pause { duration_ms } => {
                    (context.sleep(Duration::from_millis(duration_ms.into()))).await;
                }
            }
        }
        context.sleep(Duration::from_millis(100)).await;
    });
});
