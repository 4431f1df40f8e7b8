//! Limits that a devnet puts on this process's disk and link. By default there are none.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// Its unit is one sync.
pub static SYNC_LIMIT: RateLimit = RateLimit::new();
/// Its unit is one byte sent to another node.
pub static UPLINK_LIMIT: RateLimit = RateLimit::new();
/// Its unit is one byte received from another node.
pub static DOWNLINK_LIMIT: RateLimit = RateLimit::new();
/// The milliseconds by which everything that is sent to another node is delayed.
pub static SEND_DELAY_MS: AtomicU64 = AtomicU64::new(0);
/// Of a million packets that are sent to other nodes, how many are lost.
pub static LOSS_PPM: AtomicU64 = AtomicU64::new(0);

/// Set before the first connection, on a devnet with regions.
pub static REGION_LINKS: OnceLock<RegionLinks> = OnceLock::new();

/// The links from a node's region to the others. Each region has one address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionLinks {
    /// The address from which the node dials, so that the listener knows its region.
    pub source_address: IpAddr,
    /// The links by the address of their destination.
    pub links: BTreeMap<IpAddr, RegionLink>,
}

/// One direction of the link between two regions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionLink {
    /// Added to [`SEND_DELAY_MS`].
    pub delay_us: u32,
    /// Added to [`LOSS_PPM`].
    pub loss_ppm: u32,
}

impl RegionLink {
    /// Returns the link to `destination`, which has no delay and no loss without regions.
    pub fn find(destination: IpAddr) -> Self {
        let link = (REGION_LINKS.get()).and_then(|region| region.links.get(&destination));
        link.copied().unwrap_or_default()
    }

    /// Returns the delay of a packet, the node's own included.
    pub fn get_delay(self) -> Duration {
        Duration::from_millis(SEND_DELAY_MS.load(Ordering::Relaxed))
            + Duration::from_micros(self.delay_us.into())
    }

    /// Returns how many of a million packets are lost, the node's own loss included.
    pub fn get_loss_ppm(self) -> u64 {
        LOSS_PPM.load(Ordering::Relaxed) + u64::from(self.loss_ppm)
    }
}

/// A device that does one unit of work at a time.
pub struct RateLimit {
    unit_time_ns: AtomicU64,
    idle_time: Mutex<Option<Instant>>,
}

impl RateLimit {
    const fn new() -> Self {
        Self {
            unit_time_ns: AtomicU64::new(0),
            idle_time: Mutex::new(None),
        }
    }

    /// Sets the time that one unit takes. Zero removes the limit.
    pub fn set_unit_time_ns(&self, unit_time_ns: u64) {
        self.unit_time_ns.store(unit_time_ns, Ordering::Relaxed);
    }

    /// Queues `unit_count` units and returns the time until they are done, if there is a limit.
    pub fn reserve(&self, unit_count: usize) -> Option<Duration> {
        let unit_time_ns = self.unit_time_ns.load(Ordering::Relaxed);
        if unit_time_ns == 0 {
            return None;
        }
        let (mut idle_time, now) = (self.idle_time.lock().ok()?, Instant::now());
        let duration = Duration::from_nanos(unit_time_ns.saturating_mul(unit_count as u64));
        let end_time = idle_time.unwrap_or(now).max(now) + duration;
        *idle_time = Some(end_time);
        Some(end_time - now)
    }
}
