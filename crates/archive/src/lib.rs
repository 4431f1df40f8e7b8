//! The archive: a directory or an S3 bucket that several nodes can share, with the packs and the
//! snapshots of a chain. All calls block, and must not run on a thread of an async runtime.
//!
//! Each incarnation has a directory of its own, so no writer touches the objects of another branch.

mod config;
mod credentials;
mod directory;
mod object_file;
mod retry;
mod s3;
mod s3_signer;
mod timeout;

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use meterchain_platform::File;
use meterchain_types::{Hash, Incarnation, Lineage, LocalFault};
use parking_lot::Mutex;

pub use self::config::ArchiveConfig;
use self::object_file::{FileReader, ObjectFile};
use self::retry::{retry_request, retry_request_if};

/// Above the largest snapshot manifest and part.
const MAX_OBJECT_BYTES: u64 = 256 << 20;
/// The start of the keys of snapshot manifests within an incarnation's directory.
pub const MANIFEST_PREFIX: &str = "snapshots/";
/// The longest wait for a read, or for each part of a response.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 128 << 10;

/// What a write does if its key exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteMode {
    /// It keeps the existing object, and succeeds.
    Create,
    /// It replaces the object.
    Replace,
}

/// How much a read of an object fetches ahead.
#[derive(Clone, Copy)]
pub enum ReadPattern {
    /// A few small parts, such as two headers.
    Sparse,
    /// Records at any offset.
    Random,
    /// The object from start to end.
    Sequential,
}

/// Immutable objects under keys with slashes. A call that fails with
/// [`io::ErrorKind::ResourceBusy`] is repeated.
pub trait ObjectStore: Send + Sync + 'static {
    /// Returns the bytes in `range`, which are fewer if the object ends before it does. Fails with
    /// [`io::ErrorKind::NotFound`] if the object does not exist.
    fn read_range(&self, key: &str, range: Range<u64>) -> io::Result<Vec<u8>>;
    /// Stores the `length` bytes of `content` atomically and durably.
    fn write_object(
        &self,
        key: &str,
        content: Box<dyn Read + Send>,
        length: u64,
        mode: WriteMode,
    ) -> io::Result<()>;
    /// Returns the first `limit` names below `prefix`, which ends with a slash, in ascending order.
    /// A name ends before the next slash.
    fn list_names(&self, prefix: &str, limit: usize) -> io::Result<Vec<String>>;
}

/// The directory of one incarnation on a branch.
pub struct BranchDirectory {
    /// The start of its keys, which is empty or ends with a slash.
    pub prefix: String,
    /// The heights at which the branch has blocks of that incarnation.
    pub heights: Range<u64>,
}

/// The part of an [`ObjectStore`] that belongs to one chain, as seen from one branch. Clones share
/// the branch and the error count.
#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    chain_id: Hash,
    is_writable: bool,
    lineage: Arc<Mutex<Lineage>>,
    error_count: Arc<AtomicU64>,
}

impl Archive {
    /// Uses the keys of `store` below the chain's id. It sends no request.
    pub fn new(store: Arc<dyn ObjectStore>, chain_id: Hash, is_writable: bool) -> Self {
        Self {
            store,
            chain_id,
            is_writable,
            lineage: Arc::default(),
            error_count: Arc::default(),
        }
    }

    /// Makes this handle and its clones use the branch of `lineage`.
    pub fn set_lineage(&self, lineage: Lineage) {
        *self.lineage.lock() = lineage;
    }

    /// Returns the lineage of this handle's branch.
    pub fn get_lineage(&self) -> Lineage {
        self.lineage.lock().clone()
    }

    /// Returns another handle, which uses the branch of `lineage`.
    #[must_use]
    pub fn with_lineage(&self, lineage: Lineage) -> Self {
        Self {
            lineage: Arc::new(lineage.into()),
            ..self.clone()
        }
    }

    /// Returns the start of the key of an object that ends with the block at `height`.
    pub fn get_directory_prefix(&self, height: u64) -> String {
        format_prefix(self.lineage.lock().get_incarnation_at(height))
    }

    /// Returns the branch's directories, oldest first.
    pub fn list_directories(&self) -> Vec<BranchDirectory> {
        let lineage = self.lineage.lock().clone();
        let fork_heights = (lineage.list_recoveries().iter()).map(|recovery| recovery.height + 1);
        let start_heights = std::iter::once(0).chain(fork_heights.clone());
        (start_heights.zip(fork_heights.chain([u64::MAX])))
            .map(|(start, end)| BranchDirectory {
                prefix: format_prefix(lineage.get_incarnation_at(start)),
                heights: start..end,
            })
            .collect()
    }

    /// Returns whether this node writes to the archive.
    pub fn is_writable(&self) -> bool {
        self.is_writable
    }

    /// Returns the number of failed operations and damaged objects so far.
    pub fn get_error_count(&self) -> u64 {
        self.error_count.load(Ordering::Relaxed)
    }

    /// Counts a failure.
    pub fn record_error(&self) {
        self.error_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns the heights of the branch's complete snapshots up to `max_height`, latest first. Those
    /// that release 0.4.0 or earlier has abandoned are among them.
    pub fn list_snapshots(&self, max_height: u64) -> Result<Vec<u64>, LocalFault> {
        let mut heights = Vec::new();
        for directory in self.list_directories() {
            let prefix = directory.prefix + MANIFEST_PREFIX;
            let names = self.list_names(&prefix, usize::MAX);
            let names = names.map_err(|error| self.report_error("list", &prefix, error))?;
            heights.extend(names.iter().filter_map(|name| {
                let height = name.parse().ok().filter(|height| *height <= max_height)?;
                (format!("{prefix}{name}") == self.get_snapshot_key(height, None)).then_some(height)
            }));
        }
        heights.reverse();
        Ok(heights)
    }

    /// Returns the unverified part `index` of the snapshot at `height`, or with `None` its manifest.
    pub fn read_snapshot_object(
        &self,
        height: u64,
        index: Option<u32>,
    ) -> Result<Bytes, LocalFault> {
        self.read_object(&self.get_snapshot_key(height, index))
    }

    /// Like [`Self::read_snapshot_object`], but returns `None` if the object does not exist.
    pub fn find_snapshot_object(
        &self,
        height: u64,
        index: Option<u32>,
    ) -> Result<Option<Bytes>, LocalFault> {
        let key = self.get_snapshot_key(height, index);
        (self.find_object(&key)).map_err(|error| self.report_error("read", &key, error))
    }

    /// Writes a part or the manifest, and reads it back. The manifest completes a snapshot.
    pub fn write_snapshot_object(
        &self,
        height: u64,
        index: Option<u32>,
        content: Bytes,
    ) -> Result<(), LocalFault> {
        self.write_object(&self.get_snapshot_key(height, index), content)
    }

    /// Returns the whole object `key`.
    pub fn read_object(&self, key: &str) -> Result<Bytes, LocalFault> {
        (self.read_bytes(key)).map_err(|error| self.report_error("read", key, error))
    }

    /// Returns the whole object `key`, if it exists.
    pub fn find_object(&self, key: &str) -> io::Result<Option<Bytes>> {
        match self.read_bytes(key) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => bytes.map(Some),
        }
    }

    fn read_bytes(&self, key: &str) -> io::Result<Bytes> {
        let full_key = self.qualify_key(key);
        retry_request(|| (self.store).read_range(&full_key, 0..MAX_OBJECT_BYTES)).map(Bytes::from)
    }

    /// Creates or replaces the object `key`, and reads it back.
    pub fn write_object(&self, key: &str, content: Bytes) -> Result<(), LocalFault> {
        let (full_key, length) = (self.qualify_key(key), content.len() as u64);
        let write_object = || {
            let reader = Box::new(io::Cursor::new(content.clone()));
            (self.store).write_object(&full_key, reader, length, WriteMode::Replace)
        };
        let read_object = || self.store.read_range(&full_key, 0..MAX_OBJECT_BYTES);
        // Even a timeout is retried, because one failed part discards thousands of others.
        let stored = retry_request_if(|_| true, write_object)
            .and_then(|()| retry_request_if(|_| true, read_object))
            .map_err(|error| self.report_error("write", key, error))?;
        if stored != content {
            let error = io::Error::other("it differs from what was written");
            return Err(self.report_error("verify", key, error));
        }
        Ok(())
    }

    /// Returns the object `key` as a read-only file. It sends no request.
    pub fn open_object(&self, key: &str, pattern: ReadPattern) -> Arc<dyn File> {
        Arc::new(ObjectFile::new(
            self.store.clone(),
            self.qualify_key(key),
            pattern,
        ))
    }

    /// Stores the first `length` bytes of `file` as the object `key`.
    pub fn write_file(
        &self,
        key: &str,
        file: Arc<dyn File>,
        length: u64,
        mode: WriteMode,
    ) -> io::Result<()> {
        retry_request(|| {
            let content = Box::new(FileReader::new(file.clone(), length));
            (self.store).write_object(&self.qualify_key(key), content, length, mode)
        })
    }

    /// Stores an object without content as `key`.
    pub fn write_empty_object(&self, key: &str) -> io::Result<()> {
        let key = self.qualify_key(key);
        retry_request(|| {
            (self.store).write_object(&key, Box::new(io::empty()), 0, WriteMode::Replace)
        })
    }

    /// Returns the first `limit` names below `prefix`, in ascending order.
    pub fn list_names(&self, prefix: &str, limit: usize) -> io::Result<Vec<String>> {
        retry_request(|| self.store.list_names(&self.qualify_key(prefix), limit))
    }

    fn get_snapshot_key(&self, height: u64, index: Option<u32>) -> String {
        let prefix = self.get_directory_prefix(height);
        match index {
            None => format!("{prefix}{MANIFEST_PREFIX}{height:012}"),
            Some(index) => format!("{prefix}snapshot-parts/{height:012}/{index:06}"),
        }
    }

    fn qualify_key(&self, key: &str) -> String {
        format!("{}/{key}", self.chain_id)
    }

    fn report_error(&self, operation: &str, key: &str, error: io::Error) -> LocalFault {
        self.record_error();
        LocalFault::Archive(format!("cannot {operation} {key}: {error}"))
    }
}

/// Returns the time that the transfer of `length` bytes may take.
fn compute_upload_time(length: u64) -> Duration {
    Duration::from_secs(length / MIN_UPLOAD_BYTES_PER_SECOND)
}

/// Returns the start of the keys in the directory of `incarnation`.
pub fn format_prefix(incarnation: Incarnation) -> String {
    match incarnation == Incarnation::default() {
        true => String::new(),
        false => format!("incarnations/{incarnation}/"),
    }
}
