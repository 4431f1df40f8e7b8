//! `meterchain state diff`: compares subtree hashes, and reads only the subtrees that differ.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use futures::future::try_join;
use meterchain_client::NodeClient;
use meterchain_devnet::Devnet;
use meterchain_state::Subtree;
use serde_json::json;

use super::difference::{Difference, format_differences};
use crate::backup::SnapshotSource;
use crate::logging::mask_passwords;
use crate::output::Output;

/// How far ahead of two advancing nodes the common height is chosen, in successive attempts.
const LEAD_BLOCK_COUNTS: [u64; 3] = [2, 10, 30];

#[derive(clap::Args)]
pub struct DiffOptions {
    /// A snapshot file, a node's http:// URL or, with --devnet, a node's name
    left: String,
    /// The state to compare it with, in any of these forms
    right: String,
    /// The directory of a devnet
    #[arg(long, value_name = "DIRECTORY", env = "METERCHAIN_DEVNET")]
    devnet: Option<PathBuf>,
    /// The most differences to list
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: usize,
}

enum Side {
    File(PathBuf),
    Node(NodeClient),
}

impl Side {
    async fn open_latest(&self) -> anyhow::Result<SnapshotSource> {
        match self {
            Self::File(path) => SnapshotSource::open_file(path),
            Self::Node(node) => {
                SnapshotSource::request(node, node.get_status().await?.final_height).await
            }
        }
    }
}

impl DiffOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let (left, right) = open_sides(
            &self.parse_side(&self.left)?,
            &self.parse_side(&self.right)?,
        )
        .await?;
        let headers = [left.manifest.header(), right.manifest.header()];
        ensure!(
            left.manifest.get_commitment()? == right.manifest.get_commitment()?,
            "the states have protocol versions {} and {}, whose trees cannot be compared; compare the sorted outputs of `state dump`",
            headers[0].protocol_version,
            headers[1].protocol_version
        );
        if headers[0].height != headers[1].height {
            tracing::warn!(
                "the heights differ, so the effects of the blocks between them are listed too"
            );
        }
        let mut differences = find_differences([&left, &right], self.limit).await?;
        let is_complete = differences.len() <= self.limit;
        differences.truncate(self.limit);

        let state_roots_match = headers[0].state_root == headers[1].state_root;
        let [left, right] = headers
            .map(|header| json!({ "height": header.height, "state_root": header.state_root }));
        let [left_text, right_text] = headers
            .map(|header| format!("height {}, state root {}", header.height, header.state_root));
        let conclusion = match (state_roots_match, is_complete) {
            (true, _) => "the states are equal".to_owned(),
            (false, true) => format!("differing entries: {}", differences.len()),
            (false, false) => format!("more entries differ than --limit {}", self.limit),
        };
        output.print_result(
            &json!({ "state_roots_match": state_roots_match, "left": left, "right": right, "is_complete": is_complete, "differences": differences }),
            format!("- {}: {left_text}\n+ {}: {right_text}\n{}{conclusion}", mask_passwords(&self.left), mask_passwords(&self.right), format_differences(&differences)),
        )?;
        ensure!(state_roots_match, "the states differ");
        Ok(())
    }

    fn parse_side(&self, text: &str) -> anyhow::Result<Side> {
        if Path::new(text).is_file() {
            return Ok(Side::File(text.into()));
        }
        if text.contains(':') {
            return Ok(Side::Node(NodeClient::new(text)?));
        }
        let directory = self.devnet.as_ref().with_context(|| {
            format!("{text:?} is neither a file nor a URL; a node name needs --devnet")
        })?;
        Ok(Side::Node(NodeClient::new(
            &Devnet::open(directory)?.get_node(text)?.api_url,
        )?))
    }
}

/// Two ready nodes of one chain are compared at the same height.
async fn open_sides(left: &Side, right: &Side) -> anyhow::Result<(SnapshotSource, SnapshotSource)> {
    if let (Side::Node(left), Side::Node(right)) = (left, right)
        && let (Some(left_chain_id), Some(right_chain_id)) =
            try_join(get_ready_chain_id(left), get_ready_chain_id(right)).await?
        && left_chain_id == right_chain_id
    {
        return request_common_height(left, right).await;
    }
    try_join(left.open_latest(), right.open_latest()).await
}

async fn get_ready_chain_id(node: &NodeClient) -> anyhow::Result<Option<meterchain_types::Hash>> {
    if node.get_status().await?.stale {
        return Ok(None);
    }
    Ok(Some(
        node.get_json::<meterchain_client::ChainInfo>("/v1/chain")
            .await?
            .chain_id,
    ))
}

async fn request_common_height(
    left: &NodeClient,
    right: &NodeClient,
) -> anyhow::Result<(SnapshotSource, SnapshotSource)> {
    const FAILURE: &str = "the nodes took no snapshots at a common height; export a snapshot from each and compare the files";
    for lead_block_count in LEAD_BLOCK_COUNTS {
        let (left_status, right_status) = try_join(left.get_status(), right.get_status()).await?;
        let height = left_status.final_height.max(right_status.final_height) + lead_block_count;
        let sources = try_join(
            SnapshotSource::request(left, height),
            SnapshotSource::request(right, height),
        )
        .await
        .context(FAILURE)?;
        if sources.0.manifest.header().height == sources.1.manifest.header().height {
            return Ok(sources);
        }
    }
    bail!(FAILURE)
}

/// Stops once there are more than `limit` differences.
async fn find_differences(
    sources: [&SnapshotSource; 2],
    limit: usize,
) -> anyhow::Result<Vec<Difference>> {
    let mut differences = Vec::new();
    for group in group_differing_subtrees(sources.map(|source| &source.manifest.subtrees[..])) {
        let mut values_by_key = BTreeMap::<_, [_; 2]>::new();
        for (side, index) in group {
            for (key, value) in sources[side].read_entries(index).await? {
                values_by_key.entry(key).or_default()[side] = Some(value);
            }
        }
        let differing = values_by_key
            .into_iter()
            .filter(|(_, [left, right])| left != right);
        differences.extend(
            differing
                .take(limit.saturating_add(1))
                .map(|(key, values)| Difference::new(&key, values)),
        );
        if differences.len() > limit {
            break;
        }
    }
    differences.sort_by(|left, right| left.key.cmp(&right.key));
    Ok(differences)
}

/// Lists the side and the index of each subtree that the other side lacks. The sides can be split
/// at different depths, so a group holds one subtree and all that lie within it.
fn group_differing_subtrees(sides: [&[Subtree]; 2]) -> Vec<Vec<(usize, usize)>> {
    let mut differing = BTreeSet::new();
    for (side, other) in [(0, sides[1]), (1, sides[0])] {
        for (index, subtree) in sides[side].iter().enumerate() {
            if !other
                .binary_search_by_key(&&subtree.path, |other| &other.path)
                .is_ok_and(|found| other[found] == *subtree)
            {
                differing.insert((&subtree.path, side, index));
            }
        }
    }
    let mut groups = Vec::new();
    let mut differing = differing.into_iter().peekable();
    while let Some(&(outer_path, ..)) = differing.peek() {
        let members =
            std::iter::from_fn(|| differing.next_if(|(path, ..)| outer_path.contains(path)));
        groups.push(members.map(|(_, side, index)| (side, index)).collect());
    }
    groups
}

#[cfg(test)]
mod tests {
    use meterchain_state::Summary;

    use super::*;

    #[test]
    fn subtrees_of_different_depths_are_grouped() {
        let create_subtree = |(path, entry_count): (&str, usize)| Subtree {
            path: path.parse().unwrap(),
            summary: Summary {
                entry_count,
                ..Summary::EMPTY
            },
        };
        let left = [("/0", 1), ("/1", 1), ("/20", 1), ("/2f", 1), ("/4", 1)].map(create_subtree);
        let right = [("/0", 1), ("/1", 2), ("/2", 1), ("/3", 1), ("/4", 1)].map(create_subtree);
        assert_eq!(
            group_differing_subtrees([&left, &right]),
            [
                vec![(0, 1), (1, 1)],
                vec![(1, 2), (0, 2), (0, 3)],
                vec![(1, 3)]
            ]
        );
    }
}
