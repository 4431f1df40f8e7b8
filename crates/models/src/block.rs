//! Final blocks.

use meterchain_types::{Hash, Name, SignedHeader, get_block_time_us};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{SelectedReceipt, schema};

/// A final block without its transactions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BlockHeader {
    /// The height.
    pub height: u64,
    /// The slot.
    pub slot: u64,
    /// The start of the slot, since the Unix epoch.
    pub time_us: u64,
    /// The block id.
    #[schema(value_type = schema::Hash)]
    pub id: Hash,
    /// The id of the previous block.
    #[schema(value_type = schema::Hash)]
    pub parent_id: Hash,
    /// The producer's name.
    #[schema(value_type = schema::Name)]
    pub producer: Name,
    /// The state root after the block.
    #[schema(value_type = schema::Hash)]
    pub state_root: Hash,
    /// The epoch whose parameters apply to the block.
    pub epoch: u64,
    /// The consensus view in that epoch.
    pub view: u64,
    /// The source of the block's random bytes.
    #[schema(value_type = schema::Hash)]
    pub seed: Hash,
}

/// The response of `GET /v1/blocks`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HeaderPage {
    /// The oldest block that the node stores.
    pub first_height: u64,
    /// The node's final height.
    pub final_height: u64,
    /// Consecutive headers.
    pub blocks: Vec<BlockHeader>,
}

/// The response of `GET /v1/blocks/{height}`, and the data of a stream's `block` event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Block {
    /// The header.
    #[serde(flatten)]
    pub header: BlockHeader,
    /// The number of all of the block's transactions.
    pub transaction_count: u64,
    /// The sum of their charges.
    pub charged_us: u64,
    /// The receipts that match the filters. Absent with `receipts=none`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub transactions: Option<Vec<SelectedReceipt>>,
}

impl From<&SignedHeader> for BlockHeader {
    fn from(header: &SignedHeader) -> Self {
        Self {
            height: header.height,
            slot: header.slot,
            time_us: get_block_time_us(header.slot).unwrap_or(u64::MAX),
            id: header.id(),
            parent_id: header.parent_id,
            producer: header.producer,
            state_root: header.state_root,
            epoch: header.epoch,
            view: header.view,
            seed: header.seed(),
        }
    }
}
