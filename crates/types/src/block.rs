//! Blocks and their headers.

use std::io::{self, Read, Write};
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{read_extended, write_extended};
use crate::{
    BodyCommitments, EncodedReceipt, EpochConfig, Hash, Incarnation, LocalFault, Name, Rules,
    SeedProof, Signature, SignedTransaction,
};

/// The position of a block, fixed before its first transaction runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BlockContext {
    /// The epoch whose producers vote on the block.
    pub epoch: u64,
    /// The consensus view in which the block is built.
    pub view: u64,
    /// The view in which the parent was notarized; 0 for an epoch's first block.
    pub parent_view: u64,
    /// The slot, which sets the block time.
    pub slot: u64,
}

/// Everything that a block id commits to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockHeader {
    /// The version of the rules under which the block is valid.
    pub protocol_version: u32,
    /// See [`BlockContext::epoch`].
    pub epoch: u64,
    /// See [`BlockContext::view`].
    pub view: u64,
    /// See [`BlockContext::parent_view`].
    pub parent_view: u64,
    /// The number of ancestors. Genesis has height 0.
    pub height: u64,
    /// See [`BlockContext::slot`].
    pub slot: u64,
    /// The parent's id.
    pub parent_id: Hash,
    /// The leader of `view`.
    pub producer: Name,
    /// Present exactly in the last block of an epoch: the next producer set and parameters.
    pub next_epoch: Option<Arc<EpochConfig>>,
    /// The producer's VRF output and proof.
    pub seed_proof: SeedProof,
    /// The hash chain over all seeds up to this block's; see [`BlockHeader::extend_seeds_hash`].
    pub seeds_hash: Hash,
    /// The level of the fuel bucket after this block.
    pub fuel_bucket: u64,
    /// The commitments to the body.
    pub commitments: BodyCommitments,
    /// The state root after this block.
    pub state_root: Hash,
    /// The incarnation that made the block, if the rules have incarnations, or else the default.
    /// Another value needs format 2.
    pub incarnation: Incarnation,
}

impl BorshSerialize for BlockHeader {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let round = (
            self.protocol_version,
            self.epoch,
            self.view,
            self.parent_view,
        );
        let position = (self.height, self.slot, &self.parent_id, &self.producer);
        let seeds = (&self.next_epoch, &self.seed_proof, &self.seeds_hash);
        let result = (self.fuel_bucket, &self.commitments, &self.state_root);
        write_extended(&(round, position, seeds, result), &self.incarnation, writer)
    }
}

impl BorshDeserialize for BlockHeader {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (
            (
                (protocol_version, epoch, view, parent_view),
                (height, slot, parent_id, producer),
                (next_epoch, seed_proof, seeds_hash),
                (fuel_bucket, commitments, state_root),
            ),
            incarnation,
        ) = read_extended(u8::deserialize_reader(reader)?, reader)?;
        Ok(Self {
            protocol_version,
            epoch,
            view,
            parent_view,
            height,
            slot,
            parent_id,
            producer,
            next_epoch,
            seed_proof,
            seeds_hash,
            fuel_bucket,
            commitments,
            state_root,
            incarnation,
        })
    }
}

impl BlockHeader {
    /// Returns the block id.
    pub fn compute_id(&self) -> Hash {
        Hash::of_value("meterchain/block/v1", self)
    }

    /// Returns the 32 bytes that the producer signs on the chain `chain_id`.
    pub fn compute_signing_message(&self, chain_id: &Hash) -> Hash {
        Hash::of_value("meterchain/seal/v1", &(chain_id, self.compute_id()))
    }

    /// Returns the rules under which the block is valid.
    pub fn get_rules(&self) -> Result<&'static Rules, LocalFault> {
        Rules::resolve(self.protocol_version, self.height)
    }

    /// Returns the block's position.
    pub fn context(&self) -> BlockContext {
        BlockContext {
            epoch: self.epoch,
            view: self.view,
            parent_view: self.parent_view,
            slot: self.slot,
        }
    }

    /// Returns the block's seed.
    pub fn seed(&self) -> Hash {
        self.seed_proof.seed()
    }

    /// Returns the `seeds_hash` of a block with `seed` whose parent has `parent_seeds_hash`.
    pub fn extend_seeds_hash(parent_seeds_hash: &Hash, seed: &Hash) -> Hash {
        Hash::of_parts(&[&parent_seeds_hash.0, &seed.0])
    }
}

/// A header with its producer's signature, which is all zero for genesis.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedHeader {
    id: Hash,
    header: BlockHeader,
    signature: Signature,
}

impl SignedHeader {
    /// Attaches `signature` to `header` without checking it.
    pub fn new(header: BlockHeader, signature: Signature) -> Self {
        Self {
            id: header.compute_id(),
            header,
            signature,
        }
    }

    /// Returns the block id, which does not depend on the signature.
    pub fn id(&self) -> Hash {
        self.id
    }

    /// Returns the signed content.
    pub fn header(&self) -> &BlockHeader {
        &self.header
    }

    /// Returns the producer's signature.
    pub fn signature(&self) -> &Signature {
        &self.signature
    }
}

impl Deref for SignedHeader {
    type Target = BlockHeader;

    fn deref(&self) -> &BlockHeader {
        &self.header
    }
}

impl BorshSerialize for SignedHeader {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.header, &self.signature).serialize(writer)
    }
}

impl BorshDeserialize for SignedHeader {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (header, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(header, signature))
    }
}

/// A transaction with its recorded result. Both hold their encoding, and clones share them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockEntry {
    /// The transaction.
    pub transaction: SignedTransaction,
    /// The result, with the input log.
    pub receipt: EncodedReceipt,
}

/// A sealed block. Clones share the header and the entries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The signed header.
    pub header: Arc<SignedHeader>,
    /// The entries in execution order.
    pub entries: Arc<Vec<BlockEntry>>,
}

impl Block {
    /// Joins `header` and `entries` without checking that they match.
    pub fn new(header: SignedHeader, entries: Vec<BlockEntry>) -> Self {
        Self {
            header: Arc::new(header),
            entries: Arc::new(entries),
        }
    }

    /// Returns the block id.
    pub fn id(&self) -> Hash {
        self.header.id()
    }

    /// Returns whether the entries are the ones that the header commits to.
    pub fn has_matching_body(&self) -> bool {
        // A version that this build lacks stops the node elsewhere, with a better message.
        let rules = self.header.get_rules().unwrap_or(Rules::LATEST);
        BodyCommitments::of_entries(rules, &self.entries) == self.header.commitments
    }
}
