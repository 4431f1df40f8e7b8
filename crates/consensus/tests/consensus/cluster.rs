//! Producers on loopback sockets and real disks, with an application whose blocks are only ids.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use commonware_runtime::{Runner, Supervisor, tokio as runtime};
use meterchain_consensus::{
    Application, ChainStatus, Consensus, ConsensusConfig, ConsensusStatus, EpochStart, Event,
    SteadyContext, ViewContext, authorize_voting,
};
use meterchain_crypto::{ProducerKeys, verify_certificate};
use meterchain_platform::{Clocks, PeerFilter};
use meterchain_transport::NetworkKeys;
use meterchain_types::{Certificate, EpochConfig, Hash, Name, Parameters, Producer, Version};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::{oneshot, watch};

pub const CHAIN_ID: Hash = Hash([7; 32]);
/// In an epoch that has a successor, the first block from this view on is the boundary.
const BOUNDARY_VIEW: u64 = 8;

pub fn create_keys(index: usize) -> ProducerKeys {
    ProducerKeys::from_seed([index as u8; 32])
}

pub fn create_name(index: usize) -> Name {
    format!("producer{index}").parse().unwrap()
}

pub fn create_epoch(epoch: u64, producer_indexes: &[usize]) -> Arc<EpochConfig> {
    let create_producer = |&index: &usize| {
        let keys = create_keys(index);
        Producer {
            name: create_name(index),
            public_key: keys.signing_key().public_key(),
            seed_key: keys.seed_key(),
        }
    };
    let mut producers: Vec<_> = producer_indexes.iter().map(create_producer).collect();
    producers.sort_by_key(|producer| producer.public_key);
    // Consensus reads no parameter, so they are all zero.
    let parameters: Parameters =
        borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    Arc::new(EpochConfig {
        version: Version,
        epoch,
        activation_height: 0,
        protocol_version: 1,
        producers,
        parameters,
    })
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timeout while waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Returns a socket that stays free across restarts: the loopback address encodes the process id,
/// and the port is below the ephemeral range.
fn allocate_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(4_100);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    SocketAddr::from((
        [127, high + 128, middle, low],
        NEXT_PORT.fetch_add(1, Ordering::Relaxed),
    ))
}

fn create_reply<T>(value: T) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    let _ = sender.send(value);
    receiver
}

/// Replies with the result of `work`, which runs on its own thread.
fn spawn_reply<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(|| drop(sender.send(work())));
    receiver
}

/// Returns `value` after several times the silence timeout.
fn delay_value<T>(value: T) -> T {
    std::thread::sleep(4 * meterchain_types::timing::SLOT);
    value
}

/// What outlives a producer's process and disk.
#[derive(Default)]
pub struct Record {
    pub final_certificate: Option<Certificate>,
    pub proposals: Vec<(u64, u64)>,
    pub equivocations: Vec<Name>,
    pub is_isolated: bool,
    /// Whether the node starts before its survey of other nodes has ended.
    pub is_survey_pending: bool,
    /// Unless this is empty, each build is slow, and is announced to these producers.
    pub slow_build_statuses: Vec<ConsensusStatus>,
    pub has_slow_replays: bool,
}

#[derive(Clone)]
struct TestApplication {
    record: Arc<Mutex<Record>>,
    epochs: Arc<Vec<Arc<EpochConfig>>>,
    /// Shared by all producers, in place of the node's block transfer.
    current_epoch: watch::Sender<EpochStart>,
    chain_status: watch::Sender<ChainStatus>,
}

fn is_boundary(block_id: &Hash) -> bool {
    block_id.0[0] == 1
}

impl Application for TestApplication {
    fn propose(&self, context: ViewContext) -> oneshot::Receiver<Hash> {
        if context.parent_view != 0 && is_boundary(&context.parent_id) {
            return create_reply(context.parent_id);
        }
        self.record
            .lock()
            .proposals
            .push((context.epoch, context.view));
        let mut block_id =
            Hash::of_value("block", &(context.epoch, context.view, context.parent_id));
        block_id.0[0] =
            u8::from(context.view >= BOUNDARY_VIEW && context.epoch + 1 < self.epochs.len() as u64);
        let statuses = self.record.lock().slow_build_statuses.clone();
        for status in &statuses {
            status.record_build(None, context.epoch, context.view);
        }
        match statuses.is_empty() {
            true => create_reply(block_id),
            false => spawn_reply(move || delay_value(block_id)),
        }
    }

    fn verify(&self, context: ViewContext, _block_id: Hash) -> oneshot::Receiver<bool> {
        assert!(context.parent_view == 0 || !is_boundary(&context.parent_id));
        match self.record.lock().has_slow_replays {
            true => spawn_reply(|| delay_value(true)),
            false => create_reply(true),
        }
    }

    fn certify(&self, _epoch: u64, _view: u64, _block_id: Hash) -> oneshot::Receiver<bool> {
        create_reply(true)
    }

    fn is_epoch_boundary(&self, block_id: Hash) -> oneshot::Receiver<bool> {
        create_reply(is_boundary(&block_id))
    }

    fn report(&self, event: Event) {
        match event {
            Event::Finalized(certificate) => {
                let epoch = certificate.epoch as usize;
                verify_certificate(
                    &CHAIN_ID,
                    Default::default(),
                    &self.epochs[epoch],
                    &certificate,
                )
                .unwrap();
                if is_boundary(&certificate.block_id) {
                    self.current_epoch.send_modify(|start| {
                        if start.config.epoch == certificate.epoch {
                            *start = EpochStart {
                                config: self.epochs[epoch + 1].clone(),
                                anchor_id: Some(certificate.block_id),
                            };
                        }
                    });
                }
                let round = Some((certificate.epoch, certificate.view))
                    .filter(|_| !is_boundary(&certificate.block_id));
                self.chain_status
                    .send_modify(|status| status.applied_round = round);
                self.record.lock().final_certificate = Some(certificate);
            }
            Event::Equivocation { producer } => self.record.lock().equivocations.push(producer),
            _ => {}
        }
    }
}

impl PeerFilter for TestApplication {
    fn is_reachable(&self, _node_name: &str) -> bool {
        !self.record.lock().is_isolated
    }
}

/// A running producer. Dropping it stops its runtime without a shutdown sequence.
pub struct Process {
    pub consensus: Option<Consensus>,
    pub chain_status: watch::Sender<ChainStatus>,
    stop_signal: watch::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Drop for Process {
    fn drop(&mut self) {
        self.consensus = None;
        self.stop_signal.send_replace(());
        let result = self.thread.take().unwrap().join();
        assert!(
            result.is_ok() || std::thread::panicking(),
            "a producer panicked"
        );
    }
}

pub struct Cluster {
    pub processes: BTreeMap<usize, Process>,
    pub records: Vec<Arc<Mutex<Record>>>,
    pub directories: Vec<TempDir>,
    pub addresses: Vec<SocketAddr>,
    epochs: Arc<Vec<Arc<EpochConfig>>>,
    current_epoch: watch::Sender<EpochStart>,
}

impl Cluster {
    /// Starts every producer. `producer_sets` lists the producer indexes of each epoch.
    pub fn start(producer_sets: &[&[usize]]) -> Self {
        let epochs: Vec<_> = (0..)
            .zip(producer_sets)
            .map(|(epoch, indexes)| create_epoch(epoch, indexes))
            .collect();
        let indexes = 0..=producer_sets.concat().into_iter().max().unwrap();

        let mut cluster = Self {
            processes: BTreeMap::new(),
            records: indexes.clone().map(|_| Arc::default()).collect(),
            directories: indexes.clone().map(|_| TempDir::new().unwrap()).collect(),
            addresses: indexes.clone().map(|_| allocate_address()).collect(),
            current_epoch: watch::Sender::new(EpochStart {
                config: epochs[0].clone(),
                anchor_id: Some(Hash::ZERO),
            }),
            epochs: Arc::new(epochs),
        };
        for index in indexes {
            cluster.authorize_producer(index);
            cluster.start_producer(index);
        }
        cluster
    }

    /// Does what an operator does to create or resume the chain in epoch 0.
    pub fn authorize_producer(&self, index: usize) {
        self.authorize_epoch(index, 0);
    }

    pub fn authorize_epoch(&self, index: usize, epoch: u64) {
        let config = runtime::Config::new().with_storage_directory(self.directories[index].path());
        runtime::Runner::new(config)
            .start(|context| async move { authorize_voting(&context, epoch, 0).await })
            .unwrap();
    }

    /// Makes `epoch` the one in which nodes start.
    pub fn append_epoch(&mut self, epoch: EpochConfig) {
        let config = Arc::new(epoch);
        Arc::make_mut(&mut self.epochs).push(config.clone());
        self.current_epoch
            .send_modify(|start| start.config = config);
    }

    /// Adds a stopped node with an empty disk, and returns its index.
    pub fn add_node(&mut self) -> usize {
        self.records.push(Arc::default());
        self.directories.push(TempDir::new().unwrap());
        self.addresses.push(allocate_address());
        self.records.len() - 1
    }

    pub fn start_producer(&mut self, index: usize) {
        self.start_node(index, index);
    }

    /// Starts node `index` with the keys of producer `key_index`.
    pub fn start_node(&mut self, index: usize, key_index: usize) {
        let is_surveyed = !self.records[index].lock().is_survey_pending;
        let application = TestApplication {
            record: self.records[index].clone(),
            epochs: self.epochs.clone(),
            current_epoch: self.current_epoch.clone(),
            chain_status: watch::Sender::new(ChainStatus {
                certificate: self.records[index].lock().final_certificate.clone(),
                is_surveyed,
                ..ChainStatus::default()
            }),
        };
        let config = ConsensusConfig {
            datagram_socket: None,
            chain_id: CHAIN_ID,
            lineage: Default::default(),
            keys: create_keys(key_index),
            network_keys: NetworkKeys::new(&[[7; 32]]),
            listen_address: self.addresses[index],
            peer_addresses: self
                .addresses
                .iter()
                .enumerate()
                .map(|(index, address)| (create_name(index), address.to_string()))
                .collect(),
            peer_filter: Arc::new(application.clone()),
            // This CPU clock has no speed probe, whose results would change the timeouts.
            clocks: Clocks {
                cpu: Arc::new(meterchain_platform::SystemClock),
                ..Clocks::system()
            },
        };
        let directory = self.directories[index].path().to_owned();
        let runner =
            runtime::Runner::new(runtime::Config::new().with_storage_directory(&directory));
        let chain_status = application.chain_status.clone();
        let (stop_signal, mut stop_receiver) = watch::channel(());
        let (consensus_sender, consensus_receiver) = oneshot::channel();
        let thread = std::thread::spawn(move || {
            runner.start(|context| async move {
                let epochs = application.current_epoch.subscribe();
                let chain_status = application.chain_status.subscribe();
                let context = SteadyContext::new(context.child("consensus"), &directory);
                let _ = consensus_sender.send(meterchain_consensus::start(
                    context,
                    config,
                    application,
                    epochs,
                    chain_status,
                ));
                let _ = stop_receiver.changed().await;
            });
        });
        let consensus = consensus_receiver.blocking_recv().ok();
        self.processes.insert(
            index,
            Process {
                consensus,
                chain_status,
                stop_signal,
                thread: Some(thread),
            },
        );
    }

    pub fn get_consensus(&mut self, index: usize) -> &mut Consensus {
        self.processes
            .get_mut(&index)
            .unwrap()
            .consensus
            .as_mut()
            .unwrap()
    }

    /// Returns the epoch and view of the last certificate that producer `index` reported.
    pub fn get_final_round(&self, index: usize) -> (u64, u64) {
        self.records[index]
            .lock()
            .final_certificate
            .as_ref()
            .map_or((0, 0), |value| (value.epoch, value.view))
    }

    /// Waits until every running producer has finalized `view_count` more views.
    pub fn wait_for_views(&self, view_count: u64) {
        let (epoch, view) = (0..self.records.len())
            .map(|index| self.get_final_round(index))
            .max()
            .unwrap();
        wait_until("the producers finalize", || {
            self.processes
                .keys()
                .all(|&index| self.get_final_round(index) >= (epoch, view + view_count))
        });
    }

    pub fn assert_no_equivocation(&self) {
        for record in &self.records {
            let record = record.lock();
            assert_eq!(record.equivocations, []);
            assert!(
                record.proposals.is_sorted_by(|left, right| left < right),
                "{:?}",
                record.proposals
            );
        }
    }
}
