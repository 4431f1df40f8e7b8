//! Checks that headers and blocks are final, without executing them.

use std::collections::BTreeMap;
use std::sync::Arc;

use meterchain_crypto::{HeaderError, get_quorum, verify_header};
use meterchain_types::{
    Certificate, EpochConfig, FinalBlock, Hash, Lineage, Signature, SignedHeader,
};
use parking_lot::Mutex;

use crate::message::CertifiedHeader;

/// The reason for which data from a peer is not proven final.
#[derive(Debug, thiserror::Error)]
pub(crate) enum FinalityError {
    #[error("the producers of epoch {0} are unknown")]
    UnknownEpoch(u64),
    #[error("block {0} ends a range or an epoch but has no certificate")]
    MissingCertificate(u64),
    #[error("block {0} is of an abandoned incarnation")]
    Abandoned(u64),
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error("block {0} is not the child of the preceding block")]
    BrokenLink(u64),
    #[error("the entries of block {0} do not match its commitments")]
    WrongBody(u64),
    #[error("the range has no block")]
    EmptyRange,
}

/// Verified evidence of two branches.
#[derive(Clone, Debug)]
pub struct BranchConflict {
    /// The header that `received` contradicts, or `None` if that is in the block log.
    pub known: Option<CertifiedHeader>,
    /// The header from a peer.
    pub received: CertifiedHeader,
}

/// Returns whether no chain has both headers, because slots and epochs increase with the height.
pub(crate) fn are_conflicting(left: &SignedHeader, right: &SignedHeader) -> bool {
    let order = left.height.cmp(&right.height);
    match order.is_eq() {
        true => left.id() != right.id(),
        false => left.slot.cmp(&right.slot) != order || right.epoch.cmp(&left.epoch) == order,
    }
}

/// The proven producer sets and the highest proven header. Both can be ahead of the node's state.
pub(crate) struct FinalityVerifier {
    chain_id: Hash,
    lineage: Lineage,
    proven: Mutex<ProvenChain>,
}

struct ProvenChain {
    epochs: BTreeMap<u64, Arc<EpochConfig>>,
    /// The last header of each finished epoch.
    boundaries: BTreeMap<u64, CertifiedHeader>,
    highest: Option<CertifiedHeader>,
}

impl ProvenChain {
    fn record_header(&mut self, certified: CertifiedHeader) {
        if let Some(next_epoch) = &certified.header.next_epoch {
            self.epochs.insert(next_epoch.epoch, next_epoch.clone());
            (self.boundaries).insert(certified.header.epoch, certified.clone());
        }
        let height = certified.header.height;
        if (self.highest.as_ref()).is_none_or(|highest| highest.header.height < height) {
            self.highest = Some(certified);
        }
    }
}

impl FinalityVerifier {
    pub(crate) fn new(chain_id: Hash, lineage: Lineage, epoch: Arc<EpochConfig>) -> Self {
        let proven = ProvenChain {
            epochs: BTreeMap::from([(epoch.epoch, epoch)]),
            boundaries: BTreeMap::new(),
            highest: None,
        };
        Self {
            chain_id,
            lineage,
            proven: Mutex::new(proven),
        }
    }

    pub(crate) fn get_highest_header(&self) -> Option<CertifiedHeader> {
        self.proven.lock().highest.clone()
    }

    pub(crate) fn get_certified_height(&self) -> u64 {
        self.proven
            .lock()
            .highest
            .as_ref()
            .map_or(0, |highest| highest.header.height)
    }

    /// Returns the highest epoch whose producers are known.
    pub(crate) fn get_latest_epoch(&self) -> u64 {
        self.proven
            .lock()
            .epochs
            .last_key_value()
            .map_or(0, |(epoch, _)| *epoch)
    }

    /// Returns how many producers of `epoch` may be faulty.
    pub(crate) fn get_fault_bound(&self, epoch: u64) -> Result<usize, FinalityError> {
        let count = (self.proven.lock().epochs.get(&epoch)).map(|config| config.producers.len());
        let count = count.ok_or(FinalityError::UnknownEpoch(epoch))?;
        Ok(count.saturating_sub(get_quorum(count)))
    }

    pub(crate) fn get_boundaries(&self, first_epoch: u64, limit: usize) -> Vec<CertifiedHeader> {
        let proven = self.proven.lock();
        let boundaries = proven.boundaries.range(first_epoch..).take(limit);
        boundaries.map(|(_, boundary)| boundary.clone()).collect()
    }

    /// Records the producers of an epoch that is known to be part of the chain.
    pub(crate) fn record_epoch(&self, epoch: Arc<EpochConfig>) {
        self.proven.lock().epochs.insert(epoch.epoch, epoch);
    }

    /// Records a header that is known to be final.
    pub(crate) fn record_header(&self, certified: CertifiedHeader) {
        self.proven.lock().record_header(certified);
    }

    /// Returns a verifier for a peer's branch. It has the known producer sets, and no headers.
    pub(crate) fn create_branch(&self) -> Self {
        let proven = ProvenChain {
            epochs: self.proven.lock().epochs.clone(),
            boundaries: BTreeMap::new(),
            highest: None,
        };
        Self {
            chain_id: self.chain_id,
            lineage: self.lineage.clone(),
            proven: Mutex::new(proven),
        }
    }

    /// Records all headers of `branch`, or none if one contradicts a recorded header. The error has
    /// the earliest such pair.
    pub(crate) fn merge_branch(&self, branch: &Self) -> Result<(), Box<BranchConflict>> {
        let (mut proven, branch) = (self.proven.lock(), branch.proven.lock());
        let boundary_pair = (branch.boundaries.iter())
            .filter_map(|(epoch, received)| Some((proven.boundaries.get(epoch)?, received)))
            .find(|(known, received)| known.header.id() != received.header.id());
        let highest_pair = (proven.highest.as_ref().zip(branch.highest.as_ref()))
            .filter(|(known, received)| are_conflicting(&known.header, &received.header));
        if let Some((known, received)) = boundary_pair.or(highest_pair) {
            return Err(Box::new(BranchConflict {
                known: Some(known.clone()),
                received: received.clone(),
            }));
        }
        for certified in branch.boundaries.values().chain(&branch.highest) {
            proven.record_header(certified.clone());
        }
        Ok(())
    }

    /// Verifies `header` against the producers of its epoch, and records it if it is certified.
    pub(crate) fn verify_header(
        &self,
        header: &Arc<SignedHeader>,
        certificate: Option<&Certificate>,
    ) -> Result<(), FinalityError> {
        if self.lineage.excludes_header(header) {
            return Err(FinalityError::Abandoned(header.height));
        }
        let epoch = self.proven.lock().epochs.get(&header.epoch).cloned();
        let epoch = epoch.ok_or(FinalityError::UnknownEpoch(header.epoch))?;
        verify_header(&self.chain_id, &epoch, header, certificate)?;
        if let Some(certificate) = certificate {
            self.record_header(CertifiedHeader {
                header: header.clone(),
                certificate: certificate.clone(),
            });
        }
        Ok(())
    }

    /// Verifies every byte of `blocks`. The last certificate alone proves finality, but the others
    /// are stored and served too, so they must be valid as well.
    pub(crate) fn verify_blocks(&self, blocks: &[FinalBlock]) -> Result<(), FinalityError> {
        if blocks.is_empty() {
            return Err(FinalityError::EmptyRange);
        }
        for (index, FinalBlock { block, certificate }) in blocks.iter().enumerate() {
            let height = block.header.height;
            let child = blocks
                .get(index.saturating_add(1))
                .map(|child| &child.block.header);
            if let Some(child) = child.filter(|child| child.parent_id != block.id()) {
                return Err(FinalityError::BrokenLink(child.height));
            }
            if certificate.is_none() && (child.is_none() || block.header.next_epoch.is_some()) {
                return Err(FinalityError::MissingCertificate(height));
            }
            // Nobody signs the genesis block, so only its child proves it.
            if height > 0 || certificate.is_some() || *block.header.signature() != Signature::ZERO {
                self.verify_header(&block.header, certificate.as_ref())?;
            }
            if !block.has_matching_body() {
                return Err(FinalityError::WrongBody(height));
            }
        }
        Ok(())
    }
}
