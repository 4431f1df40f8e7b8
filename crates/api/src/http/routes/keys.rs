//! Finds accounts by a key.

use axum::http::StatusCode;
use axum::response::Response;
use meterchain_chain::records::is_key_index_complete;
use meterchain_models::{KeyHolders, schema};
use meterchain_types::{Name, PlayerKey, state_key};
use serde::Deserialize;
use utoipa::IntoParams;

use super::proof::create_proof;
use crate::error::{ApiError, ApiResult};
use crate::http::extract::{Path, Query};
use crate::http::request_scope::RequestScope;

const PAGE_SIZE: usize = 100;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct KeyOptions {
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<schema::Name>)]
    cursor: Option<Name>,
    /// Include a Merkle proof for each account against the state root.
    proof: Option<bool>,
}

/// The accounts that have a full key
#[utoipa::path(
    get,
    path = "/v1/keys/{public_key}/accounts",
    operation_id = "listKeyHolders",
    params(
        ("public_key" = schema::PlayerKey, Path, example = "036b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"),
        KeyOptions
    ),
    responses((status = OK, body = KeyHolders))
)]
pub async fn list_key_holders(
    scope: RequestScope,
    Path(public_key): Path<PlayerKey>,
    Query(options): Query<KeyOptions>,
) -> ApiResult<Response> {
    let scope = scope.wait_for_state(None).await?;
    scope
        .read_json(move |scope| describe_holders(scope, public_key, &options))
        .await
}

fn describe_holders(
    scope: &RequestScope,
    public_key: PlayerKey,
    options: &KeyOptions,
) -> ApiResult<KeyHolders> {
    let (head, pinned) = (&scope.head.chain_state, scope.pin_state(None)?);
    let rules = head.epoch.get_rules()?;
    if !rules.has_key_index {
        return Err(ApiError::malformed(format!(
            "finding an account by its key needs protocol version 5, but the chain has version {}",
            rules.version
        )));
    }
    // No account has had a passkey without being indexed.
    if !public_key.is_passkey() && !is_key_index_complete(&head.header, &head.state)? {
        let message = "the chain is indexing the keys of accounts from before protocol version 5";
        return Err(
            ApiError::new(StatusCode::CONFLICT, "index_incomplete", message).into_retryable(),
        );
    }
    let accounts = meterchain_chain::list_key_holders(
        &head.state,
        &public_key,
        options.cursor.as_ref(),
        PAGE_SIZE,
    )?;
    let proofs = (accounts.iter().filter(|_| options.proof == Some(true)))
        .map(|account| create_proof(head, &pinned, &state_key::key_holder(&public_key, account)));
    Ok(KeyHolders {
        height: pinned.height,
        proofs: proofs.collect::<ApiResult<_>>()?,
        next_cursor: accounts.get(PAGE_SIZE - 1).copied(),
        accounts,
    })
}
