//! Refuses the query parameters that a route does not declare, so that none is silently ignored.

use std::sync::Arc;

use ahash::HashMap;
use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use crate::error::{ApiError, ApiResult};
use crate::http::extract::parse_query;

/// The names of the query parameters of each path. No path has more than one method.
pub type QueryParameters = HashMap<String, Vec<String>>;

pub fn list_query_parameters(document: &OpenApi) -> QueryParameters {
    let paths = document.paths.paths.iter().map(|(path, item)| {
        let operations = [&item.get, &item.post].into_iter().flatten();
        let names = (operations.flat_map(|operation| operation.parameters.iter().flatten()))
            .filter_map(|parameter| match parameter {
                RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => {
                    Some(parameter.name.clone())
                }
                _ => None,
            });
        (path.clone(), names.collect())
    });
    paths.collect()
}

pub async fn refuse_unknown_parameters(
    State(parameters): State<Arc<QueryParameters>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let expected = (parameters.get(path.as_str())).map_or(&[][..], Vec::as_slice);
    let pairs: Vec<(String, String)> = parse_query(request.uri())?;
    if let Some((name, _)) = pairs.iter().find(|(name, _)| !expected.contains(name)) {
        return Err(ApiError::malformed(format!(
            "unknown query parameter {name:?}: {} takes {}",
            path.as_str(),
            match expected {
                [] => "none".to_owned(),
                names => names.join(", "),
            }
        )));
    }
    Ok(next.run(request).await)
}
