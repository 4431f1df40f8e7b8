//! Which producers are sending bytes, and what each says about its ability to take part.
//!
//! Time is counted in ticks of this process. A late tick counts once, so a pause of this process is
//! not mistaken for the silence of its peers.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::timing::{DISK_TIMEOUT, STATUS_INTERVAL, TICK, get_silence_timeout};

use crate::status::{HEARTBEAT_MS, RECONNECT_TICKS};

/// Whether a producer can lead and vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Availability {
    /// It can, however long its work takes.
    Ready,
    /// It runs no engine for the recipient's epoch.
    NotVoting,
    /// One of its disk operations, or one step of its block, has lasted for [`DISK_TIMEOUT`].
    Stalled,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    silence: Duration,
    /// The time since its last status.
    status_age: Duration,
    /// `None` for a producer of release 0.4.0, which reports none and sends only heartbeats.
    availability: Option<Availability>,
    /// A view whose block it has lacked for long, by its last status.
    missing_view: Option<u64>,
    /// The views that have begun since its last status that was not [`Availability::Stalled`].
    stalled_view_count: u8,
    /// The heartbeats since its last status.
    heartbeat_count: u8,
    /// Whether it has reported a speed far below the minimum hardware's.
    is_throttled: bool,
}

pub(crate) struct Liveness {
    peers: Vec<Peer>,
    pub own_index: usize,
}

impl Liveness {
    pub fn new(producer_count: usize, own_index: usize) -> Self {
        let mut peers = vec![Peer::default(); producer_count];
        peers[own_index].availability = Some(Availability::Ready);
        Self { peers, own_index }
    }

    pub(super) fn advance_tick(&mut self) {
        for peer in &mut self.peers {
            peer.status_age += TICK;
            peer.silence = peer.silence.saturating_add(TICK);
        }
    }

    /// Records bytes from `index`, which need not complete a message.
    pub fn record_bytes(&mut self, index: usize) {
        self.peers[index].silence = Duration::ZERO;
    }

    pub fn record_closed_connection(&mut self, index: usize) {
        let peer = &mut self.peers[index];
        (peer.silence, peer.missing_view) = (Duration::MAX, None);
        peer.availability = peer.availability.and(Some(Availability::Ready));
    }

    /// Two heartbeats without a status between them show that `index` runs release 0.4.0.
    pub fn record_heartbeat(&mut self, index: usize) {
        let peer = &mut self.peers[index];
        peer.heartbeat_count = peer.heartbeat_count.saturating_add(1);
        peer.availability.take_if(|_| peer.heartbeat_count >= 2);
    }

    pub fn record_availability(&mut self, index: usize, availability: Availability) {
        let peer = &mut self.peers[index];
        (peer.availability, peer.status_age) = (Some(availability), Duration::ZERO);
        peer.heartbeat_count = 0;
        if availability != Availability::Stalled {
            peer.stalled_view_count = 0;
        }
    }

    pub(super) fn record_view_entry(&mut self) {
        for peer in &mut self.peers {
            peer.stalled_view_count = peer.stalled_view_count.saturating_add(1);
        }
    }

    /// Returns whether `index` has reported nothing but a stall since before the previous view.
    pub(super) fn has_lasting_stall(&self, index: usize) -> bool {
        self.peers[index].stalled_view_count >= 2
    }

    pub fn record_missing_view(&mut self, index: usize, missing_view: Option<u64>) {
        self.peers[index].missing_view = missing_view;
    }

    /// Returns whether `index` has reported that it lacks the block of a view before `view`.
    pub(super) fn lacks_block_before(&self, index: usize, view: u64) -> bool {
        (self.peers[index].missing_view).is_some_and(|missing_view| missing_view < view)
    }

    pub fn set_throttled(&mut self, index: usize, is_throttled: bool) {
        self.peers[index].is_throttled = is_throttled;
    }

    /// Returns for how long a throttle may stop `index`. Such a pause is the longer the more CPU time a
    /// block takes, so it ends no view until the connection is replaced.
    pub(super) fn get_throttle_pause(&self, index: usize) -> Duration {
        match self.peers[index].is_throttled {
            true => Duration::from_millis(RECONNECT_TICKS * HEARTBEAT_MS),
            false => Duration::ZERO,
        }
    }

    pub(super) fn is_paused_by_throttle(&self, index: usize) -> bool {
        self.peers[index].silence < self.get_throttle_pause(index)
    }

    pub(super) fn is_silent(&self, index: usize) -> bool {
        self.is_silent_at(index, STATUS_INTERVAL)
    }

    /// Returns whether `index` is silent although it should send at `interval`.
    pub(super) fn is_silent_at(&self, index: usize, interval: Duration) -> bool {
        let peer = &self.peers[index];
        let interval = match peer.availability {
            Some(_) => interval,
            None => Duration::from_millis(HEARTBEAT_MS),
        };
        index != self.own_index && peer.silence >= get_silence_timeout(interval)
    }

    /// Returns whether `index` has missed a status. That can be a short pause, so it ends no view.
    pub(super) fn is_overdue(&self, index: usize) -> bool {
        let peer = &self.peers[index];
        match peer.availability {
            Some(_) => peer.silence > STATUS_INTERVAL + TICK,
            None => self.is_silent(index),
        }
    }

    /// Returns whether bytes of `index` arrive while its statuses, and so its other messages, wait behind them.
    pub(super) fn has_backlog(&self, index: usize) -> bool {
        let peer = &self.peers[index];
        index != self.own_index
            && peer.availability.is_some()
            && peer.status_age.saturating_sub(peer.silence) >= 2 * STATUS_INTERVAL
    }

    pub(super) fn get_availability(&self, index: usize) -> Option<Availability> {
        self.peers[index].availability
    }
}

/// Notices that one operation is pending at every status for [`DISK_TIMEOUT`].
#[derive(Default)]
pub(super) struct StallDetector {
    operation_id: Option<u64>,
    duration: Duration,
}

impl StallDetector {
    /// Takes the id of the operation that is pending at this status. Returns whether it has stalled.
    pub fn poll_stall(&mut self, operation_id: Option<u64>) -> bool {
        let previous_id = std::mem::replace(&mut self.operation_id, operation_id);
        self.duration = match operation_id.is_some() && operation_id == previous_id {
            true => self.duration + STATUS_INTERVAL,
            false => Duration::ZERO,
        };
        self.duration >= DISK_TIMEOUT
    }
}

/// Combines the stalls of the journal and of the other files. The end of either shows in one status,
/// because a slow disk whose operations overlap would otherwise look like one that hangs.
#[derive(Default)]
pub(super) struct DiskStallDetector([StallDetector; 2]);

impl DiskStallDetector {
    /// Like [`StallDetector::poll_stall`], for the pending operation of each.
    pub fn poll_stall(&mut self, operation_ids: [Option<u64>; 2]) -> bool {
        let (mut has_stall, mut has_ended_stall) = (false, false);
        for (detector, operation_id) in self.0.iter_mut().zip(operation_ids) {
            let was_stalled = detector.duration >= DISK_TIMEOUT;
            let is_stalled = detector.poll_stall(operation_id);
            has_stall |= is_stalled;
            has_ended_stall |= was_stalled && !is_stalled;
        }
        has_stall && !has_ended_stall
    }
}
