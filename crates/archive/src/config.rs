//! The settings that name an archive.

use std::io;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;

use meterchain_types::Hash;
use serde::{Deserialize, Serialize};

use super::directory::DirectoryStore;
use super::s3::S3Store;
use super::timeout::TimeoutStore;
use super::{Archive, ObjectStore, READ_TIMEOUT};

/// The `[archive]` section: either `directory`, or `endpoint`, `bucket` and `credentials_file`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, documented::DocumentedFields)]
#[serde(deny_unknown_fields, default)]
pub struct ArchiveConfig {
    /// An existing directory.
    pub directory: Option<PathBuf>,
    /// The URL of an S3-compatible server.
    pub endpoint: Option<String>,
    /// An existing bucket of that server.
    pub bucket: Option<String>,
    /// The region that requests are signed for. The default is `us-east-1`.
    pub region: Option<String>,
    /// A file with the access key id and the secret key, bare or as `AWS_ACCESS_KEY_ID=` lines.
    pub credentials_file: Option<PathBuf>,
    /// Never writes to the archive, and prunes only the blocks that a writer has put there.
    pub read_only: bool,
    /// The least distance between snapshots. The default is 7,200.
    pub snapshot_interval_blocks: Option<NonZeroU64>,
}

impl ArchiveConfig {
    /// Returns the settings that are paths.
    pub fn list_paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.directory.iter_mut().chain(&mut self.credentials_file)
    }

    /// Checks the settings and reads the credentials. It does not access the archive.
    pub fn open_archive(&self, chain_id: Hash) -> io::Result<Archive> {
        let location = (
            &self.directory,
            &self.endpoint,
            &self.bucket,
            &self.credentials_file,
        );
        let store: Arc<dyn ObjectStore> = match location {
            (Some(directory), None, None, None) => Arc::new(TimeoutStore::new(
                DirectoryStore(directory.clone()),
                READ_TIMEOUT,
            )),
            (None, Some(endpoint), Some(bucket), Some(credentials_file)) => {
                let region = self.region.as_deref().unwrap_or("us-east-1");
                Arc::new(S3Store::new(endpoint, bucket, region, credentials_file)?)
            }
            _ => {
                return Err(io::Error::other(
                    "expected either archive.directory, or all of archive.endpoint, archive.bucket and archive.credentials_file",
                ));
            }
        };
        Ok(Archive::new(store, chain_id, !self.read_only))
    }
}
