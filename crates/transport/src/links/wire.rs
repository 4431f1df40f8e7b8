//! What the links send, in Borsh. A payload follows its header without a length.

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::{Name, Version};

use super::session::Secret;

/// The first byte of a [`Frame`]. No other message on the same channel starts with it, and a node
/// without links drops the frame as a message of an unknown version.
pub const FRAME_MARKER: u8 = 0xff;

/// A message on the authenticated TCP connection. It follows [`FRAME_MARKER`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Frame {
    /// The handshake, which is repeated for as long as the sender runs.
    Announcement {
        version: Version<1>,
        secret: Secret,
        near_peers: Vec<Name>,
    },
    /// Precedes a message whose datagrams were not acknowledged.
    Resent { id: u64, channel: u8 },
}

/// The contents of a datagram.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Datagram {
    /// Precedes a shard.
    Shard {
        id: u64,
        channel: u8,
        message_bytes: u32,
        index: u16,
    },
    Acknowledgement {
        ids: Vec<u64>,
    },
}
