//! Verification of transaction signatures, in batches and in parallel.

use std::sync::Arc;

use meterchain_platform::WorkerPool;
use meterchain_types::{Hash, SignedTransaction};

use crate::batch::{KeyCaches, SignatureBackend, verify_batch};
use crate::verify_authorization;

/// A smaller batch is not split across threads, because its fixed cost would dominate.
const MIN_BATCH_SIZE: usize = 384;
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
    /// signatures pass [`verify_authorization`].
    pub fn verify(&self, transactions: &[&SignedTransaction]) -> Vec<bool> {
        let has_passkey = |transaction: &&SignedTransaction| transaction.count_passkeys() > 0;
        if !transactions.iter().any(has_passkey) {
            return self.verify_in_batches(transactions);
        }
        let (single, batched): (Vec<_>, Vec<_>) =
            transactions.iter().copied().partition(has_passkey);
        let mut verdicts = [
            self.verify_in_batches(&batched),
            self.verify_singly(&single),
        ]
        .map(Vec::into_iter);
        (transactions.iter())
            .map(|transaction| verdicts[usize::from(has_passkey(transaction))].next() == Some(true))
            .collect()
    }

    /// ECDSA has no batch equation, and even a few of its signatures are worth a thread.
    fn verify_singly(&self, transactions: &[&SignedTransaction]) -> Vec<bool> {
        let verify_transaction = |transaction: &&SignedTransaction| {
            let message = transaction.compute_signing_message(&self.chain_id);
            (transaction.authorizations().iter())
                .all(|authorization| verify_authorization(authorization, &message))
        };
        let chunks = transactions.chunks(transactions.len().div_ceil(self.thread_count));
        (self.workers)
            .map(chunks, |chunk| {
                Vec::from_iter(chunk.iter().map(verify_transaction))
            })
            .concat()
    }

    /// Every key of `transactions` must be an Ed25519 key.
    fn verify_in_batches(&self, transactions: &[&SignedTransaction]) -> Vec<bool> {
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
