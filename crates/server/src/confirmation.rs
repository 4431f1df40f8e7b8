//! Withholds the blocks of a node that started empty, until it has seen their branch advance.
//!
//! Its only source can have missed a recovery, and a halted chain looks the same. A marker file keeps
//! that doubt across restarts.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use meterchain_api::{Api, SyncPhase, SyncReport};
use meterchain_chain::ChainState;
use meterchain_node::NodeListener;
use meterchain_types::FinalBlock;
use parking_lot::Mutex;

const MARKER_FILE_NAME: &str = "unconfirmed";

/// Creates the marker if `data_directory` has no history, before any block is fetched.
pub(crate) fn mark_empty_directory(data_directory: &Path) -> std::io::Result<()> {
    if (fs::read_dir(data_directory.join("history"))?.next()).is_none() {
        File::create(data_directory.join(MARKER_FILE_NAME))?;
        File::open(data_directory)?.sync_all()?;
    }
    Ok(())
}

/// Passes everything to the API, but reports a starting node with a marker and with blocks as
/// [`SyncPhase::Unconfirmed`].
pub(crate) struct ConfirmingListener {
    api: Api,
    marker: Mutex<Option<Marker>>,
}

struct Marker {
    path: PathBuf,
    has_blocks: bool,
}

impl ConfirmingListener {
    pub fn new(api: Api, data_directory: &Path, final_height: u64) -> std::io::Result<Self> {
        let (path, has_blocks) = (data_directory.join(MARKER_FILE_NAME), final_height > 0);
        let marker = Mutex::new(path.try_exists()?.then_some(Marker { path, has_blocks }));
        let listener = Self { api, marker };
        listener.publish_sync_report(SyncPhase::Starting.into());
        Ok(listener)
    }
}

impl NodeListener for ConfirmingListener {
    fn publish_final(&self, block: &FinalBlock, state: &ChainState) {
        if let Some(marker) = self.marker.lock().as_mut()
            && !std::mem::replace(&mut marker.has_blocks, true)
        {
            self.api.publish_sync_report(SyncPhase::Unconfirmed.into());
        }
        self.api.publish_final(block, state);
    }

    fn release_blocks(&self) {
        self.api.release_blocks();
    }

    fn publish_certified(&self, block: &FinalBlock) {
        self.api.publish_certified(block);
    }

    fn publish_sync_report(&self, mut report: SyncReport) {
        let mut marker = self.marker.lock();
        if let Some(Marker { path, .. }) = marker.take_if(|_| report.phase.has_caught_up())
            && let Err(error) = fs::remove_file(&path)
        {
            tracing::warn!("cannot delete {}: {error}", path.display());
        }
        if report.phase == SyncPhase::Starting
            && marker.as_ref().is_some_and(|marker| marker.has_blocks)
        {
            report.phase = SyncPhase::Unconfirmed;
        }
        self.api.publish_sync_report(report);
    }
}
