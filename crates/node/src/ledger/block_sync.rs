//! Decides how a node gets the blocks that it lacks, and whether it is behind.
//!
//! A missing block comes from the first of these that has it: its stream, this node's disk, another
//! producer, or a range of final blocks from the relay network.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub(super) use meterchain_network::SyncStatus;
use meterchain_types::{Hash, MAX_BLOCK_BYTES, Name};

use crate::timer::Uptime;
use crate::wire::{BlockPart, Round};

/// The time before the first request, in which the stream can still complete.
const INITIAL_DELAY: Duration = Duration::from_millis(150);
/// The time without a part before the next peer is asked.
const RETRY_DELAY: Duration = Duration::from_millis(300);
/// The time after which arriving chunks no longer postpone the next request. Parts add the time that they
/// need at [`MIN_BYTES_PER_SECOND`].
const MAX_POSTPONEMENT: Duration = Duration::from_millis(600);
/// Several peers, because the first can be a leader that withholds its block.
const EXPEDITED_PEER_COUNT: usize = 3;
/// The minimum time between two blocks sent to one peer.
const SERVE_INTERVAL: Duration = Duration::from_millis(50);
/// What TCP delivers on the minimum hardware's link of 100 Mbit/s, beside the votes.
const MIN_BYTES_PER_SECOND: f64 = 10_000_000.0;

fn compute_transfer_time(byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum SyncAction {
    RequestBlock {
        peer: Name,
        block_id: Hash,
        round: Round,
    },
    /// Peers serve a block over the mesh only until it is final on their side.
    RequestRange,
}

#[derive(Default)]
pub(super) struct BlockSync {
    status: SyncStatus,
    fetches: BTreeMap<Hash, Fetch>,
    /// The candidates stored before this start. Each stays on disk until it is needed.
    stored_ids: BTreeSet<Hash>,
    /// When each peer may get its next block.
    serve_times: BTreeMap<Name, Uptime>,
}

struct Fetch {
    round: Round,
    /// When the last request was sent, or the block went missing.
    start_time: Uptime,
    due_time: Uptime,
    request_count: usize,
    /// The order of the peers changes with their votes, so those that had a request are named.
    asked_peers: BTreeSet<Name>,
    /// How many peers the next request goes to.
    peer_count: usize,
    /// The time that the parts since the last request need at [`MIN_BYTES_PER_SECOND`].
    transfer_time: Duration,
    /// What each peer that was asked has sent.
    downloads: BTreeMap<Name, Download>,
}

/// One peer's copy of a block. It survives a further request, whose parts continue it.
#[derive(Default)]
struct Download {
    bytes: Vec<u8>,
    request_time: Uptime,
    /// The peer is not asked again before this time, because it would queue a second copy.
    timeout_time: Uptime,
}

impl Fetch {
    fn postpone_request(&mut self, due_time: Uptime) {
        let max_time = self.start_time + MAX_POSTPONEMENT + self.transfer_time;
        self.due_time = due_time.min(max_time).max(self.due_time);
    }
}

impl BlockSync {
    pub fn new(stored_ids: BTreeSet<Hash>) -> Self {
        Self {
            stored_ids,
            ..Self::default()
        }
    }

    pub fn get_status(&self) -> SyncStatus {
        self.status
    }

    /// `lag_block_count` is the number of blocks that are proven final and not applied.
    pub fn set_lag(&mut self, lag_block_count: u64) {
        self.status = SyncStatus::from_lag(lag_block_count);
    }

    pub fn is_stored(&self, block_id: &Hash) -> bool {
        self.stored_ids.contains(block_id)
    }

    /// Forgets a stored block that is final or can no longer become final.
    pub fn remove_stored_id(&mut self, block_id: &Hash) {
        self.stored_ids.remove(block_id);
    }

    /// Keeps one fetch for each block in `missing`. `get_repair_time` returns how long a round's stream
    /// needs to get a lost chunk, which would otherwise wait behind the whole block.
    pub fn set_missing_blocks(
        &mut self,
        missing: BTreeMap<Hash, Round>,
        now: Uptime,
        get_repair_time: impl Fn(Round) -> Duration,
    ) {
        self.fetches
            .retain(|block_id, _| missing.contains_key(block_id));
        for (block_id, round) in missing {
            let Entry::Vacant(entry) = self.fetches.entry(block_id) else {
                continue;
            };
            let start_time = now + get_repair_time(round).min(MAX_POSTPONEMENT);
            entry.insert(Fetch {
                round,
                start_time,
                due_time: start_time + INITIAL_DELAY,
                request_count: 0,
                asked_peers: BTreeSet::new(),
                peer_count: 1,
                transfer_time: Duration::ZERO,
                downloads: BTreeMap::new(),
            });
        }
    }

    /// Makes the first request for `block_id` due `now`, and sends it to several peers.
    pub fn expedite_request(&mut self, block_id: &Hash, now: Uptime) {
        if let Some(fetch) = self.fetches.get_mut(block_id)
            && fetch.request_count == 0
        {
            (fetch.due_time, fetch.peer_count) = (now, EXPEDITED_PEER_COUNT);
        }
    }

    /// Notes that the stream of `round` is still arriving.
    pub fn record_chunk(&mut self, round: Round, now: Uptime) {
        (self.fetches.values_mut())
            .filter(|fetch| fetch.round == round)
            .for_each(|fetch| fetch.postpone_request(now + INITIAL_DELAY));
    }

    /// Returns the encoded block if `part` completes a download from `peer`.
    pub fn add_part(&mut self, peer: Name, part: BlockPart, now: Uptime) -> Option<Vec<u8>> {
        let fetch = self.fetches.get_mut(&part.block_id)?;
        let download = fetch.downloads.get_mut(&peer)?;
        // The next part may take as long as all earlier ones, so no link is too slow.
        download.timeout_time = now + now.saturating_sub(download.request_time) + RETRY_DELAY;
        if part.offset != download.bytes.len() as u64 || part.offset > MAX_BLOCK_BYTES {
            return None;
        }
        fetch.transfer_time += compute_transfer_time(part.bytes.len());
        download.bytes.extend(part.bytes);
        fetch.postpone_request(now + RETRY_DELAY);
        (part.is_last).then(|| Some(fetch.downloads.remove(&peer)?.bytes))?
    }

    /// Returns whether a block may be sent to `peer` now, and if so counts it as sent.
    pub fn try_serve(&mut self, peer: Name, now: Uptime) -> bool {
        self.serve_times.retain(|_, time| *time > now);
        !self.serve_times.contains_key(&peer)
            && (self.serve_times.insert(peer, now + SERVE_INTERVAL)).is_none()
    }

    /// Sends `peer` no other block while its link may still carry the `byte_count` bytes of this one.
    pub fn record_served_bytes(&mut self, peer: Name, byte_count: usize, now: Uptime) {
        let interval = SERVE_INTERVAL.max(compute_transfer_time(byte_count));
        self.serve_times.insert(peer, now + interval);
    }

    pub fn get_deadline(&self) -> Option<Uptime> {
        self.fetches.values().map(|fetch| fetch.due_time).min()
    }

    /// Returns the requests that are due. `list_peers` returns the producers to ask for a round's
    /// block, best first.
    pub fn poll_requests(
        &mut self,
        now: Uptime,
        list_peers: impl Fn(Round) -> Vec<Name>,
    ) -> Vec<SyncAction> {
        let mut actions = Vec::new();
        for (block_id, fetch) in &mut self.fetches {
            if now < fetch.due_time {
                continue;
            }
            (fetch.start_time, fetch.due_time) = (now, now + RETRY_DELAY);
            fetch.transfer_time = Duration::ZERO;
            if self.status != SyncStatus::Current || fetch.request_count > 0 {
                actions.push(SyncAction::RequestRange);
            }
            let mut peers = list_peers(fetch.round);
            peers.retain(|peer| {
                (fetch.downloads.get(peer)).is_none_or(|download| download.timeout_time <= now)
            });
            if self.status >= SyncStatus::Behind || peers.is_empty() {
                continue;
            }
            for _ in 0..std::mem::replace(&mut fetch.peer_count, 1).min(peers.len()) {
                if peers.iter().all(|peer| fetch.asked_peers.contains(peer)) {
                    fetch.asked_peers.clear();
                }
                let Some(&peer) = peers.iter().find(|peer| fetch.asked_peers.insert(**peer)) else {
                    break;
                };
                fetch.request_count += 1;
                fetch.downloads.entry(peer).or_default().request_time = now;
                actions.push(SyncAction::RequestBlock {
                    peer,
                    block_id: *block_id,
                    round: fetch.round,
                });
            }
        }
        actions
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use meterchain_testkit::parse_name;

    use super::*;

    const ROUND: Round = Round { epoch: 0, view: 7 };
    const BLOCK_ID: Hash = Hash([1; 32]);

    fn create_sync(lag_block_count: u64) -> BlockSync {
        let mut sync = BlockSync::default();
        sync.set_lag(lag_block_count);
        sync.set_missing_blocks([(BLOCK_ID, ROUND)].into(), Uptime::ZERO, |_| Duration::ZERO);
        sync
    }

    fn poll_at_deadline(sync: &mut BlockSync) -> Vec<SyncAction> {
        let (deadline, peers) = (sync.get_deadline().unwrap(), ["p1", "p2"].map(parse_name));
        let early = sync.poll_requests(deadline - Duration::from_millis(1), |_| peers.into());
        assert_eq!(early, []);
        sync.poll_requests(deadline, |_| peers.into())
    }

    fn create_request(peer: &str) -> SyncAction {
        SyncAction::RequestBlock {
            peer: parse_name(peer),
            block_id: BLOCK_ID,
            round: ROUND,
        }
    }

    #[test]
    fn peers_are_asked_in_turn_until_the_block_arrives() {
        let mut sync = create_sync(0);
        assert_eq!(poll_at_deadline(&mut sync), [create_request("p1")]);
        for peer in ["p2", "p1"] {
            let expected = [SyncAction::RequestRange, create_request(peer)];
            assert_eq!(poll_at_deadline(&mut sync), expected);
        }
        sync.set_missing_blocks(BTreeMap::new(), Uptime::ZERO, |_| Duration::ZERO);
        assert_eq!(sync.get_deadline(), None);
    }

    #[test]
    fn first_request_waits_for_a_repair_for_a_bounded_time() {
        for (repair_ms, expected_ms) in [(280, 430), (9_000, 750)] {
            let (mut sync, missing) = (BlockSync::default(), [(BLOCK_ID, ROUND)].into());
            sync.set_missing_blocks(missing, Uptime::ZERO, |_| Duration::from_millis(repair_ms));
            assert_eq!(
                sync.get_deadline(),
                Some(Duration::from_millis(expected_ms))
            );
        }
    }

    #[test]
    fn only_the_first_request_is_expedited() {
        let mut sync = create_sync(0);
        sync.expedite_request(&BLOCK_ID, INITIAL_DELAY / 2);
        assert_eq!(
            poll_at_deadline(&mut sync),
            ["p1", "p2"].map(create_request)
        );
        sync.expedite_request(&BLOCK_ID, INITIAL_DELAY);
        assert_eq!(sync.get_deadline(), Some(INITIAL_DELAY / 2 + RETRY_DELAY));
    }

    #[test]
    fn lag_selects_the_transport() {
        let expected = [SyncAction::RequestRange, create_request("p1")];
        assert_eq!(poll_at_deadline(&mut create_sync(3)), expected);
        assert_eq!(poll_at_deadline(&mut create_sync(4)), expected[..1]);
    }

    #[test]
    fn an_endless_stream_postpones_the_request_by_a_bounded_time() {
        let mut sync = create_sync(0);
        sync.record_chunk(ROUND, INITIAL_DELAY / 2);
        assert_eq!(sync.get_deadline(), Some(INITIAL_DELAY * 3 / 2));
        sync.record_chunk(ROUND, MAX_POSTPONEMENT);
        assert_eq!(sync.get_deadline(), Some(MAX_POSTPONEMENT));
    }

    #[test]
    fn only_consecutive_parts_from_an_asked_peer_give_a_block() {
        let mut sync = create_sync(0);
        poll_at_deadline(&mut sync);
        let results = [("p2", 0), ("p1", 1), ("p1", 0), ("p1", 1)].map(|(peer, offset)| {
            let part = BlockPart {
                block_id: BLOCK_ID,
                offset: offset.into(),
                is_last: offset == 1,
                bytes: vec![offset],
            };
            sync.add_part(parse_name(peer), part, INITIAL_DELAY)
        });
        assert_eq!(results, [None, None, None, Some(vec![0, 1])]);
    }

    const PART_BYTES: usize = 1 << 20;

    /// Fetches a block of `part_count` parts from three peers that answer every request, over a link that
    /// delivers one part in `part_time`. Returns the number of requests, and of parts in all.
    fn fetch_over_shared_link(part_count: usize, part_time: Duration) -> (usize, usize) {
        let (mut sync, peers) = (create_sync(0), ["p1", "p2", "p3"].map(parse_name));
        let mut queues = BTreeMap::<Name, VecDeque<usize>>::new();
        let (mut request_count, mut now) = (0, Uptime::ZERO);
        for delivered_count in 0..10 * part_count {
            now += part_time;
            while let Some(deadline) = sync.get_deadline().filter(|deadline| *deadline < now) {
                for action in sync.poll_requests(deadline, |_| peers.into()) {
                    if let SyncAction::RequestBlock { peer, .. } = action {
                        queues.entry(peer).or_default().extend(0..part_count);
                        request_count += 1;
                    }
                }
            }
            let turn = delivered_count % queues.len().max(1);
            if let Some((peer, queue)) = queues.iter_mut().nth(turn)
                && let Some(index) = queue.pop_front()
            {
                let part = BlockPart {
                    block_id: BLOCK_ID,
                    offset: (index * PART_BYTES) as u64,
                    is_last: index + 1 == part_count,
                    bytes: vec![0; PART_BYTES],
                };
                if let Some(bytes) = sync.add_part(*peer, part, now) {
                    assert_eq!(bytes.len(), part_count * PART_BYTES);
                    return (request_count, delivered_count);
                }
            }
        }
        panic!("no block after {request_count} requests");
    }

    #[test]
    fn largest_block_takes_one_copy_at_100_mbit() {
        assert_eq!(
            fetch_over_shared_link(64, Duration::from_millis(90)),
            (1, 64)
        );
    }

    #[test]
    fn slow_download_completes_while_other_peers_are_asked_too() {
        for part_ms in [200, 900, 9_000] {
            let (_, part_count) = fetch_over_shared_link(20, Duration::from_millis(part_ms));
            assert!(part_count <= 60, "{part_count} parts of {part_ms} ms");
        }
    }

    #[test]
    fn peer_gets_no_second_block_while_a_large_one_is_in_transit() {
        let (mut sync, peer) = (BlockSync::default(), parse_name("p1"));
        sync.record_served_bytes(peer, 20_000_000, Uptime::ZERO);
        let results = [1_999, 2_000].map(|ms| sync.try_serve(peer, Uptime::from_millis(ms)));
        assert_eq!(results, [false, true]);
    }

    #[test]
    fn each_peer_is_served_once_per_interval() {
        let mut sync = BlockSync::default();
        let results = [("p1", 0), ("p1", 49), ("p2", 49), ("p1", 50)]
            .map(|(peer, ms)| sync.try_serve(parse_name(peer), Uptime::from_millis(ms)));
        assert_eq!(results, [true, false, true, true]);
    }
}
