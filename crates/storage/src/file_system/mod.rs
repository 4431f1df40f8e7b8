//! The file operations that the block log needs, on a real directory or in memory.

mod disk;
mod memory;

use std::{io, sync::Arc};

pub use disk::DiskFileSystem;
pub use memory::MemoryFileSystem;

/// One directory of files.
///
/// A creation, rename or removal survives a power loss only after [`Self::sync_directory`].
pub trait FileSystem: Send + Sync + 'static {
    /// Returns the names of all files, sorted.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Opens an existing file for reading and writing.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Creates an empty file. Fails if `name` exists.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Atomically renames `from` to `to`, replacing `to` if it exists.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file. Open handles stay readable.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns the free space of the volume in bytes.
    fn get_available_bytes(&self) -> io::Result<u64>;
}

/// An open file. A write or truncation survives a power loss only after [`Self::sync`].
pub trait File: Send + Sync {
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Like [`Self::read_at`]. If that would wait for a disk, it only starts the read and returns false.
    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.read_at(offset, buffer).map(|()| true)
    }
    /// Writes all of `bytes` at `offset`, extending the file if necessary.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Shortens the file to `length` bytes.
    fn truncate(&self, length: u64) -> io::Result<()>;
    /// Makes the contents and the length durable.
    fn sync(&self) -> io::Result<()>;
}
