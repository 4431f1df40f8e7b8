//! [`FileSystem`] on a directory of the operating system.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use super::{File, FileSystem};

/// A real directory, locked against other processes while this value exists.
#[derive(Debug)]
pub struct DiskFileSystem {
    path: PathBuf,
    directory: fs::File,
}

impl DiskFileSystem {
    /// Opens the directory at `path`, creating it and its ancestors durably if they are missing.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|path| !path.exists()).count();
        fs::create_dir_all(&path)?;
        for parent in path.ancestors().skip(1).take(missing_count) {
            fs::File::open(parent)?.sync_all()?;
        }
        let directory = fs::File::open(&path)?;
        match directory.try_lock() {
            Ok(()) => Ok(Self { path, directory }),
            Err(fs::TryLockError::Error(error)) => Err(error),
            Err(fs::TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("directory {} is locked by another process", path.display()),
            )),
        }
    }

    fn open_handle(&self, name: &str, is_new: bool) -> io::Result<Arc<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(true).create_new(is_new);
        Ok(Arc::new(options.open(self.path.join(name))?))
    }
}

impl Drop for DiskFileSystem {
    /// Closing does not release the lock while a child process has yet to `exec`.
    fn drop(&mut self) {
        self.directory.unlock().ok();
    }
}

impl FileSystem for DiskFileSystem {
    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_handle(name, false)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_handle(name, true)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let volume = rustix::fs::fstatvfs(&self.directory)?;
        Ok(volume.f_bavail.saturating_mul(volume.f_frsize))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_inherited_descriptor_does_not_keep_the_lock() {
        let root = tempfile::tempdir().unwrap();
        let file_system = DiskFileSystem::open(&root).unwrap();
        let _inherited = file_system.directory.try_clone().unwrap();
        DiskFileSystem::open(&root).unwrap_err();
        drop(file_system);
        DiskFileSystem::open(&root).unwrap();
    }
}
