//! The key-value store on disk: one fjall keyspace for each column.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs,
    io::ErrorKind,
    ops::Bound,
    path::Path,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Snapshot,
    compaction::Leveled,
    config::{CompressionPolicy, FilterPolicy, PartitioningPolicy, PinningPolicy},
};
use meterchain_platform::lower_thread_priority;
use meterchain_types::LocalFault;
use parking_lot::Mutex;

use super::{Bank, Column, KeyValueStore, KeyValueView, WriteBatch, preload::start_preload};

/// The state caches decoded pages itself, so this cache is mostly for index and filter blocks.
const BLOCK_CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 8 << 20;
/// fjall's minimum. It bounds the journal that a restart reads.
const JOURNAL_BYTES: u64 = 64 << 20;
const MAX_UNCOMPACTED_TABLES: usize = 24;
const MAX_UNFLUSHED_MEMTABLES: usize = 3;
/// The last bytes of each batch in fjall's journal.
const BATCH_TRAILER: &[u8] = b"FJL\x03";
/// The first level holds this many tables, and is rewritten after this many flushes.
/// `journal/large-state.md` compares the compaction settings.
const FIRST_LEVEL_TABLE_COUNT: u8 = 8;
const LEVEL_SIZE_RATIO: f32 = 5.0;
const PAGE_TABLE_BYTES: u64 = 16 << 20;
/// A flush of keys is small, and compacting them costs much per byte.
const KEY_TABLE_BYTES: u64 = 4 << 20;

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
        Self::recover(directory.as_ref()).map_err(convert_error)
    }

    fn recover(directory: &Path) -> fjall::Result<Self> {
        let path = directory.join("fjall");
        if !path.try_exists()? {
            // fjall cannot open a database whose creation was interrupted.
            let temporary_path = directory.join("fjall.tmp");
            if temporary_path.try_exists()? {
                fs::remove_dir_all(&temporary_path)?;
            }
            drop(open_database(&temporary_path)?);
            fs::rename(&temporary_path, &path)?;
        }
        fs::File::open(directory)?.sync_all()?;
        let database = match open_database(&path) {
            Err(fjall::Error::JournalRecovery(_)) => {
                discard_last_batch(&path)?;
                open_database(&path)?
            }
            result => result?,
        };
        let banks = [Bank::First, Bank::Second].into_iter();
        let columns = banks.flat_map(|bank| [Column::Pages(bank), Column::Keys(bank)]);
        let keyspaces = (columns.chain([Column::Metadata]))
            .filter(|column| database.keyspace_exists(&get_keyspace_name(*column)))
            .map(|column| Ok((column, open_keyspace(&database, column)?)))
            .collect::<fjall::Result<_>>()?;
        start_preload(path)?;
        Ok(Self {
            keyspaces: Mutex::new(keyspaces),
            database,
        })
    }

    /// Slows a writer to the speed of compaction. fjall's own write stall can last for ever, because
    /// only a flush schedules a compaction, so the waiting thread compacts too.
    fn wait_for_compaction(&self, keyspace: &Keyspace) -> fjall::Result<()> {
        while keyspace.l0_table_count() > MAX_UNCOMPACTED_TABLES
            || keyspace.sealed_memtable_count() > MAX_UNFLUSHED_MEMTABLES
        {
            // Fails if the worker has stopped with an error.
            self.database.persist(PersistMode::Buffer)?;
            keyspace.compact()?;
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    fn get_or_create_keyspace<'a>(
        &self,
        keyspaces: &'a mut BTreeMap<Column, Keyspace>,
        column: Column,
    ) -> Result<&'a Keyspace, LocalFault> {
        Ok(match keyspaces.entry(column) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(open_keyspace(&self.database, column).map_err(convert_error)?)
            }
        })
    }
}

/// Removes the trailer of the newest batch, which a power loss can have torn before its sync. fjall
/// discards a batch without a trailer. Damage in an earlier batch remains an error.
fn discard_last_batch(path: &Path) -> std::io::Result<()> {
    let journal_ids = fs::read_dir(path)?.filter_map(|entry| {
        let name = entry.ok()?.file_name();
        name.to_str()?.strip_suffix(".jnl")?.parse::<u64>().ok()
    });
    let journal_path = path.join(format!("{}.jnl", journal_ids.max().unwrap_or(0)));
    let trailer_offset = (fs::read(&journal_path)?.windows(BATCH_TRAILER.len()))
        .rposition(|bytes| bytes == BATCH_TRAILER);
    if let Some(offset) = trailer_offset {
        let journal = fs::File::options().write(true).open(journal_path)?;
        journal.set_len(offset as u64)?;
        journal.sync_all()?;
    }
    Ok(())
}

fn open_database(path: &Path) -> fjall::Result<Database> {
    // With more than one worker, fjall's first worker spins while compactions are queued.
    let builder = Database::builder(path)
        .worker_threads(1)
        .disable_write_stalls(true)
        .cache_size(BLOCK_CACHE_BYTES)
        .max_journaling_size(JOURNAL_BYTES)
        .journal_compression(CompressionType::None);
    // The worker inherits the priority of the opening thread. On one core, replay would starve it.
    let has_spare_core = std::thread::available_parallelism()?.get() > 1;
    let thread = std::thread::Builder::new().spawn(move || {
        if has_spare_core {
            lower_thread_priority();
        }
        builder.open()
    })?;
    (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn get_keyspace_name(column: Column) -> String {
    match column {
        Column::Metadata => "metadata".to_owned(),
        Column::Pages(bank) => format!("pages{}", bank as u8),
        Column::Keys(bank) => format!("keys{}", bank as u8),
    }
}

fn open_keyspace(database: &Database, column: Column) -> fjall::Result<Keyspace> {
    let create_strategy = |table_bytes| {
        let strategy = Leveled::default()
            .with_l0_threshold(FIRST_LEVEL_TABLE_COUNT)
            .with_level_ratio_policy(vec![LEVEL_SIZE_RATIO])
            .with_table_target_size(table_bytes);
        Arc::new(strategy)
    };
    // The block cache has four shards per core and refuses a block that exceeds a shard. On a large
    // machine, every read would load a table's whole index or filter again.
    let options = KeyspaceCreateOptions::default()
        .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        .filter_block_pinning_policy(PinningPolicy::new([true, true, false]))
        .max_memtable_size(MEMTABLE_BYTES)
        .data_block_compression_policy(CompressionPolicy::disabled());
    database.keyspace(&get_keyspace_name(column), || match column {
        Column::Metadata => options,
        Column::Pages(_) => options
            .expect_point_read_hits(true)
            .compaction_strategy(create_strategy(PAGE_TABLE_BYTES)),
        Column::Keys(_) => options
            .filter_policy(FilterPolicy::disabled())
            .compaction_strategy(create_strategy(KEY_TABLE_BYTES)),
    })
}

fn convert_error(error: fjall::Error) -> LocalFault {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => {
            let message = format!("state store: {error}");
            // fjall reports a missing or truncated file of its own as an I/O error.
            match error.kind() {
                ErrorKind::NotFound
                | ErrorKind::UnexpectedEof
                | ErrorKind::InvalidData
                | ErrorKind::InvalidInput => LocalFault::Corruption(message),
                _ => LocalFault::Storage(message),
            }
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
        let keyspaces = self.keyspaces.lock().clone();
        for keyspace in keyspaces.values() {
            self.wait_for_compaction(keyspace).map_err(convert_error)?;
        }
        // The lock also keeps views from being created while the batch is partly applied.
        let mut keyspaces = self.keyspaces.lock();
        let mut transaction = self.database.batch();
        for (column, key, value) in batch {
            let keyspace = self.get_or_create_keyspace(&mut keyspaces, column)?;
            match value {
                Some(value) => transaction.insert(keyspace, &key[..], &value[..]),
                None => transaction.remove(keyspace, &key[..]),
            }
        }
        transaction.commit().map_err(convert_error)
    }

    fn sync(&self) -> Result<(), LocalFault> {
        self.database
            .persist(PersistMode::SyncData)
            .map_err(convert_error)
    }

    fn ingest(
        &self,
        column: Column,
        entries: &mut dyn Iterator<Item = (&[u8], &[u8])>,
    ) -> Result<(), LocalFault> {
        let keyspace = self
            .get_or_create_keyspace(&mut self.keyspaces.lock(), column)?
            .clone();
        self.wait_for_compaction(&keyspace).map_err(convert_error)?;
        let mut ingestion = keyspace.start_ingestion().map_err(convert_error)?;
        for (key, value) in entries {
            ingestion.write(key, value).map_err(convert_error)?;
        }
        ingestion.finish().map_err(convert_error)
    }

    fn clear(&self, column: Column) -> Result<(), LocalFault> {
        // `Keyspace::clear` is journaled, and its replay would also delete what was ingested later.
        let keyspace = self.keyspaces.lock().remove(&column);
        keyspace.map_or(Ok(()), |keyspace| {
            self.database
                .delete_keyspace(keyspace)
                .map_err(convert_error)
        })
    }
}

impl KeyValueView for FjallView {
    fn get(&self, column: Column, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        let Some(keyspace) = self.keyspaces.get(&column) else {
            return Ok(None);
        };
        let value = self.snapshot.get(keyspace, key).map_err(convert_error)?;
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(
        &self,
        column: Column,
        range: (Bound<&[u8]>, Bound<&[u8]>),
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        let Some(keyspace) = self.keyspaces.get(&column) else {
            return Ok(Vec::new());
        };
        let entries = self.snapshot.range::<&[u8], _>(keyspace, range);
        (entries.take(limit))
            .map(|entry| {
                let (key, value) = entry.into_inner().map_err(convert_error)?;
                Ok((Bytes::copy_from_slice(&key), Bytes::copy_from_slice(&value)))
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    const COLUMN: Column = Column::Pages(Bank::First);

    fn write_value(store: &FjallStore, value: u8) {
        let batch = vec![(COLUMN, "key".into(), Some(vec![value; 4096].into()))];
        store.write(batch).unwrap();
        store.sync().unwrap();
    }

    #[test]
    fn write_completes_with_a_full_first_level_and_an_idle_worker() {
        let directory = tempfile::tempdir().unwrap();
        let store = FjallStore::open(&directory).unwrap();
        write_value(&store, 0);
        let keyspace = store.keyspaces.lock()[&COLUMN].clone();
        for _ in 0..35 {
            keyspace.insert("key", "value").unwrap();
            keyspace.flush(true).unwrap();
        }
        write_value(&store, 1);
        assert!(keyspace.l0_table_count() <= MAX_UNCOMPACTED_TABLES);
    }

    #[test]
    fn torn_last_batch_is_discarded() {
        let directory = tempfile::tempdir().unwrap();
        let store = FjallStore::open(&directory).unwrap();
        write_value(&store, 1);
        write_value(&store, 2);
        drop(store);
        let path = directory.path().join("fjall/0.jnl");
        let journal = fs::File::options().write(true).open(path).unwrap();
        journal.write_all_at(&[0; 512], 6144).unwrap();
        let view = FjallStore::open(&directory).unwrap().create_view();
        assert_eq!(view.get(COLUMN, b"key").unwrap().unwrap(), vec![1; 4096]);
    }
}
