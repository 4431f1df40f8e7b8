//! Pauses, hardware limits, partitions and clock offsets. None needs root.

use std::time::Duration;

use anyhow::ensure;
use meterchain_server::{FaultControls, HardwareLimits};
use nix::sys::signal::Signal;

use crate::Devnet;
use crate::control::{ControlState, lock_signals};
use crate::directory::{get_node_directory, write_json};
use crate::node_files::FAULT_CONTROLS_FILE;

/// Several of the intervals at which nodes and the supervisor poll their files.
const PROPAGATION_DELAY: Duration = Duration::from_millis(150);

impl Devnet {
    /// Sends SIGSTOP or SIGCONT to the nodes `names`.
    pub fn set_paused(&self, names: &[String], is_paused: bool) -> anyhow::Result<()> {
        let (_lock, mut state) = self.lock_control_state(names)?;
        let mut processes = Vec::new();
        for name in names {
            let node = state.get_node_mut(name);
            ensure!(
                !is_paused || node.get_live_process().is_some(),
                "cannot pause node {name}: it is not running"
            );
            processes.extend(node.process.clone());
            node.is_paused = is_paused;
        }
        let _signal_lock = lock_signals(&self.directory)?;
        state.save(&self.directory)?;
        processes.iter().try_for_each(|process| {
            process.send_signal(if is_paused {
                Signal::SIGSTOP
            } else {
                Signal::SIGCONT
            })
        })
    }

    /// Limits each of the nodes `names` to `max_cores`, also across restarts. `None` removes the limit.
    pub fn set_cpu_limit(
        &mut self,
        names: &[String],
        max_cores: Option<f64>,
    ) -> anyhow::Result<()> {
        let (_lock, mut state) = self.lock_control_state(names)?;
        names
            .iter()
            .for_each(|name| state.get_node_mut(name).max_cores = max_cores);
        if state
            .nodes
            .values()
            .any(|node| node.get_live_process().is_some())
        {
            self.ensure_supervisor(&mut state)?;
        }
        self.publish_faults(&mut state)
    }

    /// Sets the offset of the wall clocks of the nodes `names`, also across restarts.
    pub fn set_clock_offset(&self, names: &[String], offset_ms: i64) -> anyhow::Result<()> {
        let (_lock, mut state) = self.lock_control_state(names)?;
        names
            .iter()
            .for_each(|name| state.get_node_mut(name).clock_offset_ms = offset_ms);
        self.publish_faults(&mut state)
    }

    /// Applies `change` to the link and disk limits of the nodes `names`, also across restarts.
    pub fn change_limits(
        &self,
        names: &[String],
        change: impl Fn(&mut HardwareLimits),
    ) -> anyhow::Result<()> {
        let (_lock, mut state) = self.lock_control_state(names)?;
        names
            .iter()
            .for_each(|name| change(&mut state.get_node_mut(name).limits));
        self.publish_faults(&mut state)
    }

    /// Lets the nodes `names` reach only each other. Earlier partitions of other nodes remain.
    pub fn partition_nodes(&self, names: &[String]) -> anyhow::Result<()> {
        let (_lock, mut state) = self.lock_control_state(names)?;
        let group = state
            .nodes
            .values()
            .map(|node| node.partition_group)
            .max()
            .unwrap_or(0)
            + 1;
        names
            .iter()
            .for_each(|name| state.get_node_mut(name).partition_group = group);
        self.publish_faults(&mut state)
    }

    /// Ends all partitions.
    pub fn heal_partitions(&self) -> anyhow::Result<()> {
        let (_lock, mut state) = self.lock_control_state(&[])?;
        self.clear_partitions(&mut state)
    }

    pub(crate) fn clear_partitions(&self, state: &mut ControlState) -> anyhow::Result<()> {
        state
            .nodes
            .values_mut()
            .for_each(|node| node.partition_group = 0);
        self.publish_faults(state)
    }

    /// Saves `state`, updates the nodes' fault controls and waits until running nodes have read them.
    pub(crate) fn publish_faults(&self, state: &mut ControlState) -> anyhow::Result<()> {
        for node in self.nodes() {
            state.get_node_mut(&node.name);
        }
        state.save(&self.directory)?;
        for (name, node) in &state.nodes {
            let unreachable = state
                .nodes
                .iter()
                .filter(|(_, peer)| peer.partition_group != node.partition_group);
            let controls = FaultControls {
                clock_offset_ms: node.clock_offset_ms,
                limits: node.limits,
                region: (self.manifest.regions.as_ref())
                    .zip(self.get_node(name)?.region.as_ref())
                    .and_then(|(layout, region)| layout.create_links(region)),
                unreachable_nodes: unreachable.map(|(name, _)| name.clone()).collect(),
            };
            let path = get_node_directory(&self.directory, name).join(FAULT_CONTROLS_FILE);
            if FaultControls::load(&path).ok().as_ref() != Some(&controls) {
                write_json(&path, &controls)?;
            }
        }
        std::thread::sleep(PROPAGATION_DELAY);
        Ok(())
    }
}
