//! An open file, which a disk, a simulation or an object store provides.

use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::{fs, io};

use rustix::fs::{Advice, fadvise};
use rustix::io::{Errno, ReadWriteFlags, preadv2};

use crate::injected_faults::SYNC_LIMIT;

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

impl File for fs::File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let length = buffer.len();
        match preadv2(
            self,
            &mut [io::IoSliceMut::new(buffer)],
            offset,
            ReadWriteFlags::NOWAIT,
        ) {
            Ok(read_length) if read_length == length => Ok(true),
            Ok(_) | Err(Errno::AGAIN) => {
                fadvise(
                    self,
                    offset,
                    NonZeroU64::new(length as u64),
                    Advice::WillNeed,
                )?;
                Ok(false)
            }
            // Not every file system supports the flag.
            Err(_) => crate::measure_wait(|| self.read_exact_at(buffer, offset)).map(|()| true),
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        if let Some(duration) = SYNC_LIMIT.reserve(1) {
            std::thread::sleep(duration);
        }
        self.sync_data()
    }
}
