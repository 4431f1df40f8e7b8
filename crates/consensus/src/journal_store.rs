//! Holds the engine's journal in memory, and commits it to a log before each vote is sent.
//!
//! The engine keeps a file for each view, and syncs it after every vote and every certificate.
//! Only a vote must be durable, with everything that preceded it. Each commit is one atomic record
//! of the changed files, so a restart finds the journal exactly as it was at the last vote.
//! `journal/decisions/node/slow-disks.md` counts the syncs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use commonware_runtime::{
    Blob, BlobVersion, BufMut, Error, Handle, IoBufs, IoBufsMut, Metrics, ReadOptions, Storage,
    WriteOptions,
};
use commonware_storage::journal::Error as JournalError;
use commonware_storage::journal::segmented::variable::{Config, Journal};
use meterchain_types::{decode, encode};
use parking_lot::Mutex;

use crate::gate::journal_end::{JournalEnd, Position};
use crate::gate::state::SharedGate;
use crate::layered_context::ContextLayer;
use crate::partition::{BUFFER_BYTES, create_page_cache, remove_partition};

/// The log continues in a new file, which starts with all files, after about this many bytes.
const SECTION_BYTES: u64 = 8 << 20;

/// The contents of each changed file by its name, or `None` if it was removed.
type Record = Vec<(Vec<u8>, Option<Vec<u8>>)>;

/// Each item is an encoded [`Record`].
type Log<E> = Journal<E, Vec<u8>>;

const PARTITION_PREFIXES: [&str; 2] = ["journal-", "votes-"];

/// Returns the partitions of the log of `epoch`, and of the files that release 0.2.0 wrote.
pub(crate) fn get_partitions(epoch: u64) -> [String; 2] {
    PARTITION_PREFIXES.map(|prefix| format!("{prefix}{epoch}"))
}

/// Returns whether `name`, an entry of the consensus directory, holds the journal of some epoch.
pub fn is_journal_partition(name: &str) -> bool {
    let mut suffixes = (PARTITION_PREFIXES.iter()).filter_map(|prefix| name.strip_prefix(prefix));
    suffixes.any(|suffix| suffix.parse::<u64>().is_ok())
}

fn get_end_position<E: Storage + Metrics>(log: &Log<E>) -> Result<Position, JournalError> {
    let section = log.newest_section().unwrap_or(0);
    Ok((section, log.size(section)?))
}

#[derive(Default)]
struct Files {
    contents: BTreeMap<Vec<u8>, Vec<u8>>,
    changed_names: BTreeSet<Vec<u8>>,
    /// Whether the changes include a vote.
    has_vote: bool,
}

/// The storage of one epoch's engine. Clones share it.
pub(crate) struct JournalStore<E: Storage + Metrics> {
    gate: SharedGate,
    files: Arc<Mutex<Files>>,
    /// `None` after a failed or cancelled commit.
    log: Arc<tokio::sync::Mutex<Option<Log<E>>>>,
    log_end: Arc<JournalEnd<E::Blob>>,
}

impl<E: Storage + Metrics> Clone for JournalStore<E> {
    fn clone(&self) -> Self {
        Self {
            gate: self.gate.clone(),
            files: self.files.clone(),
            log: self.log.clone(),
            log_end: self.log_end.clone(),
        }
    }
}

impl<E: Storage + Metrics> JournalStore<E> {
    /// Reads the log of `epoch`, and moves into it any files of release 0.2.0. It fails if the log has
    /// lost a commit that was synced.
    pub async fn open(context: &E, epoch: u64, gate: SharedGate) -> Result<Self, JournalError> {
        let [partition, file_partition] = get_partitions(epoch);
        let config = Config {
            partition,
            compression: None,
            codec_config: ((..).into(), ()),
            page_cache: create_page_cache(),
            write_buffer: BUFFER_BYTES,
        };
        let log = Log::init(context.child("log"), config).await?;
        let mut replay = log
            .replay(0, 0, BUFFER_BYTES, ReadOptions::default())
            .await?;
        let mut files = Files::default();
        let mut last_section = 0;
        while let Some(item) = replay.next().await {
            let (section, _, _, bytes) = item?;
            last_section = section;
            let record: Record =
                decode(&bytes).map_err(|error| JournalError::Corruption(error.to_string()))?;
            for (name, contents) in record {
                match contents {
                    Some(contents) => files.contents.insert(name, contents),
                    None => files.contents.remove(&name),
                };
            }
        }
        let log = replay.finish()?;
        let (log_end, synced_position) = JournalEnd::open(context, epoch).await?;
        let position = (last_section, log.size(last_section)?);
        if position < synced_position {
            return Err(JournalError::Corruption(format!(
                "the log ends at (section, size) {position:?}, but was synced through {synced_position:?}"
            )));
        }
        let names = match context.scan(&file_partition).await {
            Err(Error::PartitionMissing(_)) => Vec::new(),
            result => result?,
        };
        for name in &names {
            let (blob, length) = context.open(&file_partition, name).await?;
            let contents = blob
                .read_at(0, length as usize, ReadOptions::default())
                .await?;
            files
                .contents
                .insert(name.clone(), contents.coalesce().as_ref().to_vec());
            files.changed_names.insert(name.clone());
        }
        let store = Self {
            gate,
            files: Arc::new(files.into()),
            log: Arc::new(Some(log).into()),
            log_end: Arc::new(log_end),
        };
        if !names.is_empty() {
            store.commit_changes().await?;
            remove_partition(context, &file_partition).await?;
        }
        Ok(store)
    }

    async fn commit_changes(&self) -> Result<(), JournalError> {
        let mut slot = self.log.lock().await;
        let log = slot.take().ok_or(Error::Closed)?;
        let (mut section, mut section_bytes) = get_end_position(&log)?;
        let record = {
            let files = &mut *self.files.lock();
            let live_bytes: usize = files.contents.values().map(Vec::len).sum();
            if section_bytes > SECTION_BYTES + 2 * live_bytes as u64 {
                (section, section_bytes) = (section + 1, 0);
            }
            // A crash can also have left the newest section empty.
            if section_bytes == 0 {
                files.changed_names.extend(files.contents.keys().cloned());
            }
            let names = std::mem::take(&mut files.changed_names).into_iter();
            encode(&Record::from_iter(names.map(|name| {
                (name.clone(), files.contents.get(&name).cloned())
            })))
        };
        let (log, ..) = log.append(section, &record).await?;
        let log = log.sync(section).await?;
        self.log_end.write_position(get_end_position(&log)?).await?;
        *slot = Some(log.prune(section).await?.0);
        Ok(())
    }
}

impl<E: Storage + Metrics> ContextLayer for JournalStore<E> {
    type Blob<B: Blob> = JournalFile<E>;

    async fn open_blob<I: Storage>(
        &self,
        _inner: &I,
        _partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(JournalFile<E>, u64, BlobVersion), Error> {
        let length = self
            .files
            .lock()
            .contents
            .entry(name.to_vec())
            .or_default()
            .len();
        let file = JournalFile {
            store: self.clone(),
            name: name.to_vec(),
        };
        Ok((file, length as u64, *versions.end()))
    }

    async fn remove_blobs(
        &self,
        _inner: &impl Storage,
        _partition: &str,
        name: Option<&[u8]>,
    ) -> Result<(), Error> {
        let files = &mut *self.files.lock();
        let removed =
            (files.contents).extract_if(.., |other, _| name.is_none_or(|name| name == other));
        files.changed_names.extend(removed.map(|(name, _)| name));
        Ok(())
    }

    async fn scan_blobs(
        &self,
        _inner: &impl Storage,
        _partition: &str,
    ) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.files.lock().contents.keys().cloned().collect())
    }
}

/// One file of a [`JournalStore`].
pub(crate) struct JournalFile<E: Storage + Metrics> {
    store: JournalStore<E>,
    name: Vec<u8>,
}

impl<E: Storage + Metrics> JournalFile<E> {
    /// The engine appends a vote right after it has signed it, and then syncs that file.
    fn change_contents(&self, change: impl FnOnce(&mut Vec<u8>)) {
        let is_vote = std::mem::take(&mut self.store.gate.lock().has_unwritten_vote);
        let mut files = self.store.files.lock();
        change(files.contents.entry(self.name.clone()).or_default());
        files.changed_names.insert(self.name.clone());
        files.has_vote |= is_vote;
    }
}

impl<E: Storage + Metrics> Blob for JournalFile<E> {
    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let files = self.store.files.lock();
        let bytes = (files.contents.get(&self.name))
            .and_then(|contents| contents.get(offset as usize..)?.get(..length));
        Ok(bytes.ok_or(Error::BlobInsufficientLength)?.to_vec().into())
    }

    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let mut buffers = buffers.into();
        let bytes = self.read_at(offset, length, options).await?;
        // Only a single buffer can be refilled without unsafe code.
        let Some(buffer) = buffers.as_single_mut() else {
            return Ok(bytes);
        };
        buffer.clear();
        buffer.put(bytes);
        Ok(buffers)
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = bytes.into().coalesce();
        let range = offset as usize..offset as usize + bytes.len();
        self.change_contents(|contents| {
            contents.resize(contents.len().max(range.end), 0);
            contents[range].copy_from_slice(bytes.as_ref());
        });
        match options.contains(WriteOptions::SYNC) {
            true => self.sync().await,
            false => Ok(()),
        }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.change_contents(|contents| contents.resize(length as usize, 0));
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        if !std::mem::take(&mut self.store.files.lock().has_vote) {
            return Ok(());
        }
        self.store
            .commit_changes()
            .await
            .map_err(|error| match error {
                JournalError::Runtime(error) => error,
                error => std::io::Error::other(error).into(),
            })
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, Supervisor, deterministic};

    use super::*;
    use crate::layered_context::LayeredContext;

    type Context = LayeredContext<deterministic::Context, JournalStore<deterministic::Context>>;

    async fn open_store(context: &deterministic::Context) -> Context {
        let layer = JournalStore::open(context, 0, SharedGate::default())
            .await
            .unwrap();
        LayeredContext {
            inner: context.child("engine"),
            layer,
        }
    }

    async fn write_file(context: &impl Storage, view: u64, contents: Vec<u8>) {
        let (blob, _) = context.open("votes-0", &view.to_be_bytes()).await.unwrap();
        blob.write_at(0, contents, WriteOptions::SYNC)
            .await
            .unwrap();
    }

    /// Returns the view and the first byte of each file after a power loss.
    fn recover_files(checkpoint: deterministic::Checkpoint) -> Vec<(u64, u8)> {
        deterministic::Runner::from(checkpoint).start(|context| async move {
            let layer = open_store(&context).await.layer;
            assert_eq!(context.scan("journal-0").await.unwrap().len(), 1);
            assert!(context.scan("votes-0").await.is_err());
            let files = layer.files.lock();
            let files = files.contents.iter();
            files
                .map(|(name, contents)| {
                    (
                        u64::from_be_bytes(name[..].try_into().unwrap()),
                        contents[0],
                    )
                })
                .collect()
        })
    }

    #[test]
    fn restart_finds_the_journal_as_of_the_last_vote_in_any_section() {
        for view_count in [3, 300] {
            let ((), checkpoint) =
                deterministic::Runner::default().start_and_recover(|context| async move {
                    let context = open_store(&context).await;
                    write_file(&context, 1_000, vec![9]).await;
                    for view in 1..=view_count {
                        context
                            .remove("votes-0", Some(&(view - 1_u64).to_be_bytes()))
                            .await
                            .unwrap();
                        context.layer.gate.lock().has_unwritten_vote = true;
                        write_file(&context, view, vec![1; 40_000]).await;
                        write_file(&context, view, vec![2]).await;
                    }
                });
            assert_eq!(recover_files(checkpoint), [(view_count, 1), (1_000, 9)]);
        }
    }

    #[test]
    fn section_that_a_crash_left_empty_starts_with_all_files() {
        let ((), checkpoint) =
            deterministic::Runner::default().start_and_recover(|context| async move {
                for view in 1..=2 {
                    let store =
                        open_store(&context.child("start").with_attribute("view", view)).await;
                    store.layer.gate.lock().has_unwritten_vote = true;
                    write_file(&store, view, vec![5]).await;
                    drop(store);
                    let section_name = 1_u64.to_be_bytes();
                    let (blob, _) = context.open("journal-0", &section_name).await.unwrap();
                    blob.sync().await.unwrap();
                }
            });
        assert_eq!(recover_files(checkpoint), [(1, 5), (2, 5)]);
    }

    #[test]
    fn files_of_the_previous_release_move_into_the_log() {
        let ((), checkpoint) =
            deterministic::Runner::default().start_and_recover(|context| async move {
                write_file(&context, 7, vec![3]).await;
                open_store(&context).await;
            });
        assert_eq!(recover_files(checkpoint), [(7, 3)]);
    }
}
