//! Backup files.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use meterchain_storage::frame_file::{FrameFormat, FrameReader};
use tempfile::NamedTempFile;

const TEMPORARY_PREFIX: &str = ".meterchain-";
const TEMPORARY_SUFFIX: &str = ".partial";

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
        let directory = path.with_file_name("");
        remove_orphaned_files(&directory);
        let temporary = tempfile::Builder::new()
            .prefix(TEMPORARY_PREFIX)
            .suffix(TEMPORARY_SUFFIX)
            .tempfile_in(directory)
            .with_context(|| format!("cannot create {}", path.display()))?;
        // On a file system without locks, no other process gets this one either.
        temporary.as_file().try_lock().ok();
        Ok(Self { temporary, path })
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

/// Removes the temporary files of killed commands. A running one locks its file before it writes.
fn remove_orphaned_files(directory: &Path) {
    for entry in std::fs::read_dir(directory).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(TEMPORARY_PREFIX)
            && name.ends_with(TEMPORARY_SUFFIX)
            && (entry.metadata()).is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
            && (File::options().write(true).open(entry.path()))
                .is_ok_and(|file| file.try_lock().is_ok())
        {
            std::fs::remove_file(entry.path()).ok();
        }
    }
}

pub fn open_frames(path: &Path, format: FrameFormat) -> anyhow::Result<FrameReader> {
    File::open(path)
        .and_then(|file| FrameReader::new(Arc::new(file), format))
        .with_context(|| format!("cannot read {}", path.display()))
}

/// Returns whether the file at `path` is readable and has `format`.
pub fn has_format(path: &Path, format: FrameFormat) -> bool {
    (File::open(path).and_then(|file| format.matches_file(&file))).unwrap_or(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_temporary_files_of_killed_commands_are_removed() {
        let directory = tempfile::tempdir().unwrap();
        let create_file = |name| OutputFile::create(&directory.path().join(name)).unwrap();
        let [killed, running] = ["killed", "running"].map(create_file);
        for file in [&killed, &running] {
            file.open_handle().unwrap().set_len(1).unwrap();
        }
        let (handle, orphaned_path) = killed.temporary.keep().unwrap();
        handle.unlock().unwrap();
        create_file("next");
        assert!(!orphaned_path.exists());
        running.commit().unwrap();
    }
}
