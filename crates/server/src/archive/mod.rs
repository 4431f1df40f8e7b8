//! The threads that compress and archive the history, and catching up from an archive.
//!
//! Nothing else waits for these threads, and none of their failures stops the node.

mod backfill;
mod catch_up;
mod missing_blocks;
mod pack_repair;
mod snapshots;

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use meterchain_api::Api;
use meterchain_archive::Archive;
use meterchain_crypto::verify_header;
use meterchain_node::{NodeConfig, SnapshotServer};
use meterchain_platform::lower_thread_priority;
use meterchain_storage::HistoryStore;
use meterchain_storage::snapshot::TrustAnchor;
use meterchain_types::{Certificate, SignedHeader};

pub(crate) use self::backfill::Backfiller;
pub(crate) use self::catch_up::catch_up_at_startup;
pub use self::catch_up::{ArchiveImport, import_from_archive};
pub(crate) use self::missing_blocks::fetch_missing_blocks;
pub(crate) use self::pack_repair::PackRepairer;
use self::snapshots::SnapshotArchiver;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a failure doubles up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The pause between searches for the archive's first block, once that is genesis.
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(600);
/// Until then, the pause is this multiple of a search's duration, which grows with a directory.
const REFRESH_INTERVAL_FACTOR: u32 = 100;
/// A writer reads its packs back at this rate, with at least `MIN_SCRUB_INTERVAL` between two.
const SCRUB_BYTES_PER_SECOND: u64 = 512 << 10;
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(10);

/// Starts the threads, which run until the process exits.
pub(crate) fn start_threads(
    config: &NodeConfig,
    history: &HistoryStore,
    server: &SnapshotServer,
    api: &Api,
    anchor: TrustAnchor,
) -> io::Result<()> {
    let (packed_history, packer_api) = (history.clone(), api.clone());
    start_thread(
        history.get_archive().cloned(),
        "packer",
        "cannot compress blocks",
        move || {
            let topics = packer_api.get_topic_source();
            Ok(packed_history.pack_blocks_with_tags(&topics)?
                || packed_history.index_pack_tags(&topics)?)
        },
    )?;
    let (Some(config), Some(archive)) = (&config.archive, history.get_archive()) else {
        return Ok(());
    };
    if archive.is_writable() {
        let mut archiver = SnapshotArchiver::new(config, archive, history, server);
        start_thread(
            history.get_archive().cloned(),
            "snapshot_archiver",
            "cannot archive a snapshot",
            move || archiver.archive_snapshot_if_due().map(|()| false),
        )?;
    }
    let (archived_history, mut scrub_time) = (history.clone(), Instant::now());
    let (lineage_anchor, mut lineage_time, mut mark_time) =
        (anchor.clone(), scrub_time, scrub_time);
    let failure_message = match archive.is_writable() {
        true => "cannot write to the archive",
        false => "cannot prune blocks that the archive lacks",
    };
    start_thread(
        history.get_archive().cloned(),
        "archiver",
        failure_message,
        move || {
            if Instant::now() >= lineage_time
                && archived_history.secure_archived_lineage(&lineage_anchor)?
            {
                lineage_time = Instant::now() + MIN_SCRUB_INTERVAL;
            }
            if Instant::now() >= mark_time {
                archived_history.revoke_obsolete_marks()?;
                mark_time = Instant::now() + MAX_REFRESH_INTERVAL;
            }
            let (result, now) = (archived_history.archive_pack(), Instant::now());
            if result != Ok(true) && now >= scrub_time {
                scrub_time = now + MIN_SCRUB_INTERVAL;
                let byte_count = archived_history.scrub_next_pack()?;
                scrub_time =
                    scrub_time.max(now + Duration::from_secs(byte_count / SCRUB_BYTES_PER_SECOND));
            }
            Ok(result?)
        },
    )?;
    let (history, mut refresh_time) = (history.clone(), Instant::now());
    start_thread(
        history.get_archive().cloned(),
        "archive_reader",
        "cannot use the archive",
        move || {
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
            let has_linked = history.link_archived_pack(&|header, certificate| {
                is_signed(&history, &anchor, header, Some(certificate))
            })?;
            refresh.transpose()?;
            Ok(has_linked)
        },
    )
}

/// Returns whether the producers of its epoch have signed `header` and `certificate`.
pub(crate) fn is_signed(
    history: &HistoryStore,
    anchor: &TrustAnchor,
    header: &SignedHeader,
    certificate: Option<&Certificate>,
) -> bool {
    let boundaries = history.read_epoch_boundaries().unwrap_or_default();
    (boundaries
        .iter()
        .filter_map(|(boundary, _)| boundary.next_epoch.as_deref()))
    .chain([&anchor.epoch])
    .find(|epoch| epoch.epoch == header.epoch)
    .is_some_and(|epoch| verify_header(&anchor.chain_id, epoch, header, certificate).is_ok())
}

/// Repeats `step`, which returns whether it found work, at a low priority. A panic is a failure of one
/// step, and counts as an error of `archive`.
fn start_thread(
    archive: Option<Archive>,
    name: &str,
    failure_message: &'static str,
    mut step: impl FnMut() -> anyhow::Result<bool> + Send + 'static,
) -> io::Result<()> {
    let run = move || {
        lower_thread_priority();
        let mut retry_delay = POLL_INTERVAL;
        loop {
            let result = catch_unwind(AssertUnwindSafe(&mut step)).unwrap_or_else(|_| {
                archive.iter().for_each(Archive::record_error);
                Err(anyhow!("the thread panicked"))
            });
            match result {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_continues_after_a_panic() {
        let ((sender, receiver), mut has_panicked) = (std::sync::mpsc::channel(), false);
        let step = move || {
            assert!(std::mem::replace(&mut has_panicked, true));
            sender.send(()).ok();
            Ok(false)
        };
        start_thread(None, "test", "the step failed", step).unwrap();
        receiver.recv().unwrap();
    }
}
