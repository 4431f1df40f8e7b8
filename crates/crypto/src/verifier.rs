//! Verification of transaction signatures, in batches and in parallel.

use std::sync::Arc;

use meterchain_platform::WorkerPool;
use meterchain_types::{Hash, SignedTransaction};

use crate::batch::{KeyCaches, SignatureBackend, verify_batch};

/// A smaller batch is not split across threads, because its fixed cost would dominate.
const MIN_BATCH_SIZE: usize = 128;
/// A larger batch gains little, and makes an invalid signature more expensive to find.
const MAX_BATCH_SIZE: usize = 1_024;

/// Checks the signatures of transactions for one chain. It reads no state.
#[derive(Clone)]
pub struct TransactionVerifier {
    chain_id: Hash,
    workers: WorkerPool,
    key_caches: Arc<KeyCaches>,
    backend_limit: SignatureBackend,
    thread_count: usize,
}

impl TransactionVerifier {
    /// Creates a verifier that spreads large inputs over `workers`.
    pub fn new(chain_id: Hash, workers: WorkerPool) -> Self {
        Self {
            chain_id,
            thread_count: workers.thread_count(),
            workers,
            key_caches: Arc::default(),
            backend_limit: SignatureBackend::Ifma,
        }
    }

    /// Returns a verifier that uses no faster backend than `backend_limit`, so that tests and
    /// measurements cover all of them on one machine. The default is the fastest that is supported.
    pub fn with_backend_limit(&self, backend_limit: SignatureBackend) -> Self {
        Self {
            backend_limit,
            ..self.clone()
        }
    }

    /// Returns a verifier that spreads an input over half as many threads, rounded up.
    pub fn with_half_of_threads(&self) -> Self {
        Self {
            thread_count: self.thread_count.div_ceil(2),
            ..self.clone()
        }
    }

    /// Returns a verifier that keeps inputs of up to 1,024 transactions on the calling thread.
    pub fn with_calling_thread(&self) -> Self {
        Self {
            thread_count: 1,
            ..self.clone()
        }
    }

    /// Returns the pool that it uses.
    pub fn get_workers(&self) -> &WorkerPool {
        &self.workers
    }

    /// Returns how many threads a large input occupies.
    pub fn thread_count(&self) -> usize {
        self.thread_count
    }

    /// Returns for each transaction whether it has at least one signature and all of its
    /// signatures pass [`verify_signature`](crate::verify_signature).
    pub fn verify(&self, transactions: &[&SignedTransaction]) -> Vec<bool> {
        let thread_count = (transactions.len() / MIN_BATCH_SIZE).clamp(1, self.thread_count);
        let batch_count = transactions
            .len()
            .div_ceil(MAX_BATCH_SIZE)
            .max(1)
            .next_multiple_of(thread_count);
        let batch_size = transactions.len().div_ceil(batch_count).max(1);
        self.workers
            .map(transactions.chunks(batch_size), |batch| {
                self.verify_chunk(batch)
            })
            .concat()
    }

    fn verify_chunk(&self, transactions: &[&SignedTransaction]) -> Vec<bool> {
        let mut items = Vec::with_capacity(transactions.len());
        for transaction in transactions {
            let message = transaction.compute_signing_message(&self.chain_id);
            items.extend(
                transaction
                    .authorizations()
                    .iter()
                    .map(|authorization| (authorization, message)),
            );
        }
        let mut verdicts = verify_batch(&items, &self.key_caches, self.backend_limit).into_iter();
        let signature_counts = transactions
            .iter()
            .map(|transaction| transaction.authorizations().len());
        signature_counts
            .map(|count| {
                count > 0
                    && verdicts
                        .by_ref()
                        .take(count)
                        .filter(|is_valid| *is_valid)
                        .count()
                        == count
            })
            .collect()
    }
}
