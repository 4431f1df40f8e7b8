//! Snapshots, pruning, the archive and the backfill. The checker fails a run in which a node gives up a
//! block that it should keep, or is ready without one that a peer has.

use meterchain_simulation::{DiskFault, Fault, Retention, Scenario};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::{assert_reached, run_checked};

const KILL: Fault = Fault::Crash(DiskFault::Kill);
const WIPE: Fault = Fault::Crash(DiskFault::Wipe);
/// A node prunes a block only this long after its slot.
const LIFETIME_MS: u64 = 300_000;

fn create_scenario(seed: u64, retentions: &[Retention], duration_ms: u64) -> Scenario {
    Scenario {
        follower_count: retentions.len() - 4,
        retentions: retentions.to_vec(),
        ..Scenario::new(seed, 4, duration_ms)
    }
}

/// Machine 0 stops at 10 s. When it returns, its peers have pruned its next blocks.
fn create_gap(retention: Retention) -> (Scenario, u64) {
    let [pruning, return_ms] = [LIFETIME_MS + 25_000, LIFETIME_MS + 45_000];
    let mut retentions = [Retention::NoBudget; 4];
    retentions[0] = retention;
    let mut scenario = create_scenario(1, &retentions, return_ms + 30_000);
    scenario.add_fault(10_000, return_ms - 10_000, 0..1, KILL);
    scenario.add_fault(25_000, pruning - 25_000, 1..4, KILL);
    (scenario, return_ms)
}

#[test]
fn node_keeps_its_blocks_when_its_peers_have_pruned_the_next() {
    [Retention::Default, Retention::LargeBudget]
        .into_par_iter()
        .for_each(|retention| {
            let report = run_checked(&create_gap(retention).0);
            assert_reached(&report, "node.installed_snapshots", 1);
            assert_reached(&report, "history.nodes_with_gap", 1);
        });
}

#[test]
fn new_writer_archives_the_blocks_below_its_gap() {
    let (mut scenario, return_ms) = create_gap(Retention::Default);
    let change = Fault::RetentionChange(Retention::ArchiveWriter);
    scenario.add_fault(return_ms + 12_000, 1_000, 0..1, change);
    let report = run_checked(&scenario);
    assert_reached(&report, "node.installed_snapshots", 1);
    assert_reached(&report, "history.archived_blocks", 16);
}

#[test]
fn surviving_blocks_reach_every_producer_after_a_recovery_from_a_newer_snapshot() {
    let mut retentions = [Retention::Default; 5];
    retentions[4] = Retention::LargeBudget;
    let mut scenario = create_scenario(1, &retentions, 60_000);
    // Only machine 0 has the first blocks, and only the follower the later ones.
    scenario.add_fault(10_000, 22_000, 0..1, KILL);
    scenario.add_fault(20_000, 1_000, 4..5, WIPE);
    scenario.add_fault(30_000, 2_000, 1..4, WIPE);
    scenario.add_fault(45_000, 1_000, 0..4, Fault::OperatorResume);
    let report = run_checked(&scenario);
    assert_reached(&report, "history.lost_blocks", 1);
    assert_reached(&report, "history.nodes_with_gap", 4);
}

#[test]
fn emptied_producer_fetches_the_old_blocks_once_their_only_holder_returns() {
    let mut retentions = [Retention::NoBudget; 5];
    (retentions[0], retentions[4]) = (Retention::Default, Retention::AllBlocks);
    let start_ms = LIFETIME_MS + 35_000;
    let mut scenario = create_scenario(1, &retentions, start_ms + 95_000);
    scenario.add_fault(15_000, LIFETIME_MS, 0..5, KILL);
    scenario.add_fault(start_ms + 20_000, 1_000, 0..1, WIPE);
    scenario.add_fault(start_ms + 20_000, 45_000, 4..5, KILL);
    scenario.add_fault(start_ms + 85_000, 1_000, 4..5, Fault::Partition);
    let report = run_checked(&scenario);
    assert_reached(&report, "history.pruned_blocks", 48);
    assert_reached(&report, "node.installed_snapshots", 1);
    assert_eq!(report.get_count("history.lost_blocks"), 0);
}

#[test]
fn backfill_fetches_first_what_the_peers_prune_first() {
    let (mut scenario, return_ms) = create_gap(Retention::Default);
    let link = Fault::SlowLink {
        kbit_per_second: 600,
    };
    scenario.add_fault(return_ms, 25_000, 0..1, link);
    let report = run_checked(&scenario);
    assert_reached(&report, "history.backfilled_blocks", 16);
    assert_eq!(report.get_count("history.blocks_backfilled_early"), 0);
}

#[test]
fn generated_outages_and_changes_of_retention_lose_no_kept_block() {
    (0..4).into_par_iter().for_each(|seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let choices = [
            Retention::Default,
            Retention::LargeBudget,
            Retention::NoBudget,
        ];
        let retentions = [(); 5].map(|()| *choices.choose(rng).unwrap());
        let mut scenario = create_scenario(seed, &retentions, LIFETIME_MS + 80_000);
        scenario.add_fault(30_000, LIFETIME_MS - 20_000, 0..5, KILL);
        // Machine 0 and the follower have all other faults, so that a quorum remains.
        for start_ms in (LIFETIME_MS + 15_000..LIFETIME_MS + 65_000).step_by(6_000) {
            let index = *[0, 4].choose(rng).unwrap();
            let operation_count = rng.random_range(0..60);
            let faults = [
                WIPE,
                Fault::Crash(DiskFault::PowerLoss),
                Fault::InterruptedRecovery { operation_count },
                Fault::RetentionChange(*choices.choose(rng).unwrap()),
            ];
            let fault = *faults.choose(rng).unwrap();
            scenario.add_fault(start_ms, rng.random_range(100..5_000), [index], fault);
        }
        scenario.add_fault(
            rng.random_range(3_000..20_000),
            LIFETIME_MS + 20_000,
            [0],
            KILL,
        );
        run_checked(&scenario);
    });
}
