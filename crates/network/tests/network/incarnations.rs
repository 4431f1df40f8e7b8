//! A pruned follower that missed a recovery returns with a longer, abandoned branch.

use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::Clock;
use futures::FutureExt;
use meterchain_network::{LineageOffer, SnapshotPolicy};
use meterchain_storage::SignedLineage;
use meterchain_types::{Incarnation, Lineage, Recovery, Rules};
use parking_lot::Mutex;

use crate::chain::{CHAIN_ID, TestChain};
use crate::cluster::{Cluster, get_address, run_simulation};

const RESUME_HEIGHT: u64 = 700;
const ABANDONED_HEIGHT: u64 = 1_500;
const FOLLOWER_INDEX: usize = 2;

#[derive(Clone, Copy)]
struct Scenario {
    epoch_length: u64,
    /// The slot offset of the abandoned blocks. That of the resumed ones is `ABANDONED_HEIGHT`.
    abandoned_slot_offset: u64,
    rules: &'static Rules,
}

/// The recovery does or does not undo a change of epoch, and either branch has the later slots.
/// The headers do not show their incarnation.
fn list_scenarios() -> impl Iterator<Item = Scenario> {
    [(1_000, 0), (1_000, 7_200), (10_000, 0), (10_000, 7_200)]
        .into_iter()
        .map(|(epoch_length, abandoned_slot_offset)| Scenario {
            epoch_length,
            abandoned_slot_offset,
            rules: Rules::V4,
        })
}

/// Returns the lineage of a recovery from the final block. The network layer does not verify it.
fn state_recovery(cluster: &Cluster, salt: u64) -> SignedLineage {
    let block = cluster.chain.lock().blocks.last().unwrap().clone();
    let recovery = Recovery::new(Incarnation { number: 1, salt }, &block.block.header);
    let lineage = Lineage::default().append_recovery(recovery).unwrap();
    let state = meterchain_testkit::TestChain::default().head.state;
    SignedLineage::new(CHAIN_ID, lineage, Vec::new(), &block, &state).unwrap()
}

/// Starts two producers that resumed at `RESUME_HEIGHT`, and a pruned follower without a seed at
/// `ABANDONED_HEIGHT` of the abandoned branch. All three are seeds of the nodes that are added
/// afterwards. With `follower_salt`, that branch has an incarnation of the same number.
async fn start_branches(cluster: &mut Cluster, scenario: Scenario, follower_salt: Option<u64>) {
    let create_chain = || {
        let mut chain = TestChain::new(scenario.epoch_length);
        chain.header_version.0 = scenario.rules.version;
        Arc::new(Mutex::new(chain))
    };
    cluster.chain = create_chain();
    cluster.extend_chain(RESUME_HEIGHT);
    let follower_lineage = follower_salt.map(|salt| state_recovery(cluster, salt));
    cluster.signed_lineage = Some(state_recovery(cluster, 0));
    let resume_height = cluster.get_height();
    cluster.chain.lock().slot_offset = ABANDONED_HEIGHT;
    cluster.chain.lock().header_version.1 =
        (scenario.rules).mask_incarnation(Incarnation { number: 1, salt: 0 });
    cluster.extend_chain(RESUME_HEIGHT + 10);
    cluster.add_producers(2).await;
    cluster.run_slots(10).await;

    let live_chain = std::mem::replace(&mut cluster.chain, create_chain());
    let live_lineage = std::mem::replace(&mut cluster.signed_lineage, follower_lineage);
    let archive_config = cluster.history_config.clone();
    cluster.history_config.segment_bytes = 32 << 10;
    cluster.history_config.retention_bytes = Some(64 << 10);
    let seeds = std::mem::replace(
        &mut cluster.seed_addresses,
        vec![get_address(99).to_string()],
    );
    cluster.add_followers(1).await;
    (cluster.history_config, cluster.seed_addresses) = (archive_config, seeds);
    (cluster.chain, cluster.signed_lineage) = (live_chain, live_lineage);
    (cluster.seed_addresses).push(get_address(FOLLOWER_INDEX).to_string());
    cluster.snapshot_policy = SnapshotPolicy::Preferred { min_height: 1_000 };
    let host = &cluster.get_last_node().host;
    while host.get_height() < ABANDONED_HEIGHT {
        if host.get_height() == resume_height {
            host.chain.lock().slot_offset = scenario.abandoned_slot_offset;
        }
        host.chain.lock().append_segment();
        let blocks = host.chain.lock().get_range(host.get_height() + 1, u64::MAX);
        host.get_network().publish_final(&blocks);
        host.apply_blocks(blocks);
        host.history.maintain(host.get_height()).unwrap();
    }
    assert!(host.history.get_first_height().unwrap() > Some(RESUME_HEIGHT));
    cluster.run_slots(10).await;
}

fn has_conflict(cluster: &Cluster, index: usize) -> bool {
    let conflicts = cluster.nodes[index]
        .host
        .get_network()
        .subscribe_to_conflicts();
    conflicts.borrow().is_some()
}

#[track_caller]
fn assert_certificate_is_live(cluster: &Cluster) {
    let network = cluster.get_last_node().host.get_network();
    let certificate = network.get_highest_certificate().unwrap();
    let live_blocks = cluster.chain.lock().get_range(1, u64::MAX);
    assert!((live_blocks.iter()).any(|block| block.certificate.as_ref() == Some(&certificate)));
}

fn take_offer(cluster: &Cluster, index: usize) -> Option<LineageOffer> {
    (cluster.nodes[index]
        .host
        .get_network()
        .receive_lineage_offer())
    .now_or_never()
}

async fn survey_peers(cluster: &Cluster) {
    let network = cluster.get_last_node().host.get_network();
    (network.survey_peers(&cluster.context, Duration::from_secs(1))).await;
}

#[test]
fn starting_producer_takes_no_certificate_of_another_incarnation() {
    for (scenario, follower_salt) in
        list_scenarios().flat_map(|scenario| [(scenario, None), (scenario, Some(1))])
    {
        run_simulation(async |mut cluster| {
            start_branches(&mut cluster, scenario, follower_salt).await;
            cluster.add_producers(1).await;
            survey_peers(&cluster).await;
            assert_certificate_is_live(&cluster);
            assert!(!has_conflict(&cluster, 3) && take_offer(&cluster, 3).is_none());
            // The follower learns of a higher incarnation from a peer that has only dialled it.
            let offer = take_offer(&cluster, FOLLOWER_INDEX).map(|offer| offer.signed_lineage);
            assert_eq!(
                offer,
                cluster.signed_lineage.filter(|_| follower_salt.is_none())
            );
        });
    }
}

#[test]
fn empty_node_of_the_resumed_chain_takes_no_abandoned_snapshot() {
    for scenario in list_scenarios() {
        run_simulation(async |mut cluster| {
            start_branches(&mut cluster, scenario, None).await;
            cluster.add_followers(1).await;
            cluster.run_slots(30).await;
            let host = &cluster.get_last_node().host;
            assert_eq!(host.state.lock().installed_snapshot_height, None);
            assert_eq!(host.get_height(), cluster.get_height());
            assert!(!has_conflict(&cluster, 3));
        });
    }
}

#[test]
fn new_node_learns_the_incarnation_before_it_fetches_the_abandoned_branch() {
    for scenario in list_scenarios() {
        run_simulation(async |mut cluster| {
            start_branches(&mut cluster, scenario, None).await;
            let expected = cluster.signed_lineage.take();
            // Only the follower is reachable in the first handshake.
            *cluster.isolated_names.lock() = ["n2", "n3"].map(str::to_owned).into();
            cluster.add_followers(1).await;
            let host = &cluster.get_last_node().host;
            while host.get_network().get_highest_certificate().is_none() {
                cluster.context.sleep(Duration::from_micros(500)).await;
            }
            cluster.isolated_names.lock().clear();
            let offer = host.get_network().receive_lineage_offer().await;
            assert_eq!(Some(offer.accept()), expected);
            cluster.run_slots(10).await;
            assert_eq!(host.get_height(), 0);
        });
    }
}

#[test]
fn contradicting_header_of_the_same_incarnation_is_a_conflict_unless_its_epoch_has_ended() {
    for scenario in list_scenarios() {
        run_simulation(async |mut cluster| {
            start_branches(&mut cluster, scenario, Some(0)).await;
            let abandoned_chain = cluster.nodes[FOLLOWER_INDEX].host.chain.clone();
            cluster.chain = abandoned_chain;
            cluster.add_producers(1).await;
            survey_peers(&cluster).await;
            assert_certificate_is_live(&cluster);
            assert_eq!(
                has_conflict(&cluster, 3),
                scenario.epoch_length > ABANDONED_HEIGHT
            );
        });
    }
}

#[test]
fn abandoned_header_of_version_5_is_refused_from_a_peer_that_names_the_current_incarnation() {
    for scenario in list_scenarios() {
        run_simulation(async |mut cluster| {
            let rules = Rules::V5;
            start_branches(&mut cluster, Scenario { rules, ..scenario }, Some(0)).await;
            cluster.add_producers(1).await;
            survey_peers(&cluster).await;
            assert_certificate_is_live(&cluster);
            assert!(!has_conflict(&cluster, 3));
        });
    }
}
