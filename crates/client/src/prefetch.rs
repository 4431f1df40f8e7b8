//! Limits in bytes what is downloaded ahead of its use.

use std::collections::BTreeMap;

use tokio::sync::watch;

/// The most response bytes of all downloads after the oldest one.
const MAX_PREFETCHED_BYTES: usize = 32 << 20;

tokio::task_local! {
    static DOWNLOAD: Download;
}

/// Runs downloads that are used in their order. The oldest can have any size. A later one that exceeds
/// the limit is dropped, and starts again when it is the oldest.
#[derive(Default)]
pub struct Prefetcher(watch::Sender<Downloads>);

#[derive(Default)]
struct Downloads {
    /// The bytes that each unused download has received, by its index.
    byte_counts: BTreeMap<u64, usize>,
    next_index: u64,
    /// The size of the last used download. It only saves requests that would be dropped.
    expected_bytes: usize,
}

#[derive(Clone)]
struct Download {
    index: u64,
    downloads: watch::Sender<Downloads>,
}

/// Counts a download's bytes as prefetched until it is dropped.
pub struct PrefetchPermit(Download);

impl Prefetcher {
    /// Applies the limit to the calls of [`NodeClient::get_bytes`](crate::NodeClient::get_bytes) in
    /// `download`, which follows those of the earlier calls.
    pub fn limit_download<F: Future>(
        &self,
        download: F,
    ) -> impl Future<Output = (F::Output, PrefetchPermit)> + use<F> {
        let (mut index, downloads) = (0, self.0.clone());
        downloads.send_modify(|downloads| {
            index = downloads.next_index;
            downloads.next_index += 1;
            downloads.byte_counts.insert(index, 0);
        });
        let permit = PrefetchPermit(Download { index, downloads });
        async move {
            let may_start = |downloads: &Downloads| {
                let earlier_count = downloads.byte_counts.range(..index).count();
                earlier_count.saturating_mul(downloads.expected_bytes) <= MAX_PREFETCHED_BYTES
            };
            drop(permit.0.downloads.subscribe().wait_for(may_start).await);
            (DOWNLOAD.scope(permit.0.clone(), download).await, permit)
        }
    }
}

impl Drop for PrefetchPermit {
    fn drop(&mut self) {
        self.0.downloads.send_modify(|downloads| {
            downloads.expected_bytes = downloads.byte_counts.remove(&self.0.index).unwrap_or(0);
        });
    }
}

/// Counts `byte_count` more bytes of the current task's response, and returns whether it may keep
/// them. If not, the `previous_bytes` of that response no longer count either.
pub(crate) fn reserve_bytes(previous_bytes: usize, byte_count: usize) -> bool {
    let mut is_reserved = true;
    let reserve = |Download { index, downloads }: &Download| {
        downloads.send_if_modified(|Downloads { byte_counts, .. }| {
            let prefetched_bytes: usize = byte_counts.values().skip(1).sum();
            is_reserved = byte_counts.keys().next() == Some(index)
                || prefetched_bytes + byte_count <= MAX_PREFETCHED_BYTES;
            byte_counts
                .entry(*index)
                .and_modify(|count| match is_reserved {
                    true => *count += byte_count,
                    false => *count -= previous_bytes,
                });
            false
        })
    };
    DOWNLOAD.try_with(reserve).ok();
    is_reserved
}

/// Returns once the current task's download is the oldest.
pub(crate) async fn wait_until_oldest() {
    let Download { index, downloads } = DOWNLOAD.get();
    let is_oldest = |downloads: &Downloads| downloads.byte_counts.keys().next() == Some(&index);
    drop(downloads.subscribe().wait_for(is_oldest).await);
}
