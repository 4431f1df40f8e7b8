//! Times the deliveries of the players' subscriptions, and checks their feeds for gaps.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use meterchain_client::{ClientError, NodeClient};
use meterchain_models::{ClientMessage, SubscribeRequest};
use meterchain_types::Name;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Percentiles;
use crate::histogram::{Histogram, merge_fields};
use crate::node_message::NodeMessage;

const RECONNECT_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Serialize)]
pub(crate) struct DeliveryReport {
    pub delivery_count: u64,
    pub repeated_count: u64,
    pub gap_count: u64,
    pub snapshot_count: u64,
    pub delivery_ms: Percentiles,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DeliverySamples {
    delays: Histogram,
    /// Deliveries of a block that the subscription had already passed.
    pub repeated_count: u64,
    pub gap_count: u64,
    /// Snapshots of rows that came in place of their changes.
    pub snapshot_count: u64,
}
merge_fields!(DeliverySamples {
    delays,
    repeated_count,
    gap_count,
    snapshot_count
});

impl DeliverySamples {
    pub fn record_delivery(&mut self, finality_time: Instant, is_new: bool) {
        self.delays.record_duration(finality_time.elapsed());
        self.repeated_count += u64::from(!is_new);
    }

    pub fn summarize(&self) -> DeliveryReport {
        let delivery_count = self.delays.get_count();
        DeliveryReport {
            delivery_count,
            repeated_count: self.repeated_count,
            gap_count: self.gap_count,
            snapshot_count: self.snapshot_count,
            delivery_ms: self.delays.compute_percentiles(delivery_count),
        }
    }
}

#[derive(Default)]
pub(crate) struct FeedRecorder {
    /// When any connection first heard of each block.
    finality_times: BTreeMap<u64, Instant>,
    samples: DeliverySamples,
    /// The topics and heights of the deliveries.
    deliveries: HashSet<(Name, u64)>,
    /// Those that a receipt has announced, and that have not arrived.
    missing_deliveries: HashSet<(Name, u64)>,
}

impl FeedRecorder {
    pub fn record_finality(&mut self, height: u64) -> Instant {
        *(self.finality_times.entry(height)).or_insert_with(Instant::now)
    }

    pub fn record_delivery(&mut self, topic: Name, height: u64, is_new: bool) {
        let finality_time = self.record_finality(height);
        self.samples.record_delivery(finality_time, is_new);
        self.missing_deliveries.remove(&(topic, height));
        self.deliveries.insert((topic, height));
    }

    /// Records that the block at `height` has an event with `topic`.
    pub fn expect_delivery(&mut self, topic: Name, height: u64) {
        if !self.deliveries.contains(&(topic, height)) {
            self.missing_deliveries.insert((topic, height));
        }
    }

    pub fn get_samples(&self) -> DeliverySamples {
        DeliverySamples {
            gap_count: self.missing_deliveries.len() as u64,
            ..self.samples.clone()
        }
    }
}

/// Records when `node` reports each final block. It never returns.
pub(crate) async fn follow_finality(node: NodeClient, recorder: Arc<Mutex<FeedRecorder>>) {
    let receive_blocks = async || -> Result<(), ClientError> {
        let mut socket = node.open_socket("").await?;
        let request = SubscribeRequest {
            topic: Some("matches no event".into()),
            ..SubscribeRequest::default()
        };
        (socket.send_message(&ClientMessage::Subscribe(Box::new(request)))).await?;
        loop {
            if let Some(block) = socket.receive_message::<NodeMessage>().await?.block {
                recorder.lock().record_finality(block.height);
            }
        }
    };
    loop {
        _ = receive_blocks().await;
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gap_is_an_event_of_a_receipt_that_its_feed_never_delivers() {
        let mut recorder = FeedRecorder::default();
        recorder.record_delivery(Name::OPERATOR, 1, true);
        (1..=3).for_each(|height| recorder.expect_delivery(Name::OPERATOR, height));
        recorder.record_delivery(Name::OPERATOR, 2, true);
        recorder.record_delivery(Name::SYSTEM, 3, true);
        assert_eq!(recorder.get_samples().gap_count, 1);
    }
}
