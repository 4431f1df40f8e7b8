//! In-memory [`FileSystem`] that simulates power loss, I/O errors and a full disk.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{File, FileSystem};

/// The unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

/// A simulated directory. Clones share the same files.
#[derive(Clone, Default)]
pub struct MemoryFileSystem {
    directory: Arc<Mutex<Directory>>,
    faults: Arc<Mutex<Faults>>,
}

#[derive(Default)]
struct Directory {
    current: BTreeMap<String, Arc<MemoryFile>>,
    durable: BTreeMap<String, Arc<MemoryFile>>,
}

#[derive(Default)]
struct Faults {
    operation_count: u64,
    first_failing_operation: Option<u64>,
    available_bytes: Option<u64>,
}

impl Faults {
    fn begin_operation(&mut self) -> io::Result<()> {
        if self.first_failing_operation == Some(self.operation_count) {
            return Err(io::Error::other("simulated I/O error"));
        }
        self.operation_count += 1;
        Ok(())
    }

    /// Takes up to `byte_count` bytes of free space and returns how many were available.
    fn allocate_bytes(&mut self, byte_count: usize) -> usize {
        let Some(available_bytes) = &mut self.available_bytes else {
            return byte_count;
        };
        let granted = (*available_bytes).min(byte_count as u64);
        *available_bytes -= granted;
        granted as usize
    }
}

impl MemoryFileSystem {
    /// Simulates a power loss: `seed` decides for each unsynced sector, file length and directory
    /// entry whether it survives. Handles opened earlier no longer affect the files.
    pub fn crash(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut directory = self.directory.lock();
        let Directory {
            current,
            mut durable,
        } = std::mem::take(&mut *directory);
        durable.retain(|name, _| current.contains_key(name) || rng.random());
        durable.extend(current.into_iter().filter(|_| rng.random()));
        for file in durable.values_mut() {
            let bytes = file.contents.lock().sample_surviving_bytes(&mut rng);
            *file = self.build_file(bytes);
        }
        *directory = Directory {
            current: durable.clone(),
            durable,
        };
        self.fail_after(None);
    }

    /// Lets `operation_count` more mutating operations succeed and fails all later ones, which
    /// leaves the files as a process killed at that point would. `None` ends the failures.
    pub fn fail_after(&self, operation_count: Option<u64>) {
        let mut faults = self.faults.lock();
        faults.first_failing_operation =
            operation_count.map(|count| faults.operation_count + count);
    }

    /// Does what a failed sync does on Linux: unsynced writes stay readable, but no sync stores them.
    pub fn discard_dirty_pages(&self) {
        for file in self.directory.lock().current.values() {
            file.contents.lock().dirty_ranges.clear();
        }
    }

    /// Returns the number of mutating operations so far, syncs included.
    pub fn get_operation_count(&self) -> u64 {
        self.faults.lock().operation_count
    }

    /// Sets the number of bytes by which files can still grow. `None` is unlimited.
    pub fn set_available_bytes(&self, available_bytes: Option<u64>) {
        self.faults.lock().available_bytes = available_bytes;
    }

    fn build_file(&self, bytes: Vec<u8>) -> Arc<MemoryFile> {
        let contents = Contents {
            current: bytes.clone(),
            durable: bytes,
            dirty_ranges: Vec::new(),
        };
        Arc::new(MemoryFile {
            contents: Mutex::new(contents),
            faults: self.faults.clone(),
        })
    }
}

impl FileSystem for MemoryFileSystem {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.directory.lock().current.keys().cloned().collect())
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.directory.lock().current.get(name).cloned();
        Ok(file.ok_or(io::ErrorKind::NotFound)?)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.faults.lock().begin_operation()?;
        let mut directory = self.directory.lock();
        if directory.current.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let file = self.build_file(Vec::new());
        directory.current.insert(name.to_owned(), file.clone());
        Ok(file)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.faults.lock().begin_operation()?;
        let mut directory = self.directory.lock();
        let file = directory
            .current
            .remove(from)
            .ok_or(io::ErrorKind::NotFound)?;
        directory.current.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.faults.lock().begin_operation()?;
        self.directory
            .lock()
            .current
            .remove(name)
            .ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.faults.lock().begin_operation()?;
        let mut directory = self.directory.lock();
        directory.durable = directory.current.clone();
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(self.faults.lock().available_bytes.unwrap_or(u64::MAX))
    }
}

struct MemoryFile {
    contents: Mutex<Contents>,
    faults: Arc<Mutex<Faults>>,
}

struct Contents {
    current: Vec<u8>,
    durable: Vec<u8>,
    dirty_ranges: Vec<Range<usize>>,
}

impl Contents {
    fn sample_surviving_bytes(&self, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let (old_length, new_length) = (self.durable.len(), self.current.len());
        let length = match rng.random_range(0..3) {
            0 => old_length,
            1 => new_length,
            _ => rng.random_range(old_length.min(new_length)..=old_length.max(new_length)),
        };
        let mut bytes = self.durable.clone();
        bytes.resize(length, 0);
        for (old, new) in bytes
            .chunks_mut(SECTOR_BYTES)
            .zip(self.current.chunks(SECTOR_BYTES))
        {
            if rng.random_ratio(3, 4) {
                let byte_count = old.len().min(new.len());
                old[..byte_count].copy_from_slice(&new[..byte_count]);
            }
        }
        bytes
    }
}

impl File for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.contents.lock().current.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let contents = self.contents.lock();
        let start = offset as usize;
        let bytes = contents.current.get(start..start + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.faults.lock().begin_operation()?;
        let mut contents = self.contents.lock();
        let (start, old_length) = (offset as usize, contents.current.len());
        let requested_end = start + bytes.len();
        let growth = self
            .faults
            .lock()
            .allocate_bytes(requested_end.saturating_sub(old_length));
        contents.current.resize(old_length + growth, 0);
        let end = requested_end.min(old_length + growth);
        if start < end {
            contents.current[start..end].copy_from_slice(&bytes[..end - start]);
            contents.dirty_ranges.push(start.min(old_length)..end);
        }
        if end < requested_end {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.faults.lock().begin_operation()?;
        self.contents.lock().current.truncate(length as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.faults.lock().begin_operation()?;
        let Contents {
            current,
            durable,
            dirty_ranges,
        } = &mut *self.contents.lock();
        durable.resize(current.len(), 0);
        for range in dirty_ranges.drain(..) {
            let range = range.start.min(current.len())..range.end.min(current.len());
            durable[range.clone()].copy_from_slice(&current[range]);
        }
        Ok(())
    }
}
