//! The state of each node, and waiting for readiness.

use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::{StreamExt, stream};
use meterchain_client::{NodeClient, NodeStatus};
use serde::Serialize;
use tracing::info;

use crate::control::{ControlState, NodeControl};
use crate::{Devnet, NodeEntry, StartedNodes};

const STATUS_CONCURRENCY: usize = 128;
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// The state of a node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ProcessState {
    /// It is running, possibly throttled.
    Running,
    /// `devnet pause` has stopped it.
    Paused,
    /// A command has ended it, or none has started it.
    Stopped,
    /// It has exited without a command.
    Crashed,
    /// It belongs to a distributed devnet and was not started from this directory.
    Remote,
}

/// A node with its process, faults and chain status.
#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    /// The node.
    #[serde(flatten)]
    pub node: NodeEntry,
    /// The state of its process.
    pub state: ProcessState,
    /// The id of its process, while that is alive.
    pub pid: Option<i32>,
    /// Its CPU limit.
    pub max_cores: Option<f64>,
    /// The offset of its wall clock.
    pub clock_offset_ms: i64,
    /// The limits of the link and the disk.
    #[serde(flatten)]
    pub limits: meterchain_server::HardwareLimits,
    /// Only nodes with equal values reach each other.
    pub partition_group: u32,
    /// Its answer to a status request.
    #[serde(flatten)]
    pub status: Option<NodeStatus>,
}

impl Devnet {
    /// Returns a report on each node, without contacting any.
    pub fn inspect_processes(&self) -> anyhow::Result<Vec<NodeReport>> {
        let mut state = ControlState::load(&self.directory)?;
        let create_report = |node: &NodeEntry| {
            let control = &*state.get_node_mut(&node.name);
            let NodeControl {
                max_cores,
                clock_offset_ms,
                limits,
                partition_group,
                ..
            } = *control;
            let pid = control.get_live_process().map(|process| process.pid);
            let state = match pid {
                Some(_) if control.is_paused => ProcessState::Paused,
                Some(_) => ProcessState::Running,
                None if control.process.is_some() => ProcessState::Crashed,
                None if self.manifest.is_distributed => ProcessState::Remote,
                None => ProcessState::Stopped,
            };
            NodeReport {
                node: node.clone(),
                state,
                pid,
                max_cores,
                clock_offset_ms,
                limits,
                partition_group,
                status: None,
            }
        };
        Ok(self.nodes().iter().map(create_report).collect())
    }

    /// Returns a report on each node, with the status of those that answer.
    pub async fn query_nodes(&self) -> anyhow::Result<Vec<NodeReport>> {
        let add_status = async |mut report: NodeReport| {
            if matches!(report.state, ProcessState::Running | ProcessState::Remote) {
                report.status = query_status(&report.node).await;
            }
            report
        };
        Ok(stream::iter(self.inspect_processes()?)
            .map(add_status)
            .buffered(STATUS_CONCURRENCY)
            .collect()
            .await)
    }

    /// Waits until every node is ready. Fails if one of `started` exits, or if none becomes ready for `timeout`.
    pub async fn wait_until_ready(
        &self,
        started: &mut StartedNodes,
        timeout: Duration,
    ) -> anyhow::Result<()> {
        let mut waiting: Vec<_> = self.nodes().iter().collect();
        let (mut progressed_at, mut reported_at) = (Instant::now(), Instant::now());
        loop {
            let statuses: Vec<_> = stream::iter(waiting.iter().copied())
                .map(query_status)
                .buffered(STATUS_CONCURRENCY)
                .collect()
                .await;
            started.check_exits(self)?;
            let previous_count = waiting.len();
            waiting = waiting
                .into_iter()
                .zip(statuses)
                .filter(|(_, status)| !status.as_ref().is_some_and(|status| status.ready))
                .map(|(node, _)| node)
                .collect();
            let Some(first) = waiting.first() else {
                return Ok(());
            };
            if waiting.len() < previous_count {
                progressed_at = Instant::now();
            }
            ensure!(
                progressed_at.elapsed() < timeout,
                "{} of {} nodes are not ready after {timeout:?}, among them {}; see {}",
                waiting.len(),
                self.nodes().len(),
                first.name,
                self.get_log_path(&first.name).display()
            );
            if reported_at.elapsed() >= PROGRESS_INTERVAL {
                info!(
                    "{} of {} nodes are ready",
                    self.nodes().len() - waiting.len(),
                    self.nodes().len()
                );
                reported_at = Instant::now();
            }
            tokio::time::sleep(
                READINESS_POLL_INTERVAL + Duration::from_millis(waiting.len() as u64),
            )
            .await;
        }
    }
}

async fn query_status(node: &NodeEntry) -> Option<NodeStatus> {
    NodeClient::new(&node.api_url).ok()?.get_status().await.ok()
}
