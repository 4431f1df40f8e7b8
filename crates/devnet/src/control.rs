//! The record of a devnet's processes and faults, `control.json`.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use meterchain_server::HardwareLimits;
use serde::{Deserialize, Serialize};

use crate::Devnet;
use crate::directory::{lock_file, read_json, write_json};
use crate::process::ProcessId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ControlState {
    pub supervisor: Option<ProcessId>,
    /// The foreground command whose exit stops the devnet.
    pub owner: Option<ProcessId>,
    pub nodes: BTreeMap<String, NodeControl>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeControl {
    /// `None` once a command has stopped the node, so a dead process here has crashed.
    pub process: Option<ProcessId>,
    pub is_paused: bool,
    pub max_cores: Option<f64>,
    pub clock_offset_ms: i64,
    #[serde(default)]
    pub limits: HardwareLimits,
    /// Only nodes with equal values reach each other.
    pub partition_group: u32,
}

impl NodeControl {
    pub fn get_live_process(&self) -> Option<&ProcessId> {
        self.process.as_ref().filter(|process| process.is_alive())
    }
}

impl ControlState {
    pub fn get_path(directory: &Path) -> PathBuf {
        directory.join("control.json")
    }

    pub fn load(directory: &Path) -> anyhow::Result<Self> {
        let path = Self::get_path(directory);
        if path.exists() {
            read_json(&path)
        } else {
            Ok(Self::default())
        }
    }

    pub fn save(&self, directory: &Path) -> anyhow::Result<()> {
        write_json(&Self::get_path(directory), self)
    }

    pub fn get_node_mut(&mut self, name: &str) -> &mut NodeControl {
        self.nodes.entry(name.to_owned()).or_default()
    }

    pub fn has_supervisor(&self) -> bool {
        self.supervisor.as_ref().is_some_and(ProcessId::is_alive)
    }
}

/// Held while SIGSTOP or SIGCONT is sent, so that the supervisor never resumes a paused node.
pub(crate) fn lock_signals(directory: &Path) -> anyhow::Result<File> {
    lock_file(&directory.join("signals.lock"))
}

impl Devnet {
    /// Checks that all `names` exist, then returns the directory lock and the state that it protects.
    pub(crate) fn lock_control_state(
        &self,
        names: &[String],
    ) -> anyhow::Result<(File, ControlState)> {
        names
            .iter()
            .try_for_each(|name| self.get_node(name).map(drop))?;
        Ok((self.lock_directory()?, ControlState::load(&self.directory)?))
    }
}
