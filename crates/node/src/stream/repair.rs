//! Decides who is asked for a lost chunk, and how often a node sends one again.

use std::collections::BTreeMap;

use bytes::Bytes;
use meterchain_types::Name;

/// How often one peer gets one chunk again.
const MAX_REPAIR_COUNT: usize = 2;
/// After this many requests without progress, the ledger fetches the whole block.
pub(super) const MAX_REQUEST_COUNT: usize = 4;

/// The messages that carry the chunks of one stream, by index.
#[derive(Default)]
pub(super) struct RetainedChunks(BTreeMap<u32, RetainedChunk>);

struct RetainedChunk {
    message: Bytes,
    is_relayed: bool,
    /// The recipient of each repair.
    repaired_peers: Vec<Name>,
}

impl RetainedChunks {
    /// Keeps `message`. If it `is_relayed` to all by whoever gets it, the limit is for all peers together.
    pub fn add_message(&mut self, index: u32, message: Bytes, is_relayed: bool) {
        self.0.entry(index).or_insert(RetainedChunk {
            message,
            is_relayed,
            repaired_peers: Vec::new(),
        });
    }

    /// Returns the chunk `index` if `peer` may get it again, and counts it as sent.
    pub fn take_repair(&mut self, index: u32, peer: Name) -> Option<Bytes> {
        let chunk = self.0.get_mut(&index)?;
        let repairs =
            (chunk.repaired_peers.iter()).filter(|other| chunk.is_relayed || **other == peer);
        (repairs.count() < MAX_REPAIR_COUNT).then(|| {
            chunk.repaired_peers.push(peer);
            chunk.message.clone()
        })
    }
}

/// Returns the recipients of the request that follows `request_count` others for the same chunks.
///
/// A neighbour answers at once if the loss was this node's alone. The leader has every chunk, but may
/// have failed, so later requests go to other regions instead. `rotation` differs between voters.
pub(super) fn select_sources(
    leader: Name,
    (near_peers, distant_peers): (Vec<Name>, Vec<Name>),
    request_count: usize,
    rotation: usize,
) -> Vec<Name> {
    // Peers are listed by region, so an even stride reaches a different one each time.
    let select_peer = |mut peers: Vec<Name>| {
        peers.retain(|peer| *peer != leader);
        let stride = peers.len().div_ceil(MAX_REQUEST_COUNT - 1);
        let index = (rotation + request_count * stride).checked_rem(peers.len())?;
        Some(peers[index])
    };
    let remote_peer = (request_count > 0)
        .then(|| select_peer(distant_peers))
        .flatten();
    Vec::from_iter(
        select_peer(near_peers)
            .into_iter()
            .chain([remote_peer.unwrap_or(leader)]),
    )
}

#[cfg(test)]
mod tests {
    use meterchain_testkit::parse_name;

    use super::*;

    #[test]
    fn every_peer_gets_a_chunk_again_unless_the_recipients_relay_it() {
        for (is_relayed, expected_count) in [(false, 5), (true, 2)] {
            let mut chunks = RetainedChunks::default();
            chunks.add_message(7, Bytes::new(), is_relayed);
            let peers = ["p1", "p1", "p1", "p2", "p3", "p4"].map(parse_name);
            let repairs = peers.iter().filter_map(|peer| chunks.take_repair(7, *peer));
            assert_eq!(repairs.count(), expected_count);
            assert_eq!(chunks.take_repair(8, peers[0]), None);
        }
    }

    #[test]
    fn requests_go_to_a_neighbour_and_to_the_leader_and_then_each_other_region() {
        let near_peers = Vec::from(["a1", "a2"].map(parse_name));
        let distant_peers = Vec::from(["b0", "b1", "b2", "c1", "c2", "d1", "d2"].map(parse_name));
        let sources = [0, 1, 2, 3].map(|request_count| {
            let peers = (near_peers.clone(), distant_peers.clone());
            select_sources(distant_peers[0], peers, request_count, 0)
        });
        let expected = [["a1", "b0"], ["a2", "c1"], ["a1", "d1"], ["a2", "b1"]];
        assert_eq!(sources, expected.map(|names| names.map(parse_name)));
    }
}
