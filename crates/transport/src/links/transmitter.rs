//! Encodes, encrypts and sends datagrams, off the threads that create the messages.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use meterchain_types::encode;
use tokio::sync::mpsc;

use super::PROBE_CHANNEL;
use super::coding::{MAX_SHARD_BYTES, encode_shards};
use super::outbox::Payload;
use super::session::Session;
use super::wire::Datagram;
use crate::DatagramSocket;

/// The recipients of a message get this many of its shards in turn, so that none waits for the
/// whole copies of all others.
const SHARDS_PER_BATCH: usize = 8;
/// Votes, certificates and statuses are smaller, and overtake block data that waits for the socket.
const MIN_BULK_BYTES: usize = 4 * MAX_SHARD_BYTES;

pub(super) type Destination = (SocketAddr, Arc<Session>);

/// A destination, the id of a message there, and a reference that has an owner while that is pending.
type Recipient = (Destination, u64, Weak<()>);

pub(super) enum Transmission {
    Message(Payload, Vec<Recipient>),
    Acknowledgement(Destination, Vec<u64>),
}

/// Datagrams of one size, each a header and a shard, which take one system call.
type Batch = (Destination, Vec<(Datagram, Bytes)>);

/// Sends what `queue` holds. `poll_keepalives` takes the size of each batch, and returns the peers
/// that must get a datagram before the next one.
pub(super) async fn transmit_datagrams(
    socket: Arc<dyn DatagramSocket>,
    mut queue: mpsc::UnboundedReceiver<Transmission>,
    poll_keepalives: impl Fn(usize) -> Vec<Destination>,
) {
    // One sequence for all sessions, so that no nonce repeats if a session is created again.
    let mut nonce = 0;
    let mut backlog = Backlog::default();
    while let Some(transmission) = queue.recv().await {
        backlog.add_transmission(transmission);
        while let Some(((address, session), datagrams)) = backlog.pop_batch() {
            let mut bytes = Vec::new();
            for (index, (header, shard)) in datagrams.iter().enumerate() {
                nonce += 1;
                session.append_datagram(nonce, &[&encode(header), shard], &mut bytes);
                if index == 0 {
                    bytes.reserve_exact(bytes.len() * (datagrams.len() - 1));
                }
            }
            let (byte_count, datagram_bytes) = (bytes.len(), bytes.len() / datagrams.len());
            socket.send_datagrams(address, bytes, datagram_bytes).await;
            (backlog.urgent).extend(
                poll_keepalives(byte_count)
                    .into_iter()
                    .map(create_keepalive),
            );
            while let Ok(transmission) = queue.try_recv() {
                backlog.add_transmission(transmission);
            }
        }
    }
}

/// No message has the id 0, so the recipient notes the shard's arrival and drops it.
fn create_keepalive(destination: Destination) -> Batch {
    let header = Datagram::Shard {
        id: 0,
        channel: PROBE_CHANNEL,
        message_bytes: 0,
        index: 0,
    };
    (destination, vec![(header, Bytes::new())])
}

#[derive(Default)]
struct Backlog {
    urgent: VecDeque<Batch>,
    bulk: VecDeque<(Batch, Weak<()>)>,
}

impl Backlog {
    /// Skips the rest of a large message that has been acknowledged, or sent again over TCP.
    fn pop_batch(&mut self) -> Option<Batch> {
        self.urgent.pop_front().or_else(|| {
            std::iter::from_fn(|| self.bulk.pop_front())
                .find_map(|(batch, lifetime)| (lifetime.strong_count() > 0).then_some(batch))
        })
    }

    fn add_transmission(&mut self, transmission: Transmission) {
        match transmission {
            Transmission::Message(payload, recipients) => self.add_message(payload, &recipients),
            Transmission::Acknowledgement(destination, ids) => {
                for ids in ids.chunks(MAX_SHARD_BYTES / size_of::<u64>()) {
                    let header = Datagram::Acknowledgement { ids: ids.to_vec() };
                    (self.urgent).push_back((destination.clone(), vec![(header, Bytes::new())]));
                }
            }
        }
    }

    fn add_message(&mut self, (channel, message): Payload, recipients: &[Recipient]) {
        let (shards, shard_bytes) = encode_shards(&message);
        let shards = Bytes::from(shards);
        for batch in Vec::from_iter((0..).zip(shards.chunks(shard_bytes))).chunks(SHARDS_PER_BATCH)
        {
            for (destination, id, lifetime) in recipients {
                let datagrams = batch.iter().map(|&(index, shard)| {
                    let header = Datagram::Shard {
                        id: *id,
                        channel,
                        message_bytes: message.len() as u32,
                        index,
                    };
                    (header, shards.slice_ref(shard))
                });
                let batch = (destination.clone(), datagrams.collect());
                match message.len() {
                    ..MIN_BULK_BYTES => self.urgent.push_back(batch),
                    _ => self.bulk.push_back((batch, lifetime.clone())),
                }
            }
        }
    }
}
