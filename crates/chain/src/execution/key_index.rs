//! Keeps the index from each full key to the accounts that have it.
//!
//! While [`crate::key_holders`] backfills it after an upgrade, the index has either all of an account's
//! full keys or none.

use meterchain_metering::InputSource;
use meterchain_state::StateReader;
use meterchain_types::{AccountKey, KeyScope, LocalFault, Name, PlayerKey, state_key};

use super::host::TransactionHost;

fn list_full_keys(keys: &[AccountKey]) -> Vec<PlayerKey> {
    let full_keys = keys.iter().filter(|key| key.scope == KeyScope::Full);
    full_keys.map(|key| key.public_key).collect()
}

impl<S: InputSource> TransactionHost<'_, '_, S> {
    /// Follows the replacement of `old_keys` with `new_keys` in `account`. Each write is a cold key.
    pub fn update_key_index(
        &mut self,
        account: &Name,
        old_keys: &[AccountKey],
        new_keys: &[AccountKey],
    ) -> Result<(), LocalFault> {
        if !self.environment.rules.has_key_index {
            return Ok(());
        }
        let (mut indexed_keys, new_keys) = (list_full_keys(old_keys), list_full_keys(new_keys));
        let create_key = |public_key| state_key::key_holder(public_key, account);
        if let Some(public_key) = indexed_keys.first()
            && self
                .state
                .get(&state_key::key_holder(public_key, account))?
                .is_none()
        {
            indexed_keys.clear();
        }
        for public_key in indexed_keys.iter().filter(|key| !new_keys.contains(key)) {
            self.meter.record_cold_key();
            self.state.remove_value(&create_key(public_key))?;
        }
        for public_key in new_keys.iter().filter(|key| !indexed_keys.contains(key)) {
            self.meter.record_cold_key();
            self.state.write_value(&create_key(public_key), &[])?;
        }
        Ok(())
    }
}
