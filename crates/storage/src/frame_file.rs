//! The container of snapshot files and block archives: a line that names the format, then
//! frames, each a little-endian `u64` length and that many bytes. An empty frame ends the file,
//! so a truncated file is detected.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;

use crate::file_system::File;

const LENGTH_BYTES: u64 = 8;
/// Above the largest block and the largest snapshot manifest.
const MAX_FRAME_BYTES: u64 = 256 << 20;

/// What the frames of a file hold.
#[derive(Clone, Copy, Debug)]
pub enum FrameFormat {
    /// A snapshot manifest, then each of its parts.
    Snapshot,
    /// Consecutive encoded final blocks.
    Blocks,
    /// A signed lineage, then consecutive encoded final blocks of its branch.
    ResumedBlocks,
}

impl FrameFormat {
    /// Returns whether `file` starts with the name of this format.
    pub fn matches_file(self, file: &dyn File) -> io::Result<bool> {
        let length = file.get_length()?.min(self.get_tag().len() as u64);
        Ok(read_range(file, 0..length)? == self.get_tag())
    }

    fn get_tag(self) -> &'static str {
        match self {
            Self::Snapshot => "meterchain/snapshot/v1\n",
            Self::Blocks => "meterchain/blocks/v1\n",
            Self::ResumedBlocks => "meterchain/blocks/v2\n",
        }
    }
}

/// Appends frames to a new file.
pub struct FrameWriter {
    file: Arc<dyn File>,
    length: u64,
}

impl FrameWriter {
    /// Starts the empty `file`.
    pub fn new(file: Arc<dyn File>, format: FrameFormat) -> io::Result<Self> {
        file.write_at(0, format.get_tag().as_bytes())?;
        Ok(Self {
            file,
            length: format.get_tag().len() as u64,
        })
    }

    /// Appends `frame`, which must not be empty, and returns its byte range in the file.
    pub fn append_frame(&mut self, frame: &[u8]) -> io::Result<Range<u64>> {
        let frame_length = frame.len() as u64;
        self.file
            .write_at(self.length, &frame_length.to_le_bytes())?;
        self.file.write_at(self.length + LENGTH_BYTES, frame)?;
        self.length += LENGTH_BYTES + frame_length;
        Ok(self.length - frame_length..self.length)
    }

    /// Ends the file, without syncing it.
    pub fn finish(mut self) -> io::Result<()> {
        self.append_frame(&[]).map(drop)
    }
}

/// Reads the frames of a complete file in any order.
pub struct FrameReader {
    file: Arc<dyn File>,
    ranges: Vec<Range<u64>>,
}

impl FrameReader {
    /// Checks the format and the completeness of `file`.
    pub fn new(file: Arc<dyn File>, format: FrameFormat) -> io::Result<Self> {
        let create_error = |message| io::Error::new(io::ErrorKind::InvalidData, message);
        let (file_length, expected_tag) = (file.get_length()?, format.get_tag());
        let mut offset = expected_tag.len() as u64;
        if !format.matches_file(&*file)? {
            return Err(create_error(format!(
                "the file does not start with {:?}",
                expected_tag.trim()
            )));
        }
        let mut ranges = Vec::new();
        while offset + LENGTH_BYTES <= file_length {
            let mut length = [0; LENGTH_BYTES as usize];
            file.read_at(offset, &mut length)?;
            let start = offset + LENGTH_BYTES;
            match u64::from_le_bytes(length) {
                0 if start == file_length => return Ok(Self { file, ranges }),
                length @ 1..=MAX_FRAME_BYTES => offset = start + length,
                length => {
                    return Err(create_error(format!(
                        "invalid frame length {length} at offset {offset}"
                    )));
                }
            }
            ranges.push(start..offset);
        }
        Err(create_error(format!(
            "the file is truncated after {file_length} bytes"
        )))
    }

    /// Returns the number of frames.
    pub fn frame_count(&self) -> usize {
        self.ranges.len()
    }

    /// Returns the frame at `index`.
    pub fn read_frame(&self, index: usize) -> io::Result<Bytes> {
        let range = self
            .ranges
            .get(index)
            .ok_or_else(|| io::Error::other(format!("the file has no frame {index}")))?;
        read_range(&*self.file, range.clone())
    }
}

/// Returns the bytes of `file` in `range`.
pub fn read_range(file: &dyn File, range: Range<u64>) -> io::Result<Bytes> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_at(range.start, &mut bytes)?;
    Ok(bytes.into())
}
