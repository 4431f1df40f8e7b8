use meterchain_simulation::Scenario;
use rayon::prelude::*;

use crate::run_checked;

#[test]
fn quick_set_keeps_the_promises_and_reaches_the_rare_paths() {
    let reports: Vec<_> = (1..50_u64)
        .into_par_iter()
        .map(|seed| run_checked(&Scenario::generate(seed)))
        .collect();
    for counter in [
        "chain.epoch_changes",
        "consensus.votes",
        "draws.final_losses",
        "fork_switch.depth_1",
        "gate.opened",
        "gate.withheld_votes",
        "node.block_requests",
        "receipt.allowance_exceeded",
        "receipt.arithmetic_overflow",
        "receipt.cpu_exceeded",
        "studio.sponsored_calls",
        "submission.allowance_exceeded",
    ] {
        assert!(
            reports.iter().any(|report| report.get_count(counter) > 0),
            "no seed reached {counter}"
        );
    }
}

#[test]
fn seed_reproduces_a_run() {
    for seed in 51..55 {
        let scenario = Scenario::generate(seed);
        let report = run_checked(&scenario);
        assert_eq!(run_checked(&scenario), report);
        assert_ne!(
            run_checked(&Scenario {
                seed: seed + 100,
                ..scenario
            })
            .fingerprint,
            report.fingerprint
        );
    }
}
