//! Verifies an untrusted snapshot against the genesis file alone.

use std::collections::BTreeMap;

use bytes::Bytes;
use meterchain_state::decode_records;
use meterchain_types::{
    BlockHeader, BodyCommitments, Hash, OwedCallDigest, SEED_HISTORY_LENGTH, SignedHeader,
    TransactionId, decode,
};

use super::{HistoryManifest, InvalidSnapshot, Manifest, manifest::precedes_lifetime};
use crate::history::decode_digest;
use crate::{TransactionCalls, TrustAnchor};

/// A verified manifest, and the recent history from the parts verified so far.
pub struct SnapshotVerifier {
    pub(super) manifest: Manifest,
    pub(super) history: HistoryManifest,
    pub(super) seeds_anchor: Hash,
    pub(super) seeds: Vec<Hash>,
    pub(super) transaction_ids: Vec<TransactionId>,
    /// All ids of each verified ancestor. The first ancestor has none.
    pub(super) ancestor_ids: Vec<Vec<TransactionId>>,
    /// The digests of owed calls in the verified state, if the snapshot has parts with calls.
    digests: BTreeMap<TransactionId, OwedCallDigest>,
    /// The calls in the last verified part.
    pub(super) calls: Vec<TransactionCalls>,
    verified_part_count: usize,
}

impl SnapshotVerifier {
    /// Verifies that the block of `manifest` is final, and the manifest against that block.
    pub fn new(manifest: Manifest, anchor: &TrustAnchor) -> Result<Self, InvalidSnapshot> {
        let height = manifest.header().height;
        if manifest.chain_id != anchor.chain_id {
            return Err(InvalidSnapshot::WrongChain {
                actual: manifest.chain_id,
                expected: anchor.chain_id,
            });
        }
        let (Some(history), Some(certificate)) =
            (manifest.history.clone(), &manifest.block.certificate)
        else {
            return Err(InvalidSnapshot::StateOnly(height));
        };
        anchor.verify_finality(&history.boundaries, manifest.header(), certificate)?;
        if let Some(signed) = &manifest.signed_lineage {
            signed.verify(anchor)?;
        }
        manifest.check_branch(&manifest.get_lineage())?;
        if !manifest.block.block.has_matching_body() {
            return Err(InvalidSnapshot::WrongTransactions(height));
        }
        verify_ancestors(&history, manifest.header())?;
        manifest.verify_subtrees()?;
        let transaction_ids = manifest
            .block
            .block
            .entries
            .iter()
            .map(|entry| entry.transaction.id())
            .collect();
        Ok(Self {
            manifest,
            history,
            seeds_anchor: Hash::ZERO,
            seeds: Vec::new(),
            transaction_ids,
            digests: BTreeMap::new(),
            calls: Vec::new(),
            verified_part_count: 0,
            ancestor_ids: vec![Vec::new()],
        })
    }

    /// Verifies the next part, and returns the state records that it holds. A refused part
    /// changes nothing, so another copy of it can follow.
    pub fn verify_part(&mut self, part: &Bytes) -> Result<Bytes, InvalidSnapshot> {
        let index = self.verified_part_count;
        if index == self.manifest.count_parts() {
            return Err(InvalidSnapshot::WrongPartCount {
                actual: index + 1,
                expected: index,
            });
        }
        let mut records = Bytes::new();
        match index.checked_sub(self.manifest.subtrees.len()) {
            None => {
                records = self.manifest.verify_state_part(index, part)?;
                if self.manifest.call_part_count > 0 {
                    let entries = decode_records(&records)?;
                    let digests =
                        (entries.iter()).filter_map(|(key, value)| decode_digest(key, value));
                    self.digests.extend(digests);
                }
            }
            Some(_) if index >= self.manifest.get_first_call_part() => self.verify_calls(part)?,
            Some(0) => {
                (self.seeds_anchor, self.seeds) = decode_seeds(self.manifest.header(), part)?
            }
            Some(history_index) => {
                self.verify_ids(part, self.history.block_counts[history_index - 1].into())?
            }
        }
        self.verified_part_count += 1;
        Ok(records)
    }

    /// Checks that every part has been verified.
    pub fn check_complete(&self) -> Result<(), InvalidSnapshot> {
        let (actual, expected) = (self.verified_part_count, self.manifest.count_parts());
        if actual != expected {
            return Err(InvalidSnapshot::WrongPartCount { actual, expected });
        }
        Ok(())
    }

    fn verify_calls(&mut self, part: &[u8]) -> Result<(), InvalidSnapshot> {
        let call_lists: Vec<TransactionCalls> = decode(part)?;
        for calls in &call_lists {
            if !(self.digests.get(&calls.id)).is_some_and(|digest| calls.matches_digest(digest)) {
                return Err(InvalidSnapshot::WrongCalls(calls.id));
            }
        }
        self.calls = call_lists;
        Ok(())
    }

    fn verify_ids(&mut self, part: &[u8], block_count: usize) -> Result<(), InvalidSnapshot> {
        let id_lists: Vec<Vec<TransactionId>> = decode(part)?;
        let header = self.manifest.header();
        if id_lists.len() != block_count {
            return Err(InvalidSnapshot::WrongAncestors(header.height));
        }
        for (ids, ancestor) in id_lists
            .iter()
            .zip(&self.history.ancestors[self.ancestor_ids.len()..])
        {
            if BodyCommitments::hash_transaction_ids(ids)
                != ancestor.commitments.transaction_ids_hash
            {
                return Err(InvalidSnapshot::WrongTransactions(ancestor.height));
            }
        }
        self.transaction_ids.extend(
            id_lists
                .iter()
                .flatten()
                .filter(|id| id.expiry_slot() >= header.slot),
        );
        self.ancestor_ids.extend(id_lists);
        Ok(())
    }
}

/// Returns the seed history of `header` in the untrusted `part`, after the hash that it extends.
pub(super) fn decode_seeds(
    header: &BlockHeader,
    part: &[u8],
) -> Result<(Hash, Vec<Hash>), InvalidSnapshot> {
    let (anchor, seeds): (Hash, Vec<Hash>) = decode(part)?;
    let seeds_hash = seeds.iter().fold(anchor, |hash, seed| {
        BlockHeader::extend_seeds_hash(&hash, seed)
    });
    if seeds.len() as u64 != SEED_HISTORY_LENGTH.min(header.height + 1)
        || seeds_hash != header.seeds_hash
    {
        return Err(InvalidSnapshot::WrongSeeds(header.height));
    }
    Ok((anchor, seeds))
}

fn verify_ancestors(
    history: &HistoryManifest,
    header: &SignedHeader,
) -> Result<(), InvalidSnapshot> {
    let ancestors = &history.ancestors;
    let children = ancestors.iter().skip(1).chain([header]);
    let is_linked = ancestors
        .iter()
        .zip(children)
        .all(|(parent, child)| child.parent_id == parent.id());
    let covered_count: usize = history.block_counts.iter().copied().map(usize::from).sum();
    if !is_linked
        || covered_count + 1 != ancestors.len()
        || !precedes_lifetime(&ancestors[0], header)
    {
        return Err(InvalidSnapshot::WrongAncestors(header.height));
    }
    Ok(())
}
