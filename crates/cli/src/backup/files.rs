//! Backup files.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use meterchain_storage::frame_file::{FrameFormat, FrameReader};
use tempfile::NamedTempFile;

/// A file that appears under its name only once it is complete and synced.
pub struct OutputFile {
    temporary: NamedTempFile,
    path: PathBuf,
}

impl OutputFile {
    pub fn check_absent(path: &Path) -> anyhow::Result<()> {
        ensure!(!path.exists(), "{} already exists", path.display());
        Ok(())
    }

    pub fn create(path: &Path) -> anyhow::Result<Self> {
        Self::check_absent(path)?;
        let path = std::path::absolute(path)?;
        let temporary = tempfile::Builder::new()
            .suffix(".partial")
            .tempfile_in(path.with_file_name(""));
        Ok(Self {
            temporary: temporary.with_context(|| format!("cannot create {}", path.display()))?,
            path,
        })
    }

    pub fn open_handle(&self) -> anyhow::Result<Arc<File>> {
        Ok(Arc::new(self.temporary.reopen()?))
    }

    pub fn commit(self) -> anyhow::Result<()> {
        self.temporary.as_file().sync_all()?;
        self.temporary
            .persist_noclobber(&self.path)
            .with_context(|| format!("cannot create {}", self.path.display()))?;
        Ok(File::open(self.path.with_file_name(""))?.sync_all()?)
    }
}

pub fn open_frames(path: &Path, format: FrameFormat) -> anyhow::Result<FrameReader> {
    File::open(path)
        .and_then(|file| FrameReader::new(Arc::new(file), format))
        .with_context(|| format!("cannot read {}", path.display()))
}
