//! One node's position in the relay tree.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meterchain_types::FinalBlock;
use tokio::sync::{mpsc, watch};

use super::queue::{FrameQueue, FrameQueueReceiver};
use super::recent::{RecentSegments, RecentStream, Segment};
use super::route::{ChangeDamper, Route};
use super::uplink::Uplink;
use crate::address_book::MAX_ADDRESS_BYTES;
use crate::message::{Message, NodeId, PeerStatus, Position, Referral};
use crate::peer::Peer;
use crate::{ISOLATED_DELAY, LocalStatus, NetworkLimits, NetworkStatus, Runtime, SyncStatus};

const CHILD_HEARTBEAT_TICKS: u64 = 4;
/// A shortcut is sent only pongs and acknowledgements.
const MAX_SHORTCUT_QUEUE_BYTES: usize = 128 << 10;

/// A request to change the parent. The old one stays until a new one has accepted the node.
pub(crate) enum ParentCommand {
    /// The parent is slow or faulty, for the given reason.
    Replace(&'static str),
    /// The node at this address has offered a better route.
    MoveTo(String),
}

struct Parent {
    name: String,
    address: String,
    path: Vec<NodeId>,
    position: Position,
    uplink: Uplink,
    commands: mpsc::Sender<ParentCommand>,
}

struct RootConnection {
    root_id: NodeId,
    address: String,
    uplink: Uplink,
}

struct Child {
    address: String,
    vacancy_distance: Option<u8>,
    queue: FrameQueue,
}

/// The parent, the children and the recent blocks. No method waits for a peer.
pub(crate) struct Tree {
    pub block_observer: Box<dyn Fn(&FinalBlock) + Send>,
    node_id: NodeId,
    limits: NetworkLimits,
    status: watch::Sender<NetworkStatus>,
    is_producer: bool,
    quorum_delay: Duration,
    /// The height of the last block whose whole stream has arrived from a parent.
    pub(crate) streamed_height: u64,
    is_cut_off: Arc<dyn Fn() -> bool + Send + Sync>,
    accepts_children: bool,
    parent: Option<Parent>,
    parent_generation: u64,
    damper: ChangeDamper,
    /// While it is present, transactions take it instead of the connection to the parent.
    shortcut: Option<RootConnection>,
    uplink_generation: u64,
    children: BTreeMap<u64, Child>,
    /// The shortcuts of deeper followers. They share their keys with `children`.
    inbound_shortcuts: BTreeMap<u64, FrameQueue>,
    next_child_key: u64,
    recent: RecentSegments,
    recent_stream: RecentStream,
    /// The path that the children were last sent.
    path: Vec<NodeId>,
    /// The vacancy distance that the parent was last sent.
    vacancy_distance: Option<u8>,
    tick: u64,
}

impl Tree {
    pub(crate) fn new(
        node_id: NodeId,
        limits: NetworkLimits,
        status: watch::Sender<NetworkStatus>,
    ) -> Self {
        Self {
            block_observer: Box::new(|_| {}),
            node_id,
            limits,
            status,
            is_producer: false,
            quorum_delay: Duration::ZERO,
            streamed_height: 0,
            is_cut_off: Arc::new(|| false),
            accepts_children: false,
            parent: None,
            parent_generation: 0,
            damper: ChangeDamper::default(),
            shortcut: None,
            uplink_generation: 0,
            children: BTreeMap::new(),
            inbound_shortcuts: BTreeMap::new(),
            next_child_key: 0,
            recent: RecentSegments::default(),
            recent_stream: RecentStream::default(),
            path: Vec::new(),
            vacancy_distance: None,
            tick: 0,
        }
    }

    /// Adopts the node's role, readiness and lag.
    pub(crate) fn update_local(&mut self, local: &LocalStatus, sync_status: SyncStatus) {
        // A node that is far behind checks its children's transactions against stale state.
        if local.is_producer != self.is_producer || sync_status == SyncStatus::FarBehind {
            self.children.clear();
            self.inbound_shortcuts.clear();
        }
        self.is_producer = local.is_producer;
        self.quorum_delay = local.quorum_delay;
        self.is_cut_off = local.is_cut_off.clone();
        self.recent.record_applied_height(local.header.height);
        self.accepts_children = local.is_ready && sync_status < SyncStatus::Behind;
        self.announce_changes();
    }

    /// Sends the periodic heartbeats.
    pub(crate) fn advance_tick(&mut self) {
        self.tick = self.tick.saturating_add(1);
        self.damper.advance_tick();
        self.recent_stream.remove_old_messages(self.tick);
        if let Some(route) = self.get_route() {
            (self.status).send_if_modified(|status| status.set_path_delay(route.delay));
        }
        self.send_parent_heartbeat();
        if self.tick.is_multiple_of(CHILD_HEARTBEAT_TICKS) {
            self.send_child_heartbeat();
        }
    }

    /// Returns a status in which only the fields about the tree are set.
    pub(crate) fn describe_position(&self) -> PeerStatus {
        let referrals = self.children.values().filter_map(|child| {
            Some(Referral {
                address: child.address.clone(),
                vacancy_distance: child.vacancy_distance?,
            })
        });
        PeerStatus {
            path: self.path.clone(),
            has_vacancy: self.has_vacancy(),
            referrals: referrals.collect(),
            ..PeerStatus::default()
        }
    }

    pub(crate) fn create_pong(&self, time_us: u64) -> Message {
        let path_delay = match self.get_route() {
            Some(route) => route.delay,
            None if self.is_producer && (self.is_cut_off)() => ISOLATED_DELAY,
            None => self.quorum_delay,
        };
        let root_address = self
            .parent
            .as_ref()
            .and_then(|parent| match parent.path.len() {
                1 => Some(parent.address.clone()),
                _ => parent.position.root_address.clone(),
            });
        let position = Position {
            child_count: self.children.len().try_into().unwrap_or(u16::MAX),
            path_delay_us: path_delay.as_micros().try_into().unwrap_or(u32::MAX),
            root_address: root_address.filter(|address| address.len() <= MAX_ADDRESS_BYTES),
        };
        Message::Pong { time_us, position }
    }

    /// Returns the route through the current parent.
    pub(crate) fn get_route(&self) -> Option<Route> {
        let parent = self.parent.as_ref()?;
        let route = Route::new(
            parent.uplink.get_round_trip(),
            &parent.path,
            &parent.position,
        );
        let sibling_count = route.sibling_count.saturating_sub(1);
        Some(Route {
            sibling_count,
            ..route
        })
    }

    /// Returns the factor for the thresholds at which the parent counts as slow.
    pub(crate) fn get_threshold_scale(&self) -> u32 {
        self.damper.get_scale()
    }

    pub(super) fn record_slow_parent(&mut self) {
        self.damper.record_change();
    }

    pub(super) fn get_parent_id(&self) -> Option<NodeId> {
        self.parent.as_ref()?.path.last().copied()
    }

    pub(super) fn get_parent_timeout(&self) -> Option<Duration> {
        Some((self.parent.as_ref()?.uplink).get_silence_timeout(self.damper.get_scale()))
    }

    pub(crate) fn get_parent_address(&self) -> Option<String> {
        self.parent.as_ref().map(|parent| parent.address.clone())
    }

    /// Returns the consecutive recent blocks that start at `first_height`.
    pub(crate) fn get_recent_blocks(&self, first_height: u64) -> Vec<FinalBlock> {
        self.recent.get_blocks(first_height)
    }

    /// Sends `segment` to the children, unless it was sent before. A producer's children get its
    /// stream instead.
    pub(crate) fn relay_segment(&mut self, segment: Segment) {
        let segment = Arc::new(segment);
        if !self.is_producer && self.recent.insert_segment(segment.clone()) {
            self.send_to_children(|| segment.get_frame());
            for final_block in &segment.blocks {
                (self.block_observer)(final_block);
            }
        }
    }

    /// Sends a producer's stream message to its children.
    pub(crate) fn relay_stream(&mut self, message: Bytes, height: Option<u64>) {
        if self.is_producer {
            self.recent_stream
                .push_message(self.tick, height, message.clone());
            self.send_to_children(|| Message::Stream(message).to_frame());
        }
    }

    /// Returns false if there is no uplink or its window is full.
    pub(crate) fn send_transactions(&mut self, frames: &[Bytes]) -> bool {
        let shortcut = self.shortcut.as_mut().map(|shortcut| &mut shortcut.uplink);
        shortcut
            .or(self.parent.as_mut().map(|parent| &mut parent.uplink))
            .is_some_and(|uplink| uplink.try_send_transactions(frames))
    }

    /// Passes `command` to the task that follows the parent, unless one is already pending.
    pub(crate) fn request_parent_change(&self, command: ParentCommand) {
        if let Some(parent) = &self.parent {
            let _ = parent.commands.try_send(command);
        }
    }

    /// Replaces the parent, and returns the frames and commands for its connection.
    pub(super) fn attach_parent(
        &mut self,
        peer: &Peer<impl Runtime>,
    ) -> (FrameQueueReceiver, mpsc::Receiver<ParentCommand>) {
        let (uplink, frames) = Uplink::new(peer.round_trip);
        let (commands, command_receiver) = mpsc::channel(1);
        self.parent = Some(Parent {
            name: peer.name.clone(),
            address: peer.address.clone(),
            path: peer.status.path.clone(),
            position: peer.position.clone(),
            uplink,
            commands,
        });
        self.parent_generation = self.parent_generation.saturating_add(1);
        if self.shortcut.is_none() {
            self.record_uplink_change();
        }
        self.vacancy_distance = None;
        self.announce_changes();
        (frames, command_receiver)
    }

    pub(super) fn update_parent(&mut self, update: impl FnOnce(&mut Uplink, &mut Position)) {
        if let Some(parent) = &mut self.parent {
            update(&mut parent.uplink, &mut parent.position);
        }
    }

    /// Returns the id and address of the producer on the node's path, unless it is the parent.
    pub(super) fn get_distant_root(&self) -> Option<(NodeId, String)> {
        let parent = self
            .parent
            .as_ref()
            .filter(|parent| parent.path.len() > 1)?;
        Some((parent.path[0], parent.position.root_address.clone()?))
    }

    /// Returns the shortcut's frames. They end when the node's root is no longer `root_id`.
    pub(super) fn attach_shortcut(
        &mut self,
        root_id: NodeId,
        address: &str,
        round_trip: Duration,
    ) -> FrameQueueReceiver {
        let (uplink, frames) = Uplink::new(round_trip);
        let address = address.to_owned();
        self.shortcut = Some(RootConnection {
            root_id,
            address,
            uplink,
        });
        self.record_uplink_change();
        self.announce_changes();
        frames
    }

    pub(super) fn update_shortcut(&mut self, update: impl FnOnce(&mut Uplink)) {
        if let Some(shortcut) = &mut self.shortcut {
            update(&mut shortcut.uplink);
        }
    }

    pub(super) fn get_shortcut_timeout(&self) -> Duration {
        (self.shortcut.as_ref())
            .map(|shortcut| shortcut.uplink.get_silence_timeout(self.damper.get_scale()))
            .unwrap_or_default()
    }

    /// Closes the shortcut, if there is one, and returns its address.
    pub(crate) fn detach_shortcut(&mut self) -> Option<String> {
        let shortcut = self.shortcut.take()?;
        self.record_uplink_change();
        self.announce_changes();
        Some(shortcut.address)
    }

    fn record_uplink_change(&mut self) {
        self.uplink_generation = self.uplink_generation.saturating_add(1);
    }

    pub(super) fn detach_parent(&mut self) {
        self.parent = None;
        self.announce_changes();
    }

    pub(super) fn set_parent_path(&mut self, path: Vec<NodeId>) {
        if let Some(parent) = self.parent.as_mut().filter(|parent| parent.path != path) {
            parent.path = path;
            self.announce_changes();
        }
    }

    /// Accepts a child that has the blocks up to `height`, and returns its key and its frames.
    pub(crate) fn add_child(
        &mut self,
        node_id: NodeId,
        address: String,
        height: u64,
    ) -> Option<(u64, FrameQueueReceiver)> {
        if !self.has_vacancy() || self.path.contains(&node_id) {
            return None;
        }
        let (queue, receiver) = FrameQueue::new(self.limits.max_child_queue_bytes);
        let mut frames = vec![
            Message::ParentHeartbeat {
                path: self.path.clone(),
            }
            .to_frame(),
        ];
        frames.extend(self.recent.get_frames_above(height));
        frames.extend(self.recent_stream.get_frames_above(height));
        queue.try_push(&frames);
        let key = self.allocate_child_key();
        self.children.insert(
            key,
            Child {
                address,
                vacancy_distance: None,
                queue,
            },
        );
        self.announce_changes();
        Some((key, receiver))
    }

    /// Accepts a deeper follower's transactions, and returns its key and its frames.
    pub(crate) fn add_inbound_shortcut(&mut self) -> Option<(u64, FrameQueueReceiver)> {
        let has_room = self.inbound_shortcuts.len() < self.limits.max_shortcut_count;
        (self.is_producer && self.accepts_children && has_room).then(|| {
            let (queue, receiver) = FrameQueue::new(MAX_SHORTCUT_QUEUE_BYTES);
            queue.push(self.create_pong(0).to_frame());
            let key = self.allocate_child_key();
            self.inbound_shortcuts.insert(key, queue);
            (key, receiver)
        })
    }

    fn allocate_child_key(&mut self) -> u64 {
        self.next_child_key = self.next_child_key.wrapping_add(1);
        self.next_child_key
    }

    /// Sends `message` to a child or an inbound shortcut, or drops the peer if its queue is full.
    pub(super) fn send_to_child(&mut self, key: u64, message: &Message) {
        let queue = self.children.get(&key).map(|child| &child.queue);
        let queue = queue.or(self.inbound_shortcuts.get(&key));
        if queue.is_some_and(|queue| !queue.try_push(&[message.to_frame()])) {
            self.remove_child(key);
        }
    }

    pub(super) fn remove_child(&mut self, key: u64) {
        self.inbound_shortcuts.remove(&key);
        self.children.remove(&key);
        self.announce_changes();
    }

    pub(super) fn set_child_vacancy(&mut self, key: u64, vacancy_distance: Option<u8>) {
        if let Some(child) = self.children.get_mut(&key) {
            child.vacancy_distance = vacancy_distance;
            self.announce_changes();
        }
    }

    fn has_vacancy(&self) -> bool {
        let fan_out = if self.is_producer {
            self.limits.producer_fan_out
        } else {
            self.limits.follower_fan_out
        };
        self.accepts_children && !self.path.is_empty() && self.children.len() < fan_out
    }

    /// Drops every child whose queue is full, so that a slow child delays no other node.
    fn send_to_children(&mut self, create_frame: impl FnOnce() -> Bytes) {
        if !self.children.is_empty() {
            let frames = [create_frame()];
            self.children
                .retain(|_, child| child.queue.try_push(&frames));
        }
    }

    fn send_parent_heartbeat(&mut self) {
        let heartbeat = Message::ParentHeartbeat {
            path: self.path.clone(),
        };
        self.send_to_children(|| heartbeat.to_frame());
    }

    fn send_child_heartbeat(&self) {
        let vacancy_distance = self.vacancy_distance;
        if let Some(parent) = &self.parent {
            (parent.uplink).send_message(&Message::ChildHeartbeat { vacancy_distance });
        }
    }

    /// Sends a changed path down, a changed vacancy distance up, and the position to the node.
    fn announce_changes(&mut self) {
        let path = match &self.parent {
            _ if self.is_producer => vec![self.node_id],
            Some(parent) if !parent.path.is_empty() => [&parent.path[..], &[self.node_id]].concat(),
            _ => Vec::new(),
        };
        if path != self.path {
            self.path = path;
            self.send_parent_heartbeat();
        }
        // A shortcut outlives the search for a parent, so that transactions keep flowing.
        let is_obsolete = |shortcut: &mut RootConnection| match self.path[..] {
            [] => false,
            [root_id, _, _, ..] => root_id != shortcut.root_id,
            _ => true,
        };
        if self.shortcut.take_if(is_obsolete).is_some() {
            self.record_uplink_change();
        }
        let vacancy_distance = if self.has_vacancy() {
            Some(0)
        } else {
            let distances = self
                .children
                .values()
                .filter_map(|child| child.vacancy_distance);
            distances.min().and_then(|distance| distance.checked_add(1))
        };
        if vacancy_distance != self.vacancy_distance {
            self.vacancy_distance = vacancy_distance;
            self.send_child_heartbeat();
        }
        self.status.send_if_modified(|status| {
            let previous = status.clone();
            status.parent_generation = self.parent_generation;
            status.uplink_generation = self.uplink_generation;
            status.parent_name = self.parent.as_ref().map(|parent| parent.name.clone());
            status.depth = self.path.len().checked_sub(1);
            status.child_count = self.children.len();
            *status != previous
        });
    }
}
