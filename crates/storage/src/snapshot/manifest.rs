//! The table of contents of a snapshot.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterchain_state::{Subtree, Summary, combine_subtrees};
use meterchain_types::{
    BlockHeader, Certificate, Commitment, FinalBlock, Hash, Lineage, MAX_LIFETIME_SLOTS, Rules,
    SignedHeader, read_extended, write_extended,
};

use super::InvalidSnapshot;
use crate::SignedLineage;

/// Bounds the memory that an untrusted part can claim. It is far above the largest value.
const MAX_PART_BYTES: usize = 64 << 20;
/// The format of a manifest with `call_part_count`, which release 0.5.0 refuses.
const CALLS_FORMAT: u8 = 3;

/// Describes the parts of a snapshot: one for each of `subtrees`, followed by those of `history` and by
/// those with calls.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    /// The chain that `block` belongs to.
    pub chain_id: Hash,
    /// The block after which the snapshot was taken.
    pub block: FinalBlock,
    /// A partition of the state.
    pub subtrees: Vec<Subtree>,
    /// `None` if the source cannot prove its recent history. Such a snapshot can be inspected,
    /// but not installed.
    pub history: Option<HistoryManifest>,
    /// The recoveries on the source's branch, if there are any. They need format 2.
    pub signed_lineage: Option<SignedLineage>,
    /// The number of parts with the calls that the state holds only as a digest. Any need format 3.
    pub call_part_count: u32,
}

impl BorshSerialize for Manifest {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let fields = (&self.chain_id, &self.block, &self.subtrees, &self.history);
        match self.call_part_count {
            0 => write_extended(&fields, &self.signed_lineage, writer),
            count => (CALLS_FORMAT, fields, &self.signed_lineage, count).serialize(writer),
        }
    }
}

impl BorshDeserialize for Manifest {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (((chain_id, block, subtrees, history), signed_lineage), call_part_count) =
            match u8::deserialize_reader(reader)? {
                CALLS_FORMAT => BorshDeserialize::deserialize_reader(reader)?,
                version => (read_extended(version, reader)?, 0),
            };
        Ok(Self {
            chain_id,
            block,
            subtrees,
            history,
            signed_lineage,
            call_part_count,
        })
    }
}

/// Describes one part with the seeds, followed by the parts with transaction ids.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryManifest {
    /// The last header of each epoch before the block's.
    pub boundaries: Vec<(SignedHeader, Certificate)>,
    /// The headers before the block, oldest first. The first is too old to hold an unexpired
    /// transaction, which proves that the others are complete.
    pub ancestors: Vec<SignedHeader>,
    /// For each part with ids, the number of blocks of `ancestors[1..]` that it covers.
    pub block_counts: Vec<u16>,
}

impl Manifest {
    /// Returns the header of the snapshot's block.
    pub fn header(&self) -> &SignedHeader {
        &self.block.block.header
    }

    /// Returns the recoveries on the source's branch.
    pub fn get_lineage(&self) -> Lineage {
        (self.signed_lineage.as_ref())
            .map_or_else(Lineage::default, |signed| signed.lineage().clone())
    }

    /// Checks that the snapshot's block is on the branch of `lineage`.
    pub fn check_branch(&self, lineage: &Lineage) -> Result<(), InvalidSnapshot> {
        let (header, height) = (self.header(), self.header().height);
        let expected = lineage.get_incarnation_at(height);
        let actual = match header.get_rules().is_ok_and(|rules| rules.has_incarnations) {
            true => header.incarnation,
            false => self.get_lineage().get_incarnation_at(height),
        };
        if actual != expected {
            return Err(InvalidSnapshot::OtherBranch {
                height,
                actual,
                expected,
            });
        }
        Ok(())
    }

    /// Returns the number of parts.
    pub fn count_parts(&self) -> usize {
        self.get_first_call_part() + self.call_part_count as usize
    }

    /// Returns the index of the first part with calls.
    pub(super) fn get_first_call_part(&self) -> usize {
        self.subtrees.len()
            + self
                .history
                .as_ref()
                .map_or(0, |history| 1 + history.block_counts.len())
    }

    /// Returns the kind of tree that `subtrees` belong to.
    pub fn get_commitment(&self) -> Result<Commitment, InvalidSnapshot> {
        let version = self.header().protocol_version;
        let rules = Rules::find(version).ok_or(InvalidSnapshot::UnknownProtocol(version))?;
        Ok(rules.commitment)
    }

    /// Checks `subtrees` against the header's state root, and returns the summary of the state.
    pub fn verify_subtrees(&self) -> Result<Summary, InvalidSnapshot> {
        let summary = combine_subtrees(self.get_commitment()?, &self.subtrees)?;
        let (actual, expected) = (summary.hash, self.header().state_root);
        if actual != expected {
            return Err(InvalidSnapshot::WrongRoot { actual, expected });
        }
        Ok(summary)
    }

    /// Checks the untrusted `part` of the subtree at `index`, and returns its records.
    pub fn verify_state_part(&self, index: usize, part: &Bytes) -> Result<Bytes, InvalidSnapshot> {
        let (commitment, subtree) = (self.get_commitment()?, &self.subtrees[index]);
        let records = match commitment {
            Commitment::Hashed => part.clone(),
            Commitment::Ordered => {
                lz4_flex::decompress(part, subtree.summary.byte_count.min(MAX_PART_BYTES))?.into()
            }
        };
        subtree.verify_records(commitment, &records)?;
        Ok(records)
    }

    /// Verifies the part at `index` if it is a state part. A node serves those without hashing them, so
    /// a backup has to.
    pub fn check_exported_part(&self, index: usize, part: &Bytes) -> Result<(), InvalidSnapshot> {
        if index < self.subtrees.len() {
            self.verify_state_part(index, part)?;
        }
        Ok(())
    }
}

/// The inverse of [`Manifest::verify_state_part`]. Only records in key order compress well.
pub(super) fn encode_state_part(commitment: Commitment, records: Bytes) -> Bytes {
    match commitment {
        Commitment::Hashed => records,
        Commitment::Ordered => lz4_flex::compress(&records).into(),
    }
}

/// Tells whether no transaction up to the block `ancestor` can be unexpired at `header`.
pub(super) fn precedes_lifetime(ancestor: &BlockHeader, header: &BlockHeader) -> bool {
    ancestor.height == 0 || ancestor.slot < header.slot.saturating_sub(MAX_LIFETIME_SLOTS)
}
