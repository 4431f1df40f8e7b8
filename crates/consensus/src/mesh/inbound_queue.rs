//! Holds one channel's received messages within a byte limit, and serves its peers in turn.
//!
//! The network's own mailbox counts messages, not bytes, and one peer can fill it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

/// The memory that a queued message takes besides its bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 128;

struct PeerQueue<M> {
    messages: VecDeque<M>,
    byte_count: usize,
}

pub(super) struct InboundQueue<K, M> {
    /// Only peers with a queued message have an entry.
    peers: BTreeMap<K, PeerQueue<M>>,
    last_served: Option<K>,
    byte_count: usize,
    max_byte_count: usize,
}

fn get_cost(message: &impl AsRef<[u8]>) -> usize {
    message.as_ref().len() + MESSAGE_OVERHEAD_BYTES
}

impl<K: Ord + Clone, M: AsRef<[u8]>> InboundQueue<K, M> {
    pub fn new(max_byte_count: usize) -> Self {
        Self {
            peers: BTreeMap::new(),
            last_served: None,
            byte_count: 0,
            max_byte_count,
        }
    }

    /// Queues `message`. Over the limit, the peer with the most bytes loses its oldest messages.
    pub fn push(&mut self, peer: K, message: M) {
        let queue = self.peers.entry(peer).or_insert_with(|| PeerQueue {
            messages: VecDeque::new(),
            byte_count: 0,
        });
        queue.byte_count += get_cost(&message);
        self.byte_count += get_cost(&message);
        queue.messages.push_back(message);
        while self.byte_count > self.max_byte_count
            && let Some((peer, _)) = self.peers.iter().max_by_key(|(_, queue)| queue.byte_count)
        {
            self.remove_oldest(&peer.clone());
        }
    }

    /// Returns the oldest message of the next peer that has one.
    pub fn pop(&mut self) -> Option<(K, M)> {
        let start = self
            .last_served
            .as_ref()
            .map_or(Bound::Unbounded, Bound::Excluded);
        let mut peers = self
            .peers
            .range((start, Bound::Unbounded))
            .chain(&self.peers);
        let peer = peers.next()?.0.clone();
        let message = self.remove_oldest(&peer)?;
        self.last_served = Some(peer.clone());
        Some((peer, message))
    }

    fn remove_oldest(&mut self, peer: &K) -> Option<M> {
        let queue = self.peers.get_mut(peer)?;
        let message = queue.messages.pop_front()?;
        queue.byte_count -= get_cost(&message);
        self.byte_count -= get_cost(&message);
        if queue.messages.is_empty() {
            self.peers.remove(peer);
        }
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flooding_peer_loses_only_its_own_messages_and_delays_another_by_one() {
        let mut queue = InboundQueue::new(4 * 1_128);
        queue.push("honest", vec![0; 1_000]);
        (1..=100).for_each(|index| queue.push("flooding", vec![index; 1_000]));
        let messages = std::iter::from_fn(|| queue.pop()).map(|(peer, bytes)| (peer, bytes[0]));
        let expected = [
            ("flooding", 98),
            ("honest", 0),
            ("flooding", 99),
            ("flooding", 100),
        ];
        assert_eq!(Vec::from_iter(messages), expected);
        assert_eq!(queue.byte_count, 0);
    }
}
