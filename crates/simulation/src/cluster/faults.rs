//! Starts and ends the scheduled faults.

use std::sync::atomic::Ordering;
use std::time::Duration;

use commonware_runtime::Clock;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{BACKUP_INTERVAL_MS, Cluster};
use crate::machine::{Disk, Machine, Resource};
use crate::runtime::set_current_task;
use crate::{DiskFault, Fault, ScheduledFault, Topology};

impl Cluster<'_> {
    pub(super) fn set_fault_active(&mut self, scheduled: &ScheduledFault, is_active: bool) {
        set_current_task(&self.machines[scheduled.machine_indexes.first().copied().unwrap_or(0)]);
        tracing::info!(is_active, "{scheduled:?}");
        self.active_fault_count += if is_active { 1 } else { -1 };
        let head = self.checker.lock().get_head().clone();
        match scheduled.fault {
            Fault::EpochChange if is_active => {
                let is_swapped =
                    self.scenario.standby_count > 0 && head.epoch.epoch.is_multiple_of(2);
                let last_index = self.scenario.producer_count - 1;
                let indexes = (0..last_index).chain([last_index + usize::from(is_swapped)]);
                self.unsent
                    .push(self.generator.generate_epoch_change(indexes, &head));
            }
            Fault::ProducerChange if is_active => {
                let indexes = scheduled.machine_indexes.iter().copied();
                self.unsent
                    .push(self.generator.generate_epoch_change(indexes, &head));
            }
            Fault::LargeCall { byte_count } if is_active => {
                for index in &scheduled.machine_indexes {
                    let call = (self.generator).generate_large_call(byte_count, head.header.slot);
                    self.submit_timed_call(*index, call);
                }
            }
            Fault::LargeReceipt { byte_count } if is_active => {
                for index in &scheduled.machine_indexes {
                    let call =
                        (self.generator).generate_large_receipt(byte_count, head.header.slot);
                    self.submit_timed_call(*index, call);
                }
            }
            Fault::Flip(path) | Fault::Reaction(path) if is_active => {
                let is_flip = matches!(scheduled.fault, Fault::Flip(_));
                for index in &scheduled.machine_indexes {
                    let action = if is_flip { "flip" } else { "react" };
                    let call = (self.generator).generate_coin_call(action, path, head.header.slot);
                    if is_flip {
                        self.checker.lock().draws.add_flip(call.id());
                    }
                    match self.services[*index].process {
                        Some(_) => self.submit_timed_call(*index, call),
                        None => self.unsent.push(call),
                    }
                }
            }
            Fault::IsolatedLeader => {
                if is_active {
                    let leader = head
                        .schedule
                        .get_leader(head.get_next_parent_view() + 1)
                        .unwrap();
                    let mut names = self.machines.iter().map(|machine| &machine.name);
                    self.isolated_index =
                        names.position(|name| name == leader.name.as_str()).unwrap();
                }
                let others = Vec::from_iter(0..self.machines.len());
                self.set_partitioned(self.isolated_index, &others, is_active);
            }
            Fault::ExpectedHalt => self.checker.lock().is_halt_expected = is_active,
            _ => {}
        }
        let others: Vec<_> = (0..self.machines.len())
            .filter(|index| !scheduled.machine_indexes.contains(index))
            .collect();
        for &index in &scheduled.machine_indexes {
            let machine = self.machines[index].clone();
            match scheduled.fault {
                Fault::Crash(disk_fault) => self.set_crashed(index, disk_fault, is_active),
                Fault::RetentionChange(retention) => {
                    self.set_crashed(index, DiskFault::Kill, is_active);
                    self.services[index].retention = Some(retention);
                }
                Fault::OperatorResume => {
                    self.set_crashed(index, DiskFault::Kill, is_active);
                    machine
                        .get_disk()
                        .is_authorization_pending
                        .store(true, Ordering::Relaxed);
                }
                Fault::InterruptedWrite { operation_count }
                | Fault::InterruptedRecovery { operation_count } => {
                    if is_active && matches!(scheduled.fault, Fault::InterruptedRecovery { .. }) {
                        self.crash_node(index, DiskFault::PowerLoss);
                    }
                    self.services[index].has_failing_disk = true;
                    machine
                        .get_disk()
                        .history
                        .fail_after(is_active.then_some(operation_count));
                }
                Fault::FullDisk { available_bytes } => {
                    self.services[index].has_failing_disk = true;
                    machine
                        .get_disk()
                        .history
                        .set_available_bytes(is_active.then_some(available_bytes));
                }
                Fault::Partition => self.set_partitioned(index, &others, is_active),
                Fault::OneWayPartition => self.network.set_blocked(&[index], &others, is_active),
                Fault::BlockedLink { destination_index } => {
                    (self.network).set_blocked(&[index], &[destination_index], is_active)
                }
                Fault::Regions { round_trips_ms } => {
                    let topology = match is_active {
                        true => &Topology::new(3, &round_trips_ms, 0),
                        false => &self.scenario.topology,
                    };
                    let mut conditions = machine.conditions.lock();
                    conditions.region_index =
                        topology.get_region_index(index, self.scenario.producer_count);
                    conditions.region_links = topology.list_links(conditions.region_index);
                }
                Fault::Stall => {
                    let now = machine.clock.current();
                    if is_active && machine.get_idle_time(Resource::Cpu) > now {
                        let duration = Duration::from_millis(scheduled.duration_ms);
                        machine.occupy(Resource::Cpu, now, duration);
                    }
                    update_conditions(&machine, scheduled, is_active);
                }
                _ => update_conditions(&machine, scheduled, is_active),
            }
        }
    }

    fn set_partitioned(&self, index: usize, others: &[usize], is_active: bool) {
        self.network.set_blocked(&[index], others, is_active);
        self.network.set_blocked(others, &[index], is_active);
    }

    pub(super) fn set_crashed(&mut self, index: usize, disk_fault: DiskFault, is_active: bool) {
        if disk_fault == DiskFault::PowerLoss {
            self.set_partitioned(index, &Vec::from_iter(0..self.machines.len()), is_active);
        }
        if is_active {
            self.services[index].outage_count += 1;
            self.crash_node(index, disk_fault);
        } else {
            self.services[index].outage_count -= 1;
        }
    }

    pub(super) fn crash_node(&mut self, index: usize, disk_fault: DiskFault) {
        self.kill_node(index);
        let (mut disk, service) = (self.machines[index].disk.lock(), &mut self.services[index]);
        if matches!(
            disk_fault,
            DiskFault::Wipe
                | DiskFault::Rollback
                | DiskFault::RollbackTo { .. }
                | DiskFault::LostBlocks
        ) {
            service.reported_height = 0;
            service.stored_heights.clear();
            self.checker.lock().record_disk_replacement(index);
        }
        match disk_fault {
            DiskFault::Kill => {}
            DiskFault::PowerLoss => disk.lose_power(self.context.random()),
            DiskFault::Wipe => *disk = Disk::default(),
            DiskFault::Rollback => {
                let backup = service.backups.choose(&mut self.context).unwrap();
                *disk = backup.create_backup().unwrap();
            }
            DiskFault::RollbackTo { time_ms } => {
                let backup = &service.backups[time_ms as usize / BACKUP_INTERVAL_MS];
                *disk = backup.create_backup().unwrap();
            }
            DiskFault::LostBlocks => (disk.history, disk.state) = Default::default(),
            DiskFault::CorruptJournal => disk.corrupt_journal().unwrap(),
        }
    }
}

/// Starts or ends a fault that only changes the machine's [`Conditions`].
fn update_conditions(machine: &Machine, scheduled: &ScheduledFault, is_active: bool) {
    let (mut conditions, normal) = (machine.conditions.lock(), &machine.normal_conditions);
    let select_latency = |latency_ms, normal_latency| {
        if is_active {
            Duration::from_millis(latency_ms)
        } else {
            normal_latency
        }
    };
    match scheduled.fault {
        Fault::MessageLoss { percent } => {
            conditions.loss_percent = if is_active { percent } else { 0 }
        }
        Fault::Delay { latency_ms } => {
            conditions.network_latency = select_latency(latency_ms, normal.network_latency)
        }
        Fault::SlowCpu { factor } => {
            conditions.transaction_time =
                normal.transaction_time * if is_active { factor } else { 1 }
        }
        Fault::SlowCode { ns_per_fuel } => {
            conditions.fuel_time = Duration::from_nanos(ns_per_fuel * u64::from(is_active))
        }
        Fault::SlowReads { read_us } => {
            conditions.read_time = Duration::from_micros(read_us * u64::from(is_active))
        }
        Fault::CpuLimit {
            quota_ms,
            period_ms,
        } => {
            let limit = [quota_ms, period_ms].map(Duration::from_millis);
            conditions.cpu_limit = is_active.then_some(limit.into())
        }
        Fault::SlowDisk { sync_ms } => {
            conditions.added_sync_latency = select_latency(sync_ms, Duration::ZERO)
        }
        Fault::SlowBlockLog { sync_ms } => {
            conditions.added_commit_latency = select_latency(sync_ms, Duration::ZERO)
        }
        Fault::FixedDelay { delay_ms } => {
            conditions.added_delay = select_latency(delay_ms, Duration::ZERO)
        }
        Fault::SlowLink { kbit_per_second } => {
            conditions.link_kbit_per_second = is_active.then_some(kbit_per_second)
        }
        Fault::PacketLoss { ppm } => conditions.packet_loss_ppm = if is_active { ppm } else { 0 },
        Fault::BlockedDatagrams => conditions.blocks_datagrams = is_active,
        Fault::UnansweredDials => conditions.ignores_mesh_dials = is_active,
        Fault::ProxiedDials { close_ms } => {
            conditions.proxy_close_time = is_active.then(|| Duration::from_millis(close_ms))
        }
        Fault::ConnectionReset => conditions.reset_count += 1,
        Fault::ClockJump { offset_ms } => {
            conditions.clock_offset_ms = if is_active {
                offset_ms
            } else {
                normal.clock_offset_ms
            }
        }
        Fault::Pause | Fault::Stall => {
            conditions.paused_until = is_active
                .then(|| machine.clock.current() + Duration::from_millis(scheduled.duration_ms))
        }
        Fault::SlowHardware { latency_ms } => {
            conditions.cpu_latency = select_latency(latency_ms, normal.cpu_latency);
            conditions.sync_latency = select_latency(latency_ms, normal.sync_latency);
        }
        _ => {}
    }
}
