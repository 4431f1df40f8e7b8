//! Adapters between objects and [`File`].

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};
use std::sync::Arc;

use meterchain_platform::File;
use parking_lot::Mutex;

use super::retry::retry_request;
use super::{ObjectStore, ReadPattern};

const CACHED_PAGE_COUNT: usize = 4;

/// An object as a read-only file. It fetches whole pages, because a record takes several reads.
pub struct ObjectFile {
    store: Arc<dyn ObjectStore>,
    key: String,
    page_bytes: u64,
    /// The start and the content of the most recently used pages.
    pages: Mutex<VecDeque<(u64, Arc<Vec<u8>>)>>,
}

impl ObjectFile {
    pub fn new(store: Arc<dyn ObjectStore>, key: String, pattern: ReadPattern) -> Self {
        Self {
            store,
            key,
            page_bytes: match pattern {
                ReadPattern::Sparse => 16 << 10,
                ReadPattern::Random => 128 << 10,
                ReadPattern::Sequential => 2 << 20,
            },
            pages: Mutex::default(),
        }
    }

    fn fetch_bytes(&self, start: u64, length: u64) -> io::Result<Vec<u8>> {
        retry_request(|| self.store.read_range(&self.key, start..start + length))
    }

    fn load_page(&self, start: u64) -> io::Result<Arc<Vec<u8>>> {
        let cached = self
            .pages
            .lock()
            .iter()
            .find(|page| page.0 == start)
            .cloned();
        let content = match cached {
            Some((_, content)) => content,
            None => Arc::new(self.fetch_bytes(start, self.page_bytes)?),
        };
        let mut pages = self.pages.lock();
        pages.retain(|page| page.0 != start);
        pages.truncate(CACHED_PAGE_COUNT - 1);
        pages.push_front((start, content.clone()));
        Ok(content)
    }
}

impl File for ObjectFile {
    fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        if buffer.len() as u64 > self.page_bytes {
            return (&self.fetch_bytes(offset, buffer.len() as u64)?[..]).read_exact(buffer);
        }
        while !buffer.is_empty() {
            let skip_count = offset % self.page_bytes;
            let page = self.load_page(offset - skip_count)?;
            let byte_count = (page.get(skip_count as usize..).unwrap_or_default()).read(buffer)?;
            if byte_count == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            offset += byte_count as u64;
            buffer = &mut buffer[byte_count..];
        }
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Err(ErrorKind::Unsupported.into())
    }

    fn write_at(&self, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn truncate(&self, _length: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
}

/// The first `length` bytes of a file as a stream.
pub struct FileReader {
    file: Arc<dyn File>,
    offset: u64,
    length: u64,
}

impl FileReader {
    pub fn new(file: Arc<dyn File>, length: u64) -> Self {
        Self {
            file,
            offset: 0,
            length,
        }
    }
}

impl Read for FileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = (self.length - self.offset).min(buffer.len() as u64) as usize;
        self.file.read_at(self.offset, &mut buffer[..byte_count])?;
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}
