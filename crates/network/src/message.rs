//! The wire format: each frame is a little-endian `u32` length and a Borsh-encoded [`Message`].

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use meterchain_storage::{SignedLineage, TransactionCalls};
use meterchain_types::{
    Certificate, DecodeError, FinalBlock, Hash, Incarnation, SignedHeader, SignedTransaction,
    TransactionId, decode, encode, get_encoded_length, read_extended, write_extended,
};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;

/// The size of a frame's length prefix.
pub const LENGTH_BYTES: usize = 4;
/// The Borsh tag of [`Message::Blocks`].
const BLOCKS_TAG: u8 = 0;

/// A random number that identifies a node until it restarts.
pub type NodeId = u64;

/// The first message in each direction of a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    /// The sender's chain.
    pub chain_id: Hash,
    /// The sender's id.
    pub node_id: NodeId,
    /// The sender's name.
    pub node_name: String,
    /// The `host:port` on which the sender accepts connections.
    pub address: String,
    /// Whether the sender is a producer.
    pub is_producer: bool,
    /// The highest incarnation that the sender knows. Only nodes with the same one exchange requests.
    /// Any but the default needs format 2, which release 0.4.0 refuses.
    pub incarnation: Incarnation,
}

impl BorshSerialize for Hello {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let node = (
            self.node_id,
            &self.node_name,
            &self.address,
            self.is_producer,
        );
        write_extended(&(self.chain_id, node), &self.incarnation, writer)
    }
}

impl BorshDeserialize for Hello {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let ((chain_id, (node_id, node_name, address, is_producer)), incarnation) =
            read_extended(u8::deserialize_reader(reader)?, reader)?;
        Ok(Self {
            chain_id,
            node_id,
            node_name,
            address,
            is_producer,
            incarnation,
        })
    }
}

/// A header with the certificate that makes it final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedHeader {
    /// The header.
    pub header: Arc<SignedHeader>,
    /// The certificate of `header`.
    pub certificate: Certificate,
}

impl CertifiedHeader {
    /// Returns `None` if `block` has no certificate of its own.
    pub fn from_block(block: &FinalBlock) -> Option<Self> {
        Some(Self {
            header: block.block.header.clone(),
            certificate: block.certificate.clone()?,
        })
    }
}

/// A child whose subtree can take another node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Referral {
    /// The child's address.
    pub address: String,
    /// The hops from the child to its nearest descendant with a vacancy; 0 for the child itself.
    pub vacancy_distance: u8,
}

/// What an accepting node reports after its [`Hello`]. Only `certified` can be verified.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    /// The highest final header that the sender knows; `None` at genesis.
    pub certified: Option<CertifiedHeader>,
    /// The height from which the sender can serve every block.
    pub first_height: u64,
    /// The highest height that the sender can serve.
    pub stored_height: u64,
    /// Whether the sender has caught up since it started.
    pub is_ready: bool,
    /// The nodes from a producer to the sender; empty if it has no path to a producer.
    pub path: Vec<NodeId>,
    /// Whether the sender would accept another child.
    pub has_vacancy: bool,
    /// The sender's children that lead to a vacancy.
    pub referrals: Vec<Referral>,
    /// The producers that the sender knows.
    pub producer_addresses: Vec<String>,
    /// A sample of the followers that the sender knows.
    pub follower_addresses: Vec<String>,
}

/// What a node offers to a child, beyond its [`PeerStatus`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    /// The number of the sender's children.
    pub child_count: u16,
    /// The sum of the round-trip times of the hops from the sender to its producer.
    pub path_delay_us: u32,
    /// The address of that producer, unless it is the sender.
    pub root_address: Option<String>,
}

/// Every message of the protocol.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Consecutive final blocks, the last with a certificate: a response, or pushed to a child.
    Blocks(Vec<FinalBlock>),
    /// Opens a connection.
    Hello(Hello),
    /// Follows the accepting node's `Hello`.
    Status(Box<PeerStatus>),
    /// The response to a request that the node cannot serve now.
    Declined,
    /// Requests the last headers of consecutive epochs.
    GetBoundaries {
        /// The first epoch.
        first_epoch: u64,
    },
    /// The response to `GetBoundaries`.
    Boundaries(Vec<CertifiedHeader>),
    /// Requests a range. The response ends at a certificate, so it can be shorter or longer.
    GetBlocks {
        /// The first height.
        first_height: u64,
        /// The last height, inclusive.
        last_height: u64,
    },
    /// Requests that the peer pins a snapshot.
    GetSnapshotManifest,
    /// The response to `GetSnapshotManifest`.
    SnapshotManifest {
        /// The height of the snapshot's block.
        height: u64,
        /// The manifest, in the host's format.
        manifest: Bytes,
    },
    /// Requests a part of a pinned snapshot.
    GetSnapshotPart {
        /// The height of the snapshot's block.
        height: u64,
        /// The index of the part.
        index: u32,
    },
    /// The response to `GetSnapshotPart`, in the host's format.
    SnapshotPart(Bytes),
    /// Requests to become a child. `ParentHeartbeat` is the positive response.
    Subscribe {
        /// The parent first sends the recent blocks above this height.
        height: u64,
    },
    /// From a parent, periodically and whenever its path changes.
    ParentHeartbeat {
        /// See [`PeerStatus::path`].
        path: Vec<NodeId>,
    },
    /// From a child, periodically and whenever its content changes.
    ChildHeartbeat {
        /// See [`Referral::vacancy_distance`]; `None` if the subtree has no vacancy.
        vacancy_distance: Option<u8>,
    },
    /// From a producer to its children, in the host's format.
    Stream(Bytes),
    /// From a child to its parent, or over a shortcut.
    Transactions(Vec<SignedTransaction>),
    /// From a sender of transactions, periodically.
    Ping {
        /// The sender's monotonic time.
        time_us: u64,
    },
    /// The response to `Ping` and `OpenShortcut`. One also follows `Status`.
    Pong {
        /// The value in the `Ping`, or 0.
        time_us: u64,
        /// The sender's position in the tree.
        position: Position,
    },
    /// Acknowledges `Transactions` messages after their admission.
    Admitted {
        /// The part of the sender's window that is free again.
        byte_count: u32,
    },
    /// Requests to send transactions to a producer without becoming its child.
    OpenShortcut,
    /// Follows the handshake's `Pong` if the accepting node has the higher incarnation, and proves it.
    Lineage(Arc<SignedLineage>),
    /// Requests the ranges that the peer serves below [`PeerStatus::first_height`].
    GetEarlierRanges,
    /// The response to `GetEarlierRanges`. Each range ends with a certificate.
    EarlierRanges(Vec<Range<u64>>),
    /// Requests the calls of transactions whose owed calls the state holds as a digest.
    GetDigestCalls(Vec<TransactionId>),
    /// The response to `GetDigestCalls`, without those that the sender lacks.
    DigestCalls(Vec<TransactionCalls>),
}

impl Message {
    /// Returns the message with its length prefix.
    pub fn to_frame(&self) -> Bytes {
        encode(&(to_wire_length(get_encoded_length(self)), self)).into()
    }

    /// Decodes a frame that includes its length prefix.
    pub fn from_frame(frame: &[u8]) -> Result<Self, DecodeError> {
        decode::<(u32, Self)>(frame).map(|(_, message)| message)
    }
}

/// Returns the frame of [`Message::Blocks`] for blocks that are already encoded.
pub(crate) fn create_blocks_frame(encoded_blocks: &[Bytes]) -> Bytes {
    let prefix = encode(&(BLOCKS_TAG, to_wire_length(encoded_blocks.len())));
    let length = (prefix.len()).saturating_add(encoded_blocks.iter().map(Bytes::len).sum());
    let mut frame = Vec::with_capacity(LENGTH_BYTES.saturating_add(length));
    frame.put_u32_le(to_wire_length(length));
    frame.put_slice(&prefix);
    for block in encoded_blocks {
        frame.put_slice(block);
    }
    frame.into()
}

/// Saturates, so that the receiver refuses a frame of 4 GiB or more as too large.
fn to_wire_length(length: usize) -> u32 {
    u32::try_from(length).unwrap_or(u32::MAX)
}
