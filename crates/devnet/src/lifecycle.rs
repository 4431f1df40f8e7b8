//! Starting and stopping nodes.

use std::fs;
use std::process::Child;

use anyhow::{Context, bail, ensure};
use meterchain_server::{DataDirectory, load_config};
use nix::fcntl::{FcntlArg, FdFlag, fcntl};
use tracing::warn;

use crate::control::ControlState;
use crate::directory::get_node_directory;
use crate::ports::{Reservation, reserve_ports};
use crate::process::{ProcessId, kill_processes, spawn_detached};
use crate::{Devnet, NodeEntry};

const LOG_EXCERPT_LINES: usize = 5;

/// The nodes that this process has started. Dropping the value leaves them running.
pub struct StartedNodes(Vec<(String, Child)>);

impl StartedNodes {
    /// Fails with the end of the log of a node that has exited, once for each such node.
    pub fn check_exits(&mut self, devnet: &Devnet) -> anyhow::Result<()> {
        for index in 0..self.0.len() {
            if let Some(exit_status) = self.0[index].1.try_wait()? {
                let (name, _) = self.0.remove(index);
                let log_path = devnet.get_log_path(&name);
                let log = fs::read_to_string(&log_path).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                let excerpt = lines[lines.len().saturating_sub(LOG_EXCERPT_LINES)..].join("\n");
                bail!(
                    "node {name} has stopped ({exit_status}); {} ends with:\n{excerpt}",
                    log_path.display()
                );
            }
        }
        Ok(())
    }
}

impl Devnet {
    /// Starts every stopped node. Unless `is_detached`, the devnet stops when this process exits.
    pub fn start_all(&mut self, is_detached: bool) -> anyhow::Result<StartedNodes> {
        ensure!(
            !self.manifest.is_distributed,
            "the nodes of this devnet belong on separate hosts; run `meterchain devnet start NODE` on each"
        );
        let owner = (!is_detached)
            .then(|| ProcessId::from_pid(std::process::id()))
            .transpose()?;
        self.start_processes(&self.list_names(), owner)
    }

    /// Starts those of the nodes `names` that are stopped, without waiting for readiness.
    pub fn start_nodes(&mut self, names: &[String]) -> anyhow::Result<StartedNodes> {
        self.start_processes(names, None)
    }

    /// Sends SIGKILL to the nodes `names` and waits for their exit.
    pub fn kill_nodes(&self, names: &[String]) -> anyhow::Result<()> {
        let (_lock, mut state) = self.lock_control_state(names)?;
        kill_processes(&take_processes(&mut state, names))?;
        state.save(&self.directory)
    }

    /// Ends every process and any partition. Nodes have no shutdown sequence, so they are killed.
    pub fn stop_all(&self) -> anyhow::Result<()> {
        let (_lock, mut state) = self.lock_control_state(&[])?;
        kill_processes(&take_processes(&mut state, &self.list_names()))?;
        kill_processes(state.supervisor.take().as_slice())?;
        state.owner = None;
        self.clear_partitions(&mut state)
    }

    /// Returns whether the devnet has been started and not stopped since.
    pub fn is_up(&self) -> anyhow::Result<bool> {
        Ok(ControlState::load(&self.directory)?.has_supervisor())
    }

    /// Does for `node` what `meterchain chain create` does, on the machine of its data directory.
    pub(crate) fn create_chain(&self, node: &NodeEntry) -> anyhow::Result<()> {
        if !node.role.has_producer_keys() {
            return Ok(());
        }
        DataDirectory::open(&node.data_directory, &self.chain_id())?
            .create_chain(&load_config(&self.get_config_path(&node.name))?)
    }

    fn list_names(&self) -> Vec<String> {
        self.nodes().iter().map(|node| node.name.clone()).collect()
    }

    fn start_processes(
        &mut self,
        names: &[String],
        owner: Option<ProcessId>,
    ) -> anyhow::Result<StartedNodes> {
        let (_lock, mut state) = self.lock_control_state(names)?;
        state.owner = owner.or(state.owner.filter(ProcessId::is_alive));
        self.install_start_snapshot(names)?;
        self.ensure_supervisor(&mut state)?;
        let mut children = Vec::new();
        for name in names {
            let node = state.get_node_mut(name);
            if node.get_live_process().is_some() {
                continue;
            }
            let data_directory = &self.get_node(name)?.data_directory;
            fs::create_dir_all(data_directory).with_context(|| {
                format!("cannot create data directory {}", data_directory.display())
            })?;
            // A node has a log from its first start on, so an emptied disk is not a new chain.
            if self.manifest.is_distributed && !self.get_log_path(name).exists() {
                self.create_chain(self.get_node(name)?)?;
            }
            let (child, process) = spawn_detached(
                &["node", "--config"],
                &self.get_config_path(name),
                &self.get_log_path(name),
            )?;
            (node.process, node.is_paused) = (Some(process), false);
            children.push((name.clone(), child));
            // Saved per node, so that `down` finds the nodes of an interrupted start.
            state.save(&self.directory)?;
        }
        Ok(StartedNodes(children))
    }

    /// Starts the supervisor unless it is running, and saves `state`.
    pub(crate) fn ensure_supervisor(&mut self, state: &mut ControlState) -> anyhow::Result<()> {
        // Another command can have reassigned the ports before this one got the lock.
        *self = Self::open(&self.directory)?;
        if !state.has_supervisor() {
            let reservations = if self.manifest.is_distributed {
                Vec::new()
            } else if state
                .nodes
                .values()
                .any(|node| node.get_live_process().is_some())
            {
                self.nodes()
                    .iter()
                    .filter_map(|node| Reservation::lock_ports(node.api_port))
                    .collect()
            } else {
                self.assign_resources(!state.nodes.is_empty())?
            };
            // The supervisor inherits the sockets, so the ports are never unreserved in between.
            for reservation in &reservations {
                fcntl(&reservation.lock, FcntlArg::F_SETFD(FdFlag::empty()))?;
            }
            let (_, process) = spawn_detached(
                &["devnet", "supervise", "--dir"],
                &self.directory,
                &self.directory.join("supervisor.log"),
            )?;
            state.supervisor = Some(process);
        }
        state.save(&self.directory)
    }

    /// Reserves ports, and rewrites the files if a port was taken or the directory has moved.
    fn assign_resources(&mut self, has_run_before: bool) -> anyhow::Result<Vec<Reservation>> {
        let previous_nodes = self.manifest.nodes.clone();
        let reservations = reserve_ports(
            &previous_nodes
                .iter()
                .map(|node| node.api_port)
                .collect::<Vec<_>>(),
        )?;
        for (node, reservation) in self.manifest.nodes.iter_mut().zip(&reservations) {
            if has_run_before && node.api_port != reservation.api_port {
                warn!(
                    "a port of node {} is in use; its API moves from port {} to {}",
                    node.name, node.api_port, reservation.api_port
                );
            }
            node.set_api_port(reservation.api_port);
            let data_directory = get_node_directory(&self.directory, &node.name).join("data");
            if node.data_directory != data_directory {
                DataDirectory::accept_move(&data_directory)?;
                node.data_directory = data_directory;
            }
        }
        if self.create_network_key()? || self.manifest.nodes != previous_nodes {
            self.update_node_files()?;
            self.save_manifest()?;
        }
        Ok(reservations)
    }
}

fn take_processes(state: &mut ControlState, names: &[String]) -> Vec<ProcessId> {
    names
        .iter()
        .filter_map(|name| state.get_node_mut(name).process.take())
        .collect()
}
