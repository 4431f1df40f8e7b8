//! Gives the history the topics of events.

use std::sync::Arc;

use meterchain_storage::TopicSource;
use meterchain_types::{Event, LocalFault};

use crate::queries::final_head::FinalHead;
use crate::queries::state_source::StateSource;

/// The topics by the deployments in the state of `head`, which keeps all earlier ones.
pub struct HeadTopics {
    pub source: Arc<StateSource>,
    pub head: Arc<FinalHead>,
}

impl TopicSource for HeadTopics {
    fn get_height(&self) -> u64 {
        self.head.chain_state.header.height
    }

    fn list_topics(&self, slot: u64, event: &Event) -> Result<Vec<String>, LocalFault> {
        let abi =
            (self.source.abis).load_receipt_abi(&self.head.chain_state, event.contract, slot)?;
        Ok(abi.map_or_else(Vec::new, |abi| {
            abi.list_topics(event.name.as_str(), &event.data)
        }))
    }
}
