//! [`ObjectStore`] on a directory, which can be on a network file system.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::{ObjectStore, WriteMode};

const TEMPORARY_PREFIX: &str = ".upload-";
/// An upload that has not grown for this long belongs to a process that was killed.
const MAX_UPLOAD_IDLE_TIME: Duration = Duration::from_secs(3_600);
/// The permissions and the set-group-id bit. A sticky bit would keep other users from repairing a pack.
const DIRECTORY_MODE_MASK: u32 = 0o2777;
const FILE_MODE_MASK: u32 = 0o666;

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

/// Gives `path` the group and the permissions of `root`, whatever the process's umask, so that the
/// users who share the root share the objects. This fails for a path of another user, who has done it.
fn copy_access(root: &Metadata, path: &Path, mode_mask: u32) {
    chown(path, None, Some(root.gid())).ok();
    fs::set_permissions(path, Permissions::from_mode(root.mode() & mode_mask)).ok();
}

/// `now` is a time of the file system, whose clock can differ from this machine's.
fn remove_stale_uploads(directory: &Path, now: std::time::SystemTime) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if (entry.file_name().to_string_lossy()).starts_with(TEMPORARY_PREFIX)
            && entry.metadata()?.modified()? + MAX_UPLOAD_IDLE_TIME < now
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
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
        let (path, root) = (self.resolve_path(key)?, self.0.metadata()?);
        // From the object's directory up to the chain's.
        let directories = Vec::from_iter(path.ancestors().skip(1).take(key.matches('/').count()));
        for directory in directories.iter().rev() {
            fs::create_dir_all(directory)?;
            copy_access(&root, directory, DIRECTORY_MODE_MASK);
        }
        // The chain's directory has few entries, so searching it for stale uploads is cheap.
        let upload_directory = directories.last().copied().unwrap_or(&self.0);
        let mut temporary = tempfile::Builder::new()
            .prefix(TEMPORARY_PREFIX)
            .tempfile_in(upload_directory)?;
        copy_access(&root, temporary.path(), FILE_MODE_MASK);
        // Another writer can remove the same files at the same time.
        remove_stale_uploads(
            upload_directory,
            temporary.as_file().metadata()?.modified()?,
        )
        .ok();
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
            _ => (directories.into_iter().chain([&*self.0]))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn objects_get_the_access_of_the_root_and_stale_uploads_are_removed() {
        let root = tempfile::tempdir().unwrap();
        fs::set_permissions(&root, Permissions::from_mode(0o3770)).unwrap();
        let chain_path = root.path().join("chain");
        fs::create_dir(&chain_path).unwrap();
        let stale_time = std::time::SystemTime::now() - 2 * MAX_UPLOAD_IDLE_TIME;
        File::create(chain_path.join(".upload-active")).unwrap();
        (File::create(chain_path.join(".upload-stale")).unwrap())
            .set_modified(stale_time)
            .unwrap();

        DirectoryStore(root.path().into())
            .write_object(
                "chain/blocks/a",
                Box::new(io::empty()),
                0,
                WriteMode::Create,
            )
            .unwrap();
        let get_mode = |name| chain_path.join(name).metadata().unwrap().mode() & 0o7777;
        assert_eq!(
            ["", "blocks", "blocks/a"].map(get_mode),
            [0o2770, 0o2770, 0o660]
        );
        let exists = |name| chain_path.join(name).exists();
        assert_eq!(
            [".upload-active", ".upload-stale"].map(exists),
            [true, false]
        );
    }
}
