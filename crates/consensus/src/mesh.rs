//! Authenticated, encrypted connections between all producers of the current epoch.

mod dial_schedule;
mod epoch_channel;
mod inbound_queue;
mod network_config;

use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use commonware_consensus::simplex::scheme::ed25519;
use commonware_cryptography::Signer;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use commonware_runtime::{Handle, IoBuf, IoBufs, Quota};
use commonware_utils::NZU32;
use commonware_utils::ordered::Set;
use meterchain_crypto::get_vote_namespace;
use meterchain_types::{EpochConfig, Name};
use tokio::sync::{Mutex, Notify, watch};

use self::dial_schedule::{PeerSet, schedule_dials};
pub use self::epoch_channel::{EngineChannel, EpochReceiver, EpochSender};
use self::inbound_queue::InboundQueue;
pub use self::network_config::MAX_MESSAGE_BYTES;
use self::network_config::create_network_config;
pub(crate) use self::network_config::parse_addresses;
use crate::scheme::{decode_array, get_private_key};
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
    /// a recipient that is disconnected, over its rate limit or too far behind.
    ///
    /// # Panics
    /// If `message` is longer than [`MAX_MESSAGE_BYTES`].
    pub fn send(&self, channel: Channel, recipients: &[Name], message: Bytes) {
        let sender = match channel {
            Channel::Blocks => &self.blocks,
            Channel::Transactions => &self.transactions,
        };
        let keys = sender
            .status
            .select_reachable(|_, name| recipients.contains(name));
        sender.send_to_keys(keys, message.into());
    }
}

/// The bytes that may wait in each of the engine's channels, from all peers together.
const ENGINE_QUEUE_BYTES: usize = 4 << 20;
/// The same for each of the application's channels.
const DATA_QUEUE_BYTES: usize = 64 << 20;

/// A queue, and the signal that it has a new message.
type SharedQueue = Arc<(
    parking_lot::Mutex<InboundQueue<(PublicKey, Name), IoBuf>>,
    Notify,
)>;

/// Receives one channel, without the messages that the peer filter drops.
pub struct MeshReceiver {
    queue: SharedQueue,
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
        status: ConsensusStatus,
        max_byte_count: usize,
    ) -> Self {
        let queue: SharedQueue =
            Arc::new((InboundQueue::new(max_byte_count).into(), Notify::new()));
        let mesh_receiver = Self {
            queue: queue.clone(),
            capacity: receiver.capacity(),
        };
        context.spawn(|_| async move {
            while let Ok((key, message)) = receiver.recv().await {
                if let Some(name) = status.accept_message(&key) {
                    queue.0.lock().push((key, name), message);
                    queue.1.notify_one();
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
            if let Some(((key, name), message)) = self.queue.0.lock().pop() {
                return Some((key, name, message));
            }
            if Arc::strong_count(&self.queue) == 1 {
                return None;
            }
            self.queue.1.notified().await;
        }
    }

    pub(crate) fn get_capacity(&self) -> NonZeroUsize {
        self.capacity
    }
}

/// Sends on one channel. It erases the runtime's type, so that its users need no type parameter.
#[derive(Clone)]
pub struct ChannelSender {
    send: Arc<dyn Fn(Vec<PublicKey>, IoBufs) + Send + Sync>,
    status: ConsensusStatus,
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
    pub fn send_to_keys(&self, keys: Vec<PublicKey>, message: IoBufs) {
        if !keys.is_empty() {
            (self.send)(keys, message);
        }
    }
}

/// The parts of the mesh that consensus itself uses.
pub struct Mesh {
    pub(crate) oracle: lookup::Oracle<PublicKey>,
    pub(crate) status: ConsensusStatus,
    peer_sets: watch::Sender<PeerSet>,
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
    /// Connects to the producers of `epoch` and returns its scheme. If this node is not one of
    /// them, it leaves the mesh and returns `None`.
    pub fn join_producer_set(
        &self,
        config: &ConsensusConfig,
        epoch: &EpochConfig,
    ) -> Result<Option<ed25519::Scheme>, ConsensusError> {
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
        let scheme = ed25519::Scheme::signer(
            &get_vote_namespace(&config.chain_id),
            participants,
            private_key,
        );
        peers.retain(|(key, _)| scheme.is_some() && *key != local_key);

        let addresses = parse_addresses(&config.peer_addresses)?;
        let mut peer_set = PeerSet::new();
        for (key, name) in &peers {
            if !addresses.contains_key(name) {
                tracing::warn!(producer = %name, "no address is configured, waiting for an inbound connection");
            }
            peer_set.push((key.clone(), addresses.get(name).cloned()));
        }
        self.status.set_peers(&peers);
        self.peer_sets.send_replace(peer_set);
        Ok(scheme)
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
    let status = ConsensusStatus::new(config);
    let network_config = create_network_config(config);
    let (mut network, oracle) = lookup::Network::new(context.child("network"), network_config);
    let mut register_channel = |index: u64, quota: Quota, is_priority: bool| {
        let (sender, receiver) = network.register(index, quota);
        let sender = parking_lot::Mutex::new(sender);
        let send = Arc::new(move |keys, message: IoBufs| {
            sender
                .lock()
                .send(Recipients::Some(keys), message, is_priority);
        });
        let status = status.clone();
        let queue_bytes = if is_priority {
            ENGINE_QUEUE_BYTES
        } else {
            DATA_QUEUE_BYTES
        };
        (
            ChannelSender {
                send,
                status: status.clone(),
            },
            MeshReceiver::start(
                context.child("inbound").with_attribute("channel", index),
                receiver,
                status,
                queue_bytes,
            ),
        )
    };
    let engine_quota = Quota::per_second(NZU32!(1_000)).allow_burst(NZU32!(32));
    let [votes, certificates, resolver, control] = [0, 1, 2, 3].map(|index| {
        let (sender, receiver) = register_channel(index, engine_quota, true);
        EngineChannel {
            sender,
            receiver: Arc::new(Mutex::new(receiver)),
        }
    });
    let data_quota = Quota::per_second(NZU32!(10_000)).allow_burst(NZU32!(128));
    let (blocks, block_receiver) = register_channel(4, data_quota, false);
    let (transactions, transaction_receiver) = register_channel(5, data_quota, false);
    let (peer_sets, peer_set_receiver) = watch::channel(PeerSet::new());
    let (dial_oracle, local_key) = (oracle.clone(), get_private_key(&config.keys).public_key());
    context
        .child("dial_schedule")
        .spawn(|clock| schedule_dials(clock, dial_oracle, local_key, peer_set_receiver));
    let task = context.spawn(move |_| async move {
        let _ = network.start().await;
        ConsensusError::Stopped("mesh")
    });
    StartedMesh {
        mesh: Mesh {
            oracle,
            status,
            peer_sets,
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
