//! Names a full disk as the cause of a failure.
//!
//! The consensus engine panics on a failed write, and its errors omit the operating system's code.

use std::path::Path;

use rustix::fs::statvfs;
use tracing::error;

/// The largest write can fail while this much is free.
const MIN_AVAILABLE_BYTES: u64 = meterchain_types::MAX_BLOCK_BYTES;

/// Returns the message for a failure of a node in `data_directory`, if its disk is full.
pub(crate) fn diagnose_full_disk(data_directory: &Path) -> Option<String> {
    let status = statvfs(data_directory).ok()?;
    let available_bytes = status.f_bavail.saturating_mul(status.f_frsize);
    // A file system without a limit on files reports a total of 0.
    let has_free_inodes = status.f_files == 0 || status.f_favail > 0;
    describe_full_disk(data_directory, available_bytes, has_free_inodes)
}

/// Makes a panic on a full disk end the process with that cause, before the runtime reports it.
pub(crate) fn install_panic_hook(data_directory: &Path) {
    let (data_directory, default_hook) = (data_directory.to_owned(), std::panic::take_hook());
    std::panic::set_hook(Box::new(move |panic| {
        let Some(message) = diagnose_full_disk(&data_directory) else {
            return default_hook(panic);
        };
        error!("{message}: {}", panic.payload_as_str().unwrap_or_default());
        std::process::exit(1);
    }));
}

fn describe_full_disk(path: &Path, available_bytes: u64, has_free_inodes: bool) -> Option<String> {
    let shortage = match has_free_inodes {
        false => "no inodes".to_owned(),
        true if available_bytes < MIN_AVAILABLE_BYTES => format!("{available_bytes} bytes"),
        true => return None,
    };
    Some(format!(
        "the disk of data_directory {} is full ({shortage} available); free some space and start the node again",
        path.display()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shortage_of_bytes_or_inodes_is_named() {
        let describe =
            |bytes, has_inodes| describe_full_disk(Path::new("/data"), bytes, has_inodes);
        assert_eq!(describe(1 << 30, true), None);
        assert!((describe(4096, true).unwrap()).contains("/data is full (4096 bytes available)"));
        assert!((describe(1 << 30, false).unwrap()).contains("is full (no inodes available)"));
    }
}
