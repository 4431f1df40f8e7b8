//! The hardware of one node, which outlives its processes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime};

use commonware_runtime::{Clock, deterministic};
use meterchain_platform::{Clocks, CpuClock, OperationTimes, PeerFilter, WallClock};
use meterchain_storage::{FileSystem, MemoryFileSystem};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::addresses::get_machine_name;
use crate::downlink::Downlink;
use crate::observation::Monitor;
use crate::runtime::{WakeQueue, get_work_times, is_task_thread};

/// A change of the processor's speed shows in its probes only after this long.
const PROBE_DELAY: Duration = Duration::from_secs(2);

/// Clones share their contents.
#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub history: MemoryFileSystem,
    pub consensus: MemoryFileSystem,
    pub state: MemoryFileSystem,
    /// Whether the operator runs `chain create` or `chain resume` before the next start.
    pub is_authorization_pending: Arc<AtomicBool>,
}

impl Disk {
    /// Drops or tears the writes that were not synced.
    pub fn lose_power(&self, seed: u64) {
        self.history.crash(seed);
        self.consensus.crash(seed);
        self.state.crash(seed);
    }

    /// Returns an independent copy, like a volume snapshot.
    pub fn create_backup(&self) -> std::io::Result<Self> {
        let backup = Self::default();
        for (source, destination) in [
            (&self.history, &backup.history),
            (&self.consensus, &backup.consensus),
            (&self.state, &backup.state),
        ] {
            for name in source.list_files()? {
                let (file, copy) = (source.open_file(&name)?, destination.create_file(&name)?);
                let mut bytes = vec![0; file.get_length()? as usize];
                file.read_at(0, &mut bytes)?;
                copy.write_at(0, &bytes)?;
                copy.sync()?;
            }
            destination.sync_directory()?;
        }
        Ok(backup)
    }

    /// Overwrites the first bytes of every consensus file.
    pub fn corrupt_journal(&self) -> std::io::Result<()> {
        self.consensus
            .list_files()?
            .iter()
            .try_for_each(|name| self.consensus.open_file(name)?.write_at(0, b"corrupt"))
    }
}

/// What happens to the packets from one region to another.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RegionLink {
    pub delay: Duration,
    pub loss_ppm: u32,
}

/// The machine's current behaviour. Faults change it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Conditions {
    pub clock_offset_ms: i64,
    /// The upper bound of this machine's share of each packet's delay.
    pub network_latency: Duration,
    pub sync_latency: Duration,
    /// The upper bound of the delay before each step of a CPU-bound task.
    pub cpu_latency: Duration,
    /// The time that executing or replaying one transaction keeps the CPU-bound tasks busy.
    pub transaction_time: Duration,
    /// The time that a unit of fuel takes in addition.
    pub fuel_time: Duration,
    /// The time to read a row that is not in memory.
    pub read_time: Duration,
    /// The time for which fuel may run in each period, and the period.
    pub cpu_limit: Option<(Duration, Duration)>,
    /// Added to each sync of the journal, the block log and the state.
    pub added_sync_latency: Duration,
    /// Added to each sync of the block log and the state alone.
    pub added_commit_latency: Duration,
    /// Added to each packet that the machine sends.
    pub added_delay: Duration,
    /// The capacity of the machine's link in each direction, if it is limited.
    pub link_kbit_per_second: Option<u64>,
    pub loss_percent: u32,
    /// Of a million packets that the machine sends, how many are lost.
    pub packet_loss_ppm: u32,
    /// The link from the machine's region to each region.
    pub region_links: Vec<RegionLink>,
    pub region_index: usize,
    pub blocks_datagrams: bool,
    pub ignores_mesh_dials: bool,
    /// The time after which a proxy closes each connection to the consensus port.
    pub proxy_close_time: Option<Duration>,
    pub paused_until: Option<SystemTime>,
    /// A change breaks the machine's connections.
    pub reset_count: u64,
}

/// What a task waits for besides its inputs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TaskKind {
    Shared,
    CpuBound,
    /// It syncs files without yielding, which the simulation charges before each of its steps.
    DiskBound,
}

/// The resources that do one thing at a time.
#[derive(Clone, Copy)]
pub(crate) enum Resource {
    Cpu,
    Uplink,
}

pub(crate) struct Machine {
    pub index: usize,
    pub name: String,
    pub clock: deterministic::Context,
    pub wake_queue: Arc<WakeQueue>,
    pub rng: Mutex<ChaCha8Rng>,
    pub disk: Mutex<Disk>,
    pub conditions: Mutex<Conditions>,
    /// The conditions while no fault is active.
    pub normal_conditions: Conditions,
    /// Present if time passes within runs, for which the executing task gets a thread.
    pub monitor: Option<Monitor>,
    /// An abort reaches a task only later, so each task checks this before it runs.
    pub kill_count: Mutex<u64>,
    cpu_time_ns: Mutex<u64>,
    /// The start and the result of the last finished probe and of each later one.
    probes: Mutex<VecDeque<(SystemTime, Duration)>>,
    /// When each [`Resource`] finishes its queued work.
    idle_times: Mutex<[SystemTime; 2]>,
    downlink: Mutex<Downlink>,
}

impl Machine {
    pub fn new(
        index: usize,
        mut clock: deterministic::Context,
        wake_queue: Arc<WakeQueue>,
        conditions: Conditions,
    ) -> Self {
        Self {
            index,
            name: get_machine_name(index),
            rng: Mutex::new(ChaCha8Rng::from_rng(&mut clock)),
            clock,
            wake_queue,
            disk: Mutex::new(Disk {
                is_authorization_pending: Arc::new(true.into()),
                ..Disk::default()
            }),
            conditions: Mutex::new(conditions.clone()),
            normal_conditions: conditions,
            monitor: None,
            kill_count: Mutex::default(),
            cpu_time_ns: Mutex::default(),
            probes: Mutex::default(),
            idle_times: Mutex::new([SystemTime::UNIX_EPOCH; 2]),
            downlink: Mutex::default(),
        }
    }

    pub fn get_disk(&self) -> Disk {
        self.disk.lock().clone()
    }

    pub fn get_clocks(self: &Arc<Self>) -> Clocks {
        Clocks {
            wall: self.clone(),
            cpu: self.clone(),
        }
    }

    pub fn get_true_time_us(&self) -> u64 {
        self.clock
            .current()
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap()
            .as_micros() as u64
    }

    /// Returns the time at which a task that is ready may run, unless it may run now.
    pub fn get_resume_time(&self, kind: TaskKind) -> Option<SystemTime> {
        let (conditions, now) = (self.conditions.lock().clone(), self.clock.current());
        let mut resume_time = match kind {
            TaskKind::Shared => now,
            TaskKind::CpuBound => self.get_idle_time(Resource::Cpu).max(now),
            TaskKind::DiskBound => {
                now + conditions.added_sync_latency + conditions.added_commit_latency
            }
        };
        if kind != TaskKind::Shared && !conditions.cpu_latency.is_zero() {
            resume_time += self.draw_duration(conditions.cpu_latency);
        }
        Some(resume_time)
            .max(conditions.paused_until)
            .filter(|time| *time > now)
    }

    /// Returns when `resource` finishes its queued work.
    pub fn get_idle_time(&self, resource: Resource) -> SystemTime {
        self.idle_times.lock()[resource as usize]
    }

    /// Queues work of `duration` that is available at `start_time`, and returns when it ends.
    pub fn occupy(
        &self,
        resource: Resource,
        start_time: SystemTime,
        duration: Duration,
    ) -> SystemTime {
        if duration.is_zero() {
            return start_time;
        }
        let idle_time = &mut self.idle_times.lock()[resource as usize];
        *idle_time = start_time.max(*idle_time) + duration;
        *idle_time
    }

    /// Returns how long `byte_count` bytes occupy the machine's link.
    fn get_transfer_time(&self, byte_count: usize) -> Duration {
        let rate = self.conditions.lock().link_kbit_per_second;
        Duration::from_micros(rate.map_or(0, |rate| byte_count as u64 * 8_000 / rate))
    }

    pub fn draw_network_latency(&self) -> Duration {
        self.draw_duration(self.conditions.lock().network_latency)
    }

    /// Returns the time that a packet takes from this machine's link to that of `destination`.
    pub fn draw_transit_time(&self, destination: &Self) -> Duration {
        let region_delay = self.get_region_link(destination).delay;
        let fixed_delay = self.conditions.lock().added_delay + region_delay;
        fixed_delay + self.draw_network_latency() + destination.draw_network_latency()
    }

    fn get_region_link(&self, destination: &Self) -> RegionLink {
        let region_index = destination.conditions.lock().region_index;
        let links = &self.conditions.lock().region_links;
        links.get(region_index).copied().unwrap_or_default()
    }

    /// Returns whether any of the next `packet_count` packets to `destination` is lost.
    pub fn draw_packet_loss(&self, destination: &Self, packet_count: usize) -> bool {
        let region_loss_ppm = self.get_region_link(destination).loss_ppm;
        let loss_ppm = self.conditions.lock().packet_loss_ppm + region_loss_ppm;
        loss_ppm > 0 && (0..packet_count).any(|_| self.rng.lock().random_ratio(loss_ppm, 1_000_000))
    }

    /// Occupies both links with `byte_count` bytes, and returns when they reach `destination`.
    pub fn transfer_bytes(
        &self,
        destination: &Self,
        byte_count: usize,
        transit_time: Duration,
    ) -> SystemTime {
        let departure_time = self.occupy(
            Resource::Uplink,
            self.clock.current(),
            self.get_transfer_time(byte_count),
        );
        let duration = destination.get_transfer_time(byte_count);
        let mut downlink = destination.downlink.lock();
        downlink.forget_until(self.clock.current());
        downlink.reserve(departure_time + transit_time, duration)
    }

    pub fn draw_sync_latency(&self) -> Duration {
        let conditions = self.conditions.lock();
        self.draw_duration(conditions.sync_latency) + conditions.added_sync_latency
    }

    fn draw_duration(&self, maximum: Duration) -> Duration {
        self.rng.lock().random_range(maximum / 10..=maximum)
    }
}

impl WallClock for Machine {
    fn now_us(&self) -> u64 {
        self.get_true_time_us()
            .saturating_add_signed(self.conditions.lock().clock_offset_ms * 1_000)
    }
}

impl CpuClock for Machine {
    /// Unless fuel takes time, it advances at each reading, occasionally by far more than any fuel
    /// band allows.
    fn thread_cpu_ns(&self) -> u64 {
        if is_task_thread() {
            return get_work_times().0.as_nanos() as u64;
        }
        let mut rng = self.rng.lock();
        let maximum_ns = if rng.random_ratio(1, 20) {
            20_000_000
        } else {
            20_000
        };
        let mut cpu_time_ns = self.cpu_time_ns.lock();
        *cpu_time_ns += rng.random_range(0..maximum_ns);
        *cpu_time_ns
    }

    fn monotonic_ns(&self) -> u64 {
        let time = self.get_task_time().duration_since(SystemTime::UNIX_EPOCH);
        time.unwrap().as_nanos() as u64
    }

    /// It knows the processor's speed of [`PROBE_DELAY`] ago, as a probe would, but not the disk's.
    fn get_operation_times(&self) -> OperationTimes {
        let conditions = self.conditions.lock();
        let slowdown =
            (conditions.cpu_limit).map_or(1.0, |(quota, period)| period.div_duration_f64(quota));
        let (mut probes, now) = (self.probes.lock(), self.clock.current());
        probes.push_back((now, conditions.fuel_time.mul_f64(slowdown)));
        while (probes.get(1)).is_some_and(|(start_time, _)| *start_time + PROBE_DELAY <= now) {
            probes.pop_front();
        }
        OperationTimes {
            load_time: probes[0].1,
            ..OperationTimes::default()
        }
    }

    fn work_ns(&self) -> u64 {
        let (cpu_time, wait_time) = get_work_times();
        (cpu_time + wait_time).as_nanos() as u64
    }

    fn waited_ns(&self) -> u64 {
        get_work_times().1.as_nanos() as u64
    }
}

/// The mesh consults the filter for every message, which lets it drop single messages.
impl PeerFilter for Machine {
    fn is_reachable(&self, _node_name: &str) -> bool {
        let loss_percent = self.conditions.lock().loss_percent;
        loss_percent == 0 || !self.rng.lock().random_ratio(loss_percent, 100)
    }
}
