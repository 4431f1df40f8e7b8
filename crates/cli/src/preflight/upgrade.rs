//! Compares a new module's ABI with those under which rows and arguments were written.

use std::collections::BTreeSet;

use anyhow::ensure;
use meterchain_abi::{Abi, Incompatibility};
use meterchain_client::{Client, ContractInfo};
use meterchain_types::Name;

use crate::options::Network;

pub async fn check_upgrade(network: &Network, contract: Name, code: &[u8]) -> anyhow::Result<()> {
    network.wait_for_fresh_node().await?;
    let (Some(deployed), Ok(next)) = (
        network.client.find_contract(contract).await?,
        Abi::from_wasm(code),
    ) else {
        return Ok(());
    };
    let changes = list_changes(&network.client, contract, &deployed, &next).await?;
    let lines = BTreeSet::from_iter(changes.iter().map(|change| format!("\n  {change}")));
    ensure!(
        lines.is_empty(),
        "the upgrade of {contract} would reinterpret stored rows or pending arguments:{}\ngive each changed table or action a new name, or use --force if the bytes keep their meaning",
        String::from_iter(lines)
    );
    Ok(())
}

/// Rows outlive their table's declaration, so each item is compared with the latest active version
/// that declared it. A version that is not active yet can still become so, and counts as well.
async fn list_changes(
    client: &Client,
    contract: Name,
    deployed: &ContractInfo,
    next: &Abi,
) -> anyhow::Result<Vec<Incompatibility>> {
    let (mut tables, mut actions) = (
        Vec::from_iter(next.tables()),
        Vec::from_iter(next.actions()),
    );
    let mut changes = Vec::new();
    for version in deployed.versions.iter().rev() {
        if tables.is_empty() && actions.is_empty() {
            break;
        }
        let path = format!(
            "/v1/contracts/{contract}/abi?slot={}",
            version.activation_slot
        );
        let previous: Abi = match client
            .request_with_retries(|node| node.get_json(&path))
            .await
        {
            // That module has no ABI.
            Err(error) if error.code() == Some("not_found") => continue,
            result => result?,
        };
        let is_pending = version.activation_slot > deployed.slot;
        tables.retain(|table| {
            let declared = previous.get_table(&table.name).ok();
            changes.extend(
                declared
                    .iter()
                    .flat_map(|old| old.list_incompatibilities(table)),
            );
            declared.is_none() || is_pending
        });
        actions.retain(|action| {
            let declared = previous.get_action(&action.name).ok();
            changes.extend(
                declared
                    .iter()
                    .flat_map(|old| old.list_incompatibilities(action)),
            );
            declared.is_none() || is_pending
        });
    }
    Ok(changes)
}
