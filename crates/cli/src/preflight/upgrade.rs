//! Compares a new module with those under which rows, events and arguments were written.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bytes::Bytes;
use meterchain_abi::{Abi, Action, Event, Incompatibility, Table};
use meterchain_client::{Client, ContractInfo, OwedCall};
use meterchain_types::{Hash, Name};

use super::indexes::{list_index_defects, list_map_defects};
use super::maps::{has_repeated_key, read_argument_map_types};
use crate::options::Network;

/// One deployment of the contract.
pub(super) struct Deployment {
    /// `None` if the module has none.
    pub abi: Option<Abi>,
    pub is_pending: bool,
    activation_slot: u64,
    code_hash: Hash,
}

impl Deployment {
    pub async fn download_code(&self, client: &Client, contract: Name) -> Result<Bytes> {
        let path = format!(
            "/v1/contracts/{contract}/code?slot={}",
            self.activation_slot
        );
        Ok((client.request_with_retries(|node| node.get_bytes(&path))).await?)
    }
}

pub async fn check_upgrade(network: &Network, contract: Name, code: &[u8]) -> Result<()> {
    network.wait_for_fresh_node().await?;
    let client = &network.client;
    let Some(deployed) = client.find_contract(contract).await? else {
        return Ok(());
    };
    let history = load_history(client, contract, &deployed).await?;
    let Ok(next) = Abi::from_wasm(code) else {
        ensure!(
            history.first().is_none_or(|latest| latest.abi.is_none()),
            "the new module of {contract} has no valid ABI, so the upgrade cannot be checked against the stored rows and events"
        );
        return Ok(());
    };
    let changes = [
        list_changes(
            &history,
            &next,
            Abi::tables,
            |table| &table.name,
            Table::list_incompatibilities,
        ),
        list_changes(
            &history,
            &next,
            Abi::events,
            |event| &event.name,
            Event::list_incompatibilities,
        ),
        list_changes(
            &history,
            &next,
            Abi::actions,
            |action| &action.name,
            |previous, next| {
                [
                    previous.list_incompatibilities(next),
                    previous.list_return_incompatibilities(next),
                ]
                .concat()
            },
        ),
    ];
    let lines = format_lines(changes.iter().flatten());
    ensure!(
        lines.is_empty(),
        "the upgrade of {contract} would reinterpret stored rows, past events, pending arguments or return values:{lines}\ngive each changed table, event or action a new name, or use --force if the bytes keep their meaning"
    );
    let lines = format_lines(list_removed_topics(client, contract, &history, &next).await?);
    ensure!(
        lines.is_empty(),
        "the upgrade of {contract} would remove topics, so streams and searches by them would miss its events:{lines}\nmark each field with #[topic], or use --force"
    );
    check_rows(client, &deployed, &history, &next, code).await?;
    check_owed_calls(client, contract, &history, &next, code).await
}

/// Checks what the previous module wrote or was owed until the activation of `code`.
pub async fn check_activated_upgrade(
    client: &Client,
    deployed: &ContractInfo,
    code: &[u8],
) -> Result<()> {
    let contract = deployed.name;
    let mut history = load_history(client, contract, deployed).await?;
    history.retain(|deployment| !deployment.is_pending);
    let (Ok(next), [active, previous, ..]) = (Abi::from_wasm(code), &history[..]) else {
        return Ok(());
    };
    // A module that is deployed again is active throughout.
    let latest = deployed.versions.last();
    if previous.code_hash == active.code_hash
        || latest.is_some_and(|latest| {
            latest.code_hash == active.code_hash && latest.activation_slot > deployed.slot
        })
    {
        return Ok(());
    }
    let mut before = deployed.clone();
    while before.slot >= active.activation_slot {
        let path = format!("/v1/contracts/{contract}?height={}", before.height - 1);
        before = client
            .request_with_retries(|node| node.get_json(&path))
            .await?;
    }
    // The previous module runs no call after that height.
    before.is_paused = true;
    check_rows(client, &before, &history[1..], &next, code).await?;
    check_owed_calls(client, contract, &history, &next, code).await
}

/// Checks the rows at the height of `deployed`.
async fn check_rows(
    client: &Client,
    deployed: &ContractInfo,
    history: &[Deployment],
    next: &Abi,
    code: &[u8],
) -> Result<()> {
    let contract = deployed.name;
    let lines = format_lines(list_map_defects(client, deployed, history, code).await?);
    ensure!(
        lines.is_empty(),
        "after the upgrade of {contract}, a list with a repeated key would not decode as a map:{lines}\nremove the repeated keys first, or keep the list"
    );
    let lines = format_lines(list_index_defects(client, deployed, history, next, code).await?);
    ensure!(
        lines.is_empty(),
        "after the upgrade of {contract}, an index would not list all rows of its table:{lines}\nto build an index, give it an unused name, deploy with --force, and write each row of its table again"
    );
    Ok(())
}

async fn check_owed_calls(
    client: &Client,
    contract: Name,
    history: &[Deployment],
    next: &Abi,
    code: &[u8],
) -> Result<()> {
    let lines = format_lines(list_unreadable_calls(client, contract, history, next, code).await?);
    ensure!(
        lines.is_empty(),
        "after the upgrade of {contract}, owed calls could not succeed:{lines}\nkeep the arguments of each action until `tx retry` or `tx cancel-owed` has settled its calls, or use --force"
    );
    Ok(())
}

/// Describes the owed calls whose arguments the module before `code` decodes, but `next` does not.
async fn list_unreadable_calls(
    client: &Client,
    contract: Name,
    history: &[Deployment],
    next: &Abi,
    code: &[u8],
) -> Result<Vec<String>> {
    let code_hash = Hash::of_bytes(code);
    let mut activated = history.iter().filter(|deployment| !deployment.is_pending);
    let deployments = [
        activated.clone().next(),
        activated.find(|deployment| deployment.code_hash != code_hash),
    ];
    let [Some(active), Some(previous)] = deployments.map(|deployment| deployment?.abi.as_ref())
    else {
        return Ok(Vec::new());
    };
    let mut new_map_types = read_argument_map_types(code);
    if let Some(deployment) = deployments[1].filter(|_| !new_map_types.is_empty()) {
        let map_types = read_argument_map_types(&deployment.download_code(client, contract).await?);
        new_map_types.retain(|action, args_type| map_types.get(action) != Some(args_type));
    }
    let is_kept = |action: &Action| {
        (next.get_action(&action.name)).is_ok_and(|next| action.is_readable_by(next))
            && !new_map_types.contains_key(&action.name)
    };
    if previous.actions().iter().all(is_kept) {
        return Ok(Vec::new());
    }
    let describe_call = |OwedCall { call, debtor, .. }| {
        let action = call.action.as_str();
        let args = match &call.args {
            Some(args) => (active.encode_args(action, &serde_json::to_value(args).ok()?)).ok()?,
            None => hex::decode(call.args_hex.as_ref()?).ok()?,
        };
        let is_readable = next.decode_args(action, &args).is_ok_and(|args| {
            (new_map_types.get(action)).is_none_or(|args_type| !has_repeated_key(args_type, &args))
        });
        (previous.decode_args(action, &args).is_ok() && !is_readable)
            .then(|| format!("{debtor} owes a call of {action}"))
    };
    Ok((client.list_owed_calls(None, None).await?.into_iter())
        .filter(|owed| owed.call.contract == contract)
        .filter_map(describe_call)
        .collect())
}

/// Compares each event with the versions that [`list_changes`] does. Only a module has the topics.
async fn list_removed_topics(
    client: &Client,
    contract: Name,
    history: &[Deployment],
    next: &Abi,
) -> Result<Vec<String>> {
    let mut event_names =
        BTreeSet::from_iter(next.events().iter().map(|event| event.name.as_str()));
    let mut topics = Vec::new();
    for deployment in history {
        let declares_event = |name: &&str| {
            deployment
                .abi
                .iter()
                .flat_map(Abi::events)
                .any(|event| event.name == *name)
        };
        if !event_names.iter().any(declares_event) {
            continue;
        }
        let previous = Abi::from_wasm(&deployment.download_code(client, contract).await?)?;
        let removed =
            (next.iter_missing_topics(&previous)).filter(|(event, _)| event_names.contains(event));
        topics.extend(removed.map(|(event, field)| format!("{event}.{field}")));
        event_names.retain(|name| deployment.is_pending || !declares_event(name));
    }
    Ok(topics)
}

fn format_lines(items: impl IntoIterator<Item: std::fmt::Display>) -> String {
    String::from_iter(BTreeSet::from_iter(
        items.into_iter().map(|item| format!("\n  {item}")),
    ))
}

/// Returns the deployments, newest first.
async fn load_history(
    client: &Client,
    contract: Name,
    deployed: &ContractInfo,
) -> Result<Vec<Deployment>> {
    let mut history = Vec::new();
    for version in deployed.versions.iter().rev() {
        let path = format!(
            "/v1/contracts/{contract}/abi?slot={}",
            version.activation_slot
        );
        let abi = match client
            .request_with_retries(|node| node.get_json(&path))
            .await
        {
            Err(error) if error.code() == Some("not_found") => None,
            result => Some(result?),
        };
        let is_pending = version.activation_slot > deployed.slot;
        history.push(Deployment {
            abi,
            is_pending,
            activation_slot: version.activation_slot,
            code_hash: version.code_hash,
        });
    }
    Ok(history)
}

/// Data outlives its declaration, so each item is compared with the latest active version that
/// declared it. A version that is not active yet can still become so, and counts as well.
fn list_changes<T>(
    history: &[Deployment],
    next: &Abi,
    list_items: fn(&Abi) -> &[T],
    get_name: fn(&T) -> &String,
    compare_items: fn(&T, &T) -> Vec<Incompatibility>,
) -> Vec<Incompatibility> {
    let mut changes = Vec::new();
    for item in list_items(next) {
        for deployment in history {
            let mut declared = deployment.abi.iter().flat_map(list_items);
            if let Some(previous) = declared.find(|previous| get_name(previous) == get_name(item)) {
                changes.extend(compare_items(previous, item));
                if !deployment.is_pending {
                    break;
                }
            }
        }
    }
    changes
}
