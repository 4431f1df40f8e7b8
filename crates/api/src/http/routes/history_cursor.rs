//! The `cursor` of a history page.

use std::fmt;
use std::str::FromStr;

use meterchain_models::BlockReference;
use meterchain_storage::HistoryCursor;

use crate::error::{ApiError, ApiResult};
use crate::http::request_scope::RequestScope;
use crate::queries::branch_check::{check_cached_block, check_incarnation, check_stored_block};

#[derive(Clone, Copy)]
pub struct PageCursor {
    pub position: HistoryCursor,
    /// The final block at the first page. It is `None` if the client has chosen the position itself.
    pub origin: Option<BlockReference>,
    /// The incarnation in which `origin` was read. Its text omits 0, as that of release 0.4.0 does.
    pub incarnation: u32,
}

impl PageCursor {
    /// Returns a scope whose head has every block of the earlier pages. They can be from a node that
    /// is ahead, or from a branch that a recovery has abandoned.
    pub async fn wait_for_origin(self, scope: RequestScope) -> ApiResult<RequestScope> {
        let Some(origin) = self.origin else {
            return scope.wait_for_state(self.position.get_next_height()).await;
        };
        check_incarnation(&scope.head, self.incarnation, origin.height)?;
        let is_checked = check_cached_block(&scope.context.source, &scope.head, origin)?;
        let scope = scope.wait_for_state(Some(origin.height)).await?;
        if !is_checked {
            let check = move |scope: &RequestScope| {
                check_stored_block(&scope.context.source, &scope.head, origin)
            };
            let reads_archive = scope.context.source.is_archived(origin.height);
            scope.clone().run_read(reads_archive, check).await?;
        }
        Ok(scope)
    }
}

impl fmt::Display for PageCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.position)?;
        match (self.origin, self.incarnation) {
            (None, _) => Ok(()),
            (Some(origin), 0) => write!(formatter, "-{origin}"),
            (Some(origin), incarnation) => write!(formatter, "-{origin}-{incarnation}"),
        }
    }
}

impl FromStr for PageCursor {
    type Err = ApiError;

    fn from_str(text: &str) -> ApiResult<Self> {
        let (position, rest) = split_parts(text, 2);
        let (origin, incarnation) = rest.map(|rest| split_parts(rest, 3)).unzip();
        let parse_parts = || {
            Some(Self {
                position: position.parse().ok()?,
                origin: origin.map(str::parse).transpose().ok()?,
                incarnation: incarnation.flatten().map_or(Ok(0), str::parse).ok()?,
            })
        };
        parse_parts().ok_or_else(ApiError::invalid_cursor)
    }
}

/// Splits `text` after `part_count` parts that hyphens separate.
fn split_parts(text: &str, part_count: usize) -> (&str, Option<&str>) {
    match text.match_indices('-').nth(part_count - 1) {
        Some((index, _)) => (&text[..index], Some(&text[index + 1..])),
        None => (text, None),
    }
}
