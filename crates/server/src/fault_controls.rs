//! Clock offsets, partitions and slow hardware that `devnet` imposes on a node through a file.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use meterchain_platform::injected_faults::{
    DOWNLINK_LIMIT, LOSS_PPM, REGION_LINKS, RegionLinks, SEND_DELAY_MS, SYNC_LIMIT, UPLINK_LIMIT,
};
use meterchain_platform::{PeerFilter, SystemClock, WallClock};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The faults in force on one devnet node. Writers replace the file atomically.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct FaultControls {
    /// Added to the node's wall clock.
    pub clock_offset_ms: i64,
    /// The nodes with which no message is exchanged.
    pub unreachable_nodes: BTreeSet<String>,
    /// Left out while it is the default, so that a node of an earlier release reads the file.
    #[serde(skip_serializing_if = "HardwareLimits::is_unlimited")]
    pub limits: HardwareLimits,
    /// Read only at the start.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub region: Option<RegionLinks>,
}

/// The speed of one devnet node's link and disk. Zero means no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct HardwareLimits {
    /// Added to everything that the node sends to other nodes.
    pub delay_ms: u32,
    /// Of a million packets that the node sends to other nodes, how many are lost.
    pub loss_ppm: u32,
    /// The node's traffic with other nodes, in each direction.
    pub link_mbit_per_second: u32,
    /// The time of each sync. Syncs wait for each other.
    pub sync_ms: u32,
}

impl HardwareLimits {
    fn is_unlimited(&self) -> bool {
        *self == Self::default()
    }

    fn apply(self) {
        let byte_time_ns = 8_000_u32
            .checked_div(self.link_mbit_per_second)
            .unwrap_or(0);
        UPLINK_LIMIT.set_unit_time_ns(byte_time_ns.into());
        DOWNLINK_LIMIT.set_unit_time_ns(byte_time_ns.into());
        SYNC_LIMIT.set_unit_time_ns(u64::from(self.sync_ms) * 1_000_000);
        LOSS_PPM.store(self.loss_ppm.into(), Ordering::Relaxed);
        SEND_DELAY_MS.store(self.delay_ms.into(), Ordering::Relaxed);
    }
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
        let controls = FaultControls::load(&path)?;
        if let Some(region) = &controls.region {
            REGION_LINKS.get_or_init(|| region.clone());
        }
        Ok(Self {
            controls: RwLock::new(controls),
            path,
        })
    }

    /// Follows the changes to the file. It never returns.
    pub async fn poll_controls(self: Arc<Self>) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Err(error) = self.reload_controls() {
                tracing::warn!("{error:#}");
            }
        }
    }

    pub fn reload_controls(&self) -> anyhow::Result<()> {
        let controls = FaultControls::load(&self.path)?;
        controls.limits.apply();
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
