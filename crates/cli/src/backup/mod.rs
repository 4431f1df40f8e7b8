//! `meterchain snapshot` and `meterchain blocks`: backups from a running node, and restoring them.

mod blocks;
mod files;
mod snapshot;
mod source;

pub use self::blocks::BlocksCommand;
pub use self::files::OutputFile;
pub use self::snapshot::{SnapshotCommand, load_chain_state};
pub use self::source::SnapshotSource;
