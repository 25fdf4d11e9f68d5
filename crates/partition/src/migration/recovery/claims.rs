//! Decides who owns each key, from the leaves and departures of all groups.
//!
//! A key's generation grows with each split, merge and migration, and a group keeps a leaf or a departure for every key
//! that it ever owned. So the highest claim names the latest owner that any surviving replica knows of.
//!
//! Invariant: a key stays with an intact group if the highest claim of the intact groups names one. A settling group's
//! generation cannot overrule that, because its log can end in entries that were never committed. Settling groups reach
//! the same result in any order, since each leaves departures that name the winners.

use coppicedb_model::KeyRange;
use coppicedb_protocol::{GroupId, RangeMap, Route};
use std::collections::BTreeSet;

/// Splits, merges and migrations never exhaust the generations of one era.
const GENERATIONS_PER_ERA: u64 = 1 << 32;

/// Returns a generation above any that the lost replicas can have published since `generation`.
pub(super) fn compute_next_era_generation(generation: u64) -> u64 {
    (generation / GENERATIONS_PER_ERA + 1) * GENERATIONS_PER_ERA
}

/// The order of the fields is the order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    generation: u64,
    /// The owner makes the claim itself, so it has the items.
    is_leaf: bool,
    owner: GroupId,
}

/// Returns the parts of `range` that no entry of `map` covers.
pub(super) fn list_gaps<V>(map: &RangeMap<V>, range: &KeyRange) -> Vec<KeyRange> {
    let (mut gaps, mut start) = (Vec::new(), range.start.clone());
    for (entry, _) in map.iter_overlapping(range) {
        gaps.push(KeyRange { start: std::mem::replace(&mut start, entry.end.clone()), end: entry.start.clone() });
    }
    gaps.push(KeyRange { start, end: range.end.clone() });
    gaps.retain(|gap| !gap.is_empty());
    gaps
}

/// The winning claim of each key.
pub(super) struct Owners {
    claims: RangeMap<Claim>,
    settling_ids: BTreeSet<GroupId>,
}

impl Owners {
    /// `routes` has the leaves and departures of each group.
    pub(super) fn new<'a>(routes: impl Iterator<Item = (GroupId, &'a Route)>, settling_ids: BTreeSet<GroupId>) -> Self {
        let mut owners = Self { claims: RangeMap::default(), settling_ids };
        let (settling_routes, intact_routes): (Vec<_>, Vec<_>) =
            routes.partition(|(claimant, _)| owners.settling_ids.contains(claimant));
        intact_routes.into_iter().for_each(|(claimant, route)| owners.add_claim(claimant, route));
        for (claimant, route) in settling_routes {
            // An intact destination has its own claim.
            if owners.settling_ids.contains(&route.group_id) {
                owners.add_claim(claimant, route);
            }
        }
        owners
    }

    fn add_claim(&mut self, claimant: GroupId, route: &Route) {
        let claim = Claim { generation: route.generation, is_leaf: claimant == route.group_id, owner: route.group_id };
        let can_replace = |other: &Claim| !self.is_settling(claimant) || self.is_settling(other.owner);
        let losers =
            self.claims.iter_overlapping(&route.range).filter(|(_, other)| **other < claim && can_replace(other));
        let mut ranges: Vec<_> = losers.map(|(range, _)| range.intersect(&route.range)).collect();
        ranges.extend(list_gaps(&self.claims, &route.range));
        ranges.into_iter().for_each(|range| self.claims.replace_range(range, claim));
    }

    pub(super) fn is_settling(&self, group_id: GroupId) -> bool {
        self.settling_ids.contains(&group_id)
    }

    /// Returns the owner of each part of `range`. A settling owner's generation is the last before the one that its
    /// leaves will get, so the route replaces whatever the lost replicas have published.
    pub(super) fn iterate_routes(&self, range: &KeyRange) -> impl Iterator<Item = Route> {
        self.claims.iter_overlapping(range).map(move |(entry, &Claim { generation, owner, .. })| Route {
            range: entry.intersect(range),
            group_id: owner,
            generation: if self.is_settling(owner) { compute_next_era_generation(generation) - 1 } else { generation },
        })
    }
}
