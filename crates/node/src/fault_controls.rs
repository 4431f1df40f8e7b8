//! Clock offsets and partitions that `devnet` imposes on a node through a file.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;
use meterchain_platform::{PeerFilter, SystemClock, WallClock};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

/// The faults in force on one devnet node. Writers replace the file atomically.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct FaultControls {
    /// Added to the node's wall clock.
    pub clock_offset_ms: i64,
    /// The nodes with which no message is exchanged.
    pub unreachable_nodes: BTreeSet<String>,
}

impl FaultControls {
    /// Reads a JSON file. A missing file means no faults.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            result => result
                .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
                .with_context(|| format!("cannot read fault controls {}", path.display())),
        }
    }
}

/// A wall clock and peer filter that follow a fault controls file.
pub(crate) struct FaultInjector {
    path: PathBuf,
    controls: RwLock<FaultControls>,
}

impl FaultInjector {
    pub fn open(path: PathBuf) -> anyhow::Result<Self> {
        Ok(Self {
            controls: RwLock::new(FaultControls::load(&path)?),
            path,
        })
    }

    pub fn reload_controls(&self) -> anyhow::Result<()> {
        let controls = FaultControls::load(&self.path)?;
        *self.controls.write() = controls;
        Ok(())
    }
}

impl WallClock for FaultInjector {
    fn now_us(&self) -> u64 {
        SystemClock
            .now_us()
            .saturating_add_signed(self.controls.read().clock_offset_ms.saturating_mul(1000))
    }
}

impl PeerFilter for FaultInjector {
    fn is_reachable(&self, node_name: &str) -> bool {
        !self.controls.read().unreachable_nodes.contains(node_name)
    }
}
