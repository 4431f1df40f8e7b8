//! Finds the periods in which a search by topic misses events, because the deployment that emitted
//! them lacks a topic that its contract otherwise has.

use std::ops::Range;
use std::sync::Arc;

use ahash::HashMap;
use axum::http::StatusCode;
use meterchain_abi::Abi;
use meterchain_chain::records::read_contract;
use meterchain_state::StateReader;
use meterchain_types::state_key::CONTRACT_PREFIX;
use meterchain_types::{
    ContractRecord, ContractVersion, LocalFault, Name, decode, get_block_time_us,
};
use parking_lot::Mutex;
use serde_json::json;

use crate::error::{ApiError, ApiResult};
use crate::queries::abi_cache::AbiCache;
use crate::queries::head_state::HeadState;

/// Keeps each contract's periods until its next deployment is activated.
#[derive(Default)]
pub struct TopicCoverageCache(Mutex<HashMap<Name, Arc<ContractPeriods>>>);

struct ContractPeriods {
    contract: Name,
    activated_versions: Vec<ContractVersion>,
    periods: Vec<Period>,
}

/// The slots in which one deployment was active. Those of the active one end at `u64::MAX`.
struct Period {
    slots: Range<u64>,
    has_topics: bool,
    /// `None` for the deployments that the state has dropped.
    missing_topics: Option<Vec<MissingTopic>>,
}

struct MissingTopic {
    event: String,
    field: String,
    /// Whether the active deployment has it.
    is_active: bool,
}

/// The periods of the contracts that a filter selects.
pub struct TopicCoverage {
    contracts: Vec<Arc<ContractPeriods>>,
    event: Option<Name>,
}

/// A period that a search misses.
pub struct TopicGap<'a> {
    contract: Name,
    pub slots: Range<u64>,
    topic: Option<&'a MissingTopic>,
}

impl TopicCoverage {
    pub fn load(
        cache: &TopicCoverageCache,
        abi_cache: &AbiCache,
        state: &HeadState,
        contract: Option<Name>,
        event: Option<Name>,
    ) -> Result<Self, LocalFault> {
        let names = contract.map_or_else(|| list_contracts(state), |name| Ok(vec![name]))?;
        let contracts = (names.into_iter())
            .map(|name| load_periods(cache, abi_cache, state, name))
            .collect::<Result<_, _>>()?;
        Ok(Self { contracts, event })
    }

    /// Fails if a search of `slots` misses a topic of any deployment, or can find nothing.
    pub fn check_range(&self, slots: &Range<u64>) -> ApiResult<()> {
        let has_topics = self.iter_periods().any(|(_, period)| {
            period.has_topics
                && (period.slots.end == u64::MAX || ranges_overlap(&period.slots, slots))
        });
        if !has_topics {
            return Err(create_error(
                "no selected contract declares a topic in this range, so the result would be empty; search without a topic",
            ));
        }
        (self.find_latest_gap(slots, |_| true)).map_or(Ok(()), |gap| Err(gap.into()))
    }

    /// Returns the latest period within `slots` that lacks a topic of an active deployment.
    pub fn find_gap_in_active_topics(&self, slots: &Range<u64>) -> Option<TopicGap<'_>> {
        self.find_latest_gap(slots, |topic| topic.is_active)
    }

    fn find_latest_gap(
        &self,
        slots: &Range<u64>,
        is_required: impl Fn(&MissingTopic) -> bool,
    ) -> Option<TopicGap<'_>> {
        let is_selected = |topic: &&MissingTopic| {
            is_required(topic) && self.event.is_none_or(|name| name.as_str() == topic.event)
        };
        let periods = self
            .iter_periods()
            .filter(|(_, period)| ranges_overlap(&period.slots, slots));
        let gaps = periods.filter_map(|(contract, period)| {
            let topic = match &period.missing_topics {
                Some(topics) => Some(topics.iter().find(is_selected)?),
                None => None,
            };
            Some(TopicGap {
                contract,
                slots: period.slots.clone(),
                topic,
            })
        });
        gaps.max_by_key(|gap| gap.slots.end)
    }

    fn iter_periods(&self) -> impl Iterator<Item = (Name, &Period)> {
        (self.contracts.iter())
            .flat_map(|entry| entry.periods.iter().map(|period| (entry.contract, period)))
    }
}

impl From<TopicGap<'_>> for ApiError {
    fn from(
        TopicGap {
            contract,
            slots,
            topic,
        }: TopicGap<'_>,
    ) -> Self {
        let [from_time_us, to_time_us] = [slots.start, slots.end].map(get_block_time_us);
        let period = match to_time_us {
            Some(_) => format!("from slot {} until slot {}", slots.start, slots.end),
            None => format!("since slot {}", slots.start),
        };
        let cause = match topic {
            Some(MissingTopic { event, field, .. }) => {
                format!("the field {field} of the event {event} of {contract} is not a topic")
            }
            None => format!(
                "the topics of {contract} are unknown, because only its latest {} deployments are kept",
                ContractRecord::MAX_VERSIONS
            ),
        };
        create_error(format!(
            "{period}, {cause}, so the result would be incomplete; select another range, or search without a topic"
        ))
        .with_details(json!({
            "contract": contract,
            "from_time_us": from_time_us,
            "to_time_us": to_time_us,
        }))
    }
}

fn create_error(message: impl ToString) -> ApiError {
    ApiError::new(StatusCode::GONE, "history_unavailable", message)
}

fn ranges_overlap(left: &Range<u64>, right: &Range<u64>) -> bool {
    left.start.max(right.start) < left.end.min(right.end)
}

/// Only the accounts that the operator permits can deploy, so there are few.
fn list_contracts(state: &HeadState) -> Result<Vec<Name>, LocalFault> {
    let records = state.state.scan(&[CONTRACT_PREFIX], None, usize::MAX)?;
    let names = records.iter().map(|(key, _)| decode::<(u8, Name)>(key));
    Ok(Vec::from_iter(names.flatten().map(|(_, name)| name)))
}

fn load_periods(
    cache: &TopicCoverageCache,
    abi_cache: &AbiCache,
    state: &HeadState,
    contract: Name,
) -> Result<Arc<ContractPeriods>, LocalFault> {
    let mut versions = read_contract(&state.state, &contract)?
        .unwrap_or_default()
        .versions;
    let is_full = versions.len() >= ContractRecord::MAX_VERSIONS;
    versions.retain(|version| version.activation_slot <= state.header.slot);
    let cache = &cache.0;
    if let Some(cached) = cache.lock().get(&contract)
        && cached.activated_versions == versions
    {
        return Ok(cached.clone());
    }
    let mut abis = HashMap::default();
    for ContractVersion { code_hash, .. } in &versions {
        if let Ok(abi) = abi_cache.load_abi(&state.state, code_hash)? {
            abis.insert(*code_hash, abi);
        }
    }
    let active_abi = versions
        .last()
        .and_then(|version| abis.get(&version.code_hash));
    let (mut periods, mut end_slot) = (Vec::new(), u64::MAX);
    for version in versions.iter().rev() {
        periods.extend(abis.get(&version.code_hash).map(|abi| Period {
            slots: version.activation_slot..end_slot,
            has_topics: abi.has_topics(),
            missing_topics: Some(list_missing_topics(abi, active_abi, abis.values())),
        }));
        end_slot = version.activation_slot;
    }
    periods.extend(is_full.then_some(Period {
        slots: 0..end_slot,
        has_topics: true,
        missing_topics: None,
    }));
    let periods = Arc::new(ContractPeriods {
        contract,
        activated_versions: versions,
        periods,
    });
    cache.lock().insert(contract, periods.clone());
    Ok(periods)
}

/// Returns one missing topic for each event of `abi` that has any, preferably one of `active_abi`.
fn list_missing_topics<'a>(
    abi: &Abi,
    active_abi: Option<&'a Arc<Abi>>,
    all_abis: impl Iterator<Item = &'a Arc<Abi>>,
) -> Vec<MissingTopic> {
    let mut topics: Vec<MissingTopic> = Vec::new();
    let others = (active_abi.map(|other| (other, true)).into_iter())
        .chain(all_abis.map(|other| (other, false)));
    for (other, is_active) in others {
        for (event, field) in abi.iter_missing_topics(other) {
            if topics.iter().all(|topic| topic.event != event) {
                topics.push(MissingTopic {
                    event: event.to_owned(),
                    field: field.to_owned(),
                    is_active,
                });
            }
        }
    }
    topics
}
