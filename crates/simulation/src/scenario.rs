//! What a run consists of, and how a seed generates it.

use std::collections::BTreeMap;
use std::ops::Range;

use meterchain_testkit::{
    add_emitter_contract, add_lottery_contract, add_timer_contract, create_genesis, parse_name,
};
use meterchain_types::{Genesis, Name, Parameters, Rules};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::addresses::{MESH_PORT, get_machine_address, get_machine_name};
use crate::cluster::studio::add_studio;
use crate::coin::add_coin_contract;
use crate::{Attack, ExtremeMessages, LosingPath, Retention, Topology, VotingStyle};

pub(crate) const PLAYER_COUNT: usize = 8;
/// The players that send padded calls. Fewer would each exceed a sender's share of the light lane.
pub(crate) const PADDED_PLAYER_COUNT: usize = 256;
/// Any number of clocks can be this wrong. At most `f` producers' clocks are off by more.
pub(crate) const MAX_COMMON_CLOCK_OFFSET_MS: i64 = 2_000;
const DAY_MS: i64 = 86_400_000;

/// What a crash does to the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum DiskFault {
    /// Only the process dies, so unsynced writes stay in the page cache.
    Kill,
    /// Unsynced writes are dropped or torn, and connections go silent without closing.
    PowerLoss,
    /// The disk is replaced by an empty one.
    Wipe,
    /// The disk is replaced by an earlier backup.
    Rollback,
    /// The disk is replaced by the last backup before this time.
    #[strum(to_string = "rollback")]
    RollbackTo {
        /// The time since genesis.
        time_ms: u64,
    },
    /// The consensus files are damaged.
    CorruptJournal,
    /// The blocks and the state are deleted, and the consensus files are kept.
    LostBlocks,
}

/// A fault of some machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Fault {
    /// The nodes stop at once, and restart when the fault ends.
    #[strum(to_string = "{0}")]
    Crash(DiskFault),
    /// The power fails after this many more operations on the block log.
    InterruptedWrite { operation_count: u64 },
    /// The nodes lose power and restart, and lose it again after this many operations.
    InterruptedRecovery { operation_count: u64 },
    /// The block log can grow by only this much.
    FullDisk { available_bytes: u64 },
    /// Packets between these machines and the rest are held.
    Partition,
    /// Only the packets from these machines to the rest are held.
    OneWayPartition,
    /// Only the packets from these machines to one other are held.
    BlockedLink { destination_index: usize },
    /// A dial to the machines' consensus port gets no answer. Their own dials do.
    UnansweredDials,
    /// A proxy without a backend accepts such a dial, and closes it after this long.
    ProxiedDials { close_ms: u64 },
    /// A [`Self::Partition`] of whoever leads the view after the last final block when it starts.
    IsolatedLeader,
    /// Mesh messages are dropped and relay connections fail at this rate.
    MessageLoss { percent: u32 },
    /// Packets are delayed by up to this long, which reorders them across connections.
    Delay { latency_ms: u64 },
    /// All connections break.
    ConnectionReset,
    /// The wall clock jumps by this offset, and back when the fault ends.
    ClockJump { offset_ms: i64 },
    /// No task runs.
    Pause,
    /// A [`Self::Pause`] that also suspends the execution in progress. [`Scenario::add_stalls`] schedules many.
    Stall,
    /// Each step of replay and each journal sync takes up to this long.
    SlowHardware { latency_ms: u64 },
    /// Each transaction takes this many times as long to execute or replay.
    SlowCpu { factor: u32 },
    /// Each unit of fuel takes this long. Ordinary code needs 0.1 ns, and cache misses 8 ns or more.
    SlowCode { ns_per_fuel: u64 },
    /// A run that accesses many keys waits this long for each.
    SlowReads { read_us: u64 },
    /// Once [`Self::SlowCode`] has used the quota, no task runs for the rest of the period.
    CpuLimit { quota_ms: u64, period_ms: u64 },
    /// Each sync takes this much longer.
    SlowDisk { sync_ms: u64 },
    /// Each sync of the block log and the state takes this much longer, but not those of the journal.
    SlowBlockLog { sync_ms: u64 },
    /// Every packet that the machines send is delayed by this long.
    FixedDelay { delay_ms: u64 },
    /// The machines form three regions, each with a third of the producers in their order. The
    /// round trips are those from the first to the second and third, and between the second and third.
    Regions { round_trips_ms: [u64; 3] },
    /// Of a million packets that the machines send, this many are lost. TCP sends them again.
    PacketLoss { ppm: u32 },
    /// No UDP datagram enters or leaves the machines.
    BlockedDatagrams,
    /// The machines' links carry at most this much in each direction.
    SlowLink { kbit_per_second: u64 },
    /// A player sends each machine a call with arguments of this size.
    LargeCall { byte_count: usize },
    /// A player sends each machine a call that draws, and then emits events of this size.
    LargeReceipt { byte_count: usize },
    /// A player sends each machine a coin flip. The counters `draws.*` tell what became of its draws.
    #[strum(to_string = "flip")]
    Flip(LosingPath),
    /// A player sends each machine a call that draws nothing, and takes the path if the last flip lost.
    #[strum(to_string = "reaction")]
    Reaction(LosingPath),
    /// The operator schedules a new epoch, which swaps the last producer and the first standby.
    EpochChange,
    /// The operator schedules an epoch whose producers are these machines.
    ProducerChange,
    /// The operator stops the nodes, runs `chain resume` and starts them when the fault ends.
    OperatorResume,
    /// The operator stops the nodes, changes their retention and starts them when the fault ends.
    #[strum(to_string = "retention_change")]
    RetentionChange(Retention),
    /// No block may become final.
    ExpectedHalt,
}

/// What the adversary of deferred draws does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TicketLoad {
    /// It computes each seed as early as its keys and the shares in transit allow.
    Observed,
    /// It also cuts the power of all honest machines when it knows a seed whose block is not final.
    Attacked,
}

/// One entry of a schedule.
#[derive(Clone, Debug)]
pub struct ScheduledFault {
    /// The time since genesis. Slots end at multiples of 500 ms.
    pub start_ms: u64,
    /// How long the fault lasts.
    pub duration_ms: u64,
    /// The affected machines.
    pub machine_indexes: Vec<usize>,
    /// What happens to them.
    pub fault: Fault,
}

/// The input of a run. Machines are numbered in this order: Byzantine producers, honest producers,
/// standby producers, followers.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Decides the task order, the latencies, the transactions and the torn writes.
    pub seed: u64,
    /// The rules that the chain starts on. Any epoch change schedules the latest ones.
    pub genesis_rules: &'static Rules,
    /// The size of the producer set, Byzantine producers included.
    pub producer_count: usize,
    /// How each Byzantine producer votes. They never recover.
    pub byzantine_styles: Vec<VotingStyle>,
    /// What Byzantine leaders propose, in rotation.
    pub attacks: Vec<Attack>,
    /// What Byzantine producers send in addition.
    pub extreme_messages: Vec<ExtremeMessages>,
    /// The number of further machines with producer keys.
    pub standby_count: usize,
    /// The number of nodes without producer keys. The first one uses snapshots, and the rest are archives.
    pub follower_count: usize,
    /// Machines that lose power at the given time in milliseconds and never restart.
    pub permanent_failures: BTreeMap<usize, u64>,
    /// The bound on each machine's permanent clock offset.
    pub clock_skew_ms: i64,
    /// The bound on a packet's normal delay.
    pub network_latency_ms: u64,
    /// The machines' regions. [`Self::cut_off_region`] schedules the loss of one.
    pub topology: Topology,
    /// The time for which clients submit transactions. Recovery is checked after it.
    pub duration_ms: u64,
    /// Clients add transfers to the regular traffic to keep this many transactions pending.
    pub backlog_count: usize,
    /// A steady load whose latency is reported. It goes to the machines that no fault names, if any.
    pub transfers_per_second: u64,
    /// Unless 0, calls with arguments of this size replace those transfers, so that each stands for
    /// many. The scheduler limits calls of over 300 bytes by their size.
    pub transfer_bytes: usize,
    /// The time that a healthy machine takes to execute or replay one transaction.
    pub transaction_time_us: u64,
    /// The block budget, in `arcade` transactions per second.
    pub capacity_per_second: u64,
    /// Whether an account changes its key, its sponsorship and its code while calls depend on them.
    pub has_studio: bool,
    /// If present, players keep committing tickets.
    pub tickets: Option<TicketLoad>,
    /// Whether players keep scheduling calls.
    pub has_timers: bool,
    /// The first retention of each machine. If empty, no node packs, prunes or fetches earlier blocks.
    pub retentions: Vec<Retention>,
    /// The schedule.
    pub faults: Vec<ScheduledFault>,
}

impl Scenario {
    /// Returns a run of honest producers without faults.
    pub fn new(seed: u64, producer_count: usize, duration_ms: u64) -> Self {
        Self {
            seed,
            genesis_rules: Rules::LATEST,
            producer_count,
            byzantine_styles: Vec::new(),
            attacks: Attack::list_all(),
            extreme_messages: Vec::new(),
            standby_count: 0,
            follower_count: 0,
            permanent_failures: BTreeMap::new(),
            clock_skew_ms: 0,
            network_latency_ms: 2,
            topology: Topology::default(),
            duration_ms,
            backlog_count: 0,
            transfers_per_second: 0,
            transfer_bytes: 0,
            transaction_time_us: 0,
            capacity_per_second: Parameters::DEFAULT_CAPACITY,
            has_studio: false,
            tickets: None,
            has_timers: false,
            retentions: Vec::new(),
            faults: Vec::new(),
        }
    }

    /// Generates a scenario within the fault bound. Every 50th seed has 21 producers, of which 6
    /// are Byzantine in every 100th. Every 40th has a backlog, which makes the leader relay its chunks.
    pub fn generate(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let producer_count = if seed.is_multiple_of(50) {
            21
        } else {
            *[1, 4, 4, 4, 4, 4, 4, 5, 7, 7].choose(rng).unwrap()
        };
        let fault_bound = (producer_count - 1) / 3;
        let byzantine_count = if seed.is_multiple_of(100) {
            fault_bound
        } else {
            rng.random_range(0..=fault_bound)
        };
        let styles = [
            VotingStyle::Echo,
            VotingStyle::SelectiveEcho,
            VotingStyle::LateEcho,
            VotingStyle::Silent,
        ];
        let duration_ms = rng.random_range(10_000..30_000);
        let mut scenario = Self {
            byzantine_styles: (0..byzantine_count)
                .map(|_| *styles.choose(rng).unwrap())
                .collect(),
            attacks: Attack::list_all()
                .sample(rng, 3)
                .copied()
                .chain([
                    Attack::TwoBlocks,
                    Attack::MalformedHeader,
                    Attack::WithheldBlock,
                    Attack::MismatchedChunks,
                ])
                .collect(),
            backlog_count: if seed % 40 == 39 { 400 } else { 0 },
            standby_count: rng.random_ratio(1, 3).into(),
            follower_count: rng.random_range(0..=2),
            clock_skew_ms: *[0, 0, 20, 150].choose(rng).unwrap(),
            network_latency_ms: *[1, 5, 20, 80].choose(rng).unwrap(),
            ..Self::new(seed, producer_count, duration_ms)
        };
        scenario.attacks.rotate_left(seed as usize % 7);
        let spare_fault_count = fault_bound - byzantine_count;
        let honest_producers = byzantine_count..scenario.list_key_holders().end;
        if rng.random_ratio(1, 3) {
            let indexes = honest_producers.clone().sample(rng, spare_fault_count);
            scenario.permanent_failures = indexes
                .into_iter()
                .map(|index| (index, rng.random_range(0..duration_ms)))
                .collect();
        }
        let followers = honest_producers.end..scenario.get_machine_count();
        let generator = FaultGenerator {
            machines: scenario.list_honest_machines().collect(),
            unreliable_disks: honest_producers
                .clone()
                .sample(rng, spare_fault_count)
                .into_iter()
                .chain(followers.clone())
                .collect(),
            unreliable_clocks: honest_producers
                .sample(rng, fault_bound)
                .into_iter()
                .chain(followers)
                .collect(),
        };
        // Each run uses only a few kinds of fault, so that these occur often enough to interact.
        let kind_count = rng.random_range(2..=8);
        let kinds = (0..FaultGenerator::KIND_COUNT).sample(rng, kind_count);
        for _ in 0..*[3, 6, 10, 15, 30].choose(rng).unwrap() {
            let kind = *kinds.choose(rng).unwrap();
            scenario
                .faults
                .push(generator.generate_fault(rng, kind, duration_ms));
        }
        scenario.transaction_time_us = *[0, 50, 2_000].choose(rng).unwrap();
        for _ in 0..*[0, 0, 1, 3].choose(rng).unwrap() {
            let kind = rng.random_range(FaultGenerator::DEGRADATION_KINDS);
            scenario
                .faults
                .push(generator.generate_fault(rng, kind, duration_ms));
        }
        let machine_indexes = 0..scenario.get_machine_count();
        let round_trips_ms = [80, 120, 160];
        let ppm = *[1_000, 10_000, 100_000].choose(rng).unwrap();
        for fault in [
            Fault::Regions { round_trips_ms },
            Fault::PacketLoss { ppm },
            Fault::BlockedDatagrams,
        ] {
            if rng.random_ratio(1, 4) {
                let start_ms = rng.random_range(0..duration_ms);
                let fault_duration_ms = rng.random_range(1..=duration_ms - start_ms);
                scenario.add_fault(start_ms, fault_duration_ms, machine_indexes.clone(), fault);
            }
        }
        scenario.has_studio = rng.random_ratio(1, 3);
        if rng.random_ratio(1, 8) {
            scenario.add_slow_flips(rng);
        }
        scenario
            .faults
            .retain(|fault| !fault.machine_indexes.is_empty());
        scenario.faults.sort_by_key(|fault| fault.start_ms);
        scenario
    }

    /// Adds runs that take long enough for the other faults to begin within them.
    fn add_slow_flips(&mut self, rng: &mut ChaCha8Rng) {
        let slow_code = Fault::SlowCode {
            ns_per_fuel: rng.random_range(1..100),
        };
        let slow_reads = Fault::SlowReads {
            read_us: rng.random_range(100..10_000),
        };
        let cpu_limit = Fault::CpuLimit {
            quota_ms: 20,
            period_ms: 100,
        };
        for fault in [slow_code, slow_reads, cpu_limit] {
            let indexes = self
                .list_honest_machines()
                .filter(|_| rng.random_ratio(2, 3));
            self.add_fault(0, self.duration_ms, indexes, fault);
        }
        let path = LosingPath {
            fuel: 5_000_000,
            read_count: 60,
            event_bytes: 0,
        };
        for start_ms in (0..self.duration_ms).step_by(1_700) {
            let index = rng.random_range(self.list_honest_machines());
            self.add_fault(start_ms, 1, [index], Fault::Flip(path));
        }
    }

    /// Appends a fault to the schedule.
    pub fn add_fault(
        &mut self,
        start_ms: u64,
        duration_ms: u64,
        machine_indexes: impl IntoIterator<Item = usize>,
        fault: Fault,
    ) {
        self.faults.push(ScheduledFault {
            start_ms,
            duration_ms,
            machine_indexes: machine_indexes.into_iter().collect(),
            fault,
        });
    }

    /// Leaves a machine `available_percent` of its time, and withholds the rest in stalls of 10 to 100 ms.
    pub fn add_stalls(&mut self, machine_index: usize, available_percent: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(1 + machine_index as u64);
        let mut time_ms = 0;
        while time_ms < self.duration_ms {
            let stall_ms = rng.random_range(10..=100);
            self.add_fault(time_ms, stall_ms, [machine_index], Fault::Stall);
            time_ms += stall_ms * 100 / (100 - available_percent);
        }
    }

    /// Returns the machines in a region of [`Self::topology`].
    pub fn list_region_machines(&self, region_index: usize) -> Vec<usize> {
        let get_region_index = |index| self.topology.get_region_index(index, self.producer_count);
        (0..self.get_machine_count())
            .filter(|index| get_region_index(*index) == region_index)
            .collect()
    }

    /// Schedules a [`Fault::Partition`] between a region and all others.
    pub fn cut_off_region(&mut self, start_ms: u64, duration_ms: u64, region_index: usize) {
        let machine_indexes = self.list_region_machines(region_index);
        self.add_fault(start_ms, duration_ms, machine_indexes, Fault::Partition);
    }

    pub(crate) fn create_genesis(&self) -> Genesis {
        let player_count = match self.transfer_bytes {
            0 => PLAYER_COUNT,
            _ => PADDED_PLAYER_COUNT,
        };
        let mut genesis = create_genesis(self.producer_count, player_count);
        genesis.protocol_version = self.genesis_rules.version;
        genesis.parameters = Parameters::for_capacity(self.capacity_per_second);
        // `player0` exhausts its allowance after a few transactions.
        genesis.accounts[0].allowance_us = 5_100;
        if (self.faults.iter()).any(|entry| matches!(entry.fault, Fault::LargeReceipt { .. })) {
            add_emitter_contract(&mut genesis);
        }
        if (self.faults.iter()).any(|entry| matches!(entry.fault, Fault::Flip(_))) {
            add_coin_contract(&mut genesis);
        }
        if self.has_timers {
            add_timer_contract(&mut genesis, "timer");
        }
        if self.tickets.is_some() {
            add_lottery_contract(&mut genesis, "lottery");
        }
        if self.has_studio {
            add_studio(&mut genesis);
        }
        genesis
    }

    /// Returns whether time can pass within a run.
    pub(crate) fn has_slow_runs(&self) -> bool {
        (self.faults.iter()).any(|entry| {
            matches!(
                entry.fault,
                Fault::SlowCode { .. } | Fault::SlowReads { .. }
            )
        })
    }

    pub(crate) fn get_machine_count(&self) -> usize {
        self.list_key_holders().end + self.follower_count
    }

    pub(crate) fn list_key_holders(&self) -> Range<usize> {
        0..self.producer_count + self.standby_count
    }

    pub(crate) fn list_honest_machines(&self) -> Range<usize> {
        self.byzantine_styles.len()..self.get_machine_count()
    }

    /// Returns whether machine `index` starts from a snapshot when its disk is empty.
    pub(crate) fn uses_snapshots(&self, index: usize) -> bool {
        index == self.list_key_holders().end
    }

    /// Leaves out the standbys after `machine_index`, as a configuration written before them would.
    pub(crate) fn list_mesh_addresses(&self, machine_index: usize) -> BTreeMap<Name, String> {
        let create_entry = |index| {
            (
                parse_name(&get_machine_name(index)),
                get_machine_address(index, MESH_PORT).to_string(),
            )
        };
        (0..self.producer_count.max(machine_index))
            .map(create_entry)
            .collect()
    }
}

/// Holds the machines that each class of fault may affect without exceeding the fault bound.
struct FaultGenerator {
    machines: Vec<usize>,
    unreliable_disks: Vec<usize>,
    unreliable_clocks: Vec<usize>,
}

impl FaultGenerator {
    const KIND_COUNT: usize = 19;
    const DEGRADATION_KINDS: Range<usize> = Self::KIND_COUNT..Self::KIND_COUNT + 4;

    fn generate_fault(
        &self,
        rng: &mut ChaCha8Rng,
        kind: usize,
        run_duration_ms: u64,
    ) -> ScheduledFault {
        let fault = match kind {
            0 => Fault::Crash(DiskFault::Kill),
            1 => Fault::Crash(DiskFault::PowerLoss),
            2 => Fault::Crash(DiskFault::Wipe),
            3 => Fault::Crash(DiskFault::Rollback),
            4 => Fault::Crash(DiskFault::CorruptJournal),
            5 => Fault::InterruptedWrite {
                operation_count: rng.random_range(0..12),
            },
            6 => Fault::InterruptedRecovery {
                operation_count: rng.random_range(0..5),
            },
            7 => Fault::FullDisk {
                available_bytes: rng.random_range(0..4_000),
            },
            8 => Fault::Partition,
            9 => Fault::OneWayPartition,
            10 => Fault::MessageLoss {
                percent: rng.random_range(3..40),
            },
            11 => Fault::Delay {
                latency_ms: rng.random_range(50..900),
            },
            12 => Fault::ConnectionReset,
            13 => Fault::ClockJump {
                offset_ms: rng
                    .random_range(-MAX_COMMON_CLOCK_OFFSET_MS..=MAX_COMMON_CLOCK_OFFSET_MS),
            },
            14 => Fault::ClockJump {
                offset_ms: *[-DAY_MS, DAY_MS].choose(rng).unwrap(),
            },
            15 => Fault::Pause,
            16 => Fault::SlowHardware {
                latency_ms: rng.random_range(20..600),
            },
            17 => Fault::Crash(DiskFault::LostBlocks),
            18 => Fault::EpochChange,
            19 => Fault::SlowCpu {
                factor: rng.random_range(2..100),
            },
            20 => Fault::SlowDisk {
                sync_ms: rng.random_range(20..500),
            },
            21 => Fault::FixedDelay {
                delay_ms: rng.random_range(50..500),
            },
            _ => Fault::SlowLink {
                kbit_per_second: rng.random_range(200..5_000),
            },
        };
        let candidates = match fault {
            Fault::Crash(DiskFault::Kill | DiskFault::PowerLoss) => &self.machines,
            Fault::Crash(_) => &self.unreliable_disks,
            Fault::ClockJump { offset_ms } if offset_ms.abs() == DAY_MS => &self.unreliable_clocks,
            _ => &self.machines,
        };
        let machine_count = if rng.random_ratio(1, 3) {
            1
        } else {
            rng.random_range(1..=candidates.len() + 1)
        };
        // Votes are exchanged just after a slot ends, so half of the faults start then.
        let phase_ms = *[10, 60, 500, 500].choose(rng).unwrap();
        let maximum_duration_ms = *[300, 2_000, 2_000, 7_000].choose(rng).unwrap();
        ScheduledFault {
            start_ms: rng.random_range(0..run_duration_ms / 500) * 500
                + rng.random_range(0..phase_ms),
            duration_ms: rng.random_range(1..maximum_duration_ms),
            machine_indexes: candidates.sample(rng, machine_count).copied().collect(),
            fault,
        }
    }
}
