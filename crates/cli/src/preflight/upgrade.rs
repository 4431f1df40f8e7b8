//! Compares a new module with those under which rows, events and arguments were written.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use meterchain_abi::{Abi, Action, Event, Incompatibility, Table};
use meterchain_client::{Client, ContractInfo};
use meterchain_types::Name;

use super::indexes::list_index_defects;
use crate::options::Network;

/// One deployment of the contract.
pub(super) struct Deployment {
    /// `None` if the module has none.
    pub abi: Option<Abi>,
    pub is_pending: bool,
}

pub async fn check_upgrade(network: &Network, contract: Name, code: &[u8]) -> Result<()> {
    network.wait_for_fresh_node().await?;
    let client = &network.client;
    let (Some(deployed), Ok(next)) = (client.find_contract(contract).await?, Abi::from_wasm(code))
    else {
        return Ok(());
    };
    let history = load_history(client, contract, &deployed).await?;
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
            Action::list_incompatibilities,
        ),
    ];
    let lines = format_lines(changes.iter().flatten());
    ensure!(
        lines.is_empty(),
        "the upgrade of {contract} would reinterpret stored rows, past events or pending arguments:{lines}\ngive each changed table, event or action a new name, or use --force if the bytes keep their meaning"
    );
    let active_code = match deployed.code_hash {
        Some(_) => {
            let path = format!("/v1/contracts/{contract}/code?slot={}", deployed.slot);
            (client.request_with_retries(|node| node.get_bytes(&path))).await?
        }
        None => Default::default(),
    };
    let lines = format_lines((Abi::from_wasm(&active_code).iter()).flat_map(|active| {
        (next.iter_missing_topics(active)).map(|(event, field)| format!("{event}.{field}"))
    }));
    ensure!(
        lines.is_empty(),
        "the upgrade of {contract} would remove topics, so streams and searches by them would miss its events:{lines}\nmark each field with #[topic], or use --force"
    );
    let lines = format_lines(list_index_defects(client, contract, &history, &next, code).await?);
    ensure!(
        lines.is_empty(),
        "after the upgrade of {contract}, an index would not list all rows of its table:{lines}\nto build an index, give it an unused name, deploy with --force, and write each row of its table again"
    );
    Ok(())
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
        history.push(Deployment { abi, is_pending });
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
