//! The threads that compress and archive the history, and catching up from an archive.
//!
//! Nothing else waits for these threads, and none of their failures stops the node.

mod catch_up;
mod snapshots;

use std::io;
use std::time::{Duration, Instant};

use meterchain_api::Api;
use meterchain_platform::lower_thread_priority;
use meterchain_storage::HistoryStore;

pub(crate) use self::catch_up::catch_up_at_startup;
pub use self::catch_up::import_from_archive;
use self::snapshots::SnapshotArchiver;
use crate::{NodeConfig, SnapshotServer};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a failure doubles up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The pause between searches for the archive's first block, once that is genesis.
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(600);
/// Until then, the pause is this multiple of a search's duration, which grows with a directory.
const REFRESH_INTERVAL_FACTOR: u32 = 100;
const BRANCH_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Starts the threads, which run until the process exits.
pub(crate) fn start_threads(
    config: &NodeConfig,
    history: &HistoryStore,
    server: &SnapshotServer,
    api: &Api,
) -> io::Result<()> {
    let (packed_history, api) = (history.clone(), api.clone());
    start_thread("packer", "cannot compress blocks", move || {
        let topics = api.get_topic_source();
        Ok(packed_history.pack_blocks_with_tags(&topics)?
            || packed_history.index_pack_tags(&topics)?)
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
        let history = history.clone();
        start_thread("archiver", "cannot write to the archive", move || {
            Ok(history.archive_pack()?)
        })?;
    }
    let (history, mut refresh_time, mut check_time) =
        (history.clone(), Instant::now(), Instant::now());
    start_thread("archive_reader", "cannot use the archive", move || {
        let now = Instant::now();
        // Each step is attempted even if another one fails.
        let refresh = (now >= refresh_time).then(|| {
            let interval = match history.refresh_archive_start()? {
                true => MAX_REFRESH_INTERVAL,
                false => (now.elapsed() * REFRESH_INTERVAL_FACTOR).min(MAX_REFRESH_INTERVAL),
            };
            refresh_time = now + interval;
            anyhow::Ok(())
        });
        let check = (now >= check_time).then(|| {
            check_time = now + BRANCH_CHECK_INTERVAL;
            history.check_archive_branch()
        });
        let has_linked = history.link_archived_pack()?;
        refresh.transpose()?;
        check.transpose()?;
        Ok(has_linked)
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
