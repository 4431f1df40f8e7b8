//! Compares the nodes' headers over the heights of a run.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use meterchain_client::{Client, ClientError, HeaderSummary, NodeClient};
use serde::{Deserialize, Serialize};

const NODE_CONCURRENCY: usize = 128;
/// A node that is still behind after this long is compared up to its own height.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ChainSummary {
    pub state_roots_match: bool,
    pub divergent_height: Option<u64>,
    pub compared_node_count: usize,
    pub lagging_nodes: Vec<String>,
    pub unreachable_nodes: Vec<String>,
    pub first_height: u64,
    pub last_height: u64,
    pub block_count: u64,
    pub missed_slot_count: u64,
    #[serde(skip)]
    pub headers: BTreeMap<u64, HeaderSummary>,
}

impl ChainSummary {
    /// Compares every node's headers from `first_height` to the current final height.
    pub async fn collect(client: &Client, first_height: u64) -> Self {
        let last_height = client
            .select_node()
            .await
            .map_or(0, |status| status.final_height)
            .max(first_height);
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        let fetch_headers = async |node: &NodeClient| -> Result<_, ClientError> {
            while node.get_status().await?.final_height < last_height && Instant::now() < deadline {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            node.list_headers(first_height..=last_height).await
        };
        let mut responses = stream::iter(client.nodes())
            .map(async |node| (node.url(), fetch_headers(node).await))
            .buffered(NODE_CONCURRENCY);
        let mut summary = Self {
            first_height,
            last_height,
            block_count: last_height - first_height,
            ..Self::default()
        };
        while let Some((url, response)) = responses.next().await {
            match response {
                Ok(headers) => summary.add_headers(url, headers),
                Err(_) => summary.unreachable_nodes.push(url.to_owned()),
            }
        }
        summary
    }

    fn add_headers(&mut self, url: &str, headers: Vec<HeaderSummary>) {
        if headers
            .last()
            .is_none_or(|header| header.height < self.last_height)
        {
            self.lagging_nodes.push(url.to_owned());
        }
        self.compared_node_count += usize::from(!headers.is_empty());
        self.compare_headers(headers);
    }

    /// Adds the summary of another generator, without its headers.
    pub fn merge_summary(&mut self, other: Self) {
        self.divergent_height = (self
            .divergent_height
            .into_iter()
            .chain(other.divergent_height))
        .min();
        self.compared_node_count = self.compared_node_count.max(other.compared_node_count);
        for (urls, other_urls) in [
            (&mut self.lagging_nodes, other.lagging_nodes),
            (&mut self.unreachable_nodes, other.unreachable_nodes),
        ] {
            urls.extend(other_urls);
            urls.sort();
            urls.dedup();
        }
        self.first_height = self.first_height.min(other.first_height);
        self.last_height = self.last_height.max(other.last_height);
        self.block_count = self.last_height - self.first_height;
    }

    pub fn compare_headers(&mut self, headers: impl IntoIterator<Item = HeaderSummary>) {
        for header in headers {
            if *self
                .headers
                .entry(header.height)
                .or_insert_with(|| header.clone())
                != header
            {
                self.divergent_height =
                    Some(header.height.min(self.divergent_height.unwrap_or(u64::MAX)));
            }
        }
        self.state_roots_match = self.compared_node_count > 0 && self.divergent_height.is_none();
        if let Some((first, last)) = self
            .headers
            .values()
            .next()
            .zip(self.headers.values().next_back())
        {
            self.missed_slot_count = last
                .slot
                .saturating_sub(first.slot)
                .saturating_sub(last.height - first.height);
        }
    }
}

#[cfg(test)]
mod tests {
    use meterchain_types::{Hash, Name};

    use super::*;

    #[test]
    fn one_differing_root_on_a_lagging_node_is_a_mismatch() {
        let mut headers = [(1, 10), (2, 11), (3, 14)].map(|(height, slot)| HeaderSummary {
            time_us: 0,
            parent_id: Hash::ZERO,
            epoch: 0,
            view: 0,
            seed: Hash::ZERO,
            height,
            slot,
            id: Hash::ZERO,
            producer: Name::SYSTEM,
            state_root: Hash::ZERO,
        });
        let mut summary = ChainSummary {
            first_height: 1,
            last_height: 3,
            ..ChainSummary::default()
        };
        summary.add_headers("a", headers.to_vec());
        assert_eq!(
            (summary.state_roots_match, summary.missed_slot_count),
            (true, 2)
        );
        headers[1].state_root = Hash([1; 32]);
        summary.add_headers("b", headers[..2].to_vec());
        assert_eq!(
            (summary.state_roots_match, summary.divergent_height),
            (false, Some(2))
        );
        assert_eq!(summary.lagging_nodes, ["b"]);
    }
}
