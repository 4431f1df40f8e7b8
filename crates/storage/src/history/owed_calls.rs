//! Keeps the calls that the state holds only as a digest, because their retries need them after their
//! block has been pruned.

use std::collections::BTreeSet;

use meterchain_state::StateReader;
use meterchain_types::state_key::OWED_CALL_PREFIX;
use meterchain_types::{CallReceipt, LocalFault, TransactionId, decode};

use super::HistoryStore;
use super::error::HistoryError;
use super::record::RecordFile;

/// The id of the transaction follows it in the name of a file.
const FILE_PREFIX: &str = "owed-";
/// The number of records that are in memory at once.
const SCAN_LENGTH: usize = 256;

fn get_file_name(id: &TransactionId) -> String {
    format!("{FILE_PREFIX}{id}")
}

/// Returns the transactions whose owed calls `state` holds as a digest.
fn list_digest_ids(state: &impl StateReader) -> Result<BTreeSet<TransactionId>, LocalFault> {
    let (mut ids, mut cursor) = (BTreeSet::new(), None);
    loop {
        let mut records = state.scan(&[OWED_CALL_PREFIX], cursor.as_deref(), SCAN_LENGTH)?;
        // The key of a whole call is longer.
        ids.extend((records.iter()).filter_map(|(key, _)| decode::<TransactionId>(&key[1..]).ok()));
        let Some((key, _)) = records.pop() else {
            return Ok(ids);
        };
        cursor = Some(key);
    }
}

impl HistoryStore {
    /// On a node that prunes without an archive, copies the calls of each digest in the final `state`
    /// out of their block, and removes the copies of those that are paid. It must precede each
    /// [`Self::maintain`], with a state that is at most a transaction's lifetime older than that checkpoint.
    pub fn keep_owed_calls(&self, state: &impl StateReader) -> Result<(), LocalFault> {
        if self.0.config.retention_bytes.is_none() || self.0.archive.is_some() {
            return Ok(());
        }
        let (file_system, mut ids) = (&*self.0.file_system, list_digest_ids(state)?);
        for name in (file_system.list_files()).map_err(HistoryError::wrap_io("list", "."))? {
            if let Some(Ok(id)) = name
                .strip_prefix(FILE_PREFIX)
                .map(str::parse::<TransactionId>)
                && !ids.remove(&id)
            {
                self.remove_file(&name)?;
            }
        }
        for id in ids {
            if let Some(stored) = self.find_transaction(&id)? {
                RecordFile::create_atomically(file_system, &get_file_name(&id), |file| {
                    file.write_file_header(&stored.entry.receipt.calls)
                })?;
            }
        }
        Ok(())
    }

    /// Returns the calls after the draw of the transaction `id`, if [`Self::keep_owed_calls`] has copied them.
    pub fn find_kept_calls(
        &self,
        id: &TransactionId,
    ) -> Result<Option<Vec<CallReceipt>>, LocalFault> {
        let file = RecordFile::open(&*self.0.file_system, &get_file_name(id));
        match file.and_then(|file| file.read_file_header()) {
            // Another node can have an intact copy, and the other calls of a page need none.
            Err(error) if error.is_corruption() => Ok(None),
            result => Ok(Some(result?.0)),
        }
    }
}
