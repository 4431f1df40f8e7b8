//! Regions, with a round trip and a packet loss for each pair.

use std::time::Duration;

use crate::machine::RegionLink;

/// The path between two regions, which is the same in both directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RegionPair {
    /// The indexes of the two regions.
    pub region_indexes: [usize; 2],
    /// The round-trip time, besides the machines' own latency.
    pub round_trip_ms: u64,
    /// Of a million packets in each direction, how many are lost.
    pub loss_ppm: u32,
}

/// Divides the producers among regions, evenly and in their order. The other machines follow in rotation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    /// The number of regions.
    pub region_count: usize,
    /// A pair that is not listed has no delay and no loss.
    pub pairs: Vec<RegionPair>,
}

impl Default for Topology {
    /// Returns a single region.
    fn default() -> Self {
        Self::new(1, &[], 0)
    }
}

impl Topology {
    /// `round_trips_ms` lists the pairs (0, 1), (0, 2), … (1, 2), … in that order.
    pub fn new(region_count: usize, round_trips_ms: &[u64], loss_ppm: u32) -> Self {
        let pairs = (0..region_count)
            .flat_map(|first| (first + 1..region_count).map(move |second| [first, second]));
        assert_eq!(pairs.clone().count(), round_trips_ms.len());
        let create_pair = |(region_indexes, &round_trip_ms)| RegionPair {
            region_indexes,
            round_trip_ms,
            loss_ppm,
        };
        Self {
            region_count,
            pairs: pairs.zip(round_trips_ms).map(create_pair).collect(),
        }
    }

    /// Returns Europe, eastern and western North America, and Asia, with 0.05% loss between them.
    /// Of 21 producers they have 6, 5, 5 and 5.
    pub fn create_four_regions() -> Self {
        Self::new(4, &[80, 140, 220, 65, 160, 110], 500)
    }

    pub(crate) fn get_region_index(&self, machine_index: usize, producer_count: usize) -> usize {
        match machine_index.checked_sub(producer_count) {
            None => self.region_count * machine_index / producer_count,
            Some(other_index) => other_index % self.region_count,
        }
    }

    /// Returns the link from region `source_index` to each region.
    pub(crate) fn list_links(&self, source_index: usize) -> Vec<RegionLink> {
        let mut links = vec![RegionLink::default(); self.region_count];
        for pair in &self.pairs {
            let [first, second] = pair.region_indexes;
            if pair.region_indexes.contains(&source_index) {
                links[first + second - source_index] = RegionLink {
                    delay: Duration::from_millis(pair.round_trip_ms) / 2,
                    loss_ppm: pair.loss_ppm,
                };
            }
        }
        links
    }
}
