//! Recognizes a data directory that was restored from a file-level copy.
//!
//! A stamp file holds its own creation time. No copying tool can set that time, so in a copy the two
//! differ. The file is replaced periodically, which also exposes a restore over the existing files.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

const STAMP_FILE: &str = "stamp";
const STAMP_INTERVAL: Duration = Duration::from_secs(2);

/// Returns `None` on a file system that keeps no creation times.
fn get_creation_time_ns(file: &File) -> Option<u128> {
    let time = file.metadata().ok()?.created().ok()?;
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}

/// A stamp that is missing, or that a power loss has cut short, proves nothing.
pub(crate) fn is_copy(directory: &Path) -> io::Result<bool> {
    let path = directory.join(STAMP_FILE);
    if !has_stamp(directory)? {
        return Ok(false);
    }
    let stamp = fs::read(&path)?;
    Ok(stamp.ends_with(b"\n") && stamp != format_stamp(&File::open(path)?).as_bytes())
}

fn format_stamp(file: &File) -> String {
    get_creation_time_ns(file).map_or_else(String::new, |time_ns| format!("{time_ns}\n"))
}

fn write_stamp(directory: &Path) -> io::Result<()> {
    let temporary_path = directory.join(STAMP_FILE).with_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(format_stamp(&file).as_bytes())?;
    fs::rename(temporary_path, directory.join(STAMP_FILE))
}

pub(crate) fn has_stamp(directory: &Path) -> io::Result<bool> {
    directory.join(STAMP_FILE).try_exists()
}

/// Makes `directory` count as an original.
pub(crate) fn renew_stamp(directory: &Path) -> io::Result<()> {
    write_stamp(directory)?;
    File::open(directory.join(STAMP_FILE))?.sync_all()?;
    // A power loss must not bring back the stamp of a copy that has since caught up.
    File::open(directory)?.sync_all()
}

/// Writes the stamp now, and then periodically on a thread of its own.
pub(crate) fn start_stamping(directory: PathBuf) -> io::Result<()> {
    renew_stamp(&directory)?;
    std::thread::Builder::new()
        .name("stamp".to_owned())
        .spawn(move || {
            loop {
                std::thread::sleep(STAMP_INTERVAL);
                // The previous stamp stays valid, and the block log reports a failing disk.
                write_stamp(&directory).ok();
            }
        })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_matching_missing_or_torn_stamp_counts_as_an_original() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, path) = (directory.path(), directory.path().join(STAMP_FILE));
        assert!(!is_copy(directory).unwrap());
        renew_stamp(directory).unwrap();
        assert!(!is_copy(directory).unwrap());
        for (stamp, expected) in [(&b""[..], false), (b"17\n", true), (b"1\xb7\n", true)] {
            fs::write(&path, stamp).unwrap();
            assert_eq!(is_copy(directory).unwrap(), expected);
        }
        fs::remove_file(&path).unwrap();
        fs::create_dir(&path).unwrap();
        assert!(is_copy(directory).is_err());
    }
}
