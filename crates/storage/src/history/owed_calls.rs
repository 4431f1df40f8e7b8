//! Keeps the calls that the state holds only as a digest, because their retries need them also on a
//! node that has pruned their block or has never had it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_state::StateReader;
use meterchain_types::state_key::OWED_CALL_PREFIX;
use meterchain_types::{CallProof, CallReceipt, LocalFault, OwedCallDigest, TransactionId, decode};

use super::HistoryStore;
use super::error::{self, HistoryError};
use super::record::RecordFile;
use crate::file_system::FileSystem;

/// The id of the transaction follows it in the name of a file.
const FILE_PREFIX: &str = "owed-";
/// The number of records that are in memory at once.
const SCAN_LENGTH: usize = 256;

/// The calls after the draw of one transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransactionCalls {
    /// The transaction's id.
    pub id: TransactionId,
    /// The first attempt of each call.
    pub receipts: Vec<CallReceipt>,
}

impl TransactionCalls {
    /// Returns whether `digest` stands for these calls. It does not prove why each has failed.
    pub(crate) fn matches_digest(&self, digest: &OwedCallDigest) -> bool {
        CallProof::hash_calls(&self.receipts) == digest.calls_hash
            && (self.receipts.iter().zip(0..=u8::MAX))
                .all(|(receipt, index)| receipt.error_code.is_some() || !digest.is_owed(index))
    }
}

/// Which digests of the final state a node has the calls of.
pub(super) struct KeptCalls {
    /// The transactions that have a file.
    stored_ids: BTreeSet<TransactionId>,
    missing_digests: BTreeMap<TransactionId, OwedCallDigest>,
    /// Those of `missing_digests` whose calls no reachable peer had.
    unavailable_ids: BTreeSet<TransactionId>,
}

impl KeptCalls {
    pub fn load(file_system: &dyn FileSystem) -> error::Result<Self> {
        let names = (file_system.list_files()).map_err(HistoryError::wrap_io("list", "."))?;
        let parse_name = |name: &String| name.strip_prefix(FILE_PREFIX)?.parse().ok();
        Ok(Self {
            stored_ids: names.iter().filter_map(parse_name).collect(),
            missing_digests: BTreeMap::new(),
            unavailable_ids: BTreeSet::new(),
        })
    }
}

fn get_file_name(id: &TransactionId) -> String {
    format!("{FILE_PREFIX}{id}")
}

/// Returns the digest and its transaction, if the state record is one.
pub(crate) fn decode_digest(key: &[u8], value: &[u8]) -> Option<(TransactionId, OwedCallDigest)> {
    // The key of a whole call is longer.
    let id = decode(key.strip_prefix(&[OWED_CALL_PREFIX])?).ok()?;
    Some((id, decode(value).ok()?))
}

/// Returns the digests of owed calls in `state`, by transaction.
pub(crate) fn list_digests(
    state: &impl StateReader,
) -> Result<BTreeMap<TransactionId, OwedCallDigest>, LocalFault> {
    let (mut digests, mut cursor) = (BTreeMap::new(), None);
    loop {
        let mut records = state.scan(&[OWED_CALL_PREFIX], cursor.as_deref(), SCAN_LENGTH)?;
        digests.extend((records.iter()).filter_map(|(key, value)| decode_digest(key, value)));
        let Some((key, _)) = records.pop() else {
            return Ok(digests);
        };
        cursor = Some(key);
    }
}

impl HistoryStore {
    /// Copies the calls of each digest in the final `state` out of their block, removes the copies of
    /// those that are paid, and records which calls the node lacks. It must precede each
    /// [`Self::maintain`], with a state that is at most a transaction's lifetime older than that checkpoint.
    pub fn keep_owed_calls(&self, state: &impl StateReader) -> Result<(), LocalFault> {
        let local = self.without_archive();
        let mut digests = match self.keeps_all_blocks() && local.get_first_height()? == Some(0) {
            true => BTreeMap::new(),
            false => list_digests(state)?,
        };
        let stored_ids = self.0.kept_calls.lock().stored_ids.clone();
        for id in stored_ids.iter().filter(|id| digests.remove(id).is_none()) {
            self.remove_kept_calls(id)?;
        }
        for id in Vec::from_iter(digests.keys().copied()) {
            if let Some(calls) = local.read_digest_calls(id)? {
                self.store_kept_calls(&calls)?;
            }
        }
        let kept = &mut *self.0.kept_calls.lock();
        digests.retain(|id, _| !kept.stored_ids.contains(id));
        kept.unavailable_ids.retain(|id| digests.contains_key(id));
        kept.missing_digests = digests;
        Ok(())
    }

    /// Returns the calls after the draw of the transaction `id`, if the node has a copy outside its block.
    pub fn find_kept_calls(
        &self,
        id: &TransactionId,
    ) -> Result<Option<Vec<CallReceipt>>, LocalFault> {
        if !self.0.kept_calls.lock().stored_ids.contains(id) {
            return Ok(None);
        }
        let file = RecordFile::open(&*self.0.file_system, &get_file_name(id));
        match file.and_then(|file| file.read_file_header()) {
            // Its block or a peer can replace the copy, and the other calls of a page need none.
            Err(error) if error.is_corruption() => self.remove_kept_calls(id).map(|()| None),
            result => Ok(Some(result?.0)),
        }
    }

    /// Returns the calls after the draw of the transaction `id`, from their copy or an intact block.
    pub fn read_digest_calls(
        &self,
        id: TransactionId,
    ) -> Result<Option<TransactionCalls>, LocalFault> {
        let receipts = match self.find_kept_calls(&id)? {
            None => match self.find_transaction(&id) {
                // The read has requested a repair.
                Err(LocalFault::Corruption(_)) => None,
                stored => stored?.map(|stored| stored.entry.receipt.calls.clone()),
            },
            receipts => receipts,
        };
        Ok(receipts.map(|receipts| TransactionCalls { id, receipts }))
    }

    /// Returns the transactions whose calls the last [`Self::keep_owed_calls`] has not found, and that
    /// were not added since.
    pub fn list_missing_digests(&self) -> Vec<TransactionId> {
        Vec::from_iter(self.0.kept_calls.lock().missing_digests.keys().copied())
    }

    /// Returns the heights of the blocks that hold [`Self::list_missing_digests`].
    pub fn list_missing_digest_heights(&self) -> BTreeSet<u64> {
        let kept = self.0.kept_calls.lock();
        kept.missing_digests
            .values()
            .map(|digest| digest.height)
            .collect()
    }

    /// Durably stores the untrusted `calls` if they are those of a missing digest, and returns whether
    /// they are.
    pub fn add_missing_calls(&self, calls: &TransactionCalls) -> Result<bool, LocalFault> {
        let is_missing = (self.0.kept_calls.lock().missing_digests.get(&calls.id))
            .is_some_and(|digest| calls.matches_digest(digest));
        if is_missing {
            self.store_kept_calls(calls)?;
        }
        Ok(is_missing)
    }

    /// Records that no reachable peer has the calls of the transactions `ids`.
    pub fn record_unavailable_calls(&self, ids: &[TransactionId]) {
        self.0.kept_calls.lock().unavailable_ids.extend(ids);
    }

    /// Returns whether the node lacks the calls of a digest that a peer may have. It is not ready then,
    /// because an operator who waits for that may next empty the only other copy.
    pub fn awaits_digest_calls(&self) -> bool {
        let kept = self.0.kept_calls.lock();
        (kept.missing_digests.keys()).any(|id| !kept.unavailable_ids.contains(id))
    }

    /// Durably stores the verified `calls`.
    pub(crate) fn store_kept_calls(&self, calls: &TransactionCalls) -> Result<(), LocalFault> {
        // Two writers of one file would share its temporary name.
        let _maintenance = self.0.maintenance.lock();
        RecordFile::create_atomically(&*self.0.file_system, &get_file_name(&calls.id), |file| {
            file.write_file_header(&calls.receipts)
        })?;
        let mut kept = self.0.kept_calls.lock();
        kept.stored_ids.insert(calls.id);
        kept.missing_digests.remove(&calls.id);
        Ok(())
    }

    fn remove_kept_calls(&self, id: &TransactionId) -> Result<(), LocalFault> {
        self.0.kept_calls.lock().stored_ids.remove(id);
        Ok(self.remove_file(&get_file_name(id))?)
    }
}
