//! Accounts.

use axum::response::Response;
use meterchain_chain::records::{read_account, read_account_revision, read_sponsored_usage};
use meterchain_metering::window::{compute_usage, find_retry_slot};
use meterchain_models::{AccountInfo, CpuUsage, RoleInfo, schema};
use meterchain_types::{Account, Name, Refusal, UsageWindow, state_key};
use serde::Deserialize;
use utoipa::IntoParams;

use super::proof::create_proof;
use crate::error::{ApiError, ApiResult};
use crate::http::extract::{Path, Query};
use crate::http::pinned_state::{PinnedState, read_pinned};
use crate::http::request_scope::RequestScope;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountOptions {
    /// Read the state after this block, which must be one of the last ten minutes.
    height: Option<u64>,
    /// Include a Merkle proof against the state root.
    proof: Option<bool>,
    /// Include `cpu.retry_slot` for this `max_cpu_us`.
    required_us: Option<u64>,
    /// Include `sponsored_cpu` for this sponsor.
    #[param(value_type = Option<schema::Name>)]
    sponsor: Option<Name>,
}

/// An account, with its usage decayed to the final slot
#[utoipa::path(
    get,
    path = "/v1/accounts/{name}",
    operation_id = "getAccount",
    params(("name" = schema::Name, Path, example = "player0"), AccountOptions),
    responses((status = OK, body = AccountInfo))
)]
pub async fn get_account(
    scope: RequestScope,
    Path(name): Path<Name>,
    Query(options): Query<AccountOptions>,
) -> ApiResult<Response> {
    let scope = scope.wait_for_state(options.height).await?;
    scope
        .read_json(move |scope| describe_account(scope, name, &options))
        .await
}

fn describe_account(
    scope: &RequestScope,
    name: Name,
    options: &AccountOptions,
) -> ApiResult<AccountInfo> {
    let pinned = scope.pin_state(options.height)?;
    let account = load_account(scope, &pinned, name)?;
    let revision = read_pinned!(scope, pinned, |state| read_account_revision(state, &name))?;
    let slot = pinned.slot;
    let describe_window = |window: &UsageWindow| describe_usage(window, slot, options.required_us);
    let sponsored_cpu = options.sponsor.map(|sponsor_name| {
        let sponsor = load_account(scope, &pinned, sponsor_name)?;
        describe_window(&read_pinned!(scope, pinned, |state| read_sponsored_usage(
            state,
            &sponsor_name,
            &sponsor,
            &name
        ))?)
    });
    let role = account.role.as_ref().map(|grant| {
        describe_window(&grant.window).map(|usage| RoleInfo {
            rights: grant.role,
            available_action_count: usage.available_us,
        })
    });
    let proof = (options.proof == Some(true))
        .then(|| create_proof(&scope.head.chain_state, &pinned, &state_key::account(&name)));
    Ok(AccountInfo {
        name,
        height: pinned.height,
        slot,
        cpu: describe_window(&account.window)?,
        keys: account.keys.to_vec(),
        threshold: account.threshold,
        can_deploy: account.can_deploy,
        storage_quota_bytes: account.storage_quota_bytes,
        is_banned: account.is_banned,
        unpaid_us: account.unpaid_us,
        revocation_count: revision.revocation_count,
        recovery_count: revision.recovery_count,
        revoked_key_count: revision.revoked_key_count,
        deployment_count: revision.deployment_count,
        pause_count: revision.pause_count,
        restriction_counts: revision.restriction_counts,
        revoked_keys: revision.revoked_keys,
        role: role.transpose()?,
        sponsorship: account.sponsorship,
        sponsored_cpu: sponsored_cpu.transpose()?,
        proof: proof.transpose()?,
    })
}

fn describe_usage(
    window: &UsageWindow,
    slot: u64,
    required_us: Option<u64>,
) -> ApiResult<CpuUsage> {
    let usage = compute_usage(window, slot).map_err(ApiError::internal)?;
    let retry_slot = required_us.map(|required_us| find_retry_slot(window, slot, required_us));
    Ok(CpuUsage {
        allowance_us: window.allowance_us,
        used_us: usage.used_us,
        available_us: usage.available_us,
        scaled_usage: window.scaled_usage,
        last_charged_slot: window.last_charged_slot,
        retry_slot: (retry_slot.transpose().map_err(ApiError::internal)?).flatten(),
    })
}

pub fn load_account(scope: &RequestScope, pinned: &PinnedState, name: Name) -> ApiResult<Account> {
    let account = read_pinned!(scope, pinned, |state| read_account(state, &name))?;
    Ok(account.ok_or(Refusal::UnknownAccount { account: name })?)
}
