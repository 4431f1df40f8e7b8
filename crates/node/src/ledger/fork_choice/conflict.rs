//! Recognizes proofs of finality that contradict each other.
//!
//! One exists only if more than a third of the producers equivocated or lost their disks.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshSerialize;
use meterchain_types::{Certificate, Hash, LocalFault, SignedHeader, Version, encode};

use crate::wire::Round;

/// A statement that a block is final.
#[derive(Debug, BorshSerialize)]
pub(crate) enum FinalityClaim {
    Certificate(Certificate),
    /// A header in this node's final chain.
    FinalHeader(Arc<SignedHeader>),
    /// A header with its own certificate or that of a descendant.
    CertifiedHeader(Arc<SignedHeader>, Option<Certificate>),
}

impl FinalityClaim {
    fn get_block_id(&self) -> Hash {
        match self {
            Self::Certificate(certificate) => certificate.block_id,
            Self::FinalHeader(header) | Self::CertifiedHeader(header, _) => header.id(),
        }
    }
}

impl fmt::Display for FinalityClaim {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, header) = match self {
            Self::Certificate(certificate) => {
                return write!(
                    formatter,
                    "the certificate of block {} (epoch {}, view {}, parent view {})",
                    certificate.block_id,
                    certificate.epoch,
                    certificate.view,
                    certificate.parent_view
                );
            }
            Self::FinalHeader(header) => ("final", header),
            Self::CertifiedHeader(header, _) => ("certified", header),
        };
        write!(
            formatter,
            "{kind} block {} (height {}, epoch {}, view {})",
            header.id(),
            header.height,
            header.epoch,
            header.view
        )
    }
}

/// Two claims that no single chain satisfies.
#[derive(Debug, BorshSerialize)]
pub(crate) struct Conflict {
    pub known: FinalityClaim,
    pub received: FinalityClaim,
}

impl fmt::Display for Conflict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} conflicts with {}", self.received, self.known)
    }
}

impl Conflict {
    pub(super) fn new(known: FinalityClaim, received: FinalityClaim) -> Box<Self> {
        Box::new(Self { known, received })
    }

    /// Writes both claims, with their signatures, into a subdirectory of `directory` and returns it.
    pub fn save_evidence(&self, directory: &Path) -> io::Result<PathBuf> {
        let directory = directory.join(format!("conflict-{}", self.received.get_block_id()));
        fs::create_dir_all(&directory)?;
        for (name, content) in [
            ("claims.bin", encode(&(Version::<1>, self))),
            ("claims.txt", format!("{self}\n\n{self:#?}\n").into_bytes()),
        ] {
            let mut file = File::create(directory.join(name))?;
            file.write_all(&content)?;
            file.sync_all()?;
        }
        File::open(&directory)?.sync_all()?;
        Ok(directory)
    }
}

pub(super) fn get_round(certificate: &Certificate) -> Round {
    Round {
        epoch: certificate.epoch,
        view: certificate.view,
    }
}

/// Returns whether `certificate` rules out that `block_id` is final in `round`: it certifies
/// another block in that round, or its block's parent precedes that round.
pub(super) fn excludes_block(certificate: &Certificate, round: Round, block_id: Hash) -> bool {
    certificate.block_id != block_id
        && certificate.epoch == round.epoch
        && certificate.parent_view < round.view
        && round.view <= certificate.view
}

/// Returns the last final header whose round is at most `round`, or `None` if it may be pruned.
pub(super) fn find_header_through(
    round: Round,
    final_height: u64,
    read_header: impl Fn(u64) -> Result<Option<Arc<SignedHeader>>, LocalFault>,
) -> Result<Option<Arc<SignedHeader>>, LocalFault> {
    // The distance doubles first, because nearly every certificate is for one of the latest blocks.
    let (mut low, mut high, mut distance, mut found) = (0, final_height + 1, 1, None);
    while low < high {
        let height = high.saturating_sub(distance).max(low.midpoint(high));
        distance = distance.saturating_mul(2);
        match read_header(height)? {
            Some(header) if Round::of_header(&header) > round => high = height,
            header => (low, found) = (height + 1, header),
        }
    }
    Ok(found)
}
