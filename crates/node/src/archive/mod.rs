//! The threads that compress and archive the history, and catching up from an archive.
//!
//! Nothing else waits for these threads, and none of their failures stops the node.

mod catch_up;
mod snapshots;

use std::io;
use std::time::{Duration, Instant};

use meterchain_platform::lower_thread_priority;
use meterchain_storage::HistoryStore;

pub(crate) use self::catch_up::catch_up_at_startup;
pub use self::catch_up::import_from_archive;
use self::snapshots::SnapshotArchiver;
use crate::{NodeConfig, SnapshotServer};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a failure doubles up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
const START_REFRESH_INTERVAL: Duration = Duration::from_secs(600);

/// Starts the threads, which run until the process exits.
pub(crate) fn start_threads(
    config: &NodeConfig,
    history: &HistoryStore,
    server: &SnapshotServer,
) -> io::Result<()> {
    let packed_history = history.clone();
    start_thread("packer", "cannot compress blocks", move || {
        Ok(packed_history.pack_blocks()?)
    })?;
    let (Some(config), Some(archive)) = (&config.archive, history.get_archive()) else {
        return Ok(());
    };
    if archive.is_writable() {
        let mut archiver = SnapshotArchiver::new(config, archive, history, server);
        start_thread(
            "snapshot_archiver",
            "cannot archive a snapshot",
            move || archiver.archive_snapshot_if_due().map(|()| false),
        )?;
    }
    let (history, mut refresh_time) = (history.clone(), Instant::now());
    start_thread("archiver", "cannot use the archive", move || {
        // A damaged first pack fails the refresh, and this node may have the copy that repairs it.
        let has_worked = history.archive_pack()?;
        if !has_worked && Instant::now() >= refresh_time {
            history.refresh_archive_start()?;
            refresh_time = Instant::now() + START_REFRESH_INTERVAL;
        }
        Ok(has_worked)
    })
}

/// Repeats `step`, which returns whether it found work, at a low priority.
fn start_thread(
    name: &str,
    failure_message: &'static str,
    mut step: impl FnMut() -> anyhow::Result<bool> + Send + 'static,
) -> io::Result<()> {
    let run = move || {
        lower_thread_priority();
        let mut retry_delay = POLL_INTERVAL;
        loop {
            match step() {
                Ok(has_worked) => {
                    retry_delay = POLL_INTERVAL;
                    if !has_worked {
                        std::thread::sleep(POLL_INTERVAL);
                    }
                }
                Err(error) => {
                    tracing::warn!(?retry_delay, "{failure_message}: {error:#}");
                    std::thread::sleep(retry_delay);
                    retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
                }
            }
        }
    };
    let builder = std::thread::Builder::new().name(name.to_owned());
    builder.spawn(run).map(drop)
}
