//! Recognizes a data directory that was restored from a file-level copy.
//!
//! A stamp file holds its own creation time. No copying tool can set that time, so in a copy the two
//! differ. The file is replaced periodically, which also exposes a restore over the existing files.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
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
pub(crate) fn is_copy(directory: &Path) -> bool {
    let compare_times = || {
        let file = File::open(directory.join(STAMP_FILE)).ok()?;
        let text = io::read_to_string(&file).ok()?;
        let stamped_time_ns: u128 = text.strip_suffix('\n')?.parse().ok()?;
        Some(stamped_time_ns != get_creation_time_ns(&file)?)
    };
    compare_times().unwrap_or(false)
}

fn write_stamp(directory: &Path) -> io::Result<()> {
    let temporary_path = directory.join(STAMP_FILE).with_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    if let Some(time_ns) = get_creation_time_ns(&file) {
        file.write_all(format!("{time_ns}\n").as_bytes())?;
    }
    fs::rename(temporary_path, directory.join(STAMP_FILE))
}

pub(crate) fn remove_stamp(directory: &Path) -> io::Result<()> {
    match fs::remove_file(directory.join(STAMP_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| File::open(directory)?.sync_all()),
    }
}

/// Writes the stamp now, and then periodically on a thread of its own.
pub(crate) fn start_stamping(directory: PathBuf) -> io::Result<()> {
    write_stamp(&directory)?;
    // A power loss must not bring back the stamp of a copy that has since caught up.
    File::open(&directory)?.sync_all()?;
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
