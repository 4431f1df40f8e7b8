//! The files that hold the state's pages: two append-only streams of numbered segments.
//!
//! A stored page is the CRC-32 of the rest, its decompressed length and an LZ4 block.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_platform::report_progress;
use meterchain_state::{Location, PageReader, PageWriter, SegmentIds, Stream};
use meterchain_types::LocalFault;
use parking_lot::RwLock;

use crate::file_system::{File, FileSystem};

/// A checkpoint is synced in pieces, so that a vote's sync never waits long for the same disk.
const BYTES_PER_SYNC: usize = 2 << 20;
/// Appends start at a multiple of this, so that a torn write cannot damage synced pages.
const SECTOR_BYTES: usize = 4096;
const PRELOAD_READ_BYTES: u64 = 256 << 10;

pub(super) fn convert_error(error: io::Error) -> LocalFault {
    let message = format!("state store: {error}");
    match error.kind() {
        io::ErrorKind::UnexpectedEof => LocalFault::Corruption(message),
        _ => LocalFault::Storage(message),
    }
}

/// Returns the stored form of `page`.
pub(super) fn compress_page(page: &[u8]) -> Vec<u8> {
    let compressed = lz4_flex::compress_prepend_size(page);
    [&crc32fast::hash(&compressed).to_le_bytes()[..], &compressed].concat()
}

/// The inverse of [`compress_page`]. Returns `None` if `stored` is damaged.
pub(super) fn decompress_page(stored: &[u8]) -> Option<Vec<u8>> {
    let (checksum, compressed) = stored.split_first_chunk()?;
    (u32::from_le_bytes(*checksum) == crc32fast::hash(compressed))
        .then(|| lz4_flex::decompress_size_prepended(compressed).ok())?
}

fn format_segment_name(stream: Stream, segment_id: u32) -> String {
    match stream {
        Stream::Young => format!("young-{segment_id:010}.pages"),
        Stream::Old => format!("old-{segment_id:010}.pages"),
    }
}

fn parse_segment_name(name: &str) -> Option<(Stream, u32)> {
    let segment_id = name
        .strip_suffix(".pages")?
        .split_once('-')?
        .1
        .parse()
        .ok()?;
    let mut streams = Stream::ALL.into_iter();
    let stream = streams.find(|stream| format_segment_name(*stream, segment_id) == name)?;
    Some((stream, segment_id))
}

/// The position at which a stream ends.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct StreamEnd {
    segment_id: u32,
    length: u32,
}

#[derive(Clone)]
struct Segment {
    file: Arc<dyn File>,
    length: u64,
}

type FaultObserver = Box<dyn Fn(&LocalFault) + Send + Sync>;

/// The segments of both streams, for any number of readers.
#[derive(Clone, Default)]
pub(super) struct Segments {
    files: Arc<RwLock<BTreeMap<(Stream, u32), Segment>>>,
    miss_count: Arc<AtomicU64>,
    pub fault_observer: Arc<OnceLock<FaultObserver>>,
}

impl Segments {
    /// Returns the ids and lengths of the segments of `stream`, oldest first.
    pub fn list_lengths(&self, stream: Stream) -> Vec<(u32, u64)> {
        let segments = self.files.read();
        let range = segments.range((stream, 0)..=(stream, u32::MAX));
        range
            .map(|((_, id), segment)| (*id, segment.length))
            .collect()
    }

    /// Reads a segment into the operating system's page cache, with few disk operations, and calls
    /// `pause` after each. Errors are left to the reads of its pages.
    pub fn preload_segment(&self, stream: Stream, segment_id: u32, mut pause: impl FnMut()) {
        let Some(Segment { file, length }) = self.files.read().get(&(stream, segment_id)).cloned()
        else {
            return;
        };
        let mut buffer = vec![0; PRELOAD_READ_BYTES.min(length) as usize];
        for offset in (0..length).step_by(PRELOAD_READ_BYTES as usize) {
            let read_length = PRELOAD_READ_BYTES.min(length - offset) as usize;
            file.read_at(offset, &mut buffer[..read_length]).ok();
            pause();
        }
    }

    /// Returns how many page reads have needed the disk.
    pub fn get_miss_count(&self) -> u64 {
        self.miss_count.load(Relaxed)
    }

    fn get_file(&self, location: &Location) -> Result<Arc<dyn File>, LocalFault> {
        let segments = self.files.read();
        let segment = segments.get(&(location.stream, location.segment_id));
        Ok(segment
            .ok_or_else(|| create_page_fault(location, "is missing"))?
            .file
            .clone())
    }

    fn read_stored_page(&self, location: &Location) -> Result<Vec<u8>, LocalFault> {
        let mut stored = vec![0; location.length as usize];
        (self
            .get_file(location)?
            .read_at(location.offset.into(), &mut stored))
        .map_err(|error| self.report_fault(convert_error(error)))?;
        Ok(stored)
    }

    fn decode_stored_page(
        &self,
        location: &Location,
        stored: &[u8],
    ) -> Result<Vec<u8>, LocalFault> {
        decompress_page(stored)
            .ok_or_else(|| self.report_fault(create_page_fault(location, "fails its checksum")))
    }

    fn report_fault(&self, fault: LocalFault) -> LocalFault {
        if let Some(observer) = self.fault_observer.get() {
            observer(&fault);
        }
        fault
    }
}

fn create_page_fault(location: &Location, problem: &str) -> LocalFault {
    let name = format_segment_name(location.stream, location.segment_id);
    LocalFault::Corruption(format!(
        "the state page at offset {} of {name} {problem}",
        location.offset
    ))
}

impl PageReader for Segments {
    fn read_page(&self, location: &Location) -> Result<Vec<u8>, LocalFault> {
        self.decode_stored_page(location, &self.read_stored_page(location)?)
    }

    fn report_wrong_page(&self, fault: &LocalFault) {
        self.report_fault(fault.clone());
    }

    fn try_read_page(&self, location: &Location) -> Result<Option<Vec<u8>>, LocalFault> {
        let (file, mut stored) = (self.get_file(location)?, vec![0; location.length as usize]);
        let is_read = (file.try_read_at(location.offset.into(), &mut stored))
            .map_err(|error| self.report_fault(convert_error(error)))?;
        self.miss_count.fetch_add((!is_read).into(), Relaxed);
        is_read
            .then(|| self.decode_stored_page(location, &stored))
            .transpose()
    }
}

/// The only writer of a directory's segments.
pub(super) struct PageLog {
    pub segments: Segments,
    files: Arc<dyn FileSystem>,
    segment_bytes: u64,
    /// What is written and synced, by stream.
    ends: [StreamEnd; 2],
    /// The pages that follow each end.
    buffers: [Vec<u8>; 2],
    /// After a failed sync, the operating system may have dropped the data without a second error.
    fault: Option<LocalFault>,
    pub written_bytes: u64,
}

impl PageLog {
    /// Opens the segments in `files`, and discards everything after `ends`. All segments from
    /// `oldest_segments` on must exist.
    pub fn open(
        files: Arc<dyn FileSystem>,
        segment_bytes: u64,
        ends: [StreamEnd; 2],
        oldest_segments: SegmentIds,
    ) -> Result<Self, LocalFault> {
        let mut segments = BTreeMap::new();
        let mut open_segment = |name: &str, stream: Stream, segment_id: u32| {
            let end = ends[stream as usize];
            if (segment_id, 0) >= (end.segment_id, end.length) {
                return files.remove_file(name);
            }
            let file = files.open_file(name)?;
            let mut length = file.get_length()?;
            if segment_id == end.segment_id && length > end.length.into() {
                length = end.length.into();
                file.truncate(length)?;
            }
            segments.insert((stream, segment_id), Segment { file, length });
            Ok(())
        };
        for name in files.list_files().map_err(convert_error)? {
            if let Some((stream, segment_id)) = parse_segment_name(&name) {
                open_segment(&name, stream, segment_id).map_err(convert_error)?;
            }
        }
        for (stream, end) in Stream::ALL.into_iter().zip(ends) {
            for segment_id in oldest_segments.get(stream).min(end.segment_id)..=end.segment_id {
                let min_length = if segment_id == end.segment_id {
                    end.length
                } else {
                    1
                };
                let segment = segments.get(&(stream, segment_id));
                if segment.map_or(0, |segment| segment.length) < min_length.into() {
                    let name = format_segment_name(stream, segment_id);
                    return Err(LocalFault::Corruption(format!(
                        "state file {name} is missing or truncated"
                    )));
                }
            }
        }
        Ok(Self {
            segments: Segments {
                files: Arc::new(segments.into()),
                ..Segments::default()
            },
            files,
            segment_bytes,
            ends,
            buffers: Default::default(),
            fault: None,
            written_bytes: 0,
        })
    }

    /// Returns the segments that the next pages go to.
    pub fn get_head_segments(&self) -> SegmentIds {
        let [young, old] = self.ends.map(|end| end.segment_id);
        SegmentIds { young, old }
    }

    /// Makes all pages readable and durable, and returns the ends of the streams.
    pub fn sync(&mut self) -> Result<[StreamEnd; 2], LocalFault> {
        for stream in Stream::ALL {
            self.sync_stream(stream)?;
        }
        Ok(self.ends)
    }

    /// Deletes the segments below `oldest_segments`.
    pub fn delete_segments(&mut self, oldest_segments: SegmentIds) -> Result<(), LocalFault> {
        let oldest_segments = oldest_segments.select_older(self.get_head_segments());
        let is_unused =
            |(stream, id): &(Stream, u32), _: &mut _| *id < oldest_segments.get(*stream);
        // Closing a deleted file blocks, so it happens after the lock is released.
        let unused = Vec::from_iter(self.segments.files.write().extract_if(.., is_unused));
        for ((stream, segment_id), _) in unused {
            let name = format_segment_name(stream, segment_id);
            self.files.remove_file(&name).map_err(convert_error)?;
        }
        Ok(())
    }

    fn sync_stream(&mut self, stream: Stream) -> Result<(), LocalFault> {
        if self.fault.is_none() && !self.buffers[stream as usize].is_empty() {
            self.fault = self.write_buffer(stream).map_err(convert_error).err();
        }
        self.fault.clone().map_or(Ok(()), Err)
    }

    fn write_buffer(&mut self, stream: Stream) -> io::Result<()> {
        let end = &mut self.ends[stream as usize];
        let key = (stream, end.segment_id);
        let segment = self.segments.files.read().get(&key).cloned();
        let file = match segment {
            Some(segment) => segment.file,
            None => {
                let file = self
                    .files
                    .create_file(&format_segment_name(stream, end.segment_id))?;
                self.files.sync_directory()?;
                file
            }
        };
        let mut buffer = std::mem::take(&mut self.buffers[stream as usize]);
        buffer.resize(buffer.len().next_multiple_of(SECTOR_BYTES), 0);
        file.write_at(end.length.into(), &buffer)?;
        file.sync()?;
        report_progress();
        self.written_bytes += buffer.len() as u64;
        end.length += buffer.len() as u32;
        let length = end.length.into();
        self.segments
            .files
            .write()
            .insert(key, Segment { file, length });
        if length >= self.segment_bytes {
            (end.segment_id, end.length) = (end.segment_id + 1, 0);
        }
        Ok(())
    }
}

impl PageWriter for PageLog {
    fn get_encoder(&self) -> fn(&[u8]) -> Vec<u8> {
        compress_page
    }

    fn append_page(&mut self, stream: Stream, page: &[u8]) -> Result<Location, LocalFault> {
        let (end, buffer) = (
            self.ends[stream as usize],
            &mut self.buffers[stream as usize],
        );
        let start = buffer.len();
        buffer.extend_from_slice(page);
        let location = Location {
            stream,
            segment_id: end.segment_id,
            offset: end.length + start as u32,
            length: page.len() as u32,
        };
        if buffer.len() >= BYTES_PER_SYNC.min(self.segment_bytes as usize) {
            self.sync_stream(stream)?;
        }
        Ok(location)
    }

    fn copy_page(&mut self, location: &Location) -> Result<Location, LocalFault> {
        let stored = self.segments.read_stored_page(location)?;
        self.append_page(Stream::Old, &stored)
    }
}
