//! Batch verification of transaction signatures.

use ed25519_zebra::batch;
use meterchain_platform::WorkerPool;
use meterchain_types::{Hash, SignedTransaction};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};
use sha2::{Digest, Sha256};

use crate::verify_signature;

const MIN_BATCH_SIZE: usize = 16;
const MAX_BATCH_SIZE: usize = 256;

/// Checks the signatures of transactions for one chain. It reads no state.
#[derive(Clone)]
pub struct TransactionVerifier {
    chain_id: Hash,
    workers: WorkerPool,
}

impl TransactionVerifier {
    /// Creates a verifier that spreads large inputs over `workers`.
    pub fn new(chain_id: Hash, workers: WorkerPool) -> Self {
        Self { chain_id, workers }
    }

    /// Returns a verifier that works only on the calling thread, whose CPU clock then measures it.
    pub fn to_inline(&self) -> Self {
        Self {
            workers: WorkerPool::inline(),
            ..self.clone()
        }
    }

    /// Returns for each transaction whether it has at least one signature and all of its
    /// signatures pass [`verify_signature`].
    pub fn verify(&self, transactions: &[&SignedTransaction]) -> Vec<bool> {
        let batch_size = transactions
            .len()
            .div_ceil(self.workers.thread_count())
            .clamp(MIN_BATCH_SIZE, MAX_BATCH_SIZE);
        self.workers
            .map(transactions.chunks(batch_size), |batch| {
                self.verify_batch(batch)
            })
            .concat()
    }

    fn verify_batch(&self, transactions: &[&SignedTransaction]) -> Vec<bool> {
        let mut batch = batch::Verifier::new();
        // The coefficients come from a hash of the whole batch, so verification needs no entropy.
        let mut transcript = Sha256::new();
        for transaction in transactions {
            let message = transaction.compute_signing_message(&self.chain_id);
            for authorization in transaction.authorizations() {
                let (key, signature) = (authorization.public_key.0, authorization.signature.0);
                transcript.update(key);
                transcript.update(signature);
                transcript.update(message);
                batch.queue((key.into(), signature.into(), &message));
            }
        }
        let is_batch_valid = batch
            .verify(ChaCha20Rng::from_seed(transcript.finalize().into()))
            .is_ok();
        transactions
            .iter()
            .map(|transaction| {
                !transaction.authorizations().is_empty()
                    && (is_batch_valid || self.verify_individually(transaction))
            })
            .collect()
    }

    fn verify_individually(&self, transaction: &SignedTransaction) -> bool {
        let message = transaction.compute_signing_message(&self.chain_id);
        transaction.authorizations().iter().all(|authorization| {
            verify_signature(
                &authorization.public_key,
                &message,
                &authorization.signature,
            )
        })
    }
}
