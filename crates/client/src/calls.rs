//! Calls after a draw. To retry one, submit the system action `retry_call`.

use meterchain_models::{CallInfo, OwedCall, OwedCallPage};
use meterchain_types::{CallId, Name};

use crate::{Client, ClientError};

impl Client {
    /// Returns the first attempt of the call `id`, and whether the call is still owed.
    pub async fn get_call(&self, id: CallId) -> Result<CallInfo, ClientError> {
        self.get_json(&format!("/v1/calls/{id}")).await
    }

    /// Returns all owed calls, or only those that `debtor` owes for transactions of `sender`.
    pub async fn list_owed_calls(
        &self,
        debtor: Option<Name>,
        sender: Option<Name>,
    ) -> Result<Vec<OwedCall>, ClientError> {
        let mut first_path = "/v1/owed-calls?limit=1000".to_owned();
        first_path.extend(debtor.map(|name| format!("&debtor={name}")));
        first_path.extend(sender.map(|name| format!("&sender={name}")));
        let (mut calls, mut path) = (Vec::new(), first_path.clone());
        loop {
            let page: OwedCallPage = self.get_json(&path).await?;
            calls.extend(page.calls);
            for id in page.undescribed_ids {
                // This lookup also searches the archive.
                let info = self.get_call(id).await?;
                if info.receipt.is_none() {
                    tracing::warn!(
                        "omitting the owed call {id}, because this node lacks block {}",
                        info.height
                    );
                }
                calls.extend(info.receipt.map(|receipt| OwedCall {
                    call: receipt.call,
                    height: info.height,
                    sender: info.sender,
                    debtor: info.debtor,
                }));
            }
            match page.next_cursor {
                Some(cursor) => path = format!("{first_path}&cursor={cursor}"),
                None => return Ok(calls),
            }
        }
    }
}
