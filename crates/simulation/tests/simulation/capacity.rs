//! Block sizes and latency while the delay changes, and with a slow quorum, in simulated time.
//!
//! Processors are a hundred times slower than real ones, so 40 transfers a second stand for 4,000.

use meterchain_simulation::{Attack, Fault, Report, Scenario, VotingStyle};
use rayon::prelude::*;

use crate::run_checked;

fn create_scenario(transfers_per_second: u64, duration_ms: u64) -> Scenario {
    Scenario {
        transfers_per_second,
        transaction_time_us: 2_000,
        ..Scenario::new(1, 7, duration_ms)
    }
}

/// Returns the longest time without a new final block after the nodes have connected.
fn find_longest_gap_ms(report: &Report) -> u64 {
    let times_ms = report.producers.iter().map(|(time_ms, _)| *time_ms);
    let times_ms: Vec<_> = times_ms.filter(|time_ms| *time_ms > 3_000).collect();
    (times_ms.windows(2).map(|pair| pair[1] - pair[0]).max()).unwrap()
}

#[test]
fn jump_in_the_delay_skips_no_leader_at_any_load_and_phase() {
    let cases = [(40, 20), (40, 250), (40, 490), (200, 130)];
    cases.into_par_iter().for_each(|(rate, phase_ms)| {
        let mut scenario = create_scenario(rate, 14_000);
        scenario.add_fault(
            7_000 + phase_ms,
            5_000,
            0..7,
            Fault::FixedDelay { delay_ms: 70 },
        );
        let report = run_checked(&scenario);
        // Views are skipped only at the start, and each producer then leads in turn.
        let leaders: Vec<_> = (report
            .producers
            .iter()
            .filter(|(time_ms, _)| *time_ms > 3_000))
        .map(|(_, name)| name)
        .collect();
        let latency_ms = report.get_latency_ms(100);
        assert!(
            leaders[7..] == leaders[..leaders.len() - 7] && latency_ms <= 900,
            "{rate} a second at {phase_ms} ms: {latency_ms} ms, {leaders:?}"
        );
    });
}

/// The fast leaders alone could execute the load several times over, and the quorum cannot.
#[test]
fn slow_quorum_gets_smaller_blocks_and_misses_no_slot() {
    [0, 70].into_par_iter().for_each(|delay_ms| {
        let mut scenario = create_scenario(150, 12_000);
        scenario.add_fault(0, 12_000, 0..3, Fault::SlowCpu { factor: 5 });
        scenario.add_fault(0, 12_000, 0..7, Fault::FixedDelay { delay_ms });
        let report = run_checked(&scenario);
        let gap_ms = find_longest_gap_ms(&report);
        assert!(
            gap_ms < 900,
            "{gap_ms} ms between blocks at a delay of {delay_ms} ms: {:?}",
            report.producers
        );
    });
}

/// A slow voter has the most slack while its own region leads.
#[test]
fn slow_region_in_the_quorum_misses_no_slot() {
    [0..2, 3..5, 5..7].into_par_iter().for_each(|slow_nodes| {
        let mut scenario = create_scenario(150, 12_000);
        let round_trips_ms = [80, 120, 160];
        scenario.add_fault(0, 12_000, 0..7, Fault::Regions { round_trips_ms });
        let nodes = slow_nodes.clone().chain([2]);
        scenario.add_fault(0, 12_000, nodes, Fault::SlowCpu { factor: 5 });
        let report = run_checked(&scenario);
        let gap_ms = find_longest_gap_ms(&report);
        assert!(
            gap_ms < 900,
            "{gap_ms} ms between blocks with slow nodes {slow_nodes:?}: {:?}",
            report.producers
        );
    });
}

/// The leaders take the Byzantine producers to be fast, and the quorum needs both slow ones.
#[test]
fn producers_that_do_not_vote_enlarge_no_block() {
    let styles = [VotingStyle::Hostile, VotingStyle::LateEcho];
    styles.into_par_iter().for_each(|style| {
        let mut scenario = Scenario {
            byzantine_styles: vec![style; 2],
            attacks: vec![Attack::MalformedHeader],
            ..create_scenario(300, 12_000)
        };
        scenario.add_fault(0, 12_000, 5..7, Fault::SlowCpu { factor: 5 });
        let gap_ms = find_longest_gap_ms(&run_checked(&scenario));
        assert!(
            gap_ms < 1_500,
            "{gap_ms} ms between blocks beside {style:?}"
        );
    });
}
