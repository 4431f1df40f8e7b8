//! The part of the chain's state that an action overwrites or was encoded for.
//!
//! If it changes between the preparation of a transaction and its submission, the transaction
//! would silently undo that change.

use anyhow::ensure;
use meterchain_client::ChainInfo;
use meterchain_types::{KeyScope, Name, SystemAction};
use serde_json::{Map, Value, json};

use crate::options::Network;
use crate::submit::Call;

/// Values by name. It is empty for an action that replaces nothing.
pub type ReplacedState = Map<String, Value>;

fn create_state<const N: usize>(entries: [(&str, Value); N]) -> ReplacedState {
    Map::from_iter(entries.map(|(name, value)| (name.to_owned(), value)))
}

/// An epoch's number determines its producers and parameters.
pub fn describe_epochs(chain: &ChainInfo) -> ReplacedState {
    create_state([
        ("epoch", json!(chain.epoch)),
        ("next_epoch", json!(chain.next_epoch)),
    ])
}

pub async fn read_replaced_state(network: &Network, call: &Call) -> anyhow::Result<ReplacedState> {
    if call.contract != Name::SYSTEM {
        let abi = network.get_abi(call.contract).await?;
        let signature = abi.get_action(call.action.as_str())?.format_signature();
        return Ok(create_state([("arguments", signature.into())]));
    }
    Ok(match call.decode_system_action() {
        Some(SystemAction::ScheduleEpoch { .. } | SystemAction::ChangeEpoch { .. }) => {
            describe_epochs(&network.client.get_chain().await?)
        }
        Some(SystemAction::SetKeys { account, .. }) => read_full_keys(network, account).await?,
        Some(SystemAction::AddKey { .. } | SystemAction::RemoveKey { .. }) => {
            read_full_keys(network, call.sender).await?
        }
        Some(SystemAction::SetAllowance { account, .. }) => {
            let allowance_us = network.get_account(account).await?.cpu.allowance_us;
            create_state([("allowance_us", allowance_us.to_string().into())])
        }
        Some(SystemAction::SetQuota { account, .. }) => {
            let quota_bytes = network.get_account(account).await?.storage_quota_bytes;
            create_state([("storage_quota_bytes", quota_bytes.to_string().into())])
        }
        Some(SystemAction::SetDeployPermission { account, .. }) => create_state([(
            "can_deploy",
            network.get_account(account).await?.can_deploy.into(),
        )]),
        Some(SystemAction::Deploy { .. }) => {
            let contract = network.client.find_contract(call.sender).await?;
            let latest = contract.and_then(|mut contract| contract.versions.pop());
            create_state([("code_hash", json!(latest.map(|version| version.code_hash)))])
        }
        Some(SystemAction::SetRole { account, .. }) => {
            let role = network.get_account(account).await?.role;
            create_state([("role", json!(role.map(|role| role.rights)))])
        }
        Some(SystemAction::SetBanned { account, .. }) => create_state([(
            "is_banned",
            network.get_account(account).await?.is_banned.into(),
        )]),
        Some(SystemAction::SetPaused { contract, .. }) => {
            let contract = network.client.find_contract(contract).await?;
            create_state([(
                "is_paused",
                json!(contract.map(|contract| contract.is_paused)),
            )])
        }
        Some(SystemAction::SetSponsorship { .. }) => {
            let sponsorship = network.get_account(call.sender).await?.sponsorship;
            create_state([("sponsorship", json!(sponsorship))])
        }
        _ => ReplacedState::new(),
    })
}

/// Session keys come and go without affecting who controls the account.
async fn read_full_keys(network: &Network, name: Name) -> anyhow::Result<ReplacedState> {
    let account = network.get_account(name).await?;
    let full_keys = account
        .keys
        .iter()
        .filter(|key| key.scope == KeyScope::Full);
    Ok(create_state([
        (
            "full_keys",
            full_keys.map(|key| json!(key.public_key)).collect(),
        ),
        ("threshold", account.threshold.into()),
    ]))
}

/// Fails unless the state that `call` replaces is still `expected`.
pub async fn check_unchanged(
    network: &Network,
    call: &Call,
    expected: &ReplacedState,
) -> anyhow::Result<()> {
    network.wait_for_fresh_node().await?;
    for (name, actual) in read_replaced_state(network, call).await? {
        let expected = expected.get(&name);
        ensure!(
            expected == Some(&actual),
            "the transaction is stale: {name} was {} when it was prepared, and is {actual} now; prepare it again",
            expected.map_or("not recorded".to_owned(), Value::to_string)
        );
    }
    Ok(())
}
