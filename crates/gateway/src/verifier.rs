//! Checks that headers are final, and that entries are those of their blocks.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use meterchain_api::link::{Finality, ProvenBlock};
use meterchain_crypto::verify_header;
use meterchain_storage::TrustAnchor;
use meterchain_types::{EpochConfig, Hash, Lineage, SignedHeader};
use parking_lot::Mutex;

use crate::error::{LinkError, Violation};

/// Half an hour of blocks, which covers the positions from which feeds resume.
const CACHED_HEADER_COUNT: NonZeroUsize = NonZeroUsize::new(4_096).unwrap();

/// Knows the producers of each epoch on one lineage, starting from the genesis.
pub struct Verifier {
    chain_id: Hash,
    pub lineage: Lineage,
    /// Each epoch with the height of its first block.
    epochs: Mutex<BTreeMap<u64, (Arc<EpochConfig>, u64)>>,
    /// Final headers by height. Each certificate is checked once, whichever follower sends it.
    headers: Mutex<LruCache<u64, Arc<SignedHeader>>>,
}

impl Verifier {
    pub fn new(anchor: &TrustAnchor, lineage: Lineage) -> Self {
        let epoch = Arc::new(anchor.epoch.clone());
        Self {
            chain_id: anchor.chain_id,
            lineage,
            epochs: Mutex::new(BTreeMap::from([(epoch.epoch, (epoch, 0))])),
            headers: Mutex::new(LruCache::new(CACHED_HEADER_COUNT)),
        }
    }

    pub fn get_latest_epoch(&self) -> u64 {
        (self.epochs.lock().last_key_value()).map_or(0, |(epoch, _)| *epoch)
    }

    fn get_epoch(&self, epoch: u64) -> Result<Arc<EpochConfig>, LinkError> {
        (self
            .epochs
            .lock()
            .get(&epoch)
            .map(|(config, _)| config.clone()))
        .ok_or(LinkError::UnknownEpoch(epoch))
    }

    /// Returns the epoch that governs the child of the verified `header`.
    pub fn get_next_epoch(&self, header: &SignedHeader) -> Result<Arc<EpochConfig>, LinkError> {
        (header.next_epoch.clone()).map_or_else(|| self.get_epoch(header.epoch), Ok)
    }

    pub fn get_header(&self, height: u64) -> Option<Arc<SignedHeader>> {
        self.headers.lock().get(&height).cloned()
    }

    /// Checks that `header` is final on this lineage, and learns the epoch that it starts.
    pub fn verify_header(
        &self,
        header: &Arc<SignedHeader>,
        finality: &Finality,
    ) -> Result<(), LinkError> {
        if (self.get_header(header.height)).is_some_and(|known| known.id() == header.id()) {
            return Ok(());
        }
        let mut certified = header;
        for descendant in &finality.descendants {
            if descendant.parent_id != certified.id() {
                return Err(Violation::BrokenLink(descendant.height).into());
            }
            certified = descendant;
        }
        // An abandoned block can have a valid certificate. Its ancestors may be on the lineage.
        if self.lineage.excludes_header(header) {
            return Err(Violation::Abandoned(header.height).into());
        }
        let epoch = self.get_epoch(header.epoch)?;
        if certified.epoch != header.epoch {
            return Err(Violation::WrongEpoch(header.height).into());
        }
        verify_header(
            &self.chain_id,
            &epoch,
            certified,
            Some(&finality.certificate),
        )
        .map_err(Violation::Header)?;
        self.record_header(header).map_err(LinkError::from)
    }

    /// Keeps a certified `header`, unless it contradicts what is known. A quorum of retired keys can
    /// certify anything, but neither extend its epoch nor choose another successor.
    fn record_header(&self, header: &Arc<SignedHeader>) -> Result<(), Violation> {
        let (mut epochs, mut headers) = (self.epochs.lock(), self.headers.lock());
        let (next_number, next_height) = (header.epoch + 1, header.height.saturating_add(1));
        let boundary = (header.next_epoch.clone()).map(|next_epoch| (next_epoch, next_height));
        let is_in_epoch = (epochs.get(&header.epoch))
            .is_some_and(|(_, first_height)| *first_height <= header.height)
            && epochs.get(&next_number).is_none_or(|next| match &boundary {
                Some(boundary) => boundary == next,
                None => next_height < next.1,
            });
        if !is_in_epoch {
            return Err(Violation::WrongEpoch(header.height));
        }
        if headers
            .peek(&header.height)
            .is_some_and(|known| known.id() != header.id())
        {
            return Err(Violation::Conflict(header.height));
        }
        epochs.extend(boundary.map(|boundary| (next_number, boundary)));
        headers.put(header.height, header.clone());
        Ok(())
    }

    pub fn verify_block(&self, proven: &ProvenBlock) -> Result<(), LinkError> {
        let header = &proven.block.header;
        self.verify_header(header, &proven.finality)?;
        let receipts_hash = &header.commitments.receipts_hash;
        let rules = header.get_rules().ok().filter(|_| is_provable(header));
        match rules.is_some_and(|rules| {
            (proven.proof).verify_entries(
                rules,
                receipts_hash,
                &proven.block.entries,
                proven.totals,
            )
        }) {
            true => Ok(()),
            false => Err(Violation::WrongEntries(header.height).into()),
        }
    }
}

/// Returns whether this build knows the rules of `header`, and those can prove a receipt.
pub fn is_provable(header: &SignedHeader) -> bool {
    header.get_rules().is_ok_and(|rules| rules.has_receipt_tree)
}
