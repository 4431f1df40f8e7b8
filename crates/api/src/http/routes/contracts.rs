//! Contracts and their ABIs.

use axum::response::Response;
use meterchain_chain::records::{read_code, read_contract, read_draw_limit, read_storage_usage};
use meterchain_models::{ContractInfo, ContractPage, ContractVersions, Deployment, schema};
use meterchain_state::StateReader;
use meterchain_types::{ContractRecord, Name, decode, state_key};
use serde::Deserialize;
use utoipa::IntoParams;

use super::accounts::load_account;
use super::openapi::Binary;
use crate::error::{ApiError, ApiResult};
use crate::http::extract::{PageLimit, Path, Query};
use crate::http::pinned_state::read_pinned;
use crate::http::request_scope::RequestScope;
use crate::payload::Payload;
use crate::queries::abi_cache::find_active_code_hash;

const WASM: &str = "application/wasm";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ContractRange {
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<schema::Name>)]
    cursor: Option<Name>,
    #[serde(default)]
    #[param(value_type = Option<u32>, minimum = 1, maximum = 1000)]
    limit: PageLimit,
}

/// The contracts and their deployments
#[utoipa::path(
    get,
    path = "/v1/contracts",
    operation_id = "listContracts",
    params(ContractRange),
    responses((status = OK, body = ContractPage))
)]
pub async fn list_contracts(
    scope: RequestScope,
    Query(range): Query<ContractRange>,
) -> ApiResult<Response> {
    /// A page ends early once it has this many deployments.
    const MAX_VERSION_COUNT: usize = 4_096;
    scope.head.check_caught_up()?;
    let read = move |scope: &RequestScope| {
        let state = &scope.head.chain_state.state;
        let (mut contracts, mut version_count) = (Vec::new(), 0);
        let mut next_cursor = range.cursor;
        while contracts.len() < range.limit.0 && version_count < MAX_VERSION_COUNT {
            let after = next_cursor.take().map(|name| state_key::contract(&name));
            let mut entries = state.scan(&[state_key::CONTRACT_PREFIX], after.as_deref(), 1)?;
            let Some((key, value)) = entries.pop() else {
                break;
            };
            let name = decode(&key[1..]).map_err(ApiError::internal)?;
            let versions = list_deployments(&decode(&value).map_err(ApiError::internal)?);
            version_count += versions.len();
            contracts.push(ContractVersions { name, versions });
            next_cursor = Some(name);
        }
        Ok(ContractPage {
            height: scope.get_height(),
            next_cursor,
            contracts,
        })
    };
    scope.read_json(read).await
}

fn list_deployments(record: &ContractRecord) -> Vec<Deployment> {
    Vec::from_iter(record.versions.iter().map(|version| Deployment {
        activation_slot: version.activation_slot,
        code_hash: version.code_hash,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ContractOptions {
    /// Read the state after this block, which must be one of the last ten minutes.
    height: Option<u64>,
}

/// A contract's deployments and storage use
#[utoipa::path(
    get,
    path = "/v1/contracts/{name}",
    operation_id = "getContract",
    params(("name" = schema::Name, Path, example = "arcade"), ContractOptions),
    responses((status = OK, body = ContractInfo))
)]
pub async fn get_contract(
    scope: RequestScope,
    Path(name): Path<Name>,
    Query(options): Query<ContractOptions>,
) -> ApiResult<Response> {
    let scope = scope.wait_for_state(options.height).await?;
    scope
        .read_json(move |scope| describe_contract(scope, name, options.height))
        .await
}

fn describe_contract(
    scope: &RequestScope,
    name: Name,
    height: Option<u64>,
) -> ApiResult<ContractInfo> {
    let pinned = scope.pin_state(height)?;
    let record = read_pinned!(scope, pinned, |state| read_contract(state, &name))?
        .ok_or_else(|| ApiError::unknown_contract(name))?;
    Ok(ContractInfo {
        name,
        height: pinned.height,
        slot: pinned.slot,
        code_hash: record
            .get_active_version(pinned.slot)
            .map(|version| version.code_hash),
        versions: list_deployments(&record),
        is_paused: record.is_paused,
        draw_limit_fuel: read_pinned!(scope, pinned, |state| read_draw_limit(state, &name))?
            .map(|fuel| fuel.to_string()),
        storage_used_bytes: read_pinned!(scope, pinned, |state| read_storage_usage(state, &name))?,
        storage_quota_bytes: load_account(scope, &pinned, name)?.storage_quota_bytes,
    })
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VersionSelector {
    /// Select the deployment that is active in this slot. The default is the final slot.
    slot: Option<u64>,
}

/// A contract's ABI, in the form that `docs/reference/abi.md` specifies
#[utoipa::path(
    get,
    path = "/v1/contracts/{name}/abi",
    operation_id = "getAbi",
    params(("name" = schema::Name, Path, example = "arcade"), VersionSelector),
    responses((status = OK, body = std::collections::BTreeMap<String, Value>))
)]
pub async fn get_abi(
    scope: RequestScope,
    Path(name): Path<Name>,
    Query(version): Query<VersionSelector>,
) -> ApiResult<Response> {
    scope.head.check_caught_up()?;
    let read = move |scope: &RequestScope| {
        let head = &scope.head.chain_state;
        scope.context.source.abis.load_active_abi(
            &head.state,
            name,
            version.slot.unwrap_or(head.header.slot),
        )
    };
    scope.read_json(read).await
}

/// A contract's module
#[utoipa::path(
    get,
    path = "/v1/contracts/{name}/code",
    operation_id = "getCode",
    params(("name" = schema::Name, Path, example = "arcade"), VersionSelector),
    // Some generators know only the generic binary type.
    responses((status = OK, content((inline(Binary) = "application/wasm"), (inline(Binary) = "application/octet-stream"))))
)]
pub async fn get_code(
    scope: RequestScope,
    Path(name): Path<Name>,
    Query(version): Query<VersionSelector>,
) -> ApiResult<Response> {
    scope.head.check_caught_up()?;
    let read = move |scope: &RequestScope| {
        let head = &scope.head.chain_state;
        let code_hash =
            find_active_code_hash(&head.state, name, version.slot.unwrap_or(head.header.slot))?
                .ok_or_else(|| ApiError::unknown_contract(name))?;
        Ok(Payload::new(WASM, read_code(&head.state, &code_hash)?))
    };
    scope.read_payload(read).await
}
