//! Encodes, encrypts and sends datagrams, off the threads that create the messages.

use std::net::SocketAddr;
use std::sync::Arc;

use meterchain_types::encode;
use tokio::sync::mpsc;

use super::coding::{MAX_SHARD_BYTES, encode_shards};
use super::outbox::Payload;
use super::session::Session;
use super::wire::Datagram;
use crate::DatagramSocket;

/// The recipients of a message get this many of its shards in turn, so that none waits for the
/// whole copies of all others.
const SHARDS_PER_BATCH: usize = 8;

pub(super) type Destination = (SocketAddr, Arc<Session>);

pub(super) enum Transmission {
    /// A message, with its id at each destination.
    Message(Payload, Vec<(Destination, u64)>),
    Acknowledgement(Destination, Vec<u64>),
}

pub(super) async fn transmit_datagrams(
    socket: Arc<dyn DatagramSocket>,
    mut queue: mpsc::UnboundedReceiver<Transmission>,
) {
    // One sequence for all sessions, so that no nonce repeats if a session is created again.
    let mut nonce = 0;
    let mut append_datagram =
        |session: &Session, header: Datagram, shard: &[u8], bytes: &mut Vec<u8>| {
            nonce += 1;
            session.append_datagram(nonce, &[&encode(&header), shard], bytes);
        };
    while let Some(transmission) = queue.recv().await {
        match transmission {
            Transmission::Message((channel, message), recipients) => {
                let (shards, shard_bytes) = encode_shards(&message);
                let shards = Vec::from_iter((0..).zip(shards.chunks(shard_bytes)));
                for batch in shards.chunks(SHARDS_PER_BATCH) {
                    for ((address, session), id) in &recipients {
                        let byte_count = batch.len() * shard_bytes;
                        let mut bytes = Vec::with_capacity(byte_count + byte_count / 16);
                        for &(index, shard) in batch {
                            let header = Datagram::Shard {
                                id: *id,
                                channel,
                                message_bytes: message.len() as u32,
                                index,
                            };
                            append_datagram(session, header, shard, &mut bytes);
                        }
                        let datagram_bytes = bytes.len() / batch.len();
                        socket.send_datagrams(*address, bytes, datagram_bytes).await;
                    }
                }
            }
            Transmission::Acknowledgement((address, session), ids) => {
                for ids in ids.chunks(MAX_SHARD_BYTES / size_of::<u64>()) {
                    let (ids, mut bytes) = (ids.to_vec(), Vec::new());
                    append_datagram(&session, Datagram::Acknowledgement { ids }, &[], &mut bytes);
                    let datagram_bytes = bytes.len();
                    socket.send_datagrams(address, bytes, datagram_bytes).await;
                }
            }
        }
    }
}
