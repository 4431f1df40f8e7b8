//! Finds the regions without which a planned set of producers has no quorum.

use std::collections::BTreeSet;

use meterchain_client::NodeStatus;
use meterchain_crypto::get_quorum;
use meterchain_types::Producer;

/// The round trip within which the mesh takes two producers for near.
const MAX_NEAR_ROUND_TRIP_MS: u64 = 20;

/// Warns about each region whose loss would halt a chain of `producers`, unless they all share one.
pub fn warn_about_regions(nodes: &[(&str, NodeStatus)], producers: &[Producer]) {
    let regions = list_planned_regions(nodes, producers);
    let (total_count, quorum) = (producers.len(), get_quorum(producers.len()));
    if regions.is_empty() {
        tracing::info!(
            "no producer among the given URLs reports the regions, so they are not checked"
        );
    }
    for region in regions.iter().filter(|_| regions.len() > 1) {
        if total_count - region.len() < quorum {
            tracing::warn!(
                "the loss of the region with {} would halt the chain: it has {} of the {total_count} producers, and at most {} may fail",
                Vec::from_iter(region.iter().copied()).join(", "),
                region.len(),
                total_count - quorum
            );
        }
    }
}

/// The current producers report their regions. A new one joins that of a near peer that it probes.
fn list_planned_regions<'a>(
    nodes: &'a [(&str, NodeStatus)],
    producers: &'a [Producer],
) -> Vec<BTreeSet<&'a str>> {
    let reports =
        (nodes.iter()).filter_map(|(_, status)| Some((status, status.reachable_peers.as_ref()?)));
    let fullest_report = (reports.clone().map(|(_, peers)| &peers.regions))
        .max_by_key(|regions| regions.iter().flatten().count());
    let mut regions: Vec<BTreeSet<&str>> = (fullest_report.into_iter().flatten())
        .map(|region| region.iter().map(String::as_str).collect())
        .collect();
    if regions.is_empty() {
        return regions;
    }
    for producer in producers {
        let name = producer.name.as_str();
        let own_report =
            (reports.clone()).find(|(status, _)| status.producer_key == Some(producer.public_key));
        // Only a node outside the current epoch reports no regions.
        let Some((_, peers)) =
            own_report.filter(|(_, peers)| peers.regions.is_empty() && !peers.probes.is_empty())
        else {
            continue;
        };
        regions
            .iter_mut()
            .for_each(|region| _ = region.remove(name));
        let is_near = |peer: &&str| {
            (peers.probes.get(*peer))
                .is_some_and(|probe| probe.round_trip_ms <= MAX_NEAR_ROUND_TRIP_MS)
        };
        match regions.iter_mut().find(|region| region.iter().any(is_near)) {
            Some(region) => _ = region.insert(name),
            None => regions.push([name].into()),
        }
    }
    for region in &mut regions {
        region.retain(|name| {
            producers
                .iter()
                .any(|producer| producer.name.as_str() == *name)
        });
    }
    regions.retain(|region| !region.is_empty());
    regions
}
