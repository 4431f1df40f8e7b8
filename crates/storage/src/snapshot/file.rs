//! Reads a snapshot file part by part.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use meterchain_types::{Hash, LocalFault, SEED_HISTORY_LENGTH, decode};

use super::verifier::decode_seeds;
use super::{ImportError, InvalidSnapshot, Manifest};
use crate::frame_file::{FrameFormat, FrameReader};

/// A snapshot whose subtrees match its header. Nothing proves that header final.
pub struct SnapshotFile {
    manifest: Manifest,
    frames: FrameReader,
}

fn convert_error(error: io::Error) -> LocalFault {
    LocalFault::Storage(format!("cannot read the snapshot: {error}"))
}

impl SnapshotFile {
    /// Opens the file at `path`, and checks that it is complete.
    pub fn open(path: &Path) -> io::Result<Self> {
        let frames = FrameReader::new(Arc::new(std::fs::File::open(path)?), FrameFormat::Snapshot)?;
        let manifest = Self::decode_manifest(&frames.read_frame(0)?, frames.frame_count() - 1)
            .map_err(|error| io::Error::other(ImportError::Invalid(error)))?;
        Ok(Self { manifest, frames })
    }

    fn decode_manifest(bytes: &[u8], part_count: usize) -> Result<Manifest, InvalidSnapshot> {
        let manifest: Manifest = decode(bytes)?;
        manifest.verify_subtrees()?;
        let (actual, expected) = (part_count, manifest.count_parts());
        if actual != expected {
            return Err(InvalidSnapshot::WrongPartCount { actual, expected });
        }
        Ok(manifest)
    }

    /// Returns the manifest.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the unverified part at `index`.
    pub fn read_part(&self, index: usize) -> Result<Bytes, LocalFault> {
        self.frames.read_frame(index + 1).map_err(convert_error)
    }

    /// Returns the verified records of each part of the state.
    pub fn iter_records(&self) -> impl Iterator<Item = Result<Bytes, ImportError>> {
        (0..self.manifest.subtrees.len())
            .map(|index| Ok((self.manifest).verify_state_part(index, &self.read_part(index)?)?))
    }

    /// Returns the seeds that a contract can read in the next block, for a chain that continues the
    /// state. If the snapshot has no history, all but the last are derived from the block's id.
    pub fn read_or_derive_seeds(&self) -> Result<Vec<Hash>, ImportError> {
        let header = self.manifest.header();
        if self.manifest.history.is_some() {
            let part = self.read_part(self.manifest.subtrees.len())?;
            return Ok(decode_seeds(header, &part)?.1);
        }
        let heights = header.height.saturating_sub(SEED_HISTORY_LENGTH - 1)..header.height;
        let derive_seed =
            |height| Hash::of_value("meterchain/derived-seed/v1", &(header.id(), height));
        Ok(heights.map(derive_seed).chain([header.seed()]).collect())
    }
}
