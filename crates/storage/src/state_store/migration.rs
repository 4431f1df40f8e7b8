//! Converts storage format 1, which kept the pages of the hashed tree in a fjall database.
//!
//! The database is only read, and is deleted once its state is durable in the new format. An
//! interrupted migration therefore starts again at the next opening.

use std::{fs, io, path::Path};

use borsh::BorshDeserialize;
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use meterchain_state::Summary;
use meterchain_types::{Commitment, LocalFault, SignedHeader, Version, decode};
use tracing::info;

use super::{StateImport, StateStore, import::PART_BYTES, page_log::convert_error};

const DATABASE_NAME: &str = "fjall";
/// The name of a database that is being deleted, or whose creation was interrupted.
const UNUSED_DATABASE_NAME: &str = "fjall.tmp";
/// The last bytes of each batch in fjall's journal.
const BATCH_TRAILER: &[u8] = b"FJL\x03";
/// A subtree within both limits, or with one entry, is a page of records.
const MAX_BUCKET_ENTRIES: usize = 24;
const MAX_BUCKET_BYTES: usize = 4096;
/// The records are stored in both trees and in the sorted runs.
const REQUIRED_BYTES_PER_RECORD_BYTE: u64 = 3;
const PROGRESS_INTERVAL_PARTS: usize = 8;

#[derive(BorshDeserialize)]
struct LegacyRecord {
    _version: Version<1>,
    /// Selects the keyspace of the pages.
    bank: u8,
    header: SignedHeader,
    summary: Summary,
}

/// Moves the state of format 1 in `directory`, if there is one, into `store`.
pub(super) fn migrate_directory(directory: &Path, store: &StateStore) -> Result<(), LocalFault> {
    let (path, unused_path) = (
        directory.join(DATABASE_NAME),
        directory.join(UNUSED_DATABASE_NAME),
    );
    let delete_unused = || match fs::remove_dir_all(&unused_path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(convert_error(error)),
        _ => Ok(()),
    };
    delete_unused()?;
    if !path.try_exists().map_err(convert_error)? {
        return Ok(());
    }
    migrate_database(&open_database(&path).map_err(convert_fjall_error)?, store)?;
    fs::rename(&path, &unused_path).map_err(convert_error)?;
    store.0.files.sync_directory().map_err(convert_error)?;
    delete_unused()
}

fn migrate_database(database: &Database, store: &StateStore) -> Result<(), LocalFault> {
    let open_keyspace = |name: &str| {
        (database.keyspace(name, KeyspaceCreateOptions::default)).map_err(convert_fjall_error)
    };
    // A staged state is a complete snapshot, whose installation the node may have to finish.
    for (key, is_active) in [("checkpoint", true), ("staged", false)] {
        let Some(bytes) = open_keyspace("metadata")?
            .get(key)
            .map_err(convert_fjall_error)?
        else {
            continue;
        };
        let record: LegacyRecord = decode(&bytes)
            .map_err(|error| LocalFault::Corruption(format!("state record {key}: {error}")))?;
        if (store.load_checkpoint()?)
            .is_some_and(|(header, _)| header.height >= record.header.height)
        {
            continue;
        }
        check_disk_space(store, &record.summary)?;
        let Summary { entry_count, .. } = record.summary;
        info!(
            height = record.header.height,
            entry_count, "migrating the state to storage format 2"
        );
        let mut import = store.begin_import(Commitment::Hashed)?;
        copy_records(
            &open_keyspace(&format!("pages{}", record.bank))?,
            record.summary,
            &mut import,
        )?;
        info!("migrating the state: sorting the entries by key");
        import.stage(record.header.clone())?;
        if is_active {
            store.activate_import(record.header.id())?;
        }
        info!("migrated the state");
    }
    Ok(())
}

fn check_disk_space(store: &StateStore, summary: &Summary) -> Result<(), LocalFault> {
    let required_bytes =
        REQUIRED_BYTES_PER_RECORD_BYTE * summary.byte_count as u64 + PART_BYTES as u64;
    let available_bytes = store.0.files.get_available_bytes().map_err(convert_error)?;
    if available_bytes < required_bytes {
        return Err(LocalFault::Storage(format!(
            "migrating the state needs {required_bytes} free bytes, but the disk has \
             {available_bytes}; the state is unchanged"
        )));
    }
    Ok(())
}

/// Walks the tree in preorder, which is the order of the pages' keys. The root of the import
/// verifies the result.
fn copy_records(
    pages: &Keyspace,
    root: Summary,
    import: &mut StateImport,
) -> Result<(), LocalFault> {
    let mut stored_pages = pages.prefix("/");
    let mut stack = vec![("/".to_owned(), root)];
    let (mut records, mut part_count) = (Vec::new(), 0);
    while let Some((path, summary)) = stack.pop() {
        if summary.entry_count == 0 {
            continue;
        }
        let create_fault =
            || LocalFault::Corruption(format!("state page {path} is missing or malformed"));
        let page = loop {
            let stored_page = stored_pages.next().ok_or_else(create_fault)?;
            let (key, page) = stored_page.into_inner().map_err(convert_fjall_error)?;
            if key == path {
                break page;
            }
        };
        if summary.entry_count == 1
            || (summary.entry_count <= MAX_BUCKET_ENTRIES && summary.byte_count <= MAX_BUCKET_BYTES)
        {
            records.extend_from_slice(&page);
        } else {
            let children: [Summary; 16] = decode(&page).map_err(|_| create_fault())?;
            let children = children.into_iter().enumerate().rev();
            stack.extend(children.map(|(digit, child)| (format!("{path}{digit:x}"), child)));
        }
        if records.len() >= PART_BYTES {
            import.add_records(&std::mem::take(&mut records))?;
            part_count += 1;
            if part_count % PROGRESS_INTERVAL_PARTS == 0 {
                let copied_count = import.get_summary().entry_count;
                info!(
                    "migrating the state: copied {copied_count} of {} entries",
                    root.entry_count
                );
            }
        }
    }
    import.add_records(&records)
}

fn open_database(path: &Path) -> fjall::Result<Database> {
    // With more than one worker, fjall's first worker spins while compactions are queued.
    let open = || Database::builder(path).worker_threads(1).open();
    match open() {
        Err(fjall::Error::JournalRecovery(_)) => {
            discard_last_batch(path)?;
            open()
        }
        result => result,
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

fn convert_fjall_error(error: fjall::Error) -> LocalFault {
    match error {
        // fjall reports a missing or damaged file of its own as an I/O error.
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => match error
            .kind()
        {
            io::ErrorKind::NotFound | io::ErrorKind::InvalidData | io::ErrorKind::InvalidInput => {
                LocalFault::Corruption(format!("state store: {error}"))
            }
            _ => convert_error(error),
        },
        fjall::Error::Locked | fjall::Error::Poisoned => {
            LocalFault::Storage(format!("state store: {error}"))
        }
        error => LocalFault::Corruption(format!("state store: {error}")),
    }
}
