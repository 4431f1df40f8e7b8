//! Predicts the locks of a segment. No transaction runs until all are known, so idle workers help.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use meterchain_types::SignedTransaction;

use super::GROUP_LENGTH;
use crate::Chain;
use crate::batch::Batch;
use crate::key_prediction::{KeyPredictor, Lock};

/// One thread predicts this many transactions at a time.
const PART_LENGTH: usize = 128;
/// A helper needs this many parts to pay for waking it.
const PARTS_PER_HELPER: usize = 4;

pub(super) struct Prediction {
    pub fuel: u64,
    pub contract_hash: u64,
    /// Its locks within those of its [`Part`].
    pub lock_indexes: Range<usize>,
}

/// The predictions for consecutive transactions.
pub(super) struct Part {
    pub predictions: Vec<Prediction>,
    pub locks: Vec<Lock>,
}

struct LockTable<B> {
    batch: B,
    predictor: Arc<KeyPredictor>,
    indexes: Range<usize>,
    parts: Vec<OnceLock<Part>>,
    /// The number of parts that no thread has begun. Helpers take the last ones.
    unclaimed_count: AtomicUsize,
    /// The number of parts that helpers have begun.
    helped_count: AtomicUsize,
}

impl<B: Batch> LockTable<B> {
    fn claim_part(&self) -> bool {
        (self
            .unclaimed_count
            .fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)))
        .is_ok()
    }

    fn run_helper(&self) {
        while self.claim_part() {
            let count = self.helped_count.fetch_add(1, Relaxed).saturating_add(1);
            let index = self.parts.len().saturating_sub(count);
            self.parts[index].get_or_init(|| self.predict_part(index));
        }
    }

    fn predict_part(&self, part_index: usize) -> Part {
        let indexes = (self
            .indexes
            .clone()
            .skip(part_index.saturating_mul(PART_LENGTH)))
        .take(PART_LENGTH);
        let mut predictions = Vec::with_capacity(PART_LENGTH);
        let mut locks = Vec::with_capacity(3 * PART_LENGTH);
        for index in indexes {
            if predictions.len().is_multiple_of(GROUP_LENGTH) {
                let group = (index..self.indexes.end).take(GROUP_LENGTH);
                SignedTransaction::prefetch_all(
                    group.map(|index| self.batch.get_transaction(index)),
                );
            }
            let (transaction, start) = (self.batch.get_transaction(index), locks.len());
            let profile = self.predictor.get_profile(transaction);
            locks.extend(self.predictor.predict_locks(profile, transaction));
            predictions.push(Prediction {
                fuel: self.batch.get_recorded_fuel(index).unwrap_or(profile.fuel),
                contract_hash: self.predictor.hash_contract(transaction),
                lock_indexes: start..locks.len(),
            });
        }
        Part { predictions, locks }
    }
}

/// Calls `visit` with the predictions for the transactions at `indexes`, in order. It never waits for
/// a helper.
pub(super) fn visit_predictions(
    chain: &Chain,
    batch: &impl Batch,
    predictor: &Arc<KeyPredictor>,
    indexes: Range<usize>,
    mut visit: impl FnMut(&Part),
) {
    let part_count = indexes.len().div_ceil(PART_LENGTH);
    let table = Arc::new(LockTable {
        batch: batch.clone(),
        predictor: predictor.clone(),
        indexes,
        parts: (0..part_count).map(|_| OnceLock::new()).collect(),
        unclaimed_count: part_count.into(),
        helped_count: 0.into(),
    });
    for _ in 1..(part_count / PARTS_PER_HELPER).min(chain.execution_thread_count) {
        let table = table.clone();
        chain.workers.spawn_urgent(move || table.run_helper());
    }
    for (index, part) in table.parts.iter().enumerate() {
        table.claim_part();
        match part.get() {
            Some(part) => visit(part),
            None => visit(&table.predict_part(index)),
        }
    }
}
