//! Decides whether a message to one peer may travel as datagrams, and keeps it until it is acknowledged.
//!
//! Datagrams have no congestion control of their own. A loss that the code cannot repair therefore
//! trips a circuit breaker, and the peer's traffic takes TCP until a probe passes again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;

use super::coding::MAX_SHARD_BYTES;
use super::count_ticks;

/// The most that may be unacknowledged. Further messages take TCP.
pub(super) const WINDOW_BYTES: usize = 2 << 20;
/// The pause before a probe doubles from the first value to the second with each loss. It starts
/// again from the first once datagrams have worked for the second.
const MIN_BACKOFF_TICKS: u64 = count_ticks(Duration::from_millis(500));
const MAX_BACKOFF_TICKS: u64 = count_ticks(Duration::from_secs(30));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Breaker {
    Tripped { probe_tick: u64 },
    Probing { probe_id: u64 },
    Passing { start_tick: u64 },
}

/// A channel and a message on it.
pub(super) type Payload = (u8, Bytes);

struct PendingMessage {
    payload: Payload,
    /// From its sending until its timeout.
    ticks: Range<u64>,
    /// See [`Outbox::watch_message`].
    lifetime: Arc<()>,
}

pub(super) struct Outbox {
    breaker: Breaker,
    backoff_ticks: u64,
    next_id: u64,
    pending: BTreeMap<u64, PendingMessage>,
    pending_bytes: usize,
}

/// A small message counts as a full shard, which also bounds the number of pending ones.
fn get_window_cost(payload: &Payload) -> usize {
    payload.1.len().max(MAX_SHARD_BYTES)
}

impl Outbox {
    pub fn new() -> Self {
        Self {
            breaker: Breaker::Tripped { probe_tick: 0 },
            backoff_ticks: 0,
            next_id: 0,
            pending: BTreeMap::new(),
            pending_bytes: 0,
        }
    }

    pub fn is_passing(&self) -> bool {
        matches!(self.breaker, Breaker::Passing { .. })
    }

    /// Requires a new probe at once, because the keys have changed.
    pub fn reset_breaker(&mut self) {
        (self.breaker, self.backoff_ticks) = (Breaker::Tripped { probe_tick: 0 }, 0);
    }

    pub fn is_probe_due(&self, tick: u64) -> bool {
        matches!(self.breaker, Breaker::Tripped { probe_tick } if probe_tick <= tick)
    }

    /// Returns the id of the probe `payload`, whose acknowledgement admits datagrams.
    pub fn add_probe(&mut self, payload: Payload, ticks: Range<u64>) -> u64 {
        let probe_id = self.add_pending(payload, ticks);
        self.breaker = Breaker::Probing { probe_id };
        probe_id
    }

    /// Returns the id of `payload`, or `None` if it must take TCP.
    pub fn add_message(&mut self, payload: &Payload, ticks: Range<u64>) -> Option<u64> {
        (self.is_passing() && self.pending_bytes + get_window_cost(payload) <= WINDOW_BYTES)
            .then(|| self.add_pending(payload.clone(), ticks))
    }

    fn add_pending(&mut self, payload: Payload, ticks: Range<u64>) -> u64 {
        self.next_id += 1;
        self.pending_bytes += get_window_cost(&payload);
        let message = PendingMessage {
            payload,
            ticks,
            lifetime: Arc::default(),
        };
        self.pending.insert(self.next_id, message);
        self.next_id
    }

    /// Returns a reference that has an owner until message `id` is acknowledged or overdue.
    pub fn watch_message(&self, id: u64) -> Weak<()> {
        (self.pending.get(&id)).map_or_else(Weak::new, |message| Arc::downgrade(&message.lifetime))
    }

    /// Moves the timeouts of the messages after the pending `id` to `timeout_tick`. They may be
    /// queued behind it, and a second copy would lengthen that queue.
    pub fn postpone_later_messages(&mut self, id: u64, timeout_tick: u64) {
        if self.pending.contains_key(&id) {
            (self.pending.range_mut(id..)).for_each(|(_, later)| later.ticks.end = timeout_tick);
        }
    }

    /// Returns the size and the send tick of message `id`, unless it is no longer pending.
    pub fn record_acknowledgement(&mut self, id: u64, tick: u64) -> Option<(usize, u64)> {
        if self.breaker == (Breaker::Probing { probe_id: id }) {
            self.breaker = Breaker::Passing { start_tick: tick };
        }
        let message = self.pending.remove(&id)?;
        self.pending_bytes -= get_window_cost(&message.payload);
        Some((message.payload.1.len(), message.ticks.start))
    }

    /// Removes and returns the messages that are still unacknowledged at their timeout.
    pub fn remove_overdue(&mut self, tick: u64) -> Vec<(u64, Payload)> {
        let overdue = self
            .pending
            .extract_if(.., |_, message| message.ticks.end <= tick);
        let overdue = Vec::from_iter(overdue.map(|(id, message)| (id, message.payload)));
        for (id, payload) in &overdue {
            self.pending_bytes -= get_window_cost(payload);
            let backoff_ticks = match self.breaker {
                Breaker::Passing { start_tick } if tick - start_tick > MAX_BACKOFF_TICKS => 0,
                Breaker::Passing { .. } => 2 * self.backoff_ticks,
                Breaker::Probing { probe_id } if probe_id == *id => 2 * self.backoff_ticks,
                _ => continue,
            };
            self.backoff_ticks = backoff_ticks.clamp(MIN_BACKOFF_TICKS, MAX_BACKOFF_TICKS);
            let probe_tick = tick + self.backoff_ticks;
            self.breaker = Breaker::Tripped { probe_tick };
        }
        overdue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_payload(byte_count: usize) -> Payload {
        (0, vec![0; byte_count].into())
    }

    /// Advances `tick` until a probe is due, and returns the ticks that this took.
    fn wait_for_probe(outbox: &Outbox, tick: &mut u64) -> u64 {
        let tick_count = (0..)
            .find(|count| outbox.is_probe_due(*tick + count))
            .unwrap();
        *tick += tick_count;
        tick_count
    }

    #[test]
    fn each_loss_doubles_the_pause_until_datagrams_have_worked_for_long() {
        let (mut outbox, mut tick, payload) = (Outbox::new(), 0, create_payload(10));
        let mut pauses = Vec::new();
        for _ in 0..9 {
            pauses.push(wait_for_probe(&outbox, &mut tick));
            outbox.add_probe(payload.clone(), tick..tick);
            assert_eq!(outbox.add_message(&payload, tick..tick), None);
            assert_eq!(outbox.remove_overdue(tick).len(), 1);
        }
        assert_eq!(pauses, [0, 13, 26, 52, 104, 208, 416, 750, 750]);
        for (working_ticks, expected) in [(10, 750), (751, 13)] {
            let id = outbox.add_probe(payload.clone(), tick..tick);
            outbox.record_acknowledgement(id, tick);
            tick += working_ticks;
            let ids = [(); 2].map(|()| outbox.add_message(&payload, tick..tick).unwrap());
            assert_eq!(
                outbox.remove_overdue(tick),
                ids.map(|id| (id, payload.clone()))
            );
            assert_eq!(wait_for_probe(&outbox, &mut tick), expected);
        }
    }

    #[test]
    fn message_behind_an_acknowledged_one_gets_a_new_timeout() {
        let (mut outbox, payload) = (Outbox::new(), create_payload(10));
        let [lost_id, acknowledged_id, queued_id] =
            [(); 3].map(|()| outbox.add_pending(payload.clone(), 0..9));
        outbox.postpone_later_messages(acknowledged_id, 14);
        outbox.record_acknowledgement(acknowledged_id, 5);
        outbox.postpone_later_messages(acknowledged_id, 15);
        assert_eq!(outbox.remove_overdue(13), [(lost_id, payload.clone())]);
        assert_eq!(outbox.remove_overdue(14), [(queued_id, payload)]);
    }

    #[test]
    fn full_window_refuses_messages_until_one_is_acknowledged() {
        let (mut outbox, payload) = (Outbox::new(), create_payload(WINDOW_BYTES / 4));
        let id = outbox.add_probe(payload.clone(), 0..9);
        outbox.record_acknowledgement(id, 0);
        let ids = Vec::from_iter(std::iter::from_fn(|| outbox.add_message(&payload, 0..9)));
        assert_eq!(ids.len(), 4);
        outbox.record_acknowledgement(ids[2], 0);
        assert!(outbox.add_message(&payload, 0..9).is_some());
    }
}
