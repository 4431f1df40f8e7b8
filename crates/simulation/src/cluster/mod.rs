//! Runs a scenario's schedule, restarts nodes as a service manager would, and checks recovery.

mod faults;
mod retention;
pub(crate) mod studio;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::{Clock, Spawner, Supervisor, deterministic};
use meterchain_mempool::{AdmissionResult, MempoolStatus, Origin};
use meterchain_types::{Genesis, Refusal, SignedTransaction};
use rand::RngExt;
use rand::seq::IteratorRandom;

use self::studio::Studio;
use crate::byzantine::ByzantineProducer;
use crate::checker::SharedChecker;
use crate::client::{SubmissionLog, TransactionGenerator};
use crate::history::MemoryArchive;
use crate::machine::{Conditions, Disk, Machine};
use crate::node_process::NodeProcess;
use crate::observation::Monitor;
use crate::runtime::{ProcessContext, SimulatedNetwork, WakeQueue, set_current_task};
use crate::{DiskFault, Fault, Retention, Scenario, ScheduledFault, TicketLoad};

/// The interval between submissions and supervision. It is coprime with the slot length.
const TICK_MS: u64 = 151;
const BACKUP_INTERVAL_MS: usize = 2_203;
/// After the last fault, the nodes have this long to finalize everything that they accepted.
const RECOVERY_TIMEOUT_MS: u64 = 90_000;
/// The number of new blocks that every node must finalize after the last fault.
const RECOVERY_BLOCK_COUNT: u64 = 4;
/// The steady load starts once the nodes have connected.
const LOAD_START_MS: u64 = 3_000;
const MAX_REQUEST_TRANSACTIONS: usize = 1_000;

enum Step<'a> {
    Tick,
    Transfer,
    Backup,
    FailPermanently(usize),
    StartFault(&'a ScheduledFault),
    EndFault(&'a ScheduledFault),
}

/// The service manager's record of one honest machine.
#[derive(Default)]
struct Service {
    process: Option<NodeProcess>,
    /// The number of active faults that keep the node from starting.
    outage_count: usize,
    /// Whether the disk has been set to fail, which is the only permitted reason to stop.
    has_failing_disk: bool,
    /// The highest height that the node has reported as final with its current disk.
    reported_height: u64,
    backups: Vec<Disk>,
    retention: Option<Retention>,
    /// The blocks that the node could read at the last check with its current disk.
    stored_heights: BTreeSet<u64>,
    /// The time from which the node has been ready without a block that a peer has.
    incomplete_since_us: Option<u64>,
}

pub(crate) struct Cluster<'a> {
    context: deterministic::Context,
    scenario: &'a Scenario,
    genesis: Arc<Genesis>,
    checker: SharedChecker,
    network: Arc<SimulatedNetwork>,
    machines: Vec<Arc<Machine>>,
    services: Vec<Service>,
    archive: Arc<MemoryArchive>,
    active_fault_count: isize,
    process_count: usize,
    /// The machine of the latest [`Fault::IsolatedLeader`].
    isolated_index: usize,
    /// The sums over the running processes at the last check of the pools.
    pending_count: usize,
    fork_switch_count: u64,
    generator: TransactionGenerator,
    submissions: SubmissionLog,
    /// Transactions that wait for a ready node.
    unsent: Vec<SignedTransaction>,
}

impl<'a> Cluster<'a> {
    pub fn start(
        mut context: deterministic::Context,
        scenario: &'a Scenario,
        genesis: Arc<Genesis>,
        monitor: Monitor,
    ) -> Self {
        let wake_queue = Arc::<WakeQueue>::default();
        context.child("wakes").spawn({
            let wake_queue = wake_queue.clone();
            |_| wake_queue.dispatch_wakes()
        });
        let create_machine = |index| {
            let region_index = (scenario.topology).get_region_index(index, scenario.producer_count);
            let conditions = Conditions {
                region_index,
                region_links: scenario.topology.list_links(region_index),
                clock_offset_ms: context
                    .random_range(-scenario.clock_skew_ms..=scenario.clock_skew_ms),
                network_latency: Duration::from_millis(scenario.network_latency_ms) / 2,
                sync_latency: Duration::from_millis(context.random_range(1..5)),
                transaction_time: Duration::from_micros(scenario.transaction_time_us),
                ..Conditions::default()
            };
            let mut machine = Machine::new(
                index,
                context.child("machine"),
                wake_queue.clone(),
                conditions,
            );
            machine.monitor = scenario.has_slow_runs().then(|| monitor.clone());
            Arc::new(machine)
        };
        let machines: Vec<_> = (0..scenario.get_machine_count())
            .map(create_machine)
            .collect();
        monitor.checker.lock().studio =
            (scenario.has_studio).then(|| Studio::new(genesis.compute_chain_id(), scenario.seed));
        let mut cluster = Self {
            generator: TransactionGenerator::new(genesis.compute_chain_id(), context.random()),
            services: Vec::from_iter(machines.iter().map(|machine| Service {
                retention: scenario.retentions.get(machine.index).copied(),
                ..Service::default()
            })),
            context,
            scenario,
            genesis,
            checker: monitor.checker,
            network: Arc::default(),
            machines,
            archive: Arc::default(),
            active_fault_count: 0,
            process_count: 0,
            isolated_index: 0,
            pending_count: 0,
            fork_switch_count: 0,
            submissions: SubmissionLog::default(),
            unsent: Vec::new(),
        };
        let attack_count = Arc::default();
        for index in 0..scenario.byzantine_styles.len() {
            let producer = ByzantineProducer::new(
                cluster.machines[index].clone(),
                scenario,
                cluster.checker.clone(),
                Arc::clone(&attack_count),
            );
            cluster
                .create_process_context(index)
                .spawn(|context| producer.run(context));
        }
        cluster
    }

    pub async fn run(mut self) {
        let start_time = self.context.current();
        for (time_ms, step) in list_steps(self.scenario) {
            self.wait_until(start_time + Duration::from_millis(time_ms))
                .await;
            let is_transfer = matches!(step, Step::Transfer);
            self.apply_step(step);
            if !is_transfer {
                self.supervise_nodes();
            }
        }
        self.check_recovery().await;
        if !self.scenario.retentions.is_empty() {
            self.count_lost_blocks();
        }
        for index in self.scenario.list_honest_machines() {
            self.kill_node(index);
        }
    }

    /// Meanwhile lets the adversary of deferred draws act on each seed that it learns early.
    async fn wait_until(&mut self, time: SystemTime) {
        let early_seed = self.checker.lock().tickets.early_seed.clone();
        if self.scenario.tickets == Some(TicketLoad::Attacked) {
            tokio::select! {
                biased;
                () = early_seed.notified() => {
                    if self.context.random_ratio(1, 3) {
                        self.checker.lock().add_count("tickets.power_losses", 1);
                        for index in self.scenario.list_honest_machines() {
                            self.crash_node(index, DiskFault::PowerLoss);
                        }
                    }
                }
                () = self.context.sleep_until(time) => return,
            }
        }
        self.context.sleep_until(time).await;
    }

    fn apply_step(&mut self, step: Step<'_>) {
        let final_slot = self.checker.lock().get_head().header.slot;
        match step {
            // The calls of a long halt would only expire.
            Step::Tick if !self.scenario.retentions.is_empty() && !self.unsent.is_empty() => {}
            Step::Tick => {
                let missing = self.pending_count + self.unsent.len()..self.scenario.backlog_count;
                self.unsent
                    .extend(missing.map(|_| self.generator.generate_transfer(final_slot)));
                self.unsent.push(self.generator.generate_action(final_slot));
                if self.scenario.has_timers {
                    self.unsent.push(self.generator.generate_timers(final_slot));
                }
                if self.scenario.tickets.is_some() {
                    self.unsent.push(self.generator.generate_commit(final_slot));
                }
                if let Some(studio) = &mut self.checker.lock().studio {
                    self.unsent.push(studio.generate_transaction(final_slot));
                }
                if self.scenario.backlog_count > 0 {
                    self.send_shared_transaction(final_slot);
                }
            }
            Step::Transfer => self.send_transfer(final_slot),
            Step::Backup => {
                for (machine, service) in self.machines.iter().zip(&mut self.services) {
                    service
                        .backups
                        .push(machine.get_disk().create_backup().unwrap());
                }
            }
            Step::FailPermanently(index) => self.set_crashed(index, DiskFault::PowerLoss, true),
            Step::StartFault(scheduled) => {
                self.checker
                    .lock()
                    .add_count(format!("fault.{}", scheduled.fault), 1);
                self.set_fault_active(scheduled, true);
            }
            Step::EndFault(scheduled) => self.set_fault_active(scheduled, false),
        }
    }

    /// The node's clients resend what it had accepted, whether or not that has become final.
    fn kill_node(&mut self, index: usize) {
        self.check_retention();
        let service = &mut self.services[index];
        if let Some(process) = service.process.take() {
            service.reported_height = process.status.lock().final_height;
            process.kill(&self.checker);
            *self.machines[index].kill_count.lock() += 1;
            self.checker.lock().block_logs.remove(&index);
        }
        self.unsent.extend(self.submissions.take_accepted(index));
    }

    fn create_process_context(&mut self, index: usize) -> ProcessContext {
        set_current_task(&self.machines[index]);
        self.process_count += 1;
        let context = self
            .context
            .child("process")
            .with_attribute("id", self.process_count);
        ProcessContext::new(context, self.machines[index].clone(), self.network.clone())
    }

    /// Restarts the nodes that may run, checks their pools, and sends the waiting transactions.
    fn supervise_nodes(&mut self) {
        for index in self.scenario.list_honest_machines() {
            let service = &self.services[index];
            let (exit_error, counter) = match &service.process {
                Some(process) => (
                    process.status.lock().exit_error.clone(),
                    "node.stops_on_disk_error",
                ),
                None if service.outage_count == 0 => {
                    (self.start_node(index).err(), "node.crashes_during_recovery")
                }
                None => continue,
            };
            if let Some(error) = exit_error {
                let is_disk_error =
                    error.contains("simulated I/O error") || error.contains("space");
                assert!(
                    self.services[index].has_failing_disk && is_disk_error,
                    "machine {index} stopped: {error}"
                );
                self.checker.lock().add_count(counter, 1);
                self.crash_node(index, DiskFault::PowerLoss);
            }
        }
        self.check_retention();
        self.check_pools();
        self.send_transactions();
    }

    fn start_node(&mut self, index: usize) -> Result<(), String> {
        let context = self.create_process_context(index);
        let process = NodeProcess::start(
            context,
            &self.machines[index],
            self.scenario,
            &self.genesis,
            &self.checker,
            self.services[index]
                .retention
                .map(|retention| (retention, &self.archive)),
        );
        let service = &mut self.services[index];
        let recovered_height = service
            .process
            .insert(process.map_err(|error| format!("{error:#}"))?)
            .status
            .lock()
            .final_height;
        let reported_height = service.reported_height;
        assert!(
            recovered_height >= reported_height,
            "machine {index} lost final blocks: it reported height {reported_height} and recovered {recovered_height}"
        );
        Ok(())
    }

    fn list_processes(&self) -> impl Iterator<Item = (usize, &NodeProcess)> {
        self.services
            .iter()
            .enumerate()
            .filter_map(|(index, service)| Some((index, service.process.as_ref()?)))
    }

    /// F3: whatever branches come and go, an accepted transaction stays pooled and billed.
    fn check_pools(&mut self) {
        let mut checker = self.checker.lock();
        let mut pending_ids = BTreeSet::new();
        for (index, process) in self.list_processes() {
            if process.status.lock().final_height + 2 <= checker.get_head().header.height {
                let is_deferred = process.history.is_packing_deferred();
                checker.add_count("packing.deferred_while_behind", is_deferred.into());
                checker.add_count("packing.running_while_behind", (!is_deferred).into());
            }
            let transactions = self.submissions.list_outstanding(&checker, index);
            let bills: BTreeMap<_, _> = transactions
                .iter()
                .map(|value| (value.id(), u128::from(value.max_cpu_us)))
                .collect();
            let lost_id = bills.keys().find(|id| !process.mempool.contains(id));
            assert_eq!(
                lost_id, None,
                "machine {index} dropped a pending transaction"
            );
            let (actual_us, required_us) = (
                process.mempool.get_status().pending_bill_us,
                bills.values().sum(),
            );
            assert!(
                actual_us >= required_us,
                "machine {index} has pending bills of {actual_us} µs, expected at least {required_us}"
            );
            pending_ids.extend(bills.into_keys());
        }
        let fork_switch_count: u64 = self
            .list_processes()
            .map(|(_, process)| process.count_fork_switches())
            .sum();
        let previous_count = std::mem::replace(&mut self.fork_switch_count, fork_switch_count);
        let pending_count = pending_ids.len();
        self.pending_count = pending_count;
        // In a scenario with a larger backlog, only forks with 50,000 pending transactions count.
        if pending_count >= 50_000 || (1..50_000).contains(&self.scenario.backlog_count) {
            for (_, process) in self.list_processes() {
                checker.record_candidates(process.history.load_candidates().unwrap());
            }
        }
        if pending_count >= 50_000 {
            checker.add_count(
                "fork_switch.with_50000_pending",
                fork_switch_count.saturating_sub(previous_count),
            );
        }
    }

    /// Sends each request to a random ready node. A third of the small ones also go to a second node.
    fn send_transactions(&mut self) {
        let ready_processes = self
            .list_processes()
            .filter(|(_, process)| process.status.lock().is_ready);
        let ready_indexes: Vec<_> = ready_processes.map(|(index, _)| index).collect();
        if ready_indexes.is_empty() {
            return;
        }
        for request in std::mem::take(&mut self.unsent).chunks(MAX_REQUEST_TRANSACTIONS) {
            let node_count = 1 + usize::from(request.len() < 10 && self.context.random_ratio(1, 3));
            for index in ready_indexes
                .iter()
                .copied()
                .sample(&mut self.context, node_count)
            {
                self.submit_request(index, request);
            }
        }
    }

    /// Gives every node a transaction that overtakes the backlog, so that competing blocks share it.
    fn send_shared_transaction(&mut self, final_slot: u64) {
        let transaction = [self.generator.generate_light_call(final_slot)];
        for (index, process) in self.list_processes() {
            if process.status.lock().is_ready {
                self.submit_request(index, &transaction);
            }
        }
    }

    fn send_transfer(&mut self, final_slot: u64) {
        let faults = &self.scenario.faults;
        let healthy_machines = (self.scenario.list_honest_machines()).filter(|index| {
            faults
                .iter()
                .all(|scheduled| !scheduled.machine_indexes.contains(index))
        });
        let index = (healthy_machines.choose(&mut self.context)).unwrap_or_else(|| {
            self.context
                .random_range(self.scenario.list_honest_machines())
        });
        let transfer = match self.scenario.transfer_bytes {
            0 => self.generator.generate_transfer(final_slot),
            byte_count => self.generator.generate_padded_call(byte_count, final_slot),
        };
        if self.services[index].process.is_some() {
            self.submit_timed_call(index, transfer);
        }
    }

    /// Submits `call` to machine `index`, and reports its latency.
    fn submit_timed_call(&self, index: usize, call: SignedTransaction) {
        let time_us = self.machines[index].get_true_time_us();
        (self.checker.lock().submission_times_us).insert(call.id(), time_us);
        self.submit_request(index, &[call]);
    }

    fn submit_request(&self, index: usize, request: &[SignedTransaction]) {
        let process = self.services[index].process.as_ref().unwrap();
        let (admission, request) = (process.admission.clone(), request.to_vec());
        let (checker, submissions) = (self.checker.clone(), self.submissions.clone());
        let has_backlog = self.scenario.backlog_count > 0;
        process
            .request_context
            .child("request")
            .spawn(move |_| async move {
                let mut results = admission.submit(request.clone(), Origin::Client).await;
                // A node refuses a lasting backlog from its clients, but not from its followers.
                let (refusals, relayed): (Vec<_>, Vec<_>) = (results.iter_mut().zip(&request))
                    .filter(|(result, _)| {
                        has_backlog
                            && matches!(
                                result,
                                AdmissionResult::Refused(
                                    Refusal::PendingLimit { .. } | Refusal::MempoolFull {}
                                )
                            )
                    })
                    .map(|(result, transaction)| (result, transaction.clone()))
                    .unzip();
                for (refusal, result) in refusals
                    .into_iter()
                    .zip(admission.submit(relayed, Origin::Relay).await)
                {
                    *refusal = result;
                }
                for (transaction, result) in request.into_iter().zip(results) {
                    submissions.check_answer(&mut checker.lock(), index, transaction, result);
                }
            });
    }

    /// Every surviving node must become ready, finalize new blocks and empty its pool exactly.
    async fn check_recovery(&mut self) {
        let required_height = self.checker.lock().get_head().header.height + RECOVERY_BLOCK_COUNT;
        let running_count =
            self.scenario.list_honest_machines().len() - self.scenario.permanent_failures.len();
        for elapsed_ms in (0..RECOVERY_TIMEOUT_MS).step_by(TICK_MS as usize) {
            self.context.sleep(Duration::from_millis(TICK_MS)).await;
            let recovered_processes = self.list_processes().filter(|(_, process)| {
                let status = process.status.lock();
                status.is_ready
                    && status.final_height >= required_height
                    && process.mempool.get_status() == MempoolStatus::default()
            });
            let has_recovered = recovered_processes.count() == running_count
                && !(0..self.services.len()).any(|index| self.lacks_blocks_of_peers(index))
                && self.unsent.is_empty()
                && self.checker.lock().timers.is_empty()
                && self.checker.lock().tickets.is_settled();
            self.supervise_nodes();
            if has_recovered {
                let bound_seconds = [5, 10, 20, 40, 90]
                    .into_iter()
                    .find(|seconds| elapsed_ms < seconds * 1_000)
                    .unwrap();
                return self
                    .checker
                    .lock()
                    .add_count(format!("recovery.within_{bound_seconds:02}_s"), 1);
            }
        }
        let statuses = self.list_processes().map(|(index, process)| {
            format!(
                "\n  p{index}: {:?} {:?}",
                process.status.lock(),
                process.mempool.get_status()
            )
        });
        panic!(
            "no recovery to height {required_height} within {RECOVERY_TIMEOUT_MS} ms:{}",
            statuses.collect::<String>()
        );
    }
}

fn list_steps(scenario: &Scenario) -> Vec<(u64, Step<'_>)> {
    let mut steps = Vec::new();
    if scenario.faults.iter().any(|scheduled| {
        matches!(
            scheduled.fault,
            Fault::Crash(DiskFault::Rollback | DiskFault::RollbackTo { .. })
        )
    }) {
        steps.extend(
            (0..scenario.duration_ms)
                .step_by(BACKUP_INTERVAL_MS)
                .map(|time_ms| (time_ms, Step::Backup)),
        );
    }
    steps.extend(
        (0..scenario.duration_ms)
            .step_by(TICK_MS as usize)
            .map(|time_ms| (time_ms, Step::Tick)),
    );
    let load_duration_ms = scenario.duration_ms.saturating_sub(LOAD_START_MS);
    steps.extend(
        (0..load_duration_ms * scenario.transfers_per_second / 1_000).map(|index| {
            (
                LOAD_START_MS + index * 1_000 / scenario.transfers_per_second,
                Step::Transfer,
            )
        }),
    );
    steps.extend(
        scenario
            .permanent_failures
            .iter()
            .map(|(&index, &time_ms)| (time_ms, Step::FailPermanently(index))),
    );
    for scheduled in &scenario.faults {
        steps.push((scheduled.start_ms, Step::StartFault(scheduled)));
        steps.push((
            scheduled.start_ms + scheduled.duration_ms,
            Step::EndFault(scheduled),
        ));
    }
    steps.sort_by_key(|(time_ms, _)| *time_ms);
    steps
}
