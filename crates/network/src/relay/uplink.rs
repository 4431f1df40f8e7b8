//! The sending side of a connection that carries transactions towards the leader.
//!
//! Only a small window of transactions is in flight. The rest stay in the mempool, whose fair
//! order therefore decides what is sent next.

use std::time::{Duration, SystemTime};

use bytes::Bytes;

use super::queue::{FrameQueue, FrameQueueReceiver};
use crate::message::Message;
use crate::runtime::Runtime;

/// The transaction bytes that may be sent and not yet admitted by the receiver.
pub(super) const WINDOW_BYTES: usize = 512 << 10;
/// What a smaller batch counts as.
const MIN_BATCH_BYTES: usize = 1 << 10;
const PING_INTERVAL: Duration = Duration::from_millis(60);
/// A peer is silent if it sends nothing for this long beyond its round-trip time.
/// The transactions of a frozen leader's children must reach the block that fills its slot.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(130);
/// The weight of a new sample in the smoothed round-trip time.
const SAMPLE_WEIGHT: f64 = 0.125;

/// Returns the part of the window that a frame of transactions occupies.
pub(super) fn get_window_cost(frame: &Bytes) -> usize {
    frame.len().clamp(MIN_BATCH_BYTES, WINDOW_BYTES)
}

pub(super) struct Uplink {
    queue: FrameQueue,
    unadmitted_bytes: usize,
    round_trip: Duration,
}

impl Uplink {
    pub(super) fn new(round_trip: Duration) -> (Self, FrameQueueReceiver) {
        let (queue, frames) = FrameQueue::new(WINDOW_BYTES);
        let uplink = Self {
            queue,
            unadmitted_bytes: 0,
            round_trip,
        };
        (uplink, frames)
    }

    /// Queues all of `frames`, or none if the window is full.
    pub(super) fn try_send_transactions(&mut self, frames: &[Bytes]) -> bool {
        let is_sent = self.unadmitted_bytes < WINDOW_BYTES && self.queue.try_push(frames);
        if is_sent {
            let cost = frames.iter().map(get_window_cost).sum();
            self.unadmitted_bytes = self.unadmitted_bytes.saturating_add(cost);
        }
        is_sent
    }

    /// Queues a heartbeat or a ping, even if the window is full.
    pub(super) fn send_message(&self, message: &Message) {
        self.queue.push(message.to_frame());
    }

    pub(super) fn record_admission(&mut self, admitted_bytes: u32) {
        self.unadmitted_bytes = (self.unadmitted_bytes).saturating_sub(admitted_bytes as usize);
    }

    pub(super) fn record_round_trip(&mut self, sample: Duration) {
        let history = self.round_trip.mul_f64(1.0 - SAMPLE_WEIGHT);
        self.round_trip = history.saturating_add(sample.mul_f64(SAMPLE_WEIGHT));
    }

    pub(super) fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Returns the time without a frame after which the peer is silent.
    pub(super) fn get_silence_timeout(&self, scale: u32) -> Duration {
        (SILENCE_TIMEOUT.saturating_mul(scale)).saturating_add(self.round_trip)
    }
}

/// Timestamps the pings of one connection.
pub(super) struct PingClock<'a, E> {
    context: &'a E,
    start_time: SystemTime,
}

impl<'a, E: Runtime> PingClock<'a, E> {
    pub(super) fn new(context: &'a E) -> Self {
        let start_time = context.current();
        Self {
            context,
            start_time,
        }
    }

    /// Passes a ping to `send` at every interval.
    pub(super) async fn send_pings<T>(&self, send: impl Fn(&Message)) -> T {
        loop {
            self.context.sleep(PING_INTERVAL).await;
            let time_us = self.get_time_since(0).as_micros() as u64;
            send(&Message::Ping { time_us });
        }
    }

    /// Returns the time since the ping with `time_us` was sent.
    pub(super) fn get_time_since(&self, time_us: u64) -> Duration {
        let elapsed = self.context.current().duration_since(self.start_time);
        (elapsed.unwrap_or_default()).saturating_sub(Duration::from_micros(time_us))
    }
}
