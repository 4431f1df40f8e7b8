//! The predicted dependencies between consecutive transactions.

use std::ops::Range;
use std::sync::Arc;

use ahash::RandomState;
use indexmap::{IndexMap, IndexSet};
use smallvec::SmallVec;

use super::lock_table::visit_predictions;
use crate::Chain;
use crate::batch::Batch;
use crate::key_prediction::{KeyPredictor, Lock};

/// What a transaction costs besides its recorded fuel: about 3 µs.
const RUN_OVERHEAD_FUEL: u64 = 36_000;
/// A thread needs this much work, about 200 µs, to pay for waking it.
const MIN_FUEL_PER_THREAD: u64 = 2_400_000;
/// The least number of transactions from which [`is_one_chain`] judges a longer segment.
const CHAIN_SAMPLE_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Node {
    /// The latest earlier writer of each lock. A later writer need not wait for a reader, who
    /// does not see its version.
    predecessors: SmallVec<[u16; 4]>,
    /// The one with the longest path after it comes first.
    successors: SmallVec<[u16; 4]>,
    pub fuel: u64,
    /// Equal for the calls of one contract.
    pub contract_index: u16,
}

impl Node {
    pub fn iter_predecessors(&self) -> impl Iterator<Item = usize> {
        self.predecessors.iter().copied().map(usize::from)
    }

    pub fn iter_successors(&self) -> impl Iterator<Item = usize> {
        self.successors.iter().copied().map(usize::from)
    }
}

pub(super) struct Graph {
    pub nodes: Vec<Node>,
    pub has_several_contracts: bool,
    /// The number of threads beyond which execution becomes no faster.
    pub useful_thread_count: usize,
}

impl Graph {
    /// Returns the graph of the transactions at `indexes`, of which there are less than 2^16.
    pub fn new(
        chain: &Chain,
        batch: &impl Batch,
        predictor: &Arc<KeyPredictor>,
        indexes: Range<usize>,
    ) -> Self {
        let capacity = indexes.len().saturating_mul(2);
        let mut writers = IndexMap::with_capacity_and_hasher(capacity, RandomState::new());
        let mut contracts = IndexSet::with_hasher(RandomState::new());
        let mut nodes = Vec::<Node>::with_capacity(indexes.len());
        let to_u16 = |index: usize| u16::try_from(index).expect("a segment is shorter than 2^16");
        visit_predictions(chain, batch, predictor, indexes, |part| {
            for prediction in &part.predictions {
                let node_index = to_u16(nodes.len());
                let mut node = Node {
                    fuel: prediction.fuel.saturating_add(RUN_OVERHEAD_FUEL),
                    contract_index: to_u16(contracts.insert_full(prediction.contract_hash).0),
                    ..Node::default()
                };
                for lock in &part.locks[prediction.lock_indexes.clone()] {
                    let writer = match lock.is_written {
                        true => writers.insert(lock.hash, node_index),
                        false => writers.get(&lock.hash).copied(),
                    };
                    if let Some(writer) = writer.filter(|writer| *writer != node_index)
                        && !node.predecessors.contains(&writer)
                    {
                        node.predecessors.push(writer);
                        nodes[usize::from(writer)].successors.push(node_index);
                    }
                }
                nodes.push(node);
            }
        });
        let critical_fuel = sort_successors(&mut nodes);
        let total_fuel = (nodes.iter().map(|node| node.fuel)).fold(0, u64::saturating_add);
        // Rounding to the nearest keeps a batch on one thread if two thirds of it are one chain.
        let path_count = (total_fuel.saturating_add(critical_fuel / 2)).checked_div(critical_fuel);
        let thread_count = match path_count.unwrap_or(0) {
            0..=1 => 1,
            path_count => (path_count.saturating_add(1)).min(total_fuel / MIN_FUEL_PER_THREAD),
        };
        Self {
            nodes,
            has_several_contracts: contracts.len() > 1,
            useful_thread_count: thread_count.try_into().unwrap_or(usize::MAX),
        }
    }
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

/// Orders each node's successors, and returns the fuel of the longest path.
fn sort_successors(nodes: &mut [Node]) -> u64 {
    let mut path_fuels = vec![0; nodes.len()];
    for (index, node) in nodes.iter_mut().enumerate().rev() {
        let get_path_fuel = |successor: &u16| path_fuels[usize::from(*successor)];
        (node.successors).sort_unstable_by_key(|index| std::cmp::Reverse(get_path_fuel(index)));
        let following_fuel = node.successors.first().map_or(0, get_path_fuel);
        path_fuels[index] = node.fuel.saturating_add(following_fuel);
    }
    path_fuels.into_iter().max().unwrap_or(0)
}
