//! Carries the mesh's messages to distant producers as erasure-coded datagrams.
//!
//! Over a long link, one lost TCP segment delays everything behind it by a round trip and slows the
//! connection for seconds. Here the receiver repairs a loss by itself. A message that is not
//! acknowledged is sent again over TCP, so each arrives once, though not always in order.
//! `journal/decisions/network/long-links.md` has the measurements.

mod coding;
mod inbox;
mod keepalive;
mod outbox;
mod regions;
mod session;
#[cfg(test)]
mod tests;
mod transmitter;
mod wire;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use borsh::BorshDeserialize;
use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Clock, Resolver, Spawner};
use meterchain_types::{MAX_PRODUCERS, Name, Version, encode};
use parking_lot::Mutex;
use rand::CryptoRng;
use tokio::sync::mpsc;

use self::coding::{Layout, MAX_SHARD_BYTES};
use self::inbox::Inbox;
use self::keepalive::KeepaliveSchedule;
use self::outbox::{Outbox, Payload, WINDOW_BYTES};
pub use self::regions::RegionMap;
use self::session::{Secret, Session};
use self::transmitter::{Destination, Transmission, transmit_datagrams};
pub use self::wire::FRAME_MARKER;
use self::wire::{Datagram, Frame};
use crate::{DatagramSocket, resolve_address};

/// The interval between acknowledgements. Timeouts count ticks, so a pause of this process causes none.
const TICK: Duration = Duration::from_millis(40);
/// A peer with a shorter round trip is in this node's region. TCP reaches it with less work.
const MAX_NEAR_ROUND_TRIP: Duration = Duration::from_millis(20);
/// A peer stays near for this long after such a round trip. A queue lengthens round trips too, and
/// datagrams would add to it.
const NEAR_LIFETIME_TICKS: u64 = count_ticks(Duration::from_secs(10));
const ANNOUNCEMENT_TICKS: u64 = count_ticks(Duration::from_millis(500));
/// A peer that has missed this many announcements has stopped, or runs a release without links.
const MAX_MISSED_ANNOUNCEMENTS: u64 = 4;
/// The wait for an acknowledgement and for its repetition, beyond one and a half round trips.
const ACKNOWLEDGEMENT_TICKS: u64 = 4;
/// A longer message takes TCP.
const MAX_CODED_MESSAGE_BYTES: usize = WINDOW_BYTES / 4;
/// Its messages are acknowledged and dropped.
const PROBE_CHANNEL: u8 = u8::MAX;
/// Two full shards show that the path carries large datagrams, and build the codec's tables.
static PROBE: [u8; 2 * MAX_SHARD_BYTES] = [0; _];
/// A probe's shards leave together, so the slowest link spaces them: by this much at 2.7 Mbit/s. A slower
/// path needs the congestion control of TCP, since one large receipt would leave a queue of seconds.
const MAX_PROBE_SPACING: Duration = Duration::from_millis(4);

const fn count_ticks(duration: Duration) -> u64 {
    duration.as_millis().div_ceil(TICK.as_millis()) as u64
}

/// The authenticated TCP mesh, beside which the links run.
pub trait LinkHost: Send + Sync + 'static {
    /// Sends `frame` over TCP to [`Links::handle_frame`] of `peer`.
    fn send_frame(&self, peer: &PublicKey, frame: Bytes);

    /// Takes a message that `peer` has passed to [`Links::send_message`].
    fn deliver_message(&self, peer: &PublicKey, channel: u8, message: Bytes);

    /// Returns whether `peer` is admitted on an open TCP connection. Without one, no datagram passes in
    /// either direction, since large and lost messages could not follow. It must not call the links.
    fn is_connected(&self, peer: &PublicKey) -> bool;

    /// Notes that a part of a message has arrived from `peer`. It must not call the links.
    fn record_shard(&self, peer: &PublicKey);

    /// Returns the current round-trip time to `peer`, if it is known. It must not call the links.
    fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration>;
}

/// Another producer.
#[derive(Clone)]
pub struct LinkPeer {
    /// The key that authenticates its TCP connection.
    pub key: PublicKey,
    /// Its name.
    pub name: Name,
    /// The `host:port` of its mesh, if it is configured.
    pub address: Option<String>,
}

struct Link {
    peer: LinkPeer,
    /// Where datagrams go: a result of resolving the peer's address, or else the source of its own.
    socket_address: Option<SocketAddr>,
    probe_count: usize,
    /// The id of the peer's last probe, and when its first shard arrived.
    probe_arrival: (u64, SystemTime),
    round_trip: Duration,
    /// The last tick at which the peer counts as near, whatever its round trip.
    near_until_tick: u64,
    is_distant: bool,
    /// [`LinkHost::is_connected`] at the last tick.
    is_connected: bool,
    own_secret: Secret,
    /// Present once the peer has announced itself.
    session: Option<Arc<Session>>,
    /// The highest nonce of the peer's datagrams in that session.
    highest_nonce: u64,
    announcement_tick: u64,
    near_peers: Vec<Name>,
    outbox: Outbox,
    inbox: Inbox,
}

impl Link {
    fn is_distant(&self) -> bool {
        self.is_distant
    }

    fn record_round_trip(&mut self, round_trip: Duration, tick: u64) {
        if round_trip <= MAX_NEAR_ROUND_TRIP {
            self.near_until_tick = tick + NEAR_LIFETIME_TICKS;
        }
        (self.round_trip, self.is_distant) = (round_trip, tick > self.near_until_tick);
    }

    /// Returns whether a shard of the peer's probe `id` has arrived too long after the first.
    fn record_probe_shard(&mut self, id: u64, time: SystemTime) -> bool {
        if self.probe_arrival.0 != id {
            self.probe_arrival = (id, time);
        }
        time > self.probe_arrival.1 + MAX_PROBE_SPACING
    }

    fn is_announced(&self, tick: u64) -> bool {
        self.session.is_some()
            && tick - self.announcement_tick <= MAX_MISSED_ANNOUNCEMENTS * ANNOUNCEMENT_TICKS
    }

    fn get_destination(&self) -> Option<Destination> {
        (self.socket_address.zip(self.session.clone())).filter(|_| self.is_connected)
    }

    fn get_timeout_tick(&self, tick: u64) -> u64 {
        tick + count_ticks(self.round_trip * 3 / 2) + ACKNOWLEDGEMENT_TICKS
    }
}

#[derive(Default)]
struct State {
    links: BTreeMap<PublicKey, Link>,
    tick: u64,
    /// The peers that the last announcement called near.
    near_peers: Vec<Name>,
    keepalives: KeepaliveSchedule,
}

/// The links to all other producers. Clones share them.
#[derive(Clone)]
pub struct Links {
    state: Arc<Mutex<State>>,
    host: Arc<dyn LinkHost>,
    /// The links' windows bound this queue, since the transmitter skips a message that has left them.
    transmissions: mpsc::UnboundedSender<Transmission>,
    create_secret: Arc<dyn Fn() -> Secret + Send + Sync>,
}

impl Links {
    /// Spawns the links' tasks below `context`. Without a `socket`, every message takes TCP.
    pub fn start<E: Spawner + Clock + Resolver + CryptoRng>(
        context: E,
        socket: Option<Arc<dyn DatagramSocket>>,
        host: impl LinkHost,
    ) -> Self {
        let (transmissions, queue) = mpsc::unbounded_channel();
        let rng = Mutex::new(context.child("secrets"));
        let links = Self {
            state: Arc::default(),
            host: Arc::new(host),
            transmissions,
            create_secret: Arc::new(move || rand::RngExt::random(&mut *rng.lock())),
        };
        let task_links = links.clone();
        context.child("ticks").spawn(async move |clock| {
            loop {
                clock.sleep(TICK).await;
                task_links.advance_tick();
            }
        });
        if let Some(socket) = socket {
            let (prober, receiver) = (links.clone(), links.clone());
            (context.child("probes")).spawn(|context| prober.send_probes(context));
            let transmitter = links.clone();
            let poll_keepalives = move |byte_count| transmitter.poll_keepalives(byte_count);
            let transmitting = transmit_datagrams(socket.clone(), queue, poll_keepalives);
            context.child("transmitter").spawn(|_| transmitting);
            (context.child("receiver")).spawn(|clock| receiver.receive_datagrams(clock, socket));
        }
        links
    }

    /// Replaces the set of peers, keeping the links to those that remain.
    pub fn set_peers(&self, peers: Vec<LinkPeer>) {
        let mut state = self.state.lock();
        let mut previous = std::mem::take(&mut state.links);
        for peer in peers {
            let key = peer.key.clone();
            let link = match previous.remove(&key) {
                Some(link) => Link { peer, ..link },
                None => Link {
                    peer,
                    socket_address: None,
                    probe_count: 0,
                    probe_arrival: (0, SystemTime::UNIX_EPOCH),
                    round_trip: Duration::ZERO,
                    near_until_tick: 0,
                    is_distant: false,
                    is_connected: false,
                    own_secret: (self.create_secret)(),
                    session: None,
                    highest_nonce: 0,
                    announcement_tick: 0,
                    near_peers: Vec::new(),
                    outbox: Outbox::new(),
                    inbox: Inbox::default(),
                },
            };
            state.links.insert(key, link);
        }
    }

    /// Sends `message` to those of `peers` that datagrams reach best, and removes them from `peers`.
    pub fn send_message(&self, peers: &mut Vec<PublicKey>, channel: u8, message: &Bytes) {
        if message.len() > MAX_CODED_MESSAGE_BYTES {
            return;
        }
        let (payload, mut recipients) = ((channel, message.clone()), Vec::new());
        let mut state = self.state.lock();
        let tick = state.tick;
        let mut add_message = |key: &PublicKey| {
            let link = state.links.get_mut(key).filter(|link| link.is_distant())?;
            let destination = link.get_destination()?;
            let id = (link.outbox).add_message(&payload, tick..link.get_timeout_tick(tick))?;
            recipients.push((destination, id, link.outbox.watch_message(id)));
            Some(())
        };
        peers.retain(|key| add_message(key).is_none());
        if !recipients.is_empty() {
            let _ = (self.transmissions).send(Transmission::Message(payload, recipients));
        }
    }

    /// Returns the peers that need a keepalive after `byte_count` more bytes of datagrams. Near ones
    /// do too, since their TCP segments share the uplink.
    fn poll_keepalives(&self, byte_count: usize) -> Vec<Destination> {
        let mut state = self.state.lock();
        if !state.keepalives.poll_keepalives(byte_count) {
            return Vec::new();
        }
        let links = (state.links.values()).filter(|link| link.is_announced(state.tick));
        links.filter_map(Link::get_destination).collect()
    }

    /// Handles a `frame` that starts with [`FRAME_MARKER`].
    pub fn handle_frame(&self, peer: &PublicKey, frame: Bytes) {
        let mut state = self.state.lock();
        let (tick, mut rest) = (state.tick, &frame[1..]);
        let Some(link) = state.links.get_mut(peer) else {
            return;
        };
        match Frame::deserialize(&mut rest) {
            Ok(Frame::Announcement {
                secret,
                mut near_peers,
                ..
            }) => {
                near_peers.truncate(MAX_PRODUCERS);
                near_peers.shrink_to_fit();
                (link.near_peers, link.announcement_tick) = (near_peers, tick);
                if (link.session.as_ref()).is_none_or(|session| session.peer_secret != secret) {
                    link.session = Some(Arc::new(Session::new(&link.own_secret, secret)));
                    (link.inbox, link.probe_arrival.0) = (Inbox::default(), 0);
                    link.highest_nonce = 0;
                    link.outbox.reset_breaker();
                }
            }
            Ok(Frame::Resent { id, channel }) if link.inbox.record_delivery(id) => {
                drop(state);
                (self.host).deliver_message(peer, channel, frame.slice_ref(rest));
            }
            _ => {}
        }
    }

    /// Returns which producers are near to this one and to each other.
    pub fn get_regions(&self) -> RegionMap {
        let state = self.state.lock();
        let distant_links = state.links.values().filter(|link| link.is_distant());
        let distant_peers = distant_links.map(|link| {
            let near_peers = link
                .is_announced(state.tick)
                .then(|| link.near_peers.clone());
            (link.peer.name, near_peers)
        });
        RegionMap::new(distant_peers.collect())
    }

    /// Returns the number of distant peers that datagrams reach, and of those that only TCP reaches.
    pub fn count_distant_peers(&self) -> (usize, usize) {
        let state = self.state.lock();
        let distant_links = state.links.values().filter(|link| link.is_distant());
        let passing_count = distant_links
            .clone()
            .filter(|link| link.outbox.is_passing())
            .count();
        (passing_count, distant_links.count() - passing_count)
    }

    /// Sends the acknowledgements, the overdue messages and the announcements.
    fn advance_tick(&self) {
        let mut guard = self.state.lock();
        let (state, mut frames) = (&mut *guard, Vec::new());
        state.tick += 1;
        state.keepalives.advance_tick(state.tick);
        let mut near_peers = Vec::new();
        for (key, link) in &mut state.links {
            link.is_connected = self.host.is_connected(key);
            let round_trip = self.host.get_round_trip(key);
            if let Some(round_trip) = round_trip {
                link.record_round_trip(round_trip, state.tick);
            }
            if round_trip.is_some() && !link.is_distant() {
                near_peers.push(link.peer.name);
            }
            let ids = link.inbox.take_acknowledgements();
            if let Some(destination) = link.get_destination().filter(|_| !ids.is_empty()) {
                let _ = (self.transmissions).send(Transmission::Acknowledgement(destination, ids));
            }
            for (id, (channel, message)) in link.outbox.remove_overdue(state.tick) {
                let byte_count = message.len();
                tracing::debug!(peer = %link.peer.name, channel, byte_count, "datagrams were not acknowledged");
                if channel != PROBE_CHANNEL {
                    frames.push((key.clone(), Frame::Resent { id, channel }, message));
                }
            }
        }
        if near_peers != state.near_peers || state.tick.is_multiple_of(ANNOUNCEMENT_TICKS) {
            for (key, link) in &state.links {
                let announcement = Frame::Announcement {
                    version: Version,
                    secret: link.own_secret,
                    near_peers: near_peers.clone(),
                };
                frames.push((key.clone(), announcement, Bytes::new()));
            }
            state.near_peers = near_peers;
        }
        drop(guard);
        for (key, header, message) in frames {
            let frame = [&encode(&(FRAME_MARKER, header))[..], &message].concat();
            self.host.send_frame(&key, frame.into());
        }
    }

    /// Probes each announced peer whose breaker is due. Near peers are probed too, so that their
    /// links are ready if the round trip grows.
    async fn send_probes(self, context: impl Clock + Resolver) {
        loop {
            context.sleep(TICK * ANNOUNCEMENT_TICKS as u32).await;
            let due_peers: Vec<LinkPeer> = {
                let State { links, tick, .. } = &*self.state.lock();
                let is_due =
                    |link: &&Link| link.is_announced(*tick) && link.outbox.is_probe_due(*tick);
                links
                    .values()
                    .filter(is_due)
                    .map(|link| link.peer.clone())
                    .collect()
            };
            for LinkPeer { key, address, .. } in due_peers {
                let addresses = resolve_address(&context, &address.unwrap_or_default()).await;
                self.send_probe(&key, &addresses.unwrap_or_default());
            }
        }
    }

    /// Consecutive probes try each of `addresses` in turn.
    fn send_probe(&self, key: &PublicKey, addresses: &[SocketAddr]) -> Option<()> {
        let State { links, tick, .. } = &mut *self.state.lock();
        let link = links.get_mut(key)?;
        if let Some(index) = link.probe_count.checked_rem(addresses.len()) {
            link.socket_address = Some(addresses[index]);
        }
        link.probe_count += 1;
        let payload: Payload = (PROBE_CHANNEL, Bytes::from_static(&PROBE));
        let destination = link.get_destination()?;
        let id = (link.outbox).add_probe(payload.clone(), *tick..link.get_timeout_tick(*tick));
        let recipient = (destination, id, link.outbox.watch_message(id));
        let transmission = Transmission::Message(payload, vec![recipient]);
        self.transmissions.send(transmission).ok()
    }

    async fn receive_datagrams(self, clock: impl Clock, socket: Arc<dyn DatagramSocket>) {
        let mut buffer = Vec::new();
        loop {
            let (source, datagram_bytes) = socket.receive_datagrams(&mut buffer).await;
            for datagram in buffer.chunks_mut(datagram_bytes.max(1)) {
                self.handle_datagram(source, datagram, &clock);
            }
        }
    }

    fn handle_datagram(
        &self,
        source: SocketAddr,
        datagram: &mut [u8],
        clock: &impl Clock,
    ) -> Option<()> {
        let mut guard = self.state.lock();
        let (tick, state) = (guard.tick, &mut *guard);
        let link = state.links.values_mut().find(|link| {
            link.is_connected
                && (link.session.as_ref()).is_some_and(|session| session.is_recipient_of(datagram))
        })?;
        let (nonce, mut contents) = link.session.as_ref()?.decrypt_datagram(datagram)?;
        // Anyone on the path can repeat a datagram, so only the newest shows that the peer is alive.
        let is_newest = nonce > link.highest_nonce;
        link.highest_nonce = link.highest_nonce.max(nonce);
        match Datagram::deserialize(&mut contents).ok()? {
            Datagram::Acknowledgement { ids } => {
                for id in ids {
                    (link.outbox).postpone_later_messages(id, link.get_timeout_tick(tick));
                    if let Some((byte_count, send_tick)) =
                        link.outbox.record_acknowledgement(id, tick)
                    {
                        (state.keepalives).record_acknowledgement(byte_count, send_tick, tick);
                    }
                }
            }
            Datagram::Shard {
                id,
                channel,
                message_bytes,
                index,
            } => {
                let message_bytes = message_bytes as usize;
                let layout = (message_bytes <= MAX_CODED_MESSAGE_BYTES)
                    .then(|| Layout::new(message_bytes))?;
                if is_newest {
                    self.host.record_shard(&link.peer.key);
                }
                if channel == PROBE_CHANNEL
                    && id != 0
                    && link.record_probe_shard(id, clock.current())
                {
                    return None;
                }
                let shards = link.inbox.add_shard(id, layout, index.into(), contents)?;
                if link.peer.address.is_none() || link.socket_address.is_none() {
                    link.socket_address = Some(source);
                }
                let key = link.peer.key.clone();
                drop(guard);
                if channel != PROBE_CHANNEL {
                    (self.host).deliver_message(&key, channel, shards.decode_message()?.into());
                }
            }
        }
        Some(())
    }
}
