//! Pins byte formats to committed files.

use std::fs;
use std::path::Path;

/// Returns whether `UPDATE_GOLDEN` is set, which makes tests rewrite their committed files.
pub fn is_updating_golden() -> bool {
    std::env::var_os("UPDATE_GOLDEN").is_some()
}

/// Asserts that `bytes` equal the hex in the calling crate's `tests/golden/<name>.hex`.
#[track_caller]
pub fn assert_golden(name: &str, bytes: impl AsRef<[u8]>) {
    let path = Path::new("tests/golden").join(name).with_extension("hex");
    let actual: String = bytes
        .as_ref()
        .chunks(32)
        .map(|line| hex::encode(line) + "\n")
        .collect();
    if is_updating_golden() {
        fs::create_dir_all("tests/golden")
            .and_then(|()| fs::write(&path, &actual))
            .unwrap();
    }
    assert_eq!(
        actual,
        fs::read_to_string(&path).unwrap(),
        "the format of {name} changed, which needs a new version tag"
    );
}
