//! Request extractors whose rejections are the API's JSON errors.

use axum::extract::FromRequestParts;
use axum::http::Uri;
use axum::http::request::Parts;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::error::{ApiError, ApiResult};

pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        Ok(Self(
            path.map_err(|rejection| ApiError::malformed(rejection.body_text()))?
                .0,
        ))
    }
}

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> ApiResult<Self> {
        parse_query(&parts.uri).map(Self)
    }
}

pub fn parse_query<T: DeserializeOwned>(uri: &Uri) -> ApiResult<T> {
    let query = axum::extract::Query::try_from_uri(uri);
    Ok(query
        .map_err(|rejection| ApiError::malformed(rejection.body_text()))?
        .0)
}

/// The `limit` parameter of a paged request.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "usize")]
pub struct PageLimit(pub usize);

impl PageLimit {
    const MAXIMUM: usize = 1_000;
}

impl Default for PageLimit {
    fn default() -> Self {
        Self(100)
    }
}

impl TryFrom<usize> for PageLimit {
    type Error = String;

    fn try_from(limit: usize) -> Result<Self, String> {
        match limit {
            1..=Self::MAXIMUM => Ok(Self(limit)),
            _ => Err(format!("expected 1 to {}, got {limit}", Self::MAXIMUM)),
        }
    }
}
