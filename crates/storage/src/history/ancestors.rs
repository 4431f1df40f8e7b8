//! The headers and transaction ids that came with a snapshot. With them, a node can pass a snapshot
//! on before it has a transaction lifetime of blocks, which it never gets while the chain is halted.

use meterchain_types::{LocalFault, SignedHeader, TransactionId};

use super::HistoryStore;
use super::record::RecordFile;

pub(super) const FILE_NAME: &str = "ancestors";

impl HistoryStore {
    /// Replaces the stored ancestors, which are in ascending order.
    pub(crate) fn store_snapshot_ancestors(
        &self,
        ancestors: Vec<(SignedHeader, Vec<TransactionId>)>,
    ) -> Result<(), LocalFault> {
        let write = |file: &RecordFile| file.write_file_header(&ancestors).map(drop);
        Ok(RecordFile::create_atomically(
            &*self.0.file_system,
            FILE_NAME,
            write,
        )?)
    }

    /// Returns no ancestors if their file is missing or damaged. They can be of a snapshot that was
    /// never installed.
    pub(crate) fn read_snapshot_ancestors(
        &self,
    ) -> Result<Vec<(SignedHeader, Vec<TransactionId>)>, LocalFault> {
        let file = RecordFile::open(&*self.0.file_system, FILE_NAME);
        match file.and_then(|file| file.read_file_header()) {
            Err(error) if error.is_corruption() => Ok(Vec::new()),
            result => Ok(result?.0),
        }
    }
}
