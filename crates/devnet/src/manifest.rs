//! The content of `devnet.json`.

use std::path::PathBuf;

use meterchain_types::Hash;
use serde::{Deserialize, Serialize};

use crate::RegionLayout;
use crate::copy::CopiedBlock;

/// A node listens on consecutive ports: API, relay and consensus. The third is a follower's admin
/// address if there are gateways.
pub(crate) const PORTS_PER_NODE: u16 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub chain_id: Hash,
    /// Whether the nodes have fixed ports on separate hosts, each with its own copy of the directory.
    pub is_distributed: bool,
    pub nodes: Vec<NodeEntry>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub regions: Option<RegionLayout>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy_of: Option<CopiedBlock>,
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    /// A producer of epoch 0.
    Producer,
    /// A node with producer keys that votes once an epoch includes it.
    Standby,
    /// A node that never votes.
    Follower,
    /// A node that serves players from the followers' proofs.
    Gateway,
}

impl Role {
    pub(crate) fn has_producer_keys(self) -> bool {
        matches!(self, Self::Producer | Self::Standby)
    }
}

/// One node of a devnet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    /// `p0…` for producers, `s0…` for standby producers, `f0…` for followers and `g0…` for gateways.
    pub name: String,
    /// The role.
    pub role: Role,
    /// The region, if the devnet has regions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// The URL of the HTTP API.
    pub api_url: String,
    /// The absolute path of the chain data and journals.
    pub data_directory: PathBuf,
    /// The host name or address.
    pub host: String,
    /// The API port. The relay and consensus ports follow it.
    pub api_port: u16,
}

impl NodeEntry {
    /// Returns whether each part of `selector`, such as `east.followers`, is this node's name, its region or
    /// the plural of its role.
    pub(crate) fn matches(&self, selector: &str) -> bool {
        selector.split('.').all(|part| {
            part == self.name
                || self.region.as_deref() == Some(part)
                || part == format!("{}s", self.role)
        })
    }

    pub(crate) fn set_api_port(&mut self, api_port: u16) {
        self.api_port = api_port;
        self.api_url = format!("http://{}:{api_port}", self.host);
    }

    pub(crate) fn relay_port(&self) -> u16 {
        self.api_port + 1
    }

    pub(crate) fn consensus_port(&self) -> u16 {
        self.api_port + 2
    }

    pub(crate) fn get_relay_address(&self) -> String {
        format!("{}:{}", self.host, self.relay_port())
    }
}
