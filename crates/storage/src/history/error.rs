//! Failures of the history store. Callers see them as a [`LocalFault`].

use std::io;

use meterchain_types::{Hash, LocalFault};

pub(super) type Result<T> = std::result::Result<T, HistoryError>;

#[derive(Debug, thiserror::Error)]
pub(super) enum HistoryError {
    #[error("cannot {operation} history file {file_name}: {source}")]
    Io {
        operation: &'static str,
        file_name: String,
        source: io::Error,
    },
    #[error(
        "history file {file_name} at offset {offset}: {reason}; remove this node's data directory to restore it from its peers"
    )]
    Corrupt {
        file_name: String,
        offset: u64,
        reason: String,
    },
    #[error(
        "history file {file_name} is missing; remove this node's data directory to restore it from its peers"
    )]
    MissingFile { file_name: String },
    #[error("history file {file_name} has format version {actual}, expected {expected}")]
    UnsupportedVersion {
        file_name: String,
        actual: u16,
        expected: u16,
    },
    #[error("cannot compress blocks: {0}")]
    Compression(io::Error),
    #[error("cannot read the topics of an event: {0}")]
    Topics(LocalFault),
    #[error("archive: {0}")]
    Archive(String),
    #[error("the blocks directly before height {next_height} are lost")]
    LostBlocks { next_height: u64 },
    #[error("record size {byte_count} exceeds the maximum of 4 GiB")]
    RecordTooLarge { byte_count: usize },
    #[error(
        "the disk has {available_bytes} free bytes, fewer than min_free_bytes {min_free_bytes}; free space or lower retention_bytes, then restart"
    )]
    LowDiskSpace {
        available_bytes: u64,
        min_free_bytes: u64,
    },
    #[error("the block log accepts no writes after an earlier failure: {reason}")]
    Poisoned { reason: String },
    #[error("final block has height {actual}, expected {expected}")]
    UnexpectedHeight { actual: u64, expected: u64 },
    #[error("final block {height} has parent {actual}, expected {expected}")]
    UnexpectedParent {
        height: u64,
        actual: Hash,
        expected: Hash,
    },
    #[error("final block {height} ends its batch but has no certificate for its id")]
    MissingCertificate { height: u64 },
    #[error("snapshot height {height} is not above final height {final_height}")]
    StaleSnapshot { height: u64, final_height: u64 },
    #[error("the {seed_count} seeds of the snapshot do not end at its block {height}")]
    InvalidSnapshotSeeds { height: u64, seed_count: usize },
    #[error("height {height} is outside the stored history")]
    HeightUnavailable { height: u64 },
}

impl HistoryError {
    /// Returns a function that adds `operation` and `file_name` to an I/O error.
    pub fn wrap_io(operation: &'static str, file_name: &str) -> impl FnOnce(io::Error) -> Self {
        move |source| {
            let file_name = file_name.to_owned();
            match source.kind() {
                io::ErrorKind::NotFound => Self::MissingFile { file_name },
                _ => Self::Io {
                    operation,
                    file_name,
                    source,
                },
            }
        }
    }

    /// Describes the error without the remedies for this node's own files.
    pub fn describe_archive_failure(self) -> String {
        match self {
            Self::Corrupt {
                file_name,
                offset,
                reason,
            } => format!("{file_name} is damaged at offset {offset}: {reason}"),
            Self::MissingFile { file_name } => format!("{file_name} is missing"),
            Self::Io {
                operation,
                file_name,
                source,
            } => format!("cannot {operation} {file_name}: {source}"),
            Self::Archive(message) => message,
            error => error.to_string(),
        }
    }

    /// Returns whether stored data is damaged or absent.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::MissingFile { .. })
    }
}

impl From<HistoryError> for LocalFault {
    fn from(error: HistoryError) -> Self {
        match error {
            HistoryError::Archive(message) => Self::Archive(message),
            HistoryError::LostBlocks { next_height } => Self::LostBlocks { next_height },
            error if error.is_corruption() => Self::Corruption(error.to_string()),
            error => Self::Storage(error.to_string()),
        }
    }
}
