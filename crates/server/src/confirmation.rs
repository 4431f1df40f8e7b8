//! Withholds the blocks of a node whose branch may be abandoned, until it has seen that branch advance.
//!
//! The only source of a node that started empty can have missed a recovery, and a halted chain looks the
//! same. A stale node cannot tell whether a recovery with the operator's earlier keys is genuine. A marker
//! file keeps either doubt across restarts.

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
        create_marker(&data_directory.join(MARKER_FILE_NAME))?;
    }
    Ok(())
}

fn create_marker(path: &Path) -> std::io::Result<()> {
    File::create(path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

/// Passes everything to the API, but reports a node with either doubt as [`SyncPhase::Unconfirmed`].
pub(crate) struct ConfirmingListener {
    api: Api,
    marker_path: PathBuf,
    branch: Mutex<BranchStatus>,
}

struct BranchStatus {
    has_marker: bool,
    has_blocks: bool,
    /// Whether no block has followed a call of [`NodeListener::report_disputed_branch`].
    is_disputed: bool,
    last_report: SyncReport,
}

impl ConfirmingListener {
    pub fn new(api: Api, data_directory: &Path, final_height: u64) -> std::io::Result<Self> {
        let marker_path = data_directory.join(MARKER_FILE_NAME);
        let branch = Mutex::new(BranchStatus {
            has_marker: marker_path.try_exists()?,
            has_blocks: final_height > 0,
            is_disputed: false,
            last_report: SyncPhase::Starting.into(),
        });
        let listener = Self {
            api,
            marker_path,
            branch,
        };
        listener.publish_status(&mut listener.branch.lock());
        Ok(listener)
    }

    fn publish_status(&self, branch: &mut BranchStatus) {
        let mut report = branch.last_report.clone();
        if branch.has_marker && report.phase.has_caught_up() && !branch.is_disputed {
            branch.has_marker = false;
            if let Err(error) = fs::remove_file(&self.marker_path) {
                tracing::warn!("cannot delete {}: {error}", self.marker_path.display());
            }
        }
        let applies_blocks = report.phase == SyncPhase::Starting || report.phase.has_caught_up();
        if branch.has_marker && branch.has_blocks && applies_blocks {
            report.phase = SyncPhase::Unconfirmed;
        }
        self.api.publish_sync_report(report);
    }
}

impl NodeListener for ConfirmingListener {
    fn publish_final(&self, block: &FinalBlock, state: &ChainState) {
        let mut branch = self.branch.lock();
        if branch.is_disputed || !branch.has_blocks {
            (branch.has_blocks, branch.is_disputed) = (true, false);
            self.publish_status(&mut branch);
        }
        drop(branch);
        self.api.publish_final(block, state);
    }

    fn release_blocks(&self) {
        self.api.release_blocks();
    }

    fn publish_certified(&self, block: &FinalBlock) {
        self.api.publish_certified(block);
    }

    fn report_disputed_branch(&self) {
        let mut branch = self.branch.lock();
        if branch.is_disputed || !self.api.is_stale() {
            return;
        }
        (branch.is_disputed, branch.has_marker) = (true, true);
        if let Err(error) = create_marker(&self.marker_path) {
            tracing::warn!("cannot create {}: {error}", self.marker_path.display());
        }
        self.publish_status(&mut branch);
    }

    fn publish_sync_report(&self, report: SyncReport) {
        let mut branch = self.branch.lock();
        branch.last_report = report;
        self.publish_status(&mut branch);
    }
}
