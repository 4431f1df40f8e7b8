//! The latest final block and the state after it.

use std::sync::Arc;
use std::time::Duration;

use meterchain_models::Freshness;
use meterchain_types::{Lineage, Refusal};
use serde_json::json;

use crate::error::{ApiError, ApiResult};
use crate::health::{BootTime, NodeHealth, SyncReport};
use crate::queries::head_state::HeadState;

/// What the API answers from.
#[derive(Clone)]
pub struct FinalHead {
    pub chain_state: HeadState,
    /// The recoveries on the node's branch.
    pub lineage: Lineage,
    pub report: SyncReport,
    /// How often the head has moved to a block that is not its child. After each such snapshot
    /// installation, earlier heights can have other blocks.
    pub generation: u64,
    /// When a node without delay would have received the block.
    pub due_time: BootTime,
    /// The age beyond which the head is stale.
    pub max_age: Duration,
    pub read_boot_time: Arc<dyn Fn() -> BootTime + Send + Sync>,
}

impl FinalHead {
    pub fn get_health(&self) -> NodeHealth {
        let age = (self.read_boot_time)().saturating_sub(self.due_time);
        NodeHealth::compute(self.report.phase, age, self.max_age)
    }

    pub fn get_freshness(&self) -> Freshness {
        let health = self.get_health();
        Freshness {
            height: self.chain_state.header.height,
            slot: self.chain_state.header.slot,
            epoch: self.chain_state.epoch.epoch,
            protocol_version: self.chain_state.epoch.protocol_version,
            incarnation: self.get_incarnation(),
            stale: health.is_stale,
            age_ms: health.age.as_millis() as u64,
        }
    }

    pub fn get_incarnation(&self) -> u32 {
        self.lineage.get_current().number
    }

    pub fn is_stale(&self) -> bool {
        self.get_health().is_stale
    }

    pub fn check_fresh(&self) -> ApiResult<()> {
        self.check_freshness(false).map(drop)
    }

    /// Returns the freshness, which is stale only if `allows_stale`.
    pub fn check_freshness(&self, allows_stale: bool) -> ApiResult<Freshness> {
        let freshness = self.get_freshness();
        match freshness.stale && !allows_stale {
            true => Err(ApiError::from(Refusal::NotReady {}).with_details(json!(freshness))),
            false => Ok(freshness),
        }
    }

    pub fn check_caught_up(&self) -> Result<(), Refusal> {
        (self.get_health().has_caught_up.then_some(())).ok_or(Refusal::NotReady {})
    }
}
