//! The messages that nodes exchange about blocks and forwarded transactions.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterchain_consensus::ViewContext;
use meterchain_crypto::SecretKey;
use meterchain_leader::capacity::{Throughput, VoterReport};
use meterchain_types::{
    BlockContext, BlockEntry, BlockHeader, Certificate, DecodeError, Hash, Name, Signature,
    SignedHeader, Version, decode, encode, get_encoded_length,
};

pub use crate::seed_shares::SeedShare;

/// Encodes `message` behind the wire format's version tag.
pub fn encode_message(message: &impl BorshSerialize) -> Bytes {
    encode(&(Version::<1>, message)).into()
}

/// Decodes the output of [`encode_message`].
pub fn decode_message<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode::<(Version<1>, T)>(bytes).map(|(_, message)| message)
}

/// Divides `items` into slices that encode to at most `max_bytes`, or that hold a single item.
pub(crate) fn split_by_size<T: BorshSerialize>(
    mut items: &[T],
    max_bytes: usize,
) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let item_count = items
            .iter()
            .take_while(|item| {
                byte_count += get_encoded_length(item);
                byte_count <= max_bytes
            })
            .count();
        items.split_off(..item_count.max(1))
    })
}

/// A message on the mesh's block channel, or from a producer to its direct followers.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum BlockMessage {
    /// The next entries of the block that a leader is building.
    Chunk(Chunk),
    /// The end of a stream.
    Seal {
        /// The finished block's header.
        header: Arc<SignedHeader>,
        /// How many chunks hold the body.
        chunk_count: u32,
    },
    /// Tells a producer's direct followers that a streamed block is final.
    Certificate(Certificate),
    /// Asks for a whole block that is not final yet.
    Request {
        /// The requested block.
        block_id: Hash,
    },
    /// One part of the answer to a request.
    Part(BlockPart),
    /// A chunk that a producer sends on to all others if it comes straight from the leader.
    RelayChunk(Chunk),
    /// Feedback between the leader of a round and one voter. A node that does not know it drops it.
    Flow(Round, FlowMessage),
    /// A chunk or fragment that a producer passes on within its region.
    RoutedChunk {
        /// The producers to pass it to.
        recipients: Vec<Name>,
        /// An encoded `RelayChunk` or `Fragment`.
        message: Bytes,
    },
    /// The modules that the leader of a round asks the producers to compile.
    Compile(Round, Vec<Hash>),
    /// A part of a chunk, which a producer sends on to all others if it comes straight from the leader.
    Fragment(Fragment),
    /// The sender's share of the seed of a block's tickets. It needs protocol version 5.
    SeedShare(SeedShare),
}

/// Paces and repairs a stream. It affects no verdict. The other indexes up to 7 are reserved.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum FlowMessage {
    /// Asks for chunks that later ones have overtaken.
    Repair {
        /// The missing chunks.
        indexes: Vec<u32>,
    } = 3,
    /// Shows that the leader starts to execute, and asks for a report at once and as the voter replays.
    ReportRequest = 4,
    /// The voter's progress and capacity.
    Report(VoterReport) = 5,
    /// What the voter has measured on earlier streams, in answer to the request.
    Throughput(Throughput) = 8,
    /// Tells all producers that the voter votes before its replay ends, and later that it has ended.
    EarlyVote {
        /// Whether the replay has ended.
        is_replayed: bool,
    } = 9,
}

/// A range of an encoded block.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockPart {
    /// The requested block.
    pub block_id: Hash,
    /// The offset of `bytes` in the encoded block.
    pub offset: u64,
    /// Whether `bytes` ends the block.
    pub is_last: bool,
    /// The bytes.
    pub bytes: Vec<u8>,
}

/// The block that a stream of chunks builds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamPosition {
    /// The block's epoch, view, parent view and slot.
    pub context: BlockContext,
    /// The block's height.
    pub height: u64,
    /// The block's parent.
    pub parent_id: Hash,
}

impl StreamPosition {
    /// Returns the position of the stream that `header` seals.
    pub fn of_header(header: &BlockHeader) -> Self {
        Self {
            context: header.context(),
            height: header.height,
            parent_id: header.parent_id,
        }
    }

    /// Returns the epoch and view.
    pub fn round(&self) -> Round {
        Round {
            epoch: self.context.epoch,
            view: self.context.view,
        }
    }
}

/// A view of an epoch. Rounds order by epoch, then by view.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Round {
    /// The epoch.
    pub epoch: u64,
    /// The view.
    pub view: u64,
}

impl Round {
    /// Returns the round in which the block was built.
    pub fn of_header(header: &BlockHeader) -> Self {
        Self {
            epoch: header.epoch,
            view: header.view,
        }
    }

    /// Returns the round of `view`.
    pub(crate) fn of_view(view: &ViewContext) -> Self {
        Self {
            epoch: view.epoch,
            view: view.view,
        }
    }

    /// Returns the round `view_count` views later in the same epoch.
    pub fn add_views(self, view_count: u64) -> Self {
        Self {
            view: self.view.saturating_add(view_count),
            ..self
        }
    }
}

/// Consecutive entries of a block, signed by the leader before the block is sealed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// The block that the entries belong to.
    pub position: StreamPosition,
    /// The zero-based index in the stream.
    pub index: u32,
    /// The digest of the previous chunk, or zero for the first.
    pub previous_digest: Hash,
    /// The encoded `Vec<BlockEntry>`, from protocol version 5 on possibly as a Zstandard frame. It is
    /// decoded only after the signature has verified.
    pub entries: Vec<u8>,
    /// The leader's signature over the chunk's digest.
    pub signature: Signature,
}

impl Chunk {
    /// Returns the digest that the leader signs on the chain `chain_id`.
    pub fn compute_digest(&self, chain_id: &Hash) -> Hash {
        let prefix = encode(&(chain_id, self.position, self.index, self.previous_digest));
        Hash::of_parts(&[b"meterchain/chunk/v1", &prefix, &self.entries])
    }
}

/// Consecutive bytes of an encoded [`Chunk`], or from protocol version 5 on a recovery shard of it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Fragment {
    /// The block that the chunk belongs to.
    pub position: StreamPosition,
    /// The chunk's index in the stream.
    pub chunk_index: u32,
    /// The zero-based index in the chunk. Recovery shards follow the others.
    pub index: u8,
    /// How many fragments restore the chunk.
    pub count: u8,
    /// The bytes.
    pub bytes: Vec<u8>,
    /// The leader's signature over the fragment's digest.
    pub signature: Signature,
}

impl Fragment {
    /// Returns the digest that the leader signs on the chain `chain_id`.
    pub fn compute_digest(&self, chain_id: &Hash) -> Hash {
        let prefix = encode(&(
            chain_id,
            self.position,
            self.chunk_index,
            self.index,
            self.count,
        ));
        Hash::of_parts(&[b"meterchain/fragment/v1", &prefix, &self.bytes])
    }
}

/// Signs the consecutive chunks of one stream.
pub struct ChunkSigner {
    chain_id: Hash,
    position: StreamPosition,
    chunk_count: u32,
    previous_digest: Hash,
}

impl ChunkSigner {
    /// Starts the stream at `position`.
    pub fn new(chain_id: Hash, position: StreamPosition) -> Self {
        Self {
            chain_id,
            position,
            chunk_count: 0,
            previous_digest: Hash::ZERO,
        }
    }

    /// Returns the stream's next chunk.
    pub fn sign_chunk(&mut self, entries: &[BlockEntry], key: &SecretKey) -> Chunk {
        self.sign_encoded(encode(entries), key)
    }

    /// Like [`Self::sign_chunk`], for the encoding of the entries.
    pub fn sign_encoded(&mut self, entries: Vec<u8>, key: &SecretKey) -> Chunk {
        let mut chunk = Chunk {
            position: self.position,
            index: self.chunk_count,
            previous_digest: self.previous_digest,
            entries,
            signature: Signature::ZERO,
        };
        self.previous_digest = chunk.compute_digest(&self.chain_id);
        self.chunk_count += 1;
        chunk.signature = key.sign(&self.previous_digest);
        chunk
    }

    /// Returns how many chunks have been signed.
    pub fn chunk_count(&self) -> u32 {
        self.chunk_count
    }
}

/// A message on the mesh's transaction channel.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ForwardMessage {
    /// Transactions for the leader of `round`.
    Transactions {
        /// The round whose block should hold the transactions.
        round: Round,
        /// The encoded `Vec<SignedTransaction>`, which is decoded off the receiving task.
        transactions: Vec<u8>,
    } = 0,
    /// The leader's permission to forward more, which only a producer of 0.4.0 needs.
    Credit {
        /// The leader's round.
        round: Round,
        /// How many transactions the recipient may forward in this round in total.
        limit: u64,
    } = 1,
    /// Like `Transactions`, for those that several blocks have passed over. Index 2 is reserved.
    Overdue {
        /// The round whose block should hold the transactions.
        round: Round,
        /// The encoded `Vec<SignedTransaction>`.
        transactions: Vec<u8>,
    } = 3,
    /// Like `Overdue`, with their age, by which the leader orders those of all producers.
    OverdueSince {
        /// The round whose block should hold the transactions.
        round: Round,
        /// The first slot whose block could have held them.
        first_slot: u64,
        /// The encoded `Vec<SignedTransaction>`.
        transactions: Vec<u8>,
    } = 4,
}
