//! Authenticated, encrypted connections between all producers of the current epoch.

mod dial_schedule;
mod epoch_channel;
mod inbound_queue;
mod key_proof;
mod link_host;
mod network_config;
mod timed_handshake;
mod watched_stream;

use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use commonware_cryptography::Signer;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use commonware_runtime::{Handle, IoBuf, IoBufs, Quota};
use commonware_utils::NZU32;
use commonware_utils::ordered::Set;
use meterchain_transport::{FRAME_MARKER, LinkPeer, Links};
use meterchain_types::{EpochConfig, Name};
use tokio::sync::{Mutex, Notify, watch};

use self::dial_schedule::{PeerSet, Refusals, WaitingPeers, schedule_dials};
pub use self::epoch_channel::{EngineChannel, EpochReceiver, EpochSender};
use self::inbound_queue::InboundQueue;
use self::key_proof::KeyCheck;
use self::link_host::MeshLinkHost;
pub use self::network_config::MAX_MESSAGE_BYTES;
use self::network_config::create_network_config;
pub(crate) use self::network_config::{CONNECT_TIMEOUT, parse_addresses};
pub(crate) use self::watched_stream::Connection;
use crate::scheme::{decode_array, get_private_key};
use crate::vote_schemes::VoteSchemes;
use crate::{ConsensusConfig, ConsensusError, ConsensusStatus, RuntimeContext};

/// The application's channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Chunks, seals and block requests.
    Blocks,
    /// Transactions forwarded to leaders.
    Transactions,
}

/// Sends the application's messages.
#[derive(Clone)]
pub struct MeshSender {
    blocks: ChannelSender,
    transactions: ChannelSender,
}

impl MeshSender {
    /// Queues `message` for `recipients` other than this node, without blocking. It is dropped for
    /// a recipient that is disconnected, over its rate limit or too far behind. On the way to a
    /// distant recipient, it can overtake an earlier message or be overtaken. One that is longer than
    /// [`MAX_MESSAGE_BYTES`] is dropped for all.
    pub fn send(&self, channel: Channel, recipients: &[Name], message: Bytes) {
        let (sender, keys) = self.select_recipients(channel, recipients);
        sender.send_to_keys(keys, message.into());
    }

    /// Like [`Self::send`], but the messages of these calls arrive in order.
    pub fn send_in_order(&self, channel: Channel, recipients: &[Name], message: Bytes) {
        let (sender, keys) = self.select_recipients(channel, recipients);
        (sender.send_over_tcp)(keys, message.into());
    }

    /// Returns the datagram links, which also know the regions.
    pub fn get_links(&self) -> &Links {
        &self.blocks.links
    }

    fn select_recipients(
        &self,
        channel: Channel,
        recipients: &[Name],
    ) -> (&ChannelSender, Vec<PublicKey>) {
        let sender = match channel {
            Channel::Blocks => &self.blocks,
            Channel::Transactions => &self.transactions,
        };
        (
            sender,
            (sender.status).select_reachable(|_, name| recipients.contains(name)),
        )
    }
}

/// The first four channels are the engine's, and the other two are the application's.
const CHANNEL_COUNT: u8 = 6;
/// The index of [`Mesh::control`], which also carries the proofs of the network keys.
const CONTROL_INDEX: u8 = 3;
/// The index of [`Channel::Blocks`], which also carries the links' frames.
const BLOCKS_INDEX: u8 = 4;
/// The bytes that may wait in each of the engine's channels, from all peers together.
const ENGINE_QUEUE_BYTES: usize = 4 << 20;
/// The same for each of the application's channels.
const DATA_QUEUE_BYTES: usize = 64 << 20;

/// One channel's received messages, and the signal that there is a new one.
struct ChannelQueue {
    messages: parking_lot::Mutex<InboundQueue<(PublicKey, Name), IoBuf>>,
    arrival_signal: Notify,
}

impl ChannelQueue {
    fn push_message(&self, key: PublicKey, name: Name, message: IoBuf) {
        self.messages.lock().push((key, name), message);
        self.arrival_signal.notify_one();
    }
}

/// Erases the runtime's type, so that the mesh's users need no type parameter.
type TcpSender = Arc<dyn Fn(Vec<PublicKey>, IoBufs) + Send + Sync>;

/// Receives one channel, without the messages that the peer filter drops.
pub struct MeshReceiver {
    queue: Arc<ChannelQueue>,
    capacity: NonZeroUsize,
}

impl std::fmt::Debug for MeshReceiver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("MeshReceiver")
            .finish_non_exhaustive()
    }
}

impl MeshReceiver {
    /// Starts a task that keeps the network's mailbox empty, whether or not the channel is read.
    fn start(
        context: impl RuntimeContext,
        mut receiver: lookup::Receiver<PublicKey>,
        sender: ChannelSender,
        queue: Arc<ChannelQueue>,
    ) -> Self {
        let mesh_receiver = Self {
            queue: queue.clone(),
            capacity: receiver.capacity(),
        };
        context.spawn(move |_| async move {
            while let Ok((key, message)) = receiver.recv().await {
                let Some(name) = sender.status.accept_message(&key) else {
                    continue;
                };
                if sender.index == BLOCKS_INDEX && message.as_ref().first() == Some(&FRAME_MARKER) {
                    sender.links.handle_frame(&key, message.into());
                } else {
                    queue.push_message(key, name, message);
                }
            }
        });
        mesh_receiver
    }

    /// Returns the next message and its sender, or `None` once the mesh has stopped. Cancel-safe.
    pub async fn recv(&mut self) -> Option<(Name, Bytes)> {
        let (_, name, message) = self.recv_with_key().await?;
        Some((name, message.into()))
    }

    /// As [`Self::recv`], with the sender's key.
    pub async fn recv_with_key(&mut self) -> Option<(PublicKey, Name, IoBuf)> {
        loop {
            if let Some(((key, name), message)) = self.queue.messages.lock().pop() {
                return Some((key, name, message));
            }
            if Arc::strong_count(&self.queue) == 1 {
                return None;
            }
            self.queue.arrival_signal.notified().await;
        }
    }

    pub(crate) fn get_capacity(&self) -> NonZeroUsize {
        self.capacity
    }
}

/// Sends on one channel.
#[derive(Clone)]
pub struct ChannelSender {
    index: u8,
    send_over_tcp: TcpSender,
    links: Links,
    pub(crate) status: ConsensusStatus,
}

impl ChannelSender {
    /// Returns the `recipients` that pass the peer filter.
    pub fn filter_recipients(&self, recipients: &Recipients<PublicKey>) -> Vec<PublicKey> {
        self.status.select_reachable(|key, _| match recipients {
            Recipients::All => true,
            Recipients::Some(keys) => keys.contains(key),
            Recipients::One(recipient) => recipient == key,
        })
    }

    /// Sends to `keys`, which must have passed the peer filter.
    pub fn send_to_keys(&self, mut keys: Vec<PublicKey>, message: IoBufs) {
        let message = Bytes::from(message.coalesce());
        self.links.send_message(&mut keys, self.index, &message);
        (self.send_over_tcp)(keys, message.into());
    }

    /// Like [`Self::send_to_keys`], but a distant peer gets `message` twice: as datagrams and over TCP.
    pub(crate) fn send_on_all_paths(&self, keys: Vec<PublicKey>, message: IoBufs) {
        let message = Bytes::from(message.coalesce());
        (self.links).send_message(&mut keys.clone(), self.index, &message);
        (self.send_over_tcp)(keys, message.into());
    }
}

/// The parts of the mesh that consensus itself uses.
pub struct Mesh {
    pub(crate) oracle: lookup::Oracle<PublicKey>,
    pub(crate) status: ConsensusStatus,
    peer_sets: watch::Sender<PeerSet>,
    key_check: KeyCheck,
    /// Carries the engine's votes.
    pub votes: EngineChannel,
    /// Carries the engine's certificates.
    pub certificates: EngineChannel,
    /// Carries the engine's requests for missing certificates.
    pub resolver: EngineChannel,
    /// Carries [`ControlMessage`](crate::control::ControlMessage)s.
    pub control: EngineChannel,
}

impl Mesh {
    /// Connects to the producers of `epoch` and returns its schemes. If this node is not one of
    /// them, it leaves the mesh and returns `None`.
    pub fn join_producer_set(
        &self,
        config: &ConsensusConfig,
        epoch: &EpochConfig,
    ) -> Result<Option<VoteSchemes>, ConsensusError> {
        let mut peers: Vec<(PublicKey, Name)> = Vec::new();
        for producer in &epoch.producers {
            let key = decode_array(&producer.public_key.0)
                .ok_or(ConsensusError::InvalidPublicKey(producer.name))?;
            peers.push((key, producer.name));
        }
        let private_key = get_private_key(&config.keys);
        let local_key = private_key.public_key();
        // `Set` sorts by key bytes, as `EpochConfig::list_voters` does, so both give a producer the same index.
        let participants = Set::from_iter_dedup(peers.iter().map(|(key, _)| key.clone()));
        let scheme = VoteSchemes::new(config, epoch, &participants);
        peers.retain(|(key, _)| scheme.is_some() && *key != local_key);

        let addresses = parse_addresses(&config.peer_addresses)?;
        let mut peer_set = PeerSet::new();
        for (key, name) in &peers {
            if !addresses.contains_key(name) {
                tracing::warn!(producer = %name, "no address is configured, waiting for an inbound connection");
            }
            peer_set.push((key.clone(), addresses.get(name).cloned()));
        }
        self.status.set_peers(&peers, &local_key);
        self.key_check.set_peers(&peers);
        let link_peers = peers.into_iter().map(|(key, name)| {
            let address = config.peer_addresses.get(&name).cloned();
            LinkPeer { key, name, address }
        });
        self.control.sender.links.set_peers(link_peers.collect());
        self.peer_sets.send_replace(peer_set);
        Ok(scheme)
    }

    /// Stops dialling and accepting peers, until the next [`Self::join_producer_set`].
    pub(crate) fn disconnect_peers(&self) {
        self.control.sender.links.set_peers(Vec::new());
        self.peer_sets.send_replace(PeerSet::new());
    }
}

/// A running mesh.
pub struct StartedMesh {
    /// The channels of consensus.
    pub mesh: Mesh,
    /// Resolves if the mesh stops.
    pub task: Handle<ConsensusError>,
    /// Sends the application's messages.
    pub sender: MeshSender,
    /// Receives [`Channel::Blocks`].
    pub blocks: MeshReceiver,
    /// Receives [`Channel::Transactions`].
    pub transactions: MeshReceiver,
}

/// Starts listening. No peer is admitted before [`Mesh::join_producer_set`].
pub fn start<E: RuntimeContext>(context: E, config: &ConsensusConfig) -> StartedMesh {
    let status = ConsensusStatus::new(context.child("clock"), config);
    let (refusals, waiting_peers) = (Refusals::default(), WaitingPeers::default());
    let local_key = get_private_key(&config.keys).public_key();
    let key_check = KeyCheck::new(config.network_keys.clone(), local_key.clone());
    let network_config = create_network_config(
        context.child("handshakes"),
        config,
        status.clone(),
        refusals.clone(),
        waiting_peers.clone(),
        key_check.clone(),
    );
    let (mut network, oracle) = lookup::Network::new(context.child("network"), network_config);
    let register_channel = |index: u8| {
        let is_priority = index < BLOCKS_INDEX;
        let (quota, queue_bytes) = if is_priority {
            (
                Quota::per_second(NZU32!(1_000)).allow_burst(NZU32!(32)),
                ENGINE_QUEUE_BYTES,
            )
        } else {
            (
                Quota::per_second(NZU32!(10_000)).allow_burst(NZU32!(128)),
                DATA_QUEUE_BYTES,
            )
        };
        let (sender, receiver) = network.register(index.into(), quota);
        let sender = parking_lot::Mutex::new(sender);
        let send_over_tcp: TcpSender = Arc::new(move |keys, message| {
            let byte_count = message.len();
            if byte_count > MAX_MESSAGE_BYTES {
                tracing::error!(channel = index, byte_count, "dropped an oversized message");
            } else if !keys.is_empty() {
                (sender.lock()).send(Recipients::Some(keys), message, is_priority);
            }
        });
        let queue = Arc::new(ChannelQueue {
            messages: InboundQueue::new(queue_bytes).into(),
            arrival_signal: Notify::new(),
        });
        (send_over_tcp, receiver, queue)
    };
    let channels = Vec::from_iter((0..CHANNEL_COUNT).map(register_channel));
    let host = MeshLinkHost {
        key_check: key_check.clone(),
        status: status.clone(),
        send_over_tcp: channels[usize::from(BLOCKS_INDEX)].0.clone(),
        queues: channels
            .iter()
            .map(|(_, _, queue)| Arc::downgrade(queue))
            .collect(),
    };
    let links = Links::start(context.child("links"), config.datagram_socket.clone(), host);
    let mut channels = (0..)
        .zip(channels)
        .map(|(index, (send_over_tcp, receiver, queue))| {
            let sender = ChannelSender {
                index,
                send_over_tcp,
                links: links.clone(),
                status: status.clone(),
            };
            let context = context.child("inbound").with_attribute("channel", index);
            (
                sender.clone(),
                MeshReceiver::start(context, receiver, sender, queue),
            )
        });
    let mut take_channel = || channels.next().expect("every channel is registered");
    let [votes, certificates, resolver, control] = [(); 4].map(|()| {
        let (sender, receiver) = take_channel();
        let receiver = Arc::new(Mutex::new(receiver));
        EngineChannel { sender, receiver }
    });
    let (blocks, block_receiver) = take_channel();
    let (transactions, transaction_receiver) = take_channel();
    let (peer_sets, peer_set_receiver) = watch::channel(PeerSet::new());
    let dial_oracle = oracle.clone();
    context.child("dial_schedule").spawn(|clock| {
        schedule_dials(
            clock,
            dial_oracle,
            local_key,
            refusals,
            waiting_peers,
            peer_set_receiver,
        )
    });
    let task = context.spawn(move |_| async move {
        let _ = network.start().await;
        ConsensusError::Stopped("mesh")
    });
    StartedMesh {
        mesh: Mesh {
            oracle,
            status,
            peer_sets,
            key_check,
            votes,
            certificates,
            resolver,
            control,
        },
        task,
        sender: MeshSender {
            blocks,
            transactions,
        },
        blocks: block_receiver,
        transactions: transaction_receiver,
    }
}
