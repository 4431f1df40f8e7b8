//! Compares a new module with those under which rows, events and arguments were written.

use anyhow::Result;
use meterchain_abi::{Abi, Action, Table, Type};
use meterchain_client::{Client, ContractInfo, OwedCall};
use meterchain_sdk::{ContractError, SdkError};
use meterchain_types::Name;
use serde_json::{Value, json};
use wasmparser::{Parser, Payload};

use super::deployments::{Deployment, list_predecessors, load_history};
use super::maps::{check_stored_maps, has_repeated_key, read_argument_map_types};
use super::overrides::{ChangeKind, Findings, Overrides};
use super::reused_identities::check_identities;
use super::tickets::{ActionChanges, check_tickets};
use crate::options::Network;

pub async fn check_upgrade(
    network: &Network,
    contract: Name,
    code: &[u8],
    overrides: &Overrides,
) -> Result<()> {
    network.wait_for_fresh_node().await?;
    let (client, mut findings) = (&network.client, Findings::default());
    let Some(deployed) = client.find_contract(contract).await? else {
        return Ok(());
    };
    let history = load_history(client, &deployed).await?;
    let Ok(next) = Abi::from_wasm(code) else {
        if history.first().is_some_and(|latest| latest.abi.is_some()) {
            findings.add(
                ChangeKind::MissingAbi,
                contract,
                ["the new module has no valid ABI"],
            );
        }
        return findings.check(contract, overrides);
    };
    check_identities(&history, &next)?;
    if has_undeclared_indexes(code) && history.iter().take(1).any(|latest| latest.code != code) {
        let description = "the module's SDK does not declare its indexes";
        findings.add(ChangeKind::UncheckedIndexes, contract, [description]);
    }
    compare_tables(&history, &next, code, &mut findings);
    compare_events(&history, &next, &mut findings);
    compare_actions(&history, &next, &mut findings);
    check_stored_maps(client, &deployed, &history, code, &mut findings).await?;
    check_pending_calls(client, &deployed, &history, &next, code, &mut findings).await?;
    findings.check(contract, overrides)
}

/// Checks what the previous module wrote or was owed until the activation of `code`.
pub async fn check_activated_upgrade(
    client: &Client,
    deployed: &ContractInfo,
    code: &[u8],
    overrides: &Overrides,
) -> Result<()> {
    let (contract, mut findings) = (deployed.name, Findings::default());
    let mut history = load_history(client, deployed).await?;
    // A module that is deployed again is active throughout.
    let is_deployed_again = history
        .first()
        .is_some_and(|latest| latest.is_pending && latest.code == code);
    history.retain(|deployment| !deployment.is_pending);
    let (Ok(next), [active, previous, ..]) = (Abi::from_wasm(code), &history[..]) else {
        return Ok(());
    };
    if is_deployed_again || previous.code == active.code {
        return Ok(());
    }
    let mut before = deployed.clone();
    while before.slot >= active.activation_slot {
        let path = format!("/v1/contracts/{contract}?height={}", before.height - 1);
        before = client
            .request_with_retries(|node| node.get_json(&path))
            .await?;
    }
    check_stored_maps(client, &before, &history[1..], code, &mut findings).await?;
    check_pending_calls(client, deployed, &history, &next, code, &mut findings).await?;
    findings.check(contract, overrides)
}

/// Returns whether the module has an `IndexedTable` of an SDK before 0.5.0.
fn has_undeclared_indexes(code: &[u8]) -> bool {
    Parser::new(0).parse_all(code).any(|payload| match payload {
        Ok(Payload::ExportSection(exports)) => (exports.into_iter().flatten())
            .any(|export| export.name.starts_with("index entries of ")),
        _ => false,
    })
}

fn imports_function(code: &[u8], name: &str) -> bool {
    Parser::new(0).parse_all(code).any(|payload| match payload {
        Ok(Payload::ImportSection(imports)) => {
            (imports.into_imports().flatten()).any(|import| import.name == name)
        }
        _ => false,
    })
}

/// The SDK has this error since the release in which every table needs `#[table]`.
fn may_have_undeclared_tables(deployment: &Deployment) -> bool {
    let has_error = |error: SdkError| {
        (deployment.abi.as_ref()).is_some_and(|abi| abi.get_error_name(error.get_code()).is_some())
    };
    has_error(SdkError::InvalidRow) && !has_error(SdkError::RowInUse)
}

fn may_be_undeclared_index(table: &Table, code: &[u8]) -> bool {
    table.value == Type::Unit && has_undeclared_indexes(code)
}

/// An index may change in any way, because its build removes what it does not expect. So a table
/// and an index must not take each other's name.
fn compare_tables(history: &[Deployment], next: &Abi, code: &[u8], findings: &mut Findings) {
    let table_names = next.tables().iter().map(|table| &table.name);
    for name in table_names.chain(next.indexes().iter().map(|index| &index.name)) {
        let find_declaration = |abi| {
            let (table, index) = (Abi::get_table(abi, name).ok(), Abi::find_index(abi, name));
            (table.is_some() || index.is_some()).then_some(table.filter(|_| index.is_none()))
        };
        let predecessors = list_predecessors(history, find_declaration);
        if predecessors.is_empty()
            && next.get_table(name).is_ok_and(Table::is_hashed)
            && history.iter().any(may_have_undeclared_tables)
        {
            let description = format!(
                "table {name} is hashed, so it lacks any rows that an SDK before 0.5.0 wrote without #[table]"
            );
            findings.add(ChangeKind::Table, name, [description]);
        }
        for (deployment, previous) in predecessors {
            let table = next
                .get_table(name)
                .ok()
                .filter(|_| next.find_index(name).is_none());
            match (previous, table) {
                (Some(previous), Some(table)) => {
                    findings.add(
                        ChangeKind::Table,
                        name,
                        previous.list_incompatibilities(table),
                    );
                }
                (Some(previous), None) => {
                    if !may_be_undeclared_index(previous, &deployment.code) {
                        let description =
                            format!("table {name} became an index, whose build removes its rows");
                        findings.add(ChangeKind::Table, name, [description]);
                    }
                }
                (None, Some(table)) if !may_be_undeclared_index(table, code) => {
                    let description =
                        format!("index {name} became a table, which has its entries as rows");
                    findings.add(ChangeKind::Table, name, [description]);
                }
                (None, _) => {}
            }
        }
    }
}

fn compare_events(history: &[Deployment], next: &Abi, findings: &mut Findings) {
    for event in next.events() {
        let name = &event.name;
        let find_event = |abi| {
            Some((
                abi,
                Abi::events(abi).iter().find(|event| event.name == *name)?,
            ))
        };
        for (_, (abi, previous)) in list_predecessors(history, find_event) {
            findings.add(
                ChangeKind::Event,
                name,
                previous.list_incompatibilities(event),
            );
            for (_, field) in next
                .iter_missing_topics(abi)
                .filter(|(event, _)| event == name)
            {
                let description = format!("{name}.{field} is no longer a topic");
                findings.add(
                    ChangeKind::Topic,
                    format_args!("{name}.{field}"),
                    [description],
                );
            }
        }
    }
}

fn compare_actions(history: &[Deployment], next: &Abi, findings: &mut Findings) {
    for action in next.actions() {
        let name = &action.name;
        for (_, previous) in list_predecessors(history, |abi| abi.get_action(name).ok()) {
            findings.add(
                ChangeKind::Action,
                name,
                previous.list_incompatibilities(action),
            );
            findings.add(
                ChangeKind::ReturnValue,
                name,
                previous.list_return_incompatibilities(action),
            );
        }
    }
}

/// Finds the tickets, the owed and the scheduled calls whose arguments the module before `code` decodes, but `next` does not.
async fn check_pending_calls(
    client: &Client,
    deployed: &ContractInfo,
    history: &[Deployment],
    next: &Abi,
    code: &[u8],
    findings: &mut Findings,
) -> Result<()> {
    let contract = deployed.name;
    let mut activated = history.iter().filter(|deployment| !deployment.is_pending);
    let deployments = [
        activated.clone().next(),
        activated.find(|deployment| deployment.code != code),
    ];
    let [Some(active), Some(previous)] = deployments.map(|deployment| deployment?.abi.as_ref())
    else {
        return Ok(());
    };
    let mut new_map_types = read_argument_map_types(code);
    if let Some(deployment) = deployments[1] {
        let map_types = read_argument_map_types(&deployment.code);
        new_map_types.retain(|action, args_type| map_types.get(action) != Some(args_type));
    }
    let is_kept = |action: &Action| {
        (next.get_action(&action.name)).is_ok_and(|next| action.is_readable_by(next))
            && !new_map_types.contains_key(&action.name)
    };
    let changed_actions = previous.actions().iter().filter(|action| !is_kept(action));
    let is_broken = |action: &str, args: Value, args_hex: &Option<String>| {
        let args = match args_hex {
            Some(args_hex) => hex::decode(args_hex).ok(),
            None => active.encode_args(action, &args).ok(),
        };
        let Some(args) = args else {
            return false;
        };
        let is_readable = next.decode_args(action, &args).is_ok_and(|args| {
            (new_map_types.get(action)).is_none_or(|args_type| !has_repeated_key(args_type, &args))
        });
        previous.decode_args(action, &args).is_ok() && !is_readable
    };
    if (history.iter()).any(|deployment| imports_function(&deployment.code, "defer_draw")) {
        let changes = ActionChanges {
            changed_actions: Vec::from_iter(changed_actions.clone().map(|action| &*action.name)),
            is_broken: &|ticket| {
                is_broken(ticket.action.as_str(), json!(ticket.args), &ticket.args_hex)
            },
            is_activated: deployments[0].is_some_and(|active| active.code == code),
        };
        check_tickets(client, deployed, changes, findings).await?;
    }
    if changed_actions.count() == 0 {
        return Ok(());
    }
    for OwedCall { call, debtor, .. } in client.list_owed_calls(None, None).await? {
        let action = call.action;
        if call.contract == contract && is_broken(action.as_str(), json!(call.args), &call.args_hex)
        {
            let description = format!("{debtor} owes a call of {action}");
            findings.add(ChangeKind::OwedCalls, action, [description]);
        }
    }
    // Nodes of release 0.4.0 lack the route, but a module for their chains cannot schedule.
    if !history
        .iter()
        .any(|deployment| imports_function(&deployment.code, "schedule_call"))
    {
        return Ok(());
    }
    for call in (client.list_scheduled_calls(contract, usize::MAX).await?).calls {
        let action = call.action;
        if is_broken(action.as_str(), json!(call.args), &call.args_hex) {
            let description = format!("a call of {action} is scheduled");
            findings.add(ChangeKind::ScheduledCalls, action, [description]);
        }
    }
    Ok(())
}
