//! How a state is laid out in the key-value store.

use std::{collections::BTreeMap, ops::Bound};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterchain_state::{Changes, CheckpointReader, Path, Summary};
use meterchain_types::{LocalFault, SignedHeader, Version, decode, encode};

use crate::key_value::{Bank, Column, KeyValueStore, KeyValueView, WriteBatch};

/// The metadata key of the checkpoint in use.
pub(super) const ACTIVE_RECORD: &[u8] = b"checkpoint";
/// The metadata key of a complete import that is not in use yet.
pub(super) const STAGED_RECORD: &[u8] = b"staged";

/// Precedes each key in the key index, because the store has no empty keys.
pub(super) const INDEX_TAG: &[u8] = b"k";

/// Precedes the height in a marker. It sorts between page keys and index keys.
const MARKER_TAG: u8 = b'h';

/// Names the block whose state a bank holds.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct CheckpointRecord {
    pub version: Version<1>,
    pub bank: Bank,
    pub header: SignedHeader,
    pub summary: Summary,
}

impl CheckpointRecord {
    pub fn read(store: &dyn KeyValueStore, key: &[u8]) -> Result<Option<Self>, LocalFault> {
        let Some(bytes) = store.create_view().get(Column::Metadata, key)? else {
            return Ok(None);
        };
        let record: Self = decode(&bytes)
            .map_err(|error| LocalFault::Corruption(format!("state checkpoint record: {error}")))?;
        record.check_root()?;
        Ok(Some(record))
    }

    /// Returns the write that stores this record under the metadata key `key`.
    pub fn to_write(
        &self,
        key: &'static [u8],
    ) -> Result<(Column, Bytes, Option<Bytes>), LocalFault> {
        self.check_root()?;
        Ok((Column::Metadata, key.into(), Some(encode(self).into())))
    }

    /// Returns the writes that replace the marker of `previous_height` in both columns of the bank.
    ///
    /// fjall silently skips the rest of a damaged journal file. If that loses a checkpoint's
    /// writes to a column, an old marker remains there.
    pub fn encode_markers(&self, previous_height: Option<u64>) -> WriteBatch {
        let mut batch = WriteBatch::new();
        for column in [Column::Pages(self.bank), Column::Keys(self.bank)] {
            batch.extend(previous_height.map(|height| (column, encode_marker(height), None)));
            batch.push((
                column,
                encode_marker(self.header.height),
                Some(Bytes::new()),
            ));
        }
        batch
    }

    fn check_root(&self) -> Result<(), LocalFault> {
        if self.summary.hash == self.header.state_root {
            return Ok(());
        }
        Err(LocalFault::Corruption(format!(
            "the state checkpoint at height {} has root {}, expected {}",
            self.header.height, self.summary.hash, self.header.state_root
        )))
    }
}

fn encode_marker(height: u64) -> Bytes {
    encode(&(MARKER_TAG, height)).into()
}

/// Checks that both columns of `bank` hold all checkpoints up to `height` and no later one.
pub(super) fn check_markers(
    store: &dyn KeyValueStore,
    bank: Bank,
    height: Option<u64>,
) -> Result<(), LocalFault> {
    let range = (
        Bound::Included(&[MARKER_TAG][..]),
        Bound::Excluded(&[MARKER_TAG + 1][..]),
    );
    for column in [Column::Pages(bank), Column::Keys(bank)] {
        if store.create_view().scan_keys(column, range, 2)? != height.map(encode_marker).as_slice()
        {
            return Err(LocalFault::Corruption(format!(
                "state column {column:?} does not match the checkpoint at height {height:?}"
            )));
        }
    }
    Ok(())
}

pub(super) fn encode_page_key(path: &Path) -> Vec<u8> {
    path.to_string().into_bytes()
}

fn encode_index_key(key: &[u8]) -> Vec<u8> {
    [INDEX_TAG, key].concat()
}

pub(super) fn encode_changes(bank: Bank, changes: Changes) -> WriteBatch {
    let pages = (changes.pages.into_iter())
        .map(|(path, page)| (Column::Pages(bank), encode_page_key(&path).into(), page));
    let keys = (changes.keys.into_iter()).map(|(key, is_present)| {
        (
            Column::Keys(bank),
            encode_index_key(&key).into(),
            is_present.then(Bytes::new),
        )
    });
    pages.chain(keys).collect()
}

/// Returns a reader of the current contents of `bank`.
pub(super) fn create_reader(store: &dyn KeyValueStore, bank: Bank) -> Box<dyn CheckpointReader> {
    Box::new(BankReader {
        view: store.create_view(),
        bank,
    })
}

struct BankReader {
    view: Box<dyn KeyValueView>,
    bank: Bank,
}

impl CheckpointReader for BankReader {
    fn read_page(&self, path: &Path) -> Result<Option<Bytes>, LocalFault> {
        self.view
            .get(Column::Pages(self.bank), &encode_page_key(path))
    }

    fn read_subtree_pages(&self, path: &Path) -> Result<BTreeMap<Path, Bytes>, LocalFault> {
        // `g` sorts after every hexadecimal digit.
        let (start, end) = (encode_page_key(path), format!("{path}g"));
        let range = (Bound::Included(&start[..]), Bound::Excluded(end.as_bytes()));
        let parse_entry =
            |(key, page): (Bytes, Bytes)| match String::from_utf8_lossy(&key).parse::<Path>() {
                Ok(path) => Ok((path, page)),
                Err(error) => Err(LocalFault::Corruption(format!("state store: {error}"))),
            };
        let entries = self
            .view
            .scan(Column::Pages(self.bank), range, usize::MAX)?;
        entries.into_iter().map(parse_entry).collect()
    }

    fn scan_keys(
        &self,
        (start, end): (Bound<&[u8]>, Bound<&[u8]>),
        limit: usize,
    ) -> Result<Vec<Bytes>, LocalFault> {
        let (start, end) = (start.map(encode_index_key), end.map(encode_index_key));
        let range = (
            start.as_ref().map(Vec::as_slice),
            end.as_ref().map(Vec::as_slice),
        );
        let keys = self.view.scan_keys(Column::Keys(self.bank), range, limit)?;
        Ok(keys
            .into_iter()
            .map(|key| key.slice(INDEX_TAG.len()..))
            .collect())
    }
}
