//! Gives the history the topics of events.

use std::sync::Arc;

use axum::http::StatusCode;
use meterchain_chain::records::read_contract;
use meterchain_state::StateReader;
use meterchain_storage::{HistoryFilter, TopicSource};
use meterchain_types::state_key::CONTRACT_PREFIX;
use meterchain_types::{Event, LocalFault, Name, decode, get_block_time_us};
use serde_json::json;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::final_head::FinalHead;

/// The topics by the deployments in the state of `head`, which keeps all earlier ones.
pub struct HeadTopics {
    pub context: Arc<Context>,
    pub head: Arc<FinalHead>,
}

impl HeadTopics {
    /// Fails if a search by topic would miss events in the slots of `filter`, because the deployment
    /// that emitted them lacks a topic of the active deployment or of another one in those slots.
    pub fn check_declarations(&self, filter: &HistoryFilter) -> ApiResult<()> {
        let head = &self.head.chain_state;
        let create_error =
            |message| ApiError::new(StatusCode::GONE, "history_unavailable", message);
        let mut has_topics = false;
        for contract in self.list_contracts(filter)? {
            let record = read_contract(&head.state, &contract)?;
            let versions = record.map(|record| record.versions).unwrap_or_default();
            let mut versions = versions.iter().rev();
            let (mut deployments, mut end_slot) = (Vec::new(), u64::MAX);
            while end_slot > filter.slots.start
                && let Some(version) =
                    versions.find(|version| version.activation_slot <= head.header.slot)
            {
                let is_searched = version.activation_slot < filter.slots.end;
                if (is_searched || end_slot == u64::MAX)
                    && let Ok(abi) =
                        (self.context.abis).load_abi(&head.state, &version.code_hash)?
                {
                    has_topics |= abi.has_topics();
                    deployments.push((
                        abi,
                        is_searched.then_some(version.activation_slot..end_slot),
                    ));
                }
                end_slot = version.activation_slot;
            }
            for (abi, slots) in &deployments {
                let missing = (deployments.iter())
                    .flat_map(|(other, _)| abi.iter_missing_topics(other))
                    .find(|(event, _)| filter.event.is_none_or(|name| name.as_str() == *event));
                if let (Some(slots), Some((event, field))) = (slots, missing) {
                    let [from_time_us, to_time_us] =
                        [slots.start, slots.end].map(get_block_time_us);
                    let period = match to_time_us {
                        Some(_) => format!("from slot {} until slot {}", slots.start, slots.end),
                        None => format!("since slot {}", slots.start),
                    };
                    let error = create_error(format!(
                        "{period}, the field {field} of the event {event} of {contract} is not a topic, so the result would be incomplete; select another range, or search without a topic"
                    ));
                    return Err(error.with_details(json!({
                        "contract": contract,
                        "from_time_us": from_time_us,
                        "to_time_us": to_time_us,
                    })));
                }
            }
        }
        match has_topics {
            true => Ok(()),
            false => Err(create_error(
                "no selected contract declares a topic in this range, so the result would be empty; search without a topic".to_owned(),
            )),
        }
    }

    fn list_contracts(&self, filter: &HistoryFilter) -> Result<Vec<Name>, LocalFault> {
        if let Some(contract) = filter.contract {
            return Ok(vec![contract]);
        }
        // Only the accounts that the operator permits can deploy, so there are few.
        let records = (self.head.chain_state.state).scan(&[CONTRACT_PREFIX], None, usize::MAX)?;
        let names = records.iter().map(|(key, _)| decode::<(u8, Name)>(key));
        Ok(Vec::from_iter(names.flatten().map(|(_, name)| name)))
    }
}

impl TopicSource for HeadTopics {
    fn get_height(&self) -> u64 {
        self.head.chain_state.header.height
    }

    fn list_topics(&self, slot: u64, event: &Event) -> Result<Vec<String>, LocalFault> {
        let abi =
            (self.context.abis).load_receipt_abi(&self.head.chain_state, event.contract, slot)?;
        Ok(abi.map_or_else(Vec::new, |abi| {
            abi.list_topics(event.name.as_str(), &event.data)
        }))
    }
}
