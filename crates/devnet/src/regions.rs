//! Regions of a devnet on one machine. Each has a loopback address, by which a node finds the delay
//! and the loss of its traffic to a peer.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use anyhow::{Context, ensure};
use meterchain_platform::injected_faults::{RegionLink, RegionLinks};
use serde::{Deserialize, Serialize};

use crate::NodeEntry;

const MAX_REGION_COUNT: usize = 250;
const MAX_ROUND_TRIP_MS: u32 = 60_000;

/// The regions of a devnet and the links between them, read from TOML.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionLayout {
    regions: Vec<String>,
    links: Vec<Link>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Link {
    between: [String; 2],
    round_trip_ms: u32,
    /// In each direction.
    #[serde(default)]
    loss_percent: f64,
}

impl RegionLayout {
    /// Returns the built-in layout `four`, or else reads the file `source`.
    pub fn load(source: &str) -> anyhow::Result<Self> {
        let text = match source {
            "four" => include_str!("../regions/four.toml").to_owned(),
            path => std::fs::read_to_string(path).with_context(|| {
                format!("cannot read regions {path}; expected `four` or a TOML file")
            })?,
        };
        Self::parse(&text).with_context(|| format!("invalid regions {source}"))
    }

    fn parse(text: &str) -> anyhow::Result<Self> {
        let layout: Self = toml::from_str(text)?;
        let Self { regions, links } = &layout;
        ensure!(
            (1..=MAX_REGION_COUNT).contains(&regions.len())
                && BTreeSet::from_iter(regions).len() == regions.len(),
            "expected 1 to {MAX_REGION_COUNT} different regions, got {regions:?}"
        );
        for link in links {
            let between = &link.between;
            ensure!(
                between.iter().all(|name| regions.contains(name)),
                "the link between {between:?} names a region that is not in {regions:?}"
            );
            ensure!(
                link.round_trip_ms <= MAX_ROUND_TRIP_MS
                    && (0.0..=100.0).contains(&link.loss_percent),
                "the link between {between:?} needs a round_trip_ms of at most {MAX_ROUND_TRIP_MS} and a loss_percent from 0 to 100"
            );
        }
        for (index, first) in regions.iter().enumerate() {
            for second in &regions[index..] {
                let count = layout.list_links(first, second).count();
                ensure!(
                    count == 1 || count == 0 && first == second,
                    "expected one link between {first} and {second}, got {count}"
                );
            }
        }
        Ok(layout)
    }

    fn list_links(&self, first: &str, second: &str) -> impl Iterator<Item = &Link> {
        (self.links.iter())
            .filter(move |link| link.between == [first, second] || link.between == [second, first])
    }

    /// Divides the nodes of each role into one consecutive run for each region. The first runs are the longer ones.
    pub(crate) fn assign_regions(&self, nodes: &mut [NodeEntry]) -> anyhow::Result<()> {
        for region in &self.regions {
            ensure!(
                !region.contains(['.', ':']) && !nodes.iter().any(|node| node.matches(region)),
                "the region name {region:?} contains . or :, or is that of a node or a role"
            );
        }
        let region_count = self.regions.len();
        for group in nodes.chunk_by_mut(|left, right| left.role == right.role) {
            let node_count = group.len();
            let region_indexes = (0..region_count).flat_map(|index| {
                std::iter::repeat_n(
                    index,
                    (node_count + region_count - 1 - index) / region_count,
                )
            });
            for (node, index) in group.iter_mut().zip(region_indexes) {
                node.region = Some(self.regions[index].clone());
                node.host = get_address(index).to_string();
                node.set_api_port(node.api_port);
            }
        }
        Ok(())
    }

    /// Returns the links of a node in `region`.
    pub(crate) fn create_links(&self, region: &str) -> Option<RegionLinks> {
        let links = self.regions.iter().enumerate().filter_map(|(index, peer)| {
            let link = self.list_links(region, peer).next()?;
            let link = RegionLink {
                delay_us: link.round_trip_ms * 500,
                loss_ppm: (link.loss_percent * 1e4).round() as u32,
            };
            Some((get_address(index), link))
        });
        Some(RegionLinks {
            source_address: get_address(self.regions.iter().position(|name| name == region)?),
            links: links.collect(),
        })
    }
}

fn get_address(region_index: usize) -> IpAddr {
    Ipv4Addr::new(127, 0, region_index as u8 + 1, 1).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_direction_has_half_of_the_round_trip() {
        let layout = RegionLayout::load("four").unwrap();
        let [eu, asia] = ["eu", "asia"].map(|name| layout.create_links(name).unwrap());
        let expected = RegionLink {
            delay_us: 110_000,
            loss_ppm: 500,
        };
        assert_eq!(eu.links[&asia.source_address], expected);
        assert_eq!(asia.links[&eu.source_address], expected);
        assert!(!eu.links.contains_key(&eu.source_address));
    }

    #[test]
    fn errors_name_the_invalid_setting() {
        let link = r#"{ between = ["a", "b"], round_trip_ms = 1 }"#;
        for (regions, links, expected) in [
            (r#""a", "a""#, String::new(), "different regions"),
            (r#""a", "b""#, String::new(), "between a and b, got 0"),
            (r#""a", "b""#, format!("{link}, {link}"), "got 2"),
            (r#""a""#, link.to_owned(), "not in"),
            (
                r#""a", "b""#,
                link.replace(" }", ", loss_percent = 101 }"),
                "loss_percent",
            ),
        ] {
            let text = format!("regions = [{regions}]\nlinks = [{links}]");
            let error = RegionLayout::parse(&text).unwrap_err().to_string();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
