//! Plans the next hop of a broadcast, so that it crosses each long link once and takes no detour.

use std::collections::BTreeMap;

use meterchain_types::Name;

/// The producers that are far from this node, each with those that it reports as near to itself.
#[derive(Default)]
pub struct RegionMap {
    /// `None` for a producer that reports nothing, and so cannot pass a message on.
    distant_peers: BTreeMap<Name, Option<Vec<Name>>>,
}

impl RegionMap {
    pub(super) fn new(distant_peers: BTreeMap<Name, Option<Vec<Name>>>) -> Self {
        Self { distant_peers }
    }

    /// Returns whether `peer` is not known to be in another region.
    pub fn is_near(&self, peer: &Name) -> bool {
        !self.distant_peers.contains_key(peer)
    }

    /// Groups `peers` by region. The first group is this node's, and can be empty.
    pub fn group_peers(&self, peers: &[Name]) -> Vec<Vec<Name>> {
        let (near, distant): (Vec<Name>, Vec<Name>) =
            peers.iter().partition(|peer| self.is_near(peer));
        let hops = self.plan_hop(&distant, &distant, 0).into_iter();
        let groups = hops.map(|(relay, covered)| [vec![relay], covered].concat());
        std::iter::once(near).chain(groups).collect()
    }

    /// Divides `recipients` into peers to send to, each with those that it must pass the message to.
    /// A distant region gets one copy, at one of the `candidates` there, chosen by `rotation`.
    pub fn plan_hop(
        &self,
        recipients: &[Name],
        candidates: &[Name],
        rotation: usize,
    ) -> Vec<(Name, Vec<Name>)> {
        let (mut remaining, near): (Vec<Name>, Vec<Name>) =
            recipients.iter().partition(|peer| !self.is_near(peer));
        let get_report = |peer: &Name| {
            self.distant_peers
                .get(peer)?
                .as_ref()
                .filter(|_| candidates.contains(peer))
        };
        let mut hops = Vec::new();
        while let Some(first) = remaining
            .iter()
            .find(|peer| get_report(peer).is_some())
            .copied()
        {
            // Each member must confirm the region, so no producer can claim another one's neighbours.
            let is_member = |peer: &Name| {
                *peer == first || get_report(peer).is_some_and(|near| near.contains(&first))
            };
            let members = Vec::from_iter(remaining.iter().copied().filter(is_member));
            let relay = members[rotation % members.len()];
            let is_covered = |peer: &mut Name| {
                get_report(&relay).is_some_and(|near| near.contains(peer))
                    && get_report(peer).is_none_or(|near| near.contains(&relay))
            };
            remaining.retain(|peer| *peer != relay);
            hops.push((relay, remaining.extract_if(.., is_covered).collect()));
        }
        hops.extend(
            remaining
                .into_iter()
                .chain(near)
                .map(|peer| (peer, Vec::new())),
        );
        hops
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_names(text: &str) -> Vec<Name> {
        text.split_whitespace()
            .map(|name| name.parse().unwrap())
            .collect()
    }

    /// Plans a hop from region `a`, and returns each peer followed by those that it covers.
    fn plan_hop(
        reports: &[(&str, Option<&str>)],
        candidates: &str,
        rotation: usize,
    ) -> Vec<Vec<Name>> {
        let reports = reports
            .iter()
            .map(|(name, near)| (name.parse().unwrap(), near.map(parse_names)));
        let recipients = parse_names("a1 b1 b2 b3 c1 c2");
        let hops = RegionMap::new(reports.collect()).plan_hop(
            &recipients,
            &parse_names(candidates),
            rotation,
        );
        hops.into_iter()
            .map(|(peer, covered)| [vec![peer], covered].concat())
            .collect()
    }

    const REPORTS: [(&str, Option<&str>); 5] = [
        ("b1", Some("b2 b3")),
        ("b2", Some("b1 b3")),
        ("b3", None),
        ("c1", Some("c2")),
        ("c2", Some("c1")),
    ];

    #[test]
    fn each_distant_region_gets_one_copy_at_a_rotating_candidate() {
        let all = "a1 b1 b2 b3 c1 c2";
        assert_eq!(
            plan_hop(&REPORTS, all, 0),
            ["b1 b2 b3", "c1 c2", "a1"].map(parse_names)
        );
        assert_eq!(
            plan_hop(&REPORTS, all, 1),
            ["b2 b1 b3", "c2 c1", "a1"].map(parse_names)
        );
        assert_eq!(
            plan_hop(&REPORTS, "b2 b3", 0),
            ["b2 b1 b3", "c1", "c2", "a1"].map(parse_names)
        );
    }

    #[test]
    fn producer_cannot_claim_the_members_of_another_region() {
        let mut reports = REPORTS;
        reports[0] = ("b1", Some("a1 b2 b3 c1 c2"));
        let expected = ["b1 b2 b3", "c1 c2", "a1"].map(parse_names);
        assert_eq!(plan_hop(&reports, "a1 b1 b2 b3 c1 c2", 0), expected);
    }
}
