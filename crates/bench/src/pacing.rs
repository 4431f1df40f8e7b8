//! Signs requests ahead of time and releases each when it is due.

use std::sync::mpsc::{Receiver, sync_channel};
use std::time::{Duration, Instant};

use rayon::prelude::*;
use tokio_util::sync::CancellationToken;

use crate::schedule::Schedule;

/// The requests of this much of the schedule are signed in parallel.
const SEGMENT_DURATION: Duration = Duration::from_millis(50);
const QUEUED_SEGMENT_COUNT: usize = 40;
/// Keeps low rates from waking a thread per signature.
const MIN_ITEMS_PER_TASK: usize = 200;
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

type Segment<T> = Vec<(Duration, Vec<T>)>;

/// Batches of `T` with their send times.
pub(crate) struct BatchQueue<T>(Receiver<Segment<T>>);

impl<T: Send + 'static> BatchQueue<T> {
    /// Starts calling `create_item` with each index and due time, on background threads.
    pub fn start(
        schedule: Schedule,
        create_item: impl Fn(u64, Duration) -> Option<T> + Send + Sync + 'static,
    ) -> Self {
        let (sender, receiver) = sync_channel(QUEUED_SEGMENT_COUNT);
        std::thread::spawn(move || {
            let mut batches = schedule.list_batches().peekable();
            while let Some(first) = batches.peek() {
                let end_time = schedule.get_due_time(first.start) + SEGMENT_DURATION;
                let ranges: Vec<_> = std::iter::from_fn(|| {
                    batches.next_if(|batch| schedule.get_due_time(batch.start) < end_time)
                })
                .collect();
                let item_count = ranges
                    .iter()
                    .map(|batch| (batch.end - batch.start) as usize)
                    .sum::<usize>();
                let min_task_length = (ranges.len() * MIN_ITEMS_PER_TASK).div_ceil(item_count);
                let segment = ranges
                    .into_par_iter()
                    .with_min_len(min_task_length)
                    .map(|batch| {
                        (
                            schedule.get_due_time(batch.end - 1),
                            batch
                                .filter_map(|index| {
                                    create_item(index, schedule.get_due_time(index))
                                })
                                .collect::<Vec<_>>(),
                        )
                    })
                    .filter(|(_, items)| !items.is_empty());
                if sender.send(segment.collect()).is_err() {
                    break;
                }
            }
        });
        Self(receiver)
    }

    /// Passes each batch to `send` at its time, until the schedule ends or `stop` is cancelled.
    /// Returns the longest delay behind the schedule.
    pub async fn dispatch_batches(
        self,
        start: Instant,
        stop: CancellationToken,
        mut send: impl FnMut(Vec<T>) + Send + 'static,
    ) -> Duration {
        // A thread sleeps more precisely than Tokio's millisecond timer.
        let dispatch = move || {
            let mut max_delay = Duration::ZERO;
            for (send_time, batch) in self.0.into_iter().flatten() {
                while !stop.is_cancelled()
                    && let Some(remaining) =
                        (start + send_time).checked_duration_since(Instant::now())
                {
                    std::thread::sleep(remaining.min(CANCELLATION_POLL_INTERVAL));
                }
                if stop.is_cancelled() {
                    break;
                }
                max_delay = max_delay.max((start + send_time).elapsed());
                send(batch);
            }
            max_delay
        };
        tokio::task::spawn_blocking(dispatch)
            .await
            .expect("the dispatcher is not aborted")
    }
}
