//! The key-value store on disk: one fjall keyspace for each column.

use std::{collections::BTreeMap, ops::Bound, path::Path, time::Duration};

use bytes::Bytes;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Snapshot,
    config::{CompressionPolicy, FilterPolicy},
};
use meterchain_types::LocalFault;
use parking_lot::Mutex;

use super::{Bank, Column, KeyValueStore, KeyValueView, WriteBatch};

/// The state caches decoded pages itself, so this cache is mostly for index and filter blocks.
const BLOCK_CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 8 << 20;
/// fjall's minimum. It bounds the journal that a restart reads.
const JOURNAL_BYTES: u64 = 64 << 20;
/// fjall slows `write` down when compaction falls behind, but not `ingest`.
const MAX_UNCOMPACTED_TABLES: usize = 24;

/// A store in a directory. Only one process at a time can open it.
pub struct FjallStore {
    keyspaces: Mutex<BTreeMap<Column, Keyspace>>,
    database: Database,
}

struct FjallView {
    snapshot: Snapshot,
    /// A deleted keyspace keeps its files until its last handle is dropped.
    keyspaces: BTreeMap<Column, Keyspace>,
}

impl FjallStore {
    /// Opens the store in `directory`, and creates it if it is missing.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self, LocalFault> {
        // With more than one worker, fjall's first worker spins while compactions are queued.
        let database = Database::builder(directory)
            .worker_threads(1)
            .cache_size(BLOCK_CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .journal_compression(CompressionType::None)
            .open()
            .map_err(convert_error)?;
        let banks = [Bank::First, Bank::Second].into_iter();
        let columns = banks.flat_map(|bank| [Column::Pages(bank), Column::Keys(bank)]);
        let keyspaces = (columns.chain([Column::Metadata]))
            .map(|column| Ok((column, open_keyspace(&database, column)?)))
            .collect::<Result<_, LocalFault>>()?;
        Ok(Self {
            keyspaces: Mutex::new(keyspaces),
            database,
        })
    }
}

fn open_keyspace(database: &Database, column: Column) -> Result<Keyspace, LocalFault> {
    let options = KeyspaceCreateOptions::default()
        .max_memtable_size(MEMTABLE_BYTES)
        .data_block_compression_policy(CompressionPolicy::disabled());
    let (name, options) = match column {
        Column::Metadata => ("metadata".to_owned(), options),
        Column::Pages(bank) => (
            format!("pages{}", bank as u8),
            options.expect_point_read_hits(true),
        ),
        Column::Keys(bank) => (
            format!("keys{}", bank as u8),
            options.filter_policy(FilterPolicy::disabled()),
        ),
    };
    database.keyspace(&name, || options).map_err(convert_error)
}

fn convert_error(error: fjall::Error) -> LocalFault {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => {
            LocalFault::Storage(format!("state store: {error}"))
        }
        fjall::Error::Locked => {
            LocalFault::Storage("another process has the state store open".to_owned())
        }
        fjall::Error::Poisoned => LocalFault::Storage(
            "an earlier write to the state store failed; check the disk".to_owned(),
        ),
        error => LocalFault::Corruption(format!("state store: {error}")),
    }
}

impl KeyValueStore for FjallStore {
    fn create_view(&self) -> Box<dyn KeyValueView> {
        let keyspaces = self.keyspaces.lock();
        Box::new(FjallView {
            snapshot: self.database.snapshot(),
            keyspaces: keyspaces.clone(),
        })
    }

    fn write(&self, batch: WriteBatch) -> Result<(), LocalFault> {
        // The lock also keeps views from being created while the batch is partly applied.
        let keyspaces = self.keyspaces.lock();
        let mut transaction = self.database.batch();
        for (column, key, value) in batch {
            match value {
                Some(value) => transaction.insert(&keyspaces[&column], &key[..], &value[..]),
                None => transaction.remove(&keyspaces[&column], &key[..]),
            }
        }
        transaction.commit().map_err(convert_error)
    }

    fn sync(&self) -> Result<(), LocalFault> {
        self.database
            .persist(PersistMode::SyncData)
            .map_err(convert_error)
    }

    fn ingest(&self, column: Column, entries: &[(&[u8], &[u8])]) -> Result<(), LocalFault> {
        let keyspace = self.keyspaces.lock()[&column].clone();
        while keyspace.l0_table_count() > MAX_UNCOMPACTED_TABLES {
            // Fails if the compaction worker has stopped with an error.
            self.database
                .persist(PersistMode::Buffer)
                .map_err(convert_error)?;
            std::thread::sleep(Duration::from_millis(20));
        }
        let mut ingestion = keyspace.start_ingestion().map_err(convert_error)?;
        for (key, value) in entries {
            ingestion.write(*key, *value).map_err(convert_error)?;
        }
        ingestion.finish().map_err(convert_error)
    }

    fn clear(&self, column: Column) -> Result<(), LocalFault> {
        // `Keyspace::clear` is journaled, and its replay would also delete what was ingested later.
        let mut keyspaces = self.keyspaces.lock();
        self.database
            .delete_keyspace(keyspaces[&column].clone())
            .map_err(convert_error)?;
        keyspaces.insert(column, open_keyspace(&self.database, column)?);
        Ok(())
    }
}

impl KeyValueView for FjallView {
    fn get(&self, column: Column, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        let value = self
            .snapshot
            .get(&self.keyspaces[&column], key)
            .map_err(convert_error)?;
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan_keys(
        &self,
        column: Column,
        range: (Bound<&[u8]>, Bound<&[u8]>),
        limit: usize,
    ) -> Result<Vec<Bytes>, LocalFault> {
        let entries = self
            .snapshot
            .range::<&[u8], _>(&self.keyspaces[&column], range);
        (entries.take(limit))
            .map(|entry| Ok(Bytes::copy_from_slice(&entry.key().map_err(convert_error)?)))
            .collect()
    }
}
