//! `meterchain state reproduce`.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Context;
use bytes::Bytes;
use meterchain_node::{Evidence, ReplayOutcome};
use meterchain_state::{State, StateReader, WriteSet};
use serde_json::json;

use super::difference::{Difference, format_differences};
use crate::output::Output;
use crate::replay::{ScratchStore, create_chain};

pub fn reproduce_divergence(directory: &Path, output: Output) -> anyhow::Result<()> {
    let scratch = ScratchStore::create()?;
    let (evidence, parent) = Evidence::load(directory, &scratch.store)
        .with_context(|| format!("cannot read the evidence in {}", directory.display()))?;
    let block = &evidence.block.block;
    let outcome = ReplayOutcome::replay_block(&create_chain(evidence.chain_id)?, &parent, block)?;
    let differences = compare_writes(
        &parent.state,
        [&evidence.second_replay, &outcome].map(ReplayOutcome::to_write_set),
    )?;

    let (height, reason) = (block.header.height, &evidence.reason);
    let is_reproduced = outcome.rejection.as_ref() == Some(reason);
    let conclusion = match (&evidence.second_replay.rejection, &outcome.rejection) {
        _ if is_reproduced => "reproduced: this build rejects the block for the same reason",
        (_, Some(_)) => "this build rejects the block for another reason",
        (Some(_), None) => "not reproduced: the node's build or machine differs from this one",
        (None, None) => "not reproduced: the node's fault was transient",
    };
    let [second_verdict, verdict] = [&evidence.second_replay, &outcome]
        .map(|outcome| outcome.rejection.as_deref().unwrap_or("valid"));
    output.print_result(
        &json!({
            "height": height,
            "block_id": block.id(),
            "is_reproduced": is_reproduced,
            "node_rejection": reason,
            "node_second_rejection": evidence.second_replay.rejection,
            "rejection": outcome.rejection,
            "differences": differences,
        }),
        format!(
            "block {height} ({})\n  the node's first replay: {reason}\n- the node's second replay: {second_verdict}\n+ this replay: {verdict}\n{}{conclusion}",
            block.id(),
            format_differences(&differences)
        ),
    )
}

fn compare_writes(parent: &State, [left, right]: [WriteSet; 2]) -> anyhow::Result<Vec<Difference>> {
    let read_value = |writes: &WriteSet, key: &Bytes| {
        writes.get(key).cloned().map_or_else(|| parent.get(key), Ok)
    };
    let mut differences = Vec::new();
    for key in left.keys().chain(right.keys()).collect::<BTreeSet<_>>() {
        let values = [read_value(&left, key)?, read_value(&right, key)?];
        if values[0] != values[1] {
            differences.push(Difference::new(key, values));
        }
    }
    Ok(differences)
}
