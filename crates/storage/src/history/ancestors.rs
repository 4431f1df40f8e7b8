//! The headers and transaction ids that came with a snapshot. With them, a node can pass a snapshot
//! on before it has a transaction lifetime of blocks, which it never gets while the chain is halted,
//! and can prove that a transaction of those blocks is final.

use std::collections::BTreeSet;
use std::io::BufReader;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::{Certificate, LocalFault, SignedHeader, TransactionId, get_encoded_length};

use super::HistoryStore;
use super::error::Result;
use super::record::{RecordFile, RecordLocation};

pub(super) const FILE_NAME: &str = "ancestors";

/// The ids of all transactions of a final block, with the proof of its finality.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProvenIds {
    /// The block's header.
    pub header: Arc<SignedHeader>,
    /// The headers from its child to the block of `certificate`.
    pub descendants: Vec<Arc<SignedHeader>>,
    /// The first stored certificate from that block on.
    pub certificate: Certificate,
    /// The preimage of its `transaction_ids_hash`.
    pub ids: Vec<TransactionId>,
}

/// Returns each header in the record at `location`, and the position of its encoded ids.
fn list_headers(
    file: &RecordFile,
    location: RecordLocation,
) -> Result<Vec<(Arc<SignedHeader>, Range<u32>)>> {
    const LENGTH_BYTES: u32 = size_of::<u32>() as u32;
    // The format version and the number of headers precede the first one.
    let (mut headers, mut position) = (Vec::new(), size_of::<u16>() as u32 + LENGTH_BYTES);
    while position < location.payload_length {
        let mut reader = BufReader::new(file.open_payload(location, position));
        let (header, id_count) = <(SignedHeader, u32)>::deserialize_reader(&mut reader)
            .map_err(|error| file.report_corruption(position.into(), error))?;
        let start = position + get_encoded_length(&header) as u32;
        position = start + LENGTH_BYTES + id_count * size_of::<TransactionId>() as u32;
        headers.push((Arc::new(header), start..position));
    }
    Ok(headers)
}

impl HistoryStore {
    /// Proves those of `ids` that are in the blocks directly before the last snapshot, newest first. The
    /// result ends with the proof that takes it beyond `max_bytes`.
    pub fn prove_snapshot_ids(
        &self,
        ids: &[TransactionId],
        max_bytes: usize,
    ) -> std::result::Result<Vec<ProvenIds>, LocalFault> {
        let file = RecordFile::open(&*self.0.file_system, FILE_NAME);
        match file.and_then(|file| self.search_ancestors(&file, ids, max_bytes)) {
            Err(error) if error.is_corruption() => Ok(Vec::new()),
            result => Ok(result?),
        }
    }

    fn search_ancestors(
        &self,
        file: &RecordFile,
        ids: &[TransactionId],
        max_bytes: usize,
    ) -> Result<Vec<ProvenIds>> {
        let (location, mut proofs) = (file.read_record_header(0)?.1, Vec::new());
        let headers = list_headers(file, location)?;
        let Some((parent, _)) = headers.last() else {
            return Ok(proofs);
        };
        // The file can be of a snapshot that was never installed.
        let block = self.without_archive().find_block(parent.height + 1)?;
        let Some((child, Some(mut certificate))) = block
            .map(|stored| (stored.block.header, stored.certificate))
            .filter(|(child, _)| child.parent_id == parent.id())
        else {
            return Ok(proofs);
        };
        let (catalog, mut descendants) = (self.get_catalog(), vec![child]);
        let (mut remaining_ids, mut byte_count) = (BTreeSet::from_iter(ids), 0);
        for (header, range) in headers.into_iter().rev() {
            if remaining_ids.is_empty() || byte_count >= max_bytes {
                break;
            }
            // A certificate covers only the blocks of its own epoch.
            if let Some((_, boundary_certificate)) =
                (catalog.base.boundaries.iter()).find(|(last, _)| last.height == header.height)
            {
                (descendants, certificate) = (Vec::new(), boundary_certificate.clone());
            }
            let block_ids: Vec<TransactionId> = file.read_value(location, range)?;
            if (block_ids.iter().filter(|id| remaining_ids.remove(*id))).count() > 0 {
                let proof = ProvenIds {
                    header: header.clone(),
                    descendants: descendants.clone(),
                    certificate: certificate.clone(),
                    ids: block_ids,
                };
                byte_count += get_encoded_length(&proof);
                proofs.push(proof);
            }
            descendants.insert(0, header);
        }
        Ok(proofs)
    }

    /// Replaces the stored ancestors, which are in ascending order.
    pub(crate) fn store_snapshot_ancestors(
        &self,
        ancestors: Vec<(SignedHeader, Vec<TransactionId>)>,
    ) -> std::result::Result<(), LocalFault> {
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
    ) -> std::result::Result<Vec<(SignedHeader, Vec<TransactionId>)>, LocalFault> {
        let file = RecordFile::open(&*self.0.file_system, FILE_NAME);
        match file.and_then(|file| file.read_file_header()) {
            Err(error) if error.is_corruption() => Ok(Vec::new()),
            result => Ok(result?.0),
        }
    }
}
