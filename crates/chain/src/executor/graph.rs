//! The predicted dependencies between consecutive transactions.
//!
//! The committing thread adds transactions shortly before workers may start them, so no worker waits for
//! the whole graph.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::{Acquire, Release};

use ahash::RandomState;
use indexmap::{IndexMap, IndexSet};
use meterchain_types::SignedTransaction;
use smallvec::SmallVec;

use super::part_list::{PART_LENGTH, PartList};
use crate::batch::Batch;
use crate::key_prediction::{KeyPredictor, Lock};

/// What a transaction costs besides its recorded fuel: about 3 µs.
const RUN_OVERHEAD_FUEL: u64 = 36_000;
/// A thread needs this much work, about 200 µs, to pay for waking it.
const MIN_FUEL_PER_THREAD: u64 = 2_400_000;
/// The least number of transactions from which [`is_one_chain`] judges a longer segment.
const CHAIN_SAMPLE_COUNT: usize = 32;
/// Ends a list of successors. The first node is no successor.
const NO_SUCCESSOR: u16 = 0;

struct Edge {
    predecessor: u16,
    /// The predecessor's successor before this one.
    previous_successor: u16,
}

pub(super) struct Node {
    /// One from the latest earlier writer of each lock. A later writer need not wait for a reader, who
    /// does not see its version.
    edges: SmallVec<[Edge; 4]>,
    /// The start of the list of its successors, which continues in their edges.
    latest_successor: AtomicU16,
    pub fuel: u64,
    /// Equal for the calls of one contract.
    pub contract_index: u16,
}

impl Node {
    pub fn iter_predecessors(&self) -> impl Iterator<Item = usize> {
        self.edges.iter().map(|edge| edge.predecessor.into())
    }
}

pub(super) struct Graph {
    pub nodes: PartList<Node>,
}

impl Graph {
    /// Yields the successors of `index` that have been added, the latest first.
    pub fn iter_successors(&self, index: usize) -> impl Iterator<Item = usize> {
        let to_index =
            |successor: u16| (successor != NO_SUCCESSOR).then_some(usize::from(successor));
        let latest = to_index(self.nodes[index].latest_successor.load(Acquire));
        std::iter::successors(latest, move |successor| {
            let mut edges = self.nodes[*successor].edges.iter();
            let edge = edges.find(|edge| usize::from(edge.predecessor) == index)?;
            to_index(edge.previous_successor)
        })
    }
}

/// The planner's own record of a node.
struct PlannedNode {
    latest_successor: u16,
    /// That of the longest path that ends with it.
    path_fuel: u64,
}

/// Extends a [`Graph`] by one part at a time.
pub(super) struct Planner {
    pub graph: Arc<Graph>,
    pub predictor: Arc<KeyPredictor>,
    /// The transactions of the whole graph, of which there are less than 2^16.
    pub indexes: Range<usize>,
    nodes: Vec<PlannedNode>,
    /// The latest writer of each lock.
    writers: IndexMap<u64, u16, RandomState>,
    contracts: IndexSet<u64, RandomState>,
    total_fuel: u64,
    critical_fuel: u64,
}

impl Planner {
    pub fn new(predictor: &Arc<KeyPredictor>, indexes: Range<usize>) -> Self {
        let capacity = indexes.len();
        Self {
            graph: Arc::new(Graph {
                nodes: PartList::new(capacity),
            }),
            predictor: predictor.clone(),
            indexes,
            nodes: Vec::with_capacity(capacity),
            writers: IndexMap::with_capacity_and_hasher(
                capacity.saturating_mul(2),
                RandomState::new(),
            ),
            contracts: IndexSet::default(),
            total_fuel: 0,
            critical_fuel: 0,
        }
    }

    /// Returns the number of nodes so far.
    pub fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn has_several_contracts(&self) -> bool {
        self.contracts.len() > 1
    }

    /// Adds the next part. Returns false if the graph is complete.
    pub fn add_part(&mut self, batch: &impl Batch) -> bool {
        let first_index = self.nodes.len();
        let indexes = self.indexes.clone().skip(first_index).take(PART_LENGTH);
        if indexes.len() == 0 {
            return false;
        }
        SignedTransaction::prefetch_all(indexes.clone().map(|index| batch.get_transaction(index)));
        let part = indexes.map(|index| self.plan_node(batch, index)).collect();
        let nodes = &self.graph.nodes;
        nodes.set_part(first_index, part);
        for index in first_index..self.nodes.len() {
            for predecessor in nodes[index].iter_predecessors() {
                (nodes[predecessor].latest_successor).store(to_u16(index), Release);
            }
        }
        true
    }

    fn plan_node(&mut self, batch: &impl Batch, batch_index: usize) -> Node {
        let (transaction, index) = (batch.get_transaction(batch_index), to_u16(self.nodes.len()));
        let profile = self.predictor.get_profile(transaction);
        let (mut edges, mut preceding_fuel) = (SmallVec::<[Edge; 4]>::new(), 0);
        for lock in self.predictor.predict_locks(profile, transaction) {
            let writer = match lock.is_written {
                true => self.writers.insert(lock.hash, index),
                false => self.writers.get(&lock.hash).copied(),
            };
            if let Some(predecessor) = writer
                && let Some(node) = self.nodes.get_mut(usize::from(predecessor))
                && node.latest_successor != index
            {
                preceding_fuel = node.path_fuel.max(preceding_fuel);
                edges.push(Edge {
                    predecessor,
                    previous_successor: std::mem::replace(&mut node.latest_successor, index),
                });
            }
        }
        let fuel = (batch.get_recorded_fuel(batch_index).unwrap_or(profile.fuel))
            .saturating_add(RUN_OVERHEAD_FUEL);
        let path_fuel = preceding_fuel.saturating_add(fuel);
        self.total_fuel = self.total_fuel.saturating_add(fuel);
        self.critical_fuel = self.critical_fuel.max(path_fuel);
        self.nodes.push(PlannedNode {
            latest_successor: NO_SUCCESSOR,
            path_fuel,
        });
        let contract_hash = self.predictor.hash_contract(transaction);
        Node {
            edges,
            latest_successor: NO_SUCCESSOR.into(),
            fuel,
            contract_index: to_u16(self.contracts.insert_full(contract_hash).0),
        }
    }

    /// Estimates from the nodes so far the number of threads beyond which execution becomes no faster.
    pub fn estimate_thread_count(&self) -> usize {
        let to_usize = |count: u64| usize::try_from(count).unwrap_or(usize::MAX);
        // Rounding to the nearest keeps a batch on one thread if two thirds of it are one chain.
        let path_count = (self.total_fuel.saturating_add(self.critical_fuel / 2))
            .checked_div(self.critical_fuel);
        let segment_fuel = (to_usize(self.total_fuel).checked_div(self.nodes.len()))
            .map_or(0, |mean_fuel| mean_fuel.saturating_mul(self.indexes.len()));
        match to_usize(path_count.unwrap_or(0)) {
            0..=1 => 1,
            // A few long runs lengthen the longest path of a short graph more than that of a long one.
            path_count => (path_count.saturating_add(path_count.div_ceil(2))).min(
                segment_fuel
                    .checked_div(to_usize(MIN_FUEL_PER_THREAD))
                    .unwrap_or(0),
            ),
        }
    }
}

fn to_u16(index: usize) -> u16 {
    u16::try_from(index).expect("a segment is shorter than 2^16")
}

/// Returns whether evenly spaced transactions at `indexes` all write one lock. Building their graph
/// would then only make them slower than serial execution.
pub(super) fn is_one_chain(
    batch: &impl Batch,
    predictor: &KeyPredictor,
    indexes: Range<usize>,
) -> bool {
    let step = (indexes.len() / CHAIN_SAMPLE_COUNT).max(1);
    let mut lock_sets = indexes.step_by(step).map(|index| {
        let transaction = batch.get_transaction(index);
        let locks = predictor.predict_locks(predictor.get_profile(transaction), transaction);
        SmallVec::<[Lock; 4]>::from_iter(locks.filter(|lock| lock.is_written))
    });
    let mut common_locks = lock_sets.next().unwrap_or_default();
    lock_sets.all(|locks| {
        common_locks.retain(|lock| locks.contains(lock));
        !common_locks.is_empty()
    })
}
