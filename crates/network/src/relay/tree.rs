//! One node's position in the relay tree.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use meterchain_types::FinalBlock;
use tokio::sync::{mpsc, watch};

use super::queue::{FrameQueue, FrameQueueReceiver};
use super::recent::{RecentSegments, Segment};
use crate::message::{Message, NodeId, PeerStatus, Referral};
use crate::{LocalStatus, NetworkLimits, NetworkStatus};

/// A node with more certified but unapplied blocks than this accepts no child.
const MAX_ACCEPTING_LAG: u64 = 4;
/// With more than this it releases its children, whose transactions it checks against stale state.
pub(crate) const MAX_RELAYING_LAG: u64 = 16;
const MAX_PARENT_QUEUE_BYTES: usize = 4 << 20;
const CHILD_HEARTBEAT_TICKS: u64 = 4;

/// A request to change the parent. The old one stays until a new one has accepted the node.
pub(crate) enum ParentCommand {
    /// The parent is slow or faulty, for the given reason.
    Replace(&'static str),
    /// The node at this address is closer to a producer.
    MoveTo(String),
}

struct Parent {
    name: String,
    address: String,
    path: Vec<NodeId>,
    queue: FrameQueue,
    commands: mpsc::Sender<ParentCommand>,
}

struct Child {
    address: String,
    vacancy_distance: Option<u8>,
    queue: FrameQueue,
}

/// The parent, the children and the recent blocks. No method waits for a peer.
pub(crate) struct Tree {
    node_id: NodeId,
    limits: NetworkLimits,
    status: watch::Sender<NetworkStatus>,
    is_producer: bool,
    accepts_children: bool,
    parent: Option<Parent>,
    parent_generation: u64,
    children: BTreeMap<u64, Child>,
    next_child_key: u64,
    recent: RecentSegments,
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
            node_id,
            limits,
            status,
            is_producer: false,
            accepts_children: false,
            parent: None,
            parent_generation: 0,
            children: BTreeMap::new(),
            next_child_key: 0,
            recent: RecentSegments::default(),
            path: Vec::new(),
            vacancy_distance: None,
            tick: 0,
        }
    }

    /// Adopts the node's role, readiness and lag.
    pub(crate) fn update_local(&mut self, local: &LocalStatus, certified_height: u64) {
        let lag = certified_height.saturating_sub(local.header.height);
        if local.is_producer != self.is_producer || lag > MAX_RELAYING_LAG {
            self.children.clear();
        }
        self.is_producer = local.is_producer;
        self.accepts_children = local.is_ready && lag <= MAX_ACCEPTING_LAG;
        self.announce_changes();
    }

    /// Sends the periodic heartbeats.
    pub(crate) fn advance_tick(&mut self) {
        self.tick += 1;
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
        }
    }

    /// Sends a producer's stream message to its children.
    pub(crate) fn relay_stream(&mut self, message: Bytes) {
        if self.is_producer {
            self.send_to_children(|| Message::Stream(message).to_frame());
        }
    }

    /// Returns false if there is no parent or its queue is full.
    pub(crate) fn send_to_parent(&self, frames: &[Bytes]) -> bool {
        self.parent
            .as_ref()
            .is_some_and(|parent| parent.queue.try_push(frames))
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
        name: String,
        address: String,
        path: Vec<NodeId>,
    ) -> (FrameQueueReceiver, mpsc::Receiver<ParentCommand>) {
        let (queue, frames) = FrameQueue::new(MAX_PARENT_QUEUE_BYTES);
        let (commands, command_receiver) = mpsc::channel(1);
        self.parent = Some(Parent {
            name,
            address,
            path,
            queue,
            commands,
        });
        self.parent_generation += 1;
        self.vacancy_distance = None;
        self.announce_changes();
        (frames, command_receiver)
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
    pub(super) fn add_child(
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
        queue.try_push(&frames);
        let key = self.next_child_key;
        self.next_child_key += 1;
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

    pub(super) fn remove_child(&mut self, key: u64) {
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
        self.send_to_parent(&[Message::ChildHeartbeat { vacancy_distance }.to_frame()]);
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
            status.parent_name = self.parent.as_ref().map(|parent| parent.name.clone());
            status.depth = self.path.len().checked_sub(1);
            status.child_count = self.children.len();
            *status != previous
        });
    }
}
