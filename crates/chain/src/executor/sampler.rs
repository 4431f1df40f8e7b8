//! Chooses the committed transactions from which the chain's [`KeyPredictor`] learns.

use std::sync::Arc;

use meterchain_types::{Receipt, SignedTransaction};

use crate::Chain;
use crate::key_prediction::{KeyPredictor, SampledKey};
use crate::open_block::SharedBlock;
use crate::transaction_state::Effects;
use crate::versioned_map::KeyId;

/// One in this many transactions is a sample.
const SAMPLE_PERIOD: u64 = 128;
/// A segment takes at most this many further samples of new actions.
const MAX_SAMPLE_COUNT: usize = 64;
/// Only this many of a transaction's keys are examined.
const MAX_SAMPLE_KEYS: usize = 24;

struct Sample {
    transaction: SignedTransaction,
    fuel: u64,
    /// Each key, and whether it was written.
    keys: Vec<(KeyId, bool)>,
}

pub(super) struct Sampler {
    /// The chain's predictor as of the latest update.
    predictor: Arc<KeyPredictor>,
    samples: Vec<Sample>,
}

impl Sampler {
    pub fn new(chain: &Chain) -> Self {
        Self {
            predictor: chain.key_predictor.lock().clone(),
            samples: Vec::new(),
        }
    }

    pub fn get_predictor(&self) -> &Arc<KeyPredictor> {
        &self.predictor
    }

    pub fn record_run(
        &mut self,
        transaction: &SignedTransaction,
        receipt: &Receipt,
        effects: &Effects,
    ) {
        let is_chosen = self
            .predictor
            .hash_id(transaction)
            .is_multiple_of(SAMPLE_PERIOD);
        let is_new = || {
            self.samples.len() < MAX_SAMPLE_COUNT
                && self.predictor.get_profile(transaction).needs_samples()
        };
        // A failed call omits the keys of a successful one.
        if receipt.error_code.is_some() || !is_chosen && !is_new() {
            return;
        }
        let writes = effects.writes.iter().map(|(id, _)| (*id, true));
        let reads = effects.reads.iter().map(|read| (read.id, false));
        let mut keys = Vec::<(KeyId, bool)>::new();
        for key in (writes.take(MAX_SAMPLE_KEYS / 2).chain(reads)).take(MAX_SAMPLE_KEYS) {
            if keys.iter().all(|known| known.0 != key.0) {
                keys.push(key);
            }
        }
        self.samples.push(Sample {
            transaction: transaction.clone(),
            fuel: receipt.fuel,
            keys,
        });
    }

    /// Passes the samples to the chain's predictor.
    pub fn update_predictor(&mut self, block: &SharedBlock) {
        if self.samples.is_empty() {
            return;
        }
        let (mut predictor, log) = (block.chain.key_predictor.lock(), block.writes.log.lock());
        for sample in self.samples.drain(..) {
            let keys = Vec::from_iter(sample.keys.iter().map(|&(id, is_written)| SampledKey {
                key: block.writes.map.get_key(id),
                is_written,
                is_mutable: log.is_replaced(id),
            }));
            Arc::make_mut(&mut predictor).record_sample(&sample.transaction, sample.fuel, &keys);
        }
        self.predictor = predictor.clone();
    }
}
