//! Finds accounts by a key.

use meterchain_models::KeyHolders;
use meterchain_types::{Name, PlayerKey};

use crate::{Client, ClientError};

impl Client {
    /// Returns the accounts that have `public_key` as a full key. It needs protocol version 5.
    ///
    /// Any account can add a key without its owner's consent, so a result does not show who created it.
    pub async fn list_key_holders(&self, public_key: &PlayerKey) -> Result<Vec<Name>, ClientError> {
        let first_path = format!("/v1/keys/{public_key}/accounts");
        let (mut accounts, mut path) = (Vec::new(), first_path.clone());
        loop {
            let page: KeyHolders = self.get_json(&path).await?;
            accounts.extend(page.accounts);
            match page.next_cursor {
                Some(cursor) => path = format!("{first_path}?cursor={cursor}"),
                None => return Ok(accounts),
            }
        }
    }
}
