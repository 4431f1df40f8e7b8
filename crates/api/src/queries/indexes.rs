//! Whether a secondary index has an entry for every row of its table.

use axum::http::StatusCode;
use meterchain_abi::Index;
use meterchain_state::StateReader;
use meterchain_types::{LocalFault, Name, state_key};

use crate::error::ApiError;

/// A table, which has no `index`, is always complete.
pub fn is_index_complete(
    state: &impl StateReader,
    contract: Name,
    index: Option<&Index>,
) -> Result<bool, LocalFault> {
    let Some(index) = index else {
        return Ok(true);
    };
    let progress = state.get(&state_key::row(&contract, &index.encode_progress_key()))?;
    index.is_complete(progress.as_deref(), |prefix| {
        Ok(!(state.scan(&state_key::row(&contract, prefix), None, 1)?).is_empty())
    })
}

pub fn report_incomplete_index(contract: Name, index_name: &str) -> ApiError {
    let message = format!(
        "index {index_name} is new or has changed, and lacks rows until `meterchain contract build-indexes {contract}` has completed it"
    );
    ApiError::new(StatusCode::CONFLICT, "index_incomplete", message)
}
