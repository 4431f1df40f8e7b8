//! [`ObjectStore`] on a directory, which can be on a network file system.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use super::{ObjectStore, WriteMode};

const TEMPORARY_PREFIX: &str = ".upload-";

pub struct DirectoryStore(pub PathBuf);

impl DirectoryStore {
    /// The root is never created: without it, the volume is probably not mounted.
    fn resolve_path(&self, key: &str) -> io::Result<PathBuf> {
        match self.0.is_dir() {
            true => Ok(self.0.join(key)),
            false => Err(io::Error::other(format!(
                "archive.directory {} is not a directory",
                self.0.display()
            ))),
        }
    }
}

impl ObjectStore for DirectoryStore {
    fn read_range(&self, key: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (mut file, mut bytes) = (File::open(self.resolve_path(key)?)?, Vec::new());
        file.seek(SeekFrom::Start(range.start))?;
        file.take(range.end - range.start).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn write_object(
        &self,
        key: &str,
        mut content: Box<dyn Read + Send>,
        _length: u64,
        mode: WriteMode,
    ) -> io::Result<()> {
        let path = self.resolve_path(key)?;
        let directory = path.with_file_name("");
        fs::create_dir_all(&directory)?;
        let mut temporary = tempfile::Builder::new()
            .prefix(TEMPORARY_PREFIX)
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(&directory)?;
        io::copy(&mut content, &mut temporary)?;
        temporary.as_file().sync_all()?;
        // The verification must read the disk and not the page cache.
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(temporary.as_file(), 0, None, rustix::fs::Advice::DontNeed)?;
        let result = match mode {
            WriteMode::Create => temporary.persist_noclobber(&path),
            WriteMode::Replace => temporary.persist(&path),
        };
        match result {
            Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.error),
            _ => (path.ancestors().skip(1).take(key.split('/').count()))
                .try_for_each(|directory| File::open(directory)?.sync_all()),
        }
    }

    fn list_names(&self, prefix: &str, limit: usize) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(self.resolve_path(prefix)?) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut names = std::collections::BinaryHeap::new();
        for entry in entries {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if !name.starts_with('.') {
                names.push(name);
            }
            if names.len() > limit {
                names.pop();
            }
        }
        Ok(names.into_sorted_vec())
    }
}
