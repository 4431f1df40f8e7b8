//! The headers with which a client checks which chain and height an answer comes from.

use std::str::FromStr;
use std::sync::Arc;

use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use meterchain_models::Freshness;
use meterchain_types::{Hash, Refusal};
use serde_json::json;
use tokio::time::timeout;

use crate::caller::MIN_HEIGHT_TIMEOUT;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::queries::branch_check::check_incarnation;
use crate::queries::final_head::FinalHead;
use crate::trusted_proxies::X_FORWARDED_FOR;

pub const CHAIN_ID: HeaderName = HeaderName::from_static("meterchain-chain-id");
pub const MIN_HEIGHT: HeaderName = HeaderName::from_static("meterchain-min-height");
pub const ALLOW_STALE: HeaderName = HeaderName::from_static("meterchain-allow-stale");
pub const HEIGHT: HeaderName = HeaderName::from_static("meterchain-height");
pub const SLOT: HeaderName = HeaderName::from_static("meterchain-slot");
pub const EPOCH: HeaderName = HeaderName::from_static("meterchain-epoch");
pub const INCARNATION: HeaderName = HeaderName::from_static("meterchain-incarnation");
pub const PROTOCOL_VERSION: HeaderName = HeaderName::from_static("meterchain-protocol-version");
pub const REFUSAL_HEIGHT: HeaderName = HeaderName::from_static("meterchain-refusal-height");
pub const STALE: HeaderName = HeaderName::from_static("meterchain-stale");
pub const AGE_MS: HeaderName = HeaderName::from_static("meterchain-age-ms");

/// Returns the value of the header `name`, which must be what `expected` describes.
pub fn parse_header<T: FromStr>(
    headers: &HeaderMap,
    name: &HeaderName,
    expected: &str,
) -> ApiResult<Option<T>> {
    let parse = |value: &HeaderValue| {
        let parsed = value.to_str().ok().and_then(|text| text.parse().ok());
        parsed.ok_or_else(|| {
            ApiError::malformed(format!("{name}: expected {expected}, got {value:?}"))
        })
    };
    headers.get(name).map(parse).transpose()
}

/// What a request's headers require of the node.
#[derive(Clone, Copy)]
pub struct Requirements {
    pub min_height: u64,
    pub allows_stale: bool,
}

/// Checks the chain id and the incarnation that `headers` require, and returns their other requirements.
pub fn parse_requirements(context: &Context, headers: &HeaderMap) -> ApiResult<Requirements> {
    check_chain_id(context, parse_header(headers, &CHAIN_ID, "a chain id")?)?;
    // A proxy has other nodes to ask, and learns only from the status code that it should.
    let is_proxied =
        headers.contains_key(X_FORWARDED_FOR) || headers.contains_key(header::FORWARDED);
    let min_height = parse_header(headers, &MIN_HEIGHT, "a height")?.unwrap_or(0);
    if let Some(incarnation) = parse_header(headers, &INCARNATION, "an incarnation's number")? {
        check_incarnation(&context.source.get_head(), incarnation, min_height)?;
    }
    Ok(Requirements {
        min_height,
        allows_stale: parse_header(headers, &ALLOW_STALE, "true or false")?.unwrap_or(!is_proxied),
    })
}

pub fn check_chain_id(context: &Context, expected: Option<Hash>) -> ApiResult<()> {
    let chain_id = context.chain_id;
    if let Some(expected) = expected
        && expected != chain_id
    {
        let message = format!("this node is on chain {chain_id}, not on chain {expected}");
        return Err(ApiError::new(StatusCode::CONFLICT, "wrong_chain", message)
            .with_details(json!({ "chain_id": chain_id })));
    }
    Ok(())
}

/// Returns a head at `min_height` or above, or `not_ready` if none arrives soon.
pub async fn wait_for_head(context: &Context, min_height: u64) -> ApiResult<Arc<FinalHead>> {
    let _ = timeout(
        MIN_HEIGHT_TIMEOUT,
        context.source.wait_for_height(min_height),
    )
    .await;
    let head = context.source.get_head();
    let height = head.chain_state.header.height;
    if height < min_height {
        return Err(ApiError::from(Refusal::NotReady {})
            .with_details(json!({ "height": height, "min_height": min_height })));
    }
    Ok(head)
}

pub fn write_headers(context: &Context, freshness: Freshness, headers: &mut HeaderMap) {
    let is_stale = if freshness.stale { "true" } else { "false" };
    headers.insert(CHAIN_ID, context.chain_id_text.clone());
    headers.insert(HEIGHT, freshness.height.into());
    headers.insert(SLOT, freshness.slot.into());
    headers.insert(EPOCH, freshness.epoch.into());
    headers.insert(INCARNATION, freshness.incarnation.into());
    headers.insert(PROTOCOL_VERSION, freshness.protocol_version.into());
    headers.insert(STALE, HeaderValue::from_static(is_stale));
    headers.insert(AGE_MS, freshness.age_ms.into());
}
