//! The node and its chain.

use std::collections::BTreeMap;

use meterchain_types::{EpochConfig, Hash, Name, Parameters, Producer, PublicKey, decimal};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::schema;

/// The response of `GET /v1/status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// Whether the node is not stale and, if it keeps every block, has fetched those that a snapshot skipped.
    pub ready: bool,
    /// Whether the node's latest final block may be far behind the chain's, or the chain has halted.
    pub stale: bool,
    /// The age of the latest final block, by the node's boot clock.
    pub age_ms: u64,
    /// The id that signatures cover.
    #[schema(value_type = schema::Hash)]
    pub chain_id: Hash,
    /// The number of the latest recovery on the node's branch, or 0.
    #[serde(default)]
    pub incarnation: u32,
    /// The version of the rules for the next block. Release 0.4.0 omits it.
    #[serde(default)]
    pub protocol_version: u32,
    /// The height from which the node has every block.
    pub first_height: u64,
    /// The blocks below `first_height` that it also has, in ascending order. It is omitted if empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_ranges: Vec<HeightRange>,
    /// The height of the latest final block.
    pub final_height: u64,
    /// Its slot.
    pub final_slot: u64,
    /// Its id.
    #[schema(value_type = schema::Hash)]
    pub final_block_id: Hash,
    /// The state root after it.
    #[schema(value_type = schema::Hash)]
    pub state_root: Hash,
    /// The number of transactions in the mempool.
    pub pending_count: u64,
    /// The sum of their `max_cpu_us`.
    #[serde(with = "decimal")]
    #[schema(value_type = schema::Decimal)]
    pub pending_bill_us: u128,
    /// The signing key of a node that is configured as a producer.
    #[schema(value_type = Option<schema::Hash>, required)]
    pub producer_key: Option<PublicKey>,
    /// The newest protocol version that the node implements.
    pub max_protocol_version: u32,
    /// The producers whose next turns this node will skip. Only a voting producer knows them.
    #[schema(required)]
    pub skipped_producers: Option<Vec<SkippedProducer>>,
    /// The consensus ports that a node with a producer key reaches.
    pub reachable_peers: Option<ReachablePeers>,
    /// Whether the node applies no more blocks, because a certificate contradicts its replay or its chain.
    pub has_diverged: bool,
    /// The node's release.
    pub version: String,
    /// Only on a gateway: its followers, in the order of its configuration.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub followers: Option<Vec<FollowerReport>>,
}

/// A follower, as its gateway sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FollowerReport {
    /// Its name, once it has answered.
    pub name: Option<String>,
    /// Whether it carries the gateway's transactions and reads.
    pub is_active: bool,
    /// The highest block that it has proven final.
    pub height: Option<u64>,
    /// Why the gateway cannot use it.
    pub error: Option<String>,
}

/// The result of a node's probes of `producer.peers`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReachablePeers {
    /// The producer key that answers at each address that accepts connections, by the peer's name. It is
    /// null for another program. A peer without a shared network key is absent.
    #[schema(value_type = BTreeMap<String, Option<String>>)]
    pub keys: BTreeMap<String, Option<PublicKey>>,
    /// The probes that a producer has answered, by the peer's name. Release 0.4.0 omits them.
    #[serde(default)]
    pub probes: BTreeMap<String, PeerProbe>,
    /// The active producers of the current epoch, grouped by their round trips. Only they know this.
    #[serde(default)]
    pub regions: Vec<Vec<String>>,
}

/// The timing of the probes of one peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PeerProbe {
    /// The time since the latest one began.
    pub age_ms: u64,
    /// The shortest round trip of the last minute.
    pub round_trip_ms: u64,
}

/// A producer whose turns are being skipped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SkippedProducer {
    /// Its name.
    pub name: String,
    /// `unreachable`, `late_votes` or `failed_turns`.
    pub reason: String,
}

/// How current a node is. It is the data of a stream's `status` event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Freshness {
    /// The height of the latest final block.
    pub height: u64,
    /// Its slot, for the header `Meterchain-Slot`.
    #[serde(skip)]
    pub slot: u64,
    /// The epoch of the next block, for the header `Meterchain-Epoch`.
    #[serde(skip)]
    pub epoch: u64,
    /// The version of the rules for the next block, for the header `Meterchain-Protocol-Version`.
    #[serde(skip)]
    pub protocol_version: u32,
    /// The number of the latest recovery on the node's branch, or 0.
    #[serde(default)]
    pub incarnation: u32,
    /// Whether that block may be far behind the chain's latest, or the chain has halted.
    pub stale: bool,
    /// Its age, by the node's boot clock.
    pub age_ms: u64,
}

/// The response of `GET /health/ready`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Readiness {
    /// Always true, since a node that is not ready answers with an error.
    pub ready: bool,
}

/// The response of `GET /v1/chain`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChainInfo {
    /// The id that signatures cover.
    #[schema(value_type = schema::Hash)]
    pub chain_id: Hash,
    /// The number of the latest recovery on the node's branch, or 0.
    #[serde(default)]
    pub incarnation: u32,
    /// The version of the rules in force.
    pub protocol_version: u32,
    /// The epoch of the next block.
    pub epoch: u64,
    /// The epoch's producers.
    #[schema(value_type = Vec<schema::Producer>)]
    pub producers: Vec<Producer>,
    /// The epoch's parameters.
    pub parameters: ChainParameters,
    /// The epoch that the operator has scheduled.
    #[schema(value_type = Option<schema::Epoch>, required)]
    pub next_epoch: Option<EpochConfig>,
    /// Whether the producers have the keys of deferred draws. Release 0.4.0 omits it.
    #[serde(default)]
    pub has_draw_keys: bool,
    /// Whether the chain allows publicly derivable keys.
    pub is_devnet: bool,
}

/// An epoch's parameters and the protocol's constants.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChainParameters {
    /// The parameters that the operator can change.
    #[serde(flatten)]
    #[schema(value_type = schema::Parameters)]
    pub epoch: Parameters,
    /// The slots in which usage decays to zero.
    pub window_slots: u64,
    /// The factor between `scaled_usage` and microseconds.
    pub precision: u64,
    /// The duration of a slot.
    pub slot_duration_us: u64,
    /// The most slots from now to a transaction's `expiry_slot`.
    pub max_lifetime_slots: u64,
}

/// The response of `GET /v1/producers`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProducerList {
    /// The height that the answer was read at.
    pub height: u64,
    /// The epoch of the next block.
    pub epoch: u64,
    /// The epoch's producers.
    pub producers: Vec<ProducerLiveness>,
}

/// Whether one of n producers made one of the last 2n final blocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProducerLiveness {
    /// The producer's name.
    #[schema(value_type = schema::Name)]
    pub name: Name,
    /// The latest of those blocks that it made.
    #[schema(required)]
    pub last_height: Option<u64>,
    /// Null if the node is stale, or if the producer has not had its turns yet.
    #[schema(required)]
    pub is_live: Option<bool>,
}

impl std::ops::Deref for ChainParameters {
    type Target = Parameters;

    fn deref(&self) -> &Parameters {
        &self.epoch
    }
}

/// Consecutive blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeightRange {
    /// The height of the first.
    pub from_height: u64,
    /// The height of the last.
    pub to_height: u64,
}
