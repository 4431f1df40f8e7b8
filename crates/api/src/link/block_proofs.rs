//! Selects a block's entries for a gateway, and proves them.

use std::sync::Arc;

use meterchain_types::{Block, EntryTotals};

use super::messages::{Finality, ProvenBlock};
use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::queries::indexed_block::IndexedBlock;
use crate::queries::postings::FilterField;

/// Returns the delivered block at `height`, indexed by `field`. All links share a read of the history.
pub async fn load_block(
    caller: &Caller,
    height: u64,
    field: Option<FilterField>,
) -> ApiResult<Arc<IndexedBlock>> {
    match caller.context.source.get_cached_block(height) {
        Some(block) => Ok(block),
        None => caller.load_stored_block(height, field).await,
    }
}

/// Returns `None` while the certificate of `block` is in a descendant that is not delivered yet.
pub async fn find_finality(caller: &Caller, block: &IndexedBlock) -> ApiResult<Option<Finality>> {
    let mut certificate = block.get_certificate().cloned();
    let (mut height, mut descendants) = (block.block.header.height, Vec::new());
    loop {
        if let Some(certificate) = certificate {
            return Ok(Some(Finality {
                descendants,
                certificate,
            }));
        }
        height += 1;
        if height > caller.context.get_latest_height() {
            return Ok(None);
        }
        let child = load_block(caller, height, None).await?;
        certificate = child.get_certificate().cloned();
        descendants.push(child.block.header.clone());
    }
}

pub async fn wait_for_finality(caller: &Caller, block: &IndexedBlock) -> ApiResult<Finality> {
    let mut height = block.block.header.height;
    loop {
        if let Some(finality) = find_finality(caller, block).await? {
            return Ok(finality);
        }
        height += 1;
        caller.context.source.wait_for_height(height).await;
    }
}

/// Returns the entries of `block` at `indexes`, which may repeat and have any order.
pub fn prove_entries(
    block: &IndexedBlock,
    finality: Finality,
    mut indexes: Vec<usize>,
) -> ApiResult<ProvenBlock> {
    let header = block.block.header.clone();
    let rules = header.get_rules()?;
    if !rules.has_receipt_tree {
        let (height, version) = (header.height, header.protocol_version);
        let mut error = ApiError::history_unavailable("", height + 1);
        error.body.message = format!(
            "a gateway cannot verify block {height}, which has protocol version {version}; query a follower"
        );
        return Err(error);
    }
    indexes.sort_unstable();
    indexes.dedup();
    let entries = (indexes.iter()).map(|index| block.block.entries[*index].clone());
    Ok(ProvenBlock {
        block: Block {
            header,
            entries: Arc::new(entries.collect()),
        },
        finality,
        proof: (block.get_receipt_tree(rules))
            .prove_entries(indexes.into_iter().map(|index| index as u32).collect()),
        totals: EntryTotals {
            charged_us: block.get_totals().charged_us,
            has_system_call: block.has_system_call(),
        },
    })
}

/// Like [`prove_entries`], for a reply.
pub async fn prove_stored_entries(
    caller: &Caller,
    block: Arc<IndexedBlock>,
    indexes: Vec<usize>,
) -> ApiResult<ProvenBlock> {
    let finality = wait_for_finality(caller, &block).await?;
    if block.has_receipt_tree() {
        return prove_entries(&block, finality, indexes);
    }
    let prove = move |_: &Caller| prove_entries(&block, finality.clone(), indexes.clone());
    caller.run_subscription_read(None, prove).await
}
