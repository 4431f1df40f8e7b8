//! What the network layer reports to the node.

use std::time::Duration;

/// Smaller changes of the path's delay do not wake the status's subscribers.
const PATH_DELAY_STEP: Duration = Duration::from_millis(250);

/// What a producer without a quorum reports as the delay of its path, since it cannot tell how late its blocks are.
pub const ISOLATED_DELAY: Duration = Duration::from_secs(60);

/// The node's position in the relay tree and its catch-up progress.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NetworkStatus {
    /// Increases with every new parent.
    pub parent_generation: u64,
    /// Increases whenever transactions go to another peer, which has none of those forwarded so far.
    pub uplink_generation: u64,
    /// The parent's node name.
    pub parent_name: Option<String>,
    /// Whether the parent has answered a ping, and has not been silent since. An answer with
    /// [`ISOLATED_DELAY`] does not count.
    pub is_parent_answering: bool,
    /// The number of hops to a producer, or `None` while there is no path to one.
    pub depth: Option<usize>,
    /// The sum of the round-trip times to a producer, through the parent or, without one, through
    /// the latest peer. It is rounded down to a quarter of a second.
    pub path_delay: Duration,
    /// The number of children.
    pub child_count: usize,
    /// The highest certified height of a ready peer, learned since this node started.
    pub ready_height: Option<u64>,
    /// The highest certified height that any peer, ready or not, has reported in a handshake.
    pub handshake_height: u64,
    /// Present while blocks are fetched by range.
    pub sync: Option<SyncProgress>,
    /// Present while a snapshot is downloaded.
    pub snapshot: Option<SnapshotProgress>,
}

impl NetworkStatus {
    /// Returns whether the node is a follower whose parent answers and has a path to a quorum.
    pub fn is_connected(&self) -> bool {
        self.is_parent_answering && self.depth > Some(0)
    }

    /// Returns whether the status has changed.
    pub(crate) fn set_path_delay(&mut self, delay: Duration) -> bool {
        let delay = PATH_DELAY_STEP.saturating_mul(delay.div_duration_f64(PATH_DELAY_STEP) as u32);
        std::mem::replace(&mut self.path_delay, delay) != delay
    }
}

/// The progress of a catch-up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SyncProgress {
    /// The last height delivered to the node.
    pub height: u64,
    /// The highest certified height known.
    pub target_height: u64,
    /// The recent delivery rate.
    pub blocks_per_second: f64,
    /// The estimated time left, or `None` while the distance to the target is not decreasing.
    pub remaining_time: Option<Duration>,
}

/// The progress of a snapshot download.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotProgress {
    /// The height of the snapshot's block.
    pub height: u64,
    /// The number of verified parts.
    pub imported_part_count: u32,
    /// The number of all parts.
    pub part_count: u32,
}
