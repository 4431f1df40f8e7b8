//! Switches for the comparison in `journal/long-links.md`.

use std::sync::LazyLock;

static SWITCHES: LazyLock<String> =
    LazyLock::new(|| std::env::var("METERCHAIN_TRANSPORT").unwrap_or_default());

/// Returns whether the comma-separated `METERCHAIN_TRANSPORT` lists `name`: `no-udp`, `no-regions`,
/// `bbr`, `warm` or `split`.
pub fn is_switch_set(name: &str) -> bool {
    SWITCHES.split(',').any(|switch| switch == name)
}
