//! A halted chain accepts no correction, so the next epoch needs a quorum that is known to work.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use futures::{StreamExt, stream};
use meterchain_client::{ChainInfo, NodeStatus};
use meterchain_crypto::get_quorum;
use meterchain_types::{Name, PROTOCOL_VERSION, Producer};
use tokio::time::{Instant, sleep};

use super::regions::warn_about_regions;
use crate::options::Network;

const STATUS_CONCURRENCY: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The longest wait for the next final block.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(30);
/// Blocks that can be final after their producer has stopped.
const IN_FLIGHT_BLOCK_COUNT: u64 = 2;
/// A producer that signs no block or certificate in this many rotations counts as stopped.
const ROTATION_COUNT: u64 = 3;
/// Within this time, a node probes each of its peers at least once.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// The age of a probe at most, for a node of release 0.4.0, which does not report it.
const MAX_PROBE_AGE: Duration = Duration::from_secs(7);
/// Within this time, a node follows a change of its network keys.
const KEY_RELOAD_TIME: Duration = Duration::from_secs(1);

/// Returns the current epoch, or fails if `activation_height` has passed. The chain would then
/// activate the change at once.
pub async fn check_activation(
    network: &Network,
    activation_height: u64,
) -> anyhow::Result<ChainInfo> {
    let final_height = network.wait_for_fresh_node().await?.final_height;
    ensure!(
        activation_height == 0 || activation_height > final_height,
        "the activation height {activation_height} is not above the final height {final_height}"
    );
    Ok(network.client.get_chain().await?)
}

/// Fails unless a quorum of `producers` is running, has caught up, implements `protocol_version` and
/// can connect in pairs.
pub async fn check_producers(
    network: &Network,
    chain: &ChainInfo,
    producers: &[Producer],
    protocol_version: u32,
) -> anyhow::Result<()> {
    ensure!(
        protocol_version <= PROTOCOL_VERSION,
        "this build implements protocol versions up to {PROTOCOL_VERSION}, not {protocol_version}; schedule it with the new build, or use --force"
    );
    let is_upgrade = protocol_version > chain.protocol_version;
    let is_same_set = producers.len() == chain.producers.len()
        && producers
            .iter()
            .all(|producer| chain.producers.contains(producer));
    let probe_start_time = Instant::now() + KEY_RELOAD_TIME;
    let nodes = list_statuses(network).await;
    if is_same_set && !is_upgrade {
        warn_about_regions(&nodes, producers);
        return Ok(());
    }
    let is_capable = |status: &NodeStatus| status.max_protocol_version >= protocol_version;
    let outdated = nodes.iter().filter(|(_, status)| !is_capable(status));
    let outdated_urls = Vec::from_iter(outdated.map(|(url, _)| *url));
    ensure!(
        outdated_urls.is_empty(),
        "these nodes do not implement protocol version {protocol_version} and would stop: {}; upgrade them first, or use --force",
        outdated_urls.join(", ")
    );

    let has_ready_node = |producer: &Producer| {
        (nodes.iter())
            .any(|(_, status)| status.ready && status.producer_key == Some(producer.public_key))
    };
    let (mut added, mut retained, mut failures) = (Vec::new(), Vec::new(), Vec::new());
    for producer in producers {
        let is_retained = chain.producers.contains(producer);
        if (is_upgrade || !is_retained) && !has_ready_node(producer) {
            failures.push(format!(
                "{}: no ready node among the given URLs has its key",
                producer.name
            ));
        } else if is_retained {
            retained.push(producer);
        } else {
            added.push(producer);
        }
    }
    let quorum = get_quorum(producers.len());
    let mut working_count = added.len() + retained.len();
    if working_count >= quorum {
        let mut retained_names = BTreeSet::from_iter(retained.iter().map(|producer| producer.name));
        let mut mesh = PlannedMesh::new(&[], &added, &retained, Duration::ZERO);
        let deadline = probe_start_time + PROBE_TIMEOUT;
        // Every link is awaited, because only the missing ones are reported.
        while !mesh.missing_links.is_empty() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            let max_age = probe_start_time.elapsed();
            mesh = PlannedMesh::new(&list_statuses(network).await, &added, &retained, max_age);
        }
        failures.extend(mesh.missing_links.iter().map(|[name, peer]| {
            format!(
                "{name}: neither it nor {peer} reaches the other's consensus port by an address in producer.peers, or they share no network key"
            )
        }));
        let is_quorum = |names: &BTreeSet<Name>| mesh.count_connected(names) >= quorum;
        if is_quorum(&retained_names) {
            let observed = observe_producers(network, chain, &retained_names, is_quorum).await?;
            let silent = (retained_names.difference(&observed)).filter(|_| !is_quorum(&observed));
            failures.extend(
                silent.map(|name| {
                    format!("{name}: it signed no block or certificate during the check")
                }),
            );
            retained_names = observed;
        }
        working_count = mesh.count_connected(&retained_names);
    }
    ensure!(
        working_count >= quorum,
        "the new quorum is {quorum}, but at most {working_count} of the {} producers are known to work, so the chain could halt:\n  {}\nstart them and add their APIs to --url, change fewer at a time, or use --force",
        producers.len(),
        failures.join("\n  ")
    );
    // By now each new producer has probed its peers.
    warn_about_regions(&list_statuses(network).await, producers);
    for failure in failures {
        tracing::warn!("the quorum does not count producer {failure}");
    }
    Ok(())
}

/// The connections that the added producers would have. The retained ones are connected already.
struct PlannedMesh {
    /// Those with the fewest missing links come first.
    added_names: Vec<Name>,
    /// The pairs of which neither side is known to reach the other.
    missing_links: BTreeSet<[Name; 2]>,
}

impl PlannedMesh {
    /// A probe counts only below `max_age`, because an earlier one can precede a change of network keys.
    fn new(
        nodes: &[(&str, NodeStatus)],
        added: &[&Producer],
        retained: &[&Producer],
        max_age: Duration,
    ) -> Self {
        let can_dial = |source: &Producer, target: &Producer| {
            (nodes.iter().map(|(_, status)| status))
                .filter(|status| status.producer_key == Some(source.public_key))
                .filter_map(|status| status.reachable_peers.as_ref())
                .any(|peers| {
                    let name = target.name.as_str();
                    let age = (peers.probes.get(name))
                        .map_or(MAX_PROBE_AGE, |probe| Duration::from_millis(probe.age_ms));
                    age < max_age && peers.keys.get(name) == Some(&Some(target.public_key))
                })
        };
        let mut missing_links = BTreeSet::new();
        for (index, producer) in added.iter().enumerate() {
            for peer in added[index + 1..].iter().chain(retained) {
                if !can_dial(producer, peer) && !can_dial(peer, producer) {
                    missing_links.insert([producer.name, peer.name]);
                }
            }
        }
        let mut added_names = Vec::from_iter(added.iter().map(|producer| producer.name));
        added_names.sort_by_cached_key(|name| {
            missing_links
                .iter()
                .filter(|link| link.contains(name))
                .count()
        });
        Self {
            added_names,
            missing_links,
        }
    }

    /// Returns the size of a group of `retained_names` and added producers in which every pair can
    /// connect. The search is greedy, so a larger group can exist.
    fn count_connected(&self, retained_names: &BTreeSet<Name>) -> usize {
        let (mut retained_group, mut added_group) = (retained_names.clone(), Vec::new());
        let mut max_count = retained_group.len();
        for &name in &self.added_names {
            let is_linked = |&peer: &Name| {
                !self.missing_links.contains(&[name, peer])
                    && !self.missing_links.contains(&[peer, name])
            };
            if added_group.iter().all(is_linked) {
                added_group.push(name);
                retained_group.retain(is_linked);
                max_count = max_count.max(added_group.len() + retained_group.len());
            }
        }
        max_count
    }
}

async fn list_statuses(network: &Network) -> Vec<(&str, NodeStatus)> {
    let responses = stream::iter(network.client.nodes())
        .map(async |node| Some((node.url(), node.identify_chain().await.ok()?)))
        .buffered(STATUS_CONCURRENCY);
    responses.filter_map(std::future::ready).collect().await
}

/// Returns those of `candidates` that sign a new block or its certificate, as soon as they satisfy
/// `is_quorum`. A certificate has only the fastest voters, and a voter can be without turns for a while.
async fn observe_producers(
    network: &Network,
    chain: &ChainInfo,
    candidates: &BTreeSet<Name>,
    is_quorum: impl Fn(&BTreeSet<Name>) -> bool,
) -> anyhow::Result<BTreeSet<Name>> {
    tracing::info!("waiting for new blocks of the producers that stay");
    let mut height = network.select_node().await?.final_height + IN_FLIGHT_BLOCK_COUNT;
    // A certificate's indexes are into this order.
    let mut sorted_producers = Vec::from_iter(&chain.producers);
    sorted_producers.sort_by_key(|producer| producer.public_key);
    let last_height = height + ROTATION_COUNT * chain.producers.len() as u64;
    let (mut observed, mut deadline) = (BTreeSet::new(), Instant::now() + BLOCK_TIMEOUT);
    while !is_quorum(&observed) && height < last_height && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        let headers = (network.client)
            .request_with_retries(|node| node.list_headers(height + 1..=last_height))
            .await?;
        let Some(last) = headers.last() else {
            continue;
        };
        (height, deadline) = (last.height, Instant::now() + BLOCK_TIMEOUT);
        let block = (network.client).request_with_retries(|node| node.get_final_block(height));
        let certificate = match block.await {
            // Without raw blocks, each producer is observed in its turn.
            Err(error) if error.code() == Some("admin_only") => None,
            block => block?.certificate,
        };
        let certificate = certificate.filter(|certificate| certificate.epoch == chain.epoch);
        let voters = (certificate
            .iter()
            .flat_map(|certificate| &certificate.signatures))
        .filter_map(|(index, _)| Some(sorted_producers.get(usize::from(*index))?.name));
        let signers = voters.chain(headers.iter().map(|header| header.producer));
        observed.extend(signers.filter(|name| candidates.contains(name)));
    }
    Ok(observed)
}
