//! The calls that contracts have scheduled.

use meterchain_models::ScheduledCallPage;
use meterchain_types::Name;

use crate::{Client, ClientError};

impl Client {
    /// Returns the first `limit` pending calls of `contract`, in the order in which they run.
    pub async fn list_scheduled_calls(
        &self,
        contract: Name,
        limit: usize,
    ) -> Result<ScheduledCallPage, ClientError> {
        let (mut calls, mut cursor) = (Vec::new(), None);
        loop {
            let page_limit = (limit - calls.len()).clamp(1, 1_000);
            let mut path = format!("/v1/contracts/{contract}/scheduled-calls?limit={page_limit}");
            path.extend(cursor.map(|cursor| format!("&cursor={cursor}")));
            let mut page: ScheduledCallPage = self.get_json(&path).await?;
            calls.append(&mut page.calls);
            if page.next_cursor.is_none() || calls.len() >= limit {
                return Ok(ScheduledCallPage { calls, ..page });
            }
            cursor = page.next_cursor;
        }
    }

    /// Returns a page with the call of `action` under `key`, or with none if that is not pending.
    pub async fn find_scheduled_call(
        &self,
        contract: Name,
        action: Name,
        key: u64,
    ) -> Result<ScheduledCallPage, ClientError> {
        let path = format!("/v1/contracts/{contract}/scheduled-calls?action={action}&key={key}");
        self.get_json(&path).await
    }
}
