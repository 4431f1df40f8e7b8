//! The nodes that receive load, with their health and connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use meterchain_client::{ClientError, NodeClient, Protocol, Socket};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

use crate::liveness::MAX_BLOCK_AGE;
use crate::resumed_branch::BranchTracker;

/// A node that takes longer to report its status counts as hung.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Limits the probes of all nodes to 500 a second.
const PROBE_INTERVAL_PER_NODE: Duration = Duration::from_millis(2);
/// A node that finalizes nothing for this long while another node is ahead counts as hung.
const STALL_TIMEOUT: Duration = Duration::from_millis(1_500);
/// Half of the streams that a node allows on one HTTP/2 connection.
const MAX_REQUESTS_PER_CONNECTION: usize = 512;
/// Longer than any lifetime, because the caller applies the deadline.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);

pub(crate) struct Target {
    node: NodeClient,
    protocol: Protocol,
    /// Each request in progress holds a reference to its connection.
    connections: Mutex<Vec<Arc<NodeClient>>>,
    /// Whether it takes new requests and sockets.
    is_healthy: watch::Sender<bool>,
    was_probed: AtomicBool,
    /// The age of its latest block at the last probe, or `u64::MAX` if that has failed.
    age_ms: AtomicU64,
    is_cut_off: AtomicBool,
}

impl Target {
    pub fn acquire_connection(&self) -> Arc<NodeClient> {
        let mut connections = self.connections.lock();
        if let Some(connection) = connections
            .iter()
            .find(|connection| Arc::strong_count(connection) <= MAX_REQUESTS_PER_CONNECTION)
        {
            return connection.clone();
        }
        let connection = Arc::new(
            self.node
                .with_new_connection(self.protocol)
                .with_timeout(REQUEST_TIMEOUT),
        );
        connections.push(connection.clone());
        connection
    }

    pub async fn open_socket(&self, query: &str) -> Result<Socket, ClientError> {
        let node = self.node.with_timeout(HANDSHAKE_TIMEOUT);
        node.open_socket(query).await
    }

    /// Returns whether the value has changed.
    pub fn set_healthy(&self, is_healthy: bool) -> bool {
        self.is_healthy
            .send_if_modified(|value| std::mem::replace(value, is_healthy) != is_healthy)
    }

    /// Takes a socket's status. A node that is late without a path to a quorum stays cut off until a
    /// status has that path, or a probe shows a new block.
    pub fn record_status(&self, age: Duration, is_connected: bool) {
        let is_cut_off = !is_connected && age >= MAX_BLOCK_AGE;
        self.is_cut_off.store(is_cut_off, Ordering::Relaxed);
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Ordering::Relaxed)
    }

    pub fn is_healthy(&self) -> bool {
        *self.is_healthy.borrow()
    }
}

pub(crate) struct Targets {
    /// The first `preferred_count` take the load while one of them is healthy.
    targets: Vec<Target>,
    preferred_count: usize,
    pub branches: Arc<BranchTracker>,
    highest_height: AtomicU64,
    recovery: Notify,
}

/// A position in the round-robin order of the targets.
#[derive(Default)]
pub(crate) struct Rotation(AtomicUsize);

impl Rotation {
    fn find_healthy<'a>(
        &self,
        targets: &'a [Target],
        excluded: Option<&Target>,
    ) -> Option<&'a Target> {
        let candidates = (0..targets.len())
            .map(|_| &targets[self.0.fetch_add(1, Ordering::Relaxed) % targets.len()]);
        // Concurrent callers advance the rotation too, so it can skip a target.
        candidates.chain(targets).find(|target| {
            target.is_healthy()
                && excluded
                    .is_none_or(|other| !std::ptr::eq(*target, other) && !target.is_cut_off())
        })
    }
}

impl Targets {
    /// Probes the nodes until the returned tasks are dropped.
    pub fn start(
        nodes: &[NodeClient],
        fallback_nodes: &[NodeClient],
        protocol: Protocol,
    ) -> (Arc<Self>, JoinSet<()>) {
        let create_target = |node: &NodeClient| Target {
            node: node.with_timeout(PROBE_TIMEOUT),
            protocol,
            connections: Mutex::default(),
            is_healthy: watch::Sender::new(false),
            was_probed: AtomicBool::new(false),
            age_ms: AtomicU64::new(u64::MAX),
            is_cut_off: AtomicBool::new(false),
        };
        let targets = Arc::new(Self {
            targets: Vec::from_iter(nodes.iter().chain(fallback_nodes).map(create_target)),
            preferred_count: nodes.len(),
            branches: Arc::default(),
            highest_height: AtomicU64::new(0),
            recovery: Notify::new(),
        });
        let probes = (0..targets.targets.len())
            .map(|index| targets.clone().probe_node(index))
            .collect();
        (targets, probes)
    }

    pub fn find_healthy(&self, rotation: &Rotation) -> Option<&Target> {
        self.find_other(rotation, None)
    }

    fn find_other(&self, rotation: &Rotation, excluded: Option<&Target>) -> Option<&Target> {
        let (preferred, fallback) = self.targets.split_at(self.preferred_count);
        // A distant fallback must not win merely because its first probe was answered sooner.
        let may_fall_back = preferred
            .iter()
            .all(|target| target.was_probed.load(Ordering::Relaxed));
        (rotation.find_healthy(preferred, excluded))
            .or_else(|| may_fall_back.then(|| rotation.find_healthy(fallback, excluded))?)
    }

    /// Returns whether a client would gain by leaving `target` for another node. While a region is
    /// lost, all nodes can be late, and a cut-off one is later still.
    pub fn has_better_target(&self, target: &Target) -> bool {
        let tolerance_ms = MAX_BLOCK_AGE.as_millis() as u64;
        let own_age_ms = target.age_ms.load(Ordering::Relaxed);
        let max_age_ms = tolerance_ms.max(own_age_ms.saturating_sub(tolerance_ms));
        self.targets.iter().any(|other| {
            !std::ptr::eq(other, target)
                && other.is_healthy()
                && !other.is_cut_off()
                && (target.is_cut_off() || other.age_ms.load(Ordering::Relaxed) < max_age_ms)
        })
    }

    pub async fn wait_for_healthy(&self, rotation: &Rotation) -> &Target {
        loop {
            let recovery = self.recovery.notified();
            if let Some(target) = self.find_healthy(rotation) {
                return target;
            }
            recovery.await;
        }
    }

    /// Returns `previous` only if no other node is healthy.
    pub async fn wait_for_other(&self, rotation: &Rotation, previous: Option<&Target>) -> &Target {
        match self.find_other(rotation, previous) {
            Some(target) => target,
            None => self.wait_for_healthy(rotation).await,
        }
    }

    /// Returns once `target` is unhealthy and another node is healthy.
    pub async fn wait_for_failover(&self, target: &Target) {
        loop {
            (target
                .is_healthy
                .subscribe()
                .wait_for(|is_healthy| !is_healthy)
                .await)
                .map(drop)
                .expect("the target owns the sender");
            self.wait_for_healthy(&Rotation::default()).await;
            if !target.is_healthy() {
                return;
            }
        }
    }

    async fn probe_node(self: Arc<Self>, index: usize) {
        let target = &self.targets[index];
        let interval = MIN_PROBE_INTERVAL.max(PROBE_INTERVAL_PER_NODE * self.targets.len() as u32);
        let (mut height, mut progressed_at) = (0, Instant::now());
        loop {
            let status = target.node.get_status().await;
            let is_alive = status.as_ref().is_ok_and(|status| {
                if self.branches.record_status(status) {
                    self.highest_height.store(0, Ordering::Relaxed);
                }
                if status.incarnation < self.branches.get_incarnation() {
                    return false;
                }
                let highest_height = self
                    .highest_height
                    .fetch_max(status.final_height, Ordering::Relaxed);
                if status.final_height != height {
                    target.is_cut_off.store(false, Ordering::Relaxed);
                }
                if status.final_height != height || status.final_height >= highest_height {
                    (height, progressed_at) = (status.final_height, Instant::now());
                }
                progressed_at.elapsed() < STALL_TIMEOUT
            });
            let age_ms = status.as_ref().map_or(u64::MAX, |status| status.age_ms);
            target.age_ms.store(age_ms, Ordering::Relaxed);
            let is_healthy = is_alive && status.is_ok_and(|status| status.ready);
            let has_changed = target.set_healthy(is_healthy);
            if !target.was_probed.swap(true, Ordering::Relaxed) || has_changed && is_healthy {
                self.recovery.notify_waiters();
            }
            // The jitter keeps the probes of many nodes from coinciding.
            tokio::time::sleep(interval.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;

    use super::*;
    use crate::mock_node::start_late_mock_node;

    #[tokio::test]
    async fn only_another_node_with_a_recent_or_much_later_block_is_better() {
        for (ages_ms, expected) in [
            ([3_000, 3_000], [false, false]),
            ([3_000, 0], [true, false]),
            ([3_000, 2_500], [false, false]),
            ([3_000, 1_500], [true, false]),
        ] {
            let nodes = ages_ms.map(|age_ms| start_late_mock_node(Router::new(), age_ms));
            let nodes = futures::future::join_all(nodes).await;
            let (targets, _probes) = Targets::start(&nodes, &[], Protocol::Http1);
            while !targets.targets.iter().all(Target::is_healthy) {
                tokio::time::sleep(MIN_PROBE_INTERVAL / 10).await;
            }
            let verdicts = [0, 1].map(|index| targets.has_better_target(&targets.targets[index]));
            assert_eq!(verdicts, expected);
        }
    }

    #[tokio::test]
    async fn player_leaves_a_cut_off_region_for_a_fallback_that_is_equally_late() {
        let nodes = [(); 3].map(|()| start_late_mock_node(Router::new(), 1_500));
        let nodes = futures::future::join_all(nodes).await;
        let (targets, _probes) = Targets::start(&nodes[..2], &nodes[2..], Protocol::Http1);
        while !targets.targets.iter().all(Target::is_healthy) {
            tokio::time::sleep(MIN_PROBE_INTERVAL / 10).await;
        }
        let [first, second, fallback] = [0, 1, 2].map(|index| &targets.targets[index]);
        first.record_status(MAX_BLOCK_AGE, false);
        second.record_status(MAX_BLOCK_AGE, false);
        assert!(targets.has_better_target(first) && !targets.has_better_target(fallback));
        let rotation = Rotation::default();
        let next = targets.wait_for_other(&rotation, Some(first)).await;
        assert!(std::ptr::eq(next, fallback));
    }
}
