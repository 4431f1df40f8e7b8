//! Submits and searches transactions through a gateway's follower.

use meterchain_models::{ReceiptDetail, TransactionResult, TransactionStatus};
use meterchain_types::{SignedTransaction, TransactionId};
use tokio::time::timeout;

use crate::caller::{Caller, MIN_HEIGHT_TIMEOUT};
use crate::context::Context;
use crate::feeds::history_lookup::LookupOutput;
use crate::feeds::min_heights::MinHeights;
use crate::feeds::transaction_tracker::{
    Decision, create_final_decision, create_refused_result, create_result,
};
use crate::limits::Resource;
use crate::link::Admission;
use crate::queries::final_head::FinalHead;
use crate::queries::receipts::ReceiptDecoder;
use crate::upstream::{Lookup, Upstream};

/// Like [`admit_transactions`](super::submission::admit_transactions).
pub async fn submit_to_follower(
    context: &Context,
    upstream: &dyn Upstream,
    transactions: Vec<SignedTransaction>,
    min_heights: MinHeights,
) -> Vec<TransactionResult> {
    let ids = Vec::from_iter(transactions.iter().map(SignedTransaction::id));
    if context.source.get_head().chain_state.header.height < min_heights.admission {
        let wait = context.source.wait_for_height(min_heights.admission);
        let _ = Box::pin(timeout(MIN_HEIGHT_TIMEOUT, wait)).await;
    }
    // Few distinct heights remain, so no client can make the batches small. No follower reaches
    // `u64::MAX`, and so each answers `not_ready` unless the transaction is decided.
    let height = context.source.get_head().chain_state.header.height;
    let admission = if height < min_heights.admission {
        u64::MAX
    } else {
        height
    };
    let min_heights = MinHeights {
        admission,
        refusal: min_heights.refusal.max(admission),
    };
    let admissions = upstream
        .submit_transactions(transactions, min_heights)
        .await;
    let describe_admission = |(id, admission)| match admission {
        Admission::Pending | Admission::Stored(_) => {
            create_result(Some(id), TransactionStatus::Pending)
        }
        Admission::Unknown => {
            context.delivery.request_lookup(id);
            create_result(Some(id), TransactionStatus::Unknown)
        }
        Admission::Refused(error) => {
            let error = error.to_refusal();
            (context.record_refusal)(&error.body.code);
            create_refused_result(Some(id), error)
        }
    };
    (ids.into_iter().zip(admissions).map(describe_admission)).collect()
}

pub async fn look_up_remotely(
    caller: &Caller,
    upstream: &dyn Upstream,
    mut ids: Vec<TransactionId>,
    detail: ReceiptDetail,
) -> LookupOutput {
    let mut output = LookupOutput {
        decisions: Vec::new(),
        archived_ids: Vec::new(),
        undecided_ids: Vec::new(),
        lease: (caller.connection).acquire_lease(Resource::Bytes, 0),
    };
    let (mut batch_size, mut decoded_bytes) = (ids.len(), 0);
    while !ids.is_empty() {
        let mut batch = ids.split_off(ids.len().saturating_sub(batch_size));
        let lookups = upstream.look_up_transactions(caller.client, batch.clone(), detail);
        let lookups = lookups.await.unwrap_or_else(|error| {
            batch.append(&mut ids);
            Vec::from_iter(batch.iter().map(|_| Lookup::Failed(error.clone())))
        });
        let head = caller.context.source.get_head();
        let mut decoder = ReceiptDecoder::new(&caller.context.source.abis, &head.chain_state);
        decoder.decoded_bytes = decoded_bytes;
        let deferred_ids =
            record_lookups(&mut output, &batch, lookups, &head, detail, &mut decoder);
        decoded_bytes = decoder.decoded_bytes;
        output.lease.raise_amount(decoded_bytes);
        // The follower searches for every id that it is sent, also for those that it defers.
        batch_size = 2 * (batch.len() - deferred_ids.len()).max(1);
        ids.extend(deferred_ids);
    }
    output
}

/// Adds the `lookups` of `ids` to `output`, and returns the deferred ids.
fn record_lookups(
    output: &mut LookupOutput,
    ids: &[TransactionId],
    lookups: Vec<Lookup>,
    head: &FinalHead,
    detail: ReceiptDetail,
    decoder: &mut ReceiptDecoder<'_>,
) -> Vec<TransactionId> {
    let (decisions, undecided_ids) = (&mut output.decisions, &mut output.undecided_ids);
    let mut deferred_ids = Vec::new();
    for (id, lookup) in ids.iter().copied().zip(lookups) {
        let (status, error) = match lookup {
            Lookup::Deferred => {
                deferred_ids.push(id);
                continue;
            }
            Lookup::Undecided { is_pending } => {
                undecided_ids.push((id, is_pending));
                continue;
            }
            Lookup::Final(stored) => {
                decisions.push(create_final_decision((&stored).into(), detail, decoder));
                continue;
            }
            Lookup::Unstored(error) => (TransactionStatus::Final, Some(*error.body)),
            // A stale gateway can have missed a recovery, after which the transaction has run.
            Lookup::Expired => match head.check_fresh() {
                Ok(()) => (TransactionStatus::Expired, None),
                Err(error) => (TransactionStatus::Unknown, Some(*error.body)),
            },
            Lookup::Failed(error) => (TransactionStatus::Unknown, Some(*error.body)),
        };
        decisions.push(Decision {
            result: TransactionResult {
                error,
                ..create_result(Some(id), status)
            },
            height: head.chain_state.header.height,
            decoded_bytes: 0,
        });
    }
    deferred_ids
}
