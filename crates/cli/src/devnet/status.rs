//! The listing of a devnet's nodes.

use meterchain_devnet::{Devnet, NodeReport};
use serde_json::json;

use crate::output::{Output, format_table};

pub fn print_nodes(output: Output, devnet: &Devnet, reports: &[NodeReport]) -> anyhow::Result<()> {
    let table = format_table(
        [
            "NODE",
            "ROLE",
            "API",
            "STATE",
            "HEIGHT",
            "STATE ROOT",
            "FAULTS",
        ],
        reports.iter().map(format_row),
    );
    output.print_result(&json!({ "chain_id": devnet.chain_id(), "directory": devnet.directory(), "nodes": reports }), table)
}

fn format_row(report: &NodeReport) -> [String; 7] {
    let (state, height, state_root) = match &report.status {
        Some(status) => (
            match (status.ready, status.stale) {
                (true, _) => "ready",
                (false, false) => "fetching history",
                (false, true) => "catching up",
            }
            .to_owned(),
            status.final_height.to_string(),
            hex::encode(&status.state_root.0[..8]),
        ),
        None => (report.state.to_string(), "-".to_owned(), "-".to_owned()),
    };
    let faults = [
        report.max_cores.map(|cores| format!("{cores} cores")),
        (report.clock_offset_ms != 0).then(|| format!("clock {:+} ms", report.clock_offset_ms)),
        (report.limits.delay_ms != 0).then(|| format!("delay {} ms", report.limits.delay_ms)),
        (report.limits.loss_ppm != 0)
            .then(|| format!("loss {}%", f64::from(report.limits.loss_ppm) / 1e4)),
        (report.limits.link_mbit_per_second != 0)
            .then(|| format!("link {} Mbit/s", report.limits.link_mbit_per_second)),
        (report.limits.sync_ms != 0).then(|| format!("sync {} ms", report.limits.sync_ms)),
        (report.partition_group != 0).then(|| format!("partition {}", report.partition_group)),
    ];
    let faults = faults.into_iter().flatten().collect::<Vec<_>>().join(", ");
    [
        report.node.name.clone(),
        match &report.node.region {
            Some(region) => format!("{} in {region}", report.node.role),
            None => report.node.role.to_string(),
        },
        report.node.api_url.clone(),
        state,
        height,
        state_root,
        faults,
    ]
}
