//! A history disk or an archive whose reads a test can count, block and corrupt.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use meterchain_archive::{ObjectStore, WriteMode};
use meterchain_storage::file_system::File;
use meterchain_storage::{FileSystem, MemoryFileSystem};

/// The history opens its log for each read.
#[derive(Default)]
pub struct FaultyDisk {
    files: MemoryFileSystem,
    open_count: AtomicUsize,
    is_blocked: AtomicBool,
}

impl FaultyDisk {
    pub fn set_blocked(&self, is_blocked: bool) {
        self.is_blocked.store(is_blocked, Ordering::Relaxed);
    }

    pub fn get_open_count(&self) -> usize {
        self.open_count.load(Ordering::Relaxed)
    }

    /// Flips a bit in the stored copy of `pattern`.
    pub fn corrupt_bytes(&self, pattern: &[u8]) {
        let corrupt_file = |name: &String| {
            let file = self.files.open_file(name).unwrap();
            let mut bytes = vec![0; file.get_length().unwrap() as usize];
            file.read_at(0, &mut bytes).unwrap();
            let offset = bytes
                .windows(pattern.len())
                .position(|window| window == pattern)?;
            file.write_at(offset as u64, &[pattern[0] ^ 1]).ok()
        };
        self.list_files()
            .unwrap()
            .iter()
            .find_map(corrupt_file)
            .unwrap();
    }
}

impl FileSystem for FaultyDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_count.fetch_add(1, Ordering::Relaxed);
        while self.is_blocked.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(1));
        }
        self.files.open_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.files.list_files()
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.files.create_file(name)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.files.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.files.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.files.sync_directory()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.files.get_available_bytes()
    }
}

impl ObjectStore for FaultyDisk {
    fn read_range(&self, key: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let file = self.open_file(key)?;
        let length = file
            .get_length()?
            .min(range.end)
            .saturating_sub(range.start);
        let mut bytes = vec![0; length as usize];
        file.read_at(range.start, &mut bytes)?;
        Ok(bytes)
    }

    fn write_object(
        &self,
        key: &str,
        mut content: Box<dyn Read + Send>,
        _: u64,
        _: WriteMode,
    ) -> io::Result<()> {
        let mut bytes = Vec::new();
        content.read_to_end(&mut bytes)?;
        self.create_file(key)?.write_at(0, &bytes)
    }

    fn list_names(&self, prefix: &str, limit: usize) -> io::Result<Vec<String>> {
        let mut keys = self.list_files()?;
        keys.sort();
        let names = keys.iter().filter_map(|key| key.strip_prefix(prefix));
        Ok(names.take(limit).map(str::to_owned).collect())
    }
}
