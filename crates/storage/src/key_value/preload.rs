//! Reads a store's files into the operating system's page cache.
//!
//! Execution loads one page at a time, so after a reboot each first read would wait for the disk.
//! `journal/large-state.md` has the measurements.

use std::{
    cmp::Reverse,
    fs::File,
    io::{self, BufReader, Read},
    path::{Path, PathBuf},
};

use walkdir::WalkDir;

const MAX_PRELOADED_BYTES: u64 = 2 << 30;
const READ_BYTES: usize = 256 << 10;

/// Starts preloading the files below `directory` on another thread.
pub(super) fn start_preload(directory: PathBuf) -> io::Result<()> {
    std::thread::Builder::new()
        .name("state-preload".to_owned())
        .spawn(move || preload_files(&directory, MAX_PRELOADED_BYTES))
        .map(drop)
}

/// Reads up to `max_bytes` of the files below `directory`, newest first, and returns the byte count.
/// Errors are ignored: compaction deletes files meanwhile, and the store reports its own read errors.
fn preload_files(directory: &Path, max_bytes: u64) -> u64 {
    let entries = WalkDir::new(directory).into_iter().flatten();
    let mut files = Vec::from_iter(entries.filter(|entry| entry.file_type().is_file()));
    files.sort_by_cached_key(|file| Some(Reverse(file.metadata().ok()?.modified().ok()?)));
    let mut byte_count = 0;
    for file in files.iter().flat_map(|file| File::open(file.path())) {
        let mut reader = BufReader::with_capacity(READ_BYTES, file.take(max_bytes - byte_count));
        byte_count += io::copy(&mut reader, &mut io::sink()).unwrap_or(0);
    }
    byte_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_files_are_read_up_to_the_limit() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join("tables")).unwrap();
        for name in ["journal", "tables/1"] {
            std::fs::write(directory.path().join(name), [0; 100]).unwrap();
        }
        assert_eq!(preload_files(directory.path(), 1_000), 200);
        assert_eq!(preload_files(directory.path(), 150), 150);
    }
}
