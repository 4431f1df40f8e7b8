//! The `cursor` of a history page.

use std::fmt;
use std::str::FromStr;

use meterchain_models::BlockReference;
use meterchain_storage::HistoryCursor;

use crate::error::{ApiError, ApiResult};
use crate::http::request_scope::RequestScope;
use crate::queries::branch_check::{check_cached_block, check_stored_block};

#[derive(Clone, Copy)]
pub struct PageCursor {
    pub position: HistoryCursor,
    /// The final block at the first page. It is `None` if the client has chosen the position itself.
    pub origin: Option<BlockReference>,
}

impl PageCursor {
    /// Returns a scope whose head has every block of the earlier pages. They can be from a node that
    /// is ahead, or from a branch that a recovery has abandoned.
    pub async fn wait_for_origin(self, scope: RequestScope) -> ApiResult<RequestScope> {
        let Some(origin) = self.origin else {
            return scope.wait_for_state(self.position.get_next_height()).await;
        };
        let is_checked = check_cached_block(&scope.context, &scope.head, origin)?;
        let scope = scope.wait_for_state(Some(origin.height)).await?;
        if !is_checked {
            let check =
                move |scope: &RequestScope| check_stored_block(&scope.context, &scope.head, origin);
            let reads_archive = scope.context.is_archived(origin.height);
            scope.clone().run_read(reads_archive, check).await?;
        }
        Ok(scope)
    }
}

impl fmt::Display for PageCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.position)?;
        self.origin
            .map_or(Ok(()), |origin| write!(formatter, "-{origin}"))
    }
}

impl FromStr for PageCursor {
    type Err = ApiError;

    fn from_str(text: &str) -> ApiResult<Self> {
        let (position, origin) = match text.match_indices('-').nth(1) {
            Some((index, _)) => (&text[..index], Some(&text[index + 1..])),
            None => (text, None),
        };
        match (position.parse(), origin.map(str::parse).transpose()) {
            (Ok(position), Ok(origin)) => Ok(Self { position, origin }),
            _ => Err(ApiError::invalid_cursor()),
        }
    }
}
