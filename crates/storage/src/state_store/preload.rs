//! Reads the newest segments of a starting node into the operating system's page cache.
//!
//! They hold the pages that change often, and a sequential read is far cheaper than one per page.
//! `journal/decisions/storage/page-log.md` has the measurements.

use std::{io, time::Duration};

use meterchain_platform::report_progress;
use meterchain_state::Stream;

use super::page_log::Segments;

/// This much is read before replay starts.
const INITIAL_BYTES: u64 = 192 << 20;
const TOTAL_BYTES: u64 = 4 << 30;
/// A preload at full speed would take all of a capped disk's bandwidth from execution's own reads.
const PAUSE_AFTER_MISS: Duration = Duration::from_millis(20);

/// Reads the first segments on the calling thread, and the others on a new one.
pub(super) fn start_preload(segments: Segments) -> io::Result<()> {
    let (mut byte_count, mut later_segments) = (0, Vec::new());
    for stream in Stream::ALL {
        for (segment_id, length) in segments.list_lengths(stream).into_iter().rev() {
            if byte_count < INITIAL_BYTES {
                segments.preload_segment(stream, segment_id, report_progress);
            } else if byte_count < TOTAL_BYTES {
                later_segments.push((stream, segment_id));
            }
            byte_count += length;
        }
    }
    let preload_later_segments = move || {
        let mut miss_count = 0;
        for (stream, segment_id) in later_segments {
            segments.preload_segment(stream, segment_id, || {
                if std::mem::replace(&mut miss_count, segments.get_miss_count()) != miss_count {
                    std::thread::sleep(PAUSE_AFTER_MISS);
                }
            });
        }
    };
    let builder = std::thread::Builder::new().name("state-preload".to_owned());
    builder.spawn(preload_later_segments).map(drop)
}
