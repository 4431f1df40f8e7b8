//! The file operations that the block log needs, on a real directory or in memory.

mod disk;
mod memory;

use std::{io, sync::Arc};

pub use disk::DiskFileSystem;
pub use memory::MemoryFileSystem;
pub use meterchain_platform::File;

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
